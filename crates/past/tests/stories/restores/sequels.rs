//! One cut serves every step of a restore, and its record serves every later restore.

use reprise_past::Point::{self, End};
use reprise_past::restore::{LeftOut, LifeId, Rule};
use reprise_types::outside::Order;

use super::lost_clusters::lose_at_the_first_message;
use super::operator::{accepting_loss, all, all_except, lives, names, renamed, rolled_back};
use super::peers::trade;
use super::{Fleet, Without, needs, passes};

#[test]
fn a_restore_in_steps_loses_no_message_in_whatever_order_or_form() {
    for (behind, first, second) in [
        ("east", "east", "west"),
        ("east", "west", "east"),
        ("west", "east", "west"),
        ("west", "west", "east"),
    ] {
        for is_by_name in [false, true] {
            needs(&[Rule::MembersAgree], |fleet| {
                lose_at_the_first_message(fleet, behind);
                let step = |fleet: &Fleet, name, later: &[&str]| match is_by_name {
                    true => fleet.named(&[name], End),
                    false => all_except(later, End),
                };

                assert_eq!(
                    names(&fleet.restore(step(fleet, first, &[second]))),
                    [first]
                );
                fleet.crates();
                assert!(fleet.restore(step(fleet, second, &[])).record.is_none());

                fleet.assert_each_crate_is_in_one_place();
            });
        }
    }
}

#[test]
fn a_waiting_message_follows_a_receiver_that_has_been_renamed_and_lost_again() {
    needs(
        &[Without::Rule(Rule::MembersAgree), Without::LaterDirectories],
        |fleet| {
            lose_at_the_first_message(fleet, "east");
            fleet.restore(renamed(&fleet.life("east"), "eastern", End));
            fleet.lose();

            assert_eq!(names(&fleet.restore(all(End))), ["eastern", "west"]);

            assert_eq!(
                fleet.crates(),
                [("eastern", vec![1]), ("west", vec![2, 3, 4, 5, 6])]
            );
        },
    );
}

#[test]
fn a_second_step_to_the_same_time_fills_what_the_first_has_recorded() {
    passes(|fleet| {
        fleet.stall("east");
        fleet.ship("west", "east");
        let then = fleet.point();
        fleet.lose();
        let idle = |request| reprise_past::restore::Request {
            assumes_idle: true,
            ..request
        };
        fleet.restore(idle(all_except(&["west"], then)));

        for request in [all(then), fleet.named(&["west"], then)] {
            let plan = fleet.plan(idle(request)).unwrap();
            assert_eq!(
                (rolled_back(&plan), plan.record.is_none()),
                (vec!["west"], true)
            );
        }
    });
}

#[test]
fn a_restore_that_was_cut_short_gives_way_to_one_to_a_later_time() {
    passes(|fleet| {
        let early = fleet.point();
        let (played, late) = (fleet.play("west"), fleet.point());
        fleet.record(fleet.replacing(&["west"], early));

        assert_eq!(
            fleet.restore(fleet.named(&["west"], late)).worlds[0].position,
            played
        );
    });
}

#[test]
fn a_later_step_to_another_time_is_compared_with_the_first() {
    needs(&[Rule::GrowthHears], |fleet| {
        let (east, before) = (fleet.life("east"), trade(fleet));
        fleet.wait(60);
        fleet.play("east");
        let after = fleet.point();
        fleet.lose();
        fleet.restore(all_except(&["east"], before));
        fleet.copy(&fleet.life("west"), "look", End);

        for request in [lives(&[&east], after), all(after)] {
            assert_eq!(fleet.objections(request), ["undone west"]);
        }
    });
}

#[test]
fn so_it_is_although_the_first_has_passed_its_crate_on_and_gone() {
    needs(&[Rule::LivePeers], |fleet| {
        let (east, before) = (fleet.life("east"), trade(fleet));
        fleet.wait(60);
        fleet.play("east");
        let after = fleet.point();
        fleet.lose();
        fleet.restore(all_except(&["east"], before));
        fleet.publish("north");
        fleet.ship("west", "north");
        fleet.delete("west");

        assert!(fleet.plan(lives(&[&east], after)).is_err());
        fleet.restore(all(End));
        assert_eq!(fleet.crates(), [("north", vec![1])]);

        fleet.delete("east");
        let west = fleet
            .ended
            .values()
            .find(|it| it.address.name == "west")
            .unwrap()
            .address
            .nonce;
        let west = LifeId {
            name: "west".into(),
            nonce: west,
        };
        assert_eq!(
            fleet.objections(lives(&[&west, &east], after)),
            ["live north"]
        );
    });
}

#[test]
fn the_first_step_by_name_to_a_time_is_compared_with_the_worlds_that_stay_pending() {
    passes(|fleet| {
        let before = trade(fleet);
        fleet.lose();

        assert_eq!(fleet.needed(fleet.named(&["west"], before)).0, ["east"]);
        fleet.restore(accepting_loss(fleet.named(&["west"], before)));

        assert!(rolled_back(&fleet.restore(all(End))).is_empty());
        assert_eq!(fleet.crates()[0], ("east", vec![1]));
    });
}

/// A second cluster that was restored to before the west paid `young`, which began later.
fn undo_a_payee(fleet: &mut Fleet) -> LifeId {
    fleet.delete("east");
    let before = fleet.point();
    fleet.publish("young");
    fleet.ship("west", "young");
    let young = fleet.life("young");
    fleet.lose();
    fleet.restore(all(before));
    young
}

#[test]
fn a_world_that_one_restore_has_undone_is_not_brought_back_by_the_next() {
    needs(&[Without::LaterDirectories], |fleet| {
        let young = undo_a_payee(fleet);
        let later = fleet.point();

        assert!(fleet.plan(all(End)).unwrap().worlds.is_empty());
        fleet.lose();
        assert_eq!(names(&fleet.plan(all(later)).unwrap()), ["west"]);
        assert_eq!(names(&fleet.restore(all(End))), ["west"]);
        assert_eq!(fleet.objections(lives(&[&young], End)), ["undone west"]);
    });
}

#[test]
fn nor_after_its_peer_is_renamed_or_replaced_by_a_copy() {
    for is_copy in [false, true] {
        needs(&[Without::LaterDirectories], |fleet| {
            undo_a_payee(fleet);
            let west = fleet.delete("west");
            match is_copy {
                true => fleet.copy(&west, "weald", End),
                false => drop(fleet.restore(renamed(&west, "weald", End))),
            }
            fleet.lose();

            assert_eq!(names(&fleet.restore(all(End))), ["weald"]);
            fleet.assert_each_crate_is_in_one_place();
        });
    }
}

#[test]
fn nor_if_it_heard_from_no_other_and_clusters_are_lost_amid_their_restores() {
    needs(&[Without::LaterDirectories], |fleet| {
        let before = fleet.point();
        fleet.publish("young");
        fleet.lose();
        fleet.record(all(before));
        fleet.lose();
        let plan = fleet.record(all(End));
        fleet.create_pending(&plan.worlds[1]);
        fleet.lose();

        assert_eq!(names(&fleet.restore(all(End))), ["east", "west"]);
        fleet.restore(fleet.named(&["young"], End));
    });
}

#[test]
fn a_restore_that_was_played_and_given_up_whole_does_not_bind_the_next() {
    passes(|fleet| {
        let early = trade(fleet);
        fleet.delete("west");
        let late = fleet.point();
        fleet.lose();
        fleet.restore(all(early));
        (0..2).for_each(|_| fleet.ship("west", "east"));
        for name in ["west", "east"] {
            fleet.delete(name);
        }

        fleet.restore(all(late));

        assert_eq!(fleet.crates(), [("east", vec![1])]);
    });
}

#[test]
fn a_second_run_to_a_time_does_not_bring_back_what_was_played_and_deleted_since_the_first() {
    needs(&[Rule::LivePeers], |fleet| {
        fleet.publish("annex");
        let other_time = fleet.point();
        fleet.play("west");
        let time = fleet.point();
        fleet.lose();
        fleet.restore(all_except(&["annex"], time));
        fleet.ship("west", "east");
        fleet.delete("west");

        assert_eq!(fleet.objections(all(other_time)), ["live east"]);
        let plan = fleet.restore(all(time));

        assert_eq!(names(&plan), ["annex"]);
        assert_eq!(
            Vec::from_iter(plan.left_out.into_values()),
            [LeftOut::Live, LeftOut::Deleted]
        );
    });
}

#[test]
fn a_restore_that_is_cut_short_and_cleared_away_begins_again_from_its_source() {
    passes(|fleet| {
        let first = fleet.delete("west");
        let plan = fleet.record(lives(&[&first], End));
        fleet.create_pending(&plan.worlds[0]);
        let stub = fleet.delete("west");

        assert_eq!(fleet.restore(lives(&[&stub], End)).worlds[0].from, first);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn so_does_one_of_two_worlds_of_which_the_first_had_opened() {
    needs(&[Rule::MembersAgree], |fleet| {
        lose_at_the_first_message(fleet, "west");
        let old = [fleet.life("west"), fleet.life("east")];
        let both = || lives(&[&old[0], &old[1]], End);
        fleet.record(both());
        fleet.restore(lives(&[&old[0]], End));
        fleet.delete("west");

        fleet.restore(both());

        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_later_restore_goes_on_without_the_logs_of_a_lost_clusters_lives() {
    passes(|fleet| {
        fleet.ship("west", "east");
        let old = [fleet.life("west"), fleet.life("east")];
        fleet.lose();
        fleet.restore(all(End));
        old.iter().for_each(|it| fleet.remove_files(it, ""));
        let before = trade(fleet);

        fleet.restore(fleet.replacing(&["west", "east"], before));
        fleet.lose();
        fleet.restore(all(End));

        assert_eq!(
            fleet.crates(),
            [("east", vec![1]), ("west", vec![2, 3, 4, 5, 6])]
        );
    });
}

#[test]
fn a_life_that_no_directory_has_is_known_for_a_successor_by_its_own_log() {
    needs(&[Rule::LivePeers], |fleet| {
        fleet.directory.is_stalled = true;
        fleet.restore(fleet.replacing(&["west"], End));
        fleet.order("west", Order::Hold(false));
        let beyond = fleet.life("west");
        fleet.lose();
        fleet.restore(all(End));
        fleet.ship("west", "east");
        fleet.delete("west");

        let at = Point::Position(fleet.ended[&beyond.nonce].world.position());
        assert_eq!(fleet.objections(lives(&[&beyond], at)), ["live east"]);
    });
}

#[test]
fn a_pending_name_whose_source_another_cluster_has_let_expire_is_refused_with_a_remedy() {
    passes(|fleet| {
        let east = fleet.life("east");
        fleet.lose();
        fleet.restore(all_except(&["east"], End));
        fleet.remove_files(&east, "");
        let ends = format!(".ends/{}_", east.name);
        (fleet.bucket.contents()).retain(|path, _| !path.starts_with(&ends));
        let assert_refused = |fleet: &mut Fleet, request| {
            let (name, failure) = fleet.failure(request);
            let says_how = failure.to_string().contains("`reprise world delete`");
            assert!(name == "east" && says_how, "{failure}");
        };

        assert_refused(fleet, all(End));
        assert_refused(fleet, lives(&[&east], End));
        fleet.lose();
        assert_refused(fleet, all(End));

        let request = fleet.giving_up(all_except(&["east"], End));
        assert_eq!(names(&fleet.restore(request)), ["west"]);
    });
}
