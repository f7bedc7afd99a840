//! Choosing a new world's voters.
//!
//! This is a rule of the directory, so it reads only the nodes' rows. The most suitable node is taken first. It is joined
//! by two of its partners that are each other's too, unless strangers have so much less load that they are worth it.

use std::cmp::Reverse;

use reprise_types::membership::{LEAST_SEATS, MAX_SEATS};
use reprise_types::{Features, NodeId, Revision};

use crate::Weight;
use crate::limits::{
    CELL_PARTNERS, NEW_PARTNER_IMBALANCE, NEW_WORLD, PARTNERS_BEFORE_CELLS, TOLERATED_IMBALANCE,
};
use crate::placer::{PlacementScore, Placer, priced};

struct Choice<'a> {
    placer: &'a Placer,
    seats: usize,
    weight: Weight,
    lost: &'a [u64],
}

impl Placer {
    /// A seat on a `lost` disk would hold nothing, and the others could not reboot without an operator. So it is
    /// left for the fleet controller to add, unless an entry would then be on one disk.
    pub(super) fn voters_for_new_world(
        &self,
        seats: usize,
        bytes: u64,
        lost: &[u64],
        revision: Revision,
    ) -> Vec<NodeId> {
        let weight = Weight {
            bytes: bytes.max(NEW_WORLD.bytes),
            ..NEW_WORLD
        };
        let choice = Choice {
            placer: self,
            seats,
            weight,
            lost,
        };
        match Features::at(revision).places_worlds_in_cells {
            true => choice.in_a_cell(),
            false => choice.one_by_one(PARTNERS_BEFORE_CELLS),
        }
    }
}

impl Choice<'_> {
    fn is_lost(&self, node: NodeId) -> bool {
        self.lost
            .contains(&self.placer.nodes[&node].row.sighting.life.disk)
    }

    /// Takes the best node for each seat in turn. No node gets more than so many partners, if another will do.
    fn one_by_one(&self, most_partners: usize) -> Vec<NodeId> {
        let mut voters = Vec::new();
        for _ in 0..self.seats {
            let candidates = self.placer.candidates(&voters, self.weight, most_partners);
            let best = candidates.min_by_key(|&(score, node)| (self.is_lost(node), score, node));
            let is_needed = voters.len() < LEAST_SEATS;
            voters.extend(
                best.map(|it| it.1)
                    .filter(|&it| is_needed || !self.is_lost(it)),
            );
        }
        voters
    }

    fn in_a_cell(&self) -> Vec<NodeId> {
        let nearest = self.one_by_one(CELL_PARTNERS);
        if nearest.len() < MAX_SEATS || self.placer.nodes.len() <= CELL_PARTNERS + 1 {
            return nearest;
        }
        let first = nearest[0];
        let mut partners = self.placer.nodes[&first].burden.partners.clone();
        partners.retain(|it| self.placer.nodes.contains_key(&it.0) && !self.is_lost(it.0));
        partners.sort_by_key(|it| Reverse(it.1));
        partners.truncate(CELL_PARTNERS + MAX_SEATS);
        let cells = partners
            .iter()
            .enumerate()
            .flat_map(|(place, &(second, _))| {
                (partners[..place].iter()).map(move |&(third, _)| vec![first, second, third])
            });
        let choices = [nearest, self.one_by_one(usize::MAX)]
            .into_iter()
            .chain(cells);
        let best = choices
            .filter(|it| it.len() == MAX_SEATS)
            .min_by_key(|it| self.judge(it));
        best.expect("the nearest are a full set")
    }

    /// Less is better.
    fn judge(&self, voters: &[NodeId]) -> impl Ord + use<> {
        let score = |place: usize| {
            let site = &self.placer.nodes[&voters[place]];
            self.placer
                .score(site, &voters[..place], self.weight, CELL_PARTNERS)
        };
        let scores = [0, 1, 2].map(score);
        let mut risks = scores.map(PlacementScore::risk);
        risks.sort_unstable_by_key(|&it| Reverse(it));
        let tolerance = match scores.iter().any(|it| it.strains > 0) {
            true => NEW_PARTNER_IMBALANCE,
            false => TOLERATED_IMBALANCE,
        };
        let cost: u64 = scores.iter().map(|it| priced(it.cost, tolerance)).sum();
        (risks, cost)
    }
}
