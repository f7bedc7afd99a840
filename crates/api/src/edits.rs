//! Reads the rows of an import, as edits that say which columns they write and what they may overwrite.

use reprise_actor::ImportOptions;
use reprise_types::input::Ancestor;
use reprise_types::{
    Bytes, ColumnSet, Data, Error, ErrorCode, Features, Field, Malformed, Table, Type, WorldNonce,
    json, row, wire,
};
use reprise_world::edit::{Edit, Expected, Provenance, STAMP_FIELD, Stamp, lacks};

use crate::limits::MAX_IMPORT_BYTES;

pub(crate) struct EditReader<'a> {
    options: &'a ImportOptions,
    /// What a row of JSON has: the table's columns, which are optional unless they are written, and then a stamp.
    fields: Vec<Field>,
    /// The columns that are written, or are in the primary key.
    given: ColumnSet,
    world: Option<WorldNonce>,
    ancestors: &'a [Ancestor],
    /// Whether the request may have been meant for an earlier world of the name.
    is_ambiguous: bool,
}

impl<'a> EditReader<'a> {
    pub(crate) fn new(
        table: &Table,
        options: &'a ImportOptions,
        world: Option<WorldNonce>,
        ancestors: &'a [Ancestor],
        is_ambiguous: bool,
    ) -> Result<Self, Error> {
        let given = given_columns(table, options)?;
        let optional = |name, ty| Field::new(name, Type::Option(Box::new(ty)));
        let fields = table.columns.iter().enumerate().map(|(place, column)| {
            match given.contains(place as u16) {
                true => column.clone(),
                false => optional(&column.name, column.ty.clone()),
            }
        });
        let fields = fields
            .chain([optional(STAMP_FIELD, Type::String)])
            .collect();
        Ok(Self {
            options,
            fields,
            given,
            world,
            ancestors,
            is_ambiguous,
        })
    }

    /// Gives them encoded.
    pub(crate) fn read_edits(&self, text: &[u8], features: Features) -> Result<Vec<Bytes>, Error> {
        self.read(text, features, |edit| Ok(wire::encode(&edit).into()))
    }

    /// Gives packed rows, for a world whose revision knows no edits.
    pub(crate) fn read_whole_rows(
        &self,
        text: &[u8],
        features: Features,
    ) -> Result<Vec<Bytes>, Error> {
        self.read(text, features, |edit| match edit.expected {
            Expected::Anything if self.options.columns.is_none() => Ok(edit.values),
            Expected::NoRow => Err(WorldNonce::required_to("import rows")),
            _ => Err(ErrorCode::Unavailable.because(format!(
                "naming columns, and checking exported rows for changes, need revision {}; the world gets there \
                 once every node runs a new enough binary, without --max-revision",
                Features::SINCE.imports_edit_rows
            ))),
        })
    }

    fn read(
        &self,
        text: &[u8],
        features: Features,
        pack: impl Fn(Edit) -> Result<Bytes, Error>,
    ) -> Result<Vec<Bytes>, Error> {
        let mut number = 0;
        json::pack_rows_text(&self.fields, text, MAX_IMPORT_BYTES, |row, left_out| {
            number += 1;
            let refuse =
                |problem| ErrorCode::BadArguments.because(format!("row {number}: {problem}"));
            let mut edit = self
                .edit(row, features)
                .map_err(|it| refuse(format!("`{STAMP_FIELD}`: {it}")))?;
            let columns = left_out
                .iter()
                .filter(|&&it| it < self.fields.len() - 1)
                .map(|&it| it as u16);
            let lacking = ColumnSet::from_iter(columns.filter(|&it| self.given.contains(it)));
            match lacking.places().next() {
                None => {}
                Some(_) if features.imports_tell_missing_from_null => {
                    edit.expected = Expected::Lacking(lacking, Box::new(edit.expected));
                }
                // A world of an earlier revision cannot tell whether there is a value to erase.
                Some(place) => return Err(refuse(lacks(&self.fields[usize::from(place)]).message)),
            }
            pack(edit)
        })
    }

    fn edit(&self, row: &[u8], features: Features) -> Result<Edit, Malformed> {
        let mut columns = row::columns(&self.fields, row);
        let mut values = Vec::with_capacity(row.len());
        for (place, value) in columns.by_ref().take(self.fields.len() - 1).enumerate() {
            if self.given.contains(place as u16) {
                values.extend_from_slice(value);
            }
        }
        let stamp =
            Option::<String>::from_packed(columns.next().expect("the last field is the stamp"))?;
        let stamp = stamp.map(|it| it.parse::<Stamp>()).transpose()?;

        let stamp = stamp.filter(|_| !self.options.may_overwrite);
        let expected = match stamp.map(|it| (it.provenance(self.world, self.ancestors), it.version))
        {
            // A stamp that names this world says which is meant, as a nonce does.
            Some((Provenance::Same, version)) => Expected::Exported(version),
            _ if self.is_ambiguous => Expected::NoRow,
            Some((Provenance::Ancestor | Provenance::Unknown, version)) => {
                Expected::Exported(version)
            }
            Some((Provenance::Other, version))
                if self.options.was_empty && features.imports_fill_piecemeal =>
            {
                Expected::Filling(version)
            }
            Some((Provenance::Other, version)) => Expected::Inherited(version),
            None if self.options.is_export
                && !self.options.may_overwrite
                && features.imports_check_added_rows =>
            {
                Expected::Added
            }
            None => Expected::Anything,
        };
        Ok(Edit {
            columns: self.given,
            values: values.into(),
            expected,
        })
    }
}

fn given_columns(table: &Table, options: &ImportOptions) -> Result<ColumnSet, Error> {
    let refuse = |problem: &str| ErrorCode::BadArguments.because(problem);
    let named = match &options.columns {
        None => (0..table.columns.len() as u16).collect(),
        Some(_) if options.is_whole => {
            return Err(refuse(
                "a replacing import writes whole rows, so it takes no `columns`",
            ));
        }
        Some(names) if names.is_empty() => return Err(refuse("`columns` names no column")),
        Some(names) => {
            let unknown = |name| refuse(&format!("`{}` has no column `{name:.64}`", table.name));
            let places = names
                .iter()
                .map(|name| table.column_place(name).ok_or_else(|| unknown(name)));
            places.collect::<Result<Vec<_>, _>>()?
        }
    };
    let places = named.iter().chain(&table.indexes[0].columns);
    Ok(places.copied().collect())
}
