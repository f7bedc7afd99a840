//! Where the directory and the fleet controller's plans put worlds, in a fleet whose moves take no time.

mod budget;
mod cells;

use std::collections::BTreeSet;

use reprise_directory::{
    self as directory, Duty, Headway, Machine, Observed, Placement, Plan, Sighting, Survey, Weight,
    calls,
};
use reprise_store::Tables;
use reprise_types::input::{Action, Invocation};
use reprise_types::membership::{Configuration, VoterId};
use reprise_types::{Identity, NodeId, Revision, WorldId};

use crate::directory::{founded, founded_by, join_after};
use crate::revisions::revise;
use crate::stage::*;

const MOVES_PER_NODE: usize = 4;
const MEMORY_BYTES: u64 = 64 << 30;

struct Fleet {
    stage: Stage,
    zones: u64,
    survey: Survey,
}

impl Fleet {
    fn new(nodes: u64, zones: u64, worlds: u64) -> Self {
        let survey = Survey {
            moves_per_node: MOVES_PER_NODE,
            ..Survey::default()
        };
        let stage = founded();
        let mut fleet = Self {
            stage,
            zones,
            survey,
        };
        (1..=nodes).for_each(|node| fleet.add_node(node));
        fleet.create(worlds);
        fleet
    }

    fn create(&mut self, worlds: u64) {
        for world in 1..=worlds {
            self.call(calls::create_world(
                &format!("w{world}"),
                0,
                Identity::OWNER,
            ));
        }
        for Placement {
            world,
            goal,
            weight,
            ..
        } in self.placements()
        {
            let primary = goal[0];
            (self.survey.worlds).insert(world, Observed { primary, weight });
        }
    }

    fn add_node(&mut self, node: u64) {
        if node > 3 {
            let retirements = directory::retirements(self.tables());
            let join = join_after(&format!("n{node}"), Duty::Votes, retirements);
            value(self.stage.ask(join));
        }
        self.sight(node);
    }

    fn sight(&mut self, node: u64) {
        let machine = Machine {
            zone: format!("z{}", node % self.zones),
            memory_bytes: MEMORY_BYTES,
            revision: Revision::NEWEST,
        };
        let (is_up, life) = (true, VoterId::unknown(NodeId(node)).into());
        self.call(calls::sight(
            NodeId(node),
            Sighting {
                is_up,
                life,
                machine,
            },
        ));
    }

    fn call(&mut self, invocation: Invocation) {
        value(self.stage.ask(Action::Invoke(invocation)));
    }

    fn tables(&self) -> &Tables {
        self.stage.world.tables()
    }

    fn placements(&self) -> Vec<Placement> {
        directory::placements(self.tables()).collect()
    }

    fn voters(&self, world: u64) -> Vec<NodeId> {
        directory::placement(self.tables(), WorldId(world))
            .unwrap()
            .seating
            .voters
    }

    fn lose(&mut self, node: u64) {
        self.survey.absent.insert(NodeId(node));
        self.survey.lost.insert(NodeId(node));
    }

    fn weigh(&mut self, world: u64, bytes: u64, work_us_per_s: u64) {
        let observed = self.survey.worlds.get_mut(&WorldId(world)).unwrap();
        observed.weight = Weight {
            bytes,
            work_us_per_s,
        };
    }

    /// Draws a plan, and has its orders given but not carried out.
    fn plan(&mut self) -> Plan {
        let plan = Plan::draw(self.tables(), &self.survey);
        plan.calls().for_each(|call| self.call(call));
        plan
    }

    fn carry_out(
        &mut self,
        Placement {
            world,
            order,
            goal,
            seating,
            ..
        }: &Placement,
    ) {
        let mut next = Configuration::founding(goal.iter().copied().map(VoterId::unknown));
        (next.at.index.0, next.order) = (seating.index + 2, *order);
        self.call(calls::seat(*world, &next));
    }

    /// Plans until there is nothing to do. Returns how many plans and moves that took.
    fn settle(&mut self) -> (usize, usize) {
        let mut moves = 0;
        for plans in 0..1000 {
            let plan = self.plan();
            if plan.calls().count() + plan.hand_overs.len() == 0 {
                return (plans, moves);
            }
            moves += plan.orders.len();
            plan.orders.iter().for_each(|it| self.carry_out(it));
            for (world, _, heir) in plan.hand_overs {
                self.survey.worlds.get_mut(&world).unwrap().primary = heir;
            }
        }
        panic!("worlds move for ever");
    }

    /// The least and the greatest of some measure, among the nodes that are not lost.
    fn range(&self, measure: impl Fn(NodeId) -> usize) -> (usize, usize) {
        let nodes = directory::nodes(self.tables()).map(|row| row.id);
        let measures = nodes
            .filter(|node| !self.survey.lost.contains(node))
            .map(measure);
        let measures: BTreeSet<_> = measures.collect();
        (*measures.first().unwrap(), *measures.last().unwrap())
    }

    fn copies(&self) -> (usize, usize) {
        self.range(|node| directory::copies_on(self.tables(), node).len())
    }

    fn partners(&self) -> (usize, usize) {
        self.range(|node| directory::burden(self.tables(), node).partners.len())
    }

    fn assert_zones_are_distinct(&self) {
        for placement in self.placements() {
            let zones = placement.seating.voters.iter().map(|it| it.0 % self.zones);
            assert_eq!(zones.collect::<BTreeSet<_>>().len(), 3, "{placement:?}");
        }
    }
}

/// `--nocapture` prints the counts in `journal/decisions/placement.md`.
#[test]
fn a_fleet_of_any_size_is_even_and_gives_each_node_a_few_dozen_partners_at_most() {
    for (nodes, worlds) in [(12, 400), (100, 4000)] {
        let mut fleet = Fleet::new(nodes, 3, worlds);
        let (placed, bytes) = (fleet.copies(), fleet.tables().logical_bytes());
        let (balancing, partners) = (fleet.settle(), fleet.partners());
        // The new node will be in the zone of the lost one.
        let lost = nodes - 2;
        fleet.lose(lost);
        let repair = fleet.settle();
        fleet.add_node(nodes + 1);
        let growth = fleet.settle();
        println!(
            "{nodes} nodes, {bytes} bytes: placed {placed:?}, partners {partners:?}; (plans, moves) \
             to balance {balancing:?}, repair {repair:?}, grow {growth:?}; then copies {:?}, partners {:?}",
            fleet.copies(),
            fleet.partners()
        );

        let (share, (least, most)) = ((worlds * 3 / nodes) as usize, fleet.copies());
        assert!(least >= share * 9 / 10 && most <= share * 11 / 10);
        assert!(partners.0 > 2 && fleet.partners().1 <= 36);
        assert_eq!(directory::votes_of(fleet.tables(), NodeId(lost)), []);
        fleet.assert_zones_are_distinct();
    }
}

#[test]
fn a_new_world_goes_to_a_draining_node_rather_than_to_one_that_is_down() {
    let mut fleet = Fleet::new(4, 4, 0);
    fleet.call(calls::drain(NodeId(2), true));
    fleet.call(calls::sight(NodeId(3), Sighting::default()));

    fleet.call(calls::create_world("late", 0, Identity::OWNER));

    assert_eq!(fleet.voters(1), [4, 1, 2].map(NodeId));
}

/// Node 1 has founded it, and node 4 has joined. The fleet controller has given no order yet.
fn growing_fleet() -> Fleet {
    let mut fleet = Fleet {
        stage: founded_by(1),
        ..Fleet::new(3, 6, 0)
    };
    fleet.sight(1);
    fleet.add_node(4);
    fleet
}

#[test]
fn a_new_world_has_a_seat_for_each_node_that_has_joined_and_none_of_those_can_be_drained() {
    let mut fleet = growing_fleet();

    fleet.call(calls::create_world("early", 0, Identity::OWNER));

    assert_eq!(fleet.voters(1), [4, 1].map(NodeId));
    fleet
        .stage
        .ask(Action::Invoke(calls::drain(NodeId(1), true)));
    assert!(
        !directory::node(fleet.tables(), NodeId(1))
            .unwrap()
            .is_draining
    );
}

#[test]
fn from_revision_5_no_drain_leaves_a_growing_fleet_fewer_than_three_nodes() {
    let mut fleet = growing_fleet();
    fleet.stage.apply([revise(&[5; 4])]);

    for (newcomer, may_go) in [(5, false), (6, true)] {
        for node in [1, 4].map(NodeId) {
            let drain = Action::Invoke(calls::drain(node, true));
            assert!(result(fleet.stage.ask(drain)).is_err());
        }
        fleet.add_node(newcomer);
        let drain = Action::Invoke(calls::drain(NodeId(newcomer), true));
        assert_eq!(result(fleet.stage.ask(drain)).is_ok(), may_go);
    }
}

/// Only a directory below revision 5 takes such a drain.
#[test]
fn an_order_to_grow_does_not_take_the_node_that_a_drain_has_since_come_to_need() {
    let mut fleet = growing_fleet();
    fleet.stage.apply([revise(&[4; 4])]);
    let late = Plan::draw(fleet.tables(), &fleet.survey);
    assert_eq!(late.orders[0].goal, [1, 4].map(NodeId));

    fleet.call(calls::drain(NodeId(1), true));
    late.calls().for_each(|call| fleet.call(call));
    fleet.settle();

    assert_eq!(fleet.voters(0), [NodeId(4)]);
}

#[test]
fn repair_waits_out_the_grace_and_takes_a_few_at_a_time_those_most_at_risk_first() {
    let mut fleet = Fleet::new(6, 6, 100);
    (0..=100).for_each(|world| fleet.weigh(world, 64 << 20, 0));
    fleet.call(calls::drain(NodeId(6), true));
    fleet.survey.absent.insert(NodeId(5));
    let waiting = Plan::draw(fleet.tables(), &fleet.survey).orders;
    assert!(waiting.iter().all(|it| !it.goal.contains(&NodeId(6))));
    let keeps_five = |it: &Placement| it.involves(NodeId(5)) == it.goal.contains(&NodeId(5));
    assert!(waiting.iter().all(keeps_five));

    fleet.lose(5);
    let orders = fleet.plan().orders;

    assert_eq!(orders.len(), 4 * MOVES_PER_NODE);
    assert!(orders.iter().all(|it| it.involves(NodeId(5))));
    assert_eq!(fleet.plan().orders, []);
}

#[test]
fn a_move_whose_joiner_is_lost_is_called_off_and_its_copy_kept_until_the_world_agrees() {
    let mut fleet = Fleet::new(4, 4, 1);
    let leaver = fleet.voters(1)[1];
    fleet.call(calls::drain(leaver, true));
    let orders = fleet.plan().orders;
    let first = orders.iter().find(|it| it.world == WorldId(1)).unwrap();
    let joiner = first.joiners().next().unwrap();

    fleet.call(calls::drain(leaver, false));
    fleet.lose(joiner.0);
    let orders = fleet.plan().orders;
    let second = orders.iter().find(|it| it.world == WorldId(1)).unwrap();
    assert_eq!(second.goal, fleet.voters(1));

    // The world had not heard, and carries out the first order after all.
    fleet.carry_out(first);
    assert_eq!(directory::copies_of(fleet.tables(), WorldId(1)).len(), 4);
    let moved = directory::placement(fleet.tables(), WorldId(1)).unwrap();
    fleet.carry_out(&moved);
    assert_eq!(directory::copy(fleet.tables(), WorldId(1), joiner), None);
}

#[test]
fn a_repair_is_sent_elsewhere_when_its_joiners_disk_fills() {
    let mut fleet = Fleet::new(6, 6, 1);
    let joiner = |fleet: &mut Fleet| {
        fleet.plan();
        fleet.placements()[1].joiners().next().unwrap()
    };
    fleet.lose(fleet.voters(1)[0].0);
    let first = joiner(&mut fleet);

    fleet.survey.full.insert(first);

    assert_ne!(joiner(&mut fleet), first);
}

#[test]
fn only_a_few_stuck_joiners_are_replaced_and_one_that_recovers_is_taken_back() {
    let mut fleet = Fleet::new(12, 12, 1);
    fleet.lose(fleet.voters(1)[0].0);
    let mut tried = Vec::new();
    for _ in 0..8 {
        fleet.plan();
        let joiner = fleet.placements()[1].joiners().next().unwrap();
        (fleet.survey.headway).insert((WorldId(1), joiner), Headway::Stuck);
        tried.push(joiner);
    }
    tried.dedup();
    assert_eq!(tried.len(), 4);

    (fleet.survey.headway).insert((WorldId(1), tried[1]), Headway::WasStuck);
    fleet.plan();

    assert_eq!(fleet.placements()[1].joiners().next(), Some(tried[1]));
}

#[test]
fn a_copy_that_is_only_held_up_keeps_its_seat() {
    let mut fleet = Fleet::new(6, 6, 1);
    fleet.settle();
    let voter = fleet.voters(1)[0];

    (fleet.survey.headway).insert((WorldId(1), voter), Headway::HeldUp);

    assert!(fleet.plan().orders.is_empty());
}

#[test]
fn hot_worlds_part_and_large_ones_do_too() {
    for (bytes, work_us_per_s) in [(0, 200_000), (20 << 30, 0)] {
        let mut fleet = Fleet::new(12, 3, 400);
        let on_one = directory::copies_on(fleet.tables(), NodeId(1));
        let heavy: Vec<_> = on_one.iter().take(4).map(|copy| copy.world.0).collect();
        heavy
            .iter()
            .for_each(|&it| fleet.weigh(it, bytes, work_us_per_s));

        fleet.settle();

        let hosts: BTreeSet<_> = heavy.iter().flat_map(|&it| fleet.voters(it)).collect();
        assert_eq!(hosts.len(), 12);
        fleet.assert_zones_are_distinct();
    }
}

#[test]
fn primaries_are_spread_over_the_nodes_that_have_been_up_for_a_while() {
    let mut fleet = Fleet::new(12, 3, 400);
    for placement in fleet.placements() {
        let observed = fleet.survey.worlds.get_mut(&placement.world).unwrap();
        observed.primary = *placement.goal.iter().min().unwrap();
    }
    assert_eq!(fleet.plan().hand_overs, []);

    fleet.survey.steady = (1..=12).map(NodeId).collect();
    fleet.settle();

    let games = || {
        fleet
            .survey
            .worlds
            .range(WorldId(1)..)
            .map(|(_, it)| it.primary)
    };
    let (least, most) = fleet.range(|node| games().filter(|&it| it == node).count());
    assert!(least >= 32 && most <= 35, "{least} to {most}");
}

#[test]
fn a_node_that_is_full_of_small_worlds_is_given_no_more() {
    let mut fleet = Fleet::new(4, 4, 0);
    let create = |it| calls::create_world(&format!("w{it}"), 0, Identity::OWNER);
    fleet.call(calls::note_overhead(NodeId(4), MEMORY_BYTES / 100 * 71));
    (1..=8).for_each(|it| fleet.call(create(it)));
    for Placement {
        world,
        goal,
        weight,
        ..
    } in fleet.placements()
    {
        let primary = goal[0];
        (fleet.survey.worlds).insert(world, Observed { primary, weight });
    }
    fleet.settle();
    assert_eq!(fleet.copies(), (0, 8));

    // One that is merely full will do, in place of one that has no room at all.
    fleet.call(calls::note_overhead(NodeId(3), MEMORY_BYTES));
    fleet.call(create(9));
    assert!(!fleet.voters(9).contains(&NodeId(3)));

    fleet.call(calls::note_overhead(NodeId(4), MEMORY_BYTES));
    let refusal = result(fleet.stage.ask(Action::Invoke(create(10)))).unwrap_err();
    assert!(refusal.message.contains("no memory for another world"));

    fleet.call(calls::note_overhead(NodeId(4), 0));
    fleet.call(create(10));
    fleet.settle();
    assert!(fleet.copies().0 > 0);
}

#[test]
fn a_crammed_node_does_not_put_two_of_a_new_worlds_voters_in_one_zone() {
    // Nodes 1 and 4 share a zone, and so do 2 and 5.
    let mut fleet = Fleet::new(5, 3, 0);
    let create = |it| calls::create_world(&format!("w{it}"), 0, Identity::OWNER);
    fleet.call(calls::note_overhead(NodeId(1), MEMORY_BYTES));
    fleet.call(create(1));
    assert!(fleet.voters(1).contains(&NodeId(4)));

    fleet.call(calls::note_overhead(NodeId(3), MEMORY_BYTES));
    let refusal = result(fleet.stage.ask(Action::Invoke(create(2)))).unwrap_err();
    assert!(refusal.message.contains("no memory for another world"));
}

#[test]
fn a_new_node_is_given_no_world_that_is_young_or_has_just_moved_and_others_by_its_budget() {
    let mut fleet = Fleet::new(3, 3, 40);
    fleet.add_node(4);
    let games = || (1..=40).map(WorldId).collect();

    fleet.survey.young = games();
    assert_eq!(fleet.plan().orders, []);

    (fleet.survey.young, fleet.survey.lately_moved) = (BTreeSet::new(), games());
    assert_eq!(fleet.plan().orders, []);

    fleet.survey.lately_moved.clear();
    (1..=40).for_each(|world| fleet.weigh(world, 64 << 20, 0));
    assert_eq!(fleet.plan().orders.len(), MOVES_PER_NODE);
    assert_eq!(fleet.plan().orders, []);
}

/// A node of six is lost, and only one other is in its zone. Returns the first plan.
fn first_repairs(prepare: impl Fn(&mut Fleet)) -> Plan {
    let mut fleet = Fleet::new(6, 3, 200);
    fleet.lose(6);
    prepare(&mut fleet);
    fleet.plan()
}

#[test]
fn a_node_fetches_more_worlds_at_once_the_less_they_cost_and_fewer_while_it_struggles() {
    let count = |bytes, work_us_per_s, struggling: &[u64]| {
        let plan = first_repairs(|fleet| {
            (1..=200).for_each(|world| fleet.weigh(world, bytes, work_us_per_s));
            fleet.survey.struggling = struggling.iter().copied().map(NodeId).collect();
        });
        assert!(plan.has_more);
        plan.orders.len()
    };

    assert_eq!(count(1 << 20, 0, &[]), 32);
    assert_eq!(count(16 << 20, 0, &[]), 16);
    assert_eq!(count(20 << 30, 0, &[]), 4);
    assert_eq!(count(1 << 20, 100_000, &[]), 4);
    assert_eq!(count(1 << 20, 0, &[3]), 8);
}

#[test]
fn a_played_world_is_repaired_first_and_never_waits_for_the_moves_of_sleepers() {
    let mut fleet = Fleet::new(6, 3, 200);
    fleet.survey.asleep = (1..=200).map(WorldId).collect();
    let lost = directory::votes_of(fleet.tables(), NodeId(6));
    let [.., early, late] = lost[..] else {
        panic!("it has many")
    };
    let play = |fleet: &mut Fleet, world: WorldId| {
        fleet.survey.asleep.remove(&world);
        fleet.weigh(world.0, 0, 10);
    };
    fleet.lose(6);

    play(&mut fleet, early);
    assert_eq!(fleet.plan().orders[0].world, early);
    assert_eq!(fleet.plan().orders, []);

    play(&mut fleet, late);
    let orders = fleet.plan().orders;
    assert_eq!(Vec::from_iter(orders.iter().map(|it| it.world)), [late]);
}

/// B6601.
#[test]
fn voters_in_one_zone_are_parted_at_once_however_young_or_lately_moved_and_the_directorys_first() {
    let mut fleet = Fleet::new(6, 3, 200);
    [3, 6].into_iter().for_each(|node| fleet.lose(node));
    for placement in fleet.placements() {
        let observed = fleet.survey.worlds.get_mut(&placement.world).unwrap();
        observed.primary = *placement.goal.iter().find(|it| it.0 % 3 != 0).unwrap();
    }
    fleet.settle();
    assert_eq!(directory::worlds_sharing_a_zone(fleet.tables()), 201);

    let all = || (0..=200).map(WorldId).collect();
    (fleet.survey.young, fleet.survey.lately_moved) = (all(), all());
    (fleet.survey.absent, fleet.survey.lost) = Default::default();
    fleet.survey.is_resting = true;
    let first = Plan::draw(fleet.tables(), &fleet.survey).orders;
    assert_eq!(first[0].world, WorldId::DIRECTORY);
    assert_eq!(fleet.settle().1, 201);

    assert_eq!(directory::worlds_sharing_a_zone(fleet.tables()), 0);
    fleet.assert_zones_are_distinct();
    let keeps_primary = |it: &Placement| it.involves(fleet.survey.worlds[&it.world].primary);
    assert!(fleet.placements().iter().all(keeps_primary));
}

#[test]
fn voters_share_a_zone_in_peace_if_there_is_no_third_or_its_node_has_been_stuck() {
    let mut fleet = Fleet::new(4, 2, 20);
    fleet.settle();
    assert_eq!(directory::worlds_sharing_a_zone(fleet.tables()), 0);

    let mut fleet = Fleet::new(4, 3, 1);
    let stuck = (WorldId(1), NodeId(3));
    fleet.survey.headway.insert(stuck, Headway::Stuck);
    fleet.settle();
    fleet.survey.headway.insert(stuck, Headway::WasStuck);
    assert_eq!(fleet.settle().1, 0);
    assert_eq!(directory::worlds_sharing_a_zone(fleet.tables()), 1);
}

#[test]
fn a_move_that_has_filled_a_disk_is_not_ordered_again_as_soon_as_it_is_called_off() {
    let mut fleet = Fleet::new(4, 3, 1);
    let (small, world) = (NodeId(3), WorldId(1));
    fleet.survey.headway.insert((world, small), Headway::Stuck);
    fleet.settle();
    fleet.survey.headway.clear();
    assert!(fleet.plan().orders[0].goal.contains(&small));

    (fleet.survey.full, fleet.survey.lately_full) = ([small].into(), [small].into());
    fleet.settle();
    fleet.survey.full.clear();
    assert_eq!(fleet.plan().orders, []);

    fleet.survey.lately_full.clear();
    fleet.settle();
    assert_eq!(directory::worlds_sharing_a_zone(fleet.tables()), 0);
}

#[test]
fn a_new_node_gets_its_share_of_the_played_worlds_first_and_no_more_than_that() {
    let mut fleet = Fleet::new(6, 3, 900);
    (1..=90).for_each(|world| fleet.weigh(world, 0, 600_000 / (world + 9)));
    fleet.settle();
    let played_on = |fleet: &Fleet, node| {
        let worlds = directory::votes_of(fleet.tables(), NodeId(node)).into_iter();
        let works = worlds.map(|it| fleet.survey.worlds[&it].weight.work_us_per_s);
        works.sum::<u64>()
    };
    fleet.add_node(7);

    let first = Plan::draw(fleet.tables(), &fleet.survey).orders;
    assert!(!first.is_empty() && first.iter().all(|it| it.world.0 <= 90));
    fleet.settle();

    let share = [1, 4, 7]
        .map(|it| played_on(&fleet, it))
        .iter()
        .sum::<u64>()
        / 3;
    assert!(played_on(&fleet, 7).abs_diff(share) < share / 6);
    assert!(fleet.copies().0 > 270);
}

#[test]
fn played_worlds_fill_a_tripled_fleet_without_waiting_to_grow_old_or_to_rest() {
    let mut fleet = Fleet::new(3, 3, 90);
    let games = || (1..=90).map(WorldId).collect();
    (1..=90).for_each(|world| fleet.weigh(world, 0, 100));
    (fleet.survey.young, fleet.survey.lately_moved) = (games(), games());
    (4..=9).for_each(|node| fleet.add_node(node));
    assert_eq!(fleet.plan().orders, []);

    // Between old nodes, the played worlds' numbers differ whenever their weights have called for a move.
    fleet.survey.settling = games();
    assert_eq!(fleet.plan().orders, []);

    fleet.survey.newcomers = (4..=9).map(NodeId).collect();
    fleet.settle();

    let (least, most) = fleet.copies();
    assert!(least >= 24 && most <= 40, "{least} to {most}");
}

#[test]
fn no_lasting_world_moves_to_make_up_for_matches() {
    let mut fleet = Fleet::new(6, 3, 120);
    fleet.settle();
    fleet.survey.young = (41..=120).map(WorldId).collect();
    fleet.settle();

    for world in 41..=120 {
        if fleet.voters(world).contains(&NodeId(1)) {
            fleet.call(calls::delete_world(WorldId(world), Default::default()));
        }
    }

    assert_eq!(fleet.settle().1, 0);
}

#[test]
fn the_leads_of_busy_worlds_are_parted_though_each_node_leads_as_many() {
    let mut fleet = Fleet::new(3, 3, 6);
    fleet.survey.steady = (1..=3).map(NodeId).collect();
    for world in 1..=6 {
        fleet
            .survey
            .worlds
            .get_mut(&WorldId(world))
            .unwrap()
            .primary = NodeId(world.div_ceil(2));
    }
    (1..=2).for_each(|world| fleet.weigh(world, 0, 300_000));

    assert_eq!(fleet.settle().1, 0);

    let primary = |world| fleet.survey.worlds[&WorldId(world)].primary;
    assert_ne!(primary(1), primary(2));
}

#[test]
fn a_node_that_returns_is_first_given_the_leads_of_played_worlds_however_many_sleep() {
    let mut fleet = Fleet::new(3, 3, 600);
    fleet.survey.steady = (1..=3).map(NodeId).collect();
    for (world, observed) in &mut fleet.survey.worlds {
        observed.primary = NodeId(1 + world.0 % 2);
    }
    (571..=600).for_each(|world| fleet.weigh(world, 0, 2000));

    let first = Plan::draw(fleet.tables(), &fleet.survey).hand_overs;
    assert!(!first.is_empty() && first.iter().all(|it| it.0.0 > 570));
    fleet.settle();

    let played = || fleet.survey.worlds.range(WorldId(571)..);
    let (least, most) = fleet.range(|node| played().filter(|it| it.1.primary == node).count());
    assert!(least >= 9 && most <= 11, "{least} to {most}");
}

#[test]
fn no_lead_goes_to_and_fro_with_a_world_whose_work_wavers() {
    for work in (10_000..=300_000).step_by(10_000) {
        let mut fleet = Fleet::new(3, 3, 13);
        fleet.survey.steady = (1..=3).map(NodeId).collect();
        (2..=13).for_each(|world| fleet.weigh(world, 0, 10_000));
        let mut swing = |work| {
            fleet.weigh(1, 0, work);
            let hand_overs = Plan::draw(fleet.tables(), &fleet.survey).hand_overs;
            fleet.settle();
            hand_overs
        };

        for step in [work - 1000, work + 1000] {
            swing(step);
        }

        assert_eq!([work - 1000, work + 1000].map(swing), [[], []], "{work}");
    }
}

/// Every world takes a twentieth of a node's memory.
fn fleet_of_large_worlds(nodes: u64, worlds: u64) -> Fleet {
    let mut fleet = Fleet::new(nodes, 3, worlds);
    (1..=worlds).for_each(|world| fleet.weigh(world, MEMORY_BYTES / 20, 0));
    fleet.settle();
    fleet
}

fn fullest_percent(fleet: &Fleet) -> usize {
    let bytes = |node| directory::burden(fleet.tables(), node).weight.bytes;
    fleet
        .range(|node| (bytes(node) * 100).div_ceil(MEMORY_BYTES) as usize)
        .1
}

#[test]
fn a_repair_neither_overfills_a_node_nor_leaves_its_zone_and_ends_once_that_has_room() {
    let mut fleet = fleet_of_large_worlds(6, 18);

    fleet.lose(6);
    fleet.settle();

    assert_eq!(fullest_percent(&fleet), 70);
    fleet.assert_zones_are_distinct();
    (7..=9).for_each(|node| fleet.add_node(node));
    fleet.settle();
    assert!(directory::votes_of(fleet.tables(), NodeId(6)).is_empty());
    fleet.assert_zones_are_distinct();
}

#[test]
fn an_empty_node_of_the_same_size_takes_all_that_a_lost_one_had() {
    let mut fleet = fleet_of_large_worlds(3, 16);

    fleet.lose(3);
    fleet.add_node(4);
    fleet.settle();

    assert!(directory::votes_of(fleet.tables(), NodeId(3)).is_empty());
}

#[test]
fn a_repair_that_fits_nowhere_waits_until_other_worlds_sleep() {
    let mut fleet = fleet_of_large_worlds(6, 27);
    let unrepaired = |fleet: &Fleet| directory::votes_of(fleet.tables(), NodeId(6)).len();

    fleet.lose(6);
    fleet.settle();

    assert!(fullest_percent(&fleet) <= 75 && unrepaired(&fleet) > 0);
    fleet.survey.asleep = (1..=27).map(WorldId).collect();
    fleet.settle();
    assert_eq!(unrepaired(&fleet), 0);
}

#[test]
fn a_world_that_has_become_small_enough_for_a_template_is_weighed_again() {
    let mut fleet = Fleet::new(3, 1, 1);

    for bytes in [18 << 20, 4 << 20] {
        fleet.weigh(1, bytes, 0);
        fleet.plan();

        assert_eq!(fleet.placements().last().unwrap().weight.bytes, bytes);
    }
}
