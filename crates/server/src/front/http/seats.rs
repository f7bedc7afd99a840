//! Which gateway a new socket goes to.
//!
//! Every batch of changes wakes each gateway that has a watcher, and a wake-up costs as much as
//! several writes. So players are packed onto as few gateways as can serve them promptly.
//!
//! A gateway's *load* is its sockets plus the writes that are waiting for them. It has room while
//! that is less than the writes that it could make in the longest write delay. So one whose players
//! are all watching something busy is full at half that delay, and one whose players are all idle
//! takes twice as many, and can still keep to the bound if they all wake up.
//!
//! A lost node's players all arrive at once, and their writes have yet to wait. So the time that a gateway needs for
//! the arrivals that it has been given counts too, as the writes that it could make in that time.
//!
//! A world's sockets all go to one gateway while that has room, so that the world can run on its shard.
//! Worlds are shared out in small lots, since a gateway is the least that one shard can hand to another.
//!
//! A node that is batching has many worlds, and shares them evenly among all its gateways. A small world costs more for
//! each player than a large one, so the time that a gateway is awake counts in place of its writes. Scattering a world
//! would only add work, so a gateway has room, however full it is, until it is well ahead of the emptiest.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use reprise_node::{Tuning, WaitingWrites};
use reprise_types::Moment;

use super::Pass;
use crate::front::address_limiter::Visit;
use crate::limits::{ARRIVAL_TIME, AWAKE_LOADS, GATEWAY_LOTS, UNEVEN_LOAD_DIVISOR, WORLD_HOMES};
use crate::runtime::clock;

/// Counts a socket against its gateway, until it is dropped.
pub(crate) struct Seat {
    _counted: Arc<()>,
    _home: Arc<usize>,
    _pass: Pass,
    visit: Arc<Visit>,
}

pub(crate) struct Seats {
    /// For each gateway, something that each of its seats holds.
    sockets: Vec<Arc<()>>,
    waiting_writes: Arc<WaitingWrites>,
    /// How many of them are used while the node is not batching.
    prompt_gateways: usize,
    full_load: usize,
    write_gap: Duration,
    /// When each gateway is reckoned to have finished with its arrivals.
    welcoming_until: Mutex<Vec<Moment>>,
    /// The first gateway of each world that has seats, by the hash of its name.
    homes: Mutex<Vec<Weak<usize>>>,
    hasher: RandomState,
}

impl Seat {
    pub(crate) fn address(&self) -> Option<IpAddr> {
        self.visit.address()
    }
}

impl Seats {
    pub(crate) fn new(
        waiting_writes: Arc<WaitingWrites>,
        prompt_gateways: u8,
        tuning: &Tuning,
    ) -> Self {
        Self {
            sockets: waiting_writes.counts().map(|_| Arc::new(())).collect(),
            welcoming_until: Mutex::new(waiting_writes.counts().map(|_| Moment(0)).collect()),
            write_gap: tuning.write_gap,
            waiting_writes,
            prompt_gateways: prompt_gateways.into(),
            homes: Mutex::new((0..WORLD_HOMES).map(|_| Weak::new()).collect()),
            hasher: RandomState::new(),
            full_load: tuning.write_delay.div_duration_f64(tuning.write_gap) as usize,
        }
    }

    /// The first gateway from `first` on whose load, with `more`, is less than `limit`, or else the one with the least load.
    fn choose(&self, first: usize, limit: usize, more: impl Fn(usize) -> usize) -> usize {
        let loads = self.loads().enumerate();
        let loads = loads.map(|(it, load)| (it, load + more(it)));
        let best = loads.min_by_key(|&(it, load)| (limit.max(load), it < first));
        best.expect("there is a gateway").0
    }

    /// Those of the gateways that are in use.
    fn loads(&self) -> impl Iterator<Item = usize> {
        let node = &self.waiting_writes;
        let is_batching = node.is_batching();
        let work = move |(waiting, awake): (usize, f64)| match is_batching {
            true => (awake * self.full_load as f64) as usize * AWAKE_LOADS,
            false => waiting,
        };
        let work = node.counts().zip(node.awake_shares()).map(work);
        let in_use = if is_batching {
            usize::MAX
        } else {
            self.prompt_gateways
        };
        let gateways = self.sockets.iter().zip(work).take(in_use);
        gateways.map(|(sockets, work)| Arc::strong_count(sockets) + work)
    }

    /// The load up to which a world's sockets go to its own gateway.
    fn room(&self) -> usize {
        match self.waiting_writes.is_batching() {
            true => {
                let least = self.loads().min().unwrap_or(0);
                (least + self.full_load / UNEVEN_LOAD_DIVISOR).max(self.full_load)
            }
            false => self.full_load,
        }
    }

    /// The load up to which a gateway gets new worlds before the next. Time awake weighs more than waiting writes do.
    fn lot(&self) -> usize {
        let weight = 1 + AWAKE_LOADS * usize::from(self.waiting_writes.is_batching());
        self.full_load * weight / GATEWAY_LOTS
    }

    fn home(&self, world: &str) -> Arc<usize> {
        let known = &mut self.homes.lock()[self.hasher.hash_one(world) as usize % WORLD_HOMES];
        let choose = || Arc::new(self.choose(0, self.lot(), |_| 0));
        let home = known.upgrade().unwrap_or_else(choose);
        *known = Arc::downgrade(&home);
        home
    }

    /// On a node that is batching, the worlds' homes share a crowd out already.
    fn choose_for_arrival(&self, home: usize, now: Moment) -> usize {
        let mut until = self.welcoming_until.lock();
        let arrivals = |it: usize| until[it].since(now).div_duration_f64(self.write_gap) as usize;
        let gateway = self.choose(home, self.room(), arrivals);
        if !self.waiting_writes.is_batching() {
            until[gateway] = until[gateway].max(now) + ARRIVAL_TIME;
        }
        gateway
    }

    pub(crate) fn take(&self, world: &str, _pass: Pass, visit: Arc<Visit>) -> (usize, Seat) {
        let _home = self.home(world);
        let gateway = self.choose_for_arrival(*_home, clock::steady());
        let _counted = self.sockets[gateway].clone();
        (
            gateway,
            Seat {
                _counted,
                _home,
                _pass,
                visit,
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reprise_node::GatewayId;

    use super::*;

    /// Two gateways that could each make `writes` in the longest delay.
    fn seats(writes: u32) -> Seats {
        let write_gap = Duration::from_secs(1);
        let tuning = Tuning {
            write_gap,
            write_delay: write_gap * writes,
            ..Tuning::default()
        };
        Seats::new(Arc::new(WaitingWrites::new(2)), 2, &tuning)
    }

    /// Also says how many went to the first gateway.
    fn take(seats: &Seats, count: usize) -> (usize, Vec<(usize, Seat)>) {
        take_in("realm", seats, count)
    }

    fn take_in(world: &str, seats: &Seats, count: usize) -> (usize, Vec<(usize, Seat)>) {
        let door = Arc::new(tokio::sync::RwLock::new(()));
        let pass = || door.clone().try_read_owned().unwrap();
        let take = |_| seats.take(world, pass(), Arc::new(Visit::unlimited()));
        let taken: Vec<_> = (0..count).map(take).collect();
        (taken.iter().filter(|it| it.0 == 0).count(), taken)
    }

    #[test]
    fn one_gateway_fills_before_the_next_and_then_they_share() {
        let seats = seats(100);
        let [early, later, last] = [100; 3].map(|count| take(&seats, count));
        assert_eq!([early.0, later.0, last.0], [100, 0, 50]);

        drop(later);
        assert_eq!(take(&seats, 100).0, 0);
    }

    #[test]
    fn a_gateway_whose_writes_are_waiting_is_full_sooner() {
        let seats = seats(100);
        let _early = take(&seats, 60);
        seats.waiting_writes.set(GatewayId(0), 60);
        assert_eq!(take(&seats, 100).0, 0);
        seats.waiting_writes.set(GatewayId(0), 0);
        assert_eq!(take(&seats, 100).0, 40);
    }

    #[test]
    fn a_worlds_players_stay_together_while_new_worlds_go_to_the_next_gateway() {
        let seats = seats(120);
        let _first = take(&seats, 20);
        let others = Vec::from_iter((0..5).map(|it| take_in(&format!("match-{it}"), &seats, 2)));

        assert!(others.iter().any(|it| it.0 == 0) && others.iter().all(|it| it.0 != 1));
        assert_eq!(take(&seats, 20).0, 20);
    }

    #[test]
    fn a_full_node_that_batches_keeps_a_small_world_together_and_divides_a_large_one() {
        let seats = seats(120);
        let _earlier = take_in("earlier", &seats, 400);
        seats.waiting_writes.set_batching(true);

        assert!([0, 30].contains(&take(&seats, 30).0));
        assert!((120..=180).contains(&take(&seats, 300).0));
    }

    #[test]
    fn a_node_that_batches_spares_the_gateway_whose_players_take_more_of_its_time() {
        let seats = seats(120);
        let _earlier = take_in("earlier", &seats, 400);
        let node = &seats.waiting_writes;
        node.set_batching(true);
        for (shares, on_first) in [([0.8, 0.4], 0), ([0.4, 0.8], 30)] {
            (0..)
                .zip(shares)
                .for_each(|(id, it)| node.set_awake_share(GatewayId(id), it));
            assert_eq!(take(&seats, 30).0, on_first);
        }
    }

    #[test]
    fn the_later_gateways_take_players_only_while_the_node_batches() {
        let seats = Seats {
            prompt_gateways: 1,
            ..seats(100)
        };
        let prompt = take(&seats, 300);
        seats.waiting_writes.set_batching(true);
        let batching = take_in("match", &seats, 10);
        seats.waiting_writes.set_batching(false);

        assert_eq!([prompt.0, batching.0], [300, 0]);
        assert_eq!(take_in("match", &seats, 10).0, 10);
    }

    #[test]
    fn a_crowd_that_arrives_at_once_is_shared_out_unless_the_node_batches() {
        let on_first = |gap: Duration, is_batching| {
            let seats = Seats::new(Arc::new(WaitingWrites::new(2)), 2, &Tuning::default());
            seats.waiting_writes.set_batching(is_batching);
            let chosen = (0..400).map(|it| seats.choose_for_arrival(0, Moment(0) + gap * it));
            chosen.filter(|&it| it == 0).count()
        };

        assert_eq!(on_first(Duration::ZERO, false), 200);
        assert_eq!(on_first(ARRIVAL_TIME, false), 400);
        assert_eq!(on_first(Duration::ZERO, true), 400);
    }

    #[test]
    fn where_no_change_may_wait_every_gateway_is_used_from_the_start() {
        assert_eq!(take(&seats(0), 10).0, 5);
    }
}
