//! Looking at the archive, and judging whether the history that it has is this copy's.
//!
//! A file is named only by its entries' indexes, and a log that has gone back uses those again. So nothing
//! counts as archived until the last entries there that this copy has too have been compared with its own.

use reprise_archive::{Archive, Policy, Survey, Tail, Timeline};
use reprise_types::LogIndex;
use reprise_types::membership::EntryId;
use reprise_types::probe::planted;

use super::Holdings;
use super::task::Outcome;

/// What a copy asks.
#[derive(Clone, Copy)]
pub(super) struct Question {
    /// It can help only with the entries after this one.
    pub floor: LogIndex,
    /// It takes the archive to have those up to here.
    pub settled: LogIndex,
    pub commit: LogIndex,
    /// Where its log begins.
    pub base: EntryId,
    /// How far it has found its history in an earlier branch, if it has just followed the world to this one.
    pub elsewhere: LogIndex,
    /// Whether to take nothing for granted, and ask how far the world could be restored.
    pub is_thorough: bool,
    /// How many doubts it has had so far. The answer says nothing of a later one.
    pub doubts: u64,
    /// What it found when it last did, and has sent since.
    pub earlier: Survey,
}

pub(super) enum Answer {
    /// The world has gone on in a later life.
    Moved(Timeline),
    Found(Finding),
}

pub(super) struct Finding {
    pub question: Question,
    pub survey: Option<Survey>,
    /// Whether some of what the earlier survey found has gone.
    pub has_lost: bool,
    /// Whether it ends before the copy's log begins, and yet cannot have led there.
    pub is_out_of_order: bool,
    pub tail: Tail,
}

impl Question {
    /// It blocks on the archive.
    pub(super) fn ask(self, archive: &Archive, policy: Policy) -> Outcome<Answer> {
        let (mut after, mut survey, mut has_lost) = (self.settled, None, false);
        if self.is_thorough {
            let mut sequels = archive.sequels()?.into_iter().map(|it| it.life());
            if let Some(life) = sequels.rfind(|it| it.era == archive.life().era) {
                return Ok(Answer::Moved(life));
            }
            let found = *survey.insert(archive.survey()?);
            after = found.reach.clamp(self.floor, after);
            // From the same snapshot the survey has shown that already, and its pieces need not be listed again.
            let is_shown = found.origin == self.earlier.origin && found.reach >= self.earlier.reach;
            has_lost = self.earlier.reach > LogIndex(0)
                && !is_shown
                && archive.has_lost(self.earlier, policy)?;
        }
        // No entry can then be compared. But an era comes again if every disk is put back to before it, and
        // a later image brings back a history that the world had branched from.
        let is_out_of_order = match survey.filter(|it| (1..=self.base.index.0).contains(&it.end.0))
        {
            Some(survey) if survey.end < self.elsewhere => true,
            Some(survey) => archive.last_epoch(survey)? > Some(self.base.epoch),
            None => false,
        };
        if planted("archive-ignores-failure") {
            after = self.settled;
        }
        Ok(Answer::Found(Finding {
            question: self,
            survey,
            has_lost,
            is_out_of_order,
            tail: archive.tail(self.floor, after, self.commit)?,
        }))
    }
}

impl Finding {
    /// Whether it shows that the archive has this copy's history, and could restore all that was settled.
    pub(super) fn is_sound(&self, copy: &Holdings<'_>) -> bool {
        let is_whole =
            |it: Survey| it.reach >= it.end.max(self.question.settled) && it.end <= copy.commit;
        self.survey.is_some_and(is_whole) && !self.has_lost && self.objection(copy).is_none()
    }

    /// The last entry that [`objection`](Self::objection) compares, or else 0.
    pub(super) fn compared(&self, copy: &Holdings<'_>) -> LogIndex {
        let ends = self.tail.shared.iter().map(|it| it.last().min(copy.commit));
        ends.filter(|it| *it > copy.log.base().index)
            .max()
            .unwrap_or_default()
    }

    /// Why the archive's history cannot be taken for this copy's, if it cannot.
    pub(super) fn objection(&self, copy: &Holdings<'_>) -> Option<String> {
        if self.is_out_of_order {
            return Some("its last entry cannot have led to this world's log".to_owned());
        }
        let differing = self.tail.shared.iter().find_map(|stretch| {
            let after = stretch.after.max(copy.log.base().index);
            let through = stretch.last().min(copy.commit);
            (after < through).then_some(())?;
            let theirs = &stretch.entries[(after.0 - stretch.after.0) as usize..];
            let mut pairs = copy.log.between(after, through, usize::MAX).zip(theirs);
            let place =
                pairs.position(|(own, it)| (own.epoch, &own.data) != (it.epoch, &it.data))?;
            Some(after.0 + 1 + place as u64)
        });
        let differing = differing.map(|it| format!("its entry {it} is not this world's"));
        differing.or_else(|| self.tail.damage.clone())
    }
}

/// Whether a primary, whose log ended at `last` when the archive had more, has since made and committed the
/// next entry. The archive's was then committed in another history, or else this one could not have been.
pub(super) fn has_overtaken(last: EntryId, copy: &Holdings<'_>) -> bool {
    let next = copy.log.at(LogIndex(last.index.0 + 1));
    next.is_some_and(|it| it.epoch == last.epoch && it.index <= copy.commit)
}
