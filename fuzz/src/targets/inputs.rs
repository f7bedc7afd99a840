//! Whatever a log entry can hold. No input may stop a world, and a copy that is frozen and restored
//! before each entry must stay the same as one that is not.

use std::time::Duration;

use reprise_types::input::{Action, Attach, Batch, Call, Claim, Input};
use reprise_types::{Revision, Sequence, SessionId};
use reprise_world::{Output, World};

use crate::rig::game::{ORIGIN, PLAYER, RUNTIME, START, invocations, keyed, new_world};
use crate::rig::{script, steps};

pub fn run(bytes: &[u8]) {
    let (mut steady, mut restless) = (new_world(), new_world());
    for mut batch in steps::<Batch>(bytes) {
        // Unknown rules are meant to stop a copy. `module` has the rest of publishing.
        (batch.inputs).retain(|input| !is_publish(input) && !is_beyond_this_binary(input));

        restless = World::restore(RUNTIME.clone(), restless.freeze()).unwrap();
        let [first, second] = [&mut steady, &mut restless].map(|world| {
            let mut output = Output::default();
            world.apply(&batch, &mut output).unwrap();
            (
                world.position(),
                world.hashes(),
                world.next_due(),
                output.notices,
            )
        });
        assert_eq!(first, second);
    }
}

fn is_publish(input: &Input) -> bool {
    matches!(input.keyed(), Some(it) if matches!(it.action, Action::Publish { .. }))
}

fn is_beyond_this_binary(input: &Input) -> bool {
    matches!(input, Input::Revise(pledges) if Revision::common_to(pledges) > Revision::NEWEST)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (session, claim) = (SessionId(2), Claim::Open { nonce: 1 });
    let attach = |claim, attachment| {
        let (origin, identity) = (ORIGIN, PLAYER);
        Input::Attach(Box::new(Attach {
            origin,
            identity,
            claim,
            attachment,
        }))
    };
    let calls = (1..).zip(invocations(0)).map(|(number, invocation)| {
        Input::Call(Call {
            session,
            sequence: Sequence(number),
            after: Sequence(number - 1),
            acknowledged: Sequence(number / 2),
            invocation: Some(invocation),
        })
    });
    let (node, boot, attachment, for_good) = (ORIGIN.node, ORIGIN.boot, 2, false);
    let at = |seconds, inputs| Batch::new(START + Duration::from_secs(seconds), [0; 16], inputs);

    let in_a_session = [
        at(0, vec![attach(claim, 1)]),
        at(0, calls.collect()),
        at(1, vec![Input::Tick, Input::NodeLost { node, boot }]),
        at(2, vec![attach(Claim::Resume(session), attachment)]),
        at(
            3,
            vec![Input::Detach {
                session,
                attachment,
                for_good,
            }],
        ),
        at(4000, vec![Input::Tick]),
    ];
    let requests = (1..)
        .zip(invocations(0))
        .map(|(key, it)| keyed(key, Action::Invoke(it)));
    let by_key = [at(0, requests.collect()), at(4000, vec![Input::Tick])];
    vec![script(&in_a_session), script(&by_key)]
}
