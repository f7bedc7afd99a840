//! A world's serial history: its chain of deeds, replayed on the model.
//!
//! The replay checks the chain itself, and leaves the answer that each query had at each position.

use reprise_types::{Data, Identity};
use rustc_hash::FxHashMap;
use witness::{ALARM_PERIOD, Deed, Ending, Plan};

use super::model::Model;
use super::{Check, Report};
use crate::record::{Log, Note};
use crate::watch::Watch;

#[derive(Default)]
pub(super) struct History {
    pub deeds: Vec<Deed>,
    /// Each act's place among the deeds, by its tag.
    pub acts: FxHashMap<u64, usize>,
    /// Where each player first arrived.
    pub arrivals: FxHashMap<Identity, u64>,
    /// The positions at which an answer changed, and its fingerprint from then on.
    answers: FxHashMap<(Watch, Identity), Vec<(u64, u64)>>,
}

/// An alarm that has yet to ring for the last time.
struct Alarm {
    due: u64,
    rings_left: u64,
    has_rung: bool,
}

struct Replay<'a> {
    history: History,
    model: Model,
    alarms: FxHashMap<u64, Alarm>,
    report: &'a mut Report,
}

impl History {
    pub(super) fn replay(logs: &[Log], report: &mut Report) -> Self {
        let mut replay = Replay {
            history: Self::default(),
            model: Model::new(),
            alarms: FxHashMap::default(),
            report,
        };
        replay.keep_answers(&Deed::default());
        for line in logs.iter().flat_map(Log::lines) {
            let Note::Deeds { deeds, .. } = line.note else {
                continue;
            };
            // One that cannot be read leaves a gap in the chain.
            (deeds.iter().flat_map(|it| Deed::from_packed(it))).for_each(|it| replay.take(it));
        }
        replay.finish()
    }

    pub(super) fn act(&self, tag: u64) -> Option<&Deed> {
        self.acts.get(&tag).map(|place| &self.deeds[*place])
    }

    /// The deeds up to and including a position.
    pub(super) fn through(&self, position: u64) -> &[Deed] {
        &self.deeds[..self.deeds.partition_point(|it| it.position <= position)]
    }

    pub(super) fn print(&self, watch: Watch, viewer: Identity, position: u64) -> u64 {
        let changes = self
            .answers
            .get(&key(watch, viewer))
            .map_or(&[][..], Vec::as_slice);
        let known = &changes[..changes.partition_point(|(since, _)| *since <= position)];
        known.last().map_or(0, |(_, print)| *print)
    }
}

/// Only letters depend on who is looking.
fn key(watch: Watch, viewer: Identity) -> (Watch, Identity) {
    (
        watch,
        if watch == Watch::Letters {
            viewer
        } else {
            Identity::WORLD
        },
    )
}

impl Replay<'_> {
    fn take(&mut self, deed: Deed) {
        let last = self.history.deeds.last().cloned().unwrap_or_default();
        let pair = || format!("{deed:?} comes after {last:?}");
        let follows = deed.digest == deed.digest_after(last.digest);
        self.report.expect(Check::NothingLost, follows, pair);
        self.report
            .expect(Check::NoTrace, deed.number == last.number + 1, pair);
        self.report
            .expect(Check::Serial, deed.position > last.position, pair);
        self.report
            .expect(Check::TimeAdvances, deed.time >= last.time, pair);

        match deed.kind {
            Deed::ACT => self.act(&deed),
            Deed::RING => self.ring(&deed),
            _ => self.come_or_go(&deed),
        }
        self.model.extend_chain(&deed);
        self.keep_answers(&deed);
        self.history.deeds.push(deed);
    }

    fn act(&mut self, deed: &Deed) {
        let plan = Plan::of(deed.tag);
        let is_first = (self.history.acts.insert(deed.tag, self.history.deeds.len())).is_none();
        let seen = self.model.act(deed.who, deed.tag);
        let report = &mut *self.report;
        report.expect(Check::RunOnce, is_first, || {
            format!("{deed:?} had run before")
        });
        report.expect(Check::NoTrace, plan.ending == Ending::Commit, || {
            format!("{deed:?} remains, though it ended in {:?}", plan.ending)
        });
        report.expect(Check::Serial, seen == deed.seen, || {
            format!("{deed:?} did not read what the deeds before it left")
        });

        if let Some(alarm) = plan.alarm.filter(|alarm| alarm.rings > 0) {
            let alarm = Alarm {
                due: deed.time + alarm.after.as_micros() as u64,
                rings_left: alarm.rings,
                has_rung: false,
            };
            self.alarms.insert(self.model.last_alarm, alarm);
        }
    }

    fn ring(&mut self, deed: &Deed) {
        let (due, period) = (deed.seen, ALARM_PERIOD.as_micros() as u64);
        let alarm = self.alarms.remove(&deed.tag);
        // A repeating alarm that was very late skips periods, but keeps its beat.
        let is_due = alarm.as_ref().is_some_and(|alarm| {
            let has_skipped = alarm.has_rung && due > alarm.due && (due - alarm.due) % period == 0;
            (due == alarm.due || has_skipped) && deed.time >= due
        });
        self.report
            .expect(Check::Timers, is_due, || format!("{deed:?} was not due"));

        if let Some(alarm) = alarm.filter(|alarm| alarm.rings_left > 1) {
            let next = Alarm {
                due: due + period,
                rings_left: alarm.rings_left - 1,
                has_rung: true,
            };
            self.alarms.insert(deed.tag, next);
        }
    }

    fn come_or_go(&mut self, deed: &Deed) {
        let (visitors, arrives) = (&mut self.model.visitors, deed.kind == Deed::ARRIVE);
        self.report.expect(
            Check::Presence,
            visitors.contains(&deed.who) != arrives,
            || format!("in {deed:?}, a player arrives or leaves twice running"),
        );
        visitors.retain(|who| *who != deed.who);
        if arrives {
            visitors.push(deed.who);
            self.history
                .arrivals
                .entry(deed.who)
                .or_insert(deed.position);
        }
    }

    fn keep_answers(&mut self, deed: &Deed) {
        for watch in Watch::all() {
            let print = self.model.print(watch, deed.who);
            let changes = self
                .history
                .answers
                .entry(key(watch, deed.who))
                .or_default();
            if changes.last().is_none_or(|(_, last)| *last != print) {
                changes.push((deed.position, print));
            }
        }
    }

    fn finish(self) -> History {
        let (alarms, visitors) = (self.alarms.len(), self.model.visitors.len());
        self.report.expect(Check::Timers, alarms == 0, || {
            format!("{alarms} alarms never rang")
        });
        self.report.expect(Check::Presence, visitors == 0, || {
            format!("{visitors} players never left")
        });
        self.report
            .count("transactions replayed", self.history.deeds.len() as u64);
        self.history
    }
}
