//! Reading the past from a node's data folder.

use std::sync::Arc;

use reprise_past::{KeptLog, Past, Point, Recording};
use reprise_snapshot::{Label, SnapshotOptions, Writer};
use reprise_types::{Epoch, LogIndex, WorldId, json};
use reprise_wal::WorldLog;

use crate::disk::Disk;
use crate::studio::Studio;

const WORLD: WorldId = WorldId(1);

#[test]
fn a_replay_begins_at_a_snapshot_only_if_it_is_proven() {
    let (mut truth, mut stray) = (Studio::bank(2), Studio::bank(2));
    let position = truth.transfer(0, 1, 10);
    stray.transfer(0, 1, 66);

    let disk = Arc::new(Disk::default());
    let label = Label {
        world: WORLD,
        index: stray.last,
        epoch: Epoch(1),
        configuration: Default::default(),
    };
    let (frozen, options) = (stray.world.freeze(), SnapshotOptions::default());
    let writer = Writer::new(disk.clone(), label, frozen, None, 0, options);
    let wrong = writer.run().unwrap();

    let balance = || {
        let archive = truth.archive();
        let stretches = Recording::stretches(&archive, LogIndex(0)).unwrap();
        let log = WorldLog {
            entries: stretches.flat_map(|it| it.unwrap().entries).collect(),
            commit: truth.last,
            ..WorldLog::default()
        };
        let (folder, world) = (disk.clone(), WORLD);
        let past = Past {
            recording: Box::new(KeptLog { folder, world, log }),
            ..truth.past()
        };
        let state = past.state_at(Point::Position(position)).unwrap();
        let rows = state.query("SELECT balance FROM account").unwrap();
        json::from_rows(&rows).unwrap()["rows"][0]["balance"].take()
    };
    assert_eq!(balance(), 90);

    // Nothing but the missing proof kept the replay from it.
    wrong.record_proof(&*disk).unwrap();
    assert_eq!(balance(), 34);
}
