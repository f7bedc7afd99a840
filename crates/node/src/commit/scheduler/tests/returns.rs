//! Guests who leave and come back.

use super::*;

const CONNECT: u16 = 1;
const CROWD: u128 = 2000;

/// As a gateway proposes for one who is on probation.
fn newcomer(number: u128, reducer: u16) -> Payer {
    Payer {
        address: Some(IpAddr::from([192, 0, 2, 1])),
        ..payer(number, reducer)
    }
}

impl Model {
    pub(super) fn send_in_session(&mut self, payer: Payer, call: Call) {
        let payer = self.scheduler.recognise(payer, self.now);
        self.send(payer, call);
    }

    fn arrive(&mut self, number: u128, call: Call) {
        self.arrive_as(newcomer(number, CONNECT), call);
    }

    fn arrive_as(&mut self, payer: Payer, call: Call) {
        let (payer, call) = (self.scheduler.recognise(payer, self.now), self.make(call));
        self.scheduler.add_arrival(call, payer, 0, self.now);
    }

    fn leave(&mut self, number: u128, takes: Duration, is_exhausted: bool) {
        let timing = Timing {
            elapsed: takes,
            metered: takes,
            has_run: true,
            is_exhausted,
        };
        (self.scheduler).charge_departure(Identity::guest(number), timing, self.now);
    }

    /// Whether a guest's calls all run at once, while a new neighbour floods the same reducer.
    pub(super) fn is_spared_a_neighbours_flood(&mut self, number: u128) -> bool {
        self.honest = Tally::default();
        for step in 0..3 * STEPS_PER_SECOND {
            self.send_in_session(newcomer(666, 0), Call::looping(MILLISECOND));
            if step % 500 == 0 {
                self.send_in_session(newcomer(number, 0), Call::honest(CHEAP));
            }
            self.step();
        }
        self.wait(3);
        self.honest.refused == 0 && self.honest.p99() < 11 * MILLISECOND
    }
}

/// By the guests of one address, whose `disconnect` takes so long.
pub(super) fn visits_in_twenty_seconds(takes: Duration, is_exhausted: bool) -> usize {
    let mut model = Model::new();
    let (mut left, mut sent) = (0, 0);
    for _ in 0..20 * STEPS_PER_SECOND {
        // One at a time, each with a new identity.
        let arrived = model.hostile.waits.len();
        if left < arrived {
            model.leave(sent as u128, takes, is_exhausted);
            left += 1;
        }
        if sent == arrived + model.hostile.refused {
            sent += 1;
            model.arrive(sent as u128, Call::hostile(CHEAP));
        }
        model.step();
    }
    left
}

#[test]
fn guests_whose_disconnect_loops_are_let_in_no_faster_than_it_could_be_called() {
    let left = visits_in_twenty_seconds(MILLISECOND, true);
    // Each costs a pause of 20 ms, and 5 s of pauses may be outstanding.
    assert!((1000..1600).contains(&left), "{left}");
}

#[test]
fn an_address_pays_for_the_departures_of_guests_who_had_passed_and_no_other_address_does() {
    let mut model = Model::new();
    model.arrive(2, Call::hostile(CHEAP));
    model.send_in_session(payer(2, 0), Call::hostile(CHEAP));
    model.wait(1);
    (0..1000).for_each(|_| model.leave(2, MILLISECOND, true));

    (2..4).for_each(|it| model.arrive(it, Call::hostile(CHEAP)));
    let elsewhere = Payer {
        address: Some(IpAddr::from([192, 0, 2, 2])),
        ..payer(4, CONNECT)
    };
    model.send_in_session(elsewhere, Call::honest(CHEAP));
    model.wait(1);
    assert_eq!(model.hostile.refused, 2);
    model.assert_unharmed();

    model.wait(20);
    model.arrive(5, Call::honest(CHEAP));
    model.wait(1);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (2, 0));
}

#[test]
fn a_crowd_behind_one_address_can_all_leave_and_come_back_however_slow_the_log_is() {
    let ordinary = Duration::from_micros(300);
    for (crowd, takes) in [
        (CROWD, ordinary),
        (200, MILLISECOND),
        (CROWD, MILLISECOND),
        (30, 8 * MILLISECOND),
    ] {
        for commit_time in [4 * MILLISECOND, 300 * MILLISECOND] {
            let mut model = Model::new();
            model.commit_time = commit_time;
            for _ in 0..2 {
                (0..crowd).for_each(|it| model.arrive(2 + it, Call::honest(CHEAP)));
                model.wait(10);
                (0..crowd).for_each(|it| model.leave(2 + it, takes, false));
            }
            let Tally { waits, refused, .. } = model.honest;
            assert_eq!((waits.len() as u128, refused), (2 * crowd, 0));
        }
    }
}

#[test]
fn a_crowd_behind_one_address_all_come_back_after_a_failover() {
    let mut model = Model::new();
    for it in 0..CROWD {
        model.arrive(2 + it, Call::honest(CHEAP));
        (0..4).for_each(|_| model.send_in_session(newcomer(2 + it, 0), Call::honest(CHEAP)));
        // These were on the node that failed, and the new primary never saw them.
        model.leave(HONEST + it, MILLISECOND, false);
    }
    model.wait(2);
    let Tally { waits, refused, .. } = model.honest;
    assert_eq!((waits.len() as u128, refused), (5 * CROWD, 0));
}

#[test]
fn a_guest_who_has_passed_probation_is_not_new_on_the_next_connection() {
    let mut model = Model::new();
    model.send_in_session(payer(2, 0), Call::honest(CHEAP));
    model.wait(5);

    assert!(model.is_spared_a_neighbours_flood(2));
    assert!(!model.is_spared_a_neighbours_flood(3));
}

#[test]
fn coming_back_now_and_then_does_not_keep_an_identity_in_good_standing() {
    let mut model = Model::new();
    model.send_in_session(payer(2, 0), Call::honest(CHEAP));
    for _ in 0..11 {
        model.now = model.now + Duration::from_secs(10);
        model.arrive(2, Call::honest(CHEAP));
        model.step();
    }
    assert!(!model.is_spared_a_neighbours_flood(2));

    (model.scheduler).poll(Duration::ZERO, model.now + Duration::from_secs(200));
    assert!(model.scheduler.guests.is_empty());
}

#[test]
fn a_crowd_behind_a_proxy_can_all_come_back_at_once_however_long_disconnect_takes() {
    let mut model = Model::new();
    (0..CROWD).for_each(|it| model.leave(2 + it, MILLISECOND, false));

    for it in 0..CROWD {
        model.arrive_as(payer(2 + it, CONNECT), Call::honest(CHEAP));
    }
    model.wait(10);
    assert_eq!(model.honest.refused, 0);
}

/// A call that overtook another would have to be repeated, and a parting would cut it off.
#[test]
fn a_guests_inputs_keep_their_order_as_they_pass_probation_elsewhere_or_that_is_forgotten() {
    for has_passed in [false, true] {
        let mut model = Model::new();
        if has_passed {
            model.send_in_session(payer(2, 0), Call::honest(CHEAP));
            model.wait(1);
        }
        model.now = Moment(0) + Duration::from_millis(99_990);
        (0..10).for_each(|_| model.send_in_session(newcomer(2, 0), Call::hostile(MILLISECOND)));

        (0..100).for_each(|_| model.step());
        if !has_passed {
            model.send_in_session(payer(2, 0), Call::hostile(CHEAP));
        }
        let before = model.honest.waits.len();
        model.send_in_session(newcomer(2, 0), Call::honest(CHEAP));
        while model.honest.waits.len() == before {
            model.step();
        }
        assert!(model.hostile.time >= 10 * MILLISECOND, "{has_passed}");
    }
}

/// Departures are billed to an account's first arrival, which may have its place already.
#[test]
fn a_newcomer_does_not_wait_for_departures_that_were_billed_after_an_address_took_its_place() {
    let (mut refused, mut longest) = (0, Duration::ZERO);
    for departures in (20..=200).step_by(10) {
        let mut model = Model::new();
        model.arrive(2, Call::hostile(CHEAP));
        model.wait(1);
        model.send_in_session(payer(HONEST, CONNECT), Call::honest(4 * CHEAP));
        model.wait(1);

        model.arrive(3, Call::hostile(CHEAP));
        (0..departures).for_each(|_| model.leave(2, MILLISECOND, true));
        model.arrive(4, Call::hostile(CHEAP));
        model.send_in_session(payer(HONEST, CONNECT), Call::honest(CHEAP));
        model.wait(10);

        refused += model.honest.refused;
        assert_eq!(model.honest.waits.len() + model.honest.refused, 2);
        longest = (model.honest.waits.into_iter()).fold(longest, Duration::max);
    }
    assert_eq!(refused, 0, "and others waited up to {longest:?}");
    assert!(longest < 10 * MILLISECOND, "{longest:?}");
}
