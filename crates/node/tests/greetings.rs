//! What a gateway does with a hello or a read for a copy that has started asleep. On real nodes that lasts only milliseconds.

#[path = "greetings/crowds.rs"]
mod crowds;
#[path = "greetings/full_nodes.rs"]
mod full_nodes;
#[path = "greetings/overdue_matches.rs"]
mod overdue_matches;
mod rig;
#[path = "greetings/sleepers_metrics.rs"]
mod sleepers_metrics;
#[path = "greetings/unfilled_matches.rs"]
mod unfilled_matches;

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use reprise_actor::{
    Actor, CatalogVersion, ConnectionId, DirectorySnapshot, Done, Effect, ExecutorEvent,
    GatewayEvent, GatewayId, HelloPolicy, Now, RecoveryRequest, ReplicatorEvent, Request,
    RequestKind, Role, StateGeneration, Status, Ticket, ToExecutor, ToGateway, ToReplicator,
    Tuning, UnauditedDirectory,
};
use reprise_directory::{Duty, Newcomer, Template, calls, set_template};
use reprise_node::Gateway;
use reprise_query::Catalog;
use reprise_sandbox::{Compilation, Runtime};
use reprise_types::input::{Action, Batch, Claim, Input, Invocation, Keyed, Origin};
use reprise_types::protocol::{ClientMessage, Freshness, MINOR, VERSION};
use reprise_types::{
    BootId, Epoch, ErrorCode, Identity, Moment, NodeId, Position, RequestId, Timestamp, WorldId,
    wire,
};
use reprise_world::{Output, World};

#[test]
fn a_signed_in_players_claim_waits_for_the_module_and_a_guests_does_not() {
    assert_eq!(orders_after_hello(Identity::account(1)), ["sync"]);
    assert_eq!(orders_after_hello(Identity::guest(1)), ["propose"]);
}

fn at(seconds: i64) -> Now {
    Now {
        steady: Moment(seconds * 1_000_000),
        wall: Timestamp::default(),
    }
}

/// Gives a new gateway one event at a time, and returns what it does.
fn new_gateway() -> impl FnMut(GatewayEvent, Now) -> Vec<Effect> {
    let process = rig::process(Tuning::default(), at(0));
    let mut gateway = Gateway::new(GatewayId(0), process, ChaCha12Rng::from_seed([0; 32]));
    move |event, now| {
        let mut effects = Vec::new();
        gateway.handle(event, now, &mut effects);
        gateway.poll(now, &mut effects);
        effects
    }
}

fn listed() -> GatewayEvent {
    GatewayEvent::Local(WorldId::DIRECTORY, ToGateway::Listed(directory()))
}

fn is_answered(effects: Vec<Effect>) -> bool {
    effects.iter().any(|it| matches!(it, Effect::Respond(..)))
}

#[test]
fn a_local_read_waits_for_a_copy_that_it_wakes_although_the_world_waits() {
    let mut turn = new_gateway();
    let waiting = Status {
        refusal: Some(ErrorCode::Unavailable.because("the world waits")),
        is_cut_off: true,
        serves_local_reads: true,
        ..asleep()
    };
    turn(listed(), at(0));
    turn(
        GatewayEvent::Local(WorldId(1), ToGateway::Status(waiting)),
        at(0),
    );

    assert!(is_answered(turn(query(Freshness::Latest), at(0))));
    assert!(!is_answered(turn(query(Freshness::Local), at(0))));
}

#[test]
fn a_node_that_has_yet_to_list_a_world_does_not_deny_it_to_a_fence() {
    let mut turn = new_gateway();
    let fence = || request(RequestKind::Recover(RecoveryRequest::Fence(true)));
    assert!(!is_answered(turn(fence(), at(0))));

    // One that lists it does not wait for the directory.
    turn(listed(), at(0));
    assert!(turn(fence(), at(0)).iter().any(|it| matches!(
        it,
        Effect::Replicator(ReplicatorEvent::Local(_, ToReplicator::Loss(..)))
    )));
}

#[test]
fn a_local_read_that_has_stopped_waiting_for_its_sync_ignores_the_answer() {
    let mut turn = new_gateway();
    let news = |news| GatewayEvent::Local(WorldId(1), news);
    turn(listed(), at(0));
    turn(news(ToGateway::Status(asleep())), at(0));
    let sync = sync_among(turn(query(Freshness::Local), at(0)));

    let catalog = Catalog::new(directory().tables().schema().clone()).unwrap();
    turn(
        news(ToGateway::Catalog(Default::default(), catalog.into())),
        at(0),
    );
    let awake = Status {
        is_asleep: false,
        has_state: true,
        serves_local_reads: true,
        ..asleep()
    };
    let effects = turn(news(ToGateway::Status(awake)), at(1));
    assert!(effects.iter().any(|it| matches!(it, Effect::Executor(..))));

    let late = ToGateway::Done(sync.unwrap(), Done::Synced(StateGeneration(1)));
    assert!(turn(news(late), at(1)).is_empty());
}

/// Returns what takes a turn of a gateway whose copy of the world has its first state.
fn serving() -> impl FnMut(GatewayEvent) -> Vec<Effect> {
    let mut gateway = new_gateway();
    let mut turn = move |event| gateway(event, at(0));
    turn(listed());
    turn(catalog_of(1));
    let status = Status {
        is_asleep: false,
        has_state: true,
        ..asleep()
    };
    turn(GatewayEvent::Local(WorldId(1), ToGateway::Status(status)));
    turn
}

fn catalog_of(state: u32) -> GatewayEvent {
    let catalog = Catalog::new(directory().tables().schema().clone()).unwrap();
    let version = CatalogVersion {
        generation: StateGeneration(state),
        ..Default::default()
    };
    GatewayEvent::Local(WorldId(1), ToGateway::Catalog(version, catalog.into()))
}

fn done(ticket: Ticket, done: Done) -> GatewayEvent {
    GatewayEvent::Local(WorldId(1), ToGateway::Done(ticket, done))
}

fn synced(ticket: Ticket, state: u32) -> GatewayEvent {
    done(ticket, Done::Synced(StateGeneration(state)))
}

#[test]
fn a_read_syncs_again_if_the_state_that_synced_has_been_replaced() {
    let mut turn = serving();
    let is_asked = |effects: Vec<_>| effects.iter().any(|it| matches!(it, Effect::Executor(..)));
    let sync = sync_among(turn(query(Freshness::Latest))).unwrap();
    assert!(is_asked(turn(synced(sync, 1))));

    turn(catalog_of(2));
    let effects = turn(done(sync, Done::Outdated));
    let sync = sync_among(effects).expect("the new state may be behind");
    assert!(is_asked(turn(synced(sync, 2))));
}

#[test]
fn so_does_one_that_is_no_query_although_the_new_state_has_no_module_yet() {
    let state_asked = |effects: Vec<_>| {
        effects.into_iter().find_map(|it| match it {
            Effect::Executor(_, ExecutorEvent::Local(ToExecutor::AfterSync(state, ..))) => {
                Some(state.0)
            }
            _ => None,
        })
    };
    let after = Position(0);
    for kind in [
        RequestKind::Logs { after },
        RequestKind::FailedTimers { table: None, after },
    ] {
        let mut turn = serving();
        let sync = sync_among(turn(request(kind))).unwrap();
        assert_eq!(state_asked(turn(synced(sync, 1))), Some(1));

        let sync = sync_among(turn(done(sync, Done::Outdated))).unwrap();
        assert_eq!(state_asked(turn(synced(sync, 2))), Some(2));
    }
}

#[test]
fn a_write_goes_by_the_revision_of_a_catalog_that_has_come_before_the_status() {
    let is_refused_at = |revision| {
        let mut turn = serving();
        let catalog = Catalog::new(directory().tables().schema().clone()).unwrap();
        let news = ToGateway::Catalog(
            CatalogVersion {
                generation: StateGeneration(1),
                publishes: 1,
            },
            catalog.made_at(revision).into(),
        );
        turn(GatewayEvent::Local(WorldId(1), news));
        let effects = turn(request(RequestKind::Write {
            sql: "DELETE FROM world WHERE id = 9".into(),
            arguments: Vec::new(),
            key: None,
        }));
        effects.iter().any(
            |it| matches!(it, Effect::Respond(_, Err(it)) if it.message.contains("needs revision")),
        )
    };

    assert!(is_refused_at(reprise_types::Revision::FIRST));
    assert!(!is_refused_at(reprise_types::Revision::NEWEST));
}

fn query(freshness: Freshness) -> GatewayEvent {
    request(RequestKind::Sql {
        sql: "SELECT * FROM world".into(),
        arguments: Vec::new(),
        freshness,
    })
}

fn request(kind: RequestKind) -> GatewayEvent {
    request_to("vale", "admin", kind)
}

fn request_to(world: &str, token: &str, kind: RequestKind) -> GatewayEvent {
    let request = Box::new(Request {
        world: world.into(),
        nonce: None,
        token: Some(token.into()),
        address: None,
        kind,
    });
    let id = RequestId(1);
    GatewayEvent::Request { id, request }
}

fn sync_among(effects: Vec<Effect>) -> Option<Ticket> {
    effects.into_iter().find_map(|it| match it {
        Effect::Replicator(ReplicatorEvent::Local(WorldId(1), ToReplicator::Sync(it))) => Some(it),
        _ => None,
    })
}

/// What the gateway first asks of the world's replicator.
fn orders_after_hello(player: Identity) -> Vec<&'static str> {
    let now = Now {
        steady: Moment(0),
        wall: Timestamp::default(),
    };
    let (process, connection) = (rig::process(Tuning::default(), now), ConnectionId(1));
    let hello = ClientMessage::Hello {
        version: VERSION,
        token: Some(process.config.auth.token_of(player).unwrap()),
        claim: Claim::Open { nonce: 1 },
        attachment: 1,
    };
    let mut gateway = Gateway::new(GatewayId(0), process, ChaCha12Rng::from_seed([0; 32]));
    let mut effects = Vec::new();
    for event in [
        GatewayEvent::Local(WorldId::DIRECTORY, ToGateway::Listed(directory())),
        GatewayEvent::Local(WorldId(1), ToGateway::Status(asleep())),
        GatewayEvent::Opened {
            connection,
            world: "vale".into(),
            address: None,
            minor: MINOR,
        },
        GatewayEvent::Frame {
            connection,
            bytes: wire::encode(&hello).into(),
        },
    ] {
        gateway.handle(event, now, &mut effects);
        gateway.poll(now, &mut effects);
    }
    let order = |effect| match effect {
        Effect::Replicator(ReplicatorEvent::Local(WorldId(1), order)) => match order {
            ToReplicator::Sync(_) => Some("sync"),
            ToReplicator::Propose(_) => Some("propose"),
            _ => None,
        },
        _ => None,
    };
    effects.into_iter().filter_map(order).collect()
}

/// It lists one node, and one world.
fn directory() -> DirectorySnapshot {
    directory_after(Vec::new())
}

/// Lets that world have one match.
fn make_template() -> Invocation {
    let terms = Template {
        world: WorldId(1),
        max_matches: 1,
        per_player: 0,
        admits_guests: false,
        expire_after_s: 1,
    };
    set_template(WorldId(1), Some(terms))
}

fn directory_after(more: Vec<Invocation>) -> DirectorySnapshot {
    let founder = Newcomer {
        name: "a".into(),
        url: "http://a".into(),
        peer: "a:1".into(),
        duty: Duty::Votes,
    };
    let calls = [
        calls::found(vec![(founder, Default::default())]),
        calls::create_world("vale", 1, Identity::OWNER),
    ];
    let inputs = (0..).zip(calls.into_iter().chain(more)).map(|(key, call)| {
        Input::Keyed(Box::new(Keyed {
            origin: Origin {
                node: NodeId(1),
                boot: BootId(1),
                ticket: 0,
            },
            caller: Identity::OWNER,
            key,
            action: Action::Invoke(call),
        }))
    });
    let batch = Batch::new(Timestamp::default(), [0; 16], inputs.collect());
    let mut world = World::directory(Runtime::new(Compilation::Serial).unwrap());
    world.apply(&batch, &mut Output::default()).unwrap();
    UnauditedDirectory::of(&world).audit().unwrap()
}

fn asleep() -> Status {
    Status {
        role: Role::Primary,
        votes: true,
        epoch: Epoch(1),
        primary: Some(NodeId(1)),
        refusal: None,
        notice: Duration::ZERO,
        grace: Duration::ZERO,
        holds_players: false,
        hellos: HelloPolicy::KeepHeld,
        is_cut_off: false,
        serves_local_reads: false,
        is_closed_elsewhere: false,
        is_being_rebuilt: false,
        is_asleep: true,
        has_state: false,
        revision: None,
        is_out_of_room: false,
        stop: None,
        is_outrun: false,
        archive: None,
    }
}
