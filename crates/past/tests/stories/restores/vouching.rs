//! A restore never settles for less than was asked, and a world that is listed is restored or named as a failure.

use std::time::Duration;

use reprise_past::Point::{self, End};
use reprise_past::restore::{Failure, LeftOut, LifeId, Refusal, Request, Rule};
use reprise_types::{LogIndex, Position};

use super::operator::{accepting_loss, all, all_except, names, rolled_back};
use super::{needs, passes};

#[test]
fn no_restore_to_a_time_settles_for_an_archive_that_ends_too_soon() {
    needs(&[Rule::Vouching], |fleet| {
        fleet.stall("west");
        fleet.play("west");
        let then = fleet.point();
        fleet.lose();

        for request in [all(then), fleet.named(&["west", "east"], then)] {
            assert_eq!(
                fleet.failure(request.clone()),
                ("west".into(), Failure::Behind)
            );
            assert!(
                fleet
                    .plan(Request {
                        assumes_idle: true,
                        ..request
                    })
                    .is_ok()
            );
        }
    });
}

#[test]
fn nor_for_a_directory_that_may_lack_a_world() {
    needs(&[Rule::Vouching], |fleet| {
        fleet.directory.is_stalled = true;
        fleet.publish("young");
        let then = fleet.point();

        assert_eq!(
            fleet.failure(all(then)),
            ("(directory)".into(), Failure::Behind)
        );
        fleet.wait(35);
        fleet.lose();
        assert_eq!(
            fleet.failure(all(End)),
            ("(directory)".into(), Failure::Lagging)
        );
    });
}

#[test]
fn a_drill_to_a_recent_time_passes_with_the_next_heartbeat_even_if_a_world_has_no_module() {
    needs(&[Rule::Vouching], |fleet| {
        fleet.heartbeat();
        fleet.create("bare");
        let then = fleet.point();

        assert!(fleet.drill(all(then)).unwrap_err().may_pass_soon());
        fleet.heartbeat();
        assert_eq!(
            names(&fleet.drill(all(then)).unwrap()),
            ["bare", "east", "west"]
        );
    });
}

#[test]
fn a_world_that_is_published_after_its_archive_has_stalled_is_not_taken_for_empty() {
    needs(&[Rule::Vouching], |fleet| {
        fleet.create("late");
        fleet.stall("late");
        fleet.publish("late");
        fleet.wait(35);
        let then = fleet.point();
        fleet.lose();

        assert_eq!(fleet.failure(all(then)), ("late".into(), Failure::Behind));
        assert_eq!(fleet.failure(all(End)), ("late".into(), Failure::Lagging));
    });
}

#[test]
fn a_world_whose_log_has_gone_is_not_said_to_have_had_no_module_nor_replaced_by_its_last_life() {
    passes(|fleet| {
        fleet.restore(fleet.replacing(&["east"], End));
        let then = fleet.point();
        fleet.lose();
        fleet.remove_files(&fleet.life("east"), "log");

        for at in [End, then] {
            assert_eq!(fleet.failure(all(at)).0, "east");
            let request = fleet.giving_up(all_except(&["east"], at));
            let plan = fleet.plan(request).unwrap();
            assert_eq!(names(&plan), ["west"]);
            assert!(matches!(plan.left_out["east"], LeftOut::Failed(_)));
        }
    });
}

#[test]
fn a_drill_notices_that_the_last_files_have_gone() {
    passes(|fleet| {
        for (name, problem) in [
            ("west", "a node has seen it reach"),
            ("east", "was deleted at entry"),
        ] {
            let (life, last) = (fleet.life(name), fleet.game(name).last());
            if name == "east" {
                fleet.delete(name);
            }
            fleet.remove_files(&life, &format!("log/{:020}", last.0));

            let refusal = fleet.drill(fleet.named(&[name], End)).unwrap_err();

            assert!(refusal.to_string().contains(problem), "{refusal}");
        }
    });
}

#[test]
fn a_world_that_was_made_just_before_the_loss_is_made_again_although_the_archive_has_nothing_of_it()
{
    passes(|fleet| {
        fleet.wait(100);
        let bucket = std::mem::take(&mut fleet.own_bucket);
        fleet.create("stub");
        fleet.own_bucket = bucket;
        fleet.send("west", "stub");
        fleet.advance("west", "stub");
        let stub = fleet.worlds.remove("stub").unwrap();
        fleet.ended.insert(stub.address.nonce, stub);
        fleet.lose();

        let plan = fleet.restore(all(End));

        assert_eq!(
            (plan.worlds[1].position, rolled_back(&plan)),
            (Position(0), vec![])
        );
        fleet.publish("stub");
        assert_eq!(fleet.crates()[0], ("stub", vec![1]));
    });
}

#[test]
fn so_it_is_if_the_directorys_recording_begins_within_the_margin() {
    passes(|fleet| {
        fleet.directory.archive_snapshot();
        fleet.remove_files(&LifeId::directory(fleet.cluster), "log");
        let bucket = std::mem::take(&mut fleet.own_bucket);
        fleet.create("stub");
        fleet.own_bucket = bucket;
        fleet.worlds.remove("stub");
        fleet.lose();

        assert_eq!(names(&fleet.restore(all(End))), ["east", "stub", "west"]);
    });
}

#[test]
fn the_stub_of_a_restore_that_was_cut_short_stands_at_its_source_and_holds_up_no_later_one() {
    passes(|fleet| {
        fleet.ship("west", "east");
        let east = fleet.life("east");
        fleet.lose();
        let plan = fleet.record(all(End));
        fleet.create_pending(&plan.worlds[0]);
        fleet.lose();

        assert_eq!(fleet.restore(all(End)).worlds[0].from, east);
        fleet.assert_each_crate_is_in_one_place();

        fleet.delete("east");
        let later = fleet.point();
        assert_eq!(names(&fleet.plan(all(later)).unwrap()), [""; 0]);
        assert_eq!(names(&fleet.drill(all(later)).unwrap()), ["west"]);
    });
}

#[test]
fn a_time_after_the_next_cluster_was_founded_gives_the_lost_one_as_it_ended() {
    passes(|fleet| {
        fleet.create("bare");
        fleet.lose();
        let later = fleet.point();

        assert_eq!(names(&fleet.restore(all(later))), ["bare", "east", "west"]);
    });
}

#[test]
fn a_world_that_is_far_behind_takes_no_other_back_if_it_is_excepted() {
    needs(&[Rule::Vouching], |fleet| {
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.wait(3600);
        let played = fleet.play("west");
        fleet.lose();

        assert_eq!(fleet.failure(all(End)), ("east".into(), Failure::Lagging));
        assert!(matches!(
            fleet.plan(fleet.named(&["west"], End)),
            Err(Refusal::OthersFailed(_))
        ));
        for request in [
            fleet.giving_up(all_except(&["east"], End)),
            accepting_loss(fleet.named(&["west"], End)),
        ] {
            for assumes_idle in [false, true] {
                let plan = fleet
                    .plan(Request {
                        assumes_idle,
                        ..request.clone()
                    })
                    .unwrap();
                assert_eq!(plan.worlds[0].position, played);
                assert!(matches!(plan.left_out["east"], LeftOut::Failed(_)));
            }
        }
        fleet.restore(accepting_loss(all_except(&["east"], End)));
        assert_eq!(
            fleet.objections(fleet.named(&["east"], End)),
            ["incomplete east"]
        );
    });
}

#[test]
fn a_refusal_blames_the_peer_that_takes_a_world_furthest_back() {
    passes(|fleet| {
        fleet.publish("north");
        fleet.stall("north");
        fleet.ship("west", "north");
        fleet.wait(3600);
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.lose();
        let idle = |request| Request {
            assumes_idle: true,
            ..request
        };

        assert!(
            fleet
                .failure(idle(all(End)))
                .1
                .to_string()
                .contains("without `north`")
        );
        let request = fleet.giving_up(idle(all_except(&["north"], End)));
        assert_eq!(rolled_back(&fleet.restore(request)), ["west"]);
    });
}

#[test]
fn a_fence_shows_that_a_world_was_idle_once_the_archive_has_reached_it() {
    passes(|fleet| {
        fleet.heartbeat();
        let (now, last) = (fleet.point(), fleet.game("west").last());
        let fenced = |last| {
            let mut request = fleet.replacing(&["west"], now);
            request.replaced[0].fence = Some((1, last));
            fleet.plan_from(&fleet.recordings(), request)
        };

        assert!(fenced(LogIndex(last.0 + 1)).unwrap_err().may_pass_soon());
        assert!(fenced(last).is_ok());
    });
}

#[test]
fn an_age_is_not_counted_on_a_clock_that_was_ahead() {
    passes(|fleet| {
        let now = fleet.now;
        fleet.wait(3600);
        fleet.play("west");
        let folder = fleet.game("west").folder();
        let mut recordings = fleet.recordings();
        recordings.add_folder(fleet.life("west").nonce, Box::new(folder), None);
        let time = now - Duration::from_millis(1);

        let refusal = fleet.plan_from(
            &recordings,
            fleet.replacing(&["west"], Point::Ago { time, now }),
        );

        assert!(refusal.unwrap_err().to_string().contains("s ahead"));
    });
}
