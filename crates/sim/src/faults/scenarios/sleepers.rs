//! Scenarios in which a world with rows has fallen asleep, and something then needs it.

use reprise_node::RequestKind;
use reprise_types::protocol::Freshness;
use reprise_types::{Error, NodeId, WorldId};
use serde_json::{Value as Json, json};

use super::script::ms;
use crate::caravans::{NAMES, call};
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::simulation::Simulation;

impl Simulation {
    /// Nothing is asked of the world between the two firings of its timer.
    pub(super) fn timer_wakes_a_sleeping_world(&mut self) -> Checked {
        let (world, _) = self.trade_until_asleep()?;
        let timer = json!({"peers": [NAMES[1]], "every_ms": 15_000, "left": 2});
        self.ask_caravan(NAMES[0], call("start", &timer));
        let due = |it: &Self| it.caravan(NAMES[0]).and_then(|it| it.1.next_timer());
        self.until("the timer to be set", |it| due(it).is_some())?;
        self.run_for(ms(1000))?;
        self.until_all_sleep(world)?;

        let second = due(self);
        require!(Promise::Progress, second.is_some(), "no timer is left");
        self.until("the timer to fire", |it| due(it) != second)?;
        self.until_trade_is_quiet()?;
        self.finish()
    }

    pub(super) fn message_wakes_a_sleeping_world(&mut self) -> Checked {
        let (world, _) = self.trade_until_asleep()?;
        let before = self.checker.history(world)?.position();
        self.send_blob(NAMES[1], NAMES[0]);
        let waiting = |it: &Self| it.outside_of(NAMES[1]).outbox.waiting();
        self.until("the message to be made", |it| waiting(it) > 0)?;
        self.until("it to be delivered", |it| waiting(it) == 0)?;
        require!(
            Promise::Messages,
            self.checker.history(world)?.position() > before,
            "the receiver has not run the message"
        );
        self.until_all_sleep(world)?;
        self.finish()
    }

    pub(super) fn sleeping_world_gives_up_a_seat(&mut self) -> Checked {
        let (world, rows) = self.trade_until_asleep()?;
        let [survivor, rebooted, absent] = self.cast(world);
        self.switch_off(absent);
        self.until_without_seats(&[absent])?;
        self.until_all_sleep(world)?;
        self.reboot(rebooted, ms(300));
        self.run_for(ms(3000))?;
        self.expect_rows(survivor, Freshness::Latest, &rows)?;

        self.until_all_sleep(world)?;
        self.switch_on(absent)?;
        self.until("three seats", |it| it.voters(world).len() == 3)?;
        self.finish()
    }

    /// One voter is dead and another has rebooted, so the world waits for an operator.
    pub(super) fn sleeping_copy_is_read_while_its_world_waits(&mut self) -> Checked {
        let (world, rows) = self.trade_until_asleep()?;
        let [survivor, rebooted, dead] = self.cast(world);
        self.inflict(Fault::Stop(Ending::Crash), dead, NEVER);
        self.reboot(rebooted, ms(300));
        self.run_for(ms(5000))?;

        self.expect_rows(survivor, Freshness::Local, &rows)?;
        let latest = self.read_cargo(survivor, Freshness::Latest)?;
        require!(
            Promise::CatchUpFirst,
            latest
                .as_ref()
                .is_err_and(|it| it.code.http_status() == 503),
            "a read of the latest rows is answered {latest:?}"
        );
        self.switch_on(dead)?;
        self.finish()
    }

    /// Returns the first of the trading worlds, and its cargo.
    fn trade_until_asleep(&mut self) -> Checked<(WorldId, Json)> {
        self.settings.tuning.sleep_after = Some(ms(1000));
        let [world, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let cargo = self.read_cargo(self.leading_voter(world), Freshness::Latest)?;
        let cargo = cargo.map_err(|it| Promise::Progress.broken(it.to_string()))?;
        self.until_all_sleep(world)?;
        Ok((world, cargo))
    }

    fn until_all_sleep(&mut self, world: WorldId) -> Checked {
        self.until("every copy to sleep", |it| {
            (it.voters(world).iter()).all(|&node| it.copy(node, world).is_none())
        })
    }

    fn expect_rows(&mut self, node: NodeId, freshness: Freshness, rows: &Json) -> Checked {
        let answer = self.read_cargo(node, freshness)?;
        require!(
            Promise::Survival,
            answer.as_ref() == Ok(rows),
            "node {node} gives {answer:?}, and not {rows}"
        );
        Ok(())
    }

    fn read_cargo(&mut self, node: NodeId, freshness: Freshness) -> Checked<Result<Json, Error>> {
        let query = RequestKind::Sql {
            sql: "SELECT * FROM cargo".into(),
            arguments: Vec::new(),
            freshness,
        };
        (self.caravans.iter_mut()).for_each(|it| _ = it.answers.remove(&node));
        self.ask_caravan_at(node, NAMES[0], query);
        let answer = |it: &Self| it.caravans.as_ref()?.answers.get(&node).cloned();
        self.until("an answer", |it| answer(it).is_some())?;
        let answer = answer(self).expect("it was waited for");
        Ok(answer.map(|mut it| it["rows"].take()))
    }
}
