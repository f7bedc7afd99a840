//! Random histories, compared with a plain model after every restart.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use reprise_disk::{
    Doubt, Entry, Log, LogError, Record, RecordBody, Recovered, Standing, WorldLog,
};
use reprise_types::roster::Roster;
use reprise_types::{Epoch, LogIndex, NodeId, WorldId};

use crate::disk::Disk;
use crate::{OWNER, open_as};

type Worlds = BTreeMap<WorldId, WorldLog>;

#[derive(Clone, Debug)]
enum Step {
    Append { world: u64, kind: u8, amount: u8 },
    Write,
    Sync,
    Room(Option<usize>),
    DieAfter(u32),
    Restart(Restart),
}

#[derive(Clone, Copy, Debug)]
struct Restart {
    power_cut: Option<u64>,
    dies_opening_after: u32,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let restart = (any::<Option<u64>>(), 0..12_u32).prop_map(|(power_cut, dies_opening_after)| {
        Step::Restart(Restart {
            power_cut,
            dies_opening_after,
        })
    });
    let append = (0..3_u64, 0..17_u8, any::<u8>());
    let step = prop_oneof![
        24 => append.prop_map(|(world, kind, amount)| Step::Append { world, kind, amount }),
        4 => Just(Step::Write),
        12 => Just(Step::Sync),
        2 => proptest::option::weighted(0.3, 0..300_usize).prop_map(Step::Room),
        1 => (0..8_u32).prop_map(Step::DieAfter),
        2 => restart,
    ];
    vec(step, 0..200)
}

/// Makes a record that fits `log`, and applies it there.
fn change(log: &mut WorldLog, kind: u8, amount: u8, serial: u64) -> RecordBody {
    let (base, epoch, some) = (log.base.0.0, Epoch(serial), u64::from(amount));
    let last = base + log.entries.len() as u64;
    match kind {
        0 => {
            let index = LogIndex(some % (last + 3));
            (log.base, log.commit, log.entries) = ((index, epoch), index, Vec::new());
            RecordBody::Reset { index, epoch }
        }
        1 | 2 => {
            let index = log.commit;
            let dropped = log.entries.drain(..(index.0 - base) as usize).next_back();
            let epoch = dropped.map_or(log.base.1, |entry| entry.epoch);
            log.base = (index, epoch);
            RecordBody::Trim { index, epoch }
        }
        4 if amount.is_multiple_of(2) => {
            log.roster = Roster::stable(serial, some, [NodeId(some + 1)]);
            RecordBody::Roster(log.roster)
        }
        3 | 4 => {
            log.standing = Standing {
                epoch,
                ..Standing::default()
            };
            RecordBody::Standing(log.standing)
        }
        5..=8 => {
            log.commit = log.commit.max(LogIndex(last.saturating_sub(some % 2)));
            RecordBody::Commit(log.commit)
        }
        16 => {
            let data = vec![amount; usize::from(amount % 64)].into();
            let entries = vec![Entry { epoch, data }; base.min(some % 4) as usize];
            log.base = (LogIndex(base - entries.len() as u64), epoch);
            log.entries.splice(..0, entries.clone());
            let base = log.base;
            RecordBody::Earlier { base, entries }
        }
        _ => {
            let kept = if kind == 9 { log.commit.0 } else { last };
            let data = vec![amount; usize::from(amount % 64)].into();
            let entries = vec![Entry { epoch, data }; usize::from(amount % 3)];
            log.entries.truncate((kept - base) as usize);
            log.entries.extend(entries.clone());
            let first = LogIndex(kept + 1);
            RecordBody::Entries { first, entries }
        }
    }
}

fn all_suspect(mut worlds: Worlds) -> Worlds {
    (worlds.values_mut()).for_each(|log| log.standing.suspect = true);
    worlds
}

struct Run {
    disk: Disk,
    segment_bytes: u64,
    log: Log,
    /// The state after every record, and after every restart.
    history: Vec<Worlds>,
    /// The place in `history` of the last state that was promised to be durable.
    durable: usize,
}

impl Run {
    fn through(steps: Vec<Step>, segment_bytes: u64) -> Self {
        let disk = Disk::default();
        let mut run = Self {
            log: open_as(&disk, OWNER, segment_bytes).unwrap().0,
            disk,
            segment_bytes,
            history: vec![Worlds::new()],
            durable: 0,
        };
        steps.into_iter().for_each(|step| run.take(step));
        run
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Append {
                world,
                kind,
                amount,
            } => {
                let (world, mut worlds) = (WorldId(world), self.history.last().unwrap().clone());
                let serial = self.history.len() as u64;
                let body = change(worlds.entry(world).or_default(), kind, amount, serial);
                self.log.append(vec![Record { world, body }]);
                self.history.push(worlds);
            }
            Step::Write => drop(self.log.write()),
            Step::Sync => match self.log.sync() {
                Ok(()) => self.durable = self.history.len() - 1,
                Err(LogError::Full) => assert!(self.disk.state().room.is_some()),
                Err(LogError::Failed(_)) => assert!(self.disk.state().steps_left.is_some()),
            },
            Step::Room(room) => self.disk.state().room = room,
            Step::DieAfter(steps) => self.disk.state().steps_left = Some(steps),
            Step::Restart(restart) => self.restart(restart),
        }
    }

    fn reopen(&mut self) -> Recovered {
        self.disk.state().steps_left = None;
        let (log, recovered) = open_as(&self.disk, OWNER, self.segment_bytes).unwrap();
        self.log = log;
        recovered
    }

    fn restart(&mut self, restart: Restart) {
        let cut_power = |disk: &Disk| restart.power_cut.map(|seed| disk.cut_power(seed));
        cut_power(&self.disk);
        let had_mark = self.disk.state().mark.is_some();
        if restart.dies_opening_after < 6 {
            self.disk.state().steps_left = Some(restart.dies_opening_after);
            drop(open_as(&self.disk, OWNER, self.segment_bytes));
            cut_power(&self.disk);
        }
        let Recovered { worlds, doubt } = self.reopen();

        assert!(!matches!(doubt, Some(Doubt::Damaged { .. } | Doubt::Old)));
        assert!(!had_mark || doubt.is_none(), "needless doubt: {doubt:?}");
        assert!(restart.power_cut.is_none() || doubt.is_some());
        let mut allowed = self.history[self.durable..].iter().cloned();
        let expected = |state| if had_mark { state } else { all_suspect(state) };
        assert!(allowed.any(|state| expected(state) == worlds), "{worlds:?}");

        self.history.push(worlds);
        self.durable = self.history.len() - 1;
    }
}

/// Whether `log` is `whole` with, perhaps, its last entries missing.
fn is_start_of(log: &WorldLog, whole: &WorldLog) -> bool {
    let last = LogIndex(log.base.0.0 + log.entries.len() as u64);
    (log.base, log.standing.epoch) == (whole.base, whole.standing.epoch)
        && whole.entries.starts_with(&log.entries)
        && log.commit == whole.commit.min(last)
}

proptest! {
    #[test]
    fn what_was_synced_survives_any_crash(steps in steps(), segment_bytes in 1..1500_u64) {
        Run::through(steps, segment_bytes);
    }

    #[test]
    fn a_flipped_bit_is_harmless_or_brings_doubt(
        steps in steps(),
        segment_bytes in 1..1500_u64,
        file in any::<prop::sample::Index>(),
        bit in any::<prop::sample::Index>(),
    ) {
        let mut run = Run::through(steps, segment_bytes);
        run.take(Step::Room(None));
        run.restart(Restart { power_cut: None, dies_opening_after: u32::MAX });
        let files = run.disk.files("log-");
        let (name, size) = file.get(&files);
        run.disk.flip(name, bit.index(size * 8));

        let Recovered { worlds, doubt } = run.reopen();
        if doubt.is_none() {
            prop_assert_eq!(&worlds, run.history.last().unwrap());
        }
        for (id, log) in &worlds {
            prop_assert!(doubt.is_none() || log.standing.suspect);
            let mut states = run.history.iter().filter_map(|state| state.get(id));
            prop_assert!(states.any(|whole| is_start_of(log, whole)));
        }
        prop_assert_eq!(run.reopen(), Recovered { worlds, doubt: None });
    }
}
