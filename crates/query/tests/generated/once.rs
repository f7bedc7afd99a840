//! One-off queries, against trying every combination of rows.

use std::cmp::Ordering;

use rand::Rng;
use rand::seq::IndexedRandom;
use reprise_query::Budget;
use reprise_store::Store;
use reprise_types::{Bytes, Error, Identity, TableId, Type, Value, Visibility};

use crate::condition::{Column, Condition, Operand, Terms, order, plain};
use crate::subquery::Top;
use crate::world::{Row, STORED_TABLES, VIEWERS, World, pack};
use crate::{Dice, for_each_seed, ranking};

const NAMES: [&str; 3] = ["a", "b", "c"];

/// The part of a query that says which rows.
struct Source {
    viewer: Identity,
    tables: Vec<TableId>,
    terms: Terms,
    conditions: Vec<Condition>,
    sql: String,
}

#[test]
fn rows_come_in_order_and_match_a_naive_evaluation() {
    for_each_seed(|dice| {
        let world = World::generate(dice);
        (0..30).for_each(|_| check_rows(dice, &world));
    });
}

#[test]
fn counts_and_sums_match_a_naive_evaluation_or_overflow() {
    for_each_seed(|dice| {
        let world = World::generate(dice);
        (0..10).for_each(|_| check_totals(dice, &world));
    });
}

#[test]
fn groups_and_their_least_and_greatest_values_match_a_naive_evaluation() {
    for_each_seed(|dice| {
        let world = World::generate(dice);
        (0..10).for_each(|_| check_groups(dice, &world));
    });
}

/// A read steps over a few hidden rows for a flat charge, and these worlds have only a few.
#[test]
fn a_query_costs_the_same_with_hidden_rows_as_without_them() {
    for_each_seed(|dice| {
        let world = World::generate(dice);
        let tables = &world.schema.tables;
        // A rule's subqueries read hidden rows by right.
        if (tables.iter())
            .any(|it| matches!(&it.visibility, Visibility::Rule(it) if it.contains("SELECT")))
        {
            return;
        }
        (0..30).for_each(|_| check_cost(dice, &world));
    });
}

fn check_cost(dice: &mut Dice, world: &World) {
    let source = Source::generate(dice, world);
    let mut visible = Store::new(world.schema.clone());
    for id in (0..STORED_TABLES).map(TableId) {
        for row in world.visible_rows(world.store.tables(), source.viewer, id) {
            (visible.upsert(id, &pack(world.schema.table(id), &row))).unwrap();
        }
    }
    (world.catalog.index_predicates())
        .for_each(|(id, predicate)| visible.add_partial_index(id, predicate));
    let sql = format!("SELECT a.* {}", source.sql) + ["", " LIMIT 1"].choose(dice).unwrap();
    let query = world.catalog.query(&sql, source.viewer).unwrap();
    let live = world.catalog.live(&sql, source.viewer).ok();

    let [with, without] = [&world.store, &visible].map(|store| {
        let (mut once, mut loaded) = (Budget::UNLIMITED, Budget::UNLIMITED);
        query.spend(store.tables(), &mut once).unwrap();
        (live.iter()).for_each(|it| drop(it.load(store.tables(), &mut loaded).unwrap()));
        [once, loaded].map(|it| Budget::UNLIMITED.rows - it.rows)
    });
    assert_eq!(with, without, "{sql}");
}

/// The groups are ordered by size, and then by their keys, so there are no ties.
fn check_groups(dice: &mut Dice, world: &World) {
    let source = Source::generate(dice, world);
    let mut columns = source.terms.columns.clone();
    columns.retain(|(_, ty)| !matches!(ty, Type::List(_)));
    let count = dice.random_range(0..3);
    let keys = Vec::from_iter(columns.choose_multiple(dice, count).map(|it| it.0));
    let (column, is_max) = (columns.choose(dice).unwrap().0, dice.random::<bool>());

    let name = |column| Operand::Column(column).sql(&NAMES);
    let extreme = format!("{}({})", if is_max { "MAX" } else { "MIN" }, name(column));
    let list = Vec::from_iter(keys.iter().map(|&it| name(it))).join(", ");
    let sql = match keys.first() {
        None => format!("SELECT {extreme} {}", source.sql),
        Some(&first) => format!(
            "SELECT {extreme}, {} {} GROUP BY {list} ORDER BY COUNT(*) DESC, {list} LIMIT 4",
            name(first),
            source.sql
        ),
    };

    let order = Vec::from_iter(keys.iter().map(|&it| (it, false)));
    let mut matches = source.matches(world);
    matches.sort_by(|a, b| compare(&order, a, b));
    let mut groups = Vec::from_iter(matches.chunk_by(|a, b| compare(&order, a, b).is_eq()));
    groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
    groups.truncate(4);
    groups.extend((keys.is_empty() && matches.is_empty()).then_some(&[][..]));

    let query = world.catalog.query(&sql, source.viewer).unwrap();
    let found = query.run(world.store.tables(), Budget::UNLIMITED).unwrap();
    assert_eq!(found.len(), groups.len(), "{sql}");
    for (row, group) in found.iter().zip(groups) {
        let Value::Struct(row) =
            Value::from_packed(&Type::Struct(query.columns().into()), row).unwrap()
        else {
            unreachable!("a row is a struct")
        };
        let known = group.iter().filter(|rows| cell(rows, column).is_some());
        let best = known.min_by(|a, b| compare(&[(column, is_max)], a, b));
        let mut expected = vec![best.and_then(|rows| cell(rows, column))];
        expected.extend(keys.first().map(|&first| cell(&group[0], first)));
        for (place, expected) in expected.into_iter().enumerate() {
            let is_same = match (cell(std::slice::from_ref(&row), (0, place)), expected) {
                (Some(found), Some(expected)) => crate::condition::order(&found, &expected).is_eq(),
                (found, expected) => found == expected,
            };
            assert!(is_same, "{sql}: {row:?}");
        }
    }
}

fn check_rows(dice: &mut Dice, world: &World) {
    let mut source = Source::generate(dice, world);
    let selected: Vec<_> = source
        .terms
        .columns
        .choose_multiple(dice, 4)
        .map(|it| it.0)
        .collect();
    let keys = match dice.get_stream() {
        ranking::STREAM => source.rank(dice, world),
        _ => source.sort_keys(dice, world),
    };
    let (offset, limit) = *[(0, 9999), (0, 9999), (0, 1), (2, 3), (1, 0)]
        .choose(dice)
        .unwrap();

    let name = |column| Operand::Column(column).sql(&NAMES);
    let items: Vec<_> = (0..)
        .zip(&selected)
        .map(|(n, &it)| format!("{} AS r{n}", name(it)))
        .collect();
    let mut sql = format!("SELECT {} {}", items.join(", "), source.sql);
    for (place, &(column, is_descending)) in keys.iter().enumerate() {
        let (lead, way) = (
            if place == 0 { " ORDER BY" } else { "," },
            if is_descending { "DESC" } else { "ASC" },
        );
        sql += &format!("{lead} {} {way}", name(column));
    }
    sql += &format!(" LIMIT {limit} OFFSET {offset}");
    let found = run(world, &sql, source.viewer).unwrap_or_else(|error| panic!("{sql}: {error}"));

    let mut expected = source.matches(world);
    expected.sort_by(|left, right| compare(&keys, left, right));
    assert_eq!(
        found.len(),
        expected.len().saturating_sub(offset).min(limit),
        "{sql}"
    );

    // Rows that tie may come in any order, but none may come twice.
    let mut unused: Vec<_> = expected
        .iter()
        .map(|rows| (rows, source.project(world, &selected, rows)))
        .collect();
    for (row, peer) in found.iter().zip(expected.iter().skip(offset)) {
        let place = unused
            .iter()
            .position(|(rows, it)| it == row && compare(&keys, rows, peer).is_eq());
        unused.swap_remove(place.unwrap_or_else(|| panic!("{sql}: {row:?} is out of place")));
    }
}

fn check_totals(dice: &mut Dice, world: &World) {
    let source = Source::generate(dice, world);
    let is_integer = |ty: &Type| matches!(ty, Type::U8 | Type::U64 | Type::I16 | Type::I64);
    let integers: Vec<_> = source
        .terms
        .columns
        .iter()
        .filter(|(_, ty)| is_integer(ty))
        .collect();
    let (column, ty) = integers.choose(dice).unwrap();
    let name = Operand::Column(*column).sql(&NAMES);
    let sql = format!(
        "SELECT COUNT(*), count({name}) known, SUM({name}) {}",
        source.sql
    );

    let matches = source.matches(world);
    let addends = matches
        .iter()
        .filter_map(|rows| match cell(rows, *column)? {
            Value::Integer(integer) => Some(integer),
            other => unreachable!("{other:?} is not an integer"),
        });
    let addends: Vec<_> = addends.collect();
    let sum = (!addends.is_empty()).then(|| Box::new(Value::Integer(addends.iter().sum())));
    let widest = if matches!(ty, Type::U8 | Type::U64) {
        Type::U64
    } else {
        Type::I64
    };

    let mut expected = [matches.len(), addends.len()]
        .map(|count| (count as u64).to_be_bytes())
        .concat();
    let fits = Value::Option(sum)
        .pack(&Type::Option(Box::new(widest)), &mut expected)
        .is_ok();
    match run(world, &sql, source.viewer) {
        Ok(found) => assert!(fits && found == [expected], "{sql}"),
        Err(error) => assert!(
            !fits && error.message.contains("does not fit"),
            "{sql}: {error}"
        ),
    }
}

fn run(world: &World, sql: &str, viewer: Identity) -> Result<Vec<Bytes>, Error> {
    world
        .catalog
        .query(sql, viewer)?
        .run(world.store.tables(), Budget::UNLIMITED)
}

fn cell(rows: &[Row], column: Column) -> Option<Value> {
    Operand::Column(column).value(&rows.iter().collect::<Vec<_>>(), Identity::WORLD)
}

fn compare(keys: &[(Column, bool)], left: &[Row], right: &[Row]) -> Ordering {
    keys.iter()
        .fold(Ordering::Equal, |so_far, &(column, is_descending)| {
            let ordering = match (cell(left, column), cell(right, column)) {
                (Some(left), Some(right)) => order(&left, &right),
                (left, right) => left.is_some().cmp(&right.is_some()),
            };
            so_far.then(if is_descending {
                ordering.reverse()
            } else {
                ordering
            })
        })
}

impl Source {
    fn generate(dice: &mut Dice, world: &World) -> Self {
        let first = TableId(dice.random_range(0..STORED_TABLES));
        let mut source = Self {
            viewer: *VIEWERS.choose(dice).unwrap(),
            tables: vec![first],
            terms: Terms::new(dice, &world.schema.tables).beside(0, world.schema.table(first)),
            conditions: Vec::new(),
            sql: format!("FROM t{first} a"),
        };
        (0..*[0, 0, 1, 2].choose(dice).unwrap()).for_each(|_| source.join(dice, world));

        if dice.random_bool(0.9) {
            let depth = dice.random_range(0..4);
            let condition = source.terms.condition(dice, depth);
            source.sql += &format!(" WHERE {}", condition.sql(&NAMES));
            source.conditions.push(condition);
        }
        source
    }

    /// Joins a table by one of its indexes, if an earlier column is of the right type.
    fn join(&mut self, dice: &mut Dice, world: &World) {
        let (id, side) = (
            TableId(dice.random_range(0..STORED_TABLES)),
            self.tables.len(),
        );
        let table = world.schema.table(id);
        let place = usize::from(table.indexes.choose(dice).unwrap().columns[0]);
        let alike = self
            .terms
            .columns
            .iter()
            .filter(|(_, ty)| ty == plain(&table.columns[place].ty));
        let Some(&earlier) = alike.map(|it| it.0).collect::<Vec<_>>().choose(dice) else {
            return;
        };

        let link = Condition::Compare(
            Operand::Column(earlier),
            "=",
            Operand::Column((side, place)),
        );
        self.sql += &format!(" JOIN t{id} AS {} ON {}", NAMES[side], link.sql(&NAMES));
        self.conditions.push(link);
        self.tables.push(id);
        let added = self.terms.beside(side, table);
        self.terms.columns.extend(added.columns);
    }

    /// Returns an order, and adds conditions on some of its columns.
    fn rank(&mut self, dice: &mut Dice, world: &World) -> Vec<(Column, bool)> {
        let table = world.schema.table(self.tables[0]);
        let mut order = Top::generate(dice, table).order;
        for condition in ranking::entangle(dice, table, &mut order) {
            // Each join has one condition of its own.
            let has_where = self.conditions.len() >= self.tables.len();
            let lead = if has_where { "AND" } else { "WHERE" };
            self.sql += &format!(" {lead} {}", condition.sql(&NAMES));
            self.conditions.push(condition);
        }
        let key = |(place, is_descending)| ((0, place), is_descending);
        order.into_iter().map(key).collect()
    }

    /// Half the time they follow an index, so that the planner can leave out the sort.
    fn sort_keys(&self, dice: &mut Dice, world: &World) -> Vec<(Column, bool)> {
        let (count, is_descending) = (dice.random_range(0..4), dice.random::<bool>());
        let indexes = &world.schema.table(self.tables[0]).indexes;
        let columns: Vec<_> = if dice.random() {
            let places = indexes
                .choose(dice)
                .unwrap()
                .columns
                .iter()
                .chain(&indexes[0].columns);
            places
                .skip(dice.random_range(0..2))
                .take(count)
                .map(|&place| (0, place.into()))
                .collect()
        } else {
            let chosen = self.terms.columns.choose_multiple(dice, count);
            chosen
                .filter(|(_, ty)| !matches!(ty, Type::List(_)))
                .map(|it| it.0)
                .collect()
        };
        columns
            .into_iter()
            .map(|column| (column, is_descending ^ dice.random_bool(0.1)))
            .collect()
    }

    fn matches(&self, world: &World) -> Vec<Vec<Row>> {
        let visible = |&id| world.visible_rows(world.store.tables(), self.viewer, id);
        let tables: Vec<_> = self.tables.iter().map(visible).collect();
        let combinations = tables.iter().fold(vec![Vec::new()], |so_far, rows| {
            so_far
                .iter()
                .flat_map(|start| rows.iter().map(|row| [&start[..], &[row]].concat()))
                .collect()
        });
        let reading = world.reading(world.store.tables(), self.viewer);
        let condition = Condition::And(self.conditions.clone()).resolved(reading);
        let holds = |rows: &Vec<&Row>| condition.truth(rows, self.viewer) == Some(true);
        combinations
            .into_iter()
            .filter(holds)
            .map(|rows| rows.into_iter().cloned().collect())
            .collect()
    }

    fn project(&self, world: &World, columns: &[Column], rows: &[Row]) -> Vec<u8> {
        let mut packed = Vec::new();
        for &(side, place) in columns {
            let ty = &world.schema.table(self.tables[side]).columns[place].ty;
            rows[side][place].pack(ty, &mut packed).unwrap();
        }
        packed
    }
}
