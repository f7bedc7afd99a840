//! The forms that upgrades have taken from reducers. A client may still hold a call that it packed for one.

use std::sync::Arc;

use reprise_sandbox::HostFault;
use reprise_types::evolution::{can_call, can_read, old_row, project_saturating, translate, widen};
use reprise_types::input::{Invocation, Restoration};
use reprise_types::upgrade::{Plan, Stage};
use reprise_types::{
    Answer, Bytes, Error, ErrorCode, Features, Field, Identity, Outcome, Position, Reducer,
    ReducerId, Revision, Schema, SessionId, Signature, Type, probe, wire,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{Game, never_runs};
use crate::Output;
use crate::clock::Clock;
use crate::limits::{MAX_FORMER_BYTES, MAX_FORMS_TRIED};

/// They are part of the world's state, so that every copy translates the same calls, however new it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FormerReducers {
    /// None of them is live.
    forms: Vec<Reducer>,
    /// Whether there has been one that found no room. Only the hash reads it.
    is_incomplete: bool,
    /// No upgrade after this has gone unrecorded. Only the hash reads it, and that is in the state hash.
    unrecorded_until: Position,
    hash: u128,
}

impl Game {
    /// Where the latest upgrade switched, or else began.
    fn latest_upgrade(&self) -> Position {
        let latest = self.upgrades.standing();
        latest.map_or(Position(0), |standing| match standing.stage {
            Stage::Switched(position) => position,
            _ => standing.began,
        })
    }

    /// Takes a call that cannot run as it is. If a session packed it before its reducer's types grew, it runs
    /// all the same, and its result is given in the form that its client expects.
    #[cold]
    pub(super) fn translate_or_refuse(
        &mut self,
        (invocation, refusal): (&Invocation, Error),
        caller: (Identity, Option<SessionId>),
        clock: &mut Clock,
        out: &mut Output,
    ) -> Result<Answer, HostFault> {
        // A gateway packs an HTTP call again by itself.
        let may_translate = refusal.code == ErrorCode::OutdatedClient
            && caller.1.is_some()
            && Features::at(clock.revision).translates_calls;
        let (former, schema) = (self.former.clone(), self.tables().schema().clone());
        let translated = may_translate.then(|| former.translate(invocation, &schema));
        let Some((form, id, arguments)) = translated.flatten() else {
            return Ok(never_runs(refusal));
        };

        probe::reached("world: a call is translated for a reducer that has grown");
        let finished = self.run(id, &arguments, caller, clock, out)?;
        // A number that the client cannot hold leaves the result empty, which the client reports as unreadable.
        let result = finished.result.map(|value| {
            translate(
                project_saturating,
                &form.returns,
                &schema.reducer(id).returns,
                &value,
            )
            .unwrap_or_default()
        });
        let position = clock.position;
        Ok(Answer::Ran(Outcome { position, result }))
    }

    /// The step that has a new world tell its clients of the same conversions as this one, if there are any.
    pub(crate) fn conversions_step(&self) -> Option<Restoration> {
        let is_told = |it: &&Reducer| conversion_for_today(it, self.tables().schema()).is_some();
        let forms = Vec::from_iter(self.former.forms.iter().filter(is_told).cloned());
        (!forms.is_empty()).then_some(Restoration::Conversions(forms))
    }

    /// For a world that has had no upgrade of its own.
    pub(crate) fn set_conversions(&mut self, forms: &[Reducer]) {
        let given = FormerReducers {
            forms: forms.to_vec(),
            unrecorded_until: self.former.unrecorded_until,
            ..FormerReducers::default()
        };
        let schema = self.tables().schema();
        self.former = Arc::new(given.after(schema, schema, &[]));
    }

    /// Records what an upgrade that has just switched has taken away.
    pub(super) fn record_forms(&mut self, plan: &Plan, revision: Revision) {
        let (Plan { old, new, .. }, features) = (plan, Features::at(revision));
        let descents = plan
            .descents()
            .filter(|_| features.conversions_follow_tables);
        let names = descents.map(|(id, it)| (&*old.table(it.from).name, &*new.table(id).name));
        if features.retires_names {
            // The record of retired names has just adopted them.
            let forms = &mut Arc::make_mut(&mut self.former).forms;
            forms.retain(|it| old_row(it).is_none());
        }
        if features.records_former_reducers {
            self.former = Arc::new(self.former.after(old, new, &Vec::from_iter(names)));
        }
    }

    pub(crate) fn begin_recording_forms(&mut self, before: Revision, now: Revision) {
        let records = |revision| Features::at(revision).records_former_reducers;
        if !records(before) && records(now) {
            let former = FormerReducers {
                unrecorded_until: self.latest_upgrade(),
                ..FormerReducers::default()
            };
            self.former = Arc::new(former.hashed());
        }
    }
}

impl FormerReducers {
    /// What they are once `new` has taken the place of `old`. `tables` has each table's name in both, since a
    /// migration function knows its table only by name.
    fn after(&self, old: &Schema, new: &Schema, tables: &[(&str, &str)]) -> Self {
        let follow_table = |form: &Reducer| {
            let names = old_row(form).and_then(|(name, _)| tables.iter().find(|it| it.0 == name));
            let mut form = form.clone();
            if let Some(&(_, name)) = names {
                form.parameters[0].name = name.into();
            }
            form
        };
        let is_gone = |form: &Reducer| {
            let live = new.reducer_id(&form.name).map(|id| new.reducer(id));
            live.is_none_or(|live| Signature::of(live) != Signature::of(form))
        };
        let mut next = Self {
            is_incomplete: self.is_incomplete,
            unrecorded_until: self.unrecorded_until,
            ..Self::default()
        };
        let mut bytes = 0;
        let forms = self.forms.iter().chain(&old.reducers).map(follow_table);
        for form in forms.filter(is_gone) {
            bytes += wire::encode(&form).len();
            match bytes <= MAX_FORMER_BYTES {
                true => next.forms.push(form),
                false => next.is_incomplete = true,
            }
        }
        next.hashed()
    }

    fn hashed(mut self) -> Self {
        if self != Self::default() {
            self.hash = xxh3_128(&wire::encode(&self));
        }
        self
    }

    /// The form that a call was packed for, the reducer that it has grown into, and the arguments for that.
    fn translate(
        &self,
        call: &Invocation,
        schema: &Schema,
    ) -> Option<(&Reducer, ReducerId, Bytes)> {
        let (name, signature) = call.target();
        let id = schema.reducer_id(name)?;
        let (live, forms) = (schema.reducer(id), self.forms.iter().rev());
        let mut forms = forms.filter(|it| it.name == name).take(MAX_FORMS_TRIED);
        let form = forms.find(|it| Some(Signature::of(it)) == signature && can_call(it, live))?;

        let [old, new] = [form, live].map(|it| Type::Struct(it.parameters.clone()));
        form.check_arguments(&call.arguments).ok()?;
        let arguments = translate(widen, &old, &new, &call.arguments).ok()?;
        live.check_arguments(&arguments).ok()?;
        Some((form, id, arguments))
    }

    /// The migration functions that have left the module, if they retyped a column that is still there.
    pub(super) fn conversions(&self, schema: &Schema) -> Vec<Reducer> {
        let forms = self.forms.iter();
        forms
            .filter_map(|it| conversion_for_today(it, schema))
            .collect()
    }

    /// The schema with the migration functions that have left its module, if they retyped a column that is still
    /// there. A client knows by those that it must not read the column.
    pub(crate) fn with_conversions(&self, schema: &Arc<Schema>) -> Arc<Schema> {
        let mut told = schema.clone();
        for (number, form) in self.forms.iter().enumerate() {
            if let Some(function) = conversion_for_today(form, schema)
                && !(told.reducers.iter()).any(|it| old_row(it) == old_row(&function))
            {
                // The module may have given the function's name to another.
                let name = format!("former_migration_{number}");
                (Arc::make_mut(&mut told).reducers).push(Reducer { name, ..function });
            }
        }
        // A client would close at a schema with too many reducers.
        match Arc::ptr_eq(&told, schema) || told.check().is_ok() {
            true => told,
            false => schema.clone(),
        }
    }

    pub(crate) fn hash(&self) -> u128 {
        self.hash
    }
}

/// A function that gives today's row, and retypes just those of its columns that the former one did, if any.
fn conversion_for_today(form: &Reducer, schema: &Schema) -> Option<Reducer> {
    let ((name, took), Type::Struct(gave)) = (old_row(form)?, &form.returns) else {
        return None;
    };
    let live = &schema.table(schema.table_id(name)?).columns;
    let today = |column: &Field| live.iter().find(|it| it.name == column.name);
    // Once a column that it narrowed has grown another way, only clients from after the function would close for it.
    let is_outgrown = |old: &Field, now: &Field| {
        let was_narrowed =
            |it: &Field| it.name == old.name && it != now && can_read(&it.ty, &old.ty);
        gave.iter().any(was_narrowed) && !can_read(&old.ty, &now.ty)
    };
    let takes = took.iter().map(|it| {
        today(it)
            .filter(|now| gave.contains(it) || is_outgrown(it, now))
            .unwrap_or(it)
    });
    let takes = Vec::from_iter(takes.cloned());
    let retypes = takes
        .iter()
        .any(|it| today(it).is_some_and(|now| now != it));
    retypes.then(|| Reducer {
        parameters: vec![Field::new(name, Type::Struct(takes))],
        returns: Type::Struct(live.clone()),
        ..form.clone()
    })
}

#[cfg(test)]
mod tests {
    use reprise_types::Trigger;

    use super::*;

    fn schema(name: &str, parameters: &[&str]) -> Schema {
        let reducers = vec![Reducer {
            name: name.into(),
            trigger: Trigger::Anyone,
            parameters: (parameters.iter().map(|it| Field::new(it, Type::U8))).collect(),
            returns: Type::U8,
            budget_us: None,
        }];
        let tables = Vec::new();
        Schema { tables, reducers }
    }

    fn after(schemas: &[Schema]) -> FormerReducers {
        (schemas.windows(2)).fold(FormerReducers::default(), |it, pair| {
            it.after(&pair[0], &pair[1], &[])
        })
    }

    /// The parameters of each form of `pay`.
    fn forms_of_pay(former: &FormerReducers) -> Vec<Vec<&str>> {
        let forms = former.forms.iter().filter(|it| it.name == "pay");
        (forms.map(|form| Vec::from_iter(form.parameters.iter().map(|it| &*it.name)))).collect()
    }

    #[test]
    fn a_form_is_kept_only_while_it_is_not_live() {
        let longer = after(&[schema("pay", &["a"]), schema("pay", &["a", "b"])]);
        assert_eq!(forms_of_pay(&longer), [["a"]]);

        let dropped = |last| {
            after(&[
                schema("pay", &["a"]),
                schema("tip", &[]),
                schema("pay", last),
            ])
        };
        assert_eq!(forms_of_pay(&dropped(&["b"])), [["a"]]);
        assert!(forms_of_pay(&dropped(&["a"])).is_empty());
    }

    #[test]
    fn a_form_that_finds_no_room_is_not_kept() {
        let huge = schema("tip", &[&"a".repeat(MAX_FORMER_BYTES)]);
        let former = after(&[huge, schema("pay", &[]), schema("pay", &[])]);
        assert!(former.forms.is_empty() && former.is_incomplete);
    }
}
