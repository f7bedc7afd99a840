//! Scenarios in which a world has a primary and a majority, and yet can log no call.

use std::time::Duration;

use reprise_node::{ReplicatorEvent, ToReplicator};
use reprise_types::input::Input;
use reprise_types::{NodeId, Timestamp, WorldId};
use serde_json::json;

use super::script::ms;
use crate::caravans::{NAMES, call};
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Ending, Mail};
use crate::faults::Fault;
use crate::simulation::Simulation;

const LIFETIME: Duration = Duration::from_secs(30);
const TWO_DAYS: Duration = Duration::from_hours(48);

impl Simulation {
    /// A quiet world's replicas have no room, so its gateways refuse every call, and nothing gets stuck in its log.
    pub(super) fn receipts_outlast_full_disks(&mut self) -> Checked {
        let lifetime = ms(6000);
        self.settings.tuning.receipt_lifetime = lifetime;
        self.settings.tuning.sleep_after = None;
        self.storm.mix.push((Fault::DiskFull, 1));
        let [world, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        // A cap, a mark of service or a tick for an older receipt would get stuck, so they come first.
        for machine in &self.machines {
            machine.disk.set_free_bytes(Some(60 << 20));
        }
        self.run_for(lifetime * 3)?;

        let [primary, replicas @ ..] = self.cast(world);
        let before = self.time_of(world);
        for pause in [ms(2000), ms(1000)] {
            let blob = json!({"to": "nowhere", "reducer": "none", "bytes": 0});
            self.ask_caravan_at(primary, NAMES[0], call("send_blob", &blob));
            self.run_for(pause)?;
        }
        for node in replicas {
            self.inflict(Fault::DiskFull, node, self.now() + lifetime);
        }
        self.run_for(lifetime + ms(1000))?;
        for machine in &self.machines {
            machine.disk.set_free_bytes(None);
        }
        self.keeps_receipts_from_after(before, world)
    }

    /// The primary waits for an operator's word on the clocks, and dies just after it.
    pub(super) fn receipts_outlast_a_wait_for_clocks(&mut self) -> Checked {
        self.settings.tuning.receipt_lifetime = LIFETIME;
        let world = self.play()?;
        self.run_for(ms(6000))?;
        self.leap(TWO_DAYS, false, self.now() + ms(100));
        self.run_for(LIFETIME + ms(10_000))?;

        self.accept_leaps();
        self.until_served(world)?;
        self.until_settled()?;
        self.reboot(self.leading_voter(world), ms(500));
        self.run_for(ms(3000))?;
        self.keeps_receipts_from_after(Timestamp(0), world)
    }

    fn keeps_receipts_from_after(&mut self, time: Timestamp, world: WorldId) -> Checked {
        require!(
            Promise::RunOnce,
            self.checker.history(world)?.receipt_ages.expired_through() <= Some(time),
            "world {world} has dropped receipts that were older than their lifetime only by an outage"
        );
        self.finish()
    }

    /// Two machines reboot with calendars that are days ahead. The third leads, and its world does not wait for them.
    pub(super) fn idle_world_beside_calendars_that_never_settle(&mut self) -> Checked {
        let (world, right) = self.reboot_two_machines_days_ahead()?;
        if self.leading_voter(world) == right {
            self.tell_copy(right, world, ToReplicator::Failover);
        }
        self.run_for(ms(2000))?;
        self.logs_an_input(right, world)
    }

    /// The third's process restarts too, so its clock of the world is stale. It waits its minute, and no longer.
    pub(super) fn only_settled_calendar_restarts(&mut self) -> Checked {
        let (world, right) = self.reboot_two_machines_days_ahead()?;
        self.inflict(Fault::Stop(Ending::Crash), right, self.now() + ms(100));
        self.run_for(ms(70_000))?;
        self.logs_an_input(right, world)
    }

    /// Every machine is off for two days, and the only calendar that settles is one that has stood still. The world
    /// goes on by that after its minute, but has the right time as soon as an operator confirms the others.
    pub(super) fn only_settled_calendar_has_missed_the_outage(&mut self) -> Checked {
        let (world, _) = self.put_a_world_to_sleep()?;
        let [right, _, slow] = self.cast(world);
        let error_us = TWO_DAYS.as_micros() as i64;
        self.machine(slow).clock.set_calendar_error(-error_us);
        self.leap(TWO_DAYS, false, self.now() + ms(100));
        self.run_for(ms(75_000))?;
        let input = ToReplicator::Propose(vec![Input::InvalidateViews.into()]);
        self.tell_copy(slow, world, input);
        self.run_for(ms(2000))?;

        self.accept_leaps();
        self.run_for(ms(2000))?;
        self.logs_an_input(right, world)
    }

    /// Returns a world that has been idle for over a minute, and the node whose calendar is right.
    fn reboot_two_machines_days_ahead(&mut self) -> Checked<(WorldId, NodeId)> {
        let (world, _) = self.put_a_world_to_sleep()?;
        self.run_for(ms(70_000))?;

        let [first, second, right] = self.cast(world);
        for node in [first, second] {
            self.switch_off(node);
            let error_us = TWO_DAYS.as_micros() as i64;
            self.machine(node).clock.set_calendar_error(error_us);
            self.switch_on(node)?;
            self.run_for(ms(500))?;
            self.until_settled()?;
        }
        self.run_for(ms(6000))?;
        Ok((world, right))
    }

    /// The input must have the right time, which is neither that of the last one nor days ahead.
    fn logs_an_input(&mut self, node: NodeId, world: WorldId) -> Checked {
        let before = self.time_of(world);
        let input = ToReplicator::Propose(vec![Input::InvalidateViews.into()]);
        self.tell_copy(node, world, input);
        self.until("the input", |it| it.time_of(world) > before)?;

        let now = self.now();
        let (right, time) = (self.machine(node).clock.calendar(now), self.time_of(world));
        require!(
            Promise::SoundTime,
            right.since(time).max(time.since(right)) < ms(1000),
            "world {world} has gone on at {time:?}, and the time is {right:?}"
        );
        Ok(())
    }

    pub(super) fn tell_copy(&mut self, node: NodeId, world: WorldId, message: ToReplicator) {
        let event = ReplicatorEvent::Local(world, message);
        self.deliver(node, Mail::Replicator(event));
    }
}
