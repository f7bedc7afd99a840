//! What a machine remembers of how its processes fared.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use reprise_node::Breadcrumbs;
use reprise_types::WorldId;
use reprise_types::whereabouts::Place;

#[derive(Clone, Default)]
pub(crate) struct Crumbs {
    aborts: Vec<(WorldId, Place)>,
    reach: Arc<[AtomicU64; 8]>,
}

impl Breadcrumbs for Crumbs {
    fn aborts(&self) -> &[(WorldId, Place)] {
        &self.aborts
    }

    fn reach(&self, world: WorldId) -> &AtomicU64 {
        &self.reach[world.0 as usize % self.reach.len()]
    }
}
