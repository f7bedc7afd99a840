//! Scenarios in which a match must outlive its time, since it is used, owes something, or has been frozen.

use std::time::Duration;

use reprise_directory as directory;
use reprise_node::{FleetRequest, ReplicatorEvent, RequestKind, ToReplicator};
use reprise_types::outside::Order;
use reprise_types::protocol::Freshness;
use reprise_types::{NodeId, WorldId};
use serde_json::json;

use super::matches::EXPIRY;
use super::script::ms;
use crate::backups::Backups;
use crate::caravans::{NAMES, call, order};
use crate::checks::{Checked, Promise, require};
use crate::cluster::Mail;
use crate::faults::Fault;
use crate::simulation::Simulation;
use crate::upheavals::STALLS;

const MATCH: &str = "caravan-1--a";

impl Simulation {
    /// No query reaches the primary's replicator from its own gateway.
    pub(super) fn match_is_only_read(&mut self) -> Checked {
        let world = self.open_a_trading_match()?;
        let [primary, replica, _] = self.cast(world);
        for (node, freshness) in [
            (replica, Freshness::Latest),
            (replica, Freshness::Local),
            (primary, Freshness::Local),
        ] {
            self.keep_using(world, |it| {
                let query = RequestKind::Sql {
                    sql: "SELECT * FROM cargo".into(),
                    arguments: Vec::new(),
                    freshness,
                };
                it.ask_caravan_at(node, MATCH, query);
            })?;
        }
        self.finish_after_expiry(world)
    }

    /// A full replica tells a player to come back long after the match would have expired.
    pub(super) fn match_has_a_player_waiting(&mut self) -> Checked {
        let world = self.open_a_trading_match()?;
        let [_, replica, _] = self.cast(world);
        let news = ReplicatorEvent::Local(world, ToReplicator::Awaited(EXPIRY * 4));
        self.deliver(replica, Mail::Replicator(news));
        self.stays(world, EXPIRY * 5)?;
        self.finish_after_expiry(world)
    }

    /// A monitor asks every copy for its status, which wakes the match oftener than it may expire.
    pub(super) fn sleeping_match_is_only_watched(&mut self) -> Checked {
        self.settings.tuning.sleep_after = Some(EXPIRY / 8);
        let world = self.open_a_trading_match()?;
        for _ in 0..50 {
            for node in self.settings.node_ids() {
                self.ask_caravan_at(node, MATCH, RequestKind::Status);
            }
            self.run_for(EXPIRY / 10)?;
        }
        require!(
            Promise::Upkeep,
            self.fleet.deletions.has_ended(world),
            "requests for its status keep a match"
        );
        self.finish_after_expiry(world)
    }

    pub(super) fn match_only_gets_messages(&mut self) -> Checked {
        let world = self.open_a_trading_match()?;
        self.keep_using(world, |it| it.send_blob(NAMES[1], MATCH))?;
        self.finish_after_expiry(world)
    }

    /// Another world's timer sends it crates for five times its time, as a hub does that passes on its players' actions.
    pub(super) fn match_is_fed_by_another_worlds_timer(&mut self) -> Checked {
        self.open_trade()?;
        let fair = loop {
            match self.prepare_fair(true) {
                Some(fair) => break fair,
                None => self.run_for(ms(1000))?,
            }
        };
        self.until_trade_is_quiet()?;
        let world = self.open_a_match(fair)?;
        let sender = NAMES[self.richest_caravan()];
        let stream = json!({"peers": [STALLS[0]], "every_ms": 500, "left": 20});
        self.ask_caravan(sender, call("start", &stream));
        self.stays(world, EXPIRY * 4)?;
        self.finish_after_expiry(world)
    }

    /// It stays until an operator has dealt with the outcome.
    pub(super) fn match_keeps_a_failed_outcome(&mut self) -> Checked {
        let worlds = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let place = (0..NAMES.len()).find(|&it| self.crates_in(NAMES[it]) > 0);
        let place = place.expect("the crates are somewhere");
        let world = self.open_a_match(worlds[place])?;
        let name = directory::match_name(NAMES[place], "a");
        let broken = Order::Setting("broken".into(), Some("yes".into()));
        self.ask_caravan(&name, order(broken));
        self.until("the setting", |it| {
            it.outside_of(&name).settings().count() > 0
        })?;
        self.ask_caravan(&name, call("ship", &json!({"to": "nowhere"})));
        self.until("the outcome to fail", |it| {
            it.outside_of(&name).outbox.failed_count() > 0
        })?;

        self.order_deletion(world, false);
        self.stays(world, EXPIRY * 3)?;

        self.ask_caravan(&name, order(Order::DropFailed(vec![1])));
        self.finish_after_expiry(world)
    }

    /// The only node is frozen for most of the match's time.
    pub(super) fn match_is_frozen(&mut self) -> Checked {
        let game = self.play()?;
        let world = self.open_a_match(game)?;
        self.run_for(ms(100))?;
        let freeze = EXPIRY - ms(300);
        self.inflict(Fault::Pause, NodeId(1), self.now() + freeze);
        self.stays(world, freeze * 2)?;
        self.finish_after_expiry(world)
    }

    /// The request comes when the end has been proposed, and no disk has flushed it.
    pub(super) fn match_is_asked_for_as_it_ends(&mut self) -> Checked {
        let game = self.play()?;
        let world = self.open_a_match(game)?;
        self.run_for(EXPIRY - ms(10))?;
        for node in self.settings.node_ids() {
            self.machine(node).disk_stalled_until = self.now() + ms(100);
        }
        self.run_for(ms(50))?;
        let name = self.checker.history(game)?.name.clone();
        self.give_order(FleetRequest::CreateMatch("a".into()), name);
        self.until_expired(world)?;

        let announced = self.fleet.matches.announced.get(&world);
        require!(
            Promise::Survival,
            announced.is_none_or(|&it| it + EXPIRY / 2 < self.now()),
            "a match is announced as it ends"
        );
        self.finish()
    }

    /// It could not complete its archive, so it must not begin to end.
    pub(super) fn match_is_due_while_the_archive_fails(&mut self) -> Checked {
        self.backups = Some(Backups::reliable(ms(500), self.dice.fork()));
        let game = self.play()?;
        let outage = self.now()..self.now() + EXPIRY * 5;
        (self.backups.iter_mut()).for_each(|it| it.fail(outage.clone(), 1));
        let world = self.open_a_match(game)?;
        self.stays(world, EXPIRY * 3)?;
        let is_overdue = |it: &Self| directory::is_overdue(it.directory(), world);
        self.until("it to stop counting", is_overdue)?;
        let name = self.checker.history(game)?.name.clone();
        self.give_order(FleetRequest::CreateMatch("a".into()), name);
        self.until("it to count again", |it| !is_overdue(it))?;
        self.stays(world, ms(0))?;
        self.finish_after_expiry(world)
    }

    fn open_a_trading_match(&mut self) -> Checked<WorldId> {
        let [template, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        self.open_a_match(template)
    }

    fn keep_using(&mut self, world: WorldId, act: impl Fn(&mut Self)) -> Checked {
        for _ in 0..8 {
            act(self);
            self.stays(world, EXPIRY / 4)?;
        }
        Ok(())
    }

    fn stays(&mut self, world: WorldId, span: Duration) -> Checked {
        self.run_for(span)?;
        require!(
            Promise::Survival,
            !self.fleet.deletions.has_ended(world),
            "a match ends too soon"
        );
        Ok(())
    }

    fn finish_after_expiry(&mut self, world: WorldId) -> Checked {
        self.until_expired(world)?;
        self.finish()
    }
}
