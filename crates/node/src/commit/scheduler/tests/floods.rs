//! Callers who would take more than their share.

use super::*;

#[test]
fn calls_that_take_sixty_times_their_metered_work_hardly_ever_run() {
    let mut model = Model::new();
    model.play(20, |model, step| {
        if step % 10 == 0 {
            model.send(payer(2, 0), Call::hostile(60 * MILLISECOND));
        }
    });
    model.assert_unharmed();
    assert!((1..=3).contains(&model.hostile.waits.len()));
}

#[test]
fn of_four_thousand_looping_calls_sent_at_once_few_run_and_all_are_decided() {
    let mut model = Model::new();
    (0..4000).for_each(|_| model.send(payer(2, 0), Call::looping(MILLISECOND)));
    model.play(3, |_, _| {});

    model.assert_unharmed();
    let ran = model.hostile.waits.len();
    assert!(ran < 200, "{ran}");
    assert_eq!(ran + model.hostile.refused, 4000);
}

#[test]
fn a_flood_that_is_held_back_only_by_its_window_is_refused_and_not_kept_waiting() {
    let mut model = Model::new();
    model.play(10, |model, step| {
        if step % 10 == 0 {
            model.send(payer(2, 1), Call::hostile(MILLISECOND));
        }
    });
    model.assert_unharmed();
    assert!(model.hostile.p99() < Duration::from_millis(1100));
}

#[test]
fn cheap_calls_earn_only_a_bounded_window_for_looping_ones() {
    let mut model = Model::new();
    (0..4000).for_each(|_| model.send(payer(2, 0), Call::honest(CHEAP)));
    model.wait(1);
    (0..4000).for_each(|_| model.send(payer(2, 0), Call::looping(MILLISECOND)));
    (0..10).for_each(|_| model.step());
    assert_eq!(model.log.len(), 129);
}

#[test]
fn large_calls_are_held_to_a_few_megabytes_a_second() {
    let mut model = Model::new();
    model.play(10, |model, step| {
        let call = Call {
            bytes: 300_000,
            ..Call::hostile(CHEAP)
        };
        if step % 25 == 0 {
            model.send(payer(2, 0), call);
        }
    });
    model.assert_unharmed();
    assert!((30 << 20..55 << 20).contains(&model.hostile.bytes));
}

#[test]
fn guests_of_one_address_get_no_more_than_one_guest_does() {
    let time_taken = |guests: u32| {
        let mut model = Model::new();
        model.play(10, |model, step| {
            let address = Some(IpAddr::from([192, 0, 2, 1]));
            let guest = Payer {
                address,
                ..payer((2 + step / 10 % guests).into(), 0)
            };
            if step % 10 == 0 {
                model.send(guest, Call::looping(10 * MILLISECOND));
            }
        });
        model.assert_unharmed();
        model.hostile.time
    };
    assert_eq!(time_taken(1000), time_taken(1));
}

#[test]
fn a_hundred_accounts_that_make_a_reducer_loop_do_not_shut_it_for_a_newcomer() {
    let mut model = Model::new();
    model.play(10, |model, step| {
        if step % 5 == 0 {
            let call = Call {
                bytes: 524_000,
                ..Call::looping(MILLISECOND)
            };
            model.send(payer((2 + step / 5 % 100).into(), 1), call);
        }
        if step % 500 == 499 {
            model.send(payer((2000 + step).into(), 1), Call::honest(CHEAP));
        }
    });
    model.assert_unharmed();
}

#[test]
fn a_few_accounts_that_loop_in_a_row_do_not_slow_the_rest() {
    let mut model = Model::new();
    model.play(10, |model, step| {
        for vandal in (2..8).filter(|_| step % 2500 == 0) {
            model.send(payer(vandal, 1), Call::looping(10 * MILLISECOND));
        }
        if step % 250 == 0 {
            model.send(payer((2000 + step).into(), 1), Call::honest(CHEAP));
        }
    });
    assert_eq!(model.honest.refused, 0);
}

#[test]
fn a_reducer_that_loops_for_everyone_delays_no_other_call_and_recovers_by_itself() {
    for is_round_robin in [true, false] {
        for takes in [MILLISECOND, MILLISECOND * 5 / 2] {
            loop_for_everyone(is_round_robin, takes);
        }
    }
}

fn loop_for_everyone(is_round_robin: bool, takes: Duration) {
    let mut model = Model::new();
    model.is_round_robin = is_round_robin;
    let gather = |call| {
        move |model: &mut Model, step: u32| {
            if step.is_multiple_of(3) {
                model.send_from_anyone(step * 7, 1, call);
            }
        }
    };
    model.play(1, gather(Call::hostile(CHEAP)));
    model.play(10, gather(Call::looping(takes)));
    model.assert_unharmed();
    assert!(model.hostile.time < Duration::from_secs(1));

    model.play(1, gather(Call::hostile(CHEAP)));
    model.play(2, gather(Call::honest(CHEAP)));
    assert_eq!(model.honest.refused, 0);
}

#[test]
fn hundreds_of_accounts_that_each_loop_now_and_then_share_one_allowance_of_long_calls() {
    let mut model = Model::new();
    model.play(15, |model, step| {
        if step % 16 == 0 {
            model.send(
                payer((2 + step / 16 % 300).into(), 1),
                Call::looping(10 * MILLISECOND),
            );
        }
    });
    model.assert_unharmed();
}

#[test]
fn ten_reducers_that_loop_take_no_more_than_twice_what_one_does() {
    let time_taken = |reducers: u32| {
        let mut model = Model::new();
        model.play(10, |model, step| {
            let reducer = (1 + step % reducers) as u16;
            model.send_from_anyone(step, reducer, Call::looping(MILLISECOND));
        });
        model.hostile.time
    };
    assert!(time_taken(10) <= 2 * time_taken(1), "they take more");
}

#[test]
fn nor_does_one_account_gain_by_looping_in_ten() {
    let time_taken = |reducers: u32| {
        let mut model = Model::new();
        model.play(20, |model, step| {
            if step % 10 == 0 {
                let reducer = (1 + step / 10 % reducers) as u16;
                model.send(payer(2, reducer), Call::looping(MILLISECOND));
            }
        });
        model.assert_unharmed();
        model.hostile.time
    };
    assert!(time_taken(10) <= 2 * time_taken(1));
}

#[test]
fn reducers_that_loop_for_some_are_not_shut_for_others_and_all_recover() {
    let mut model = Model::new();
    let attack = |model: &mut Model, step: u32| {
        let reducer = (1 + step % 10) as u16;
        let vandal = payer((2 + step / 10 % 100).into(), reducer);
        model.send(vandal, Call::looping(MILLISECOND));
        if step % 101 == 100 {
            let newcomer = payer(2 * HONEST + u128::from(model.calls), reducer);
            model.send(newcomer, Call::honest(CHEAP));
        }
    };
    model.play(10, attack);
    assert_eq!(model.honest.refused, 0);

    model.wait(3);
    model.honest = Tally::default();
    model.play(2, |model, step| {
        model.send_from_anyone(step, (1 + step % 10) as u16, Call::honest(CHEAP));
    });
    model.assert_unharmed();
}

#[test]
fn costly_reducers_that_do_not_loop_keep_a_queue_each_beside_those_that_do() {
    let mut model = Model::new();
    model.play(10, |model, step| {
        let vandal = payer(2, (11 + step % 10) as u16);
        model.send(vandal, Call::looping(MILLISECOND));
        // Between them they cost 1.75 s each second.
        if step % 10 == 0 {
            model.send_from_anyone(step, (1 + step / 10 % 5) as u16, Call::honest(MILLISECOND));
        }
    });
    assert_eq!(model.honest.refused, 0);
}

#[test]
fn one_who_loops_once_by_accident_pays_nothing_for_a_vandals_reducers() {
    let mut model = Model::new();
    model.play(4, |model, step| {
        let vandal = payer(2 + u128::from(step % 10), (11 + step % 10) as u16);
        model.send(vandal, Call::looping(MILLISECOND));
        model.send_from_anyone(step, 1, Call::honest(CHEAP));
        let unlucky = payer(100, 1);
        match step {
            5000 => model.send(unlucky, Call::looping(5 * MILLISECOND)),
            5500 => model.send(unlucky, Call::honest(CHEAP)),
            _ => {}
        }
    });
    assert_eq!(model.honest.refused, 0);
}

#[test]
fn a_busy_world_is_prompt_again_soon_after_one_of_its_reducers_begins_to_loop() {
    let mut model = Model::new();
    for step in 0..6 * STEPS_PER_SECOND {
        for _ in 0..6 {
            let player = HONEST + model.random.random_range(0..5000);
            match (model.random.random_ratio(12, 100), step > STEPS_PER_SECOND) {
                (false, _) => model.send(payer(player, 0), Call::honest(CHEAP)),
                (true, false) => model.send(payer(player, 1), Call::hostile(CHEAP)),
                (true, true) => model.send(payer(player, 1), Call::looping(3 * MILLISECOND)),
            }
        }
        model.step();
        // The loops that were logged before the first had run cannot be stopped.
        if step == STEPS_PER_SECOND * 3 / 2 {
            model.honest.waits.clear();
        }
    }
    model.assert_unharmed();
}
