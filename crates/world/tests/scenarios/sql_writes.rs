//! A write hits exactly the rows that a query with its condition finds. Generated conditions are run as a `SELECT`, an
//! `UPDATE` and a `DELETE`, and all three are held against a plain evaluator.

use std::cmp::Ordering;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reprise_query::{Budget, Catalog};
use reprise_types::evolution::parse_type;
use reprise_types::input::{Action, Packing};
use reprise_types::*;

use crate::bulk;
use crate::stage::*;

type Dice = rand_chacha::ChaCha8Rng;
/// Its values of [`COLUMNS`].
type Row = [Option<u8>; 3];
type Rows = Vec<Row>;
/// What something comes to for a row.
type Meaning<T> = Box<dyn Fn(&Row) -> T>;
type Holds = fn(Ordering) -> bool;

const TABLES: [&str; 2] = ["item", "sale"];
/// An unnamed formula is shown as `value` too.
const COLUMNS: [&str; 3] = ["id", "value", "owner"];
const COMPARISONS: [(&str, Holds); 4] = [
    ("=", Ordering::is_eq),
    ("<>", Ordering::is_ne),
    ("<", Ordering::is_lt),
    (">=", Ordering::is_ge),
];

struct Generator<'a> {
    dice: &'a mut Dice,
    tables: &'a [Rows; 2],
    subqueries: usize,
}

fn compare(left: Option<u8>, accepts: fn(Ordering) -> bool, right: Option<u8>) -> Option<bool> {
    Some(accepts(left?.cmp(&right?)))
}

fn both(left: Option<bool>, right: Option<bool>) -> Option<bool> {
    match (left, right) {
        (Some(false), _) | (_, Some(false)) => Some(false),
        _ => left.and(right),
    }
}

fn not(truth: Option<bool>) -> Option<bool> {
    truth.map(|it| !it)
}

impl Generator<'_> {
    fn column(&mut self, table: &str) -> (String, usize) {
        let place = self.dice.random_range(0..COLUMNS.len());
        match self.dice.random() {
            true => (format!("{table}.{}", COLUMNS[place]), place),
            false => (COLUMNS[place].into(), place),
        }
    }

    fn condition(&mut self, table: &str, depth: u32) -> (String, Meaning<Option<bool>>) {
        let ((column, place), &(sign, accepts)) =
            (self.column(table), COMPARISONS.choose(self.dice).unwrap());
        let kinds = match depth {
            0 => 3,
            _ if self.subqueries >= 6 => 6,
            _ => 10,
        };
        match self.dice.random_range(0..kinds) {
            0 => {
                let number = self.dice.random_range(0..6);
                let meaning = move |row: &Row| compare(row[place], accepts, Some(number));
                (format!("{column} {sign} {number}"), Box::new(meaning))
            }
            1 => {
                let (other, at) = self.column(table);
                let meaning = move |row: &Row| compare(row[place], accepts, row[at]);
                (format!("{column} {sign} {other}"), Box::new(meaning))
            }
            2 => {
                let meaning = move |row: &Row| Some(row[place].is_some());
                (format!("{column} IS NOT NULL"), Box::new(meaning))
            }
            3 => {
                let (text, inner) = self.condition(table, depth - 1);
                (format!("NOT ({text})"), Box::new(move |it| not(inner(it))))
            }
            kind @ (4 | 5) => {
                let [(left, one), (right, other)] =
                    [(); 2].map(|()| self.condition(table, depth - 1));
                match kind {
                    4 => (
                        format!("({left} AND {right})"),
                        Box::new(move |it| both(one(it), other(it))),
                    ),
                    _ => (
                        format!("({left} OR {right})"),
                        Box::new(move |it| not(both(not(one(it)), not(other(it))))),
                    ),
                }
            }
            6 => {
                let limit = self.dice.random::<bool>().then_some(3);
                let (select, found) = self.select(depth, limit);
                let meaning = move |row: &Row| {
                    let differs = found
                        .iter()
                        .map(|&it| compare(row[place], Ordering::is_ne, it));
                    not(differs.fold(Some(true), both))
                };
                (format!("{column} IN ({select})"), Box::new(meaning))
            }
            7 => {
                let (select, found) = self.select(depth, Some(1));
                let first = found.first().copied().flatten();
                let meaning = move |row: &Row| compare(row[place], accepts, first);
                (format!("{column} {sign} ({select})"), Box::new(meaning))
            }
            _ => self.exists(table, place, depth),
        }
    }

    /// A table for a subquery, the name that it has there, and its rows.
    fn source(&mut self) -> (String, String, Rows) {
        self.subqueries += 1;
        let (table, alias) = (
            self.dice.random_range(0..2),
            format!("s{}", self.subqueries),
        );
        let from = format!("{} {alias}", TABLES[table]);
        (from, alias, self.tables[table].clone())
    }

    /// A subquery, and the values that it finds.
    fn select(&mut self, depth: u32, limit: Option<usize>) -> (String, Vec<Option<u8>>) {
        let (from, alias, mut rows) = self.source();
        let (condition, holds) = self.condition(&alias, depth - 1);
        rows.retain(|it| holds(it) == Some(true));

        let (column, place) = self.column(&alias);
        let (form, mut sorted) = (self.dice.random_range(0..4), 1);
        let item = match form {
            0 => column,
            1 => format!("{column} + 0"),
            2 => format!("COALESCE({column}, 0)"),
            _ => {
                sorted = place;
                format!("{column} AS value")
            }
        };
        let mut text = format!("SELECT {item} FROM {from} WHERE {condition}");
        if let Some(limit) = limit {
            let is_descending = self.dice.random();
            rows.sort_by_key(|it| (it[sorted], it[0]));
            if is_descending {
                rows.reverse();
            }
            rows.truncate(limit);
            let direction = if is_descending { "DESC" } else { "ASC" };
            text += &format!(" ORDER BY value {direction} LIMIT {limit}");
        }
        let values = rows.iter().map(|it| it[place].or((form == 2).then_some(0)));
        (text, values.collect())
    }

    /// The equality with the outer row comes anywhere among up to three other conditions.
    fn exists(&mut self, table: &str, place: usize, depth: u32) -> (String, Meaning<Option<bool>>) {
        let (from, alias, mut rows) = self.source();
        let (column, at) = self.column(&alias);
        let mut parts = Vec::new();
        for _ in 0..self.dice.random_range(0..4) {
            let (text, holds) = self.condition(&alias, depth - 1);
            rows.retain(|it| holds(it) == Some(true));
            parts.push(text);
        }
        let link = format!("{column} = {table}.{}", COLUMNS[place]);
        parts.insert(self.dice.random_range(0..=parts.len()), link);

        let text = format!(
            "EXISTS (SELECT 1 FROM {from} WHERE {})",
            parts.join(" AND ")
        );
        let has_partner =
            move |row: &Row| row[place].is_some() && rows.iter().any(|it| it[at] == row[place]);
        (text, Box::new(move |it| Some(has_partner(it))))
    }
}

struct Shop {
    stage: Stage,
    catalog: Catalog,
}

impl Shop {
    /// Each table also has a mark for an `UPDATE` to set, and a struct that is named as the first table is.
    fn new() -> Self {
        let columns = "{id: u8, value: option<u8>, owner: option<u8>, mark: bool, item: {id: u8}}";
        let Some(Type::Struct(columns)) = parse_type(columns) else {
            unreachable!()
        };
        let mut tables = Vec::from(TABLES.map(|it| bulk::table(it, &columns)));
        tables[0].indexes.push(bulk::index(2, false));
        tables[1].indexes.push(bulk::index(1, false));
        let reducers = Vec::new();
        let module = bulk::module(&Schema { tables, reducers }, &[], &[], &[]);
        let stage = bulk::published(module, Revision::NEWEST);
        let catalog = Catalog::new(stage.world.tables().schema().clone()).unwrap();
        Self { stage, catalog }
    }

    fn write(&mut self, sql: &str) {
        let planned = self.catalog.write(sql, &[], Identity::OWNER);
        let packing = Packing::Write(planned.unwrap_or_else(|it| panic!("{sql}: {it}")));
        let digest = None;
        value(self.stage.ask(Action::Sent { digest, packing }));
    }

    fn fill(&mut self, tables: &[Rows; 2]) {
        for (name, rows) in TABLES.iter().zip(tables) {
            let values = rows.iter().map(|row| {
                let [id, value, owner] =
                    row.map(|it| it.map_or("NULL".into(), |it| it.to_string()));
                format!(r#"({id}, {value}, {owner}, FALSE, '{{"id": {id}}}')"#)
            });
            let values = Vec::from_iter(values).join(", ");
            self.write(&format!(
                "DELETE FROM {name}; INSERT INTO {name} VALUES {values}"
            ));
        }
    }

    fn ids(&self, condition: &str) -> Vec<u8> {
        let sql = format!("SELECT id FROM item WHERE {condition} ORDER BY id");
        let query = self.catalog.query(&sql, Identity::OWNER);
        let query = query.unwrap_or_else(|it| panic!("{sql}: {it}"));
        let rows = query.run(self.stage.world.tables(), Budget::UNLIMITED);
        rows.unwrap().iter().map(|it| it[0]).collect()
    }
}

#[test]
fn a_query_an_update_and_a_delete_all_hit_the_rows_that_their_condition_means() {
    let (mut shop, mut partial_hits) = (Shop::new(), 0);
    for seed in 0..3000 {
        let dice = &mut Dice::seed_from_u64(seed);
        let tables = [(); 2].map(|()| {
            let mut maybe = || Some(dice.random_range(0..8)).filter(|&it| it < 6);
            Vec::from_iter((0..6).map(|id| [Some(id), maybe(), maybe()]))
        });
        let mut generator = Generator {
            dice,
            tables: &tables,
            subqueries: 0,
        };
        let (condition, holds) = generator.condition("item", 1 + seed as u32 % 3);
        let (hit, spared): (Vec<_>, Vec<_>) =
            (0..6_u8).partition(|&id| holds(&tables[0][usize::from(id)]) == Some(true));
        partial_hits += usize::from(!hit.is_empty() && !spared.is_empty());
        shop.fill(&tables);

        assert_eq!(shop.ids(&condition), hit, "SELECT, {seed}: {condition}");
        shop.write(&format!("UPDATE item SET mark = TRUE WHERE {condition}"));
        assert_eq!(shop.ids("mark"), hit, "UPDATE, {seed}: {condition}");
        shop.write(&format!("DELETE FROM item WHERE {condition}"));
        assert_eq!(shop.ids("id >= 0"), spared, "DELETE, {seed}: {condition}");
    }
    assert!(partial_hits > 1000, "{partial_hits}");
}

#[test]
fn the_name_of_an_outer_table_is_never_taken_for_an_inner_column() {
    let mut shop = Shop::new();
    let row = |id| [Some(id), None, None];
    shop.fill(&[vec![row(1), row(2), row(3)], vec![row(2)]]);

    for condition in [
        "EXISTS (SELECT 1 FROM sale s WHERE s.item.id = item.id)",
        "id IN (SELECT item.id FROM sale)",
        "0 < (SELECT COUNT(*) FROM sale s WHERE s.id + 0 = item.id)",
        "id IN (SELECT s.id FROM sale s WHERE s.id IN (SELECT t.id FROM sale t WHERE t.id = item.id))",
    ] {
        let (catalog, owner) = (&shop.catalog, Identity::OWNER);
        let refusals = [
            (catalog.query(&format!("SELECT id FROM item WHERE {condition}"), owner)).err(),
            (catalog.write(&format!("DELETE FROM item WHERE {condition}"), &[], owner)).err(),
        ];
        for refusal in refusals {
            let message = refusal.expect(condition).message;
            assert!(
                message.contains("`item` is not in the subquery"),
                "{message}"
            );
        }
    }
    assert_eq!(shop.ids("id IN (SELECT s.item.id FROM sale s)"), [2]);
}
