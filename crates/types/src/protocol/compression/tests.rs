use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::protocol::delta::{self, Operation};
use crate::protocol::{ServerMessage, Swap};
use crate::{Bytes, Position, QueryId, RequestId, wire};

/// What a client makes of a frame, which does not depend on where sections end.
#[derive(Debug, PartialEq)]
enum Part {
    Message(ServerMessage),
    Operation(QueryId, Vec<u8>),
}

fn parts(mut frame: &[u8]) -> Vec<Part> {
    let mut parts = Vec::new();
    while !frame.is_empty() {
        let mut message = wire::take(&mut frame).unwrap();
        let changes = match &mut message {
            ServerMessage::Update { delta, .. } => std::mem::take(delta),
            ServerMessage::Subscribed { result: Ok(it), .. } => std::mem::take(&mut it.delta),
            _ => Bytes::new(),
        };
        parts.push(Part::Message(message));
        for (query, operations) in delta::sections(&changes).map(Result::unwrap) {
            for operation in delta::operations(operations) {
                parts.push(Part::Operation(query, written(operation.unwrap())));
            }
        }
    }
    parts
}

fn written(operation: Operation<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    operation.write(&mut bytes);
    bytes
}

fn update(position: u64, query: u32, operations: &[u8]) -> Vec<u8> {
    let (mut changes, mut frame) = (Vec::new(), Vec::new());
    delta::write_section(&mut changes, QueryId(query), operations);
    ServerMessage::write_update(&mut frame, Position(position), &changes);
    frame
}

fn moved(id: u64, x: u32, y: u32) -> Vec<u8> {
    written(Operation::Patch {
        key: &id.to_be_bytes(),
        mask: 0b110,
        values: &[x.to_be_bytes(), y.to_be_bytes()].concat(),
    })
}

#[derive(Default)]
struct Connection(Compressor, Decompressor);

impl Connection {
    /// Checks that the frame arrives, and returns what was sent.
    fn send(&mut self, frame: &[u8]) -> Vec<u8> {
        let Some(sent) = self.0.compress(frame) else {
            assert!(!is_compressed(frame));
            return frame.to_vec();
        };
        assert!(is_compressed(&sent));
        let mut plain = Vec::new();
        self.1.decompress(&sent, &mut plain).unwrap();
        assert_eq!(parts(&plain), parts(frame));
        sent
    }
}

/// Few values and lengths, so that slots are often found.
fn some_bytes() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![4 => 0..4_usize, 2 => 50..58_usize, 1 => 0..600_usize];
    length.prop_flat_map(|it| vec(prop_oneof![4 => Just(0), 1 => any::<u8>()], it))
}

fn some_delta() -> impl Strategy<Value = Bytes> {
    let operation = (0..5_u64, some_bytes(), some_bytes()).prop_map(|(kind, key, values)| {
        let (key, values) = (&key[..], &values[..]);
        written(match kind {
            0 => Operation::Put(key),
            1 => Operation::Remove(key),
            2 => Operation::Event(key),
            mask => Operation::Patch { key, mask, values },
        })
    });
    let query = prop_oneof![0..2_u32, Just(u32::MAX)];
    vec((query, vec(operation, 0..8)), 0..5).prop_map(|sections| {
        let mut changes = Vec::new();
        for (query, operations) in sections {
            delta::write_section(&mut changes, QueryId(query), &operations.concat());
        }
        changes.into()
    })
}

fn some_frame() -> impl Strategy<Value = Vec<u8>> {
    let message = (0..4, 0..1000_u64, some_delta()).prop_map(|(kind, position, delta)| {
        let position = Position(position);
        match kind {
            0 => ServerMessage::Pong,
            1 => ServerMessage::Subscribed {
                request: RequestId(7),
                result: Ok(Swap {
                    position,
                    tables: Vec::new(),
                    resumed: false,
                    delta,
                }),
            },
            _ => ServerMessage::Update { position, delta },
        }
    });
    vec(message, 0..4).prop_map(|it| it.iter().flat_map(wire::encode).collect())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_frame_arrives_as_the_slots_fill_and_are_used_again(frames in vec(some_frame(), 0..60)) {
        let mut connection = Connection::default();
        for frame in frames {
            connection.send(&frame);
        }
    }

    #[test]
    fn a_damaged_frame_panics_neither_end(
        frames in vec((some_frame(), any::<usize>(), any::<u8>()), 0..20),
    ) {
        let Connection(mut compressor, mut decompressor) = Connection::default();
        for (mut frame, place, byte) in frames {
            let damage = |bytes: &mut Vec<u8>| {
                let place = place % bytes.len().max(1);
                bytes.get_mut(place).map(|it| *it = byte)
            };
            damage(&mut frame);
            let mut sent = compressor.compress(&frame).unwrap_or(frame);
            damage(&mut sent);
            _ = decompressor.decompress(&sent, &mut Vec::new());
        }
    }
}

#[test]
fn a_patch_comes_to_a_slots_number_and_the_bytes_that_tend_to_change() {
    let mut connection = Connection::default();
    connection.send(&update(
        1000,
        3,
        &[moved(7, 500, 600), moved(8, 505, 605)].concat(),
    ));

    let sent = connection.send(&update(1002, 3, &moved(7, 501, 605)));

    assert_eq!(sent, [UPDATE, 2, 0, 0x5d, 0xf5, 7]);
}

#[test]
fn a_long_key_is_sent_once() {
    let patch = |row: u8, value: u8| {
        let (key, values) = (&[row; 16], &[0, value]);
        update(
            1,
            0,
            &written(Operation::Patch {
                key,
                mask: 2,
                values,
            }),
        )
    };
    let mut connection = Connection::default();
    let sizes = [1, 2, 3].map(|value| [1, 2].map(|row| connection.send(&patch(row, value)).len()));
    assert_eq!(sizes[2], [4, 4]);
}

#[test]
fn the_size_of_one_querys_rows_does_not_depend_on_what_anothers_hold() {
    let size_after = |guess: &[u8]| {
        let mut connection = Connection::default();
        connection.send(&update(1, 0, &written(Operation::Put(guess))));
        let secret = update(2, 1, &written(Operation::Put(b"the secret")));
        connection.send(&secret).len()
    };
    assert_eq!(size_after(b"the secret"), size_after(b"other text"));
}

#[test]
fn a_frame_that_begins_with_a_welcome_goes_as_it_is() {
    let frame = [
        &[ServerMessage::WELCOME][..],
        &update(1, 0, &moved(1, 2, 3)),
    ]
    .concat();
    assert_eq!(Compressor::default().compress(&frame), None);
}

#[test]
fn the_frame_that_grows_most_is_within_a_clients_bound() {
    let empty_rows = vec![0; Compressor::MAX_FRAME_BYTES - 16];
    let sent = Connection::default().send(&update(1, u32::MAX, &empty_rows));
    assert!(is_compressed(&sent));
}

#[test]
fn a_frame_that_would_come_to_too_much_is_refused_before_it_does() {
    let filled = vec![UPDATE, 0, FILL, SLOT_BYTES as u8, 0];
    let (frame, mut out) = ([filled, vec![0; 1 << 20]].concat(), Vec::new());

    let result = Decompressor::default().decompress(&frame, &mut out);

    assert!(result.unwrap_err().0.contains("too much"));
    assert!(out.len() <= MAX_DECOMPRESSED_BYTES);
}

#[test]
fn a_frame_that_breaks_the_format_is_refused() {
    for frame in [
        &[UPDATE, 0, 0, 0][..],
        &[UPDATE, 0, COPY, 255, 0],
        &[UPDATE, 0, FILL, 1, 0b10, 9],
        &[UPDATE, 0, FILL, 1, 1, 9, 0],
        &[UPDATE, 0, FILL, 49, 0],
        &[MESSAGES, 1, 5, 0, 0],
        &[MESSAGES, 2, 5],
    ] {
        let result = Decompressor::default().decompress(frame, &mut Vec::new());
        assert!(result.is_err(), "{frame:?}");
    }
}
