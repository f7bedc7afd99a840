//! Two copies that have told their clients different things, and have come to the same state.

use reprise_types::input::{Call, Input, Invocation};
use reprise_types::{Digest, Features, Revision, Sequence};
use reprise_world::{Hashes, World};

use crate::revisions::revise;
use crate::stage::*;

/// The hashes of a copy that has made these calls and forgotten their receipts, as its snapshot has them.
fn hashes_after(revision: u32, calls: impl IntoIterator<Item = Invocation>) -> Hashes {
    let module = reprise_builder::bundled_module("mischief").unwrap();
    let mut stage = Stage::unpublished();
    value(stage.ask(publish(module.into(), None)));
    stage.apply([revise(&[revision])]);
    let session = stage.attached(open(2, 1));
    let calls = calls.into_iter().chain([invocation("shout", text("bye"))]);
    for (sequence, invocation) in (1..).zip(calls) {
        stage.answer(Input::Call(Call {
            acknowledged: Sequence(sequence - 1),
            ..call(session, sequence, invocation)
        }));
    }
    let restored = World::restore(runtime(), stage.world.freeze()).unwrap();
    restored.hashes()
}

fn text(text: &str) -> String {
    text.to_owned()
}

/// Under the revisions before, the hashes must be those that older binaries logged.
#[track_caller]
fn assert_told_apart<const N: usize>(calls: impl Fn(u64) -> [Invocation; N]) {
    let newest = Revision::NEWEST.0;
    let [right, twin, wrong] = [8, 8, 9].map(|it| hashes_after(newest, calls(it)));
    assert_eq!(right, twin);
    assert_eq!(right.state, wrong.state);
    assert_ne!(right, wrong);
    assert!(right.agree_but_for_trace(wrong) && wrong.agree_but_for_trace(right));

    let [right, wrong] =
        [8, 9].map(|it| hashes_after(Features::SINCE.hash_covers_history.0 - 1, calls(it)));
    assert_eq!(right, wrong);
}

#[test]
fn an_event_is_in_the_hashes() {
    assert_told_apart(|it| [invocation("shout", it.to_string())]);
}

#[test]
fn a_row_that_has_gone_is_in_the_hashes() {
    assert_told_apart(|it| {
        [
            invocation("write", it.to_string()),
            invocation("erase", 1u64),
        ]
    });
}

#[test]
fn an_answer_that_has_been_acknowledged_is_in_the_hashes() {
    assert_told_apart(|it| [invocation("erase", it)]);
}

/// Whether a world is paused is in the same sum as its trace, as are its loan and its sessions' offset.
#[test]
fn no_flag_or_counter_passes_for_another_trace() {
    let right = hashes_after(Revision::NEWEST.0, []);
    for (amount, shift) in (1..300).flat_map(|it: u128| (0..120).map(move |shift| (it, shift))) {
        let receipts = Digest(right.receipts.0.wrapping_add(amount << shift));
        let wrong = Hashes { receipts, ..right };
        assert!(!right.agree_but_for_trace(wrong), "{amount} << {shift}");
    }
}
