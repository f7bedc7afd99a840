//! Which node suits a copy best.
//!
//! In order of importance: one that is up, not draining, in a zone of its own, not crammed, with room, among the
//! world's other voters' usual partners, and lightly loaded. Load is a sum of squares, one for each
//! of copies, memory and work. So each is evened out by itself, and no number of idle worlds makes
//! up for two hot ones on one node.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::membership::MAX_SEATS;
use reprise_types::{NodeId, WorldId};

use super::{Burden, Duty, NodeRow, Placement, Sighting, WORLDS_MEMORY_PERCENT, Weight, overheads};
use crate::limits::{
    FULL_PERCENT, LEAST_NEWS, NOMINAL_COPIES, OVERHEAD_NEWS_DIVISOR, TOLERATED_IMBALANCE,
    UNWEIGHED_COPIES,
};

/// Copies, hundredths of the machine's memory, and hundredths of a core. Only the four operations
/// that IEEE 754 fixes exactly are used on these, so every copy of the directory gets the same.
type Load = [f64; 3];

/// The nodes that can vote, and what they carry.
#[derive(Default)]
pub(super) struct Placer {
    pub(super) nodes: BTreeMap<NodeId, Site>,
}

pub(super) struct Site {
    pub(super) row: NodeRow,
    pub(super) burden: Burden,
    overhead_bytes: u64,
}

/// Less is better, field by field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PlacementScore {
    is_down: bool,
    /// It beats one that is down: a world can move off it, but may never start on the other.
    is_draining: bool,
    /// How many of the world's other voters are in its zone.
    pub(super) neighbours: usize,
    /// It comes after zones, since a world had better be refused than have two voters that fail together.
    is_crammed: bool,
    pub(super) is_full: bool,
    /// How many new partnerships it would take that give a node more than the usual number.
    pub(super) strains: usize,
    /// What the copy would add to the sum of squares, in thousandths.
    pub(super) cost: u64,
    /// The worlds that it already shares with the others. Equal nodes would otherwise fall into fixed
    /// threes, and all of a dead node's players and repairs would land on the same two.
    familiarity: u64,
}

impl PlacementScore {
    /// The part that no difference in load makes up for.
    pub(super) fn risk(self) -> (bool, bool, usize, bool, bool) {
        (
            self.is_down,
            self.is_draining,
            self.neighbours,
            self.is_crammed,
            self.is_full,
        )
    }
}

/// A [cost](PlacementScore::cost) times a tolerance. Among nearly empty nodes, one copy more is no great imbalance.
pub(super) fn priced(cost: u64, tolerance: f64) -> u64 {
    ((cost as f64 + NOMINAL_COPIES * 2000.0) * tolerance) as u64
}

/// The oldest world that is short of seats, and that is about to be given one on this node.
pub fn world_awaiting(tables: &Tables, node: NodeId) -> Option<WorldId> {
    let placer = LazyCell::new(|| Placer::of(tables));
    let mut short = super::placements(tables).filter(|it| it.goal.len() < MAX_SEATS);
    let awaits_node = |Placement { goal, weight, .. }: &Placement| {
        let mut candidates = Vec::from_iter(placer.candidates(goal, *weight, usize::MAX));
        candidates.sort_unstable();
        let mut best = candidates.into_iter().take(MAX_SEATS - goal.len());
        best.any(|(score, it)| it == node && !score.is_draining && !score.is_full)
    };
    short.find(awaits_node).map(|it| it.world)
}

/// How many worlds have two voters in one zone, though the voting nodes are in three zones or more.
pub fn worlds_sharing_a_zone(tables: &Tables) -> usize {
    let placer = Placer::of(tables);
    let zones = BTreeSet::from_iter(placer.nodes.values().map(Site::zone));
    if zones.len() < MAX_SEATS {
        return 0;
    }
    let shares = |Placement { seating, .. }: &Placement| {
        (placer.sites(&seating.voters)).any(|it| placer.neighbours(it, &seating.voters) > 1)
    };
    super::placements(tables).filter(shares).count()
}

impl Placer {
    pub(super) fn of(tables: &Tables) -> Self {
        let rows = super::nodes(tables).filter(|row| row.duty == Duty::Votes);
        let site = |row: NodeRow| {
            let burden = super::burden(tables, row.id);
            let overhead_bytes = overheads::of(tables, row.id);
            (
                row.id,
                Site {
                    row,
                    burden,
                    overhead_bytes,
                },
            )
        };
        Self {
            nodes: rows.map(site).collect(),
        }
    }

    /// How many seats the nodes that are up could fill.
    pub(super) fn seats_on_offer(&self) -> usize {
        let is_open = |site: &&Site| site.row.sighting.is_up && !site.row.is_draining;
        self.nodes.values().filter(is_open).take(MAX_SEATS).count()
    }

    /// Every node that could vote beside `others`.
    pub(super) fn candidates<'a>(
        &'a self,
        others: &'a [NodeId],
        weight: Weight,
        most_partners: usize,
    ) -> impl Iterator<Item = (PlacementScore, NodeId)> + 'a {
        let sites = self.nodes.iter().filter(|(node, _)| !others.contains(node));
        sites.map(move |(&node, site)| (self.score(site, others, weight, most_partners), node))
    }

    pub(super) fn score(
        &self,
        site: &Site,
        others: &[NodeId],
        weight: Weight,
        most_partners: usize,
    ) -> PlacementScore {
        PlacementScore {
            is_down: !site.row.sighting.is_up,
            is_draining: site.row.is_draining,
            neighbours: self.neighbours(site, others),
            is_crammed: site.is_crammed(),
            is_full: site.is_too_full_for(weight),
            strains: self.strains(site, others, most_partners),
            cost: site.cost(weight),
            familiarity: others.iter().map(|&it| site.burden.shared_with(it)).sum(),
        }
    }

    pub(super) fn neighbours(&self, site: &Site, others: &[NodeId]) -> usize {
        let is_beside = |other: &&Site| !site.zone().is_empty() && other.zone() == site.zone();
        self.sites(others).filter(is_beside).count()
    }

    fn strains(&self, site: &Site, others: &[NodeId], most_partners: usize) -> usize {
        let is_crowded = |site: &Site| site.burden.partners.len() >= most_partners;
        let strangers = (self.sites(others)).filter(|it| site.burden.shared_with(it.row.id) == 0);
        (strangers.filter(|other| is_crowded(site) || is_crowded(other))).count()
    }

    pub(super) fn sites(&self, nodes: &[NodeId]) -> impl Iterator<Item = &Site> {
        nodes.iter().filter_map(|node| self.nodes.get(node))
    }

    /// Changes a placement's goal, and counts that as carried out. A seat that is `from` no node is new.
    pub(super) fn reassign(&mut self, placement: &mut Placement, from: Option<NodeId>, to: NodeId) {
        self.account(placement, Burden::put_down);
        match placement.goal.iter_mut().find(|node| Some(**node) == from) {
            Some(seat) => *seat = to,
            None => placement.goal.push(to),
        }
        self.account(placement, Burden::take_on);
    }

    /// Leaves a world out of its nodes' loads. It still takes their memory.
    pub(super) fn discount(&mut self, placement: &Placement) {
        self.account(placement, Burden::put_down);
        for node in &placement.goal {
            if let Some(site) = self.nodes.get_mut(node) {
                site.overhead_bytes = site.overhead_bytes.saturating_add(placement.weight.bytes);
            }
        }
    }

    /// The same nodes, as if they carried only these worlds.
    pub(super) fn with_only(&self, placements: &[&Placement]) -> Self {
        let empty = |(&node, site): (&NodeId, &Site)| {
            let burden = Burden {
                node,
                ..Burden::default()
            };
            let site = Site {
                row: site.row.clone(),
                burden,
                overhead_bytes: 0,
            };
            (node, site)
        };
        let mut placer = Self {
            nodes: self.nodes.iter().map(empty).collect(),
        };
        (placements.iter()).for_each(|it| placer.account(it, Burden::take_on));
        placer
    }

    pub(super) fn account(&mut self, placement: &Placement, change: fn(&mut Burden, &Placement)) {
        for node in &placement.goal {
            if let Some(site) = self.nodes.get_mut(node) {
                change(&mut site.burden, placement);
            }
        }
    }
}

impl Site {
    pub(super) fn zone(&self) -> &str {
        &self.row.sighting.machine.zone
    }

    fn load(&self) -> Load {
        self.load_of(self.burden.copies, self.burden.weight)
    }

    fn load_of(&self, copies: u64, weight: Weight) -> Load {
        let memory = self.row.sighting.machine.memory_bytes.max(1);
        [
            copies as f64,
            weight.bytes as f64 * 100.0 / memory as f64,
            weight.work_us_per_s as f64 / 10_000.0,
        ]
    }

    /// What one more copy would add to the sum of squares, in thousandths.
    pub(super) fn cost(&self, weight: Weight) -> u64 {
        let (load, extra) = (self.load(), self.load_of(1, weight));
        ((squares(load, extra, 1.0) - squares(load, extra, 0.0)) * 1000.0) as u64
    }

    pub(super) fn is_too_full_for(&self, weight: Weight) -> bool {
        let overhead = Weight {
            bytes: self.overhead_bytes,
            work_us_per_s: 0,
        };
        self.load()[1] + self.load_of(1, weight)[1] + self.load_of(0, overhead)[1] > FULL_PERCENT
    }

    /// The same, without the worlds that sleep.
    pub(super) fn is_too_full_when_awake(&self, weight: Weight, sleeping_bytes: u64) -> bool {
        self.awake_percent(weight, sleeping_bytes) > FULL_PERCENT
    }

    /// Whether one more copy would fit beside those that are awake.
    pub(super) fn can_hold(&self, weight: Weight, sleeping_bytes: u64) -> bool {
        self.awake_percent(weight, sleeping_bytes) <= WORLDS_MEMORY_PERCENT as f64
    }

    /// How much of its memory those and one more would take. A node that has not told its memory takes any.
    fn awake_percent(&self, weight: Weight, sleeping_bytes: u64) -> f64 {
        let awake = self.burden.weight.bytes.saturating_sub(sleeping_bytes);
        let taken = awake.saturating_add(self.overhead_bytes);
        match self.memory_bytes() {
            0 => 0.0,
            memory => taken.saturating_add(weight.bytes) as f64 * 100.0 / memory as f64,
        }
    }

    /// Whether it is about as large as another node, which has at least as many copies and rows as it would with one
    /// more. Machines of one size seldom have just the same memory.
    pub(super) fn would_carry_no_more_than(&self, other: &Self, weight: Weight) -> bool {
        self.memory_bytes() as f64 * TOLERATED_IMBALANCE >= other.memory_bytes() as f64
            && self.burden.copies < other.burden.copies
            && self.burden.weight.bytes.saturating_add(weight.bytes) <= other.burden.weight.bytes
    }

    fn memory_bytes(&self) -> u64 {
        self.row.sighting.machine.memory_bytes
    }

    /// The least that would be left for rows if all of its worlds were awake, and as much heavier than their listed
    /// weights as they can be without that being news.
    pub(super) fn room_bytes(&self) -> u64 {
        let Burden { copies, weight, .. } = self.burden;
        let lags = [
            weight.bytes / 3,
            LEAST_NEWS.bytes * copies.min(UNWEIGHED_COPIES),
            self.memory_bytes() / OVERHEAD_NEWS_DIVISOR,
        ];
        let listed = weight.bytes.saturating_add(self.overhead_bytes);
        let taken = lags.into_iter().fold(listed, u64::saturating_add);
        (self.memory_bytes() / 100 * WORLDS_MEMORY_PERCENT).saturating_sub(taken)
    }

    /// How far beyond its worlds' share of memory it can count itself. What it has loaded is within the machine's
    /// memory, and it keeps room for one sleeping world, which may be the largest.
    pub(super) fn most_bytes_over(&self, largest_bytes: u64) -> u64 {
        let loaded = self.memory_bytes() / 100 * (100 - WORLDS_MEMORY_PERCENT);
        let lag = (largest_bytes / 3).max(LEAST_NEWS.bytes);
        largest_bytes.saturating_add(lag).saturating_add(loaded)
    }

    /// Whether its copies are so many that even an empty one is too much. Rows alone are held back by caps.
    pub(super) fn is_crammed(&self) -> bool {
        let Sighting { is_up, machine, .. } = &self.row.sighting;
        let taken = self.burden.weight.bytes.saturating_add(self.overhead_bytes);
        *is_up
            && self.overhead_bytes > 0
            && taken >= machine.memory_bytes / 100 * WORLDS_MEMORY_PERCENT
    }

    /// How much more even the fleet would be if a copy moved from here to `to`, less a margin that
    /// keeps worlds from going to and fro as their weights waver. The load of `to` counts `tolerance` times.
    pub(super) fn gain(&self, to: &Self, weight: Weight, tolerance: f64) -> i64 {
        self.gain_of(1, to, weight, tolerance)
    }

    /// The part of that which is in memory and work, and not in the number of copies.
    pub(super) fn gain_by_weight(&self, to: &Self, weight: Weight) -> i64 {
        self.gain_of(0, to, weight, TOLERATED_IMBALANCE)
    }

    fn gain_of(&self, copies: u64, to: &Self, weight: Weight, tolerance: f64) -> i64 {
        let (here, leaving) = (self.load(), self.load_of(copies, weight));
        let (there, arriving) = (
            to.load().map(|it| it * tolerance),
            to.load_of(copies, weight),
        );
        let relief = squares(here, leaving, 0.0) - squares(here, leaving, -1.0);
        let cost = squares(there, arriving, 1.0) - squares(there, arriving, 0.0);
        ((relief - cost - squares([0.0; 3], arriving, 1.0)) * 1000.0) as i64
    }
}

/// The sum of the squares of `load` with so many `extra`s.
fn squares(load: Load, extra: Load, times: f64) -> f64 {
    let parts = [0, 1, 2].map(|part| load[part] + extra[part] * times);
    parts.iter().map(|part| part * part).sum()
}
