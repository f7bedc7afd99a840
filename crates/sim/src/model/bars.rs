//! Throttling. Who is barred rests on metered work, so the model is told that. What a bar then
//! does, and that nothing is refused without one, it works out.

use std::collections::BTreeMap;

use reprise_types::{Identity, Position, ReducerId, Timestamp};
use reprise_world::{Bar, Party};

#[derive(Default)]
pub(super) struct Bars {
    until: BTreeMap<(ReducerId, Party), Timestamp>,
    /// Those that the present input leads to.
    coming: Vec<Bar>,
    /// Whether the present input was throttled, which is how the model learns its caller's crowd.
    is_throttled: bool,
    last_stamp: Timestamp,
}

impl Bars {
    pub(super) fn expect(&mut self, coming: Vec<Bar>, is_throttled: bool) {
        (self.coming, self.is_throttled) = (coming, is_throttled);
    }

    /// Bars also run out while the world's time waits for clocks that were put back.
    pub(super) fn on_stamp(&mut self, stamp: Timestamp, time: Timestamp) {
        let passed = stamp.since(std::mem::replace(&mut self.last_stamp, stamp));
        let unseen = passed.saturating_sub(stamp.since(time));
        self.until
            .values_mut()
            .for_each(|until| *until = *until - unseen);
    }

    /// The transaction at `position` has run.
    pub(super) fn raise(&mut self, position: Position) {
        let raised = self.coming.iter().filter(|bar| bar.position == position);
        (self.until).extend(raised.map(|bar| ((bar.reducer, bar.party), bar.until)));
    }

    pub(super) fn lift_all(&mut self) {
        self.until.clear();
    }

    pub(super) fn holds(&self, reducer: ReducerId, party: Party, now: Timestamp) -> bool {
        (self.until.get(&(reducer, party))).is_some_and(|&until| until > now)
    }

    pub(super) fn stops(&self, reducer: ReducerId, caller: Identity, now: Timestamp) -> bool {
        let holds = |party| self.holds(reducer, party, now);
        let stops_crowd = match (holds(Party::Regulars), holds(Party::Newcomers)) {
            (true, true) => true,
            (false, false) if !holds(Party::Greedy) => false,
            _ => self.is_throttled,
        };
        holds(Party::Caller(caller)) || (stops_crowd && caller != Identity::OWNER)
    }
}
