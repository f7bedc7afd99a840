//! Callers' requests, from when a node takes one until it answers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use reprise_node::{GatewayEvent, GatewayId, Request, RequestKind};
use reprise_types::{ErrorCode, Moment, NodeId, RequestId, WorldId};

use super::callers::{CallerEvent, Response, position};
use crate::checks::{Checked, Promise};
use crate::cluster::Mail;
use crate::liveness::RECOVERY_BOUND;
use crate::settings::node_at;
use crate::simulation::{Event, Simulation};

/// A node that has never had the directory refuses a publish after 12 s, by a clock that may be slow.
const STRANGERS_WAIT: Duration = Duration::from_secs(13);

/// The ids of the requests that a script waits for.
const AWAITED: Range<u64> = 5 << 48..6 << 48;

/// The requests that nodes have taken and not yet answered.
#[derive(Default)]
pub(crate) struct Requests {
    open: BTreeMap<RequestId, Taken>,
    count: u64,
    /// The latest that was asked aside, and its answer once it has one.
    aside: Option<(RequestId, Option<Response>)>,
    /// How many a script has sent in order to wait for them, and the answer to the last.
    awaited: (u64, Option<Response>),
}

struct Taken {
    caller: usize,
    node: NodeId,
    at: Moment,
    is_publish: bool,
    /// Whether its answer speaks for the world, and not just for the copy.
    shows_world: bool,
    /// Whether the copy has been unreliable since, so that the answer is lost.
    is_cut_off: bool,
}

impl Requests {
    pub(super) fn next_id(&mut self) -> RequestId {
        self.count += 1;
        RequestId(self.count)
    }

    pub(crate) fn answer_aside(&self) -> Option<&Response> {
        self.aside.as_ref()?.1.as_ref()
    }

    pub(crate) fn await_next(&mut self) -> RequestId {
        self.awaited = (self.awaited.0 + 1, None);
        RequestId(AWAITED.start + self.awaited.0)
    }

    pub(crate) fn awaited(&self) -> Option<&Response> {
        self.awaited.1.as_ref()
    }

    pub(crate) fn is_open(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    pub(crate) fn is_cut_off(&self, id: RequestId) -> bool {
        self.open.get(&id).is_some_and(|it| it.is_cut_off)
    }
}

impl Simulation {
    /// Hands a node a request in a caller's name. The node owes an answer, which the caller ignores.
    pub(crate) fn ask_aside(
        &mut self,
        caller: usize,
        node: NodeId,
        kind: RequestKind,
    ) -> RequestId {
        let (id, asker) = (self.requests.next_id(), &self.callers[caller]);
        let request = Box::new(Request {
            nonce: None,
            address: super::address_of(caller),
            world: self.checker.histories[asker.realm].name.clone(),
            token: asker.credentials.as_ref().map(|(_, token)| token.clone()),
            kind,
        });
        self.requests.aside = Some((id, None));
        self.take_request(caller, id, node, request);
        id
    }

    pub(super) fn take_request(
        &mut self,
        caller: usize,
        id: RequestId,
        node: NodeId,
        request: Box<Request>,
    ) {
        if self.life(node).is_none() {
            if self.machine(node).has_power {
                let refused = ErrorCode::Unavailable.because("the connection was refused");
                self.send_response(caller, id, Err(refused));
            }
            return;
        }
        let shows_world = !matches!(request.kind, RequestKind::Status);
        let taken = Taken {
            caller,
            node,
            at: self.now(),
            is_publish: matches!(request.kind, RequestKind::Publish(_)),
            shows_world,
            is_cut_off: self.is_unreliable(node, self.callers[caller].realm),
        };
        self.requests.open.insert(id, taken);
        let gateway = GatewayId(self.dice.within(0..self.settings.gateways));
        self.deliver(
            node,
            Mail::Gateway(gateway, GatewayEvent::Request { id, request }),
        );
    }

    /// A response leaves a node, and so must show nothing that could still be lost.
    pub(crate) fn respond(&mut self, node: NodeId, id: RequestId, response: Response) -> Checked {
        if id == crate::caravans::TRADER {
            if let Some(caravans) = &mut self.caravans {
                caravans.answers.insert(node, response);
            }
            return Ok(());
        }
        if AWAITED.contains(&id.0) {
            let (count, answer) = &mut self.requests.awaited;
            if id.0 == AWAITED.start + *count {
                *answer = Some(response);
            }
            return Ok(());
        }
        let taken = self.requests.open.remove(&id);
        let twice = || Promise::NoBreakdown.broken(format!("node {node} answers a request twice"));
        let taken = taken.ok_or_else(twice)?;
        if let Some((_, answer)) = self.requests.aside.as_mut().filter(|it| it.0 == id) {
            *answer = Some(response.clone());
        }
        self.watch_repeat(taken.caller, id, &response)?;
        if taken.is_cut_off {
            return Ok(());
        }

        if let Err(error) = &response {
            self.watch_blame(self.callers[taken.caller].realm, error)?;
        }
        let (now, text) = (self.now(), format!("{response:?}"));
        self.trace.absorb(now, text.as_bytes());
        (self.trace).detail(now, || {
            format!("node {node} to caller {}: {text}", taken.caller)
        });
        if let Some(position) = response
            .as_ref()
            .ok()
            .and_then(position)
            .filter(|_| taken.shows_world)
        {
            let has = |key| response.as_ref().is_ok_and(|it| it.get(key).is_some());
            let is_outcome = has("value") || has("affected");
            self.watch_exit(node, self.callers[taken.caller].realm, position, is_outcome)?;
        }

        if self.is_calm() || !self.dice.one_in(self.settings.weather.loss_odds) {
            self.send_response(taken.caller, id, response);
        }
        Ok(())
    }

    pub(crate) fn redirect(&mut self, id: RequestId, url: &str) {
        if let Some(taken) = self.requests.open.get(&id) {
            self.callers[taken.caller].sent_to = Some(node_at(url));
        }
    }

    /// Loses the answers that a copy which has become unreliable has yet to give.
    pub(crate) fn cut_off_requests(&mut self, node: NodeId) {
        let mut open = std::mem::take(&mut self.requests.open);
        for taken in open.values_mut().filter(|taken| taken.node == node) {
            taken.is_cut_off |= self.is_unreliable(node, self.callers[taken.caller].realm);
        }
        self.requests.open = open;
    }

    /// A caller may have moved on, but a node that has taken a request must answer it.
    pub(crate) fn owed_to_requests(&self) -> Option<String> {
        let (ledger, directory) = (&self.checker.ledger, WorldId::DIRECTORY);
        let is_stranger = |it| !self.is_placed(it, directory) && !ledger.has_entries(it, directory);
        self.requests.open.iter().find_map(|(id, taken)| {
            let Taken { node, caller, .. } = *taken;
            // A caller may send one at any time, even so late that the answer is not due by the end.
            let is_due_later = taken.is_publish
                && is_stranger(node)
                && (taken.at + STRANGERS_WAIT) > (self.storm.ends + RECOVERY_BOUND).max(self.now());
            let is_excused = self.storm.is_casualty(node) || is_due_later;
            (self.owes_service(self.callers[caller].realm) && !is_excused)
                .then(|| format!("node {node} has not answered request {id} of caller {caller}"))
        })
    }

    /// A node's process has ended. Its callers wait in vain.
    pub(crate) fn drop_requests(&mut self, node: NodeId) {
        self.requests.open.retain(|_, taken| taken.node != node);
    }

    fn send_response(&mut self, caller: usize, id: RequestId, response: Response) {
        let arrival = self.client_arrival();
        (self.agenda).at(
            arrival,
            Event::Caller(caller, CallerEvent::Answered(id, response)),
        );
    }
}
