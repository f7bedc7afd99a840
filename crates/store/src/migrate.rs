//! Carrying rows over to a new schema. Each refusal says what to change.

use std::sync::Arc;

use reprise_types::{Index, IndexId, Schema, Table, TableId, TableKind, Type};

use crate::Tables;
use crate::plan::Plan;
use crate::table::{Scratch, StoredTable};
use crate::tree::{Builder, Tree};

pub(crate) fn migrate(old: &Tables, schema: Arc<Schema>) -> Result<Tables, String> {
    let is_stored = |table: &Table| table.kind != TableKind::Events;
    for table in old.schema.tables.iter().filter(|table| is_stored(table)) {
        let new = schema.table_id(&table.name).map(|id| schema.table(id));
        let checked = check_shape(table, new.filter(|new| is_stored(new)));
        checked.map_err(|problem| format!("table `{}`: {problem}", table.name))?;
    }

    let carry = |table: &Table| match old.schema.table_id(&table.name) {
        Some(id) if is_stored(old.schema.table(id)) => carry_over(old, id, table),
        _ => Ok(StoredTable::new(table)),
    };
    Ok(Tables {
        tables: schema.tables.iter().map(carry).collect::<Result<_, _>>()?,
        schema,
        lineage: old.lineage.clone(),
        generation: old.generation,
    })
}

fn check_shape(old: &Table, new: Option<&Table>) -> Result<(), String> {
    let new =
        new.ok_or("it cannot be dropped or made into events, since its rows would be lost")?;
    if new.columns != old.columns {
        let columns = Type::Struct(old.columns.clone());
        return Err(format!("its columns cannot change from {columns}"));
    }
    if new.indexes[0].columns != old.indexes[0].columns {
        return Err("its primary key cannot change".into());
    }
    if new.auto_increment != old.auto_increment {
        return Err("which column auto-increments cannot change".into());
    }
    Ok(())
}

fn carry_over(old: &Tables, id: TableId, definition: &Table) -> Result<StoredTable, String> {
    let (stored, plan) = (old.table(id), Plan::new(definition));
    let tree = |(index, wanted): (IndexId, &Index)| match stored
        .plan
        .definition
        .index_like(definition, index)
    {
        Some(kept) => Ok(stored.trees[usize::from(kept.0)].clone()),
        None => build_index(old, id, &plan, index).map_err(|problem| {
            let (table, index) = (&definition.name, &wanted.name);
            format!("table `{table}`: index `{index}` cannot be added: {problem}")
        }),
    };
    let trees = plan.indexes().zip(&definition.indexes).map(tree);
    Ok(StoredTable {
        trees: trees.collect::<Result<_, _>>()?,
        plan: Arc::new(plan),
        totals: stored.totals,
        counter: stored.counter,
    })
}

fn build_index(old: &Tables, id: TableId, plan: &Plan, index: IndexId) -> Result<Tree, String> {
    let layout = plan.layout(index);
    let (mut scratch, mut primary_key) = (Scratch::default(), Vec::new());
    let (mut bytes, mut entries) = (Vec::new(), Vec::new());
    for row in old.rows(id) {
        let keyed = (plan.tree_key(&mut primary_key, IndexId::PRIMARY, row))
            .and_then(|()| plan.tree_key(&mut scratch.key, index, row));
        keyed.map_err(|error| error.to_string())?;
        let start = bytes.len();
        bytes.extend(layout.entry(&scratch.key, &primary_key, &mut scratch.entry));
        entries.push(start..bytes.len());
    }

    let key = |extent: &std::ops::Range<usize>| layout.key(&bytes[extent.clone()]);
    entries.sort_unstable_by_key(key);
    if entries
        .windows(2)
        .any(|pair| key(&pair[0]) == key(&pair[1]))
    {
        return Err("it is unique, and two rows have the same key".into());
    }

    let mut builder = Builder::new(layout, old.generation);
    (entries.into_iter()).for_each(|extent| builder.push(&bytes[extent]));
    Ok(builder.finish())
}
