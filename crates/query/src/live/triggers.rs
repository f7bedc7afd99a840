//! Finding the derived feeds that a change may have put out of date.
//!
//! A trigger is a [`Dependency`] that some feeds have. It is found from a changed row by its anchors,
//! as a feed is. It looks at each change and not at their net effect, since a player who joins and
//! leaves within one batch is owed the events in between.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use foldhash::fast::FixedState;
use reprise_types::{Schema, TableId};

use super::FeedId;
use super::anchor::{Anchors, Detail};
use super::audit::{check, seal_of};
use super::derived::Derived;
use super::finder::Finder;
use super::open::{OpenFeeds, work_if_hidden, work_on};
use super::step::Step;
use super::watchers::Lease;
use crate::limits::FEED_BYTES;
use crate::plan::{ColumnCounts, Dependency, RowRef};

/// Triggers are numbered as feeds are, apart from them, so that a [`Finder`] can hold them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TriggerId(FeedId);

pub(super) struct Triggers {
    ids: HashMap<Dependency, TriggerId, FixedState>,
    /// By id.
    triggers: Vec<Option<Trigger>>,
    free: Vec<TriggerId>,
    /// Each with the columns that its triggers depend on.
    tables: BTreeMap<TableId, (Finder, ColumnCounts)>,
}

/// The feeds that some triggers have put out of date, and those triggers.
pub(super) type Fired = (BTreeSet<FeedId>, BTreeSet<TriggerId>);

struct Trigger {
    dependency: Dependency,
    anchors: Option<Anchors>,
    /// Of those two.
    seal: u64,
    feeds: BTreeSet<FeedId>,
    _lease: Lease,
}

impl Triggers {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            ids: HashMap::with_hasher(hasher),
            triggers: Vec::new(),
            free: Vec::new(),
            tables: BTreeMap::new(),
        }
    }

    /// It fails if the trigger is new, and `lease` has no memory for it.
    pub(super) fn add(
        &mut self,
        feed: FeedId,
        on: Dependency,
        schema: &Schema,
        lease: impl FnOnce(usize) -> Option<Lease>,
    ) -> Option<TriggerId> {
        let id = self.find(&on).or_else(|| self.insert(on, schema, lease))?;
        self.share(feed, id);
        Some(id)
    }

    fn find(&self, on: &Dependency) -> Option<TriggerId> {
        let id = *self.ids.get(on)?;
        let trigger = self.triggers[id.0.place()].as_ref();
        check(trigger.is_some_and(|it| it.dependency == *on), "triggers");
        Some(id)
    }

    /// Gives a feed a trigger that another has.
    pub(super) fn share(&mut self, feed: FeedId, id: TriggerId) {
        let trigger = self.triggers[id.0.place()].as_mut();
        trigger.expect("it is set").feeds.insert(feed);
    }

    fn insert(
        &mut self,
        dependency: Dependency,
        schema: &Schema,
        lease: impl FnOnce(usize) -> Option<Lease>,
    ) -> Option<TriggerId> {
        let (rows, hasher) = (&dependency.rows, self.ids.hasher());
        let (matcher, columns) = (self.tables.entry(rows.table))
            .or_insert_with(|| (Finder::new(hasher), ColumnCounts::default()));

        let anchors = |detail| Anchors::of(rows, 0, schema.table(rows.table), detail);
        let combined = anchors(Detail::Combined).filter(|it| matcher.has_room_for(it));
        let anchors = combined.or_else(|| anchors(Detail::Single));
        let lease =
            lease(FEED_BYTES + rows.filter.bytes() + anchors.as_ref().map_or(0, Anchors::bytes))?;

        let id = self.free.pop().unwrap_or_else(|| {
            self.triggers.push(None);
            TriggerId(FeedId(self.triggers.len() as u32 - 1))
        });
        matcher.insert(id.0, anchors.as_ref());
        columns.add(dependency.columns);

        self.ids.insert(dependency.clone(), id);
        self.triggers[id.0.place()] = Some(Trigger {
            seal: seal_of((&dependency, &anchors)),
            dependency,
            anchors,
            feeds: BTreeSet::new(),
            _lease: lease,
        });
        Some(id)
    }

    pub(super) fn remove(&mut self, feed: FeedId, id: TriggerId) {
        let is_last = |trigger: &mut Trigger| {
            check(trigger.feeds.remove(&feed), "triggers");
            trigger.feeds.is_empty()
        };
        let Some(trigger) = self.triggers[id.0.place()].take_if(is_last) else {
            return;
        };
        self.check_found(id, &trigger);
        let (matcher, columns) =
            (self.tables.get_mut(&trigger.dependency.rows.table)).expect("it was inserted");
        matcher.remove(id.0, trigger.anchors.as_ref());
        columns.remove(trigger.dependency.columns);
        self.ids.remove(&trigger.dependency);
        self.free.push(id);
    }

    /// One more than the highest id ever given out.
    pub(super) fn id_count(&self) -> usize {
        self.triggers.len()
    }

    pub(super) fn is_for(&self, id: TriggerId, feed: FeedId) -> bool {
        (self.triggers[id.0.place()].as_ref()).is_some_and(|it| it.feeds.contains(&feed))
    }

    /// Checks the trigger that has this number, if there is one. Returns about the bytes that it read.
    pub(super) fn audit(&self, id: FeedId, derived: &Derived) -> usize {
        let Some(Some(trigger)) = self.triggers.get(id.place()) else {
            return 0;
        };
        let id = TriggerId(id);
        self.check_found(id, trigger);
        let has_it = |feed| derived.bound.get(feed).is_some_and(|it| it.has(id));
        check(trigger.feeds.iter().all(has_it), "triggers");
        FEED_BYTES
            + trigger.dependency.rows.filter.bytes()
            + size_of::<Trigger>() * trigger.feeds.len()
    }

    #[cfg(test)]
    pub(super) fn flip_bit(&mut self) {
        let columns = &mut self.triggers[0].as_mut().unwrap().dependency.columns;
        *columns = columns.places().skip(1).collect();
    }

    fn check_found(&self, id: TriggerId, trigger: &Trigger) {
        let (dependency, anchors) = (&trigger.dependency, &trigger.anchors);
        check(seal_of((dependency, anchors)) == trigger.seal, "triggers");
        let is_found =
            (self.tables.get(&dependency.rows.table)).is_some_and(|(matcher, tested)| {
                tested.covers(dependency.columns) && matcher.has(id.0)
            });
        check(is_found, "triggers");
    }

    /// Forgets the tables that have no trigger left, whose numbers may be about to change.
    pub(super) fn forget_idle_tables(&mut self) {
        // A matcher is empty even if it has triggers that no row can set off.
        let used = BTreeSet::from_iter(self.ids.keys().map(|it| it.rows.table));
        self.tables.retain(|table, _| used.contains(table));
    }

    /// As for a [`Finder`].
    pub(super) fn gate_payers(&self, table: TableId) -> impl Iterator<Item = (FeedId, usize)> {
        let payers = self.tables.get(&table).map(|it| it.0.gate_payers());
        payers.into_iter().flatten().filter_map(|(id, work)| {
            Some((*self.triggers[id.place()].as_ref()?.feeds.first()?, work))
        })
    }

    /// The feeds whose triggers these steps set off. One feed of each pays for its being tried.
    /// It stops short if it is interrupted.
    pub(super) fn fire(&self, schema: &Schema, steps: &[Step<'_>], open: &mut OpenFeeds) -> Fired {
        let (mut fired, mut feeds) = (BTreeSet::new(), BTreeSet::new());
        for step in steps {
            if open.is_interrupted() {
                break;
            }
            let table = schema.table(step.table);
            let watched = self.tables.get(&step.table);
            let Some((matcher, _)) = watched.filter(|it| step.touches(table, it.1.columns()))
            else {
                continue;
            };
            for row in [step.before, step.after].into_iter().flatten() {
                let row = RowRef::new(table, row);
                matcher.candidates(row, |id| {
                    let trigger = self.triggers[id.place()].as_ref().expect("it is set");
                    let Dependency { rows, columns } = &trigger.dependency;
                    let payer = *trigger.feeds.first().expect("a trigger has a feed");
                    if open.is_interrupted() {
                        return;
                    }
                    let (filter, is_passed) = (&rows.filter, rows.filter.accepts(row));
                    let whole = || work_on(row, filter.comparisons().max(1), filter.patterns());
                    let work = (!is_passed).then(|| work_if_hidden(filter, row)).flatten();
                    open.charge(payer, work.unwrap_or_else(whole));
                    if is_passed && step.touches(table, *columns) && fired.insert(TriggerId(id)) {
                        feeds.extend(&trigger.feeds);
                    }
                });
            }
        }
        (feeds, fired)
    }
}
