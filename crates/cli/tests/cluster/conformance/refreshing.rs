//! A resumed view is not built on for ever.

use std::thread;

use reprise_types::protocol::delta::Operation::Put;

use super::player::Player;
use super::races::piece;
use super::scripted_node::ScriptedNode;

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

/// The clients wait side by side, since each takes up to half a minute.
#[test]
fn a_resumed_view_is_loaded_again_and_loses_what_a_wrong_copy_gave_it() {
    thread::scope(|scope| {
        for player in Player::all() {
            scope.spawn(|| ScriptedNode::tell_to(player, &[("zone:1", "piece")], story));
        }
    });
}
