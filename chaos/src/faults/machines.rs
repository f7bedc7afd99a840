//! The episodes in which whole machines are rebooted in turn, replaced, doubled or lost for good.
//!
//! They suit three nodes and a fleet alike. A node's *twin* is its old machine, with its own folder
//! and mark, once a new one has taken its name.

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::directory::Directory;
use super::episodes::{self, Episode};
use super::{Nemesis, folders, others};
use crate::limits::RECOVERY;
use crate::record::{Note, Time, now};

pub(super) const MACHINES: &[(&str, Episode)] = &[
    ("machines: reboot each in turn", |it| roll(it, false)),
    ("machines: wipe each in turn", |it| roll(it, true)),
    ("machines: an old one meets a laggard", meet_laggard),
    ("machines: an old one restarts beside the new", |it| {
        run_twins(it, false)
    }),
    ("machines: an old one wakes beside the new", |it| {
        run_twins(it, true)
    }),
    ("machines: one is lost, and another reboots", lose_for_good),
    (
        "machines: one stays away, and the others reboot",
        reboot_beside_absentee,
    ),
    (
        "machines: one dies, and another at once reboots cleanly",
        reboot_cleanly,
    ),
    ("machines: damage every log in a power cut", damage_logs),
];

/// Goes on to the next node the moment that `/v1/ready` says it may, and heeds nothing else.
fn roll(it: &mut Nemesis<'_>, wipes: bool) -> Result<()> {
    let mut all = Vec::from_iter(0..it.nodes.count());
    all.shuffle(&mut it.random);
    for node in all {
        if it.random.random() {
            it.nodes.terminate(node)?;
        }
        it.reboot(&[node])?;
        if wipes {
            it.replace_data(node, None)?;
        }
        // The node before this one said that it was ready, so it can do without this one.
        let has_committed = it.await_commits(node);
        it.nodes.revive(node)?;
        if !(has_committed && it.await_ready(node)) {
            break;
        }
    }
    Ok(())
}

/// A new machine and one peer acknowledge calls that the other peer misses. Then the old machine
/// is back in the new one's place, and finds only that other. If those two go on, the calls are lost.
fn meet_laggard(it: &mut Nemesis<'_>) -> Result<()> {
    let node = it.victim();
    it.nodes.set_aside(node)?;
    if !it.recover()? {
        return Ok(());
    }
    let [keeper, laggard] = it.partners(node)?;
    it.nodes.kill(&[laggard])?;
    it.await_commits(laggard);
    it.hold(300..600);

    it.nodes.kill(&[keeper, node])?;
    let since = now();
    it.nodes.bring_back(node)?;
    it.nodes.revive(node)?;
    it.nodes.revive(laggard)?;
    it.hold(2500..4000);
    it.note_standstill(since);
    Ok(())
}

/// Two machines run under one name. One that was frozen wakes with all that it believed, which
/// may be that it is a primary.
fn run_twins(it: &mut Nemesis<'_>, was_frozen: bool) -> Result<()> {
    let (node, twin) = (it.victim(), it.nodes.twin());
    it.nodes.set_aside(node)?;
    if was_frozen {
        // A frozen process keeps its ports, so it moves out of the way first.
        it.nodes.revive(twin)?;
        it.hold(1000..2000);
        episodes::request_failovers(it)?;
        it.nodes.pause(twin)?;
    }
    it.nodes.revive(node)?;
    if it.random.random_ratio(2, 3) {
        it.await_ready(node);
    }
    it.hold(0..500);

    if !was_frozen {
        it.nodes.recorder.note(Note::Amnesia { node: twin });
    }
    it.nodes.revive(twin)?;
    it.hold(300..1000);
    it.endure(node);
    it.harass(None)?;
    it.hold(0..1500);
    it.nodes.scrap_twin()
}

fn lose_for_good(it: &mut Nemesis<'_>) -> Result<()> {
    let lost = it.victim();
    let [rebooted, other] = it.partners(lost)?;
    let died_at = std::time::Instant::now();
    it.kill_or_reboot(lost)?;
    it.await_commits(lost);
    it.reboot(&[rebooted])?;
    let has_its_seats = died_at.elapsed() < crate::limits::SEATS_KEPT;
    let since = now();
    it.nodes.revive(rebooted)?;
    it.await_probe(rebooted, "alive");
    it.hold(1000..3000);
    if has_its_seats {
        it.note_standstill(since);
    }

    it.nodes.declare_lost(lost)?;
    let directory = it.directory();
    let is_unseated = |_: &_| directory.has_unseated(lost).then_some(());
    let is_cured = it.await_commits(lost)
        && it.await_each("a seat to be given up in", RECOVERY, is_unseated)
        && it.await_ready(rebooted);
    if is_cured {
        // The seat has been given up, so no reboot needs the lost machine any more.
        it.reboot(&[other])?;
        it.nodes.revive(other)?;
        it.await_ready(other);
        it.await_commits(lost);

        it.nodes.recorder.note(Note::Amnesia { node: lost });
        it.nodes.revive(lost)?;
        it.nodes.await_exit(lost, "has been declared lost")?;
    }
    it.reboot(&[lost])?;
    it.replace_data(lost, None)
}

/// No operator helps. The absent machine then returns with a log in which it still has its seats.
fn reboot_beside_absentee(it: &mut Nemesis<'_>) -> Result<()> {
    let absent = it.victim();
    let (partners, directory) = (it.partners(absent)?, it.directory());
    it.kill_or_reboot(absent)?;
    it.nodes.unplug(absent)?;
    let is_unseated = |_: &_| directory.has_unseated(absent).then_some(());
    if !it.await_each("a seat to be given up in", RECOVERY, is_unseated) {
        return Ok(());
    }
    for node in partners {
        it.reboot(&[node])?;
        it.nodes.revive(node)?;
        if !(it.await_ready(node) && it.await_commits(absent)) {
            break;
        }
    }
    Ok(())
}

/// Any nodes that share no world could be a zone. They go together, and no operator helps.
pub(super) fn lose_zone(it: &mut Nemesis<'_>) -> Result<()> {
    let (first, directory) = (it.victim(), it.directory());
    let machines = directory.read(Directory::machines)?;
    let placements = directory.read(Directory::placements)?;
    let mut groups = Vec::from_iter(placements.iter().map(|it| it.voters()));
    groups.push(
        machines
            .iter()
            .filter(|it| it.directory)
            .map(|it| it.node())
            .collect(),
    );
    let is_moving = placements.iter().any(|it| !it.joining.is_empty());
    let is_apart = |node: &usize| {
        *node != first
            && !is_moving
            && !groups
                .iter()
                .any(|it| it.contains(node) && it.contains(&first))
    };
    let zone = Vec::from_iter(
        (0..it.nodes.count())
            .find(is_apart)
            .into_iter()
            .chain([first]),
    );

    it.reboot(&zone)?;
    zone.iter().try_for_each(|&node| it.nodes.unplug(node))?;
    let is_unseated = |_: &_| {
        zone.iter()
            .all(|&it| directory.has_unseated(it))
            .then_some(())
    };
    if !it.await_each("seats to be given up in", RECOVERY, is_unseated) {
        return Ok(());
    }
    for node in (0..it.nodes.count()).filter(|it| !zone.contains(it)) {
        it.reboot(&[node])?;
        it.nodes.revive(node)?;
        if !(it.await_ready(node) && it.await_commits(first)) {
            break;
        }
    }
    Ok(())
}

/// The dead machine still has its seats, so only the note of the one that reboots lets the worlds go on.
fn reboot_cleanly(it: &mut Nemesis<'_>) -> Result<()> {
    let dead = it.victim();
    let [node, _] = it.partners(dead)?;
    it.kill_or_reboot(dead)?;
    it.await_commits(dead);
    it.hold(300..400);
    it.nodes.terminate(node)?;
    it.reboot(&[node])?;
    it.nodes.revive(node)?;
    _ = it.await_ready(node) && it.await_commits(dead);
    Ok(())
}

/// Each log loses a frame of recent entries, which are committed, and are not the others' frames'.
fn damage_logs(it: &mut Nemesis<'_>) -> Result<()> {
    let mut all = Vec::from_iter(0..it.nodes.count());
    all.shuffle(&mut it.random);
    let mut places = Vec::new();
    for node in &all {
        places.push(folders::end_of_log(&it.nodes.data(*node))?);
        it.recover()?;
    }
    // A log learns that an entry is committed only with a later one.
    it.recover()?;

    it.reboot(&all)?;
    for (segment, end) in places {
        folders::flip_bit_before(&segment, end, &mut it.random)?;
    }
    Ok(())
}

impl Nemesis<'_> {
    fn await_ready(&mut self, node: usize) -> bool {
        self.await_probe(node, "ready")
    }

    fn await_probe(&mut self, node: usize, probe: &str) -> bool {
        let (http, since) = (&self.worlds[0], now());
        let answer = || http.ask_cluster("GET", node, probe).done();
        let came = reprise_harness::wait_for(probe, RECOVERY, answer).is_ok();
        let what = format!("node {node} to be {probe} in: {}", self.episode);
        self.nodes.recorder.awaited(what, since, came);
        came
    }

    /// The other two voters of some world of this node's, or if it has none, any two nodes.
    fn partners(&mut self, node: usize) -> Result<[usize; 2]> {
        let mut partners = others(node).to_vec();
        if self.nodes.target.is_fleet {
            let placements = self.directory().read(Directory::placements)?;
            let mut groups = Vec::from_iter(placements.iter().map(|it| it.voters()));
            groups.retain(|it| it.contains(&node) && it.len() > 2);
            let everyone = Vec::from_iter(0..self.nodes.count());
            partners.clone_from(groups.choose(&mut self.random).unwrap_or(&everyone));
            partners.retain(|it| *it != node);
        }
        partners.shuffle(&mut self.random);
        Ok([partners[0], partners[1]])
    }

    /// From `since` until now one node was dead, and another had no seat. In a fleet that does not
    /// say which worlds had to stop, since they may have moved.
    fn note_standstill(&mut self, since: Time) {
        if !self.nodes.target.is_fleet {
            let span = since..now();
            for world in 0..self.worlds.len() {
                let span = span.clone();
                self.nodes.recorder.note(Note::Blackout { world, span });
            }
        }
    }
}
