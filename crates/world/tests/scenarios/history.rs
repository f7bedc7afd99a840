//! Positions, time and seeds, and that a frozen world carries on exactly as the original does.

use std::collections::BTreeSet;

use proptest::prelude::*;
use reprise_types::input::{Batch, Call, Input};
use reprise_types::{BootId, Identity, NodeId, Sequence, SessionId};
use reprise_world::{Frozen, Header, Output, RestoreError, World};

use crate::recorder::{self, UNLUCKY};
use crate::stage::*;

#[test]
fn every_input_takes_a_position_and_time_never_goes_back() {
    let mut stage = Stage::new();

    stage.now = START + SECOND;
    stage.apply([]);
    assert_eq!((stage.world.position().0, stage.world.time()), (1, START));

    stage.now = START - SECOND;
    stage.apply([Input::Tick, act(SessionId(900), 1, 7)]);
    assert_eq!((stage.world.position().0, stage.world.time()), (3, START));
}

#[test]
fn random_numbers_depend_on_the_seed_and_the_position_alone() {
    let rolls = |seed| {
        let roll = |key| keyed(Identity(2), key, invoke("roll", ()));
        let batch = Batch::new(START, [seed; 16], vec![roll(1), roll(2)]);
        let mut out = Output::default();
        Stage::new().world.apply(&batch, &mut out).unwrap();
        Vec::from_iter(out.notices.into_iter().map(|notice| match notice.body {
            reprise_world::NoticeBody::Answered(answer) => value(answer),
            body => panic!("{body:?}"),
        }))
    };

    assert_eq!(rolls(1), rolls(1));
    assert_eq!(BTreeSet::from_iter([rolls(1), rolls(2)].concat()).len(), 4);
}

#[test]
fn parts_of_different_frozen_worlds_are_not_accepted() {
    let mut stage = Stage::new();
    let old = stage.world.freeze();
    stage.ask(invoke("act", 7u8));
    let swaps: [fn(&mut Frozen, &Frozen); 4] = [
        |new, old| new.tables = old.tables.clone(),
        |new, old| new.receipts = old.receipts.clone(),
        |new, old| new.receipts = old.tables.clone(),
        |new, _| new.module = recorder::failing("act"),
    ];

    for swap in swaps {
        let mut frozen = stage.world.freeze();
        swap(&mut frozen, &old);
        let restored = World::restore(runtime(), frozen);
        assert!(matches!(restored, Err(RestoreError::Inconsistent(_))));
    }
}

/// Inputs about the three sessions that are opened first, in any order and any number of times.
fn any_input() -> impl Strategy<Value = Input> {
    let session = || (2..5u64).prop_map(SessionId);
    let tag = || prop_oneof![Just(1u8), Just(2), Just(UNLUCKY)];
    let call = (session(), 1..8u64, 0..3u64, tag()).prop_map(|(id, sequence, lag, tag)| {
        Input::Call(Call {
            after: Sequence(sequence.saturating_sub(lag + 1)),
            acknowledged: Sequence(sequence.saturating_sub(4)),
            ..call(id, sequence, invocation("act", tag))
        })
    });
    let alarm = (any::<u8>(), any::<bool>(), tag()).prop_map(|(id, repeats, tag)| {
        let row = (
            id,
            START + SECOND * id.into(),
            repeats.then_some(SECOND),
            tag,
        );
        keyed(Identity::OWNER, id.into(), invoke("set_alarm", row))
    });
    let lost = (1..5u64).prop_map(|node| Input::NodeLost {
        node: NodeId(node),
        boot: BootId(77),
    });
    prop_oneof![
        6 => call,
        2 => (2..5u8, 1..5u32).prop_map(|(player, attachment)| open(player, attachment)),
        2 => (session(), 1..5u32, prop::bool::weighted(0.1)).prop_map(|(a, b, c)| detach(a, b, c)),
        2 => (0..4u128, tag()).prop_map(|(key, tag)| keyed(Identity(2), key, invoke("act", tag))),
        1 => alarm,
        1 => lost,
        4 => Just(Input::Tick),
    ]
}

proptest! {
    #[test]
    fn a_world_restored_before_every_input_matches_one_that_never_stops(
        steps in prop::collection::vec((any_input(), prop_oneof![9 => 0..3u32, 1 => 0..700u32]), 60),
    ) {
        let mut steady = Stage::new();
        steady.apply([open(2, 1), open(3, 1), open(4, 1)]);
        let mut frozen = steady.world.freeze();

        for (input, seconds) in steps {
            // The steady world moves first, which must not disturb what was frozen from it.
            steady.now = steady.now + SECOND * seconds;
            let expected = steady.apply([input.clone()]);

            frozen.header = Header::decode(&frozen.header.encode()).unwrap();
            let mut restored = Stage::over(World::restore(runtime(), frozen).unwrap());
            restored.now = steady.now;

            prop_assert_eq!(restored.apply([input]), expected);
            prop_assert_eq!(restored.world.hashes(), steady.world.hashes());
            prop_assert_eq!(restored.world.position(), steady.world.position());
            prop_assert_eq!(restored.world.next_due(), steady.world.next_due());
            prop_assert!(restored.world.attached_processes().eq(steady.world.attached_processes()));
            frozen = steady.world.freeze();
        }
    }
}
