//! Giving a pending name its world. The record has settled the state and the terms, and messages wait for pending
//! names, so worlds may be filled in any order, by any number of runs.

use std::time::Duration;

use anyhow::Result;
use reprise_directory::{Ledger, Place};
use reprise_past::State;
use reprise_past::restore::{Facts, Planned};
use reprise_types::Timestamp;
use serde_json::Value as Json;

use super::choice::line_of;
use super::orders::Orders;
use super::{directory, settings, transfer};
use crate::access::Access;
use crate::api::Target;
use crate::output::Output;

/// The world that a pending name has been given, or a copy.
pub(super) struct Filled {
    pub access: Access,
    /// It is null for a world that is made empty.
    pub opened_at: Json,
    /// Whether it has taken no other world's place.
    pub is_copy: bool,
}

/// How one pending name is filled.
pub(super) struct Filling<'a> {
    /// It has the record.
    pub ledger: &'a Ledger,
    pub name: &'a Target,
    pub source: Place,
    /// It takes the place of the record's.
    pub access: Option<Access>,
    /// The nodes that are to have read copies.
    pub read_copies: &'a [String],
    /// The world's time goes on from here, if its state's is earlier.
    pub least_time: Option<Timestamp>,
    /// Whether the world is created even on crammed nodes.
    pub is_forced: bool,
    /// How long the nodes are given to free the room of the worlds that have been deleted.
    pub room_timeout: Duration,
    /// If the original may still be live in another cluster, whether the new world is sure to be only a fork of it.
    pub staging: Option<bool>,
}

impl Filling<'_> {
    /// `state` is the one at the source.
    pub(super) fn with_state(&self, state: &mut State, output: Output) -> Result<Filled> {
        let (new, mut filled) = self.create(transfer::room_for(state))?;
        let has_accepted_loss = directory::has_accepted_loss(self.ledger, self.source.life);
        state.world.prepare_successor(has_accepted_loss);
        (self.staging.iter()).for_each(|&is_sure| state.world.prepare_for_staging(is_sure));
        let sending = (self.least_time, self.room_timeout);
        filled.opened_at = transfer::send_state(state, &new, sending, output)?;
        Ok(filled)
    }

    /// For a source that had no module.
    pub(super) fn with_orders(&self, orders: &Orders) -> Result<Filled> {
        let (new, filled) = self.create(0)?;
        orders.give_to(&new)?;
        Ok(filled)
    }

    fn create(&self, bytes: u64) -> Result<(Target, Filled)> {
        let (new, created) = transfer::awaiting_room(self.room_timeout, || {
            directory::create(self.name, self.source, bytes, self.is_forced)
        })?;
        let mut filled = Filled {
            access: Access::in_answer(&created),
            opened_at: Json::Null,
            is_copy: false,
        };
        if let Some(access) = self.access.as_ref().filter(|it| **it != filled.access) {
            filled.access = Access::in_answer(&access.give_to(&new)?);
        }
        settings::add_read_copies(&new, self.read_copies);
        Ok((new, filled))
    }
}

/// The latest time that a planned world's line has had under its name. Clocks that were once ahead may have left it there.
pub(super) fn last_time_of_line(
    ledger: &Ledger,
    facts: &dyn Facts,
    world: &Planned,
) -> Result<Option<Timestamp>> {
    // Damage after the point stops no restore.
    let lives = facts.lives(&world.name)?.into_iter();
    let mut ends = Vec::from_iter(lives.filter_map(|it| Some((facts.last_time(&it).ok()??, it))));
    ends.sort();
    let line = |life| line_of(Some(ledger), facts, life).ok();
    let mut later = ends.iter().rev().take_while(|it| it.0 > world.time);
    Ok(later
        .find(|it| line(&it.1) == line(&world.from))
        .map(|it| it.0))
}
