//! What is waiting to be written to each client, and when it will be.
//!
//! A write to a socket costs far more than the bytes in it. So the first change to come waits its
//! turn in the [`Schedule`](crate::schedule::Schedule), and others may join it. A reply goes at once,
//! and takes the changes along. They are always written ahead of it, which is half of promise 9.

use std::collections::VecDeque;

use reprise_actor::{Dated, Rope};
use reprise_query::EventDelivery;
use reprise_types::probe::planted;
use reprise_types::protocol::{Kept, ServerMessage, delta};
use reprise_types::{Bytes, Moment, Position, QueryId, Timestamp, wire};
use reprise_world::NoticeBody;

use crate::cadence::Cadence;
use crate::limits::{MAX_OUTBOX_ANSWER_BYTES, MAX_OUTBOX_CHANGE_BYTES};

#[derive(Default)]
pub(super) struct Outbox {
    /// Changes that bring the view from `told` to `position`.
    delta: Rope,
    position: Position,
    told: Position,
    /// The world's time at the latest change to the view.
    time: Timestamp,
    /// The last such time that the client was told, in milliseconds, if it has asked for them.
    told_ms: Option<u64>,
    /// Messages that must follow those changes.
    after: Vec<u8>,
    /// Messages that come before them.
    before: Rope,
    /// When it is in the schedule for.
    pub due: Option<Moment>,
    pub last_write: Moment,
    pub cadence: Cadence,
    /// Since when the socket has been full.
    pub backlogged_since: Option<Moment>,
    /// The size that the changes were last merged down to.
    merged_bytes: usize,
    /// What the gateway has answered by itself since the last write.
    answer_bytes: usize,
    /// What was asked for and may be large: the rows of one-off queries, and the largest change of view.
    rows_bytes: usize,
    view_bytes: usize,
    /// The same for samples. They have room of their own, so that they keep out no answer.
    sample_bytes: usize,
    /// How often it has been emptied.
    frames: u32,
    /// What waits for a [paced](crate::pacing) view, each with the position that it must reach first.
    held: VecDeque<(Position, Held)>,
    held_bytes: usize,
    /// The part of `rows_bytes` that is held.
    held_rows_bytes: usize,
}

pub(super) enum Held {
    Message {
        encoded: Vec<u8>,
        rows_bytes: usize,
    },
    /// One that may end the connection, and must not overtake the replies before it.
    Notice(NoticeBody),
}

impl Held {
    /// `rows_bytes` is the room that it [has taken](Outbox::take_room_for_rows).
    pub(super) fn message(message: &ServerMessage, rows_bytes: usize) -> Self {
        let encoded = wire::encode(message);
        Self::Message {
            encoded,
            rows_bytes,
        }
    }
}

impl Outbox {
    /// Adds one query's operations. Returns whether the outbox needs scheduling.
    #[inline]
    pub(super) fn add(&mut self, at: Dated, query: QueryId, operations: &[u8]) -> bool {
        (self.position, self.time) = (at.position, at.time);
        delta::write_section(self.delta.tail_mut(), query, operations);
        self.due.is_none()
    }

    /// The same, for operations that are too large to copy for each watcher.
    pub(super) fn add_shared(&mut self, at: Dated, query: QueryId, operations: Bytes) -> bool {
        (self.position, self.time) = (at.position, at.time);
        // One section has nothing to be merged with.
        if self.delta.is_empty() {
            self.merged_bytes = operations.len();
        }
        delta::begin_section(self.delta.tail_mut(), query, operations.len());
        self.delta.push_shared(operations);
        self.due.is_none()
    }

    /// Adds what each of several queries was given by its feed.
    pub(super) fn add_feeds<'a>(
        &mut self,
        at: Dated,
        feeds: impl IntoIterator<Item = (QueryId, &'a [u8])>,
        delivery: EventDelivery,
    ) {
        (self.position, self.time) = (at.position, at.time);
        delivery.write_sections(self.delta.tail_mut(), feeds);
    }

    /// Starts to fetch the memory that the next [`add`](Self::add) will write.
    #[inline]
    pub(super) fn prefetch(&mut self) {
        let spare = self.delta.tail_mut().spare_capacity_mut();
        reprise_store::prefetch(&spare[..spare.len().min(32)]);
        reprise_store::prefetch(self);
    }

    /// Starts to fetch what the next frame will be made from.
    #[inline]
    pub(super) fn prefetch_contents(&self) {
        reprise_store::prefetch(self.delta.as_slice().unwrap_or_default());
    }

    /// Each query gets its own copy of a change, so a view can multiply it a thousand times.
    #[inline]
    pub(super) fn has_room_for_changes(&self) -> bool {
        self.delta.len() <= MAX_OUTBOX_CHANGE_BYTES
    }

    /// Counts what was added since the outbox had `earlier_len`, and says whether there is room for
    /// more. A refusal can be far longer than the message that it answers.
    pub(super) fn count_answers(&mut self, earlier_len: usize) -> bool {
        self.answer_bytes += self.len().saturating_sub(earlier_len);
        self.answer_bytes <= MAX_OUTBOX_ANSWER_BYTES
    }

    /// There is always room for one query's.
    pub(super) fn take_room_for_rows(&mut self, bytes: usize, room: usize) -> bool {
        take_room(&mut self.rows_bytes, bytes, room)
    }

    pub(super) fn take_room_for_sample(&mut self, bytes: usize, room: usize) -> bool {
        take_room(&mut self.sample_bytes, bytes, room)
    }

    pub(super) fn frames(&self) -> u32 {
        self.frames
    }

    /// Notes that the view has had every change up to `position`.
    pub(super) fn reach(&mut self, position: Position) {
        self.position = self.position.max(position);
    }

    /// Adds a message that may be overtaken by later changes.
    pub(super) fn say(&mut self, message: &ServerMessage) {
        wire::write(&mut self.after, message);
    }

    pub(super) fn hold(&mut self, position: Position, held: Held) {
        if let Held::Message {
            encoded,
            rows_bytes,
        } = &held
        {
            self.held_bytes += encoded.len();
            self.held_rows_bytes += rows_bytes;
        }
        self.held.push_back((position, held));
    }

    pub(super) fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// Lets go of the next thing that is held, if a view at `position` shows what it waits for. A message is
    /// said, and a notice is left to the caller.
    pub(super) fn release(&mut self, position: Position) -> Option<Held> {
        let is_due = |it: &mut (Position, _)| it.0 <= position || planted("paced-reply-overtakes");
        let (_, held) = self.held.pop_front_if(is_due)?;
        self.reach(position);
        if let Held::Message {
            encoded,
            rows_bytes,
        } = &held
        {
            self.after.extend_from_slice(encoded);
            self.held_bytes -= encoded.len();
            self.held_rows_bytes -= rows_bytes;
        }
        Some(held)
    }

    /// Adds a change of view, after its time. `kept` must come just before it.
    pub(super) fn say_swap(&mut self, at: Dated, kept: Option<Kept>, message: &ServerMessage) {
        // What is waiting keeps its own time. A sample among that is an update to its client.
        self.seal();
        self.time = at.time;
        self.write_time();
        if let Some(kept) = kept {
            self.say(&ServerMessage::Kept(kept));
        }
        self.say_at(at.position, message);
    }

    /// Adds a message that itself brings the view to `position`, so that no change may overtake it.
    pub(super) fn say_at(&mut self, position: Position, message: &ServerMessage) {
        self.seal();
        let start = self.before.len();
        wire::write(self.before.tail_mut(), message);
        self.view_bytes = self.view_bytes.max(self.before.len() - start);
        (self.position, self.told) = (position, position);
    }

    /// The same, for a message that has been encoded once for many.
    pub(super) fn write_at(&mut self, position: Position, message: Bytes) {
        self.seal();
        self.before.push_shared(message);
        (self.position, self.told) = (position, position);
    }

    /// Puts the world's time before each later update.
    pub(super) fn start_timestamps(&mut self) {
        self.told_ms.get_or_insert(0);
    }

    fn write_time(&mut self) {
        let Some(told_ms) = &mut self.told_ms else {
            return;
        };
        let step_ms = u64::try_from(self.time.0 / 1000).map_or(0, |it| it.saturating_sub(*told_ms));
        if step_ms > 0 {
            *told_ms += step_ms;
            wire::write(self.before.tail_mut(), &ServerMessage::Time { step_ms });
        }
    }

    fn seal(&mut self) {
        self.seal_changes();
        self.before.tail_mut().append(&mut self.after);
    }

    #[inline]
    fn seal_changes(&mut self) {
        if self.position > self.told {
            self.write_time();
            ServerMessage::begin_update(self.before.tail_mut(), self.position, self.delta.len());
            self.before.append(&mut self.delta);
            self.told = self.position;
            self.merged_bytes = 0;
        }
    }

    /// Takes everything as one frame, if there is anything.
    pub(super) fn take_frame(&mut self, now: Moment) -> Option<Rope> {
        let added_bytes = self.delta.tail_mut().len() + self.after.len() + 16;
        self.before.tail_mut().reserve(added_bytes);
        self.seal();
        self.delta.tail_mut().shrink_to(4096);
        self.after.shrink_to(4096);
        self.due = None;
        self.last_write = now;
        (self.answer_bytes, self.rows_bytes, self.view_bytes) = (0, self.held_rows_bytes, 0);
        (self.sample_bytes, self.frames) = (0, self.frames.wrapping_add(1));
        Some(std::mem::take(&mut self.before)).filter(|frame| !frame.is_empty())
    }

    /// Whether the changes have doubled since they were last merged.
    pub(super) fn is_worth_merging(&self, at_least: usize) -> bool {
        self.delta.len() > at_least.max(self.merged_bytes * 2)
    }

    pub(super) fn merge(&mut self, merge: impl FnOnce(&[u8]) -> Vec<u8>) {
        self.delta = merge(&self.delta.joined()).into();
        self.merged_bytes = self.delta.len();
    }

    pub(super) fn is_scheduled(&self) -> bool {
        self.due.is_some()
    }

    pub(super) fn len(&self) -> usize {
        self.before.len() + self.delta.len() + self.after.len()
    }

    /// The part of that which other clients' outboxes may have too.
    pub(super) fn shared_len(&self) -> usize {
        self.before.shared_len() + self.delta.shared_len()
    }

    /// The rest, with what is held.
    pub(super) fn memory(&self) -> usize {
        self.len() - self.shared_len()
            + self.held_bytes
            + self.held.len() * size_of::<(Position, Held)>()
    }

    /// How far behind the client is. The answers that it waits for have bounds of their own.
    pub(super) fn backlog(&self) -> usize {
        let asked = self.rows_bytes - self.held_rows_bytes + self.view_bytes + self.sample_bytes;
        self.len().saturating_sub(asked)
    }

    /// Whether this is the write that was last scheduled. If so, it is scheduled no more.
    pub(super) fn claim(&mut self, now: Moment) -> bool {
        self.due.take_if(|due| *due <= now).is_some()
    }
}

fn take_room(taken: &mut usize, bytes: usize, room: usize) -> bool {
    let has_room = bytes == 0 || *taken == 0 || *taken + bytes <= room;
    *taken += if has_room { bytes } else { 0 };
    has_room
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(position: u64, time_us: i64) -> Dated {
        let (position, time) = (Position(position), Timestamp(time_us));
        Dated { position, time }
    }

    /// The steps that come before updates which are made at these times.
    fn steps(outbox: &mut Outbox, times_us: &[i64]) -> Vec<Option<u64>> {
        let step = |&time_us: &i64| {
            outbox.add(at(outbox.position.0 + 1, time_us), QueryId(0), &[]);
            match wire::take(&mut &outbox.take_frame(Moment(0))?.joined()[..]) {
                Ok(ServerMessage::Time { step_ms }) => Some(step_ms),
                _ => None,
            }
        };
        times_us.iter().map(step).collect()
    }

    #[test]
    fn a_client_that_asks_is_told_each_step_of_time_and_loses_nothing_to_rounding() {
        let mut outbox = Outbox::default();
        assert_eq!(steps(&mut outbox, &[4000]), [None]);

        outbox.start_timestamps();
        let told = steps(&mut outbox, &[5000, 5600, 6200, 1000, 56_900]);
        assert_eq!(told, [Some(5), None, Some(1), None, Some(50)]);
    }

    #[test]
    fn the_time_of_a_swap_follows_all_that_was_waiting() {
        let mut outbox = Outbox::default();
        outbox.start_timestamps();
        outbox.add(at(1, 5000), QueryId(0), &[]);
        outbox.say(&ServerMessage::Sampled {
            query: QueryId(1),
            position: Position(1),
            pieces: Bytes::new(),
        });
        outbox.say_swap(at(2, 9000), Some(Kept::default()), &ServerMessage::Pong);

        let frame = outbox.take_frame(Moment(0)).unwrap();
        let (frame, mut told) = (frame.joined(), Vec::new());
        let mut rest = &frame[..];
        while !rest.is_empty() {
            told.push(wire::take::<ServerMessage>(&mut rest).unwrap());
        }
        assert!(matches!(
            told[..],
            [
                ServerMessage::Time { step_ms: 5 },
                ServerMessage::Update { .. },
                ServerMessage::Sampled { .. },
                ServerMessage::Time { step_ms: 4 },
                ServerMessage::Kept(_),
                ServerMessage::Pong
            ]
        ));
    }

    #[test]
    fn a_held_answer_takes_memory_and_room_until_it_is_written_and_is_no_backlog() {
        let mut outbox = Outbox::default();
        let (encoded, rows_bytes) = (vec![0; 1000], 1000);
        assert!(outbox.take_room_for_rows(rows_bytes, 1500));
        outbox.hold(
            Position(2),
            Held::Message {
                encoded,
                rows_bytes,
            },
        );

        assert!(outbox.release(Position(1)).is_none());
        assert!(outbox.take_frame(Moment(0)).is_none());
        assert!(outbox.memory() >= 1000);
        assert!(!outbox.take_room_for_rows(1000, 1500));

        assert!(outbox.release(Position(2)).is_some());
        assert_eq!(outbox.backlog(), 0);
        assert!(outbox.take_frame(Moment(0)).unwrap().len() > 1000);
        assert_eq!(outbox.memory(), 0);
        assert!(outbox.take_room_for_rows(1000, 1500));
    }
}
