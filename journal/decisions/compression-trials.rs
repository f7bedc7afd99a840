//! Compares encodings on captured frames. See `compression.md`.
//!
//! Usage: trials CAPTURE. A capture is a run of records: a connection, a time in milliseconds and a length, each a
//! little-endian u32, then 1 if the client sent the frame, and then the frame. It needs `reprise-types`, `zstd`,
//! and `flate2` with `zlib-rs`. Each connection is played several times over, in order of time, so that a
//! context has left the caches by its next frame, as on a node.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Instant;

use flate2::{Compress, Compression, FlushCompress};
use reprise_types::protocol::compression::{Compressor, Decompressor};
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{Field, QueryId, Reader, Schema, TableId, Type, wire, write_length};

const CONNECTIONS: usize = 1700;
/// Entering is left out.
const SETTLING_MS: u32 = 5000;

struct Frame {
    connection: usize,
    at_ms: u32,
    counts: bool,
    bytes: Vec<u8>,
    varints: Vec<u8>,
}

#[derive(Default)]
struct Session {
    began_ms: u32,
    schema: Option<Arc<Schema>>,
    asked: BTreeMap<u64, Vec<QueryId>>,
    tables: BTreeMap<QueryId, TableId>,
}

fn narrow<'a>(out: &mut Vec<u8>, fields: impl Iterator<Item = &'a Field>, bytes: &[u8]) {
    let mut reader = Reader::new(bytes);
    for field in fields {
        let value = field.ty.take(&mut reader).unwrap();
        let number = || value.iter().fold(0, |it, &byte| it << 8 | u64::from(byte));
        match field.ty {
            Type::U16 | Type::U32 | Type::U64 | Type::Duration => write_length(out, number()),
            Type::I16 | Type::I32 | Type::I64 | Type::Timestamp => {
                let signed = number().wrapping_sub(1 << (8 * value.len() - 1)) as i64;
                write_length(out, (signed << 1 ^ signed >> 63) as u64);
            }
            _ => out.extend_from_slice(value),
        }
    }
}

impl Session {
    /// The same frame, with varints for all integers in rows and keys.
    fn with_varints(&mut self, mut frame: &[u8]) -> Vec<u8> {
        let mut out = Vec::new();
        while !frame.is_empty() {
            let mut message = wire::take(&mut frame).unwrap();
            match &mut message {
                ServerMessage::Welcome(it) => self.schema = Some(it.schema.clone()),
                ServerMessage::Update { delta, .. } => *delta = self.narrow_delta(delta).into(),
                ServerMessage::Subscribed {
                    request,
                    result: Ok(it),
                } => {
                    self.tables.extend(
                        self.asked[&request.0]
                            .iter()
                            .copied()
                            .zip(it.tables.clone()),
                    );
                    it.delta = self.narrow_delta(&it.delta).into();
                }
                _ => {}
            }
            wire::write(&mut out, &message);
        }
        out
    }

    fn narrow_delta(&self, changes: &[u8]) -> Vec<u8> {
        let (mut out, mut section, mut first, mut second) = (vec![], vec![], vec![], vec![]);
        for (query, operations) in delta::sections(changes).map(Result::unwrap) {
            let table = self.schema.as_ref().unwrap().table(self.tables[&query]);
            section.clear();
            for operation in delta::operations(operations).map(Result::unwrap) {
                first.clear();
                second.clear();
                match operation {
                    Operation::Put(row) | Operation::Event(row) => {
                        narrow(&mut first, table.columns.iter(), row)
                    }
                    Operation::Remove(key) | Operation::Patch { key, .. } => {
                        narrow(&mut first, table.key_columns(), key)
                    }
                }
                match operation {
                    Operation::Put(_) => Operation::Put(&first),
                    Operation::Event(_) => Operation::Event(&first),
                    Operation::Remove(_) => Operation::Remove(&first),
                    Operation::Patch { mask, values, .. } => {
                        let changed = table
                            .columns
                            .iter()
                            .enumerate()
                            .filter(|it| mask >> it.0 & 1 == 1);
                        narrow(&mut second, changed.map(|it| it.1), values);
                        Operation::Patch {
                            key: &first,
                            mask,
                            values: &second,
                        }
                    }
                }
                .write(&mut section);
            }
            delta::write_section(&mut out, query, &section);
        }
        out
    }
}

fn resident_bytes() -> f64 {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<f64>().unwrap() * 4096.0
}

fn deflate(stream: &mut Compress, bytes: &[u8]) -> usize {
    let mut out = Vec::with_capacity(bytes.len() + 128);
    stream
        .compress_vec(bytes, &mut out, FlushCompress::Sync)
        .unwrap();
    out.len() - 4
}

fn main() {
    let capture = std::fs::read(std::env::args().nth(1).unwrap()).unwrap();
    let only = std::env::args().nth(2).unwrap_or_default();
    let (mut reader, mut frames) = (Reader::new(&capture), Vec::new());
    let (mut sessions, mut numbers) = (Vec::<Session>::new(), BTreeMap::new());
    while !reader.rest().is_empty() {
        let [id, at_ms, length] = [(); 3].map(|()| u32::from_le_bytes(reader.array().unwrap()));
        let (is_from_client, mut bytes) = (
            reader.byte().unwrap() == 1,
            reader.take(length as usize).unwrap(),
        );
        let connection = *numbers.entry(id).or_insert_with(|| {
            sessions.push(Session {
                began_ms: at_ms,
                ..Session::default()
            });
            sessions.len() - 1
        });
        let session = &mut sessions[connection];
        while is_from_client && !bytes.is_empty() {
            if let ClientMessage::Subscribe(it) | ClientMessage::Resubscribe(it, _) =
                wire::take(&mut bytes).unwrap()
            {
                session
                    .asked
                    .insert(it.request.0, it.add.iter().map(|it| it.0).collect());
            }
        }
        if !is_from_client {
            let (counts, varints) = (
                at_ms >= session.began_ms + SETTLING_MS,
                session.with_varints(bytes),
            );
            frames.push(Frame {
                connection,
                at_ms,
                counts,
                bytes: bytes.to_vec(),
                varints,
            });
        }
    }
    let ends = BTreeMap::from_iter(frames.iter().map(|it| (it.connection, it.at_ms)));
    let seconds = ends
        .iter()
        .map(|(&it, end)| end.saturating_sub(sessions[it].began_ms + SETTLING_MS));
    let seconds = f64::from(seconds.sum::<u32>()) / 1000.0;
    let copies = CONNECTIONS.div_ceil(sessions.len());
    let per_s = frames.iter().filter(|it| it.counts).count() as f64 / seconds;
    println!(
        "{} connections, {seconds:.0} s, {per_s:.1} frames a second",
        sessions.len()
    );

    type Codec = Box<dyn FnMut(&Frame) -> usize>;
    let mut kept = Vec::new();
    let mut trial = |name: &str, new: &dyn Fn() -> Codec| {
        if !only.is_empty() && name != only {
            return;
        }
        let before = resident_bytes();
        let mut codecs = Vec::from_iter((0..copies * sessions.len()).map(|_| new()));
        let (began, mut bytes) = (Instant::now(), 0);
        for run in frames.chunks(64) {
            for copy in codecs.chunks_mut(sessions.len()) {
                bytes += run
                    .iter()
                    .map(|it| copy[it.connection](it) * usize::from(it.counts))
                    .sum::<usize>();
            }
        }
        let micros = began.elapsed().as_secs_f64() * 1e6 / (copies * frames.len()) as f64;
        let (bytes, memory) = (
            bytes as f64 / copies as f64 / seconds,
            (resident_bytes() - before) / codecs.len() as f64,
        );
        // For 250,000 players: $0.05 a GB, with 76 bytes of headers; $0.044 a core; $0.005 a GB of memory.
        let hour = 250_000.0
            * ((bytes + 76.0 * per_s) * 3600.0 * 0.05e-9
                + micros * per_s * 0.044e-6
                + memory * 0.005e-9);
        println!(
            "{name:32} {bytes:6.0} B/s {micros:6.2} us a frame {:6.1} KiB  ${hour:.0}",
            memory / 1024.0
        );
        kept.push(codecs);
    };
    let stream =
        |level, window| Compress::new_with_window_bits(Compression::new(level), false, window);
    let slots =
        |it: &mut Compressor, frame: &[u8]| it.compress(frame).unwrap_or_else(|| frame.to_vec());
    trial("plain", &|| Box::new(|it| it.bytes.len()));
    trial("varints", &|| Box::new(|it| it.varints.len()));
    trial("slots", &|| {
        let mut compressor = Compressor::default();
        Box::new(move |it| slots(&mut compressor, &it.bytes).len())
    });
    trial("slots, and decompressing", &|| {
        let (mut compressor, mut decompressor, mut out) =
            (Compressor::default(), Decompressor::default(), vec![]);
        Box::new(move |it| match compressor.compress(&it.bytes) {
            Some(sent) => decompressor
                .decompress(&sent, &mut out)
                .map(|()| sent.len())
                .unwrap(),
            None => it.bytes.len(),
        })
    });
    trial("varints, slots", &|| {
        let mut compressor = Compressor::default();
        Box::new(move |it| slots(&mut compressor, &it.varints).len())
    });
    for (level, window) in [(1, 12), (6, 15)] {
        trial(&format!("deflate {level}, window {window}"), &|| {
            let mut stream = stream(level, window);
            Box::new(move |it| deflate(&mut stream, &it.bytes))
        });
    }
    trial("varints, deflate 6, window 15", &|| {
        let mut stream = stream(6, 15);
        Box::new(move |it| deflate(&mut stream, &it.varints))
    });
    trial("slots, deflate 6, window 15", &|| {
        let (mut compressor, mut stream) = (Compressor::default(), stream(6, 15));
        Box::new(move |it| deflate(&mut stream, &slots(&mut compressor, &it.bytes)))
    });
    trial("zstd 3, window 15", &|| {
        let mut stream = zstd::Encoder::new(Vec::new(), 3).unwrap();
        for it in [
            zstd::zstd_safe::CParameter::WindowLog,
            zstd::zstd_safe::CParameter::HashLog,
            zstd::zstd_safe::CParameter::ChainLog,
        ] {
            stream.set_parameter(it(15)).unwrap();
        }
        Box::new(move |it| {
            stream.get_mut().clear();
            stream
                .write_all(&it.bytes)
                .and_then(|()| stream.flush())
                .unwrap();
            stream.get_ref().len()
        })
    });
}
