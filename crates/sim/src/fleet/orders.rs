//! The operator's orders that a node has yet to answer, and the grounds on which it may refuse each.

use reprise_directory::{self as directory, Duty, NodeRow};
use reprise_node::{FleetRequest, RecoveryRequest, RequestKind};
use reprise_store::Tables;
use reprise_types::{Error, ErrorCode, NodeId, Position, RequestId, WorldId, WorldNonce};
use serde_json::Value as Json;

use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

/// Tells the operator's requests from anyone else's.
const FIRST_REQUEST: u64 = 1 << 56;

pub(crate) fn is_operators(request: RequestId) -> bool {
    (FIRST_REQUEST..2 * FIRST_REQUEST).contains(&request.0)
}

#[derive(Debug)]
pub(crate) struct Order {
    kind: RequestKind,
    world: String,
    nonce: Option<WorldNonce>,
    /// Where the node's directory was when it was asked.
    since: Position,
    /// Whether it declares a machine lost whose last message has only just arrived.
    is_early: bool,
    /// Whether a wrong directory may have answered it.
    is_doubtful: bool,
}

impl Order {
    /// The node that it is about.
    fn subject(&self) -> Option<&str> {
        use FleetRequest::{AddCopy, Drain, Join, RemoveCopy, Retire};
        match &self.kind {
            RequestKind::Fleet(AddCopy(it) | RemoveCopy(it) | Drain(it, _) | Retire(it))
            | RequestKind::Recover(RecoveryRequest::Lost { name: it, .. }) => Some(it),
            RequestKind::Fleet(Join(newcomer, _)) => Some(&newcomer.name),
            _ => None,
        }
    }

    /// Whether a refusal is true of this state of the directory.
    fn is_barred(&self, error: &Error, tables: &Tables) -> bool {
        let says = |words| error.message.contains(words);
        let node = (self.subject()).and_then(|name| directory::find_node(tables, name));
        let world = directory::find(tables, &self.world);
        let world = world.filter(|row| self.nonce.is_none_or(|it| it.0 == row.nonce));
        let order = match (error.code, &self.kind) {
            (ErrorCode::UnknownWorld, _) => return !self.world.is_empty() && world.is_none(),
            (ErrorCode::UnknownNode, _) => return self.subject().is_some() && node.is_none(),
            (_, RequestKind::Fleet(order)) => order,
            (_, RequestKind::Recover(RecoveryRequest::Lost { .. })) => {
                return says("is running")
                    && (self.is_early || node.is_some_and(|it| it.sighting.is_up));
            }
            _ => return false,
        };
        match (order, node) {
            (FleetRequest::Join(newcomer, _), Some(row)) => {
                says("is named") && row.peer != newcomer.peer
            }
            (&FleetRequest::Join(_, Some(retirements)), None) => {
                says("has been retired since") && retirements != directory::retirements(tables)
            }
            (FleetRequest::Drain(_, true), Some(row)) => {
                let stays =
                    |it: &NodeRow| it.id != row.id && it.duty == Duty::Votes && !it.is_draining;
                says("nodes to vote in it") && directory::nodes(tables).filter(stays).count() < 3
            }
            (FleetRequest::Retire(_), Some(row)) => {
                says("votes in") && !directory::votes_of(tables, row.id).is_empty()
            }
            (FleetRequest::AddCopy(_), Some(row)) if world.is_some() => {
                says("is being drained") && row.is_draining
            }
            (FleetRequest::RemoveCopy(_), Some(row)) => {
                let placement = world.and_then(|it| directory::placement(tables, it.id));
                says("votes in that world") && placement.is_some_and(|it| it.involves(row.id))
            }
            (FleetRequest::AddCopy(_), _) => says("is not listed"),
            (FleetRequest::SetTemplate(_), _) => says("has been deleted") && world.is_none(),
            _ => false,
        }
    }
}

impl Simulation {
    /// Returns the id to send the order under.
    pub(super) fn note_order(
        &mut self,
        node: NodeId,
        kind: &RequestKind,
        world: &str,
        nonce: Option<WorldNonce>,
    ) -> RequestId {
        self.fleet.orders += 1;
        let id = RequestId(FIRST_REQUEST + self.fleet.orders);
        let order = Order {
            kind: kind.clone(),
            world: world.to_owned(),
            nonce,
            since: (self.position_at(node, WorldId::DIRECTORY)).unwrap_or_default(),
            is_early: matches!(kind, RequestKind::Recover(RecoveryRequest::Lost { id: Some(lost), .. }) if !self.has_faded(*lost)),
            is_doubtful: false,
        };
        if let Some(process) = &mut self.machine(node).process {
            process.orders.insert(id, order);
        }
        id
    }

    /// A wrong directory has been given up, and its answers may still be on their way to a gateway.
    pub(crate) fn doubt_open_orders(&mut self, node: NodeId) {
        if let Some(process) = &mut self.machine(node).process {
            (process.orders.values_mut()).for_each(|it| it.is_doubtful = true);
        }
    }

    pub(crate) fn order_answered(
        &mut self,
        node: NodeId,
        id: RequestId,
        answer: Result<Json, Error>,
    ) -> Checked {
        let order = (self.machine(node).process.as_mut()).and_then(|it| it.orders.remove(&id));
        let twice = || Promise::NoBreakdown.broken(format!("node {node} answers an order twice"));
        let order = order.ok_or_else(twice)?;
        match answer {
            // A wrong directory may say anything. Whoever must have an answer asks again.
            _ if order.is_doubtful || self.is_unreliable(node, 0) => Ok(()),
            Ok(answer) => self.order_obeyed(&answer),
            Err(error) => self.order_refused(&order, &error),
        }
    }

    /// Only a creation is answered with one world and its voters, and no template's terms.
    fn order_obeyed(&mut self, answer: &Json) -> Checked {
        let created = answer["id"]
            .as_u64()
            .filter(|_| answer["voters"].is_array() && answer["template"].is_null());
        require!(
            Promise::Progress,
            created.is_none_or(|it| self.checker.ledger.has_committed(WorldId(it))),
            "a creation is acknowledged before its world has started: {answer}"
        );
        self.check_announcement(answer)
    }

    /// Orders overtake each other, so a refusal need only have been true at some time while its order was open.
    fn order_refused(&mut self, order: &Order, error: &Error) -> Checked {
        if let Some(checked) = self.check_match_refusal(error) {
            return checked;
        }
        let is_true = match error.code {
            ErrorCode::NonceRequired => order.nonce.is_none() && self.excuse_nonce_refusal(),
            code if code.is_transient() => true,
            _ => [&self.checker.histories[0], self.checker.directory()]
                .into_iter()
                .flat_map(|it| it.listings.since(order.since))
                .any(|tables| order.is_barred(error, tables)),
        };
        require!(
            Promise::NoBreakdown,
            is_true,
            "an order fails: {error}; it is {order:?}"
        );
        Ok(())
    }
}
