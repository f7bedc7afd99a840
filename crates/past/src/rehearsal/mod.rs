//! Running recorded inputs against a candidate module, beside the module that they really met.
//!
//! Both worlds get the same inputs, times and seeds, and each keeps its own state, so a difference
//! has its consequences. The players do not: they go on asking for what they asked for then.

mod pairing;
mod report;

use std::sync::Arc;

use anyhow::{Result, anyhow, bail};
use reprise_sandbox::{LoadError, Runtime};
use reprise_types::Bytes;
use reprise_types::input::{Action, Input};
use reprise_types::upgrade::is_within;
use reprise_world::World;

use self::pairing::Pairing;
pub use self::report::{Difference, ReducerReport, Rehearsal, TableReport, Verdict, Work};
use crate::replay_cursor::Step;
use crate::{HistoryEvent, Past, Point, Span, history_event};

/// The world that runs the candidate.
struct Understudy {
    world: World,
    pairing: Pairing,
}

impl Past {
    /// Says what would have been different over a span, had `module` been live.
    ///
    /// If it `isolates` them, the candidate goes back to the recorded state after each difference, so
    /// that none is merely the consequence of another.
    pub fn rehearse(&self, span: Span, module: &Bytes, isolates: bool) -> Result<Rehearsal> {
        self.rehearse_on(&self.runtime, span, module, isolates)
    }

    /// The same, with a runtime for the candidate alone, such as a profiler's.
    pub fn rehearse_on(
        &self,
        runtime: &Arc<Runtime>,
        span: Span,
        module: &Bytes,
        isolates: bool,
    ) -> Result<Rehearsal> {
        let mut cursor = self.play_span(&self.origins(span)?[0], span)?;

        let mut report = Rehearsal::default();
        let mut understudy = Self::cast(runtime, &mut cursor.world, module)?;
        report
            .starts
            .extend(understudy.is_ok().then_some(cursor.world.position()));
        let mut is_paused = cursor.world.is_paused();
        while let Some(step) = cursor.step(span.to)? {
            // Taking the candidate ends a pause, so it sits that out, and begins again from what was imported.
            let was_paused = std::mem::replace(&mut is_paused, cursor.world.is_paused());
            let has_missed = was_paused && !(is_paused && step.history_events.is_empty());
            let has_strayed = match &mut understudy {
                Ok(it) if !step.published && !was_paused => {
                    it.follow(&step, span.to, &mut report)?
                }
                _ => false,
            };
            if step.published || has_missed || has_strayed && isolates {
                let unpaired = understudy.iter().flat_map(|it| &it.pairing.unpaired);
                report.uncompared.extend(unpaired.cloned());
                understudy = Self::cast(runtime, &mut cursor.world, module)?;
                let is_start = step.published && understudy.is_ok();
                report
                    .starts
                    .extend(is_start.then_some(cursor.world.position()));
            }
        }

        let understudy = understudy.map_err(|problem| anyhow!(problem))?;
        let tables = (cursor.world.tables(), understudy.world.tables());
        (report.uncompared).extend(understudy.pairing.unpaired.iter().cloned());
        report.tables = understudy.pairing.compare_tables(tables);
        report.through = cursor.world.position();
        drop(understudy);
        self.conclude(cursor, span.to)?;
        Ok(report)
    }

    /// Copies the recorded world, and gives the copy the candidate. If that could not have been
    /// published here, the inner error says why: it may yet fit the world's next module.
    fn cast(
        runtime: &Arc<Runtime>,
        recorded: &mut World,
        module: &Bytes,
    ) -> Result<Result<Understudy, String>> {
        if !recorded.is_published() {
            return Ok(Err("the world had no module to compare with".to_owned()));
        }
        let mut world = World::restore(runtime.clone(), recorded.freeze())?;
        let plan = match world.substitute(module) {
            Ok(plan) => plan.expect("the world had a module"),
            Err(LoadError::Invalid(problem)) => {
                return Ok(Err(format!("the module could not be published: {problem}")));
            }
            Err(LoadError::Host(fault)) => bail!(fault),
        };
        let pairing = Pairing::new(&plan);
        Ok(Ok(Understudy { world, pairing }))
    }
}

impl Understudy {
    /// The recorded world has just taken the step. Returns whether it went differently here.
    fn follow(&mut self, step: &Step, to: Point, report: &mut Rehearsal) -> Result<bool> {
        // It would begin an upgrade away from the candidate.
        if let [Input::Keyed(keyed) | Input::Dated(keyed, _) | Input::KeyedNamed(keyed, ..)] =
            &step.batch.inputs[..]
            && matches!(keyed.action, Action::Publish { .. })
        {
            return Ok(false);
        }
        self.world.realign(step.start);
        if let Point::Position(last) = to {
            self.world.halt_at(last);
        }
        let (mut rehearsed, _) = history_event::perform(&mut self.world, &step.batch)?;

        let mut has_strayed = false;
        for history_event in &step.history_events {
            // A tick may fire other timers under the candidate, so the likest is taken.
            let is_like = |it: &HistoryEvent| {
                (it.name(), it.caller) == (history_event.name(), history_event.caller)
            };
            let is_same =
                |it: &HistoryEvent| is_like(it) && it.arguments == history_event.arguments;
            let place =
                (rehearsed.iter().position(is_same)).or_else(|| rehearsed.iter().position(is_like));
            let twin = place.map(|place| rehearsed.remove(place));
            let verdict = twin
                .as_ref()
                .map_or(Verdict::NotRun, |twin| self.judge(history_event, twin));
            has_strayed |= verdict != Verdict::Same;
            report.note(verdict, Some(history_event), twin.as_ref());
        }
        (rehearsed.iter()).for_each(|extra| report.note(Verdict::Extra, None, Some(extra)));
        Ok(has_strayed || !rehearsed.is_empty())
    }

    fn judge(&self, recorded: &HistoryEvent, rehearsed: &HistoryEvent) -> Verdict {
        match (&recorded.finished.result, &rehearsed.finished.result) {
            (Ok(_), Err(_)) => Verdict::NowFails,
            (Err(_), Ok(_)) => Verdict::NowSucceeds,
            (then, now) if then != now => Verdict::OtherAnswer,
            (Ok(_), _) if !is_within(recorded.returns(), rehearsed.returns()) => {
                Verdict::OtherAnswer
            }
            _ if !self.pairing.have_same_effect(recorded, rehearsed) => Verdict::OtherWrites,
            _ if recorded.requests != rehearsed.requests => Verdict::OtherRequests,
            _ => Verdict::Same,
        }
    }
}
