//! The live queries that someone is watching, and what each batch of changes does to them.
//!
//! A feed keeps no rows. Whether a row was in it and whether it is now are both worked out from
//! the changes and the tables after them, so a feed costs the same however large its view is.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use foldhash::fast::FixedState;
use reprise_types::{Error, ErrorCode, SessionId, TableId};

use super::anchor::{Anchors, Detail};
use super::audit::check;
use super::derived::{Binding, Derived};
use super::finder::Finder;
use super::join::Join;
use super::open::{Feed, OpenFeeds};
use super::outbox::Outbox;
use super::query::{Link, OUTPUT};
use super::{FeedId, Holdings, Hurry, Lease, LiveQuery, Memory, Passage, Watcher, WorkLimits};
use crate::Budget;
use crate::limits::{MAX_ADVANCE_BYTES, MAX_JOIN_BATCH_ROWS};
use crate::plan::ColumnCounts;

/// The open live queries of one world, all planned by the same [`Catalog`](crate::Catalog).
pub struct Feeds {
    pub(super) open: OpenFeeds,
    pub(super) by_query: HashMap<LiveQuery, FeedId, FixedState>,
    pub(super) tables: BTreeMap<TableId, Watched>,
    pub(super) joins: BTreeMap<Link, Join>,
    /// The most that a join may read, and that all feeds may yield, in one batch.
    pub(super) ceiling: Budget,
    pub(super) outbox: Outbox,
    pub(super) derived: Derived,
    /// Those that have been silenced in this batch.
    pub(super) overrun: Vec<FeedId>,
}

/// A table that some feed reads.
pub(super) struct Watched {
    /// The feeds on it that have no join.
    pub(super) plain: Finder,
    /// The columns that their filters read.
    pub(super) tested: ColumnCounts,
    /// Feeds of any kind that read it.
    readers: usize,
    /// Those of them that are derived.
    derived_readers: usize,
    /// The feeds on it that are tried on every change, or were until they were given up on.
    pub(super) unindexed: BTreeSet<FeedId>,
}

impl Default for Feeds {
    fn default() -> Self {
        Self::new(0, MAX_ADVANCE_BYTES)
    }
}

impl Feeds {
    /// A seed that players do not know stops them choosing values that collide in the hash tables.
    /// It has no effect on any result. If one batch yields more than `max_bytes`, the feeds of those
    /// who get most are given up on.
    pub fn new(seed: u64, max_bytes: usize) -> Self {
        Self::with_ceiling(
            seed,
            Budget {
                rows: MAX_JOIN_BATCH_ROWS,
                bytes: max_bytes,
                ..Budget::UNLIMITED
            },
        )
    }

    pub(super) fn with_ceiling(seed: u64, ceiling: Budget) -> Self {
        Self {
            open: OpenFeeds::default(),
            by_query: HashMap::with_hasher(FixedState::with_seed(seed)),
            tables: BTreeMap::new(),
            joins: BTreeMap::new(),
            ceiling,
            outbox: Outbox::default(),
            derived: Derived::new(FixedState::with_seed(seed)),
            overrun: Vec::new(),
        }
    }

    /// How many distinct queries are open, with the plain ones that derived ones come to.
    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// Whether none is open.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The tables that the open queries read.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.keys().copied()
    }

    /// Has the feeds of watchers take their memory from here.
    pub fn with_memory(mut self, memory: impl Memory + 'static) -> Self {
        self.open.watchers.memory = Some(Box::new(memory));
        self
    }

    /// Sets how much work it does before it gives up on some feeds.
    pub fn with_limits(mut self, limits: WorkLimits) -> Self {
        self.open.work_budget.limits = limits;
        self.ceiling.rows = MAX_JOIN_BATCH_ROWS * limits.factor;
        self
    }

    /// The means for another thread to lower those limits.
    pub fn hurry(&self) -> &Hurry {
        &self.open.work_budget.hurry
    }

    /// Has it hurry whenever those feeds do.
    pub fn hurrying_with(mut self, others: &Self) -> Self {
        self.open.work_budget.hurry = others.hurry().clone();
        self
    }

    /// Opens a view that was open elsewhere. It has been allowed once and brings its memory along, so this cannot fail.
    pub fn adopt(&mut self, holdings: &Holdings) -> Vec<FeedId> {
        let open = |(query, lease): (&LiveQuery, &Option<Lease>)| {
            let id = self.hold_again(query).unwrap_or_else(|| {
                let mut feed = self.new_feed(query.clone());
                feed.lease.clone_from(lease);
                self.insert(feed)
            });
            self.add_watcher(holdings.watcher, id)
        };
        let feeds = holdings
            .queries
            .iter()
            .zip(&holdings.leases)
            .map(open)
            .collect();
        self.note_session(holdings.watcher.connection, holdings.session);
        feeds
    }

    /// Starts following a query, or takes another hold on the feed of an equal one. The feed answers for
    /// its own work.
    pub fn open(&mut self, query: LiveQuery) -> Result<FeedId, Error> {
        self.open_within(query, None)
    }

    /// The same for a watcher, who answers for its work and its memory. Others' feeds may have to give
    /// way: see [`take_displaced`](Self::take_displaced).
    pub fn open_for(&mut self, watcher: Watcher, query: LiveQuery) -> Result<FeedId, Error> {
        let id = self.open_within(query, Some(watcher))?;
        Ok(self.add_watcher(watcher, id))
    }

    fn add_watcher(&mut self, watcher: Watcher, id: FeedId) -> FeedId {
        let (feed, watchers) = self.open.with_watchers(id);
        watchers.add(watcher, feed);
        id
    }

    fn new_feed(&self, query: LiveQuery) -> Feed {
        let anchors = self.choose_anchors(&query);
        let unindexed = (anchors.as_ref()).map_or_else(|| query.unindexed_comparisons(), |_| 0);
        Feed::new(query, anchors, unindexed)
    }

    fn open_within(&mut self, query: LiveQuery, payer: Option<Watcher>) -> Result<FeedId, Error> {
        if let Some(id) = self.hold_again(&query) {
            self.count_if_uncounted(id, payer)
                .inspect_err(|_| self.close(id))?;
            return Ok(id);
        }
        let mut feed = self.new_feed(query);
        let giving_way = self.find_room_for(&feed.query, feed.unindexed_comparisons(), payer)?;
        if let Some(watcher) = payer {
            let problem = "your live queries take too much of this node's memory; watch less";
            let lease = self.open.watchers.lease(watcher, feed.bytes());
            feed.lease = Some(lease.ok_or_else(|| ErrorCode::Throttled.because(problem))?);
        }
        (giving_way.into_iter()).for_each(|id| self.open.give_up_on(id));
        self.silence();
        Ok(self.insert(feed))
    }

    /// A feed that others have only come to is counted in theirs. One who asks for it may keep it after
    /// those have gone, so from then on it needs room of its own.
    fn count_if_uncounted(&mut self, id: FeedId, payer: Option<Watcher>) -> Result<(), Error> {
        let feed = self.open.get(id);
        if feed.anchors.is_some() || feed.unindexed_comparisons() > 0 || !feed.query.is_plain() {
            return Ok(());
        }
        let (table, wanted) = (feed.query.table(), feed.query.unindexed_comparisons());
        if wanted == 0 {
            return Ok(());
        }
        let giving_way = self.find_room_for(&feed.query, wanted, payer)?;
        self.open.get_mut(id).unindexed_comparisons = wanted;
        let watched = self.tables.get_mut(&table).expect("it was registered");
        watched.unindexed.insert(id);
        (giving_way.into_iter()).for_each(|id| self.open.give_up_on(id));
        self.silence();
        Ok(())
    }

    /// The same for the plain query that a derived feed has come to, unless its watchers lack the memory.
    pub(super) fn hold(&mut self, query: LiveQuery, follower: FeedId) -> Option<FeedId> {
        self.hold_again(&query).or_else(|| {
            let anchors = self.choose_anchors(&query);
            let mut feed = Feed::new(query, anchors, 0);
            feed.lease =
                Some((self.open.watchers).lease_for(self.open.get(follower), feed.bytes())?);
            Some(self.insert(feed))
        })
    }

    /// Whether a plain feed that only derived feeds hold can become another query where it stands.
    pub(super) fn can_shift(&self, id: FeedId, query: &LiveQuery) -> bool {
        let feed = self.open.get(id);
        let is_free = !feed.is_given_up && feed.unindexed_comparisons() == 0;
        is_free && query.link().is_none() && !self.by_query.contains_key(query)
    }

    /// Does that, unless the follower's watchers lack the memory. Returns the [work](Anchors::work_after).
    pub(super) fn shift(
        &mut self,
        id: FeedId,
        query: LiveQuery,
        follower: FeedId,
    ) -> Option<usize> {
        self.check_found(id, self.open.get(id));
        let anchors = self.choose_anchors(&query);
        let mut new = Feed::new(query, anchors, 0);
        if new.bytes() != self.open.get(id).bytes() {
            new.lease = Some((self.open.watchers).lease_for(self.open.get(follower), new.bytes())?);
        }
        let old = self.open.get_mut(id).shift(new);
        let new = self.open.get(id);
        self.by_query.remove(&old.query);
        self.by_query.insert(new.query.clone(), id);

        let watched = self
            .tables
            .get_mut(&new.query.table())
            .expect("it was checked");
        watched
            .plain
            .replace(id, old.anchors.as_ref(), new.anchors.as_ref());
        let [had, has] = [&old, new].map(|it| it.query.side(OUTPUT).filter.columns(OUTPUT));
        watched.tested.replace(had, has);
        Some(
            new.anchors
                .as_ref()
                .map_or(0, |it| it.work_after(old.anchors.as_ref())),
        )
    }

    fn hold_again(&mut self, query: &LiveQuery) -> Option<FeedId> {
        let id = *self.by_query.get(query)?;
        let feed = self.open.get_mut(id);
        check(feed.query.seal() == query.seal(), "id");
        feed.holders += 1;
        Some(id)
    }

    fn insert(&mut self, feed: Feed) -> FeedId {
        let id = self.open.reserve();
        self.register(id, &feed);
        self.by_query.insert(feed.query.clone(), id);
        self.open.insert(id, feed);
        id
    }

    /// Lets go of a feed, once for each time that it was opened.
    pub fn close(&mut self, id: FeedId) {
        self.note_release(id);
        if let Some(feed) = self.open.release(id).filter(|feed| !feed.has_ended) {
            self.unregister(id, &feed);
        }
    }

    /// The same for one that was opened for the watcher on this connection.
    pub fn close_for(&mut self, connection: u64, id: FeedId) {
        let (feed, watchers) = self.open.with_watchers(id);
        watchers.remove(connection, feed);
        self.close(id);
    }

    /// Gives a connection that holds some feed the standing of its session. Sessions are numbered in the
    /// order in which they began, on every copy, so that outlasts the connection.
    pub fn note_session(&mut self, connection: u64, session: SessionId) {
        self.open.watchers.note_session(connection, session);
    }

    /// The watcher on a connection that holds some feed.
    pub fn watcher(&self, connection: u64) -> Option<Watcher> {
        self.open.watchers.get(connection)
    }

    /// Goes on under a new schema, with the same ids. Returns, in order, the feeds that cannot.
    /// They get no more operations, and must still be closed.
    pub fn carry_over(&mut self, passage: &Passage) -> Vec<FeedId> {
        let stays = |feed: &Feed| match feed.query.is_plain() {
            true => passage.spares(&feed.query),
            false => !feed.is_given_up && passage.leaves_alone(&feed.query),
        };
        self.unbind_unless(stays);
        let moving = self.open.lift(|feed| !feed.has_ended && !stays(feed));
        let staying = self.open.feeds.iter_mut().flatten();
        for feed in staying.filter(|it| !it.has_ended) {
            feed.query.set_schema(passage.schema());
        }
        for (id, feed) in &moving {
            self.unregister(*id, feed);
        }

        let mut ended = Vec::new();
        for (id, mut feed) in moving {
            if let Some(query) = passage.carry(&feed.query).filter(|_| !feed.is_given_up) {
                let anchors = self.choose_anchors(&query);
                feed.replan(query, anchors);
                self.register(id, &feed);
                self.by_query.insert(feed.query.clone(), id);
            } else {
                feed.has_ended = true;
                ended.push(id);
            }
            self.open.insert(id, feed);
        }
        ended
    }

    /// How many comparisons an open feed makes on every change to its table.
    pub fn unindexed_comparisons(&self, id: FeedId) -> usize {
        self.open.get(id).unindexed_comparisons()
    }

    /// Whether an open feed has been told of every change.
    pub fn is_followed(&self, id: FeedId) -> bool {
        self.open.is_wanted(id)
    }

    /// The memory that letting go of an open feed would free, with what it has come to. The time goes by that.
    pub fn bytes_freed_by_closing(&self, id: FeedId) -> usize {
        let feed = self.open.get(id);
        let plain = self.derived.bound.get(&id).and_then(Binding::plain);
        let plain = plain.map(|it| self.bytes_freed_by_closing(it));
        match feed.holders {
            1 => feed.bytes() + plain.unwrap_or(0),
            _ => 0,
        }
    }

    pub(super) fn is_read_by_derived(&self, table: TableId) -> bool {
        (self.tables.get(&table)).is_some_and(|watched| watched.derived_readers > 0)
    }

    fn choose_anchors(&self, query: &LiveQuery) -> Option<Anchors> {
        let anchors = query
            .is_plain()
            .then(|| query.anchors(Detail::Combined))??;
        let matcher = match query.link() {
            Some(link) => self.joins.get(link).map(|join| join.matcher(anchors.side)),
            None => self
                .tables
                .get(&query.table())
                .map(|watched| &watched.plain),
        };
        match matcher.is_none_or(|matcher| matcher.has_room_for(&anchors)) {
            true => Some(anchors),
            false => query.anchors(Detail::Single),
        }
    }

    fn register(&mut self, id: FeedId, feed: &Feed) {
        let hasher = self.by_query.hasher();
        let is_derived = !feed.query.is_plain();
        for table in feed.query.tables() {
            let watched = self
                .tables
                .entry(table)
                .or_insert_with(|| Watched::new(hasher));
            watched.readers += 1;
            watched.derived_readers += usize::from(is_derived);
        }
        let watched = self
            .tables
            .get_mut(&feed.query.table())
            .expect("it was just entered");
        (watched.unindexed).extend((feed.unindexed_comparisons() > 0).then_some(id));

        if is_derived {
            self.derived.add(id);
        } else if let Some(link) = feed.query.link() {
            let new_join = || Join::new(*link, &feed.query, hasher, self.ceiling.rows);
            let join = self.joins.entry(*link).or_insert_with(new_join);
            join.insert(id, &feed.query, feed.anchors.as_ref());
        } else {
            watched.plain.insert(id, feed.anchors.as_ref());
            watched
                .tested
                .add(feed.query.side(OUTPUT).filter.columns(OUTPUT));
        }
    }

    /// Its tables stay among those that are read, since a view that has it may yet be loaded again.
    pub(super) fn stop_finding(&mut self, id: FeedId, feed: &Feed) {
        self.check_found(id, feed);
        self.by_query.remove(&feed.query);
        if !feed.query.is_plain() {
            self.derived.stop_probing(id);
        } else if let Some(link) = feed.query.link() {
            let join = self.joins.get_mut(link).expect("it was registered");
            join.remove(id, &feed.query, feed.anchors.as_ref());
            if join.is_empty() {
                self.joins.remove(link);
            }
        } else {
            let watched = self.tables.get_mut(&feed.query.table());
            let watched = watched.expect("it was registered");
            watched.plain.remove(id, feed.anchors.as_ref());
            watched
                .tested
                .remove(feed.query.side(OUTPUT).filter.columns(OUTPUT));
        }
    }

    fn unregister(&mut self, id: FeedId, feed: &Feed) {
        if !feed.is_silent {
            self.stop_finding(id, feed);
        }
        let is_derived = !feed.query.is_plain();
        if is_derived {
            self.remove_derived(id);
        }
        let watched = self.tables.get_mut(&feed.query.table());
        watched.expect("it was registered").unindexed.remove(&id);

        for table in feed.query.tables() {
            let watched = self.tables.get_mut(&table).expect("it was registered");
            watched.readers -= 1;
            watched.derived_readers -= usize::from(is_derived);
            if watched.readers == 0 {
                self.tables.remove(&table);
            }
        }
    }
}

impl Watched {
    fn new(hasher: &FixedState) -> Self {
        Self {
            plain: Finder::new(hasher),
            tested: ColumnCounts::default(),
            readers: 0,
            derived_readers: 0,
            unindexed: BTreeSet::new(),
        }
    }
}
