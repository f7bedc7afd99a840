//! Scenarios in which a request has waited, and must still get its true outcome.

use std::time::Duration;

use reprise_node::{Publication, RequestKind};
use reprise_types::outside::Order;
use reprise_types::upgrade::Stage;
use serde_json::json;

use super::script::ms;
use crate::caravans::{NAMES, SHOP, call, order};
use crate::checks::{Checked, Promise, require};
use crate::cluster::Address;
use crate::simulation::Simulation;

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

    /// The replica that is asked runs the end of that upgrade, and the start of the next, in one turn.
    pub(super) fn publish_is_followed_before_its_gateway_hears(&mut self) -> Checked {
        let world = self.play()?;
        self.callers[0].forgo_upgrades();
        self.run_for(ms(5000))?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.run_for(ms(1000))?;
        let [primary, replica, _] = self.cast(world);
        let publish = |it: &Self, ceiling_us: u32| {
            RequestKind::Publish(Publication {
                key: Some(format!("ceiling {ceiling_us}")),
                ceiling_us: Some(ceiling_us),
                ..it.publication_of_the_live_module()
            })
        };
        let upgrade = |it: &Self| it.checker.histories[1].world().upgrade().cloned();
        let began = |it: &Self| upgrade(it).map(|it| it.began);

        let before = began(self);
        let request = self.ask_aside(0, replica, publish(self, 40_000));
        self.until("the upgrade to begin", |it| began(it) > before)?;
        self.until("the upgrade to go live", |it| {
            upgrade(it).is_some_and(|it| matches!(it.stage, Stage::Switched(_)))
        })?;
        self.machine(replica).hung.push(Address::Executor(world));
        let (first, name) = (began(self), self.checker.history(world)?.name.clone());
        self.ask_as_operator(primary, publish(self, 41_000), name);
        self.until("the next to begin", |it| began(it) > first)?;
        self.run_for(ms(20))?;
        self.release_hung_actors();

        self.until("an answer", |it| !it.requests.is_open(request))?;
        let answer = self.requests.answer_aside();
        require!(
            Promise::Progress,
            matches!(answer, Some(Ok(_))),
            "a publish that has gone live is answered {answer:?}"
        );
        self.callers.iter_mut().for_each(|it| it.set_idle(false));
        self.finish()
    }
}
