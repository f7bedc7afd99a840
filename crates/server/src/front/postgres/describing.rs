//! What `psql` asks of the catalog for `\dt`, `\d` and `\d TABLE`, and what drivers ask as they connect.
//!
//! There is no catalog to run such a query on. Each is known by how it begins, and is answered from the schema.

use reprise_query::{Lexeme, LexemeKind};
use reprise_types::type_names::is_word;
use reprise_types::{Data, Field, Type};
use serde_json::Value as Json;

use super::statement::Found;

const CONSTANTS: [(&str, &str); 2] = [
    ("version", "PostgreSQL 15.0 (Reprise)"),
    ("current_schema", "public"),
];

/// A table's name serves as its object id.
#[derive(Clone)]
pub(super) enum Question {
    /// All tables, or the one with this name.
    List(Option<String>),
    Find(String),
    Traits,
    Columns(String),
    /// Policies, statistics, publications or inheritance, of which a table has none, or the type `hstore`.
    Nothing,
    /// A function with no arguments, and its value.
    Constant(&'static str, &'static str),
}

impl Question {
    pub(super) fn of(lexemes: &[Lexeme]) -> Option<Self> {
        let words = Vec::from_iter(lexemes.iter().map(|it| &*it.value)).join(" ");
        let call = words.to_ascii_lowercase().replace("pg_catalog . ", "");
        if let Some((name, value)) = CONSTANTS
            .into_iter()
            .find(|it| call == format!("select {} ( )", it.0))
        {
            return Some(Self::Constant(name, value));
        }
        if !words.contains("pg_catalog . ") && !words.contains("FROM pg_type ") {
            return None;
        }
        let mut texts = lexemes
            .iter()
            .filter(|it| it.kind == LexemeKind::Text)
            .map(|it| &*it.value);
        // Only a pattern that is one whole name is understood.
        let name = match Vec::from_iter(texts.clone().filter_map(|it| it.strip_prefix("^(")))[..] {
            [] => None,
            [only] if words.contains("c . relname OPERATOR") => {
                Some(only.strip_suffix(")$").filter(|it| is_word(it))?.to_owned())
            }
            _ => return None,
        };
        let begins = |start: &str| {
            words
                .strip_prefix("SELECT ")
                .is_some_and(|it| it.starts_with(start))
        };
        let extras = [
            "pol . polname , pol . polpermissive",
            "t . oid , typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns . oid WHERE typname = hstore",
            "oid , stxrelid",
            "pubname , NULL , NULL",
            "c . oid :: pg_catalog . regclass",
        ];
        if begins("n . nspname as Schema , c . relname as Name , CASE c . relkind")
            && words.contains("relkind IN ( r ,")
        {
            Some(Self::List(name))
        } else if begins("c . oid , n . nspname , c . relname FROM") {
            name.map(Self::Find)
        } else if begins("c . relchecks , c . relkind ,") {
            Some(Self::Traits)
        } else if begins("a . attname , pg_catalog . format_type")
            && words.contains("a . attgenerated FROM")
        {
            texts.next_back().map(|it| Self::Columns(it.to_owned()))
        } else {
            extras.into_iter().any(begins).then_some(Self::Nothing)
        }
    }

    pub(super) fn answer(&self, schema: &Json) -> Found {
        let tables = schema["tables"].as_array().into_iter().flatten();
        let names = tables.clone().filter_map(|it| it["name"].as_str());
        match self {
            Self::List(wanted) => {
                let listed = names.filter(|it| wanted.as_ref().is_none_or(|name| name == it));
                texts(
                    ["Schema", "Name", "Type", "Owner"],
                    listed.map(|it| ["public", it, "table", ""]),
                )
            }
            Self::Find(wanted) => texts(
                ["oid", "nspname", "relname"],
                names.filter(|it| it == wanted).map(|it| [it, "public", it]),
            ),
            Self::Traits => texts(
                [""; 15],
                [[
                    "0", "r", "f", "f", "f", "f", "f", "f", "f", "", "0", "", "p", "d", "",
                ]],
            ),
            Self::Columns(table) => {
                let columns = tables
                    .filter(|it| it["name"] == *table)
                    .filter_map(|it| it["columns"].as_object())
                    .flatten();
                texts(
                    [""; 7],
                    columns.map(|(name, ty)| {
                        let ty = ty.as_str().unwrap_or_default();
                        [
                            name.as_str(),
                            ty,
                            "",
                            if ty.starts_with("option<") { "f" } else { "t" },
                            "",
                            "",
                            "",
                        ]
                    }),
                )
            }
            Self::Constant(name, value) => texts([*name], [[*value]]),
            Self::Nothing => texts([""], []),
        }
    }
}

fn texts<'a, const N: usize>(
    names: [&str; N],
    rows: impl IntoIterator<Item = [&'a str; N]>,
) -> Found {
    let pack = |row: [&str; N]| row.map(|it| it.to_owned().to_packed()).concat().into();
    Found {
        columns: names.map(|it| Field::new(it, Type::String)).into(),
        rows: rows.into_iter().map(pack).collect(),
        charge: None,
    }
}
