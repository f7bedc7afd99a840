//! The messages and HTTP calls that crossed a world's border after some point. A restore to that point
//! undoes their effects on this side only.

use anyhow::Result;
use reprise_types::input::Input;
use reprise_types::outside::{Outcome, OutsideInput, TypedValue};
use reprise_types::{LogIndex, Position, json};
use reprise_world::outside::Outside;
use serde_json::{Value as Json, json};

use crate::limits::{MAX_CROSSING_TEXT_BYTES, MAX_CROSSINGS};
use crate::recording::batch_of;
use crate::{Past, Point};

impl Past {
    /// The first of them, each as `{"position", "direction", "peer", "what", "value"}`.
    pub fn crossings_after(&self, position: Position) -> Result<Vec<Json>> {
        let origin = self.origin_before(Point::Position(position))?;
        if !self.has_crossings(origin.index)? {
            return Ok(Vec::new());
        }
        let mut cursor = self.play(&origin, Point::End)?;
        cursor.skip(Point::Position(position))?;
        let (mut found, mut before) = (Vec::new(), cursor.world.outside().clone());
        while found.len() < MAX_CROSSINGS
            && let Some(step) = cursor.step(Point::End)?
        {
            let (after, position) = (cursor.world.outside().clone(), cursor.world.position());
            if let Input::Outside(input) = &step.batch.inputs[0] {
                crossings(input, (&before, &after), |direction, peer, what, value| {
                    let text =
                        json::write_packed(&value.ty, &value.packed, MAX_CROSSING_TEXT_BYTES);
                    let value = text
                        .ok()
                        .and_then(|it| serde_json::from_slice::<Json>(&it).ok());
                    found.push(json!({"position": position, "direction": direction, "peer": peer, "what": what, "value": value}));
                });
            }
            before = after;
        }
        Ok(found)
    }

    /// Most worlds have none, and reading a log is far quicker than running it.
    fn has_crossings(&self, after: LogIndex) -> Result<bool> {
        let crosses = |it: &Input| matches!(it, Input::Outside(it) if !matches!(**it, OutsideInput::Identify(_)));
        for stretch in self.recording.stretches(after)? {
            for entry in stretch?.entries {
                if batch_of(&entry)?.is_some_and(|it| it.inputs.iter().any(crosses)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

fn crossings(
    input: &OutsideInput,
    (before, after): (&Outside, &Outside),
    mut note: impl FnMut(&str, &str, String, &TypedValue),
) {
    match input {
        OutsideInput::Bind {
            name,
            through,
            to: Some(_),
        } => {
            for it in before.outbox.unbound(name, *through) {
                note(
                    "sent",
                    name,
                    it.request.target.to_string(),
                    &it.request.value,
                );
            }
        }
        OutsideInput::Parcel(parcel) => {
            for it in &parcel.messages {
                let outcome =
                    |state: &Outside| state.inboxes.outcomes(parcel.stream)?.of(it.number);
                if (outcome(before), outcome(after)) == (None, Some(Outcome::Delivered(()))) {
                    note("received", &parcel.from.name, it.reducer.clone(), &it.value);
                }
            }
        }
        _ => {}
    }
}
