//! The live queries that someone is watching, and what each batch of changes does to them.
//!
//! A feed keeps no rows. Whether a row was in it and whether it is now are both worked out from
//! the changes and the tables after them, so a feed costs the same however large its view is.

use std::collections::{BTreeMap, HashMap};

use foldhash::fast::FixedState;
use reprise_store::{Change, Tables};
use reprise_types::protocol::delta::Operation;
use reprise_types::{Error, ErrorCode, Table, TableId};

use super::anchor::{Anchors, Detail};
use super::derived::Derived;
use super::join::Join;
use super::matcher::Matcher;
use super::open::{Feed, OpenFeeds};
use super::outbox::Outbox;
use super::query::{Link, OUTPUT, PARTNER};
use super::step::{Event, NetSteps, Step};
use super::{FeedChanges, FeedId, LiveQuery, Passage};
use crate::Budget;
use crate::limits::{MAX_ADVANCE_BYTES, MAX_JOIN_BATCH_ROWS, MAX_UNINDEXED_COMPARISONS};
use crate::plan::{ColumnCounts, RowRef};

/// The open live queries of one world, all planned by the same [`Catalog`](crate::Catalog).
pub struct Feeds {
    pub(super) open: OpenFeeds,
    by_query: HashMap<LiveQuery, FeedId, FixedState>,
    tables: BTreeMap<TableId, Watched>,
    joins: BTreeMap<Link, Join>,
    /// The most that a join may read, and that all feeds may yield, in one batch.
    pub(super) ceiling: Budget,
    pub(super) outbox: Outbox,
    pub(super) derived: Derived,
}

/// A table that some feed reads.
struct Watched {
    /// The feeds on it that have no join.
    plain: Matcher,
    /// The columns that their filters read.
    tested: ColumnCounts,
    /// Feeds of any kind that read it.
    readers: usize,
    /// Those of them that are derived.
    derived_readers: usize,
    unindexed_comparisons: usize,
}

impl Default for Feeds {
    fn default() -> Self {
        Self::new(0, MAX_ADVANCE_BYTES)
    }
}

impl Feeds {
    /// A seed that players do not know stops them choosing values that collide in the hash tables.
    /// It has no effect on any result. If one batch yields more than `max_bytes`, the largest feeds
    /// are given up on.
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
        }
    }

    /// How many distinct queries are open, with the plain ones that derived ones come to.
    pub fn len(&self) -> usize {
        self.by_query.len()
    }

    /// Whether none is open.
    pub fn is_empty(&self) -> bool {
        self.by_query.is_empty()
    }

    /// The tables that the open queries read.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.keys().copied()
    }

    /// Starts following a query, or takes another hold on the feed of an equal one.
    pub fn open(&mut self, query: LiveQuery) -> Result<FeedId, Error> {
        if let Some(id) = self.hold_again(&query) {
            return Ok(id);
        }
        let anchors = self.choose_anchors(&query);
        let unindexed = (anchors.as_ref()).map_or_else(|| query.unindexed_comparisons(), |_| 0);
        let feed = Feed::new(query, anchors, unindexed);
        self.check_room_for(&feed)?;
        Ok(self.insert(feed))
    }

    /// The same for a derived feed, which was given its room when it was opened.
    pub(super) fn hold(&mut self, query: LiveQuery) -> FeedId {
        self.hold_again(&query).unwrap_or_else(|| {
            let anchors = self.choose_anchors(&query);
            self.insert(Feed::new(query, anchors, 0))
        })
    }

    fn hold_again(&mut self, query: &LiveQuery) -> Option<FeedId> {
        let id = *self.by_query.get(query)?;
        self.open.get_mut(id).holders += 1;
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
        if let Some(feed) = self.open.release(id).filter(|feed| !feed.has_ended) {
            self.unregister(id, &feed);
            self.by_query.remove(&feed.query);
        }
    }

    /// Goes on under a new schema, with the same ids. Returns, in order, the feeds that cannot.
    /// They get no more operations, and must still be closed.
    pub fn carry_over(&mut self, passage: &Passage) -> Vec<FeedId> {
        self.unbind_all();
        let moving = (self.open).lift(|feed| !feed.has_ended && !passage.spares(&feed.query));
        for (id, feed) in &moving {
            self.unregister(*id, feed);
            self.by_query.remove(&feed.query);
        }

        let mut ended = Vec::new();
        for (id, mut feed) in moving {
            if let Some(query) = passage.carry(&feed.query) {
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

    /// Forgets the work that feeds have caused for nothing. Called as time passes, it lets a quiet
    /// world bear what would be too much for each change of a busy one.
    pub fn forgive(&mut self) {
        self.open.begin_window();
    }

    /// Works out every feed's operations for a run of whole transactions, given the tables after
    /// them. A row gets at most one operation in a feed; events come one by one, in order.
    pub fn advance<'a>(
        &mut self,
        tables: &Tables,
        changes: &[Change],
        events: impl IntoIterator<Item = Event<'a>>,
    ) -> FeedChanges {
        self.follow(tables, Step::interleave(changes, events))
    }

    /// The steps are changes and events, in the order in which they happened.
    pub(super) fn follow<'a>(
        &mut self,
        tables: &Tables,
        steps: impl Iterator<Item = Step<'a>>,
    ) -> FeedChanges {
        let steps: Vec<_> = (steps.filter(|it| self.tables.contains_key(&it.table))).collect();
        let has_derived = !self.derived.is_empty();
        if has_derived {
            self.rebind(tables, &steps);
        }

        let net = NetSteps::merge(steps.iter().copied().filter(|it| it.as_event().is_none()));
        for (id, steps) in net.by_table() {
            self.tables[&id].follow(
                tables.schema().table(id),
                steps,
                &mut self.open,
                &mut self.outbox,
            );
        }
        for join in self.joins.values_mut() {
            join.follow(tables, &net, &mut self.open, &mut self.outbox);
        }

        let (mut listeners, mut changes) = (Vec::new(), net.len());
        for (id, event) in steps
            .iter()
            .filter_map(|it| Some((it.table, it.as_event()?)))
        {
            changes += 1;
            self.tables[&id].find(
                tables.schema().table(id),
                Some(event),
                &mut self.open,
                &mut listeners,
            );
            self.outbox.send(Operation::Event(event), listeners.iter());
        }

        self.outbox.give_up_on(self.open.settle(changes));
        let mut changes = self.outbox.deal(self.open.id_count(), self.ceiling.bytes);
        if has_derived {
            self.pass_on(&mut changes, tables, &net);
        }
        changes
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

    fn check_room_for(&self, feed: &Feed) -> Result<(), Error> {
        let taken = self
            .tables
            .get(&feed.query.table())
            .map_or(0, |it| it.unindexed_comparisons);
        if taken + feed.unindexed_comparisons() <= MAX_UNINDEXED_COMPARISONS {
            return Ok(());
        }
        // What others have taken, they may give back.
        let code = match feed.unindexed_comparisons() <= MAX_UNINDEXED_COMPARISONS {
            true => ErrorCode::Overloaded,
            false => ErrorCode::QueryTooCostly,
        };
        Err(code.because(
            "this table has too many live queries that must be tried on every change; narrow each \
             alternative of this one with =, IN or a range",
        ))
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
        watched.unindexed_comparisons += feed.unindexed_comparisons();

        if is_derived {
            self.derived.add(id);
        } else if let Some(link) = feed.query.link() {
            let new_join = || Join::new(*link, hasher, self.ceiling.rows);
            let join = self.joins.entry(*link).or_insert_with(new_join);
            join.insert(id, &feed.query.side(PARTNER).filter, feed.anchors.as_ref());
        } else {
            watched.plain.insert(id, feed.anchors.as_ref());
            watched
                .tested
                .add(feed.query.side(OUTPUT).filter.columns(OUTPUT));
        }
    }

    fn unregister(&mut self, id: FeedId, feed: &Feed) {
        let watched = self
            .tables
            .get_mut(&feed.query.table())
            .expect("it was registered");
        watched.unindexed_comparisons -= feed.unindexed_comparisons();

        let is_derived = !feed.query.is_plain();
        if is_derived {
            self.remove_derived(id);
        } else if let Some(link) = feed.query.link() {
            let join = self.joins.get_mut(link).expect("it was registered");
            join.remove(id, &feed.query.side(PARTNER).filter, feed.anchors.as_ref());
            if join.is_empty() {
                self.joins.remove(link);
            }
        } else {
            watched.plain.remove(id, feed.anchors.as_ref());
            watched
                .tested
                .remove(feed.query.side(OUTPUT).filter.columns(OUTPUT));
        }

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
            plain: Matcher::new(hasher.clone()),
            tested: ColumnCounts::default(),
            readers: 0,
            derived_readers: 0,
            unindexed_comparisons: 0,
        }
    }

    fn follow(&self, table: &Table, steps: &[Step<'_>], open: &mut OpenFeeds, outbox: &mut Outbox) {
        if self.plain.is_empty() {
            return;
        }
        let (mut had, mut have) = (Vec::new(), Vec::new());
        for step in steps {
            self.find(table, step.after, open, &mut have);
            // Most updates, such as a move within a chunk, alter nothing that a filter reads.
            if step.touches(table, self.tested.columns()) {
                self.find(table, step.before, open, &mut had);
                outbox.send_step(table, step, &had, &have);
            } else {
                outbox.send_step(table, step, &have, &have);
            }
        }
    }

    /// Leaves in `feeds`, sorted, the plain feeds that want `row`.
    fn find(
        &self,
        table: &Table,
        row: Option<&[u8]>,
        open: &mut OpenFeeds,
        feeds: &mut Vec<FeedId>,
    ) {
        feeds.clear();
        if let Some(row) = row.map(|bytes| RowRef::new(table, bytes)) {
            self.plain.candidates(row, |feed| feeds.push(feed));
            feeds.sort_unstable();
            feeds.dedup();
            feeds.retain(|&feed| open.test(feed, OUTPUT, row));
        }
    }
}
