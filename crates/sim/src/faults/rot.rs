//! Damage to logs that should cost nothing: under a running node, or to other entries on every node.

use std::collections::BTreeSet;

use reprise_types::{Epoch, LogIndex, Moment, NodeId, WorldId, probe};
use reprise_wal::{Log, Recovered};

use super::Blow;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::simulation::Simulation;

/// How many places are tried on each disk, for damage that takes only entries which the others keep.
const ATTEMPTS: u32 = 8;

type Entries = BTreeSet<(WorldId, u64)>;

impl Simulation {
    /// The node counts as harmed until a scrub has mended its log, since it may stop before that.
    pub(super) fn await_scrub(&mut self, node: NodeId) {
        self.checker.ledger.harm(node);
        self.begin_scrub(node);
        self.machine(node).is_rotting = true;
    }

    pub(super) fn rot(&mut self, node: NodeId) -> Option<Blow> {
        self.life(node)?;
        (self.is_sound() && self.may_harm(node)).then_some(())?;
        let harm = self.machine(node).disk.rot()?;
        self.await_scrub(node);
        Blow::sudden([node], format!("under node {node}, {harm}"))
    }

    /// No copy counts as harmed, so each must keep every promise, and no operator may be needed.
    pub(super) fn rot_every_log(&mut self, until: Moment) -> Option<Blow> {
        let has_gap = self.checker.worlds().any(|(world, _)| self.has_gap(world));
        (self.is_sound() && !has_gap).then_some(())?;
        self.make_holes(until)
    }

    pub(super) fn make_holes(&mut self, until: Moment) -> Option<Blow> {
        let mut blow = self.black_out(until)?;

        let mut lost = Entries::new();
        for node in self.settings.node_ids() {
            let Some(harm) = (0..ATTEMPTS).find_map(|_| self.make_hole(node, &mut lost)) else {
                continue;
            };
            blow.text += &format!("; on node {node}, {harm}");
            self.storm.holed.insert(node);
        }
        if self.storm.holed.len() >= 3 {
            probe::reached("sim: three logs lose different entries");
        }
        Some(blow)
    }

    /// What a node's disk holds now.
    pub(super) fn entries_of(&mut self, node: NodeId) -> Entries {
        let copy = Disk::new(self.machine(node).disk.durable(), Dice::new(0));
        let found = Log::inspect(&copy).ok().flatten();
        found.map(|(_, it)| entries(&it)).unwrap_or_default()
    }

    /// Makes a hole in one world's log, on a node that is off. It takes none of the `spared` entries.
    pub(super) fn make_hole_in(
        &mut self,
        node: NodeId,
        world: WorldId,
        mut spared: Entries,
    ) -> bool {
        spared.extend(self.entries_of(node).iter().filter(|it| it.0 != world));
        let Some(harm) = (0..10_000).find_map(|_| self.make_hole(node, &mut spared)) else {
            return false;
        };
        (self.trace).note(
            self.agenda.now(),
            &[node],
            format!("on node {node}, {harm}"),
        );
        self.storm.holed.insert(node);
        self.may_have_lost_entries(node, world);
        true
    }

    /// Tries some damage on a copy of the disk, and keeps it if it takes only committed entries that are
    /// not `lost` elsewhere.
    fn make_hole(&mut self, node: NodeId, lost: &mut Entries) -> Option<String> {
        let disk = self.machine(node).disk.clone();
        let trial = Disk::new(disk.durable(), Dice::new(self.dice.number()));
        let (_, before) = Log::inspect(&trial).ok()??;
        let harm = trial.rot()?;
        let (_, after) = Log::inspect(&trial).ok()??;

        let taken = &entries(&before) - &entries(&after);
        (!taken.is_empty()
            && without_entries(after) == without_entries(before)
            && taken.is_disjoint(lost))
        .then(|| {
            self.note_hole(node, &taken);
            lost.extend(taken);
            disk.restore(trial.durable());
            harm
        })
    }
}

/// Damage to a log's last frame looks like a torn write, and takes more than entries.
fn without_entries(mut recovered: Recovered) -> Recovered {
    for log in recovered.worlds.values_mut() {
        let last = LogIndex(log.base.0.0 + log.entries.len() as u64);
        (log.base, log.entries, log.earlier) = ((last, Epoch(0)), Vec::new(), Vec::new());
    }
    recovered.damage = None;
    recovered
}

fn entries(recovered: &Recovered) -> Entries {
    let mut all = Entries::new();
    for (&world, log) in &recovered.worlds {
        let runs = log
            .earlier
            .iter()
            .map(|run| (run.base.0, run.entries.len()));
        for (base, count) in runs.chain([(log.base.0, log.entries.len())]) {
            all.extend((base.0 + 1..).take(count).map(|index| (world, index)));
        }
    }
    all
}
