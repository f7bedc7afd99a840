//! The world's record of the names that its columns have had.

use std::sync::Arc;

use reprise_types::input::Restoration;
use reprise_types::upgrade::RetiredNames;
use reprise_types::{Schema, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Game;

/// The record with its hash, which is 0 while nothing has been retired.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retired {
    names: RetiredNames,
    hash: u128,
}

impl Retired {
    pub(super) fn new(names: RetiredNames) -> Arc<Self> {
        let hash = match names.is_empty() {
            true => 0,
            false => xxh3_128(&wire::encode(&names)),
        };
        Arc::new(Self { names, hash })
    }

    pub(crate) fn hash(&self) -> u128 {
        self.hash
    }
}

impl Game {
    /// What the next upgrade is judged by. It takes in the migration functions that have left the module.
    pub(crate) fn retired_names(&self) -> RetiredNames {
        let (mut names, schema) = (self.retired.names.clone(), self.tables().schema());
        names.adopt(&self.former.conversions(schema), schema);
        names
    }

    pub(crate) fn client_schema(&self) -> Arc<Schema> {
        let told = self
            .former
            .with_conversions(&self.tables().schema().for_clients());
        self.retired.names.for_clients(&told)
    }

    /// The step that gives a new world this record, unless it is empty.
    pub(crate) fn retired_names_step(&self) -> Option<Restoration> {
        let names = &self.retired.names;
        (!names.is_empty()).then(|| Restoration::RetiredNames(names.clone()))
    }

    /// Takes that step. What it brings is only its caller's word.
    pub(crate) fn put_back_retired_names(&mut self, names: &RetiredNames) -> Result<(), String> {
        self.check_restoring()?;
        if !names.fits(self.tables().schema()) {
            return Err("the retired names are not those of this module's tables".into());
        }
        self.retired = Retired::new(names.clone().bounded(self.tables().schema()));
        Ok(())
    }
}
