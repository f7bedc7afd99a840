//! Scenarios in which a request has waited, and must still get its true outcome.

use std::time::Duration;

use reprise_node::{Publication, RequestKind};
use reprise_types::outside::Order;
use reprise_types::upgrade::Stage;
use reprise_types::{Error, NodeId};
use serde_json::json;

use super::script::ms;
use crate::caravans::{Caravans, NAMES, SHOP, call, order};
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;
use crate::workloads::modules;

impl Simulation {
    /// The calls are held for longer than they are to be tried. The shop then fails some first attempts.
    pub(super) fn calls_leave_after_a_long_hold(&mut self) -> Checked {
        let [world, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let unsold = self.unsold_orders(NAMES[0]);
        self.ask_caravan(NAMES[0], order(Order::Hold(true)));
        self.until("the hold", |it| it.outside_of(NAMES[0]).is_held)?;
        (0..30).for_each(|_| self.ask_caravan(NAMES[0], call("buy", &json!({"url": SHOP}))));
        self.run_for(ms(500))?;

        self.leap(Duration::from_hours(2), false, self.now() + ms(100));
        for _ in 0..60 {
            self.run_for(ms(500))?;
            if self.outside_of(NAMES[0]).is_held {
                self.ask_caravan_at(
                    self.leading_voter(world),
                    NAMES[0],
                    order(Order::Hold(false)),
                );
            }
        }
        self.until_trade_is_quiet()?;

        require!(
            Promise::Messages,
            self.unsold_orders(NAMES[0]) == unsold,
            "a call that has waited is not tried again"
        );
        self.finish()
    }

    /// The shop fails the first few hundred for as long as the last has not come.
    pub(super) fn call_waits_behind_many_that_fail(&mut self) -> Checked {
        self.open_trade()?;
        self.until_trade_is_quiet()?;
        let before = self.shop().order_count();
        self.shop().is_closed = true;
        for _ in 0..300 {
            self.ask_caravan(NAMES[0], call("buy", &json!({"url": SHOP})));
            self.run_for(ms(2))?;
        }
        self.run_for(ms(4000))?;
        let count = self.shop().order_count() - before;
        require!(
            Promise::Messages,
            count == 300,
            "only {count} of 300 calls have been tried"
        );
        self.shop().is_closed = false;
        self.finish()
    }

    /// Every node restarts, and replays a call that has had its outcome. Its executor is slow to get past that.
    pub(super) fn settled_calls_are_replayed(&mut self) -> Checked {
        let [world, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let calls = json!({"peers": [SHOP], "every_ms": 10, "left": 600});
        self.ask_caravan(NAMES[0], call("start", &calls));
        self.run_for(ms(500))?;
        self.until_trade_is_quiet()?;
        self.run_for(ms(1000))?;
        let before = self.shop().attempt_count();

        for node in self.settings.node_ids() {
            self.machine(node).hung.push(Address::Executor(world));
            self.inflict(Fault::Stop(Ending::Crash), node, self.now() + ms(100));
        }
        self.run_for(ms(2000))?;
        self.release_hung_actors();
        self.run_for(ms(3000))?;

        require!(
            Promise::Messages,
            self.shop().attempt_count() == before,
            "a replay makes a call again"
        );
        self.finish()
    }

    fn shop(&mut self) -> &mut Caravans {
        self.caravans.as_mut().expect("trade has begun")
    }

    /// What a node has told the trader, a second after the hung actors have gone on.
    pub(super) fn answer_once_released(
        &mut self,
        node: NodeId,
    ) -> Checked<Option<Result<serde_json::Value, Error>>> {
        self.release_hung_actors();
        self.run_for(ms(1000))?;
        Ok((self.caravans.as_ref()).and_then(|it| it.answers.get(&node).cloned()))
    }

    /// The replica that is asked runs the end of that upgrade, and the start of the next, in one turn.
    pub(super) fn publish_is_followed_before_its_gateway_hears(&mut self) -> Checked {
        let [world, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let [primary, replica, _] = self.cast(world);
        let publish = |ceiling_us| {
            RequestKind::Publish(Publication {
                module: modules::named("caravan"),
                ceiling_us: Some(ceiling_us),
                ..Publication::default()
            })
        };
        let upgrade = |it: &Self| it.caravan(NAMES[0])?.1.upgrade().cloned();
        let began = |it: &Self| upgrade(it).map(|it| it.began);

        let before = began(self);
        self.ask_caravan_at(replica, NAMES[0], publish(40_000));
        self.until("the upgrade to begin", |it| began(it) > before)?;
        self.until("the upgrade to go live", |it| {
            upgrade(it).is_some_and(|it| matches!(it.stage, Stage::Switched(_)))
        })?;
        self.machine(replica).hung.push(Address::Executor(world));
        let first = began(self);
        self.ask_caravan_at(primary, NAMES[0], publish(41_000));
        self.until("the next to begin", |it| began(it) > first)?;
        self.run_for(ms(20))?;

        let answer = self.answer_once_released(replica)?;
        require!(
            Promise::Progress,
            matches!(&answer, Some(Ok(it)) if it["position"].as_u64() >= first.map(|it| it.0)),
            "a publish that has gone live is answered {answer:?}"
        );
        self.finish()
    }
}
