//! What the fleet controller should do next: a function of the directory and of what the nodes have said.
//!
//! Nothing is remembered from one plan to the next, so a new fleet controller carries on where the last
//! left off. No plan can do harm, since each world takes its own steps safely or not at all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::input::Invocation;
use reprise_types::membership::MAX_SEATS;
use reprise_types::probe::planted;
use reprise_types::{NodeId, WorldId};

use super::placer::{Placer, Site};
use super::{Placement, Weight, calls};
use crate::limits::{LEAST_NEWS, MOST_PARTNERS, MOST_STUCK_COPIES, WEIGHINGS_PER_PLAN};

/// What the fleet controller knows, and the directory does not.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// The nodes that are out of reach, cannot write, or are too old for the directory's revision.
    pub absent: BTreeSet<NodeId>,
    /// Those of them whose grace is over.
    pub lost: BTreeSet<NodeId>,
    /// The nodes whose disks have no room.
    pub full: BTreeSet<NodeId>,
    /// The nodes that have been within reach for long enough to be made primary.
    pub steady: BTreeSet<NodeId>,
    /// The worlds that have a primary which serves, or lacks only a new voter.
    pub worlds: BTreeMap<WorldId, Observed>,
    /// Those of them that have not served for long. Most young worlds are matches, which will soon be gone.
    pub young: BTreeSet<WorldId>,
    /// Those of them that are asleep, and so take no memory for now.
    pub asleep: BTreeSet<WorldId>,
    /// The worlds that have moved not long ago.
    pub lately_moved: BTreeSet<WorldId>,
    /// Whether it is too soon after the last plan for any move but a repair or a drain.
    pub is_resting: bool,
    /// The copies that make none, or have lately made none.
    pub headway: BTreeMap<(WorldId, NodeId), Headway>,
    /// How many copies a node may be fetching at once.
    pub moves_per_node: usize,
}

/// What is wrong with a copy whose node is within reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Headway {
    /// It does not serve, and has come no further in the last round.
    HeldUp,
    /// That has gone on for too long, while its world has served.
    Stuck,
    /// It was, not long ago.
    WasStuck,
}

/// What a world's primary has said.
#[derive(Clone, Copy, Debug)]
pub struct Observed {
    /// Who that is.
    pub primary: NodeId,
    /// What its copy costs.
    pub weight: Weight,
}

/// The steps to take now.
#[derive(Debug, Default)]
pub struct Plan {
    /// Placements with new goals, the most urgent first.
    pub orders: Vec<Placement>,
    /// The worlds that have one of those, or have yet to carry out an earlier one.
    pub moving: Vec<WorldId>,
    /// Worlds whose listed weight is well off.
    pub weights: Vec<(WorldId, Weight)>,
    /// A world, its primary, and the voter that it should hand over to.
    pub hand_overs: Vec<(WorldId, NodeId, NodeId)>,
}

struct Planner<'a> {
    tables: &'a Tables,
    survey: &'a Survey,
    placer: Placer,
    /// The copies that each node is fetching.
    arrivals: BTreeMap<NodeId, usize>,
    /// How much of each node's burden is asleep.
    sleepers: BTreeMap<NodeId, u64>,
    plan: Plan,
}

impl Plan {
    /// It reads every placement, so it is work for a job.
    pub fn draw(tables: &Tables, survey: &Survey) -> Self {
        let mut planner = Planner {
            tables,
            survey,
            placer: Placer::of(tables),
            arrivals: BTreeMap::new(),
            sleepers: BTreeMap::new(),
            plan: Self::default(),
        };
        // A world without a primary cannot move, so it must not hold up those that can.
        let placements = super::placements(tables);
        let placements = placements.filter(|it| survey.worlds.contains_key(&it.world));
        let placements: Vec<_> = placements.collect();
        for joiner in placements.iter().flat_map(Placement::joiners) {
            *planner.arrivals.entry(joiner).or_default() += 1;
        }
        let is_asleep = |it: &&Placement| it.is_settled() && survey.asleep.contains(&it.world);
        for placement in placements.iter().filter(is_asleep) {
            for &node in &placement.goal {
                let bytes = planner.sleepers.entry(node).or_default();
                *bytes = bytes.saturating_add(placement.weight.bytes);
            }
        }

        planner.weigh(&placements);
        let is_waiting = planner.evacuate(&placements);
        let lasting = planner.set_young_aside(&placements);
        let may_move = !is_waiting && survey.absent == survey.lost && !survey.is_resting;
        planner.spread_primaries(&lasting);
        if may_move {
            planner.balance(&lasting);
        }

        let mut plan = planner.plan;
        let unsettled = placements.iter().filter(|it| !it.is_settled());
        plan.moving = unsettled.chain(&plan.orders).map(|it| it.world).collect();
        plan
    }

    /// What to ask of the directory.
    pub fn calls(&self) -> impl Iterator<Item = Invocation> {
        let weights = (self.weights.iter()).map(|&(world, weight)| calls::weigh(world, weight));
        self.orders.iter().map(calls::order).chain(weights)
    }
}

impl Planner<'_> {
    /// Every node replays each of these, so only the greatest changes are logged.
    fn weigh(&mut self, placements: &[Placement]) {
        let news = placements.iter().filter_map(|placement| {
            let (old, new) = (
                placement.weight,
                self.survey.worlds[&placement.world].weight,
            );
            let bytes = surprise(old.bytes, new.bytes, LEAST_NEWS.bytes);
            let work = surprise(
                old.work_us_per_s,
                new.work_us_per_s,
                LEAST_NEWS.work_us_per_s,
            );
            // A match is refused by its template's listed weight.
            let limit = crate::limits::MAX_TEMPLATE_BYTES;
            let has_come_to_fit = old.bytes > limit && new.bytes <= limit;
            let surprise = bytes.max(work).max(has_come_to_fit.into());
            (surprise > 0).then_some((surprise, placement.world, new))
        });
        let mut news: Vec<_> = news.filter(|it| it.1 != WorldId::DIRECTORY).collect();
        news.sort_by_key(|&(surprise, ..)| Reverse(surprise));
        let greatest = news.into_iter().take(WEIGHINGS_PER_PLAN);
        self.plan.weights = greatest.map(|(_, world, new)| (world, new)).collect();
    }

    /// Moves the copies that are stuck, or whose nodes are lost or draining, and adds the seats that worlds
    /// lack. Returns whether there is any of that to do.
    fn evacuate(&mut self, placements: &[Placement]) -> bool {
        let cases = placements.iter().filter_map(|placement| {
            let must_go = placement.goal.iter();
            let must_go = must_go.filter(|&&it| self.must_empty(it) || self.must_go(placement, it));
            let from = must_go.max_by_key(|&&node| {
                (
                    self.survey.lost.contains(&node),
                    self.must_go(placement, node),
                )
            });
            (from.is_some() || placement.goal.len() < MAX_SEATS)
                .then_some((placement, from.copied()))
        });
        let mut cases: Vec<_> = cases.collect();
        cases.sort_by_key(|(placement, _)| self.safety(placement));

        let mut is_waiting = false;
        for (placement, from) in cases {
            let mut nodes = self.placer.nodes.keys();
            if is_waiting && !nodes.any(|&it| self.has_room(it) && self.is_open(it)) {
                break;
            }
            if let Some(to) = self.refuge(placement, from) {
                is_waiting = true;
                if self.has_room(to) {
                    self.order(placement, from, to);
                }
            }
        }
        is_waiting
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

    fn headway(&self, world: WorldId, node: NodeId) -> Option<Headway> {
        self.survey.headway.get(&(world, node)).copied()
    }

    /// Whether it would never hear of an order, nor make a copy again that it had lost.
    fn is_out_of_touch(&self, node: NodeId) -> bool {
        self.headway(WorldId::DIRECTORY, node) == Some(Headway::Stuck)
    }

    fn must_empty(&self, node: NodeId) -> bool {
        let site = self.placer.nodes.get(&node);
        let is_lost = self.survey.lost.contains(&node) && !planted("never-repair");
        is_lost || site.is_none_or(|site| site.row.is_draining)
    }

    /// Least for the world with the fewest voters within reach. Then the directory, which repair
    /// itself needs, and then the world that is soonest copied.
    fn safety(&self, placement: &Placement) -> impl Ord + use<> {
        let voters = placement.seating.voters.iter();
        let present = voters.filter(|node| !self.survey.absent.contains(node));
        let is_ordinary = placement.world != WorldId::DIRECTORY;
        (present.count(), is_ordinary, placement.weight.bytes)
    }

    /// A node that was to leave and still has its seat is best, since it has the world already.
    /// So has a joiner that was given up, and then got further after all. Otherwise a busy node is
    /// waited for, unless an idle one is as safe. A draining node is the last resort.
    ///
    /// No cap holds back rows that move, and two voters in one zone could take a write with them. So a world
    /// waits until there is room in the zone that it needs.
    fn refuge(&self, placement: &Placement, from: Option<NodeId>) -> Option<NodeId> {
        let others = without(&placement.goal, from);
        let candidates = self.placer.candidates(&others, placement.weight);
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
            let fits = super::copy(self.tables, placement.world, node).is_some()
                || placement.world == WorldId::DIRECTORY
                || !self.is_too_full(placement, node)
                || is_full_everywhere && self.can_hold(placement, &others, node);
            let keeps_zones = fewest_neighbours.is_none_or(|it| score.neighbours <= it)
                || placement.seating.voters.contains(&node);
            fits && keeps_zones || is_stranded
        });
        let best = candidates.min_by_key(|&(score, node)| {
            let is_stranger = !placement.seating.voters.contains(&node);
            let risk = (score.neighbours, score.is_full);
            let was_stuck = headway(node).is_some();
            let has_recovered =
                was_stuck && super::copy(self.tables, placement.world, node).is_some();
            let is_shunned = was_stuck && !has_recovered;
            (
                self.must_empty(node),
                is_stranger,
                is_shunned,
                risk,
                !has_recovered,
                !self.has_room(node),
                score,
            )
        });
        best.map(|(_, node)| node)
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

    /// Returns the other worlds. The young are not moved, and nor is any world for their sake: the next ones
    /// are placed wherever there is most room by then.
    fn set_young_aside<'a>(&mut self, placements: &'a [Placement]) -> Vec<&'a Placement> {
        let is_young = |it: &&Placement| {
            it.world != WorldId::DIRECTORY && self.survey.young.contains(&it.world)
        };
        let (young, lasting): (Vec<_>, _) = placements.iter().partition(is_young);
        young.into_iter().for_each(|it| self.placer.discount(it));
        lasting
    }

    /// Makes each move that separates zones or evens the load, the heaviest worlds first. A node takes one such copy at
    /// a time, so a zone that has returned is refilled slowly.
    fn balance(&mut self, placements: &[&Placement]) {
        let may_move = |it: &&Placement| {
            let is_handed_over = self.plan.hand_overs.iter().any(|other| other.0 == it.world);
            self.is_at_rest(it) && !is_handed_over && !self.survey.lately_moved.contains(&it.world)
        };
        let mut movable: Vec<_> = placements.iter().copied().filter(may_move).collect();
        movable.sort_by_key(|it| Reverse((it.weight.work_us_per_s, it.weight.bytes)));
        for placement in movable {
            let moves = placement.goal.iter().filter_map(|&from| {
                let (gain, to) = self.best_move(placement, from)?;
                Some((gain, from, to))
            });
            // Making do with the second best, while the best is busy, would only mean moving again.
            if let Some((_, from, to)) = moves.max()
                && !self.arrivals.contains_key(&to)
            {
                self.order(placement, Some(from), to);
            }
        }
    }

    /// Whether the best move of one copy makes its world safer, what it gains, and where it leads.
    fn best_move(&self, placement: &Placement, from: NodeId) -> Option<((bool, i64), NodeId)> {
        let (placer, others) = (&self.placer, without(&placement.goal, Some(from)));
        let (here, weight) = (placer.nodes.get(&from)?, placement.weight);
        let neighbours = placer.neighbours(here, &others);

        let judge = |(&to, there): (&NodeId, &Site)| {
            let gain = here.gain(there, weight);
            let is_lighter = gain > 0 && placement.world != WorldId::DIRECTORY;
            if !is_lighter && neighbours == 0 || placement.goal.contains(&to) {
                return None;
            }
            let zones = placer.neighbours(there, &others).cmp(&neighbours);
            let is_better = zones.is_lt()
                || zones.is_eq()
                    && is_lighter
                    && placer.strains(there, &others, MOST_PARTNERS) == 0;
            let can_take = self.is_open(to)
                && !there.is_too_full_for(weight)
                && self.headway(placement.world, to).is_none();
            (is_better && can_take).then_some(((zones.is_lt(), gain), to))
        };
        placer.nodes.iter().filter_map(judge).max()
    }

    /// Handing over the lead copies nothing, so it comes before any move.
    fn spread_primaries(&mut self, placements: &[&Placement]) {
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
        let is_ordered = (self.plan.orders.iter()).any(|it| it.world == placement.world);
        placement.is_settled() && is_whole && !is_ordered
    }

    /// Whether a node may be given a copy, now or when it is less busy.
    fn is_open(&self, node: NodeId) -> bool {
        self.is_fit(node) && !self.must_empty(node)
    }

    /// Whether a node could hold a copy, even if it is draining.
    fn is_fit(&self, node: NodeId) -> bool {
        let is_known = self.placer.nodes[&node].row.sighting.is_up;
        let is_unfit = self.survey.absent.contains(&node) || self.survey.full.contains(&node);
        is_known && !is_unfit && !self.is_out_of_touch(node)
    }

    fn sleeping_bytes(&self, node: NodeId) -> u64 {
        self.sleepers.get(&node).copied().unwrap_or(0)
    }

    fn has_room(&self, node: NodeId) -> bool {
        self.arrivals.get(&node).copied().unwrap_or(0) < self.survey.moves_per_node
    }

    fn order(&mut self, placement: &Placement, from: Option<NodeId>, to: NodeId) {
        let mut placement = placement.clone();
        self.placer.reassign(&mut placement, from, to);
        *self.arrivals.entry(to).or_default() += 1;
        self.plan.orders.push(placement);
    }
}

/// What leading a world is taken to cost. An idle one counts too, since it may come to be played.
fn lead_cost(placement: &Placement) -> u64 {
    placement.weight.work_us_per_s + LEAST_NEWS.work_us_per_s
}

fn without(nodes: &[NodeId], left_out: Option<NodeId>) -> Vec<NodeId> {
    nodes
        .iter()
        .copied()
        .filter(|&it| Some(it) != left_out)
        .collect()
}

/// How many times `least` a measure has changed by, or 0 if that is under a quarter of it.
fn surprise(old: u64, new: u64, least: u64) -> u64 {
    let change = old.abs_diff(new);
    if change < old / 4 { 0 } else { change / least }
}
