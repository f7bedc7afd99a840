//! A life that has gone on after an accepted loss has an archive for each era, and a data folder is one more source.

use std::sync::Arc;

use reprise_archive::Timeline;
use reprise_past::Point::End;
use reprise_past::restore::{Recordings, Request, Rule, Serial};
use reprise_types::Revision;
use reprise_types::input::{Beginning, Input};
use reprise_world::World;

use super::game::Game;
use super::operator::{all, names, rolled_back};
use super::peers::trade;
use super::{Fleet, needs, passes};
use crate::studio::RUNTIME;

/// The west gives up its last entries, and goes on in an archive that begins with a snapshot of what it keeps.
pub(super) fn lose_entries(fleet: &mut Fleet, count: usize) {
    let mut old = fleet.worlds.remove("west").unwrap();
    let archive = old.archive.in_life(Timeline {
        era: 1,
        ..old.archive.life()
    });
    let mut game = Game::new(World::new(RUNTIME.clone()), old.address, archive);
    old.log.truncate(old.log.len() - count);
    (old.log.iter()).for_each(|it| game.world.apply(it, &mut Default::default()).unwrap());
    (game.archived, game.log) = (old.log.len(), old.log);
    game.archive_snapshot();
    let beginning = Beginning {
        era: 1,
        revision: Revision::NEWEST,
        predecessors: None,
    };
    game.log(fleet.tick(), Input::Begin(beginning));
    fleet.worlds.insert("west".into(), game);
    fleet.record_facts("west", None);
}

#[test]
fn a_time_before_an_accepted_loss_is_in_the_earlier_era() {
    passes(|fleet| {
        fleet.ship("west", "east");
        let before = trade(fleet);
        fleet.play("west");
        lose_entries(fleet, 1);
        fleet.ship("west", "east");
        fleet.lose();

        fleet.restore(all(before));
        assert_eq!(fleet.crates()[0], ("east", vec![1]));

        for name in ["west", "east"] {
            fleet.delete(name);
        }
        let first = Some(reprise_types::FoundingId(fleet.cluster.0 - 1));
        fleet.restore(Request {
            cluster: first,
            ..all(End)
        });
        assert_eq!(fleet.crates()[0], ("east", vec![1, 2, 3]));
    });
}

#[test]
fn the_log_that_a_restore_undoes_is_read_in_every_era() {
    needs(&[Rule::LivePeers], |fleet| {
        fleet.publish("north");
        let before = trade(fleet);
        fleet.play("west");
        lose_entries(fleet, 1);
        fleet.ship("west", "north");

        assert_eq!(
            fleet.objections(fleet.replacing(&["west"], before)),
            ["live east", "live north"]
        );
    });
}

#[test]
fn a_world_goes_back_into_its_earlier_era_to_agree() {
    needs(&[Rule::MembersAgree], |fleet| {
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.play("west");
        lose_entries(fleet, 1);
        fleet.lose();

        assert_eq!(rolled_back(&fleet.restore(all(End))), ["west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn the_past_that_was_lost_can_be_chosen_by_its_life() {
    passes(|fleet| {
        let lost = fleet.play("west");
        lose_entries(fleet, 1);
        let west = fleet.delete("west");
        let mut recordings = fleet.recordings();
        recordings.pin(Timeline::first(west.nonce));
        let request = super::operator::accepting_loss(fleet.named(&["west"], End));

        assert_eq!(
            fleet.plan_from(&recordings, request).unwrap().worlds[0].position,
            lost
        );
        // A later run is told only the position.
        assert_eq!(
            fleet
                .recordings()
                .state(&west, lost)
                .unwrap()
                .world
                .position(),
            lost
        );
    });
}

#[test]
fn a_point_that_has_expired_is_refused_and_a_later_one_is_not() {
    passes(|fleet| {
        let early = trade(fleet);
        fleet.game("west").archive_snapshot();
        let late = trade(fleet);
        fleet.remove_files(&fleet.life("west"), &format!("log/{:020}", 1));
        fleet.lose();

        assert!(
            fleet
                .failure(all(early))
                .1
                .to_string()
                .contains("goes back only to")
        );
        fleet.restore(all(late));
        assert_eq!(fleet.crates()[0], ("east", vec![1]));
    });
}

/// With the data folders of these worlds, which were lost with the last cluster.
fn with_folders(fleet: &Fleet, mut recordings: Recordings, names: &[&str]) -> Recordings {
    let lost = (fleet.ended.values()).filter(|it| names.contains(&&*it.address.name));
    for game in lost {
        let home = (
            reprise_types::FoundingId(fleet.cluster.0 - 1),
            game.address.id,
        );
        recordings.add_folder(game.address.nonce, Box::new(game.folder()), Some(home));
    }
    recordings
}

#[test]
fn worlds_are_restored_together_from_a_folder_whether_or_not_there_is_an_archive() {
    for has_archive in [false, true] {
        passes(|fleet| {
            for name in ["west", "east"] {
                fleet.stall(name);
            }
            fleet.ship("west", "east");
            fleet.lose();
            let recordings = |fleet: &Fleet| {
                let none = || Recordings::new(None, RUNTIME.clone(), Arc::new(Serial));
                with_folders(
                    fleet,
                    if has_archive {
                        fleet.recordings()
                    } else {
                        none()
                    },
                    &["west", "east"],
                )
            };

            fleet.restore_from(recordings, fleet.named(&["west", "east"], End));

            assert_eq!(
                fleet.crates(),
                [("east", vec![1]), ("west", vec![2, 3, 4, 5, 6])]
            );
        });
    }
}

#[test]
fn a_world_from_a_folder_agrees_with_one_that_comes_later_from_the_archive() {
    needs(&[Rule::MembersAgree], |fleet| {
        for name in ["west", "east"] {
            fleet.stall(name);
        }
        fleet.ship("west", "east");
        fleet.lose();

        let recordings = |fleet: &Fleet| with_folders(fleet, fleet.recordings(), &["east"]);
        fleet.restore_from(recordings, fleet.named(&["east"], End));
        assert_eq!(names(&fleet.restore(all(End))), ["west"]);

        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_folder_that_is_behind_the_archive_does_not_hide_what_followed() {
    needs(&[Rule::LivePeers], |fleet| {
        let stale = fleet.game("west").folder();
        fleet.ship("west", "east");
        let (later, reached) = (fleet.point(), fleet.game("west").world.position());
        let west = fleet.delete("west");
        let mut recordings = fleet.recordings();
        recordings.add_folder(west.nonce, Box::new(stale), None);

        let refusal = fleet
            .plan_from(&recordings, fleet.named(&["west"], End))
            .unwrap_err();

        assert!(
            refusal.to_string().contains("`east`, which is live"),
            "{refusal}"
        );
        let plan = fleet.plan_from(&recordings, fleet.named(&["west"], later));
        assert_eq!(plan.unwrap().worlds[0].position, reached);
    });
}
