//! An owner who issues tokens and revokes them in the middle of the storm, and their holders, who
//! go on trying them at every node, and try to create more worlds than they were granted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_directory as directory;
use reprise_node::{
    FleetRequest, GatewayEvent, GatewayId, Grant, Request, RequestKind, TokenRequest,
};
use reprise_types::input::Input;
use reprise_types::{Error, ErrorCode, Identity, Moment, NodeId, Position, RequestId};
use serde_json::Value as Json;

use crate::checks::{Checked, Promise, require};
use crate::cluster::Mail;
use crate::settings::ADMIN_TOKEN;
use crate::simulation::{Event, Simulation};

/// Tells these requests from the callers'.
const FIRST_REQUEST: u64 = 1 << 62;
/// Starts the names of the worlds that the tokens create.
const TENANT: &str = "tenant-";
/// That counts the game that they read, for as long as it exists.
const MAX_WORLDS: u32 = 2;
/// How often, and how many times, the directory is looked at for a revocation that has been asked for.
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
const LOOKS: u32 = 200;

#[derive(Default)]
pub(crate) struct Administrator {
    /// Those whose issue has been acknowledged.
    tokens: Vec<Token>,
    /// How many requests had been made when a loss was last accepted in the directory, which ends every token.
    asked_before_loss: usize,
    asked: Vec<Asked>,
    looks_left: u32,
    /// How many statuses a revoked token has been refused by nodes that had yet to hear of that.
    pub(crate) unheard_statuses: u32,
    /// The nodes that have told a player that a world is closed.
    pub(crate) turned_away_by: BTreeSet<NodeId>,
    /// The first call that a gateway has taken from a token's holder.
    pub(crate) first_call: Option<Input>,
    /// One that had not been committed when its token's revocation was acknowledged.
    pub(crate) revoked_call: Option<Input>,
    /// The requests whose answers will be heard, and the nodes that have them.
    open: BTreeMap<RequestId, NodeId>,
}

struct Token {
    name: String,
    text: String,
    standing: Standing,
    /// When its revocation was first acknowledged.
    revoked_at: Option<Moment>,
    /// How far the directory had come when it was first known to be revoked.
    revoked_by: Option<Position>,
    /// The place of the request that issued it.
    request: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Good,
    BeingRevoked,
    Revoked,
}

/// Tokens are given by their place in the list.
#[derive(Clone, Copy)]
enum Asked {
    Issue,
    Revoke(usize),
    /// With how the token stood when the request was sent.
    Use(usize, Standing),
    /// A status with a revoked token, from a node that had yet to hear of that.
    UnheardStatus(usize),
    /// A player's, of a world that is closed if it exists.
    Trespass,
}

impl Administrator {
    pub(crate) fn has_every_answer(&self) -> bool {
        self.open.is_empty()
    }

    pub(crate) fn on_loss_in_directory(&mut self) {
        self.asked_before_loss = self.asked.len();
    }

    pub(crate) fn revoked_at(&self, place: usize) -> Option<Moment> {
        self.tokens[place].revoked_at
    }

    pub(super) fn may_have_ended(&self, place: usize) -> bool {
        let token = &self.tokens[place];
        token.standing != Standing::Good || token.request < self.asked_before_loss
    }

    pub(crate) fn issued(&self) -> usize {
        self.tokens.len()
    }

    pub(crate) fn has_sent(&self, request: RequestId) -> bool {
        (FIRST_REQUEST..FIRST_REQUEST + self.asked.len() as u64).contains(&request.0)
    }
}

impl Simulation {
    pub(crate) fn administer(&mut self) {
        if self.is_calm() {
            return;
        }
        if self.await_revocation() {
            return self.agenda.after(LOOK_INTERVAL, Event::Administer);
        }
        let (node, tokens) = (
            self.settings.any_node(&mut self.dice),
            &self.administrator.tokens,
        );
        match (tokens.len().checked_sub(1), self.dice.within(0..4)) {
            (Some(latest), 0) if tokens[latest].standing != Standing::Revoked => {
                self.revoke_token(node, latest);
                self.administrator.looks_left = LOOKS;
                return self.agenda.after(LOOK_INTERVAL, Event::Administer);
            }
            (Some(latest), 1..) => self.use_token(node, latest),
            _ => self.issue_token(node),
        }
        let pause = self.dice.millis(20..=400);
        self.agenda.after(pause, Event::Administer);
    }

    pub(crate) fn issue_token(&mut self, node: NodeId) {
        let issue = TokenRequest::Issue(Grant {
            name: format!("token-{}", self.administrator.asked.len()),
            worlds: vec![self.checker.histories[1].name.clone(), format!("{TENANT}*")],
            may_write: true,
            reducers: Vec::new(),
            ceiling_us: reprise_sandbox::DEFAULT_CEILING_US,
            quota_bytes: None,
            max_worlds: MAX_WORLDS,
        });
        self.ask_with(
            ADMIN_TOKEN.into(),
            node,
            RequestKind::Tokens(issue),
            Asked::Issue,
        );
    }

    pub(crate) fn revoke_token(&mut self, node: NodeId, place: usize) {
        let token = &mut self.administrator.tokens[place];
        token.standing = Standing::BeingRevoked;
        let revoke = RequestKind::Tokens(TokenRequest::Revoke(token.name.clone()));
        self.ask_with(ADMIN_TOKEN.into(), node, revoke, Asked::Revoke(place));
    }

    /// The acknowledgement waits for leases to run out, but a new request must be refused from the commit
    /// on. Returns whether it is still looking out for that.
    fn await_revocation(&mut self) -> bool {
        let Some(place) = self.administrator.tokens.len().checked_sub(1) else {
            return false;
        };
        let token = &self.administrator.tokens[place];
        if token.standing != Standing::BeingRevoked {
            return false;
        }
        if directory::grantee(self.directory(), &token.name).is_none() {
            self.on_revoked(place);
            return false;
        }
        self.administrator.looks_left = self.administrator.looks_left.saturating_sub(1);
        self.administrator.looks_left > 0
    }

    fn on_revoked(&mut self, place: usize) {
        let token = &mut self.administrator.tokens[place];
        token.standing = Standing::Revoked;
        (token.revoked_by).get_or_insert(self.checker.directory().position());
        for node in self.settings.node_ids() {
            self.use_token(node, place);
        }
    }

    pub(crate) fn use_token(&mut self, node: NodeId, place: usize) {
        let Token { text, standing, .. } = &self.administrator.tokens[place];
        let (text, asked) = (text.clone(), Asked::Use(place, *standing));
        let (read, read_as) = match self.administrator.asked.len() % 3 {
            0 if *standing == Standing::Revoked && !self.has_heard_of_revocation(node, place) => {
                (RequestKind::Status, Asked::UnheardStatus(place))
            }
            0 => (RequestKind::Status, asked),
            _ => (RequestKind::Schema, asked),
        };
        self.ask_with(text.clone(), node, read, read_as);
        let create = RequestKind::Fleet(FleetRequest::CreateWorld);
        self.ask_with(text, node, create, asked);
    }

    fn has_heard_of_revocation(&self, node: NodeId, place: usize) -> bool {
        let token = &self.administrator.tokens[place];
        let process = self.machines[node.0 as usize - 1].process.iter();
        process.flat_map(|it| it.gateways()).all(|gateway| {
            let listing = gateway.directory();
            Some(listing.position()) >= token.revoked_by
                && directory::grantee(listing.tables(), &token.name).is_none()
        })
    }

    /// Has a guest ask for the status of a world that no player may ever be shown.
    pub(crate) fn trespass(&mut self, node: NodeId, world: &str) {
        let token = self.settings.config(node).auth.token_of(Identity::guest(1));
        let token = token.expect("no simulated voter is confined");
        self.ask_about(
            world.into(),
            token,
            node,
            RequestKind::Status,
            Asked::Trespass,
        );
    }

    fn ask_with(&mut self, token: String, node: NodeId, kind: RequestKind, asked: Asked) {
        let world = match kind {
            RequestKind::Fleet(_) => format!("{TENANT}{}", self.administrator.asked.len() + 1),
            _ => self.checker.histories[1].name.clone(),
        };
        self.ask_about(world, token, node, kind, asked);
    }

    fn ask_about(
        &mut self,
        world: String,
        token: String,
        node: NodeId,
        kind: RequestKind,
        asked: Asked,
    ) {
        let id = RequestId(FIRST_REQUEST + self.administrator.asked.len() as u64);
        self.administrator.asked.push(asked);
        if !self.is_unreliable(node, 0) {
            self.administrator.open.insert(id, node);
        }
        let request = Box::new(Request {
            nonce: None,
            address: None,
            world,
            token: Some(token),
            kind,
        });
        let gateway = GatewayId(self.dice.within(0..self.settings.gateways));
        let event = GatewayEvent::Request { id, request };
        self.deliver(node, Mail::Gateway(gateway, event));
    }

    /// A wrong directory may let a request in, and have been rebuilt by the time of the answer.
    pub(crate) fn cut_off_administrator(&mut self, node: NodeId) {
        if self.is_unreliable(node, 0) {
            self.administrator.open.retain(|_, it| *it != node);
        }
    }

    /// Ids only rise, so a game with a lower one was there when the last tenant's world was created.
    fn tokens_keep_to_their_grant(&self) -> Checked {
        let (worlds, game) = (
            || directory::worlds(self.directory()),
            &self.checker.histories[1].name,
        );
        let tenants = || worlds().filter(|it| it.name.starts_with(TENANT));
        let newest = tenants().map(|it| it.id).max();
        let earlier = worlds().filter(|it| it.name == *game && Some(it.id) < newest);
        let covered = tenants().count() + earlier.count();
        require!(
            Promise::Grants,
            covered <= MAX_WORLDS as usize,
            "the tokens have created worlds until they cover {covered}"
        );
        Ok(())
    }

    pub(crate) fn administered(&mut self, id: RequestId, answer: Result<Json, Error>) -> Checked {
        self.tokens_keep_to_their_grant()?;
        let Some(node) = self.administrator.open.remove(&id) else {
            return Ok(());
        };

        let Administrator {
            tokens,
            asked,
            asked_before_loss,
            unheard_statuses,
            turned_away_by,
            ..
        } = &mut self.administrator;
        let text = |json: &Json| json.as_str().unwrap_or_default().to_owned();
        let request = (id.0 - FIRST_REQUEST) as usize;
        match (asked[request], answer) {
            (Asked::Issue, Ok(answer)) => {
                tokens.push(Token {
                    name: text(&answer["name"]),
                    text: text(&answer["token"]),
                    standing: Standing::Good,
                    revoked_at: None,
                    revoked_by: None,
                    request,
                });
                let place = tokens.len() - 1;
                self.admit_holder(place, text(&answer["token"]));
            }
            (Asked::Revoke(place), Ok(_)) => {
                tokens[place].revoked_at.get_or_insert(self.agenda.now());
                self.on_revoked(place);
            }
            (Asked::UnheardStatus(place), answer) => {
                *unheard_statuses += 1;
                require!(
                    Promise::Revocation,
                    answer.is_err(),
                    "{} still gets a status: {answer:?}",
                    tokens[place].name
                );
            }
            (Asked::Trespass, answer) => {
                require!(
                    Promise::Grants,
                    answer.is_err(),
                    "node {node} shows a closed world to a player"
                );
                let is_forbidden = answer.is_err_and(|it| it.code == ErrorCode::Forbidden);
                turned_away_by.extend(is_forbidden.then_some(node));
            }
            (Asked::Use(place, standing), Ok(_)) => require!(
                Promise::Revocation,
                standing != Standing::Revoked,
                "{} still works",
                tokens[place].name
            ),
            (Asked::Use(place, _), Err(error)) => require!(
                Promise::Revocation,
                error.code != ErrorCode::Unauthenticated
                    || tokens[place].standing != Standing::Good
                    || tokens[place].request < *asked_before_loss,
                "{} is refused: {error}",
                tokens[place].name
            ),
            (_, Err(_)) => {}
        }
        Ok(())
    }
}
