//! A lost cluster comes back as one cut, whose worlds the directory lists.

use std::time::Duration;

use reprise_directory::{self as directory, Template};
use reprise_past::Point::End;
use reprise_past::restore::{Failure, LeftOut, Refusal, Request, Rule};
use reprise_types::{Identity, Position};

use super::operator::{accepting_loss, all, all_except, names, renamed, rolled_back};
use super::{Fleet, needs, passes};

/// One archive ends just before the first message between them, and the other after its outcome.
pub(super) fn lose_at_the_first_message(fleet: &mut Fleet, behind: &str) {
    fleet.stall(behind);
    fleet.ship("west", "east");
    fleet.play("west");
    fleet.play("east");
    fleet.lose();
}

#[test]
fn the_first_message_between_two_worlds_is_neither_lost_nor_doubled() {
    for (behind, ahead) in [("east", "west"), ("west", "east")] {
        needs(&[Rule::MembersAgree], |fleet| {
            lose_at_the_first_message(fleet, behind);

            let plan = fleet.restore(all(End));

            fleet.assert_each_crate_is_in_one_place();
            assert_eq!(rolled_back(&plan), [ahead]);
        });
    }
}

#[test]
fn a_world_goes_back_no_further_than_is_allowed() {
    needs(&[Rule::MembersAgree], |fleet| {
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.wait(20);
        fleet.play("west");
        fleet.lose();
        let request = |seconds| Request {
            max_rollback: Some(Duration::from_secs(seconds)),
            assumes_idle: true,
            ..all(End)
        };

        let (world, failure) = fleet.failure(request(10));

        assert_eq!(world, "west");
        assert!(
            failure
                .to_string()
                .contains("`east`. Allow that with `--max-rollback 21s`"),
            "{failure}"
        );
        assert_eq!(rolled_back(&fleet.restore(request(21))), ["west"]);
    });
}

#[test]
fn a_time_gives_the_worlds_of_that_time_whether_they_were_idle_or_have_come_or_gone_since() {
    passes(|fleet| {
        fleet.publish("gone");
        fleet.ship("west", "gone");
        let then = fleet.point();
        fleet.delete("gone");
        fleet.publish("young");
        fleet.ship("west", "young");
        fleet.lose();

        assert_eq!(names(&fleet.restore(all(then))), ["east", "gone", "west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_deleted_world_comes_back_if_its_peers_archive_lacks_its_last_message() {
    needs(&[Rule::DirectoryHears], |fleet| {
        fleet.publish("quiet");
        fleet.delete("quiet");
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.delete("west");
        fleet.lose();

        assert_eq!(names(&fleet.restore(all(End))), ["east", "west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn so_it_does_whatever_the_clocks_say() {
    needs(&[Rule::DirectoryHears], |fleet| {
        let now = fleet.now;
        fleet.wait(600);
        fleet.play("east");
        fleet.now = now;
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.delete("west");
        fleet.wait(45);
        fleet.lose();

        assert_eq!(fleet.failure(all(End)), ("east".into(), Failure::Lagging));
        fleet.restore(Request {
            max_rollback: Some(Duration::from_hours(1)),
            ..all(End)
        });
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn so_it_does_although_its_name_has_been_used_again() {
    needs(&[Rule::DirectoryHears], |fleet| {
        fleet.stall("east");
        fleet.ship("west", "east");
        let first = fleet.delete("west");
        fleet.publish("west");
        fleet.delete("west");
        fleet.lose();

        assert_eq!(fleet.restore(all(End)).worlds[1].from, first);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn so_does_the_life_before_a_restore_whose_last_message_an_archive_lacks() {
    for name in ["west", "weald"] {
        needs(&[Rule::DirectoryHears], |fleet| {
            fleet.stall("east");
            fleet.ship("west", "east");
            let first = fleet.delete("west");
            fleet.restore(renamed(&first, name, End));
            fleet.lose();

            assert_eq!(names(&fleet.restore(all(End))), ["east", "west"]);
            fleet.assert_each_crate_is_in_one_place();
        });
    }
}

#[test]
fn so_does_a_life_that_a_tenant_has_replaced_although_its_peer_is_another_tenants() {
    needs(&[Rule::DirectoryHears], |fleet| {
        fleet.stall("east");
        fleet.ship("west", "east");
        let ledger = Some(fleet.ledger().narrowed_to(vec!["we*".into()]));
        fleet.restore(Request {
            ledger,
            ..fleet.replacing(&["west"], End)
        });
        fleet.lose();

        assert_eq!(names(&fleet.restore(all(End))), ["east", "west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_copy_is_a_world_of_its_own_and_holds_up_nothing() {
    needs(&[Rule::DirectoryHears], |fleet| {
        fleet.copy(&fleet.life("west"), "beside", End);
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.delete("west");
        fleet.lose();

        assert_eq!(names(&fleet.restore(all(End))), ["beside", "east", "west"]);
        fleet.delete("beside");
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_world_goes_back_to_before_it_paid_one_that_the_directorys_archive_lacks() {
    needs(&[Rule::FutureWorlds], |fleet| {
        fleet.directory.is_stalled = true;
        fleet.publish("young");
        fleet.ship("west", "young");
        fleet.lose();

        assert_eq!(rolled_back(&fleet.restore(all(End))), ["west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_world_that_has_given_up_on_a_deleted_one_is_not_taken_back() {
    passes(|fleet| {
        fleet.send("west", "east");
        fleet.advance("west", "east");
        fleet.delete_without_state("east");
        fleet.advance("west", "east");
        fleet.wait(90);
        let played = fleet.play("west");
        fleet.lose();

        assert_eq!(fleet.restore(all(End)).worlds[0].position, played);
    });
}

#[test]
fn no_cut_is_made_just_after_a_world_was_deleted_without_its_state() {
    needs(&[Rule::RecentForced], |fleet| {
        fleet.publish("relay");
        fleet.stall("west");
        fleet.ship("west", "relay");
        fleet.ship("relay", "east");
        fleet.delete_without_state("relay");
        fleet.lose();

        assert!(matches!(
            fleet.plan(all(End)),
            Err(Refusal::RecentForcedDeletion(_))
        ));
        fleet.restore(accepting_loss(all(End)));
    });
}

#[test]
fn a_message_for_a_world_that_had_ended_is_settled_by_its_final_receipts() {
    passes(|fleet| {
        fleet.send("west", "east");
        fleet.advance("west", "east");
        fleet.delete("east");
        for _ in 0..2 {
            fleet.lose();
            fleet.restore(all(End));
        }

        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_template_and_its_unfilled_match_come_back_with_their_terms() {
    passes(|fleet| {
        let (world, nonce) = (fleet.game("west").address.id, fleet.draw());
        let terms = Template {
            world,
            max_matches: 9,
            ..Template::default()
        };
        fleet.commit(directory::set_template(world, Some(terms)));
        fleet.commit(directory::create_match(
            world,
            "x",
            Identity::OWNER,
            nonce,
            &[],
        ));
        fleet.begin("west--x");
        fleet.lose();

        let plan = fleet.record(all(End));

        let [_, template, unfilled] = &plan.worlds[..] else {
            panic!("{plan:?}")
        };
        assert_eq!(unfilled.position, Position(0));
        // The run dies as the worlds are created.
        [unfilled, template]
            .into_iter()
            .for_each(|it| fleet.create_pending(it));
        let id = fleet.game("west").address.id;
        assert_eq!(
            directory::template(fleet.tables(), id).unwrap().max_matches,
            9
        );
        let own = fleet.game("west--x").address.id;
        assert_eq!(
            directory::match_of(fleet.tables(), own).unwrap().template,
            id
        );
    });
}

#[test]
fn an_earlier_time_does_not_undo_the_closing_of_a_world_or_bring_back_a_quota_that_was_lifted() {
    passes(|fleet| {
        let set_quota = |fleet: &mut Fleet, bytes| {
            fleet.commit(directory::set_quota("west", bytes));
            let now = fleet.tick();
            fleet
                .game("west")
                .ask(now, reprise_types::input::Action::SetQuota(bytes));
        };
        set_quota(fleet, Some(7_654_321));
        let then = fleet.point();
        set_quota(fleet, None);
        let id = fleet.game("west").address.id;
        fleet.commit(directory::set_access(id, Some(Vec::new())));
        fleet.record_facts("west", None);
        fleet.lose();

        fleet.restore(all(then));

        let id = fleet.game("west").address.id;
        let settings = directory::settings(fleet.tables(), id);
        assert_eq!(
            (settings.quota_bytes, settings.testers),
            (None, Some(Vec::new()))
        );
    });
}

#[test]
fn a_quota_that_only_the_state_has_outlives_its_cluster() {
    passes(|fleet| {
        let now = fleet.tick();
        fleet
            .game("west")
            .ask(now, reprise_types::input::Action::SetQuota(Some(2 << 20)));
        fleet.lose();

        fleet.restore(all(End));

        assert_eq!(directory::quota(fleet.tables(), "west"), Some(2 << 20));
    });
}

#[test]
fn no_position_goes_down_after_restores_in_quick_succession() {
    needs(&[Rule::Floors], |fleet| {
        let then = fleet.point();
        for _ in 0..4 {
            fleet.restore(fleet.replacing(&["west"], End));
        }
        let seen = fleet.play("west");
        fleet.lose();

        fleet.restore(all(then));

        assert!(fleet.game("west").world.position() > seen);
    });
}

#[test]
fn a_world_that_was_begun_afresh_is_neither_overwritten_nor_taken_for_the_lost_one() {
    passes(|fleet| {
        let old = fleet.cluster;
        fleet.lose();
        fleet.publish("east");
        let from_old = |request| Request {
            cluster: Some(old),
            ..request
        };

        assert_eq!(
            fleet.plan(all(End)).unwrap_err(),
            Refusal::AmbiguousCluster(vec![old, fleet.cluster])
        );
        assert_eq!(
            fleet.plan(from_old(all(End))).unwrap_err(),
            Refusal::NamesTaken(vec!["east".into()])
        );
        let request = fleet.giving_up(from_old(all_except(&["east"], End)));
        let plan = fleet.restore(request);

        assert!(matches!(plan.left_out["east"], LeftOut::Failed(_)));
        fleet.assert_each_crate_is_in_one_place();
        assert_eq!(names(&fleet.drill(all(End)).unwrap()), ["east", "west"]);
    });
}

#[test]
fn nor_does_a_first_restore_by_name_drop_a_lost_world_whose_name_it_has_taken() {
    passes(|fleet| {
        let first = fleet.delete("east");
        fleet.publish("east");
        let (west, second) = (fleet.life("west"), fleet.life("east"));
        fleet.lose();
        fleet.publish("east");
        let taken = Refusal::OthersFailed([("east".into(), Failure::NameTaken)].into());

        for request in [
            renamed(&west, "west", End),
            renamed(&first, "old-east", End),
        ] {
            assert_eq!(fleet.plan(request).unwrap_err(), taken);
        }
        fleet.restore(renamed(&second, "eastern", End));
        assert_eq!(names(&fleet.restore(all(End))), ["west"]);
    });
}

#[test]
fn a_cluster_that_has_gone_on_since_it_was_replaced_must_be_chosen_or_passed_over_by_name() {
    passes(|fleet| {
        let old = fleet.cluster;
        fleet.lose();
        fleet.restore(all(End));
        let new = std::mem::replace(&mut fleet.cluster, old);
        fleet.heartbeat();
        fleet.cluster = new;
        fleet.heartbeat();

        assert_eq!(
            fleet.drill(all(End)).unwrap_err(),
            Refusal::AmbiguousCluster(vec![old, new])
        );
        let plan = fleet
            .drill(Request {
                cluster: Some(new),
                ..all(End)
            })
            .unwrap();
        assert_eq!(plan.worlds[1].from, fleet.life("west"));
        assert!(fleet.drill(fleet.named(&["west"], End)).is_ok());
    });
}

#[test]
fn a_sender_goes_back_for_messages_that_have_just_ended_as_unknown() {
    needs(&[Rule::MarkIsTheEnd], |fleet| {
        fleet.send("west", "east");
        fleet.advance("west", "east");
        fleet.directory.is_stalled = true;
        fleet.delete_without_state("east");
        fleet.advance("west", "east");
        fleet.lose();

        assert_eq!(rolled_back(&fleet.restore(all(End))), ["west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_message_for_a_world_itself_follows_it_to_another_name_and_back() {
    for steps in 0..3 {
        passes(|fleet| {
            fleet.send("west", "west");
            (0..steps).for_each(|_| _ = fleet.advance("west", "west"));
            for (from, to) in [("west", "weald"), ("weald", "west")] {
                let life = fleet.delete(from);
                fleet.restore(renamed(&life, to, End));
            }

            assert_eq!(fleet.crates(), [("west", vec![1, 2, 3, 4, 5, 6])]);
        });
    }
}
