//! A gateway on a full network repeats nothing that may only be queueing, and keeps its room for those who are inside.

use reprise_types::SessionId;
use reprise_types::protocol::ServerMessage;

use super::*;

/// A gateway whose copy would serve.
struct Desk {
    gateway: Gateway,
    process: std::sync::Arc<reprise_actor::Process>,
    connections: u64,
}

impl Desk {
    fn new() -> Self {
        let tuning = Tuning {
            least_full_players: 0,
            ..Tuning::default()
        };
        let process = rig::process(tuning, at(0));
        let random = ChaCha12Rng::from_seed([0; 32]);
        let mut desk = Self {
            gateway: Gateway::new(GatewayId(0), process.clone(), random),
            process,
            connections: 0,
        };
        let status = GatewayEvent::Local(WorldId(1), ToGateway::Status(asleep()));
        desk.turn([listed(), status], 0);
        desk
    }

    fn turn(&mut self, events: impl IntoIterator<Item = GatewayEvent>, ms: i64) -> Vec<Effect> {
        let (mut effects, steady) = (Vec::new(), Moment(ms * 1000));
        let now = Now { steady, ..at(0) };
        for event in events {
            self.gateway.handle(event, now, &mut effects);
        }
        self.gateway.poll(now, &mut effects);
        effects
    }

    fn hello(&mut self, player: Identity, claim: Claim, ms: i64) -> Vec<Effect> {
        self.connections += 1;
        let connection = ConnectionId(self.connections);
        let hello = ClientMessage::Hello {
            version: VERSION,
            token: Some(match player.is_owner() {
                true => "admin".to_owned(),
                false => self.process.config.auth.token_of(player).unwrap(),
            }),
            claim,
            attachment: 1,
        };
        let opened = GatewayEvent::Opened {
            connection,
            world: "vale".into(),
            address: None,
            minor: MINOR,
        };
        let bytes = wire::encode(&hello).into();
        self.turn([opened, GatewayEvent::Frame { connection, bytes }], ms)
    }
}

fn orders(effects: &[Effect]) -> impl Iterator<Item = &ToReplicator> {
    effects.iter().filter_map(|effect| match effect {
        Effect::Replicator(ReplicatorEvent::Local(WorldId(1), order)) => Some(order),
        _ => None,
    })
}

fn proposes(effects: &[Effect]) -> bool {
    orders(effects).any(|it| matches!(it, ToReplicator::Propose(_)))
}

#[test]
fn an_input_is_repeated_only_once_its_trace_has_come_back() {
    let mut desk = Desk::new();
    assert!(proposes(&desk.hello(
        Identity::guest(1),
        Claim::Open { nonce: 1 },
        0
    )));

    let waiting = Vec::from_iter((1..30).flat_map(|it| desk.turn([], it * 100)));
    assert!(!proposes(&waiting));
    let asked_at = orders(&waiting).find_map(|order| match order {
        ToReplicator::Trace(_, at) => Some(*at),
        _ => None,
    });

    let traced = GatewayEvent::Local(WorldId(1), ToGateway::Traced(asked_at.unwrap()));
    assert!(proposes(&desk.turn([traced], 3200)));
    assert!(!proposes(&desk.turn([], 4000)));
}

#[test]
fn a_full_node_tells_newcomers_when_to_come_back_and_admits_the_rest() {
    let (mut desk, new) = (Desk::new(), || Claim::Open { nonce: 1 });
    (desk.process.entrance).on_full(&desk.process.config.tuning, Moment(0));

    let refused = desk.hello(Identity::guest(1), new(), 0);
    let told = refused.iter().find_map(|effect| match effect {
        Effect::SendClient(_, frame) => wire::decode(&frame.joined()).ok(),
        _ => None,
    });
    let Some(ServerMessage::Closing(error)) = told.filter(|_| !proposes(&refused)) else {
        panic!("the newcomer was let in");
    };
    assert_eq!(error.code, ErrorCode::Overloaded);

    let resumed = Claim::Resume(SessionId(1));
    assert!(proposes(&desk.hello(Identity::guest(2), resumed, 0)));
    assert!(proposes(&desk.hello(Identity::OWNER, new(), 0)));
    let later = error.retry_after_ms.unwrap().into();
    assert!(proposes(&desk.hello(Identity::guest(1), new(), later)));
}
