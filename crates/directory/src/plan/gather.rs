//! The moves that only bring strays into [cells](super::cells).
//!
//! No one is waiting for them. So they begin only when nothing else is to be moved, and each node takes one at a time.
//! A world keeps its primary, and so needs no election.

use reprise_types::probe::reached;
use reprise_types::{NodeId, WorldId};

use super::cells::pairs;
use super::{Planner, without};
use crate::Placement;
use crate::limits::{GATHERING_IMBALANCE, GATHERING_PLAYED_IMBALANCE};

/// A voter, and the node that is to have its seat.
type Step = (NodeId, NodeId);

impl Planner<'_> {
    /// Played worlds go first, since it is their messages that are to share packets.
    pub(super) fn gather_strays(&mut self, placements: &[&Placement]) {
        let may_move = |it: &&Placement| {
            it.world != WorldId::DIRECTORY
                && self.is_stray(it)
                && self.is_at_rest(it)
                && self.has_rested(it.world)
                && !self.plan.hand_overs.iter().any(|other| other.0 == it.world)
                && crate::match_of(self.tables, it.world).is_none()
        };
        let mut strays = Vec::from_iter(placements.iter().copied().filter(may_move));
        strays.sort_by_cached_key(|it| !self.is_played(it.world));
        for placement in strays {
            if self.is_done() {
                return;
            }
            if let Some(steps) = self.way_home(placement) {
                reached("directory: a stray world is moved to a cell");
                let steps = Vec::from_iter(steps.into_iter().map(|(from, to)| (Some(from), to)));
                self.give_order(placement, &steps);
            }
        }
    }

    /// The fewest steps to one of its primary's cells, and of those the ones that leave the load most even.
    fn way_home(&self, placement: &Placement) -> Option<Vec<Step>> {
        let primary = self.survey.worlds[&placement.world].primary;
        let replicas = without(&placement.goal, Some(primary));
        let &[first, second] = &replicas[..] else {
            return None;
        };
        let partners = Vec::from_iter(self.cells.partners(primary));
        let cells = pairs(&partners).filter(|&it| self.cells.joins(it));
        let ways = cells.flat_map(|(one, other)| [[one, other], [other, one]]);
        let judge = |[one, other]: [NodeId; 2]| {
            let mut steps = vec![(first, one), (second, other)];
            steps.retain(|it| it.0 != it.1);
            // The world may take the steps in either order.
            let is_safe = |&(from, to): &Step| {
                let neighbours =
                    |node, others: &[_]| self.placer.neighbours(&self.placer.nodes[&node], others);
                !placement.goal.contains(&to)
                    && neighbours(to, &without(&placement.goal, Some(from))) == 0
                    && neighbours(one, &[other]) == 0
            };
            let gains = steps
                .iter()
                .map(|it| is_safe(it).then(|| self.gain_of(placement, *it))?);
            let gain: i64 = gains.sum::<Option<_>>()?;
            Some(((steps.len(), -gain), steps))
        };
        ways.filter_map(judge).min().map(|it| it.1)
    }

    /// `None` if the node cannot take the copy now, or that would leave the load so uneven that it might move back.
    fn gain_of(&self, placement: &Placement, (from, to): Step) -> Option<i64> {
        let (world, weight) = (placement.world, placement.weight);
        let is_calm = |node| !self.survey.struggling.contains(&node);
        let can_take = self.budget.is_idle(to)
            && [to, self.survey.worlds[&world].primary]
                .into_iter()
                .all(is_calm)
            && self.is_welcoming(world, to)
            && !self.placer.nodes[&to].is_too_full_for(weight);
        let played = &self.among_played.nodes;
        let keeps_play_even = !self.is_played(world)
            || played
                .get(&from)?
                .gain(&played[&to], weight, GATHERING_PLAYED_IMBALANCE)
                > 0;
        let nodes = &self.placer.nodes;
        let gain = nodes
            .get(&from)?
            .gain(&nodes[&to], weight, GATHERING_IMBALANCE);
        (can_take && keeps_play_even && gain > 0).then_some(gain)
    }
}
