//! Whoever causes a cost bears it: in real time, in bytes, and however many identities they have.

use std::net::{SocketAddr, TcpStream};

use reprise_client::Verdict;
use reprise_types::input::Invocation;
use reprise_types::protocol::{ClientMessage, ServerMessage, VERSION};
use reprise_types::{Answer, Data, ErrorCode, Sequence, wire};
use serde_json::json;
use socket2::{Domain, Type};

use crate::rig::{Player, Socket, Stage, find, finish, others, wait_until};

/// Loopback addresses other than the rig's own are ordinary ones.
const ONE_PROXY: &str = "--trusted-networks=127.0.0.1/32";

fn is_throttled(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::Refused(error) if error.code == ErrorCode::Throttled)
}

/// Makes all the calls at once.
fn burst(player: &Player, count: usize, reducer: &str, arguments: &impl Data) -> Vec<Verdict> {
    let call = |_| player.client.call(reducer, arguments);
    let calls: Vec<_> = (0..count).map(call).collect();
    calls.into_iter().map(finish).collect()
}

/// Runs `attack`, while one newcomer after another makes a call that must not be throttled.
fn beside_newcomers<T: Send>(
    stage: &Stage,
    (reducer, arguments): (&str, impl Data),
    attack: impl FnOnce() -> T + Send,
) -> T {
    std::thread::scope(|scope| {
        let attack = scope.spawn(attack);
        while !attack.is_finished() {
            let verdict = finish(Player::bound_to(stage, 0).client.call(reducer, &arguments));
            assert!(!is_throttled(&verdict), "{verdict}");
        }
        attack.join().unwrap()
    })
}

/// A guest from 127.0.0.`host`, with one call on its way.
fn caller_from(stage: &Stage, host: u8, reducer: &str, arguments: &impl Data) -> Socket {
    let node: SocketAddr = stage.urls[1].trim_start_matches("http://").parse().unwrap();
    let mut socket = find("a welcome", || {
        let stream = socket2::Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        (stream.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into())).unwrap();
        stream.connect(&node.into()).unwrap();
        let mut socket = Socket::over(TcpStream::from(stream), stage.world());
        socket.send(wire::encode(&Socket::hello(VERSION, None)));
        matches!(socket.receive()[..], [ServerMessage::Welcome(_)]).then_some(socket)
    });
    let mut packed = Vec::new();
    arguments.pack(&mut packed);
    socket.send(wire::encode(&ClientMessage::Call {
        sequence: Sequence(1),
        acknowledged: Sequence(0),
        invocation: Invocation {
            reducer: reducer.to_owned(),
            arguments: packed.into(),
        },
    }));
    socket
}

/// `None` if the node sent the guest elsewhere first.
fn answer(mut socket: Socket) -> Option<Answer> {
    loop {
        for message in socket.receive() {
            match message {
                ServerMessage::Reply { answer, .. } => return Some(answer),
                ServerMessage::Closing(_) => return None,
                _ => {}
            }
        }
    }
}

#[test]
fn a_short_burst_of_heavy_calls_is_queued_and_not_throttled() {
    let stage = Stage::with("mischief");
    let verdicts = burst(&Player::bound_to(&stage, 1), 50, "fill", &30u32);
    assert!(!verdicts.iter().any(is_throttled), "{verdicts:?}");
}

#[test]
fn a_pipeline_with_more_than_a_session_has_room_for_waits_and_runs_in_order() {
    let stage = Stage::with("mischief");
    let verdicts = burst(
        &Player::bound_to(&stage, 1),
        2000,
        "shout",
        &"x".repeat(2000),
    );

    // A stalled machine may still refuse some, but not for want of room.
    let lacked_room = |it: &&Verdict| it.to_string().contains("too many bytes");
    assert_eq!(verdicts.iter().filter(lacked_room).count(), 0);
    let positions: Vec<_> = verdicts.iter().filter_map(Verdict::position).collect();
    assert!(!positions.is_empty() && positions.is_sorted());
}

#[test]
fn guests_of_one_address_who_send_huge_names_shut_out_no_other_newcomer() {
    let stage = Stage::start(
        "lanternfall",
        &["lanternfall"],
        &[ONE_PROXY, "--arrivals-per-second=1000"],
    );
    let huge = ("é".repeat(524_000 / 2), 0u32, 0u32);

    let usual = ("Wren".to_owned(), 0u32, 0u32);
    let answers: Vec<_> = beside_newcomers(&stage, ("enter", usual), || {
        let guests: Vec<_> = (0..40)
            .map(|_| caller_from(&stage, 2, "enter", &huge))
            .collect();
        guests.into_iter().filter_map(answer).collect()
    });
    assert!(answers.iter().any(|it| matches!(it, Answer::Ran(_))));
}

#[test]
fn a_fresh_guest_owes_what_the_last_from_their_address_did_and_no_one_elses_does() {
    let stage = Stage::start(
        "mischief",
        &["mischief"],
        &[ONE_PROXY, "--arrivals-per-second=1000"],
    );
    let is_refused = |answer: &Option<Answer>| matches!(answer, Some(Answer::NeverRuns(error)) if error.code == ErrorCode::Throttled);
    // Each makes one call, so none has a debt of their own. They stand in one line, behind which a
    // guest's welcome waits too.
    beside_newcomers(&stage, ("dither", false), || {
        find("a refusal", || {
            let call = || answer(caller_from(&stage, 2, "write_then_loop_long", &()));
            std::thread::scope(|scope| {
                let guests = [(); 16].map(|()| scope.spawn(call));
                guests
                    .map(|it| it.join().unwrap())
                    .into_iter()
                    .find(is_refused)
            })
        })
    });
}

#[test]
fn a_flood_of_slow_arithmetic_that_stays_within_its_budget_is_throttled_and_no_one_else_is() {
    let stage = Stage::with("siege");
    let vandal = Player::bound_to(&stage, 1);
    let slow = (f64::MIN_POSITIVE / 4.0, 400_000u32);

    let verdicts = beside_newcomers(&stage, ("glide", (1.0, 1u32)), || {
        burst(&vandal, 4000, "glide", &slow)
    });
    let committed = verdicts
        .iter()
        .filter(|it| matches!(it, Verdict::Committed { .. }));
    assert!((1..2000).contains(&committed.count()));
    assert!(verdicts.iter().any(is_throttled));
}

#[test]
fn of_a_flood_of_large_failing_calls_few_reach_the_log_and_no_one_else_is_throttled() {
    let stage = Stage::with("lanternfall");
    let vandal = Player::bound_to(&stage, 1);
    let (text, began) = ("x".repeat(300_000), std::time::Instant::now());

    let flood = || {
        (0..10)
            .flat_map(|_| burst(&vandal, 20, "say", &text))
            .collect::<Vec<_>>()
    };
    let verdicts = beside_newcomers(&stage, ("say", "hello".to_owned()), flood);

    // The slower the machine, the more is allowed.
    let logged = verdicts.iter().filter(|it| it.position().is_some()).count();
    let allowed = 5e6 * (began.elapsed().as_secs_f64() + 0.25);
    assert!(
        logged > 0 && (logged * text.len()) as f64 <= allowed,
        "{logged} were logged"
    );
}

#[test]
fn a_timer_passes_background_work_that_was_due_before_it_and_that_work_is_still_done() {
    let stage = Stage::alone("siege");
    stage.run("sow", json!({"count": 2000, "every": null, "steps": 1000}));

    wait_until("every crop to be reaped", || {
        stage.rows("SELECT id FROM crop LIMIT 1") == json!([])
    });
    assert_eq!(stage.rows("SELECT * FROM peal"), json!([{"crops": 2000}]));
}

#[test]
fn background_work_that_never_ends_goes_on_beside_calls_and_through_a_failover() {
    let mut stage = Stage::with("siege");
    stage.run(
        "sow",
        json!({"count": 100, "every": 1000, "steps": 400_000}),
    );

    let leader = stage.leader();
    let player = Player::starting_at(&stage, others(leader)[0]);

    let both_go_on = |stage: &Stage| {
        let due = || stage.rows("SELECT due FROM crop WHERE id = 0");
        let before = due();
        wait_until("more reaping", || {
            player.run::<f64>("glide", &(1.0, 1u32));
            due() != before
        });
    };
    both_go_on(&stage);
    stage.kill_together(&[leader]);
    both_go_on(&stage);
}
