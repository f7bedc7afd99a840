//! Giving up a state that is doubted, and deciding what may take its place.

use reprise_actor::{Divergence, Fault, Report, Shortfall, quarantine_reason};
use reprise_types::probe::reached;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, Position, Revision};

use super::StateManager;
use super::giving_way::GivingWay;
use super::need::Need;
use super::restore::Restore;
use crate::commit::delivery::Delivery;
use crate::host::context::Context;
use crate::limits::{EVIDENCE_FILES, MAX_REBUILDS};

impl StateManager {
    /// The state is wrong or lost. The first remedy is this node's own snapshot and log. If that
    /// leads to the same place, only a peer's snapshot from beyond it can help.
    pub(crate) fn on_fault(
        &mut self,
        fault: Fault,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        if let Some(revision) = fault.unknown_revision {
            return self.refuse(revision, delivery, context);
        }
        self.retraction.begin(&fault, delivery, context);
        let Fault {
            reason,
            through,
            place,
            divergence,
            ..
        } = fault;
        let is_repeat = self.strike.is_some_and(|at| delivery.progress().index < at);
        self.rebuilds += 1;
        self.keep_evidence(&reason, divergence.as_deref(), context);

        let agreed = (divergence.as_ref()).map(|it| it.agreed.unwrap_or(Position(0)));
        let mut need = agreed.map_or(Need::ANY, Need::astray_after);
        if is_repeat || self.rebuilds > MAX_REBUILDS {
            reached("node: a rebuilt copy fails at the same place");
            let first = if is_repeat {
                through
            } else {
                LogIndex(u64::MAX)
            };
            need = need.stopped_at(first);
            self.stop(reason, place, context);
        } else {
            context.report(Report::Rebuilding {
                world: context.world,
                reason,
            });
        }

        self.strike = Some(through);
        self.suspicion = divergence.map(|it| *it);
        self.rebuild(need, delivery, context);
    }

    /// An audit has found this wrong with the state.
    pub(crate) fn on_corrupted(
        &mut self,
        problem: &str,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        reached("node: an audit finds corruption");
        let fault = Fault {
            reason: format!("the audit found memory corrupted: {problem}"),
            through: delivery.delivered(),
            place: None,
            divergence: None,
            unknown_revision: None,
        };
        self.on_fault(fault, delivery, context);
    }

    /// The state has come up to an input that would take the process down.
    pub(crate) fn quarantine(
        &mut self,
        place: Place,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        let reason = quarantine_reason(place);
        self.stop(reason, Some(place), context);
        self.rebuild(Need::ANY.stopped_at(place.entry), delivery, context);
    }

    /// No snapshot can help with a revision that this node cannot run.
    pub(super) fn refuse(
        &mut self,
        needed: Revision,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        let newest = context.config().machine.revision;
        let shortfall = Shortfall { needed, newest };
        (self.stopped, self.stopped_at) = (Some(shortfall.to_string()), None);
        self.is_outdated = true;
        let world = context.world;
        context.report(Report::Outdated { world, shortfall });
        self.rebuild(Need::ANY, delivery, context);
    }

    fn stop(&mut self, reason: String, place: Option<Place>, context: &mut Context<'_>) {
        self.stopped = Some(reason.clone());
        self.stopped_at = place.filter(|it| it.position.is_some());
        let world = context.world;
        context.report(Report::Stopped { world, reason });
    }

    pub(super) fn rebuild(
        &mut self,
        need: Need,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        self.giving_way = GivingWay::No;
        delivery.retire(context);
        self.saver.cancel();
        self.snapshot_store.distrust();
        context.discard((
            std::mem::take(&mut self.auditor),
            self.restore.replace(Restore::new(need)),
        ));
        context.again();
    }

    fn keep_evidence(
        &self,
        reason: &str,
        divergence: Option<&Divergence>,
        context: &mut Context<'_>,
    ) {
        let name = format!(
            "evidence-{}-{}.txt",
            context.world,
            self.rebuilds % EVIDENCE_FILES
        );
        let (folder, reason, divergence) =
            (context.folder(), reason.to_owned(), divergence.cloned());
        context.spawn("keep evidence", move || {
            let trail = divergence
                .into_iter()
                .flat_map(|divergence| divergence.trail);
            let lines = trail.map(|it| format!("{} {} {:08x}\n", it.position, it.table, it.hash));
            let text = format!("{reason}\nposition, table, hash after each write:\n");
            let text = text + &lines.collect::<String>();
            // Repair matters more than evidence, so a failure here is let pass.
            folder
                .create(&name)
                .and_then(|file| file.write_at(0, text.as_bytes()))
                .ok()
        });
    }
}
