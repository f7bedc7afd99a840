//! What a gateway tells an operator who would change a match that still waits for its template's rows.

use reprise_actor::{OutsideRequest, Publication, Until};
use reprise_directory::create_match;
use reprise_types::Revision;
use reprise_types::input::Restoration;
use reprise_types::outside::Order;

use super::*;

const UNFILLED: WorldId = WorldId(2);

/// The refusal of a request, or `None` if it is answered or goes to the log.
fn refusal(world: (&str, WorldId), kind: RequestKind) -> Option<ErrorCode> {
    let directory = directory_after(vec![
        make_template(),
        create_match(WorldId(1), "x", Identity::OWNER, 2, &[]),
    ]);
    let serving = Status {
        is_asleep: false,
        has_state: true,
        revision: Some(Revision::NEWEST),
        ..asleep()
    };
    let mut gateway = new_gateway();
    let mut turn = |event| {
        let effects = gateway(event, at(0));
        let is_use = |it: &Effect| {
            matches!(
                it,
                Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Use))
            )
        };
        assert!(
            !effects.iter().any(is_use),
            "retries would keep the match from expiring"
        );
        effects
    };
    turn(GatewayEvent::Local(
        WorldId::DIRECTORY,
        ToGateway::Listed(directory),
    ));
    turn(GatewayEvent::Local(world.1, ToGateway::Status(serving)));

    let mut effects = turn(request_to(world.0, "admin", kind));
    loop {
        match effects.pop().expect("the request comes to an end") {
            Effect::Run(job) => effects.extend(job.run()),
            Effect::Gateway(_, event) => effects.extend(turn(event)),
            Effect::Replicator(ReplicatorEvent::Local(world, ToReplicator::Sync(ticket))) => {
                let synced = ToGateway::Done(ticket, Done::Synced(StateGeneration(1)));
                effects.extend(turn(GatewayEvent::Local(world, synced)));
            }
            Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Propose(_))) => return None,
            Effect::Respond(_, answer) => return answer.err().map(|it| it.code),
            _ => {}
        }
    }
}

/// Any other world that has no module takes the same request.
#[track_caller]
fn assert_must_wait(kind: impl Fn() -> RequestKind) {
    assert_eq!(refusal(("vale", WorldId(1)), kind()), None);
    assert_eq!(
        refusal(("vale--x", UNFILLED), kind()),
        Some(ErrorCode::Unavailable)
    );
}

#[test]
fn a_publish_and_its_plan_must_wait() {
    for until in [Until::Planned, Until::Begun] {
        assert_must_wait(|| {
            RequestKind::Publish(Publication {
                module: reprise_builder::bundled_module("mischief").unwrap().into(),
                ceiling_us: None,
                destroy: Vec::new(),
                key: None,
                until,
            })
        });
    }
}

#[test]
fn a_setting_must_wait() {
    assert_must_wait(|| RequestKind::Outside {
        request: OutsideRequest::Order(Order::Setting("mode".into(), Some("hard".into()))),
        key: None,
    });
}

#[test]
fn a_step_of_a_restore_must_wait() {
    assert_must_wait(|| RequestKind::Restore {
        step: Restoration::Outside(Vec::new()),
        key: None,
    });
}
