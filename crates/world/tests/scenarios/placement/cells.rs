//! How many partners placement gives a node. `--nocapture` prints the counts in `journal/decisions/cells.md`.

use super::*;

impl Fleet {
    /// A fifth of the worlds are played, and the busiest takes a core.
    fn played(nodes: u64, worlds: u64) -> Self {
        let mut fleet = Self::new(nodes, 3, 0);
        fleet
            .stage
            .apply([revise(&vec![Revision::NEWEST.0; nodes as usize])]);
        fleet.survey.has_cells = true;
        fleet.create(worlds);
        fleet.survey.steady = (1..=nodes).map(NodeId).collect();
        (1..=worlds / 5).for_each(|it| fleet.weigh(it * 5, 0, 5_000_000 / (it + 9) + 1000));
        fleet
    }

    /// Settles, and returns how many copies were made.
    fn settle_and_tell(&mut self, what: &str) -> usize {
        let before = self.placements();
        let (plans, orders) = self.settle();
        let new_copies = |(old, new): (&Placement, Placement)| {
            new.goal.iter().filter(|it| !old.goal.contains(it)).count()
        };
        let made = before.iter().zip(self.placements()).map(new_copies).sum();
        println!(
            "{what}: {plans} plans, {orders} orders, {made} copies made; partners {:?}, mean {:.1}; copies {:?}; work {:?}",
            self.partners(),
            self.mean_partners(),
            self.copies(),
            self.work_ms()
        );
        made
    }

    fn mean_partners(&self) -> f64 {
        let nodes =
            directory::nodes(self.tables()).map(|it| directory::burden(self.tables(), it.id));
        let counts = Vec::from_iter(nodes.filter(|it| it.copies > 0).map(|it| it.partners.len()));
        counts.iter().sum::<usize>() as f64 / counts.len() as f64
    }

    fn work_ms(&self) -> (usize, usize) {
        self.range(|node| {
            let worlds = directory::votes_of(self.tables(), node).into_iter();
            let work: u64 = worlds
                .map(|it| self.survey.worlds[&it].weight.work_us_per_s)
                .sum();
            work as usize / 1000
        })
    }

    /// Its worlds elect other primaries.
    fn lose_with_leads(&mut self, nodes: &[u64]) {
        nodes.iter().for_each(|&it| self.lose(it));
        for Placement { world, goal, .. } in self.placements() {
            let observed = self.survey.worlds.get_mut(&world).unwrap();
            if nodes.contains(&observed.primary.0) {
                observed.primary = *goal.iter().find(|it| !nodes.contains(&it.0)).unwrap();
            }
        }
    }

    /// Gives every world one node of each zone, at random.
    fn scatter(&mut self, nodes: u64) {
        for mut placement in self.placements() {
            let world = placement.world;
            let pick = |zone: u64| {
                let draw = (world.0 * 3 + zone).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let draw = (draw ^ draw >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32;
                NodeId(draw % (nodes / 3) * 3 + zone + 1)
            };
            (placement.goal, placement.order) =
                (Vec::from([0, 1, 2].map(pick)), placement.order + 1);
            self.call(calls::order(&placement));
            self.carry_out(&placement);
            self.survey.worlds.get_mut(&world).unwrap().primary =
                placement.goal[world.0 as usize % 3];
        }
    }

    #[track_caller]
    fn assert_flat_and_even(&self, mean_partners: f64) {
        let (copies, work) = (self.copies(), self.work_ms());
        assert!(
            self.mean_partners() <= mean_partners,
            "{}",
            self.mean_partners()
        );
        assert!(copies.1 * 2 <= copies.0 * 3, "{copies:?}");
        assert!(work.1 <= work.0 * 2, "{work:?}");
        self.assert_zones_are_distinct();
    }
}

#[test]
fn a_node_has_few_partners_in_a_fleet_of_any_size() {
    for (nodes, worlds) in [(36, 3000), (120, 6000)] {
        let mut fleet = Fleet::played(nodes, worlds);
        let (placed, partners) = (fleet.copies(), fleet.partners());
        println!(
            "{nodes} nodes: placed {placed:?}, partners {partners:?}, mean {:.1}",
            fleet.mean_partners()
        );
        assert!(placed.1 * 10 <= placed.0 * 11 && partners.1 <= 8);

        fleet.settle_and_tell("balanced");
        fleet.assert_flat_and_even(9.0);
    }
}

#[test]
fn a_lost_nodes_worlds_go_to_several_others_and_a_new_node_gets_its_share_from_few() {
    let mut fleet = Fleet::played(36, 3000);
    fleet.settle();
    let copies_on = |fleet: &Fleet, node| directory::copies_on(fleet.tables(), NodeId(node)).len();
    let before = Vec::from_iter((1..=36).map(|it| copies_on(&fleet, it)));

    fleet.lose_with_leads(&[20]);
    fleet.settle_and_tell("a node is lost");
    let heirs = (1..=36).filter(|&it| copies_on(&fleet, it) > before[it as usize - 1] + 10);
    assert!(heirs.count() >= 4);
    fleet.assert_flat_and_even(9.0);

    fleet.add_node(37);
    fleet.survey.steady.insert(NodeId(37));
    let made = fleet.settle_and_tell("a node is added");
    assert!(made < 2 * 250);
    fleet.assert_flat_and_even(10.0);
}

#[test]
fn the_loss_of_a_zone_and_its_return_leave_few_partners() {
    let mut fleet = Fleet::played(36, 3000);
    fleet.settle();

    fleet.lose_with_leads(&Vec::from_iter((1..=12).map(|it| it * 3)));
    fleet.settle_and_tell("a zone is lost");
    assert!(fleet.mean_partners() <= 10.0);

    (fleet.survey.absent, fleet.survey.lost) = Default::default();
    fleet.settle_and_tell("it returns");
    fleet.assert_flat_and_even(9.0);
}

#[test]
fn nodes_that_fetch_slowly_make_no_one_take_strangers_for_partners() {
    let mut fleet = Fleet::played(36, 6000);
    fleet.survey.struggling = (1..=36).map(NodeId).collect();
    let repair = |fleet: &mut Fleet| {
        for round in 0.. {
            fleet.plan();
            let mut moves = fleet.placements();
            moves.retain(|it| !it.is_settled());
            if moves.is_empty() {
                break;
            }
            moves.retain(|it| it.joiners().all(|node| round % (1 + node.0 % 4) == 0));
            moves.iter().for_each(|it| fleet.carry_out(it));
        }
        println!(
            "with slow nodes: partners {:?}, mean {:.1}; copies {:?}",
            fleet.partners(),
            fleet.mean_partners(),
            fleet.copies()
        );
    };
    fleet.survey.is_resting = true;

    fleet.lose_with_leads(&Vec::from_iter((1..=12).map(|it| it * 3)));
    repair(&mut fleet);
    (fleet.survey.absent, fleet.survey.lost) = Default::default();
    repair(&mut fleet);

    fleet.assert_zones_are_distinct();
    assert!(fleet.mean_partners() <= 11.0, "{}", fleet.mean_partners());
}

#[test]
fn scattered_worlds_are_gathered_one_at_a_time_on_each_node_and_the_played_ones_first() {
    let mut fleet = Fleet::played(36, 3000);
    fleet.scatter(36);
    fleet.survey.has_cells = false;
    fleet.settle_and_tell("scattered");
    assert!(fleet.mean_partners() > 23.0);
    fleet.survey.has_cells = true;

    fleet.survey.struggling = (1..=36).map(NodeId).collect();
    assert_eq!(fleet.plan().orders, []);
    fleet.survey.struggling.clear();
    let first = Plan::draw(fleet.tables(), &fleet.survey).orders;
    let joiners = Vec::from_iter(first.iter().flat_map(Placement::joiners));
    assert_eq!(joiners.len(), BTreeSet::from_iter(&joiners).len());
    assert!(first[..8].iter().all(|it| it.world.0 % 5 == 0));
    assert!(
        first
            .iter()
            .all(|it| it.goal.contains(&fleet.survey.worlds[&it.world].primary))
    );

    fleet.settle_and_tell("gathered");
    fleet.assert_flat_and_even(13.0);
}

/// Every weight moves by up to a twentieth about its own, in each of some rounds. Returns how many orders that brings.
fn orders_while_weights_waver(fleet: &mut Fleet) -> usize {
    let usual = fleet.survey.worlds.clone();
    let round = |round: u64| {
        for (world, Observed { weight, .. }) in &usual {
            let percent = 95 + (world.0 * 7 + round * 5) % 11;
            fleet.weigh(world.0, weight.bytes, weight.work_us_per_s * percent / 100);
        }
        fleet.settle().1
    };
    (0..4).map(round).sum()
}

#[test]
fn a_fleet_of_any_shape_comes_to_rest_after_an_upgrade_a_drain_and_a_loss() {
    const WORLDS: u64 = 600;
    for (nodes, zones) in [(7, 3), (13, 3), (12, 1), (12, 2), (16, 4), (17, 5), (14, 0)] {
        let mut fleet = Fleet::new(nodes, zones.max(1), 0);
        for mut row in Vec::from_iter(directory::nodes(fleet.tables())) {
            let machine = &mut row.sighting.machine;
            machine.memory_bytes >>= row.id.0 % 4 / 3;
            machine.zone.truncate(if zones == 0 { 0 } else { 9 });
            fleet.call(calls::sight(row.id, row.sighting));
        }
        fleet.create(WORLDS);
        fleet.survey.steady = (1..=nodes).map(NodeId).collect();
        (1..=WORLDS).for_each(|it| fleet.weigh(it, 16 << 20, 0));
        (1..=WORLDS / 5).for_each(|it| fleet.weigh(it * 5, 32 << 20, 1_000_000 / (it + 9)));
        fleet.settle();
        let share = (WORLDS * 3 / nodes) as usize;
        let settle = |fleet: &mut Fleet, what: &str, most: usize| {
            let what = format!("{nodes} nodes in {zones} zones, {what}");
            let made = fleet.settle_and_tell(&what);
            let calm = orders_while_weights_waver(fleet);
            println!("    then {calm}");
            assert!(made <= most && calm <= 3, "{what}: {made}, then {calm}");
            for Placement { goal, .. } in fleet.placements() {
                let used = BTreeSet::from_iter(goal.iter().map(|it| it.0 % zones.max(1)));
                assert_eq!(used.len() as u64, zones.clamp(1, 3), "{what}");
            }
        };

        let revisions = vec![Revision::NEWEST.0; nodes as usize];
        fleet.stage.apply([revise(&revisions)]);
        fleet.survey.has_cells = true;
        settle(&mut fleet, "upgraded", WORLDS as usize * 2);
        fleet.call(calls::drain(NodeId(4), true));
        settle(&mut fleet, "drained", share * 4);
        assert_eq!(directory::votes_of(fleet.tables(), NodeId(4)), []);
        fleet.call(calls::drain(NodeId(4), false));
        settle(&mut fleet, "back", share * 4);
        fleet.lose_with_leads(&[5]);
        settle(&mut fleet, "lost", share * 4);
    }
}
