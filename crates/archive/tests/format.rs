//! An archive's files: what version 2 wrote must be read for ever, and nothing else may be trusted.

use std::sync::Arc;

use reprise_archive::{Archive, ArchiveError, Bucket, MemoryBucket, Stretch, Timeline};
use reprise_types::{Bytes, Epoch, LogIndex};
use reprise_wal::Entry;
use xxhash_rust::xxh3::xxh3_128;

const PATH: &str = "ember/0000000000000007/log/00000000000000000002_0";
const VERSION_2: &[u8] = include_bytes!("segment-v2");

fn archive(bucket: &Arc<MemoryBucket>) -> Archive {
    Archive::new(bucket.clone(), "ember", Timeline::first(7))
}

fn stretch(after: u64, last: u64) -> Stretch {
    let entry = |index: u64| Entry {
        epoch: Epoch(3),
        data: format!("entry {index}").into(),
    };
    Stretch {
        after: LogIndex(after),
        entries: (after + 1..=last).map(entry).collect(),
    }
}

fn read_alone(file: &[u8]) -> Result<Stretch, ArchiveError> {
    let bucket = Arc::new(MemoryBucket::default());
    bucket.put(PATH, Bytes::copy_from_slice(file)).unwrap();
    archive(&bucket).stretches(LogIndex(0))?.next().unwrap()
}

/// The file with one byte changed, and a checksum to match.
fn forged(place: usize, byte: u8) -> Vec<u8> {
    let mut covered = VERSION_2[..VERSION_2.len() - 16].to_vec();
    covered[place] = byte;
    covered.extend(xxh3_128(&covered).to_be_bytes());
    covered
}

#[test]
fn a_segment_of_version_2_is_read() {
    let found = read_alone(VERSION_2).unwrap();

    assert_eq!(found.entries, stretch(0, 2).entries);
}

#[test]
fn a_segment_of_version_1_is_refused_with_advice() {
    let error = read_alone(include_bytes!("segment-v1")).unwrap_err();

    assert!(matches!(error, ArchiveError::Older { version: 1, .. }));
    assert!(error.to_string().contains("the release that wrote it"));
}

#[test]
fn every_flipped_bit_and_every_truncation_is_damage_and_names_the_file() {
    let flip = |bit: usize| {
        let mut file = VERSION_2.to_vec();
        file[bit / 8] ^= 1 << (bit % 8);
        file
    };
    let cuts = (0..VERSION_2.len()).map(|length| VERSION_2[..length].to_vec());
    for file in (0..VERSION_2.len() * 8).map(flip).chain(cuts) {
        let error = read_alone(&file).unwrap_err().to_string();
        assert!(error.starts_with(&format!("{PATH} is damaged")), "{error}");
    }
}

#[test]
fn a_later_version_is_told_from_damage_and_no_forgery_causes_a_panic() {
    let later = read_alone(&forged(8, 3));
    assert!(matches!(later, Err(ArchiveError::Newer { version: 3, .. })));

    for place in 0..VERSION_2.len() - 16 {
        (0..=u8::MAX).for_each(|byte| drop(read_alone(&forged(place, byte))));
    }
}

#[test]
fn overlapping_segments_give_each_entry_once_and_strangers_are_ignored() {
    let bucket = Arc::new(MemoryBucket::default());
    let archive = archive(&bucket);
    for (after, last) in [(0, 4), (2, 3), (3, 9), (4, 6), (9, 10)] {
        archive.append(&stretch(after, last)).unwrap();
    }
    bucket
        .put(&archive.path("log/notes.txt"), Bytes::new())
        .unwrap();

    let read = archive.stretches(LogIndex(1)).unwrap();
    let entries = Vec::from_iter(read.flat_map(|it| it.unwrap().entries));

    assert_eq!(entries, stretch(1, 10).entries);
}

#[test]
fn an_entry_in_which_a_bit_has_flipped_is_not_archived() {
    let bucket = Arc::new(MemoryBucket::default());
    let mut stretch = Stretch::after(LogIndex(0));
    let sound = Entry::sealed(Epoch(3), b"pay 2");
    let data = [&sound.data[..sound.data.len() - 1], b"3"].concat().into();

    stretch.entries = vec![Entry { data, ..sound }];
    assert!(archive(&bucket).append(&stretch).is_err());
    assert_eq!(archive(&bucket).segments(LogIndex(0)).unwrap(), []);

    stretch.entries = vec![sound];
    archive(&bucket).append(&stretch).unwrap();
}
