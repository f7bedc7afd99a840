//! A resumed view is not built on for ever.

use reprise_types::ErrorCode;
use reprise_types::protocol::delta::Operation::Put;
use reprise_types::protocol::{ServerMessage, Subscribe};

use super::player::Player;
use super::races::piece;
use super::scripted_node::ScriptedNode;
use crate::rig::wait_until;

fn story(node: &mut ScriptedNode, player: &mut Player) {
    let [sound, wrong, ghost] = [piece(1, 1, 10), piece(3, 1, 999), piece(5, 1, 50)];
    let rows = [(0, Put(&sound)), (0, Put(&wrong)), (0, Put(&ghost))];
    node.update(11, node.delta(&rows));
    player.comes_to_hold("1/1/10 3/1/999 5/1/50");
    player.reports.clear();

    node.welcome(11);
    let resume = node.hear_subscribe();
    node.swap(&resume, 11, true, Vec::new());

    let refresh = node.hear_subscribe();
    assert_eq!((&refresh.add, refresh.resume_from), (&resume.add, None));
    assert_eq!(refresh.remove, [resume.add[0].0]);
    let right = piece(3, 1, 30);
    let rows = node.delta(&[(0, Put(&sound)), (0, Put(&right))]);
    node.swap(&refresh, 12, false, rows);

    player.comes_to_hold("1/1/10 3/1/30");
    assert_eq!(player.reported("update"), ["3/1/999 3/1/30"]);
    assert_eq!(player.reported("delete"), ["5/1/50"]);
    assert_eq!(player.reported("reloaded"), [""; 0]);
}

/// Returns the request that resumed the view.
fn refuse_every_refresh(node: &mut ScriptedNode, player: &mut Player) -> Subscribe {
    node.update(11, node.delta(&[(0, Put(&piece(3, 1, 999)))]));
    player.comes_to_hold("3/1/999");
    node.welcome(11);
    let resume = node.hear_subscribe();
    node.swap(&resume, 11, true, Vec::new());

    for _ in 0..2 {
        let request = node.hear_subscribe().request;
        let result = Err(ErrorCode::Throttled.because("there is no room for both"));
        node.say(&ServerMessage::Subscribed { request, result });
    }
    assert_eq!(node.try_hear(), None, "it keeps the link, and the rows");
    resume
}

fn story_of_no_room(node: &mut ScriptedNode, player: &mut Player) {
    let resume = refuse_every_refresh(node, player);

    node.welcome(12);
    let reload = node.hear_subscribe();
    assert_eq!((&reload.add, reload.resume_from), (&resume.add, None));
    node.swap(
        &reload,
        12,
        false,
        node.delta(&[(0, Put(&piece(3, 1, 30)))]),
    );
    player.comes_to_hold("3/1/30");

    node.welcome(12);
    assert!(node.hear_subscribe().resume_from.is_some());
}

fn story_of_no_room_at_all(node: &mut ScriptedNode, player: &mut Player) {
    refuse_every_refresh(node, player);

    node.welcome(12);
    wait_until("the rows to go", || {
        let request = node.hear_subscribe().request;
        let result = Err(ErrorCode::Throttled.because("there is no room even for one"));
        node.say(&ServerMessage::Subscribed { request, result });
        player.ask("pieces").is_empty()
    });
    assert_eq!(player.wait_for(1, "lost"), ["throttled"]);

    let reload = node.hear_subscribe();
    let rows = node.delta(&[(0, Put(&piece(3, 1, 30)))]);
    node.swap(&reload, 12, false, rows);
    player.comes_to_hold("3/1/30");
    assert_eq!(player.reported("lost").len(), 1);
}

#[test]
fn a_resumed_view_is_loaded_again_and_loses_what_a_wrong_copy_gave_it() {
    ScriptedNode::tell_at_once(&[("zone:1", "piece")], story);
}

#[test]
fn a_resumed_view_that_a_node_cannot_hold_twice_is_loaded_on_a_new_link() {
    ScriptedNode::tell_at_once(&[("zone:1", "piece")], story_of_no_room);
}

#[test]
fn a_resumed_view_that_cannot_be_loaded_again_is_emptied_until_it_can() {
    ScriptedNode::tell_at_once(&[("zone:1", "piece")], story_of_no_room_at_all);
}
