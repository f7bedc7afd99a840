//! The smaller searches. `./x model` runs them all.

use clap::ValueEnum;
use reprise_model::{Flaw, Variant, scenarios, search};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn assert_hold(variant: Variant, names: &[&str]) {
    for name in names {
        let scenario = scenarios::named(name).expect("there is such a scenario");
        if let Some(failure) = search(&scenario, variant, None, 1).failure {
            panic!("{name} fails \"{}\"\n{}", failure.property, failure.trace);
        }
    }
}

#[test]
fn a_world_survives_reboots_and_harm() {
    assert_hold(
        Variant::A,
        &[
            "reboots",
            "harm-after-harm",
            "twins",
            "trimming",
            "founders-wiped",
        ],
    );
}

#[test]
fn a_world_survives_a_reboot_beside_an_absent_voter() {
    assert_hold(
        Variant::A,
        &[
            "absent-and-reboot",
            "absent-and-old-disk",
            "clean-reboot",
            "note-and-old-disk",
        ],
    );
}

#[test]
fn a_world_moves_and_is_not_misled_by_what_it_leaves_behind() {
    assert_hold(
        Variant::A,
        &[
            "move",
            "move-back",
            "old-candidate",
            "dropped-copy",
            "half-filled-copy",
        ],
    );
}

#[test]
fn a_world_goes_on_without_a_lost_node_unless_another_is_harmed() {
    assert_hold(Variant::A, &["node-lost", "old-loss", "lost-and-wiped"]);
}

#[test]
fn a_world_goes_on_from_one_log_once_a_loss_is_accepted() {
    assert_hold(
        Variant::A,
        &["two-harms-in-a-move", "one-seat", "one-seat-moves"],
    );
}

#[test]
fn a_world_that_is_founded_with_fewer_seats_grows() {
    assert_hold(
        Variant::A,
        &["second-seat-with-harm", "third-seat", "founding-with-two"],
    );
}

#[test]
fn the_histories_of_a_founder_that_is_put_back_stay_apart() {
    assert_hold(Variant::A, &["founder-put-back", "two-histories"]);
}

#[test]
fn what_is_left_of_the_time_alone_misleads_no_copy() {
    assert_hold(
        Variant::A,
        &["lone-floor", "dropped-growth", "dropped-growth-twice"],
    );
}

#[test]
fn changes_may_take_effect_when_they_are_appended() {
    assert_hold(Variant::B, &["move", "old-candidate"]);
}

#[test]
fn every_broken_variant_fails() {
    for &flaw in Flaw::value_variants() {
        if let Some(scenario) = scenarios::exposing(flaw) {
            let outcome = search(&scenario, Variant::A, Some(flaw), 1);
            assert!(
                outcome.failure.is_some(),
                "{} holds with {flaw:?}",
                scenario.name
            );
        }
    }
}

#[test]
fn two_harms_that_look_like_one_lose_entries() {
    for scenario in scenarios::limits() {
        let outcome = search(&scenario, Variant::A, None, 1);
        assert!(outcome.failure.is_some(), "{} holds", scenario.name);
    }
}
