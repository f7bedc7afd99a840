//! What the fleet controller should do next: a function of the directory and of what the nodes have said.
//!
//! Nothing is remembered from one plan to the next, so a new fleet controller carries on where the last
//! left off. No plan can do harm, since each world takes its own steps safely or not at all.

mod balance;
mod budget;
mod cells;
mod gather;
mod leads;
mod repair;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::input::Invocation;
use reprise_types::probe::planted;
use reprise_types::{NodeId, WorldId};

use self::budget::Budget;
pub use self::budget::{move_budget, move_cost};
use self::cells::Cells;
use super::placer::{Placer, Site};
use super::{Placement, Weight, calls};
use crate::limits::{LEAST_NEWS, ORDERS_PER_PLAN, WAITING_MOVES_PER_PLAN, WEIGHINGS_PER_PLAN};

/// What the fleet controller knows, and the directory does not.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// The nodes that are out of reach, cannot write, or are too old for the directory's revision.
    pub absent: BTreeSet<NodeId>,
    /// Those of them whose grace is over.
    pub lost: BTreeSet<NodeId>,
    /// The nodes whose disks have no room.
    pub full: BTreeSet<NodeId>,
    /// Those that had none a short while ago.
    pub lately_full: BTreeSet<NodeId>,
    /// The nodes that have been within reach for long enough to be made primary.
    pub steady: BTreeSet<NodeId>,
    /// The nodes that have joined the fleet not long ago.
    pub newcomers: BTreeSet<NodeId>,
    /// The nodes that have lately been short of time.
    pub struggling: BTreeSet<NodeId>,
    /// The worlds that have a primary which serves, or lacks only a new voter.
    pub worlds: BTreeMap<WorldId, Observed>,
    /// Those of them that have not served for long. Most young worlds are matches, which will soon be gone.
    pub young: BTreeSet<WorldId>,
    /// Those of the young that have served for a part of that time. It is enough for one that is played, and no match.
    pub settling: BTreeSet<WorldId>,
    /// Those that are asleep, and so take no memory for now.
    pub asleep: BTreeSet<WorldId>,
    /// The worlds that have moved not long ago.
    pub lately_moved: BTreeSet<WorldId>,
    /// Whether it is too soon after the last plan for any move but a repair or a drain.
    pub is_resting: bool,
    /// The copies that make none, or have lately made none.
    pub headway: BTreeMap<(WorldId, NodeId), Headway>,
    /// Whether the directory's revision places new worlds in cells, so that it pays to move the others there.
    pub has_cells: bool,
    /// How many large copies a node may be fetching at once. Smaller ones count for less.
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
    /// Whether other moves wait only for these, or earlier ones, to end.
    pub has_more: bool,
}

struct Planner<'a> {
    tables: &'a Tables,
    survey: &'a Survey,
    placer: Placer,
    /// The same nodes, with only their played worlds.
    among_played: Placer,
    cells: Cells,
    budget: Budget,
    /// How many moves have been found that the budget has no room for.
    waiting: usize,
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
            among_played: Placer::default(),
            cells: Cells::default(),
            budget: Budget::new(survey),
            waiting: 0,
            sleepers: BTreeMap::new(),
            plan: Self::default(),
        };
        let mut placements = Vec::from_iter(super::placements(tables));
        planner.cells = planner.find_cells(&placements);
        // A world without a primary cannot move, so it must not hold up those that can.
        placements.retain(|it| survey.worlds.contains_key(&it.world));
        let played = placements
            .iter()
            .filter(|it| planner.is_played_game(it.world));
        planner.among_played = planner.placer.with_only(&Vec::from_iter(played));
        // A voter that is back for a seat which it had lost has its copy already, and needs no order.
        for placement in placements.iter().filter(|it| !it.is_settled()) {
            let cargo = planner.cargo(placement);
            for joiner in placement.joiners() {
                if planner.is_fetching(placement.world, joiner) {
                    planner.budget.spend(cargo, joiner);
                }
            }
        }
        let is_asleep = |it: &&Placement| it.is_settled() && survey.asleep.contains(&it.world);
        for placement in placements.iter().filter(is_asleep) {
            for &node in &placement.goal {
                let bytes = planner.sleepers.entry(node).or_default();
                *bytes = bytes.saturating_add(placement.weight.bytes);
            }
        }

        planner.weigh(&placements);
        let is_waiting = planner.repair(&placements);
        let lasting = planner.set_young_aside(&placements);
        let may_move = !is_waiting && survey.absent == survey.lost && !survey.is_resting;
        planner.spread_primaries(&lasting);
        if may_move {
            planner.balance(&lasting);
        }
        if may_move && survey.has_cells && planner.waiting == 0 {
            planner.gather_strays(&lasting);
        }

        let has_more = planner.waiting > 0 || planner.is_done();
        let mut plan = Self {
            has_more,
            ..planner.plan
        };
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

    /// Whether a node may be given a copy, now or when it is less busy.
    fn is_open(&self, node: NodeId) -> bool {
        self.is_fit(node) && !self.must_empty(node)
    }

    /// Whether a node may be given a copy that could as well stay where it is. If its disk has filled, it may have room
    /// again only because such a move was called off.
    fn is_welcoming(&self, world: WorldId, node: NodeId) -> bool {
        self.is_open(node)
            && self.headway(world, node).is_none()
            && !self.survey.lately_full.contains(&node)
    }

    /// Whether a node could hold a copy, even if it is draining.
    fn is_fit(&self, node: NodeId) -> bool {
        let is_known = self.placer.nodes[&node].row.sighting.is_up;
        let is_unfit = self.survey.absent.contains(&node) || self.survey.full.contains(&node);
        is_known && !is_unfit && !self.is_out_of_touch(node)
    }

    /// Whether a joiner's move will end by itself. Any other ends only by a repair, so it must take none of the
    /// budget that the repair needs.
    fn is_fetching(&self, world: WorldId, joiner: NodeId) -> bool {
        self.placer.nodes.contains_key(&joiner)
            && self.is_fit(joiner)
            && self.headway(world, joiner) != Some(Headway::Stuck)
    }

    /// Whether players may be waiting for a world. They wait for the directory and for templates too.
    fn is_played(&self, world: WorldId) -> bool {
        world == WorldId::DIRECTORY
            || self.survey.worlds[&world].weight.work_us_per_s > 0
            || super::template(self.tables, world).is_some()
    }

    fn is_played_game(&self, world: WorldId) -> bool {
        world != WorldId::DIRECTORY && self.is_played(world)
    }

    /// One node of each zone that can take a copy.
    fn open_zones(&self) -> Vec<&Site> {
        let open = self.placer.nodes.iter().filter(|it| self.is_open(*it.0));
        let zones = BTreeMap::from_iter(open.map(|(_, site)| (site.zone(), site)));
        zones.into_values().collect()
    }

    fn cargo(&self, placement: &Placement) -> budget::Cargo {
        let observed = self.survey.worlds[&placement.world];
        budget::Cargo::new(observed, self.is_played(placement.world))
    }

    /// Whether this plan has given all the orders that it may, or has long looked in vain for one that fits.
    fn is_done(&self) -> bool {
        self.plan.orders.len() >= ORDERS_PER_PLAN || self.waiting >= WAITING_MOVES_PER_PLAN
    }

    /// Orders a move, unless it must wait for others to end. Returns whether it has. To call one off sends nothing.
    fn order(&mut self, placement: &Placement, from: Option<NodeId>, to: NodeId) -> bool {
        let is_seated = placement.seating.voters.contains(&to);
        if !is_seated && !self.budget.has_room(self.cargo(placement), to) {
            self.waiting += 1;
            return false;
        }
        self.give_order(placement, &[(from, to)]);
        true
    }

    /// Each step gives a seat to a node. One that is from no node is new.
    fn give_order(&mut self, placement: &Placement, steps: &[(Option<NodeId>, NodeId)]) {
        let (cargo, mut placement) = (self.cargo(placement), placement.clone());
        for &(from, to) in steps {
            if !placement.seating.voters.contains(&to) {
                self.budget.spend(cargo, to);
            }
            if self.is_played_game(placement.world) {
                self.among_played.reassign(&mut placement.clone(), from, to);
            }
            self.placer.reassign(&mut placement, from, to);
        }
        for &(_, to) in steps {
            self.note_partners(to, &without(&placement.goal, Some(to)));
        }
        placement.order += 1;
        self.plan.orders.push(placement);
    }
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
