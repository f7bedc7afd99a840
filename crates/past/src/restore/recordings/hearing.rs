//! What the planner reads from one recording by replaying it.

use std::collections::BTreeMap;

use anyhow::Result;
use reprise_types::Position;
use reprise_types::input::Input;
use reprise_types::outside::OutsideInput;
use reprise_world::outside::Outside;
use reprise_world::{Output, World};

use crate::crossings::departures;
use crate::restore::shim::Shim;
use crate::restore::{BIRTH, Bounds, Peer, Rollback, Standing};
use crate::{Past, Point, Unrecorded};

impl Standing {
    /// Where a world stands now.
    pub fn of(world: &World) -> Self {
        let outside = world.outside();
        let quota_bytes = world.room().quota_bytes;
        Self {
            position: world.position(),
            time: world.time(),
            is_open: world.is_published(),
            can_trade: world.can_reach_outside() || outside.accepted().next().is_some(),
            has_traded: outside.news() > 0,
            heard: (outside.correspondents())
                .filter_map(|(&nonce, _)| Some((nonce, peer(outside, nonce)?)))
                .collect(),
            may_have_forgotten: outside.may_have_forgotten_peers(),
            newest_heard: outside.newest_heard(),
            quota_bytes: quota_bytes.filter(|&it| Some(it) != world.default_quota_bytes()),
        }
    }
}

fn peer(outside: &Outside, nonce: u64) -> Option<Peer> {
    let (name, position) =
        (outside.correspondent(nonce)).map(|it| (it.name.clone(), it.position))?;
    Some(Peer { name, position })
}

/// The life that an input brings news of.
fn sender_of(input: &Input) -> Option<u64> {
    let Input::Outside(input) = input else {
        return None;
    };
    Some(match &**input {
        OutsideInput::Bind { to, .. } => to.as_ref()?.nonce,
        OutsideInput::Gone(it) | OutsideInput::Route(it) => it.nonce,
        OutsideInput::Parcel(it) | OutsideInput::Unaccepted(it) | OutsideInput::Routine(it, _) => {
            it.from.nonce
        }
        OutsideInput::Receipt(receipt) | OutsideInput::Ended { receipt, .. } => receipt.from.nonce,
        OutsideInput::Identify(_)
        | OutsideInput::Fetched { .. }
        | OutsideInput::Reseal { .. }
        | OutsideInput::CloseRoute(_) => return None,
    })
}

/// Tests a state against bounds. After an input it looks only at what that can have changed, since a hub may have
/// thousands of peers to go back for.
pub(super) fn exceeds(bounds: &Bounds) -> impl Fn(&World, Option<&Input>) -> bool {
    // A route lets any call bind a message.
    let strangers = bounds.positions.iter().filter(|it| *it.1 < BIRTH);
    let strangers = Vec::from_iter(strangers.map(|it| *it.0));
    move |world, input| {
        let outside = world.outside();
        let is_beyond = |nonce: &u64| {
            let heard = outside
                .correspondent(*nonce)
                .zip(bounds.positions.get(nonce));
            heard.is_some_and(|(it, most)| it.position > *most)
        };
        bounds.newest.is_some_and(|it| outside.newest_heard() > it)
            || match input {
                Some(input) => sender_of(input).iter().chain(&strangers).any(is_beyond),
                None => bounds.positions.keys().any(is_beyond),
            }
    }
}

/// Every life that a state has dealt with. One that a message is only bound to, as before revision 8, has told it nothing.
pub(super) fn all_peers(world: &World) -> BTreeMap<u64, Peer> {
    let (outbox, mut peers) = (&world.outside().outbox, Standing::of(world).heard);
    let waiting = outbox.queues().flat_map(|it| outbox.after(it.0, 0));
    waiting.for_each(|it| note_binding(it, &mut peers));
    peers
}

fn note_binding(message: &reprise_world::outside::Outgoing, peers: &mut BTreeMap<u64, Peer>) {
    let is_message = matches!(
        message.request.target,
        reprise_types::outside::Target::World { .. }
    );
    if let Some(to) = message.bound_to.as_ref().filter(|_| is_message) {
        let (name, position) = (to.name.clone(), Position(0));
        peers.entry(to.nonce).or_insert(Peer { name, position });
    }
}

impl Past {
    /// For something that holds at `end`, and has ever since it first did. `holds` is also shown the input that has led
    /// to a state, if it did not hold before that. It fails as [`Unrecorded::Earlier`] if the recording begins too late.
    pub(super) fn first_turn_by(
        &self,
        end: Position,
        holds: impl Fn(&World, Option<&Input>) -> bool,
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
        let (mut cursor, mut output) =
            (self.play(origin, Point::Position(end))?, Output::default());
        while let Some(input) = cursor.run_input(Point::Position(end), &mut output)?
            && !holds(&cursor.world, Some(&input))
        {}
        Ok(Rollback {
            before: cursor.input_start(),
            time: cursor.world.time(),
        })
    }

    /// Adds the lives that the log deals with after a position and up to a point. Most logs have nothing from outside,
    /// which reading them shows. An input that `after` is within counts as a whole.
    pub(super) fn add_dealings(
        &self,
        after: Position,
        to: Point,
        peers: &mut BTreeMap<u64, Peer>,
    ) -> Result<()> {
        let origin = self.origin_before(Point::Position(after))?;
        let mut cursor = self.play(&origin, to)?;
        let has_route = cursor.world.outside().routed_names().next().is_some();
        if !has_route && !self.has_crossings(origin.index)? {
            return Ok(());
        }
        anyhow::ensure!(
            self.may_run_on,
            "--unchecked forbids replaying what follows the point"
        );
        let (mut before, mut output) = (cursor.world.outside().clone(), Output::default());
        while let Some(input) = cursor.run_input(to, &mut output)? {
            let now = cursor.world.outside().clone();
            if cursor.world.position() > after && !std::sync::Arc::ptr_eq(&before, &now) {
                note_input(&input, (&before, &now), peers);
            }
            before = now;
        }
        cursor.finish().map(drop)
    }
}

fn note_input(input: &Input, states: (&Outside, &Outside), peers: &mut BTreeMap<u64, Peer>) {
    let (before, after) = states;
    let bound = departures(input, states).into_iter();
    let bound = bound.filter_map(|it| after.outbox.get(it.request.target.destination(), it.number));
    let mut met = BTreeMap::new();
    bound.for_each(|it| note_binding(it, &mut met));
    let has_news = |it: &u64| before.correspondent(*it) != after.correspondent(*it);
    let sender = sender_of(input).filter(|it| has_news(it) || before.totals != after.totals);
    for nonce in Vec::from_iter(met.keys().copied().chain(sender)) {
        met.extend(peer(after, nonce).map(|it| (nonce, it)));
    }
    for (nonce, mut news) in met {
        news.position =
            (peers.get(&nonce)).map_or(news.position, |it| it.position.max(news.position));
        peers.insert(nonce, news);
    }
}
