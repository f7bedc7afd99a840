//! A bit flips, or a sector fails, in a snapshot that no one is using, on a node that goes on running.
//!
//! It is the last fault of a run, once all else has healed, so that nothing but a scrub would find it.

use std::time::Duration;

use reprise_types::{Moment, NodeId, WorldId, probe};
use reprise_wal::Folder;

use crate::checks::{Checked, Promise, require};
use crate::cluster::proven_snapshots;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::simulation::Simulation;

/// A cure is owed only if a scrub comes round within the run.
const LONGEST_SCRUB: Duration = Duration::from_secs(5);
const MENDING_BOUND: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) enum Rot {
    #[default]
    NotYet,
    Unmended(NodeId, WorldId, Moment),
    Mended(NodeId),
}

impl Rot {
    pub(crate) fn has_begun(&self) -> bool {
        !matches!(self, Self::NotYet)
    }

    pub(crate) fn is_on(&self, node: NodeId) -> bool {
        matches!(*self, Self::Unmended(it, ..) | Self::Mended(it) if it == node)
    }

    pub(crate) fn is_unmended(&self, node: NodeId, world: WorldId) -> bool {
        matches!(*self, Self::Unmended(at, of, _) if (at, of) == (node, world))
    }
}

impl Simulation {
    /// Says whether it has found something to spoil.
    pub(crate) fn rot_a_snapshot(&mut self) -> bool {
        let is_sound = self.storm.casualties.is_empty() && self.fleet.lost.is_empty();
        let is_scrubbed = self.settings.tuning.snapshot_scrub <= LONGEST_SCRUB;
        is_sound && is_scrubbed && self.dice.one_in(3) && self.spoil_snapshot().is_some()
    }

    fn spoil_snapshot(&mut self) -> Option<()> {
        let world = *self.dice.pick_any(&self.played_worlds())?;
        let node = *self.dice.pick_any(&self.voters(world))?;
        self.spoil_snapshot_of(node, world)
    }

    pub(super) fn spoil_snapshot_of(&mut self, node: NodeId, world: WorldId) -> Option<()> {
        self.copy(node, world)?;
        let disk = self.machine(node).disk.clone();
        let snapshot = proven_snapshots(&disk, world).last()?;
        let piece = self.dice.within(0..snapshot.piece_count());
        let (name, extent) = snapshot.piece_extent(piece).ok()?;

        let (file, offset, mut byte) = (disk.open(&name).ok()?, self.dice.within(extent), [0]);
        file.read_at(offset, &mut byte).ok()?;
        let harm = if self.dice.one_in(3) {
            disk.spoil_sector(&name, offset)
        } else {
            file.write_at(offset, &[byte[0] ^ 1]).ok()?;
            file.sync().ok()?;
            format!("a bit flips in {name}")
        };

        probe::reached("sim: an idle snapshot rots");
        let text = format!("on node {node}, {harm}");
        self.trace.note(self.agenda.now(), &[node], text);
        self.machine(node).damaged.push(name);
        self.rot = Rot::Unmended(node, world, self.now());
        Some(())
    }

    /// Whether the newest proven snapshot on the disk is a sound one again, or the copy has been dropped.
    pub(crate) fn is_rot_mended(
        &mut self,
        node: NodeId,
        world: WorldId,
        since: Moment,
    ) -> Checked<bool> {
        let disk = Disk::new(self.machine(node).disk.durable(), Dice::new(0));
        let newest = proven_snapshots(&disk, world).last();
        let is_gone =
            newest.is_none() && !self.is_placed(node, world) && self.copy(node, world).is_none();
        let is_sound = newest.is_some_and(|it| self.load(&disk, world, it.label().index).is_ok());
        if is_sound || is_gone {
            self.rot = Rot::Mended(node);
            return Ok(true);
        }
        require!(
            Promise::Upkeep,
            self.now() < since + MENDING_BOUND,
            "after {MENDING_BOUND:?}, node {node} has not replaced its damaged snapshot of world {world}"
        );
        Ok(false)
    }
}
