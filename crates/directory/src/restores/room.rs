//! Whether the nodes would hold the worlds of a restore, once those that it replaces had gone.
//!
//! Each is placed as its filling would place it. The directory's weights are coarse and count sleeping worlds too, so the
//! room itself is what each node last said that it had left.

use std::collections::{BTreeMap, BTreeSet};

use reprise_store::Tables;
use reprise_types::limits::{LEAST_CAP_BYTES, WORLD_BYTES_PER_FREE_BYTE};
use reprise_types::{NodeId, Revision, WorldId};
use serde::{Deserialize, Serialize};

use crate::placer::Placer;
use crate::rules::{Refusal, Ruled, voters_for};
use crate::{Burden, Placement, Weight};

/// See the [module](self).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoomRequest {
    /// The worlds that make way, each with its size if it is awake.
    pub leaving: Vec<(WorldId, Option<u64>)>,
    /// The worlds that are to be filled.
    pub arriving: Vec<Arrival>,
    /// Whether those must all fit at once. Otherwise each must fit by itself.
    pub is_together: bool,
}

/// One world that is to be filled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    /// Its name.
    pub name: String,
    /// What its quota will count.
    pub bytes: u64,
    /// Whether it is created even on nodes that are crammed.
    pub is_forced: bool,
}

impl RoomRequest {
    /// Says which world would not fit. A node that has no entry in `free_bytes` is down, and holds up no filling.
    pub fn check(
        &self,
        tables: &Tables,
        mut free_bytes: BTreeMap<NodeId, u64>,
        lost_disks: &[u64],
        revision: Revision,
    ) -> Result<(), String> {
        let mut placer = Placer::of(tables);
        self.make_way(tables, &mut placer, &mut free_bytes);

        let seats = crate::rules::seats(tables).map_err(|it| it.0)?;
        for world in &self.arriving {
            let wanted = (world.bytes, lost_disks, world.is_forced);
            let goal = voters_for(&placer, seats, wanted, revision)
                .and_then(|goal| world.check_fit(&placer, goal, &free_bytes))
                .map_err(|it| format!("there is no room for `{:.64}`: {}", world.name, it.0))?;
            if self.is_together {
                for node in &goal {
                    (free_bytes.entry(*node)).and_modify(|it| *it = it.saturating_sub(world.bytes));
                }
                let weight = Weight {
                    bytes: world.bytes,
                    work_us_per_s: 0,
                };
                let placement = Placement {
                    goal,
                    weight,
                    ..Placement::default()
                };
                placer.account(&placement, Burden::take_on);
            }
        }
        Ok(())
    }

    /// Gives the nodes back the room of the worlds that leave.
    fn make_way(
        &self,
        tables: &Tables,
        placer: &mut Placer,
        free_bytes: &mut BTreeMap<NodeId, u64>,
    ) {
        let (mut freed, mut in_doubt) = (BTreeMap::<NodeId, u64>::new(), BTreeSet::new());
        for (world, bytes) in BTreeMap::from_iter(self.leaving.iter().copied()) {
            let Some(placement) = crate::placement(tables, world) else {
                continue;
            };
            placer.account(&placement, Burden::put_down);
            for &node in &placement.goal {
                let freed = freed.entry(node).or_default();
                *freed = freed.saturating_add(bytes.unwrap_or(placement.weight.bytes));
                in_doubt.extend(bytes.is_none().then_some(node));
            }
        }
        let (leaving, mut largest) = (
            BTreeSet::from_iter(self.leaving.iter().map(|it| it.0)),
            BTreeMap::new(),
        );
        for placement in crate::placements(tables).filter(|it| !leaving.contains(&it.world)) {
            for node in placement.goal {
                let bytes = largest.entry(node).or_default();
                *bytes = placement.weight.bytes.max(*bytes);
            }
        }
        // A world that sleeps may free nothing, and a node with nothing left does not say how far over it is. Such a
        // node gains only what is sure, by its other worlds' weights or by how far over it can be.
        for (node, free) in free_bytes {
            let most = free.saturating_add(freed.get(node).copied().unwrap_or(0));
            *free = match placer.nodes.get(node) {
                Some(site) if in_doubt.contains(node) => site.room_bytes().clamp(*free, most),
                Some(site) if *free == 0 => {
                    let over = site.most_bytes_over(largest.get(node).copied().unwrap_or(0));
                    site.room_bytes().clamp(most.saturating_sub(over), most)
                }
                _ => most,
            };
        }
    }
}

impl Arrival {
    /// Fails if it would be capped on these nodes before it had all of its rows.
    fn check_fit(
        &self,
        placer: &Placer,
        goal: Vec<NodeId>,
        free_bytes: &BTreeMap<NodeId, u64>,
    ) -> Ruled<Vec<NodeId>> {
        let needed = (self.bytes).saturating_add(self.bytes / WORLD_BYTES_PER_FREE_BYTE);
        let fullest = (goal
            .iter()
            .filter_map(|it| Some((*free_bytes.get(it)?, it))))
        .min();
        match fullest.filter(|it| self.bytes > LEAST_CAP_BYTES && it.0 < needed) {
            None => Ok(goal),
            Some((free, node)) => Err(Refusal(format!(
                "it needs {} MiB, and node `{}` would have {} MiB left; add a node, or delete a world",
                needed.div_ceil(1 << 20),
                placer.nodes[node].row.name,
                free >> 20
            ))),
        }
    }
}
