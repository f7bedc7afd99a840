//! The moves that only even out the load: of leads, and then of copies.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reprise_types::{NodeId, WorldId};
use xxhash_rust::xxh3::xxh3_64;

use super::{Planner, without};
use crate::Placement;
use crate::limits::{LEAST_NEWS, MOST_PARTNERS};
use crate::placer::{Placer, Site};

impl Planner<'_> {
    /// Returns the other worlds. The young are not moved, and nor is any world for their sake: the next ones
    /// are placed wherever there is most room by then.
    pub(super) fn set_young_aside<'a>(
        &mut self,
        placements: &'a [Placement],
    ) -> Vec<&'a Placement> {
        let is_young = |it: &&Placement| {
            let has_proved_itself = || {
                self.survey.settling.contains(&it.world)
                    && self.is_played(it.world)
                    && crate::match_of(self.tables, it.world).is_none()
            };
            it.world != WorldId::DIRECTORY
                && self.survey.young.contains(&it.world)
                && !has_proved_itself()
        };
        let (young, lasting): (Vec<_>, _) = placements.iter().partition(is_young);
        young.into_iter().for_each(|it| self.placer.discount(it));
        lasting
    }

    /// Makes each move that evens the load, for played worlds first, and among those the heaviest.
    ///
    /// Worlds that are too light to be listed as different are taken in no order that could follow their size. So a
    /// new node gets a fair sample of them.
    pub(super) fn balance(&mut self, placements: &[&Placement]) {
        let games = placements
            .iter()
            .filter(|it| it.world != WorldId::DIRECTORY);
        let (played, idle): (Vec<&Placement>, _) = games.partition(|it| self.is_played(it.world));
        let mut among_played = self.placer.with_only(&played);
        let handed_over = BTreeSet::from_iter(self.plan.hand_overs.iter().map(|it| it.0));

        for (mut worlds, is_played) in [(played, true), (idle, false)] {
            worlds.retain(|it| self.is_at_rest(it) && !handed_over.contains(&it.world));
            worlds.sort_by_cached_key(|it| {
                let weight = (it.weight.work_us_per_s, it.weight.bytes);
                (Reverse(weight), xxh3_64(&it.world.0.to_le_bytes()))
            });
            for placement in worlds {
                if self.is_done() {
                    return;
                }
                let moves = placement.goal.iter().filter_map(|&from| {
                    let among_played = is_played.then_some(&among_played);
                    let (gain, to) = self.best_move(placement, from, among_played)?;
                    Some((gain, from, to))
                });
                // Making do with the second best, while the best is busy, would only mean moving again.
                if let Some((_, from, to)) = moves.max()
                    && self.order(placement, Some(from), to)
                    && is_played
                {
                    among_played.reassign(&mut placement.clone(), Some(from), to);
                }
            }
            // Idle worlds would fill the room that the played ones are waiting for.
            if self.waiting > 0 {
                return;
            }
        }
    }

    /// What the best move of one copy gains, and where it leads.
    ///
    /// A played world must also even out the played worlds, and not by its number alone. Otherwise an empty node would
    /// take all of a zone's busiest, to match its peers' many sleepers.
    fn best_move(
        &self,
        placement: &Placement,
        from: NodeId,
        among_played: Option<&Placer>,
    ) -> Option<(i64, NodeId)> {
        let has_rested = !self.survey.lately_moved.contains(&placement.world)
            && !self.survey.young.contains(&placement.world);
        if !has_rested && among_played.is_none() {
            return None;
        }
        let (placer, others) = (&self.placer, without(&placement.goal, Some(from)));
        let (here, weight) = (placer.nodes.get(&from)?, placement.weight);
        let neighbours = placer.neighbours(here, &others);

        let evens_played = |placer: &Placer, to| {
            let (here, there) = (&placer.nodes[&from], &placer.nodes[&to]);
            // A fleet that has just grown must not wait for its worlds to grow old, or to rest between two moves.
            let is_far_emptier = (there.burden.copies + 1) * 3 <= here.burden.copies * 2;
            here.gain(there, weight) > 0
                && here.gain_by_weight(there, weight) >= 0
                && (has_rested || is_far_emptier && self.survey.newcomers.contains(&to))
        };
        let judge = |(&to, there): (&NodeId, &Site)| {
            let gain = here.gain(there, weight);
            let is_better = gain > 0
                && !placement.goal.contains(&to)
                && among_played.is_none_or(|it| evens_played(it, to))
                && placer.neighbours(there, &others) <= neighbours
                && placer.strains(there, &others, MOST_PARTNERS) == 0;
            let can_take =
                || self.is_welcoming(placement.world, to) && !there.is_too_full_for(weight);
            (is_better && can_take()).then_some((gain, to))
        };
        placer.nodes.iter().filter_map(judge).max()
    }

    /// Handing over the lead copies nothing, so it comes before any move.
    pub(super) fn spread_primaries(&mut self, placements: &[&Placement]) {
        let games = || (placements.iter()).filter(|it| it.world != WorldId::DIRECTORY);
        let mut leads = BTreeMap::<NodeId, u64>::new();
        for placement in games() {
            *(leads.entry(self.survey.worlds[&placement.world].primary)).or_default() +=
                lead_cost(placement);
        }
        let mut received = BTreeMap::<NodeId, u64>::new();

        for placement in games() {
            let (primary, cost) = (
                self.survey.worlds[&placement.world].primary,
                lead_cost(placement),
            );
            let count = |counts: &BTreeMap<_, _>, node| counts.get(&node).copied().unwrap_or(0);
            let heirs = placement.goal.iter().copied().filter(|&node| {
                self.survey.steady.contains(&node)
                    && !self.must_empty(node)
                    && count(&received, node) < self.survey.moves_per_node as u64
            });
            if let Some(heir) = heirs.min_by_key(|&node| count(&leads, node))
                && count(&leads, heir) + cost * 3 / 2 <= count(&leads, primary)
                && self.is_at_rest(placement)
            {
                *leads.entry(primary).or_default() -= cost;
                *leads.entry(heir).or_default() += cost;
                *received.entry(heir).or_default() += 1;
                self.plan.hand_overs.push((placement.world, primary, heir));
            }
        }
    }

    fn is_at_rest(&self, placement: &Placement) -> bool {
        let is_whole = (placement.goal.iter()).all(|node| !self.survey.absent.contains(node));
        let is_ordered = || (self.plan.orders.iter()).any(|it| it.world == placement.world);
        placement.is_settled() && is_whole && !is_ordered()
    }
}

/// What leading a world is taken to cost. An idle one counts too, since it may come to be played.
fn lead_cost(placement: &Placement) -> u64 {
    placement.weight.work_us_per_s + LEAST_NEWS.work_us_per_s
}
