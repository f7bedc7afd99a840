//! Whether a node holds its copy of a world, and the steps of giving one up.
//!
//! A copy that is no longer wanted sends its clients elsewhere at once, but follows the log until
//! the HTTP requests that it has taken must have been answered. Then it drops its state, its log
//! and, last, its files. A log that says it is not held says that only those may be left.
//!
//! A copy is erased only if its world has been deleted, or has gone on from it. Any other is first set aside.

use std::io;

use reprise_actor::{Pending, Report};
use reprise_limits::MAX_RETRY_WAIT;
use reprise_replication::Group;
use reprise_snapshot::{self as snapshot, aside};
use reprise_types::Moment;
use reprise_types::probe::reached;
use reprise_wal::RecordBody;

use crate::copy::loss::{Strays, has_unlisted_seat, image, is_succeeded};
use crate::host::context::Context;

pub(crate) struct Lifecycle {
    is_wanted: bool,
    step: Step,
    /// Whether the copy that is being given up keeps its snapshots and the start of its log.
    keeps_start: bool,
    /// Whether there may be snapshots whose log was lost, and so could not say whether they are needed.
    has_strays: bool,
}

enum Step {
    Held,
    Leaving(Moment),
    /// Until this moment, and until no job can be writing the world's files.
    GivenUp(Moment),
    SettingAside(Pending<io::Result<()>>),
    Dropping,
    /// Until this write has emptied the log.
    Erasing(u64),
    /// Until this moment, and until no job can be writing the world's files.
    Settling(Moment),
    /// The job gives the prefixes of what it has set aside.
    Sweeping(Pending<Result<Vec<String>, String>>),
    Vacant,
}

/// What the rest of the copy must now do.
pub(crate) enum Transition {
    /// Begin an empty log.
    Create,
    /// Let go of what is in memory.
    Drop,
    /// Begin again with the part of the log that can be run.
    CutBack,
}

impl Lifecycle {
    /// For a world that this node has no trace of, or only files that may be of use.
    pub(crate) fn vacant() -> Self {
        Self {
            is_wanted: false,
            step: Step::Vacant,
            has_strays: false,
            keeps_start: false,
        }
    }

    /// A copy that is not held may have left files behind when the process ended.
    pub(crate) fn new(is_held: bool, now: Moment) -> Self {
        Self {
            is_wanted: is_held,
            has_strays: false,
            keeps_start: false,
            step: if is_held {
                Step::Held
            } else {
                Step::Settling(now)
            },
        }
    }

    /// Returns whether that is news.
    pub(crate) fn want(&mut self, is_wanted: bool) -> bool {
        std::mem::replace(&mut self.is_wanted, is_wanted) != is_wanted
    }

    /// Starts the wait again, if the copy is on its way out.
    pub(crate) fn linger(&mut self, context: &Context<'_>) {
        if let Step::Leaving(until) = &mut self.step {
            *until = context.now() + context.tuning().request_timeout;
        }
    }

    /// Drops the copy without waiting for its clients. If it is still wanted, it is then made again.
    pub(crate) fn drop_now(&mut self) {
        if self.is_following() {
            self.step = Step::Dropping;
        }
    }

    /// The same, but keeps what it holds.
    pub(crate) fn give_up(&mut self, now: Moment) {
        if self.is_following() {
            (self.step, self.keeps_start) = (Step::GivenUp(now), false);
        }
    }

    /// Sets aside only the log, whose end cannot be run.
    pub(crate) fn cut_back(&mut self, now: Moment) {
        if matches!(self.step, Step::Held) {
            (self.step, self.keeps_start) = (Step::GivenUp(now), true);
        }
    }

    /// Removes whatever files a copy that is not held may have left, or sets them aside.
    pub(crate) fn sweep(&mut self, now: Moment) {
        self.has_strays = !self.is_following() && !self.is_wanted;
        if self.is_vacant() && !self.is_wanted {
            self.step = Step::Settling(now);
        }
    }

    /// Whether the copy has a part in its world.
    pub(crate) fn is_following(&self) -> bool {
        matches!(self.step, Step::Held | Step::Leaving(_))
    }

    /// Whether its next step is to set its log aside or drop it.
    pub(crate) fn is_letting_go(&self) -> bool {
        matches!(self.step, Step::GivenUp(_) | Step::Dropping)
    }

    pub(crate) fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    pub(crate) fn is_to_be_made(&self) -> bool {
        self.is_vacant() && self.is_wanted
    }

    pub(crate) fn is_vacant(&self) -> bool {
        matches!(self.step, Step::Vacant)
    }

    /// Why clients should go elsewhere, if this is the reason.
    pub(crate) fn explain(&self) -> Option<&'static str> {
        match self.step {
            Step::Held => None,
            Step::Vacant => Some("this node has no copy"),
            _ => Some("this node's copy has been removed"),
        }
    }

    pub(crate) fn advance(
        &mut self,
        group: &Group,
        nonce: Option<u64>,
        context: &mut Context<'_>,
    ) -> Option<Transition> {
        let next = self.next(group, nonce, context)?;
        context.again();
        match (std::mem::replace(&mut self.step, next), &self.step) {
            (Step::Vacant, Step::Held) => {
                self.has_strays = false;
                Some(Transition::Create)
            }
            (Step::SettingAside(_), Step::Held) => {
                self.keeps_start = false;
                Some(Transition::CutBack)
            }
            (Step::Dropping, _) => Some(Transition::Drop),
            _ => None,
        }
    }

    fn next(
        &mut self,
        group: &Group,
        nonce: Option<u64>,
        context: &mut Context<'_>,
    ) -> Option<Step> {
        let (world, now) = (context.world, context.now());
        match self.step {
            Step::Held if self.is_wanted => None,
            Step::Held => Some(Step::Leaving(now + context.tuning().request_timeout)),
            Step::Leaving(_) | Step::Vacant if self.is_wanted => Some(Step::Held),
            Step::Leaving(until)
                if !context.has_come(until) || has_unlisted_seat(group, context) =>
            {
                None
            }
            Step::Leaving(_) if is_succeeded(group, context) => Some(Step::Dropping),
            Step::Leaving(_) => Some(Step::GivenUp(now)),
            Step::GivenUp(until) if !context.has_come(until) || context.has_jobs() => None,
            Step::GivenUp(_) => {
                let (aside, log) = (context.aside(group.log().last()), image(group, nonce));
                let keeps_start = self.keeps_start;
                let keep = move || match keeps_start {
                    true => aside.take_log(log),
                    false => aside.take_copy(log),
                };
                Some(Step::SettingAside(context.spawn("set a copy aside", keep)))
            }
            Step::SettingAside(ref kept) => Some(match kept.take()? {
                Ok(()) => {
                    reached("node: a copy is set aside");
                    let prefix = aside::prefix(world, group.log().last());
                    context.report(Report::SetAside { world, prefix });
                    if self.keeps_start {
                        Step::Held
                    } else {
                        Step::Dropping
                    }
                }
                Err(error) => {
                    let problem = format!("this copy cannot be set aside: {error}");
                    context.report(Report::SnapshotFailed { world, problem });
                    Step::GivenUp(now + MAX_RETRY_WAIT)
                }
            }),
            Step::Dropping => Some(Step::Erasing(context.write(RecordBody::Drop))),
            Step::Erasing(write) => context.is_flushed(write).then_some(Step::Settling(now)),
            Step::Settling(until) if !context.has_come(until) || context.has_jobs() => None,
            Step::Settling(_) => Some(self.remove_files(context)),
            Step::Sweeping(ref swept) => Some(match swept.take()? {
                Ok(kept) => {
                    reached("node: a copy is dropped");
                    for prefix in kept {
                        context.report(Report::SetAside { world, prefix });
                    }
                    context.report(Report::Dropped { world });
                    Step::Vacant
                }
                Err(problem) => {
                    context.report(Report::SnapshotFailed { world, problem });
                    Step::Settling(now + MAX_RETRY_WAIT)
                }
            }),
            Step::Vacant => None,
        }
    }

    fn remove_files(&self, context: &mut Context<'_>) -> Step {
        let (folder, world) = (context.folder(), context.world);
        let strays = Strays::of(context).filter(|_| self.has_strays);
        let sweep = move || {
            let kept = strays.map_or(Ok(Vec::new()), Strays::set_aside)?;
            snapshot::remove_unused(&*folder, world, &[]).map_err(|it| it.to_string())?;
            Ok(kept)
        };
        Step::Sweeping(context.spawn("remove a copy's files", sweep))
    }
}
