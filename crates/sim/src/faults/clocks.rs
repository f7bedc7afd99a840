//! Wrong calendars, and outages that last for minutes.

use std::time::Duration;

use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{Moment, NodeId, probe};

use super::{Blow, Fault, FaultEvent};
use crate::simulation::{Event, Simulation};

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
        self.machine(node).clock.set_calendar_error(error_us);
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
        if !is_frozen {
            self.black_out(until);
        }
        for &node in &nodes {
            self.machine(node).clock.leap(span);
            if is_frozen {
                self.pause(node, until);
                self.machine(node).clock.leap_steady(span);
            }
        }
        probe::reached("sim: an outage lasts for minutes");
        let what = if is_frozen { "frozen" } else { "off" };
        let text = format!("every node is {what}, and {} s go by", span.as_secs());
        Blow::lasting(nodes, text)
    }
}
