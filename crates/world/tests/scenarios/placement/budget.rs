//! Moves that cannot end must not use up the budget of the repairs that would end them.

use super::*;

impl Fleet {
    /// Six nodes in three zones, whose worlds are all led from the first zone.
    fn led_from_one_zone() -> Self {
        let mut fleet = Self::new(6, 3, 900);
        for placement in fleet.placements() {
            let observed = fleet.survey.worlds.get_mut(&placement.world).unwrap();
            observed.primary = *placement.goal.iter().find(|it| it.0 % 3 == 1).unwrap();
        }
        fleet.survey.is_resting = true;
        fleet
    }

    /// Plans, and has each world seat all of its goal but `silent`, until nothing more happens.
    fn settle_without(&mut self, silent: &[NodeId]) {
        for _ in 0..1000 {
            let mut is_done = self.plan().orders.is_empty();
            for mut placement in self.placements() {
                let seats = placement.goal.len();
                placement.goal.retain(|it| !silent.contains(it));
                if placement.goal.len() < seats {
                    placement.order = placement.seating.order;
                }
                if placement.goal != placement.seating.voters
                    || placement.order != placement.seating.order
                {
                    is_done &= placement.joiners().next().is_none();
                    self.carry_out(&placement);
                }
            }
            if is_done {
                return;
            }
        }
        panic!("worlds move for ever");
    }

    /// Has as many moves to these new nodes ordered as the budget allows.
    fn begin_moves_to(&mut self, nodes: [u64; 4]) -> [NodeId; 4] {
        (7..=nodes[3]).for_each(|node| self.add_node(node));
        for node in (7..=nodes[3]).filter(|it| !nodes.contains(it)) {
            self.call(calls::drain(NodeId(node), true));
        }
        self.survey.is_resting = false;
        while !self.plan().orders.is_empty() {}
        self.survey.is_resting = true;
        nodes.map(NodeId)
    }

    fn count_moves_to(&self, nodes: &[NodeId]) -> usize {
        let is_moving = |it: &&Placement| it.joiners().any(|it| nodes.contains(&it));
        self.placements().iter().filter(is_moving).count()
    }
}

#[test]
fn a_drain_just_after_a_death_ends_and_so_does_the_repair() {
    let mut fleet = Fleet::led_from_one_zone();
    let (dead, drained) = (NodeId(3), NodeId(2));
    fleet.survey.absent.insert(dead);
    fleet.settle_without(&[dead]);

    fleet.call(calls::drain(drained, true));
    fleet.settle_without(&[dead]);
    let has_left = |it: &Placement| !it.involves(drained);
    assert!(fleet.placements().iter().all(has_left));
    fleet.lose(dead.0);
    fleet.settle_without(&[dead]);

    let is_whole = |it: &Placement| it.seating.voters.len() == 3 && !it.involves(dead);
    assert!(fleet.placements().iter().all(is_whole));
    assert_eq!(directory::votes_of(fleet.tables(), drained), []);
}

#[test]
fn moves_to_nodes_that_are_lost_full_or_stuck_are_all_called_off() {
    let troubles: [fn(&mut Fleet, NodeId); 3] = [
        |fleet, node| fleet.lose(node.0),
        |fleet, node| _ = fleet.survey.full.insert(node),
        |fleet, node| {
            let joined = fleet
                .placements()
                .into_iter()
                .filter(|it| it.involves(node));
            let copies = joined.map(|it| ((it.world, node), Headway::Stuck));
            fleet.survey.headway.extend(copies);
        },
    ];
    for trouble in troubles {
        let mut fleet = Fleet::led_from_one_zone();
        (0..=900).for_each(|world| fleet.weigh(world, 64 << 20, 0));
        let newcomers = fleet.begin_moves_to([8, 9, 11, 12]);
        assert_eq!(fleet.count_moves_to(&newcomers), 4 * MOVES_PER_NODE);

        newcomers.iter().for_each(|&it| trouble(&mut fleet, it));
        fleet.plan();

        assert_eq!(fleet.count_moves_to(&newcomers), 0);
    }
}
