//! Publishing. How many steps an upgrade takes rests on metered work, so the model is told when one
//! ends. What the tables then hold, and whether it had any reason to fail, it works out.

use std::sync::Arc;

use reprise_types::upgrade::{Stage, Standing};
use reprise_types::{Bytes, ErrorCode, Features, Identity, Position, Schema, Trigger};

use super::{Fate, Model};
use crate::checks::{Checked, Promise, require};

#[derive(Default)]
pub(crate) struct Modules {
    pub(crate) live: Option<Bytes>,
    /// The upgrade that is under way, and where it began.
    pending: Option<(Position, Bytes)>,
    /// The last to be published, whatever came of it.
    latest: Option<Bytes>,
    /// Those whose upgrades have failed.
    failed: Vec<(Bytes, Blame)>,
}

/// Why an upgrade may fail.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Blame {
    /// An operator had a step fail, or a late retry got in the way.
    Mishap,
    Rows,
    Quota,
}

impl Modules {
    /// The most lasting reason for which an upgrade to this module has failed, if one has.
    pub(crate) fn failure_of(&self, module: &Bytes) -> Option<Blame> {
        let failures = self.failed.iter().filter(|(failed, _)| failed == module);
        failures.map(|(_, blame)| *blame).max()
    }
}

impl Model {
    /// `schema` is the module's, if it has become live.
    pub(super) fn publish(&mut self, module: &Bytes, schema: Option<Arc<Schema>>) -> Fate {
        let Modules {
            live,
            pending,
            latest,
            failed,
        } = &mut self.modules;
        // A retry that outlives its receipt may come after the next module, and get in its way.
        let earlier = latest.replace(module.clone()).filter(|it| it != module);
        let all = self.game.modules();
        let is_overtaken = |earlier: &Bytes| rank(&all, Some(earlier)) > rank(&all, Some(module));
        failed.extend(earlier.filter(is_overtaken).map(|it| (it, Blame::Mishap)));

        let began = match (&live, schema) {
            (None, None) => return Fate::NotRun(ErrorCode::BadModule),
            (None, Some(schema)) => {
                *live = Some(module.clone());
                self.state = self.state.migrate(schema);
                self.hook(Trigger::Init, Identity::OWNER, super::Source::World);
                self.position
            }
            (Some(live), _) if live == module => {
                *pending = None;
                self.position
            }
            (Some(_), _) => {
                pending.take_if(|(_, other)| other != module);
                pending.get_or_insert((self.position, module.clone())).0
            }
        };
        Fate::Ran(began, Ok(Bytes::new()))
    }

    pub(super) fn switch(&mut self, upgrade: Position, schema: Arc<Schema>) {
        let pending = self.modules.pending.take_if(|(began, _)| *began == upgrade);
        self.modules.live = Some(
            pending
                .expect("only the upgrade that is under way switches")
                .1,
        );
        self.upgrades += u32::from(schema != *self.state.schema());
        self.former_reducers
            .extend(self.state.schema().reducers.clone());
        let [had_connect, had_disconnect] = hooks(self.state.schema());
        let [has_connect, has_disconnect] = hooks(&schema);
        let upgraded = self.game.upgrade(&self.state, schema);
        assert!(
            !self.has_no_room_for(self.used_bytes(&upgraded)),
            "an upgrade has passed the quota"
        );
        self.state = upgraded;
        self.paused_until.clear();
        self.hook(Trigger::Upgrade, Identity::OWNER, super::Source::World);
        if let Some(run) = self.step.runs.last_mut().filter(|it| !it.events.is_empty())
            && Features::at(self.revision).events_follow_the_switch
        {
            self.position.0 += 1;
            run.position = self.position;
        }
        if has_connect && !had_connect && Features::at(self.revision).new_connect_sees_everyone {
            self.have_everyone_arrive_again(had_disconnect && has_disconnect);
        }
    }

    fn blame(&self, module: &Bytes) -> Option<Blame> {
        let all = self.game.modules();
        let is_stale = rank(&all, Some(module)) < rank(&all, self.modules.live.as_ref());
        let growth = self.game.greatest_growth(&self.state);
        if is_stale {
            Some(Blame::Mishap)
        } else if self.game.is_unfit_for(&self.state, module) {
            Some(Blame::Rows)
        } else {
            self.has_no_room_for(self.used_bytes(&self.state) + growth)
                .then_some(Blame::Quota)
        }
    }

    fn has_no_room_for(&self, bytes: u64) -> bool {
        (self.room.quota).is_some_and(|quota| bytes > quota.max(self.used_bytes(&self.state)))
    }

    /// After each input, compares how the real upgrade stands.
    pub(crate) fn follow_upgrade(&mut self, real: Option<&Standing>) -> Checked {
        let has_failed = real.is_some_and(|it| matches!(it.stage, Stage::Failed(_)));
        if let Some((_, module)) = self.modules.pending.take_if(|_| has_failed) {
            let position = self.position;
            let unfair =
                || format!("an upgrade fails at position {position} without a reason: {real:?}");
            let blame = self
                .blame(&module)
                .ok_or_else(|| Promise::SerialOrder.broken(unfair()))?;
            self.modules.failed.push((module, blame));
        }

        let is_open = |it: &&Standing| !matches!(it.stage, Stage::Switched(_) | Stage::Failed(_));
        let expected = self.modules.pending.as_ref().map(|(began, _)| *began);
        require!(
            Promise::SerialOrder,
            real.filter(is_open).map(|it| it.began) == expected,
            "at position {} the model has the upgrade {expected:?} under way, and the world {real:?}",
            self.position
        );
        Ok(())
    }
}

fn hooks(schema: &Schema) -> [bool; 2] {
    [Trigger::Connect, Trigger::Disconnect].map(|it| schema.reducer_for(it).is_some())
}

fn rank(all: &[Bytes], module: Option<&Bytes>) -> Option<usize> {
    all.iter().position(|it| Some(it) == module)
}
