//! Whatever a data folder's log holds. If it opens, it must take a write and read the same again.
//!
//! The input is a flaw, and then segments end to end. Their checksums and links are put right as
//! `docs/internals/formats.md` describes them, and the flaw comes after, so both kinds of damage are tried.

use std::sync::Arc;

use reprise_node::Tuning;
use reprise_types::{Bytes, ClusterId, Epoch, LogIndex, NodeId, WorldId, seal};
use reprise_wal::{Entry, Folder, Log, LogOptions, Owner, Record, RecordBody};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::rig::cluster::Cluster;
use crate::rig::folder::Memory;
use crate::rig::game::requests;

const OWNER: Owner = Owner {
    cluster: ClusterId(1),
    node: NodeId(1),
};
const OPTIONS: LogOptions = LogOptions {
    segment_bytes: 600,
    padding_bytes: 0,
    nonce: 1,
};
const MAGIC: &[u8] = b"RepriLog";
const HEADER_BYTES: usize = 56;
const VERDICT_BYTES: usize = 8;

pub fn run(bytes: &[u8]) {
    let [high, low, flaw, bytes @ ..] = bytes else {
        return;
    };
    let mut bytes = bytes.to_vec();
    let starts = (0..bytes.len()).filter(|&at| bytes[at..].starts_with(MAGIC));
    let bounds: Vec<_> = starts.chain([bytes.len()]).collect();

    let mut checksum = 0;
    let seal = |it: &[usize]| seal_segment(&mut bytes[it[0]..it[1]], &mut checksum);
    let numbers: Vec<_> = bounds.windows(2).map(seal).collect();
    if let Some(byte) = bytes.get_mut(usize::from_be_bytes([0, 0, 0, 0, 0, 0, *high, *low])) {
        *byte ^= flaw;
    }

    let folder = Arc::new(Memory::default());
    for (number, bounds) in numbers.into_iter().zip(bounds.windows(2)) {
        folder.put(&format!("log-{number:010}"), &bytes[bounds[0]..bounds[1]]);
    }
    open_twice(&folder);
}

fn open_twice(folder: &Arc<Memory>) {
    let open = || Log::open(folder.clone(), None, OWNER, OPTIONS);
    let Ok((mut log, mut first)) = open() else {
        return;
    };
    assert!(
        first.recovery_reason.is_some(),
        "nothing vouches for this log"
    );
    for (&world, held) in &mut first.worlds {
        let last = held.base.0.0 + held.entries.len() as u64;
        assert!((held.base.0.0..=last).contains(&held.commit.0));

        if let Some(next) = last.checked_add(1) {
            let (epoch, data) = (Epoch(1), Bytes::from_static(b"more"));
            let (first, entries) = (LogIndex(next), vec![Entry { epoch, data }]);
            held.entries.extend(entries.clone());
            let body = RecordBody::Entries { first, entries };
            log.append(vec![Record { world, body }]);
        }
    }
    match log
        .sync()
        .map_err(|it| it.to_string())
        .and_then(|()| open().map_err(|it| it.to_string()))
    {
        Ok((_, second)) => assert_eq!(second.worlds, first.worlds),
        Err(error) => assert!(error.contains("run out of numbers"), "{error}"),
    }
}

/// Returns the segment's number. `checksum` is that of the frame before.
fn seal_segment(segment: &mut [u8], checksum: &mut u64) -> u64 {
    let Some((header, mut rest)) = segment.split_first_chunk_mut::<HEADER_BYTES>() else {
        return 0;
    };
    let number = u64::from_le_bytes(words(header)[4]);
    words(header)[6] = xxh3_64(&header[..48]).to_le_bytes();
    let seed = xxh3_64(&[&4_u64.to_le_bytes(), &header[16..40]].concat());
    rest = rest.get_mut(VERDICT_BYTES..).unwrap_or_default();

    while let Some((header, after)) = std::mem::take(&mut rest).split_first_chunk_mut() {
        let length = u64::from_le_bytes(words(header)[4]).min(after.len() as u64);
        let items;
        (items, rest) = after.split_at_mut(length as usize);
        words(header)[1] = checksum.to_le_bytes();
        words(header)[4] = length.to_le_bytes();
        words(header)[5] = xxh3_64(items).to_le_bytes();
        *checksum = xxh3_64_with_seed(&header[..48], seed);
        words(header)[6] = checksum.to_le_bytes();
    }
    number
}

fn words(header: &mut [u8; HEADER_BYTES]) -> &mut [[u8; 8]] {
    header.as_chunks_mut().0
}

/// A real node's log at several lengths, with its entries cut short and some of them trimmed.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut cluster = Cluster::serving(3, &Tuning::default());
    for call in requests(0) {
        cluster.insist(&call);
    }
    let trim = |index| Record {
        world: WorldId(1),
        body: RecordBody::Trim {
            index: LogIndex(index),
            epoch: Epoch(1),
        },
    };
    cluster.writes.extend((1..8).map(|index| vec![trim(index)]));

    let folder = Arc::new(Memory::default());
    let (mut log, _) = Log::open(folder.clone(), None, OWNER, OPTIONS).unwrap();
    let write = |mut records: Vec<Record>| {
        for record in &mut records {
            if let RecordBody::Entries { entries, .. } = &mut record.body {
                // Without its seal, since what is left would not match it.
                for entry in entries {
                    entry.data = seal::contents(&entry.data)
                        .iter()
                        .take(8)
                        .copied()
                        .collect();
                }
            }
        }
        log.append(records);
        log.sync().unwrap();
        let segments = folder.list().unwrap().into_iter().map(|it| folder.get(&it));
        [0; 3].into_iter().chain(segments.flatten()).collect()
    };
    cluster.writes.into_iter().map(write).collect()
}
