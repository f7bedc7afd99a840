//! Replacing a game's module while it is being played.
//!
//! A publish only notes the module, so that each copy can compile it off the world's thread. Steps
//! in the log then convert the tables in slices, beside the ones in use, and the step that finds
//! nothing left to do switches module and tables together. Until then the game's state is untouched,
//! so an upgrade that fails has nothing to undo.

mod conversion;
mod jobs;
mod roles;

use std::sync::Arc;

use reprise_sandbox::{HostFault, LoadError, METERING_VERSION, Runtime};
use reprise_store::{Change, Frontier, IndexPredicate, Tables};
use reprise_types::upgrade::{ALL_NAMES, Plan, Stage, Standing, reuse};
use reprise_types::{
    Bytes, Features, NodeId, Position, Revision, Schema, TableId, Trigger, probe, wire,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use self::conversion::Conversion;
pub(super) use self::jobs::Rekeying;
use self::roles::NewRoles;
use super::{Game, Relapses, Retired, Rules, Terms};
use crate::Output;
use crate::clock::Clock;
use crate::limits::{DRAFT_LEEWAY_BYTES, MAX_REFUSAL_BYTES, MAX_SLICE_US};

/// The latest upgrade. No reducer can see it, so it is hashed with the receipts.
#[derive(Default)]
pub(crate) struct Upgrades {
    standing: Option<Arc<Standing>>,
    pending: Option<Box<Pending>>,
}

/// All that a snapshot needs of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FrozenUpgrades {
    standing: Option<Arc<Standing>>,
    pending: Option<(Candidate, Option<Frontier>)>,
}

/// A module that is waiting to become a world's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    wasm: Bytes,
    terms: Terms,
    destroy: Vec<String>,
}

struct Pending {
    candidate: Candidate,
    /// Of the candidate, which is too large to hash again and again.
    hash: u128,
    /// `None` until the first step.
    conversion: Option<Conversion>,
    /// What its nodes have for the conversion's drafts, once a step has said so.
    room: Option<DraftRoom>,
}

/// The memory that an upgrade has been given.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DraftRoom {
    bytes: u64,
    /// Whether its last step needed more. What nodes say they have left is a little old, so that alone does not
    /// end it. Its primary waits and looks again, and it fails if the next step brings too little.
    is_short: bool,
}

impl Candidate {
    pub(super) fn new(wasm: Bytes, terms: Terms, destroy: Vec<String>) -> Self {
        Self {
            wasm,
            terms,
            destroy,
        }
    }

    /// How long a busy copy may need to compile it.
    pub fn time_to_compile(&self) -> std::time::Duration {
        reprise_types::limits::time_to_compile(self.wasm.len())
    }

    /// Compiles it ahead of need. What comes back keeps it compiled; if it is unfit, the world will
    /// find that out for itself.
    pub fn compile(&self, runtime: &Runtime) -> impl Send + use<> {
        runtime.load(&self.wasm, self.terms.metering).ok()
    }

    fn hash(&self) -> u128 {
        xxh3_128(&wire::encode(self))
    }

    /// Begins its conversion, unless that would pass over a declaration, or destroy data or reuse a name without consent.
    fn begin_converting(&self, game: &Game, revision: Revision) -> Result<Conversion, LoadError> {
        let is_reviewed = Features::at(revision).reviews_upgrade_declarations;
        let conversion = Conversion::new(self, game, is_reviewed, revision)?;
        let plan = conversion.migration.plan();
        plan.check_consent(&self.destroy, revision)?;
        game.retired_names().after(plan, &self.destroy, revision)?;
        Ok(conversion)
    }

    /// Makes its conversion anew, from a snapshot. That was let in under the rules of an earlier time, so it
    /// is not judged again.
    fn resume_converting(&self, game: &Game, revision: Revision) -> Result<Conversion, LoadError> {
        Conversion::new(self, game, false, revision)
    }
}

impl Pending {
    fn new(candidate: Candidate) -> Box<Self> {
        Box::new(Self {
            hash: candidate.hash(),
            candidate,
            conversion: None,
            room: None,
        })
    }
}

impl FrozenUpgrades {
    /// What [`Upgrades::candidate_hash`] is, worked out afresh.
    pub(crate) fn candidate_hash(&self) -> Option<u128> {
        self.pending.as_ref().map(|(candidate, _)| candidate.hash())
    }
}

impl Upgrades {
    pub(crate) fn candidate_hash(&self) -> Option<u128> {
        self.pending.as_ref().map(|pending| pending.hash)
    }

    pub(crate) fn wasm_mut(&mut self) -> Option<&mut Bytes> {
        Some(&mut self.pending.as_mut()?.candidate.wasm)
    }

    pub(crate) fn standing(&self) -> Option<&Arc<Standing>> {
        self.standing.as_ref()
    }

    #[inline]
    pub(crate) fn candidate(&self) -> Option<&Candidate> {
        Some(&self.pending.as_ref()?.candidate)
    }

    /// Takes the place of any other upgrade that is under way, and returns where this one began.
    pub(super) fn begin(
        &mut self,
        candidate: Candidate,
        position: Position,
        out: &mut Output,
    ) -> Position {
        if let Some(standing) = self
            .standing()
            .filter(|_| self.candidate() == Some(&candidate))
        {
            probe::reached("world: a publish joined the upgrade that was under way");
            return standing.began;
        }
        if let Some(other) = self.pending.replace(Pending::new(candidate)) {
            probe::reached("world: an upgrade was superseded");
            out.spent.push(other);
        }
        let (began, stage) = (position, Stage::Compiling(Vec::new()));
        self.standing = Some(Arc::new(Standing { began, stage }));
        began
    }

    pub(crate) fn note_compiled(&mut self, upgrade: Position, node: NodeId) {
        if let Some(standing) = self.standing.as_mut().filter(|it| it.began == upgrade)
            && let Stage::Compiling(nodes) = &mut Arc::make_mut(standing).stage
            && !nodes.contains(&node)
        {
            nodes.push(node);
        }
    }

    pub(crate) fn confine(&mut self, upgrade: Position, bytes: u64) {
        if self.standing().is_some_and(|it| it.began == upgrade) {
            let is_short = self.is_short();
            self.set_room(Some(DraftRoom { bytes, is_short }));
        }
    }

    pub(crate) fn room(&self) -> Option<DraftRoom> {
        self.pending.as_ref()?.room
    }

    pub(crate) fn is_short(&self) -> bool {
        self.room().is_some_and(|it| it.is_short)
    }

    pub(crate) fn set_room(&mut self, room: Option<DraftRoom>) {
        (self.pending.iter_mut()).for_each(|pending| pending.room = room);
    }

    pub(crate) fn draft_bytes(&self) -> u64 {
        let conversion = self.pending.as_ref().and_then(|it| it.conversion.as_ref());
        conversion.map_or(0, |it| it.migration.draft_bytes())
    }

    pub(crate) fn partial_index_bytes(&self) -> u64 {
        let conversion = self.pending.as_ref().and_then(|it| it.conversion.as_ref());
        conversion.map_or(0, |it| it.migration.partial_index_bytes())
    }

    pub(crate) fn partial_index_reserve(&self, tables: &Tables) -> u64 {
        let conversion = self.pending.as_ref().and_then(|it| it.conversion.as_ref());
        conversion.map_or(0, |it| it.migration.partial_index_reserve(tables))
    }

    #[inline]
    pub(super) fn note(&mut self, changes: &[Change]) {
        if let Some(conversion) = self.conversion() {
            conversion.unfollowed.extend_from_slice(changes);
        }
    }

    #[inline]
    fn conversion(&mut self) -> Option<&mut Conversion> {
        self.pending.as_mut()?.conversion.as_mut()
    }

    fn reach(&mut self, stage: Stage) {
        let standing = self.standing.as_mut().expect("an upgrade has begun");
        Arc::make_mut(standing).stage = stage;
    }

    pub(super) fn cancel(&mut self, out: &mut Output) {
        if self.pending.is_some() {
            self.give_up("the live module was published again".into(), out);
        }
    }

    fn fail(&mut self, error: LoadError, out: &mut Output) -> Result<(), HostFault> {
        match error {
            LoadError::Invalid(problem) => self.give_up(problem, out),
            LoadError::Host(fault) => return Err(fault),
        }
        Ok(())
    }

    fn give_up(&mut self, mut problem: String, out: &mut Output) {
        probe::reached("world: an upgrade failed");
        problem.truncate(problem.floor_char_boundary(MAX_REFUSAL_BYTES));
        out.spent.extend(self.pending.take().map(|it| it as _));
        self.reach(Stage::Failed(problem));
    }

    pub(crate) fn hash(&self) -> u128 {
        let Some(standing) = &self.standing else {
            return 0;
        };
        let pending = self.pending.as_ref().map(|pending| {
            let migration = pending.conversion.as_ref().map(|it| &it.migration);
            (pending.hash, migration.map(|it| (it.frontier(), it.hash())))
        });
        let room = self.room().map_or(0, |it| xxh3_128(&wire::encode(&it)));
        xxh3_128(&wire::encode(&(standing, pending))).wrapping_add(room)
    }

    pub(crate) fn freeze(&self) -> FrozenUpgrades {
        let pending = self.pending.as_ref().map(|pending| {
            let frontier = pending
                .conversion
                .as_ref()
                .map(|it| it.migration.frontier().clone());
            (pending.candidate.clone(), frontier)
        });
        let standing = self.standing.clone();
        FrozenUpgrades { standing, pending }
    }
}

impl Game {
    /// Takes a step of the upgrade that began at `upgrade`, if it is still under way.
    pub(crate) fn step_upgrade(
        &mut self,
        upgrade: Position,
        budget_us: u32,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        let is_meant = self
            .upgrades
            .standing()
            .is_some_and(|it| it.began == upgrade);
        let Some(mut pending) = self.upgrades.pending.take_if(|_| is_meant) else {
            return Ok(());
        };
        let stepped = self.step(&mut pending, budget_us.min(MAX_SLICE_US), clock, out);
        self.upgrades.pending =
            Some(pending).filter(|_| !matches!(stepped, Ok(Stage::Switched(_))));
        match stepped {
            Ok(stage) => self.upgrades.reach(stage),
            Err(error) => self.upgrades.fail(error, out)?,
        }
        Ok(())
    }

    fn step(
        &mut self,
        pending: &mut Pending,
        budget_us: u32,
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Stage, LoadError> {
        let conversion = match &mut pending.conversion {
            Some(conversion) => conversion,
            none => none.insert(pending.candidate.begin_converting(self, clock.revision)?),
        };
        let room_bytes = pending.room.map(|it| it.bytes);
        if pending.room.is_some_and(|it| it.is_short) {
            self.check_memory_for(&conversion.migration, room_bytes, clock.revision)?;
        }
        let is_done = conversion.advance(budget_us, self.tables())?;
        self.check_quota_for(&conversion.migration, clock.revision)?;
        let fits = self.check_memory_for(&conversion.migration, room_bytes, clock.revision);
        let is_short = fits.is_err();
        match &mut pending.room {
            None => fits?,
            Some(room) => {
                let bytes = room.bytes.max(conversion.migration.draft_bytes());
                *room = DraftRoom { bytes, is_short };
            }
        }
        if !is_done || is_short {
            let (done, total) = conversion.migration.progress(self.tables());
            return Ok(Stage::Converting { done, total });
        }
        if let Some(waiting) = self.wait_for_jobs(&conversion.migration, clock)? {
            return Ok(waiting);
        }
        self.switch(
            pending.conversion.take().expect("it has just finished"),
            &pending.candidate.destroy,
            clock,
            out,
        )?;
        Ok(Stage::Switched(clock.position))
    }

    fn switch(
        &mut self,
        mut conversion: Conversion,
        consents: &[String],
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<(), LoadError> {
        let plan = conversion.migration.plan().clone();
        let (features, now) = (Features::at(clock.revision), clock.time);
        let names = self
            .retired_names()
            .after(&plan, consents, clock.revision)?;
        let rekeying = self.rekeying(&conversion.migration, clock.revision);
        let failed_timers =
            conversion.convert_failed_timers(&self.failed_timers, &rekeying, clock.revision)?;
        let (live, store) = conversion.finish(self.tables())?;
        let is_only_new_terms = features.same_module_skips_upgrade_reducer
            && matches!(&self.rules, Rules::Module(old) if old.wasm == live.wasm);
        let trigger = (!is_only_new_terms).then_some(Trigger::Upgrade);
        let next = Self::new(self.runtime.clone(), store, Rules::Module(live));
        let roles = NewRoles {
            plan: &plan,
            failed_timers: &failed_timers,
            consents,
            now,
            features,
        };
        self.hand_over(next, trigger, |old, new| roles.check(old, new), clock, out)?;
        if features.retires_names {
            self.retired = Retired::new(names.retired);
        }
        let spent = std::mem::replace(&mut self.failed_timers, Arc::new(failed_timers));
        out.spent.push(Box::new(spent));
        self.record_forms(&plan, clock.revision);

        probe::reached("world: a module was replaced");
        self.limits.paused_until.clear();
        self.relapses = Relapses::default();
        out.plan = Some(plan);
        Ok(())
    }

    /// Shows the conversion what an input has changed. If the new schema has no room for that, it is
    /// the upgrade that fails and not the player's action.
    #[cold]
    pub(crate) fn follow_upgrade(
        &mut self,
        clock: &Clock,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        // A function must give the same answer whenever it is asked. So under new rules, all begins again.
        let outdated = (self.upgrades.pending.as_mut())
            .and_then(|it| it.conversion.take_if(|it| !it.suits(clock.revision)));
        out.spent.extend(outdated.map(|it| Box::new(it) as _));

        let quota = self.limits.quota_bytes();
        let room = (self.upgrades.room()).map(|it| it.bytes.saturating_add(DRAFT_LEEWAY_BYTES));
        match (self.upgrades.conversion()).map(|it| it.follow(self.store.tables(), quota, room)) {
            Some(Err(error)) => self.upgrades.fail(error, out),
            _ => Ok(()),
        }
    }

    /// See [`World::add_upgrade_predicates`](crate::World::add_upgrade_predicates).
    #[inline]
    pub(crate) fn add_upgrade_predicates(
        &mut self,
        index_predicates: impl FnOnce(&Arc<Schema>) -> Vec<(TableId, IndexPredicate)>,
    ) {
        let conversion = self.upgrades.conversion();
        if let Some(conversion) = conversion.filter(|it| !it.is_partial && it.unfollowed.is_empty())
        {
            conversion.is_partial = true;
            for (table, predicate) in index_predicates(&conversion.migration.plan().new) {
                (conversion.migration).add_partial_index(table, predicate, self.store.tables());
            }
        }
    }

    /// See [`World::substitute`](crate::World::substitute).
    pub(crate) fn substitute(
        &mut self,
        wasm: &Bytes,
        clock: &Clock,
    ) -> Result<Option<Arc<Plan>>, LoadError> {
        let terms = Terms {
            metering: METERING_VERSION,
            ceiling_us: self.ceiling_us(),
        };
        let (clock, out) = (
            &mut Clock::at(clock.position, clock.time, clock.revision),
            &mut Output::default(),
        );
        if !self.is_published() {
            return self.found(wasm, terms, clock, out).map(|_| None);
        }
        // A replay has no clients to mislead, and nothing that it deletes is lost.
        let mut candidate = Candidate::new(wasm.clone(), terms, vec![reuse(ALL_NAMES)]);
        let mut conversion = Conversion::new(&candidate, self, true, clock.revision)?;
        let plan = conversion.migration.plan();
        (candidate.destroy).extend(plan.descents().filter_map(|(id, _)| plan.expiry(id)));
        while !conversion.advance(u32::MAX, self.tables())? {}
        self.upgrades.cancel(out);
        self.switch(conversion, &candidate.destroy, clock, out)?;
        Ok(out.plan.take())
    }

    /// Converts again all that had been converted.
    pub(crate) fn restore_upgrades(
        &mut self,
        frozen: FrozenUpgrades,
        revision: Revision,
    ) -> Result<(), LoadError> {
        let pending = frozen.pending.filter(|_| frozen.standing.is_some());
        self.upgrades.standing = frozen.standing;
        let Some((candidate, frontier)) = pending else {
            return Ok(());
        };
        let mut pending = Pending::new(candidate);
        if let Some(frontier) = frontier {
            probe::reached("world: restored in the middle of a conversion");
            let conversion = pending.candidate.resume_converting(self, revision)?;
            let (tables, quota) = (self.tables(), self.limits.quota_bytes());
            (pending.conversion.insert(conversion)).catch_up(frontier, tables, quota)?;
        }
        self.upgrades.pending = Some(pending);
        Ok(())
    }
}
