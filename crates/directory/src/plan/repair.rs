//! The moves that cannot wait: off nodes that are lost or draining, to fill empty seats, and out of a shared zone.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use reprise_types::membership::{LEAST_SEATS, MAX_SEATS};
use reprise_types::probe::{planted, reached};
use reprise_types::{NodeId, WorldId};

use super::cells::Detour;
use super::{Headway, Planner, without};
use crate::Placement;
use crate::limits::MOST_STUCK_COPIES;
use crate::placer::{Site, priced};

/// What is wrong with a world's goal.
#[derive(Clone, Copy)]
enum Defect {
    /// This node must give up its copy.
    Leaver(NodeId),
    /// It has too few seats.
    Short,
    /// This node shares its zone with another voter, and another zone could take its copy.
    SharedZone(NodeId),
}

impl Planner<'_> {
    /// Orders the most urgent repairs that the budget has room for. Returns whether there is any to do.
    pub(super) fn repair(&mut self, placements: &[Placement]) -> bool {
        let zones = self.open_zones();
        let cases = (placements.iter()).filter_map(|it| Some((it, self.defect(it, &zones)?)));
        let mut cases = Vec::from_iter(cases);
        cases.sort_by_cached_key(|(placement, _)| self.urgency(placement));

        let mut is_waiting = false;
        for (placement, defect) in cases {
            if self.is_done() {
                break;
            }
            let (from, to) = match defect {
                Defect::Leaver(from) => (Some(from), self.refuge(placement, Some(from))),
                Defect::Short => (None, self.refuge(placement, None)),
                Defect::SharedZone(from) => (Some(from), self.zone_of_its_own(placement, from)),
            };
            if let Some(to) = to {
                is_waiting = true;
                self.order(placement, from, to);
            }
        }
        is_waiting
    }

    /// `zones` has one node of each zone that can take a copy.
    fn defect(&self, placement: &Placement, zones: &[&Site]) -> Option<Defect> {
        let goal = placement.goal.iter().copied();
        let leavers = goal.filter(|&it| self.must_empty(it) || self.must_go(placement, it));
        let leaver = leavers.max_by_key(|&node| {
            let is_lost = self.survey.lost.contains(&node);
            (is_lost, self.must_go(placement, node))
        });
        let short = (placement.goal.len() < MAX_SEATS).then_some(Defect::Short);
        (leaver.map(Defect::Leaver).or(short))
            .or_else(|| self.zone_sharer(placement, zones).map(Defect::SharedZone))
    }

    /// Of two voters in one zone, the one to move. The primary stays, so that no player meets an election.
    ///
    /// A move that is under way ends first. To call it off for a zone that has only flickered would leave the
    /// world with two voters for another grace period.
    fn zone_sharer(&self, placement: &Placement, zones: &[&Site]) -> Option<NodeId> {
        let (placer, goal) = (&self.placer, &placement.goal);
        if !placement.is_settled() || planted("leave-voters-in-one-zone") {
            return None;
        }
        let sharers = placer.sites(goal).filter(|site| {
            // It counts itself.
            let neighbours = placer.neighbours(site, goal).saturating_sub(1);
            (zones.iter()).any(|zone| neighbours > 0 && placer.neighbours(zone, goal) < neighbours)
        });
        let primary = self.survey.worlds[&placement.world].primary;
        let sharer = sharers.max_by_key(|site| {
            let is_absent = self.survey.absent.contains(&site.row.id);
            (is_absent, site.row.id != primary, site.burden.copies)
        });
        sharer.map(|site| site.row.id)
    }

    /// A node where this world's copy was lately stuck would only have to give it back.
    fn zone_of_its_own(&self, placement: &Placement, from: NodeId) -> Option<NodeId> {
        let (placer, others) = (&self.placer, without(&placement.goal, Some(from)));
        let neighbours = |node| placer.neighbours(&placer.nodes[&node], &others);
        let to = self.refuge(placement, Some(from)).filter(|&to| {
            neighbours(to) < neighbours(from) && self.is_welcoming(placement.world, to)
        })?;
        reached("directory: two voters in one zone are parted");
        Some(to)
    }

    /// Least for a world that cannot serve. Then come the directory, which repair itself needs, and the played worlds,
    /// and only then those that no one is waiting for. Each kind begins with the fewest voters within reach.
    fn urgency(&self, placement: &Placement) -> impl Ord + use<> {
        let (world, voters) = (placement.world, placement.seating.voters.iter());
        let present = voters.filter(|it| !self.survey.absent.contains(it)).count();
        let weight = self.survey.worlds[&world].weight;
        (
            present >= LEAST_SEATS,
            world != WorldId::DIRECTORY,
            !self.is_played(world),
            present,
            self.survey.asleep.contains(&world),
            Reverse(weight.work_us_per_s),
            weight.bytes,
        )
    }

    /// Whether a copy would never do its part, though its node is within reach.
    fn must_go(&self, placement: &Placement, node: NodeId) -> bool {
        let is_joining = placement.joiners().any(|it| it == node);
        if is_joining && self.survey.full.contains(&node) || self.is_out_of_touch(node) {
            return true;
        }
        // Each joiner that is given up keeps its copy until the move ends, so only a few are tried.
        let is_stuck = |it: &NodeId| self.headway(placement.world, *it) == Some(Headway::Stuck);
        is_stuck(&node)
            && self.placer.nodes.keys().filter(|it| is_stuck(it)).count() <= MOST_STUCK_COPIES
    }

    /// A node that was to leave and still has its seat is best, since it has the world already.
    /// So has a joiner that was given up, and then got further after all. Otherwise a busy node is
    /// waited for, unless an idle one is as safe, and as near to the world's cell. A draining node is the last resort.
    ///
    /// No cap holds back rows that move, and two voters in one zone could take a write with them. So a world
    /// waits until there is room in the zone that it needs.
    fn refuge(&self, placement: &Placement, from: Option<NodeId>) -> Option<NodeId> {
        let others = without(&placement.goal, from);
        let candidates = self
            .placer
            .candidates(&others, placement.weight, usize::MAX);
        let headway = |node| self.headway(placement.world, node);
        let is_stranded = self.is_stranded(placement);
        let candidates = Vec::from_iter(candidates.filter(|&(_, node)| {
            let is_moving = headway(node).is_none_or(|it| it == Headway::WasStuck);
            let is_open = self.is_open(node) || is_stranded && self.is_fit(node);
            Some(node) != from && is_open && is_moving
        }));
        let sound = || (candidates.iter()).filter_map(|it| headway(it.1).is_none().then_some(it.0));
        let fewest_neighbours = sound().map(|it| it.neighbours).min();
        let is_full_everywhere = sound().all(|it| it.is_full);

        let candidates = candidates.into_iter().filter(|&(score, node)| {
            let fits = crate::copy(self.tables, placement.world, node).is_some()
                || placement.world == WorldId::DIRECTORY
                || !self.is_too_full(placement, node)
                || is_full_everywhere && self.can_hold(placement, &others, node);
            let keeps_zones = fewest_neighbours.is_none_or(|it| score.neighbours <= it)
                || placement.seating.voters.contains(&node);
            fits && keeps_zones || is_stranded
        });
        let cargo = self.cargo(placement);
        let loads = match self.is_played_game(placement.world) {
            true => &self.among_played,
            false => &self.placer,
        };
        let ranked = Vec::from_iter(candidates.map(|(score, node)| {
            let is_stranger = !placement.seating.voters.contains(&node);
            let risk = (score.neighbours, score.is_full);
            let was_stuck = headway(node).is_some();
            let has_recovered =
                was_stuck && crate::copy(self.tables, placement.world, node).is_some();
            let is_shunned = was_stuck && !has_recovered;
            let safety = (
                self.must_empty(node),
                is_stranger,
                is_shunned,
                risk,
                !has_recovered,
                self.survey.lately_full.contains(&node),
                score.risk(),
            );
            let detour = self.detour(node, &others);
            let cost = priced(
                loads.nodes[&node].cost(placement.weight),
                detour.tolerance(),
            );
            (safety, (cost, score), detour, node)
        }));
        let &(safety, _, _, lightest) = ranked.iter().min()?;
        // A detour is worth it only for the lightest node's sake, and not to get round one that is busy.
        let is_near = |detour, node| detour == Detour::None || node == lightest;
        let as_good = ranked
            .iter()
            .filter(|it| it.0 == safety && is_near(it.2, it.3));
        let best =
            as_good.min_by_key(|&&(_, cost, _, node)| (!self.budget.has_room(cargo, node), cost));
        best.map(|it| it.3)
    }

    fn is_too_full(&self, placement: &Placement, node: NodeId) -> bool {
        self.placer.nodes[&node].is_too_full_when_awake(placement.weight, self.sleeping_bytes(node))
    }

    /// Weights are estimates, and count memory that no cap does. So a node may also carry what one of the
    /// world's other voters is seen to.
    fn can_hold(&self, placement: &Placement, others: &[NodeId], node: NodeId) -> bool {
        let (site, weight) = (&self.placer.nodes[&node], placement.weight);
        site.can_hold(weight, self.sleeping_bytes(node))
            || (self.placer.sites(others)).any(|other| site.would_carry_no_more_than(other, weight))
    }

    /// Whether all but one of a world's nodes are lost. It cannot serve, so even a draining node is better than none.
    fn is_stranded(&self, placement: &Placement) -> bool {
        let nodes = BTreeSet::from_iter(placement.seating.voters.iter().chain(&placement.goal));
        let left = nodes.iter().filter(|it| !self.survey.lost.contains(it));
        nodes.len() > 1 && left.count() == 1
    }

    fn sleeping_bytes(&self, node: NodeId) -> u64 {
        self.sleepers.get(&node).copied().unwrap_or(0)
    }
}
