//! What a game waits for while its client is between nodes, and for how long.

use std::thread;
use std::time::Duration;

use reprise_types::protocol::delta::Operation::Put;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe};
use reprise_types::{Data, ErrorCode};

use super::player::Player;
use super::races::{piece, ran};
use super::scripted_node::{PLAYER, ScriptedNode};
use crate::rig::{find, wait_until};

/// Answers as a node without room does.
fn refuse(node: &mut ScriptedNode, asked: &Subscribe) {
    let (request, result) = (asked.request, Err(ErrorCode::Overloaded.because("full")));
    node.say(&ServerMessage::Subscribed { request, result });
}

/// Refuses each restoration, until it hears anything else.
fn refuse_while(
    node: &mut ScriptedNode,
    is_refused: impl Fn(&Subscribe) -> bool,
) -> Option<ClientMessage> {
    for _ in 0..1000 {
        match node.try_hear()? {
            ClientMessage::Subscribe(asked) if is_refused(&asked) => refuse(node, &asked),
            other => return Some(other),
        }
    }
    panic!("the client asks for the same view for ever");
}

#[test]
fn a_game_hears_of_its_calls_in_their_order_however_they_are_answered() {
    ScriptedNode::tell(&[], |node, player| {
        (0..3).for_each(|_| _ = player.ask("bump 1"));
        _ = [(); 3].map(|()| node.hear_call());
        node.welcome(10);
        _ = [(); 3].map(|()| node.hear_call());

        for call in [2, 3, 1] {
            node.reply(call, ran(10 + call, call));
        }

        let in_order = ["committed 1 0", "committed 2 0", "committed 3 0"];
        assert_eq!(player.wait_for(3, "settled"), in_order);
    });
}

#[test]
fn a_call_that_times_out_holds_up_no_later_one() {
    ScriptedNode::tell(&[], |node, player| {
        player.ask("bump 1 2000");
        node.hear_call();
        player.ask("bump 1");
        node.hear_call();
        node.reply(2, ran(12, 2));

        let mut verdicts = player.wait_for(2, "settled");
        verdicts.sort();
        assert_eq!(verdicts, ["committed 2 0", "unknown unavailable"]);
    });
}

#[test]
fn a_time_out_holds_while_a_reply_waits_for_the_view() {
    ScriptedNode::tell(&[("tally", "tally")], |node, player| {
        player.ask("bump 1 2000");
        node.hear_call();
        node.welcome(15);
        node.hear_subscribe();
        node.reply(1, ran(12, 1));

        assert_eq!(player.wait_for(1, "settled"), ["unknown unavailable"]);
    });
}

#[test]
fn a_view_that_no_node_has_room_for_can_be_changed() {
    let view = [("zone:1", "piece"), ("rich:0", "piece")];
    ScriptedNode::tell(&view, |node, player| {
        let [stays, goes] = [piece(1, 1, 0), piece(3, 2, 30)];
        node.update(11, node.delta(&[(0, Put(&stays)), (1, Put(&goes))]));
        player.comes_to_hold("1/1/0 3/2/30");
        node.welcome(20);
        player.wait_for(1, "connected");

        player.tell("view zone:1");
        let Some(ClientMessage::Subscribe(asked)) = refuse_while(node, |it| it.add.len() == 2)
        else {
            panic!("it did not ask for less");
        };
        node.swap(&asked, 20, false, node.delta(&[(0, Put(&stays))]));

        assert_eq!(player.answer(), "ok");
        player.comes_to_hold("1/1/0");
        assert_eq!(player.reported("delete"), ["3/2/30"]);
    });
}

/// Refuses the view until the game has had a report that begins so. Each call runs, and adds one to the tally.
fn refuse_until_told(node: &mut ScriptedNode, player: &mut Player, report: &str) {
    wait_until("the game to be told", || {
        match node.hear() {
            ClientMessage::Subscribe(asked) => refuse(node, &asked),
            ClientMessage::Call { sequence, .. } => {
                node.reply(sequence.0, ran(15 + sequence.0, 1 + sequence.0));
            }
            _ => {}
        }
        player.ask("pieces");
        !player.reported(report).is_empty()
    });
}

/// The tally is 1, and a call makes it 2 on a node that has no room for the view.
fn hold_a_reply_until_the_view_is_emptied(node: &mut ScriptedNode, player: &mut Player) {
    node.update(11, node.delta(&[(0, Put(&(PLAYER, 1_u64).to_packed()))]));
    player.wait_for(1, "moved");
    player.ask("bump 1");
    node.hear_call();
    node.welcome(15);

    refuse_until_told(node, player, "lost");
    assert_eq!(player.reported("lost"), ["overloaded"]);
}

fn load_tally(node: &mut ScriptedNode, asked: &Subscribe, tally: u64) {
    assert_eq!(asked.resume_from, None);
    let row = (PLAYER, tally).to_packed();
    node.swap(asked, 20, false, node.delta(&[(0, Put(&row))]));
}

#[test]
fn a_reply_waits_until_a_node_has_room_for_the_view_or_its_time_is_up() {
    ScriptedNode::tell_at_once(&[("tally", "tally")], |node, player| {
        hold_a_reply_until_the_view_is_emptied(node, player);

        player.ask("bump 1 2000");
        refuse_until_told(node, player, "settled");
        assert_eq!(player.reported("settled"), ["unknown unavailable"]);

        let asked = find("the view to be asked for", || match node.hear() {
            ClientMessage::Subscribe(asked) => Some(asked),
            _ => None,
        });
        load_tally(node, &asked, 3);
        assert_eq!(player.wait_for(2, "settled")[1], "committed 2 3");
        assert_eq!(player.reported("lost").len(), 1);
    });
}

#[test]
fn a_game_that_is_told_of_no_room_may_watch_less_to_get_its_reply() {
    let view = [("tally", "tally"), ("zone:1", "piece")];
    ScriptedNode::tell_at_once(&view, |node, player| {
        hold_a_reply_until_the_view_is_emptied(node, player);

        player.tell("view tally");
        let Some(ClientMessage::Subscribe(asked)) = refuse_while(node, |it| it.add.len() == 2)
        else {
            panic!("it did not ask for less");
        };
        load_tally(node, &asked, 2);

        assert_eq!(player.answer(), "ok");
        assert_eq!(player.wait_for(1, "settled"), ["committed 2 2"]);
    });
}

#[test]
fn a_view_that_one_node_has_no_room_for_is_resumed_on_another() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, _| {
        node.welcome(20);
        let mut other = node.successor();
        node.say(&ServerMessage::Nodes(vec![node.url(), other.url()]));

        assert_eq!(refuse_while(node, |_| true), None);

        other.welcome(20);
        assert!(other.hear_subscribe().resume_from.is_some());
    });
}

#[test]
fn a_token_is_given_up_only_when_a_second_node_turns_it_down() {
    let expired = ServerMessage::Closing(ErrorCode::Unauthenticated.because("it has expired"));
    let deny = |node: &mut ScriptedNode| {
        let is_greeted = node.is_greeted();
        if is_greeted {
            node.say(&expired);
        }
        is_greeted
    };
    ScriptedNode::tell(&[], |ahead, player| {
        let mut other = ahead.successor();
        ahead.say(&ServerMessage::Nodes(vec![ahead.url(), other.url()]));
        ahead.say(&ServerMessage::Closing(
            ErrorCode::Unavailable.because("going"),
        ));

        // The other node is out of reach for a time, which is no reason to believe the first.
        let mut denials = 0;
        wait_until("the client to come back three times", || {
            if other.is_called() {
                other.accept();
                other.hang_up();
            }
            denials += usize::from(deny(ahead));
            denials == 3
        });
        wait_until("the client to try the other node", || {
            !deny(ahead) && other.is_called()
        });
        other.welcome(20);
        player.wait_for(1, "connected");

        other.say(&expired);
        wait_until("the client to stop", || {
            _ = (deny(ahead), deny(&mut other), player.ask("pieces"));
            player.reported("closed") == ["unauthenticated"]
        });
    });
}

#[test]
fn a_revoked_token_is_given_up_though_two_other_nodes_are_slow_to_fail() {
    // Longer than any client remembers a failure, so that the two have never both failed of late.
    const SILENCE: Duration = Duration::from_millis(6200);
    ScriptedNode::tell_at_once(&[], |first, player| {
        let [mut second, mut slow, mut slower] = [(); 3].map(|()| first.successor());
        let urls = [&*first, &second, &slow, &slower].map(ScriptedNode::url);
        first.say(&ServerMessage::Nodes(urls.into()));
        let revoked = ServerMessage::Closing(ErrorCode::Unauthenticated.because("it is revoked"));
        first.say(&revoked);

        wait_until("the client to stop", || {
            for node in [&mut *first, &mut second] {
                if node.is_greeted() {
                    node.say(&revoked);
                }
            }
            for node in [&mut slow, &mut slower] {
                if node.is_greeted() {
                    thread::sleep(SILENCE);
                    node.hang_up();
                }
            }
            player.ask("pieces");
            player.reported("closed") == ["unauthenticated"]
        });
    });
}

#[test]
fn a_client_that_has_been_held_up_asks_every_node_again_before_it_gives_up_its_token() {
    // Longer than any client remembers a failure.
    const ABSENCE: Duration = Duration::from_millis(6200);
    ScriptedNode::tell_at_once(&[], |mistaken, player| {
        let [mut seconder, mut sound] = [(); 2].map(|()| mistaken.successor());
        let urls = [&*mistaken, &seconder, &sound].map(ScriptedNode::url);
        mistaken.say(&ServerMessage::Nodes(urls.into()));
        let expired = ServerMessage::Closing(ErrorCode::Unauthenticated.because("it has expired"));
        mistaken.say(&expired);

        // The sound node is in an outage, which is over by the time that the second refusal is read.
        let (mut has_failed, mut is_over) = (false, false);
        wait_until("the client to ask the sound node again", || {
            if mistaken.is_greeted() {
                mistaken.say(&expired);
            }
            if seconder.is_greeted() {
                if has_failed {
                    thread::sleep(ABSENCE);
                    seconder.say(&expired);
                    is_over = true;
                } else {
                    seconder.hang_up();
                }
            }
            if !is_over && sound.is_greeted() {
                sound.hang_up();
                has_failed = true;
            }
            player.ask("pieces");
            assert_eq!(player.reported("closed"), [""; 0]);
            is_over && sound.is_called()
        });

        sound.welcome(20);
        player.wait_for(1, "connected");
    });
}
