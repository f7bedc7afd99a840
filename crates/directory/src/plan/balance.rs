//! The moves that only even out the load.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use reprise_types::probe::reached;
use reprise_types::{NodeId, WorldId};
use xxhash_rust::xxh3::xxh3_64;

use super::cells::Detour;
use super::{Planner, without};
use crate::Placement;
use crate::placer::Site;

/// Of two, the greater gains more.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Move {
    gain: i64,
    from: NodeId,
    to: NodeId,
    detour: Detour,
}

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
        for placement in young {
            self.placer.discount(placement);
            if self.is_played(placement.world) {
                self.among_played.discount(placement);
            }
        }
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
        let handed_over = BTreeSet::from_iter(self.plan.hand_overs.iter().map(|it| it.0));

        for mut worlds in [played, idle] {
            worlds.retain(|it| self.is_at_rest(it) && !handed_over.contains(&it.world));
            worlds.sort_by_cached_key(|it| {
                let weight = (it.weight.work_us_per_s, it.weight.bytes);
                (Reverse(weight), xxh3_64(&it.world.0.to_le_bytes()))
            });
            // Otherwise an empty node would take a little from every other, and have them all for partners.
            for furthest in [Detour::None, Detour::Stray, Detour::NewPartner] {
                worlds = self.even_out(worlds, furthest);
                // What comes next would fill the room that these are waiting for.
                if self.waiting > 0 || self.is_done() {
                    return;
                }
            }
        }
    }

    /// Returns the worlds whose only good moves lead further from their cells. A node gets one new cell in a plan.
    fn even_out<'a>(&mut self, worlds: Vec<&'a Placement>, furthest: Detour) -> Vec<&'a Placement> {
        let (mut left, mut introduced) = (Vec::new(), BTreeSet::new());
        for placement in worlds {
            if self.is_done() {
                break;
            }
            let moves = placement
                .goal
                .iter()
                .flat_map(|&it| self.good_moves(placement, it));
            let moves = Vec::from_iter(moves);
            let is_allowed = |it: &&Move| {
                it.detour <= furthest
                    && (it.detour < Detour::NewPartner || !introduced.contains(&it.to))
            };
            // Making do with the second best, while the best is busy, would only mean moving again.
            match moves.iter().filter(is_allowed).max() {
                Some(&Move {
                    from, to, detour, ..
                }) => {
                    if self.order(placement, Some(from), to) && detour == Detour::NewPartner {
                        reached("directory: a node gets a new partner for the load's sake");
                        introduced.insert(to);
                    }
                }
                None => left.extend((!moves.is_empty()).then_some(placement)),
            }
        }
        left
    }

    /// The moves of one copy that would even the load.
    ///
    /// A played world must also even out the played worlds, and not by its number alone. Otherwise an empty node would
    /// take all of a zone's busiest, to match its peers' many sleepers.
    fn good_moves(&self, placement: &Placement, from: NodeId) -> Vec<Move> {
        let (has_rested, is_played) = (
            self.has_rested(placement.world),
            self.is_played(placement.world),
        );
        let (placer, weight) = (&self.placer, placement.weight);
        let Some(here) = placer.nodes.get(&from).filter(|_| has_rested || is_played) else {
            return Vec::new();
        };
        let others = without(&placement.goal, Some(from));
        let neighbours = placer.neighbours(here, &others);

        let evens_played = |to, tolerance| {
            let (here, there) = (
                &self.among_played.nodes[&from],
                &self.among_played.nodes[&to],
            );
            // A fleet that has just grown must not wait for its worlds to grow old, or to rest between two moves.
            let is_far_emptier = (there.burden.copies + 1) * 3 <= here.burden.copies * 2;
            here.gain(there, weight, tolerance) > 0
                && here.gain_by_weight(there, weight) >= 0
                && (has_rested || is_far_emptier && self.survey.newcomers.contains(&to))
        };
        let judge = |(&to, there): (&NodeId, &Site)| {
            let is_possible = here.gain(there, weight, Detour::None.tolerance()) > 0
                && !placement.goal.contains(&to)
                && placer.neighbours(there, &others) <= neighbours
                && self.is_welcoming(placement.world, to)
                && !there.is_too_full_for(weight);
            let detour = is_possible.then(|| self.detour(to, &others))?;
            let gain = here.gain(there, weight, detour.tolerance());
            let is_better = gain > 0 && (!is_played || evens_played(to, detour.tolerance()));
            is_better.then_some(Move {
                gain,
                from,
                to,
                detour,
            })
        };
        placer.nodes.iter().filter_map(judge).collect()
    }

    pub(super) fn has_rested(&self, world: WorldId) -> bool {
        !self.survey.lately_moved.contains(&world) && !self.survey.young.contains(&world)
    }

    pub(super) fn is_at_rest(&self, placement: &Placement) -> bool {
        let is_whole = (placement.goal.iter()).all(|node| !self.survey.absent.contains(node));
        let is_ordered = || (self.plan.orders.iter()).any(|it| it.world == placement.world);
        placement.is_settled() && is_whole && !is_ordered()
    }
}
