//! The operator's `reprise cluster init`, without which empty nodes do nothing.

use reprise_node::{GatewayEvent, GatewayId, RecoveryRequest, Request, RequestKind};
use reprise_types::{Error, ErrorCode, NodeId, RequestId, WorldId};
use serde_json::Value as Json;

use crate::checks::{Checked, Promise, require};
use crate::cluster::{Life, Mail};
use crate::settings::{ADMIN_TOKEN, FOUNDERS};
use crate::simulation::{Event, Simulation};

/// No other requester's ids come near it.
pub(crate) const INIT: RequestId = RequestId(u64::MAX - 1);

impl Simulation {
    /// The order is given to the first founder, again and again, until the cluster has begun.
    pub(crate) fn plan_init(&mut self, node: NodeId) {
        if node == FOUNDERS[0] && !self.checker.ledger.has_committed(WorldId::DIRECTORY) {
            let life = self.machine(node).life;
            (self.agenda).after(self.dice.millis(1..=100), Event::Init(life));
        }
    }

    pub(crate) fn order_init(&mut self, life: Life) {
        let node = FOUNDERS[0];
        if self.life(node) != Some(life) || self.checker.ledger.has_committed(WorldId::DIRECTORY) {
            return;
        }
        let request = Box::new(Request {
            nonce: None,
            address: None,
            world: String::new(),
            token: Some(ADMIN_TOKEN.into()),
            kind: RequestKind::Recover(RecoveryRequest::Init { replace: false }),
        });
        let event = GatewayEvent::Request { id: INIT, request };
        self.deliver(node, Mail::Gateway(GatewayId(0), event));
        self.plan_init(node);
    }

    /// Most orders come too early or too late.
    pub(crate) fn init_answered(answer: Result<Json, Error>) -> Checked {
        let is_expected = |it: &Error| it.code.is_transient() || it.code == ErrorCode::Superseded;
        require!(
            Promise::NoBreakdown,
            answer.as_ref().err().is_none_or(is_expected),
            "the order to found the cluster fails: {answer:?}"
        );
        Ok(())
    }
}
