//! An operator, who has nodes join, drain and retire, and worlds and read copies come and go, all in
//! the middle of the storm.
//!
//! The operator waits for no answer, so orders overtake each other, and some are carried out long
//! after. What counts is what the directory has committed: in the end every node must match it.

use reprise_directory::{self as directory, Duty, Newcomer};
use reprise_node::{FleetRequest, GatewayEvent, GatewayId, Request, RequestKind};
use reprise_types::{NodeId, WorldId, WorldNonce};

use crate::checks::Checked;
use crate::cluster::Mail;
use crate::settings::{ADMIN_TOKEN, url};
use crate::simulation::{Event, Simulation};

/// The operator has this many names for worlds that no one plays in, and uses them again.
const QUIET_WORLDS: usize = 5;

#[derive(Clone, Copy)]
enum Whim {
    List,
    AddCopy,
    RemoveCopy,
    Retire,
    Drain,
    Resume,
    Create,
    Delete,
    DeleteLate,
    DeleteGame,
    Match,
}

/// With no node to spare, nothing can be drained.
const FOR_THREE: &[(Whim, u32)] = &[
    (Whim::List, 2),
    (Whim::AddCopy, 23),
    (Whim::RemoveCopy, 14),
    (Whim::Retire, 1),
];
const FOR_FLEET: &[(Whim, u32)] = &[
    (Whim::List, 2),
    (Whim::AddCopy, 6),
    (Whim::RemoveCopy, 6),
    (Whim::Retire, 6),
    (Whim::Drain, 30),
    (Whim::Resume, 30),
    (Whim::Create, 12),
    (Whim::Delete, 12),
    (Whim::DeleteLate, 6),
    (Whim::DeleteGame, 1),
    (Whim::Match, 12),
];

impl Simulation {
    pub(crate) fn operate(&mut self) -> Checked {
        self.start_newcomers()?;
        for harmed in self.checker.ledger.harmed().clone() {
            self.review_harm(harmed);
        }
        if let Some((order, world)) = self.choose_order() {
            self.give_order(order, world);
        }
        let pause = self.dice.millis(20..=self.settings.longest_pause_ms);
        self.agenda.after(pause, Event::Operate);
        Ok(())
    }

    pub(crate) fn start_newcomers(&mut self) -> Checked {
        for node in self.settings.node_ids() {
            if self.machine(node).life == 0 {
                self.start(node)?;
            }
        }
        Ok(())
    }

    /// Nodes join in order, and before any retires, so that a node's id is its machine's number.
    pub(crate) fn next_join(&mut self) -> Option<FleetRequest> {
        let absent = self.settings.node_ids().find(|it| !self.has_joined(*it))?;
        let newcomer = Newcomer {
            name: absent.to_string(),
            url: url(absent),
            peer: absent.to_string(),
            duty: match self.settings.may_vote(absent) {
                true => Duty::Votes,
                false => *self.dice.pick(&[Duty::Reads, Duty::ReadsEveryWorld]),
            },
        };
        let retirements = directory::retirements(self.directory());
        Some(FleetRequest::Join(newcomer, Some(retirements)))
    }

    /// An order, and the name of the world that it is about.
    fn choose_order(&mut self) -> Option<(FleetRequest, String)> {
        let game = self.dice.within(1..=self.settings.worlds);
        let game = self.checker.histories[game].name.clone();
        let join = self.next_join();
        // Clients have every machine's address, so a small cluster must get its voters in the end.
        if self.is_calm() {
            return Some((join.filter(|_| self.is_growing())?, game));
        }

        let have_all_joined = join.is_none();
        if let Some(join) = join.filter(|_| !self.dice.one_in(4)) {
            return Some((join, game));
        }
        let (whims, first) = match self.settings.is_fleet() {
            true => (FOR_FLEET, 1),
            false => (FOR_THREE, self.settings.voting_nodes + 1),
        };
        (first <= self.settings.nodes).then_some(())?;
        let node = self.dice.within(first..=self.settings.nodes).to_string();
        let quiet = format!("quiet-{}", self.dice.within(1..=QUIET_WORLDS));
        Some(match *self.dice.weighted(whims) {
            Whim::AddCopy => (FleetRequest::AddCopy(node), game),
            Whim::RemoveCopy => (FleetRequest::RemoveCopy(node), game),
            Whim::Retire if have_all_joined => (
                FleetRequest::Retire(self.any_draining().unwrap_or(node)),
                game,
            ),
            Whim::Drain => (FleetRequest::Drain(node, true), game),
            Whim::Resume => (FleetRequest::Drain(self.any_draining()?, false), game),
            Whim::Create => (FleetRequest::CreateWorld, quiet),
            Whim::Match => (self.match_order(&game, quiet)?, game),
            Whim::Delete => {
                self.delete_by_name(&quiet);
                return None;
            }
            Whim::DeleteLate => {
                self.repeat_a_deletion();
                return None;
            }
            Whim::DeleteGame if self.is_set_up() => {
                self.delete_by_name(&game);
                return None;
            }
            _ => (FleetRequest::Copies, game),
        })
    }

    /// The next step towards a match of a game.
    fn match_order(&self, game: &str, key: String) -> Option<FleetRequest> {
        let world = directory::find(self.directory(), game)?.id;
        Some(match directory::template(self.directory(), world) {
            Some(_) => FleetRequest::CreateMatch(key),
            None => FleetRequest::SetTemplate(Some(directory::Template {
                max_matches: 2,
                expire_after_s: 1,
                ..Default::default()
            })),
        })
    }

    fn any_draining(&mut self) -> Option<String> {
        let draining = directory::nodes(self.directory()).filter(|it| it.is_draining);
        let names: Vec<_> = draining.map(|it| it.name).collect();
        self.dice.pick_any(&names).cloned()
    }

    /// A copy has just been dropped, and its voters may still think that it has their log.
    pub(crate) fn think_better_of(&mut self, node: NodeId, world: WorldId) -> Checked {
        if !self.is_calm() && self.dice.one_in(2) {
            let name = self.checker.history(world)?.name.clone();
            self.give_order(FleetRequest::AddCopy(node.to_string()), name);
        }
        Ok(())
    }

    pub(crate) fn give_order(&mut self, order: FleetRequest, world: String) {
        if matches!(order, FleetRequest::CreateMatch(_)) {
            let template = directory::find(self.directory(), &world).map(|it| it.id);
            self.fleet.matches.templates.extend(template);
        }
        if let Some(node) = self.choose_node_for(&order, &world) {
            self.ask_as_operator(node, RequestKind::Fleet(order), world);
        }
    }

    pub(super) fn choose_node_for(&mut self, order: &FleetRequest, world: &str) -> Option<NodeId> {
        let running = self
            .settings
            .node_ids()
            .filter(|it| self.life(*it).is_some());
        let node = *self.dice.pick_any(&Vec::from_iter(running))?;
        (self.trace).detail(self.now(), || {
            format!("node {node} is asked {order:?} of {world}")
        });
        Some(node)
    }

    pub(crate) fn ask_as_operator(&mut self, node: NodeId, kind: RequestKind, world: String) {
        self.ask_of_world(node, kind, world, None);
    }

    pub(super) fn ask_of_world(
        &mut self,
        node: NodeId,
        kind: RequestKind,
        world: String,
        nonce: Option<WorldNonce>,
    ) {
        let id = self.note_order(node, &kind, &world, nonce);
        let request = Box::new(Request {
            nonce,
            address: None,
            world,
            token: Some(ADMIN_TOKEN.into()),
            kind,
        });
        let gateway = self.dice.within(0..self.settings.gateways);
        let event = GatewayEvent::Request { id, request };
        self.deliver(node, Mail::Gateway(GatewayId(gateway), event));
    }
}
