//! Holds one client's record against the world's history.

use std::ops::Range;

use reprise_types::{FailureKind, Identity};
use rustc_hash::FxHashMap;
use witness::{Deed, Ending, Plan};

use super::frontier::Frontier;
use super::history::History;
use super::{Check, Report, seconds};
use crate::record::{Answer, Line, Log, Note, Read, Time, View};

/// What is known of a world from all of its clients together.
pub(super) struct World<'a> {
    pub history: History,
    pub frontier: Frontier,
    pub blackouts: Vec<Range<Time>>,
    pub faults: &'a [Line],
}

struct Client<'a> {
    world: &'a World<'a>,
    report: &'a mut Report,
    /// A client without one calls over HTTP, as the owner.
    player: Option<Identity>,
    /// In the order in which they were sent.
    calls: Vec<Call>,
    places: FxHashMap<u64, usize>,
    /// The highest position that its connections have named.
    position: u64,
    view_position: u64,
}

struct Call {
    tag: u64,
    sent: Time,
    answer: Option<Answer>,
}

/// Returns how many of the history's acts were this client's.
pub(super) fn check(log: &Log, world: &World<'_>, report: &mut Report) -> usize {
    let mut client = Client {
        world,
        report,
        player: None,
        calls: Vec::new(),
        places: FxHashMap::default(),
        position: 0,
        view_position: 0,
    };
    log.lines().for_each(|line| client.follow(line));
    client.check_order();
    client.report.count("calls", client.calls.len() as u64);
    client
        .calls
        .iter()
        .filter_map(|call| world.history.act(call.tag))
        .count()
}

impl Client<'_> {
    fn identity(&self) -> Identity {
        self.player.unwrap_or(Identity::OWNER)
    }

    fn follow(&mut self, Line { at, note }: Line) {
        match note {
            Note::Sent { tag } => {
                self.places.insert(tag, self.calls.len());
                self.calls.push(Call {
                    tag,
                    sent: at,
                    answer: None,
                });
            }
            Note::Answered { tag, answer } => self.answered(at, tag, answer),
            Note::Joined(identity) => {
                let is_same = *self.player.get_or_insert(identity) == identity;
                self.report
                    .expect(Check::Protocol, is_same, || format!("became {identity}"));
                self.report.count("connections", 1);
            }
            Note::Welcomed { asked, position } => self.welcomed(asked, position),
            Note::View(view) => self.viewed(at, &view),
            Note::Read(read) => self.read(&read),
            Note::Restored(it) => super::restores::check(&it, self.world, self.report),
            note => super::check_plain(at, &note, self.report),
        }
    }

    fn answered(&mut self, at: Time, tag: u64, answer: Answer) {
        let (history, view) = (&self.world.history, self.view_position);
        let deed = history.act(tag);
        let story = || {
            format!(
                "at {}, act {tag} got {answer:?}; its deed: {deed:?}",
                seconds(at)
            )
        };
        match &answer {
            Answer::Committed { position, digest } => {
                let is_kept =
                    deed.is_some_and(|it| (it.position, it.digest) == (*position, *digest));
                self.report.expect(Check::NothingLost, is_kept, story);
            }
            Answer::Failed { .. } => {
                self.report.expect(Check::NoTrace, deed.is_none(), story);
                self.report
                    .expect(Check::Serial, is_due_failure(history, tag, &answer), story);
            }
            Answer::NeverRuns => self
                .report
                .expect(Check::RefusedNeverRuns, deed.is_none(), story),
        }
        if let (Some(_), Some(position)) = (self.player, answer.position()) {
            self.report
                .expect(Check::ViewBeforeReply, view >= position, || {
                    format!("{}; the view was at {view}", story())
                });
        }

        let Some(call) = self.places.get(&tag).map(|place| &mut self.calls[*place]) else {
            return self.report.expect(Check::Protocol, false, story);
        };
        if let Some(first) = &call.answer {
            self.report.count("calls answered again", 1);
            self.report.expect(Check::RunOnce, *first == answer, || {
                format!("{}; its first answer: {first:?}", story())
            });
        }
        call.answer.get_or_insert(answer);
    }

    fn welcomed(&mut self, asked: Time, position: u64) {
        self.rise(asked, position);
        let seen = self.world.frontier.before(asked);
        self.report.expect(Check::FreshReads, position >= seen, || {
            format!(
                "a hello at {} was welcomed at {position}, behind {seen}",
                seconds(asked)
            )
        });
        let arrival = self.world.history.arrivals.get(&self.identity());
        self.report.expect(
            Check::Presence,
            arrival.is_some_and(|it| *it <= position),
            || format!("welcomed at {position}, but arrived at {arrival:?}"),
        );
    }

    fn rise(&mut self, at: Time, position: u64) {
        let before = std::mem::replace(&mut self.position, position);
        self.report
            .expect(Check::PositionsRise, position >= before, || {
                format!("at {}, went from {before} to {position}", seconds(at))
            });
    }

    fn viewed(&mut self, at: Time, view: &View) {
        let (history, position) = (&self.world.history, view.position);
        self.rise(at, position);
        for (watch, print) in &view.prints {
            let is_exact = *print == history.print(*watch, self.identity(), position);
            self.report.expect(Check::ViewsExact, is_exact, || {
                format!(
                    "at {}, {watch:?} is not as it was at {position}",
                    seconds(at)
                )
            });
        }

        let before = std::mem::replace(&mut self.view_position, position);
        let since = if view.is_reloaded {
            position
        } else {
            before.min(position)
        };
        let is_heard = |it: &&Deed| it.kind == Deed::ACT && Plan::of(it.tag).shelf == view.shelf;
        let deeds = &history.through(position)[history.through(since).len()..];
        let owed = deeds.iter().filter(is_heard).map(|deed| deed.tag);
        self.report.expect(
            Check::EventsOnce,
            owed.clone().eq(view.echoes.iter().copied()),
            || {
                let (heard, owed) = (view.echoes.len(), owed.count());
                format!(
                    "at {}, {since}..={position} brought {heard} events, for {owed}",
                    seconds(at)
                )
            },
        );
        self.report.count("views reloaded", view.is_reloaded.into());
    }

    fn read(&mut self, read: &Read) {
        let print = self
            .world
            .history
            .print(read.watch, self.identity(), read.position);
        self.report
            .expect(Check::QueriesExact, print == read.print, || {
                format!("{read:?}")
            });

        let (check, since) = match read.local_to.map(|node| self.amnesia(node, read.asked)) {
            None => (Check::FreshReads, read.asked),
            Some(Some(since)) => (Check::CatchUpFirst, since),
            Some(None) => return,
        };
        let seen = self.world.frontier.before(since);
        self.report.expect(check, read.position >= seen, || {
            format!(
                "{read:?}, though {seen} had been seen by {}",
                seconds(since)
            )
        });
    }

    /// When a node lost its data, if the process that ran at `time` is the one that started so.
    fn amnesia(&self, node: usize, time: Time) -> Option<Time> {
        let faults = self.world.faults;
        let earlier = &faults[..faults.partition_point(|line| line.at < time)];
        let last = earlier.iter().rev().find(|line| {
            matches!(line.note, Note::Amnesia { node: it } | Note::Ended { node: it, .. } if it == node)
        })?;
        matches!(last.note, Note::Amnesia { .. }).then_some(last.at)
    }

    /// Holds each call that is known to have run against the clock, the faults and the session.
    fn check_order(&mut self) {
        let World {
            history,
            frontier,
            blackouts,
            ..
        } = self.world;
        let (identity, mut previous) = (self.identity(), 0);
        for Call { tag, sent, answer } in &self.calls {
            let deed = history.act(*tag);
            let answered = answer.as_ref().and_then(Answer::position);
            let Some(position) = deed.map(|it| it.position).or(answered) else {
                continue;
            };
            let story = || format!("act {tag}, sent at {}, ran at {position}", seconds(*sent));

            let is_own = deed.is_none_or(|it| it.who == identity);
            self.report
                .expect(Check::Serial, is_own, || format!("{} as another", story()));
            let seen = frontier.before(*sent);
            self.report.expect(Check::RealTime, position > seen, || {
                format!("{}, though {seen} had been seen", story())
            });
            for blackout in blackouts.iter().filter(|it| it.contains(sent)) {
                let is_unseen = frontier.before(blackout.end) < position;
                self.report.expect(Check::DurableFirst, is_unseen, || {
                    let until = seconds(blackout.end);
                    format!(
                        "{} and was seen, but could not be durable until {until}",
                        story()
                    )
                });
            }
            if self.player.is_some() {
                self.report
                    .expect(Check::SessionOrder, position > previous, || {
                        format!("{}, and the one before it at {previous}", story())
                    });
            }
            previous = position;
        }
    }
}

/// Whether an act was meant to fail so, had a position to itself, and read the state there.
fn is_due_failure(history: &History, tag: u64, answer: &Answer) -> bool {
    let ending = Plan::of(tag).ending;
    let Answer::Failed {
        position: Some(position),
        failure: Some(failure),
    } = answer
    else {
        return ending != Ending::Commit;
    };
    let last = history
        .through(*position)
        .last()
        .cloned()
        .unwrap_or_default();
    last.position < *position
        && match failure.kind {
            FailureKind::Error => {
                ending == Ending::Error && failure.message == last.digest.to_string()
            }
            FailureKind::Panic => ending == Ending::Panic,
            FailureKind::OutOfBudget => ending == Ending::Loop,
            _ => false,
        }
}
