//! A restore of some worlds does not undo one side of a message, unless it is told to.

use reprise_past::Point::{self, End};
use reprise_past::restore::{LifeId, Reason, Refusal, Request, Rule};

use reprise_types::outside::OutsideInput;

use super::operator::{accepting_loss, all, lives, names, renamed, rolled_back};
use super::{Fleet, needs, passes};

/// Returns a point before the west's first crate went to the east.
pub(super) fn trade(fleet: &mut Fleet) -> Point {
    let before = fleet.point();
    fleet.ship("west", "east");
    before
}

/// A shop comes after a point and takes a crate from the west, and both are deleted. Returns the point and their lives.
fn passing_shop(fleet: &mut Fleet) -> (Point, LifeId, LifeId) {
    let before = fleet.point();
    fleet.publish("shop");
    fleet.ship("west", "shop");
    (before, fleet.delete("shop"), fleet.delete("west"))
}

#[test]
fn a_world_does_not_go_back_beyond_a_message_unless_that_is_accepted_or_it_is_a_copy() {
    needs(&[Rule::LivePeers], |fleet| {
        fleet.publish("north");
        let before = trade(fleet);
        let west = fleet.delete("west");

        for request in [
            fleet.named(&["west"], before),
            renamed(&west, "other", before),
            fleet.replacing(&["west", "north"], before),
        ] {
            assert_eq!(fleet.objections(request), ["live east"]);
        }
        fleet.copy(&west, "staging", before);
        let plan = fleet.restore(accepting_loss(lives(&[&west], before)));

        assert_eq!(plan.accepted.len(), 1);
        assert!(fleet.ledger().lines[&west.nonce].has_accepted_loss);
    });
}

#[test]
fn nor_if_its_peer_has_been_deleted_since_and_was_there_before() {
    passes(|fleet| {
        fleet.ship("west", "east");
        let before = trade(fleet);
        fleet.delete("west");
        fleet.delete("east");

        for (world, peer) in [("west", "east"), ("east", "west")] {
            assert_eq!(fleet.needed(fleet.named(&[world], before)).0, [peer]);
        }
        fleet.restore(fleet.named(&["west", "east"], before));
        assert_eq!(
            fleet.crates(),
            [("east", vec![1]), ("west", vec![2, 3, 4, 5, 6])]
        );
    });
}

#[test]
fn a_message_that_had_yet_to_leave_at_the_point_counts_as_undone() {
    needs(&[Rule::LivePeers], |fleet| {
        fleet.send("west", "east");
        let sent = Point::Position(fleet.game("west").world.position());
        fleet.crates();

        assert_eq!(
            fleet.objections(fleet.replacing(&["west"], sent)),
            ["live east"]
        );
    });
}

#[test]
fn a_dry_run_names_every_world_that_is_needed_before_any_is_deleted() {
    needs(&[Rule::LivePeers], |fleet| {
        for name in ["hub", "far", "farther", "idle"] {
            fleet.publish(name);
        }
        (0..2).for_each(|_| fleet.ship("west", "east"));
        let before = fleet.point();
        fleet.publish("young");
        for (from, to) in [
            ("west", "hub"),
            ("east", "hub"),
            ("east", "far"),
            ("far", "farther"),
            ("hub", "young"),
        ] {
            fleet.ship(from, to);
        }

        let (needed, to_delete) = fleet.needed(fleet.replacing(&["west", "hub"], before));
        assert_eq!(
            (needed.join(" "), to_delete.join(" ")),
            ("east far farther".into(), "young".into())
        );
        let without_cluster = fleet
            .drill(fleet.named(&["west", "hub"], before))
            .unwrap_err();
        assert!(
            without_cluster
                .to_string()
                .contains("--with east,far,farther"),
            "{without_cluster}"
        );

        fleet.delete("young");
        fleet.restore(fleet.replacing(&["west", "hub", "east", "far", "farther"], before));
        assert_eq!(
            fleet.crates(),
            [("east", vec![1, 2]), ("west", vec![3, 4, 5, 6])]
        );
    });
}

#[test]
fn a_peer_that_has_been_renamed_is_asked_for_by_its_old_name_and_its_new_one_must_go() {
    needs(&[Rule::LivePeers], |fleet| {
        fleet.publish("north");
        let (north, before) = (fleet.life("north"), trade(fleet));
        fleet.ship("east", "north");
        fleet.delete("north");
        fleet.restore(renamed(&north, "nord", End));

        let (needed, to_delete) = fleet.needed(fleet.replacing(&["west"], before));

        assert_eq!(
            (needed.join(" "), to_delete.join(" ")),
            ("east north".into(), "nord".into())
        );
        fleet.delete("nord");
        fleet.restore(fleet.replacing(&["west", "east", "north"], before));
    });
}

#[test]
fn a_refusal_names_them_all_at_once_even_if_an_earlier_restore_has_undone_the_point() {
    for are_deleted in [false, true] {
        needs(&[Rule::GrowthHears], |fleet| {
            let chain = ["west", "east", "far", "farther"];
            chain[2..].iter().for_each(|it| fleet.publish(it));
            let (first, early) = (chain.map(|it| fleet.life(it)), fleet.point());
            chain.windows(2).for_each(|it| fleet.ship(it[0], it[1]));
            let late = fleet.point();
            fleet.restore(fleet.replacing(&chain, early));
            (chain[1..3].iter().filter(|_| are_deleted)).for_each(|it| _ = fleet.delete(it));
            fleet.delete("west");

            let Err(Refusal::Disagreement {
                needed,
                is_enough,
                objections,
                ..
            }) = fleet.plan(lives(&[&first[0]], late))
            else {
                panic!("it is not refused");
            };

            // A deleted world can count again as it ended, and so need not be restored.
            let expected = if are_deleted {
                "farther"
            } else {
                "east far farther"
            };
            assert_eq!((&*needed.join(" "), is_enough), (expected, true));
            assert!(
                objections
                    .iter()
                    .any(|it| matches!(it.reason, Reason::NotCounted(_)))
            );
            let named = first
                .iter()
                .filter(|it| it.name == "west" || needed.contains(&it.name));
            let replaced = fleet.replacing(&chain, late).replaced;
            fleet.restore(Request {
                replaced,
                ..lives(&Vec::from_iter(named), late)
            });
            assert_eq!(fleet.crates()[0], ("farther", vec![1]));
        });
    }
}

#[test]
fn so_it_does_if_only_a_lost_cluster_had_their_lives_of_that_point() {
    passes(|fleet| {
        let chain = ["west", "east", "far"];
        fleet.publish("far");
        fleet.ship("west", "far");
        fleet.ship("west", "far");
        let early = fleet.point();
        fleet.restore(fleet.replacing(&chain, early));
        fleet.ship("west", "east");
        fleet.ship("far", "east");
        let (lost, late) = (chain.map(|it| fleet.life(it)), fleet.point());
        fleet.wait(60);
        fleet.lose();
        fleet.restore(all(early));
        // The refusal first meets this line through a life that the point did not have.
        fleet.ship("far", "west");

        let replacing = |fleet: &Fleet, count: usize| Request {
            replaced: fleet.replacing(&chain[..count], late).replaced,
            ..lives(&Vec::from_iter(&lost[..count]), late)
        };
        let advice = fleet.plan(replacing(fleet, 1)).unwrap_err().to_string();

        assert!(
            advice.contains("--with east,far") && !advice.contains("would not agree"),
            "{advice}"
        );
        fleet.restore(replacing(fleet, 3));
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_refusal_asks_for_another_time_if_no_other_worlds_would_help() {
    passes(|fleet| {
        let (before, shop, west) = passing_shop(fleet);
        fleet.restore(lives(&[&west], before));
        fleet.wait(60);

        let advice = fleet.plan(lives(&[&shop], End)).unwrap_err().to_string();

        assert!(
            advice.contains("Choose another time with --at") && !advice.contains("Restore these"),
            "{advice}"
        );
    });
}

#[test]
fn a_world_whose_archive_may_lack_its_end_is_refused_only_if_it_can_trade() {
    needs(&[Rule::Unreadable], |fleet| {
        fleet.publish_module("bank", "bank");
        fleet.stall("west");
        fleet.ship("west", "east");
        for name in ["west", "bank"] {
            fleet.delete_without_state(name);
        }

        assert_eq!(
            fleet.objections(fleet.named(&["west"], End)),
            ["incomplete west"]
        );
        fleet.restore(fleet.named(&["bank"], End));
    });
}

#[test]
fn so_is_one_whose_log_cannot_be_read_beyond_the_point() {
    needs(&[Rule::Unreadable], |fleet| {
        let (before, next) = (fleet.point(), fleet.game("west").last().0 + 2);
        fleet.play("west");
        fleet.ship("west", "east");
        let west = fleet.delete("west");
        fleet.remove_files(&west, &format!("log/{next:020}"));

        assert_eq!(
            fleet.objections(lives(&[&west], before)),
            ["unreadable west"]
        );
    });
}

#[test]
fn a_call_that_a_route_has_bound_counts_although_no_input_has_come_from_its_receiver() {
    needs(&[Rule::LivePeers], |fleet| {
        let (east, now) = (fleet.game("east").address.clone(), fleet.tick());
        fleet.game("west").log(now, OutsideInput::Route(east));
        fleet.game("west").archive_snapshot();
        let before = fleet.point();
        fleet.send("west", "east");
        fleet.advance("west", "east");

        assert_eq!(
            fleet.objections(fleet.replacing(&["west"], before)),
            ["live east"]
        );
    });
}

#[test]
fn no_input_beyond_the_point_is_run_unless_a_message_follows_it() {
    passes(|fleet| {
        fleet.ship("west", "east");
        let before = fleet.point();
        fleet.play("west");
        let west = fleet.delete("west");
        let mut recordings = fleet.recordings();
        recordings.may_run_on = false;

        assert!(
            fleet
                .plan_from(&recordings, lives(&[&west], before))
                .is_ok()
        );
    });
}

#[test]
fn an_earlier_life_does_not_undo_the_messages_of_a_later_one() {
    needs(&[Rule::LivePeers], |fleet| {
        let first = fleet.delete("west");
        fleet.restore(lives(&[&first], End));
        fleet.ship("west", "east");

        assert_eq!(
            fleet.plan(renamed(&first, "twin", End)).unwrap_err(),
            Refusal::LinesLive(vec![("west".into(), "west".into())])
        );
        fleet.delete("west");
        assert_eq!(fleet.objections(lives(&[&first], End)), ["live east"]);
    });
}

#[test]
fn an_earlier_life_does_not_bring_back_a_message_that_its_peer_has_undone() {
    for name in ["west", "weald"] {
        needs(&[Rule::GrowthHears], |fleet| {
            let before = trade(fleet);
            let (west, east) = (fleet.delete("west"), fleet.delete("east"));
            fleet.record(lives(&[&west, &east], before));
            fleet.restore(renamed(&west, name, before));
            fleet.wait(60);

            let at_its_end = Point::Position(fleet.ended[&east.nonce].world.position());
            assert_eq!(
                fleet.objections(lives(&[&east], at_its_end)),
                ["undone west"]
            );
        });
    }
}

#[test]
fn worlds_are_restored_together_again_to_a_time_before_their_last_restore() {
    passes(|fleet| {
        let (west, east, before) = (fleet.life("west"), fleet.life("east"), trade(fleet));
        fleet.restore(fleet.replacing(&["west", "east"], End));
        for name in ["west", "east"] {
            fleet.delete(name);
        }

        fleet.restore(lives(&[&west, &east], before));

        assert_eq!(fleet.crates(), [("west", vec![1, 2, 3, 4, 5, 6])]);
    });
}

#[test]
fn a_world_that_has_come_and_gone_since_the_point_counts_only_for_what_it_passed_on() {
    for to in ["west", "east"] {
        let rule = if to == "west" {
            Rule::RecordUndone
        } else {
            Rule::LivePeers
        };
        needs(&[rule], |fleet| {
            let before = fleet.point();
            fleet.publish("fair");
            fleet.ship("west", "fair");
            fleet.ship("fair", to);
            let fair = fleet.delete("fair");
            fleet.copy(&fair, "look", End);
            let request = fleet.replacing(&["west"], before);

            if to == "east" {
                return assert_eq!(fleet.objections(request), ["live east"]);
            }
            assert_eq!(fleet.restore(request).undone[0], fair);
            assert_eq!(fleet.objections(lives(&[&fair], End)), ["undone west"]);
        });
    }
}

#[test]
fn such_a_world_counts_if_it_is_restored_before_its_peer_whatever_its_name() {
    needs(&[Rule::PeersByLine, Rule::LivePeers], |fleet| {
        let (before, shop, west) = passing_shop(fleet);
        fleet.restore(renamed(&shop, "store", End));

        assert_eq!(fleet.objections(lives(&[&west], before)), ["live store"]);
    });
}

#[test]
fn and_if_its_successor_has_passed_the_crate_on_and_gone() {
    needs(&[Rule::PeersByLine], |fleet| {
        let (before, shop, west) = passing_shop(fleet);
        fleet.restore(renamed(&shop, "store", End));
        fleet.ship("store", "east");
        fleet.delete("store");

        assert_eq!(fleet.objections(lives(&[&west], before)), ["live east"]);
    });
}

#[test]
fn it_does_not_come_back_while_the_peer_that_has_undone_it_is_away() {
    needs(&[Rule::RecordUndone], |fleet| {
        let (before, shop, west) = passing_shop(fleet);
        fleet.restore(lives(&[&west], before));
        fleet.ship("west", "east");
        fleet.delete("west");

        assert_eq!(fleet.objections(lives(&[&shop], End)), ["live east"]);
    });
}

#[test]
fn nor_with_a_restore_of_every_world_in_the_same_cluster() {
    needs(&[Rule::RecordUndone, Rule::GrowthHears], |fleet| {
        let before = fleet.point();
        fleet.publish("shop");
        fleet.ship("west", "shop");
        let meanwhile = fleet.point();
        fleet.delete("shop");
        fleet.restore(fleet.replacing(&["west"], before));

        assert_eq!(fleet.objections(all(meanwhile)), ["undone west"]);
    });
}

#[test]
fn nor_with_the_life_that_has_undone_it_although_either_was_restored_before() {
    for earlier in ["shop", "west"] {
        needs(&[Rule::GrowthHears], |fleet| {
            let (first, before) = (fleet.life("west"), fleet.point());
            fleet.publish("shop");
            if earlier == "west" {
                fleet.restore(fleet.replacing(&["west"], End));
            }
            fleet.ship("west", "shop");
            if earlier == "shop" {
                fleet.restore(fleet.replacing(&["shop"], End));
            }
            let (shop, payer) = (fleet.delete("shop"), fleet.delete("west"));
            fleet.restore(lives(&[&first], before));
            fleet.wait(60);
            let last = fleet.delete("west");

            // A shop that can go back to before the payment may do that instead.
            if let Ok(plan) = fleet.plan(lives(&[&shop, &last], End)) {
                assert_eq!(rolled_back(&plan), ["shop"]);
            }
            fleet.restore(lives(&[&shop, &payer], End));
            assert_eq!(
                fleet.crates(),
                [("shop", vec![1]), ("west", vec![2, 3, 4, 5, 6])]
            );
        });
    }
}

#[test]
fn a_deleted_world_counts_again_if_the_log_that_comes_back_needs_it() {
    needs(&[Rule::RecordUndone], |fleet| {
        let (before, shop, west) = passing_shop(fleet);
        fleet.restore(lives(&[&west], before));
        fleet.delete("west");

        assert_eq!(fleet.restore(lives(&[&west], End)).counted_again[0], shop);
        fleet.restore(lives(&[&shop], End));

        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_loss_that_was_accepted_is_not_asked_about_again_until_it_would_be_undone() {
    passes(|fleet| {
        let (before, first) = (trade(fleet), fleet.life("east"));
        fleet.restore(accepting_loss(fleet.replacing(&["east"], before)));
        fleet.restore(fleet.replacing(&["east"], End));
        fleet.ship("west", "east");
        let (west, last) = (fleet.delete("west"), fleet.delete("east"));
        fleet.wait(60);

        assert_eq!(
            rolled_back(&fleet.plan(lives(&[&west, &first], End)).unwrap()),
            ["west"]
        );
        assert!(rolled_back(&fleet.restore(lives(&[&west, &last], End))).is_empty());
        assert_eq!(
            fleet.crates(),
            [("east", vec![2]), ("west", vec![3, 4, 5, 6])]
        );
    });
}

/// The east is deleted with a message of the west's on its way, and the west reads its final receipts.
fn bounce(fleet: &mut Fleet, has_run: bool) -> LifeId {
    fleet.send("west", "east");
    (0..1 + u8::from(has_run)).for_each(|_| _ = fleet.advance("west", "east"));
    let east = fleet.delete("east");
    fleet.advance("west", "east");
    east
}

#[test]
fn a_sender_is_not_taken_back_for_final_receipts_that_are_true() {
    for has_run in [false, true] {
        passes(|fleet| {
            bounce(fleet, has_run);
            fleet.play("west");

            let plan = fleet.restore(fleet.replacing(&["west", "east"], End));

            assert_eq!(
                (names(&plan), rolled_back(&plan)),
                (vec!["east", "west"], vec![])
            );
            fleet.assert_each_crate_is_in_one_place();
        });
    }
}

#[test]
fn it_is_if_its_receiver_must_go_back_to_before_them() {
    needs(&[Rule::MarkIsTheEnd], |fleet| {
        fleet.publish("north");
        fleet.ship("west", "north");
        fleet.stall("north");
        fleet.ship("north", "east");
        fleet.directory.is_stalled = true;
        bounce(fleet, true);
        fleet.lose();

        assert_eq!(rolled_back(&fleet.restore(all(End))), ["east", "west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_message_that_has_bounced_does_not_hide_an_earlier_trade() {
    needs(&[Rule::MarkIsTheEnd], |fleet| {
        fleet.ship("west", "east");
        let before = trade(fleet);
        let east = bounce(fleet, false);
        fleet.delete("west");

        assert_eq!(fleet.needed(lives(&[&east], before)).0, ["west"]);
    });
}

#[test]
fn nor_does_it_if_the_receiver_has_gone_back_first() {
    needs(&[Rule::GrowthHears], |fleet| {
        fleet.ship("west", "east");
        let before = trade(fleet);
        let east = bounce(fleet, false);
        let west = fleet.delete("west");
        fleet.restore(lives(&[&west, &east], before));
        fleet.delete("west");
        fleet.wait(60);

        let at_its_end = Point::Position(fleet.ended[&west.nonce].world.position());
        assert_eq!(
            fleet.objections(lives(&[&west], at_its_end)),
            ["undone east"]
        );
    });
}

#[test]
fn a_tenant_restores_a_trader_unless_what_it_undoes_reaches_another_tenants_world() {
    needs(&[Rule::LivePeers], |fleet| {
        let early = trade(fleet);
        let late = fleet.point();
        fleet.publish("west-fair");
        fleet.ship("west", "west-fair");
        for name in ["west-fair", "west", "east"] {
            fleet.delete(name);
        }
        let as_tenant = |fleet: &Fleet, at| Request {
            ledger: Some(fleet.ledger().narrowed_to(vec!["we*".into()])),
            ..fleet.named(&["west"], at)
        };

        assert_eq!(
            fleet.objections(as_tenant(fleet, early)),
            ["uncovered east"]
        );

        assert!(fleet.plan(as_tenant(fleet, End)).is_ok());
        assert_eq!(
            fleet.restore(as_tenant(fleet, late)).undone[0].name,
            "west-fair"
        );
    });
}

#[test]
fn a_peer_is_asked_for_by_a_name_that_only_a_lost_cluster_had_for_it() {
    passes(|fleet| {
        let (early, first) = (trade(fleet), fleet.delete("east"));
        fleet.restore(renamed(&first, "orient", End));
        fleet.ship("west", "orient");
        let (lost, late) = (["west", "orient"].map(|it| fleet.life(it)), fleet.point());
        fleet.wait(60);
        fleet.lose();
        fleet.restore(all(early));
        fleet.ship("west", "east");
        fleet.delete("west");

        let (needed, to_delete) = fleet.needed(lives(&[&lost[0]], late));

        assert_eq!(
            (needed.join(" "), to_delete.join(" ")),
            ("orient".into(), "east".into())
        );
        fleet.delete("east");
        fleet.restore(lives(&[&lost[0], &lost[1]], late));
        fleet.assert_each_crate_is_in_one_place();
    });
}
