//! The episodes. Each starts with a whole cluster, and leaves the mending to the nemesis.

use std::path::PathBuf;

use anyhow::Result;
use rand::Rng;

use super::network::CLIENTS;
use super::{FOUNDERS, Nemesis, folders, others};
use crate::record::Note;

pub(super) type Episode = fn(&mut Nemesis<'_>) -> Result<()>;

const ALL: [usize; FOUNDERS] = [0, 1, 2];

pub(super) const EPISODES: &[(&str, Episode)] = &[
    ("kill one", kill_one),
    ("kill two", kill_two),
    ("kill all", kill_all),
    ("restart each in turn with SIGTERM", rolling_restart),
    ("reboot one", reboot_one),
    ("reboot all", reboot_all),
    ("pause one", pause_one),
    ("pause two", pause_two),
    ("make a primary stutter", stutter),
    ("stall a primary's disk", stall_primary),
    ("stall both replicas' disks", stall_replicas),
    ("stall every disk, then kill all", stall_and_kill),
    ("lose data: wipe one", wipe),
    ("lose data: roll one back", roll_back),
    ("lose data: flip bits", flip_bits),
    ("lose data: on one, while all reboot", lose_data_in_reboot),
    ("lose data: an old disk meets a laggard", |it| {
        meet_laggard(it, true)
    }),
    ("lose data: an empty disk meets a laggard", |it| {
        meet_laggard(it, false)
    }),
    ("cut one from its peers", cut_from_peers),
    ("cut one from everyone", cut_from_everyone),
    ("cut what one sends", cut_sending),
    ("cut what one hears", cut_hearing),
    ("cut one link", cut_link),
    ("cut every link", cut_every_link),
    ("request failovers", request_failovers),
    ("publish again", publish_again),
    ("storm", storm),
    ("fill one disk, and then all", fill_disks),
    ("squeeze the network", squeeze),
];

pub(super) fn kill_one(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.nodes.kill(&[node])?;
    it.endure(node);
    Ok(())
}

/// Only one comes back at first. It has lost nothing, so that is enough.
fn kill_two(it: &mut Nemesis<'_>) -> Result<()> {
    let [first, second] = others(it.any_node());
    it.nodes.kill(&[first, second])?;
    it.hold(0..1500);
    it.nodes.revive(first)?;
    it.endure(second);
    Ok(())
}

fn kill_all(it: &mut Nemesis<'_>) -> Result<()> {
    it.nodes.kill(&ALL)?;
    it.hold(0..500);
    let last = it.victim();
    (others(last).into_iter()).try_for_each(|node| it.nodes.revive(node))?;
    it.endure(last);
    Ok(())
}

fn rolling_restart(it: &mut Nemesis<'_>) -> Result<()> {
    for node in ALL {
        it.nodes.terminate(node)?;
        it.recover()?;
    }
    Ok(())
}

pub(super) fn reboot_one(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.reboot(&[node])?;
    it.endure(node);
    Ok(())
}

fn reboot_all(it: &mut Nemesis<'_>) -> Result<()> {
    it.reboot(&ALL)?;
    for node in others(it.any_node()) {
        it.nodes.revive(node)?;
        it.hold(0..700);
    }
    Ok(())
}

pub(super) fn pause_one(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.nodes.pause(node)?;
    it.endure(node);
    Ok(())
}

fn pause_two(it: &mut Nemesis<'_>) -> Result<()> {
    (others(it.victim()).into_iter()).try_for_each(|node| it.nodes.pause(node))?;
    it.hold(300..2000);
    Ok(())
}

pub(super) fn fill_disks(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.primary();
    it.nodes.fill_disk(node)?;
    it.endure(node);
    (0..it.nodes.count()).try_for_each(|node| it.nodes.fill_disk(node))?;
    it.hold(1000..3000);
    Ok(())
}

pub(super) fn stutter(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.primary();
    for _ in 0..60 {
        it.nodes.pause(node)?;
        it.hold(40..90);
        it.nodes.revive(node)?;
        it.hold(10..11);
    }
    Ok(())
}

pub(super) fn stall_primary(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.primary();
    it.nodes.stall(node)?;
    it.endure(node);
    Ok(())
}

fn stall_replicas(it: &mut Nemesis<'_>) -> Result<()> {
    (others(it.primary()).into_iter()).try_for_each(|node| it.nodes.stall(node))?;
    it.hold(500..2000);
    Ok(())
}

fn stall_and_kill(it: &mut Nemesis<'_>) -> Result<()> {
    ALL.into_iter().try_for_each(|node| it.nodes.stall(node))?;
    it.hold(300..1500);
    it.nodes.kill(&ALL)
}

pub(super) fn wipe(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.kill_or_reboot(node)?;
    it.replace_data(node, None)?;
    it.endure(node);
    Ok(())
}

pub(super) fn roll_back(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    let image = it.take_image(node)?;
    it.hold(500..3000);
    it.kill_or_reboot(node)?;
    it.replace_data(node, Some(image))
}

fn flip_bits(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.kill_or_reboot(node)?;
    it.nodes.recorder.note(Note::Amnesia { node });
    Ok(folders::flip_bits(&it.nodes.data(node), &mut it.random)?)
}

fn lose_data_in_reboot(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    let image = it.take_image(node)?;
    it.hold(500..1500);
    it.reboot(&ALL)?;
    match it.random.random_range(0..3) {
        0 => it.replace_data(node, None),
        1 => it.replace_data(node, Some(image)),
        _ => Ok(folders::flip_bits(&it.nodes.data(node), &mut it.random)?),
    }
}

/// Two copies acknowledge calls that the third misses. Then one of the two forgets them, and can
/// reach only the third. If those two go on together, the calls are lost.
fn meet_laggard(it: &mut Nemesis<'_>, has_old_disk: bool) -> Result<()> {
    let forgetful = it.any_node();
    let [keeper, laggard] = others(forgetful);
    let image = it.take_image(forgetful)?;
    it.nodes.kill(&[laggard])?;
    it.endure(laggard);
    it.hold(300..600);

    it.isolate(keeper)?;
    it.kill_or_reboot(forgetful)?;
    it.replace_data(forgetful, has_old_disk.then_some(image))?;
    it.nodes.revive(forgetful)?;
    it.nodes.revive(laggard)?;
    it.hold(2500..4000);
    Ok(())
}

fn cut_from_peers(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.isolate(node)?;
    it.endure(node);
    Ok(())
}

fn cut_from_everyone(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.sever(node, CLIENTS)?;
    it.isolate(node)?;
    it.endure(node);
    Ok(())
}

fn cut_sending(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    (others(node).into_iter()).try_for_each(|peer| it.nodes.network.cut(node, peer))?;
    it.endure(node);
    Ok(())
}

fn cut_hearing(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    (others(node).into_iter()).try_for_each(|peer| it.nodes.network.cut(peer, node))?;
    it.endure(node);
    Ok(())
}

/// The third node still reaches both.
fn cut_link(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    let peer = others(node)[it.random.random_range(0..2)];
    it.nodes.network.cut(node, peer)?;
    if it.random.random() {
        it.nodes.network.cut(peer, node)?;
    }
    it.hold(300..1000);
    it.endure(node);
    Ok(())
}

fn cut_every_link(it: &mut Nemesis<'_>) -> Result<()> {
    ALL.into_iter().try_for_each(|node| it.isolate(node))?;
    it.hold(300..3000);
    Ok(())
}

/// Half of the time a node is killed just afterwards, while its peers still remember the queues.
fn squeeze(it: &mut Nemesis<'_>) -> Result<()> {
    let packets_per_s = it.random.random_range(500..5000);
    it.nodes.network.cap(packets_per_s)?;
    it.hold(1000..4000);
    it.nodes.network.heal()?;
    if it.random.random() {
        kill_one(it)?;
    }
    Ok(())
}

pub(super) fn request_failovers(it: &mut Nemesis<'_>) -> Result<()> {
    for _ in 0..12 {
        it.any_world().post(it.any_node(), "failover", &[]);
        it.hold(0..150);
    }
    Ok(())
}

/// The rules are the same, but a custom section makes it another module, so every copy compiles it
/// and every view crosses a switch.
fn publish_again(it: &mut Nemesis<'_>) -> Result<()> {
    let stamp: [u8; 8] = rand::random();
    let module = [it.module, &[0, 9, 0], &stamp].concat();
    it.any_world().post(it.any_node(), "publish", &module);
    Ok(())
}

/// Faults that lose no data, too close together for the cluster to recover between them.
pub(super) fn storm(it: &mut Nemesis<'_>) -> Result<()> {
    for _ in 0..30 {
        let node = it.any_node();
        match it.random.random_range(0..8) {
            _ if !it.nodes.is_sound(node) => it.nodes.revive(node)?,
            0 => it.kill_or_reboot(node)?,
            1 => it.nodes.pause(node)?,
            2 => it.nodes.stall(node)?,
            3 => it.isolate(node)?,
            4 => it.nodes.network.cut(node, others(node)[0])?,
            _ => it.nodes.network.heal()?,
        }
        it.hold(0..400);
    }
    Ok(())
}

impl Nemesis<'_> {
    pub(super) fn reboot(&mut self, nodes: &[usize]) -> Result<()> {
        self.nodes.kill(nodes)?;
        for &node in nodes {
            folders::erase(&self.nodes.memory(node))?;
            self.nodes.recorder.note(Note::Amnesia { node });
        }
        Ok(())
    }

    pub(super) fn kill_or_reboot(&mut self, node: usize) -> Result<()> {
        if self.random.random() {
            self.reboot(&[node])
        } else {
            self.nodes.kill(&[node])
        }
    }

    /// Copies a node's folder at one instant, as a machine's disk is imaged.
    fn take_image(&mut self, node: usize) -> Result<PathBuf> {
        let data = self.nodes.data(node);
        let image = data.with_extension("image");
        self.nodes.pause(node)?;
        folders::copy(&data, &image)?;
        self.recover()?;
        Ok(image)
    }

    /// Puts an image, or nothing, in place of a dead node's folder.
    pub(super) fn replace_data(&mut self, node: usize, image: Option<PathBuf>) -> Result<()> {
        let data = self.nodes.data(node);
        folders::erase(&data)?;
        if let Some(image) = image {
            std::fs::rename(image, data)?;
        }
        self.nodes.recorder.note(Note::Amnesia { node });
        Ok(())
    }

    fn sever(&self, one: usize, other: usize) -> Result<()> {
        self.nodes.network.cut(one, other)?;
        self.nodes.network.cut(other, one)
    }

    fn isolate(&self, node: usize) -> Result<()> {
        others(node)
            .into_iter()
            .try_for_each(|peer| self.sever(node, peer))
    }
}
