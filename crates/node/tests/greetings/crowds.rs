//! A crowd that leaves a node which is cut off, and comes to another.

use reprise_actor::{ToViews, ViewEvent};
use reprise_types::protocol::{ServerMessage, Subscribe};
use reprise_types::{Sequence, SessionId};
use reprise_world::NoticeBody;

use super::full_nodes::{Desk, claim_among, told};
use super::*;

/// The players' connections count from 1.
fn crowd_of(players: u64) -> Desk {
    let mut desk = Desk::new();
    desk.turn([catalog_of(1)], 0);
    for number in 1..=players {
        let session = SessionId(number);
        let effects = desk.hello(Identity::guest(number.into()), Claim::Resume(session), 0);
        let body = NoticeBody::Attached {
            session,
            attachment: 1,
            position: Position(1),
        };
        desk.notify(claim_among(&effects).origin, body, 0);
    }
    desk
}

fn from(connection: u64, message: &ClientMessage) -> [GatewayEvent; 1] {
    let (connection, bytes) = (ConnectionId(connection), wire::encode(message).into());
    [GatewayEvent::Frame { connection, bytes }]
}

fn call(connection: u64, sequence: u64) -> [GatewayEvent; 1] {
    let sequence = Sequence(sequence);
    from(connection, &ClientMessage::Withdraw { sequence })
}

fn cut_off() -> Status {
    Status {
        refusal: Some(ErrorCode::Unavailable.because("it cannot reach its peers")),
        holds_players: true,
        ..asleep()
    }
}

fn told_of_the_cut(effects: &[Effect]) -> Vec<u64> {
    let is_news = |it: &&Effect| told(std::slice::from_ref(it)) == [ServerMessage::CutOff(true)];
    let connection = |effect: &Effect| match effect {
        Effect::SendClient(connection, _) => connection.0,
        _ => unreachable!("it has a message"),
    };
    effects.iter().filter(is_news).map(connection).collect()
}

#[test]
fn a_crowd_is_told_of_a_cut_in_steps_and_whoever_has_waited_longest_goes_first() {
    let mut desk = crowd_of(600);
    for (ms, connection) in (1..).zip((571..=600).rev()) {
        desk.turn(call(connection, 1), ms);
    }
    let mut order = told_of_the_cut(&desk.hear(cut_off(), 100));
    assert_eq!(order.len(), 20);
    assert!(order.iter().all(|&it| it > 580));

    desk.turn(call(500, 1), 105);
    order.extend(told_of_the_cut(&desk.turn([], 110)));
    assert!((571..=580).chain([500]).all(|it| order.contains(&it)));

    (120..400).for_each(|ms| order.extend(told_of_the_cut(&desk.turn([], ms))));
    order.sort_unstable();
    assert!(order.into_iter().eq(1..=600));
}

#[test]
fn a_few_are_told_at_once_and_no_one_is_once_the_cut_is_over() {
    assert_eq!(told_of_the_cut(&crowd_of(16).hear(cut_off(), 10)).len(), 16);

    let mut desk = crowd_of(100);
    desk.hear(cut_off(), 10);
    desk.hear(asleep(), 15);
    assert!((16..400).all(|ms| told_of_the_cut(&desk.turn([], ms)).is_empty()));
}

#[test]
fn only_the_first_call_behind_a_resume_hurries_it() {
    let hurries = |resume_from| {
        let mut desk = crowd_of(1);
        let subscribe = ClientMessage::Subscribe(Subscribe {
            request: RequestId(0),
            add: Vec::new(),
            remove: Vec::new(),
            resume_from,
        });
        desk.turn(from(1, &subscribe), 1);
        let is_hurry =
            |it: &Effect| matches!(it, Effect::Views(_, _, ViewEvent::Local(ToViews::Hurry(_))));
        [1, 2].map(|sequence| desk.turn(call(1, sequence), 2).iter().any(is_hurry))
    };

    assert_eq!(hurries(Some(Position(1))), [true, false]);
    assert_eq!(hurries(None), [false, false]);
}
