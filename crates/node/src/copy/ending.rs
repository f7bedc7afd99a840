//! A world ends in its own log, before the directory frees its name and has its copies dropped.
//!
//! The node that is asked to delete a world may have no copy of it, and talks to its primary:
//!
//! 1. The primary says that it is ready once it reaches a majority, has nothing to deliver, and has brought the
//!    archive up to date. So a deletion that is bound to fail changes nothing.
//! 2. It is then ordered to log the end, which no copy runs or gets past. Once that is committed, no
//!    voters that have missed the deletion can answer a call or a fresh query. Calls may have sent messages since
//!    the first step. So it holds new inputs back until it has run its whole log, and looks at the outbox again.
//! 3. It archives all that came before, marks the deletion there, and says so.
//!    If no one is listening by then, it tells the
//!    directory itself, so a deletion that is cut short is still finished. It may be unable to reach
//!    the directory, so in time the other voters do so too.
//!
//! A forced end waits only briefly for the executor, since that may have stopped or be stuck. There is no wait for a
//! fenced world, whose outbox a rewind carries over, or for a world whose module cannot send.

use std::collections::BTreeMap;

use reprise_actor::{Ending, Progress, Remains};
use reprise_replication::Group;
use reprise_types::input::Check;
use reprise_types::probe::reached;
use reprise_types::whereabouts::Stop;
use reprise_types::{Epoch, LogIndex, Moment, NodeId, Position, WorldId};

use crate::backup::Archiver;
use crate::host::context::Context;
use crate::host::directory_news::Subject;
use crate::host::requests::HostRequest;
use crate::limits::FINAL_REPLAY_TIMEOUT;
use crate::peers::message::Message;

/// A question stands for this many of `Tuning::input_retry`, and is repeated much more often.
pub(crate) const RETRIES_REMEMBERED: u32 = 4;

/// More than any entry takes. It stands in for the entries that the primary has not run itself.
const POSITIONS_PER_ENTRY: u64 = 1 << 20;

/// A position that no copy has passed, if none has run beyond the entry `last`.
pub(crate) fn reach(progress: &Progress, stop: Option<Stop>, last: LogIndex) -> Position {
    let stop = stop.map(|it| (LogIndex(it.entry.0 - 1), it.position));
    let (index, position) = stop.unwrap_or((progress.index, progress.position));
    let unknown = last.0.saturating_sub(index.0);
    Position((position.0).saturating_add(unknown.saturating_mul(POSITIONS_PER_ENTRY)))
}

/// While an archive is being given to one node after another, only a primary that has it can answer for it.
pub(super) fn is_archived(
    last: LogIndex,
    has_ended: bool,
    archiver: &Archiver,
    context: &Context<'_>,
) -> Result<(), String> {
    let has_archive = |voter| context.host.peers.archives(voter);
    if context.config().archiving.is_none() && context.other_voters().any(has_archive) {
        return Err("its primary's node has no `--archive`, though another voter's has".to_owned());
    }
    archiver.holds(last, has_ended, context)
}

pub(super) fn tell(node: NodeId, ending: Ending, reach: Position, context: &mut Context<'_>) {
    match node == context.config().node {
        true => context.request(HostRequest::Ending(ending, reach)),
        false => context.send(node, Message::Ending(ending, reach)),
    }
}

/// What a primary knows of the things that would be lost with its world.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Debt {
    /// It has no state that could say.
    Unknown,
    /// Requests await their outcomes, or outcomes their reducers.
    Outbox,
    /// Only other worlds have yet to be told what became of their messages.
    Receipts,
    /// It has ended, and this copy cannot yet say what it has taken of other worlds' messages, or heard from them.
    FinalReceipts,
    /// There is nothing so far, but some entries have yet to run, or to be borne out by a second copy.
    NoneYet,
    /// There is nothing after the log's last entry.
    None,
}

impl Debt {
    fn obstacle(self) -> Option<&'static str> {
        match self {
            Self::Unknown => {
                Some("its primary has not run its log, and cannot tell what it has to deliver")
            }
            Self::Outbox | Self::Receipts => Some(
                "it has messages, calls or failed outcomes to deliver, unless `reprise outbox hold` gives them up",
            ),
            Self::FinalReceipts | Self::NoneYet | Self::None => None,
        }
    }
}

/// The primary's part.
#[derive(Default)]
pub(crate) struct Finisher {
    /// The nodes that have asked, and until when each question stands.
    askers: BTreeMap<NodeId, Moment>,
    /// What they have all been told.
    told: Option<Ending>,
    /// What the archive was owed when the first of them asked.
    owed: Option<LogIndex>,
    proposed_in: Option<Epoch>,
    /// When a replica stops leaving that to the primary.
    step_in_at: Option<Moment>,
    /// Whether an order waits for the whole log to be run.
    is_closing: bool,
    /// If the end is forced, when it stops waiting for the executor.
    forced_by: Option<Moment>,
    /// When this copy first lacked the state that gives the receipts, after the end.
    replaying_since: Option<Moment>,
    /// What the world had taken and heard at its end, once this copy knows.
    pub(crate) remains: Remains,
}

impl Finisher {
    pub(crate) fn on_asked(
        &mut self,
        from: NodeId,
        is_order: bool,
        group: &Group,
        context: &Context<'_>,
    ) {
        if !group.is_primary() || context.world == WorldId::DIRECTORY {
            return;
        }
        let until = context.now() + context.tuning().input_retry * RETRIES_REMEMBERED;
        self.askers.insert(from, until);
        self.told = None;
        self.is_closing |= is_order;
    }

    pub(crate) fn on_forced(&mut self, from: NodeId, group: &Group, context: &Context<'_>) {
        self.on_asked(from, true, group, context);
        let later = context.now() + context.tuning().request_timeout / 8;
        self.forced_by = self.forced_by.or(self.is_asked().then_some(later));
    }

    pub(crate) fn is_forced(&self) -> bool {
        self.forced_by.is_some()
    }

    /// Whether a copy that has yet to run its log up to the end should still wait for that.
    fn awaits_replay(&mut self, context: &mut Context<'_>) -> bool {
        let since = *self.replaying_since.get_or_insert(context.now());
        !context.has_come(self.forced_by.unwrap_or(since + FINAL_REPLAY_TIMEOUT))
    }

    /// Logs the end, whatever the world owes, if it has been asked for.
    pub(crate) fn end(&mut self, group: &mut Group) {
        if self.is_asked() && !self.has_proposed(group) && group.propose(Check::End.into_entry()) {
            self.proposed_in = Some(group.epoch());
        }
    }

    pub(crate) fn has_proposed(&self, group: &Group) -> bool {
        self.proposed_in == Some(group.epoch())
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.is_closing
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.is_asked() && self.told == Some(Ending::Ready)
    }

    /// The end is logged only right after the last entry that has been run, so no write can come between.
    pub(crate) fn on_asked_if_idle(
        &mut self,
        from: NodeId,
        position: Position,
        progress: &Progress,
        group: &mut Group,
        context: &mut Context<'_>,
    ) {
        let is_running = progress.is_published && !progress.is_paused;
        let has_run_all = progress.index == group.last_index();
        let is_in_use = progress.position > position || is_running;
        if is_in_use && group.is_primary() {
            return tell(from, Ending::InUse(position), progress.position, context);
        }
        self.on_asked(from, false, group, context);
        if has_run_all && progress.position == position {
            self.end(group);
        }
    }

    pub(crate) fn is_asked(&self) -> bool {
        !self.askers.is_empty()
    }

    fn is_in_charge(&mut self, group: &Group, context: &mut Context<'_>) -> bool {
        let later = context.now() + context.tuning().node_lost;
        group.is_primary()
            || context.votes() && context.has_come(*self.step_in_at.get_or_insert(later))
    }

    /// `last` is the last entry that the archive must have, if the world has ended.
    pub(crate) fn advance(
        &mut self,
        group: &mut Group,
        debt: Debt,
        last: Option<LogIndex>,
        reach: Position,
        archiver: &Archiver,
        context: &mut Context<'_>,
    ) {
        (self.askers).retain(|_, until| group.is_primary() && !context.has_come(*until));
        self.forced_by = self.forced_by.filter(|_| self.is_asked());
        let is_overdue = self.forced_by.is_some_and(|it| context.has_come(it));
        self.is_closing &= last.is_none();
        if self.is_closing && (debt != Debt::NoneYet || is_overdue || !self.is_asked()) {
            self.is_closing = false;
            if debt == Debt::None || self.is_forced() {
                self.end(group);
            }
            context.again();
        }
        if debt == Debt::FinalReceipts && self.awaits_replay(context) {
            return reached("node: a deletion waits for its world's last state");
        }
        if !self.is_asked() {
            self.owed = None;
            let is_complete =
                last.is_some_and(|it| is_archived(it, true, archiver, context).is_ok());
            if is_complete && self.is_in_charge(group, context) {
                reached("node: a world finishes its own deletion");
                context.tell_directory(Subject::End, self.remains.deletion(context.world, reach));
            }
            return;
        }

        let owed = *self.owed.get_or_insert(archiver.cleared());
        let archived = is_archived(last.unwrap_or(owed), last.is_some(), archiver, context);
        let obstacle = match context.can_log_end() {
            true => debt.obstacle(),
            false => Some("too few of its voters can write"),
        };
        let ending = match (last, obstacle, archived) {
            (Some(_), _, archived) => self.remains.ending(archived.err()),
            (None, Some(obstacle), _) => Ending::Unready(obstacle.to_owned()),
            (None, None, Ok(())) => Ending::Ready,
            (None, None, Err(reason)) => Ending::Unready(reason),
        };
        if self.told.as_ref() != Some(&ending) {
            for &node in self.askers.keys() {
                tell(node, ending.clone(), reach, context);
            }
            self.told = Some(ending);
        }
    }
}
