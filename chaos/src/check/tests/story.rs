//! An honest record, short enough to follow, for the tests to tell lies in.

use reprise_types::{Data, Failure, FailureKind, Identity, wire};
use witness::{Deed, Ending, Plan};

use crate::check::model::Model;
use crate::check::{Report, check_faults, check_world};
use crate::record::{
    Answer, Census, Line, Log, MatchStay, Note, Read, Restored, Role, Status, Time, View,
};
use crate::watch::Watch;

pub(super) const ADA: Identity = Identity(77);
pub(super) const SECOND: Time = 1_000_000;

/// A short record, as one player saw it. A second passes between its lines.
pub(super) struct Story {
    pub lines: Vec<Line>,
    pub faults: Vec<Line>,
    pub deeds: Vec<Deed>,
    pub model: Model,
    position: u64,
}

/// The `nth` tag with this ending, and with an alarm that rings once or with none.
pub(super) fn tag(ending: Ending, has_alarm: bool, nth: usize) -> u64 {
    let fits = |plan: Plan| {
        let rings = plan.alarm.map(|alarm| alarm.rings);
        plan.ending == ending && plan.shelf == 0 && rings == has_alarm.then_some(1)
    };
    (1..).filter(|tag| fits(Plan::of(*tag))).nth(nth).unwrap()
}

pub(super) fn plain(nth: usize) -> u64 {
    tag(Ending::Commit, false, nth)
}

impl Story {
    /// Ada arrives and acts, once while both replicas are stalled. Then one of them is wiped.
    pub(super) fn honest() -> Self {
        let mut story = Self {
            lines: Vec::new(),
            faults: Vec::new(),
            deeds: Vec::new(),
            model: Model::new(),
            position: 0,
        };
        story.model.visitors.push(ADA);
        story.testify(Deed::ARRIVE, 0, 0);
        story.note(Note::Joined(ADA));
        story.note(Note::Welcomed {
            asked: 0,
            position: 1,
        });

        let with_alarm = tag(Ending::Commit, true, 0);
        story.note(Note::Sent { tag: with_alarm });
        story.commit(with_alarm);
        let after = Plan::of(with_alarm).alarm.unwrap().after.as_micros() as u64;
        let due = story.deeds[1].time + after;
        story.fail(tag(Ending::Error, false, 0));
        story.note(Note::Sent { tag: plain(0) });
        story.note(Note::Answered {
            tag: plain(0),
            answer: Answer::NeverRuns,
        });
        story.testify(Deed::RING, 1, due);

        let since = story.now();
        story.note(Note::Sent { tag: plain(1) });
        story.fault(Note::Outage { node: 1, since });
        story.fault(Note::Outage { node: 2, since });
        story.commit(plain(1));

        story.fault(Note::Ended {
            node: 2,
            complaint: None,
        });
        story.fault(Note::Amnesia { node: 2 });
        story.inspect();
        story.operate();
        story.testify(Deed::LEAVE, 0, 0);
        story.note(Note::Awaited {
            what: "rest".into(),
            since,
            came: true,
        });
        story
    }

    fn now(&self) -> Time {
        (self.lines.len() + self.faults.len() + 1) as Time * SECOND
    }

    pub(super) fn note(&mut self, note: Note) {
        let at = self.now();
        self.lines.push(Line { at, note });
    }

    pub(super) fn fault(&mut self, note: Note) {
        let at = self.now();
        self.faults.push(Line { at, note });
    }

    pub(super) fn testify(&mut self, kind: u64, tag: u64, seen: u64) {
        self.position += 1;
        let mut deed = Deed {
            number: self.model.head.count + 1,
            position: self.position,
            time: self.now(),
            kind,
            who: ADA,
            tag,
            seen,
            ..Deed::default()
        };
        deed.digest = deed.digest_after(self.model.head.digest);
        self.model.extend_chain(&deed);
        self.deeds.push(deed);
    }

    fn show(&mut self, echoes: Vec<u64>) {
        let prints = Watch::all().map(|watch| (watch, self.model.print(watch, ADA)));
        self.note(Note::View(View {
            position: self.position,
            prints: prints.collect(),
            shelf: 0,
            echoes,
            is_reloaded: false,
        }));
    }

    /// The answer comes twice, as after a retry.
    pub(super) fn commit(&mut self, tag: u64) {
        let seen = self.model.act(ADA, tag);
        self.testify(Deed::ACT, tag, seen);
        self.show(vec![tag]);
        let (position, digest) = (self.position, self.model.head.digest);
        for answer in vec![Answer::Committed { position, digest }; 2] {
            self.note(Note::Answered { tag, answer });
        }
    }

    fn fail(&mut self, tag: u64) {
        self.note(Note::Sent { tag });
        self.position += 1;
        self.show(Vec::new());
        let (kind, message) = (FailureKind::Error, self.model.head.digest.to_string());
        let (position, failure) = (Some(self.position), Some(Failure { kind, message }));
        let answer = Answer::Failed { position, failure };
        self.note(Note::Answered { tag, answer });
    }

    fn inspect(&mut self) {
        let (asked, position, watch) = (self.now(), self.position, Watch::Head);
        let print = self.model.print(watch, ADA);
        for local_to in [None, Some(2)] {
            self.note(Note::Read(Read {
                asked,
                local_to,
                position,
                watch,
                print,
            }));
        }
        for (node, role) in [Role::Primary, Role::Replica].into_iter().enumerate() {
            let (epoch, hashes) = (1, (5, 6));
            self.note(Note::Status(Status {
                asked,
                node,
                role,
                epoch,
                position,
                hashes,
            }));
        }
    }

    /// A fork of the world as it stands, in which Ada is seen off. And a revoked token is refused.
    fn operate(&mut self) {
        let (asked, position, opened_at) = (self.now(), self.position, 1000);
        let mut leaving = Deed {
            number: self.model.head.count + 1,
            position: opened_at,
            time: asked,
            kind: Deed::LEAVE,
            who: ADA,
            ..Deed::default()
        };
        leaving.digest = leaving.digest_after(self.model.head.digest);
        let deeds = self.deeds[1..].iter().chain([&leaving]);
        let watch = Watch::Purses(0);
        self.note(Note::Restored(Restored {
            asked,
            wanted: None,
            position,
            hash: 5,
            opened_at,
            prints: vec![(watch, self.model.print(watch, ADA))],
            deeds: deeds.map(|deed| deed.to_packed().into()).collect(),
        }));
        self.note(Note::TriedRevoked {
            node: 0,
            was_accepted: false,
        });
        self.note(Note::Census(Census {
            stocked: 1,
            crates: vec![0],
            delivered: 1,
            ..Census::default()
        }));
        self.note(Note::MatchStay(MatchStay {
            name: "lobby--0".into(),
            asked: 0,
            template_coins: (1, 1),
            visits: [(1, Some((1, 9))), (2, Some((2, 9)))],
        }));
    }

    /// Before all else, a node was seen to be the primary.
    pub(super) fn begin_in_epoch(&mut self, node: usize, epoch: u64) {
        let note = Note::Status(Status {
            asked: 0,
            node,
            role: Role::Primary,
            epoch,
            position: 0,
            hashes: (0, 0),
        });
        self.lines.insert(0, Line { at: 0, note });
    }

    /// The last note that `pick` takes.
    pub(super) fn last<T>(&mut self, pick: fn(&mut Note) -> Option<&mut T>) -> &mut T {
        self.lines
            .iter_mut()
            .rev()
            .find_map(|line| pick(&mut line.note))
            .unwrap()
    }

    pub(super) fn check(mut self) -> Report {
        let deeds = self
            .deeds
            .iter()
            .map(|deed| deed.to_packed().into())
            .collect();
        self.note(Note::Deeds {
            position: self.position,
            deeds,
        });
        let log = |lines: &[Line]| Log {
            name: "a story".into(),
            bytes: lines.iter().flat_map(wire::encode).collect(),
        };
        let mut report = Report::default();
        let faults = check_faults(&log(&self.faults), &mut report);
        check_world(&[log(&self.lines)], &faults, &mut report);
        report
    }
}
