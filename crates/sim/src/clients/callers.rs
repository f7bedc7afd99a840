//! Callers over HTTP, who do one thing at a time and try any node for it.
//!
//! Each world has its owner, who publishes it, and a guest.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_directory as directory;
use reprise_node::{Request, Until};
use reprise_query::Catalog;
use reprise_sandbox::{METERING_VERSION, Runtime};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{
    Bytes, Error, ErrorCode, Identity, NodeId, Position, RequestId, Revision, WorldNonce, probe,
};
use serde_json::Value as Json;

use super::goals::Goal;
use super::refusals::Schemas;
use super::sequels::Repeat;
use super::{choose_call, pack};
use crate::checks::{Checked, History, KeyedCalls, Promise, Realm, UnkeyedCalls, require};
use crate::dice::Dice;
use crate::model::Blame;
use crate::settings::ADMIN_TOKEN;
use crate::simulation::{Event, Simulation};
use crate::workloads::Move;

/// The longest that a caller waits for an answer in the calm before trying another node.
const CALM_TIMEOUT: Duration = Duration::from_secs(1);

/// A late retry is of one of a caller's first so many calls that had a date.
const LATE_CALLS: usize = 4;

pub(crate) type Response = Result<Json, Error>;

pub(crate) struct Caller {
    pub(crate) realm: Realm,
    /// A guest has none until it has signed up.
    pub(super) credentials: Option<(Identity, String)>,
    /// What the owner has yet to publish, and to call before anything else.
    modules: VecDeque<Bytes>,
    opening: VecDeque<Move>,
    has_published: bool,
    /// Whether the last module is to be published without waiting for the one before.
    is_hasty: bool,
    task: Option<Task>,
    /// Where a node without a copy has sent it.
    pub(super) sent_to: Option<NodeId>,
    keyed: KeyedCalls,
    unkeyed: UnkeyedCalls,
    /// Those that committed, with their answers.
    pub(super) answered_calls: Vec<(Goal, Json)>,
    pub(super) repeat: Option<Repeat>,
    has_got_through: bool,
}

struct Task {
    goal: Goal,
    began_in_calm: bool,
    /// The attempt whose answer is awaited.
    attempt: Option<RequestId>,
    /// The highest position that any client had seen when it began.
    seen_before: Position,
    /// Whether an earlier attempt may have run, or may yet.
    is_in_doubt: bool,
    /// For a publish that has been refused for the cluster's revision, the one that its module needs.
    refused_revision: Option<Revision>,
    /// For a publish that has been refused for lack of one, the nonce of its world.
    nonce: Option<WorldNonce>,
}

impl Task {
    /// Whether a refusal for good is true of some state that the task could have met. A publish's is judged as it is taken.
    fn is_barred(&self, caller: Identity, error: &Error, history: &History) -> bool {
        use ErrorCode::{
            BadArguments, BadQuery, Forbidden, KeyExpired, ReducerFailed, UnknownWorld,
        };
        let (code, since) = (error.code, self.seen_before);
        let schemas = Schemas::since(since, history);
        let model_agrees = history.refusals.get(code.name()) > Some(&since);
        let is_outdated = |sql| matches!(code, BadQuery | BadArguments) && schemas.differ_for(sql);
        match (&self.goal, code) {
            (_, UnknownWorld) => !history.is_published_at(since),
            (Goal::Publish(..), _) | (Goal::Call { .. }, ReducerFailed) => true,
            (Goal::Call { .. }, KeyExpired) => self.goal.has_dated_key() && model_agrees,
            (Goal::Call { invocation, .. }, _) => {
                schemas.bar(invocation, caller, code)
                    || code == Forbidden && history.admissions.may_refuse(caller, since)
            }
            (Goal::Query(asked), Forbidden) => {
                history.admissions.may_refuse(caller, asked.earliest())
            }
            (Goal::Query(asked), BadQuery) => {
                Schemas::since(asked.earliest(), history).differ_for(&asked.question.sql)
            }
            (Goal::Query(asked), _) => !caller.is_owner() && asked.is_too_costly(error, history),
            (Goal::Write(sql, _), _) => model_agrees || is_outdated(sql),
            (Goal::Import { parts, .. }, _) => {
                model_agrees || parts.iter().any(|it| is_outdated(&it.0))
            }
            _ => model_agrees,
        }
    }
}

pub(crate) enum CallerEvent {
    /// It is time for the next attempt.
    Act,
    Arrives(RequestId, NodeId, Box<Request>),
    Answered(RequestId, Response),
}

impl Caller {
    pub(crate) fn new(realm: Realm, history: &History, is_owner: bool) -> Self {
        let game = is_owner.then_some(&history.model().game);
        Self {
            realm,
            credentials: is_owner.then(|| (Identity::OWNER, ADMIN_TOKEN.into())),
            modules: game.map(|it| it.modules()).unwrap_or_default().into(),
            opening: game.map(|it| it.opening()).unwrap_or_default().into(),
            has_published: false,
            is_hasty: false,
            task: None,
            sent_to: None,
            keyed: KeyedCalls::default(),
            unkeyed: UnkeyedCalls::default(),
            answered_calls: Vec::new(),
            repeat: None,
            has_got_through: false,
        }
    }

    /// While it is idle, it begins nothing and is owed nothing new.
    pub(crate) fn set_idle(&mut self, is_idle: bool) {
        self.has_got_through = is_idle;
    }

    /// The first module that it publishes is to be its last.
    pub(crate) fn forgo_upgrades(&mut self) {
        self.modules.truncate(usize::from(!self.has_published));
    }

    pub(crate) fn is_publishing(&self) -> bool {
        (self.task.as_ref()).is_some_and(|it| matches!(it.goal, Goal::Publish(..)))
    }

    /// The revision that the module which it is publishing needs, if a node has refused it for that.
    pub(crate) fn refused_revision(&self) -> Option<Revision> {
        self.task.as_ref()?.refused_revision
    }

    /// What the caller is still waiting for, now that the storm is over.
    pub(crate) fn is_owed(&self) -> Option<&'static str> {
        match self.task {
            Some(_) => Some("an answer"),
            None => (!self.has_got_through).then_some("a call that gets through"),
        }
    }

    pub(crate) fn calls_ran_once(&self, history: &History) -> Checked {
        self.credentials.iter().try_for_each(|&(it, _)| {
            self.keyed.nothing_else_ran(it, history)?;
            self.unkeyed.nothing_else_ran(it, history)
        })
    }

    fn choose(&mut self, is_calm: bool, history: &History, dice: &mut Dice) -> Option<Goal> {
        let Some((identity, _)) = self.credentials else {
            return Some(Goal::SignUp);
        };
        let may_upgrade = self.opening.is_empty() && !is_calm && (self.is_hasty || dice.one_in(10));
        if (!self.has_published || may_upgrade)
            && let Some(module) = self.modules.pop_front()
        {
            self.is_hasty = self.has_published && self.modules.len() == 1 && dice.one_in(4);
            let until = if self.is_hasty {
                Until::Begun
            } else {
                Until::Live
            };
            return Some(Goal::Publish(module, dice.number(), until));
        }
        if !history.model().is_published() || self.has_got_through {
            return None;
        }
        Some(match self.opening.pop_front() {
            Some(opening) => Goal::call(pack(&opening, history), history, dice),
            None if is_calm => Goal::call(choose_call(identity, history, dice), history, dice),
            None => Goal::choose(identity, history, dice),
        })
    }

    /// Takes the answer to an attempt, and says whether the task is over.
    fn answered(
        &mut self,
        task: &mut Task,
        response: Response,
        history: &mut History,
    ) -> Checked<bool> {
        let identity = self.credentials.as_ref().map_or(Identity::WORLD, |it| it.0);
        let answer = match response {
            Ok(answer) => Some(answer),
            Err(error) if error.code == ErrorCode::ReducerFailed => None,
            Err(error)
                if error.code == ErrorCode::Forbidden && matches!(task.goal, Goal::Query(_)) =>
            {
                probe::reached("sim: the game turns a reader away");
                return Ok(true);
            }
            Err(error) => return self.refused(task, &error, history),
        };

        if let Goal::Import { parts, sent, .. } = &mut task.goal
            && *sent < parts.len()
        {
            *sent += 1;
            return Ok(false);
        }
        match (&task.goal, &answer) {
            (
                Goal::Call {
                    invocation,
                    arguments,
                    key,
                    seen_before,
                },
                _,
            ) => {
                let (call, answer) = ((invocation, arguments), answer.as_ref());
                match key {
                    Some(_) => (self.keyed).ran(identity, call, answer, *seen_before, history),
                    None => (self.unkeyed).ran(identity, call, answer, *seen_before, history),
                }?;
                let repeatable = answer.filter(|_| key.is_some());
                (self.answered_calls).extend(repeatable.map(|it| (task.goal.clone(), it.clone())));
                self.has_got_through |= task.began_in_calm;
            }
            (Goal::SignUp, Some(answer)) => {
                let identity = answer["identity"].as_str().and_then(Identity::parse);
                let guest = identity.zip(answer["token"].as_str().map(str::to_owned));
                let account = crate::accounts::credentials(2 * self.realm + 1);
                let takes_accounts = history.model().game.takes_accounts();
                self.credentials = account.filter(|_| takes_accounts).or(guest);
                if let Some((identity, _)) = self.credentials {
                    history.admissions.follow(identity);
                }
            }
            (Goal::Publish(..), _) => self.has_published = true,
            // Whatever is read from now on must include it.
            (Goal::Write(..) | Goal::Import { .. }, _) => {}
            (Goal::Query(asked), Some(answer)) => {
                require!(
                    Promise::SerialOrder,
                    history.admissions.may_admit(identity, asked.earliest()),
                    "{identity} reads {} over HTTP, though its `connect` turns them away",
                    history.name
                );
                asked.answered_in_json(answer, history)?
            }
            _ => return Ok(true),
        }
        history.seen = history
            .seen
            .max(answer.as_ref().and_then(position).unwrap_or_default());
        Ok(true)
    }

    /// A refusal describes one attempt, so it ends a call only if no other is in doubt.
    fn refused(&mut self, task: &mut Task, error: &Error, history: &History) -> Checked<bool> {
        // A copy may not have heard of the world yet, or of its latest module.
        let may_lag = match error.code {
            ErrorCode::UnknownWorld => true,
            ErrorCode::UnknownReducer => history.model().upgrades > 0,
            code => code.is_transient(),
        };
        task.is_in_doubt |= error.code == ErrorCode::Unknown;
        match &mut task.goal {
            // After a mishap it is tried afresh. A world that is out of room stays as it is.
            Goal::Publish(module, key, _)
                if matches!(error.code, ErrorCode::BadModule | ErrorCode::Superseded)
                    && let Some(blame) = history.model().modules.failure_of(module) =>
            {
                *key = key.wrapping_add(1);
                self.modules.retain(|_| blame != Blame::Quota);
                Ok(blame != Blame::Mishap)
            }
            Goal::Publish(..) | Goal::SignUp => {
                require!(
                    Promise::NoBreakdown,
                    may_lag,
                    "setting up {} fails: {error}",
                    history.name
                );
                Ok(false)
            }
            Goal::Call { key: None, .. } => {
                self.unkeyed.refused(error.code);
                Ok(true)
            }
            Goal::Call { .. } if may_lag => {
                Ok(!task.is_in_doubt && self.opening.is_empty() && error.code.is_transient())
            }
            Goal::Call { key: Some(key), .. } => {
                if let Some((caller, _)) = self.credentials.as_ref().filter(|_| task.is_in_doubt) {
                    (self.keyed).refused_in_doubt(*caller, key, error.code, history);
                }
                self.has_got_through |= task.began_in_calm;
                Ok(true)
            }
            Goal::Write(_, Some(_)) | Goal::Import { .. } => Ok(error.code != ErrorCode::Unknown),
            goal => Ok(!goal.must_settle()),
        }
    }
}

/// The first revision that can run a module.
pub(crate) fn needed_revision(runtime: &Runtime, module: &[u8]) -> Revision {
    let module = (runtime.load(module, METERING_VERSION)).expect("a workload's modules load");
    let catalog = Catalog::new(module.schema().clone()).expect("their rules are sound");
    module.revision().max(catalog.revision())
}

pub(super) fn position(answer: &Json) -> Option<Position> {
    answer["position"].as_u64().map(Position)
}

impl Simulation {
    pub(crate) fn caller_event(&mut self, id: usize, event: CallerEvent) -> Checked {
        match event {
            CallerEvent::Act => self.attempt(id),
            CallerEvent::Arrives(request, node, body) => self.take_request(id, request, node, body),
            CallerEvent::Answered(request, response) => {
                return self.hear_back(id, request, response);
            }
        }
        Ok(())
    }

    fn attempt(&mut self, id: usize) {
        let (is_calm, has_quotas) = (self.is_calm(), self.settings.has_quotas);
        // It hears nothing from a forfeit world, and would repeat its call all through the calm.
        let world = self.checker.world(self.callers[id].realm);
        if is_calm && world.is_ok_and(|it| self.checker.ledger.is_forfeit(it)) {
            return;
        }
        let (caller, dice) = (&mut self.callers[id], &mut self.dice);
        let history = &self.checker.histories[caller.realm];
        if caller.task.is_none() {
            let may_omit_key = self.settings.has_unkeyed_calls && caller.opening.is_empty();
            let mut goal = caller.choose(is_calm, history, dice);
            if let Some(Goal::Call { key, .. }) = &mut goal {
                key.take_if(|_| may_omit_key && !is_calm && !dice.one_in(3));
            }
            if caller.opening.is_empty() && !is_calm {
                goal.iter_mut().for_each(Goal::skew_key);
            }
            let goal = goal.filter(|it| has_quotas || !matches!(it, Goal::SetQuota(_)));
            caller.task = goal.map(|goal| Task {
                goal,
                began_in_calm: is_calm,
                attempt: None,
                seen_before: history.seen,
                is_in_doubt: false,
                refused_revision: None,
                nonce: None,
            });
        }
        let Some(task) = &mut caller.task else {
            return self.act_later(id);
        };

        let request = *task.attempt.insert(self.requests.next_id());
        let body = Box::new(Request {
            nonce: task.nonce,
            address: super::address_of(id),
            world: history.name.clone(),
            token: caller.credentials.as_ref().map(|(_, token)| token.clone()),
            kind: task.goal.request(history),
        });
        let (node, is_publish) = (
            (caller.sent_to.take()).unwrap_or_else(|| self.settings.any_node(dice)),
            matches!(task.goal, Goal::Publish(..)),
        );
        let timeout = match is_calm || is_publish {
            true => CALM_TIMEOUT,
            false => dice.millis(30..=3000),
        };

        let arrival = self.client_arrival();
        (self.agenda).at(
            arrival,
            Event::Caller(id, CallerEvent::Arrives(request, node, body)),
        );
        let timed_out = Err(ErrorCode::Unknown.because("the caller stopped waiting"));
        (self.agenda).after(
            timeout,
            Event::Caller(id, CallerEvent::Answered(request, timed_out)),
        );
    }

    fn hear_back(&mut self, id: usize, request: RequestId, response: Response) -> Checked {
        let is_unlisted = self.is_unlisted(self.callers[id].realm);
        let caller = &mut self.callers[id];
        let Some(mut task) = caller.task.take_if(|task| task.attempt == Some(request)) else {
            return Ok(());
        };
        task.attempt = None;
        if let (Goal::Publish(module, ..), Err(error)) = (&task.goal, &response)
            && error.message.starts_with("the module needs revision")
        {
            (task.refused_revision).get_or_insert_with(|| needed_revision(&self.runtime, module));
        }
        // After an accepted loss any name may have been used before, so the publisher must say which world it means.
        let (tables, history) = (
            self.checker.directory().tables(),
            &self.checker.histories[caller.realm],
        );
        let lacks_nonce = matches!(task.goal, Goal::Publish(..))
            && task.nonce.is_none()
            && directory::last_position(tables, &history.name).is_some()
            && (response.as_ref()).is_err_and(|it| it.code == ErrorCode::NonceRequired);
        if lacks_nonce {
            task.nonce = directory::find(tables, &history.name).map(|it| WorldNonce(it.nonce));
        }
        if let Err(error) = &response {
            let identity = (caller.credentials.as_ref()).map_or(Identity::WORLD, |it| it.0);
            require!(
                Promise::NoBreakdown,
                error.code.is_transient()
                    || error.code == ErrorCode::UnknownWorld && is_unlisted
                    || error.code == ErrorCode::NonceRequired
                        && task.nonce.is_none()
                        && directory::last_position(tables, &history.name).is_some()
                    || task.is_barred(identity, error, history),
                "caller {id} is refused without a reason: {error}; it asked for {:.300}",
                format!("{:?}", task.goal.request(history))
            );
        }
        let history = &mut self.checker.histories[caller.realm];
        if !lacks_nonce && caller.answered(&mut task, response, history)? {
            self.retry_late(id, request);
            self.act_later(id);
        } else {
            caller.task = Some(task);
            let pause = self.dice.millis(5..=200);
            self.agenda
                .after(pause, Event::Caller(id, CallerEvent::Act));
        }
        Ok(())
    }

    /// After some tasks, sends an old call again whose key has a date, as a queue does that has lost its record of the
    /// answer. The caller ignores what comes back, and the model judges what the world does.
    fn retry_late(&mut self, id: usize, last: RequestId) {
        let caller = &self.callers[id];
        let has_short_receipts = self.settings.tuning.receipt_lifetime < RECEIPT_LIFETIME;
        if !has_short_receipts || !last.0.is_multiple_of(3) || self.is_broken_off(caller.realm) {
            return;
        }
        let history = &self.checker.histories[caller.realm];
        let dated = Vec::from_iter(
            caller
                .answered_calls
                .iter()
                .filter(|it| it.0.has_dated_key()),
        );
        let Some((goal, _)) = self.dice.pick_any(&dated[..dated.len().min(LATE_CALLS)]) else {
            return;
        };
        let request = Box::new(Request {
            nonce: None,
            address: super::address_of(id),
            world: history.name.clone(),
            token: caller.credentials.as_ref().map(|(_, token)| token.clone()),
            kind: goal.request(history),
        });
        let node = self.settings.any_node(&mut self.dice);
        let arrives = CallerEvent::Arrives(self.requests.next_id(), node, request);
        self.agenda.at(self.now(), Event::Caller(id, arrives));
    }

    fn act_later(&mut self, id: usize) {
        let caller = &self.callers[id];
        let next = match caller.opening.is_empty() || caller.has_got_through {
            true => self.next_action(800),
            false => self.now(),
        };
        self.agenda.at(next, Event::Caller(id, CallerEvent::Act));
    }
}
