//! What happens to a whole node reaches its sleeping copies a few at a time, and only those that it concerns.

use std::collections::BTreeSet;

use reprise_types::{NodeId, WorldId};

/// A pass over a node's copies. An event during one has it go on for a full circle from there, so any number of
/// events cost one pass at a time, and none takes it back to the start.
#[derive(Default)]
pub(super) struct Sweep {
    /// It goes on from this world.
    next: WorldId,
    /// The world before which it ends, and whether it has wrapped around on the way there.
    end: Option<(WorldId, bool)>,
    is_for_all: bool,
    /// Otherwise it is for the copies that have to do with these.
    peers: BTreeSet<NodeId>,
}

impl Sweep {
    /// Something has happened to a peer, or else to this node.
    pub(super) fn on_event(&mut self, peer: Option<NodeId>) {
        self.end = Some((self.next, false));
        self.is_for_all |= peer.is_none();
        self.peers.extend(peer);
    }

    pub(super) fn is_under_way(&self) -> bool {
        self.end.is_some()
    }

    pub(super) fn concerns(&self, has_to_do_with: impl Fn(NodeId) -> bool) -> bool {
        self.is_for_all || self.peers.iter().copied().any(has_to_do_with)
    }

    pub(super) fn step(&mut self, copies: &BTreeSet<WorldId>) -> Option<WorldId> {
        loop {
            let (end, has_wrapped) = self.end?;
            match copies.range(self.next..).next() {
                Some(&world) if !has_wrapped || world < end => {
                    self.next = WorldId(world.0 + 1);
                    return Some(world);
                }
                None if !has_wrapped => (self.next, self.end) = (WorldId(0), Some((end, true))),
                _ => *self = Self::default(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_copy_is_passed_once_after_the_last_event_and_the_pass_never_starts_again() {
        let copies = BTreeSet::from([1, 2, 5, 7].map(WorldId));
        let mut sweep = Sweep::default();
        sweep.on_event(Some(NodeId(1)));
        let first = [(); 2].map(|()| sweep.step(&copies).unwrap().0);
        sweep.on_event(Some(NodeId(2)));
        let concerned = [1, 2, 3].map(|peer| sweep.concerns(|it| it == NodeId(peer)));
        let rest = Vec::from_iter(std::iter::from_fn(|| sweep.step(&copies)).map(|it| it.0));

        assert_eq!((first, rest), ([1, 2], vec![5, 7, 1, 2]));
        assert_eq!(concerned, [true, true, false]);
        assert!(!sweep.is_under_way() && !sweep.concerns(|_| true));
    }
}
