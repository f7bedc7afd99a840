//! The episodes for a fleet: machines are lost, drained and replaced, with faults in the middle.
//!
//! Only one machine's data is ever lost at a time, and the rest of each episode waits for the repair.

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::directory::Directory;
use super::episodes::{self, Episode};
use super::{Nemesis, folders};
use crate::limits::{PROGRESS, RECOVERY};
use crate::record::{Note, now};

pub(super) const UPHEAVALS: &[(&str, Episode)] = &[
    ("kill one", episodes::kill_one),
    ("reboot one", episodes::reboot_one),
    ("pause one", episodes::pause_one),
    ("stall a primary's disk", episodes::stall_primary),
    ("lose data: wipe one", episodes::wipe),
    ("lose data: roll one back", episodes::roll_back),
    ("request failovers", episodes::request_failovers),
    ("repair after a machine, which then returns", lose_machine),
    ("drain one", drain),
    ("drain one, and change our mind", waver),
    ("drain one while all reboot", drain_in_reboot),
    ("replace a machine", replace_machine),
    ("end the directory", end_directory),
    ("pause two of a world's voters", pause_majority),
    ("make a primary stutter", episodes::stutter),
    ("fill one disk, and then all", episodes::fill_disks),
    ("move one to another address", readdress),
    (
        "lose a zone, and reboot the others",
        super::machines::lose_zone,
    ),
];

fn lose_machine(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.kill_or_reboot(node)?;
    it.nodes.unplug_from_clients(node)?;
    it.await_move();
    it.harass(Some(node))?;
    it.await_emptied(node, "a repair");
    Ok(())
}

fn readdress(it: &mut Nemesis<'_>) -> Result<()> {
    let (node, directory) = (it.victim(), it.directory());
    it.reboot(&[node])?;
    let address = it.nodes.readdress(node)?;
    it.endure(node);
    it.nodes.revive(node)?;
    it.await_each(
        "an address to be listed in",
        crate::limits::RECOVERY,
        |_| {
            directory
                .machines()?
                .iter()
                .any(|it| it.peer == address)
                .then_some(())
        },
    );
    Ok(())
}

fn drain(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.empty(node)?;
    it.directory().set_draining(node, false)?;
    it.harass(None)
}

fn waver(it: &mut Nemesis<'_>) -> Result<()> {
    for _ in 0..4 {
        let node = it.any_node();
        it.directory().set_draining(node, true)?;
        it.hold(0..600);
        it.directory().set_draining(node, false)?;
    }
    Ok(())
}

fn drain_in_reboot(it: &mut Nemesis<'_>) -> Result<()> {
    let (node, mut all) = (it.victim(), Vec::from_iter(0..it.nodes.count()));
    it.directory().set_draining(node, true)?;
    it.await_move();
    it.hold(0..100);
    it.reboot(&all)?;

    all.shuffle(&mut it.random);
    for node in all {
        it.nodes.revive(node)?;
        it.hold(0..300);
    }
    it.await_emptied(node, "a drain");
    it.directory().set_draining(node, false)
}

/// A new machine joins under the old one's name, and takes its share.
fn replace_machine(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.random.random_range(super::FOUNDERS..it.nodes.count());
    if !it.empty(node)? {
        return Ok(());
    }
    it.nodes.kill(&[node])?;
    it.directory().retire(node)?;
    folders::erase(&it.nodes.data(node))?;
    folders::erase(&it.nodes.memory(node))?;

    it.nodes.revive(node)?;
    it.directory().await_arrival(node)?;
    it.await_move();
    it.harass(None)
}

/// The worlds that still have two voters must not notice.
fn end_directory(it: &mut Nemesis<'_>) -> Result<()> {
    let directory = it.directory();
    let machines = directory.read(Directory::machines)?;
    let stewards = machines
        .iter()
        .filter(|it| it.directory)
        .map(|it| it.node());
    let dead: Vec<_> = (Vec::from_iter(stewards).choose_multiple(&mut it.random, 2))
        .copied()
        .collect();
    let placements = directory.read(Directory::placements)?;
    it.nodes.kill(&dead)?;

    let is_bereft = |world: &str| {
        let placement = placements.iter().find(|it| it.name == world);
        placement.is_none_or(|it| {
            !it.joining.is_empty() || dead.iter().all(|node| it.voters().contains(node))
        })
    };
    let living: Vec<_> = (0..it.nodes.count())
        .filter(|it| !dead.contains(it))
        .collect();
    it.await_each("a commit during", PROGRESS, |world| {
        let commits = || living.iter().any(|node| world.forget(*node, 0).is_some());
        (is_bereft(world.name()) || commits()).then_some(())
    });
    it.hold(0..3000);
    Ok(())
}

/// Nothing can become durable meanwhile, in any world whose voters they were from start to end.
fn pause_majority(it: &mut Nemesis<'_>) -> Result<()> {
    let before = it.directory().read(Directory::placements)?;
    let placement = before.choose(&mut it.random).expect("there are worlds");
    let paused: Vec<_> = (placement.voters().choose_multiple(&mut it.random, 2))
        .copied()
        .collect();
    paused.iter().try_for_each(|node| it.nodes.pause(*node))?;
    let since = now();
    it.hold(300..1200);
    let until = now();
    paused.iter().try_for_each(|node| it.nodes.revive(*node))?;

    let after = it.directory().read(Directory::placements)?;
    let unmoved = (before.iter()).filter(|it| it.joining.is_empty() && after.contains(it));
    for placement in unmoved.filter(|it| paused.iter().all(|node| it.voters().contains(node))) {
        // One that an operator has restored has no players.
        if let Some(world) = it.worlds.iter().position(|it| it.name() == placement.name) {
            let span = since..until;
            it.nodes.recorder.note(Note::Blackout { world, span });
        }
    }
    Ok(())
}

impl Nemesis<'_> {
    pub(super) fn directory(&self) -> Directory {
        Directory::new(&self.nodes.target)
    }

    /// Drains a node, with faults in the middle. Returns whether that ended.
    fn empty(&mut self, node: usize) -> Result<bool> {
        self.directory().set_draining(node, true)?;
        self.await_move();
        self.harass(None)?;
        Ok(self.await_emptied(node, "a drain"))
    }

    /// A few short faults that lose no data, on any node but one that is to stay down.
    pub(super) fn harass(&mut self, spared: Option<usize>) -> Result<()> {
        for _ in 0..self.random.random_range(1..=3) {
            let node = self.any_node();
            if Some(node) == spared {
                continue;
            }
            // With one machine away, a rebooted one would have to wait for an operator.
            match self.random.random_range(0..4) {
                0 if spared.is_none() => self.reboot(&[node])?,
                0 | 1 => self.nodes.kill(&[node])?,
                2 => self.nodes.pause(node)?,
                _ => self.nodes.stall(node)?,
            }
            self.hold(0..800);
            self.nodes.revive(node)?;
            self.hold(0..200);
        }
        Ok(())
    }

    /// So that the next fault falls in the middle of one. None may be needed, which is no failure.
    fn await_move(&self) {
        let directory = self.directory();
        let is_moving = || {
            directory
                .placements()?
                .iter()
                .find(|it| !it.joining.is_empty())
                .map(drop)
        };
        let _ = reprise_harness::wait_for("a move", PROGRESS / 2, is_moving);
    }

    fn await_emptied(&mut self, node: usize, what: &str) -> bool {
        let directory = self.directory();
        let what = format!("the end of {what} in");
        self.await_each(&what, RECOVERY, |_| {
            directory.has_emptied(node).then_some(())
        })
    }
}
