//! Cutting a history event down to a size. One packed byte can become a thousand of JSON, and one transaction can
//! change a whole table.

use reprise_types::{Field, Type, json, row};
use serde_json::{Value as Json, json};

use crate::HistoryEvent;

/// What a change, an event or a line takes beside its values.
const ITEM_BYTES: usize = 128;

/// What has been left out of a history event. Its changes, events and lines are left out from the end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Omitted {
    pub(crate) arguments: bool,
    pub(crate) value: bool,
    changes: usize,
    events: usize,
    logs: usize,
}

#[derive(Clone, Copy)]
pub(crate) enum Measure {
    /// Which is quick.
    Packed,
    Json,
}

struct SizeLimit {
    bytes: usize,
    measure: Measure,
}

impl Omitted {
    pub(crate) fn to_json(&self) -> Json {
        json!({
            "arguments": self.arguments,
            "value": self.value,
            "changes": self.changes,
            "events": self.events,
            "logs": self.logs,
        })
    }
}

impl HistoryEvent {
    /// Leaves out what does not fit in about this many bytes, and notes that.
    pub(crate) fn abridge(&mut self, bytes: usize, measure: Measure) {
        let mut room = SizeLimit { bytes, measure };
        let (mut omitted, schema) = (self.omitted.clone(), &self.schema);
        if let Some(reducer) = self.reducer() {
            omitted.arguments |= !room.take_row(&reducer.parameters, &self.arguments);
            let value = self.finished.result.as_ref();
            omitted.value |= value.is_ok_and(|value| !room.take_value(&reducer.returns, value));
        }
        omitted.logs += keep(&mut self.logs, |it| {
            room.take(ITEM_BYTES + it.message.len())
        });
        omitted.events += keep(&mut self.events, |it| {
            room.take(ITEM_BYTES) && room.take_row(&schema.table(it.table).columns, &it.row)
        });
        omitted.changes += keep(&mut self.changes, |it| {
            let mut rows = it.before.iter().chain(&it.after);
            let columns = &schema.table(it.table).columns;
            room.take(ITEM_BYTES) && rows.all(|row| room.take_row(columns, row))
        });
        self.omitted = omitted;
    }
}

impl SizeLimit {
    fn take(&mut self, bytes: usize) -> bool {
        let rest = self.bytes.checked_sub(bytes);
        rest.map(|rest| self.bytes = rest).is_some()
    }

    fn take_value(&mut self, ty: &Type, packed: &[u8]) -> bool {
        match self.measure {
            Measure::Packed => self.take(packed.len()),
            Measure::Json => {
                json::write_packed(ty, packed, self.bytes).is_ok_and(|text| self.take(text.len()))
            }
        }
    }

    fn take_row(&mut self, fields: &[Field], packed: &[u8]) -> bool {
        match self.measure {
            Measure::Packed => self.take(packed.len()),
            Measure::Json => (fields.iter().zip(row::columns(fields, packed)))
                .all(|(it, value)| self.take(it.name.len()) && self.take_value(&it.ty, value)),
        }
    }
}

/// Keeps the items up to the first that does not fit, and returns how many are left out.
fn keep<T>(items: &mut Vec<T>, mut fits: impl FnMut(&T) -> bool) -> usize {
    let kept = items.iter().take_while(|item| fits(item)).count();
    let left_out = items.drain(kept..).len();
    items.shrink_to_fit();
    left_out
}
