//! The checksum that an entry keeps from where it was made.

use reprise_types::input::{Batch, Check, Input};
use reprise_types::{Epoch, LogIndex, Timestamp, wire};
use reprise_wal::{Entry, LogError, Record, RecordBody};

use crate::disk::Disk;
use crate::stories::BUSY;
use crate::{OWNER, open_as};

fn batch() -> Batch {
    let time = Timestamp(1_800_000_000_000_000);
    Batch::new(time, [7; 16], vec![Input::DefaultQuota(9)])
}

fn flipped(entry: &Entry, bit: usize) -> Entry {
    let mut data = entry.data.to_vec();
    data[bit / 8] ^= 1 << (bit % 8);
    let (epoch, data) = (entry.epoch, data.into());
    Entry { epoch, data }
}

#[test]
fn no_two_flips_go_unnoticed_or_make_an_entry_pass_for_an_old_one() {
    let entry = Entry::sealed(Epoch(3), &wire::encode(&batch()));
    assert!(entry.is_intact());
    assert_eq!(Batch::from_entry(&entry.data), Ok(batch()));

    for bit in 0..entry.data.len() * 8 {
        let once = flipped(&entry, bit);
        assert!(!once.is_intact());
        assert!((0..bit).all(|other| !flipped(&once, other).is_intact()));
    }
    let epoch = Epoch(2);
    assert!(!Entry { epoch, ..entry }.is_intact());
}

#[test]
fn an_entry_from_before_there_were_seals_is_read() {
    for data in [wire::encode(&batch()), Check::Fence.into_entry()] {
        assert_eq!(Batch::from_entry(&data), Ok(wire::decode(&data).unwrap()));
        let (epoch, data) = (Epoch(3), data.into());
        assert!(Entry { epoch, data }.is_intact());
    }
}

#[test]
fn an_entry_in_which_a_bit_has_flipped_is_not_written() {
    let disk = Disk::default();
    let (mut log, _) = open_as(&disk, OWNER, 1000).unwrap();
    let sound = Entry::sealed(Epoch(1), b"pay 2");
    let mut commit = |index, entry| {
        let (world, first, entries) = (BUSY, LogIndex(index), vec![entry]);
        let body = RecordBody::Entries { first, entries };
        log.append(vec![Record { world, body }]);
        log.sync()
    };

    commit(1, sound.clone()).unwrap();
    assert!(matches!(
        commit(2, flipped(&sound, 160)),
        Err(LogError::Failed(_))
    ));

    let (_, recovered) = open_as(&disk, OWNER, 1000).unwrap();
    assert_eq!(recovered.worlds[&BUSY].entries, [sound]);
}
