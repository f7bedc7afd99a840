//! A copy's part in dealing with an input that trips a fault in our own code.
//!
//! One that has taken the process down is not tried again by the same binary. One that an operator
//! moves to fail is consented or objected to; [`Docket`] explains why that is safe.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use reprise_types::input::{Check, Ruling};
use reprise_types::probe::{planted, reached};
use reprise_types::roster::{Phase, Roster};
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, Moment, NodeId, Position};

use super::delivery::Delivery;
use super::entries::Entries;
use super::keeper::Keeper;
use super::turn::Turn;
use crate::Report;
use crate::docket::{Case, Docket, Verdict};

#[derive(Default)]
pub(super) struct Poison {
    pub docket: Docket,
    /// Where this binary has aborted, and how often.
    aborts: Vec<(Place, usize)>,
    /// The input that an operator has asked this copy to move against.
    requested: Option<Position>,
    speak_at: Moment,
}

impl Poison {
    pub(super) fn new(turn: &Turn<'_>) -> Self {
        let all = turn.host.process.breadcrumbs.aborts();
        let own = || all.iter().filter(|(world, _)| *world == turn.world);
        let counted = own().map(|abort| (abort.1, own().filter(|it| *it == abort).count()));
        Self {
            aborts: counted.filter(|_| !planted("skip-quarantine")).collect(),
            ..Self::default()
        }
    }

    pub(super) fn request(&mut self, position: Position) {
        self.requested = Some(position);
    }

    /// Reads the log ahead of the executor, and returns the last entry that it may be given.
    pub(super) fn advance(
        &mut self,
        log: &Entries,
        commit: LogIndex,
        keeper: &mut Keeper,
        delivery: &mut Delivery,
        turn: &mut Turn<'_>,
    ) -> LogIndex {
        let read = self.docket.rebase(log.base().index);
        (log.between(read, commit.max(read), usize::MAX)).for_each(|it| self.docket.read(it));

        self.obey(keeper, delivery, turn);
        let barred = self.first_barred(delivery.delivered());
        if let Some(place) = barred
            && delivery.is_running()
            && delivery.progress().index.0 + 1 == place.entry.0
        {
            reached("node: a copy is quarantined");
            keeper.quarantine(place, delivery, turn);
        }

        let motions = self.docket.open_cases().map(|case| case.motion);
        let stops = motions.chain(barred.map(|place| place.entry));
        stops.map(|it| LogIndex(it.0 - 1)).fold(commit, Ord::min)
    }

    fn obey(&self, keeper: &mut Keeper, delivery: &mut Delivery, turn: &mut Turn<'_>) {
        if let Some(case) = delivery.taint(&self.docket)
            && !planted("keep-condemned-state")
        {
            reached("node: a state may have run an input that was then condemned");
            return keeper.start_before(case, delivery, turn);
        }
        for case in self.docket.carried() {
            if keeper.stopped_at() == Some(case.place) {
                keeper.start_before(case, delivery, turn);
            } else if delivery.condemn(case.place, turn) {
                let (world, place) = (turn.world, case.place);
                turn.report(Report::Condemned { world, place });
                // From then on, no copy need come near the input again.
                keeper.want_snapshot(case.motion);
            }
        }
    }

    /// How far a leaver runs without waiting for the voters. It may have run those entries while it had
    /// a vote, and a reboot erases its breadcrumbs, so it must try them again before it can consent.
    pub(super) fn owed_by_leaver(&self, turn: &Turn<'_>) -> Option<LogIndex> {
        let change = turn.roster.change_in(Phase::Farewell)?;
        (change.leaver == turn.config().node).then(|| self.docket.farewell())
    }

    fn first_barred(&self, delivered: LogIndex) -> Option<Place> {
        let barred = (self.aborts.iter()).filter(|&&(place, count)| self.docket.bars(place, count));
        let ahead = barred.filter(|(place, _)| place.entry > delivered);
        ahead.map(|&(place, _)| place).min_by_key(|it| it.entry)
    }

    /// What this copy has to say in the log. It repeats itself until it sees it there.
    pub(super) fn speak(&mut self, stopped_at: Option<Place>, turn: &mut Turn<'_>) -> Vec<Check> {
        let cases = self.docket.open_cases();
        let answers = cases.filter_map(|case| self.answer(case, stopped_at, turn));
        let mut rulings: Vec<_> = answers.collect();
        rulings.extend(self.motion(stopped_at, turn));

        if rulings.is_empty() || !turn.has_come(self.speak_at) {
            return Vec::new();
        }
        self.speak_at = turn.wake_after(turn.tuning().input_retry);
        rulings.into_iter().map(Check::Ruling).collect()
    }

    fn motion(&mut self, stopped_at: Option<Place>, turn: &Turn<'_>) -> Option<Ruling> {
        let position = self.requested.take()?;
        let place = stopped_at.filter(|place| place.position == Some(position))?;
        let copies = self.runners(place, turn.roster).collect();
        let is_new = self.docket.open_cases().all(|case| case.place != place);
        is_new.then_some(Ruling::Motion { place, copies })
    }

    /// A copy that has not come as far as the input says nothing until it has.
    fn answer(&self, case: &Case, stopped_at: Option<Place>, turn: &Turn<'_>) -> Option<Ruling> {
        let (motion, node, entry) = (case.motion, turn.config().node, case.place.entry);
        let reach = turn.host.process.breadcrumbs.reach(turn.world);
        let has_run = reach.load(Ordering::Relaxed) >= entry.0 || self.docket.is_attested(entry);
        if has_run && !planted("never-object") {
            return Some(Ruling::Objection { motion, node });
        }
        let Verdict::Open(awaited) = &case.verdict else {
            return None;
        };
        // A node that has been given a vote since was never asked, and one that has left will never
        // answer. The operator can move again.
        let runners: BTreeSet<_> = self.runners(case.place, turn.roster).collect();
        let mut strangers = (runners.difference(&case.copies)).chain(awaited.difference(&runners));
        if let Some(&node) = strangers.next() {
            return Some(Ruling::Objection { motion, node });
        }
        let is_stopped = stopped_at == Some(case.place);
        (awaited.contains(&node) && is_stopped).then_some(Ruling::Consent { motion, node })
    }

    /// Those who may have run an input that no other has: the voters, and one whose farewell came
    /// after it. A mover that has not read that farewell leaves it out, and the others then object.
    fn runners(&self, place: Place, roster: Roster) -> impl Iterator<Item = NodeId> {
        let change = roster.change_in(Phase::Farewell);
        let change = change.filter(|_| place.entry <= self.docket.farewell());
        roster.voters().chain(change.map(|it| it.leaver))
    }
}
