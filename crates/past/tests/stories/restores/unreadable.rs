//! What an archive lacks, or cannot say, is an error. No reader takes it for a past in which nothing happened.

use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use reprise_archive::{Archive, Bucket, MemoryBucket, Timeline};
use reprise_past::Point::{self, End};
use reprise_past::restore::{DirectoryAt, Facts, LifeId, Recordings, Refusal, Serial};
use reprise_past::{Filter, Past};
use reprise_types::{Bytes, Identity, LogIndex, Timestamp};

use super::eras::lose_entries;
use super::operator::{accepting_loss, all, all_except, names};
use super::{Fleet, passes};
use crate::studio::{ALL, RUNTIME};

fn past_of(archive: &Archive) -> Past {
    Past {
        recording: Box::new(archive.clone()),
        runtime: RUNTIME.clone(),
        threads: 1,
        may_run_on: true,
    }
}

#[track_caller]
fn assert_fails<T>(outcome: Result<T, impl ToString>, words: &str) {
    let problem = outcome.err().expect("it should fail").to_string();
    assert!(problem.contains(words), "{problem}");
}

fn lose_log_after(fleet: &Fleet, archive: &Archive, kept: LogIndex) {
    for name in archive.segments(kept).unwrap() {
        fleet.bucket.contents().remove(&archive.path(name));
    }
}

fn history(past: &Past) -> anyhow::Result<()> {
    past.history(ALL, &Filter::default(), |_| Ok(ControlFlow::Continue(())))
}

/// The west ships a crate and sleeps, and the log of that is lost. Returns a time before that, and one within it.
fn lose_a_shipment(fleet: &mut Fleet) -> (Point, Point) {
    fleet.game("west").archive_snapshot();
    let before = fleet.point();
    fleet.play("west");
    let (kept, archive) = (
        fleet.game("west").last(),
        fleet.game("west").archive.clone(),
    );
    fleet.ship("west", "east");
    let within = fleet.point();
    fleet.play("west");
    fleet.game("west").archive_snapshot();
    lose_log_after(fleet, &archive, kept);
    (before, within)
}

#[test]
fn a_time_in_a_log_that_is_lost_before_a_snapshot_is_refused_and_others_are_not() {
    passes(|fleet| {
        let (before, within) = lose_a_shipment(fleet);
        fleet.lose();

        assert_fails(fleet.plan(all(within)), "no file has entries");
        assert_fails(fleet.drill(all(within)), "no file has entries");
        fleet.plan(all(before)).unwrap();
        fleet.restore(all(End));
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn such_a_log_may_have_dealt_with_anyone() {
    passes(|fleet| {
        let (before, _) = lose_a_shipment(fleet);

        assert_eq!(
            fleet.objections(fleet.replacing(&["west"], before)),
            ["unreadable west"]
        );
    });
}

#[test]
fn history_and_the_change_feed_do_not_end_at_such_a_gap() {
    passes(|fleet| {
        let first = fleet.game("west").world.position();
        lose_a_shipment(fleet);
        let past = past_of(&fleet.game("west").archive);

        assert_fails(history(&past), "no file has entries");
        let mut feed = past.feed(Vec::new(), Some(first)).unwrap();
        assert_fails(feed.catch_up(|_| Ok(())), "no file has entries");
    });
}

#[test]
fn history_does_not_end_where_the_last_file_is_lost() {
    passes(|fleet| {
        let (kept, archive) = (
            fleet.game("west").last(),
            fleet.game("west").archive.clone(),
        );
        fleet.play("west");
        history(&past_of(&archive)).unwrap();

        lose_log_after(fleet, &archive, kept);

        assert_fails(history(&past_of(&archive)), "a node has seen it reach");
    });
}

/// So many reads of the east's log fail.
struct Unsteady(Arc<MemoryBucket>, AtomicU32);

impl Bucket for Unsteady {
    fn get(&self, path: &str) -> io::Result<Bytes> {
        let count = |left: u32| left.checked_sub(1);
        if path.starts_with("east/")
            && path.contains("/log/")
            && (self
                .1
                .fetch_update(Ordering::SeqCst, Ordering::SeqCst, count))
            .is_ok()
        {
            return Err(io::Error::from_raw_os_error(crate::disk::EIO));
        }
        self.0.get(path)
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.0.files(folder, after)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.folders(folder)
    }

    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(path, bytes)
    }

    fn remove(&self, paths: &[String]) -> io::Result<()> {
        self.0.remove(paths)
    }
}

#[test]
fn a_read_that_fails_is_tried_again_and_then_voids_the_plan() {
    passes(|fleet| {
        fleet.ship("west", "east");
        fleet.lose();
        fleet.heartbeat();
        let plan = |failures| {
            let bucket = Arc::new(Unsteady(fleet.bucket.clone(), AtomicU32::new(failures)));
            let recordings = Recordings::new(Some(bucket), RUNTIME.clone(), Arc::new(Serial));
            fleet.plan_from(&recordings, all_except(&["east"], End))
        };

        assert_eq!(plan(2).unwrap().record, plan(0).unwrap().record);
        for failures in [3, u32::MAX] {
            assert!(matches!(plan(failures), Err(Refusal::Archive(it)) if it.contains("east/")));
        }
    });
}

#[test]
fn a_time_that_an_accepted_loss_has_given_up_is_refused_and_those_around_it_are_not() {
    passes(|fleet| {
        let kept = fleet.play("west");
        let before = fleet.point();
        fleet.play("west");
        let within = fleet.point();
        fleet.play("west");
        let stopped = fleet.point();
        lose_entries(fleet, 2);
        let after = fleet.point();
        let past = past_of(&fleet.game("west").archive);
        fleet.lose();

        for point in [within, stopped] {
            assert_fails(fleet.plan(all(point)), "has since lost");
            assert_fails(past.state_at(point), &format!("ends at position {kept}"));
        }
        assert_eq!(past.state_at(before).unwrap().world.position(), kept);
        for point in [before, after] {
            assert_eq!(names(&fleet.plan(all(point)).unwrap()), ["east", "west"]);
        }
    });
}

#[test]
fn a_position_that_it_has_given_up_takes_no_worlds_place_unless_a_loss_is_accepted() {
    passes(|fleet| {
        let kept = Point::Position(fleet.play("west"));
        let lost = Point::Position(fleet.play("west"));
        lose_entries(fleet, 1);

        assert_fails(
            fleet.plan(fleet.replacing(&["west"], lost)),
            "--accept-loss",
        );
        fleet.plan(fleet.replacing(&["west"], kept)).unwrap();
        fleet.restore(accepting_loss(fleet.replacing(&["west"], lost)));
    });
}

#[test]
fn damage_in_what_was_given_up_bars_no_later_time() {
    passes(|fleet| {
        fleet.play("west");
        let old = fleet.game("west").archive.clone();
        lose_entries(fleet, 1);
        let (position, after) = (fleet.play("west"), fleet.point());
        fleet.play("west");
        let last = old.segments(LogIndex(0)).unwrap().pop().unwrap();
        fleet.bucket.contents().insert(old.path(last), Bytes::new());

        let state = past_of(&fleet.game("west").archive).state_at(after);

        assert_eq!(state.unwrap().world.position(), position);
    });
}

#[test]
fn a_loss_that_has_given_up_nothing_leaves_every_time() {
    passes(|fleet| {
        fleet.wait(3600);
        let idle = fleet.point();
        lose_entries(fleet, 0);
        fleet.lose();

        fleet.plan(all(idle)).unwrap();
    });
}

#[test]
fn a_time_that_has_yet_to_come_is_refused_even_of_a_world_that_has_ended() {
    passes(|fleet| {
        let archive = fleet.game("west").archive.clone();
        let behind = fleet.now - Duration::from_secs(60);
        fleet.delete("west");
        let then = Point::at(fleet.tick(), behind);
        let future = Point::at(fleet.now + Duration::from_hours(9), fleet.now);

        assert_fails(fleet.plan(fleet.named(&["west"], future)), "yet to come");
        assert_fails(fleet.drill(all(future)), "yet to come");
        assert_fails(past_of(&archive).state_at(future), "yet to come");
        // The reader's clock is behind the nodes'.
        fleet.plan(fleet.named(&["west"], then)).unwrap();
        past_of(&archive).state_at(then).unwrap();
    });
}

#[test]
fn a_world_whose_latest_settings_are_lost_is_not_opened() {
    passes(|fleet| {
        let before = fleet.point();
        let (id, archive) = (
            fleet.game("west").address.id,
            fleet.game("west").archive.clone(),
        );
        let testers = Some(vec![Identity::OWNER]);
        fleet.commit(reprise_directory::set_access(id, testers.clone()));
        fleet.record_facts("west", None);
        let (after, (_, stamp)) = (fleet.point(), archive.settings_stamp().unwrap().unwrap());
        fleet.lose();
        let testers_at = |fleet: &mut Fleet, point| {
            (fleet.plan(all(point))).map(|mut it| it.worlds.pop().unwrap().settings.testers)
        };
        assert_eq!(testers_at(fleet, before), Ok(testers.clone()));

        fleet.remove_files(&fleet.life("west"), &format!("access/settings_0_{stamp}"));
        assert_eq!(testers_at(fleet, before), Ok(testers.clone()));
        fleet.remove_files(&fleet.life("west"), &format!("access/spare_0_{stamp}"));

        assert_eq!(testers_at(fleet, after), Ok(testers));
        assert_fails(testers_at(fleet, before), "access/closed");
        assert_fails(archive.settings(), "access/closed");
    });
}

#[test]
fn a_directory_says_why_it_has_no_state_at_a_time() {
    passes(|fleet| {
        let (early, then) = (Point::Time(Timestamp(1)), fleet.point());
        let at = |fleet: &Fleet, point| fleet.recordings().directory(fleet.cluster, point).unwrap();
        assert!(matches!(at(fleet, early), DirectoryAt::NotFounded));
        assert!(matches!(at(fleet, then), DirectoryAt::State(_)));

        fleet.create("young");
        fleet.directory.archive_snapshot();
        fleet.remove_files(&LifeId::directory(fleet.cluster), "log");
        let start = fleet.directory.world.time();
        assert!(matches!(at(fleet, then), DirectoryAt::Pruned(it) if it == start));

        let home = Some((fleet.cluster, reprise_types::WorldId::DIRECTORY, start));
        let facts = reprise_archive::Facts {
            home,
            ..Default::default()
        };
        let archive = fleet
            .directory
            .archive
            .in_life(Timeline::first(fleet.cluster.0));
        archive.record(&facts, &Default::default()).unwrap();
        assert!(matches!(at(fleet, then), DirectoryAt::BeforeRevision8));
    });
}
