//! An operator, who has nodes join, gives them read copies, takes those away and retires nodes, all
//! in the middle of the storm.
//!
//! The operator waits for no answer, so orders overtake each other, and some are carried out long
//! after. What counts is what the directory has committed: in the end every node must match it.

use std::collections::BTreeSet;

use reprise_disk::snapshot;
use reprise_node::{Duty, FleetRequest, GatewayEvent, GatewayId, Newcomer, Request, RequestKind};
use reprise_store::Tables;
use reprise_types::{Error, ErrorCode, NodeId, RequestId, WorldId};
use reprise_world::directory;

use crate::checks::{Checked, Promise, require};
use crate::cluster::Mail;
use crate::settings::{ADMIN_TOKEN, is_voter, url};
use crate::simulation::{Event, Simulation};

/// Tells the operator's requests from the callers'.
pub(crate) const OPERATOR: RequestId = RequestId(0);

#[derive(Default)]
pub(crate) struct Fleet {
    /// The nodes that have exited because they were retired.
    gone: BTreeSet<NodeId>,
}

impl Simulation {
    fn directory(&self) -> &Tables {
        self.checker.histories[0].tables()
    }

    fn has_joined(&self, node: NodeId) -> bool {
        let directory = self.directory();
        directory::node(directory, node).is_some() || directory::is_retired(directory, node)
    }

    /// Whether a machine has a node to run.
    pub(crate) fn is_in_service(&self, node: NodeId) -> bool {
        is_voter(node) || self.has_joined(node) && !self.fleet.gone.contains(&node)
    }

    /// Whether the directory wants a copy of a world on a node.
    pub(crate) fn is_placed(&self, node: NodeId, world: WorldId) -> bool {
        match world {
            _ if is_voter(node) => true,
            WorldId::DIRECTORY => directory::node(self.directory(), node).is_some(),
            _ => directory::copy(self.directory(), world, node).is_some(),
        }
    }

    pub(crate) fn read_copies(&self, world: WorldId) -> Vec<NodeId> {
        let copies = directory::copies_of(self.directory(), world).into_iter();
        copies.map(|copy| copy.node).collect()
    }

    pub(crate) fn operate(&mut self) -> Checked {
        let extras: Vec<_> = (self.settings.node_ids().filter(|it| !is_voter(*it))).collect();
        for &node in &extras {
            if self.machine(node).life == 0 {
                self.start(node)?;
            }
        }
        if let Some(order) = self.choose_order(&extras) {
            self.give_order(order);
        }
        let pause = self.dice.millis(20..=3000);
        self.agenda.after(pause, Event::Operate);
        Ok(())
    }

    /// Nodes join in order, and before any retires, so that a node's id is its machine's number.
    fn choose_order(&mut self, extras: &[NodeId]) -> Option<FleetRequest> {
        let machines = self.settings.nodes;
        // A request to join that was held up lists a retired node again, under a new id.
        if let Some(ghost) = directory::nodes(self.directory()).find(|it| it.id.0 > machines) {
            return Some(FleetRequest::Retire(ghost.name));
        }
        (!self.is_calm()).then_some(())?;

        let node = *self.dice.pick(extras);
        let first_absent = extras.iter().find(|it| !self.has_joined(**it));
        Some(match (first_absent, self.dice.within(0..40)) {
            (Some(&absent), roll) if roll < 20 || !self.has_joined(node) => {
                FleetRequest::Join(Newcomer {
                    name: absent.to_string(),
                    url: url(absent),
                    peer: absent.to_string(),
                    duty: *self.dice.pick(&[Duty::Reads, Duty::ReadsEveryWorld]),
                })
            }
            (None, 0) => FleetRequest::Retire(node.to_string()),
            (_, 1..3) => FleetRequest::Copies,
            (_, 3..26) => FleetRequest::AddCopy(node.to_string()),
            _ => FleetRequest::RemoveCopy(node.to_string()),
        })
    }

    fn give_order(&mut self, order: FleetRequest) {
        let world = self.dice.pick(&self.checker.histories[1..]).name.clone();
        let (now, node) = (self.now(), self.settings.any_node(&mut self.dice));
        (self.trace).detail(now, || format!("node {node} is asked {order:?} of {world}"));

        let request = Box::new(Request {
            world,
            token: Some(ADMIN_TOKEN.into()),
            kind: RequestKind::Fleet(order),
        });
        let (id, gateway) = (OPERATOR, self.dice.within(0..self.settings.gateways));
        let event = GatewayEvent::Request { id, request };
        self.deliver(node, Mail::Gateway(GatewayId(gateway), event));
    }

    /// An order may come too early for its world, or too late for its node.
    pub(crate) fn order_refused(&self, error: &Error) -> Checked {
        use ErrorCode::{UnknownNode, UnknownWorld};
        let is_excused = matches!(error.code, UnknownWorld | UnknownNode)
            || error.code.is_transient()
            || (self.settings.node_ids()).any(|it| directory::is_retired(self.directory(), it));
        require!(Promise::NoBreakdown, is_excused, "an order fails: {error}");
        Ok(())
    }

    pub(crate) fn has_retired(&mut self, node: NodeId) -> Checked {
        require!(
            Promise::NoBreakdown,
            directory::is_retired(self.directory(), node),
            "node {node} exits, though it has not been retired"
        );
        self.fleet.gone.insert(node);
        self.exit_at(node, self.now());
        Ok(())
    }

    /// Liveness: what a node without a vote has yet to do about the directory's orders.
    pub(crate) fn owed_to_operator(&self) -> Option<String> {
        let is_bound = |node: &NodeId| {
            !is_voter(*node) && self.is_in_service(*node) && !self.storm.excuses(&[*node])
        };
        let mut nodes = self.settings.node_ids().filter(is_bound);
        nodes.find_map(|node| {
            if directory::is_retired(self.directory(), node) {
                return Some(format!("node {node} is retired, and has not exited"));
            }
            let mut worlds = directory::worlds(self.directory());
            worlds.find_map(|world| self.owed_by_read_copy(node, world.id))
        })
    }

    fn owed_by_read_copy(&self, node: NodeId, world: WorldId) -> Option<String> {
        let debt = match directory::copy(self.directory(), world, node) {
            Some(copy) if copy.is_ready => return None,
            Some(_) => "has not said that it serves",
            None if self.copy(node, world).is_some() => "still runs",
            None if self.checker.ledger.has_entries(node, world) => "still has a log of",
            None => {
                let listed = snapshot::list(&self.machines[node.0 as usize - 1].disk).ok()?;
                (listed.contains_key(&world)).then_some("still has a snapshot of")?
            }
        };
        Some(format!("node {node} {debt} world {world}"))
    }
}
