//! Honest games of several shapes, none of which may be refused anything while the thread has time.

use super::*;

fn granted(budget: Duration, payer: Payer) -> Payer {
    Payer {
        budget_us: budget.as_micros() as u32,
        ..payer
    }
}

/// Some players' calls take `load` of the thread, at random moments, beside the usual crowd. They are
/// tallied as hostile only to tell them from that crowd's.
fn play_costly(
    players: u128,
    load: f64,
    mean: Duration,
    mut takes: impl FnMut(&mut Model) -> Duration,
) -> Model {
    let (mut model, per_step) = (Model::new(), load * STEP.div_duration_f64(mean));
    model.play(20, |model, _| {
        for _ in 0..16 {
            if model.random.random_bool(per_step / 16.0) {
                let player = payer(2 + model.random.random_range(0..players), 1);
                let call = Call::hostile(takes(model));
                model.send(granted(mean.max(10 * MILLISECOND), player), call);
            }
        }
    });
    model
}

#[test]
fn calls_of_several_milliseconds_are_never_refused_while_the_thread_has_time() {
    for takes in [760, 2700, 5000, 20_000].map(Duration::from_micros) {
        for (players, load) in [(1, 0.7), (60, 0.15), (60, 0.7), (5000, 0.8)] {
            let mut model = play_costly(players, load, takes, |_| takes);

            let (case, p99) = (
                format!("{players} players, {takes:?}, {load}"),
                model.honest.p99(),
            );
            assert_eq!(model.hostile.refused + model.honest.refused, 0, "{case}");
            assert!(model.hostile.time.as_secs_f64() > 17.0 * load, "{case}");
            assert!(
                p99 <= model.commit_time + takes + 2 * MILLISECOND,
                "{case}: {p99:?}"
            );
        }
    }
}

#[test]
fn nor_are_those_of_a_reducer_whose_cost_varies_a_thousandfold() {
    for (players, one_in) in [(20, 10), (20, 100), (5000, 10), (5000, 100)] {
        let mean = CHEAP + CHEAP * 1000 / one_in;
        let mut model = play_costly(players, 0.6, mean, |it| {
            match it.random.random_ratio(1, one_in) {
                true => CHEAP * 1000,
                false => CHEAP,
            }
        });

        let p99 = model.hostile.p99();
        assert_eq!(model.hostile.refused + model.honest.refused, 0);
        assert!(
            p99 < 100 * MILLISECOND,
            "{players} players, one in {one_in}: {p99:?}"
        );
    }
}

#[test]
fn costly_calls_that_overfill_the_thread_keep_it_full_and_the_others_prompt() {
    for load in [1.2, 4.0] {
        let mut model = play_costly(500, load, 2 * MILLISECOND, |_| 2 * MILLISECOND);

        model.assert_unharmed();
        assert!(model.hostile.refused > 0);
        assert!(
            model.hostile.time > Duration::from_secs(19),
            "{:?}",
            model.hostile.time
        );
        assert!(model.hostile.p99() < Duration::from_millis(1300));
    }
}

#[test]
fn a_new_primary_refuses_none_of_the_calls_that_waited_for_it() {
    let mut model = Model::new();
    for call in 0..40_000 {
        model.send(
            payer(HONEST + call / 2, (call % 7) as u16),
            Call::honest(CHEAP),
        );
    }
    model.wait(1);

    assert_eq!(model.honest.waits.len(), 40_000);
    assert!(model.honest.p99() < 230 * MILLISECOND);
}

#[test]
fn a_game_whose_calls_use_up_their_budget_now_and_then_has_none_refused() {
    let mut model = Model::new();
    model.play(30, |model, step| {
        if step % 83 == 0 {
            let call = match model.random.random_ratio(1, 20) {
                true => Call::looping(20 * MILLISECOND),
                false => Call::hostile(3 * MILLISECOND),
            };
            let player = payer((2 + step / 83 % 60).into(), 1);
            model.send(granted(10 * MILLISECOND, player), call);
        }
    });
    assert_eq!(model.hostile.refused + model.honest.refused, 0);
}

#[test]
fn a_slow_voter_shortens_deep_pipelines_and_stops_none() {
    let (mut model, mut sent) = (Model::new(), 0);
    let mut in_flight_after = |standing_wait| {
        for _ in 0..2 * STEPS_PER_SECOND {
            while sent < model.honest.waits.len() + 160 {
                model.send(payer(2, 0), Call::honest(CHEAP));
                sent += 1;
            }
            model.scheduler.on_standing_wait(standing_wait, model.now);
            model.step();
        }
        model.log.len()
    };

    assert_eq!(
        [0, 50, 0].map(|it| in_flight_after(it * MILLISECOND) / 8),
        [16, 2, 16]
    );
    assert_eq!(model.honest.refused, 0);
}

#[test]
fn a_machine_that_stalls_during_one_call_does_not_get_its_caller_refused() {
    let refused_after = |stalls: &[u32]| {
        let mut model = Model::new();
        for second in 0..12 {
            let takes = MILLISECOND * if stalls.contains(&second) { 80 } else { 2 };
            model.send(granted(5 * MILLISECOND, payer(2, 1)), Call::honest(takes));
            model.wait(1);
        }
        model.honest.refused
    };

    assert_eq!(refused_after(&[1]), 0);
    assert!(refused_after(&[1, 3]) > 0, "twice is no accident");
}

#[test]
fn costly_calls_that_would_fill_the_thread_do_not_leave_a_slower_voter_behind() {
    for players in [1, 8, 500] {
        let mut model = Model::new();
        let [mut ran, mut behind, mut furthest] = [Duration::ZERO; 3];
        model.play(5, |model, step| {
            if step % 10 == 0 {
                let player = payer((2 + step / 10 % players).into(), 1);
                model.send(player, Call::hostile(2 * MILLISECOND));
            }
            let new = model.hostile.time - std::mem::replace(&mut ran, model.hostile.time);
            behind = (behind + new * 3 / 2).saturating_sub(STEP);
            furthest = furthest.max(behind);
            if step % 100 == 0 {
                model.scheduler.on_standing_wait(behind, model.now);
            }
        });

        model.assert_unharmed();
        assert!(furthest < 40 * MILLISECOND, "{players}: {furthest:?}");
        assert!(ran > Duration::from_millis(2500), "{players}: {ran:?}");
    }
}
