//! An operator's decisions to fail an input, as the log records them.
//!
//! A decision is logged after the input that it condemns, so it is read ahead of execution. It
//! begins as a motion. A voter that is stopped at the input consents, and one that has executed it
//! objects. The motion is carried once every voter has consented, unless one objects first.
//!
//! A copy that has consented may still go on to execute the input: with a fixed binary, say, on a
//! disk that has forgotten the motion. But no one can see that. A new state serves only once it has
//! caught up with the log, the log holds the motion, and no copy executes past a motion that is open.
//! If it is then carried, the state is thrown away; see [`Docket::taints`].

use std::collections::BTreeSet;

use reprise_disk::Entry;
use reprise_types::input::{Batch, Check, Ruling};
use reprise_types::probe::{planted, reached};
use reprise_types::roster::Phase;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId, Position};

use crate::limits::ABORTS_BEFORE_QUARANTINE;

#[derive(Default)]
pub(crate) struct Docket {
    /// The entries after this one have been read...
    base: LogIndex,
    /// ...up to this one.
    read: LogIndex,
    /// The latest entry that some copy says it has executed.
    attested: LogIndex,
    /// The latest that took a vote away. The leaver may have run any before it, and none after.
    farewell: LogIndex,
    /// In the order of their motions.
    cases: Vec<Case>,
    /// The last of them, which outlives its entries so that the operator can be told.
    latest: Option<Case>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Case {
    pub place: Place,
    /// The entry that holds the motion.
    pub motion: LogIndex,
    /// The nodes whose consent it asks for.
    pub copies: BTreeSet<NodeId>,
    pub verdict: Verdict,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// These have yet to consent.
    Open(BTreeSet<NodeId>),
    Carried,
    /// This node objected.
    Dismissed(NodeId),
}

impl Case {
    pub(crate) fn is_dismissed(&self) -> bool {
        matches!(self.verdict, Verdict::Dismissed(_))
    }
}

impl Docket {
    /// Forgets the entries up to `base`. Every state from then on is past them. Returns the entry to
    /// read on from, which is `base` itself if the log has come to begin earlier.
    pub(crate) fn rebase(&mut self, base: LogIndex) -> LogIndex {
        if base < std::mem::replace(&mut self.base, base) {
            self.cases.clear();
            self.read = base;
        }
        self.cases.retain(|case| case.motion > base);
        self.read = self.read.max(base);
        self.read
    }

    /// Takes the next committed entry.
    pub(crate) fn read(&mut self, entry: &Entry) {
        self.read.0 += 1;
        for check in Batch::peek_checks(&entry.data) {
            match check {
                Check::Roster(it) if it.change_in(Phase::Farewell).is_some() => {
                    self.farewell = self.read
                }
                Check::Round | Check::Roster(_) => {}
                Check::Attest(it) => self.attested = self.attested.max(it.round),
                Check::Ruling(ruling) => self.hear(ruling),
            }
        }
    }

    fn hear(&mut self, ruling: Ruling) {
        let (motion, node, consents) = match ruling {
            Ruling::Motion { place, copies } => return self.open(place, copies),
            Ruling::Consent { motion, node } => (motion, node, true),
            Ruling::Objection { motion, node } => (motion, node, false),
        };
        let Some(case) = self.cases.iter_mut().find(|it| it.motion == motion) else {
            return;
        };
        let Verdict::Open(awaited) = &mut case.verdict else {
            return;
        };
        awaited.remove(&node);
        if !consents {
            reached("node: a motion to fail an input is dismissed");
            case.verdict = Verdict::Dismissed(node);
        } else if awaited.len() <= usize::from(planted("condemn-by-majority")) {
            reached("node: a motion to fail an input is carried");
            case.verdict = Verdict::Carried;
        }
        self.latest = self.cases.last().cloned();
    }

    fn open(&mut self, place: Place, copies: Vec<NodeId>) {
        // Answers name a motion by its entry, so an entry can open only one.
        if self.cases.last().is_none_or(|it| it.motion < self.read) {
            let copies = BTreeSet::from_iter(copies);
            let (motion, verdict) = (self.read, Verdict::Open(copies.clone()));
            self.cases.push(Case {
                place,
                motion,
                copies,
                verdict,
            });
            self.latest = self.cases.last().cloned();
        }
    }

    pub(crate) fn farewell(&self) -> LogIndex {
        self.farewell
    }

    pub(crate) fn latest(&self) -> Option<&Case> {
        self.latest.as_ref()
    }

    /// The log holds no motion between here and the last entry that has been read.
    pub(crate) fn last_motion(&self) -> LogIndex {
        self.cases.last().map_or(self.base, |case| case.motion)
    }

    /// The last entry before any input that an open motion may yet condemn.
    pub(crate) fn last_unchallenged(&self) -> LogIndex {
        let challenged = self.open_cases().map(|case| case.place.entry.0).min();
        LogIndex(challenged.map_or(u64::MAX, |entry| entry.saturating_sub(1)))
    }

    pub(crate) fn open_cases(&self) -> impl Iterator<Item = &Case> {
        (self.cases.iter()).filter(|case| matches!(case.verdict, Verdict::Open(_)))
    }

    pub(crate) fn carried(&self) -> impl Iterator<Item = &Case> {
        (self.cases.iter()).filter(|case| case.verdict == Verdict::Carried)
    }

    pub(crate) fn condemned(&self) -> impl Iterator<Item = Position> {
        self.carried().filter_map(|case| case.place.position)
    }

    /// Whether so many aborts at a place put it in quarantine. An input that has been condemned gets
    /// as many tries again, since failing it may not help.
    pub(crate) fn bars(&self, place: Place, aborts: usize) -> bool {
        let is_condemned = self.carried().any(|case| case.place == place);
        aborts >= ABORTS_BEFORE_QUARANTINE << u8::from(is_condemned)
    }

    /// Whether the log shows that some copy has executed `entry`.
    pub(crate) fn is_attested(&self, entry: LogIndex) -> bool {
        self.attested >= entry
    }

    /// The case, if any, whose input a state may have run: one that began after `origin`, has been
    /// given entries up to `delivered`, and has been told of only the `condemned` places.
    ///
    /// A state that began past the motion is sound, since only a sound one gets past it.
    pub(crate) fn taints(
        &self,
        origin: LogIndex,
        delivered: LogIndex,
        condemned: &[Place],
    ) -> Option<&Case> {
        self.carried().find(|case| {
            case.place.entry <= delivered
                && origin < case.motion
                && !condemned.contains(&case.place)
        })
    }

    /// Whether a state as of `index` has yet to pass a motion that may condemn one of its inputs. A
    /// snapshot of it could not be told from a tainted one, and a read might show that input.
    pub(crate) fn is_pending_at(&self, index: LogIndex) -> bool {
        (self.open_cases().chain(self.carried())).any(|case| index < case.motion)
    }
}

pub(crate) fn quarantine_reason(place: Place) -> String {
    format!("quarantined, because {place} keeps taking the process down")
}
