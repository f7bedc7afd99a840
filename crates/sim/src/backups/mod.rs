//! The archive in a simulated run: a store that has its own bad weather, and what is owed to it.

mod check;
mod deleted;
mod restorer;
pub(crate) mod steps;
mod store;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use reprise_archive::Policy;
use reprise_node::Archiving;
use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId, WorldId};

use self::restorer::Restorer;
pub(crate) use self::restorer::is_restorers;
use self::store::Store;
use crate::dice::Dice;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

pub(crate) struct Backups {
    store: Arc<Store>,
    settings: Archiving,
    outages: Vec<Outage>,
    /// The copies that may have dropped entries without seeing them archived: by a harmed disk, or for want of room.
    forgetful: BTreeSet<(NodeId, WorldId)>,
    /// Those that may never have owed some entries, which they skipped or had no vote for. Another voter did.
    bystanders: BTreeSet<(NodeId, WorldId)>,
    /// Those whose disks have dropped unsent entries. That excuses no gap unless the process then ends.
    unstored: BTreeSet<(NodeId, WorldId)>,
    /// Those that have lost only these entries, which the other two still had.
    holes: BTreeSet<(NodeId, WorldId, u64)>,
    restorer: Option<Restorer>,
    dice: Dice,
}

#[derive(Debug)]
struct Outage {
    during: Range<Moment>,
    /// Otherwise it is every node's.
    node: Option<NodeId>,
    /// One request in so many fails. With 0 they all hang instead.
    odds: u32,
}

impl Backups {
    /// Half of the seeds have an archive. Its outages end with the storm.
    pub(crate) fn draw(storm_ends: Moment, mut dice: Dice) -> Option<Self> {
        if dice.one_in(2) {
            return None;
        }
        let store = Arc::new(Store::new(dice.fork()));
        let mut settings = Archiving {
            bucket: store.clone(),
            interval: dice.millis(20..=1000),
            policy: Policy {
                snapshot_interval: dice.millis(1..=5000),
                retention: dice.millis(500..=60_000),
            },
            backlog_bytes: dice.magnitude(1 << 10..=1 << 30),
            spare_disk_bytes: 0,
            entries_per_turn: dice.magnitude(1..=512) as usize,
            pieces_per_job: dice.magnitude(1..=16) as usize,
        };
        // One run in three has no room for a spool.
        if settings.backlog_bytes.is_multiple_of(3) {
            settings.spare_disk_bytes = u64::MAX;
        }
        let outages = (0..dice.within(0..=4)).map(|_| {
            let start = Moment(dice.within(0..storm_ends.0));
            Outage {
                during: start..storm_ends.min(start + dice.millis(50..=20_000)),
                node: dice.one_in(2).then(|| *dice.pick(&FOUNDERS)),
                odds: *dice.pick(&[0, 1, 1, 3, 10]),
            }
        });
        let outages = outages.collect();
        Some(Self::new(store, settings, outages, dice))
    }

    /// One that keeps everything, and fails one in two of every node's requests for a while.
    pub(crate) fn unreliable(during: Range<Moment>, mut dice: Dice) -> Self {
        let store = Arc::new(Store::new(dice.fork()));
        let settings = Archiving {
            bucket: store.clone(),
            interval: Duration::from_millis(20),
            policy: Policy {
                snapshot_interval: Duration::from_secs(3600),
                retention: Duration::from_secs(3600),
            },
            backlog_bytes: 1 << 30,
            spare_disk_bytes: 0,
            entries_per_turn: 512,
            pieces_per_job: 16,
        };
        let (node, odds) = (None, 2);
        Self::new(store, settings, vec![Outage { during, node, odds }], dice)
    }

    /// One that never fails, and is sent the log only after this long.
    pub(crate) fn reliable(interval: Duration, dice: Dice) -> Self {
        let mut backups = Self::unreliable(Moment(0)..Moment(0), dice);
        backups.settings.interval = interval;
        backups
    }

    /// Makes every node's requests fail, or with `odds` of 0 hang.
    pub(crate) fn fail(&mut self, during: Range<Moment>, odds: u32) {
        let node = None;
        self.outages.push(Outage { during, node, odds });
    }

    /// Makes one node's requests fail, until it is [let back](Self::let_back).
    pub(crate) fn shut_out(&mut self, node: NodeId) {
        let (during, node, odds) = (Moment(0)..Moment(i64::MAX), Some(node), 1);
        self.outages.push(Outage { during, node, odds });
    }

    pub(crate) fn let_back(&mut self, node: NodeId) {
        self.outages.retain(|it| it.node != Some(node));
    }

    /// Makes every write to the archive of one world fail, or of none.
    pub(crate) fn block(&mut self, world: Option<&str>) {
        self.store.block(world.map(|it| format!("{it}/")));
    }

    /// What is really there, for a reader that no fault strikes.
    pub(crate) fn contents(&self) -> Arc<dyn reprise_archive::Bucket> {
        self.store.files.clone()
    }

    /// Removes the files whose paths begin so.
    pub(crate) fn erase(&mut self, prefix: &str) {
        let mut files = self.store.files.contents();
        files.retain(|path, _| !path.starts_with(prefix));
    }

    /// It takes a dozen snapshots in that time.
    pub(crate) fn with_retention(mut self, retention: Duration) -> Self {
        let snapshot_interval = retention / 12;
        self.settings.policy = Policy {
            snapshot_interval,
            retention,
        };
        self
    }

    pub(crate) fn with_backlog(mut self, bytes: u64, spools: bool) -> Self {
        self.settings.spare_disk_bytes = if spools { 0 } else { u64::MAX };
        self.settings.backlog_bytes = bytes;
        self
    }

    pub(crate) fn has_given_up(&self, node: NodeId, world: WorldId) -> bool {
        self.forgetful.contains(&(node, world))
    }

    pub(crate) fn has_outages(&self) -> bool {
        !self.outages.is_empty()
    }

    /// Whether a copy's disk has dropped entries that it had not seen archived.
    pub(crate) fn has_freed_room(&self, node: NodeId, world: WorldId) -> bool {
        self.unstored.contains(&(node, world))
    }

    /// Whether any copy may have dropped entries that it had not seen archived.
    pub(crate) fn may_lack_entries(&self) -> bool {
        !self.forgetful.is_empty() || !self.bystanders.is_empty()
    }

    fn new(store: Arc<Store>, settings: Archiving, outages: Vec<Outage>, dice: Dice) -> Self {
        Self {
            forgetful: BTreeSet::new(),
            bystanders: BTreeSet::new(),
            unstored: BTreeSet::new(),
            holes: BTreeSet::new(),
            restorer: None,
            store,
            settings,
            outages,
            dice,
        }
    }

    pub(crate) fn settings(&self) -> Archiving {
        self.settings.clone()
    }

    pub(crate) fn describe(&self) -> String {
        let Archiving {
            interval,
            policy,
            backlog_bytes,
            ..
        } = self.settings;
        format!(
            "archive: {interval:?}, {policy:?}, {backlog_bytes} bytes, {:?}",
            self.outages
        )
    }
}

impl Simulation {
    /// Sets the store's weather for a job of this node's. If it hangs, says until when.
    pub(crate) fn reach_archive(&mut self, node: NodeId) -> Option<Moment> {
        let (now, backups) = (self.now(), self.backups.as_ref()?);
        let is_on = |it: &&Outage| it.during.contains(&now) && it.node.is_none_or(|it| it == node);
        let outage = backups.outages.iter().find(is_on);
        backups.store.set_odds(outage.map_or(0, |it| it.odds));

        let hang = outage.filter(|it| it.odds == 0)?;
        reached("sim: the archive hangs");
        Some(hang.during.end + Duration::from_micros(1))
    }

    pub(crate) fn note_hole(&mut self, node: NodeId, entries: &BTreeSet<(WorldId, u64)>) {
        if let Some(backups) = &mut self.backups {
            (backups.holes).extend(entries.iter().map(|&(world, index)| (node, world, index)));
        }
    }

    pub(crate) fn keeps_entries_in_memory(&mut self, node: NodeId, world: WorldId) {
        (self.backups.iter_mut()).for_each(|it| _ = it.unstored.insert((node, world)));
    }

    pub(crate) fn lose_entries_in_memory(&mut self, node: NodeId) {
        if let Some(backups) = &mut self.backups {
            let lost = backups.unstored.iter().filter(|it| it.0 == node);
            backups.forgetful.extend(lost);
        }
    }

    pub(crate) fn may_have_missed_entries(&mut self, node: NodeId, world: WorldId) {
        (self.backups.iter_mut()).for_each(|it| _ = it.bystanders.insert((node, world)));
    }

    pub(crate) fn may_have_lost_entries(&mut self, node: NodeId, world: WorldId) {
        (self.backups.iter_mut()).for_each(|it| _ = it.forgetful.insert((node, world)));
    }
}
