//! What a node's copies have to tell the directory, which every node must then run.
//!
//! One fault can give news to thousands of copies. So the node has one batch in flight, and the rest waits here, where
//! later news takes the place of earlier. A copy states its news at each review, for as long as the agreed directory
//! lacks it, and sets no alarm. It gets a turn once the agreed directory shows what came of its batch, so whatever it
//! states again then was lost. `journal/decisions/pacing-the-control-plane.md` has the reasons.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::input::Invocation;
use reprise_types::probe::{planted, reached};
use reprise_types::{Moment, Position, WorldId};

use super::round_robin::RoundRobin;
use crate::limits::{NEWS_BATCH_BYTES, NEWS_BATCH_GAP, SLEEPERS_NEWS_DIVISOR};

/// A world has at most one item of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Voters,
    End,
    Overdue,
    Departure,
}

const SUBJECTS: [Subject; 4] = [
    Subject::Voters,
    Subject::End,
    Subject::Overdue,
    Subject::Departure,
];

type Key = (WorldId, Subject);
/// An era of the directory, and a position in it.
type Stamp = (u64, Position);

#[derive(Default)]
pub(crate) struct NewsQueue {
    /// What the copy that is having its turn has stated.
    stated: Vec<(Key, Invocation)>,
    played: RoundRobin<Key, Invocation>,
    sleeping: RoundRobin<Key, Invocation>,
    /// The last call of each item whose outcome is not yet known, and the number of its batch.
    sent: BTreeMap<Key, (Invocation, u64)>,
    /// The batches of those, oldest first. Only the last can be in flight.
    batches: VecDeque<Batch>,
    batches_sent: u64,
    next_batch_at: Moment,
}

struct Batch {
    number: u64,
    keys: Vec<Key>,
    /// However soon it is found to be lost, its items are not repeated before this.
    repeat_at: Moment,
    /// Where this node's directory was once it had run all of the batch that it ever will.
    run_by: Option<Stamp>,
}

impl NewsQueue {
    pub(crate) fn state(&mut self, world: WorldId, subject: Subject, call: Invocation) {
        let key = (world, subject);
        if self.sent.get(&key).is_none_or(|it| it.0 != call) {
            self.stated.push((key, call));
        }
    }

    /// Ends a copy's turn. After a review, whatever it has not stated again is no longer true.
    pub(crate) fn end_turn(&mut self, world: WorldId, is_review: bool, is_played: bool) {
        if is_review && self.has_waiting() {
            SUBJECTS.iter().for_each(|&it| self.withdraw((world, it)));
        }
        while let Some((key, call)) = self.stated.pop() {
            self.withdraw(key);
            match is_played {
                true => self.played.insert(key, call),
                false => self.sleeping.insert(key, call),
            }
        }
    }

    fn withdraw(&mut self, key: Key) {
        self.played.remove(key);
        self.sleeping.remove(key);
    }

    fn has_waiting(&self) -> bool {
        !self.played.is_empty() || !self.sleeping.is_empty()
    }

    pub(crate) fn is_in_flight(&self) -> bool {
        self.batches.back().is_some_and(|it| it.run_by.is_none())
    }

    /// When the next batch may go, if there is anything for it and none is in flight.
    pub(crate) fn next_batch_at(&self) -> Option<Moment> {
        (self.has_waiting() && !self.is_in_flight()).then_some(self.next_batch_at)
    }

    /// Takes up to `most` items. Played worlds go first, but leave a part for the others.
    pub(crate) fn take_batch(
        &mut self,
        most: usize,
        now: Moment,
        repeat_at: Moment,
    ) -> Vec<Invocation> {
        assert!(!self.is_in_flight(), "a node has one batch in flight");
        self.batches_sent += 1;
        let (mut keys, mut calls, mut bytes) = (Vec::new(), Vec::new(), 0);
        while calls.len() < most && bytes < NEWS_BATCH_BYTES {
            let next = match (calls.len() + 1).is_multiple_of(SLEEPERS_NEWS_DIVISOR) {
                true => self.sleeping.pop().or_else(|| self.played.pop()),
                false => self.played.pop().or_else(|| self.sleeping.pop()),
            };
            let Some((key, call)) = next else { break };
            bytes += call.arguments.len();
            self.sent.insert(key, (call.clone(), self.batches_sent));
            keys.push(key);
            calls.push(call);
        }
        if self.has_waiting() {
            reached("node: news for the directory waits for the next batch");
        }
        self.next_batch_at = now + NEWS_BATCH_GAP;
        self.batches.push_back(Batch {
            number: self.batches_sent,
            keys,
            repeat_at,
            run_by: planted("repeat-news-on-a-timer").then(Stamp::default),
        });
        calls
    }

    /// The batch in flight has been run or lost, and this node's directory is at `stamp`.
    pub(crate) fn on_landed(&mut self, stamp: Stamp) {
        let batch = self.batches.back_mut().expect("a batch was in flight");
        batch.run_by = Some(stamp);
    }

    /// When the oldest batch can be closed, if the agreed directory shows what came of it. `stamps` gives that
    /// one's and the latest, which is short of the batch's own if the state that gave it has been found wrong.
    pub(crate) fn next_close_at(&self, stamps: impl FnOnce() -> (Stamp, Stamp)) -> Option<Moment> {
        let batch = self.batches.front()?;
        let (agreed, latest) = stamps();
        (batch.run_by?.min(latest) <= agreed).then_some(batch.repeat_at)
    }

    /// Forgets the oldest batch, and returns the worlds whose copies must now see whether their news has arrived.
    pub(crate) fn close_batch(&mut self) -> Vec<WorldId> {
        let Batch { number, keys, .. } = self.batches.pop_front().expect("a batch is open");
        for key in &keys {
            if self.sent.get(key).is_some_and(|it| it.1 == number) {
                self.sent.remove(key);
            }
        }
        keys.into_iter().map(|(world, _)| world).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAYED: bool = true;
    const ASLEEP: bool = false;

    fn review(news: &mut NewsQueue, world: u64, name: &str, is_played: bool) {
        let call = Invocation {
            reducer: name.to_owned(),
            arguments: Default::default(),
        };
        news.state(WorldId(world), Subject::Voters, call);
        news.end_turn(WorldId(world), true, is_played);
    }

    fn send(news: &mut NewsQueue, most: usize) -> Vec<String> {
        let calls = news.take_batch(most, Moment(0), Moment(250));
        calls.into_iter().map(|it| it.reducer).collect()
    }

    #[test]
    fn only_the_latest_news_that_is_still_true_is_sent() {
        let mut news = NewsQueue::default();
        review(&mut news, 1, "old", ASLEEP);
        review(&mut news, 1, "new", PLAYED);
        review(&mut news, 2, "untrue", ASLEEP);
        news.end_turn(WorldId(2), true, ASLEEP);

        assert_eq!(send(&mut news, 9), ["new"]);
    }

    #[test]
    fn played_worlds_go_first_but_do_not_shut_out_the_others() {
        let mut news = NewsQueue::default();
        (1..9).for_each(|world| review(&mut news, world, "asleep", ASLEEP));
        (9..19).for_each(|world| review(&mut news, world, "played", PLAYED));

        assert_eq!(send(&mut news, 4), ["played", "played", "played", "asleep"]);
    }

    #[test]
    fn news_is_repeated_only_once_the_agreed_directory_shows_that_it_was_lost() {
        let at = |position| (0, Position(position));
        let mut news = NewsQueue::default();
        review(&mut news, 1, "first", PLAYED);
        send(&mut news, 9);

        review(&mut news, 1, "first", PLAYED);
        review(&mut news, 2, "second", PLAYED);
        assert_eq!(news.next_batch_at(), None);
        assert_eq!(news.next_close_at(|| (at(9), at(9))), None);

        news.on_landed(at(10));
        assert_eq!(send(&mut news, 9), ["second"]);
        news.on_landed(at(11));
        assert_eq!(news.next_close_at(|| (at(9), at(11))), None);
        assert_eq!(news.next_close_at(|| (at(10), at(11))), Some(Moment(250)));

        assert_eq!(news.close_batch(), [WorldId(1)]);
        review(&mut news, 1, "first", PLAYED);
        review(&mut news, 2, "second", PLAYED);
        assert_eq!(send(&mut news, 9), ["first"]);
    }
}
