//! Where a session's last call to each reducer read. It is only a hint, and no part of the state.

use std::hash::BuildHasher;

use reprise_store::Trail;
use rustc_hash::FxBuildHasher;

/// The reducers that get a trail each. Any later ones share the last.
const REDUCERS: usize = 8;

#[derive(Default)]
pub(crate) struct Trails {
    /// A hash of each reducer's name.
    tags: [u16; REDUCERS],
    trails: [Option<Box<Trail>>; REDUCERS],
}

impl Trails {
    #[inline]
    pub(super) fn get(&self, reducer: &str) -> Option<&Trail> {
        self.trails[self.place(tag(reducer))].as_deref()
    }

    /// An empty trail for the next call to leave.
    #[inline]
    pub(crate) fn renew(&mut self, reducer: &str) -> &mut Box<Trail> {
        let tag = tag(reducer);
        let place = self.place(tag);
        self.tags[place] = tag;
        let trail = self.trails[place].get_or_insert_default();
        trail.clear();
        trail
    }

    #[inline]
    fn place(&self, tag: u16) -> usize {
        let place = self.tags.iter().position(|&it| it == tag || it == 0);
        place.unwrap_or(REDUCERS - 1)
    }
}

/// Never 0, which is a free place.
#[inline]
fn tag(reducer: &str) -> u16 {
    FxBuildHasher.hash_one(reducer) as u16 | 1
}
