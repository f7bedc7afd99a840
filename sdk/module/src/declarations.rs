//! What the attributes record about each table and reducer.
//!
//! Each declaration is a static that registers itself when the module is published, so a module
//! keeps no list of them. They are then numbered by name.

use std::sync::atomic::{AtomicU32, Ordering};

use reprise_types::{Data, Field, Malformed, Reader, Trigger, Type};

use crate::{Result, Tx};

/// A struct marked `#[table]`.
#[diagnostic::on_unimplemented(message = "`{Self}` is not a table: mark it `#[table]`")]
pub trait Row: Data {
    /// The types of the primary key's columns, as `(A, (B, ()))`.
    type Key;

    #[doc(hidden)]
    fn declaration() -> &'static TableDeclaration;

    #[doc(hidden)]
    fn pack_key(&self, out: &mut Vec<u8>);

    /// Stores the number that the table gave to the `#[auto]` column, if there is one.
    #[doc(hidden)]
    fn set_number(&mut self, _number: u64) {}
}

/// A table with a `#[due]` column, whose rows are calls that wait for their time.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a timer table: mark it `#[table]`, and its timestamp `#[due]`"
)]
pub trait Timer: Row {}

/// A struct marked `#[event]`.
#[diagnostic::on_unimplemented(message = "`{Self}` is not an event: mark it `#[event]`")]
pub trait Event: Data {
    #[doc(hidden)]
    fn declaration() -> &'static TableDeclaration;
}

/// A table or an event.
pub struct TableDeclaration {
    /// As SQL spells it.
    pub name: &'static str,
    /// Its number, once the module is prepared.
    pub id: AtomicU32,
    /// Who may read it.
    pub readers: Readers,
    /// Gives the row's type, which is a struct.
    pub ty: fn() -> Type,
    /// The primary key first. Events have none.
    pub indexes: &'static [IndexDeclaration],
    /// The place of the `#[auto]` column.
    pub auto: Option<u16>,
    /// The place of the `#[due]` column.
    pub due: Option<u16>,
    /// The place of the `#[every]` column.
    pub every: Option<u16>,
    /// What it says of its earlier forms.
    pub heritage: HeritageDeclaration,
}

/// A [`Heritage`](reprise_types::upgrade::Heritage) that can be a constant.
#[allow(missing_docs)]
pub struct HeritageDeclaration {
    pub was: Option<&'static str>,
    pub renamed: &'static [(&'static str, &'static str)],
    pub defaults: &'static [(&'static str, PackedDefault)],
}

type PackedDefault = fn() -> Vec<u8>;

/// A [`Visibility`](reprise_types::Visibility) that can be a constant.
#[allow(missing_docs)]
pub enum Readers {
    Private,
    Public,
    Rule(&'static str),
}

/// An [`Index`](reprise_types::Index) that can be a constant.
#[allow(missing_docs)]
pub struct IndexDeclaration {
    pub name: &'static str,
    pub columns: &'static [u16],
    pub unique: bool,
}

/// A reducer.
pub struct ReducerDeclaration {
    /// As callers spell it.
    pub name: &'static str,
    /// What makes it run.
    pub trigger: Trigger,
    /// Gives its parameters and the type that it returns.
    pub signature: fn() -> (Vec<Field>, Type),
    /// The work that it may do, if not the default.
    pub budget_us: Option<u32>,
    /// Gives the table whose rows make it run.
    pub timers: Option<fn() -> &'static TableDeclaration>,
    /// The fields of its old row that a migration function is seen to use for the new one.
    pub reads: &'static [&'static str],
    /// Unpacks the arguments, runs it and packs the result.
    pub run: fn(&mut Tx, &mut Reader<'_>) -> Result<Vec<u8>>,
}

/// One entry in the module's registry.
#[allow(missing_docs)]
pub enum Declaration {
    Table(&'static TableDeclaration),
    Reducer(&'static ReducerDeclaration),
    /// The name of an enum of errors, those of its variants, and what gives the variants with their types.
    Errors(&'static str, &'static [&'static str], fn() -> Vec<Field>),
    /// Computes a static.
    Precomputed(fn()),
}

inventory::collect!(Declaration);

/// What a reducer may return.
#[diagnostic::on_unimplemented(
    message = "a reducer cannot return `{Self}`",
    note = "return nothing, or `Result<T>` where `T` derives `Data`"
)]
pub trait Returns {
    /// What the caller gets.
    type Value: Data;

    /// Packs the value, if there is one.
    fn packed(self) -> Result<Vec<u8>>;
}

impl Returns for () {
    type Value = ();

    fn packed(self) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }
}

impl<T: Data> Returns for Result<T> {
    type Value = T;

    fn packed(self) -> Result<Vec<u8>> {
        self.map(|value| value.to_packed())
    }
}

/// What a migration function may return.
#[diagnostic::on_unimplemented(
    message = "a migration cannot return `{Self}`",
    note = "return a struct that is marked `#[table]`, or a `Result` of one"
)]
pub trait Migrated {
    /// The table's new row.
    type Row: Row;

    /// The row, or why there is none.
    fn into_row(self) -> Result<Self::Row>;

    /// The old row is the only parameter, and is named after the table.
    fn signature<Old: Data>() -> (Vec<Field>, Type) {
        let old = Field::new(Self::Row::declaration().name, Old::ty());
        (vec![old], Self::Row::ty())
    }
}

impl<R: Row> Migrated for R {
    type Row = R;

    fn into_row(self) -> Result<R> {
        Ok(self)
    }
}

impl<R: Row> Migrated for Result<R> {
    type Row = R;

    fn into_row(self) -> Self {
        self
    }
}

impl TableDeclaration {
    /// The table of a timer reducer's argument.
    pub fn of_timer<T: Timer>() -> &'static Self {
        T::declaration()
    }

    #[inline]
    pub(crate) fn id(&self) -> u32 {
        self.id.load(Ordering::Relaxed)
    }
}

/// Takes a value that the host has already checked against the schema.
#[inline]
pub fn unpack<T: Data>(reader: &mut Reader<'_>) -> T {
    T::unpack(reader).unwrap_or_else(|problem| mismatch(problem))
}

#[cold]
fn mismatch(problem: Malformed) -> ! {
    panic!("a `Data` type cannot unpack what its `ty` describes: {problem}")
}
