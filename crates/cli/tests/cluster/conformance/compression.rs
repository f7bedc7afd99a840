//! Compressed frames that a real node seldom or never sends. Every story on real nodes has ordinary ones.

use reprise_types::protocol::ServerMessage;
use reprise_types::protocol::compression::Compressor;
use reprise_types::protocol::delta::Operation::{self, Patch, Put, Remove};
use reprise_types::{Data, Position};

use super::races::{key, piece};
use super::scripted_node::ScriptedNode;

#[test]
fn rows_come_out_right_after_every_slot_has_been_used_again() {
    ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
        let mut compressor = Compressor::default();
        let mut update = |position, operations: &[Operation<'_>]| {
            let delta = node.delta(&Vec::from_iter(operations.iter().map(|&it| (0, it))));
            let mut frame = Vec::new();
            ServerMessage::write_update(&mut frame, Position(position), &delta);
            node.send(compressor.compress(&frame).unwrap());
        };
        // Each of these keys is long enough to have a slot of its own.
        for tag in 100..700 {
            let (row, key, values) = (piece(tag, 1, 10), &key(tag), &i64::from(tag).to_packed());
            let (mask, other) = (1 << 4, piece(tag + 1000, 1, 0));
            let mut operations = vec![Put(&row), Patch { key, mask, values }];
            operations.extend((tag != 699).then_some(Remove(key)));
            operations.extend((tag == 300).then_some(Put(&other)));
            update(u64::from(tag) << 30, &operations);
        }
        player.wait_for(600, "moved");
        player.comes_to_hold("699/1/699 1300/1/0");
    });
}

#[test]
fn a_frame_that_breaks_the_format_or_comes_to_too_much_ends_the_client() {
    let too_much = [&[255, 11, 250, 48, 0][..], &[0; 100_000]].concat();
    let (empty_slot, long_mask) = (vec![255, 11, 7], vec![255, 11, 250, 1, 2, 9]);
    for frame in [too_much, empty_slot, long_mask] {
        ScriptedNode::tell(&[("zone:1", "piece")], |node, player| {
            node.send(frame.clone());
            assert_eq!(player.wait_for(1, "closed"), ["malformed"]);
        });
    }
}
