//! What the fleet owes its operator once the storm is over: repairs, drains and removals all end.

use reprise_directory::{self as directory, Duty, NodeRow};
use reprise_snapshot as snapshot;
use reprise_types::{NodeId, WorldId};
use reprise_world::World;

use crate::checks::describe_seats;
use crate::simulation::Simulation;

impl Simulation {
    pub(crate) fn owed_to_operator(&self) -> Option<String> {
        if self.storm.has_felled_directory || self.lacks_machines(WorldId::DIRECTORY) {
            return None;
        }
        let is_bound = |node: &NodeId| self.is_in_service(*node) && !self.storm.is_casualty(*node);
        let mut nodes = self.settings.node_ids().filter(is_bound);
        nodes
            .find_map(|node| self.owed_by(node))
            .or_else(|| self.owed_in_nodes())
            .or_else(|| self.owed_in_absences())
            .or_else(|| self.owed_in_seats())
            .or_else(|| self.owed_in_revisions())
    }

    fn owed_by(&self, node: NodeId) -> Option<String> {
        if directory::is_retired(self.directory(), node) {
            let debt = || format!("node {node} is retired, and has not exited");
            return self.can_be_told(node).then(debt);
        }
        let mut worlds = self.checker.worlds().skip(1);
        worlds.find_map(|(world, _)| self.owed_by_copy(node, world))
    }

    /// No one has the address of a node that was listed only in what an accepted loss gave up.
    fn can_be_told(&self, node: NodeId) -> bool {
        let (ledger, tables) = (&self.checker.ledger, self.directory());
        let latest = ledger.configuration(WorldId::DIRECTORY);
        let listing = self.copy(node, WorldId::DIRECTORY).map(World::tables);
        let has_address = |voter| listing.is_some_and(|it| directory::node(it, voter).is_some());
        let known = ledger.configuration_on(node, WorldId::DIRECTORY);
        let is_in_touch = known.nodes().eq(latest.nodes()) && latest.nodes().all(has_address);
        directory::era(tables) == 0
            || directory::retirees(tables).any(|it| it.node == node)
            || is_in_touch
    }

    /// A request to join that was held up must not list a retired node again.
    fn owed_in_nodes(&self) -> Option<String> {
        let ghost =
            directory::nodes(self.directory()).find(|it| !self.settings.has_machine(it.id))?;
        Some(format!(
            "node {} is listed again, as {}",
            ghost.name, ghost.id
        ))
    }

    fn owed_by_copy(&self, node: NodeId, world: WorldId) -> Option<String> {
        let debt = match directory::copy(self.directory(), world, node) {
            Some(copy) if copy.is_ready || !copy.is_read_copy => return None,
            Some(_) if self.is_stillborn(world) => return None,
            Some(_) => "has not said that it serves",
            None => self.leftover(node, world)?,
        };
        Some(format!("node {node} {debt} world {world}"))
    }

    /// What a node has yet to remove, of a world that it should not have.
    pub(crate) fn leftover(&self, node: NodeId, world: WorldId) -> Option<&'static str> {
        if self.copy(node, world).is_some() {
            Some("still runs")
        } else if self.checker.ledger.holds(node, world) {
            Some("still has a log of")
        } else {
            let listed = snapshot::list(&self.machines[node.0 as usize - 1].disk).ok()?;
            (listed.contains_key(&world)).then_some("still has a snapshot of")
        }
    }

    /// A disk or an executor that has been given no work cannot be known to have failed.
    fn is_disabled(&self, node: NodeId, world: WorldId) -> bool {
        let position = |it| self.position_at(it, world);
        let is_behind = (self.voters(world).into_iter()).any(|it| position(it) > position(node));
        self.storm
            .disables(node, world, is_behind, self.is_writing(node))
    }

    /// With too few sound nodes to go round, a world that lacks a sound voter must have taken each that there is.
    fn owed_to_the_last(&self, sound: &[NodeId]) -> Option<String> {
        directory::placements(self.directory()).find_map(|placement| {
            let (world, voters) = (placement.world, &placement.seating.voters);
            let is_fit = |it: &&NodeId| self.is_in_service(**it) && !self.is_disabled(**it, world);
            let spare = sound.iter().find(|it| !voters.contains(it))?;
            (voters.iter().filter(is_fit).count() < 3 && !self.is_stillborn(world)).then(|| {
                format!(
                    "node {spare} could repair world {world}, and the directory has {placement:?}"
                )
            })
        })
    }

    /// Every world is back to three sound voters, if there are three, and the directory knows.
    pub(crate) fn owed_in_seats(&self) -> Option<String> {
        let is_open = |row: &NodeRow| {
            self.is_in_service(row.id) && row.duty == Duty::Votes && !row.is_draining
        };
        let open = directory::nodes(self.directory()).filter(is_open);
        let open: Vec<_> = open.map(|it| it.id).collect();
        let sound = open.iter().filter(|it| !self.storm.is_casualty(**it));
        let sound = Vec::from_iter(sound.copied());
        if sound.len() < 3 {
            return self.owed_to_the_last(&sound);
        }
        directory::placements(self.directory()).find_map(|placement| {
            let (world, latest) = (
                placement.world,
                self.checker.ledger.configuration(placement.world),
            );
            let mut fit = open.clone();
            fit.retain(|&it| !self.is_disabled(it, world));
            let is_done = placement.is_settled()
                && !latest.is_joint()
                && latest.voters.len() == 3
                && placement.seating.order == latest.order
                && latest.nodes().eq(placement.seating.voters.iter().copied())
                && self
                    .checker
                    .ledger
                    .members(world)
                    .iter()
                    .all(|it| fit.contains(it));
            // The ledger does not follow a forfeit world's seats, so the directory's word is taken for them.
            let listed = &placement.seating.voters;
            let is_revived = self.checker.ledger.is_forfeit(world)
                && placement.is_settled()
                && listed.len() == 3
                && listed.iter().all(|it| fit.contains(it));
            (!is_done && !is_revived && !self.is_stillborn(world)).then(|| {
                let seats = describe_seats(&latest);
format!("world {world} has {seats}, {fit:?} are fit, and the directory has {placement:?}")
            })
        })
    }
}
