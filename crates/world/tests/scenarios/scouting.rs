//! Calls that are run ahead of their turn, to learn where they will look.

use reprise_store::Lookups;
use reprise_types::input::{Batch, Input};
use reprise_types::{Revision, SessionId};

use crate::revisions::revise;
use crate::stage::*;

/// `prospect` looks at this many sleepers, who are drawn at random, and at the four items of each.
const PACKS: usize = 24;

fn prospecting() -> (Stage, SessionId) {
    let module = reprise_builder::bundled_module("prospecting").unwrap();
    let mut stage = Stage::unpublished();
    stage.apply([revise(&[Revision::NEWEST.0])]);
    value(stage.ask(publish(module.into(), None)));
    for first in (0..4000_u64).step_by(200) {
        value(stage.ask(invoke("load_sleepers", (first, 200_u32, 1_u64))));
    }
    let session = stage.attached(open(1, 1));
    (stage, session)
}

fn prospect(session: SessionId, sequence: u64) -> Input {
    Input::Call(call(session, sequence, invocation("prospect", 0_u64)))
}

fn scout(stage: &Stage, least_lookups: usize, inputs: Vec<Input>) -> Lookups {
    let batch = Batch::new(stage.now, stage.seed, inputs);
    let view = stage.world.scout_view();
    view.runner(least_lookups).lookups_of(&batch)
}

#[test]
fn a_scout_finds_the_rows_that_a_call_draws_at_random_however_far_ahead_it_is() {
    let (mut stage, session) = prospecting();
    let hashes = stage.world.hashes();

    let early = scout(&stage, 1, vec![prospect(session, 1)]);
    assert!(early.len() >= PACKS * 5, "{}", early.len());
    assert_eq!(stage.world.hashes(), hashes);

    stage.apply(vec![Input::InvalidateViews; 100]);
    assert_eq!(scout(&stage, 1, vec![prospect(session, 1)]), early);
    assert_ne!(scout(&stage, 1, vec![prospect(session, 2)]), early);
}

#[test]
fn a_scout_reports_no_light_or_unsound_call_and_only_so_much_of_a_batch() {
    let (stage, session) = prospecting();
    let unsound = [
        prospect(SessionId(1), 1),
        Input::Call(call(session, 1, invocation("prospect", 0_u8))),
        Input::Call(call(
            session,
            1,
            invocation("load_chronicle", (0_u64, 1_u32)),
        )),
    ];
    assert!(scout(&stage, 1, unsound.into()).is_empty());
    assert!(scout(&stage, 1000, vec![prospect(session, 1)]).is_empty());

    let many = (1..100).map(|it| prospect(session, it)).collect();
    assert_eq!(scout(&stage, 1, many).len(), 4096);
}
