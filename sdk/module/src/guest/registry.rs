//! Gathers a module's declarations and describes them to the host.
//!
//! They register in whatever order the linker chose. Numbering them by name makes the schema
//! depend on nothing but the source.

use std::ptr;
use std::sync::atomic::Ordering;

use reprise_types::upgrade::Heritage;
use reprise_types::{
    Field, Index, IndexId, Reducer, ReducerId, Schema, Table, TableKind, Type, Visibility,
};

use crate::declarations::{Declaration, Readers, ReducerDeclaration, TableDeclaration};

pub(super) struct Registry {
    tables: Vec<&'static TableDeclaration>,
    pub(super) reducers: Vec<&'static ReducerDeclaration>,
}

impl Registry {
    pub(super) fn gather() -> Self {
        let (mut tables, mut reducers) = (Vec::new(), Vec::new());
        for declaration in inventory::iter::<Declaration> {
            match *declaration {
                Declaration::Table(table) => tables.push(table),
                Declaration::Reducer(reducer) => reducers.push(reducer),
                Declaration::Precomputed(compute) => compute(),
                Declaration::Errors(..) => {}
            }
        }
        tables.sort_unstable_by_key(|table| table.name);
        reducers.sort_unstable_by_key(|reducer| reducer.name);

        for (id, table) in (0..).zip(&tables) {
            table.id.store(id, Ordering::Relaxed);
        }
        Self { tables, reducers }
    }

    pub(super) fn schema(&self) -> Schema {
        Schema {
            tables: self.tables.iter().map(|it| self.table(it)).collect(),
            reducers: self.reducers.iter().map(|it| reducer(it)).collect(),
        }
    }

    pub(super) fn errors() -> Vec<(String, Vec<Field>)> {
        let declared = inventory::iter::<Declaration>
            .into_iter()
            .filter_map(|it| match *it {
                Declaration::Errors(name, _, variants) => Some((name.into(), variants())),
                _ => None,
            });
        declared.collect()
    }

    pub(super) fn heritage(&self) -> Vec<Heritage> {
        let mut all = Vec::from_iter(self.tables.iter().map(|it| heritage(it)));
        for function in self.reducers.iter().filter(|it| !it.reads.is_empty()) {
            if let [
                Field {
                    name,
                    ty: Type::Struct(columns),
                },
            ] = &(function.signature)().0[..]
                && let Some(heritage) = all.iter_mut().find(|it| it.table == *name)
            {
                let read = columns
                    .iter()
                    .filter(|it| function.reads.contains(&it.name.as_str()));
                (heritage.reads).extend(read.map(|it| (function.name.into(), it.name.clone())));
            }
        }
        all
    }

    fn table(&self, table: &TableDeclaration) -> Table {
        let Type::Struct(columns) = (table.ty)() else {
            unreachable!("a table is a struct with named fields")
        };
        let indexes = table.indexes.iter().map(|index| Index {
            name: index.name.to_owned(),
            columns: index.columns.to_vec(),
            unique: index.unique,
        });
        Table {
            name: table.name.to_owned(),
            kind: self.kind(table),
            visibility: match table.readers {
                Readers::Private => Visibility::Private,
                Readers::Public => Visibility::Public,
                Readers::Rule(rule) => Visibility::Rule(rule.to_owned()),
            },
            columns,
            indexes: indexes.collect(),
            auto_increment: table.auto,
        }
    }

    fn kind(&self, table: &TableDeclaration) -> TableKind {
        match table.due {
            None if table.indexes.is_empty() => TableKind::Events,
            None => TableKind::Rows,
            Some(_) if crate::predicting::IS_PREDICTING => TableKind::Rows,
            Some(due) => {
                let index = table.indexes.iter().position(|it| it.columns == [due]);
                TableKind::Timers {
                    reducer: self.timer_reducer(table),
                    due: IndexId(index.expect("`#[due]` makes an index") as u16),
                    every: table.every,
                }
            }
        }
    }

    fn timer_reducer(&self, table: &TableDeclaration) -> ReducerId {
        let takes_its_rows = |reducer: &ReducerDeclaration| {
            (reducer.timers).is_some_and(|timers| ptr::eq(timers(), table))
        };
        let numbered = (0..).zip(&self.reducers);
        let mut found = numbered.filter(|(_, reducer)| takes_its_rows(reducer));
        match (found.next(), found.next()) {
            (Some((id, _)), None) => ReducerId(id),
            _ => panic!(
                "`{}` has a `#[due]` column, so exactly one `#[reducer(timer)]` must take its rows",
                table.name
            ),
        }
    }
}

fn heritage(table: &TableDeclaration) -> Heritage {
    let (renamed, defaults) = (
        table.heritage.renamed.iter(),
        table.heritage.defaults.iter(),
    );
    Heritage {
        table: table.name.to_owned(),
        was: table.heritage.was.map(str::to_owned),
        renamed: renamed
            .map(|&(name, was)| (name.into(), was.into()))
            .collect(),
        defaults: defaults
            .map(|&(name, pack)| (name.into(), pack().into()))
            .collect(),
        ..Heritage::default()
    }
}

fn reducer(reducer: &ReducerDeclaration) -> Reducer {
    let (parameters, returns) = (reducer.signature)();
    Reducer {
        name: reducer.name.to_owned(),
        trigger: reducer.trigger,
        parameters,
        returns,
        budget_us: reducer.budget_us,
    }
}
