//! Whatever makes no headway is replaced: a copy by the fleet controller, and a primary by its own replicas.
//!
//! A copy is blamed only for the time in which its world has served without it. So an outage, or an
//! input that stops every copy, costs none of them its place.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_directory::Headway;
use reprise_types::probe::reached;
use reprise_types::{Moment, NodeId, Position, WorldId};

use super::{FleetController, Reign};
use crate::fleet::context::{FleetContext, FleetEffect};
use crate::host::Host;
use crate::limits::{SHUNNED_GRACES, SLOWEST_BYTES_PER_S};
use crate::peers::reports::Stall;

/// What the fleet controller has heard of them.
#[derive(Default)]
pub(super) struct Stalls {
    /// Each, and when it was first heard of.
    present: BTreeMap<NodeId, BTreeMap<WorldId, (Stall, Moment)>>,
    /// When each copy was last found to be stuck.
    stuck_at: BTreeMap<(WorldId, NodeId), Moment>,
}

impl Stalls {
    pub(super) fn on_node_report(
        &mut self,
        from: NodeId,
        stalls: Vec<(WorldId, Stall)>,
        now: Moment,
    ) {
        let last = self.present.remove(&from).unwrap_or_default();
        let dated = stalls.into_iter().map(|(world, stall)| {
            let same = last.get(&world).filter(|it| it.0 == stall);
            (world, same.copied().unwrap_or((stall, now)))
        });
        self.present.insert(from, dated.collect());
    }

    pub(super) fn judge(
        &mut self,
        reigns: &BTreeMap<WorldId, Reign>,
        host: &Host,
        now: Moment,
    ) -> BTreeMap<(WorldId, NodeId), Headway> {
        let grace = host.process.config.tuning.repair_grace;
        self.present.retain(|&node, _| host.peers.is_up(node));
        (self.stuck_at).retain(|_, at| now < *at + grace * SHUNNED_GRACES);
        let past = self.stuck_at.keys().map(|&it| (it, Headway::WasStuck));
        let mut verdicts: BTreeMap<_, _> = past.collect();

        for (&node, stalls) in &self.present {
            for (&world, &(stall, since)) in stalls {
                let has_lasted =
                    |it: &Reign| it.has_served_for(grace + allowance(stall, it), since);
                let mut verdict = Headway::HeldUp;
                if reigns.get(&world).is_some_and(has_lasted) {
                    reached("node: the steward finds a copy stuck");
                    self.stuck_at.insert((world, node), now);
                    verdict = Headway::Stuck;
                }
                verdicts.insert((world, node), verdict);
            }
        }
        verdicts
    }
}

impl Reign {
    fn has_served_for(&self, span: Duration, after: Moment) -> bool {
        self.at >= self.since.max(after) + span
    }
}

fn allowance(stall: Stall, reign: &Reign) -> Duration {
    match stall {
        Stall::Halted => Duration::ZERO,
        Stall::Busy => Duration::from_secs(reign.observed.weight.bytes / SLOWEST_BYTES_PER_S),
    }
}

/// The peers that know less of the directory than this node: how much, and since when.
#[derive(Default)]
pub(super) struct Laggards(BTreeMap<NodeId, ((u64, Position), Moment)>);

impl FleetController {
    /// A primary that needs a repair, and cannot reach the fleet controller, asks for one that it can.
    pub(super) fn seek_controller(&mut self, context: &mut FleetContext<'_>) {
        let now = context.now();
        let Host { peers, process, .. } = &*context.host;
        let tuning = &process.config.tuning;
        if now < self.seek_at {
            return;
        }
        self.seek_at = now + tuning.survey_interval;
        let is_lost =
            |node| (peers.down_since(node)).is_some_and(|it| now >= it + tuning.repair_grace);
        let mut led = context
            .copies
            .all()
            .filter(|it| it.primary == Some(process.config.node));
        if led.any(|it| it.configuration.nodes().any(is_lost)) {
            context.ask(FleetEffect::SeekDirectoryPrimary);
        }
    }

    /// A primary that hears no more from the directory would never carry out an order. A voter that does
    /// hear asks to take over, once in each grace period.
    pub(super) fn relieve_laggards(&mut self, context: &mut FleetContext<'_>) {
        let now = context.now();
        let Host {
            peers,
            directory,
            process,
            ..
        } = &*context.host;
        let Laggards(laggards) = &mut self.laggards;
        laggards.retain(|&peer, it| peers.is_up(peer) && peers.directory_of(peer) == it.0);
        for peer in peers.linked().filter(|&it| peers.is_up(it)) {
            if peers.directory_of(peer) < directory.stamp() {
                laggards
                    .entry(peer)
                    .or_insert((peers.directory_of(peer), now));
            }
        }

        let grace = process.config.tuning.repair_grace;
        for (peer, _) in laggards.extract_if(.., |_, it| now >= it.1 + grace) {
            for copy in context.copies.all() {
                if copy.primary == Some(peer) && copy.configuration.names(process.config.node) {
                    reached("node: a primary is out of touch with the directory");
                    context
                        .fleet_effects
                        .push(FleetEffect::Nominate(copy.world));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use reprise_directory::{Observed, Weight};

    use super::*;

    const GRACE: Duration = Duration::from_secs(30);

    /// Whether a copy that has had a stall from the start is stuck, when its world has served from one
    /// second to another.
    fn is_stuck(stall: Stall, bytes: u64, (since, at): (u64, u64)) -> bool {
        let second = |count| Moment(0) + Duration::from_secs(count);
        let weight = Weight {
            bytes,
            work_us_per_s: 0,
        };
        let reign = Reign {
            is_asleep: false,
            observed: Observed {
                primary: NodeId(1),
                weight,
            },
            at: second(at),
            since: second(since),
            rounds: 1,
        };
        reign.has_served_for(GRACE + allowance(stall, &reign), second(0))
    }

    #[test]
    fn one_step_of_a_large_worlds_rebuild_may_take_many_grace_periods() {
        assert!(is_stuck(Stall::Busy, 1 << 20, (0, 30)));
        assert!(!is_stuck(Stall::Busy, 20 << 30, (0, 1800)));
        assert!(is_stuck(Stall::Busy, 20 << 30, (0, 3600)));
        assert!(is_stuck(Stall::Halted, 20 << 30, (0, 30)));
    }

    #[test]
    fn a_copy_is_not_blamed_for_the_time_in_which_its_world_did_not_serve() {
        assert!(!is_stuck(Stall::Halted, 0, (3600, 3629)));
        assert!(is_stuck(Stall::Halted, 0, (3600, 3630)));
    }
}
