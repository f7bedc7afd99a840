//! Scenarios in which a node has far more worlds than it can give turns to at once.
//!
//! Each review is made so costly that a hundred worlds weigh on a node as ten thousand do on a real one.

use std::collections::BTreeSet;
use std::time::Duration;

use reprise_directory as directory;
use reprise_node::{FleetRequest, RequestKind, Tuning};
use reprise_types::{NodeId, Position, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;

const SLEEPERS: usize = 100;
const REVIEW_TIME: Duration = ms(3);
/// The longest that players may wait, failover included.
const LONGEST_WAIT: Duration = ms(2000);
/// The longest that the sleepers' work may take.
const TIMEOUT: Duration = ms(20_000);
const NEW_WORLDS: u32 = 30;
/// Far longer than a creation takes in any seed.
const BATCH_INTERVAL: Duration = ms(2000);

impl Simulation {
    /// Play goes on, a slow directory is told of each world once, and every sleeper then bears a reboot.
    pub(super) fn machine_dies_beside_many_sleepers(&mut self) -> Checked {
        let world = self.play_beside_sleepers()?;
        let [dead, rebooted, survivor] = self.cast(world);
        let position = |it: &Self| it.checker.histories[0].position().0;
        let before = position(self);
        self.settings.review_time = REVIEW_TIME;
        self.switch_off(dead);
        self.play_until(world, "the directory to miss the machine", |it| {
            directory::node(it.directory(), dead).is_some_and(|it| !it.sighting.is_up)
        })?;

        self.run_for(ms(200))?;
        for node in [rebooted, survivor] {
            (self.machine(node).hung).push(Address::Executor(WorldId::DIRECTORY));
        }
        self.play_until(world, "the sleepers to give up its seats", |it| {
            let mut worlds = it.checker.worlds().map(|(world, _)| world);
            worlds.all(|world| !it.checker.ledger.votes_in(dead, world))
        })?;
        self.run_for(ms(1000))?;
        self.release_hung_actors();
        self.play_until(world, "the directory to list their seats", |it| {
            directory::placements(it.directory()).all(|it| !it.seating.voters.contains(&dead))
        })?;
        let inputs = position(self) - before;
        require!(
            Promise::Upkeep,
            inputs < SLEEPERS as u64 * 5 / 4,
            "the directory has run {inputs} inputs for the seats of {SLEEPERS} worlds"
        );

        let entries =
            |it: &Self| Vec::from_iter(it.checker.histories.iter().map(|it| it.entries()));
        let before = entries(self);
        self.reboot(rebooted, ms(300));
        self.glance_until("every world to commit after the reboot", |it| {
            entries(it)
                .iter()
                .zip(&before)
                .all(|(now, then)| now > then)
        })?;
        self.until_served(world)?;
        self.settings.review_time = Duration::ZERO;
        self.switch_on(dead)?;
        self.finish()
    }

    /// The played world is repaired ahead of the sleepers, and so bears the death of one more machine.
    pub(super) fn zone_is_lost_and_then_a_machine(&mut self) -> Checked {
        self.settings.tuning.batching_worlds = 0;
        let world = self.play_in_zones()?;
        let [_, dead, away] = self.cast(world);
        let zone = self.zone_of(away);
        zone.iter().for_each(|&node| self.switch_off(node));
        self.until_repaired(world, away)?;
        let placements = directory::placements(self.directory());
        let repaired = placements
            .filter(|it| it.order > 0 && it.is_settled())
            .count();
        require!(
            Promise::Upkeep,
            repaired < SLEEPERS / 2,
            "{repaired} worlds are repaired before the one that is played"
        );

        self.play_until(world, "every world to be repaired", |it| {
            it.have_all_left(&zone)
        })?;
        self.switch_off(dead);
        self.run_for(ms(500))?;
        self.until_served(world)?;
        (zone.into_iter().chain([dead])).try_for_each(|it| self.switch_on(it))?;
        self.finish()
    }

    /// Every world has just moved, and a new fleet controller takes each for young. They are spread again all the same.
    pub(super) fn zone_returns_and_another_is_lost(&mut self) -> Checked {
        let world = self.play_in_zones()?;
        let [_, first, second] = self.cast(world).map(|it| self.zone_of(it));
        first.iter().for_each(|&node| self.switch_off(node));
        self.play_until(world, "every world to be repaired", |it| {
            it.have_all_left(&first)
        })?;

        self.inflict(
            Fault::Stop(Ending::Crash),
            self.leading_voter(WorldId::DIRECTORY),
            self.now(),
        );
        first.into_iter().try_for_each(|it| self.switch_on(it))?;
        self.play_until(world, "every world to be in three zones", |it| {
            directory::worlds_sharing_a_zone(it.directory()) == 0
        })?;
        self.until_settled()?;

        second.iter().for_each(|&node| self.switch_off(node));
        self.play_until(world, "every world to go on without that zone", |it| {
            let mut voters = directory::placements(it.directory()).flat_map(|it| it.seating.voters);
            voters.all(|it| !second.contains(&it))
        })?;
        second.into_iter().try_for_each(|it| self.switch_on(it))?;
        self.finish()
    }

    /// Its copies are made a few at a time, the played world's first, and its peers' players hardly notice.
    pub(super) fn node_returns_empty_beside_many_sleepers(&mut self) -> Checked {
        self.settings.tuning.moves_per_node = 1;
        let world = self.play_beside_sleepers()?;
        let [.., wiped] = self.cast(world);
        self.settings.review_time = REVIEW_TIME / 3;
        self.inflict(Fault::Wipe, wiped, self.now());
        let games = |it: &Self| Vec::from_iter(it.checker.worlds().skip(1).map(|it| it.0));
        let is_made = |it: &Self, world| it.position_at(wiped, world) > Some(Position(0));
        let is_begun = |it: &Self, world| it.checker.ledger.holds(wiped, world);
        self.until("the empty disk to be seen", |it| !is_begun(it, world))?;
        let deadline = self.now() + TIMEOUT * 2;
        while !games(self).into_iter().all(|it| is_made(self, it)) {
            let under_way = games(self).into_iter();
            let under_way = under_way
                .filter(|&it| is_begun(self, it) && !is_made(self, it))
                .count();
            require!(
                Promise::Upkeep,
                under_way < SLEEPERS / 4 && self.now() < deadline,
                "node {wiped} is making {under_way} copies"
            );
            // This one would be made last, if no one were using it.
            let name = format!("sleeper-{}", SLEEPERS - 1);
            let last = directory::find(self.directory(), &name)
                .expect("it was made")
                .id;
            let primary = self.leading_voter(last);
            if primary != wiped {
                self.ask_as_operator(primary, RequestKind::Status, name);
            }
            self.require_prompt_service(world)?;
        }
        self.settings.review_time = Duration::ZERO;
        self.finish()
    }

    fn play_in_zones(&mut self) -> Checked<WorldId> {
        self.settings.zones = 3;
        let tuning = &mut self.settings.tuning;
        (tuning.repair_grace, tuning.settling_time) = (ms(4000), ms(120_000));
        tuning.moves_per_node = 1;
        self.play_beside_sleepers_that_may_move()
    }

    fn zone_of(&self, node: NodeId) -> Vec<NodeId> {
        let nodes = self.settings.node_ids();
        nodes.filter(|it| it.0 % 3 == node.0 % 3).collect()
    }

    /// Whether every world has three voters, and none of these.
    fn have_all_left(&self, nodes: &[NodeId]) -> bool {
        directory::placements(self.directory()).all(|it| {
            let voters = &it.seating.voters;
            it.is_settled() && voters.len() == 3 && !nodes.iter().any(|it| voters.contains(it))
        })
    }

    /// A node is ready long before each copy has had its turn to wake, but not while any lacks its snapshot.
    pub(super) fn node_restarts_beside_many_sleepers(&mut self) -> Checked {
        let world = self.play_beside_sleepers()?;
        let [_, restarted, stripped] = self.cast(world);
        // A copy sleeps a moment before its log says so.
        self.run_for(ms(1000))?;

        self.inflict(Fault::Stop(Ending::Crash), restarted, self.now() + ms(10));
        let unwoken = self.unwoken_once_ready(restarted)?;
        require!(
            Promise::Upkeep,
            unwoken > 0,
            "node {restarted} is ready only once it has woken every copy"
        );
        let has_woken = |it: WorldId| {
            ![world, WorldId::DIRECTORY].contains(&it) && self.position_at(restarted, it).is_some()
        };
        require!(
            Promise::Upkeep,
            self.checker.worlds().any(|it| has_woken(it.0)),
            "node {restarted} is ready, and has not shown that it can load a sleeping world"
        );

        self.glance_until("every copy to have had its turn", |it| {
            (it.checker.worlds()).all(|(world, _)| it.position_at(restarted, world).is_some())
        })?;
        self.run_for(ms(3000))?;
        self.harm_regardless(Fault::LostSnapshots, stripped);
        let unwoken = self.unwoken_once_ready(stripped)?;
        require!(
            Promise::Upkeep,
            unwoken == 0,
            "node {stripped} is ready, and has no snapshot of {unwoken} worlds"
        );
        self.finish()
    }

    /// How many copies have yet to load a state when a node that has just stopped is next ready.
    fn unwoken_once_ready(&mut self, node: NodeId) -> Checked<usize> {
        self.run_for(ms(1))?;
        self.glance_until("the node to be ready", |it| {
            let machine = &it.machines[node.0 as usize - 1];
            let now = machine.clock.steady(it.now());
            (machine.process.as_ref()).is_some_and(|it| it.replicator().is_ready(now))
        })?;
        let worlds = directory::placements(self.directory()).map(|it| it.world);
        Ok(worlds
            .filter(|&it| self.position_at(node, it).is_none())
            .count())
    }

    /// A node that has no part in new worlds hears of them in a few batches, and those that do have one wait for none.
    pub(super) fn new_worlds_spare_a_bystander(&mut self) -> Checked {
        self.tune_for_batches();
        let bystander = self.play_beside_a_bystander()?;

        let (began, asked) = (self.now(), self.leading_voter(WorldId::DIRECTORY));
        let mut heard = BTreeSet::new();
        for name in (0..NEW_WORLDS).map(|it| format!("new-{it}")) {
            self.create_at(asked, &name)?;
            heard.insert(self.position_at(bystander, WorldId::DIRECTORY));
        }

        let time = self.now().since(began);
        require!(
            Promise::Progress,
            time < BATCH_INTERVAL * NEW_WORLDS / 4,
            "{NEW_WORLDS} worlds have taken {time:?}, as if their nodes had waited for batches"
        );
        require!(
            Promise::Upkeep,
            heard.len() < NEW_WORLDS as usize * 2 / 3,
            "node {bystander} has had news {} times, of {NEW_WORLDS} worlds that it has no part in",
            heard.len()
        );
        let last = self.position_at(asked, WorldId::DIRECTORY);
        self.until("the last batch", |it| {
            it.position_at(bystander, WorldId::DIRECTORY) >= last
        })?;
        self.finish()
    }

    /// A node that still took the name for the old world would have messages for the new one refused.
    pub(super) fn bystander_hears_of_a_namesake(&mut self) -> Checked {
        self.tune_for_batches();
        let bystander = self.play_beside_a_bystander()?;
        // Its players have it read the directory.
        self.glance_until("the bystander's copies to go", |it| {
            directory::worlds(it.directory()).all(|row| it.copy(bystander, row.id).is_none())
        })?;
        let asked = self.leading_voter(WorldId::DIRECTORY);
        let old = self.create_at(asked, "twin")?;
        for number in 0..NEW_WORLDS / 2 {
            self.create_at(asked, &format!("new-{number}"))?;
        }

        self.order_deletion(old, false);
        self.until("the deletion", |it| {
            directory::world(it.directory(), old).is_none()
        })?;
        self.create_at(asked, "twin")?;
        self.run_for(BATCH_INTERVAL / 8)?;

        let own = self.copy(bystander, WorldId::DIRECTORY);
        require!(
            Promise::Upkeep,
            own.is_some_and(|it| directory::world(it.tables(), old).is_none()),
            "node {bystander} still lists world {old}, whose name has been given again"
        );
        self.finish()
    }

    fn tune_for_batches(&mut self) {
        let (usual, tuning) = (Tuning::default(), &mut self.settings.tuning);
        (tuning.message_bytes, tuning.uncommitted_bytes) =
            (usual.message_bytes, usual.uncommitted_bytes);
        (tuning.messages_in_flight, tuning.check_interval) =
            (usual.messages_in_flight, BATCH_INTERVAL);
    }

    /// Waits until the world's nodes have made their copies.
    fn create_at(&mut self, asked: NodeId, name: &str) -> Checked<WorldId> {
        let kind = RequestKind::Fleet(FleetRequest::CreateWorld);
        self.ask_as_operator(asked, kind, name.to_owned());
        let find = |it: &Self| directory::find(it.directory(), name).map(|it| it.id);
        self.until("the world to be listed", |it| find(it).is_some())?;
        let world = find(self).expect("it is listed");
        self.until("its copies to be made", |it| {
            let copies = directory::copies_of(it.directory(), world);
            copies
                .iter()
                .all(|copy| it.copy(copy.node, world).is_some())
        })?;
        Ok(world)
    }

    /// The asker has no copy of any world, and so has links only to the directory's voters.
    pub(super) fn worlds_are_asked_for_from_afar(&mut self) -> Checked {
        self.settings.tuning.node_lost = ms(3000);
        let asker = self.play_beside_a_bystander()?;
        self.glance_until("the asker to drop its links", |it| {
            it.machines[asker.0 as usize - 1].reaches.len() == 3
        })?;

        for name in (0..4).map(|it| format!("far-{it}")) {
            let kind = RequestKind::Fleet(FleetRequest::CreateWorld);
            self.ask_as_operator(asker, kind, name);
            self.run_for(ms(1000))?;
        }
        // Had no answer come, it would have asked the voters itself by now.
        self.run_for(ms(1000))?;
        let peers = &self.machine(asker).reaches;
        require!(
            Promise::Upkeep,
            peers.len() == 3,
            "node {asker} has made links just to ask for worlds, and reaches {peers:?}"
        );
        self.finish()
    }

    /// A node with no played world sends few messages, keeps its links, and is soon missed all the same.
    pub(super) fn bystander_is_pinged_slowly(&mut self) -> Checked {
        let longest_silence = ms(400);
        let bystander = self.play_beside_a_bystander()?;
        let links = |it: &Self| it.machines[bystander.0 as usize - 1].reaches.len();
        self.glance_until("the bystander to drop its links", |it| links(it) == 3)?;
        self.run_for(ms(3000))?;

        self.meter = Some(Default::default());
        let end = self.now() + ms(4000);
        self.until("a quiet while", |it| it.now() >= end || links(it) < 3)?;
        let meter = self.meter.take().expect("it was just set");
        let sent = meter.iter().filter(|it| it.0.0 == bystander);
        let sent: u64 = sent.map(|it| it.1.0).sum();
        let prompt_pings = 3 * 200;
        require!(
            Promise::Upkeep,
            sent < prompt_pings / 2 && links(self) == 3,
            "node {bystander} has sent {sent} messages, and has {} links",
            links(self)
        );

        self.switch_off(bystander);
        self.run_for(longest_silence)?;
        let name = bystander.to_string();
        require!(
            Promise::Progress,
            self.machines.iter().all(|it| !it.reaches.contains(&name)),
            "node {bystander} has not been missed after {longest_silence:?}"
        );
        self.switch_on(bystander)?;
        self.finish()
    }

    /// A zone's loss and return leave strays. One is given two new voters at once, and the first of those crashes.
    pub(super) fn strays_are_gathered_into_cells(&mut self) -> Checked {
        self.settings.zones = 3;
        let tuning = &mut self.settings.tuning;
        (tuning.repair_grace, tuning.settling_time) = (ms(2000), ms(1000));
        let world = self.play_beside_sleepers_that_may_move()?;
        let zone = self.zone_of(self.cast(world)[2]);
        zone.iter().for_each(|&node| self.switch_off(node));
        self.glance_until("every world to be repaired", |it| it.have_all_left(&zone))?;
        zone.into_iter().try_for_each(|it| self.switch_on(it))?;
        self.glance_until("every world to be in three zones", |it| {
            directory::worlds_sharing_a_zone(it.directory()) == 0
        })?;

        let end = self.now() + ms(4000);
        while self.now() < end {
            let stray = directory::placements(self.directory()).find(|it| it.joiners().count() > 1);
            if let Some(joiner) = stray.and_then(|it| it.joiners().next()) {
                self.inflict(Fault::Stop(Ending::Crash), joiner, self.now() + ms(300));
                break;
            }
            self.run_for(ms(20))?;
        }
        self.until_settled()?;
        self.finish()
    }

    /// Returns a node that has no part in any world, and is given none.
    fn play_beside_a_bystander(&mut self) -> Checked<NodeId> {
        self.settings.has_quotas = false;
        self.gather()?;
        self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        let mut learners = self.settings.node_ids();
        let bystander = learners.find(|it| !self.voters(WorldId::DIRECTORY).contains(it));
        let bystander = bystander.expect("three of six nodes vote");
        self.drain(bystander)?;
        self.until_settled()?;
        Ok(bystander)
    }

    fn play_beside_sleepers(&mut self) -> Checked<WorldId> {
        self.settings.tuning.repair_grace = ms(3_600_000);
        self.play_beside_sleepers_that_may_move()
    }

    fn play_beside_sleepers_that_may_move(&mut self) -> Checked<WorldId> {
        let tuning = &mut self.settings.tuning;
        tuning.sleep_after = Some(ms(500));
        tuning.reviews_per_poll = 2;
        self.settings.has_quotas = false;
        if self.settings.nodes > 3 {
            self.gather()?;
        }
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.until_whole()?;
        for name in (0..SLEEPERS).map(|it| format!("sleeper-{it}")) {
            while directory::find(self.directory(), &name).is_none() {
                self.give_order(FleetRequest::CreateWorld, name.clone());
                self.run_for(ms(20))?;
            }
        }
        self.until_asleep(world)?;
        Ok(world)
    }

    /// Until every copy sleeps, but for this world's and the directory's.
    fn until_asleep(&mut self, played: WorldId) -> Checked {
        self.glance_until("the other worlds to sleep", |it| {
            let sleepers = directory::placements(it.directory()).filter(|placement| {
                let is_asleep = |&node: &NodeId| {
                    let world = placement.world;
                    it.copy(node, world).is_none() && it.position_at(node, world).is_some()
                };
                placement.world != played && placement.goal.iter().all(is_asleep)
            });
            sleepers.count() >= SLEEPERS
        })
    }

    /// For a condition that costs too much to test after every event.
    fn glance_until(&mut self, goal: &str, is_done: impl Fn(&Self) -> bool) -> Checked {
        self.repeat_until(goal, is_done, |it| it.run_for(ms(50)))
    }

    /// Requires that the world's players are never held for long meanwhile.
    fn play_until(
        &mut self,
        world: WorldId,
        goal: &str,
        is_done: impl Fn(&Self) -> bool,
    ) -> Checked {
        self.repeat_until(goal, is_done, |it| it.require_prompt_service(world))
    }

    fn require_prompt_service(&mut self, world: WorldId) -> Checked {
        let began = self.now();
        self.until_served(world)?;
        let wait = self.now().since(began);
        require!(
            Promise::Progress,
            wait < LONGEST_WAIT,
            "players wait {wait:?} beside sleeping worlds"
        );
        Ok(())
    }

    fn repeat_until(
        &mut self,
        goal: &str,
        is_done: impl Fn(&Self) -> bool,
        step: impl Fn(&mut Self) -> Checked,
    ) -> Checked {
        let deadline = self.now() + TIMEOUT;
        while !is_done(self) {
            require!(
                Promise::Upkeep,
                self.now() < deadline,
                "{TIMEOUT:?} is not enough for {goal}"
            );
            step(self)?;
        }
        Ok(())
    }
}
