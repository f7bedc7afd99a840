//! Histories that the generator finds only once in thousands. Each keeps its coins, and does not without its rule.

use std::panic::{AssertUnwindSafe, catch_unwind};

use reprise_past::Point::{self, End};
use reprise_past::restore::Rule;

use crate::model::{Lack, LifeNumber, Model, timestamp};
use crate::operator::{all, replaced};

const BOUND: usize = 1;
const RUN: usize = 2;
const SETTLED: usize = 3;

/// `history` begins with a hub, which is life 0 and has two coins.
fn needs(lack: Lack, history: impl Fn(&mut Model)) {
    let play = |lacks| {
        let mut model = Model::new();
        model.lacks = lacks;
        model.publish("hub", [0, 1], 0);
        history(&mut model);
        model.count_coins(&model.tips());
    };
    play(None);
    let outcome = catch_unwind(AssertUnwindSafe(|| play(Some(lack))));
    assert!(
        outcome.is_err() || !cfg!(debug_assertions),
        "it passes without {lack:?}"
    );
}

impl Model {
    fn point(&mut self) -> Point {
        self.now += 2;
        Point::Time(timestamp(self.now - 1))
    }

    /// Deletes the worlds of these names, and restores those lives in their places, unless that is refused.
    fn replace(&mut self, worlds: &[(&str, LifeNumber)], at: Point) -> Option<Vec<LifeNumber>> {
        let live = Vec::from_iter(worlds.iter().filter_map(|it| self.find(it.0)));
        live.into_iter().for_each(|it| self.delete(it));
        self.restore(&self.named(worlds, at)).ok()?;
        let lives = Vec::from_iter(worlds.iter().map(|it| self.fill(it.0, 0)));
        lives.iter().for_each(|&it| self.open(it));
        Some(lives)
    }

    fn settle_all(&mut self, life: LifeNumber) {
        while !self.lives[life].state().outbox.is_empty() {
            self.advance(life, 0, true);
        }
    }
}

#[test]
fn a_restored_sender_repeats_a_bound_message_and_then_goes_back_twice_to_before_the_binding() {
    needs(Lack::Planner(Rule::Forebears), |model| {
        let (shop, before) = (model.publish("shop", [], 0), model.point());
        model.pay(0, 0, "shop", BOUND);
        let second = model.replace(&[("hub", 0)], End).unwrap()[0];
        // The repeat leaves no trace in the sender's log.
        model.advance(second, 0, true);
        model.delete(shop);

        model.replace(&[("hub", 0)], End).unwrap();
        model.replace(&[("hub", 0)], before);
    });
}

#[test]
fn a_message_is_bound_to_a_life_that_no_longer_counts_and_its_line_is_then_undone() {
    needs(Lack::FollowsLines, |model| {
        let (bank, before) = (model.publish("bank", [2], 0), model.point());
        let shop = model.publish("shop", [], 0);
        model.pay(0, 0, "shop", BOUND);
        let on_its_way = model.point();
        model.advance(0, 0, true);
        let lives = model
            .replace(&[("hub", 0), ("shop", shop)], on_its_way)
            .unwrap();
        model.pay(bank, 2, "shop", SETTLED);
        model.delete(lives[1]);
        model.replace(&[("bank", bank)], before).unwrap();

        // The final receipts of the shop's first life say that the message was delivered.
        model.settle_all(lives[0]);

        assert!(model.lives[lives[0]].state().coins.contains(&0));
    });
}

#[test]
fn a_world_that_one_record_both_replaces_and_undoes_leaves_its_final_receipts() {
    needs(Lack::Planner(Rule::RecordUndone), |model| {
        let (bank, before) = (model.publish("bank", [2], 0), model.point());
        let shop = model.publish("shop", [], 0);
        model.pay(bank, 2, "shop", SETTLED);
        model.pay(0, 0, "shop", BOUND);
        let mut request = model.named(&[("bank", bank)], before);
        request.replaced = replaced([bank, shop]);
        model.restore(&request).unwrap();

        model.settle_all(0);
    });
}

#[test]
fn a_world_that_was_deleted_without_its_state_was_paid_by_one_whose_opening_the_archive_lacks() {
    needs(Lack::Planner(Rule::RecentForced), |model| {
        let (hub, shop) = (
            model.replace(&[("hub", 0)], End).unwrap()[0],
            model.publish("shop", [], 0),
        );
        model.pay(hub, 0, "shop", SETTLED);
        model.delete_without_state(shop);
        model.archive_directory();
        model.lose_cluster();

        if model.restore(&all(End)).is_err() {
            model.find_cluster_again();
        }
    });
}

#[test]
fn a_sender_is_told_by_the_final_receipts_of_one_life_what_its_successor_then_contradicts() {
    needs(Lack::Planner(Rule::BirthsCount), |model| {
        let (bank, shop) = (model.publish("bank", [2], 0), model.publish("shop", [], 0));
        let early = model.point();
        model.pay(bank, 2, "shop", SETTLED);
        let second = model.replace(&[("shop", shop)], End).unwrap()[0];
        model.pay(0, 0, "shop", RUN);
        model.delete(0);
        // The shop's line then ends in its first life, which the bank needs, while the message stays bound to the second.
        model
            .replace(&[("bank", bank), ("shop", shop)], early)
            .unwrap();
        model.delete(model.find("shop").unwrap());
        model.replace(&[("bank", bank)], End).unwrap();

        if let Some(hub) = model.replace(&[("hub", 0)], End) {
            model.settle_all(hub[0]);
            model.delete(hub[0]);
        }
        model.replace(&[("shop", second)], End);
    });
}

#[test]
fn a_world_that_was_made_again_empty_does_not_count_beside_the_one_whose_place_it_took() {
    for is_lost in [false, true] {
        needs(Lack::Planner(Rule::EmptySuccessors), |model| {
            let shop = model.create("shop", 0);
            model.pay(0, 0, "shop", BOUND);
            let bare = model.point();
            model.open(shop);
            model.advance(0, 0, true);
            model.live().into_iter().for_each(|it| model.delete(it));
            model.archive_directory();
            model.restore(&all(bare)).unwrap();
            let [hub, second] = ["hub", "shop"].map(|it| model.fill(it, 0));
            [hub, second].into_iter().for_each(|it| model.open(it));
            model.settle_all(hub);
            [hub, second].into_iter().for_each(|it| model.delete(it));
            if is_lost {
                model.lose_cluster();
            }
            model.restore(&all(bare)).unwrap();

            let both = model.named(&[("hub", hub), ("shop", shop), ("store", second)], End);
            model.commit(reprise_directory::delete_pending(
                "shop",
                crate::model::nonce(shop),
            ));
            _ = model.restore(&both);
        });
    }
}

#[test]
fn log_that_starts_counting_has_run_a_message_whose_sender_has_since_been_told_otherwise() {
    needs(Lack::Planner(Rule::GrowthPeers), |model| {
        let shop = model.publish("shop", [], 0);
        model.pay(0, 0, "shop", BOUND);
        let on_its_way = model.point();
        model.advance(0, 0, true);
        let lives = model
            .replace(&[("hub", 0), ("shop", shop)], on_its_way)
            .unwrap();
        model.delete(lives[1]);
        model.settle_all(lives[0]);

        model.replace(&[("shop", shop)], End);
    });
}

#[test]
fn a_world_that_was_deleted_without_its_state_has_passed_on_a_coin_long_after_an_archive_stalled() {
    needs(Lack::Planner(Rule::Vouching), |model| {
        let (relay, shop) = (model.publish("relay", [], 0), model.publish("shop", [], 0));
        model.archive_all();
        model.pay(0, 0, "relay", RUN);
        model.pay(relay, 0, "shop", SETTLED);
        model.delete_without_state(relay);
        model.now += 3600;
        model.archive(shop);
        model.archive_directory();
        model.lose_cluster();

        if model.restore(&all(End)).is_err() {
            model.find_cluster_again();
        }
    });
}
