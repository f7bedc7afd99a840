//! The rows of an import that no stamp vouches for. Whether one is safe depends on the rest of its file.

use std::collections::BTreeMap;

use reprise_types::{Error, ErrorCode};

use super::edits::{ADDED_OVER_ANOTHER, conflict};

/// Each number is that of the first row of its kind.
#[derive(Default)]
pub(super) struct AddedRows {
    pub(super) has_stamps: bool,
    /// A row without a stamp that has taken the place of another.
    pub(super) overwriting: Option<u64>,
    /// New rows whose keys are not those of their stamps, by the hash of the table that was exported.
    pub(super) rekeyed: BTreeMap<u64, u64>,
    /// A row that the table's counter has numbered, and whether one without a stamp has kept its own number.
    pub(super) numbered: Option<u64>,
    pub(super) has_own_numbers: bool,
}

impl AddedRows {
    /// `table_hash` gives that of the table before the import.
    pub(super) fn check(&self, table_hash: impl FnOnce() -> u64) -> Result<(), Error> {
        if let Some(number) = self.overwriting.filter(|_| self.has_stamps) {
            return Err(conflict(&format!("row {number}: {ADDED_OVER_ANOTHER}")));
        }
        // A stamp cannot tell a key that was edited from one whose column an upgrade has changed.
        let current = (!self.rekeyed.is_empty()).then(table_hash);
        if let Some((_, number)) = self.rekeyed.iter().find(|it| Some(*it.0) != current) {
            return Err(conflict(&format!(
                "row {number}: its key is not as it was exported, so it may have been deleted since; if it is a new row, \
                 take its stamp out"
            )));
        }
        if let Some(number) = self.numbered.filter(|_| self.has_own_numbers) {
            return Err(ErrorCode::BadArguments.because(format!(
                "row {number}: a key of 0 would get the table's next number, while other rows keep theirs; number all \
                 the rows from 1, or none"
            )));
        }
        Ok(())
    }
}
