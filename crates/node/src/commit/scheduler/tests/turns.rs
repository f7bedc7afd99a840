//! Who goes first, and who must not be refused.

use super::*;

#[test]
fn a_short_burst_of_heavy_calls_is_queued_and_not_refused() {
    let mut model = Model::new();
    (0..100).for_each(|_| model.send(payer(2, 0), Call::honest(MILLISECOND)));
    (0..100).for_each(|it| model.send(payer(3 + it, 0), Call::honest(MILLISECOND)));
    model.wait(2);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (200, 0));
}

#[test]
fn a_stalled_log_causes_no_refusal() {
    let mut model = Model::new();
    model.commit_time = Duration::from_secs(3);
    for player in 2..12 {
        (0..4).for_each(|_| model.send(payer(player, 0), Call::honest(CHEAP)));
    }
    model.wait(20);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (40, 0));
}

#[test]
fn a_log_that_stalls_on_a_costly_call_throttles_none_of_those_who_wait_for_it() {
    let mut model = Model::new();
    (0..4000).for_each(|_| model.send(payer(2, 0), Call::hostile(10 * MILLISECOND)));
    while model.hostile.refused == 0 {
        model.step();
    }
    model.commit_time = Duration::from_secs(3);
    model.send(payer(3, 0), Call::hostile(10 * MILLISECOND));
    model.step();
    // A heavy user at the back makes the queue overflow, after which calls may have to give way.
    (0..100).for_each(|_| model.send(payer(2, 0), Call::hostile(10 * MILLISECOND)));
    for newcomer in 10..20 {
        model.send(payer(newcomer, 0), Call::honest(CHEAP));
        model.send(payer(newcomer, 1), Call::honest(CHEAP));
    }
    model.wait(30);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (20, 0));
}

#[test]
fn a_short_burst_of_heavy_calls_is_not_refused_however_slow_the_log_is() {
    let mut model = Model::new();
    model.commit_time = 300 * MILLISECOND;
    (0..50).for_each(|_| model.send(payer(2, 0), Call::honest(MILLISECOND)));
    model.wait(20);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (50, 0));
}

#[test]
fn a_heavy_user_is_throttled_by_a_busy_thread_and_not_by_a_stalled_one() {
    let mut model = Model::new();
    (0..400).for_each(|_| model.send(payer(2, 0), Call::honest(STEP)));
    model.wait(1);

    model.send(payer(2, 0), Call::honest(CHEAP));
    for _ in 0..30 {
        model.now = model.now + 100 * MILLISECOND;
        model.scheduler.poll(100 * MILLISECOND, model.now);
    }
    model.wait(1);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (401, 0));

    for step in 0..3 * STEPS_PER_SECOND {
        (1..4).for_each(|it| model.send_from_anyone(step, it, Call::hostile(STEP / 2)));
        if step == STEPS_PER_SECOND / 2 {
            model.send(payer(2, 0), Call::honest(CHEAP));
        }
        model.step();
    }
    assert_eq!(model.honest.refused, 1);
}

#[test]
fn a_heavy_user_does_not_wait_for_ever_on_a_thread_that_timers_keep_behind() {
    let mut model = Model::new();
    (0..400).for_each(|_| model.send(payer(2, 0), Call::honest(STEP)));
    model.wait(1);

    model.scheduler.poll(100 * MILLISECOND, model.now);
    model.send(payer(2, 0), Call::honest(CHEAP));
    let tick = Timing {
        elapsed: 100 * MILLISECOND,
        metered: 100 * MILLISECOND,
        ..Timing::default()
    };
    for _ in 0..30 {
        model.now = model.now + tick.elapsed;
        model.scheduler.note_work(tick, model.now);
        model.scheduler.poll(100 * MILLISECOND, model.now);
    }
    model.wait(1);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (400, 1));
}

#[test]
fn deep_pipelines_keep_the_thread_busy_and_its_backlog_short() {
    for takes in [CHEAP / 4, CHEAP, CHEAP * 4] {
        let mut model = Model::new();
        let mut sent = 0;
        let mut refill = |model: &mut Model, _| {
            while sent < model.hostile.waits.len() + 64 * 160 {
                model.send(payer(2 + sent as u128 % 64, 1), Call::hostile(takes));
                sent += 1;
            }
        };
        model.play(3, &mut refill);
        let before = model.hostile.time;
        model.honest = Tally::default();
        model.play(1, &mut refill);

        let (busy, p99) = (model.hostile.time - before, model.honest.p99());
        assert!(busy > 940 * MILLISECOND, "it ran for {busy:?}");
        assert!(p99 < 20 * MILLISECOND, "the others' p99 is {p99:?}");
        assert_eq!(model.hostile.refused, 0);
    }
}

#[test]
fn deep_pipelines_leave_time_for_a_voter_to_catch_up_and_then_take_it_back() {
    let (mut model, mut sent) = (Model::new(), 0);
    let mut refill = |model: &mut Model, _| {
        while sent < model.hostile.waits.len() + 64 * 160 {
            model.send(payer(2 + sent as u128 % 64, 1), Call::hostile(CHEAP / 4));
            sent += 1;
        }
    };
    let busy = [false, true, false].map(|has_laggard| {
        model.scheduler.has_laggard = has_laggard;
        model.play(1, &mut refill);
        let before = model.hostile.time;
        model.play(1, &mut refill);
        (model.hostile.time - before).as_millis() / 100
    });

    assert!(matches!(busy, [9..=11, 1..=4, 9..=11]), "{busy:?}");
    assert_eq!((model.hostile.refused, model.honest.refused), (0, 0));
}

#[test]
fn a_voter_that_is_behind_slows_neither_costly_calls_nor_an_account_that_players_share() {
    let caller = Identity::administrator(2);
    let address = Some(IpAddr::from([127, 0, 0, 1]));
    let (player, cheap) = (payer(2, 1), CHEAP * 4);
    for (payer, takes) in [
        (Payer { caller, ..player }, cheap),
        (Payer { address, ..player }, cheap),
        (player, 2 * CHEAP_CALL),
    ] {
        let [usual, beside_laggard] = [false, true].map(|has_laggard| {
            let mut model = Model::new();
            model.scheduler.has_laggard = has_laggard;
            let steps_apart = if takes == cheap { 1 } else { 5 };
            model.play(2, |model, step| {
                if step % steps_apart == 0 {
                    model.send(payer, Call::hostile(takes));
                }
            });
            (model.hostile.p99(), model.hostile.refused)
        });
        assert_eq!(usual, beside_laggard, "{payer:?}");
    }
}

#[test]
fn whoever_has_used_least_goes_first() {
    let mut model = Model::new();
    let heavy = Duration::from_micros(300);
    model.play(10, |model, step| {
        model.send(payer(2 + u128::from(step % 20), 1), Call::hostile(heavy));
        if step % 1000 == 999 {
            model.send(payer(100, 1), Call::honest(heavy));
        }
    });
    model.honest.waits.sort();
    assert!(model.honest.waits.last() < Some(&(50 * MILLISECOND)));
    assert_eq!(model.honest.refused, 0);
    assert!(model.hostile.refused > 0 && model.hostile.time > Duration::from_secs(5));
}

#[test]
fn a_publish_ends_a_quarantine() {
    let mut model = Model::new();
    model.send(payer(2, 0), Call::looping(60 * MILLISECOND));
    model.wait(1);
    model.send(payer(2, 0), Call::honest(CHEAP));
    model.wait(1);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (0, 1));

    model.scheduler.forgive(model.now);
    model.send(payer(2, 0), Call::honest(CHEAP));
    model.wait(1);
    assert_eq!((model.honest.waits.len(), model.honest.refused), (1, 1));
}

#[test]
fn idle_accounts_are_forgotten() {
    let mut model = Model::new();
    model.play(1, |_, _| {});
    model.wait(1);
    model
        .scheduler
        .poll(Duration::ZERO, model.now + Duration::from_secs(200));
    assert!(model.scheduler.accounts.is_empty() && model.scheduler.is_idle());
    assert_eq!(model.scheduler.waiting_bytes, 0);
}

fn issued_token(reducer: u16) -> Payer {
    Payer {
        caller: Identity::administrator(1),
        ..payer(0, reducer)
    }
}

#[test]
fn an_issued_tokens_slow_calls_do_not_fill_the_log_though_none_uses_up_its_budget() {
    let mut model = Model::new();
    (0..4000).for_each(|_| model.send(issued_token(0), Call::hostile(10 * MILLISECOND)));
    for _ in 0..3 * STEPS_PER_SECOND {
        model.step();
        assert!(model.log.len() <= 2, "one runs while the next is committed");
    }
    assert!(model.hostile.waits.len() > 100, "but they have their turns");
}

#[test]
fn an_issued_tokens_deep_pipeline_of_cheap_calls_fills_most_of_the_thread_unrefused() {
    let mut model = Model::new();
    let mut sent = 0;
    for _ in 0..3 * STEPS_PER_SECOND {
        while sent < model.honest.waits.len() + 4096 {
            model.send(issued_token(0), Call::honest(CHEAP));
            sent += 1;
        }
        model.step();
    }
    assert_eq!(model.honest.refused, 0);
    assert!(model.honest.time > Duration::from_millis(2700), "{sent}");
}

#[test]
fn five_thousand_players_who_make_thirty_thousand_calls_a_second_do_not_wait() {
    let mut model = Model::new();
    for step in 0..3 * STEPS_PER_SECOND {
        for turn in step * 6..(step + 1) * 6 {
            let player = HONEST + u128::from(turn % 5000);
            model.send(payer(player, 0), Call::honest(CHEAP));
        }
        model.send(issued_token(1), Call::hostile(CHEAP));
        model.step();
    }
    model.assert_unharmed();
    assert_eq!(model.hostile.refused, 0);
}

/// An account's second call takes its place before the cost of its first is known.
#[test]
fn a_newcomer_does_not_wait_for_loops_that_ran_after_their_caller_took_its_place() {
    let (mut refused, mut longest) = (0, Duration::ZERO);
    for takes in (5..=40).map(|it| it * MILLISECOND) {
        let mut model = Model::new();
        // Each has connected, and the newcomer took a little longer over it.
        model.send(payer(1, 1), Call::hostile(CHEAP));
        model.send(payer(HONEST, 1), Call::honest(2 * CHEAP));
        model.wait(1);

        (0..100).for_each(|_| model.send(payer(1, 0), Call::hostile(takes)));
        model.step();
        model.send(payer(HONEST, 0), Call::honest(CHEAP));
        model.wait(10);

        refused += model.honest.refused;
        assert_eq!(model.honest.waits.len() + model.honest.refused, 2);
        let beyond_one_call = model.honest.waits.iter().map(|it| it.saturating_sub(takes));
        longest = beyond_one_call.fold(longest, Duration::max);
    }
    assert_eq!(refused, 0, "and others waited up to {longest:?}");
    assert!(longest < 10 * MILLISECOND, "{longest:?}");
}
