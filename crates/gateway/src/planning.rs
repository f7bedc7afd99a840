//! Sharing the gateway's thread between planning queries and all else.
//!
//! A query is planned before anyone knows what it will read, and one frame may hold a second of that
//! work. So each turn plans only so much. The rest waits, and whoever has least left goes first: an
//! ordinary request is not held up by a flood of large ones, and few of those are ever half planned.
//! Every other turn goes by who came first instead, so that a flood of small ones starves no one either.

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::Ticket;
use reprise_types::probe::reached;

use super::Gateway;
use crate::limits::{
    PLAN_BYTES_PER_WORK, PLANNING_WORK_PER_QUERY, SHORT_QUERY_BYTES, UNKNOWN_PLAN_BYTES,
};

#[derive(Default)]
pub(super) struct Planning {
    /// The work that the present turn may still do.
    left: usize,
    /// Connections and requests, by the work that they have left.
    by_work: BTreeSet<(usize, Ticket)>,
    /// The same, by when they came.
    by_arrival: BTreeMap<u64, Ticket>,
    places: BTreeMap<Ticket, (usize, u64)>,
    arrivals: u64,
    /// The one that is being served. It keeps its arrival if it has to wait again.
    served: Option<(Ticket, u64)>,
    is_eldest_turn: bool,
}

/// What planning a text of this length counts as, before the size of its plan is known.
pub(super) fn work_for(text_bytes: usize) -> usize {
    PLANNING_WORK_PER_QUERY + text_bytes.saturating_sub(SHORT_QUERY_BYTES)
}

impl Planning {
    pub(super) fn has_waiting(&self) -> bool {
        !self.places.is_empty()
    }

    /// Pays for one query, unless the turn is used up.
    pub(super) fn begin(&mut self, work: usize) -> bool {
        let has_time = self.left > 0;
        self.left = self.left.saturating_sub(work);
        has_time
    }

    /// Pays for what its text brought in. One that failed may have got as far as any.
    pub(super) fn end(&mut self, footprint: Option<usize>) {
        let work = footprint.unwrap_or(UNKNOWN_PLAN_BYTES) / PLAN_BYTES_PER_WORK;
        self.left = self.left.saturating_sub(work);
    }

    pub(super) fn wait(&mut self, ticket: Ticket, work_left: usize) {
        reached("node: planning waits for a later turn");
        let served = self.served.take_if(|(it, _)| *it == ticket);
        self.arrivals += 1;
        let earlier = self.remove(ticket).or(served.map(|(_, arrival)| arrival));
        let arrival = earlier.unwrap_or(self.arrivals);
        self.places.insert(ticket, (work_left, arrival));
        self.by_work.insert((work_left, ticket));
        self.by_arrival.insert(arrival, ticket);
    }

    /// A connection's next change of view goes to the back.
    pub(super) fn forget(&mut self, ticket: Ticket) {
        self.served.take_if(|(it, _)| *it == ticket);
        self.remove(ticket);
    }

    fn remove(&mut self, ticket: Ticket) -> Option<u64> {
        let (work, arrival) = self.places.remove(&ticket)?;
        self.by_work.remove(&(work, ticket));
        self.by_arrival.remove(&arrival);
        Some(arrival)
    }

    fn begin_turn(&mut self, work: usize) {
        (self.left, self.is_eldest_turn) = (work, !self.is_eldest_turn);
    }

    /// Who is next, if the turn has time for anyone.
    fn next(&mut self) -> Option<Ticket> {
        self.served = None;
        let ticket = match self.is_eldest_turn {
            _ if self.left == 0 => return None,
            true => *self.by_arrival.first_key_value()?.1,
            false => self.by_work.first()?.1,
        };
        self.served = self.remove(ticket).map(|arrival| (ticket, arrival));
        Some(ticket)
    }
}

impl Gateway {
    pub(super) fn resume_planning(&mut self) {
        self.planning
            .begin_turn(self.process.config.tuning.planning_work);
        while let Some(ticket) = self.planning.next() {
            match self.slot_of(ticket) {
                Some(slot) => self.plan_view_change(slot),
                None => self.with_api(|api| api.proceed_with(ticket)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The turns until a request of `own` work is planned. Nine of the `flood`'s size came first, and
    /// another comes for each that ends.
    fn turns_beside(flood: usize, own: usize) -> Option<usize> {
        let (mut planning, mut left) = (Planning::default(), BTreeMap::new());
        let mut tickets = (1..).map(Ticket);
        let ours = tickets.next().unwrap();
        for (ticket, work) in (tickets.by_ref().take(9).map(|it| (it, flood))).chain([(ours, own)])
        {
            left.insert(ticket, work);
            planning.wait(ticket, work);
        }
        (1..1000).find(|_| {
            planning.begin_turn(1);
            let mut ticket = planning.next().unwrap();
            let mut work = left[&ticket] - 1;
            if work == 0 && ticket != ours {
                (ticket, work) = (tickets.next().unwrap(), flood);
            }
            left.insert(ticket, work);
            planning.wait(ticket, work);
            work == 0
        })
    }

    #[test]
    fn no_flood_starves_a_request_of_another_size() {
        assert!(turns_beside(500, 3).is_some_and(|turns| turns <= 6));
        assert!(turns_beside(1, 3).is_some_and(|turns| turns <= 24));
    }
}
