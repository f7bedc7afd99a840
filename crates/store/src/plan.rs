//! What can be worked out once from a table's definition: how to check a row, where its keys are,
//! and how each index lays out its entries.

use std::ops::Range;

use reprise_types::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use reprise_types::row::Located;
use reprise_types::{Index, IndexId, Table, Type, row};

use crate::WriteError;
use crate::tree::{Layout, compare};

#[derive(PartialEq)]
pub(crate) struct Plan {
    pub(crate) definition: Table,
    /// The size of every row, if all the columns are numbers. Then size is all there is to check.
    plain_row_bytes: Option<usize>,
    /// For each index whose columns are at the same place in every row, those places.
    extents: Vec<Option<Vec<Range<usize>>>>,
    layouts: Vec<Layout>,
    /// The columns up to the last that is in any index.
    indexed_columns: usize,
}

impl Plan {
    pub(crate) fn new(definition: &Table) -> Self {
        let mut start = 0;
        let fixed_columns = definition.columns.iter().map_while(|column| {
            let extent = start..start + fixed_bytes(&column.ty)?;
            start = extent.end;
            Some(extent)
        });
        let fixed_columns: Vec<_> = fixed_columns.collect();
        let extent = |&place: &u16| fixed_columns.get(usize::from(place)).cloned();

        let columns = definition.columns.iter();
        let indexes = definition.indexes.iter();
        let indexed = indexes.clone().flat_map(|index| &index.columns);
        Self {
            indexed_columns: indexed.max().map_or(0, |&last| usize::from(last) + 1),
            layouts: indexes
                .clone()
                .enumerate()
                .map(|(place, index)| choose_layout(definition, index, place == 0))
                .collect(),
            definition: definition.clone(),
            plain_row_bytes: columns.map(|column| column.ty.number_bytes()).sum(),
            extents: (indexes.map(|index| index.columns.iter().map(extent).collect())).collect(),
        }
    }

    /// Every index, the primary key first.
    pub(crate) fn indexes(&self) -> impl Iterator<Item = IndexId> + use<> {
        (0..self.extents.len() as u16).map(IndexId)
    }

    /// Every index but the primary key.
    #[inline]
    pub(crate) fn secondaries(&self) -> impl Iterator<Item = IndexId> + use<> {
        (1..self.extents.len() as u16).map(IndexId)
    }

    pub(crate) fn is_unique(&self, index: IndexId) -> bool {
        self.definition.indexes[usize::from(index.0)].unique
    }

    #[inline]
    pub(crate) fn layout(&self, index: IndexId) -> Layout {
        self.layouts[usize::from(index.0)]
    }

    #[inline]
    pub(crate) fn check_row(&self, row: &[u8]) -> Result<(), WriteError> {
        if self.plain_row_bytes == Some(row.len()) {
            return Ok(());
        }
        if row.len() > MAX_ROW_BYTES {
            return Err(WriteError::TooLarge);
        }
        row::check(&self.definition.columns, row).map_err(WriteError::Malformed)
    }

    /// Readies a checked row for any number of its keys to be taken.
    #[inline]
    pub(crate) fn locate<'a>(&'a self, row: &'a [u8]) -> Located<'a> {
        Located::new(&self.definition.columns[..self.indexed_columns], row)
    }

    /// Replaces `key` with what orders a checked row in an index's tree: the index's key and then,
    /// if there can be ties, the primary key.
    #[inline]
    pub(crate) fn tree_key(
        &self,
        key: &mut Vec<u8>,
        index: IndexId,
        row: &Located<'_>,
    ) -> Result<(), WriteError> {
        key.clear();
        self.write_key(key, index, row);
        let is_too_large = key.len() > MAX_KEY_BYTES;
        if !self.is_unique(index) {
            self.write_key(key, IndexId::PRIMARY, row);
        }
        match is_too_large {
            true => Err(WriteError::KeyTooLarge { index }),
            false => Ok(()),
        }
    }

    /// A checked row's primary key, which is put together in `scratch` unless the row starts with it.
    #[inline(always)]
    pub(crate) fn primary_key<'a>(
        &self,
        row: &'a [u8],
        scratch: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], WriteError> {
        match self.layout(IndexId::PRIMARY) {
            Layout::Fixed {
                key_end,
                value_start: 0,
            } if usize::from(key_end) <= MAX_KEY_BYTES => Ok(&row[..key_end.into()]),
            _ => self
                .tree_key(scratch, IndexId::PRIMARY, &self.locate(row))
                .map(|()| &scratch[..]),
        }
    }

    /// Whether two checked rows agree in an index's columns.
    #[inline]
    pub(crate) fn has_same_key(
        &self,
        index: IndexId,
        left: &Located<'_>,
        right: &Located<'_>,
    ) -> bool {
        let place = usize::from(index.0);
        if let Some(extents) = &self.extents[place] {
            let (left, right) = (left.bytes(), right.bytes());
            return (extents.iter())
                .all(|it| compare(&left[it.clone()], &right[it.clone()]).is_eq());
        }
        let columns = &self.definition.indexes[place].columns;
        (columns.iter()).all(|&place| left.column(place) == right.column(place))
    }

    /// Where a checked row has its auto-increment column.
    #[inline]
    pub(crate) fn counter_extent(&self, row: &[u8]) -> Option<Range<usize>> {
        let place = self.definition.auto_increment?;
        let mut sizes = row::columns(&self.definition.columns, row).map(<[u8]>::len);
        let start = sizes.by_ref().take(place.into()).sum();
        Some(start..start + sizes.next()?)
    }

    #[inline]
    fn write_key(&self, out: &mut Vec<u8>, index: IndexId, row: &Located<'_>) {
        let place = usize::from(index.0);
        match &self.extents[place] {
            Some(extents) => {
                (extents.iter()).for_each(|it| out.extend_from_slice(&row.bytes()[it.clone()]))
            }
            None => row.write_key(out, &self.definition.indexes[place].columns),
        }
    }
}

/// The primary tree maps primary keys to rows, and the others map tree keys to primary keys.
fn choose_layout(table: &Table, index: &Index, is_primary: bool) -> Layout {
    let fixed = |key_end, value_start| Layout::Fixed {
        key_end,
        value_start,
    };
    let is_leading = (index.columns.iter().copied()).eq(0..index.columns.len() as u16);
    match (key_bytes(table, index), key_bytes(table, &table.indexes[0])) {
        (Some(own), _) if is_primary && is_leading => fixed(own, 0),
        (Some(own), _) if index.unique => fixed(own, own),
        (Some(own), Some(primary)) => fixed(own + primary, own),
        _ => Layout::Framed,
    }
}

/// The size of every key in an index, if they are all the same.
fn key_bytes(table: &Table, index: &Index) -> Option<u16> {
    let size = |&place: &u16| fixed_bytes(&table.columns[usize::from(place)].ty);
    let bytes: usize = index.columns.iter().map(size).sum::<Option<_>>()?;
    Some(bytes as u16)
}

/// The size of every value of a type, if they are all the same.
fn fixed_bytes(ty: &Type) -> Option<usize> {
    match ty {
        Type::Bool => Some(1),
        Type::Enum(_) if ty.is_indexable() => Some(1),
        Type::Struct(fields) => fields.iter().map(|field| fixed_bytes(&field.ty)).sum(),
        _ => ty.number_bytes(),
    }
}
