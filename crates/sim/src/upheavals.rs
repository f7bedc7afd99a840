//! An operator who deletes and forks [caravans](crate::caravans), and opens matches that trade with them until they
//! expire. None of that may lose a crate.

use reprise_directory::{self as directory, Template};
use reprise_node::{FleetRequest, RequestKind, hash_of_key};
use reprise_types::input::Restoration;
use reprise_types::outside::Order;
use reprise_types::probe::{planted, reached};
use reprise_types::{Identity, WorldId, WorldNonce};
use serde_json::json;

use crate::caravans::{NAMES, call, order, publication};
use crate::checks::Realm;
use crate::simulation::Simulation;

/// The template of the matches. It has no crates, and no one sends it any.
const FAIR: &str = "caravan-fair";
/// The matches, each of which is opened once.
pub(crate) const STALLS: [&str; 2] = ["caravan-fair--a", "caravan-fair--b"];
/// The crates that it has copied do not count, and no caravan accepts its messages.
pub(crate) const FORK: &str = "fork";

#[derive(Default)]
pub(crate) struct Upheavals {
    turns: u32,
    /// The turn from which a caravan is to be deleted.
    deletion_turn: Option<u32>,
    fork: Option<Fork>,
}

struct Fork {
    source: Realm,
    /// The steps that are left, with the next one last.
    steps: Vec<Restoration>,
}

impl Simulation {
    /// Takes each of the three a step further.
    pub(crate) fn upset_trade(&mut self, may_publish: bool) {
        self.fork_a_caravan(may_publish);
        // All the crates end up in an outbox that is held, and none would be on its way.
        if self
            .caravan(NAMES[0])
            .is_some_and(|it| !it.1.outside().is_held)
        {
            self.hold_a_fair(may_publish);
            self.delete_a_caravan();
        }
    }

    /// The world whose state this one was given, if it is the fork.
    pub(crate) fn forked_from(&self, name: &str) -> Option<Realm> {
        let fork = self.caravans.as_ref()?.upheavals.as_ref()?.fork.as_ref()?;
        (name == FORK).then_some(fork.source)
    }

    fn upheavals(&mut self) -> &mut Upheavals {
        let upheavals = self.caravans.as_mut().and_then(|it| it.upheavals.as_mut());
        upheavals.expect("this run has them")
    }

    /// Takes a step towards a world that can be the template, and returns that once there is one.
    pub(crate) fn prepare_fair(&mut self, may_publish: bool) -> Option<WorldId> {
        let Some((_, fair)) = self.caravan(FAIR).filter(|it| it.1.is_published()) else {
            if may_publish {
                self.ask_caravan(FAIR, publication());
            }
            return None;
        };
        if fair.outside().accepted().next().is_none() {
            self.ask_caravan(FAIR, order(Order::Accept("caravan-*".into(), true)));
            return None;
        }
        Some(fair.outside().address.id)
    }

    fn hold_a_fair(&mut self, may_publish: bool) {
        let Some(fair) = self.prepare_fair(may_publish) else {
            return;
        };
        if directory::template(self.directory(), fair).is_none() {
            let terms = Template {
                max_matches: 2,
                expire_after_s: 1,
                ..Template::default()
            };
            self.ask_caravan(
                FAIR,
                RequestKind::Fleet(FleetRequest::SetTemplate(Some(terms))),
            );
        } else {
            STALLS.into_iter().for_each(|it| self.open_stall(it));
        }
    }

    /// It sends crates on for longer than it may be empty. A late request may make it again, and that one only takes them.
    fn open_stall(&mut self, name: &str) {
        let Some((_, stall)) = self.caravan(name) else {
            let key = name[FAIR.len() + 2..].to_owned();
            return self.ask_caravan(FAIR, RequestKind::Fleet(FleetRequest::CreateMatch(key)));
        };
        let (outside, is_idle) = (
            stall.outside(),
            stall.is_published() && stall.next_timer().is_none(),
        );
        if is_idle && outside.outbox.last_number() == 0 {
            let nonce = WorldNonce(outside.address.nonce);
            let start = call(
                "start",
                &json!({"peers": NAMES, "every_ms": 400, "left": 5}),
            );
            let node = self.node_for_trader(name);
            self.ask_as_trader(node, name, Some(nonce), start);
        }
    }

    /// The fork is taken while messages wait, and its outbox is then released.
    fn fork_a_caravan(&mut self, may_publish: bool) {
        let Some(mut fork) = self.upheavals().fork.take().or_else(|| self.plan_fork()) else {
            return;
        };
        let state = self.caravan(FORK).map(|it| it.1);
        let key = |steps: &[Restoration]| steps.len().to_string();
        if state.is_some_and(|it| it.has_receipt(Identity::OWNER, hash_of_key(&key(&fork.steps)))) {
            fork.steps.pop();
        }
        let is_held = state.is_some_and(|it| it.is_published() && it.outside().is_held);
        match fork.steps.last().cloned() {
            Some(Restoration::Begin { .. }) if !may_publish => {}
            Some(step) => self.ask_caravan(
                FORK,
                RequestKind::Restore {
                    step,
                    key: Some(key(&fork.steps)),
                },
            ),
            None if is_held => {
                reached("sim: a fork's outbox is released");
                self.ask_caravan(FORK, order(Order::Hold(false)));
            }
            None => {}
        }
        self.upheavals().fork = Some(fork);
    }

    fn plan_fork(&mut self) -> Option<Fork> {
        let (source, original) = self.caravan(NAMES[0])?;
        original.outside().outbox.queue(NAMES[1])?;
        let mut state = self.checker.histories[source].copy_of_world(self.runtime.clone());
        if !planted("fork-keeps-its-messages") {
            state.disown_messages();
        }
        let mut steps = Vec::from_iter(state.restoration(1 << 20)?);
        steps.reverse();
        Some(Fork { source, steps })
    }

    /// It is neither held nor forced, so it must first stop shipping, and deliver all that it has sent.
    fn delete_a_caravan(&mut self) {
        let wait = self.dice.within(0..30);
        let Upheavals {
            turns,
            deletion_turn,
            ..
        } = self.upheavals();
        *turns += 1;
        let is_due = *turns >= *deletion_turn.get_or_insert(wait) && turns.is_multiple_of(5);
        if let Some(row) = directory::find(self.directory(), NAMES[2]).filter(|_| is_due) {
            self.ask_caravan(
                NAMES[2],
                call("start", &json!({"peers": NAMES, "every_ms": 30, "left": 0})),
            );
            self.order_deletion(row.id, false);
        }
    }
}
