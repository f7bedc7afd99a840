//! Calls and timers that take too much, and everyone else.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_types::input::{Claim, Input, Invocation};
use reprise_types::ration::Ration;
use reprise_types::{Answer, ErrorCode, Identity, SessionId};
use reprise_world::{Cause, NoticeBody, Party, World};

use crate::stage::*;

/// A world with the usual ration, and the number of each session's latest call.
struct Town {
    stage: Stage,
    sequences: BTreeMap<SessionId, u64>,
}

impl Town {
    fn new() -> Self {
        let mut stage = Stage::unpublished();
        stage.apply([Input::Ration(Box::default())]);
        value(stage.ask(publish(module(), None)));
        let sequences = BTreeMap::new();
        Self { stage, sequences }
    }

    fn join(&mut self, player: u8) -> SessionId {
        self.stage.attached(open(player, 1))
    }

    fn end_probation(&mut self) {
        for _ in 0..2 {
            self.stage.wait(Ration::default().probation);
            self.stage.apply([Input::Tick]);
        }
    }

    /// Makes all the calls in one batch, and says how many ran. The rest must be throttled.
    fn call(&mut self, sessions: &[SessionId], invocation: &Invocation) -> usize {
        let input = |&session| {
            let sequence = self.sequences.entry(session).or_default();
            *sequence += 1;
            Input::Call(call(session, *sequence, invocation.clone()))
        };
        let inputs: Vec<_> = sessions.iter().map(input).collect();
        let has_run = |(_, body): &(u64, NoticeBody)| match body {
            NoticeBody::Reply {
                answer: Answer::Ran(_),
                ..
            } => true,
            NoticeBody::Reply {
                answer: Answer::NeverRuns(error),
                ..
            } if error.code == ErrorCode::Throttled => false,
            other => panic!("neither run nor throttled: {other:?}"),
        };
        self.stage.apply(inputs).into_iter().filter(has_run).count()
    }
}

fn module() -> reprise_types::Bytes {
    reprise_builder::bundled_module("mischief").unwrap().into()
}

fn dither(for_ever: bool) -> Invocation {
    invocation("dither", for_ever)
}

#[test]
fn of_a_thousand_looping_calls_already_in_the_log_a_few_run_and_only_their_caller_is_barred() {
    let mut town = Town::new();
    let [vandal, neighbour] = [2, 3].map(|player| town.join(player));

    assert_eq!(town.call(&[vandal; 1000], &dither(true)), 5);
    let parties: Vec<_> = town
        .stage
        .out
        .bars
        .iter()
        .map(|bar| (bar.party, bar.cause))
        .collect();
    assert_eq!(parties, [(Party::Caller(Identity(2)), Cause::Runaway)]);

    assert_eq!(town.call(&[neighbour], &dither(false)), 1);
    assert_eq!(town.call(&[vandal], &dither(false)), 0);
    assert_eq!(town.call(&[vandal], &invocation("count_calls", ())), 1);
    town.stage.wait(SECOND);
    assert_eq!(town.call(&[vandal], &dither(false)), 1);
}

#[test]
fn a_reducer_that_loops_for_everyone_gets_a_fiftieth_of_the_time_and_recovers_once_it_stops() {
    let mut town = Town::new();
    let players: Vec<_> = (2..=201).map(|player| town.join(player)).collect();
    assert_eq!(town.call(&players, &dither(true)), 17);

    let mut runs = 0;
    for group in players.chunks(3).cycle().take(1000) {
        town.stage.wait(MILLISECOND);
        runs += town.call(group, &dither(true));
    }
    assert_eq!(runs, 20);

    town.stage.wait(50 * MILLISECOND);
    assert_eq!(town.call(&players, &dither(false)), 200);
}

#[test]
fn a_long_reducer_that_loops_for_everyone_holds_up_the_world_far_less_often() {
    let mut town = Town::new();
    let players: Vec<_> = (2..=201).map(|player| town.join(player)).collect();
    let long = invocation("write_then_loop_long", ());
    assert_eq!(town.call(&players, &long), 2);

    let mut runs = 0;
    for group in players.chunks(3).cycle().take(1000) {
        town.stage.wait(10 * MILLISECOND);
        runs += town.call(group, &long);
    }
    assert_eq!(runs, 5);
}

#[test]
fn no_number_of_fresh_guests_shuts_a_reducer_for_the_regulars_or_the_owner() {
    let mut town = Town::new();
    let regular = town.join(2);
    town.end_probation();
    let guests: Vec<_> = (3..=200).map(|player| town.join(player)).collect();

    assert!(town.call(&guests, &dither(true)) < 20);
    assert_eq!(town.call(&guests, &dither(false)), 0);
    assert_eq!(town.call(&[regular], &dither(false)), 1);
    value(town.stage.ask(invoke("dither", false)));
}

/// For how many of a hundred tenths of a second an honest regular is refused, while these regulars
/// make a costly call as often as they can.
fn refusals_under_siege(
    vandals: impl Iterator<Item = u8>,
    costly: &Invocation,
    cheap: &Invocation,
) -> usize {
    let mut town = Town::new();
    let honest = town.join(2);
    let open = |(nonce, player)| {
        let mut input = open(player, 1);
        if let Input::Attach(attach) = &mut input {
            attach.claim = Claim::Open { nonce };
        }
        town.stage.attached(input)
    };
    let vandals: Vec<_> = (1..).zip(vandals).map(open).collect();
    town.end_probation();

    let is_refused = |_: &u32| {
        town.stage.wait(100 * MILLISECOND);
        town.call(&vandals, costly);
        town.call(&[honest], cheap) == 0
    };
    (0..100).filter(is_refused).count()
}

#[test]
fn one_player_with_many_sessions_shuts_a_reducer_for_no_one_else() {
    let sessions = std::iter::repeat_n(3, 200);
    assert_eq!(
        refusals_under_siege(sessions, &dither(true), &dither(false)),
        0
    );
}

#[test]
fn patient_vandals_shut_a_reducer_only_until_each_has_been_seen() {
    // Each is seen after one loop of 1 ms, and the regulars may waste 20 ms a second.
    let refusals = refusals_under_siege(3..43, &dither(true), &dither(false));
    assert!(refusals <= 15, "{refusals}");

    let [heavy, light] = [1000u32, 0].map(|rows| invocation("fill", rows));
    let refusals = refusals_under_siege(3..23, &heavy, &light);
    assert!(refusals <= 2, "{refusals}");
}

#[test]
fn one_call_with_the_largest_budget_bars_no_one_but_its_caller() {
    let mut town = Town::new();
    let [vandal, neighbour] = [2, 3].map(|player| town.join(player));
    let long = invocation("write_then_loop_long", ());

    assert_eq!(town.call(&[vandal; 10], &long), 1);
    assert_eq!(town.call(&[neighbour], &long), 1);
}

#[test]
fn heavy_work_is_throttled_for_a_player_and_not_for_the_owner() {
    let mut town = Town::new();
    let player = town.join(2);

    let runs = town.call(&[player; 100], &invocation("fill", 1000u32));
    assert!((2..50).contains(&runs), "{runs}");
    for _ in 0..100 {
        value(town.stage.ask(invoke("fill", 1000u32)));
    }
}

#[test]
fn a_throttled_request_runs_when_it_is_repeated_with_its_key_after_the_hint() {
    let mut stage = Town::new().stage;
    stage.ask(invoke("write_then_loop_long", ()));
    let request = keyed(Identity::OWNER, 9, invoke("write_then_loop_long", ()));

    let Answer::Refused(error) = stage.answer(request.clone()) else {
        panic!("it was not refused");
    };
    assert_eq!(error.code, ErrorCode::Throttled);
    stage.wait(Duration::from_millis(error.retry_after_ms.unwrap().into()));
    assert!(matches!(stage.answer(request), Answer::Ran(_)));
}

#[test]
fn a_bar_outlasts_a_snapshot_and_ends_with_an_upgrade() {
    let mut town = Town::new();
    let vandal = town.join(2);
    town.call(&[vandal; 10], &dither(true));

    town.stage = Stage::over(World::restore(runtime(), town.stage.world.freeze()).unwrap());
    assert_eq!(town.call(&[vandal], &dither(false)), 0);

    town.stage.upgrade(module(), Some(20_000)).unwrap();
    assert_eq!(town.call(&[vandal], &dither(false)), 1);
}

#[test]
fn a_bar_ends_on_time_though_the_clocks_have_been_put_back() {
    let mut town = Town::new();
    let vandal = town.join(2);
    town.stage.now = town.stage.now - 3600 * SECOND;
    town.call(&[vandal; 10], &dither(true));

    assert_eq!(town.call(&[vandal], &dither(false)), 0);
    town.stage.wait(SECOND);
    assert_eq!(town.call(&[vandal], &dither(false)), 1);
}

#[test]
fn timers_that_breed_are_held_back_and_others_fire_on_time() {
    let mut stage = Town::new().stage;
    let count = |stage: &Stage, name: &str| {
        let tables = stage.world.tables();
        let place = tables.schema().tables.iter().position(|it| it.name == name);
        tables.len(reprise_types::TableId(place.unwrap() as u16))
    };
    let tick = |stage: &mut Stage, times| {
        for _ in 0..times {
            stage.now = stage.now + 10 * MILLISECOND;
            stage.apply([Input::Tick]);
        }
    };
    value(stage.ask(invoke("release_rabbits", String::from("paradise"))));
    tick(&mut stage, 400);

    let before = count(&stage, "rabbit");
    value(stage.ask(invoke("set_alarm", (SECOND, None::<Duration>, false))));
    tick(&mut stage, 100);

    assert_eq!(count(&stage, "ring"), 1);
    assert!((1..=201).contains(&(count(&stage, "rabbit") - before)));
}

#[test]
fn a_caller_over_http_for_whom_connect_loops_is_barred_and_leaves_no_trace() {
    let mut stage = Stage::unpublished();
    stage.apply([Input::Ration(Box::default())]);
    value(stage.ask(publish(crate::recorder::module(), None)));
    let before = stage.world.hashes().state;

    // The recorder's `connect` loops for player 99.
    let mut ask = |player, key| stage.answer(keyed(Identity(player), key, invoke("act", 1u8)));
    let mut runs = 0;
    for key in 0..100 {
        match ask(99, key) {
            Answer::NeverRuns(error) if error.code == ErrorCode::Forbidden => runs += 1,
            Answer::Refused(error) if error.code == ErrorCode::Throttled => {}
            other => panic!("neither turned away nor throttled: {other:?}"),
        }
    }
    assert_eq!(runs, 5);
    assert_eq!(stage.world.hashes().state, before);
    value(stage.answer(keyed(Identity(2), 0, invoke("act", 1u8))));
}
