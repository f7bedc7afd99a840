//! Our side of the workload: the bank module, called through the real client's core.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reprise_client::{Config, Core, Event, Verdict};
use reprise_types::input::Invocation;
use reprise_types::{Data, Moment, Position, Sequence};

use super::workload::{self, ACCOUNTS, Balances, Load, OPENING_BALANCE, Pace};
use crate::clock;
use crate::findings::{Findings, same, same_rows};
use crate::latency::Latencies;
use crate::meter::{Costs, Meter};
use crate::owner::Owner;
use crate::swarm::{Bot, Swarm};
use crate::venue::Venue;

const ACCOUNTS_PER_CALL: u32 = 1000;
/// The hottest accounts, which are read back through a live view as well.
const VIEWED_ACCOUNTS: usize = 100;

/// A world of accounts, and all that its tellers have written down.
pub(super) struct Bank {
    venue: Venue,
    random: SmallRng,
    books: Vec<Book>,
}

impl Bank {
    pub(super) fn open(venue: Venue, seed: u64) -> Result<Self> {
        let firsts = (0..ACCOUNTS).step_by(ACCOUNTS_PER_CALL as usize);
        let openings = firsts.map(|first| (first, ACCOUNTS_PER_CALL, OPENING_BALANCE));
        Owner::connect(&venue)?.call_all("open", openings)?;
        Ok(Self {
            venue,
            random: SmallRng::seed_from_u64(seed),
            books: Vec::new(),
        })
    }

    pub(super) fn measure(&mut self, load: Load) -> Result<(Pace, Costs)> {
        let venue = &self.venue;
        let teller = |_| Teller::new(venue.guest(), load.depth, self.random.random());
        let swarm = Swarm::start(venue, (0..load.connections).map(teller))?;
        std::thread::sleep(load.warm_up);

        let meter = Meter::start(venue, vec![swarm.usage()?])?;
        self.books.extend(swarm.take_notes());
        let start = clock::now();
        std::thread::sleep(load.length);
        let during = swarm.take_notes();
        let window = start..clock::now();
        let costs = meter.stop(venue, vec![swarm.usage()?])?;

        let mut replies = Latencies::default();
        during.iter().for_each(|book| replies.add(&book.replies));
        let misses: u64 = during.iter().map(|book| book.misses).sum();
        self.books.extend(during.into_iter().chain(swarm.finish()?));
        let pace = Pace {
            load,
            per_s: (replies.count() - misses) as f64 / clock::seconds(&window),
            replies,
            misses,
            generator_cores: costs.generator_cores,
        };
        Ok((pace, costs))
    }

    /// Every account must hold what the committed transfers add up to, on every copy.
    pub(super) fn audit(self) -> Result<Findings> {
        let venue = &self.venue;
        eprintln!("Checking every balance");
        let mut findings = Findings::default();
        let mut balances = Balances::default();
        let mut positions = Vec::new();
        for book in self.books {
            book.faults.into_iter().for_each(|it| findings.add(it));
            for (position, from, to) in book.transfers {
                balances.transfer((from, to));
                positions.push(position);
            }
        }
        positions.sort_unstable();
        let shared = positions.windows(2).filter(|it| it[0] == it[1]).count();
        findings.note(same("the number of positions given twice", shared, 0));

        let expected = balances.rows();
        let owner = Owner::connect(venue)?;
        let sql = format!("SELECT * FROM account WHERE id < {VIEWED_ACCOUNTS}");
        let viewed = expected[..VIEWED_ACCOUNTS].to_vec();
        findings.note(same_rows("a view", owner.view("account", &sql)?, viewed));

        let id = |account: &(u32, i64)| account.0.into();
        let accounts = owner.scan("*", "account", u32::MAX.into(), id)?;
        findings.note(same_rows("account", accounts, expected));

        let copies_agree = venue.cluster.copies_agree(&venue.world)?;
        findings.note(same("whether the copies agree", copies_agree, true));
        Ok(findings)
    }
}

/// One connection, which replaces each call as it is answered.
struct Teller {
    config: Config,
    random: SmallRng,
    depth: usize,
    in_flight: BTreeMap<Sequence, (Moment, u32, u32)>,
    order: Order,
    is_closed: bool,
}

/// Checks that calls ran in the order in which they were made. After a change of node they may be
/// answered in another: a call that was on its way can be answered before an earlier one's repeat.
#[derive(Default)]
struct Order {
    /// The committed calls that have yet to be checked, since an earlier one is unsettled.
    early: BTreeMap<Sequence, Position>,
    last_position: Position,
}

impl Order {
    fn check(&mut self, first_unsettled: Option<Sequence>, faults: &mut Vec<String>) {
        while let Some(first) = self.early.first_entry()
            && first_unsettled.is_none_or(|it| *first.key() < it)
        {
            let position = first.remove();
            if std::mem::replace(&mut self.last_position, position) >= position {
                faults.push(format!("the transfer at {position} ran out of order"));
            }
        }
    }
}

#[derive(Default)]
struct Book {
    /// Those that committed: where, from whom and to whom.
    transfers: Vec<(Position, u32, u32)>,
    replies: Latencies,
    misses: u64,
    faults: Vec<String>,
}

impl Teller {
    fn new(config: Config, depth: usize, seed: u64) -> Self {
        Self {
            config,
            random: SmallRng::seed_from_u64(seed),
            depth,
            in_flight: BTreeMap::new(),
            order: Order::default(),
            is_closed: false,
        }
    }

    fn settled(&mut self, call: Sequence, verdict: Verdict, book: &mut Book, now: Moment) {
        let (sent, from, to) = self.in_flight.remove(&call).expect("the call was made");
        let Verdict::Committed { position, .. } = verdict else {
            book.replies.record_miss();
            book.misses += 1;
            if !matches!(verdict, Verdict::Refused(_)) {
                book.faults.push(format!("a sound transfer {verdict}"));
            }
            return;
        };

        book.replies.record(now.since(sent));
        book.transfers.push((position, from, to));
        self.order.early.insert(call, position);
    }
}

impl Bot for Teller {
    type Notes = Book;

    fn due(&self) -> Option<Moment> {
        (self.in_flight.len() < self.depth && !self.is_closed).then_some(Moment(0))
    }

    fn join(&mut self, now: Moment) -> Core {
        Core::new(self.config.clone(), self.random.random(), now)
    }

    fn act(&mut self, core: &mut Core, now: Moment) {
        let (from, to) = workload::draw(&mut self.random);
        let invocation = Invocation {
            reducer: "transfer".to_owned(),
            arguments: (from, to, 1_i64).to_packed().into(),
        };
        let call = core.call(invocation, None);
        self.in_flight.insert(call, (now, from, to));
    }

    fn observe(&mut self, event: Event, _: &mut Core, book: &mut Book, now: Moment) {
        match event {
            Event::Settled { call, verdict } => {
                self.settled(call, verdict, book, now);
                let first_unsettled = self.in_flight.keys().next().copied();
                self.order.check(first_unsettled, &mut book.faults);
            }
            Event::Closed(error) => {
                self.is_closed = true;
                (book.faults).extend(error.map(|error| format!("a client stopped: {error}")));
            }
            _ => {}
        }
    }

    fn is_settled(&self) -> bool {
        self.in_flight.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_judged_by_where_they_ran_and_not_by_when_they_were_answered() {
        let faults = |[first, second]: [u64; 2]| {
            let (mut order, mut faults) = (Order::default(), Vec::new());
            order.early.insert(Sequence(2), Position(second));
            order.check(Some(Sequence(1)), &mut faults);
            order.early.insert(Sequence(1), Position(first));
            order.check(None, &mut faults);
            faults.len()
        };
        assert_eq!([[7, 8], [8, 7], [7, 7]].map(faults), [0, 1, 1]);
    }
}
