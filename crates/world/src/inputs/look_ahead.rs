//! Fetching what the next few calls will read, while earlier ones run.

use reprise_store::{Level, Tables, Trail, prefetch_whole};

use crate::{Output, World};

impl World {
    /// A node's other worlds push this one out of the cache between its entries. What every entry reads is
    /// therefore asked for at once, and not by one miss after another.
    #[inline]
    pub(crate) fn warm(&self, out: &Output) {
        prefetch_whole(self);
        self.game.warm();
        out.warm();
    }
}

/// The trails of the calls that come next.
#[derive(Default)]
pub(super) struct LookAhead {
    ring: [Trail; Self::CALLS],
    pushed: usize,
}

impl LookAhead {
    /// One for each [`Level`].
    pub(super) const CALLS: usize = 3;

    /// Takes the trail of one more call, and follows each that it has a level further.
    pub(super) fn push(&mut self, trail: Option<&Trail>, tables: &Tables) {
        self.pushed += 1;
        let place = |age| (self.pushed + Self::CALLS - age) % Self::CALLS;
        match trail {
            Some(trail) => self.ring[place(0)] = trail.clone(),
            None => self.ring[place(0)].clear(),
        }
        self.ring[place(2)].follow(tables, Level::Entry);
        self.ring[place(1)].follow(tables, Level::Leaf);
        self.ring[place(0)].follow(tables, Level::Branch);
    }
}
