//! What the directory's reducers do.

mod copies;
mod eras;
mod nodes;
mod worlds;

use reprise_store::{Store, WriteError};
use reprise_types::limits::MAX_NAME_BYTES;
use reprise_types::{Bytes, Data, Failure, FailureKind, Features, ReducerId, Revision};

use super::placer::Placer;
use super::schema::Rule;
use super::{deletions, overheads, tokens, unpack};

pub(super) struct Refusal(pub(super) String);

type Ruled<T = ()> = Result<T, Refusal>;

impl From<WriteError> for Refusal {
    fn from(error: WriteError) -> Self {
        Self(error.to_string())
    }
}

/// Runs a reducer, on arguments that have been checked.
pub fn run(
    store: &mut Store,
    reducer: ReducerId,
    arguments: &[u8],
    revision: Revision,
) -> Result<Bytes, Failure> {
    let value = follow(Rule::of(reducer), store, arguments, revision).and_then(|value| {
        let features = Features::at(revision);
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

fn follow(rule: Rule, store: &mut Store, arguments: &[u8], revision: Revision) -> Ruled<Vec<u8>> {
    match rule {
        Rule::Found => nodes::found(store, unpack(arguments))?,
        Rule::Join => nodes::join(store, unpack(arguments))?,
        Rule::Sight => nodes::sight(store, unpack(arguments))?,
        Rule::Drain => nodes::drain(store, unpack(arguments), revision)?,
        Rule::Retire => nodes::retire(store, unpack(arguments))?,
        Rule::CreateWorld => {
            let choose = |placer: &Placer, seats| {
                worlds::with_room(placer, placer.voters_for_new_world(seats, 0, &[]))
            };
            return Ok(worlds::create(store, unpack(arguments), 0, choose)?.to_packed());
        }
        Rule::CreateWorldFor | Rule::ForceWorld => {
            let (world, bytes, lost): (_, _, Vec<u64>) = unpack(arguments);
            let choose = |placer: &Placer, seats| {
                let seats = placer.seats_on_offer().max(seats);
                let voters = placer.voters_for_new_world(seats, bytes, &lost);
                match rule {
                    Rule::ForceWorld => Ok(voters),
                    _ => worlds::with_room(placer, voters),
                }
            };
            return Ok(worlds::create(store, world, bytes, choose)?.to_packed());
        }
        Rule::DeleteWorld => worlds::delete(store, unpack(arguments))?,
        Rule::Order => worlds::order(store, unpack(arguments))?,
        Rule::Seat => worlds::seat(store, unpack(arguments))?,
        Rule::Weigh => worlds::weigh(store, unpack(arguments))?,
        Rule::AddCopy => copies::add(store, unpack(arguments))?,
        Rule::MarkReady => copies::mark_ready(store, unpack(arguments))?,
        Rule::RemoveCopy => copies::remove(store, unpack(arguments))?,
        Rule::IssueToken => tokens::issue(store, arguments)?,
        Rule::RevokeToken => tokens::revoke(store, arguments),
        Rule::SetQuota => tokens::keep_quota(store, unpack(arguments))?,
        Rule::DeleteWorldAt => worlds::delete_at(store, unpack(arguments), revision)?,
        Rule::DeleteUnmovedWorld => worlds::delete_unmoved(store, unpack(arguments), revision)?,
        Rule::ClearDeparture => copies::clear_departure(store, unpack(arguments))?,
        Rule::BeginEra => eras::begin(store, unpack(arguments)),
        Rule::NoteOverhead => overheads::note(store, unpack(arguments))?,
        Rule::JoinAfter => nodes::join_after(store, unpack(arguments))?,
        Rule::RetireAndCall => nodes::retire_and_call(store, unpack(arguments))?,
    }
    Ok(Vec::new())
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
