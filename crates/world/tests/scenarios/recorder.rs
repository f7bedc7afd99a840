//! A small module that records every transaction it runs. See `recorder.wat`.

use std::time::Duration;

use reprise_types::*;

pub(crate) const TRAIL: TableId = TableId(0);
/// The tag that makes a reducer fail after it has written.
pub(crate) const UNLUCKY: u8 = 13;
/// The tag that makes a reducer spin after it has written.
pub(crate) const ENDLESS: u8 = 99;

/// An id, when it is due, how often it repeats, and a tag.
pub(crate) type TimerRow = (u8, Timestamp, Option<Duration>, u8);

pub(crate) fn schema() -> Schema {
    let timers = |name, reducer| {
        let mut table = table::<TimerRow>(name);
        table.indexes.push(index("due", 1, false));
        table.kind = TableKind::Timers {
            reducer: ReducerId(reducer),
            due: IndexId(1),
            every: Some(2),
        };
        table
    };
    let trail = Table {
        auto_increment: Some(0),
        ..table::<(u64, u8, u8, u8)>("trail")
    };
    let echo = Table {
        kind: TableKind::Events,
        indexes: Vec::new(),
        ..table::<(u8,)>("echo")
    };
    Schema {
        tables: vec![trail, echo, timers("alarm", 5), timers("chime", 6)],
        reducers: vec![
            reducer::<(u8,), u8>("act", Trigger::Anyone),
            reducer::<(), u64>("roll", Trigger::Anyone),
            reducer::<TimerRow, ()>("set_alarm", Trigger::Owner),
            reducer::<TimerRow, ()>("set_chime", Trigger::Owner),
            reducer::<(), Blob>("hoard", Trigger::Anyone),
            reducer::<(TimerRow,), ()>("alarm", Trigger::Timer),
            reducer::<(TimerRow,), ()>("chime", Trigger::Timer),
            reducer::<(), ()>("init", Trigger::Init),
            reducer::<(), ()>("connect", Trigger::Connect),
            reducer::<(), ()>("disconnect", Trigger::Disconnect),
        ],
    }
}

pub(crate) fn module() -> Bytes {
    build(&schema(), None)
}

/// The module in which the named reducer always fails.
pub(crate) fn failing(reducer: &str) -> Bytes {
    build(&schema(), schema().reducer_id(reducer))
}

pub(crate) fn build(schema: &Schema, failing: Option<ReducerId>) -> Bytes {
    let schema = wire::encode(schema);
    let escaped: String = schema.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let failing = failing.map_or(-1, |id| i32::from(id.0));
    let text = include_str!("recorder.wat")
        .replace("{failing}", &failing.to_string())
        .replace("{schema_length}", &schema.len().to_string())
        .replace("{schema}", &escaped);
    wat::parse_str(text).unwrap().into()
}

/// A table whose first column is its key.
pub(crate) fn table<Row: Data>(name: &str) -> Table {
    Table {
        name: name.into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: fields::<Row>(),
        indexes: vec![index("key", 0, true)],
        auto_increment: None,
    }
}

fn index(name: &str, column: u16, unique: bool) -> Index {
    Index {
        name: name.into(),
        columns: vec![column],
        unique,
    }
}

fn reducer<Arguments: Data, Returns: Data>(name: &str, trigger: Trigger) -> Reducer {
    Reducer {
        name: name.into(),
        trigger,
        parameters: fields::<Arguments>(),
        returns: Returns::ty(),
        budget_us: None,
    }
}

fn fields<Tuple: Data>() -> Vec<Field> {
    let Type::Struct(fields) = Tuple::ty() else {
        panic!("expected a tuple");
    };
    fields
}
