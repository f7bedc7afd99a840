//! Letting other worlds' messages pass a very large one, or a large one that follows others.
//!
//! It waits here and crosses in parts, only a few of which are on their way at once. Its own world's later messages
//! wait behind it. So each world's messages keep their order, and the link still has one order for all that crosses it.
//! Worlds that have some waiting take turns, which may end within a message.

use std::collections::{BTreeMap, VecDeque};

use reprise_types::{Bytes, Moment, WorldId};

use super::{InFlightKey, Part};
use crate::limits::{
    CHUNK_QUEUE_TIME, CHUNKING_THRESHOLD_BYTES, LEAST_CHUNK_WINDOW_BYTES, MAX_CHUNK_WINDOW_BYTES,
    MAX_WAITING_CHUNKED_BYTES, PART_BYTES,
};

pub(super) struct ChunkedMessage {
    pub number: u64,
    pub bytes: Bytes,
    pub key: Option<InFlightKey>,
    pub since: Moment,
}

/// What one world has waiting.
struct Lane {
    world: WorldId,
    chunked_messages: VecDeque<ChunkedMessage>,
    /// How much of the first has gone.
    offset: usize,
    /// Those of the chunked messages, most of which have none.
    in_flight: VecDeque<InFlightKey>,
    /// Whether a later message has been dropped. The peer must learn of that after these, which it may have undone.
    has_gap: bool,
}

/// The next thing to send, and what is to be done once it has been.
pub(super) struct Dispatch {
    pub part: Part,
    pub key: Option<(WorldId, InFlightKey)>,
    pub precedes_gap: bool,
}

/// Those that one link has yet to send.
#[derive(Default)]
pub(super) struct ChunkedMessages {
    lanes: VecDeque<Lane>,
    waiting_bytes: usize,
    /// Those that name a [module](super::modules), each with the earlier one that has yet to take it across.
    pub(super) followers: BTreeMap<u64, u64>,
    /// The chunked messages that had not all gone when their world's turn ended.
    paused: Vec<u64>,
    /// How much the first lane has been let send after the chunked message that began its turn.
    turn_bytes: usize,
    /// The sequence and size of each large message that is on its way uncut.
    wholes: VecDeque<(u64, usize)>,
    /// The sequence and size of each part that is on its way, and the sum of those sizes.
    flights: VecDeque<(u64, usize)>,
    flying_bytes: usize,
    /// When each recent one was known to have come, and its size, and the sum of those.
    landings: VecDeque<(Moment, usize)>,
    landed_bytes: usize,
}

impl ChunkedMessages {
    /// Since when that world's next message has waited, if one does.
    pub(super) fn waiting_since(&self, world: WorldId) -> Option<Moment> {
        Some(
            self.lanes
                .iter()
                .find(|it| it.world == world)?
                .chunked_messages[0]
                .since,
        )
    }

    pub(super) fn is_waiting(&self, number: u64) -> bool {
        let mut all = self.lanes.iter().flat_map(|it| &it.chunked_messages);
        all.any(|it| it.number == number)
    }

    pub(super) fn holds(&self, (world, key): (WorldId, InFlightKey)) -> bool {
        (self.lanes.iter()).any(|it| it.world == world && it.in_flight.contains(&key))
    }

    /// Whether a message may cross uncut. If so, it counts against later ones until it has come.
    pub(super) fn admit_whole(&mut self, sequence: u64, bytes: usize) -> bool {
        if bytes <= PART_BYTES {
            return true;
        }
        let fits =
            self.wholes.iter().map(|it| it.1).sum::<usize>() + bytes <= CHUNKING_THRESHOLD_BYTES;
        self.wholes.extend(fits.then_some((sequence, bytes)));
        fits
    }

    /// Returns whether there was room.
    pub(super) fn add(&mut self, world: WorldId, chunked: ChunkedMessage) -> bool {
        if self.waiting_bytes >= MAX_WAITING_CHUNKED_BYTES {
            return false;
        }
        self.waiting_bytes += chunked.bytes.len();
        match self.lanes.iter_mut().find(|it| it.world == world) {
            Some(lane) => {
                lane.in_flight.extend(chunked.key);
                lane.chunked_messages.push_back(chunked);
            }
            None => self.lanes.push_back(Lane {
                world,
                in_flight: chunked.key.into_iter().collect(),
                chunked_messages: [chunked].into(),
                offset: 0,
                has_gap: false,
            }),
        }
        true
    }

    pub(super) fn on_dropped(&mut self, world: WorldId) {
        let lanes = self.lanes.iter_mut().filter(|it| it.world == world);
        lanes.for_each(|it| it.has_gap = true);
    }

    /// Drops them all, and returns whether there were any.
    pub(super) fn abandon(&mut self) -> bool {
        !std::mem::take(self).lanes.is_empty()
    }

    /// The part that is to have this sequence, if there is one and it is time for it.
    pub(super) fn next(&mut self, sequence: u64, now: Moment) -> Option<Dispatch> {
        let is_old = |it: &mut (Moment, usize)| now.since(it.0) > CHUNK_QUEUE_TIME;
        while let Some((_, bytes)) = self.landings.pop_front_if(is_old) {
            self.landed_bytes -= bytes;
        }
        let window = (LEAST_CHUNK_WINDOW_BYTES + self.landed_bytes).min(MAX_CHUNK_WINDOW_BYTES);
        let is_free = |it: &Lane| !self.followers.contains_key(&it.chunked_messages[0].number);
        let free = (self.lanes.iter().position(is_free)).filter(|_| self.flying_bytes < window)?;
        self.lanes.rotate_left(free);
        let lane = &mut self.lanes[0];

        let chunked = &lane.chunked_messages[0];
        let (offset, end) = (
            lane.offset,
            chunked.bytes.len().min(lane.offset + PART_BYTES),
        );
        let is_last = end == chunked.bytes.len();
        self.paused.retain(|&it| it != chunked.number);
        let part = Part {
            chunked: chunked.number,
            offset,
            is_last,
            bytes: chunked.bytes.slice(offset..end),
            paused: self.paused.clone(),
        };
        let key = chunked.key.filter(|_| is_last).map(|it| (lane.world, it));
        self.flights.push_back((sequence, end - offset));
        self.flying_bytes += end - offset;
        lane.offset = if is_last { 0 } else { end };

        let mut precedes_gap = false;
        if is_last {
            self.followers.retain(|_, it| *it != part.chunked);
            lane.chunked_messages.pop_front();
            lane.in_flight.pop_front_if(|_| key.is_some());
            self.waiting_bytes -= end;
            // A busy world's lane may never be empty, so its turn has to end.
            let turn_bytes = std::mem::take(&mut self.turn_bytes);
            match lane
                .chunked_messages
                .front()
                .map(|it| turn_bytes + it.bytes.len())
            {
                None => precedes_gap = self.lanes.pop_front().is_some_and(|it| it.has_gap),
                Some(bytes) if bytes > CHUNKING_THRESHOLD_BYTES => self.lanes.rotate_left(1),
                Some(bytes) => self.turn_bytes = bytes,
            }
        } else if end.is_multiple_of(CHUNKING_THRESHOLD_BYTES)
            && chunked.bytes.len() > end + PART_BYTES
        {
            self.paused.push(chunked.number);
            self.lanes.rotate_left(1);
        }
        Some(Dispatch {
            part,
            key,
            precedes_gap,
        })
    }

    pub(super) fn on_received(&mut self, sequence: u64, now: Moment) {
        self.wholes.retain(|it| it.0 > sequence);
        while let Some((_, bytes)) = self.flights.pop_front_if(|it| it.0 <= sequence) {
            self.flying_bytes -= bytes;
            self.landings.push_back((now, bytes));
            self.landed_bytes += bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha12Rng;

    use super::*;
    use crate::peers::Assembly;

    const LARGE: usize = CHUNKING_THRESHOLD_BYTES + 1;
    const HUGE: usize = 3 * CHUNKING_THRESHOLD_BYTES;

    /// Each is for a world and of a size, and is filled with its number.
    fn waiting(chunked_messages: &[(u64, usize)]) -> ChunkedMessages {
        let mut waiting = ChunkedMessages::default();
        for (number, &(world, size)) in (1..).zip(chunked_messages) {
            let (bytes, key) = (vec![number as u8; size].into(), None);
            let chunked = ChunkedMessage {
                number,
                bytes,
                key,
                since: Moment(0),
            };
            assert!(waiting.add(WorldId(world), chunked));
        }
        waiting
    }

    /// The numbers of those that come whole, and 0 for a gap.
    fn carry(mut chunked_messages: ChunkedMessages, is_lost: impl Fn(u64) -> bool) -> Vec<u8> {
        let (mut assembly, mut arrivals, now) = (Assembly::default(), Vec::new(), Moment(0));
        for sequence in 1.. {
            let Some(it) = chunked_messages.next(sequence, now) else {
                break;
            };
            chunked_messages.on_received(sequence, now);
            if !is_lost(sequence)
                && let Some(whole) = assembly.take(it.part, now)
            {
                assert!(matches!(whole.len(), 1 | LARGE | HUGE));
                assert!(whole == vec![whole[0]; whole.len()]);
                arrivals.push(whole[0]);
            }
            arrivals.extend(it.precedes_gap.then_some(0));
        }
        assert_eq!(
            (
                chunked_messages.waiting_bytes,
                chunked_messages.paused.len()
            ),
            (0, 0)
        );
        assert_eq!(assembly.held_bytes(), 0);
        arrivals
    }

    #[test]
    fn worlds_take_turns_and_each_ones_messages_and_losses_keep_their_order() {
        let mut chunked_messages = waiting(&[(1, LARGE), (2, LARGE), (1, 1), (1, LARGE), (2, 1)]);
        chunked_messages.on_dropped(WorldId(2));

        assert_eq!(carry(chunked_messages, |_| false), [1, 3, 2, 5, 0, 4]);
    }

    #[test]
    fn a_world_that_always_has_more_to_send_does_not_keep_its_turn() {
        let (mut chunked_messages, now) = (waiting(&[(1, LARGE), (2, LARGE)]), Moment(0));
        let parts = LARGE.div_ceil(PART_BYTES) as u64;
        for sequence in 3..3 + 3 * parts {
            let more = ChunkedMessage {
                number: sequence,
                bytes: vec![0; PART_BYTES].into(),
                key: None,
                since: now,
            };
            assert!(chunked_messages.add(WorldId(1), more));
            assert!(chunked_messages.next(sequence, now).is_some());
            chunked_messages.on_received(sequence, now);
        }

        assert_eq!(chunked_messages.waiting_since(WorldId(2)), None);
    }

    #[test]
    fn a_smaller_chunked_message_passes_another_worlds_very_large_one() {
        let mut chunked_messages = waiting(&[
            (1, 8 * CHUNKING_THRESHOLD_BYTES),
            (2, CHUNKING_THRESHOLD_BYTES / 2),
        ]);
        for sequence in 1..=(2 * CHUNKING_THRESHOLD_BYTES / PART_BYTES) as u64 {
            chunked_messages.next(sequence, Moment(0));
            chunked_messages.on_received(sequence, Moment(0));
        }

        let waiting_since = chunked_messages.waiting_since(WorldId(2));
        assert_eq!(waiting_since, None, "it waits for all of the other");
    }

    #[test]
    fn a_turn_that_ends_within_a_chunked_message_keeps_its_worlds_order() {
        let mut chunked_messages =
            waiting(&[(1, HUGE), (2, HUGE), (1, 1), (3, LARGE), (2, 1), (3, 1)]);
        chunked_messages.on_dropped(WorldId(1));

        assert_eq!(carry(chunked_messages, |_| false), [4, 6, 1, 3, 0, 2, 5]);
    }

    #[test]
    fn a_lost_part_spoils_only_its_own_chunked_message_and_leaves_nothing_held() {
        let context = (CHUNKING_THRESHOLD_BYTES / PART_BYTES) as u64;
        for lost in (0..6).flat_map(|it| [it * context + 1, (it + 1) * context]) {
            let chunked_messages = waiting(&[(1, HUGE), (2, HUGE), (2, 1)]);

            let survivor = 2 - ((lost - 1) / context % 2) as u8;
            assert_eq!(carry(chunked_messages, |it| it == lost), [survivor, 3]);
        }
    }

    #[test]
    fn as_many_as_may_wait_can_be_half_sent_at_once() {
        let size = CHUNKING_THRESHOLD_BYTES + PART_BYTES + 1;
        let worlds = MAX_WAITING_CHUNKED_BYTES.div_ceil(size) as u64;
        let sizes = (1..=worlds).map(|it| (it, if it == worlds { 64 << 20 } else { size }));
        let (mut chunked_messages, now) = (waiting(&Vec::from_iter(sizes)), Moment(0));

        let (mut assembly, mut sequence, mut wholes) = (Assembly::default(), 1, 0);
        while let Some(it) = chunked_messages.next(sequence, now) {
            chunked_messages.on_received(sequence, now);
            wholes += u64::from(assembly.take(it.part, now).is_some());
            sequence += 1;
        }
        assert_eq!(wholes, worlds);
    }

    /// Worlds add all that they may, and now and then the link fails at one end or the other.
    #[test]
    fn a_busy_link_loses_only_what_was_on_it_when_it_failed() {
        let (mut rng, now) = (ChaCha12Rng::seed_from_u64(1), Moment(0));
        let filler = Bytes::from(vec![0; 64 << 20]);
        let (mut chunked_messages, mut assembly) =
            (ChunkedMessages::default(), Assembly::default());
        let (mut expected, mut spoiled) = (VecDeque::new(), 0);
        for sequence in 1..40_000 {
            let most = [100, HUGE, HUGE, HUGE, filler.len()][rng.random_range(..5usize)];
            let (world, size) = (rng.random_range(..60u64), rng.random_range(1..=most));
            let chunked = ChunkedMessage {
                number: sequence,
                bytes: filler.slice(..size),
                key: None,
                since: now,
            };
            if chunked_messages.add(WorldId(world), chunked) {
                expected.push_back((world, sequence, size));
            }
            match rng.random_range(..8000u32) {
                0 => (_, expected) = (chunked_messages.abandon(), VecDeque::new()),
                1 => (assembly, spoiled) = (Assembly::default(), sequence),
                _ => {}
            }

            let Some(Dispatch { part, .. }) = chunked_messages.next(sequence, now) else {
                continue;
            };
            chunked_messages.on_received(sequence, now);
            let (number, is_last) = (part.chunked, part.is_last);
            let whole = assembly.take(part, now).map(|it| it.len());
            if is_last {
                let place = expected.iter().position(|it| it.1 == number).unwrap();
                let (world, _, size) = expected.remove(place).unwrap();
                assert!(expected.range(..place).all(|it| it.0 != world));
                assert!(whole == Some(size) || whole.is_none() && number < spoiled);
            }
        }
    }

    #[test]
    fn only_so_much_of_large_messages_is_on_its_way_uncut() {
        let (mut chunked_messages, half) =
            (ChunkedMessages::default(), CHUNKING_THRESHOLD_BYTES / 2);
        let sizes = [(1, LARGE), (2, half), (3, half), (4, half), (5, PART_BYTES)];
        let admitted = sizes.map(|(sequence, bytes)| chunked_messages.admit_whole(sequence, bytes));
        assert_eq!(admitted, [false, true, true, false, true]);

        chunked_messages.on_received(2, Moment(0));
        assert_eq!(
            [6, 7].map(|it| chunked_messages.admit_whole(it, half)),
            [true, false]
        );
    }

    #[test]
    fn no_run_of_lost_parts_joins_two_chunked_messages() {
        let parts = LARGE.div_ceil(PART_BYTES) as u64;
        for first in 1..=parts {
            let lost = first..first + parts;
            let chunked_messages = waiting(&[(1, LARGE), (1, LARGE), (1, 1)]);

            let expected: &[u8] = if first == 1 { &[2, 3] } else { &[3] };
            assert_eq!(carry(chunked_messages, |it| lost.contains(&it)), expected);
        }
    }

    #[test]
    fn little_more_is_on_its_way_than_has_lately_come() {
        let (mut chunked_messages, mut sequence) = (waiting(&[(1, 20 << 20)]), 0);
        let mut bytes_sent_at = |sent_at: Moment, landed_at| {
            chunked_messages.on_received(sequence, landed_at);
            while chunked_messages.next(sequence + 1, sent_at).is_some() {
                sequence += 1;
            }
            chunked_messages.flying_bytes / LEAST_CHUNK_WINDOW_BYTES
        };
        let now = Moment(0);

        assert_eq!([(); 4].map(|()| bytes_sent_at(now, now)), [1, 2, 4, 8]);
        assert_eq!(bytes_sent_at(now + CHUNK_QUEUE_TIME * 2, now), 1);
    }
}
