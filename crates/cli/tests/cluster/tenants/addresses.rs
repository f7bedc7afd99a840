//! The guests of one address, who would fill a world's rooms for receipts. `give` returns 65 kB.

use std::io::{BufRead, BufReader, Read, Write};

use reprise_types::input::Invocation;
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

#[test]
fn guests_whose_disconnect_loops_are_throttled_as_they_come_back_and_other_addresses_are_not() {
    let stage = stage();
    let mut schema = spinning_schema(10_000);
    schema.reducers[0].trigger = Trigger::Disconnect;
    let (path, module) = ("POST worlds/exits/publish", module_with(&schema, ""));
    ask(&stage, &stage.token, path, &module).success().unwrap();
    // The socket is just dropped, so the game hears of it later, in a tick.
    let visit = |host| {
        let mut socket = Socket::over(connect_from(host, &stage.urls[0]), "exits");
        socket.send(wire::encode(&Socket::hello(VERSION, None)));
        match socket.receive().pop() {
            Some(ServerMessage::Closing(error)) => Some(error.code),
            _ => None,
        }
    };
    let (mut visits, throttled) = (0, Some(ErrorCode::Throttled));

    wait_until("the address to be throttled", || {
        // An address may connect only so often.
        std::thread::sleep(std::time::Duration::from_millis(100));
        visits += 1;
        visit(HOARDER) == throttled
    });

    assert!(visits > 1);
    assert_ne!(visit(HONEST), throttled);
}
