//! What a gateway does when its replicator drops what it is asked. No seed compiles for so long.

mod rig;

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use reprise_actor::{
    Actor, Effect, GatewayEvent, GatewayId, Now, Publication, ReplicatorEvent, Request,
    RequestKind, ToReplicator, Tuning, Until,
};
use reprise_node::Gateway;
use reprise_types::{Moment, RequestId, Timestamp};

#[test]
fn a_sync_that_is_dropped_is_asked_for_again_as_soon_however_long_the_module_took_to_compile() {
    let usual = syncs_after_compiling_for(Duration::ZERO);

    assert!(usual.len() > 3, "{usual:?}");
    assert_eq!(syncs_after_compiling_for(Duration::from_secs(31)), usual);
}

/// How long after that a publish asks for each, until it gives up.
fn syncs_after_compiling_for(time: Duration) -> Vec<Duration> {
    let mut now = Now {
        steady: Moment(0),
        wall: Timestamp::default(),
    };
    let process = rig::process(Tuning::default(), now);
    let request = Box::new(Request {
        world: "new".into(),
        nonce: None,
        token: Some(process.config.auth.admin_token.clone()),
        address: None,
        kind: RequestKind::Publish(Publication {
            module: reprise_builder::bundled_module("mischief").unwrap().into(),
            ceiling_us: None,
            destroy: Vec::new(),
            key: None,
            until: Until::default(),
        }),
    });
    let mut gateway = Gateway::new(GatewayId(0), process, ChaCha12Rng::from_seed([0; 32]));
    let (id, mut effects) = (RequestId(1), Vec::new());
    gateway.handle(GatewayEvent::Request { id, request }, now, &mut effects);

    let (compiled_at, mut syncs) = (now.steady + time, Vec::new());
    now.steady = compiled_at;
    gateway.poll(now, &mut effects);
    loop {
        match effects.pop() {
            Some(Effect::Run(job)) => effects.extend(job.run()),
            Some(Effect::Gateway(_, event)) => gateway.handle(event, now, &mut effects),
            Some(Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Sync(_)))) => {
                syncs.push(now.steady.since(compiled_at));
            }
            Some(Effect::Respond(..)) => return syncs,
            Some(_) => {}
            None => {
                now.steady = gateway.deadline().expect("it waits for something");
                gateway.poll(now, &mut effects);
            }
        }
    }
}
