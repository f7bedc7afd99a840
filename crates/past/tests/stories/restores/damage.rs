//! What cannot be read is never taken for nothing, and what is sound is restored without it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use reprise_archive::{Bucket, MemoryBucket, Timeline};
use reprise_past::Point::End;
use reprise_past::restore::{LifeId, Recordings, Refusal, Request, Serial, Trial};
use reprise_types::outside::Order;
use reprise_types::{Bytes, Identity, Revision};

use super::operator::{accepting_loss, all, all_except, names};
use super::peers::trade;
use super::{Fleet, passes};
use crate::studio::RUNTIME;

/// It fails to answer the first request for one of the east's log files.
struct Unsteady(Arc<MemoryBucket>, AtomicBool);

impl Bucket for Unsteady {
    fn get(&self, path: &str) -> io::Result<Bytes> {
        let is_hit = path.starts_with("east/") && path.contains("/log/");
        match is_hit && !self.1.swap(true, Ordering::Relaxed) {
            true => Err(io::ErrorKind::TimedOut.into()),
            false => self.0.get(path),
        }
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.0.files(folder, after)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.folders(folder)
    }

    fn put(&self, path: &str, _: Bytes) -> io::Result<()> {
        panic!("a plan writes {path}")
    }

    fn remove(&self, paths: &[String]) -> io::Result<()> {
        panic!("a plan removes {paths:?}")
    }
}

#[test]
fn one_request_that_fails_gives_up_no_world_even_if_a_loss_is_accepted() {
    passes(|fleet| {
        fleet.ship("west", "east");
        fleet.lose();
        let request = || accepting_loss(all_except(&["east"], End));
        let bucket = Arc::new(Unsteady(fleet.bucket.clone(), false.into()));
        let recordings = Recordings::new(Some(bucket), RUNTIME.clone(), Arc::new(Serial));

        let refusal = fleet.plan_from(&recordings, request()).unwrap_err();

        assert!(refusal.to_string().contains("did not answer"), "{refusal}");
        fleet.restore(request());
        fleet.restore(all(End));
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn an_excepted_world_that_is_damaged_is_given_up_only_if_that_is_accepted() {
    passes(|fleet| {
        fleet.ship("west", "east");
        fleet.lose();
        let whole = fleet.bucket.contents().clone();
        fleet.remove_files(&fleet.life("east"), "log");

        let request = || all_except(&["east"], End);
        for refusal in [fleet.drill(request()), fleet.plan(request())] {
            assert!(matches!(refusal, Err(Refusal::ExceptedFailed(_))));
        }

        fleet.bucket.contents().extend(whole);
        fleet.restore(request());
        fleet.restore(all(End));
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn sound_worlds_come_back_by_name_although_their_directory_is_damaged() {
    passes(|fleet| {
        fleet.publish("solo");
        fleet.ship("west", "east");
        let directory = LifeId::directory(fleet.cluster);
        let log = format!(
            "{}/{}/log",
            directory.name,
            Timeline::first(directory.nonce)
        );
        fleet.lose();
        for (path, bytes) in fleet.bucket.contents().iter_mut() {
            if path.starts_with(&log) {
                *bytes = vec![0xff; bytes.len()].into();
            }
        }

        assert!(matches!(
            fleet.plan(all(End)),
            Err(Refusal::DamagedDirectory(..))
        ));
        assert_eq!(names(&fleet.restore(fleet.named(&["solo"], End))), ["solo"]);
        assert_eq!(fleet.needed(fleet.named(&["west"], End)).0, ["east"]);
        fleet.restore(fleet.named(&["west", "east"], End));
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn no_listing_stands_in_for_a_directory_that_has_been_pruned() {
    passes(|fleet| {
        let (then, cluster) = (fleet.point(), fleet.cluster);
        fleet.publish("young");
        fleet.directory.archive_snapshot();
        fleet.remove_files(&LifeId::directory(cluster), "log");
        fleet.lose();

        for named in [None, Some(cluster)] {
            let refusal = fleet.plan(Request {
                cluster: named,
                ..all(then)
            });
            assert_eq!(refusal.unwrap_err(), Refusal::PrunedDirectory(cluster));
        }
    });
}

/// Replaces the east, and deletes the folder of its old life.
fn replace_east_and_tidy(fleet: &mut Fleet) {
    fleet.ship("west", "east");
    let ended = fleet.life("east");
    fleet.restore(fleet.replacing(&["east"], End));
    fleet.order("east", Order::Hold(false));
    fleet.remove_files(&ended, "");
}

#[test]
fn a_life_that_had_ended_before_the_point_need_not_be_in_the_archive() {
    for has_met_successor in [true, false] {
        passes(|fleet| {
            replace_east_and_tidy(fleet);
            match has_met_successor {
                true => fleet.ship("west", "east"),
                false => fleet.wait(60),
            }
            let before = trade(fleet);

            fleet.restore(fleet.replacing(&["west", "east"], before));

            fleet.assert_each_crate_is_in_one_place();
        });
    }
}

#[test]
fn one_that_may_have_heard_of_what_is_undone_must_be() {
    passes(|fleet| {
        let before = fleet.point();
        replace_east_and_tidy(fleet);
        fleet.wait(60);
        fleet.delete("east");

        assert_eq!(
            fleet.objections(fleet.replacing(&["west"], before)).len(),
            1
        );
    });
}

#[test]
fn a_second_step_with_no_time_keeps_the_first_ones_although_it_names_the_lost_cluster() {
    for first in [&["east"][..], &["east", "west"]] {
        passes(|fleet| {
            let (cluster, before) = (Some(fleet.cluster), trade(fleet));
            fleet.publish("young");
            fleet.lose();
            fleet.restore(Request {
                cluster,
                ..all_except(first, before)
            });

            let plan = fleet.restore(Request {
                cluster,
                ..all(End)
            });

            assert_eq!(
                (names(&plan), plan.record.is_none()),
                (first.to_vec(), true)
            );
            assert_eq!(fleet.crates(), [("west", vec![1, 2, 3, 4, 5, 6])]);
        });
    }
}

#[test]
fn a_trial_meets_the_quota_that_the_real_filling_would() {
    passes(|fleet| {
        let state = &fleet.game("west").world;
        let run = |caller, may_pass_quota| {
            let (name, revision, quota_bytes) = ("west", Revision::NEWEST, 8);
            let trial = Trial {
                name,
                caller,
                revision,
                quota_bytes,
                may_pass_quota,
            };
            trial.run(RUNTIME.clone(), state, 1 << 10)
        };

        run(Identity::OWNER, true).unwrap();
        let refusal = run(Identity::administrator(5), false).unwrap_err();

        assert!(refusal.to_string().contains("pass its quota"), "{refusal}");
    });
}

#[test]
fn a_directory_whose_time_is_ahead_does_not_drop_the_worlds_that_it_lists_too_late() {
    passes(|fleet| {
        let now = fleet.now;
        fleet.wait(3600);
        fleet.create("step");
        fleet.now = now;
        fleet.wait(1);
        fleet.publish("young");
        let then = fleet.point();
        fleet.wait(7200);
        fleet.lose();

        assert_eq!(
            fleet.plan(all(then)).unwrap_err(),
            Refusal::DirectoryAhead(vec!["young".into()])
        );
        assert_eq!(
            names(&fleet.restore(accepting_loss(all(then)))),
            ["east", "west"]
        );
    });
}
