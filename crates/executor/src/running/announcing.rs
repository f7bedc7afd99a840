//! Telling the gateways and the replicator what the latest entries did.

use std::sync::Arc;

use reprise_actor::{
    Advance, Effect, Fault, GatewayEvent, Listing, Process, Progress, ReplicatorEvent, Ticket,
    ToGateway, ToReplicator, UnauditedListing,
};
use reprise_disk::snapshot::Label;
use reprise_types::probe::reached;
use reprise_types::{Moment, WorldId};

use super::Running;
use crate::limits::MAX_LOG_LINES;
use crate::offenders;

impl Running {
    pub(crate) fn end_turn(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        self.announce(effects);
        self.rested_at = Some(now);
        if let (reader, Some(views)) = self.reader() {
            views.resume(&reader, effects);
        }
    }

    /// Tells the gateways and the replicator what the latest entries did.
    pub(crate) fn announce(&mut self, effects: &mut Vec<Effect>) {
        let Label { world, index, .. } = self.applied;
        if self.announced.replace(index) == Some(index) {
            return;
        }
        self.process.breadcrumbs.reach(world).note_run(index);
        self.announce_upgrade(effects);
        if let Some(since) = self.waiting_since.take() {
            self.fan_out(since, effects);
            self.report_offenders(since, effects);
            if let Some(views) = &mut self.views {
                views.age_history(self.world.tables(), self.world.position(), since);
                views.age_charges(since);
            }
            (self.meter).on_work(self.world.tables().schema(), &self.output, since);
        }

        self.effort.work_us += (self.output.runs.iter())
            .map(|run| u64::from(run.work_us))
            .sum::<u64>();
        self.effort.replay_us += self
            .output
            .costs
            .iter()
            .map(|it| u64::from(it.work_us))
            .sum::<u64>();
        self.logs.extend(self.output.logs.drain(..));
        self.logs
            .drain(..self.logs.len().saturating_sub(MAX_LOG_LINES));
        self.output.clear();

        let progress = ToReplicator::Executed(Box::new(Progress {
            incarnation: self.incarnation(),
            index,
            position: self.world.position(),
            revision: self.world.revision(),
            time: self.world.time(),
            next_timer: self.world.next_timer(),
            next_expiry: self.world.next_expiry(),
            default_quota_bytes: self.world.default_quota_bytes(),
            edition: self.edition,
            timings: std::mem::take(&mut self.timings),
            processes: self.world.attached_processes().collect(),
            upgrade: (self.world.candidate())
                .and_then(|it| Some((self.upgrade.clone()?, it.clone()))),
            effort: self.effort,
            bytes: self.world.tables().logical_bytes(),
            checks: self.checks.progress(),
            agreed_listing: self.agreed_listing.clone(),
        }));
        effects.push(Effect::Replicator(ReplicatorEvent::Local(world, progress)));
    }

    /// Tells the other actors what the directory says, if this is the directory and passes its audit. It does
    /// so even if the tables are as they were: a copy that is rebuilt must replace what its wrong state listed.
    pub(super) fn list(&mut self, effects: &mut Vec<Effect>) -> Result<(), Fault> {
        if self.applied.world != WorldId::DIRECTORY {
            return Ok(());
        }
        if let Some(agreed) = self.checks.take_agreed_listing() {
            let audited = self.listing.clone().filter(|it| agreed.is_at(it));
            self.agreed_listing = Some(audited.map_or_else(|| self.audit(agreed), Ok)?);
        }
        let latest = UnauditedListing::of(&self.world);
        if !self.listing.as_ref().is_some_and(|it| latest.is_at(it)) {
            let listing = self.audit(latest)?;
            self.listing = Some(listing.clone());
            let world = WorldId::DIRECTORY;
            self.process.metrics.on_listed(&listing);
            let listed = ToReplicator::Listed(listing.clone());
            effects.push(Effect::Replicator(ReplicatorEvent::Local(world, listed)));
            let news = || ToGateway::Listed(listing.clone());
            self.process.tell_gateways(world, effects, news);
        }
        Ok(())
    }

    fn audit(&self, listing: UnauditedListing) -> Result<Listing, Fault> {
        listing.audit().map_err(|corruption| {
            reached("node: a listing fails its audit");
            Fault {
                reason: format!("the audit found memory corrupted: {corruption}"),
                ..self.fault(corruption)
            }
        })
    }

    fn fan_out(&mut self, waiting_since: Moment, effects: &mut Vec<Effect>) {
        let Process { config, boot, .. } = &*self.process;
        let notices = self.output.notices.drain(..);
        let notices = notices.filter(|it| (it.to.node, it.to.boot) == (config.node, *boot));
        let notices: Vec<_> = notices.collect();

        let views = self.views.as_mut();
        let changes = views.map(|views| views.advance(self.world.tables(), &self.output));
        let changes = changes.unwrap_or_default();
        let has_changes = changes.iter().next().is_some() || !changes.overrun().is_empty();
        let advance = Arc::new(Advance {
            position: self.world.position(),
            waiting_since,
            changes,
            notices,
        });

        for gateway in config.gateway_ids() {
            let is_watching = self
                .views
                .as_ref()
                .is_some_and(|it| it.is_watched_by(gateway));
            let mut tickets = advance
                .notices
                .iter()
                .map(|notice| Ticket(notice.to.ticket));
            if has_changes && is_watching || tickets.any(|it| it.gateway() == gateway) {
                let news = ToGateway::Advanced(advance.clone());
                effects.push(Effect::Gateway(
                    gateway,
                    GatewayEvent::Local(self.applied.world, news),
                ));
            }
        }
    }

    fn report_offenders(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        for offence in offenders::describe(&self.output, self.world.tables().schema()) {
            effects.extend(self.offenders.report(self.applied.world, offence, now));
        }
    }
}
