//! Whose first calls are in doubt: those of an older client that may have had an earlier session, and no other's.

use reprise_builder::bundled_module;
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe, VERSION, Welcome};
use reprise_types::{Answer, QueryId, RequestId, Sequence, wire};
use serde_json::json;

use crate::older_clients::{ANEW, NEW, OLD, assert_none_was_misread, send, visited};
use crate::rig::{NODES, Socket, Stage, find, output, wait_until};
use crate::signatures::{next, reply, upgrade};

/// A new guest, who is first welcomed at this attempt.
fn welcomed_at(stage: &Stage, attachment: u64) -> Welcome {
    find("a welcome", || {
        let mut socket = Socket::open(stage, 0);
        socket.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: None,
            claim: ANEW,
            attachment,
        }));
        match &socket.receive()[..] {
            [ServerMessage::Welcome(welcome), ..] => Some(Welcome::clone(welcome)),
            _ => None,
        }
    })
}

/// Tries again only after the refusals that a busy machine can cause.
fn is_in_doubt(socket: &mut Socket, numbers: (u64, u64), call: (&str, &[u8])) -> bool {
    find("a lasting answer", || {
        send(socket, numbers, call);
        match reply(socket) {
            Answer::Ran(_) => Some(false),
            Answer::Refused(it) => it.message.contains("may have changed").then_some(true),
            Answer::NeverRuns(it) => panic!("{it}"),
        }
    })
}

#[test]
fn an_older_clients_first_call_runs_after_a_rolling_restart() {
    let (mut stage, _) = visited();
    // The last has no token, so it has never been welcomed, however often it has tried.
    let watchers = [1, 2, 3].map(|attempt| welcomed_at(&stage, attempt));
    let resume = |stage: &Stage, node, first: &Welcome| {
        // That is the third attempt or later, and one of them is the fourth or later.
        [0; 2].map(|_| Socket::back(stage, node, first, Claim::Resume(first.session), 0))
    };

    for node in NODES {
        stage.terminate(node).unwrap();
        (watchers.iter()).for_each(|it| _ = resume(&stage, (node + 1) % 3, it));
        stage.restart(node).unwrap();
    }

    for (node, first) in watchers.iter().enumerate() {
        let [_, mut socket] = resume(&stage, node, first);
        assert!(!is_in_doubt(&mut socket, (1, 0), OLD), "{node}");
    }
}

/// The client has queued a call for the first version, and the world now has the second.
fn assert_only_a_later_call_runs(stage: &Stage, first: &Welcome) {
    // It opens a session, and loses that connection and the next before it has heard of the refusal.
    for node in NODES {
        let mut socket = Socket::back(stage, node, first, ANEW, 0);
        let was_in_doubt = is_in_doubt(&mut socket, (1, 0), OLD);
        assert_none_was_misread(stage);
        assert!(was_in_doubt);
    }
    let mut socket = Socket::back(stage, 0, first, ANEW, 0);
    assert!(is_in_doubt(&mut socket, (1, 0), OLD));
    assert!(!is_in_doubt(&mut socket, (2, 1), NEW));
    assert_none_was_misread(stage);
}

#[test]
fn a_call_that_an_older_client_packed_before_a_rewind_is_not_misread() {
    let (mut stage, first) = visited();
    for node in NODES {
        stage.terminate(node).unwrap();
        stage.set_variable(node, "REPRISE_SABOTAGE", "panic");
        stage.restart(node).unwrap();
    }
    upgrade(&stage, 2);
    let poison = json!({"player": format!("{:032x}", u128::from_be_bytes(*b"{panic}........."))});
    wait_until("every copy to stop", || {
        _ = stage.call(0, stage.world(), "dismiss", &poison, Some("poison"));
        (NODES.iter()).all(|&node| stage.copy(node, stage.world())["stopped_at"].is_u64())
    });

    let mut rewind = stage.command();
    rewind.args(["rewind", "--world", stage.world(), "--data"]);
    output(rewind.arg(stage.data(1)).envs(stage.variables(1))).unwrap();
    upgrade(&stage, 2);

    assert_only_a_later_call_runs(&stage, &first);
}

/// So a world that knows of no earlier one of its name cannot spare such a client.
#[test]
fn a_call_that_an_older_client_packed_before_a_cluster_was_founded_again_is_not_misread() {
    let (mut stage, first) = visited();

    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.found_again();
    let module = bundled_module("payroll-2").unwrap();
    stage.publish(stage.world(), &module).unwrap();

    assert_only_a_later_call_runs(&stage, &first);
}

#[test]
fn an_older_client_that_has_subscribed_and_then_only_pinged_has_no_call_in_doubt() {
    let (stage, first) = visited();
    upgrade(&stage, 2);
    let subscribe = |request| {
        ClientMessage::Subscribe(Subscribe {
            request: RequestId(request),
            add: vec![(QueryId(0), "SELECT * FROM purse".into())],
            remove: Vec::new(),
            resume_from: None,
        })
    };
    let back_saying = |messages: &[ClientMessage]| {
        let mut socket = Socket::back(&stage, 0, &first, ANEW, 0);
        (messages.iter()).for_each(|it| socket.send(wire::encode(it)));
        socket
    };
    let is_refused = |socket: &mut Socket, sequence| {
        send(socket, (sequence, 0), OLD);
        let answer = next(socket, |it| match it {
            ServerMessage::Reply {
                sequence: of,
                answer,
            } if of.0 == sequence => Some(answer),
            _ => None,
        });
        assert_none_was_misread(&stage);
        matches!(answer, Answer::Refused(_))
    };

    // The ping may be from before the welcome, or the client be packing by its old view, or have a
    // queue that is longer than its window.
    let (ping, sequence) = (ClientMessage::Ping, Sequence(1));
    let withdrawal = ClientMessage::Withdraw { sequence };
    for messages in [
        &[ping.clone(), subscribe(1)][..],
        &[subscribe(0), ping.clone()],
        &[subscribe(1), withdrawal, ping.clone()],
    ] {
        assert!(is_refused(&mut back_saying(messages), 2), "{messages:?}");
    }
    let mut socket = back_saying(&[subscribe(1)]);
    assert!(is_refused(&mut socket, 2));
    socket.send(wire::encode(&ping));
    assert!(is_refused(&mut socket, 3));

    let mut socket = back_saying(&[subscribe(1), ping]);
    send(&mut socket, (4, 3), NEW);
    assert!(matches!(reply(&mut socket), Answer::Ran(_)));
    assert_none_was_misread(&stage);
}

/// The last release's TypeScript and C# clients greet so. They hold back an outdated call themselves.
#[test]
fn an_older_client_that_pings_in_the_frame_of_its_hello_has_no_call_in_doubt() {
    let (stage, first) = visited();
    let mut attachment = 2;
    let mut back = |is_one_frame| {
        find("a welcome", || {
            attachment += 1;
            let hello = wire::encode(&ClientMessage::Hello {
                version: VERSION,
                token: first.token.clone(),
                claim: ANEW,
                attachment,
            });
            let (mut socket, ping) = (Socket::open(&stage, 0), wire::encode(&ClientMessage::Ping));
            match is_one_frame {
                true => socket.send([hello, ping].concat()),
                false => [hello, ping].into_iter().for_each(|it| socket.send(it)),
            }
            loop {
                let heard = socket.receive();
                if (heard.iter()).any(|it| matches!(it, ServerMessage::Welcome(_))) {
                    return Some(socket);
                } else if heard != [ServerMessage::Pong] {
                    return None;
                }
            }
        })
    };

    // Its Rust client may ping before the welcome too, but in a later frame.
    assert!(is_in_doubt(&mut back(false), (1, 0), OLD));
    assert!(!is_in_doubt(&mut back(true), (1, 0), OLD));
}

/// What is left of N53. The node hears just what it hears after a new founding.
#[test]
#[should_panic = "its first call is refused"]
fn an_older_client_with_a_token_may_call_at_once_though_its_first_two_attempts_failed() {
    let (stage, first) = visited();

    let mut socket = Socket::back(&stage, 0, &first, ANEW, 0);

    let is_refused = is_in_doubt(&mut socket, (1, 0), OLD);
    assert!(!is_refused, "its first call is refused");
}
