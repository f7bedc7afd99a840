//! What each node tells the fleet controller: one message a round, which does not grow with its sleeping copies.

use std::collections::BTreeSet;
use std::ops::Bound;

use reprise_directory as directory;
use reprise_types::{Moment, WorldId};

use crate::limits::MAX_COPIES_BEHIND;
use crate::peers::reports::NodeReport;
use crate::replicator::Replicator;

#[derive(Default)]
pub(super) struct Reporter {
    /// Whether nearly all of the copies had their states at the last report. Until then no busy peer gives way to this
    /// node. Those that only wait for their primaries do not count, since that peer may be what holds them up.
    pub(super) has_loaded: bool,
    /// The worlds that the controller takes this node to lead in their sleep.
    asleep: BTreeSet<WorldId>,
    /// Where the pass over all copies has got to. It makes up for reports that were lost.
    passed: WorldId,
}

impl Replicator {
    /// `is_first` says that the fleet controller is new, and has heard nothing of the sleeping copies.
    pub(super) fn node_report(&mut self, is_first: bool, now: Moment) -> NodeReport {
        let overhead_bytes = self.unweighed_bytes();
        if is_first {
            self.active.extend(self.copies.keys());
        }
        let (config, tables) = (&self.host.process.config, self.host.directory.tables());
        let share = config.tuning.sleepers_per_report;
        let mut report = NodeReport {
            machine: config.machine.clone(),
            peer_address: config.peer_address.clone(),
            overhead_bytes,
            rounds_per_pass: self.copies.len().div_ceil(share) as u32,
            ..NodeReport::default()
        };
        let reporter = &mut self.reporter;
        let rest = self
            .copies
            .range((Bound::Excluded(reporter.passed), Bound::Unbounded));
        for (&world, _) in rest.chain(self.copies.iter()).take(share) {
            self.active.insert(world);
            reporter.passed = world;
        }

        let (mut behind, mut loading) = (0, 0);
        self.active.retain(|&world| {
            let was_told = reporter.asleep.remove(&world);
            let Some(copy) = self.copies.get_mut(&world) else {
                report.ended.extend(was_told.then_some(world));
                return false;
            };
            if copy.is_catching_up(&config.tuning, now) {
                behind += 1;
                loading += usize::from(!copy.has_run_its_log(&config.tuning, now));
            }
            report.stalls.extend(copy.stall().map(|it| (world, it)));
            let listed = || directory::placement(tables, world).map_or(0, |it| it.weight.bytes);
            let weight = copy.weigh(listed, &self.host.peers, now);
            match weight.filter(|_| copy.primary() == Some(config.node)) {
                Some(weight) => {
                    report.reigns.push((world, weight));
                    if copy.sleeps_soundly() {
                        report.asleep.push(world);
                        reporter.asleep.insert(world);
                    }
                }
                None => report.ended.extend(was_told.then_some(world)),
            }
            !copy.sleeps_soundly()
        });
        reporter.has_loaded = loading <= MAX_COPIES_BEHIND;
        let has_steady_peer = self.host.peers.are_half_steady();
        report.is_struggling =
            behind > MAX_COPIES_BEHIND || self.host.stutter.is_struggling(has_steady_peer, now);
        report
    }
}
