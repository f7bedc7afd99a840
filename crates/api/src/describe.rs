//! The JSON of the HTTP API's answers.

use reprise_actor::Role;
use reprise_directory as directory;
use reprise_types::upgrade::{Stage, Standing};
use reprise_types::{
    Answer, Error, ErrorCode, Field, Position, Reducer, Schema, Table, Type, WorldId, WorldNonce,
    json,
};
use reprise_world::edit::Counts;
use reprise_world::{Hashes, QuotaUsage};
use serde_json::{Value as Json, json};

use crate::Api;

pub(crate) fn answer(answer: &Answer, returns: &Type) -> Result<Json, Error> {
    let outcome = match answer {
        Answer::Ran(outcome) => outcome,
        Answer::NeverRuns(error) | Answer::Refused(error) => return Err(error.clone()),
    };
    let value = outcome.result.as_ref();
    let value = value.map_err(|failure| ErrorCode::ReducerFailed.because(&failure.message))?;
    // A request that returns nothing shows nothing, whatever a receipt that came with a restore may hold.
    let value = if *returns == Type::UNIT {
        &[][..]
    } else {
        value
    };
    Ok(json::from_result(outcome.position, returns, value))
}

/// Only a step that has written rows has counts.
pub(crate) fn import(answered: &Answer) -> Result<Json, Error> {
    let is_bare =
        matches!(answered, Answer::Ran(it) if it.result.as_ref().is_ok_and(|it| it.is_empty()));
    let mut json = answer(answered, &if is_bare { Type::UNIT } else { Counts::ty() })?;
    if !json["value"].is_null() {
        json["counts"] = json["value"].take();
    }
    Ok(json)
}

pub(crate) fn upgrade(&Standing { began, ref stage }: &Standing) -> Json {
    match stage {
        Stage::Compiling(nodes) => {
            json!({"began": began, "stage": "compiling", "copies": nodes.len()})
        }
        Stage::Converting { done, total } => {
            json!({"began": began, "stage": "converting", "done": done, "total": total})
        }
        Stage::Waiting { job, .. } => json!({"began": began, "stage": "waiting", "job": job}),
        Stage::Switched(position) => json!({"began": began, "stage": "live", "position": position}),
        Stage::Failed(problem) => json!({"began": began, "stage": "failed", "problem": problem}),
    }
}

pub(crate) fn schema(schema: &Schema) -> Json {
    let fields = |fields: &[Field]| -> Json {
        fields
            .iter()
            .map(|field| (field.name.clone(), field.ty.to_string()))
            .collect()
    };
    let table = |table: &Table| json!({"name": table.name, "columns": fields(&table.columns), "indexes": table.indexes});
    let reducer = |reducer: &Reducer| {
        json!({
            "name": reducer.name,
            "trigger": format!("{:?}", reducer.trigger).to_lowercase(),
            "parameters": fields(&reducer.parameters),
            "returns": reducer.returns.to_string(),
        })
    };
    json!({
        "tables": schema.tables.iter().map(table).collect::<Json>(),
        "reducers": schema.reducers.iter().map(reducer).collect::<Json>(),
    })
}

impl Api<'_> {
    pub(crate) fn nonce_of(&self, world: WorldId) -> Option<String> {
        let row = directory::world(self.directory.tables(), world)?;
        Some(WorldNonce(row.nonce).to_string())
    }

    /// A copy that has stopped has no position or hashes to show.
    pub(crate) fn describe_copy(
        &mut self,
        pending: &crate::PendingRequest,
        state: Option<(Position, Hashes, QuotaUsage)>,
    ) -> Json {
        let (world, requester) = (pending.world, pending.caller);
        let nonce = world.and_then(|it| self.nonce_of(it));
        let (nonce, unconfirmed_nonce) = match pending.is_name_confirmed() {
            true => (nonce, None),
            false => (None, nonce),
        };
        let route = &*self.host.route(world.expect("only a copy is described"));
        let status = (route.status()).expect("only a copy with a status is described");
        let catalog = route.catalog().filter(|_| requester.is_owner());
        // A state hash is a sum over rows, so two of them would let a player test guesses at one.
        let archive = status.archive.as_ref().filter(|_| requester.is_owner());
        let shown = state.filter(|_| requester.is_owner());
        let (hashes, room) = shown.map(|(_, hashes, room)| (hashes, room)).unzip();
        let config = &self.process.config;
        let meter =
            (world.filter(|_| requester.is_owner())).map(|it| self.process.metrics.meter(it));
        let primarys_meter = meter.as_ref().filter(|_| status.role == Role::Primary);
        json!({
            "nonce": nonce,
            "unconfirmed_nonce": unconfirmed_nonce,
            "role": status.role.name(),
            "epoch": status.epoch,
            "position": state.map(|(position, ..)| position),
            "hash": hashes.map(|hashes| hashes.state.to_string()),
            "receipts_hash": hashes.map(|hashes| hashes.receipts.to_string()),
            "paused": room.map(|room| room.is_paused),
            "used_bytes": room.map(|room| room.used_bytes),
            "quota_bytes": room.and_then(|room| room.quota_bytes),
            "revision": status.revision,
            "newest_revision": config.machine.revision,
            "node": config.name,
            "primary": status.primary.map(|primary| self.directory.name(primary, config)),
            "votes": status.votes,
            "serving": status.refusal.is_none(),
            "refusal": status.refusal.as_ref().map(|error| &error.message),
            "stopped_at": status.stop.map(|stop| stop.position),
            "stop": status.stop,
            "archive": archive.map(|it| {
                json!({"life": it.life.map(|it| it.to_string()), "position": it.position, "alarm": it.alarm, "forsaken": it.forsaken})
            }),
            "translating_clients": shown.and(world).map(|it| self.process.translating_clients.count(it)),
            "rigid_clients": shown.and(world).map(|it| self.process.rigid_clients.count(it)),
            "urls": shown.and(world).map(|it| self.directory.urls_for(requester, it, config)),
            "overloaded": status.is_outrun || route.is_limiting(),
            "refused": self.process.refusals.describe(),
            "upgrade": catalog.and(route.upgrade()).map(upgrade),
            "outbox": shown.and(world).map(|it| crate::outside::summary(&self.process.metrics.meter(it).outside())),
            "failing_timers": meter.as_ref().map(|it| it.repeats().describe_failing()),
            "failing_calls": primarys_meter.map(|it| {
                let outside = it.outside();
                it.failed_attempts().describe(&outside)
            }),
            "throttled": catalog.and(world).map(|it| self.process.metrics.meter(it).describe_throttled()),
        })
    }
}
