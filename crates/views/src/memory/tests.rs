//! Who gets memory on a node that others have filled.

use std::collections::BTreeMap;

use reprise_actor::ViewActorId;
use reprise_types::{Identity, WorldId};

use super::*;

const GIB: u64 = 1 << 30;
const FEED: usize = 64 << 10;

fn guest(number: u32) -> Watcher {
    Watcher {
        connection: number.into(),
        identity: Identity::guest(number.into()),
        address: Some(number.to_be_bytes().into()),
    }
}

fn account(number: u32) -> Watcher {
    Watcher {
        identity: Identity::account(u128::from(number) << 2 | 1),
        address: None,
        ..guest(number)
    }
}

fn memory(memory_bytes: u64) -> FeedMemory {
    FeedRooms::new(memory_bytes).for_actor((WorldId(1), ViewActorId(0)))
}

/// A node whose view actor closes a view as soon as it is recalled.
struct Node {
    memory: FeedMemory,
    views: BTreeMap<u64, Vec<Lease>>,
    closed: Vec<u64>,
}

impl Node {
    fn new(memory_bytes: u64) -> Self {
        Self {
            memory: memory(memory_bytes),
            views: BTreeMap::new(),
            closed: Vec::new(),
        }
    }

    fn take(&mut self, watcher: Watcher, bytes: usize, is_modest: bool) -> bool {
        let Some(lease) = self.memory.take(watcher, bytes, is_modest) else {
            return false;
        };
        (self.views.entry(watcher.connection).or_default()).push(lease);
        if !self.memory.take_untold().is_empty() {
            let is_recalled = |_: &_, it: &mut Vec<Lease>| it.iter().any(|it| it.is_recalled());
            let closed = self.views.extract_if(.., is_recalled);
            self.closed.extend(closed.map(|it| it.0));
        }
        true
    }

    /// Each takes all that it may.
    fn hoard(&mut self, watchers: impl Iterator<Item = Watcher>) {
        for watcher in watchers {
            while self.take(watcher, FEED, false) {}
        }
    }
}

#[test]
fn small_views_cannot_fill_a_small_machine_and_have_more_room_on_a_large_one() {
    let [small, large] = [2 * GIB, 64 * GIB].map(|memory_bytes| {
        let rooms = memory(memory_bytes);
        let held = (0..).map_while(|it| rooms.take(guest(it), 256 << 10, true));
        Vec::from_iter(held).len() as u64 * (256 << 10)
    });
    assert!(small <= GIB / 2 && large > 4 * GIB, "{small}, {large}");
}

/// Whether a view fits once so many addresses have each taken all that they may.
fn fits_after(addresses: u32, newcomer: Watcher, bytes: usize) -> bool {
    let mut node = Node::new(64 * GIB);
    node.hoard((0..addresses).map(guest));
    node.take(newcomer, bytes, false)
}

#[test]
fn fifty_addresses_leave_room_for_a_large_view() {
    assert!(fits_after(50, guest(50), 8 << 20));
}

#[test]
fn no_number_of_guests_takes_the_room_of_an_account() {
    assert!(fits_after(5000, account(5000), 24 << 20));
}

#[test]
fn four_hundred_addresses_leave_room_for_a_guests_large_view() {
    let fits = fits_after(400, guest(400), 1 << 20);
    assert!(fits, "a newcomer is refused");
}

#[test]
fn a_view_of_many_small_feeds_displaces_at_most_one_and_is_not_displaced_when_that_comes_back() {
    let mut node = Node::new(4 * GIB);
    node.hoard((0..200).map(guest));
    node.closed.clear();

    assert!((0..256).all(|_| node.take(guest(200), 4 << 10, false)));
    assert!(node.closed.len() <= 1);

    (0..3).for_each(|_| node.hoard((0..200).map(guest)));
    assert!(!node.closed.contains(&200));
    assert!(node.memory.rooms.common.taken() <= 512 << 20);
    node.views.clear();
    assert_eq!(node.memory.rooms.common.taken(), 0);
}

#[test]
fn guests_displace_no_account_and_no_one_displaces_a_crowd_of_small_views_at_one_address() {
    let mut node = Node::new(4 * GIB);
    let crowd = (1000..1200).map(|it| Watcher {
        address: guest(1000).address,
        ..guest(it)
    });
    crowd.for_each(|it| assert!(node.take(it, 256 << 10, true)));
    assert!(node.take(account(2000), 24 << 20, false));

    node.hoard((0..1000).map(guest));
    assert!(!node.closed.contains(&2000));
    node.hoard((3000..4000).map(account));

    assert!(node.closed.len() > 100);
    assert!(!node.closed.iter().any(|it| (1000..1200).contains(it)));
}

#[test]
fn a_crowd_that_comes_all_at_once_to_a_node_with_room_displaces_no_one() {
    let mut node = Node::new(64 * GIB);
    assert!(node.take(guest(0), 24 << 20, false));

    assert!((1..=1500).all(|it| (0..16).all(|_| node.take(guest(it), FEED, false))));
    assert!(node.closed.is_empty());
}

#[test]
fn a_view_actor_that_never_gives_way_leaves_the_room_bounded() {
    let (memory, mut held) = (memory(64 * GIB), Vec::new());
    for it in 0..1000 {
        held.extend(std::iter::from_fn(|| memory.take(guest(it), FEED, false)));
    }
    assert!(memory.rooms.common.taken() <= 3 << 29);
}

/// What is left of N33.
#[test]
#[should_panic = "a newcomer is refused"]
fn thousands_of_small_views_leave_room_for_a_guests_large_view() {
    let (mut node, mut connections) = (Node::new(64 * GIB), 1000..);
    for address in (0..400).map(|it| guest(it).address) {
        let mut watchers = connections.by_ref().map(|it| Watcher {
            address,
            ..guest(it)
        });
        watchers.find(|&it| !(0..8).all(|_| node.take(it, FEED, true)));
    }

    let fits = node.take(guest(400), 1 << 20, false);
    assert!(fits, "a newcomer is refused");
}
