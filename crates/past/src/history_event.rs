//! One thing that happened in a world, and how it is shown.

use std::sync::Arc;

use anyhow::Result;
use reprise_sandbox::Finished;
use reprise_store::Change;
use reprise_types::input::{Action, Batch, Input, Restoration};
use reprise_types::outside::Request;
use reprise_types::{
    Answer, Bytes, Field, Identity, LogLine, Position, Reducer, ReducerId, Schema, Table,
    Timestamp, Trigger, Type, json, row,
};
use reprise_world::{Event, NoticeBody, Output, World};
use serde_json::{Map, Value as Json, json};

use crate::abridging::Omitted;

/// A run of a reducer, or something that the owner did without one.
#[derive(Clone, Debug)]
pub struct HistoryEvent {
    /// Where it happened.
    pub position: Position,
    pub(crate) time: Timestamp,
    pub(crate) schema: Arc<Schema>,
    pub(crate) caller: Identity,
    pub(crate) doer: Doer,
    pub(crate) arguments: Bytes,
    pub(crate) finished: Finished,
    pub(crate) changes: Vec<Change>,
    pub(crate) events: Vec<Event>,
    pub(crate) requests: Vec<Arc<Request>>,
    pub(crate) logs: Vec<LogLine>,
    pub(crate) omitted: Omitted,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Doer {
    Reducer(ReducerId),
    /// Its name has brackets, which no reducer's can.
    Operation(&'static str),
}

/// Applies a batch of one input. Returns what was done, and whether the module was changed.
pub(crate) fn perform(world: &mut World, batch: &Batch) -> Result<(Vec<HistoryEvent>, bool)> {
    let (before, mut output) = (world.tables().schema().clone(), Output::default());
    let start = world.position();
    output.transcript = Some(Vec::new());
    world.apply(batch, &mut output)?;

    let time = world.time();
    let runs = output
        .transcript
        .take()
        .into_iter()
        .flatten()
        .map(|it| HistoryEvent {
            position: it.position,
            time,
            schema: it.schema,
            caller: it.caller,
            doer: Doer::Reducer(it.reducer),
            arguments: it.arguments,
            finished: it.finished,
            changes: it.changes,
            events: it.events,
            requests: it.requests,
            logs: it.logs,
            omitted: Omitted::default(),
        });
    let mut history_events: Vec<_> = runs.collect();

    if let Some((name, caller)) = operation(&batch.inputs[0], &output, world.position()) {
        let (result, work_us) = (Ok(Bytes::new()), 0);
        let write = batch.inputs[0].keyed().and_then(|it| it.action.write());
        let statements = write.map(|it| LogLine {
            position: world.position(),
            time,
            level: reprise_types::LogLevel::Info,
            reducer: name.to_owned(),
            message: it.sql.clone(),
        });
        let switched_at = world.switched_at().filter(|&it| it > start);
        history_events.push(HistoryEvent {
            position: switched_at.unwrap_or(world.position()),
            time,
            schema: before,
            caller,
            doer: Doer::Operation(name),
            arguments: Bytes::new(),
            finished: Finished { result, work_us },
            changes: output.changes,
            events: Vec::new(),
            requests: Vec::new(),
            logs: Vec::from_iter(statements),
            omitted: Omitted::default(),
        });
    }
    Ok((history_events, output.published))
}

/// What the owner has just done, unless it was refused or was only a retry.
fn operation(input: &Input, output: &Output, now: Position) -> Option<(&'static str, Identity)> {
    let Some(keyed) = input.keyed() else {
        return output.published.then_some(("(publish)", Identity::OWNER));
    };
    let has_run = output.notices.iter().any(|notice| {
        matches!(&notice.body, NoticeBody::Answered(Answer::Ran(it)) if it.position == now)
    });
    let name = match keyed.action {
        _ if has_run && keyed.action.import().is_some() => "(import)",
        _ if has_run && keyed.action.write().is_some() => "(sql)",
        Action::FailedTimers(_) if has_run => "(timers)",
        Action::Restore(Restoration::Open { .. } | Restoration::OpenPaused { .. }) if has_run => {
            "(restore)"
        }
        _ if output.published => "(publish)",
        _ => return None,
    };
    Some((name, keyed.caller))
}

impl HistoryEvent {
    pub(crate) fn name(&self) -> &str {
        match self.doer {
            Doer::Reducer(id) => &self.schema.reducer(id).name,
            Doer::Operation(name) => name,
        }
    }

    pub(crate) fn reducer(&self) -> Option<&Reducer> {
        match self.doer {
            Doer::Reducer(id) => Some(self.schema.reducer(id)),
            Doer::Operation(_) => None,
        }
    }

    pub(crate) fn returns(&self) -> &Type {
        static NOTHING: Type = Type::UNIT;
        self.reducer().map_or(&NOTHING, |it| &it.returns)
    }

    /// Everything about it, with values as the HTTP API shows them.
    pub fn to_json(&self) -> Json {
        let reducer = self.reducer().filter(|_| !self.omitted.arguments);
        let parameters = reducer.map_or(&[][..], |it| &it.parameters);
        let (value, error) = match &self.finished.result {
            Ok(_) if self.omitted.value => (Json::Null, None),
            Ok(value) => (
                json::from_packed(self.returns(), value).unwrap_or_default(),
                None,
            ),
            Err(it) => (
                Json::Null,
                Some(json!({"kind": it.kind, "message": it.message})),
            ),
        };
        let change = |it: &Change| {
            let table = self.schema.table(it.table);
            change_json((table, it.before.as_deref()), (table, it.after.as_deref()))
        };
        let event = |it: &Event| {
            let table = self.schema.table(it.table);
            json!({"table": table.name, "row": row_json(&table.columns, &it.row)})
        };
        let line = |it: &LogLine| json!({"level": it.level, "message": it.message});
        let mut shown = json!({
            "position": self.position,
            "time": self.time,
            "reducer": self.name(),
            "caller": self.caller.to_string(),
            "arguments": row_json(parameters, &self.arguments),
            "value": value,
            "error": error,
            "work_us": self.finished.work_us,
            "changes": Json::from_iter(self.changes.iter().map(change)),
            "events": Json::from_iter(self.events.iter().map(event)),
            "logs": Json::from_iter(self.logs.iter().map(line)),
        });
        // Timers share their caller with these.
        match self.reducer().map(|it| it.trigger) {
            Some(Trigger::Message) => shown["cause"] = "a message".into(),
            Some(Trigger::Outcome) => shown["cause"] = "an outcome".into(),
            Some(Trigger::Webhook) => shown["cause"] = "a webhook".into(),
            _ => {}
        }
        if self.omitted != Omitted::default() {
            shown["omitted"] = self.omitted.to_json();
        }
        shown
    }
}

/// A row, if there is one, and the version of its table that it was packed for.
pub(crate) type Side<'a> = (&'a Table, Option<&'a [u8]>);

pub(crate) fn change_json(before: Side<'_>, after: Side<'_>) -> Json {
    let show = |(table, row): Side<'_>| row.map(|row| row_json(&table.columns, row));
    let (table, _) = after;
    let key = table.indexes[0].columns.iter();
    let key = Vec::from_iter(key.map(|&place| &table.columns[usize::from(place)].name));
    json!({"table": table.name, "key": key, "before": show(before), "after": show(after)})
}

fn row_json(fields: &[Field], packed: &[u8]) -> Json {
    let values = fields.iter().zip(row::columns(fields, packed));
    let show = |(field, value): (&Field, _)| {
        let value = json::from_packed(&field.ty, value).unwrap_or_default();
        (field.name.clone(), value)
    };
    Map::from_iter(values.map(show)).into()
}
