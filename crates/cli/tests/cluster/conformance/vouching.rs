//! A client vouches for its rows by their hashes, and keeps those that the node does not send again.

use reprise_types::protocol::delta::Operation::Put;
use reprise_types::protocol::{ClientMessage, Kept, RowsHash, ServerMessage, Subscribe};

use super::races::piece;
use super::scripted_node::ScriptedNode;

const VIEW: [(&str, &str); 2] = [("zone:1", "piece"), ("rich:0", "piece")];

/// Checks the hashes of a view that holds pieces 1 and 2 in its first query, and 3 in its second.
fn hear_hashes(node: &mut ScriptedNode) -> Subscribe {
    let ClientMessage::Resubscribe(asked, held) = node.hear() else {
        panic!("a client that has rows vouches for them");
    };
    let hash = |rows: &[Vec<u8>]| {
        let mut hash = RowsHash::new(held.seed);
        rows.iter().for_each(|row| hash.add(row));
        hash.finish()
    };
    assert_eq!(
        held.hashes,
        [
            hash(&[piece(2, 1, 5), piece(1, 1, 0)]),
            hash(&[piece(3, 2, 30)])
        ]
    );
    asked
}

#[test]
fn a_view_keeps_the_rows_that_its_hashes_vouch_for_when_it_is_restored_or_refreshed() {
    fn story<const IS_RESUMED: bool>(node: &mut ScriptedNode, player: &mut super::player::Player) {
        let [one, two, three] = [piece(1, 1, 0), piece(2, 1, 5), piece(3, 2, 30)];
        node.update(
            11,
            node.delta(&[(0, Put(&one)), (0, Put(&two)), (1, Put(&three))]),
        );
        player.comes_to_hold("1/1/0 2/1/5 3/2/30");
        player.reports.clear();

        node.takes_hashes = true;
        node.welcome(20);
        let mut asked = hear_hashes(node);
        if IS_RESUMED {
            node.swap(&asked, 20, true, Vec::new());
            asked = hear_hashes(node);
        }
        node.say(&ServerMessage::Kept(Kept {
            queries: vec![asked.add[0].0],
            has_every_event: !IS_RESUMED,
        }));
        node.swap(&asked, 21, false, node.delta(&[(1, Put(&piece(4, 2, 40)))]));

        player.comes_to_hold("1/1/0 2/1/5 4/2/40");
        assert_eq!(player.reported("delete"), ["3/2/30"]);
        assert_eq!(player.reported("reloaded"), [""; 0]);
    }
    ScriptedNode::tell_at_once(&VIEW, story::<false>);
    ScriptedNode::tell_at_once(&VIEW, story::<true>);
}
