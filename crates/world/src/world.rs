//! A world as the node sees it.

use std::sync::Arc;

use reprise_sandbox::{HostFault, Runtime};
use reprise_store::{IndexPredicate, Tables};
use reprise_types::input::Batch;
use reprise_types::upgrade::{Declarations, Standing};
use reprise_types::{
    BootId, Digest, Identity, NodeId, Position, Schema, TableId, Timestamp, Trigger, whereabouts,
};
use serde::{Deserialize, Serialize};

use crate::Output;
use crate::clock::Clock;
use crate::game::QuotaUsage;
use crate::game::{Admission, Candidate, Game, Trace};
use crate::keys::Keys;
use crate::service::Service;
use crate::sessions::{LOOK_AHEAD, Sessions};

/// One copy of a world. Two that have applied the same batches are alike in every way.
pub struct World {
    pub(crate) clock: Clock,
    pub(crate) game: Game,
    pub(crate) sessions: Sessions,
    pub(crate) keys: Keys,
    pub(crate) service: Service,
    /// Whether a restore that has yet to open has brought receipts.
    pub(crate) is_carrying: bool,
    /// The accounts that such a restore has brought.
    pub(crate) carried_accounts: Arc<crate::inputs::CarriedAccounts>,
    /// The sessions of such a restore that `connect` has yet to see.
    pub(crate) carried_unannounced: Arc<std::collections::BTreeSet<reprise_types::SessionId>>,
    /// The worlds whose place this one has taken, the latest last. No input depends on them.
    pub(crate) ancestors: Vec<reprise_types::input::Ancestor>,
}

/// What copies at the same position must agree on. Neither covers the position or the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hashes {
    /// Rows, counters, timers, the schema, the module and the budget ceiling.
    pub state: Digest,
    /// Sessions, the receipts of calls and keyed requests, the quota, paused and failed timers, the latest
    /// upgrade, the revision, the era, the marks of service, whether the world is paused, and a
    /// trace of all that its transactions have written, sent and returned.
    pub receipts: Digest,
}

impl Hashes {
    /// Whether two copies are in the same state, even if they did something different on the way there.
    pub fn agree_but_for_trace(self, other: Self) -> bool {
        self.state == other.state && Trace::explains(self.receipts.0.wrapping_sub(other.receipts.0))
    }
}

impl World {
    /// A world to which nothing has been published.
    pub fn new(runtime: Arc<Runtime>) -> Self {
        Self::empty(Game::unpublished(runtime))
    }

    /// An empty [directory](reprise_directory).
    pub fn directory(runtime: Arc<Runtime>) -> Self {
        Self::empty(Game::directory(runtime))
    }

    /// Whether it is that.
    pub fn is_directory(&self) -> bool {
        self.game.is_directory()
    }

    fn empty(game: Game) -> Self {
        Self {
            clock: Clock::default(),
            game,
            sessions: Sessions::default(),
            keys: Keys::new(),
            service: Service::default(),
            is_carrying: false,
            carried_accounts: Arc::default(),
            carried_unannounced: Arc::default(),
            ancestors: Vec::new(),
        }
    }

    /// Executes a committed batch. One with no inputs changes nothing, not even the time.
    ///
    /// A fault is this machine's trouble and not an outcome. It leaves the batch half done, so
    /// this copy, and all that it appended to `out`, must be thrown away.
    pub fn apply(&mut self, batch: &Batch, out: &mut Output) -> Result<(), HostFault> {
        let mut done = 0;
        while !self.apply_part(batch, &mut done, out, |_| {})? {}
        Ok(())
    }

    /// Executes a batch from after the inputs that are `done`, until its output is large enough to be
    /// handed on, and says whether it came to the end. If not, the rest must come before anything else
    /// but reading the tables. Every copy stops at the same places.
    ///
    /// It calls `after_each` as each input ends, so that the inputs can be timed.
    pub fn apply_part(
        &mut self,
        batch: &Batch,
        done: &mut usize,
        out: &mut Output,
        mut after_each: impl FnMut(&Output),
    ) -> Result<bool, HostFault> {
        self.warm(out);
        if !batch.inputs.is_empty() {
            self.clock.begin_batch(batch);
        }
        out.part_bytes = 0;
        for inputs in batch.inputs[*done..].chunks(LOOK_AHEAD) {
            *done += self.apply_inputs(inputs, out, &mut after_each)?;
            if out.is_full() {
                break;
            }
        }
        self.game.rest();
        whereabouts::move_to(None);
        Ok(*done == batch.inputs.len())
    }

    /// Whether the game would let a player in at `now`. It changes nothing, even after a fault, so
    /// one copy may ask without the others.
    pub fn admit(
        &mut self,
        player: Identity,
        account: Option<reprise_types::Bytes>,
        now: Timestamp,
    ) -> Result<Admission, HostFault> {
        (self.game).admit_reader(player, account, now.max(self.clock.time), &self.clock)
    }

    /// How far the world has come.
    pub fn position(&self) -> Position {
        self.clock.position
    }

    /// The latest time that any batch has carried.
    pub fn time(&self) -> Timestamp {
        self.clock.checked_time()
    }

    /// The game's tables. There are none before the first publish.
    pub fn tables(&self) -> &Tables {
        self.game.tables()
    }

    /// For the simulator: corrupts one bit of the tables, which `choice` picks, and says where.
    pub fn flip_bit(&mut self, choice: u64) -> Option<String> {
        self.game.flip_bit(choice)
    }

    /// As [`Store::add_partial_index`](reprise_store::Store::add_partial_index). It has no bearing on any outcome.
    pub fn add_partial_index(&mut self, table: TableId, predicate: IndexPredicate) {
        self.game.add_partial_index(table, predicate);
    }

    /// Asks for the index predicates of the schema that an upgrade is converting to, unless it has them, so that its switch
    /// leaves [`add_partial_index`](Self::add_partial_index) no rows to read. It reads those that are converted, so call it early.
    #[inline]
    pub fn add_upgrade_predicates(
        &mut self,
        index_predicates: impl FnOnce(&Arc<Schema>) -> Vec<(TableId, IndexPredicate)>,
    ) {
        self.game.add_upgrade_predicates(index_predicates);
    }

    /// What the copies of indexes for visible rows weigh, with those that an upgrade has made.
    pub fn partial_index_bytes(&self) -> u64 {
        self.tables().partial_index_bytes() + self.game.upgrades.partial_index_bytes()
    }

    /// What [`Tables::partial_index_reserve`] is to the copies that an upgrade is making.
    pub fn draft_partial_index_reserve(&self) -> u64 {
        self.game.upgrades.partial_index_reserve(self.tables())
    }

    /// Its outbox, inboxes and settings.
    pub fn outside(&self) -> &Arc<crate::outside::Outside> {
        &self.game.outside
    }

    /// Whether its module could send or receive anything.
    pub fn can_reach_outside(&self) -> bool {
        self.game.can_reach_outside()
    }

    /// Whether the world has rules.
    pub fn is_published(&self) -> bool {
        self.game.is_published()
    }

    /// Whether no reducer runs until the next publish.
    pub fn is_paused(&self) -> bool {
        self.game.is_paused()
    }

    /// What its module says about upgrades, if it has a module.
    pub fn declarations(&self) -> Option<&Arc<Declarations>> {
        self.game.declarations()
    }

    /// Its schema as clients are told it.
    pub fn client_schema(&self) -> Arc<reprise_types::Schema> {
        self.game.client_schema()
    }

    /// The names and types that its columns have had.
    pub fn retired_names(&self) -> reprise_types::upgrade::RetiredNames {
        self.game.retired_names()
    }

    /// The memory that its module and that one's constants take. It decides no outcome.
    pub fn module_bytes(&self) -> u64 {
        self.game.module_bytes() as u64
    }

    /// The memory that its module declares for itself, beside the rows.
    pub fn declared_memory_bytes(&self) -> u64 {
        self.game.declared_memory_bytes().unwrap_or(0) as u64
    }

    /// How much of that calls have used. It differs between copies, and decides no outcome.
    pub fn touched_memory_bytes(&self) -> u64 {
        self.game.touched_memory_bytes() as u64
    }

    /// Gives that back. The next call then takes longer.
    pub fn release_touched_memory(&mut self) {
        self.game.release_touched_memory();
    }

    /// How the latest upgrade stands, if there has been one.
    pub fn upgrade(&self) -> Option<&Arc<Standing>> {
        self.game.upgrades.standing()
    }

    /// Its module, while it is under way.
    pub fn candidate(&self) -> Option<&Candidate> {
        self.game.upgrades.candidate()
    }

    /// Both are kept current as the world changes, so this reads no row.
    pub fn hashes(&self) -> Hashes {
        let receipts = self.sessions.hash().wrapping_add(self.keys.hash());
        let receipts = receipts.wrapping_add(self.service.hash());
        let receipts = receipts.wrapping_add(self.game.limits.hash());
        let receipts = receipts.wrapping_add(self.game.relapses.hash());
        let receipts = receipts.wrapping_add(self.game.failed_timers.hash());
        let receipts = receipts.wrapping_add(self.game.upgrades.hash());
        let receipts = receipts.wrapping_add(self.game.trace.hash());
        let receipts = receipts.wrapping_add(self.game.former.hash());
        let receipts = receipts.wrapping_add(self.game.retired.hash());
        let receipts = receipts.wrapping_add(self.game.outside.hash());
        let receipts = receipts.wrapping_add(self.revision().0.into());
        let receipts = receipts.wrapping_add(u128::from(self.game.is_paused()) << 64);
        let receipts = receipts.wrapping_add(u128::from(self.is_carrying) << 65);
        let receipts = receipts.wrapping_add(u128::from(self.era()) << 96);
        let receipts = receipts.wrapping_add(u128::from(self.clock.session_offset) << 24);
        Hashes {
            state: self.game.hash(),
            receipts: Digest(receipts),
        }
    }

    /// The earliest time at which a `Tick` would do something.
    pub fn next_due(&self) -> Option<Timestamp> {
        self.next_timer()
            .into_iter()
            .chain(self.next_expiry())
            .min()
    }

    /// The earliest time at which a timer fires, or a player whose connection broke is seen out.
    pub fn next_timer(&self) -> Option<Timestamp> {
        let background = self.next_background_timer();
        self.next_ordinary_timer()
            .into_iter()
            .chain(background)
            .min()
    }

    /// The earliest time at which a background timer fires.
    pub fn next_background_timer(&self) -> Option<Timestamp> {
        self.game.next_timer(&[Trigger::Background])
    }

    /// [`Self::next_timer`], leaving out background timers.
    pub fn next_ordinary_timer(&self) -> Option<Timestamp> {
        let departure = self.sessions.next_departure().map(|(at, _)| at);
        let departure = departure.filter(|_| !self.game.is_paused());
        self.game
            .next_timer(&[Trigger::Timer])
            .into_iter()
            .chain(departure)
            .min()
    }

    /// The least time from now until one of the ordinary timers that these changes have written is due.
    pub fn shortest_timer_delay(
        &self,
        changes: &[reprise_store::Change],
    ) -> Option<std::time::Duration> {
        Some(self.game.first_due_among(changes)?.since(self.time()))
    }

    /// Whether some player without a connection has yet to be seen to leave.
    pub fn has_departures(&self) -> bool {
        self.sessions.next_departure().is_some()
    }

    /// The earliest expiry of a keyed receipt or an abandoned session.
    pub fn next_expiry(&self) -> Option<Timestamp> {
        let session = self.sessions.next_expiry().map(|(at, _)| at);
        let session = session.filter(|_| !self.game.is_paused());
        self.keys.next_expiry().into_iter().chain(session).min()
    }

    /// The quota that holds unless it has one of its own, if it has been told.
    pub fn default_quota_bytes(&self) -> Option<u64> {
        self.game.limits.default_quota_bytes
    }

    /// The size beyond which its nodes have no room for it, if they are nearly full.
    pub fn cap_bytes(&self) -> Option<u64> {
        self.game.limits.cap_bytes
    }

    /// What its keyed receipts weigh.
    pub fn receipt_bytes(&self) -> u64 {
        self.keys.ledger().weight(self.revision()) + self.keys.retained_bytes()
    }

    /// What its nodes have the memory for those to come to, if they are small.
    pub fn receipt_limit_bytes(&self) -> u64 {
        self.game.limits.receipt_limit_bytes
    }

    /// What the tables and indexes weigh that an upgrade has made beside those in use.
    pub fn draft_bytes(&self) -> u64 {
        self.game.upgrades.draft_bytes()
    }

    /// Whether the upgrade will fail unless its next step brings more memory than its last.
    pub fn is_upgrade_short_of_room(&self) -> bool {
        self.game.upgrades.is_short()
    }

    /// How much of its quota it has used.
    pub fn room(&self) -> QuotaUsage {
        self.game.room(self.revision())
    }

    /// The processes that have sessions attached, and so need a `NodeLost` if they die. With each
    /// is how many it has.
    pub fn attached_processes(&self) -> impl Iterator<Item = (NodeId, BootId, usize)> {
        self.sessions.processes()
    }
}
