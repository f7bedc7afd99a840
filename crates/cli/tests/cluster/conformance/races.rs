//! What a real node says only in a race, said on purpose.

use std::collections::BTreeSet;
use std::sync::Arc;

use reprise_types::input::Claim;
use reprise_types::limits::MAX_UNSETTLED_CALLS;
use reprise_types::protocol::delta::Operation::{self, Event, Put, Remove};
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{Answer, Data, ErrorCode, KeyPart, Outcome, Position, Sequence};

use super::player::Player;
use super::scripted_node::{PLAYER, SESSION, ScriptedNode};

pub(super) fn piece(tag: u32, zone: u32, worth: i64) -> Vec<u8> {
    (format!("é\0{tag}"), Some(-7_i16), tag, zone, worth).to_packed()
}

pub(super) fn key(tag: u32) -> Vec<u8> {
    let mut key = Vec::new();
    format!("é\0{tag}").pack_key(&mut key);
    Some(-7_i16).pack_key(&mut key);
    key
}

fn new_worth<'a>(key: &'a [u8], values: &'a [u8]) -> Operation<'a> {
    let mask = 1 << 4;
    Operation::Patch { key, mask, values }
}

pub(super) fn ran(position: u64, count: u64) -> Answer {
    let (position, result) = (Position(position), Ok(count.to_packed().into()));
    Answer::Ran(Outcome { position, result })
}

fn withdrawal(sequence: u64) -> ClientMessage {
    let sequence = Sequence(sequence);
    ClientMessage::Withdraw { sequence }
}

#[test]
fn unsettled_calls_are_repeated_in_order_under_their_own_numbers() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask("bump 3");
        assert_eq!([(); 3].map(|()| node.hear_call().0), [1, 2, 3]);
        node.reply(1, ran(11, 1));
        player.wait_for(1, "settled");

        assert_eq!(node.welcome(12), Claim::Resume(SESSION));
        player.ask("bump 1");
        assert_eq!([(); 3].map(|()| node.hear_call()), [(2, 1), (3, 1), (4, 1)]);
    });
}

#[test]
fn calls_beyond_the_window_wait_and_an_unanswered_query_is_repeated() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask(&format!("bump {}", MAX_UNSETTLED_CALLS + 1));
        player.tell("count");
        for _link in 0..2 {
            node.welcome(10);
            assert!((1..=MAX_UNSETTLED_CALLS).all(|call| node.hear_call() == (call, 0)));
            assert!(matches!(node.hear(), ClientMessage::Query { .. }));
        }
        node.reply(1, ran(11, 1));
        assert_eq!(node.hear_call(), (MAX_UNSETTLED_CALLS + 1, 1));
    });
}

#[test]
fn a_refusal_is_final_only_if_no_earlier_attempt_can_still_run() {
    ScriptedNode::tell(&[], |node, player| {
        let refusal = Answer::Refused(ErrorCode::Overloaded.because("busy"));
        player.ask("bump 2");
        _ = (node.hear_call(), node.hear_call());
        node.welcome(10);
        _ = (node.hear_call(), node.hear_call());

        for sequence in [1, 1, 2] {
            node.reply(sequence, refusal.clone());
            assert_eq!(node.hear(), withdrawal(sequence));
        }
        node.welcome(10);
        assert_eq!([node.hear(), node.hear()], [1, 2].map(withdrawal));
        node.reply(1, ran(11, 1));
        node.reply(
            2,
            Answer::NeverRuns(ErrorCode::Superseded.because("withdrawn")),
        );
        assert_eq!(
            player.wait_for(2, "settled"),
            ["committed 1 0", "refused overloaded"]
        );

        player.ask("bump 1");
        assert_eq!(node.hear_call(), (3, 2));
        node.reply(3, refusal);
        assert_eq!(player.wait_for(3, "settled")[2], "refused overloaded");
    });
}

#[test]
fn a_call_of_an_expired_session_is_unknown_and_is_never_sent_in_the_next() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask("bump 1");
        node.hear_call();
        assert_eq!(node.greet(), Claim::Resume(SESSION));
        player.ask("bump 1");
        node.say(&ServerMessage::Closing(
            ErrorCode::SessionExpired.because("gone"),
        ));
        assert_eq!(player.wait_for(1, "settled"), ["unknown session_expired"]);

        assert!(matches!(node.welcome(20), Claim::Open { .. }));
        assert_eq!(node.hear_call().0, 2);
    });
}

#[test]
fn the_view_of_an_expired_session_is_loaded_again_wherever_the_next_one_stands() {
    for position in [5, 50] {
        ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
            node.update(11, node.delta(&[(0, Put(&piece(1, 1, 10)))]));
            player.ask("bump 1");
            node.hear_call();
            player.comes_to_hold("1/1/10");
            // This reply waits for a view that its own world will never restore.
            node.welcome(20);
            node.hear_subscribe();
            node.hear_call();
            node.reply(1, ran(20, 1));
            node.say(&ServerMessage::Closing(
                ErrorCode::Unavailable.because("going"),
            ));
            player.wait_for(2, "disconnected");
            node.greet();
            node.say(&ServerMessage::Closing(
                ErrorCode::SessionExpired.because("gone"),
            ));
            node.await_hang_up();

            assert!(matches!(node.welcome(position), Claim::Open { .. }));
            let asked = node.hear_subscribe();
            assert_eq!(asked.resume_from, None);
            node.swap(
                &asked,
                position,
                false,
                node.delta(&[(0, Put(&piece(3, 1, 30)))]),
            );
            player.wait_for(1, "reloaded");
            assert_eq!(player.wait_for(1, "settled"), ["committed 1 0"]);

            node.update(position + 1, node.delta(&[(0, Put(&piece(5, 1, 50)))]));
            player.comes_to_hold("3/1/30 5/1/50");
        });
    }
}

#[test]
fn no_two_clients_open_one_session_even_if_their_game_seeds_its_randomness() {
    let players = Player::all().into_iter().chain(Player::all());
    let nonces = players.map(|mut player| {
        let mut node = ScriptedNode::listen();
        player.ask("seed");
        player.tell(&format!("connect {} gamut - patient", node.url()));
        format!("{:?}", node.greet())
    });
    let nonces = Vec::from_iter(nonces);
    assert_eq!(
        BTreeSet::from_iter(&nonces).len(),
        nonces.len(),
        "{nonces:?}"
    );
}

#[test]
fn a_callback_that_throws_stops_neither_the_client_nor_the_other_callbacks() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        player.ask("sulk");
        node.update(11, node.delta(&[(0, Put(&piece(1, 1, 10)))]));
        node.update(12, node.delta(&[(0, Put(&piece(3, 1, 30)))]));
        assert_eq!(player.wait_for(2, "heard"), ["1/1/10", "3/1/30"]);
    });
}

#[test]
fn a_call_that_times_out_is_unknown_if_it_was_sent_and_refused_if_it_was_not() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask("bump 1 2000");
        node.hear_call();
        node.greet();
        assert_eq!(player.wait_for(1, "settled"), ["unknown unavailable"]);

        player.ask("bump 1 1");
        assert_eq!(player.wait_for(2, "settled")[1], "refused unavailable");
    });
}

#[test]
fn a_view_is_resumed_from_its_position_and_a_reply_waits_for_it() {
    ScriptedNode::tell(&[("tally", "tally"), ("ticks", "tick")], |node, player| {
        let [first, second] = [1_u64, 2].map(|count| (PLAYER, count).to_packed());
        node.update(11, node.delta(&[(0, Put(&first)), (1, Event(&first))]));
        player.wait_for(1, "tick");
        player.ask("bump 1");
        node.hear_call();

        node.welcome(15);
        let asked = node.hear_subscribe();
        assert_eq!(
            (asked.add.len(), asked.resume_from),
            (2, Some(Position(11)))
        );
        node.hear_call();
        node.update(16, Vec::new());
        node.reply(1, ran(12, 2));

        // It is told to come back later, which gives a client that holds nothing back time to show it.
        let (request, result) = (asked.request, Err(ErrorCode::Overloaded.because("busy")));
        node.say(&ServerMessage::Subscribed { request, result });
        let asked = node.hear_subscribe();
        assert_eq!(asked.resume_from, Some(Position(11)));
        node.swap(
            &asked,
            16,
            true,
            node.delta(&[(0, Put(&second)), (1, Event(&second))]),
        );

        assert_eq!(player.wait_for(1, "settled"), ["committed 2 2"]);
        assert_eq!(player.reported("tick"), ["1", "2"]);
        assert_eq!(player.reported("reloaded"), [""; 0]);
    });
}

#[test]
fn a_client_that_ends_never_shows_a_reply_beside_rows_that_lack_its_effect() {
    ScriptedNode::tell(&[("tally", "tally")], |node, player| {
        node.update(11, node.delta(&[(0, Put(&(PLAYER, 1_u64).to_packed()))]));
        player.wait_for(1, "moved");
        player.ask("bump 1");
        node.hear_call();

        node.welcome(15);
        _ = (node.hear_subscribe(), node.hear_call());
        node.reply(1, ran(12, 2));
        node.say(&ServerMessage::Closing(
            ErrorCode::Forbidden.because("revoked"),
        ));

        assert_eq!(player.wait_for(1, "settled"), ["committed 2 0"]);
    });
}

#[test]
fn a_view_that_cannot_be_resumed_shows_only_what_differs_and_says_that_events_were_missed() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        let [same, old, gone] = [piece(1, 1, 10), piece(3, 1, 30), piece(5, 1, 50)];
        node.update(
            11,
            node.delta(&[(0, Put(&same)), (0, Put(&old)), (0, Put(&gone))]),
        );
        player.comes_to_hold("1/1/10 3/1/30 5/1/50");
        player.reports.clear();

        node.welcome(90);
        let (asked, [changed, new]) = (node.hear_subscribe(), [piece(3, 1, 31), piece(7, 1, 70)]);
        node.swap(
            &asked,
            90,
            false,
            node.delta(&[(0, Put(&same)), (0, Put(&changed)), (0, Put(&new))]),
        );

        player.wait_for(1, "reloaded");
        assert_eq!(player.reported("insert"), ["7/1/70"]);
        assert_eq!(player.reported("update"), ["3/1/30 3/1/31"]);
        assert_eq!(player.reported("delete"), ["5/1/50"]);
    });
}

#[test]
fn two_queries_that_share_a_row_may_disagree_until_the_end_of_a_delta() {
    ScriptedNode::tell(
        &[("zone:1", "piece"), ("rich:0", "piece")],
        |node, player| {
            let (row, key) = (piece(1, 1, 1), key(1));
            node.update(11, node.delta(&[(0, Put(&row)), (1, Put(&row))]));

            let [two, none] = [2_i64, 0].map(|worth| worth.to_packed());
            let (two, none) = (new_worth(&key, &two), new_worth(&key, &none));
            node.update(
                13,
                node.delta(&[(0, two), (0, none), (1, two), (1, Remove(&key))]),
            );

            player.comes_to_hold("1/1/0");
            assert_eq!(player.reported("update"), ["1/1/1 1/1/0"]);
        },
    );
}

#[test]
fn a_view_that_a_node_will_not_restore_is_emptied() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        node.update(11, node.delta(&[(0, Put(&piece(1, 1, 10)))]));
        player.comes_to_hold("1/1/10");

        Arc::make_mut(&mut node.schema)
            .tables
            .retain(|table| table.name != "piece");
        node.welcome(20);
        let asked = node.hear_subscribe();
        assert_eq!(asked.resume_from, None);
        let (request, result) = (
            asked.request,
            Err(ErrorCode::BadQuery.because("no such table")),
        );
        node.say(&ServerMessage::Subscribed { request, result });

        assert_eq!(player.wait_for(1, "lost"), ["bad_query"]);
        player.comes_to_hold("");
    });
}

#[test]
fn a_call_in_doubt_is_withdrawn_and_not_repeated_if_its_reducer_has_changed() {
    ScriptedNode::tell(&[], |node, player| {
        player.tell("place 1 2 3");
        node.hear_call();

        let place = usize::from(node.schema.reducer_id("place").unwrap().0);
        Arc::make_mut(&mut node.schema).reducers[place]
            .parameters
            .swap(0, 1);
        node.welcome(20);
        assert_eq!(node.hear(), withdrawal(1));
        node.reply(
            1,
            Answer::NeverRuns(ErrorCode::Superseded.because("withdrawn")),
        );
        assert_eq!(player.answer(), "error refused outdated_client");
    });
}

#[test]
fn a_node_that_goes_back_in_time_ends_the_client() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        node.update(9, node.delta(&[(0, Put(&piece(1, 1, 10)))]));
        assert_eq!(player.wait_for(1, "closed"), ["malformed"]);
        player.expect("pieces", "ok");
    });
}

#[test]
fn a_client_moves_to_the_node_that_invites_it_and_repeats_its_call_there() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask("bump 1");
        assert_eq!(node.hear_call(), (1, 0));

        let mut other = node.successor();
        let nodes = vec![node.url(), other.url()];
        node.say(&ServerMessage::invitation(other.url(), nodes));

        assert_eq!(other.welcome(10), Claim::Resume(SESSION));
        assert_eq!(other.hear_call(), (1, 0));
        other.reply(1, ran(11, 1));
        player.wait_for(1, "settled committed");
    });
}
