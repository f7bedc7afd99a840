//! A generated game: its schema, its visibility rules, its hooks and its upgrades.
//!
//! Three tables are in every design: who has visited, timers, and a stream of events. The rest are
//! random, but each has a `link` column to join on, an `owner` for rules, and ends with a `tally`.

use std::collections::BTreeSet;

use reprise_query::Catalog;
use reprise_types::{
    Bytes, FailureKind, Field, Identity, Index, IndexId, Reducer, ReducerId, Schema, Table,
    TableId, TableKind, Timestamp, Trigger, Type, Value, Visibility,
};

use super::condition::{Column, Condition, Operand, Subquery};
use super::program::{Operation, Step, Visit};
use super::values::{any_type, indexable_type, without_option};
use super::{module, moves};
use crate::dice::Dice;
use crate::model::State;

pub(super) const VISITORS: TableId = TableId(0);
pub(super) const ALARMS: TableId = TableId(1);
pub(super) const SIGNALS: TableId = TableId(2);
/// The tables from here on are wholly random.
pub(super) const FIRST_RANDOM_TABLE: u16 = 3;

/// The triggers of the first three reducers, whose programs are built in.
pub(super) const HOOKS: [Trigger; 3] = [Trigger::Init, Trigger::Connect, Trigger::Disconnect];
/// The reducer that players call.
pub(super) const PLAY: &str = "play";
const RING: ReducerId = ReducerId(4);

pub(super) struct Design {
    /// The first module; one with a table and an index more; and one that drops that index again.
    pub(super) modules: Vec<Bytes>,
    /// In the order of [`HOOKS`].
    pub(super) hooks: [Vec<Step>; 3],
    /// By table, including the one that the upgrade adds.
    pub(super) rules: Vec<Option<Condition>>,
}

impl Design {
    pub(super) fn generate(dice: &mut Dice) -> Self {
        let link = without_option(&indexable_type(dice)).clone();
        let mut tables = vec![visitors(), alarms(dice), signals(&link, dice)];
        for number in 0..dice.within(3..=5) {
            tables.push(random_table(&format!("t{number}"), &link, dice));
        }
        // The last table is not in the first module.
        let roster = dice.within(usize::from(FIRST_RANDOM_TABLE)..tables.len() - 1);
        let roster = tables[roster].clone();
        let rules = (tables.iter_mut().map(|it| restrict(it, &roster, dice))).collect();

        let mut last = Schema {
            reducers: reducers(&tables[usize::from(ALARMS.0)]),
            tables,
        };
        add_needed_indexes(&mut last);
        let (mut first, mut indexed) = (last.clone(), last.clone());
        first.tables.pop();
        // The alarms are background work in one of the three versions, so upgrades change their kind.
        let versions = [&mut first, &mut indexed, &mut last];
        let chosen = versions[2].tables.len() % versions.len();
        versions[chosen].reducers[usize::from(RING.0)].trigger = Trigger::Background;
        // Whoever is watching the old name loses their view.
        last.tables[usize::from(SIGNALS.0)].name = "beacon".into();
        let table = &mut indexed.tables[usize::from(FIRST_RANDOM_TABLE)];
        let columns = extend_index(table, Vec::new(), dice.within(1..=2), dice);
        add_index(table, columns, false);

        let hooks = hooks(&first, dice);
        // Some games get `connect` only with their first upgrade, and some of those get `disconnect` with it.
        if dice.one_in(3) {
            for late in &mut first.reducers[1..=dice.within(1..=2)] {
                late.trigger = Trigger::Owner;
            }
        }
        let modules = [first, indexed, last].map(|schema| module::build(&schema, &hooks));
        Self {
            modules: modules.into(),
            hooks,
            rules,
        }
    }
}

pub(super) fn reducers(alarms: &Table) -> Vec<Reducer> {
    let row = Field::new("alarm", Type::Struct(alarms.columns.clone()));
    let declared = [
        ("init", HOOKS[0], Vec::new()),
        ("connect", HOOKS[1], Vec::new()),
        ("disconnect", HOOKS[2], Vec::new()),
        (PLAY, Trigger::Anyone, program_fields()),
        ("ring", Trigger::Timer, vec![row]),
    ];
    let reducer = |(name, trigger, parameters): (&str, _, _)| Reducer {
        name: name.into(),
        trigger,
        parameters,
        returns: Type::Bytes,
        budget_us: None,
    };
    declared.map(reducer).into()
}

fn program_fields() -> Vec<Field> {
    (["code", "source"].map(|name| Field::new(name, Type::Bytes))).into()
}

/// The tally of a visitor counts their arrivals and leavings, so a hook that runs twice shows.
fn hooks(schema: &Schema, dice: &mut Dice) -> [Vec<Step>; 3] {
    let signed = |operation| Step {
        is_signed: true,
        ..Step::new(VISITORS, operation)
    };
    let nobody = vec![0; size_of::<Identity>() + 1];
    let visit = Visit {
        index: IndexId::PRIMARY,
        bumps: true,
    };
    let bump = signed(Operation::Get(visit, nobody.clone()));

    let empty = State::default().migrate(schema.clone().into());
    let mut connect = vec![signed(Operation::Insert(nobody)), bump.clone()];
    let mut disconnect = vec![bump];
    if dice.one_in(4) {
        disconnect.push(Step::new(VISITORS, Operation::Fail(FailureKind::Panic)));
    }
    let init = moves::Author::new(&empty, Identity::OWNER, dice).first_rows();
    if dice.one_in(2) {
        connect.extend((1..=moves::MAX_ALARMS).flat_map(|id| fail_while_alarm_is_set(id, &empty)));
    }
    [init, connect, disconnect]
}

/// Players set and cancel alarms, so a `connect` with these steps turns people away at times.
fn fail_while_alarm_is_set(id: i128, state: &State) -> [Step; 2] {
    let mut row = Vec::from(module::arguments(state.schema(), &[]));
    row.extend([
        Value::Integer(id),
        Value::Option(None),
        Value::Timestamp(Timestamp(0)),
        Value::Integer(0),
    ]);
    let row = state.pack(ALARMS, &row);
    let insert = Step {
        is_required: true,
        ..Step::new(ALARMS, Operation::Insert(row.clone()))
    };
    [insert, Step::new(ALARMS, Operation::Delete(row))]
}

fn visitors() -> Table {
    let mut table = table("visitor", vec![Field::new("owner", Type::Identity)]);
    add_index(&mut table, vec![0], true);
    table
}

fn alarms(dice: &mut Dice) -> Table {
    let mut columns = program_fields();
    columns.extend([
        Field::new("id", Type::U8),
        Field::new("every", Type::Option(Box::new(Type::Duration))),
        Field::new("due", Type::Timestamp),
    ]);
    let mut table = table("alarm", columns);
    add_index(&mut table, vec![2], true);
    add_index(&mut table, vec![4], false);
    table.kind = TableKind::Timers {
        reducer: RING,
        due: IndexId(1),
        every: (!dice.one_in(4)).then_some(3),
    };
    table
}

fn signals(link: &Type, dice: &mut Dice) -> Table {
    Table {
        kind: TableKind::Events,
        ..table("signal", random_columns(link, dice))
    }
}

fn random_table(name: &str, link: &Type, dice: &mut Dice) -> Table {
    let mut columns = random_columns(link, dice);
    let counter = dice.one_in(2).then(|| {
        let ty = dice
            .pick(&[Type::U8, Type::U16, Type::U32, Type::U64])
            .clone();
        let place = dice.within(0..=columns.len());
        columns.insert(place, Field::new("serial", ty));
        place as u16
    });
    let mut table = table(name, columns);
    table.auto_increment = counter;

    let link = table.column_place("link").expect("every table has a link");
    let key = match counter {
        Some(counter) if !dice.one_in(4) => vec![counter],
        _ => extend_index(&table, Vec::new(), dice.within(1..=3), dice),
    };
    add_index(&mut table, key, true);
    if table.indexes[0].columns[0] != link {
        let columns = extend_index(&table, vec![link], dice.within(1..=2), dice);
        add_index(&mut table, columns, dice.one_in(4));
    }

    for _ in 0..dice.within(0..=2) {
        let is_unique = dice.one_in(3);
        let length = dice.within(1..=2) + usize::from(is_unique);
        let mut columns = extend_index(&table, Vec::new(), length, dice);
        if !is_unique && dice.one_in(3) {
            columns.insert(dice.within(0..=1), table.columns.len() as u16 - 1);
        }
        add_index(&mut table, columns, is_unique);
    }
    table
}

fn random_columns(link: &Type, dice: &mut Dice) -> Vec<Field> {
    let link = match dice.one_in(4) {
        true => Type::Option(Box::new(link.clone())),
        false => link.clone(),
    };
    let mut fields = vec![
        Field::new("link", link),
        Field::new("owner", Type::Identity),
        Field::new("c0", indexable_type(dice)),
    ];
    for number in 1..dice.within(1..=4) {
        fields.push(Field::new(&format!("c{number}"), any_type(dice)));
    }
    fields.sort_by_cached_key(|_| dice.number());
    fields
}

pub(super) fn table(name: &str, mut columns: Vec<Field>) -> Table {
    columns.push(Field::new("tally", Type::U8));
    Table {
        name: name.into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns,
        indexes: Vec::new(),
        auto_increment: None,
    }
}

/// Adds random columns, though never the tally, until there are `length`.
fn extend_index(table: &Table, mut columns: Vec<u16>, length: usize, dice: &mut Dice) -> Vec<u16> {
    let mut others: Vec<u16> = (0..table.columns.len() as u16 - 1).collect();
    others.retain(|it| table.columns[usize::from(*it)].ty.is_indexable() && !columns.contains(it));
    others.sort_by_cached_key(|_| dice.number());
    columns.extend(others);
    columns.truncate(length);
    columns
}

pub(super) fn add_index(table: &mut Table, columns: Vec<u16>, unique: bool) {
    table.indexes.push(Index {
        name: format!("index{}", table.indexes.len()),
        columns,
        unique,
    });
}

/// A module whose rules lack their indexes cannot be published.
fn add_needed_indexes(schema: &mut Schema) {
    let catalog = Catalog::new(schema.clone().into()).expect("its rules are sound");
    let missing = catalog.missing_indexes().into_iter();
    for (table, columns) in BTreeSet::from_iter(missing.map(|it| (it.table, it.columns))) {
        add_index(&mut schema.tables[usize::from(table.0)], columns, false);
    }
}

/// Sometimes hides a table, or puts it under a rule, which it returns.
fn restrict(table: &mut Table, roster: &Table, dice: &mut Dice) -> Option<Condition> {
    if dice.one_in(8) {
        table.visibility = Visibility::Private;
        return None;
    }
    let owner = table.column_place("owner").filter(|_| dice.one_in(2))?;
    let columns = Column::all(table, 0, "");
    let owner = Operand::Column(columns[usize::from(owner)].clone());

    let is_owner = Condition::equal(owner, Operand::Caller);
    let rule = match dice.within(0..7) {
        4 => membership(table, roster, dice),
        5 => is_owner.or(membership(table, roster, dice)),
        6 => membership(table, roster, dice).not(),
        0 => is_owner.or(Condition::any(&columns, 1, &[], dice)),
        1 => Condition::any(&columns, 2, &[], dice),
        _ => is_owner,
    };
    table.visibility = Visibility::Rule(rule.sql.clone());
    Some(rule)
}

/// Reads each row of `roster` as saying that its owner is in the party that its link names. It holds
/// for the rows of the viewer's parties, or for those that are owned by one of their members.
fn membership(table: &Table, roster: &Table, dice: &mut Dice) -> Condition {
    let column = |table: &Table, name| {
        let place = usize::from(table.column_place(name)?);
        Some(Column::all(table, 0, "").swap_remove(place))
    };
    let listed = |name| column(roster, name).expect("every random table has it");
    let select = |name, condition| Subquery {
        table: roster.name.clone(),
        column: listed(name),
        condition,
        rule: None,
    };
    let is_own = Condition::equal(Operand::Column(listed("owner")), Operand::Caller);
    let parties = select("link", is_own);
    match column(table, "link").filter(|_| !dice.one_in(3)) {
        Some(link) => Condition::among_found(link, parties),
        None => {
            let members = select("owner", Condition::among_found(listed("link"), parties));
            Condition::among_found(column(table, "owner").expect("it has a rule"), members)
        }
    }
}
