//! The guests of one address, who would fill a world's rooms for receipts. `give` returns 65 kB.

use std::io::{BufRead, BufReader, Read, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use reprise_types::input::{Claim, Invocation};
use reprise_types::protocol::{ClientMessage, ServerMessage, VERSION};
use reprise_types::{Error, ErrorCode, Revision, Sequence, Trigger, Type, wire};

use super::{ask, giving_module, guest, module_with, spinning_schema};
use crate::rig::{Socket, Stage, connect_from, find, wait_until};

const HOARDER: u8 = 2;
const HONEST: u8 = 3;
const BY_ADDRESS: &str = "your address";

/// Only the address that the rig itself uses is trusted.
fn stage() -> Stage {
    let mut stage = Stage::start("mischief", &[], &["--trusted-networks=127.0.0.1/32"]);
    let owner = |request, body: &[u8]| ask(&stage, &stage.token, request, body).success().unwrap();
    owner("POST worlds/odd/publish", &giving_module(Type::U8));
    owner("PUT worlds/odd/quota?bytes=2000000", b"");
    wait_until("the newest rules", || {
        stage.copy(0, "odd")["revision"] == Revision::NEWEST.0
    });
    stage.worlds = vec!["odd"];
    stage
}

/// Whether a keyed call ran, or was refused for its address.
fn gives(stage: &Stage, host: u8, token: &str, key: usize) -> bool {
    let request = format!(
        "POST /v1/worlds/odd/call/give HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\
         Idempotency-Key: {key}\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{{}}"
    );
    find("an answer", || {
        let mut stream = connect_from(host, &stage.urls[0]);
        stream.write_all(request.as_bytes()).ok()?;
        let (mut reader, mut status, mut rest) =
            (BufReader::new(stream), String::new(), String::new());
        reader.read_line(&mut status).ok()?;
        reader.read_to_string(&mut rest).ok()?;
        let has_run = status.contains(" 200 ");
        (has_run || rest.contains(BY_ADDRESS)).then_some(has_run)
    })
}

#[test]
fn the_guests_of_an_address_have_one_share_of_keyed_receipts_and_can_always_retry() {
    let stage = stage();
    let first = guest(&stage);
    assert!(gives(&stage, HOARDER, &first, 0));

    // A seventh of the room is about 147 of them.
    let kept = (0..200).take_while(|_| gives(&stage, HOARDER, &guest(&stage), 0));
    let kept = kept.count();

    assert!((140..150).contains(&kept), "{kept} were kept");
    assert!(gives(&stage, HOARDER, &first, 0));
    assert!(!gives(&stage, HONEST, &first, 1));
    assert!(gives(&stage, HONEST, &guest(&stage), 0));
    stage.settle();
}

fn sign_in(stage: &Stage, host: u8) -> Result<Socket, Error> {
    find("a lasting answer", || {
        let mut socket = Socket::over(connect_from(host, &stage.urls[0]), "odd");
        socket.send(wire::encode(&Socket::hello(VERSION, None)));
        match socket.receive().pop()? {
            ServerMessage::Closing(it) => it.message.contains(BY_ADDRESS).then_some(Err(it)),
            _ => Some(Ok(socket)),
        }
    })
}

/// Leaves up to 4 MB of answers unacknowledged.
fn hoard_and_leave(mut socket: Socket) {
    for number in 1..=60 {
        socket.send(wire::encode(&ClientMessage::Call {
            sequence: Sequence(number),
            acknowledged: Sequence(0),
            invocation: Invocation {
                reducer: "give".into(),
                arguments: Vec::new().into(),
            },
        }));
        let is_last = |it: &ServerMessage| match it {
            ServerMessage::Reply { .. } => Some(false),
            ServerMessage::Closing(_) => Some(true),
            _ => None,
        };
        if find("a reply", || {
            socket.receive().iter().filter_map(is_last).max()
        }) {
            return;
        }
    }
}

#[test]
fn the_guests_of_an_address_have_one_share_of_the_sessions_that_are_left_behind() {
    let stage = stage();

    // A seventh of the room is about ten of them.
    let sockets = (0..100).map_while(|_| sign_in(&stage, HOARDER).ok());
    let sessions = sockets.map(hoard_and_leave).count();

    assert!((10..100).contains(&sessions), "{sessions} were opened");
    sign_in(&stage, HONEST).unwrap();
}

/// With a world, `exits`, whose `disconnect` loops. So does `spin`, which anyone may call.
fn stage_with_exits() -> Stage {
    let stage = stage();
    let mut schema = spinning_schema(10_000);
    schema.reducers.push(schema.reducers[0].clone());
    (schema.reducers[0].name, schema.reducers[0].trigger) = ("leave".into(), Trigger::Disconnect);
    (schema.reducers[1].budget_us, schema.reducers[1].trigger) = (Some(100), Trigger::Anyone);
    let (path, module) = ("POST worlds/exits/publish", module_with(&schema, ""));
    ask(&stage, &stage.token, path, &module).success().unwrap();
    stage
}

/// Opens a session in that world. If the socket is just dropped, the game hears of it later, in a tick.
fn visit(url: &str, host: u8, token: Option<&str>) -> Result<Socket, ErrorCode> {
    static NONCES: AtomicU64 = AtomicU64::new(1);
    // An address may connect only so often.
    std::thread::sleep(Duration::from_millis(100));
    let mut socket = Socket::over(connect_from(host, url), "exits");
    let nonce = NONCES.fetch_add(1, Relaxed);
    socket.send(wire::encode(&ClientMessage::Hello {
        version: VERSION,
        token: token.map(str::to_owned),
        claim: Claim::Open { nonce },
        attachment: 1,
    }));
    match socket.receive().pop() {
        Some(ServerMessage::Closing(error)) => Err(error.code),
        _ => Ok(socket),
    }
}

#[test]
fn guests_whose_disconnect_loops_are_throttled_as_they_come_back_and_other_addresses_are_not() {
    let stage = stage_with_exits();
    let visit = |host| visit(&stage.urls[0], host, None).err();
    let (mut visits, throttled) = (0, Some(ErrorCode::Throttled));

    wait_until("the address to be throttled", || {
        visits += 1;
        visit(HOARDER) == throttled
    });

    assert!(visits > 1);
    assert_ne!(visit(HONEST), throttled);
}

/// Calls `spin`, and says whether the socket is still open.
fn spins(socket: &mut Socket, sequence: u64) -> bool {
    socket.send(wire::encode(&ClientMessage::Call {
        sequence: Sequence(sequence),
        acknowledged: Sequence(sequence - 1),
        invocation: Invocation {
            reducer: "spin".into(),
            arguments: Vec::new().into(),
        },
    }));
    find("a reply", || {
        socket.receive().into_iter().rev().find_map(|it| match it {
            ServerMessage::Reply { .. } => Some(true),
            ServerMessage::Closing(_) => Some(false),
            _ => None,
        })
    })
}

#[test]
fn a_guest_who_has_passed_probation_is_let_in_at_another_node_while_their_address_is_throttled() {
    const PROBATION: Duration = Duration::from_secs(30);
    let stage = stage_with_exits();
    let token = guest(&stage);
    let (first, second) = (&stage.urls[0], &stage.urls[1]);
    let (mut socket, mut sequence) = find("a guest to pass", || {
        let mut socket = visit(first, HOARDER, Some(&token)).ok()?;
        let (since, mut sequence) = (Instant::now(), 0);
        while since.elapsed() < PROBATION {
            std::thread::sleep(Duration::from_secs(1));
            sequence += 1;
            spins(&mut socket, sequence).then_some(())?;
        }
        Some((socket, sequence))
    });
    let is_throttled = || visit(second, HOARDER, None).err() == Some(ErrorCode::Throttled);
    let (mut is_open, mut in_a_row) = (true, 0);

    wait_until("the guest to be let in, and no new one", || {
        sequence += 1;
        is_open = is_open && spins(&mut socket, sequence);
        let is_spared = is_throttled() && visit(second, HOARDER, Some(&token)).is_ok();
        in_a_row = if is_spared { in_a_row + 1 } else { 0 };
        in_a_row == 3
    });
}
