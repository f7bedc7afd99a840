//! Replaying one world from a data folder, offline, and judging it as a node would.

use std::sync::Arc;

use reprise_actor::{quarantine_reason, quarantines};
use reprise_sandbox::Runtime;
use reprise_snapshot::{self as snapshot, Load, Snapshot};
use reprise_store::Audit;
use reprise_types::input::Batch;
use reprise_types::whereabouts::{self, Place};
use reprise_types::{LogIndex, NodeId, Position, WorldId};
use reprise_wal::{Entry, Folder, WorldLog};
use reprise_world::{Output, World};

use crate::{Checks, HashQuorum};

/// A node's data folder, which nothing else is using.
pub struct Verifier {
    /// Only ever read.
    pub folder: Arc<dyn Folder>,
    /// Whose it is.
    pub node: NodeId,
    /// As in [`CrashRecord::aborts`](reprise_actor::CrashRecord::aborts). The replay stops short of them.
    pub aborts: Vec<(WorldId, Place)>,
    /// Compiles the modules.
    pub runtime: Arc<Runtime>,
}

/// What came of verifying one world.
#[derive(Default)]
pub struct Verified {
    /// As far as it could be replayed, if it could be loaded.
    pub world: Option<World>,
    /// Where the replay began.
    pub from: Position,
    /// The last position at which a majority of the copies had logged the replay's hashes.
    pub agreed: Option<Position>,
    /// The position of a snapshot that lies beyond the log's last entry, if one does.
    pub unreached: Option<Position>,
    /// Everything else that is damaged, or that differs.
    pub problems: Vec<String>,
}

struct Replay<'a> {
    id: WorldId,
    world: &'a mut World,
    checks: Checks,
    /// Those that the replay should pass through, newest first.
    snapshots: Vec<Snapshot>,
}

impl Verifier {
    /// Loads every snapshot that the log goes on from, and replays the committed log from the
    /// oldest that is sound.
    pub fn verify(&self, id: WorldId, log: &WorldLog) -> Verified {
        let mut verified = Verified::default();
        if let Err(problem) = self.replay(id, log, &mut verified) {
            verified.problems.push(problem);
        }
        verified
    }

    fn replay(&self, id: WorldId, log: &WorldLog, verified: &mut Verified) -> Result<(), String> {
        let quarantines = quarantines(&self.aborts, id);

        let (origin, world, snapshots) =
            self.load(id, log, &quarantines, &mut verified.problems)?;
        let world = verified.world.insert(world);
        verified.from = world.position();
        let last = LogIndex(log.base.0.0 + log.entries.len() as u64);
        let unreached = snapshots
            .first()
            .filter(|it| log.is_held && it.label().index > last);
        verified.unreached = unreached.map(Snapshot::position);

        let ahead = quarantines.into_iter().filter(|it| it.entry > origin);
        let quarantine = ahead.min_by_key(|place| place.entry);
        let mut entries = (committed(log).filter(|(index, _)| *index > origin))
            .take_while(|(index, _)| quarantine.is_none_or(|place| *index < place.entry));
        let first = snapshots.last().filter(|it| it.label().index == origin);
        let hash_quorum = HashQuorum {
            node: self.node,
            configuration: first.map(|it| it.label().configuration).unwrap_or_default(),
            founders: log.configuration.voters,
        };
        let mut replay = Replay {
            id,
            world,
            checks: Checks::new(hash_quorum, None),
            snapshots,
        };
        let replayed = entries.try_for_each(|(index, entry)| replay.run(index, entry));
        verified.agreed = replay.checks.progress().agreed;
        replayed.and_then(|()| replay.finish())?;
        quarantine.map_or(Ok(()), |place| Err(quarantine_reason(place)))
    }

    /// Returns the state to begin with, the entry that it stands after, and the sound snapshots from
    /// there on. It is the oldest, unless a later one has got past a quarantine.
    fn load(
        &self,
        id: WorldId,
        log: &WorldLog,
        quarantines: &[Place],
        problems: &mut Vec<String>,
    ) -> Result<(LogIndex, World, Vec<Snapshot>), String> {
        let mut listed = snapshot::list(&*self.folder).map_err(|error| error.to_string())?;
        let indexes = listed.remove(&id).unwrap_or_default().into_iter().rev();

        let (mut floor, mut oldest, mut sound) = (log.base.0, None, Vec::new());
        for index in indexes {
            if index < floor {
                break;
            }
            match self.open(id, index) {
                Ok((world, snapshot)) => {
                    let passed = quarantines.iter().map(|place| place.entry);
                    floor = passed.filter(|entry| *entry <= index).fold(floor, Ord::max);
                    sound.push(snapshot);
                    oldest = Some((index, world));
                }
                Err(problem) => problems.push(format!("the snapshot at entry {index}: {problem}")),
            }
        }
        let (origin, world) = match floor {
            LogIndex(0) => (floor, reprise_actor::empty_world(id, &self.runtime)),
            _ => oldest.ok_or_else(|| format!("no sound snapshot reaches entry {floor}"))?,
        };
        Ok((origin, world, sound))
    }

    fn open(
        &self,
        id: WorldId,
        index: LogIndex,
    ) -> Result<(World, Snapshot), Box<dyn std::error::Error>> {
        let snapshot = Snapshot::open(&*self.folder, id, index)?;
        let (frozen, snapshot) = Load::run(self.folder.clone(), snapshot)?;
        let world = World::restore(self.runtime.clone(), frozen)?;
        Audit::new(world.tables().clone()).finish()?;
        Ok((world, snapshot))
    }
}

impl Replay<'_> {
    fn run(&mut self, index: LogIndex, entry: &Entry) -> Result<(), String> {
        if !entry.data.is_empty() {
            let cannot_run = |problem| format!("entry {index} cannot be run: {problem}");
            let batch = Batch::from_entry(&entry.data).map_err(|it| cannot_run(it.to_string()))?;
            whereabouts::enter(self.id, index);
            let applied = self.world.apply(&batch, &mut Output::default());
            whereabouts::leave();
            applied.map_err(|fault| cannot_run(fault.to_string()))?;

            for check in batch.checks {
                let checked = self.checks.apply(check, index, self.world);
                checked.map_err(|divergence| divergence.to_string())?;
            }
        }

        let passed = std::iter::from_fn(|| self.snapshots.pop_if(|it| it.label().index <= index));
        match passed.last().filter(|it| it.label().index == index) {
            Some(snapshot) if snapshot.hashes() != self.world.hashes() => Err(format!(
                "the snapshot at position {} is not what the log leads to",
                snapshot.position()
            )),
            _ => Ok(()),
        }
    }

    fn finish(self) -> Result<(), String> {
        let audited = Audit::new(self.world.tables().clone()).finish();
        audited.map_err(|corruption| format!("after the replay, {corruption}"))?;
        match self.checks.progress().is_disputed {
            true => Err("the copies last logged different hashes, and no two agree".to_owned()),
            false => Ok(()),
        }
    }
}

fn committed(log: &WorldLog) -> impl Iterator<Item = (LogIndex, &Entry)> {
    let indexes = (log.base.0.0 + 1..=log.commit.0).map(LogIndex);
    indexes.zip(&log.entries)
}
