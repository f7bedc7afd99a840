//! Filling a match from its template.
//!
//! A match's primary asks a voter of the template for the steps of a restore, and logs them. Any primary that finds
//! its match without a module starts again, which is safe: the first step forgets an earlier attempt, and a world
//! that has opened refuses every step.
//!
//! The founder that is to stand first asks as soon as the match is listed, while the directory is being agreed and the
//! election held. So the steps are usually in the first append that the world has.

use std::collections::VecDeque;

use reprise_actor::Report;
use reprise_directory::{self as directory, Match, match_quota};
use reprise_replication::{Group, first_candidate};
use reprise_store::Tables;
use reprise_types::input::{Action, Input};
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, Moment, NodeId, WorldId};

use crate::commit::intake::stamp;
use crate::host::context::Context;
use crate::host::requests::HostRequest;
use crate::peers::message::Message;

pub(super) type Steps = Result<Vec<Action>, String>;

#[derive(Default)]
pub(super) struct Filler {
    stage: Stage,
    /// The epoch whose primary that is for.
    epoch: Option<Epoch>,
    /// How often it has asked for the template. Each time it asks another voter.
    attempts: u32,
    /// While it has asked and the first election is undecided: the row that it went by, and when it gives up.
    early: Option<(Match, Moment)>,
}

#[derive(Default)]
enum Stage {
    #[default]
    NotBegun,
    /// It waits for this node until then.
    Asked(NodeId, Moment),
    Logging(VecDeque<Input>),
    /// The last step is in this entry.
    Logged(LogIndex),
    /// The world had no room for the rows. It tries again then.
    Refused(Moment),
}

/// A match that is to be filled from its template and has never moved, and the founder that is to stand first.
pub(crate) fn awaited_match(tables: &Tables, world: WorldId) -> Option<(Match, VoterId)> {
    let row = directory::match_of(tables, world)?;
    let is_new = directory::awaits_template(tables, world)
        && directory::placement(tables, world)?.seating.index == 0;
    let founders = directory::world(tables, world)?.founding().voters;
    Some((row, first_candidate(&founders, world.0)?)).filter(|_| is_new)
}

impl Filler {
    pub(super) fn is_refused(&self) -> bool {
        matches!(self.stage, Stage::Refused(_))
    }

    pub(super) fn has_steps(&self) -> bool {
        matches!(self.stage, Stage::Logging(_))
    }

    fn is_early(&self) -> bool {
        self.early.is_some()
    }

    /// Asks, if this life is to stand first. It goes by a directory that need not be agreed, since asking binds no one.
    pub(super) fn ask_early(&mut self, life: VoterId, context: &mut Context<'_>) {
        if let Some((_, until)) = self.early {
            if context.has_come(until) {
                self.start_again(None);
            }
        } else if self.attempts == 0
            && let Some((row, first)) =
                awaited_match(context.host.directory.tables(), context.world)
            && first == life
        {
            self.ask(row.template, context);
            self.epoch = Some(Epoch(1));
            self.early = Some((row, context.wake_after(context.tuning().request_timeout)));
        }
    }

    /// The agreed directory has this row, if the world is to be filled from a template.
    pub(super) fn on_listed(&mut self, row: Option<&Match>) {
        if self.early.as_ref().is_some_and(|it| Some(&it.0) != row) {
            self.start_again(None);
        }
    }

    /// The first election has been decided, or has failed.
    pub(super) fn on_election(&mut self, group: &Group) {
        if self.early.take().is_some() && !group.is_primary() {
            self.start_again(None);
        }
    }

    /// `reign` is the epoch that this copy leads, if any.
    pub(super) fn follow(&mut self, reign: Option<Epoch>) {
        if !self.is_early() && self.epoch != reign {
            self.start_again(reign);
        }
    }

    fn start_again(&mut self, epoch: Option<Epoch>) {
        (self.stage, self.epoch, self.early) = (Stage::NotBegun, epoch, None);
    }

    /// The match has opened. Returns whether this copy was filling it.
    pub(super) fn finish(&mut self) -> bool {
        !matches!(std::mem::take(&mut self.stage), Stage::NotBegun)
    }

    pub(super) fn ask_once(&mut self, template: WorldId, context: &mut Context<'_>) {
        if matches!(self.stage, Stage::NotBegun) {
            self.ask(template, context);
        }
    }

    /// For the primary of a match that is still empty, once it has run the entries up to `executed`.
    pub(super) fn advance(
        &mut self,
        template: WorldId,
        executed: LogIndex,
        group: &mut Group,
        context: &mut Context<'_>,
    ) {
        match self.stage {
            Stage::Asked(_, until) | Stage::Refused(until) if !context.has_come(until) => {}
            Stage::NotBegun | Stage::Asked(..) | Stage::Refused(_) => self.ask(template, context),
            Stage::Logging(_) => {
                let last = group.last_index();
                self.log(group, context);
                if group.last_index() > last {
                    context.again();
                }
            }
            Stage::Logged(last) if executed < last => {}
            Stage::Logged(_) => {
                let problem = "this world has refused its rows, as when they are over its quota";
                report(problem.to_owned(), context);
                self.stage = Stage::Refused(context.wake_after(context.tuning().request_timeout));
            }
        }
    }

    fn ask(&mut self, template: WorldId, context: &mut Context<'_>) {
        let own = context.config().node;
        context.request(HostRequest::LinkToVoters(template));
        let mut voters = context.host.likely_voters(template);
        voters.retain(|&it| context.host.peers.is_up(it));
        let first = voters
            .iter()
            .position(|&it| it == own)
            .unwrap_or(context.world.0 as usize);
        let place = (first + self.attempts as usize).checked_rem(voters.len());
        let Some(lender) = place.map(|it| voters[it]) else {
            // A link that comes up gives it a turn sooner.
            context.wake_after(context.tuning().input_retry);
            return self.stage = Stage::NotBegun;
        };

        // The wait grows, so that a slow link is given the time that a large template takes.
        self.attempts = self.attempts.saturating_add(1);
        let until = context.wake_after(context.tuning().input_retry * 2 * self.attempts.min(60));
        self.stage = Stage::Asked(lender, until);
        context.send_to_world(lender, template, Message::WantTemplate(context.world));
    }

    pub(super) fn on_template(&mut self, from: NodeId, steps: Steps, context: &mut Context<'_>) {
        match (&self.stage, steps) {
            (&Stage::Asked(lender, _), Ok(steps)) if lender == from => {
                let steps = with_own_quota(steps, context);
                let inputs = steps.into_iter().map(|it| context.own_input(it));
                self.stage = Stage::Logging(inputs.collect());
            }
            (&Stage::Asked(lender, _), Err(problem)) if lender == from => report(problem, context),
            _ => {}
        }
    }

    /// Logs as many of the steps as there is room for.
    pub(super) fn log(&mut self, group: &mut Group, context: &mut Context<'_>) {
        let is_own = group.is_primary() && self.epoch == Some(group.epoch());
        let (Stage::Logging(steps), true) = (&mut self.stage, is_own) else {
            return;
        };
        while let Some(step) = steps.front()
            && group.propose(stamp(vec![step.clone()], Vec::new(), context))
        {
            steps.pop_front();
        }
        if steps.is_empty() {
            reached("node: a match is filled from its template");
            self.stage = Stage::Logged(group.last_index());
        }
    }
}

/// A match sheds no quota that an ordinary world of its name and creator would have.
fn with_own_quota(mut steps: Vec<Action>, context: &Context<'_>) -> Vec<Action> {
    let templates = steps.iter().find_map(|step| match step {
        &Action::SetQuota(bytes) => bytes,
        _ => None,
    });
    let quota = match_quota(context.host.directory.tables(), context.world, templates);
    if quota != templates {
        steps.retain(|it| !matches!(it, Action::SetQuota(_)));
        steps.insert(0, Action::SetQuota(quota));
    }
    steps
}

fn report(problem: String, context: &mut Context<'_>) {
    let world = context.world;
    context.report(Report::TemplateFailed { world, problem });
}
