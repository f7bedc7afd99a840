//! What a cluster will hold one caller's restore to, so that the command can find out before it changes anything.

use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::{Identity, Revision};
use serde::{Deserialize, Serialize};

use super::{Ledger, NOT_COVERED, Record};
use crate::schema::QUOTAS;
use crate::{Grant, covers, tokens, unpack};

/// See the [module](self).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// Whose it is.
    pub caller: Identity,
    /// That of a new world.
    pub revision: Revision,
    /// The cluster's owner has none.
    pub grant: Option<Grant>,
    /// The quota of a world that has no other.
    pub default_quota_bytes: u64,
    /// Those that the owner has set for the caller's names.
    pub quotas: BTreeMap<String, u64>,
}

impl Allowance {
    /// Reads it from the directory, which is at this revision.
    pub fn of(
        tables: &Tables,
        caller: Identity,
        revision: Revision,
        default_quota_bytes: u64,
    ) -> Self {
        let grant = tokens::grant_to(tables, caller);
        let quotas = tables.rows(QUOTAS).map(unpack::<(String, u64)>);
        let is_shown = |name: &str| match &grant {
            Some(grant) => covers(&grant.worlds, name),
            None => caller == Identity::OWNER,
        };
        Self {
            caller,
            revision,
            default_quota_bytes,
            quotas: quotas.filter(|it| is_shown(&it.0)).collect(),
            grant,
        }
    }

    /// The quota that a new world of this name will have, if its restore brings this one.
    pub fn quota_of(&self, name: &str, brought: Option<u64>) -> u64 {
        let other = self.grant.as_ref().map_or(brought, |it| it.quota_bytes);
        (self.quotas.get(name).copied().or(other)).unwrap_or(self.default_quota_bytes)
    }

    /// Fails if the caller may not make worlds of these names.
    pub fn check_names<'a>(&self, mut names: impl Iterator<Item = &'a str>) -> Result<(), String> {
        match &self.grant {
            Some(grant) if !grant.may_write || names.any(|it| !covers(&grant.worlds, it)) => {
                Err(NOT_COVERED.to_owned())
            }
            _ => Ok(()),
        }
    }

    /// Fails if a record would give the caller too many names. The ledger has only the worlds that stay.
    pub fn check_count(&self, ledger: &Ledger, record: &Record) -> Result<(), String> {
        let Some(grant) = &self.grant else {
            return Ok(());
        };
        let moved = BTreeSet::from_iter(record.lines.iter().map(|it| it.line));
        let keeps = record.cut.as_ref().is_none_or(|it| it.keeps);
        let kept = (ledger.pending.values()).filter(|it| keeps && !moved.contains(&it.line));
        let pending = kept.chain(&record.pending).map(|it| &it.name);
        let names = ledger.worlds.values().map(|it| &it.name).chain(pending);
        match names.filter(|it| covers(&grant.worlds, it)).count() <= grant.max_worlds as usize {
            true => Ok(()),
            false => Err(tokens::too_many_worlds(grant).0),
        }
    }
}
