//! Tables that between them use every way of laying out an entry, and rows to put in them.

use std::sync::Arc;

use reprise_types::{Field, Index, Schema, Table, TableKind, Type, Value, Visibility, row};

pub(crate) const TABLES: u16 = 4;

/// The low two bits of `version` each add some indexes.
pub(crate) fn schema(version: u8) -> Arc<Schema> {
    let name = || Type::Option(Box::new(Type::String));
    let mut tables = vec![
        table("numbers", &[Type::U32, Type::I16, Type::U32], &[0]),
        table("texts", &[Type::Bytes, Type::String, name()], &[1]),
        table(
            "pairs",
            &[Type::U8, Type::U64, Type::I64, Type::Bytes],
            &[1, 2],
        ),
        table("counted", &[Type::U16, name(), Type::Bytes], &[0]),
    ];
    tables[3].auto_increment = Some(0);
    tables[0].indexes.push(index(&[1], false));
    tables[3].indexes.push(index(&[1], false));
    if version & 1 != 0 {
        tables[1].indexes.push(index(&[2, 1], true));
        tables[2].indexes.push(index(&[0, 2], false));
    }
    if version & 2 != 0 {
        tables[0].indexes.insert(1, index(&[2], true));
        tables[1].indexes.push(index(&[2], false));
    }
    checked(tables)
}

pub(crate) fn checked(tables: Vec<Table>) -> Arc<Schema> {
    let reducers = Vec::new();
    let schema = Schema { tables, reducers };
    schema.check().unwrap();
    Arc::new(schema)
}

pub(crate) fn table(name: &str, types: &[Type], primary_key: &[u16]) -> Table {
    let column = |(place, ty): (usize, &Type)| Field::new(&format!("c{place}"), ty.clone());
    Table {
        name: name.into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: types.iter().enumerate().map(column).collect(),
        indexes: vec![index(primary_key, true)],
        auto_increment: None,
    }
}

pub(crate) fn index(columns: &[u16], unique: bool) -> Index {
    Index {
        name: columns.iter().map(|place| format!("c{place}")).collect(),
        columns: columns.to_vec(),
        unique,
    }
}

/// `number` decides the primary key, and `salt` varies the rest.
pub(crate) fn row(table: u16, number: u32, salt: u32) -> Vec<Value> {
    let mix = (number + 7919 * salt).wrapping_mul(0x9e37_79b9) >> 8;
    let integer = |value: u32, offset: i128| Value::Integer(i128::from(value) + offset);
    let filler = Value::Bytes(vec![
        salt as u8;
        match mix % 101 {
            0 => 9000,
            1..4 => 3000 + mix as usize % 5000,
            _ => mix as usize % 300,
        }
    ]);
    let name = (mix % 5 < 4).then(|| Box::new(Value::String("a\0".repeat(mix as usize % 7))));
    let text = format!(
        "{}\0{}",
        "shared prefix".repeat(number as usize % 3),
        number / 3
    );
    match table {
        0 => vec![
            integer(number, 0),
            integer(mix % 50, -25),
            integer(number + salt / 3, 0),
        ],
        1 => vec![filler, Value::String(text), Value::Option(name)],
        2 => vec![
            integer(252 + mix % 4, 0),
            integer(number / 500, 0),
            integer(number % 500, -250),
            filler,
        ],
        _ => vec![
            integer(number * (number % 4).min(1), 0),
            Value::Option(name),
            filler,
        ],
    }
}

pub(crate) fn pack(table: &Table, values: &[Value]) -> Vec<u8> {
    let mut packed = Vec::new();
    for (value, column) in values.iter().zip(&table.columns) {
        value.pack(&column.ty, &mut packed).unwrap();
    }
    packed
}

/// A row's key in an index, cut to at most `columns` columns.
pub(crate) fn key(table: &Table, index: u16, values: &[Value], columns: usize) -> Vec<u8> {
    let places = &table.indexes[usize::from(index)].columns;
    let (mut key, places) = (Vec::new(), &places[..columns.min(places.len())]);
    row::write_key(&mut key, &table.columns, places, &pack(table, values));
    key
}
