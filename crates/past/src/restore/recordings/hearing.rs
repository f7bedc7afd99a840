//! What the planner reads from one recording by replaying it.

use std::cell::Cell;

use anyhow::{Result, ensure};
use reprise_types::input::Input;
use reprise_types::outside::{Address, OutsideInput, Target};
use reprise_types::{LogIndex, Position};
use reprise_world::limits::ROUTE_LIFETIME;
use reprise_world::outside::{Dealing, Dealings, Outside};
use reprise_world::{Output, World};

use crate::restore::{Bounds, Rollback, Standing};
use crate::{Past, Point, Unrecorded};

impl Standing {
    /// Where a world stands now.
    pub fn of(world: &World) -> Self {
        let (outside, quota_bytes) = (world.outside(), world.room().quota_bytes);
        let heard = outside.correspondents().filter_map(|(&nonce, it)| {
            let (name, position) = (it.name.clone(), it.position);
            (nonce != Address::nowhere("").nonce).then_some((nonce, Dealing { name, position }))
        });
        Self {
            position: world.position(),
            time: world.time(),
            is_open: world.is_published(),
            can_trade: world.can_reach_outside() || outside.accepted().next().is_some(),
            has_traded: has_traded(outside),
            heard: heard.collect(),
            may_have_forgotten: outside.may_have_forgotten_peers(),
            newest_heard: outside.newest_heard(),
            quota_bytes: quota_bytes.filter(|&it| Some(it) != world.default_quota_bytes()),
        }
    }
}

/// Tests a state against bounds. After an input it looks only at the peers of that, since a hub may have thousands to
/// go back for.
pub(super) fn is_beyond(bounds: &Bounds, world: &World, news: Option<&Dealings>) -> bool {
    let outside = world.outside();
    let is_beyond = |nonce: &u64| {
        let heard = (outside.correspondent(*nonce)).zip(bounds.positions.get(nonce));
        heard.is_some_and(|(it, most)| it.position > *most)
    };
    bounds.newest.is_some_and(|it| outside.newest_heard() > it)
        || match news {
            Some(news) => news.keys().any(is_beyond),
            None => bounds.positions.keys().any(is_beyond),
        }
}

/// Every life that a state has dealt with. Before revision 8 it has not heard from one that a message is only bound to.
pub(super) fn all_peers(world: &World) -> Dealings {
    let (outbox, mut peers) = (&world.outside().outbox, Standing::of(world).heard);
    let waiting = outbox.queues().flat_map(|it| outbox.after(it.0, 0));
    let messages = waiting.filter(|it| matches!(it.request.target, Target::World { .. }));
    let receivers = messages.filter_map(|it| it.bound_to.as_ref());
    for to in receivers.filter(|it| **it != Address::nowhere(&it.name)) {
        let (name, position) = (to.name.clone(), Position(0));
        peers.entry(to.nonce).or_insert(Dealing { name, position });
    }
    peers
}

impl Past {
    /// For something that holds at `end`, and has ever since it first did. If it did not hold just before a state,
    /// `holds` is also shown what the input between has heard. It fails as [`Unrecorded::Earlier`] if the recording
    /// begins too late, and as [`Unrecorded::Later`] if it ends too soon.
    pub(super) fn first_turn_by(
        &self,
        end: Position,
        holds: impl Fn(&World, Option<&Dealings>) -> bool,
    ) -> Result<Rollback> {
        let mut origins = self.recording.origins()?;
        let earliest = origins.first().map_or(end, |it| it.position);
        origins.retain(|it| it.position < end);
        // It is nearly always after the last snapshot, so the halving begins there.
        let (mut low, mut high) = (0, origins.len());
        while low < high {
            let middle = match high == origins.len() {
                true => high - 1,
                false => low.midpoint(high),
            };
            match holds(&self.load(&origins[middle])?, None) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        let origin = origins[..low].last().ok_or(Unrecorded::Earlier(earliest))?;
        let (end, mut output) = (Point::Position(end), Output::default());
        let mut cursor = self.play(origin, end)?;
        cursor.world.watch_dealings();
        let mut peer = None;
        while cursor.run_next(end, &mut output)? {
            let news = cursor.world.take_dealings();
            if holds(&cursor.world, Some(&news)) {
                peer = news.into_values().next().map(|it| it.name);
                break;
            }
        }
        let reached = cursor.world.position();
        ensure!(!cursor.has_ended(), Unrecorded::Later(reached));
        Ok(Rollback {
            before: cursor.input_start(),
            time: cursor.world.time(),
            peer,
        })
    }

    /// Adds the lives that the log deals with after a position and up to a point. An input that `after` is within counts
    /// as a whole.
    ///
    /// Reading a log is far quicker than running it, and no poison stops that. So it is run only as far as its last
    /// input from another world, and for as long as a route may then let calls bind messages.
    pub(super) fn add_dealings(
        &self,
        after: Position,
        to: Point,
        peers: &mut Dealings,
    ) -> Result<()> {
        let origin = self.origin_before(Point::Position(after))?;
        let (mut cursor, mut output) = (self.play(&origin, to)?, Output::default());
        // A log that cannot be read to its end may still be as far as the point.
        let mut left = self.count_messages(origin.index).unwrap_or(usize::MAX);
        let mut routes_end = None;
        cursor.world.watch_dealings();
        loop {
            let (world, position) = (&cursor.world, cursor.world.position());
            let has_route = world.outside().routed_names().any(|it| is_world(it));
            let until = match left {
                0 if !has_route => break,
                0 => Point::Time(*routes_end.get_or_insert(world.time() + ROUTE_LIFETIME)),
                _ => to,
            };
            if matches!(to, Point::Position(last) if position >= last) {
                break;
            }
            ensure!(
                self.may_run_on || position < after,
                "--unchecked forbids replaying what follows the point"
            );
            let Some(input) = cursor.run_input(until, &mut output)? else {
                break;
            };
            left -= usize::from(is_message(&input));
            let is_wanted = cursor.world.position() > after;
            for (nonce, news) in (cursor.world.take_dealings().into_iter()).filter(|_| is_wanted) {
                let position = news.position;
                let known = peers.entry(nonce).or_insert(news);
                known.position = known.position.max(position);
            }
        }
        cursor.finish().map(drop)
    }

    /// Whether the life is seen to have sent or taken a message. None of its calls is run.
    pub(super) fn has_traded(&self) -> Result<bool> {
        let origin = self.origin_before(Point::End)?;
        Ok(self.opened()?.is_some_and(|it| has_traded(it.outside()))
            || self.has_input(origin.index, is_message)?)
    }

    fn count_messages(&self, after: LogIndex) -> Result<usize> {
        let count = Cell::new(0);
        self.has_input(after, |input| {
            count.update(|it| it + usize::from(is_message(input)));
            false
        })?;
        Ok(count.get())
    }
}

/// An outbox also has a queue for each service.
fn is_world(destination: &str) -> bool {
    !destination.contains('/')
}

/// Whether an input may deal with another world, or let later calls do so.
fn is_message(input: &Input) -> bool {
    let Input::Outside(input) = input else {
        return false;
    };
    match &**input {
        OutsideInput::Bind { name, to, .. } => to.is_some() && is_world(name),
        OutsideInput::Route(to) => is_world(&to.name),
        OutsideInput::Identify(_)
        | OutsideInput::Fetched { .. }
        | OutsideInput::Reseal { .. }
        | OutsideInput::CloseRoute(_) => false,
        _ => true,
    }
}

fn has_traded(outside: &Outside) -> bool {
    outside.totals.received > 0
        || outside.correspondents().next().is_some()
        || outside.outbox.queues().any(|it| is_world(it.0))
}
