//! The store against a plain model: ordered maps of unpacked rows, with no indexes, copied whole
//! for undo.

mod plain;
mod stories;
mod tables;
mod warming;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use proptest::prelude::*;
use reprise_store::{Audit, Direction, Generation, KeyRange, Mirror, Row, Span, Store, Tables};
use reprise_types::{IndexId, TableId, Value};

use self::plain::{Model, Write};
use self::tables::{TABLES, key, pack, row, schema};

#[derive(Clone, Debug)]
enum Step {
    /// Writes the rows that a run of numbers stands for, so that trees grow and shrink by levels.
    Write {
        write: Write,
        table: u16,
        first: u32,
        count: u32,
        stride: u32,
        salt: u32,
    },
    Commit,
    Rollback,
    Checkpoint,
    Migrate(u8),
    IndexPredicate(u16),
    Scan {
        table: u16,
        index: u16,
        bounds: [(u32, usize, u8); 2],
    },
}

fn step() -> impl Strategy<Value = Step> {
    let write = prop::sample::select(&[Write::Insert, Write::Update, Write::Upsert, Write::Delete]);
    let count = prop_oneof![4 => 1..5u32, 2 => 1..200u32, 1 => 1000..3000u32];
    let first = prop_oneof![0..10u32, 0..4000u32];
    let stride = prop::sample::select(&[1, 1, 7, 1237, 3999]);
    let bound = || (0..4000u32, 1..3usize, 0..3u8);
    prop_oneof![
        12 => (write, 0..TABLES, first, count, stride, 0..4u32).prop_map(
            |(write, table, first, count, stride, salt)| Step::Write { write, table, first, count, stride, salt }
        ),
        3 => Just(Step::Commit),
        2 => Just(Step::Rollback),
        2 => Just(Step::Checkpoint),
        1 => (0..4u8).prop_map(Step::Migrate),
        1 => (0..TABLES).prop_map(Step::IndexPredicate),
        4 => (0..TABLES, 0..4u16, [bound(), bound()])
            .prop_map(|(table, index, bounds)| Step::Scan { table, index, bounds }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_store_agrees_with_a_plain_model(steps in prop::collection::vec(step(), 1..80)) {
        let mut trial = Trial::new();
        steps.into_iter().for_each(|step| trial.take(step));
        trial.finish();
    }
}

struct Trial {
    store: Store,
    model: Model,
    /// The model as of the last commit.
    committed: Model,
    /// The rows according to the committed changes alone.
    followed: BTreeMap<(TableId, Row), Row>,
    views: Vec<(Tables, Model)>,
    /// Follows the committed changes, since the last migration.
    mirror: Mirror,
}

impl Trial {
    fn new() -> Self {
        let store = Store::new(schema(0));
        Self {
            mirror: mirror_of(&store),
            store,
            model: Model::new(schema(0)),
            committed: Model::new(schema(0)),
            followed: BTreeMap::new(),
            views: Vec::new(),
        }
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Write {
                write,
                table,
                first,
                count,
                stride,
                salt,
            } => {
                for number in (0..count).map(|place| (first + place * stride) % 4000) {
                    self.write(write, TableId(table), row(table, number, salt));
                }
            }
            Step::Commit => self.commit(),
            Step::Rollback => {
                self.store.rollback();
                self.model = self.committed.clone();
            }
            Step::Checkpoint => {
                self.commit();
                self.views
                    .push((self.store.checkpoint(), self.model.clone()));
            }
            Step::Migrate(version) => {
                self.commit();
                let is_allowed = self.model.migrate(schema(version));
                assert_eq!(self.store.migrate(schema(version)).is_ok(), is_allowed);
                self.mirror = mirror_of(&self.store);
                self.committed = self.model.clone();
            }
            Step::IndexPredicate(table) => {
                self.commit();
                self.store
                    .add_partial_index(TableId(table), Arc::new(passes));
                self.mirror = mirror_of(&self.store);
            }
            Step::Scan {
                table,
                index,
                bounds,
            } => self.scan(TableId(table), index, bounds),
        }
    }

    fn write(&mut self, write: Write, id: TableId, values: Vec<Value>) {
        let table = self.model.schema.table(id);
        let (packed, primary_key) = (pack(table, &values), key(table, 0, &values, usize::MAX));
        let found = self
            .store
            .tables()
            .get(id, &primary_key)
            .map(<[u8]>::to_vec);
        assert_eq!(
            found,
            self.model.get(id, &values).map(|row| pack(table, row))
        );
        // This kind of read leaves a hint. Some writes then have a fresh one, and others an old one.
        if self.store.pending().len().is_multiple_of(2) {
            let hinted = self.store.get_by(id, IndexId::PRIMARY, &primary_key);
            assert_eq!(hinted, found.as_deref());
        }

        let result = match write {
            Write::Insert => self.store.insert(id, &packed),
            Write::Update => self.store.update(id, &packed).map(|()| None),
            Write::Upsert => self.store.upsert(id, &packed),
            Write::Delete => Ok(self.store.delete(id, &primary_key).then_some(0)),
        };
        assert_eq!(result, self.model.write(write, id, values));
    }

    fn commit(&mut self) {
        let mut changes = Vec::new();
        self.store.commit(&mut changes);
        self.committed = self.model.clone();
        for change in changes {
            assert_ne!(change.before, change.after);
            (self.mirror).write(change.table, &change.key, change.after.as_deref());
            let before = match change.after {
                Some(after) => self.followed.insert((change.table, change.key), after),
                None => self.followed.remove(&(change.table, change.key)),
            };
            assert_eq!(before, change.before);
        }
    }

    fn scan(&self, id: TableId, index: u16, bounds: [(u32, usize, u8); 2]) {
        let (tables, table) = (self.store.tables(), self.model.schema.table(id));
        let index = IndexId(index % table.indexes.len() as u16);
        let bounds = bounds.map(
            |(number, columns, kind)| match (kind, row(id.0, number, 0)) {
                (0, _) => Bound::Unbounded,
                (1, row) => Bound::Included((row, columns)),
                (_, row) => Bound::Excluded((row, columns)),
            },
        );
        let [lower, upper] = (bounds.clone())
            .map(|bound| bound.map(|(row, columns)| key(table, index.0, &row, columns)));
        let range = KeyRange::new(
            lower.as_ref().map(|key| &key[..]),
            upper.as_ref().map(|key| &key[..]),
        );

        let mut expected = self.model.scan(id, index, bounds);
        for direction in [Direction::Forward, Direction::Backward] {
            assert!(tables.scan(id, index, &range, direction).eq(&expected));
            for count in [0, 1, 17, usize::MAX] {
                let mut scan = self.store.scan(id, index, &range, direction);
                assert!(scan.first_rows(count).eq(expected.iter().take(count)));
            }
            if let [middle, rest @ ..] = &expected[expected.len() / 2..] {
                let range = tables.range_after(id, index, &range, direction, middle);
                assert!(tables.scan(id, index, &range, direction).eq(rest));
            }
            expected.reverse();
        }
    }

    fn finish(mut self) {
        self.commit();
        let rows = (0..TABLES).flat_map(|id| self.store.tables().rows(TableId(id)));
        assert!(rows.eq(self.followed.values().map(|row| &row[..])));

        check_rows(self.mirror.tables(), &self.model);
        assert_eq!(self.mirror.difference(self.store.tables()), None);
        self.views.push((self.store.checkpoint(), self.model));
        for (place, (view, model)) in self.views.iter().enumerate() {
            check_view(view, model);
            for (earlier, _) in self.views[..place].iter().rev().take(2) {
                check_sweeps(earlier, view);
            }
        }
    }
}

/// It depends on every column, so a write that changes no key may change it.
fn passes(row: &[u8]) -> bool {
    row.iter().fold(0, |sum, &byte| sum + u32::from(byte)) % 3 != 0
}

fn mirror_of(store: &Store) -> Mirror {
    let tables = 0..store.tables().schema().tables.len() as u16;
    Mirror::new(store.freeze(), tables.map(TableId).collect())
}

fn check_view(view: &Tables, model: &Model) {
    check_rows(view, model);
    let mut stored = 0;
    for (_, _, mut sweep) in view.clone().into_sweeps() {
        let mut weigh = |span: Span<'_>| match span {
            Span::Written { entry, .. } => stored += entry.len() as u64 + 4,
            Span::Unchanged { .. } => unreachable!("all of it was asked for"),
        };
        while sweep.advance(None, None, &mut weigh) {}
    }
    assert_eq!(view.logical_bytes() + view.index_bytes(), stored);
    for id in (0..model.schema.tables.len() as u16).map(TableId) {
        assert_eq!(view.counter(id), model.counter(id));
    }
}

fn check_rows(view: &Tables, model: &Model) {
    let mut bytes = 0;
    for (id, table) in (0..).map(TableId).zip(&model.schema.tables) {
        for index in (0..table.indexes.len() as u16).map(IndexId) {
            let expected = model.scan(id, index, [Bound::Unbounded, Bound::Unbounded]);
            assert!(
                view.scan(id, index, &KeyRange::all(), Direction::Forward)
                    .eq(&expected)
            );
            assert_eq!(view.len(id), expected.len() as u64);

            // The audit sees to it that a table with an index predicate has no others.
            let all = KeyRange::all();
            let mut entries = view.partial_entries(id, index, &all, Direction::Forward);
            let partial = std::iter::from_fn(|| entries.next().map(|it| entries.row(it)));
            assert!((partial.filter(|it| passes(it))).eq(expected.iter().filter(|it| passes(it))));
        }
        bytes += view.rows(id).map(|row| row.len() as u64).sum::<u64>();
    }
    assert_eq!(view.logical_bytes(), bytes);
    assert_eq!(Audit::new(view.clone()).finish(), Ok(view.hash()));
}

/// What a sweep calls unchanged, taken from the earlier view, must complete what it calls written.
fn check_sweeps(earlier: &Tables, later: &Tables) {
    for id in (0..TABLES).map(TableId) {
        let old = primary_entries(earlier, id, None, &BTreeMap::new());
        let patched = primary_entries(later, id, later.generation_of(&earlier.moment()), &old);
        assert!(patched == primary_entries(later, id, None, &BTreeMap::new()));
    }
}

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

fn primary_entries(
    view: &Tables,
    id: TableId,
    since: Option<Generation>,
    old: &Entries,
) -> Entries {
    let (_, _, mut sweep) = view.clone().into_sweeps().find(|it| it.0 == id).unwrap();
    let (mut entries, mut run_start) = (Entries::new(), None);
    let mut visit = |span: Span<'_>| match span {
        Span::Written { key, entry } => {
            run_start = None;
            entries.insert(key.to_vec(), entry.to_vec());
        }
        Span::Unchanged { first, last } => {
            let start = run_start.replace(last.to_vec()).unwrap_or(first.to_vec());
            let kept = old.range(start..=last.to_vec());
            entries.extend(kept.map(|(key, entry)| (key.clone(), entry.clone())));
        }
    };
    while sweep.advance(since, None, &mut visit) {}
    entries
}
