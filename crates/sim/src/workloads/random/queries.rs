//! Random queries, live and one-off, each with a meaning that simply tries every row.

mod totals;

use std::cmp::Ordering;
use std::rc::Rc;

use reprise_types::{Identity, Table, TableId, Value, Visibility};

use self::totals::{live_totals, total};
use super::condition::{Column, Condition, Operand, Rows, Subquery, Viewer};
use super::design::{ALARMS, Design, FIRST_RANDOM_TABLE, SIGNALS};
use super::moves::people;
use crate::dice::Dice;
use crate::model::{Row, State, pack_all};
use crate::workloads::{Finish, Question, Watch};

const ALIASES: [&str; 3] = ["x", "y", "z"];

/// Chooses queries for one viewer.
pub(super) struct Asker<'a> {
    pub(super) design: &'a Design,
    pub(super) state: &'a State,
    pub(super) viewer: Identity,
    pub(super) dice: &'a mut Dice,
}

/// One of a query's tables.
struct Source {
    id: TableId,
    columns: Vec<Column>,
    /// What the viewer may see of it, if not everything.
    rule: Option<Condition>,
    /// Joins it to the one before.
    on: Option<Condition>,
}

/// A query from its `FROM` to its `WHERE`.
struct Selection {
    sql: String,
    sources: Vec<Source>,
    filter: Option<Condition>,
    viewer: Identity,
}

/// One entry of the list after `SELECT`, in a query that gives a single row.
type Total = (String, Box<dyn Fn(&[Vec<&[Value]>]) -> Value>);

impl Asker<'_> {
    /// A live query, and the most comparisons that it may need for a change.
    pub(super) fn watch(&mut self) -> Option<(Watch, usize)> {
        let first = self.table(|id| id != ALARMS)?;
        let mut selection = self.from(first, 2);

        // A live join's conditions may not span its two tables.
        for side in 0..selection.sources.len() {
            let columns = selection.sources[side].columns.clone();
            self.narrow(&mut selection, &columns, 2);
        }
        let is_alone = selection.sources.len() == 1;
        let (sql, finish) = match self.dice.within(0..6) {
            0 if first != SIGNALS => self.named_columns(&selection),
            1 if first != SIGNALS && is_alone => self.first_rows(&selection),
            2 if first != SIGNALS && is_alone => live_totals(&selection),
            _ => (format!("SELECT x.* {}", selection.sql()), None),
        };
        let comparisons = selection.comparisons();
        let watch = Watch {
            sql,
            finish,
            table: self.state.schema().table(first).name.clone(),
            wants: Rc::new(move |state, row| !selection.matches(state, [row]).is_empty()),
        };
        Some((watch, comparisons))
    }

    pub(super) fn question(&mut self) -> Option<Question> {
        let first = self.table(|id| id != SIGNALS)?;
        let mut selection = self.from(first, ALIASES.len());
        let columns = selection.columns();
        self.narrow(&mut selection, &columns, 4);

        Some(match self.dice.within(0..8) {
            0 | 1 => self.totals(selection, &columns),
            2 => self.groups(selection, columns),
            _ => self.listing(selection, &columns),
        })
    }

    /// The key, and some other columns.
    fn named_columns(&mut self, selection: &Selection) -> (String, Option<Rc<Finish>>) {
        let source = &selection.sources[0];
        let key = &self.state.schema().table(source.id).indexes[0].columns;
        let columns = (0..).zip(&source.columns);
        let shown = columns.filter(|(place, _)| key.contains(place) || self.dice.one_in(2));
        let mut shown: Vec<_> = shown.map(|(_, column)| column.clone()).collect();
        shown.reverse();

        let list = named(shown.iter().map(|it| &it.sql));
        let finish = move |rows: Vec<&[Value]>| rows.iter().map(|row| pack(&shown, row)).collect();
        (
            format!("SELECT {list} {}", selection.sql()),
            Some(Rc::new(finish)),
        )
    }

    fn first_rows(&mut self, selection: &Selection) -> (String, Option<Rc<Finish>>) {
        let columns = selection.columns();
        let (order, limit) = (self.order(selection, &columns), self.dice.within(1..5));
        let sql = format!(
            "SELECT x.* {}{} LIMIT {limit}",
            selection.sql(),
            order_by(&order)
        );
        let finish = move |mut rows: Vec<&[Value]>| {
            rows.sort_by(|a, b| compare(&order, &[a], &[b]));
            rows.iter()
                .take(limit)
                .map(|row| pack(&columns, row))
                .collect()
        };
        (sql, Some(Rc::new(finish)))
    }

    /// A test of some of one table's columns against what the viewer may see of another.
    fn subquery(&mut self, columns: &[Column]) -> Option<Condition> {
        let id = self.table(|id| id.0 >= FIRST_RANDOM_TABLE)?;
        let table = self.state.schema().table(id);
        let theirs = Column::all(table, 0, "");
        let name = *self.dice.pick(&["link", "owner", "tally"]);
        let find = |columns: &[Column]| columns.iter().find(|it| it.sql.ends_with(name)).cloned();
        let rule = self.design.rules[usize::from(id.0)].clone();
        let subquery = Subquery {
            table: table.name.clone(),
            column: find(&theirs)?,
            condition: Condition::any(&theirs, 1, &people(self.state, self.viewer), self.dice),
            rule: rule.filter(|_| !self.viewer.is_owner()),
        };
        Some(match name {
            "tally" => Condition::compare_with_found(find(columns)?, subquery, self.dice),
            _ => Condition::among_found(find(columns)?, subquery),
        })
    }

    /// For each value of one column, how many rows have it, and the extremes of another.
    fn groups(&mut self, selection: Selection, mut columns: Vec<Column>) -> Question {
        columns.retain(Column::is_comparable);
        let [key, other] = [(); 2].map(|()| self.dice.pick(&columns).clone());
        let sql = format!(
            "SELECT {0} AS r0, COUNT(*), MIN({1}), MAX({1}) {2} GROUP BY {0} ORDER BY r0",
            key.sql,
            other.sql,
            selection.sql()
        );
        let answer = Rc::new(move |state: &State| {
            let order = [(key.clone(), false), (other.clone(), false)];
            let mut matches = selection.all_matches(state);
            matches.sort_by(|a, b| compare(&order, a, b));
            let summary = |group: &[Vec<&[Value]>]| {
                let known = || group.iter().filter_map(|rows| other.present(rows));
                let extremes = [known().next(), known().next_back()];
                let extremes = extremes.map(|it| Value::Option(it.cloned().map(Box::new)));
                let count = Value::Integer(group.len() as i128);
                ([key.read(&group[0]).clone(), count]
                    .into_iter()
                    .chain(extremes))
                .collect()
            };
            let groups = matches.chunk_by(|a, b| key.read(a) == key.read(b));
            groups.map(summary).collect()
        });
        let is_ordered = true;
        Question {
            sql,
            is_ordered,
            answer,
        }
    }

    /// A table that the viewer may read.
    fn table(&mut self, is_suitable: impl Fn(TableId) -> bool) -> Option<TableId> {
        let is_open =
            |table: &Table| self.viewer.is_owner() || table.visibility != Visibility::Private;
        let tables = (0..).map(TableId).zip(&self.state.schema().tables);
        let open = tables.filter(|&(id, table)| is_suitable(id) && is_open(table));
        let open: Vec<_> = open.map(|(id, _)| id).collect();
        self.dice.pick_any(&open).copied()
    }

    /// Starts from a table, and sometimes joins more, or the same one again.
    fn from(&mut self, first: TableId, max_tables: usize) -> Selection {
        let mut selection = Selection {
            sql: "FROM".into(),
            sources: Vec::new(),
            filter: None,
            viewer: self.viewer,
        };
        self.join(&mut selection, first);

        let has_link = |id: TableId| id.0 >= FIRST_RANDOM_TABLE;
        while has_link(first) && selection.sources.len() < max_tables && self.dice.one_in(3) {
            let next = self.table(has_link).unwrap_or(first);
            self.join(&mut selection, next);
        }
        selection
    }

    fn join(&self, selection: &mut Selection, id: TableId) {
        let (table, side) = (self.state.schema().table(id), selection.sources.len());
        let alias = ALIASES[side];
        let columns = Column::all(table, side, &format!("{alias}."));

        let on = (selection.sources.last())
            .map(|it| Condition::equal(link(&it.columns), link(&columns)));
        selection.sql += &match &on {
            Some(on) => format!(" JOIN {} {alias} ON {}", table.name, on.sql),
            None => format!(" {} {alias}", table.name),
        };
        let rule = self.design.rules[usize::from(id.0)].clone();
        let rule = rule.filter(|_| !self.viewer.is_owner());
        selection.sources.push(Source {
            id,
            columns,
            rule,
            on,
        });
    }

    /// Adds up to `max_tests` tests of `columns` to the `WHERE`.
    fn narrow(&mut self, selection: &mut Selection, columns: &[Column], max_tests: u32) {
        let tests = self.dice.within(0..=max_tests);
        if tests > 0 {
            let people = people(self.state, self.viewer);
            let added = Condition::any(columns, tests, &people, self.dice);
            let both = selection.filter.take().into_iter().chain([added]);
            selection.filter = both.reduce(Condition::and);
        }
        if self.dice.one_in(6) {
            let both = selection
                .filter
                .take()
                .into_iter()
                .chain(self.subquery(columns));
            selection.filter = both.reduce(Condition::and);
        }
    }

    fn listing(&mut self, selection: Selection, columns: &[Column]) -> Question {
        let (list, shown) = if self.dice.one_in(3) {
            ("x.*".into(), selection.sources[0].columns.clone())
        } else {
            let count = self.dice.within(1..=3);
            let shown: Vec<_> = (0..count)
                .map(|_| self.dice.pick(columns).clone())
                .collect();
            (named(shown.iter().map(|it| &it.sql)), shown)
        };
        let mut sql = format!("SELECT {list} {}", selection.sql());

        let is_ordered = self.dice.one_in(2);
        let (mut order, mut offset, mut limit) = (Vec::new(), 0, usize::MAX);
        if is_ordered {
            order = self.order(&selection, columns);
            sql += &order_by(&order);
        }
        if is_ordered && self.dice.one_in(2) {
            (limit, offset) = (self.dice.within(0..8), self.dice.within(0..3));
            sql += &format!(" LIMIT {limit} OFFSET {offset}");
        }

        let answer = Rc::new(move |state: &State| {
            let mut matches = selection.all_matches(state);
            matches.sort_by(|a, b| compare(&order, a, b));
            let project = |rows: &Vec<_>| shown.iter().map(|it| it.read(rows).clone()).collect();
            matches
                .iter()
                .skip(offset)
                .take(limit)
                .map(project)
                .collect()
        });
        Question {
            sql,
            is_ordered,
            answer,
        }
    }

    /// An order with no ties: an index or some column, then every table's primary key.
    fn order(&mut self, selection: &Selection, columns: &[Column]) -> Vec<(Column, bool)> {
        let indexed = |source: &Source, index: usize| {
            let places = &self.state.schema().table(source.id).indexes[index].columns;
            Vec::from_iter(
                places
                    .iter()
                    .map(|&it| source.columns[usize::from(it)].clone()),
            )
        };
        let first = &selection.sources[0];
        let indexes = self.state.schema().table(first.id).indexes.len();

        let mut order = match self.dice.pick(columns) {
            column if column.is_comparable() && self.dice.one_in(2) => vec![column.clone()],
            _ => indexed(first, self.dice.within(0..indexes)),
        };
        order.extend(selection.sources.iter().flat_map(|it| indexed(it, 0)));

        let is_descending = self.dice.one_in(2);
        let direct = |column| (column, is_descending != self.dice.one_in(8));
        order.into_iter().map(direct).collect()
    }

    fn totals(&mut self, selection: Selection, columns: &[Column]) -> Question {
        let mut totals: Vec<Total> = vec![(
            "COUNT(*)".into(),
            Box::new(|matches| Value::Integer(matches.len() as i128)),
        )];
        totals.extend((0..self.dice.within(0..3)).map(|_| total(self.dice.pick(columns).clone())));

        let list = named(totals.iter().map(|(sql, _)| sql));
        Question {
            sql: format!("SELECT {list} {}", selection.sql()),
            is_ordered: true,
            answer: Rc::new(move |state| {
                let matches = selection.all_matches(state);
                vec![Row::from_iter(
                    totals.iter().map(|(_, total)| total(&matches)),
                )]
            }),
        }
    }
}

impl Selection {
    fn sql(&self) -> String {
        match &self.filter {
            Some(filter) => format!("{} WHERE {}", self.sql, filter.sql),
            None => self.sql.clone(),
        }
    }

    fn comparisons(&self) -> usize {
        let rules = self.sources.iter().flat_map(|source| &source.rule);
        rules.chain(&self.filter).map(|it| it.comparisons).sum()
    }

    fn columns(&self) -> Vec<Column> {
        let sources = self.sources.iter();
        sources.flat_map(|source| source.columns.clone()).collect()
    }

    fn all_matches<'a>(&self, state: &'a State) -> Vec<Vec<&'a [Value]>> {
        self.matches(
            state,
            state.rows(self.sources[0].id).iter().map(|row| &**row),
        )
    }

    /// Every choice of a row from each table that passes, with the first among `firsts`.
    fn matches<'a>(
        &self,
        state: &'a State,
        firsts: impl IntoIterator<Item = &'a [Value]>,
    ) -> Vec<Vec<&'a [Value]>> {
        let viewer = Viewer::new(self.viewer, state);
        let passes = |condition: &Option<Condition>, rows: Rows<'_>| {
            condition.iter().all(|it| it.holds(rows, &viewer))
        };
        let visible = (firsts.into_iter()).filter(|row| passes(&self.sources[0].rule, &[row]));
        let mut matches: Vec<_> = visible.map(|row| vec![row]).collect();

        for source in &self.sources[1..] {
            for mut rows in std::mem::take(&mut matches) {
                for row in state.rows(source.id).iter() {
                    rows.push(row);
                    if passes(&source.on, &rows) && passes(&source.rule, &[row]) {
                        matches.push(rows.clone());
                    }
                    rows.pop();
                }
            }
        }
        matches.retain(|rows| passes(&self.filter, rows));
        matches
    }
}

fn pack(columns: &[Column], row: &[Value]) -> Vec<u8> {
    let values: Vec<_> = columns.iter().map(|it| it.read(&[row]).clone()).collect();
    pack_all(columns.iter().map(|it| &it.ty), &values)
}

fn order_by(order: &[(Column, bool)]) -> String {
    let keys = order.iter().map(|(column, is_descending)| {
        format!(
            "{} {}",
            column.sql,
            if *is_descending { "DESC" } else { "ASC" }
        )
    });
    format!(" ORDER BY {}", Vec::from_iter(keys).join(", "))
}

fn link(columns: &[Column]) -> Operand {
    let link = columns.iter().find(|column| column.sql.ends_with(".link"));
    Operand::Column(link.expect("every random table has a link").clone())
}

/// A list for after `SELECT`, where no two names may be the same.
fn named<'a>(terms: impl Iterator<Item = &'a String>) -> String {
    let named = terms
        .enumerate()
        .map(|(place, term)| format!("{term} AS r{place}"));
    Vec::from_iter(named).join(", ")
}

/// Nulls are the least of values.
fn compare(order: &[(Column, bool)], a: Rows<'_>, b: Rows<'_>) -> Ordering {
    let by_column = order.iter().map(|(column, is_descending)| {
        let (a, b) = if *is_descending { (b, a) } else { (a, b) };
        (column.read(a).partial_cmp(column.read(b))).expect("no value is NaN")
    });
    by_column.fold(Ordering::Equal, Ordering::then)
}
