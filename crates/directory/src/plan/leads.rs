//! Evening out the primaries. Handing over the lead copies nothing, so it comes before any move.
//!
//! On a busy fleet, a small world's players are all on its primary's node. So the leads of played worlds are evened out by
//! the load that this leaves on each node, and those of idle worlds apart from them, by their number.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reprise_types::membership::MAX_SEATS;
use reprise_types::{NodeId, WorldId};

use super::Planner;
use crate::Placement;
use crate::limits::{LEAST_NEWS, PLAYED_SLACK_DIVISOR, SMALL_WORLD_WORK_US_PER_S};

/// What a world costs its nodes.
#[derive(Clone, Copy)]
struct Cost {
    each: u64,
    /// What its primary bears beside that.
    lead: u64,
}

impl Cost {
    /// A world counts as small ever less as it grows. At a sudden step, other leads would go to and fro as its work wavered.
    fn of_played(work_us_per_s: u64) -> Self {
        let excess = work_us_per_s.saturating_sub(SMALL_WORLD_WORK_US_PER_S);
        let gathered = (work_us_per_s - excess).saturating_sub(excess / 2);
        let each = work_us_per_s - gathered;
        // Even the lightest has its entries to send.
        let lead = gathered * MAX_SEATS as u64 + each / 2 + LEAST_NEWS.work_us_per_s;
        Self { each, lead }
    }
}

impl Planner<'_> {
    pub(super) fn spread_primaries(&mut self, placements: &[&Placement]) {
        let games = placements
            .iter()
            .filter(|it| it.world != WorldId::DIRECTORY);
        let (played, idle): (Vec<_>, Vec<_>) = games.partition(|it| self.is_played(it.world));
        let work = |it: &Placement| self.survey.worlds[&it.world].weight.work_us_per_s;
        let mut played = Vec::from_iter(
            played
                .into_iter()
                .map(|it: &Placement| (it, Cost::of_played(work(it)))),
        );
        played.sort_by_key(|it| Reverse(it.1.lead));
        let idle = Vec::from_iter(idle.into_iter().map(|it| (it, Cost { each: 0, lead: 2 })));

        let mut received = BTreeMap::new();
        self.even_out_leads(&played, PLAYED_SLACK_DIVISOR, &mut received);
        self.even_out_leads(&idle, u64::MAX, &mut received);
    }

    /// A primary keeps a lead unless it has more load than its heir would, by one part in `slack_divisor` of its leads.
    fn even_out_leads(
        &mut self,
        worlds: &[(&Placement, Cost)],
        slack_divisor: u64,
        received: &mut BTreeMap<NodeId, u64>,
    ) {
        let (mut copies, mut leads) = (BTreeMap::<NodeId, u64>::new(), BTreeMap::new());
        for &(placement, Cost { each, lead }) in worlds {
            *leads
                .entry(self.survey.worlds[&placement.world].primary)
                .or_default() += lead;
            (placement.goal.iter()).for_each(|&it| *copies.entry(it).or_default() += each);
        }

        for &(placement, Cost { lead, .. }) in worlds {
            let primary = self.survey.worlds[&placement.world].primary;
            let count = |counts: &BTreeMap<_, _>, node| counts.get(&node).copied().unwrap_or(0);
            let heirs = placement.goal.iter().copied().filter(|&node| {
                self.survey.steady.contains(&node)
                    && !self.must_empty(node)
                    && count(received, node) < self.survey.moves_per_node as u64
            });
            let load = |node| count(&copies, node) + count(&leads, node);
            let slack = count(&leads, primary) / slack_divisor;
            if let Some(heir) = heirs.min_by_key(|&node| load(node))
                && load(heir) + lead * 3 / 2 + slack <= load(primary)
                && self.is_at_rest(placement)
            {
                *leads.entry(primary).or_default() -= lead;
                *leads.entry(heir).or_default() += lead;
                *received.entry(heir).or_default() += 1;
                self.plan.hand_overs.push((placement.world, primary, heir));
            }
        }
    }
}
