//! Getting committed entries into the archive, in rounds: wait, look at what it has, send the rest.
//!
//! A primary waits one interval, and need not look each time while all goes well. A replica waits several,
//! and then asks only about the entries that it had when it began to wait. Those are normally there.
//! Every few rounds each makes sure that the world could be restored, and sends again whatever has gone.
//! That takes long listings, so a primary goes on sending meanwhile, and stops to look only if something is amiss.

use reprise_archive::{Coverage, Survey, Timeline};
use reprise_types::membership::EntryId;
use reprise_types::probe::{planted, reached};
use reprise_types::{Epoch, Features, LogIndex, Moment, Position};
use reprise_wal::Archived;

use super::gather::Gatherer;
use super::look::{Answer, Finding, Question, has_overtaken};
use super::task::{ArchiveTask, Outcome};
use super::{Brief, Holdings};
use crate::host::context::Context;
use crate::limits::{ARCHIVE_ROUNDS_PER_SURVEY, REPLICA_ARCHIVE_INTERVALS};

const LOSS: &str = "some of the world's past has gone from it";

/// An entry, and the position that it leads to.
pub(super) type Mark = (LogIndex, Position);

#[derive(Default)]
pub(super) struct LogSender {
    /// The entries up to here are archived, or are past this copy's helping.
    settled: LogIndex,
    /// Those up to here are past its helping.
    floor: LogIndex,
    /// Where the log was last seen to begin.
    base: LogIndex,
    /// The archive was seen to lack the entries from there through this one.
    lacking: Option<LogIndex>,
    /// The latest that may be archived.
    cleared: Mark,
    /// Where the last round got to.
    position: Option<Position>,
    round: Round,
    idle_since: Moment,
    /// Whether the next round is not to be hurried, since it would only find what the last did.
    is_resting: bool,
    gatherer: Gatherer,
    /// The last entry that has gone to the spool, until a look has followed its sending.
    spooled: Option<LogIndex>,
    task: ArchiveTask<Done>,
    /// A thorough look that the sending does not wait for.
    routine_survey: ArchiveTask<Answer>,
    standing: Standing,
    /// Why the archive was last found unable to restore what it has been sent.
    flaw: Option<String>,
    /// Where the last gap that it found begins.
    gap: Option<LogIndex>,
    /// Whether the last thorough look missed something that had been there.
    has_lost: bool,
    /// The rounds that may pass before the next thorough look.
    rounds_to_survey: u32,
    /// How often it has been given reason to look thoroughly even if there is nothing to send, and how often it had
    /// been when the last such look began.
    doubts: u64,
    resolved_doubts: u64,
    /// How many thorough looks there have been.
    pub surveys: u64,
    /// The epoch in which it last looked thoroughly because the world was idle.
    idle_epoch: Epoch,
    /// How far an earlier branch had this copy's history, until this one has been found to have it.
    elsewhere: LogIndex,
    /// For the archiver to take.
    pub news: Option<News>,
}

/// What the looks so far have shown.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Standing {
    /// It is not known to have this copy's history, so it is sent nothing.
    #[default]
    Unchecked,
    /// The same, since it had more than this primary's log, which ended here.
    Ahead(EntryId),
    /// It could restore the world only this far.
    Short(LogIndex),
    /// It could restore all that is settled.
    Whole,
}

pub(super) enum News {
    /// The world's archive is now this one.
    Moved(Timeline),
    /// This one has another history, so the world needs a new one.
    Refuted(String),
    /// Only a snapshot may be able to mend it. A primary has just found it to end before its own log begins.
    Short { is_new_gap: bool, has_lost: bool },
}

#[derive(Clone, Copy, Default)]
enum Round {
    #[default]
    Idle,
    Waiting(Moment, Mark),
    Sending(Mark),
}

enum Done {
    Looked(Answer),
    Sent(LogIndex),
}

impl LogSender {
    /// For a life that is begun because the last had this flaw, which stands until this one is whole.
    pub(super) fn after(flaw: String) -> Self {
        Self {
            flaw: Some(flaw),
            ..Self::default()
        }
    }

    /// For a branch that another copy has begun, or this one in a history that it has since forgotten.
    pub(super) fn following(elsewhere: LogIndex) -> Self {
        Self {
            elsewhere,
            ..Self::default()
        }
    }

    /// Whether the archive has been found to have this copy's history.
    pub(super) fn is_checked(&self) -> bool {
        matches!(self.standing, Standing::Short(_) | Standing::Whole)
    }

    /// Whether it has come to look at the archive, whatever came of that.
    pub(super) fn has_looked(&self) -> bool {
        self.surveys > 0 || self.problem().is_some()
    }

    /// The last entry that the world is known to be restorable to.
    pub(super) fn restorable(&self) -> LogIndex {
        match self.standing {
            Standing::Unchecked | Standing::Ahead(_) => LogIndex(0),
            Standing::Short(reach) => reach,
            Standing::Whole => self.settled,
        }
    }

    /// The last entry that it ought to have.
    pub(super) fn owed(&self) -> LogIndex {
        self.cleared.0
    }

    pub(super) fn settled(&self) -> LogIndex {
        self.settled
    }

    pub(super) fn is_between_rounds(&self) -> bool {
        matches!(self.round, Round::Idle)
    }

    /// The next round is to be thorough, and will come even if there is nothing to send.
    pub(super) fn want_survey(&mut self) {
        self.rounds_to_survey = 0;
    }

    /// Whether the world can be restored to `last`, and no survey is outstanding.
    pub(super) fn has_just_found(&self, last: LogIndex) -> bool {
        self.rounds_to_survey > 0 && self.restorable() >= last
    }

    pub(super) fn position(&self) -> Option<Position> {
        self.position
    }

    pub(super) fn problem(&self) -> Option<&str> {
        self.task.problem.as_deref().or(self.flaw.as_deref())
    }

    /// The problem that matters most, since it may never be mended.
    pub(super) fn loss(&self) -> Option<&str> {
        self.has_lost.then_some(LOSS)
    }

    /// It comes to owe more only if it `is_liable`, as a voter is.
    pub(super) fn note(&mut self, copy: &Holdings<'_>, is_liable: bool) {
        if copy.log.base().index < self.base {
            reached("node: entries that were lost can be archived after all");
            *self = Self::default();
        }
        self.base = copy.log.base().index;
        self.cleared = copy
            .cleared()
            .filter(|_| is_liable)
            .map_or(self.cleared, |it| it.max(self.cleared));
        self.cleared.0 = self
            .cleared
            .0
            .max(copy.last.or(copy.held).unwrap_or_default());
        self.forsake(self.base);
    }

    /// The entries up to here are gone, or are about to be.
    pub(super) fn forsake(&mut self, through: LogIndex) {
        self.floor = self.floor.max(through);
        if through > self.settled {
            if self.standing == Standing::Whole {
                self.standing = Standing::Short(self.settled);
            }
            (self.settled, self.lacking) = (through, None);
        }
    }

    /// The same for entries that the spool has.
    pub(super) fn leave_to_spool(&mut self, through: LogIndex) {
        self.forsake(through);
        self.spooled = Some(through);
        self.doubt();
    }

    /// An earlier process owed the log up to `last`, and may have spooled what is no longer in it.
    pub(super) fn inherit(&mut self, last: LogIndex, copy: &Holdings<'_>) {
        self.cleared.0 = self.cleared.0.max(last.min(copy.commit));
        self.leave_to_spool(copy.log.base().index);
    }

    pub(super) fn doubt(&mut self) {
        self.doubts += 1;
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.resolved_doubts < self.doubts
    }

    pub(super) fn has_spooled(&self) -> bool {
        self.spooled.is_some()
    }

    pub(super) fn advance(
        &mut self,
        brief: &Brief<'_>,
        known: &mut Archived,
        is_urgent: bool,
        context: &mut Context<'_>,
    ) {
        self.collect(brief, known, context);
        self.collect_routine_survey(brief.copy, known, context);
        if self.standing == Standing::Whole {
            known.reach = known.reach.max(self.settled);
        }
        if let Standing::Ahead(last) = self.standing
            && has_overtaken(last, brief.copy)
        {
            let reason = "it has entries that this world never committed".to_owned();
            self.news = Some(News::Refuted(reason));
        }
        if matches!(self.news, Some(News::Moved(_) | News::Refuted(_))) {
            return;
        }

        if let Round::Idle = self.round
            && (self.position < Some(self.cleared.1)
                || self.restorable() < self.cleared.0
                || self.flaw.is_some()
                || self.is_in_doubt()
                || brief.copy.is_urgent && self.rounds_to_survey == 0
                || self.is_last_survey_due(brief, context))
        {
            self.round = Round::Waiting(context.now(), self.cleared);
        }
        if let Round::Waiting(since, first_seen) = self.round {
            let (intervals, goal) = match brief.copy.is_primary {
                true => (1, self.cleared),
                false => (REPLICA_ARCHIVE_INTERVALS, first_seen),
            };
            let is_urgent = is_urgent && !self.is_resting && self.task.problem.is_none();
            if is_urgent || context.has_come(since + brief.settings.interval * intervals) {
                self.count_round(brief, *known, context);
                if !brief.copy.is_primary || self.must_survey() {
                    self.lacking = None;
                }
                (self.round, self.is_resting) = (Round::Sending(goal), false);
            }
        }
        if let Round::Sending(goal) = self.round
            && !self.task.is_out()
        {
            self.pursue(goal, brief, *known, context);
        }
    }

    fn count_round(&mut self, brief: &Brief<'_>, known: Archived, context: &mut Context<'_>) {
        let is_routine = brief.copy.is_primary && self.standing == Standing::Whole;
        if !is_routine || self.rounds_to_survey != 1 {
            self.rounds_to_survey = self.rounds_to_survey.saturating_sub(1);
        } else if !self.routine_survey.is_out() {
            let look = self.look(true, brief, known);
            self.routine_survey
                .send("survey the archive", context, look);
        }
    }

    /// Its answer may be old by now, so bad news only has the next round look again before it sends.
    fn collect_routine_survey(
        &mut self,
        copy: &Holdings<'_>,
        known: &mut Archived,
        context: &mut Context<'_>,
    ) {
        let Some(outcome) = self.routine_survey.take(context) else {
            return;
        };
        self.surveys += 1;
        let sound = match outcome {
            Ok(Answer::Found(finding)) => finding.survey.filter(|_| finding.is_sound(copy)),
            Ok(Answer::Moved(_)) | Err(_) => None,
        };
        match sound {
            Some(survey) if self.rounds_to_survey == 1 && self.standing == Standing::Whole => {
                reached("node: the archive is surveyed while the log is sent");
                // It has not seen what was sent meanwhile, so a world that falls idle still looks once more.
                (known.origin, self.rounds_to_survey) =
                    (survey.origin, ARCHIVE_ROUNDS_PER_SURVEY - 1);
            }
            Some(_) => {}
            None => self.want_survey(),
        }
    }

    /// A primary whose world has fallen idle makes sure once more, since no later round will.
    /// A replica does so once for each primary, which may have begun a new life.
    fn is_last_survey_due(&mut self, brief: &Brief<'_>, context: &mut Context<'_>) -> bool {
        let wait = brief.settings.interval * ARCHIVE_ROUNDS_PER_SURVEY;
        let is_unsure = match brief.copy.is_primary {
            true => self.rounds_to_survey < ARCHIVE_ROUNDS_PER_SURVEY,
            false => self.idle_epoch != brief.copy.epoch,
        };
        let is_due = is_unsure && self.is_checked() && context.has_come(self.idle_since + wait);
        if is_due {
            (self.rounds_to_survey, self.idle_epoch) = (0, brief.copy.epoch);
        }
        is_due
    }

    fn must_survey(&self) -> bool {
        self.rounds_to_survey == 0 || self.is_in_doubt() || self.standing != Standing::Whole
    }

    fn collect(&mut self, brief: &Brief<'_>, known: &mut Archived, context: &mut Context<'_>) {
        match self.task.take(context) {
            None => {}
            Some(Ok(Done::Looked(Answer::Moved(life)))) => self.news = Some(News::Moved(life)),
            Some(Ok(Done::Looked(Answer::Found(finding)))) => {
                let Question {
                    is_thorough, floor, ..
                } = finding.question;
                self.spooled.take_if(|it| is_thorough && *it <= floor);
                // What has been spooled meanwhile would pass for a gap.
                if !self.has_spooled() {
                    self.on_found(&finding, brief, known, context);
                }
            }
            Some(Ok(Done::Sent(last))) => {
                (self.settled, known.compared) = (self.settled.max(last), known.compared.max(last))
            }
            Some(Err(error)) => {
                self.task.fail(&error);
                self.begin_again(context);
            }
        }
    }

    fn begin_again(&mut self, context: &Context<'_>) {
        (self.round, self.lacking) = (Round::Waiting(context.now(), self.cleared), None);
    }

    /// Only a primary begins a new life. A replica that objects waits for it to.
    fn on_found(
        &mut self,
        finding: &Finding,
        brief: &Brief<'_>,
        known: &mut Archived,
        context: &Context<'_>,
    ) {
        let (copy, Coverage { through, beyond }) = (brief.copy, finding.tail.coverage);
        let (last, commit) = (copy.log.last(), finding.question.commit);
        let is_ahead = finding.survey.is_some_and(|it| it.end > last.index);
        if let Some(objection) = finding.objection(copy) {
            self.news = copy.is_primary.then(|| News::Refuted(objection.clone()));
            (self.standing, self.flaw) = (Standing::Unchecked, Some(objection));
            known.compared = LogIndex(0);
            return self.rest(context);
        } else if is_ahead && copy.is_primary && last.epoch == copy.epoch {
            reached("node: the archive is ahead of a primary");
            if !matches!(self.standing, Standing::Ahead(it) if it.epoch == last.epoch) {
                self.standing = Standing::Ahead(last);
            }
            return self.rest(context);
        }

        self.elsewhere = LogIndex(0);
        known.compared = known.compared.max(finding.compared(copy));
        // What lies beyond the commit has not been compared, and needs another look.
        let lacking = beyond.map_or(LogIndex(u64::MAX), |segment| segment.after);
        self.lacking = Some(if through > commit { commit } else { lacking });
        self.settled = self.floor.max(through.min(commit));
        let Some(survey) = finding.survey else {
            return;
        };

        (known.origin, known.reach) = (survey.origin, survey.reach);
        (self.has_lost, self.resolved_doubts) = (finding.has_lost, finding.question.doubts);
        self.surveys += 1;
        self.rounds_to_survey = match survey.end > commit && !copy.is_primary {
            true => 0,
            false => ARCHIVE_ROUNDS_PER_SURVEY,
        };
        let has_shrunk =
            self.standing == Standing::Whole && survey.reach < finding.question.settled;
        self.flaw = (has_shrunk || survey.reach < survey.end).then(|| {
            let reach = survey.reach;
            format!("it lacks a snapshot or some of the log, and can restore only to entry {reach}")
        });
        if finding.has_lost {
            self.flaw = Some(LOSS.to_owned());
        }
        if survey.reach < self.settled || self.flaw.is_some() {
            let is_gap = copy.is_primary && LogIndex(0) < survey.reach && survey.reach < self.base;
            let is_new_gap = is_gap && self.gap.replace(survey.reach) != Some(survey.reach);
            self.standing = Standing::Short(survey.reach);
            self.news = Some(News::Short {
                is_new_gap,
                has_lost: finding.has_lost,
            });
        } else {
            self.standing = Standing::Whole;
        }
    }

    /// Waits a whole round before it looks again, however urgent that is.
    fn rest(&mut self, context: &Context<'_>) {
        (self.is_resting, self.task.problem) = (true, None);
        self.begin_again(context);
    }

    fn pursue(
        &mut self,
        (goal, position): Mark,
        brief: &Brief<'_>,
        known: Archived,
        context: &mut Context<'_>,
    ) {
        let after = self.settled;
        match self.lacking {
            Some(_) if after >= goal => {
                (self.round, self.task.problem) = (Round::Idle, None);
                self.is_resting = self.standing != Standing::Whole;
                (self.position, self.idle_since) = (Some(position), context.now());
                context.again();
            }
            Some(lacking) if lacking > after => self.send(goal.min(lacking), brief, context),
            // What the node has yet to send would pass for a gap. The copy is woken once that has gone.
            _ if context.host.may_have_spooled(context.world) => {}
            _ => {
                let look = self.look(self.must_survey(), brief, known);
                self.task
                    .send("look at the archive", context, || look().map(Done::Looked));
            }
        }
    }

    fn look(
        &self,
        is_thorough: bool,
        brief: &Brief<'_>,
        known: Archived,
    ) -> impl FnOnce() -> Outcome<Answer> + use<> {
        let (archive, policy) = (brief.archive.clone(), brief.settings.policy);
        let question = Question {
            floor: self.floor,
            settled: self.settled,
            commit: brief.copy.commit,
            base: brief.copy.log.base(),
            elsewhere: self.elsewhere,
            is_thorough,
            doubts: self.doubts,
            earlier: Survey {
                origin: known.origin,
                reach: known.reach,
                end: known.reach,
            },
        };
        move || question.ask(&archive, policy)
    }

    fn send(&mut self, last: LogIndex, brief: &Brief<'_>, context: &mut Context<'_>) {
        let Some(stretch) = self.gatherer.gather(
            (self.settled, last),
            brief.copy.log,
            brief.settings,
            context,
        ) else {
            return;
        };
        if !brief.copy.is_primary {
            reached("node: a replica archives what the primary has not");
        }
        let archive = brief.archive.clone();
        let notes_end = Features::at(context.host.agreed_directory.revision()).archives_facts
            && brief.copy.last.is_none();
        self.task.send("archive the log", context, move || {
            let note = |()| {
                notes_end
                    .then(|| archive.note_end(stretch.last()))
                    .transpose()
            };
            match archive.append(&stretch).and_then(note) {
                Err(error) if !planted("archive-ignores-failure") => Err(error),
                _ => Ok(Done::Sent(stretch.last())),
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::fixture::as_a_replica;
    use crate::fixture::{run_jobs, with_context};

    #[test]
    fn a_doubt_outlasts_a_survey_that_began_before_it() {
        with_context(|context| {
            let mut sender = LogSender::default();
            context.host.for_test().spools.is_listed = true;
            let mut turn = |sender: &mut LogSender| {
                as_a_replica(|it| sender.advance(it, &mut Archived::default(), true, context));
                run_jobs(context)
            };
            assert_eq!(turn(&mut sender), ["look at the archive"]);

            sender.doubt();
            (0..5).for_each(|_| _ = turn(&mut sender));

            assert_eq!((sender.surveys, sender.is_in_doubt()), (2, false));
        });
    }
}
