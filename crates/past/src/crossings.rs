//! The messages, HTTP calls and webhooks that crossed a world's border after some point. A restore to that point
//! undoes their effects on this side only.

use anyhow::Result;
use reprise_types::input::{Action, Input};
use reprise_types::outside::{Outcome, OutsideInput, Payload, Request, Target, TypedValue};
use reprise_types::{LogIndex, Position, json};
use reprise_world::World;
use reprise_world::outside::{Outgoing, Outside};
use serde_json::{Value as Json, json};

use crate::limits::{MAX_CROSSING_TEXT_BYTES, MAX_CROSSINGS};
use crate::{Past, Point};

/// Stands for the sender of a webhook.
const WEBHOOK: &str = "(webhook)";

impl Past {
    /// The first of those that follow a state of this past, each as `{"position", "direction", "peer", "what", "value"}`.
    pub fn crossings_after(&self, state: &World) -> Result<Vec<Json>> {
        let has_route = state.outside().routed_names().next().is_some();
        let mut found = Vec::new();
        self.visit_inputs(state.position(), has_route, |position, input, states| {
            let mut note = |direction: &str, peer: &str, what: &str, value: Option<Json>| {
                found.push(json!({"position": position, "direction": direction, "peer": peer, "what": what, "value": value}));
            };
            for Outgoing { request, .. } in departures(input, states) {
                let target = &request.target;
                note("sent", target.destination(), &target.to_string(), shown(&request.value));
            }
            arrivals(input, states, |peer, what, value| note("received", peer, what, value));
            found.len() < MAX_CROSSINGS
        })?;
        Ok(found)
    }

    /// Shows `visit` each input after a position, with the states before and after it, while that returns true.
    /// It is shown none if none can have crossed.
    fn visit_inputs(
        &self,
        after: Position,
        has_route: bool,
        mut visit: impl FnMut(Position, &Input, (&Outside, &Outside)) -> bool,
    ) -> Result<()> {
        let point = Point::Position(after);
        let origin = self.origin_before(point)?;
        if !has_route && !self.has_crossings(origin.index)? {
            return Ok(());
        }
        let mut cursor = self.play(&origin, Point::End)?;
        cursor.skip(point)?;
        let mut before = cursor.world.outside().clone();
        while let Some(step) = cursor.step(Point::End)? {
            let after = cursor.world.outside().clone();
            if !visit(
                cursor.world.position(),
                &step.batch.inputs[0],
                (&before, &after),
            ) {
                break;
            }
            before = after;
        }
        Ok(())
    }

    /// Most worlds have none.
    fn has_crossings(&self, after: LogIndex) -> Result<bool> {
        let crosses = |input: &Input| match input {
            Input::Outside(it) => !matches!(**it, OutsideInput::Identify(_)),
            other => webhook_in(other).is_some(),
        };
        self.has_input(after, crosses)
    }
}

/// The requests that an input has bound, and so has let go.
fn departures<'a>(input: &Input, (before, after): (&'a Outside, &'a Outside)) -> Vec<&'a Outgoing> {
    if let Input::Outside(input) = input
        && let OutsideInput::Bind {
            name,
            through,
            to: Some(_),
        } = &**input
    {
        return before.outbox.unbound(name, *through).collect();
    }
    let last = before.outbox.last_number();
    let names = after
        .routed_names()
        .take_while(|_| after.outbox.last_number() > last);
    let new = names.flat_map(|it| after.outbox.after(it, last));
    new.filter(|it| it.bound_to.is_some()).collect()
}

/// Notes the sender, the reducer and the value of each message or webhook that an input has committed.
fn arrivals(
    input: &Input,
    (before, after): (&Outside, &Outside),
    mut note: impl FnMut(&str, &str, Option<Json>),
) {
    if let Some((reducer, Payload { body, .. })) = webhook_in(input)
        && after.totals.webhooks > before.totals.webhooks
    {
        let text = String::from_utf8_lossy(&body[..body.len().min(MAX_CROSSING_TEXT_BYTES)]);
        note(WEBHOOK, reducer, Some(text.into()));
    }
    if let Input::Outside(input) = input
        && let Some(parcel) = input.parcel()
    {
        for it in &parcel.messages {
            let outcome = |state: &Outside| state.inboxes.outcomes(parcel.stream)?.of(it.number);
            if (outcome(before), outcome(after)) == (None, Some(Outcome::Delivered(()))) {
                note(&parcel.from.name, &it.reducer, shown(&it.value));
            }
        }
    }
}

fn webhook_in(input: &Input) -> Option<(&str, &Payload)> {
    match &input.keyed()?.action {
        Action::Outside(order) => order.delivery().map(|it| (it.0, it.2)),
        _ => None,
    }
}

/// A message or an HTTP call, as `{"peer", "what", "value", "then"}`.
pub(crate) fn request_json(request: &Request) -> Json {
    let Request {
        target,
        then,
        value,
    } = request;
    let mut json = json!({"peer": target.destination(), "what": target.to_string(), "value": shown(value), "then": then});
    if let Target::Http(call) = target {
        let body = &call.body[..call.body.len().min(MAX_CROSSING_TEXT_BYTES)];
        json["body"] = String::from_utf8_lossy(body).into();
    }
    json
}

fn shown(value: &TypedValue) -> Option<Json> {
    let text = json::write_packed(&value.ty, &value.packed, MAX_CROSSING_TEXT_BYTES);
    serde_json::from_slice(&text.ok()?).ok()
}
