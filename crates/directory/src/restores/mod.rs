//! What restores have done, so that no later one has to guess.
//!
//! A *life* is one world, known by its nonce. A *line* is a world together with all the lives that restores have made
//! of it, and is known by the nonce of its first. One path through each line *counts*: it ends at the line's *tip*.
//!
//! A restore is one [`Record`], which moves some tips and makes some names *pending*. A [`Filling`] then gives a pending
//! name its world. Only the lines that a restore has touched have rows, and ranges of ids stand for all the others.

mod allowance;
mod deletion;
mod expiry;
mod fences;
mod filling;
mod ledger;
mod receipts;
mod record;
mod room;
mod rows;

use reprise_store::{Store, Tables, WriteError};
use reprise_types::outside::Address;
use reprise_types::{Data, Position, WorldId};

pub use self::allowance::Allowance;
pub use self::deletion::{delete_world_leaving, heard_by_deleted, heard_of, last_forced_deletion};
pub(crate) use self::deletion::{forget, hear, note_forced};
pub use self::expiry::{
    Expiry, ended_matches, expire_matches, expiry_of, has_ended_matches, note_filed,
};
pub(crate) use self::expiry::{note_match_ended, note_match_made};
pub use self::fences::{fence, fence_of, fences, lapse_fences, lift_fences, renew_fences};
pub use self::filling::{Filling, delete_pending, fill};
pub use self::ledger::Ledger;
pub use self::receipts::kept_receipts;
pub use self::record::{Record, Removal, WholeCut, commit_record, record_calls, stage_part};
pub use self::room::{Arrival, RoomRequest};
pub use self::rows::*;
use crate::rules::{Refusal, Ruled};
use crate::schema::{LINES, LIVES, PENDING_BY_LINE, PENDING_NAMES, RESTORES, Rule};
use crate::{WorldRow, get, key, unpack};

/// How a refusal ends if the directory has changed since the restore was planned.
pub const SUPERSEDED: &str = "run the restore again";
/// The refusal of a record that goes beyond its token.
pub const NOT_COVERED: &str = "this token is not for every world that the restore would change";
/// How a refusal ends if a name is pending.
pub const PENDING: &str = "is waiting to be restored; run `reprise restore` again to finish that, or give it up with \
    `reprise world delete`";

/// Where a message goes that is bound to a life which a restore has touched.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Receiver {
    /// The line's present world, whatever its name.
    Live(WorldRow),
    /// The line has yet to be filled, and the message waits.
    Pending,
    /// The line has no world, and is to have none.
    Ended {
        /// Its last life.
        last: Address,
        /// That life's final receipts, if they are true of what counts and are still kept.
        receipts: Option<Vec<u8>>,
    },
}

/// Follows a life's line. It is `None` if no restore has touched the life.
pub fn receiver(tables: &Tables, to: &Address) -> Option<Receiver> {
    let bound = life(tables, to.nonce).filter(|it| it.name == to.name)?;
    let tip = line(tables, bound.line)?;
    let last = life(tables, tip.life)?;
    if let Some(world) = listed(tables, &last) {
        return Some(Receiver::Live(world));
    }
    if pending_name_of(tables, tip.line).is_some() {
        return Some(Receiver::Pending);
    }
    // A line is undone only from its end, and only if it has run no message of a sender that counts.
    let is_refused = tip.extent == Extent::Undone && !tip.has_accepted_loss;
    Some(Receiver::Ended {
        receipts: (tip.extent == Extent::Whole || is_refused)
            .then(|| receipts::of(tables, last.id, last.nonce))
            .flatten(),
        last: Address {
            name: last.name,
            id: last.id,
            nonce: last.nonce,
        },
    })
}

/// The cluster that made a life which a restore has touched.
pub fn cluster_of(tables: &Tables, nonce: u64) -> Option<reprise_types::FoundingId> {
    life(tables, nonce).map(|it| it.cluster)
}

/// The final receipts that may be those of a life with no row, as when it was deleted in an earlier cluster.
pub fn receipts_of(tables: &Tables, of: &Address) -> Option<Vec<u8>> {
    // A token can bring a row and receipts for any nonce that has no row, but only under a name that it covers.
    match life(tables, of.nonce).is_some_and(|it| it.name != of.name) {
        true => crate::final_receipts(tables, of.id),
        false => receipts::of(tables, of.id, of.nonce),
    }
}

/// Whether a restore has reserved this name for a world that has yet to be filled.
pub fn is_pending(tables: &Tables, name: &str) -> bool {
    tables.get(PENDING_NAMES, &key(name)).is_some()
}

/// That reservation.
pub fn pending(tables: &Tables, name: &str) -> Option<PendingName> {
    tables.get(PENDING_NAMES, &key(name)).map(unpack)
}

/// Every such reservation, in order of name.
pub fn pending_names(tables: &Tables) -> impl Iterator<Item = PendingName> {
    tables.rows(PENDING_NAMES).map(unpack)
}

/// The state that a listed world is restored from. It is `None` if the world began empty.
pub fn source_of(tables: &Tables, world: WorldId) -> Option<Place> {
    let row = (tables.len(LIVES) > 0).then(|| crate::world(tables, world))??;
    (life(tables, row.nonce)?.parent).filter(|it| it.position > Position(0))
}

/// How many records, fillings and deletions of pending names there have been.
pub fn generation(tables: &Tables) -> u64 {
    summary(tables).generation
}

/// Runs one of the rules for restores.
pub(crate) fn follow(
    rule: Rule,
    store: &mut Store,
    arguments: &[u8],
    context: crate::rules::Context,
) -> Ruled<Vec<u8>> {
    match rule {
        Rule::StagePart => record::stage(store, unpack(arguments))?,
        Rule::CommitRecord => record::commit(store, unpack(arguments), context.revision)?,
        Rule::Fill => {
            return Ok(filling::run(store, &unpack(arguments), context.revision)?.to_packed());
        }
        Rule::DeletePending => filling::give_up(store, unpack(arguments))?,
        Rule::Fence => fences::put_up(store, unpack(arguments), context.time)?,
        Rule::RenewFences => fences::renew(store, unpack(arguments), context.time)?,
        Rule::LiftFences => {
            let restore: u64 = unpack(arguments);
            fences::lift(store, |it| it.restore == restore);
        }
        Rule::NoteFiled => expiry::forget_ended(store, unpack(arguments)),
        Rule::ExpireMatches => expiry::expire(store, unpack(arguments))?,
        Rule::LapseFences => fences::lift(store, |it| it.until <= context.time),
        _ => unreachable!("the other rules are not for restores"),
    }
    Ok(Vec::new())
}

fn superseded(reason: impl std::fmt::Display) -> Refusal {
    Refusal(format!("{reason}; {SUPERSEDED}"))
}

fn summary(tables: &Tables) -> Summary {
    get(tables, RESTORES, 0).unwrap_or_default()
}

fn update_summary(store: &mut Store, change: impl FnOnce(&mut Summary)) -> Result<(), WriteError> {
    let mut row = summary(store.tables());
    change(&mut row);
    store.upsert(RESTORES, &row.to_packed()).map(drop)
}

/// A life's row ends with the generation that last wrote it.
fn put_life(store: &mut Store, life: Life) -> Result<(), WriteError> {
    let row = (life, generation(store.tables()));
    store.upsert(LIVES, &row.to_packed()).map(drop)
}

fn unpack_life(row: &[u8]) -> Life {
    unpack::<(Life, u64)>(row).0
}

fn life(tables: &Tables, nonce: u64) -> Option<Life> {
    tables.get(LIVES, &key(&nonce)).map(unpack_life)
}

fn line(tables: &Tables, line: u64) -> Option<Line> {
    get(tables, LINES, line)
}

fn pending_name_of(tables: &Tables, line: u64) -> Option<PendingName> {
    (tables.get_by(PENDING_NAMES, PENDING_BY_LINE, &key(&line))).map(unpack)
}

/// The life's world, if it is live in this cluster.
fn listed(tables: &Tables, life: &Life) -> Option<WorldRow> {
    crate::world(tables, life.id).filter(|it| it.nonce == life.nonce)
}
