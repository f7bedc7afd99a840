//! A gateway on a full network repeats nothing that may only be queueing, and keeps its room for those who are inside.

use reprise_actor::Advance;
use reprise_types::input::Attach;
use reprise_types::protocol::{NEWEST_MINOR, ServerMessage};
use reprise_types::{Sequence, SessionId};
use reprise_world::{Notice, NoticeBody};

use super::*;

/// A gateway whose copy would serve.
pub(super) struct Desk {
    gateway: Gateway,
    process: std::sync::Arc<reprise_actor::Process>,
    connections: u64,
    /// The world that clients ask for.
    world: &'static str,
}

impl Desk {
    pub(super) fn new() -> Self {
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
            world: "vale",
        };
        let status = GatewayEvent::Local(WorldId(1), ToGateway::Status(asleep()));
        desk.turn([listed(), status], 0);
        desk
    }

    pub(super) fn turn(
        &mut self,
        events: impl IntoIterator<Item = GatewayEvent>,
        ms: i64,
    ) -> Vec<Effect> {
        let (mut effects, steady) = (Vec::new(), Moment(ms * 1000));
        let now = Now { steady, ..at(0) };
        for event in events {
            self.gateway.handle(event, now, &mut effects);
        }
        self.gateway.poll(now, &mut effects);
        effects
    }

    pub(super) fn hello(&mut self, player: Identity, claim: Claim, ms: i64) -> Vec<Effect> {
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
            world: self.world.into(),
            address: None,
            minor: NEWEST_MINOR,
        };
        let bytes = wire::encode(&hello).into();
        self.turn([opened, GatewayEvent::Frame { connection, bytes }], ms)
    }

    /// With one player, who has been welcomed.
    fn with_a_player() -> Self {
        let mut desk = Self::new();
        desk.turn([catalog_of(1)], 0);
        let effects = desk.hello(Identity::guest(1), Claim::Open { nonce: 1 }, 0);
        let body = NoticeBody::Attached {
            session: SessionId(1),
            attachment: 1,
            position: Position(1),
        };
        desk.notify(claim_among(&effects).origin, body, 0);
        desk
    }

    pub(super) fn notify(&mut self, to: Origin, body: NoticeBody, ms: i64) -> Vec<Effect> {
        let advance = Advance {
            notices: vec![Notice { to, body }],
            ..advance(ms, 0, 0)
        };
        let news = ToGateway::Advanced(advance.into());
        self.turn([GatewayEvent::Local(WorldId(1), news)], ms)
    }

    pub(super) fn hear(&mut self, status: Status, ms: i64) -> Vec<Effect> {
        let news = ToGateway::Status(status);
        self.turn([GatewayEvent::Local(WorldId(1), news)], ms)
    }
}

/// Changes that come at `ms`, having queued and run for so long.
fn advance(ms: i64, queued_ms: i64, ran_ms: u32) -> Advance {
    Advance {
        at: Default::default(),
        waiting_since: Moment((ms - queued_ms - i64::from(ran_ms)) * 1000),
        ran_for: Duration::from_millis(ran_ms.into()),
        changes: Default::default(),
        notices: Vec::new(),
    }
}

pub(super) fn told(effects: &[Effect]) -> Vec<ServerMessage> {
    let mut messages = Vec::new();
    for effect in effects {
        if let Effect::SendClient(_, frame) = effect {
            let frame = frame.joined();
            let mut rest = &frame[..];
            while !rest.is_empty() {
                messages.push(wire::take(&mut rest).unwrap());
            }
        }
    }
    messages
}

fn orders(effects: &[Effect]) -> impl Iterator<Item = &ToReplicator> {
    effects.iter().filter_map(|effect| match effect {
        Effect::Replicator(ReplicatorEvent::Local(WorldId(1), order)) => Some(order),
        _ => None,
    })
}

pub(super) fn claim_among(effects: &[Effect]) -> Attach {
    let claim = orders(effects).find_map(|order| match order {
        ToReplicator::Propose(inputs) => match inputs[0].input()?.as_ref() {
            Input::Attach(attach) => Some((**attach).clone()),
            _ => None,
        },
        _ => None,
    });
    claim.expect("the claim is proposed")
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
    let told = told(&refused).pop();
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

#[test]
fn a_full_node_lets_a_matchs_players_in() {
    let mut desk = Desk::new();
    let make = reprise_directory::create_match(WorldId(1), "x", Identity::OWNER, 2, &[]);
    let listed = ToGateway::Listed(directory_after(vec![make_template(), make]));
    let news = [
        GatewayEvent::Local(WorldId::DIRECTORY, listed),
        GatewayEvent::Local(WorldId(2), ToGateway::Status(asleep())),
    ];
    desk.turn(news, 0);
    desk.world = "vale--x";
    let process = desk.process.clone();
    let mut order_after_hello = || {
        let effects = desk.hello(Identity::guest(1), Claim::Open { nonce: 1 }, 0);
        effects.into_iter().find_map(|effect| match effect {
            Effect::Replicator(ReplicatorEvent::Local(WorldId(2), order)) => Some(order),
            _ => None,
        })
    };

    (process.entrance).on_overrun(&process.config.tuning, Moment(0));
    assert!(matches!(
        order_after_hello(),
        Some(ToReplicator::Propose(_))
    ));
}

#[test]
fn a_hold_that_has_turned_into_a_notice_lasts_until_the_copy_serves() {
    let mut desk = Desk::with_a_player();
    let unfit = |reason: &str| Status {
        refusal: Some(ErrorCode::Unavailable.because(reason)),
        ..asleep()
    };
    let cut_off = Status {
        holds_players: true,
        ..unfit("it cannot reach its peers")
    };
    assert_eq!(told(&desk.hear(cut_off, 10)), [ServerMessage::CutOff(true)]);
    let sequence = Sequence(1);
    let call = GatewayEvent::Frame {
        connection: ConnectionId(1),
        bytes: wire::encode(&ClientMessage::Withdraw { sequence }).into(),
    };
    assert!(!proposes(&desk.turn([call], 20)));

    let behind = Status {
        notice: Duration::from_secs(4),
        grace: Duration::from_millis(500),
        ..unfit("it is catching up")
    };
    let is_early = proposes(&desk.hear(behind, 30));
    let back = desk.hear(asleep(), 40);

    assert_eq!(told(&back), [ServerMessage::CutOff(false)]);
    assert!(!is_early, "it has yet to hear whether its world was closed");
    assert!(proposes(&back));
}

fn without_a_primary() -> Status {
    Status {
        role: Role::Replica,
        primary: None,
        refusal: Some(ErrorCode::Unavailable.because("it knows of no primary")),
        hellos: HelloPolicy::Hold,
        ..asleep()
    }
}

fn closings(effects: &[Effect]) -> usize {
    let is_closing = |it: &&Effect| matches!(it, Effect::CloseClient(_));
    effects.iter().filter(is_closing).count()
}

const RESUME: Claim = Claim::Resume(SessionId(1));

#[test]
fn a_returning_players_hello_waits_until_the_copy_has_a_primary_and_has_caught_up() {
    let mut desk = Desk::new();
    desk.hear(without_a_primary(), 0);
    let held = desk.hello(Identity::guest(1), RESUME, 0);
    assert_eq!(told(&held).pop(), Some(ServerMessage::CutOff(true)));
    assert!(!proposes(&held) && closings(&held) == 0);

    let behind = Status {
        refusal: Some(ErrorCode::Unavailable.because("it is catching up")),
        notice: Duration::from_secs(4),
        ..asleep()
    };
    let waiting = desk.hear(behind, 9000);
    assert!(!proposes(&waiting) && closings(&waiting) == 0);
    assert_eq!(closings(&desk.hello(Identity::guest(2), RESUME, 9000)), 1);

    let back = desk.hear(asleep(), 9900);
    assert_eq!(told(&back), [ServerMessage::CutOff(false)]);
    assert!(proposes(&back));
    assert_eq!(closings(&desk.turn([], 14_000)), 0, "a welcome takes time");
    assert_eq!(closings(&desk.turn([], 15_000)), 1);
}

#[test]
fn no_newcomers_hello_is_held_and_of_the_rest_only_so_many_for_ten_seconds() {
    let mut desk = Desk::new();
    desk.hear(without_a_primary(), 0);
    let hello = |desk: &mut Desk, claim, ms| closings(&desk.hello(Identity::guest(1), claim, ms));
    assert_eq!(hello(&mut desk, Claim::Open { nonce: 1 }, 0), 1);
    let refused: usize = (0..4100).map(|_| hello(&mut desk, RESUME, 0)).sum();
    assert_eq!(refused, 4);

    let expired = desk.turn([], 10_000);
    assert_eq!(closings(&expired), 4096);
    let reason = without_a_primary().refusal.map(ServerMessage::Closing);
    assert_eq!(told(&expired).pop(), reason);
    assert_eq!(hello(&mut desk, RESUME, 10_000), 0);
}

#[test]
fn a_held_hello_is_refused_if_its_node_is_leaving_or_its_world_is_closed_meanwhile() {
    let holding = || {
        let mut desk = Desk::new();
        desk.hear(without_a_primary(), 0);
        desk.hello(Identity::guest(1), RESUME, 0);
        desk.hello(Identity::guest(2), RESUME, 0);
        desk
    };
    let leaving = Status {
        hellos: HelloPolicy::Refuse,
        ..without_a_primary()
    };
    assert_eq!(closings(&holding().hear(leaving, 10)), 2);

    let mut desk = holding();
    let close = reprise_directory::set_access(WorldId(1), Some(Vec::new()));
    let listed = ToGateway::Listed(directory_after(vec![close]));
    desk.turn([GatewayEvent::Local(WorldId::DIRECTORY, listed)], 10);
    let back = desk.hear(asleep(), 20);
    assert!(!proposes(&back) && closings(&back) == 2);
}

/// The client has gone to another node, and this one has yet to see its socket close.
#[test]
fn a_held_hello_that_a_newer_connection_has_overtaken_takes_nothing_from_that() {
    let mut desk = Desk::new();
    desk.hear(without_a_primary(), 0);
    desk.hello(Identity::guest(1), RESUME, 0);
    let attach = claim_among(&desk.hear(asleep(), 9000));
    assert_eq!(attach.attachment, 1, "the world refuses it by this number");

    let body = NoticeBody::Rejected(ErrorCode::Superseded.because("it has moved"));
    let effects = desk.notify(attach.origin, body, 9000);
    assert!(closings(&effects) == 1 && !proposes(&effects));
}

/// A client that took it for one that serves would give up its place at another node.
#[test]
fn a_node_that_is_starting_says_that_it_refuses_until_its_copy_serves() {
    let mut turn = new_gateway();
    let mut is_refusing_after = |event| match told(&turn(event, at(0))).pop() {
        Some(ServerMessage::Standing(standing)) => Some(standing.is_refusing),
        _ => None,
    };
    let opened = GatewayEvent::Opened {
        connection: ConnectionId(1),
        world: "vale".into(),
        address: None,
        minor: NEWEST_MINOR,
    };
    let serves = |world| GatewayEvent::Local(world, ToGateway::Status(asleep()));

    assert_eq!(is_refusing_after(opened), Some(true));
    assert_eq!(is_refusing_after(listed()), None);
    assert_eq!(is_refusing_after(serves(WorldId::DIRECTORY)), None);
    assert_eq!(is_refusing_after(serves(WorldId(1))), Some(false));
}

#[test]
fn long_ticks_shut_no_one_out_unless_they_queue() {
    let admits = |queued_ms, ran_ms| {
        let mut desk = Desk::new();
        for (ms, world) in (100..3000).step_by(50).zip((2..10).cycle()) {
            let news = ToGateway::Advanced(advance(ms, queued_ms, ran_ms).into());
            desk.turn([GatewayEvent::Local(WorldId(world), news)], ms);
        }
        proposes(&desk.hello(Identity::guest(1), Claim::Open { nonce: 1 }, 3000))
    };

    assert!(admits(1, 30));
    assert!(!admits(30, 1));
}
