//! Imports that come in parts, and replace several tables in one transaction.

use reprise_types::input::{Import, Packing, Staging};
use reprise_types::limits::RECEIPT_LIFETIME;
use reprise_types::{Bytes, Data, ErrorCode, Timestamp, Type, Value, probe, wire};
use reprise_world::edit::{Edit, edit_columns};

use super::{Fate, Model, Row};

#[derive(Default)]
pub(super) struct Staged {
    parts: Vec<Import>,
    pub(super) expires: Timestamp,
}

/// The room that a part takes while it waits.
fn weight(part: &Import) -> u64 {
    4096 + part.rows.iter().map(|it| 64 + it.len() as u64).sum::<u64>()
}

impl Model {
    pub(super) fn stage(&mut self, packing: &Packing) -> Fate {
        let &Packing::Staged {
            id,
            step,
            room_bytes,
            ref import,
        } = packing
        else {
            unreachable!("it is a step of an import")
        };
        let mut staged = self.imports.remove(&id).unwrap_or_default();
        let before = staged.parts.len() as u32;
        staged.parts.push(import.clone());
        if step == Staging::Apply(before) {
            return self.replace_tables(&staged.parts);
        } else if step != Staging::Part(before) {
            return Fate::NotRun(ErrorCode::BadArguments);
        } else if staged.parts.iter().map(weight).sum::<u64>() > room_bytes {
            return Fate::NotRun(ErrorCode::TooLarge);
        }
        if staged.expires + RECEIPT_LIFETIME / 4 <= self.expiry() {
            staged.expires = self.expiry();
        }
        self.imports.insert(id, staged);
        Fate::Ran(self.position, Ok(Bytes::new()))
    }

    /// Each table's rows are in one part, and have no column but their key.
    fn replace_tables(&mut self, parts: &[Import]) -> Fate {
        let (mut after, mut added, mut unchanged, mut deleted) = (self.state.clone(), 0, 0, 0);
        for part in parts {
            let table = after.table(&part.table);
            let columns = &self.state.schema().table(table).columns;
            if part.columns[0] != edit_columns(columns, &())[0] {
                return Fate::NotRun(ErrorCode::BadArguments);
            }
            let read = |edit: &Bytes| {
                let values = wire::decode::<Edit>(edit)
                    .expect("a gateway made it")
                    .values;
                match Value::from_packed(&Type::Struct(columns.clone()), &values) {
                    Ok(Value::Struct(row)) => Row::from(row),
                    other => panic!("an import has {other:?} for a row"),
                }
            };
            let rows = Vec::from_iter(part.rows.iter().map(read));
            for old in self
                .state
                .rows(table)
                .iter()
                .filter(|it| !rows.is_empty() && !rows.contains(it))
            {
                deleted += u64::from(after.delete(table, old));
            }
            for row in rows {
                *if after.insert(table, row.to_vec()).is_ok() {
                    &mut added
                } else {
                    &mut unchanged
                } += 1_u64;
            }
        }
        if self.outgrows_room(None, &after) {
            return Fate::NotRun(ErrorCode::TooLarge);
        }
        probe::reached("sim: several tables are replaced together");
        self.state = after;
        Fate::Ran(
            self.position,
            Ok((added, 0_u64, unchanged, deleted).to_packed().into()),
        )
    }
}
