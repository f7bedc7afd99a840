//! Giving a sample to one watcher, under the rules of any view: it never goes back, no query is left out for good, and
//! a slow reader is sent less.
//!
//! Nothing is kept of a sample that is not sent. Its watcher is sent the whole of a later one.

use std::collections::{BTreeSet, VecDeque};

use reprise_types::probe::reached;
use reprise_types::protocol::ServerMessage;
use reprise_types::{Bytes, Position, QueryId};

use super::SampleWatcher;
use crate::Gateway;
use crate::outbox::Outbox;

/// What one view's queries with `EVERY` have in common.
#[derive(Default)]
pub(crate) struct Deliveries {
    /// Those whose rows may be being loaded again. A sample could be later than the load, which would then undo it.
    replaced: BTreeSet<QueryId>,
    /// Those whose last sample found no room, from the one that has waited longest.
    missed: VecDeque<QueryId>,
}

impl Deliveries {
    pub(crate) fn begin_replacing(&mut self, queries: &[QueryId]) {
        self.replaced = queries.iter().copied().collect();
    }

    pub(crate) fn end_change(&mut self) {
        self.replaced.clear();
    }

    pub(crate) fn forget(&mut self, query: QueryId) {
        self.missed.retain(|&it| it != query);
    }

    /// Takes room in the outbox for a watcher's sample, if that is to be sent.
    fn admit(
        &mut self,
        watcher: &mut SampleWatcher,
        bytes: usize,
        outbox: &mut Outbox,
        room: usize,
    ) -> bool {
        if self.replaced.contains(&watcher.query) {
            reached("node: a sample gives way to a load of its query");
            return false;
        }
        if watcher.frame == Some(outbox.frames()) {
            reached("node: a slow reader misses a sample");
            return false;
        }
        // The one that has waited longest may overfill the outbox, so no others can keep it out.
        let is_first = self.missed.front() == Some(&watcher.query);
        if !outbox.take_room_for_sample(bytes, room + if is_first { bytes } else { 0 }) {
            (self.missed).extend((watcher.misses == 0).then_some(watcher.query));
            watcher.misses += 1;
            return false;
        }
        if std::mem::take(&mut watcher.misses) > 0 {
            self.forget(watcher.query);
        }
        watcher.frame = Some(outbox.frames());
        true
    }
}

impl Gateway {
    /// Says whether it did.
    pub(super) fn send_sample(
        &mut self,
        to: &mut SampleWatcher,
        position: Position,
        pieces: &Bytes,
    ) -> bool {
        let (slot, tuning) = (to.ticket.slot(), &self.process.config.tuning);
        let (outbox, view) = self.connections[slot].outbox_and_view();
        if !(view.samples).admit(to, pieces.len(), outbox, tuning.client_backlog_bytes) {
            return false;
        }
        to.since = position;
        // No one waits for it, so unlike an answer it does not overtake the pong of a reader who is behind.
        outbox.say(&ServerMessage::Sampled {
            query: to.query,
            position,
            pieces: pieces.clone(),
        });
        self.hurry(slot);
        self.connections[slot].count_unsent();
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Weak;

    use reprise_actor::Ticket;
    use reprise_types::{Identity, Moment};

    use super::*;

    const ROOM: usize = 4000;

    fn watchers(count: u32) -> Vec<SampleWatcher> {
        let watcher = |id| {
            let of = (Ticket(1), QueryId(id), Identity::guest(1).into());
            SampleWatcher::new(Weak::new(), of, [Position(0); 2])
        };
        (0..count).map(watcher).collect()
    }

    #[test]
    fn every_query_gets_a_turn_though_their_samples_always_come_in_one_order() {
        let (mut deliveries, mut outbox) = (Deliveries::default(), Outbox::default());
        let (mut watchers, mut counts) = (watchers(20), [0; 20]);

        for _ in 0..20 {
            let before: usize = counts.iter().sum();
            for (watcher, count) in watchers.iter_mut().zip(&mut counts) {
                *count += usize::from(deliveries.admit(watcher, 700, &mut outbox, ROOM));
            }
            assert!((counts.iter().sum::<usize>() - before) * 700 <= ROOM + 700);
            outbox.take_frame(Moment(0));
        }

        assert!(counts.iter().all(|&it| it > 0), "{counts:?}");
    }

    #[test]
    fn a_slow_readers_outbox_has_one_sample_of_each_query_and_room_for_an_answer() {
        let (mut deliveries, mut outbox) = (Deliveries::default(), Outbox::default());
        let mut watchers = watchers(2);

        let sent =
            [0, 0, 1, 0].map(|it| deliveries.admit(&mut watchers[it], 2000, &mut outbox, ROOM));

        assert_eq!(sent, [true, false, true, false]);
        assert!(outbox.take_room_for_rows(1000, ROOM));
    }

    #[test]
    fn no_sample_is_sent_while_its_query_is_being_replaced() {
        let (mut deliveries, mut outbox) = (Deliveries::default(), Outbox::default());
        let mut watchers = watchers(2);
        deliveries.begin_replacing(&[QueryId(0)]);

        assert!(!deliveries.admit(&mut watchers[0], 1, &mut outbox, ROOM));
        assert!(deliveries.admit(&mut watchers[1], 1, &mut outbox, ROOM));
        deliveries.end_change();
        assert!(deliveries.admit(&mut watchers[0], 1, &mut outbox, ROOM));
    }
}
