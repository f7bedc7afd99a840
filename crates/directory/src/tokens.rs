//! What each administrator's token may do. The tokens themselves are not kept, so neither a log
//! nor a backup gives one away.
//!
//! The quotas that the owner has set are here too. They go by name, so they outlive their worlds.

use reprise_store::{Store, Tables};
use reprise_types::budget::DEFAULT_BUDGET_US;
use reprise_types::input::Invocation;
use reprise_types::limits::MAX_NAME_BYTES;
use reprise_types::settings::MatchTerms;
use reprise_types::{Data, Features, Identity, Revision};
use serde::{Deserialize, Serialize};

use super::rules::{Refusal, check_name};
use super::schema::{BY_NAME, INHERITED_BITS, QUOTAS, Rule, TOKENS};
use super::{key, unpack, worlds};
use crate::limits::{MAX_TOKEN_WORLDS, MAX_TOKENS};
use reprise_types::budget::MAX_CEILING_US;

/// A token's row lists its reducers among its worlds, each after this mark, which no world's name has.
const REDUCER_MARK: char = ':';

/// What one token allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// For people.
    pub name: String,
    /// Names of worlds. One that ends in `*` stands for all that begin as it does.
    pub worlds: Vec<String>,
    /// Whether it may change those worlds, and not only read them.
    pub may_write: bool,
    /// If there are any, it may call these over HTTP, and do nothing else.
    pub reducers: Vec<String>,
    /// The largest budget that a module of its may have, in nominal microseconds.
    pub ceiling_us: u32,
    /// The quota of each world that it gives a first module, if that is not the nodes' own.
    pub quota_bytes: Option<u64>,
    /// It may create a world only while it covers fewer than this many.
    pub max_worlds: u32,
}

impl Grant {
    /// Whether its restore may make a world a match on these terms. It must not add to the matches of another's template.
    pub fn may_make_match(&self, world: &str, terms: &MatchTerms) -> bool {
        (terms.template.as_ref()).is_none_or(|it| {
            covers(&self.worlds, it) && world.starts_with(&crate::match_name(it, ""))
        })
    }
}

/// Whether any of these names or patterns is for the world of this name.
pub fn covers(patterns: &[String], world: &str) -> bool {
    let matches = |pattern: &String| match pattern.strip_suffix('*') {
        Some(start) => world.starts_with(start),
        None => pattern == world && !world.is_empty(),
    };
    patterns.iter().any(matches)
}

/// Every token that has not been revoked, with the identity of its holder.
pub fn grants(tables: &Tables) -> impl Iterator<Item = (Identity, Grant)> {
    tables.rows(TOKENS).map(unpack_grant)
}

/// What this administrator may do, unless the token has been revoked.
pub fn grant_to(tables: &Tables, holder: Identity) -> Option<Grant> {
    let row = tables.get(TOKENS, &key(&holder.administrator_number()?))?;
    Some(unpack_grant(row).1)
}

/// Whether this is the holder of a token that has been issued, and not revoked.
pub fn is_granted(tables: &Tables, holder: Identity) -> bool {
    (holder.administrator_number()).is_some_and(|it| tables.get(TOKENS, &key(&it)).is_some())
}

/// The holder of the token with this name.
pub fn grantee(tables: &Tables, name: &str) -> Option<Identity> {
    let row = tables.get_by(TOKENS, BY_NAME, &key(name))?;
    Some(unpack_grant(row).0)
}

/// The [bits](Identity::TOKEN_NAME_BITS) that stand for a token's name.
pub fn name_bits(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes"));
    hash & Identity::TOKEN_NAME_BITS
}

/// The number for a new token. Worlds know a token only by that, so it must show whose receipts it takes over. An
/// earlier release's token had random bits in place of its name's, and its heirs keep those.
pub fn token_number(tables: &Tables, name: &str, random: u64) -> u64 {
    let inherited = tables.get(INHERITED_BITS, &key(name));
    let bits = inherited.map_or_else(|| name_bits(name), |it| unpack::<(String, u64)>(it).1);
    bits | random & !Identity::TOKEN_NAME_BITS
}

/// Lists a token. Its number must be random: a cluster that is founded again with the same secret
/// would count from the start, and bring old tokens back to life.
pub fn issue_token(number: u64, grant: &Grant) -> Invocation {
    let Grant {
        name,
        mut worlds,
        may_write,
        reducers,
        ceiling_us,
        quota_bytes,
        max_worlds,
    } = grant.clone();
    worlds.extend(reducers.iter().map(|it| format!("{REDUCER_MARK}{it}")));
    // A tuple is packed as its parts are, so this is the flat row.
    let limits = (ceiling_us, quota_bytes, max_worlds);
    Rule::IssueToken.call(&(number, name, worlds, may_write, limits))
}

/// Ends a token for good.
pub fn revoke_token(number: u64) -> Invocation {
    Rule::RevokeToken.call(&number)
}

/// The quota that the owner has set for any world of this name.
pub fn quota(tables: &Tables, world: &str) -> Option<u64> {
    let (_, bytes): (String, u64) = unpack(tables.get(QUOTAS, &key(world))?);
    Some(bytes)
}

/// Sets that quota, or takes it away.
pub fn set_quota(world: &str, bytes: Option<u64>) -> Invocation {
    Rule::SetQuota.call(&(world.to_owned(), bytes))
}

pub(super) fn keep_quota(
    store: &mut Store,
    (world, bytes): (String, Option<u64>),
) -> Result<(), Refusal> {
    store.delete(QUOTAS, &key(world.as_str()));
    if let Some(bytes) = bytes {
        store.insert(QUOTAS, &(world, bytes).to_packed())?;
    }
    Ok(())
}

/// The same for a quota that a restore brings. One that the name has already stands.
pub(super) fn keep_first_quota(
    store: &mut Store,
    world: &str,
    bytes: Option<u64>,
) -> Result<(), Refusal> {
    match bytes.is_some() && quota(store.tables(), world).is_none() {
        true => keep_quota(store, (world.to_owned(), bytes)),
        false => Ok(()),
    }
}

/// Worlds are counted whoever made them, so no record of that is needed, and a new token for the
/// same names gains nothing.
pub(super) fn check_room_for_world(tables: &Tables, token: u64) -> Result<(), Refusal> {
    let grant = grant_to(tables, Identity::administrator(token));
    let grant = grant.ok_or_else(|| Refusal("this token has been revoked".into()))?;
    let covered = worlds(tables).filter(|world| covers(&grant.worlds, &world.name));
    match covered.count() < grant.max_worlds as usize {
        true => Ok(()),
        false => Err(too_many_worlds(&grant)),
    }
}

pub(super) fn too_many_worlds(grant: &Grant) -> Refusal {
    Refusal(format!(
        "this token's limit on worlds is {}; delete one, or ask for a token with a higher \
         `--max-worlds`",
        grant.max_worlds
    ))
}

pub(super) fn issue(store: &mut Store, row: &[u8], revision: Revision) -> Result<(), Refusal> {
    let (
        holder,
        Grant {
            name,
            worlds,
            ceiling_us,
            reducers,
            may_write,
            ..
        },
    ) = unpack_grant(row);
    check_name("token", &name)?;
    if let Some(first) = reducers.first() {
        if !Features::at(revision).tokens_name_reducers {
            check_name("world", &format!("{REDUCER_MARK}{first}"))?;
        }
        let is_name = |it: &String| (1..=MAX_NAME_BYTES).contains(&it.len());
        if may_write || reducers.len() > MAX_TOKEN_WORLDS || !reducers.iter().all(is_name) {
            return Err(Refusal(format!(
                "a token either writes, or calls 1 to {MAX_TOKEN_WORLDS} named reducers"
            )));
        }
    }
    if !(1..=MAX_TOKEN_WORLDS).contains(&worlds.len()) {
        let problem = format!("a token names 1 to {MAX_TOKEN_WORLDS} worlds; `*` is all of them");
        return Err(Refusal(problem));
    }
    if !(DEFAULT_BUDGET_US..=MAX_CEILING_US).contains(&ceiling_us) {
        let problem = format!("a token's ceiling is {DEFAULT_BUDGET_US} to {MAX_CEILING_US} µs");
        return Err(Refusal(problem));
    }
    for world in worlds.iter().filter(|world| *world != "*") {
        check_name("world", world.strip_suffix('*').unwrap_or(world))?;
    }

    match grantee(store.tables(), &name) {
        Some(listed) if listed == holder => Ok(()),
        Some(_) => Err(Refusal(format!(
            "there is already a token named `{name}`; revoke it, or choose another name"
        ))),
        None if store.tables().rows(TOKENS).count() >= MAX_TOKENS => Err(Refusal(format!(
            "a cluster has at most {MAX_TOKENS} tokens; revoke some"
        ))),
        None => Ok(store.insert(TOKENS, row).map(drop)?),
    }
}

/// Only the tokens that were listed as the revision rose, and their heirs, leave bits. So those are as few as tokens.
pub(super) fn revoke(store: &mut Store, number: u64, revision: Revision) {
    let grant = grant_to(store.tables(), Identity::administrator(number));
    store.delete(TOKENS, &key(&number));
    let bits = number & Identity::TOKEN_NAME_BITS;
    if Features::at(revision).receipts_outlive_tokens
        && let Some(Grant { name, .. }) = grant.filter(|it| name_bits(&it.name) != bits)
    {
        let kept = store.upsert(INHERITED_BITS, &(name, bits).to_packed());
        kept.expect("a name is shorter than a row");
    }
}

fn unpack_grant(row: &[u8]) -> (Identity, Grant) {
    let (number, name, worlds, may_write, (ceiling_us, quota_bytes, max_worlds)) = unpack(row);
    let (reducers, worlds): (Vec<_>, _) =
        Vec::<String>::into_iter(worlds).partition(|it| it.starts_with(REDUCER_MARK));
    let grant = Grant {
        name,
        worlds,
        reducers: reducers.iter().map(|it| it[1..].to_owned()).collect(),
        may_write,
        ceiling_us,
        quota_bytes,
        max_worlds,
    };
    (Identity::administrator(number), grant)
}
