//! Whether a schema makes sense, and whether a call fits it. Each error says what to fix.

use std::collections::BTreeSet;

use super::{Index, Reducer, Schema, Table, TableKind, Trigger};
use crate::limits::*;
use crate::outside::{Outcome, Payload, Response};
use crate::{Account, Data, Error, ErrorCode, Field, Identity, IndexId, ReducerId, Type, row};

type Checked = Result<(), String>;

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}

impl Schema {
    /// Checks everything that the rest of the system takes for granted.
    pub fn check(&self) -> Checked {
        require!(
            self.tables.len() <= MAX_TABLES,
            "a module has at most {MAX_TABLES} tables"
        );
        require!(
            self.reducers.len() <= MAX_REDUCERS,
            "a module has at most {MAX_REDUCERS} reducers"
        );
        check_names(self.tables.iter().map(|table| &table.name))?;
        check_names(self.reducers.iter().map(|reducer| &reducer.name))?;

        for table in &self.tables {
            let checked = self.check_table(table);
            checked.map_err(|problem| format!("table `{}`: {problem}", table.name))?;
        }
        for reducer in &self.reducers {
            let checked = self.check_reducer(reducer);
            checked.map_err(|problem| format!("reducer `{}`: {problem}", reducer.name))?;
        }
        Ok(())
    }

    /// Finds the reducer that `caller` names, if it is theirs to call.
    pub fn callable(&self, name: &str, caller: Identity) -> Result<ReducerId, Error> {
        let Some(id) = self.reducer_id(name) else {
            let open = self
                .reducers
                .iter()
                .filter(|it| it.trigger == Trigger::Anyone);
            let names: Vec<_> = open.take(20).map(|it| it.name.as_str()).collect();
            let names = names.join(", ");
            let message = format!("there is no reducer `{name:.64}`; try one of: {names}");
            return Err(ErrorCode::UnknownReducer.because(message));
        };
        let problem = match self.reducer(id).trigger {
            Trigger::Anyone => return Ok(id),
            Trigger::Owner | Trigger::Invariant if caller.is_owner() => return Ok(id),
            Trigger::Owner | Trigger::Invariant => "needs the admin token",
            _ => "is run by the world itself and cannot be called",
        };
        Err(ErrorCode::Forbidden.because(format!("`{name}` {problem}")))
    }

    /// Finds the reducer that a message, an outcome or a webhook names.
    pub fn triggered(&self, name: &str, trigger: Trigger) -> Result<ReducerId, String> {
        let found = self
            .reducer_id(name)
            .filter(|&it| self.reducer(it).trigger == trigger);
        found.ok_or_else(|| {
            let kind = format!("{trigger:?}").to_ascii_lowercase();
            format!("there is no {kind} reducer `{name:.64}`")
        })
    }

    fn check_table(&self, table: &Table) -> Checked {
        require!(
            (1..=MAX_COLUMNS).contains(&table.columns.len()),
            "it needs between 1 and {MAX_COLUMNS} columns"
        );
        check_fields(&table.columns)?;

        if table.kind == TableKind::Events {
            let is_plain = table.indexes.is_empty() && table.auto_increment.is_none();
            require!(
                is_plain,
                "events are not kept, so they have no key, index or counter"
            );
            return Ok(());
        }

        require!(
            table.indexes.first().is_some_and(|key| key.unique),
            "it needs a primary key"
        );
        require!(
            table.indexes.len() <= MAX_INDEXES,
            "it has more than {MAX_INDEXES} indexes"
        );
        check_names(table.indexes.iter().map(|index| &index.name))?;
        table
            .indexes
            .iter()
            .try_for_each(|index| check_index(table, index))?;

        if let Some(place) = table.auto_increment {
            let ty = &column(table, place)?.ty;
            let is_unsigned = matches!(ty, Type::U8 | Type::U16 | Type::U32 | Type::U64);
            require!(
                is_unsigned,
                "only an unsigned integer can auto-increment, not {ty}"
            );
        }
        match table.kind {
            TableKind::Timers {
                reducer,
                due,
                every,
            } => self.check_timers(table, reducer, due, every),
            _ => Ok(()),
        }
    }

    fn check_timers(
        &self,
        table: &Table,
        reducer: ReducerId,
        due: IndexId,
        every: Option<u16>,
    ) -> Checked {
        let row = Type::Struct(table.columns.clone());
        let takes_row = |reducer: &Reducer| {
            reducer.trigger.is_timer()
                && matches!(&reducer.parameters[..], [only] if only.ty == row)
        };
        require!(
            self.reducers
                .get(usize::from(reducer.0))
                .is_some_and(takes_row),
            "its reducer must be a timer reducer that takes the row as its only argument"
        );

        let is_due_time = |index: &Index| match index.columns[..] {
            [place] => {
                let is_time = table.columns[usize::from(place)].ty == Type::Timestamp;
                is_time
                    && !table
                        .indexes
                        .iter()
                        .any(|it| it.unique && it.columns.contains(&place))
            }
            _ => false,
        };
        require!(
            table
                .indexes
                .get(usize::from(due.0))
                .is_some_and(is_due_time),
            "its due time must be an indexed timestamp that is in no key or unique index"
        );

        if let Some(place) = every {
            let ty = &column(table, place)?.ty;
            let is_span = *ty == Type::Duration || *ty == Type::Option(Box::new(Type::Duration));
            require!(
                is_span,
                "its interval must be a duration or an optional one, not {ty}"
            );
        }
        Ok(())
    }

    fn check_reducer(&self, reducer: &Reducer) -> Checked {
        check_fields(&reducer.parameters)?;
        check_type(&reducer.returns)?;

        let trigger = reducer.trigger;
        let is_hook = matches!(
            trigger,
            Trigger::Init | Trigger::Connect | Trigger::Disconnect | Trigger::Upgrade
        );
        if let (Trigger::Connect, [only]) = (trigger, &reducer.parameters[..]) {
            require!(
                only.ty == Option::<Account>::ty(),
                "it can take no arguments but an `Option<Account>`"
            );
        } else if is_hook || trigger == Trigger::Invariant {
            require!(reducer.parameters.is_empty(), "it can take no arguments");
        }
        if trigger == Trigger::Migration {
            let makes_row = |table: &Table| {
                matches!(&reducer.parameters[..], [only] if only.name == table.name)
                    && reducer.returns == Type::Struct(table.columns.clone())
            };
            require!(
                self.tables.iter().any(makes_row),
                "it must take a table's old row and return its new one"
            );
        }
        let types = Vec::from_iter(reducer.parameters.iter().map(|it| &it.ty));
        match trigger {
            Trigger::Message => {
                require!(types.len() == 1, "it must take one argument, the message")
            }
            Trigger::Outcome => require!(
                matches!(types[..], [_, it] if [<Outcome>::ty(), Outcome::<Response>::ty()].contains(it)),
                "it must take the value that was sent, and then its outcome"
            ),
            Trigger::Webhook => {
                require!(types == [&Payload::ty()], "it must take only a `Payload`")
            }
            _ => {}
        }
        if is_hook {
            let rivals = self.reducers.iter().filter(|it| it.trigger == trigger);
            require!(
                rivals.count() == 1,
                "a module has only one {trigger:?} reducer"
            );
        }
        Ok(())
    }
}

impl Reducer {
    /// Checks that packed arguments are what this takes.
    pub fn check_arguments(&self, arguments: &[u8]) -> Result<(), Error> {
        if arguments.len() > MAX_ARGUMENT_BYTES {
            let message = format!("arguments may be at most {MAX_ARGUMENT_BYTES} bytes");
            return Err(ErrorCode::TooLarge.because(message));
        }
        row::check(&self.parameters, arguments).map_err(|problem| self.bad_arguments(problem))
    }

    pub(crate) fn bad_arguments(&self, problem: impl std::fmt::Display) -> Error {
        let expected = Type::Struct(self.parameters.clone());
        ErrorCode::BadArguments.because(format!("{problem}; `{}` takes {expected}", self.name))
    }
}

fn column(table: &Table, place: u16) -> Result<&Field, String> {
    let column = table.columns.get(usize::from(place));
    column.ok_or_else(|| format!("it has no column number {place}"))
}

fn check_index(table: &Table, index: &Index) -> Checked {
    let distinct = index.columns.iter().collect::<BTreeSet<_>>().len();
    require!(
        distinct > 0 && distinct == index.columns.len(),
        "index `{}` must name at least one column, and each only once",
        index.name
    );
    for &place in &index.columns {
        let Field { name, ty } = column(table, place)?;
        require!(
            ty.is_indexable(),
            "`{name}` is of type {ty}, which cannot be in a key or index"
        );
    }
    Ok(())
}

pub(crate) fn check_fields(fields: &[Field]) -> Checked {
    check_names(fields.iter().map(|field| &field.name))?;
    fields.iter().try_for_each(|field| check_type(&field.ty))
}

pub(crate) fn check_type(ty: &Type) -> Checked {
    match ty {
        Type::Option(inner) => {
            // JSON and SQL have one null, which could not say which level is empty.
            require!(
                !matches!(**inner, Type::Option(_)),
                "an option cannot hold an option"
            );
            check_type(inner)
        }
        Type::List(item) => {
            require!(**item != Type::UNIT, "a list cannot hold empty structs");
            check_type(item)
        }
        Type::Struct(fields) => {
            // Otherwise a value of no bytes could take any amount of work to check.
            let is_solid = fields.iter().all(|field| field.ty != Type::UNIT);
            require!(is_solid, "a struct cannot hold an empty struct");
            check_fields(fields)
        }
        Type::Enum(variants) => {
            require!(
                (1..=256).contains(&variants.len()),
                "an enum has 1 to 256 variants"
            );
            check_fields(variants)
        }
        _ => Ok(()),
    }
}

pub(crate) fn check_names<'a>(names: impl Iterator<Item = &'a String>) -> Checked {
    let mut seen = BTreeSet::new();
    for name in names {
        let is_word = name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        require!(
            is_word && (1..=MAX_NAME_BYTES).contains(&name.len()),
            "the name `{name:.64}` must be 1 to {MAX_NAME_BYTES} letters, digits or underscores"
        );
        require!(seen.insert(name), "the name `{name}` is used twice");
    }
    Ok(())
}
