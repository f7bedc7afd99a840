//! Wrong calendars, and outages that last for minutes.

use std::time::Duration;

use reprise_node::{RecoveryRequest, RequestKind};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{Moment, NodeId, Timestamp, WorldId, probe};

use super::{Blow, Fault, FaultEvent};
use crate::simulation::{Event, Simulation};

const LONGEST_GLITCH: Duration = Duration::from_secs(2);

impl Simulation {
    pub(super) fn jump_clock(&mut self, node: NodeId) -> Option<Blow> {
        let size = self.dice.magnitude(10_000..=100_000_000_000).cast_signed();
        let error_us = *self.dice.pick(&[-size, size, 0]);
        self.set_calendar_wrong(node, error_us);
        let text = format!(
            "the calendar of node {node} is now off by {} ms",
            error_us / 1000
        );
        Blow::sudden([node], text)
    }

    fn set_calendar_wrong(&mut self, node: NodeId, error_us: i64) {
        self.note_former_lone_clock(node);
        let (now, clock) = (self.now(), &mut self.machine(node).clock);
        clock.set_calendar_error(error_us);
        clock.note_error(now);
    }

    /// Every calendar is wrong at once, and stays so.
    pub(super) fn leap_clocks(&mut self) -> Option<Blow> {
        let leap = RECEIPT_LIFETIME * self.dice.within(1..=15) / 10;
        for machine in &mut self.machines {
            machine.clock.leap(leap);
        }
        let text = format!("every calendar leaps by {} s", leap.as_secs());
        Blow::sudden(self.settings.node_ids().collect::<Vec<_>>(), text)
    }

    /// Every calendar is days ahead for up to two seconds, which must leave no mark on any world. It happens
    /// once, since two of these in a row would be one long error.
    pub(super) fn glitch_clocks(&mut self, until: Moment) -> Option<Blow> {
        // A cluster that is founded under wrong calendars has nothing else to go by.
        let is_founded = self.checker.history(WorldId::DIRECTORY).ok()?.time() > Timestamp(0);
        (is_founded && self.machines[0].clock.glitch_ends_at().is_none()).then_some(())?;
        let until = until.min(self.now() + LONGEST_GLITCH);
        for machine in &mut self.machines {
            machine.clock.glitch(until);
        }
        probe::reached("sim: every calendar is wrong for a moment");
        let text = "every calendar is days ahead for a moment".to_owned();
        Blow::sudden(self.settings.node_ids().collect::<Vec<_>>(), text)
    }

    /// An operator answers each node's alarm by saying that its calendar is right, once a glitch is over.
    pub(crate) fn accept_leaps(&mut self) {
        let now = self.now();
        for node in self.settings.node_ids() {
            let machine = self.machine(node);
            let has_alarm = (machine.process.as_ref()).is_some_and(|it| it.has_clock_alarm);
            if has_alarm && machine.clock.glitch_ends_at() <= Some(now) {
                probe::reached("sim: an operator accepts a calendar's leap");
                let request = RecoveryRequest::AcceptClock(machine.clock.calendar(now));
                self.ask_as_operator(node, RequestKind::Recover(request), String::new());
            }
        }
    }

    /// Two machines follow one bad time server, and are put right at `until` unless the storm is over.
    pub(super) fn jump_two_clocks(&mut self, node: NodeId, until: Moment) -> Option<Blow> {
        let other = Some(self.settings.any_node(&mut self.dice)).filter(|it| *it != node)?;
        let size = self
            .dice
            .magnitude(1_000_000..=100_000_000_000)
            .cast_signed();
        let error_us = *self.dice.pick(&[-size, size, size]);
        for node in [node, other] {
            self.set_calendar_wrong(node, error_us);
            let mend = FaultEvent::Planned(Fault::ClockIsSet, node, until);
            self.agenda.at(until, Event::Fault(mend));
        }
        probe::reached("sim: two calendars are wrong");
        let text = format!(
            "the calendars of nodes {node} and {other} are off by {} ms",
            error_us / 1000
        );
        Blow::lasting([node, other], text)
    }

    pub(super) fn set_clock(&mut self, node: NodeId) -> Option<Blow> {
        self.machine(node).clock.set_calendar_error(0);
        Blow::sudden([node], format!("the calendar of node {node} is put right"))
    }

    /// Every machine is off, or frozen, for minutes. Nothing happens in those, so the clocks leap them.
    pub(super) fn long_outage(&mut self, until: Moment) -> Option<Blow> {
        let span = RECEIPT_LIFETIME * self.dice.within(2..=30) / 10;
        let is_frozen = self.dice.one_in(2);
        self.leap(span, is_frozen, until)
    }

    pub(super) fn leap(&mut self, span: Duration, is_frozen: bool, until: Moment) -> Option<Blow> {
        let nodes: Vec<_> = self.settings.node_ids().collect();
        match is_frozen {
            true => self.storm.frozen_for += span,
            false => _ = self.black_out(until),
        }
        for &node in &nodes {
            self.machine(node).clock.leap(span);
            if is_frozen {
                self.pause(node, until);
                let now = self.now();
                self.machine(node).clock.leap_steady(span, now);
            }
        }
        probe::reached("sim: an outage lasts for minutes");
        let what = if is_frozen { "frozen" } else { "off" };
        let text = format!("every node is {what}, and {} s go by", span.as_secs());
        Blow::lasting(nodes, text)
    }
}
