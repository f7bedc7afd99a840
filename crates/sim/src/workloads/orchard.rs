//! A game that is upgraded three times as it is played: `tests/modules/orchard-1` to `orchard-4`.
//!
//! Columns come, go, move and change type, so the model finds each by its name in whatever schema is
//! live, and says for itself what every upgrade does to a row.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use reprise_types::{Bytes, FailureKind, Field, Identity, Reducer, Schema, Type, Value};

use super::{Filter, Game, Move, Question, Watch, Workload, ensure, integer};
use crate::dice::Dice;
use crate::model::{State, Transaction};

const PLOTS: i128 = 4;
/// The version that makes tags unique.
const THIRD: usize = 2;

pub(super) struct Orchard(pub(super) Vec<Bytes>);

struct OrchardGame {
    modules: Vec<Bytes>,
    trees: i128,
    /// One move in so many may give two trees the same tag.
    retag_odds: u32,
}

impl Workload for Orchard {
    fn name(&self) -> &'static str {
        "orchard"
    }

    fn deal(&self, dice: &mut Dice) -> Box<dyn Game> {
        Box::new(OrchardGame {
            modules: self.0.clone(),
            trees: dice.magnitude(4..=60).into(),
            retag_odds: dice.magnitude(10..=2000) as u32,
        })
    }
}

fn place(state: &State, column: &str) -> Option<usize> {
    let trees = state.schema().table(state.table("tree"));
    trees.column_place(column).map(usize::from)
}

/// A tree's value in a column, if this version has that column.
fn read(state: &State, tree: &[Value], column: &str) -> Option<i128> {
    place(state, column).map(|place| integer(&tree[place]))
}

fn write(state: &State, tree: &mut [Value], column: &str, value: i128) {
    tree[place(state, column).expect("every version has it")] = Value::Integer(value);
}

fn find(state: &State, id: i128) -> Result<Vec<Value>, FailureKind> {
    let tree = state.get(state.table("tree"), &[Value::Integer(id)]);
    Ok(tree.ok_or(FailureKind::Error)?.to_vec())
}

fn tag_of(state: &State, id: i128) -> Result<i128, FailureKind> {
    Ok(read(state, &find(state, id)?, "tag").expect("every version has it"))
}

fn retag(state: &mut State, id: i128, tag: i128) -> Result<(), FailureKind> {
    let mut tree = find(state, id)?;
    write(state, &mut tree, "tag", tag);
    ensure(state.update(state.table("tree"), tree).is_ok())
}

fn plant(state: &mut State, id: i128, plot: i128) -> Result<(), FailureKind> {
    let trees = state.table("tree");
    let mut tree = vec![Value::Integer(0); state.schema().table(trees).columns.len()];
    for (column, value) in [("id", id), ("plot", plot), ("tag", id)] {
        write(state, &mut tree, column, value);
    }
    ensure(state.insert(trees, tree).is_ok())
}

fn tend(
    Transaction { state, events, .. }: &mut Transaction,
    id: i128,
    plot: i128,
) -> Result<(), FailureKind> {
    let mut tree = find(state, id)?;
    let fruit = read(state, &tree, "fruit").expect("every version has it") + 1;
    let most = if is_fourth(state.schema()) {
        u32::MAX
    } else {
        u8::MAX.into()
    };
    write(state, &mut tree, "fruit", fruit.min(most.into()));
    write(state, &mut tree, "plot", plot);

    let harvest = [plot, tag_of(state, id)?].map(Value::Integer);
    events.push((state.table("harvest"), harvest.into()));
    ensure(state.update(state.table("tree"), tree).is_ok())
}

fn upsert(state: &mut State, table: &str, row: Vec<Value>) -> Result<(), FailureKind> {
    let table = state.table(table);
    ensure(state.update(table, row.clone()).is_ok() || state.insert(table, row).is_ok())
}

fn is_fourth(schema: &Schema) -> bool {
    schema.reducer_id("from_third").is_some()
}

/// What an upgrade to `schema` puts in one column of a tree.
fn convert(old: &State, tree: &[Value], column: &Field, schema: &Schema) -> Value {
    let was = |column| read(old, tree, column);
    let value = match column.name.as_str() {
        "height" => was("height").or(Some(7)),
        "years" => (was("years").or(was("age"))).map(|it| it + i128::from(is_fourth(schema))),
        "fruit" if column.ty == Type::U32 => was("fruit").map(|fruit| fruit * 10),
        name => was(name),
    };
    Value::Integer(value.expect("the column comes from somewhere"))
}

fn watch(sql: String, table: &str, wants: impl Fn(&State, &[Value]) -> bool + 'static) -> Watch {
    let (table, wants): (_, Rc<Filter>) = (table.into(), Rc::new(wants));
    Watch {
        sql,
        table,
        wants,
        finish: None,
    }
}

fn is_in_open_plot(state: &State, tree: &[Value]) -> bool {
    let key = read(state, tree, "plot").map(Value::Integer);
    let plot = state.get(state.table("plot"), key.as_slice());
    plot.is_some_and(|plot| plot[1] == Value::Bool(true))
}

impl OrchardGame {
    fn choose_rows(&self, state: &State, dice: &mut Dice) -> Watch {
        let tables = &state.schema().tables;
        match dice.within(0..8) {
            0 => {
                let sql =
                    "SELECT t.* FROM tree t JOIN plot p ON t.plot = p.id WHERE p.is_open = TRUE";
                watch(sql.into(), "tree", is_in_open_plot)
            }
            1 => {
                let stored: Vec<_> = tables.iter().filter(|it| it.name != "harvest").collect();
                let table = &dice.pick(&stored).name;
                watch(format!("SELECT * FROM {table}"), table, |_, _| true)
            }
            2 | 3 => watch("SELECT * FROM plot".into(), "plot", |_, _| true),
            _ => {
                let columns = &state.schema().table(state.table("tree")).columns;
                let (column, bound) = (
                    dice.pick(columns).name.clone(),
                    dice.magnitude(1..=self.trees as u64),
                );
                let (sign, order) = *dice.pick(&[("<", Ordering::Less), ("=", Ordering::Equal)]);
                let sql = format!("SELECT * FROM tree WHERE {column} {sign} {bound}");
                let wants = move |state: &State, tree: &[Value]| {
                    read(state, tree, &column).is_some_and(|it| it.cmp(&bound.into()) == order)
                };
                watch(sql, "tree", wants)
            }
        }
    }
}

impl Game for OrchardGame {
    fn modules(&self) -> Vec<Bytes> {
        self.modules.clone()
    }

    fn losses(&self) -> Vec<String> {
        // The fourth version adds a year to each tree.
        let years = reprise_types::upgrade::reuse("tree.years");
        vec!["scrap".into(), "tree.height".into(), years]
    }

    fn is_unfit_for(&self, state: &State, module: &Bytes) -> bool {
        let trees = state.rows(state.table("tree"));
        let tags: BTreeSet<_> = trees.iter().map(|it| read(state, it, "tag")).collect();
        *module == self.modules[THIRD] && tags.len() < trees.len()
    }

    /// The fourth version widens a tree by seven bytes, and an upgrade reducer adds one small row.
    fn greatest_growth(&self, state: &State) -> u64 {
        7 * state.rows(state.table("tree")).len() as u64 + 8
    }

    fn upgrade(&self, old: &State, schema: Arc<Schema>) -> State {
        let mut new = State::default().migrate(schema.clone());
        for table in &schema.tables {
            let renamed = (old.schema().table_id("basket")).filter(|_| table.name == "barrel");
            let from = old.schema().table_id(&table.name).or(renamed);
            for row in from.into_iter().flat_map(|from| old.rows(from).iter()) {
                let row = match table.name.as_str() {
                    "tree" => table
                        .columns
                        .iter()
                        .map(|it| convert(old, row, it, &schema))
                        .collect(),
                    _ => row.to_vec(),
                };
                let inserted = new.insert(new.table(&table.name), row);
                inserted.expect("an upgrade succeeds only if its unique indexes hold");
            }
        }
        new
    }

    fn opening(&self) -> Vec<Move> {
        vec![Move::new("plant", [0, self.trees, 0].map(Value::Integer))]
    }

    fn choose_move(&self, _: &State, _: Identity, dice: &mut Dice) -> Move {
        let [id, other, plot] = [self.trees, self.trees, PLOTS].map(|it| dice.within(0..it));
        let (reducer, arguments) = match dice.within(0..13) {
            _ if dice.one_in(self.retag_odds) => ("retag", vec![id, other]),
            0 => return Move::new("fence", [Value::Integer(plot), Value::Bool(dice.one_in(2))]),
            1 => ("fell", vec![id]),
            // A new tree may get a tag that has been swapped to another.
            2 | 3 => ("plant", vec![id, 1, plot]),
            4 if self.retag_odds < 300 => ("swap_tags", vec![id, other]),
            5..8 => ("graft", vec![id, other]),
            _ => ("tend", vec![id, plot]),
        };
        Move::new(
            reducer,
            Vec::from_iter(arguments.into_iter().map(Value::Integer)),
        )
    }

    fn choose_watch(&self, state: &State, _: Identity, dice: &mut Dice) -> Option<Watch> {
        let plot = dice.within(0..PLOTS);
        let harvests = format!("SELECT * FROM harvest WHERE plot = {plot}");
        Some(match dice.one_in(5) {
            true => watch(harvests, "harvest", move |_, event| {
                integer(&event[0]) == plot
            }),
            false => self.choose_rows(state, dice),
        })
    }

    fn choose_question(&self, state: &State, _: Identity, dice: &mut Dice) -> Option<Question> {
        Some(self.choose_rows(state, dice).into())
    }

    fn run(
        &mut self,
        transaction: &mut Transaction,
        reducer: &Reducer,
        arguments: &[Value],
    ) -> Result<Value, FailureKind> {
        let (state, number) = (&mut transaction.state, |place| integer(&arguments[place]));
        match reducer.name.as_str() {
            "init" => upsert(state, "scrap", vec![Value::Integer(1)])?,
            "count_trees" => {
                let trees = state.rows(state.table("tree")).len() as i128;
                upsert(state, "basket", vec![Value::Integer(trees)])?;
            }
            "open_the_gate" => {
                upsert(state, "plot", vec![Value::Integer(9), Value::Bool(true)])?;
                let harvest = [0, 0].map(Value::Integer);
                (transaction.events).push((state.table("harvest"), harvest.into()));
            }
            "fence" => upsert(state, "plot", arguments.into())?,
            "plant" => (0..number(1)).try_for_each(|it| plant(state, number(0) + it, number(2)))?,
            "fell" => ensure(state.delete(state.table("tree"), arguments))?,
            "tend" => tend(transaction, number(0), number(1))?,
            "retag" => retag(state, number(0), number(1))?,
            "graft" => {
                let by_name = |name| reducer.parameters.iter().position(|it| it.name == name);
                let [from, onto] =
                    ["from", "onto"].map(|it| by_name(it).expect("every version has it"));
                let (scion, mut stock) = (find(state, number(from))?, find(state, number(onto))?);
                let plot = read(state, &scion, "plot").expect("every version has it");
                write(state, &mut stock, "plot", plot);
                ensure(state.update(state.table("tree"), stock).is_ok())?;
            }
            "swap_tags" => {
                let (one, other) = (number(0), number(1));
                let tags = (tag_of(state, one)?, tag_of(state, other)?);
                retag(state, one, u32::MAX.into())?;
                retag(state, other, tags.0)?;
                retag(state, one, tags.1)?;
            }
            name => panic!("the model of the orchard has no reducer `{name}`"),
        }
        Ok(Value::Struct(Vec::new()))
    }
}
