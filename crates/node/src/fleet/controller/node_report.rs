//! What each node tells the fleet controller: one message a round, however many worlds it has.

use reprise_actor::{Effect, Progress};
use reprise_directory::{self as directory, Machine, Weight};
use reprise_types::{Moment, NodeId, WorldId};
use serde::{Deserialize, Serialize};

use super::Stall;
use crate::limits::WEIGHT_SMOOTHING_ROUNDS;
use crate::peers::message::Body;
use crate::replicator::Replicator;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub(super) machine: Machine,
    /// What its copies take beyond their worlds' listed weights.
    pub(super) overhead_bytes: u64,
    /// The worlds that it leads, and serves or would with a new voter.
    pub(super) reigns: Vec<(WorldId, Weight)>,
    /// The copies that do not serve, and have come no further since the last report.
    pub(super) stalls: Vec<(WorldId, Stall)>,
}

impl NodeReport {
    /// For one from a node that cannot be a primary.
    pub(crate) fn without_reigns(mut self) -> Self {
        self.reigns.clear();
        self
    }
}

/// Measures what one copy costs.
#[derive(Default)]
pub(crate) struct Scale {
    /// When it was last read, and the work that had been done by then.
    last: Option<(Moment, u64)>,
    work_us_per_s: u64,
}

impl Scale {
    /// For a copy that serves. One that is replaying its log works harder than its world does.
    pub(crate) fn read(&mut self, progress: &Progress, now: Moment) -> Weight {
        let work_us = progress.effort.work_us.max(progress.effort.replay_us);
        if let Some((at, before)) = self.last.replace((now, work_us)) {
            let elapsed_ms = (now.since(at).as_millis() as u64).max(1);
            let rate = work_us.saturating_sub(before).saturating_mul(1000) / elapsed_ms;
            let past = self.work_us_per_s * (WEIGHT_SMOOTHING_ROUNDS - 1);
            self.work_us_per_s = (past + rate) / WEIGHT_SMOOTHING_ROUNDS;
        }
        Weight {
            bytes: progress.bytes,
            work_us_per_s: self.work_us_per_s,
        }
    }

    pub(crate) fn pause(&mut self) {
        self.last = None;
    }
}

impl Replicator {
    pub(super) fn send_node_report(
        &mut self,
        controller: Option<NodeId>,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let (told, due) = &mut self.controller.node_report;
        let is_due = std::mem::replace(told, controller) != controller || now >= *due;
        let Some(controller) = controller.filter(|_| is_due) else {
            return;
        };
        *due = now + self.host.process.config.tuning.survey_interval;
        self.relieve_laggards(now);

        let overhead_bytes = self.unweighed_bytes();
        let config = &self.host.process.config;
        let copies = self.copies.iter_mut();
        let stalls = copies.filter_map(|(&world, copy)| Some((world, copy.stall()?)));
        let stalls = stalls.collect();
        let (copies, tables) = (self.copies.iter_mut(), self.host.directory.tables());
        let reigns = copies.filter_map(|(&world, copy)| {
            let listed = || directory::placement(tables, world).map_or(0, |it| it.weight.bytes);
            let weight = copy.weigh(listed, &self.host.peers, now)?;
            (copy.primary() == Some(config.node)).then_some((world, weight))
        });
        let node_report = NodeReport {
            reigns: reigns.collect(),
            stalls,
            overhead_bytes,
            machine: config.machine.clone(),
        };
        match controller == config.node {
            true => self
                .controller
                .on_node_report(controller, node_report, &self.host, now),
            false => self
                .host
                .peers
                .send(controller, Body::NodeReport(node_report), effects),
        }
    }
}
