//! What is going to happen, and when. Taking the next event is the only way that time passes.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

use reprise_types::Moment;

/// Events in the order of their times, and those at one time in the order they were added.
pub(crate) struct Agenda<E> {
    now: Moment,
    added: u64,
    queue: BinaryHeap<Item<E>>,
}

struct Item<E> {
    order: (Moment, u64),
    event: E,
}

impl<E> Agenda<E> {
    pub(crate) fn new() -> Self {
        Self {
            now: Moment(0),
            added: 0,
            queue: BinaryHeap::new(),
        }
    }

    /// The true time, which no node can read.
    pub(crate) fn now(&self) -> Moment {
        self.now
    }

    /// Adds an event. One that is overdue happens next.
    pub(crate) fn at(&mut self, time: Moment, event: E) {
        self.added += 1;
        let order = (time.max(self.now), self.added);
        self.queue.push(Item { order, event });
    }

    pub(crate) fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// Moves on to the next event.
    pub(crate) fn advance(&mut self) -> Option<E> {
        let Item { order, event } = self.queue.pop()?;
        self.now = order.0;
        Some(event)
    }
}

/// Keeps the deliveries on one channel in the order they were sent, whatever their delays.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Fifo(Moment);

impl Fifo {
    /// When something that would arrive at `wanted` does arrive.
    pub(crate) fn admit(&mut self, wanted: Moment) -> Moment {
        self.0 = self.0.max(wanted);
        self.0
    }
}

impl<E> Ord for Item<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl<E> PartialOrd for Item<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Item<E> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<E> Eq for Item<E> {}
