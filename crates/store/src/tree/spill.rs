//! Passing entries to a nearby leaf that has room, so that a full one need not grow.
//!
//! A leaf grows by one of the allocator's steps, which is several large rows, and on average half
//! of that lies idle. Neighbours that use up each other's spare room first leave far less.

use reprise_types::probe;

use super::branch::{Branch, Sibling};
use super::leaf::Item;
use super::write::Write;
use crate::limits::SPILL_REACH;

/// Tries to free `length` bytes in the leaf at `full`, among `parent`'s children.
pub(super) fn make_room(parent: &mut Branch, full: usize, length: usize, write: &Write<'_>) {
    let sides = |distance| [full.checked_sub(distance), Some(full + distance)];
    let mut nearby = (1..=SPILL_REACH).flat_map(sides).flatten();
    let has_room =
        |&place: &usize| (parent.children.get(place)).is_some_and(|it| it.leaf().has_room(length));
    let Some(mut to) = nearby.find(has_room) else {
        return;
    };

    while to != full {
        let from = if to < full { to + 1 } else { to - 1 };
        if !pass(parent, from, to, write) {
            return;
        }
        to = from;
    }
}

/// Moves an entry to the leaf next door, unless it does not fit there or would leave its own empty.
fn pass(parent: &mut Branch, from: usize, to: usize, write: &Write<'_>) -> bool {
    let pair = parent.children.get_disjoint_mut([from, to]);
    let [giver, taker] = pair.expect("they are neighbours").map(|it| it.leaf_mut());
    let (taken, put) = match to < from {
        true => (0, taker.len()),
        false => (giver.len() - 1, 0),
    };
    if giver.len() < 2 || !taker.has_room(giver.entry(taken).len()) {
        return false;
    }

    probe::reached("store: an entry is passed to a neighbour");
    giver.open(write.now, write.copied_bytes);
    taker.open(write.now, write.copied_bytes);
    // Its new leaf may be older than it is, so it must count as just written.
    let is_marked = true;
    taker.insert(
        put,
        Item {
            is_marked,
            ..giver.item(taken)
        },
    );
    giver.remove(taken);

    let right = from.max(to);
    let node = parent.remove(right).node;
    parent.insert(
        right,
        Sibling::after(write.layout, &parent.children[right - 1], node),
    );
    true
}
