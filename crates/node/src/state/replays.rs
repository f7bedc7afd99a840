//! A copy that alone has got past an input may have done so by going wrong, and may go wrong at any later run.
//! So it lends only a state that two of its runs have reached.
//!
//! The first run fixes an entry. Each replay starts from the last proven snapshot and pauses at that entry, where its
//! hashes are compared with those of the earlier runs. The first that repeats one of them is saved there.

use reprise_actor::{Fault, Pending, Report, StateGeneration, ToExecutor};
use reprise_replication::Log;
use reprise_snapshot::{Label, Proof};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, Position};
use reprise_world::{Frozen, Hashes};

use super::StateManager;
use super::need::Need;
use crate::commit::delivery::Delivery;
use crate::host::context::Context;
use crate::limits::MAX_REBUILDS;

#[derive(Default)]
pub(super) struct Replays {
    /// The entry at which runs are compared, once the first has named it.
    end: Option<LogIndex>,
    /// What each earlier run had there.
    hashes: Vec<Hashes>,
    /// The request for the present run's state.
    freezing: Option<(StateGeneration, Pending<(Label, Frozen)>)>,
}

impl StateManager {
    /// The last entry that the executor may be given.
    pub(crate) fn limit(&self, commit: LogIndex) -> LogIndex {
        let end = self.replays.as_ref().and_then(|it| it.end);
        end.map_or(commit, |end| end.min(commit))
    }

    pub(super) fn replay_if_unwitnessed(
        &mut self,
        log: &Log,
        delivery: &mut Delivery,
        context: &mut Context<'_>,
    ) {
        let progress = delivery.progress();
        let is_due = |(entry, at): &mut (LogIndex, _)| {
            delivery.is_running() && progress.index >= *entry && context.has_come(*at)
        };
        if self.replays.is_none()
            && let Some((entry, _)) = self.unwitnessed.take_if(is_due)
            && entry > self.witnessed
        {
            match progress.checks.agreed_round < entry && !self.snapshot_store.cannot_lend() {
                true => self.replays = Some(Replays::default()),
                false => self.witnessed = entry,
            }
        }

        // The comparison also ends if a peer's snapshot leads past its entry, or the log is cut back.
        let is_over = |end| {
            (end <= self.witnessed && self.saver.has_frozen(end))
                || end < delivery.delivered()
                || end > log.last().index
        };
        // If the first run is lost before it has named an entry, the peer's next request begins anew.
        let has_ended = |it: &mut Replays| it.end.map_or(!delivery.is_running(), is_over);
        if self.replays.take_if(has_ended).is_some() {
            context.again();
        }
        self.compare_runs(delivery, context);
    }

    fn compare_runs(&mut self, delivery: &mut Delivery, context: &mut Context<'_>) {
        let Some(replays) = &mut self.replays else {
            return;
        };
        let progress = delivery.progress();
        if !delivery.is_running() || replays.end.is_some_and(|it| it != progress.index) {
            return;
        }
        if replays.end.is_some_and(|it| it <= self.witnessed) {
            // The saver has yet to freeze this state.
            return self.saver.want_unproven(progress.index);
        }

        replays.freezing.take_if(|it| !delivery.is_current(it.0));
        let (_, freezing) = replays.freezing.get_or_insert_with(|| {
            let (frozen, promise) = Pending::new(context.world);
            context.tell_executor(ToExecutor::Freeze(Proof::Unproven, promise));
            (progress.generation, frozen)
        });
        let Some((label, frozen)) = freezing.take() else {
            return;
        };
        let hashes = frozen.header.hashes;
        context.discard(frozen);

        let is_first = replays.end.replace(label.index).is_none();
        if replays.hashes.contains(&hashes) {
            self.witnessed = label.index;
            return self.saver.want_unproven(label.index);
        }
        replays.hashes.push(hashes);
        self.replay(is_first, delivery, context);
    }

    fn replay(&mut self, is_first: bool, delivery: &mut Delivery, context: &mut Context<'_>) {
        let fault = Fault {
            reason: "no other copy can run an input, and this copy's runs of it differ".to_owned(),
            through: delivery.delivered(),
            place: None,
            divergence: None,
            unknown_revision: None,
        };
        if is_first {
            reached("node: the only copy to get past an input runs it again");
        } else if self.rebuilds >= MAX_REBUILDS {
            return self.on_fault(fault, delivery, context);
        } else {
            self.rebuilds += 1;
            let (world, reason) = (context.world, fault.reason.clone());
            context.report(Report::Rebuilding { world, reason });
        }
        let agreed = delivery.progress().checks.agreed.unwrap_or(Position(0));
        self.retraction.begin(&fault, delivery, context);
        self.rebuild(Need::astray_after(agreed), delivery, context);
    }
}
