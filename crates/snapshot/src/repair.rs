//! Keeping a transfer from making a damaged snapshot look whole before it is.
//!
//! A transfer writes into packs that snapshots on this disk may share. If it mended one of those
//! and its sync then failed, that snapshot would read well until the next power cut, and a later
//! sync would not say so. So a damaged snapshot ceases to exist before any of it is mended.

use std::collections::BTreeSet;

use reprise_types::probe;

use super::block::{Block, BlockReader};
use super::{Result, Snapshot, files};
use reprise_wal::Folder;

/// The snapshots on this disk that share blocks with one that is coming, and those blocks.
pub(super) struct Neighbours(Vec<(Snapshot, BTreeSet<Block>)>);

impl Neighbours {
    pub(super) fn of(folder: &dyn Folder, coming: &Snapshot) -> Result<Self> {
        let world = coming.label().world;
        let is_shared = |block: &Block| coming.manifest.packs.contains_key(&block.pack);
        let mut neighbours = Vec::new();
        for index in files::list_of(folder, world)? {
            match Snapshot::open(folder, world, index) {
                Ok(snapshot) => {
                    let blocks = snapshot
                        .manifest
                        .blocks()
                        .copied()
                        .filter(is_shared)
                        .collect();
                    neighbours.push((snapshot, blocks));
                }
                Err(error) if error.is_damage() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Self(neighbours))
    }

    /// Removes those that need one of `blocks` and lack it.
    pub(super) fn withdraw_damaged(&mut self, folder: &dyn Folder, blocks: &[Block]) -> Result<()> {
        for (snapshot, shared) in &mut self.0 {
            let mut reader = BlockReader::new(folder, snapshot.label().world);
            let mut needed = blocks.iter().filter(|block| shared.contains(block));
            match needed.try_for_each(|block| reader.stored(block).map(drop)) {
                Ok(()) => {}
                Err(error) if error.is_damage() => {
                    probe::reached("snapshot: a damaged one is withdrawn for its repair");
                    files::withdraw(folder, snapshot)?;
                    shared.clear();
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
