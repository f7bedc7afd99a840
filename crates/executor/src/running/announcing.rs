//! Telling the view actors and the replicator what the latest entries did.

use reprise_actor::{
    DirectorySnapshot, Effect, Fault, Progress, ReplicatorEvent, ToGateway, ToReplicator,
    UnauditedDirectory,
};
use reprise_snapshot::Label;
use reprise_store::free_unusual_room;
use reprise_types::probe::reached;
use reprise_types::{Features, Guarded, Moment, WorldId};

use super::Running;
use crate::limits::USUAL_MODULE_BYTES;
use crate::offenders;

impl Running {
    pub(crate) fn end_turn(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        if self.process.is_short_of_memory() && self.world.touched_memory_bytes() > 0 {
            self.world.release_touched_memory();
            self.announced = None;
        }
        if self.process.is_short_of_memory() && self.logs.spare_bytes() > 0 {
            self.logs.shrink();
            self.announced = None;
        }
        self.announce(effects);
        self.rested_at = Some(now);
    }

    fn count_effort(&mut self) {
        self.effort.work_us += (self.output.runs.iter())
            .map(|run| u64::from(run.work_us))
            .sum::<u64>();
        self.effort.replay_us += self
            .output
            .costs
            .iter()
            .map(|it| u64::from(it.work_us))
            .sum::<u64>();
    }

    /// Tells the view actors and the replicator what the latest entries did. The replicator hears
    /// only of whole ones.
    pub(crate) fn announce(&mut self, effects: &mut Vec<Effect>) {
        let Label { world, index, .. } = self.applied;
        if self.announced == Some(index) {
            return;
        }
        self.process.crash_record.reach(world).note_run(index);
        self.announce_upgrade(effects);
        self.report_guests();
        self.report_outside();
        self.report_failed_timers(self.waiting_since, effects);
        self.report_repeats(effects);
        if let Some(since) = self.waiting_since.take() {
            self.hand_over(since, effects);
            self.report_offenders(since, effects);
            (self.meter).on_work(self.world.tables().schema(), &self.output, since);
        }

        self.count_effort();
        self.logs.extend(self.output.logs.drain(..));
        self.output.clear();
        self.output_bytes = 0;
        if self.unfinished.is_some() {
            return;
        }

        self.announced = Some(index);
        self.report_progress(effects);
    }

    fn report_progress(&mut self, effects: &mut Vec<Effect>) {
        let Label { world, index, .. } = self.applied;
        let progress = ToReplicator::Executed(Box::new(Progress {
            generation: self.generation(),
            index,
            position: self.world.position(),
            revision: self.world.revision(),
            era: self.world.era(),
            time: Guarded::new(self.world.time()),
            next_timer: self.world.next_ordinary_timer(),
            timer_slack: self.timer_slack.get(),
            next_background: self.world.next_background_timer(),
            next_expiry: self.world.next_expiry(),
            service_marks: self.world.service_marks(),
            last_use: self.world.last_use(),
            served_since: self.world.served_since(),
            default_quota_bytes: self.world.default_quota_bytes(),
            cap_bytes: self.world.cap_bytes(),
            catalog_version: self.catalog_version,
            timings: self.timings.drain(..).collect(),
            departures: std::mem::take(&mut self.departures),
            processes: self.world.attached_processes().collect(),
            queries: self.frozen_views.jobs(),
            has_departures: self.world.has_departures(),
            upgrade: (self.world.candidate())
                .and_then(|it| Some((self.upgrade.clone()?, it.clone()))),
            effort: self.effort,
            bytes: self.world.room().used_bytes,
            declared_memory_bytes: self.world.declared_memory_bytes(),
            spare_memory_bytes: self.world.touched_memory_bytes() + self.logs.spare_bytes(),
            failed_timer_bytes: self.world.failed_timers().bytes(),
            unweighed_bytes: self.world.failed_timers().bytes()
                + self.world.module_bytes().saturating_sub(USUAL_MODULE_BYTES),
            draft_bytes: self.world.draft_bytes(),
            is_upgrade_short_of_room: self.world.is_upgrade_short_of_room(),
            partial_index_reserve: self.world.tables().partial_index_reserve(),
            draft_partial_index_reserve: self.world.draft_partial_index_reserve(),
            receipt_bytes: self.world.receipt_bytes(),
            receipt_limit_bytes: self.world.receipt_limit_bytes(),
            staged_bytes: self.world.staged_bytes(),
            is_published: self.world.is_published(),
            is_paused: self.world.is_paused(),
            can_reach_outside: self.world.can_reach_outside(),
            checks: self.checks.progress(),
            schema: Some(self.world.tables().schema().clone()),
            outside: self.world.outside().clone(),
            agreed_directory: self.agreed_directory.clone(),
        }));
        effects.push(Effect::Replicator(ReplicatorEvent::Local(world, progress)));
        free_unusual_room(&mut self.timings);
    }

    /// Tells the other actors what the directory says, if this is the directory and passes its audit. It does
    /// so even if the tables are as they were: a copy that is rebuilt must replace what its wrong state listed.
    pub(super) fn list(&mut self, effects: &mut Vec<Effect>) -> Result<(), Fault> {
        if self.applied.world != WorldId::DIRECTORY {
            return Ok(());
        }
        if let Some(agreed) = self.checks.take_agreed_directory() {
            let audited = self.directory.clone().filter(|it| agreed.is_at(it));
            let agreed = audited.map_or_else(|| self.audit(agreed), Ok)?;
            self.agreed_directory = Some(agreed.into_agreed());
        }
        let latest = UnauditedDirectory::of(&self.world);
        let unchanged = self.directory.clone().filter(|it| latest.is_at(it));
        let has_moved = unchanged.is_none();
        let mut directory = unchanged.map_or_else(|| self.audit(latest), Ok)?;
        let has_risen =
            (self.agreed_directory.as_ref()).is_some_and(|it| directory.adopt_revision(it));
        if let Some(before) = self.directory.as_ref().filter(|_| has_moved) {
            directory.follow(before);
        }
        if has_moved || has_risen {
            self.directory = Some(directory.clone());
            let world = WorldId::DIRECTORY;
            self.process.metrics.on_listed(&directory);
            let listed = ToReplicator::Listed(directory.clone());
            effects.push(Effect::Replicator(ReplicatorEvent::Local(world, listed)));
            let news = || ToGateway::Listed(directory.clone());
            self.tell_gateways(effects, news);
        }
        Ok(())
    }

    fn audit(&mut self, directory: UnauditedDirectory) -> Result<DirectorySnapshot, Fault> {
        self.directory_auditor
            .pass(directory)
            .map_err(|corruption| {
                reached("node: a listing fails its audit");
                Fault {
                    reason: format!("the audit found memory corrupted: {corruption}"),
                    ..self.fault(corruption)
                }
            })
    }

    fn report_outside(&mut self) {
        let outside = self.world.outside();
        if !self
            .reported_outside
            .as_ref()
            .is_some_and(|it| std::sync::Arc::ptr_eq(it, outside))
        {
            self.meter
                .on_outside(self.reported_outside.insert(outside.clone()));
        }
    }

    /// It comes before their answers, which end their reservations.
    fn report_guests(&mut self) {
        let changed = self.world.take_changed_guests();
        if Features::at(self.world.revision()).receipt_rooms_by_kind {
            let free = self.world.free_for_guests();
            if self.free_for_guests.replace(free) != Some(free) || !changed.is_empty() {
                (self.process.addresses).report(self.applied.world, free, &changed);
            }
        }
    }

    fn report_offenders(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        for offence in offenders::describe(&self.output, self.world.tables().schema()) {
            effects.extend(self.offenders.report(self.applied.world, offence, now));
        }
    }
}
