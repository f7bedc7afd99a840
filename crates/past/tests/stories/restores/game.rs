//! One life of a real world, whose archive may lag behind its log.

use std::sync::Arc;
use std::time::Duration;

use reprise_archive::{Archive, Lull, Policy, Stretch, Upload};
use reprise_past::KeptLog;
use reprise_snapshot::{Label, SnapshotOptions, Writer};
use reprise_types::input::{Action, Batch, Input, Invocation, Keyed, Origin};
use reprise_types::outside::Address;
use reprise_types::{Answer, BootId, Data, Epoch, Identity, LogIndex, NodeId, Timestamp, wire};
use reprise_wal::{Entry, WorldLog};
use reprise_world::{NoticeBody, Output, World};

use crate::disk::Disk;

pub(super) struct Game {
    pub world: World,
    pub address: Address,
    pub archive: Archive,
    pub log: Vec<Batch>,
    /// How many entries the archive has.
    pub archived: usize,
    /// Whether its archive takes no more.
    pub is_stalled: bool,
}

impl Game {
    pub(super) fn new(world: World, address: Address, archive: Archive) -> Self {
        Self {
            world,
            address,
            archive,
            log: Vec::new(),
            archived: 0,
            is_stalled: false,
        }
    }

    pub(super) fn last(&self) -> LogIndex {
        LogIndex(self.log.len() as u64)
    }

    pub(super) fn log(&mut self, time: Timestamp, input: impl Into<Input>) -> Output {
        let seed = u128::from(self.address.nonce) << 64 | self.log.len() as u128;
        let (batch, mut output) = (
            Batch::new(time, seed.to_le_bytes(), vec![input.into()]),
            Output::default(),
        );
        self.world.apply(&batch, &mut output).unwrap();
        self.log.push(batch);
        if !self.is_stalled {
            self.catch_up();
        }
        output
    }

    /// It must succeed.
    pub(super) fn ask(&mut self, time: Timestamp, action: Action) {
        let (node, boot, ticket) = (NodeId(1), BootId(1), 0);
        let keyed = Keyed {
            origin: Origin { node, boot, ticket },
            caller: Identity::OWNER,
            key: u128::from(self.address.nonce) << 64 | time.0 as u128,
            action,
        };
        for notice in self.log(time, Input::Keyed(Box::new(keyed))).notices {
            if let NoticeBody::Answered(answer) = notice.body {
                assert!(
                    matches!(&answer, Answer::Ran(it) if it.result.is_ok()),
                    "{answer:?}"
                );
            }
        }
    }

    pub(super) fn call(&mut self, time: Timestamp, reducer: &str, arguments: impl Data) {
        let (reducer, arguments) = (reducer.to_owned(), arguments.to_packed().into());
        self.ask(time, Action::Invoke(Invocation { reducer, arguments }));
    }

    fn entries(&self, after: usize) -> Vec<Entry> {
        let entry = |batch| Entry {
            epoch: Epoch(1),
            data: wire::encode(batch).into(),
        };
        self.log[after..].iter().map(entry).collect()
    }

    pub(super) fn catch_up(&mut self) {
        let (after, entries) = (LogIndex(self.archived as u64), self.entries(self.archived));
        if !entries.is_empty() {
            self.archive.append(&Stretch { after, entries }).unwrap();
            self.archive.note_end(self.last()).unwrap();
        }
        self.archived = self.log.len();
    }

    /// What its one voter says of it.
    pub(super) fn lull(&self, now: Timestamp) -> Lull {
        let next = self.log.get(self.archived).map(|it| it.time);
        Lull {
            life: self.archive.life(),
            after: LogIndex(self.archived as u64),
            until: next.map_or(now, |it| it - Duration::from_micros(1)),
            quorum: 1,
            is_archived: true,
        }
    }

    pub(super) fn archive_snapshot(&mut self) {
        let disk = Arc::new(Disk::default());
        let label = Label {
            world: self.address.id,
            index: self.last(),
            epoch: Epoch(1),
            configuration: Default::default(),
        };
        let writer = Writer::new(
            disk.clone(),
            label,
            self.world.freeze(),
            None,
            0,
            SnapshotOptions::default(),
        );
        let snapshot = writer.run().unwrap().record_proof(&*disk).unwrap();
        let policy = Policy {
            snapshot_interval: Duration::ZERO,
            retention: Duration::from_hours(168),
        };
        let upload = Upload::plan(self.archive.clone(), policy, disk, snapshot, false);
        assert!(upload.unwrap().unwrap().step(usize::MAX).unwrap().is_none());
    }

    /// What a node's data folder has of it.
    pub(super) fn folder(&self) -> KeptLog {
        KeptLog {
            folder: Arc::new(Disk::default()),
            world: self.address.id,
            log: WorldLog {
                entries: self.entries(0),
                commit: self.last(),
                ..WorldLog::default()
            },
        }
    }

    pub(super) fn crates(&self) -> Vec<u64> {
        let tables = self.world.tables();
        let rows = tables.schema().table_id("cargo").map(|it| tables.rows(it));
        Vec::from_iter(
            rows.into_iter()
                .flatten()
                .map(|it| u64::from_packed(it).unwrap()),
        )
    }
}
