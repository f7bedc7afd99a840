//! The rows of an import that names its columns, or that must not erase a change made since an export.
//!
//! An export gives each row a [`Stamp`]. The gateway turns each row of an import into an [`Edit`], which says
//! what its sender believed the row to be, and the world checks that inside the transaction.

use std::fmt;
use std::str::FromStr;

use reprise_types::input::{Ancestor, Import};
use reprise_types::{
    Bytes, ColumnSet, Error, ErrorCode, Field, Malformed, Type, WorldNonce, row, wire,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

/// The field of an exported row that has its stamp. No column can have this name.
pub const STAMP_FIELD: &str = "@exported";
/// What a stamp has in place of the nonce of a world that is not known.
const ANY_WORLD: &str = "any";
const OPTIONS_MARK: &str = "@options ";

/// Which world a row was exported from, and what it held then.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// `None` if that is not known, in which case the row is checked in any world.
    pub world: Option<WorldNonce>,
    /// What the row and its table held.
    pub version: Version,
}

/// Where a stamped row comes from, as seen from the world that it is imported into.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// That very world.
    Same,
    /// One whose place it has taken.
    Ancestor,
    /// Another, such as a fork of it.
    Other,
    /// Any of those.
    Unknown,
}

/// Hashes of a row and its table, as they once were.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Of all the table's rows, so that a replacing import can tell that it would delete a new one.
    pub(crate) table: u64,
    /// Of each column's value, so that a change to a column that is not being written is no conflict.
    pub(crate) values: Vec<u32>,
}

/// One row of an import. The log holds it encoded, in place of a packed row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// The columns that it gives. Those of the primary key are among them.
    pub columns: ColumnSet,
    /// Their values, packed end to end.
    pub values: Bytes,
    /// What it may overwrite.
    pub expected: Expected,
}

/// What an [`Edit`] may overwrite. It may always write a value that is there already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expected {
    /// Whatever has its primary key.
    Anything,
    /// Nothing, since its request may have been meant for an earlier world of the name.
    NoRow,
    /// Only the values that were exported.
    Exported(Version),
    /// Only the values that were exported from another world. It may also fill an empty table.
    Inherited(Version),
    /// As the inner one, but no value in these columns. The row lacked them, so its nulls there say nothing.
    Lacking(ColumnSet, Box<Self>),
    /// As `Inherited` in an empty table, which this was before an earlier piece of the file.
    Filling(Version),
    /// Nothing, since it has no stamp and a row in another piece of its file has one.
    Added,
}

/// What an import of edits did to its table. It is the import's result, packed in the order of [`Counts::ty`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub(crate) added: u64,
    pub(crate) changed: u64,
    pub(crate) unchanged: u64,
    pub(crate) deleted: u64,
}

impl Stamp {
    /// Where its row comes from, for an import into this world.
    pub fn provenance(&self, world: Option<WorldNonce>, ancestors: &[Ancestor]) -> Provenance {
        match self.world.zip(world) {
            None => Provenance::Unknown,
            Some((from, to)) if from == to => Provenance::Same,
            Some((from, _)) if ancestors.iter().any(|it| it.nonce == from.0) => {
                Provenance::Ancestor
            }
            Some(_) => Provenance::Other,
        }
    }
}

impl Counts {
    /// Its type as a result.
    pub fn ty() -> Type {
        let names = ["added", "changed", "unchanged", "deleted"];
        Type::Struct(names.map(|it| Field::new(it, Type::U64)).into())
    }
}

/// What an import says that its rows were packed for, if they are edits of a table with these columns. It also has the
/// `options` that they were read by, since all the steps of an import in parts must have the same.
pub fn edit_columns(columns: &[Field], options: &impl Serialize) -> Vec<Field> {
    let options = format!("{OPTIONS_MARK}{:032x}", xxh3_128(&wire::encode(options)));
    vec![edits_mark(columns), Field::new(&options, Type::UNIT)]
}

pub(crate) fn has_edits_for(import: &Import, columns: &[Field]) -> bool {
    import.columns.first() == Some(&edits_mark(columns))
}

/// Whether a part of an import of edits asks for something that its last step does not, or the other way round.
/// Only the last step need ask to replace the table.
pub(crate) fn has_other_options(part: &Import, last: &Import) -> bool {
    match (&part.columns[..], &last.columns[..]) {
        ([_, earlier], [_, later]) if later.name.starts_with(OPTIONS_MARK) => {
            earlier != later || part.is_whole && !last.is_whole
        }
        _ => false,
    }
}

fn edits_mark(columns: &[Field]) -> Field {
    let name = format!("@edits {:032x}", xxh3_128(&wire::encode(columns)));
    Field::new(&name, Type::UNIT)
}

/// The refusal of a replacing import that has no rows, as when the command before it in a pipe has failed.
pub fn empty_replacement() -> Error {
    ErrorCode::BadArguments.because(
        "the input has no rows, so replacing would empty the table; if that is meant, add `--allow-empty` \
         (`?allow_empty=true`)",
    )
}

/// The refusal of a row that does not mention an optional column, and might erase its value.
pub fn lacks(column: &Field) -> Error {
    ErrorCode::BadArguments.because(format!(
        "`{}` is missing; to keep its value, name the other columns in `--columns` (`?columns=`), and to erase it, \
         give it as null or as an empty cell",
        column.name
    ))
}

/// The stamp of each row of a whole table.
pub fn stamps<'a, Rows: Iterator<Item = &'a [u8]>>(
    world: Option<WorldNonce>,
    columns: &'a [Field],
    rows: impl Fn() -> Rows,
) -> impl Iterator<Item = Result<Stamp, Malformed>> {
    let table = hash_table(rows());
    rows().map(move |row| {
        row::check(columns, row)?;
        let values = columns.iter().zip(row::columns(columns, row));
        let values = values
            .map(|(column, value)| hash_value(column, value))
            .collect();
        let version = Version { table, values };
        Ok(Stamp { world, version })
    })
}

/// It does not depend on the order of the rows.
pub(crate) fn hash_table<'a>(rows: impl Iterator<Item = &'a [u8]>) -> u64 {
    rows.map(xxh3_64).fold(0, u64::wrapping_add)
}

pub(crate) fn hash_value(column: &Field, value: &[u8]) -> u32 {
    xxh3_64_with_seed(value, xxh3_64(column.name.as_bytes())) as u32
}

impl fmt::Display for Stamp {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.world {
            Some(nonce) => write!(out, "{nonce}")?,
            None => out.write_str(ANY_WORLD)?,
        }
        write!(out, "-{:016x}-", self.version.table)?;
        (self.version.values.iter()).try_for_each(|it| write!(out, "{it:08x}"))
    }
}

impl FromStr for Stamp {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let (world, rest) = text.split_once('-')?;
            let (table, values) = rest.split_once('-')?;
            let (values, []) = values.as_bytes().as_chunks::<8>() else {
                return None;
            };
            let value = |it: &[u8; 8]| u32::from_str_radix(str::from_utf8(it).ok()?, 16).ok();
            let version = Version {
                table: u64::from_str_radix(table, 16).ok()?,
                values: values.iter().map(value).collect::<Option<_>>()?,
            };
            let world = match world {
                ANY_WORLD => None,
                known => Some(known.parse().ok()?),
            };
            Some(Self { world, version })
        };
        parse().ok_or(Malformed("it is not as an export wrote it"))
    }
}
