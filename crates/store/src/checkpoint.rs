//! Remembering a moment in a store's life without keeping its rows.

use std::sync::Arc;

use crate::Tables;
use crate::tree::Generation;

/// Tells one store's views from another's.
pub(crate) type Lineage = Arc<()>;

/// The moment at which a view was taken by [`Store::checkpoint`](crate::Store::checkpoint), or was
/// assembled.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    lineage: Lineage,
    generation: Generation,
}

impl Tables {
    /// The moment of this view.
    pub fn moment(&self) -> Checkpoint {
        Checkpoint {
            lineage: self.lineage.clone(),
            generation: self.generation,
        }
    }

    /// The generation that ended at `checkpoint`, if this view descends from it.
    pub fn generation_of(&self, checkpoint: &Checkpoint) -> Option<Generation> {
        let is_kin = Arc::ptr_eq(&self.lineage, &checkpoint.lineage);
        (is_kin && checkpoint.generation <= self.generation).then_some(checkpoint.generation)
    }
}
