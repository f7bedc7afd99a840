//! Data that released versions wrote must replay to the hashes that they logged. No node is started.

mod release;

use std::sync::Arc;

use anyhow::Result;
use reprise_archive::{Archive, Stretch};
use reprise_past::{Origin, Past, Point, Recording};
use reprise_sandbox::{Compilation, Runtime};
use reprise_snapshot::Snapshot;
use reprise_types::{LogIndex, Position};
use reprise_wal::Folder;

use crate::release::{Release, WORLD};

/// A recording with one origin, so that a replay cannot skip to a later snapshot.
struct StartingAt(Arc<dyn Recording>, Origin);

impl Recording for StartingAt {
    fn origins(&self) -> Result<Vec<Origin>> {
        Ok(vec![self.1])
    }

    fn open(&self, origin: &Origin) -> Result<Option<(Arc<dyn Folder>, Snapshot)>> {
        self.0.open(origin)
    }

    fn stretches(&self, after: LogIndex) -> Result<Box<dyn Iterator<Item = Result<Stretch>> + '_>> {
        self.0.stretches(after)
    }
}

/// Replays to the end from the empty world, if the recording has it, and from each snapshot.
/// Returns each origin with the last position at which the replay had the logged hashes.
fn replay(recording: Arc<dyn Recording>, runtime: &Arc<Runtime>) -> Vec<(Origin, Position)> {
    let replay = |origin: Origin| {
        let past = Past {
            recording: Box::new(StartingAt(recording.clone(), origin)),
            runtime: runtime.clone(),
            threads: 1,
            may_run_on: true,
        };
        let state = (past.state_at(Point::End))
            .unwrap_or_else(|error| panic!("from {origin:?}: {error:#}"));
        (origin, state.confirmed_at.unwrap_or(origin.position))
    };
    let origins = recording.origins().unwrap();
    origins.into_iter().map(replay).collect()
}

fn last_position(release: &Release) -> Position {
    Position(release.expected["position"].as_u64().unwrap())
}

#[test]
fn every_archive_replays_to_its_logged_hashes_from_its_start_and_from_each_snapshot() {
    let runtime = Runtime::new(Compilation::Parallel).unwrap();
    for release in Release::all() {
        eprintln!("the archive of {}", release.name);
        let bucket = reprise_server::open_bucket(release.path("archive").to_str().unwrap());
        let bucket = bucket.unwrap();
        let life = |world| Arc::new(Archive::lives(&bucket, world).unwrap().remove(0));

        let replays = replay(life(WORLD), &runtime);
        assert_eq!(replays[0].0, Origin::default());
        assert!(replays.len() > 1, "it has no snapshot");
        for (origin, agreed) in replays {
            assert!(agreed >= last_position(&release), "{origin:?}: {agreed}");
        }

        let (origin, agreed) = replay(life("twin"), &runtime)[0];
        assert!(agreed > origin.position);

        for (world, _) in release.others() {
            let (origin, agreed) = replay(life(world), &runtime)[0];
            assert!(agreed > origin.position, "{world}");
        }
    }
}

#[test]
fn every_data_folder_replays_to_its_logged_hashes() {
    let runtime = Runtime::new(Compilation::Parallel).unwrap();
    for release in Release::all() {
        for data in release.data_folders() {
            eprintln!("{} of {}", data.display(), release.name);
            let verification = reprise_server::verify(&data, None).unwrap();
            assert_eq!(verification.damage, None);
            for world in &verification.worlds {
                assert!(world.problems.is_empty(), "{world:?}");
            }
            let agreed = |name| {
                let world = verification.worlds.iter().find(|it| it.world == name);
                world.unwrap().agreed
            };
            assert!(agreed("(directory)").is_some() && agreed("twin").is_some());

            let log = reprise_server::read_kept_log(&data, WORLD, None).unwrap();
            let replays = replay(Arc::new(log), &runtime);
            assert!(!replays.is_empty());
            for (origin, agreed) in replays {
                assert!(agreed >= last_position(&release), "{origin:?}: {agreed}");
            }
        }
    }
}
