//! The catalog's tables, which are made from a world's schema when a query first reads them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use reprise_types::evolution::parse_type;
use reprise_types::{Field, Index, Type};
use serde::Deserialize;
use serde_json::Value as Json;

use super::super::values::{oid, type_of};
use super::sources::Relation;
use super::value::{Value, list_of};
use super::{Result, refusal};
use crate::front::postgres::values::vector;

/// Each line has a table's name, and then its columns. A column is of text, unless its name is followed by `#` for
/// a number, `?` for a boolean, `[` for an array of text, `{` for one of numbers or `<` for a vector. After that, or
/// after `=`, comes the value that it has in the rows which give it none. Rows give the first columns, in order.
const DEFINITIONS: &str = include_str!("tables.txt");

/// The role that owns everything.
pub(super) const OWNER: &str = "reprise";

/// The number of `pg_class`, which the catalog's other tables follow.
const FIRST_CATALOG_OID: i64 = 1259;
/// A world's tables are numbered from here, each followed by its indexes.
const FIRST_OID: i64 = 16384;

/// Each type's number, name, name in SQL and size, and the number of its array.
const TYPES: [(u32, &str, &str, i64, i64); 13] = [
    (oid::BOOL, "bool", "boolean", 1, 1000),
    (oid::BYTEA, "bytea", "bytea", -1, 1001),
    (oid::NAME, "name", "name", 64, 1003),
    (oid::INT8, "int8", "bigint", 8, 1016),
    (oid::INT2, "int2", "smallint", 2, 1005),
    (oid::INT4, "int4", "integer", 4, 1007),
    (oid::TEXT, "text", "text", -1, 1009),
    (oid::JSON, "json", "json", -1, 199),
    (oid::FLOAT4, "float4", "real", 4, 1021),
    (oid::FLOAT8, "float8", "double precision", 8, 1022),
    (oid::BPCHAR, "bpchar", "character", -1, 1014),
    (oid::VARCHAR, "varchar", "character varying", -1, 1015),
    (oid::NUMERIC, "numeric", "numeric", -1, 1231),
];

macro_rules! row {
    ($($value:expr),*) => { vec![$(Value::from($value)),*] };
}

pub(super) struct Catalog {
    pub(super) world: String,
    tables: Vec<Table>,
    settings: Vec<(String, String)>,
    made: RefCell<HashMap<String, Rc<Relation>>>,
}

struct Table {
    oid: i64,
    name: String,
    columns: Vec<Field>,
    /// The primary key first.
    indexes: Vec<Index>,
}

/// Whether a query's `FROM` goes on with this word only if it reads the catalog.
pub(super) fn is_reserved(word: &str) -> bool {
    names()
        .chain(["pg_catalog", "information_schema"])
        .any(|it| it.eq_ignore_ascii_case(word))
}

fn names() -> impl Iterator<Item = &'static str> {
    DEFINITIONS.lines().filter_map(|it| it.split(' ').next())
}

pub(super) fn quoted(name: &str) -> String {
    match name
        .bytes()
        .all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'_'))
    {
        true => name.to_owned(),
        false => format!("\"{}\"", name.replace('"', "\"\"")),
    }
}

impl Catalog {
    pub(super) fn new(world: String, schema: &Json, settings: Vec<(String, String)>) -> Self {
        let mut next_oid = FIRST_OID;
        let table = |described: &Json| {
            let name = described["name"].as_str()?.to_owned();
            let column =
                |(name, ty): (&String, &Json)| Some(Field::new(name, parse_type(ty.as_str()?)?));
            let columns = described["columns"]
                .as_object()?
                .iter()
                .map(column)
                .collect::<Option<_>>()?;
            let mut indexes = Vec::<Index>::deserialize(&described["indexes"]).ok()?;
            // Events have no primary key, and no rows to read.
            "pkey".clone_into(&mut indexes.first_mut()?.name);
            indexes
                .iter_mut()
                .for_each(|it| it.name = format!("{name}_{}", it.name));
            let oid = next_oid;
            next_oid += 1 + indexes.len() as i64;
            Some(Table {
                oid,
                name,
                columns,
                indexes,
            })
        };
        let tables = schema["tables"]
            .as_array()
            .into_iter()
            .flatten()
            .filter_map(table)
            .collect();
        Self {
            world,
            tables,
            settings,
            made: RefCell::default(),
        }
    }

    pub(super) fn table(&self, name: &str) -> Result<Rc<Relation>> {
        if let Some(made) = self.made.borrow().get(name) {
            return Ok(made.clone());
        }
        let definition = DEFINITIONS
            .lines()
            .find_map(|it| it.strip_prefix(name)?.strip_prefix(' '))
            .filter(|_| !name.contains(' '));
        let definition = definition.ok_or_else(|| {
            refusal(format!("the catalog has no table `{name:.64}`, and a query of it cannot read a world's tables too"))
        })?;
        let (columns, defaults): (Vec<_>, Vec<_>) = definition.split(' ').map(read_column).unzip();
        let fill = |row: Vec<Value>| row.iter().chain(&defaults[row.len()..]).cloned().collect();
        let rows = self.rows(name).into_iter().map(fill).collect();
        let made = Rc::new(Relation {
            columns,
            rows,
            ..Relation::default()
        });
        self.made.borrow_mut().insert(name.to_owned(), made.clone());
        Ok(made)
    }

    fn rows(&self, name: &str) -> Vec<Vec<Value>> {
        let mut rows = match name {
            "pg_class" => (FIRST_CATALOG_OID..)
                .zip(names())
                .filter(|it| !it.1.contains('.'))
                .map(|(oid, name)| row![oid, name, 11])
                .collect(),
            "pg_namespace" => vec![row![11, "pg_catalog"], row![2200, "public"]],
            "pg_type" => TYPES
                .map(|it| row![i64::from(it.0), it.1, it.2, it.3, it.4])
                .into(),
            "pg_am" => vec![row![2, "heap", "t"], row![403, "btree", "i"]],
            "pg_database" | "information_schema.schemata" => vec![row![&*self.world]],
            "pg_roles" => vec![row![OWNER]],
            "pg_settings" => self
                .settings
                .iter()
                .map(|it| row![&*it.0, &*it.1])
                .collect(),
            _ => Vec::new(),
        };
        for table in &self.tables {
            rows.extend(table.row(name, &self.world));
            rows.extend(
                (1..)
                    .zip(&table.columns)
                    .filter_map(|it| table.row_of_column(name, &self.world, it)),
            );
            rows.extend(
                (table.oid + 1..)
                    .zip(&table.indexes)
                    .flat_map(|it| table.rows_of_index(name, it)),
            );
        }
        rows
    }

    /// The table that has this number, or an index with it.
    fn owner_of(&self, oid: i64) -> Option<&Table> {
        self.tables[..self.tables.partition_point(|it| it.oid <= oid)].last()
    }

    /// The whole of it for column 0, and otherwise that column's name.
    pub(super) fn index_definition(&self, oid: i64, column: usize) -> Option<String> {
        let table = self.owner_of(oid)?;
        let index = table
            .indexes
            .get(usize::try_from(oid - table.oid - 1).ok()?)?;
        match column {
            0 => Some(table.definition_of(index)),
            _ => table.columns_of(index).nth(column - 1).map(quoted),
        }
    }

    /// A column's comment is its type in the module.
    pub(super) fn column_comment(&self, oid: i64, column: usize) -> Option<String> {
        let table = self.owner_of(oid).filter(|it| it.oid == oid)?;
        Some(table.columns.get(column.checked_sub(1)?)?.ty.to_string())
    }
}

impl Table {
    fn row(&self, of: &str, world: &str) -> Option<Vec<Value>> {
        Some(match of {
            "pg_class" => row![
                self.oid,
                &*self.name,
                2200,
                "r",
                2,
                self.columns.len() as i64,
                true
            ],
            "pg_tables" => row![&*self.name],
            "information_schema.tables" => row![world, &*self.name],
            _ => return None,
        })
    }

    fn row_of_column(
        &self,
        of: &str,
        world: &str,
        (number, Field { name, ty }): (i64, &Field),
    ) -> Option<Vec<Value>> {
        let (type_oid, type_name, sql_name, size, _) =
            TYPES.into_iter().find(|it| it.0 == type_of(ty))?;
        let is_optional = matches!(ty, Type::Option(_));
        Some(match of {
            "pg_attribute" => row![
                self.oid,
                number,
                &**name,
                i64::from(type_oid),
                size,
                !is_optional
            ],
            "pg_description" => row![self.oid, number, ty.to_string()],
            "information_schema.columns" => {
                let is_nullable = if is_optional { "YES" } else { "NO" };
                row![
                    world,
                    &*self.name,
                    &**name,
                    number,
                    is_nullable,
                    sql_name,
                    type_name
                ]
            }
            _ => return None,
        })
    }

    fn rows_of_index(&self, of: &str, (oid, index): (i64, &Index)) -> Vec<Vec<Value>> {
        let (name, count, is_primary) = (
            &*index.name,
            index.columns.len() as i64,
            oid == self.oid + 1,
        );
        let (letter, kind) = if is_primary {
            ("p", "PRIMARY KEY")
        } else {
            ("u", "UNIQUE")
        };
        let numbers = || {
            index
                .columns
                .iter()
                .map(|&it| Value::from(i64::from(it) + 1))
                .collect()
        };
        let zeros = || Value::Vector(index.columns.iter().map(|_| 0.into()).collect());
        let columns = (1_i64..).zip(self.columns_of(index));
        vec![match of {
            "pg_class" => row![oid, name, 2200, "i", 403, count],
            "pg_index" => row![
                oid,
                self.oid,
                count,
                count,
                index.unique,
                is_primary,
                Value::Vector(numbers()),
                zeros(),
                zeros(),
                zeros()
            ],
            "pg_indexes" => row![&*self.name, name, self.definition_of(index)],
            _ if !index.unique => return Vec::new(),
            "pg_constraint" => row![
                oid,
                name,
                self.oid,
                oid,
                letter,
                Value::Array(numbers()),
                format!("{kind} ({})", self.list_of(index))
            ],
            "information_schema.table_constraints" => row![&*self.name, name, kind],
            "information_schema.key_column_usage" => {
                return columns
                    .map(|(number, column)| row![&*self.name, name, column, number])
                    .collect();
            }
            _ => return Vec::new(),
        }]
    }

    fn columns_of(&self, index: &Index) -> impl Iterator<Item = &str> {
        index
            .columns
            .iter()
            .map(|&it| &*self.columns[usize::from(it)].name)
    }

    fn list_of(&self, index: &Index) -> String {
        Vec::from_iter(self.columns_of(index).map(quoted)).join(", ")
    }

    fn definition_of(&self, index: &Index) -> String {
        let (unique, name) = (
            if index.unique { "UNIQUE " } else { "" },
            quoted(&index.name),
        );
        format!(
            "CREATE {unique}INDEX {name} ON {} USING btree ({})",
            quoted(&self.name),
            self.list_of(index)
        )
    }
}

/// A column of [`DEFINITIONS`], with its default.
fn read_column(word: &str) -> (Field, Value) {
    let (name, rest) = word.split_at(
        word.find(['#', '?', '[', '{', '<', '='])
            .unwrap_or(word.len()),
    );
    let (ty, default) = match rest.split_at_checked(1) {
        Some(("#", number)) => (Type::I64, number.parse().unwrap_or(0_i64).into()),
        Some(("?", flag)) => (Type::Bool, (flag == "t").into()),
        Some(("[", _)) => (list_of(Type::String), Value::Null),
        Some(("{", _)) => (list_of(Type::I64), Value::Null),
        Some(("<", _)) => (vector(), Value::Null),
        text => (Type::String, text.map(|it| it.1.replace('_', " ")).into()),
    };
    (Field::new(name, ty), default)
}
