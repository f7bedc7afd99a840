//! An operator who waits for each answer, and does to worlds what `reprise restore` does: plans from the archive,
//! fences the worlds that make way, writes the record, and fills the names.

use std::sync::Arc;
use std::time::Duration;

use reprise_directory::{self as directory, Ledger, Record};
use reprise_node::{FleetRequest, RequestKind, RestoreRequest};
use reprise_past::Point;
use reprise_past::restore::{LifeId, Plan, Recordings, Refusal, Replaced, Request, Scope, Serial};
use reprise_types::input::Succession;
use reprise_types::outside::Order;
use reprise_types::probe::reached;
use reprise_types::{Error, ErrorCode, FoundingId, LogIndex, Position, Timestamp, WorldNonce};
use reprise_world::World;
use serde_json::{Value as Json, json};

use super::super::script::ms;
use super::count::Census;
use crate::caravans::{call, is_busy, order, publication};
use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

/// Every world takes messages from these.
pub(super) const TOWNS: [&str; 5] = ["town-a", "town-b", "town-c", "town-d", "town-e"];
/// A template with no crates, and its matches. Those trade too, and may expire at any moment.
pub(super) const FAIR: &str = "town-fair";
pub(super) const STALLS: [&str; 2] = ["town-fair--a", "town-fair--b"];
const CRATES: u64 = 6;
/// How long anything may take, with the faults that strike meanwhile.
const PATIENCE: Duration = Duration::from_secs(120);
/// A node that has not answered by then is taken to be frozen.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// How often a plan is made again while a heartbeat may yet come.
const PLANS: u32 = 8;
const STEP_BYTES: usize = 1 << 10;

pub(super) struct Operator<'a> {
    pub(super) sim: &'a mut Simulation,
    pub(super) census: Census,
    /// The founding of the present cluster.
    pub(super) cluster: FoundingId,
    /// How much play a restore may undo, if not the usual.
    pub(super) max_rollback: Option<Duration>,
    /// Whether its restores go ahead although some message is lost or doubled.
    pub(super) accepts_loss: bool,
}

impl Operator<'_> {
    pub(super) fn ledger(&self) -> Ledger {
        Ledger::of(self.sim.directory(), self.cluster)
    }

    /// The committed state of the world that has this name.
    pub(super) fn world(&self, name: &str) -> Option<&World> {
        let row = directory::find(self.sim.directory(), name)?;
        Some(self.sim.checker.history(row.id).ok()?.world())
    }

    pub(super) fn is_open(&self, name: &str) -> bool {
        self.world(name).is_some_and(World::is_published)
    }

    pub(super) fn live_names(&self) -> Vec<String> {
        Vec::from_iter(directory::worlds(self.sim.directory()).map(|it| it.name))
    }

    /// What some node's calendar reads.
    pub(super) fn time(&self) -> Timestamp {
        self.sim.machines[0].clock.calendar(self.sim.now())
    }

    pub(super) fn say(&mut self, text: String) {
        self.sim.trace.note(self.sim.now(), &[], text);
    }

    /// Repeats a request until it is carried out or refused for good. It is for the world that has the name now, if any.
    pub(super) fn ask(&mut self, name: &str, kind: &RequestKind) -> Checked<Result<Json, Error>> {
        let nonce = directory::find(self.sim.directory(), name).map(|it| WorldNonce(it.nonce));
        let deadline = self.sim.now() + PATIENCE;
        loop {
            let node = self.sim.node_for_trader(name);
            let (life, timeout) = (self.sim.life(node), self.sim.now() + ANSWER_TIMEOUT);
            self.sim.ask_and_await(node, name, nonce, kind.clone());
            while life.is_some()
                && self.sim.life(node) == life
                && self.sim.now() < timeout
                && self.sim.requests.awaited().is_none()
            {
                self.sim.run_for(ms(1))?;
            }
            let answer = self.sim.requests.awaited().cloned();
            let may_pass = |it: &Error| it.code.is_transient() || it.code == ErrorCode::Unknown;
            match answer {
                Some(answer) if !answer.as_ref().is_err_and(may_pass) => return Ok(answer),
                _ => require!(
                    Promise::Progress,
                    self.sim.now() < deadline,
                    "`{name}` keeps answering {answer:?} to {:.200}",
                    format!("{kind:?}")
                ),
            }
            self.sim.run_for(ms(50))?;
        }
    }

    /// The same, for one that must not be refused. It gives null if it is for a match that has expired.
    pub(super) fn order(&mut self, name: &str, kind: &RequestKind) -> Checked<Json> {
        self.ask(name, kind)?.or_else(|error| {
            if STALLS.contains(&name) && error.code == ErrorCode::UnknownWorld {
                return Ok(Json::Null);
            }
            let kind = format!("{kind:?}");
            Err(Promise::Backup.broken(format!("`{name}` refuses {kind:.200}: {error}")))
        })
    }

    pub(super) fn until(&mut self, goal: &str, is_done: impl Fn(&Self) -> bool) -> Checked {
        let deadline = self.sim.now() + PATIENCE;
        while !is_done(self) {
            require!(
                Promise::Progress,
                self.sim.now() < deadline,
                "{PATIENCE:?} is not enough for {goal}"
            );
            self.sim.run_for(ms(1))?;
        }
        Ok(())
    }

    pub(super) fn create(&mut self, name: &str) -> Checked {
        self.say(format!("the operator creates `{name}`"));
        self.order(name, &RequestKind::Fleet(FleetRequest::CreateWorld))?;
        self.take_census();
        Ok(())
    }

    /// Has a world that is live take crates.
    pub(super) fn open(&mut self, name: &str) -> Checked {
        if STALLS.contains(&name) {
            return Ok(());
        }
        if self.world(name).is_some_and(|it| !it.is_published()) {
            self.order(name, &publication())?;
        }
        let accept = order(Order::Accept("town-*".into(), true));
        self.order(name, &accept).map(drop)
    }

    /// Creates worlds with all the crates that there will be, and waits until no restore could undo that.
    pub(super) fn found_towns(&mut self, names: &[&str]) -> Checked {
        for (first, name) in (0..).step_by(CRATES as usize).zip(names) {
            self.create(name)?;
            self.open(name)?;
            self.order(
                name,
                &call("stock", &json!({"first": first, "count": CRATES})),
            )?;
            let nonce = self.life_of(name).nonce;
            (self.census.stocks).insert(nonce, Vec::from_iter(first..first + CRATES));
        }
        names.iter().try_for_each(|it| self.until_archived(it))?;
        self.await_directory()?;
        self.sim.run_for(ms(2000))
    }

    pub(super) fn life_of(&self, name: &str) -> LifeId {
        let row = directory::find(self.sim.directory(), name).expect("the world is live");
        let (name, nonce) = (row.name, row.nonce);
        LifeId { name, nonce }
    }

    pub(super) fn until_archived(&mut self, name: &str) -> Checked {
        let position = self.world(name).map(World::position);
        let life = self.life_of(name);
        let deadline = self.sim.now() + PATIENCE;
        while position.is_some_and(|it| self.replay(&life, it).is_err()) {
            require!(
                Promise::Backup,
                self.sim.now() < deadline,
                "`{name}` is never archived"
            );
            self.sim.run_for(ms(300))?;
        }
        Ok(())
    }

    pub(super) fn await_directory(&mut self) -> Checked {
        let request = RequestKind::Restores(RestoreRequest::AwaitArchive);
        self.order("", &request).map(drop)
    }

    pub(super) fn hold(&mut self, name: &str, is_held: bool) -> Checked {
        self.order(name, &order(Order::Hold(is_held))).map(drop)
    }

    /// It is forced only where losses are accepted. A world that does not get rid of its messages soon has its outbox held.
    pub(super) fn delete(&mut self, name: &str) -> Checked {
        self.say(format!("the operator deletes `{name}`"));
        self.take_census();
        let Some(world) = directory::find(self.sim.directory(), name).map(|it| it.id) else {
            return Ok(());
        };
        let is_forced = self.accepts_loss && self.sim.dice.one_in(2);
        self.census.has_accepted_loss |= is_forced;
        let (deadline, held_from) = (self.sim.now() + PATIENCE, self.sim.dice.within(0..4));
        for attempt in 0.. {
            if directory::world(self.sim.directory(), world).is_none() {
                break;
            }
            require!(
                Promise::Upkeep,
                self.sim.now() < deadline,
                "`{name}` is not deleted"
            );
            if attempt >= held_from {
                let (node, nonce) = (self.sim.node_for_trader(name), self.life_of(name).nonce);
                let hold = order(Order::Hold(true));
                (self.sim).ask_as_trader(node, name, Some(WorldNonce(nonce)), hold);
            }
            self.sim.order_deletion(world, is_forced);
            self.sim.run_for(ms(400))?;
        }
        Ok(())
    }

    fn recordings(&self) -> Recordings {
        let bucket = self.sim.backups.as_ref().map(|it| it.contents());
        Recordings::new(bucket, self.sim.runtime.clone(), Arc::new(Serial))
    }

    pub(super) fn replay(&self, life: &LifeId, position: Position) -> Checked<World> {
        let state = self.recordings().state(life, position).map_err(|error| {
            let name = &life.name;
            Promise::Backup.broken(format!(
                "`{name}` cannot be replayed to {position}: {error:#}"
            ))
        });
        Ok(state?.world)
    }

    /// Plans a restore, and writes its record unless it is refused. The record deletes the `replaced` worlds.
    pub(super) fn record(
        &mut self,
        scope: Scope,
        at: Point,
        replaced: &[String],
    ) -> Checked<Result<Plan, Refusal>> {
        self.say(format!(
            "the operator restores {} at {at:?}, in place of {replaced:?}",
            describe(&scope)
        ));
        self.take_census();
        let unfenced = |name: &String| Replaced {
            nonce: self.life_of(name).nonce,
            fence: None,
        };
        let mut request = Request {
            replaced: replaced.iter().map(unfenced).collect(),
            max_rollback: self.max_rollback,
            accepts_loss: self.accepts_loss,
            ..Request::new(scope, at)
        };
        self.await_directory()?;
        let (restore, mut plan) = (self.sim.dice.number(), self.plan(&mut request)?);
        let is_fenced = plan.is_ok() && !replaced.is_empty();
        if is_fenced {
            for (name, world) in replaced.iter().zip(&mut request.replaced) {
                world.fence = self.fence(name, restore)?;
            }
            plan = match request.replaced.iter().all(|it| it.fence.is_some()) {
                true => self.plan(&mut request)?,
                false => Err(Refusal::Archive("a match has expired meanwhile".into())),
            };
        }
        if let Some(record) = plan.as_ref().ok().and_then(|it| it.record.as_ref())
            && let Err(error) = self.write(record, restore)?
        {
            let has_lapsed = is_fenced && error.message.contains("fence has been lifted");
            require!(Promise::Backup, has_lapsed, "a record is refused: {error}");
            plan = Err(Refusal::Archive(error.message));
        }
        if is_fenced {
            self.order(
                "",
                &RequestKind::Restores(RestoreRequest::LiftFences(restore)),
            )?;
        }
        if plan.as_ref().is_ok_and(|it| !it.accepted.is_empty()) {
            reached("sim: a restore accepts a loss");
            self.census.has_accepted_loss = true;
        }
        self.say(match &plan {
            Ok(it) => format!("it plans {:?}, and undoes {:?}", places(it), it.undone),
            Err(refusal) => format!("it is refused: {refusal}"),
        });
        Ok(plan)
    }

    /// The same, for a restore that must go ahead.
    pub(super) fn restore(
        &mut self,
        scope: Scope,
        at: Point,
        replaced: &[String],
    ) -> Checked<Plan> {
        let refused = |it| Promise::Backup.broken(format!("a restore is refused: {it}"));
        self.record(scope, at, replaced)?.map_err(refused)
    }

    fn plan(&mut self, request: &mut Request) -> Checked<Result<Plan, Refusal>> {
        for _ in 1..PLANS {
            request.ledger = Some(self.ledger());
            match self.recordings().plan(request) {
                Err(refusal) if refusal.may_pass_soon() => self.sim.run_for(ms(700))?,
                plan => return Ok(plan),
            }
        }
        Ok(self.recordings().plan(request))
    }

    /// There is none for a match that has expired.
    fn fence(&mut self, name: &str, restore: u64) -> Checked<Option<(u64, LogIndex)>> {
        let answer = self.ask(name, &RequestKind::Restores(RestoreRequest::Fence(restore)))?;
        let renewal = RestoreRequest::RenewFences(restore);
        self.order("", &RequestKind::Restores(renewal))?;
        require!(
            Promise::Backup,
            answer.is_ok() || STALLS.contains(&name),
            "`{name}` is not fenced: {answer:?}"
        );
        let answer = answer.unwrap_or_default();
        Ok((answer["fence"].as_u64()).zip(answer["index"].as_u64().map(LogIndex)))
    }

    fn write(&mut self, record: &Record, restore: u64) -> Checked<Result<Json, Error>> {
        for removal in &record.removals {
            reached("sim: a record deletes a live world");
            self.sim.allow_replacement(removal.world);
        }
        let parts = record.parts();
        let commit = RestoreRequest::Commit {
            restore,
            parts: parts.len() as u32,
        };
        for (index, part) in (0..).zip(parts) {
            let bytes = part.into();
            let stage = RestoreRequest::Stage {
                restore,
                index,
                bytes,
            };
            self.order("", &RequestKind::Restores(stage))?;
        }
        self.ask("", &RequestKind::Restores(commit))
    }

    /// Creates the world of a pending name, and returns the state that it is to be given, if it had a module.
    pub(super) fn begin_filling(&mut self, name: &str) -> Checked<Option<World>> {
        self.say(format!("the operator fills `{name}`"));
        self.await_directory()?;
        let ledger = self.ledger();
        let (pending, source) = (&ledger.pending[name], ledger.source(&ledger.pending[name]));
        let fill = FleetRequest::Fill {
            source,
            bytes: 0,
            is_forced: false,
        };
        self.order(name, &RequestKind::Fleet(fill))?;
        self.take_census();
        if source.position == Position(0) {
            return Ok(None);
        }
        let from = LifeId::from(&ledger.lives[&source.life]);
        let mut state = self.replay(&from, source.position)?;
        state.bequeath(Some((&from.name, from.nonce)), Succession::Chosen);
        state.prepare_successor(ledger.lines[&pending.line].has_accepted_loss);
        Ok(Some(state))
    }

    pub(super) fn send_state(&mut self, name: &str, state: &World) -> Checked {
        let attempt = self.sim.dice.number();
        let steps = state.restoration(STEP_BYTES).expect("it has a module");
        for (number, step) in steps.enumerate() {
            let key = Some(format!("{attempt}-{number}"));
            self.order(name, &RequestKind::Restore { step, key })?;
        }
        Ok(())
    }

    /// The new world's outbox is held.
    pub(super) fn fill(&mut self, name: &str) -> Checked {
        match self.begin_filling(name)? {
            Some(state) => self.send_state(name, &state),
            None => self.open(name),
        }
    }

    /// Fills every pending name and lets every message go, until none is left. Each must end as delivered or refused.
    pub(super) fn settle(&mut self) -> Checked {
        for name in self.ledger().pending.into_keys() {
            self.fill(&name)?;
        }
        let deadline = self.sim.now() + PATIENCE;
        loop {
            let mut busy = Vec::new();
            for name in self.live_names() {
                let Some(world) = self.world(&name).filter(|it| !it.outside().is_fork()) else {
                    continue;
                };
                let (is_open, is_held) = (world.is_published(), world.outside().is_held);
                let outbox = &world.outside().outbox;
                let heads = outbox
                    .queues()
                    .filter_map(|it| outbox.after(it.0, 0).next());
                let heads = heads.map(|it| (it.request.target.destination(), &it.bound_to));
                let describe = || format!("`{name}` has {:x?}", Vec::from_iter(heads));
                busy.extend(is_busy(world).then(describe));
                if !is_open {
                    self.open(&name)?;
                } else if is_held {
                    self.hold(&name, false)?;
                }
            }
            if busy.is_empty() {
                return self.count_crates();
            }
            require!(
                Promise::Progress,
                self.sim.now() < deadline,
                "some messages never settle: {}",
                busy.join("; ")
            );
            self.sim.run_for(ms(300))?;
        }
    }
}

fn describe(scope: &Scope) -> String {
    match scope {
        Scope::Named(all) | Scope::Copies(all) => {
            let each = all.iter();
            let each =
                each.map(|it| format!("{} {:x} as {}", it.from.name, it.from.nonce, it.name));
            Vec::from_iter(each).join(", ")
        }
        Scope::All { .. } => "every world".to_owned(),
    }
}

fn places(plan: &Plan) -> Vec<String> {
    let each = plan.worlds.iter();
    let each = each.map(|it| format!("{} from {:x} at {}", it.name, it.from.nonce, it.position));
    each.collect()
}
