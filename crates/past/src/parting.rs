//! What a world knew of another history when it gave up on that, or read its final receipts.
//!
//! Its state no longer says how far it had heard from there, so that is read from its past.

use anyhow::Result;
use reprise_types::outside::{Outcome, StreamId};
use reprise_types::{Position, Timestamp};
use reprise_world::World;

use crate::together::GIVEN_UP;
use crate::{Past, Point, Standing};

/// The end of a world's dealings with one history.
pub struct Parting {
    /// How far it had heard from there before.
    pub last_word: Position,
    /// How many of the messages that were on their way it has since been told had run.
    pub delivered: u64,
    pub(crate) time: Timestamp,
    /// Whether nothing has ended as unknown since, and nothing more has come from there.
    pub(crate) is_exact: bool,
    on_their_way: Vec<(StreamId, u64)>,
}

impl Parting {
    /// How many of the messages that were on their way have run in a state of their receiver.
    pub fn run_in(&self, receiver: &World) -> u64 {
        let inboxes = &receiver.outside().inboxes;
        let outcomes = (self.on_their_way.iter())
            .filter_map(|&(stream, number)| inboxes.outcomes(stream)?.of(number));
        outcomes.filter(|it| *it == Outcome::Delivered(())).count() as u64
    }
}

impl Past {
    /// There is none if the world has not given up on that history where it stands, or had before the recording begins.
    pub fn parting(&self, standing: &Standing, nonce: u64) -> Result<Option<Parting>> {
        if !standing.has_given_up_on(nonce) {
            return Ok(None);
        }
        let peer_of = |it: &World| it.outside().correspondent(nonce).cloned();
        let has_given_up = |it: &World| peer_of(it).is_some_and(|it| it.position == GIVEN_UP);
        let Some(turn) = self.first_turn(standing.position, has_given_up)? else {
            return Ok(None);
        };
        drop(turn.after);
        let outside_at = |position| {
            let world = self.state_at(Point::Position(position))?.world;
            anyhow::Ok((peer_of(&world).unwrap_or_default(), world.outside().clone()))
        };
        let ((then, before), (now, after)) =
            (outside_at(turn.before)?, outside_at(standing.position)?);
        let waiting = before.outbox.after(&now.name, 0);
        let bound = waiting.filter(|it| it.bound_to.as_ref().is_some_and(|it| it.nonce == nonce));
        Ok(Some(Parting {
            last_word: then.position,
            delivered: now.delivered.saturating_sub(then.delivered),
            time: turn.time,
            is_exact: after.totals.unknown == before.totals.unknown
                && now.received == then.received,
            on_their_way: bound.map(|it| (it.stream, it.number)).collect(),
        }))
    }
}
