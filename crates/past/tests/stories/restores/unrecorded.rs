//! Where no record says what has become of a world, a restore does not guess.

use std::sync::Arc;

use reprise_archive::{Archive, Timeline};
use reprise_past::Point::End;
use reprise_past::restore::{LeftOut, LifeId, Listing, Refusal, Request, Rule};
use reprise_types::input::Input;
use reprise_types::{NodeId, Pledge, Revision};

use super::operator::{accepting_loss, all, lives, names, rolled_back, wanted};
use super::peers::trade;
use super::{Fleet, needs, passes};

const SEVEN: Revision = Revision(7);

/// Begins the pair again at revision 7.
fn at_seven(fleet: &mut Fleet) {
    *fleet = Fleet::new(fleet.without);
    fleet.revision = SEVEN;
    fleet.publish_pair();
}

fn upgrade(fleet: &mut Fleet) {
    let (node, revision, now) = (NodeId(1), Revision::NEWEST, fleet.tick());
    fleet.revision = revision;
    (fleet.worlds.values_mut())
        .for_each(|it| drop(it.log(now, Input::Revise(vec![Pledge { node, revision }]))));
}

#[test]
fn a_world_that_began_before_revision_8_is_restored_like_any_other() {
    needs(&[Rule::LivePeers], |fleet| {
        at_seven(fleet);
        fleet.send("west", "east");
        let before = fleet.point();
        // At that revision a binding leaves no trace in the state.
        (0..2).for_each(|_| _ = fleet.advance("west", "east"));
        upgrade(fleet);

        assert_eq!(
            fleet.objections(fleet.replacing(&["west"], before)),
            ["live east"]
        );
        fleet.restore(fleet.replacing(&["west", "east"], before));
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn one_that_ended_before_it_is_refused_if_it_has_traded_and_so_is_its_peer() {
    needs(&[Rule::Unrecorded], |fleet| {
        at_seven(fleet);
        fleet.publish("quiet");
        let before = trade(fleet);
        for name in ["east", "quiet"] {
            fleet.delete(name);
        }
        upgrade(fleet);

        assert_eq!(
            fleet.objections(fleet.named(&["east"], End)),
            ["unrecorded east"]
        );
        assert_eq!(
            fleet.objections(fleet.replacing(&["west"], before)),
            ["unrecorded east"]
        );
        fleet.restore(fleet.named(&["quiet"], End));
        fleet.restore(fleet.replacing(&["west"], End));
        fleet.restore(accepting_loss(fleet.named(&["east"], End)));
    });
}

/// Loses a cluster whose archive has no directory, and gives the request for the worlds that a lister would find.
fn lose_and_list(fleet: &mut Fleet, live: &[&str], deleted: &[&str]) -> Request {
    let listed = |names: &[&str]| names.iter().map(|it| wanted(it, &fleet.life(it))).collect();
    let listing = Listing {
        cluster: Some(fleet.cluster),
        worlds: listed(live),
        deleted: listed(deleted),
        names: Archive::worlds(&*fleet.bucket).unwrap(),
    };
    fleet.heartbeat();
    fleet
        .bucket
        .contents()
        .retain(|path, _| !path.starts_with(Archive::DIRECTORY));
    fleet.directory.is_stalled = true;
    fleet.lose();
    fleet.revision = Revision::NEWEST;
    Request {
        listing: Some(listing),
        ..all(End)
    }
}

#[test]
fn an_archive_with_no_directory_is_cut_by_a_listing_and_recorded_from_then_on() {
    needs(&[Rule::MembersAgree], |fleet| {
        at_seven(fleet);
        fleet.publish("quiet");
        fleet.stall("east");
        fleet.ship("west", "east");
        for name in ["west", "quiet"] {
            fleet.delete(name);
        }
        let request = lose_and_list(fleet, &["east"], &["west", "quiet"]);

        assert_eq!(fleet.plan(all(End)).unwrap_err(), Refusal::NoDirectory);
        assert_eq!(rolled_back(&fleet.restore(request)), ["west"]);
        fleet.assert_each_crate_is_in_one_place();

        fleet.lose();
        assert_eq!(names(&fleet.restore(all(End))), ["east", "west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn there_no_position_goes_down_after_restores_in_quick_succession() {
    needs(&[Rule::Floors], |fleet| {
        let (first, then) = (fleet.life("west"), fleet.point());
        for _ in 0..4 {
            fleet.restore(fleet.replacing(&["west"], End));
        }
        let seen = fleet.play("west");
        let mut request = lose_and_list(fleet, &[], &[]);
        request.at = then;
        request.listing.as_mut().unwrap().worlds = vec![wanted("west", &first)];

        fleet.restore(request);

        assert!(fleet.game("west").world.position() > seen);
    });
}

#[test]
fn nor_that_of_a_name_which_is_not_brought_back() {
    needs(&[Rule::Floors], |fleet| {
        for _ in 0..4 {
            fleet.restore(fleet.replacing(&["west"], End));
        }
        let seen = fleet.play("west");
        let request = lose_and_list(fleet, &["east"], &[]);

        fleet.restore(request);
        fleet.publish("west");

        assert!(fleet.game("west").world.position() > seen);
    });
}

#[test]
fn there_a_world_goes_back_for_a_new_peer_that_the_archive_lacks_but_not_for_an_old_one() {
    needs(&[Rule::FutureWorlds], |fleet| {
        at_seven(fleet);
        fleet.ship("west", "east");
        let old = fleet.delete("east");
        fleet.remove_files(&old, "");
        fleet.wait(3600);
        fleet.publish("young");
        fleet.send("west", "young");
        (0..2).for_each(|_| _ = fleet.advance("west", "young"));
        let on_its_way = fleet.game("west").world.position();
        fleet.advance("west", "young");
        fleet.remove_files(&fleet.life("young"), "");
        let request = lose_and_list(fleet, &["west"], &[]);

        assert_eq!(fleet.restore(request).worlds[0].position, on_its_way);
    });
}

#[test]
fn there_a_deleted_world_whose_name_was_used_again_does_not_lose_its_last_message_unnoticed() {
    passes(|fleet| {
        at_seven(fleet);
        fleet.stall("east");
        fleet.ship("west", "east");
        let first = fleet.delete("west");
        fleet.publish("west");
        let mut request = lose_and_list(fleet, &["east", "west"], &[]);
        request
            .listing
            .as_mut()
            .unwrap()
            .deleted
            .push(wanted("west", &first));

        assert_eq!(fleet.objections(request.clone()), ["superseded west"]);
        fleet.restore(accepting_loss(request));
    });
}

#[test]
fn a_directory_is_not_taken_for_the_last_if_a_later_cluster_has_none() {
    passes(|fleet| {
        fleet.lose();
        fleet.restore(all(End));
        let own = format!("{}/{}", Archive::DIRECTORY, fleet.cluster);
        fleet.lose();
        fleet
            .bucket
            .contents()
            .retain(|path, _| !path.starts_with(&own));

        assert_eq!(fleet.plan(all(End)).unwrap_err(), Refusal::NoDirectory);
    });
}

#[test]
fn nor_if_the_later_ones_has_expired() {
    passes(|fleet| {
        fleet.lose();
        fleet.restore(all(End));
        let then = fleet.point();
        fleet.publish("young");
        fleet.directory.archive_snapshot();
        fleet.remove_files(&LifeId::directory(fleet.cluster), "log");
        let request = Request {
            assumes_idle: true,
            ..all(then)
        };

        assert_eq!(
            fleet.plan(request).unwrap_err(),
            Refusal::PrunedDirectory(fleet.cluster)
        );
    });
}

#[test]
fn nor_if_the_later_ones_is_damaged() {
    passes(|fleet| {
        fleet.lose();
        fleet.restore(all(End));
        fleet.ship("west", "east");
        fleet.heartbeat();
        let later = LifeId::directory(fleet.cluster);
        let log = format!("{}/{}/log", later.name, Timeline::first(later.nonce));
        fleet.lose();
        for (path, bytes) in fleet.bucket.contents().iter_mut() {
            if path.starts_with(&log) {
                *bytes = vec![0xff; bytes.len()].into();
            }
        }

        let refusal = fleet.plan(all(End)).unwrap_err().to_string();

        assert!(refusal.contains("cannot read the directory"), "{refusal}");
    });
}

#[test]
fn worlds_of_a_cluster_that_is_not_replaced_come_in_only_with_all_their_peers() {
    needs(&[Rule::Unrecorded], |fleet| {
        fleet.ship("west", "east");
        fleet.lose_for(Arc::default());

        assert_eq!(
            fleet.objections(fleet.named(&["west"], End)),
            ["foreign east"]
        );
        assert_eq!(fleet.needed(fleet.named(&["west"], End)).0, ["east"]);
        fleet.restore(fleet.named(&["west", "east"], End));

        assert!(fleet.ledger().pending.is_empty());
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn and_not_one_by_one_although_restores_have_hidden_that_they_traded() {
    needs(&[Rule::GrowthHears], |fleet| {
        let (west, before) = (fleet.life("west"), trade(fleet));
        fleet.restore(fleet.replacing(&["east"], End));
        fleet.lose_for(Arc::default());
        fleet.restore(lives(&[&west], before));

        for request in [fleet.named(&["east"], End), all(End)] {
            assert_eq!(fleet.objections(request), ["undone west"]);
        }
    });
}

#[test]
fn nor_together_if_a_forebear_has_heard_what_an_archive_lacks() {
    needs(&[Rule::GrowthHears], |fleet| {
        fleet.stall("east");
        fleet.ship("west", "east");
        fleet.restore(fleet.replacing(&["west"], End));
        fleet.lose_for(Arc::default());

        assert_eq!(
            fleet.objections(fleet.named(&["west", "east"], End)),
            ["undone east"]
        );
    });
}

#[test]
fn nor_if_a_release_that_recorded_no_forebears_has_restored_one_of_them() {
    needs(&[Rule::Unrecorded], |fleet| {
        fleet.ship("west", "east");
        fleet.restore(fleet.replacing(&["west"], End));
        fleet.lose_for(Arc::default());
        fleet.remove_files(&fleet.life("west"), "access");

        assert!(
            fleet
                .objections(fleet.named(&["west"], End))
                .contains(&"unrecorded west".into())
        );
    });
}

#[test]
fn one_that_never_traded_does_not_keep_the_rest_out() {
    passes(|fleet| {
        fleet.publish_module("bank", "bank");
        fleet.ship("west", "east");
        fleet.lose_for(Arc::default());
        fleet.restore(fleet.named(&["bank"], End));

        let plan = fleet.restore(all(End));

        assert_eq!(
            (names(&plan), &plan.left_out["bank"]),
            (vec!["east", "west"], &LeftOut::Live)
        );
        fleet.assert_each_crate_is_in_one_place();
    });
}
