//! What the directory's reducers do.

mod copies;
mod eras;
mod nodes;
mod worlds;

use reprise_store::{Store, WriteError};
use reprise_types::limits::MAX_NAME_BYTES;
use reprise_types::{
    Bytes, Data, Failure, FailureKind, Features, NodeId, ReducerId, Revision, Timestamp, WorldId,
};

pub(super) use self::worlds::{delete_at, raise_floor, raise_floor_row, seats};
use super::placer::Placer;
use super::schema::{Rule, WORLDS};
use super::{closed, deletions, matches, newest_world, overheads, restores, tokens, unpack};

pub(super) struct Refusal(pub(super) String);

pub(super) type Ruled<T = ()> = Result<T, Refusal>;

impl From<WriteError> for Refusal {
    fn from(error: WriteError) -> Self {
        Self(error.to_string())
    }
}

/// What a rule knows beside its arguments and the tables.
#[derive(Clone, Copy)]
pub struct Context {
    /// The directory's revision.
    pub revision: Revision,
    /// The directory's time.
    pub time: Timestamp,
}

/// Runs a reducer, on arguments that have been checked.
pub fn run(
    store: &mut Store,
    reducer: ReducerId,
    arguments: &[u8],
    context: Context,
) -> Result<Bytes, Failure> {
    let (rule, worlds) = (Rule::of(reducer), store.tables().len(WORLDS));
    let value = follow(rule, store, arguments, context).and_then(|value| {
        let features = Features::at(context.revision);
        let has_told = matches!(rule, Rule::DeleteWorldLeaving | Rule::CommitRecord);
        if features.records_restores && store.tables().len(WORLDS) < worlds && !has_told {
            restores::note_forced(store, context.time)?;
        }
        if features.directory_notes_departures {
            copies::note_departures(store)?;
        }
        if features.directory_joins_deletions {
            deletions::join_runs(store)?;
        }
        Ok(value)
    });
    value.map(Bytes::from).map_err(|Refusal(message)| Failure {
        kind: FailureKind::Error,
        message,
    })
}

fn follow(rule: Rule, store: &mut Store, arguments: &[u8], context: Context) -> Ruled<Vec<u8>> {
    let revision = context.revision;
    match rule {
        Rule::Found => nodes::found(store, unpack(arguments))?,
        Rule::Join => nodes::join(store, unpack(arguments))?,
        Rule::Sight => nodes::sight(store, unpack(arguments))?,
        Rule::Drain => nodes::drain(store, unpack(arguments), revision)?,
        Rule::Retire => nodes::retire(store, unpack(arguments))?,
        Rule::CreateWorld => {
            let choose = |placer: &Placer, seats| {
                worlds::with_room(placer, placer.voters_for_new_world(seats, 0, &[], revision))
            };
            return Ok(worlds::create(store, unpack(arguments), 0, choose, revision)?.to_packed());
        }
        Rule::CreateWorldFor | Rule::ForceWorld => {
            let is_forced = matches!(rule, Rule::ForceWorld);
            return Ok(create_for(store, unpack(arguments), is_forced, revision)?.to_packed());
        }
        Rule::CreateClosedWorld => {
            let (creation, is_forced) = unpack(arguments);
            let newest = newest_world(store.tables());
            let world = create_for(store, creation, is_forced, revision)?;
            if world > newest {
                closed::set(store, (world, Some(Vec::new())))?;
            }
            return Ok(world.to_packed());
        }
        Rule::SetAccess => closed::set(store, unpack(arguments))?,
        Rule::SetTemplate => matches::set(store, unpack(arguments))?,
        Rule::CreateMatch => {
            return Ok(matches::create(store, unpack(arguments), revision)?.to_packed());
        }
        Rule::AdoptMatch => matches::adopt(store, &unpack(arguments))?,
        Rule::SetOverdue => matches::mark_overdue(store, unpack(arguments))?,
        Rule::DeleteWorld => worlds::delete(store, unpack(arguments))?,
        Rule::Order => worlds::order(store, unpack(arguments), revision)?,
        Rule::Seat => worlds::seat(store, unpack(arguments))?,
        Rule::Weigh => worlds::weigh(store, unpack(arguments))?,
        Rule::AddCopy => copies::add(store, unpack(arguments))?,
        Rule::MarkReady => copies::mark_ready(store, unpack(arguments))?,
        Rule::RemoveCopy => copies::remove(store, unpack(arguments))?,
        Rule::IssueToken => tokens::issue(store, arguments, revision)?,
        Rule::RevokeToken => tokens::revoke(store, unpack(arguments), revision),
        Rule::SetQuota => tokens::keep_quota(store, unpack(arguments))?,
        Rule::DeleteWorldAt => worlds::delete_at(store, unpack(arguments), revision)?,
        Rule::DeleteWorldWith => {
            let (deletion, receipts) = unpack(arguments);
            worlds::delete_leaving(store, (deletion, Some(receipts), Vec::new()), revision)?
        }
        Rule::DeleteWorldLeaving => worlds::delete_leaving(store, unpack(arguments), revision)?,
        Rule::DeleteUnmovedWorld => worlds::delete_unmoved(store, unpack(arguments), revision)?,
        Rule::ClearDeparture => copies::clear_departure(store, unpack(arguments))?,
        Rule::BeginEra => eras::begin(store, unpack(arguments), revision),
        Rule::NoteOverhead => overheads::note(store, unpack(arguments))?,
        Rule::AddSteadyTime => crate::steady_time::add(store, unpack(arguments))?,
        Rule::Readdress => nodes::readdress(store, unpack(arguments))?,
        Rule::NoteMove => nodes::note_move(store, unpack(arguments))?,
        Rule::JoinAfter => nodes::join_after(store, unpack(arguments))?,
        Rule::RetireAndCall => nodes::retire_and_call(store, unpack(arguments))?,
        _ => return restores::follow(rule, store, arguments, context),
    }
    Ok(Vec::new())
}

/// The name, nonce and creator of a world; the bytes that it is about to be given; and the lost disks.
type Creation = ((String, u64, Option<u64>), u64, Vec<u64>);

pub(super) fn create_for(
    store: &mut Store,
    (world, bytes, lost): Creation,
    is_forced: bool,
    revision: Revision,
) -> Ruled<WorldId> {
    let choose =
        |placer: &Placer, seats| voters_for(placer, seats, (bytes, &lost, is_forced), revision);
    worlds::create(store, world, bytes, choose, revision)
}

/// Where a world goes that is about to be given so many bytes.
pub(super) fn voters_for(
    placer: &Placer,
    seats: usize,
    (bytes, lost, is_forced): (u64, &[u64], bool),
    revision: Revision,
) -> Ruled<Vec<NodeId>> {
    let seats = placer.seats_on_offer().max(seats);
    let voters = placer.voters_for_new_world(seats, bytes, lost, revision);
    match is_forced {
        true => Ok(voters),
        false => worlds::with_room(placer, voters),
    }
}

/// A name is part of a URL's path.
pub(super) fn check_name(kind: &str, name: &str) -> Ruled {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
    match name.bytes().all(is_plain) && (1..=MAX_NAME_BYTES).contains(&name.len()) {
        true => Ok(()),
        false => Err(Refusal(format!(
            "a {kind}'s name must be 1 to {MAX_NAME_BYTES} letters, digits, hyphens or underscores"
        ))),
    }
}
