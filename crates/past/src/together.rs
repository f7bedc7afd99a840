//! Choosing a state for each of several worlds, such that no message between them is lost or doubled.
//!
//! Each parcel and receipt carries a position that its sender had reached, and a world's state keeps the
//! highest for each history. States are consistent if none has heard from another beyond where that stands.
//! Whatever is on its way is then still in an outbox, and is delivered after the restore.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_types::{Position, Timestamp};
use reprise_world::{Output, World};

use crate::{Parting, Past, Point};

/// A position of each history, by its nonce.
pub type Cut = BTreeMap<u64, Position>;

/// What a world has heard from a history once it has given up on that.
pub(crate) const GIVEN_UP: Position = Position(u64::MAX);

/// As much of a state as it takes to compare it with others, so that they need not all be in memory.
#[derive(Clone, Debug)]
pub struct Standing {
    /// Which history it is of.
    pub nonce: u64,
    /// Where that stands.
    pub position: Position,
    /// Its time there.
    pub time: Timestamp,
    /// How far it has heard from the others.
    pub heard: Cut,
}

/// One of the worlds that are to agree.
pub struct Member<'a> {
    /// Its name.
    pub name: &'a str,
    /// Its past.
    pub past: &'a Past,
    /// Where it stands in that.
    pub standing: Standing,
    /// Whether it was deleted, and not lost with its cluster.
    pub is_deleted: bool,
}

/// Agreement would undo more of a world's play than is allowed.
#[derive(Debug, thiserror::Error)]
#[error(
    "`{world}` would lose {seconds} s of play, back to position {position}, to agree with what there is of \
     `{peer}`. Allow that with `--max-rollback {seconds}s`, or restore the others without `{peer}`"
)]
struct TooFarBack {
    world: String,
    peer: String,
    seconds: u64,
    position: Position,
}

/// The first input after which something held.
pub(crate) struct Turn {
    pub before: Position,
    pub time: Timestamp,
    pub after: World,
}

impl Standing {
    /// Where a world stands now.
    pub fn of(world: &World) -> Self {
        let correspondents = world.outside().correspondents();
        Self {
            nonce: world.outside().address.nonce,
            position: world.position(),
            time: world.time(),
            heard: correspondents
                .map(|(nonce, it)| (*nonce, it.position))
                .collect(),
        }
    }

    /// Whether neither has heard from the other beyond where that stands.
    pub fn agrees_with(&self, other: &Self) -> bool {
        !self.has_heard_beyond(other.nonce, other.position)
            && !other.has_heard_beyond(self.nonce, self.position)
    }

    /// Whether it has heard from any of those histories beyond where that stands.
    pub fn is_ahead_of(&self, cut: &Cut) -> bool {
        let mut stands = self.heard.keys().filter_map(|it| cut.get_key_value(it));
        stands.any(|(&nonce, &position)| self.has_heard_beyond(nonce, position))
    }

    /// Whether it has given up on a history, or has read its final receipts.
    pub fn has_given_up_on(&self, nonce: u64) -> bool {
        self.heard.get(&nonce) == Some(&GIVEN_UP)
    }

    /// Whether it depends on more of a history than that position has. To have given up on it is not to depend on it.
    pub fn has_heard_beyond(&self, nonce: u64, position: Position) -> bool {
        (self.heard.get(&nonce)).is_some_and(|&it| it > position && it != GIVEN_UP)
    }
}

/// Takes each member back as little as it must, and fails if that undoes more than `limit` of its play. No clock
/// decides where, and an idle world holds no other back. `absent` has the histories that are over, or are not restored.
pub fn make_consistent(members: &mut [Member<'_>], absent: &Cut, limit: Duration) -> Result<()> {
    let ends = Vec::from_iter(members.iter().map(|it| it.standing.time));
    let stands = members
        .iter()
        .map(|it| (it.standing.nonce, it.standing.position));
    let mut cut = Cut::from_iter(absent.clone().into_iter().chain(stands));
    let last_words = (members.iter()).map(|it| it.last_words(members, &cut, limit));
    let last_words = last_words.collect::<Result<Vec<_>>>()?;

    loop {
        let before = cut.clone();
        for ((member, last_words), end) in members.iter_mut().zip(&last_words).zip(&ends) {
            let is_beyond = |nonce: &u64, heard: Position| {
                let last_word = last_words.get(nonce).filter(|_| heard == GIVEN_UP);
                cut.get(nonce)
                    .is_some_and(|it| last_word.unwrap_or(&heard) > it)
            };
            let mut peers = member.standing.heard.clone();
            peers.retain(|nonce, heard| is_beyond(nonce, *heard));
            if peers.is_empty() {
                continue;
            }
            let overtaken = |world: &World| {
                peers.keys().find_map(|nonce| {
                    let peer = world.outside().correspondent(*nonce)?;
                    is_beyond(nonce, peer.position).then(|| peer.name.clone())
                })
            };
            let name = member.name;
            let turn =
                (member.past).first_turn(member.standing.position, |it| overtaken(it).is_some())?;
            let turn = turn.with_context(|| {
                format!("the recording of `{name}` does not go back to where the others stand")
            })?;
            let undone = end.since(turn.time);
            if undone > limit {
                return Err(TooFarBack {
                    world: name.to_owned(),
                    peer: overtaken(&turn.after).unwrap_or_default(),
                    seconds: undone.as_secs() + 1,
                    position: turn.before,
                }
                .into());
            }
            drop(turn.after);
            member.standing = member.standing_at(turn.before)?;
            cut.insert(member.standing.nonce, turn.before);
        }
        if cut == before {
            return Ok(());
        }
    }
}

impl Member<'_> {
    /// How much it needs of each history that it has given up on, unless the giving up is to be undone.
    ///
    /// A message that ended as unknown did so truly wherever that history stands. So it goes back for those only
    /// if the other was deleted just before it ended, as when both make way for this restore.
    fn last_words(&self, members: &[Self], cut: &Cut, limit: Duration) -> Result<Cut> {
        let mut last_words = Cut::new();
        for (&nonce, &heard) in &self.standing.heard {
            if heard != GIVEN_UP || !cut.contains_key(&nonce) {
                continue;
            }
            let deleted = (members.iter()).find(|it| it.standing.nonce == nonce && it.is_deleted);
            let last_word = match (self.past.parting(&self.standing, nonce)?, deleted) {
                (Some(parting), Some(peer)) if self.standing.time.since(parting.time) <= limit => {
                    peer.bears_out(&parting)?
                }
                (parting, _) => Some(parting.map(|it| it.last_word).unwrap_or_default()),
            };
            last_words.extend(last_word.map(|it| (nonce, it)));
        }
        Ok(last_words)
    }

    /// The position from which it agrees with what a sender has read in its final receipts, if it does where it stands.
    fn bears_out(&self, parting: &Parting) -> Result<Option<Position>> {
        let end = self.standing.position;
        let agrees = |it: &World| parting.run_in(it) == parting.delivered;
        if !parting.is_exact || !agrees(&self.past.state_at(Point::Position(end))?.world) {
            return Ok(None);
        }
        let turn = (parting.delivered > 0).then(|| self.past.first_turn(end, agrees));
        let taken = turn.transpose()?.flatten().map(|it| it.after.position());
        Ok(Some(parting.last_word.max(taken.unwrap_or_default())))
    }

    fn standing_at(&self, position: Position) -> Result<Standing> {
        let state = self.past.state_at(Point::Position(position))?;
        Ok(Standing::of(&state.world))
    }
}

impl Past {
    /// For something that holds at `end`, and has ever since it first did. There is none if that was before
    /// the recording begins.
    pub(crate) fn first_turn(
        &self,
        end: Position,
        holds: impl Fn(&World) -> bool,
    ) -> Result<Option<Turn>> {
        let mut origins = self.recording.origins()?;
        origins.retain(|it| it.position < end);
        // It is nearly always after the last snapshot, so the halving begins there.
        let (mut low, mut high) = (0, origins.len());
        while low < high {
            let middle = if high == origins.len() {
                high - 1
            } else {
                low.midpoint(high)
            };
            match holds(&self.load(&origins[middle])?) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        let Some(origin) = origins[..low].last() else {
            return Ok(None);
        };
        let (mut cursor, mut output) = (self.play(origin, Point::End)?, Output::default());
        while cursor.run_next(Point::Position(end), &mut output)? && !holds(&cursor.world) {}
        Ok(Some(Turn {
            before: cursor.input_start(),
            time: cursor.world.time(),
            after: cursor.world,
        }))
    }
}
