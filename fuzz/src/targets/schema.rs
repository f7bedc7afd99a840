//! Whatever a module says that it declares, and whatever it then writes. This is the part of loading
//! a module that needs no compiler, so it runs a thousand times as fast as `module`.

use std::sync::Arc;

use reprise_query::{Budget, Catalog};
use reprise_store::{Audit, Store};
use reprise_types::{Bytes, Schema, TableId, Type, json, wire};

use crate::rig::game::{PLAYER, SCHEMA, new_world, play_round};
use crate::rig::{script, steps};

pub fn run(mut bytes: &[u8]) {
    let Some(schema) = take_schema(&mut bytes) else {
        return;
    };
    let Some(next) = take_schema(&mut bytes) else {
        return;
    };
    let mut store = Store::new(schema.clone());
    for (table, row) in steps::<(TableId, Bytes)>(bytes) {
        for reducer in &schema.reducers {
            drop(reducer.check_arguments(&row));
        }
        if usize::from(table.0) < schema.tables.len() {
            _ = store.upsert(table, &row);
        }
    }
    store.commit(&mut Vec::new());
    read(&store);

    if store.migrate(next).is_ok() {
        read(&store);
    }
}

fn take_schema(bytes: &mut &[u8]) -> Option<Arc<Schema>> {
    let schema: Schema = wire::take(bytes).ok()?;
    schema.check().is_ok().then(|| Arc::new(schema))
}

fn read(store: &Store) {
    let tables = store.tables();
    let mut audit = Audit::new(tables.clone());
    while audit.step(1 << 20).unwrap().is_none() {}

    let Ok(catalog) = Catalog::new(tables.schema().clone()) else {
        return;
    };
    for table in &tables.schema().tables {
        if let Ok(query) = catalog.query(&format!("SELECT * FROM \"{}\"", table.name), PLAYER) {
            let ty = Type::Struct(query.columns().to_vec());
            for row in query.run(tables, Budget::UNLIMITED).unwrap() {
                json::from_packed(&ty, &row).unwrap();
            }
        }
    }
}

/// Each of a real module's tables with its rows, and then the whole module.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut world = new_world();
    play_round(&mut world, 0);
    let seed = |(id, table): (TableId, &reprise_types::Table)| {
        let schema = wire::encode(&Schema {
            tables: vec![table.clone()],
            reducers: Vec::new(),
        });
        let rows = world.tables().rows(id);
        let rows: Vec<_> = rows
            .map(|row| (TableId(0), Bytes::copy_from_slice(row)))
            .collect();
        [schema.clone(), schema, script(&rows)].concat()
    };
    let tables = (0..).map(TableId).zip(&SCHEMA.tables).map(seed);
    tables.chain([wire::encode(&**SCHEMA).repeat(2)]).collect()
}
