//! Reads a table's options and its fields' marks, and says what is wrong with them.

use heck::ToSnakeCase;
use proc_macro2::{Ident, TokenStream};
use syn::meta::ParseNestedMeta;
use syn::parse::{Parse, Parser};
use syn::{Error, Expr, Field, Fields, ItemStruct, LitStr, Result, Type};

use super::Kind;
use crate::plain_name;

const MARKS: [&str; 7] = ["key", "auto", "index", "unique", "due", "every", "cursor"];

/// Names that `tx.name()` could not reach: `Tx` has them already, or no method can.
const TAKEN_NAMES: [&str; 9] = [
    "caller",
    "time",
    "log_position",
    "rng",
    "emit",
    "table",
    "sweep",
    "crate",
    "super",
];

pub(super) struct Table {
    /// In SQL, and as a method of `Tx`.
    pub(super) name: String,
    pub(super) was: Option<LitStr>,
    pub(super) readers: Readers,
    pub(super) columns: Vec<Column>,
    /// The primary key first.
    pub(super) indexes: Vec<Index>,
}

pub(super) enum Readers {
    Private,
    Public,
    Rule(LitStr),
}

pub(super) struct Column {
    pub(super) name: Ident,
    pub(super) ty: Type,
    pub(super) was: Option<Ident>,
    pub(super) default: Option<Expr>,
    marks: Vec<Ident>,
}

pub(super) struct Index {
    pub(super) name: String,
    pub(super) places: Vec<u16>,
    pub(super) is_unique: bool,
}

/// Takes our marks off the fields, even if the table proves wrong: the compiler does not know them.
pub(super) fn take_columns(item: &mut ItemStruct) -> Result<Vec<Column>> {
    let (Fields::Named(fields), true) = (&mut item.fields, item.generics.params.is_empty()) else {
        let message = "a table is a struct with named fields and no generics";
        return Err(Error::new(item.ident.span(), message));
    };
    let columns = fields.named.iter_mut().map(|field| {
        let is_mark = |it: &mut syn::Attribute| {
            let word = it.meta.require_path_only();
            word.is_ok_and(|word| MARKS.iter().any(|mark| word.is_ident(mark)))
        };
        let marks = field.attrs.extract_if(.., is_mark);
        let marks = marks
            .filter_map(|it| it.path().get_ident().cloned())
            .collect();
        let (was, default) = (take_argument(field, "was"), take_argument(field, "default"));
        Ok(Column {
            name: field.ident.clone().expect("the fields are named"),
            ty: field.ty.clone(),
            was: was?,
            default: default?,
            marks,
        })
    });
    Vec::from_iter(columns).into_iter().collect()
}

/// Takes off a mark of the form `#[word(argument)]`.
fn take_argument<T: Parse>(field: &mut Field, word: &str) -> Result<Option<T>> {
    let marks: Vec<_> = field
        .attrs
        .extract_if(.., |it| it.path().is_ident(word))
        .collect();
    match &marks[..] {
        [] => Ok(None),
        [mark] => mark.parse_args().map(Some),
        [_, second, ..] => Err(Error::new_spanned(
            second,
            format!("a field has one `{word}`"),
        )),
    }
}

impl Table {
    pub(super) fn parse(
        kind: Kind,
        options: TokenStream,
        row: &Ident,
        columns: Vec<Column>,
    ) -> Result<Self> {
        let mut table = Self {
            name: plain_name(row).to_snake_case(),
            was: None,
            readers: Readers::Private,
            indexes: marked_indexes(&columns),
            columns,
        };
        syn::meta::parser(|option| table.parse_option(&option)).parse2(options)?;

        let problem = match kind {
            Kind::Rows => table.problem_as_rows(row),
            Kind::Events => table.problem_as_events(row),
        };
        match problem {
            Some((place, message)) => Err(Error::new(place.span(), message)),
            None => Ok(table),
        }
    }

    /// The first column that has a mark, with its place.
    pub(super) fn marked(&self, mark: &str) -> Option<(u16, &Column)> {
        (0..).zip(&self.columns).find(|(_, it)| it.has(mark))
    }

    fn parse_option(&mut self, option: &ParseNestedMeta<'_>) -> Result<()> {
        let word = option.path.require_ident()?.to_string();
        match (word.as_str(), &self.readers) {
            ("public", Readers::Private) => self.readers = Readers::Public,
            ("visible", Readers::Private) => self.readers = Readers::Rule(option.value()?.parse()?),
            ("public" | "visible", _) => return Err(option.error("say who may read it only once")),
            ("name", _) => self.name = plain_name(&option.value()?.parse::<LitStr>()?.parse()?),
            ("was", _) => self.was = Some(option.value()?.parse()?),
            ("index" | "unique", _) => {
                option.parse_nested_meta(|index| self.parse_index(&index, word == "unique"))?;
            }
            _ => {
                let expected = "`public`, `visible = \"..\"`, `name = \"..\"`, `was = \"..\"`, \
                    `index(name(columns))` or `unique(name(columns))`";
                return Err(option.error(format!("expected {expected}")));
            }
        }
        Ok(())
    }

    fn parse_index(&mut self, index: &ParseNestedMeta<'_>, is_unique: bool) -> Result<()> {
        if !index.input.peek(syn::token::Paren) {
            return Err(index.error("name the index, then its columns: `rank(level, points)`"));
        }
        let mut places = Vec::new();
        index.parse_nested_meta(|column| {
            let place = self
                .columns
                .iter()
                .position(|it| column.path.is_ident(&it.name));
            places.push(place.ok_or_else(|| column.error("the table has no such field"))? as u16);
            Ok(())
        })?;
        let name = plain_name(index.path.require_ident()?);
        self.indexes.push(Index {
            name,
            places,
            is_unique,
        });
        Ok(())
    }

    fn marks(&self) -> impl Iterator<Item = &Ident> {
        self.columns.iter().flat_map(|column| &column.marks)
    }

    fn problem_as_events<'a>(&'a self, row: &'a Ident) -> Option<(&'a Ident, String)> {
        let place = (self.marks().next()).or((!self.indexes.is_empty()).then_some(row))?;
        Some((
            place,
            "events are not kept, so they have no keys, indexes or timers".into(),
        ))
    }

    fn problem_as_rows<'a>(&'a self, row: &'a Ident) -> Option<(&'a Ident, String)> {
        if TAKEN_NAMES.contains(&self.name.as_str()) {
            let message = format!(
                "a table cannot be called `{}`: add `name = \"..\"`",
                self.name
            );
            return Some((row, message));
        }
        if self.marked("key").is_none() {
            return Some((
                row,
                "a table needs a primary key: mark a field `#[key]`".into(),
            ));
        }
        let uses = |word: &'static str| self.marks().filter(move |mark| *mark == word);

        let mut repeats = ["auto", "due", "every", "cursor"]
            .into_iter()
            .filter_map(|it| uses(it).nth(1));
        if let Some(mark) = repeats.next() {
            return Some((mark, format!("only one field can be `#[{mark}]`")));
        }
        let stray = uses("every").chain(uses("cursor")).next();
        let mark = stray.filter(|_| self.marked("due").is_none())?;
        Some((
            mark,
            format!("`#[{mark}]` is for timers: mark a timestamp `#[due]`"),
        ))
    }
}

impl Column {
    fn has(&self, mark: &str) -> bool {
        self.marks.iter().any(|it| it == mark)
    }
}

fn marked_indexes(columns: &[Column]) -> Vec<Index> {
    let numbered = || (0..).zip(columns);
    let key = Index {
        name: "key".to_owned(),
        places: (numbered().filter_map(|(place, it)| it.has("key").then_some(place))).collect(),
        is_unique: true,
    };
    let others = numbered()
        .filter(|(_, column)| column.has("index") || column.has("unique") || column.has("due"))
        .map(|(place, column)| Index {
            name: plain_name(&column.name),
            places: vec![place],
            is_unique: column.has("unique"),
        });
    let key = Some(key).filter(|key| !key.places.is_empty());
    key.into_iter().chain(others).collect()
}
