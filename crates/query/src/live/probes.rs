//! What derived feeds keep of the tables, and finding which of that a change concerns.
//!
//! A derived query is a chain of selections, each of which is tested against what the ones before it have found.
//! A *probe* is one of those selections with those answers filled in. It keeps only what the next link needs, and
//! feeds that come to the same one share it. A changed row finds probes by their anchors, as it finds plain feeds.

mod ladder;
mod list;
mod values;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use foldhash::fast::FixedState;
use reprise_types::{Schema, Table, TableId};
use smallvec::SmallVec;

pub(super) use self::ladder::Ladder;
use self::list::LastOrder;
pub(super) use self::list::{Edit, Edits, List, Place};
pub(super) use self::values::Values;
use super::FeedId;
use super::anchor::{Anchors, Detail};
use super::audit::{check, seal_of};
use super::finder::Finder;
use super::open::{OpenFeeds, work_if_hidden, work_on};
use super::sorted::{FeedSet, sort_from, union};
use super::step::Step;
use super::watchers::Lease;
use crate::limits::{
    COMPARISONS_PER_UPDATE, FEED_BYTES, MAX_EAGERLY_NARROWED_SIZE, MISSES_PER_NARROWED_VALUE,
    PREFETCH_DISTANCE,
};
use crate::plan::{ColumnCounts, ColumnSet, Edge, RowRef, Selection};

/// Probes are numbered as feeds are, apart from them, so that a [`Finder`] can hold them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ProbeId(FeedId);

/// All that tells one probe from another.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Key {
    /// It has no subquery.
    pub(super) rows: Selection,
    pub(super) gives: Gives,
}

/// What a probe's feeds want of its rows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Gives {
    /// The values in a column, for a subquery.
    Values(u16),
    /// How many there are, for a subquery.
    Count,
    /// The first rows themselves.
    Rows,
    /// Totals of these columns.
    Totals(ColumnSet),
    /// How many lie above, or else below, each feed's own bound on a column.
    Ranks { column: u16, is_above: bool },
}

/// What each change reads comes first.
#[repr(C, align(64))]
pub(super) struct Probe {
    pub(super) feeds: FeedSet,
    /// The changes of this batch that concern it, until it is settled.
    pub(super) hits: Hits,
    /// The rows that have found it from beyond the end of its list, since it was anchored.
    misses: u32,
    /// Whether it is among the [stirred](Probes::take_stirred).
    is_stirred: bool,
    leased_bytes: usize,
    summary: Summary,
    pub(super) kept: Kept,
    pub(super) key: Key,
    anchors: Option<Anchors>,
    /// Of those two and the summary.
    seal: u64,
    lease: Option<Lease>,
}

/// What follows from a probe's key and anchors, and would take several cache misses to work out.
#[derive(Hash)]
struct Summary {
    /// Those in which a change matters.
    columns: ColumnSet,
    /// Those in which it matters to a row that stays.
    given: ColumnSet,
    comparisons: usize,
    patterns: usize,
    size: usize,
    bytes: usize,
    has_rule: bool,
    gives_values: bool,
    has_exact_anchors: bool,
}

pub(super) type Hits = SmallVec<[Hit; 2]>;

/// What a probe remembers between batches.
#[derive(Default)]
#[repr(C)]
pub(super) struct Kept {
    /// If it has a limit.
    pub(super) list: Option<List>,
    /// If it gives values.
    pub(super) values: Option<Values>,
    /// If it gives ranks.
    pub(super) ladder: Ladder,
}

/// A change to a row that a probe had, or has.
#[derive(Clone, Copy)]
pub(super) struct Hit {
    /// Its place among the net changes to its table.
    pub(super) step: u32,
    pub(super) had: bool,
    pub(super) has: bool,
}

pub(super) struct Probes {
    ids: HashMap<Key, ProbeId, FixedState>,
    /// By id.
    probes: Vec<Option<Probe>>,
    free: Vec<ProbeId>,
    /// Each with the columns that matter to its probes.
    tables: BTreeMap<TableId, (Finder, ColumnCounts)>,
    stirred: Vec<ProbeId>,
    /// The probes that a row has found as it was and as it is. They are kept for their memory.
    found: [Vec<FeedId>; 2],
}

impl Key {
    /// The columns of what it gives, and of its order.
    fn given(&self, table: &Table) -> ColumnSet {
        let given = match self.gives {
            Gives::Values(column) | Gives::Ranks { column, .. } => [column].into_iter().collect(),
            Gives::Rows => (0..table.columns.len() as u16).collect(),
            Gives::Totals(columns) => columns,
            Gives::Count => ColumnSet::default(),
        };
        let order = self.rows.top.iter().flat_map(|it| &it.order);
        order.fold(given, |all, key| all.with(key.column.place))
    }

    /// Whether its anchors should end where its list does from the start. Each listed value would then be a range.
    pub(super) fn is_narrowed_eagerly(&self) -> bool {
        self.rows.filter.size() <= MAX_EAGERLY_NARROWED_SIZE
    }
}

impl Summary {
    fn of(key: &Key, anchors: Option<&Anchors>, schema: &Schema) -> Self {
        let (filter, given) = (&key.rows.filter, key.given(schema.table(key.rows.table)));
        Self {
            columns: given.union(filter.columns(0)),
            given,
            has_exact_anchors: anchors.is_some_and(|it| it.are_exact),
            comparisons: filter.comparisons().max(1),
            patterns: filter.patterns(),
            size: filter.size(),
            bytes: FEED_BYTES + filter.bytes() + anchors.map_or(0, Anchors::bytes),
            has_rule: key.rows.has_rule(),
            gives_values: matches!(key.gives, Gives::Values(_) | Gives::Count),
        }
    }
}

impl Probe {
    /// Whether so many rows have found it in vain that moving its anchors would cost less.
    pub(super) fn is_too_wide(&self) -> bool {
        self.misses as usize > MISSES_PER_NARROWED_VALUE * (1 + self.summary.size)
    }

    /// The rows within its limit.
    pub(super) fn shown(&self) -> impl Iterator<Item = &Place> {
        self.kept.list.iter().flat_map(List::shown)
    }

    pub(super) fn gives_values(&self) -> bool {
        self.summary.gives_values
    }

    pub(super) fn values(&self) -> &Values {
        self.kept.values.as_ref().expect("it gives values")
    }

    pub(super) fn values_mut(&mut self) -> &mut Values {
        self.kept.values.as_mut().expect("it gives values")
    }

    /// Starts to fetch what a move reads.
    pub(super) fn prefetch_contents(&self) {
        self.kept.values.iter().for_each(Values::prefetch);
        self.anchors.iter().for_each(Anchors::prefetch);
    }

    pub(super) fn list_mut(&mut self) -> &mut List {
        self.kept.list.as_mut().expect("it has a limit")
    }

    pub(super) fn anchor_count(&self) -> usize {
        self.anchors.as_ref().map_or(0, |it| it.len())
    }

    fn bytes(&self) -> usize {
        self.summary.bytes
            + self.kept.list.as_ref().map_or(0, List::bytes)
            + self.kept.values.as_ref().map_or(0, Values::bytes)
    }

    /// Takes more memory if it has grown. Says whether one of its feeds had that to give.
    pub(super) fn renew_lease(&mut self, open: &OpenFeeds) -> bool {
        let bytes = self.bytes();
        if bytes <= self.leased_bytes {
            return true;
        }
        let lease = |&id: &FeedId| open.watchers.lease_for(open.get(id), bytes);
        self.lease = None;
        self.lease = self.feeds.iter().find_map(lease);
        self.leased_bytes = self.lease.as_ref().map_or(0, |_| bytes);
        self.lease.is_some()
    }

    pub(super) fn payer(&self) -> FeedId {
        *self.feeds.first().expect("a probe has a feed")
    }

    fn fresh_seal(&self) -> u64 {
        seal_of((&self.key, &self.summary, &self.anchors))
    }

    /// Whether it keeps a row that has found it. One of its feeds pays for the test.
    fn keeps(&mut self, row: RowRef<'_>, place: &mut LastOrder, open: &mut OpenFeeds) -> bool {
        let (filter, summary) = (&self.key.rows.filter, &self.summary);
        // Nothing else may be asked of a hidden row.
        if summary.has_rule
            && !summary.has_exact_anchors
            && let Some(work) = work_if_hidden(filter, row)
        {
            open.charge(self.payer(), work);
            return false;
        }
        if (self.kept.list.as_ref()).is_some_and(|it| !it.reaches(row, place)) {
            self.misses = self.misses.saturating_add(1);
            open.charge(self.payer(), 1);
            return false;
        }
        let (is_kept, work) = (
            summary.has_exact_anchors || filter.accepts(row),
            work_on(row, summary.comparisons, summary.patterns),
        );
        match is_kept && !summary.gives_values {
            true => open.charge_updates(self.payer(), work / COMPARISONS_PER_UPDATE),
            false => open.charge(self.payer(), work),
        }
        is_kept
    }
}

impl Probes {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            ids: HashMap::with_hasher(hasher),
            probes: Vec::new(),
            free: Vec::new(),
            tables: BTreeMap::new(),
            stirred: Vec::new(),
            found: Default::default(),
        }
    }

    pub(super) fn find(&self, key: &Key) -> Option<ProbeId> {
        let id = *self.ids.get(key)?;
        check(self.try_get(id).is_some_and(|it| it.key == *key), "probes");
        Some(id)
    }

    pub(super) fn try_get(&self, id: ProbeId) -> Option<&Probe> {
        self.probes.get(id.0.place())?.as_ref()
    }

    pub(super) fn get(&self, id: ProbeId) -> &Probe {
        self.try_get(id).expect("the probe is open")
    }

    pub(super) fn get_mut(&mut self, id: ProbeId) -> &mut Probe {
        (self.probes[id.0.place()].as_mut()).expect("the probe is open")
    }

    /// Starts to fetch what a change reads.
    fn prefetch(&self, id: ProbeId) {
        let lines = std::mem::offset_of!(Probe, kept.values).div_ceil(align_of::<Probe>());
        reprise_store::prefetch_lines(&raw const self.probes[id.0.place()], lines);
    }

    /// The same for the probes that some changed rows may find.
    pub(super) fn warm<'a>(&self, table: TableId, rows: impl Iterator<Item = RowRef<'a>>) {
        if let Some((finder, _)) = self.tables.get(&table) {
            finder.warm(rows, |id| self.prefetch(ProbeId(id)));
        }
    }

    /// The same for settling those of some probes that come soon, if they give values, or else if they do not.
    pub(super) fn prefetch_ahead(&self, ids: &[ProbeId], are_values: bool) {
        let at = |place| {
            self.try_get(*ids.get(place)?)
                .filter(|it| it.gives_values() == are_values)
        };
        at(2 * PREFETCH_DISTANCE)
            .into_iter()
            .for_each(reprise_store::prefetch);
        if let Some(Probe { kept, .. }) = at(PREFETCH_DISTANCE) {
            kept.list.iter().for_each(List::prefetch);
            kept.values.iter().for_each(Values::prefetch);
        }
    }

    /// Opens a probe for one feed. No row after `edge` will find it.
    pub(super) fn open(
        &mut self,
        feed: FeedId,
        key: Key,
        kept: Kept,
        edge: Option<&Edge>,
        schema: &Schema,
    ) -> ProbeId {
        let id = self.free.pop().unwrap_or_else(|| {
            self.probes.push(None);
            ProbeId(FeedId(self.probes.len() as u32 - 1))
        });
        let (finder, counts) = (self.tables.entry(key.rows.table))
            .or_insert_with(|| (Finder::new(self.ids.hasher()), ColumnCounts::default()));
        let anchors = choose_anchors(&key.rows, edge, finder, schema);
        let summary = Summary::of(&key, anchors.as_ref(), schema);
        finder.insert(id.0, anchors.as_ref());
        counts.add(summary.columns);
        self.ids.insert(key.clone(), id);

        let mut probe = Probe {
            key,
            summary,
            anchors,
            seal: 0,
            kept,
            hits: Hits::new(),
            misses: 0,
            is_stirred: false,
            feeds: FeedSet::of(feed),
            leased_bytes: 0,
            lease: None,
        };
        probe.seal = probe.fresh_seal();
        self.probes[id.0.place()] = Some(probe);
        id
    }

    /// Gives a probe a key that none has, on the same table, or only another edge. Returns the [work](Anchors::work_after).
    pub(super) fn shift(
        &mut self,
        id: ProbeId,
        key: Option<Key>,
        edge: Option<&Edge>,
        schema: &Schema,
    ) -> usize {
        self.check_found(id, self.get(id));
        let probe = self.probes[id.0.place()].as_mut().expect("it was checked");
        let table = probe.key.rows.table;
        let (finder, counts) = self.tables.get_mut(&table).expect("it was checked");
        if let Some(key) = key {
            self.ids.remove(&probe.key);
            self.ids.insert(key.clone(), id);
            probe.key = key;
        }
        let anchors = choose_anchors(&probe.key.rows, edge, finder, schema);
        finder.replace(id.0, probe.anchors.as_ref(), anchors.as_ref());
        let summary = Summary::of(&probe.key, anchors.as_ref(), schema);
        counts.replace(probe.summary.columns, summary.columns);
        let work = (anchors.as_ref()).map_or(0, |it| it.work_after(probe.anchors.as_ref()));
        (probe.anchors, probe.summary, probe.misses) = (anchors, summary, 0);
        probe.seal = probe.fresh_seal();
        work
    }

    /// Closes the probe if that was its last feed.
    pub(super) fn leave(&mut self, feed: FeedId, id: ProbeId) {
        let is_last = |probe: &mut Probe| {
            check(probe.feeds.remove(&feed), "probes");
            probe.feeds.is_empty()
        };
        let Some(probe) = self.probes[id.0.place()].take_if(is_last) else {
            return;
        };
        self.check_found(id, &probe);
        probe.kept.check_seals();
        let (finder, counts) =
            (self.tables.get_mut(&probe.key.rows.table)).expect("it was checked");
        finder.remove(id.0, probe.anchors.as_ref());
        counts.remove(probe.summary.columns);
        self.ids.remove(&probe.key);
        self.free.push(id);
    }

    /// One more than the highest id ever given out.
    pub(super) fn id_count(&self) -> usize {
        self.probes.len()
    }

    /// Checks the probe that has this number, if there is one. Returns about the bytes that it read.
    pub(super) fn audit(&self, id: FeedId, is_bound: impl Fn(FeedId, ProbeId) -> bool) -> usize {
        let id = ProbeId(id);
        let Some(probe) = self.try_get(id) else {
            return 0;
        };
        self.check_found(id, probe);
        probe.kept.check_seals();
        check(!probe.is_stirred && probe.hits.is_empty(), "probes");
        check(probe.feeds.iter().all(|&it| is_bound(it, id)), "probes");
        probe.bytes() + size_of::<Place>() * probe.feeds.len()
    }

    #[cfg(test)]
    pub(super) fn first_mut(&mut self) -> &mut Probe {
        self.probes[0].as_mut().unwrap()
    }

    fn check_found(&self, id: ProbeId, probe: &Probe) {
        check(probe.fresh_seal() == probe.seal, "probes");
        let is_found = (self.tables.get(&probe.key.rows.table)).is_some_and(|(finder, counts)| {
            counts.covers(probe.summary.columns) && finder.has(id.0)
        });
        check(is_found, "probes");
    }

    /// Forgets the tables that have no probe left, whose numbers may be about to change.
    pub(super) fn forget_idle_tables(&mut self) {
        // A finder is empty even if it has probes that no row can find.
        let used = BTreeSet::from_iter(self.ids.keys().map(|it| it.rows.table));
        self.tables.retain(|table, _| used.contains(table));
    }

    /// As for a [`Finder`].
    pub(super) fn gate_payers(&self, table: TableId) -> impl Iterator<Item = (FeedId, usize)> {
        let payers = self.tables.get(&table).map(|it| it.0.gate_payers());
        let payer = |(id, work)| Some((self.try_get(ProbeId(id))?.payer(), work));
        payers.into_iter().flatten().filter_map(payer)
    }

    /// Stirs the probes that a change concerns. If it has a place among the net changes, they are given it as a hit.
    pub(super) fn search(
        &mut self,
        table: &Table,
        step: &Step<'_>,
        place: Option<u32>,
        open: &mut OpenFeeds,
    ) {
        let watched = self.tables.get(&step.table);
        let Some((finder, _)) = watched.filter(|it| step.touches(table, it.1.columns())) else {
            return;
        };
        let rows = [step.before, step.after].map(|row| row.map(|it| RowRef::new(table, it)));
        for (found, row) in self.found.iter_mut().zip(rows) {
            found.clear();
            (row.into_iter()).for_each(|row| finder.candidates(row, |id| found.push(id)));
            sort_from(found, 0);
        }
        (self.found.iter().flatten()).for_each(|&id| self.prefetch(ProbeId(id)));
        for probe in self.found.iter().flatten().map(|&id| self.get(ProbeId(id))) {
            // In a loop that does nothing else, the filters wait for memory together.
            if !probe.summary.has_exact_anchors && !probe.summary.has_rule {
                probe.key.rows.filter.prefetch();
            }
        }
        // Probes mostly have the same order and the same columns as the one before.
        let (mut orders, mut touched) = (<[LastOrder; 2]>::default(), None);
        for (id, is_found) in union(&self.found[0], &self.found[1]) {
            let probe = self.probes[id.place()].as_mut().expect("the probe is open");
            let [had, has] = [0, 1].map(|it| {
                let row = rows[it].filter(|_| is_found[it]);
                row.is_some_and(|row| probe.keeps(row, &mut orders[it], open))
            });
            let columns = probe.summary.given;
            touched.take_if(|it: &mut (ColumnSet, bool)| it.0 != columns);
            let is_hit = had != has
                || had
                    && touched
                        .get_or_insert_with(|| (columns, step.touches(table, columns)))
                        .1;
            if let Some(step) = place.filter(|_| is_hit) {
                probe.hits.push(Hit { step, had, has });
                // Hits wait in memory, as updates do.
                open.charge_updates(probe.payer(), 1);
            }
            if (is_hit || probe.misses > 0 && probe.is_too_wide()) && !probe.is_stirred {
                probe.is_stirred = true;
                self.stirred.push(ProbeId(id));
            }
        }
    }

    /// The probes that searches have stirred, and that are still open. None may have been opened since the first search.
    pub(super) fn take_stirred(&mut self) -> Vec<ProbeId> {
        let mut stirred = std::mem::take(&mut self.stirred);
        stirred.retain(|id| {
            let probe = self.probes[id.0.place()].as_mut();
            probe.is_some_and(|it| std::mem::take(&mut it.is_stirred))
        });
        stirred
    }
}

impl Kept {
    fn check_seals(&self) {
        self.list.iter().for_each(List::check_seal);
        self.values.iter().for_each(Values::check_seal);
    }
}

fn choose_anchors(
    rows: &Selection,
    edge: Option<&Edge>,
    finder: &Finder,
    schema: &Schema,
) -> Option<Anchors> {
    let narrowed = edge.map(|_| rows.through(edge, schema));
    let (narrowed, table) = (narrowed.as_ref().unwrap_or(rows), schema.table(rows.table));
    let anchors = |detail| Anchors::narrowed(narrowed, &rows.filter, (0, table), detail);
    let combined = anchors(Detail::Combined)?;
    match finder.has_room_for(&combined) {
        true => Some(combined),
        false => anchors(Detail::Single),
    }
}
