//! Holding a live world still, while a restore that is to replace it is checked.
//!
//! The directory says which worlds are fenced, and the primary follows it. It logs a *hold*, which no copy runs, so
//! no voter can answer a call beyond it. It then completes the archive, and tells the restore where the log ends.
//!
//! Either the restore's record deletes the world, or the directory drops the fence and the primary logs a *release*.
//! The directory never does both. A primary releases only on a fresh read of it, so one that is behind cannot
//! let a world go on that is about to be replaced.

use reprise_actor::{Archived, Ending};
use reprise_directory as directory;
use reprise_limits::Retry;
use reprise_types::input::Check;
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, Moment, NodeId, Position, Timestamp, WorldId};

use super::WorldCopy;
use super::ending::{RETRIES_REMEMBERED, is_archived, tell};
use crate::host::context::Context;
use crate::state::poison;

#[derive(Default)]
pub(super) struct Holder {
    /// The hold that this copy last found in its log as the primary.
    found: Option<Found>,
    /// Until when someone is waiting for the archive.
    awaited_until: Option<Moment>,
    /// Whether a restore's record has deleted the world.
    is_replaced: bool,
    /// After that, when this copy stops trying to mark that in the archive.
    marking_until: Option<Moment>,
    lapsing: Retry,
}

#[derive(Clone, Copy)]
struct Found {
    number: u64,
    /// The directory had that fence before this moment.
    at: Moment,
    /// When the directory had last deleted a world by force.
    forced_at: Option<Timestamp>,
}

impl Holder {
    pub(super) fn is_replaced(&self) -> bool {
        self.is_replaced
    }
}

impl WorldCopy {
    /// Brings the log into line with the directory's fence.
    pub(super) fn keep_hold(&mut self, context: &mut Context<'_>) {
        if self.holder.is_replaced {
            let later = context.now() + context.tuning().request_timeout;
            let until = *self.holder.marking_until.get_or_insert(later);
            if self.archiver.has_marked_end() || context.has_come(until) {
                self.holder = Holder::default();
                self.on_deleted_for_good();
                context.again();
            }
            return;
        }
        if !self.group.is_primary() || self.fence.has_ended() {
            return self.holder.found = None;
        }
        if context.world == WorldId::DIRECTORY {
            return self.lapse_fences(context);
        }

        let tables = context.host.agreed_directory.tables();
        let wanted = directory::fence_of(tables, context.world).map(|it| it.number);
        if wanted.is_none() && self.fence.hold().is_none() {
            return self.holder.found = None;
        }
        // A copy that is asleep has not been reading its log.
        self.fence.review(&self.group);
        let Some(number) = self.fence.last_hold(&self.group) else {
            self.holder.found = None;
            if let Some(number) = wanted {
                reached("node: a world is held for a restore");
                self.wake(context);
                self.log_check(Check::Hold(number), context);
            }
            return;
        };
        self.holder.found.take_if(|it| it.number != number);
        let found = *self.holder.found.get_or_insert(Found {
            number,
            at: context.now(),
            forced_at: directory::last_forced_deletion(tables),
        });
        let is_lifted = wanted != Some(number) && directory::world(tables, context.world).is_some();
        if is_lifted
            && (planted("release-by-a-stale-directory") || context.knows_directory_at(found.at))
        {
            reached("node: a world that was held is released");
            self.log_check(Check::Release, context);
        }
    }

    /// Whether a change in the directory may be the end of its fence.
    pub(crate) fn has_hold(&self) -> bool {
        self.holder.found.is_some()
    }

    fn log_check(&mut self, check: Check, context: &mut Context<'_>) {
        match self.group.propose(check.into_entry()) {
            true => context.again(),
            false => _ = context.wake_after(context.tuning().peer_retry),
        }
    }

    /// For the directory's primary. The rule itself knows which have run out.
    fn lapse_fences(&mut self, context: &mut Context<'_>) {
        if directory::fences(context.host.directory.tables())
            .next()
            .is_some()
            && self
                .holder
                .lapsing
                .fire(context.tuning().input_retry * 2, context)
        {
            context.call_directory(directory::lapse_fences());
        }
    }

    /// The directory has deleted the world. Returns whether that was a restore's record, for which this primary held
    /// it. The hold is then the world's end, and the copy stays until it has marked that in the archive.
    pub(super) fn stays_to_mark_its_end(&mut self, forced_at: Option<Timestamp>) -> bool {
        // Any other deletion either was forced, or has marked the world's true end already.
        let is_replaced = self
            .holder
            .found
            .is_some_and(|it| it.forced_at == forced_at);
        self.holder.is_replaced |= is_replaced && self.is_held() && self.fence.end_at_hold();
        self.holder.is_replaced
    }

    /// The last entry that any copy may run, if the world is held and this copy has come as far as it can.
    pub(super) fn held_through(&self, context: &Context<'_>) -> Option<LogIndex> {
        self.fence.hold()?;
        let limit = self.fence.limit(self.group.commit());
        let has_stopped =
            poison::stop(&self.state_manager, &self.fence, &self.group, context).is_some();
        let has_run = self.delivery.is_running() && self.delivery.progress().index >= limit;
        (has_run || has_stopped).then(|| self.last_run_entry(context))
    }

    pub(super) fn is_archive_awaited(&self, context: &Context<'_>) -> bool {
        self.holder
            .awaited_until
            .is_some_and(|it| context.now() < it)
    }

    /// The first question only sets the archiver looking, since what it last found may be old.
    pub(super) fn on_archive_awaited(&mut self, from: NodeId, context: &mut Context<'_>) {
        if !self.group.is_primary() {
            return;
        }
        let has_looked = self.is_archive_awaited(context);
        let until = context.now() + context.tuning().input_retry * RETRIES_REMEMBERED;
        self.holder.awaited_until = Some(until);
        if has_looked {
            let answer = Ending::Archived(self.archived(context));
            tell(from, answer, Position(0), context);
        }
    }

    fn archived(&self, context: &Context<'_>) -> Result<Archived, String> {
        let number = self
            .fence
            .hold()
            .filter(|&it| Some(it) == self.fence.last_hold(&self.group));
        let fence = match (number, self.held_through(context)) {
            (Some(_), None) => return Err("its primary has yet to run its whole log".to_owned()),
            (number, last) => number.zip(last),
        };
        is_archived(
            fence.map_or(LogIndex(0), |it| it.1),
            false,
            &self.archiver,
            context,
        )?;
        let position = self
            .archiver
            .status()
            .and_then(|it| it.position)
            .unwrap_or_default();
        Ok(Archived {
            fence,
            has_module: self.delivery.progress().is_published || !self.delivery.is_running(),
            position: context.config().archiving.is_some().then_some(position),
        })
    }
}
