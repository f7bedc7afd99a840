//! The directory's part in letting the archives of matches expire.
//!
//! A match that is deleted leaves a row, until the directory's primary has filed it in the directory's own archive.
//! Once the retention has passed since then, the expiry is recorded here, and only after that is anything removed. So
//! a restore and an expiry are ordered by this log: a match that a restore has touched never expires, and one that has
//! expired is never made pending.

use reprise_store::{Direction, KeyRange, Store, Tables, WriteError};
use reprise_types::input::Invocation;
use reprise_types::{Data, WorldId};

use super::{EndedMatch, life, summary, update_summary};
use crate::limits::{MAX_ENDED_MATCHES, MAX_EXPIRED_MATCHES};
use crate::schema::{BY_AGE, ENDED_MATCHES, EXPIRED_MATCHES, Rule};
use crate::{WorldRow, is_deleted, key, unpack};

/// What has been decided about the archive of a match that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    /// It is to be removed.
    Expired,
    /// It stays for good.
    Spared,
}

/// The deleted matches that have yet to be filed, in the order of their deletion.
pub fn ended_matches(tables: &Tables) -> impl Iterator<Item = EndedMatch> {
    tables.rows(ENDED_MATCHES).map(unpack)
}

/// Whether any match has ended whose archive may expire.
pub fn has_ended_matches(tables: &Tables) -> bool {
    tables.counter(ENDED_MATCHES) > 0
}

/// Drops the rows of the ended matches up to this number.
pub fn note_filed(through: u64) -> Invocation {
    Rule::NoteFiled.call(&through)
}

/// Records the expiry of those of these matches that may expire. All that ended up to the number `due_through` had
/// done so before the retention began.
pub fn expire_matches(due_through: u64, matches: &[EndedMatch]) -> Invocation {
    let lives = Vec::from_iter(matches.iter().map(|it| (it.world, it.nonce)));
    Rule::ExpireMatches.call(&(due_through, lives))
}

/// It is `None` until something has been decided.
pub fn expiry_of(tables: &Tables, ended: &EndedMatch) -> Option<Expiry> {
    match has_expired(tables, ended.nonce) {
        true => Some(Expiry::Expired),
        false => is_spared(tables, ended.world, ended.nonce).then_some(Expiry::Spared),
    }
}

pub(super) fn has_expired(tables: &Tables, nonce: u64) -> bool {
    tables.get(EXPIRED_MATCHES, &key(&nonce)).is_some()
}

fn is_spared(tables: &Tables, world: WorldId, nonce: u64) -> bool {
    life(tables, nonce).is_some() || !is_deleted(tables, world)
}

/// Earlier matches were made under the promise that their archives stay.
pub(crate) fn note_match_made(store: &mut Store, world: WorldId) -> Result<(), WriteError> {
    match summary(store.tables()).first_expiring {
        Some(_) => Ok(()),
        None => update_summary(store, |it| it.first_expiring = Some(world)),
    }
}

pub(crate) fn note_match_ended(store: &mut Store, row: WorldRow) -> Result<(), WriteError> {
    let tables = store.tables();
    if summary(tables)
        .first_expiring
        .is_none_or(|first| row.id < first)
    {
        return Ok(());
    }
    let ended = EndedMatch {
        number: tables.counter(ENDED_MATCHES) + 1,
        world: row.id,
        name: row.name,
        nonce: row.nonce,
    };
    store.raise_counter(ENDED_MATCHES, ended.number);
    store.insert(ENDED_MATCHES, &ended.to_packed())?;
    forget_ended(store, ended.number.saturating_sub(MAX_ENDED_MATCHES));
    Ok(())
}

pub(super) fn forget_ended(store: &mut Store, through: u64) {
    let numbers = ended_matches(store.tables()).map(|it| it.number);
    for number in Vec::from_iter(numbers.take_while(|&it| it <= through)) {
        store.delete(ENDED_MATCHES, &key(&number));
    }
}

/// The rows of some lives are about to go, and with them the word that a restore has touched those.
pub(super) fn note_rows_dropped(store: &mut Store) -> Result<(), WriteError> {
    let last_ended = store.tables().counter(ENDED_MATCHES);
    update_summary(store, |it| it.rows_dropped_after = last_ended)
}

pub(super) fn expire(
    store: &mut Store,
    (due_through, lives): (u64, Vec<(WorldId, u64)>),
) -> Result<(), WriteError> {
    // Within the retention, a state of the directory may still have had any of them pending.
    if due_through <= summary(store.tables()).rows_dropped_after {
        return Ok(());
    }
    for (world, nonce) in lives {
        let tables = store.tables();
        if !has_expired(tables, nonce) && !is_spared(tables, world, nonce) {
            let number = tables.counter(EXPIRED_MATCHES) + 1;
            store.raise_counter(EXPIRED_MATCHES, number);
            store.insert(EXPIRED_MATCHES, &(nonce, number).to_packed())?;
        }
    }
    let (tables, all) = (store.tables(), KeyRange::prefix(&[]));
    let excess = tables
        .len(EXPIRED_MATCHES)
        .saturating_sub(MAX_EXPIRED_MATCHES) as usize;
    let oldest = tables.scan(EXPIRED_MATCHES, BY_AGE, &all, Direction::Forward);
    for (nonce, _) in Vec::from_iter(oldest.take(excess).map(unpack::<(u64, u64)>)) {
        store.delete(EXPIRED_MATCHES, &key(&nonce));
    }
    Ok(())
}
