//! A bit that flips outside the game's tables. The hashes that copies compare stay as they were, so
//! the audit must find it, and so must the reading back of a snapshot.

use std::time::Duration;

use reprise_builder::bundled_module;
use reprise_sandbox::METERING_VERSION;
use reprise_snapshot::{Check, Writer};
use reprise_types::input::{Action, Attach, Batch, Call, Claim, Input};
use reprise_types::{Identity, Sequence, Timestamp};
use reprise_world::{Frozen, NoticeBody, Output, Part, World};

use crate::disk::Disk;
use crate::fixture::{ORIGIN, apply, ask, invocation};
use crate::rig::{OPTIONS, folder, label, runtime};

/// A world with a player who has made a call, with a failed timer, and with an upgrade under way.
fn world() -> World {
    let publish = |name| Action::Publish {
        module: bundled_module(name).unwrap().into(),
        metering: METERING_VERSION,
        ceiling_us: None,
        destroy: Vec::new(),
    };
    let attach = Attach {
        origin: ORIGIN,
        identity: Identity::guest(1),
        claim: Claim::Open { nonce: 1 },
        attachment: 1,
    };
    let call = |session| Call {
        session,
        sequence: Sequence(1),
        after: Sequence(0),
        acknowledged: Sequence(0),
        invocation: Some(invocation("write", ("hello".to_owned(),))),
    };
    let inputs = vec![
        ask(1, publish("mischief")),
        Input::Attach(attach.into()),
        ask(
            3,
            Action::Invoke(invocation(
                "set_alarm",
                (Duration::ZERO, None::<Duration>, true),
            )),
        ),
        Input::Tick,
        ask(2, publish("lanternfall")),
    ];
    let mut world = World::new(runtime()).at_newest_revision();
    let mut out = Output::default();
    world
        .apply(&Batch::new(Timestamp(1), [0; 16], inputs), &mut out)
        .unwrap();
    let session = out.notices.iter().find_map(|it| match it.body {
        NoticeBody::Attached { session, .. } => Some(session),
        _ => None,
    });
    apply(&mut world, vec![Input::Call(call(session.unwrap()))]);
    world
}

fn reads_back(frozen: Frozen) -> bool {
    let disk = Disk::default();
    let written = Writer::new(folder(&disk), label(1), frozen, None, 0, OPTIONS).run();
    written.is_ok_and(|it| Check::run(folder(&disk), it).is_ok())
}

#[test]
fn a_bit_that_flips_in_a_module_a_session_or_a_receipt_is_noticed() {
    for part in Part::ALL {
        let mut world = world();
        assert_eq!(world.audit().finish(), Ok(()));
        assert!(reads_back(world.freeze()));

        let peers = world.hashes();
        world.flip_bit_in(part, 1000).unwrap();

        assert_eq!(world.hashes(), peers);
        assert!(world.audit().finish().is_err(), "{part:?} is not audited");
        assert!(!reads_back(world.freeze()), "{part:?} is not read back");
    }
}

#[test]
fn so_is_one_that_flips_in_a_header_before_it_is_written() {
    let mut frozen = world().freeze();

    frozen.header.time.0 ^= 1 << 31;

    assert!(!reads_back(frozen));
}
