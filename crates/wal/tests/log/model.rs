//! Random histories, compared with a plain model after every restart.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::Index;
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{DiskId, Epoch, LogIndex, NodeId, WorldId};
use reprise_wal::{
    Archived, Asleep, Deleted, DeletedRun, Entry, HardState, Log, LogError, Record, RecordBody,
    Recovered, RecoveryReason, WorldLog,
};

use crate::disk::Disk;
use crate::{OWNER, open_as};

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    worlds: BTreeMap<WorldId, WorldLog>,
    lost: BTreeSet<DiskId>,
    deleted: Deleted,
}

#[derive(Clone, Debug)]
enum Step {
    Append { world: u64, kind: u8, amount: u8 },
    Forget(u64),
    Write,
    Sync,
    Upkeep,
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
    let append = (0..3_u64, 0..19_u8, any::<u8>());
    let step = prop_oneof![
        24 => append.prop_map(|(world, kind, amount)| Step::Append { world, kind, amount }),
        1 => (0..3_u64).prop_map(Step::Forget),
        4 => Just(Step::Write),
        12 => Just(Step::Sync),
        1 => Just(Step::Upkeep),
        2 => option::weighted(0.3, 0..300_usize).prop_map(Step::Room),
        1 => (0..8_u32).prop_map(Step::DieAfter),
        2 => restart,
    ];
    vec(step, 0..200)
}

fn archive(log: &mut WorldLog, reach: LogIndex) -> RecordBody {
    let archived = Archived {
        reach,
        ..Archived::default()
    };
    RecordBody::Archived(*log.archived.insert(archived))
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
            log.configuration = Configuration::founding([VoterId::unknown(NodeId(serial))]);
            RecordBody::Configuration(Box::new(log.configuration))
        }
        4 if log.is_held && some % 4 == 3 => {
            log.has_abandoned = true;
            RecordBody::Abandon
        }
        4 if log.is_held => {
            log.nonce = Some(some);
            RecordBody::Nonce(some)
        }
        3 if log.is_held && amount.is_multiple_of(2) => archive(log, LogIndex(serial)),
        3 if log.is_held && some % 4 == 1 => fall_asleep(log, serial),
        3 if log.is_held && some % 8 == 3 => owe(log, epoch),
        3 | 4 => {
            let vote = Some(some);
            log.hard_state = HardState { epoch, vote };
            RecordBody::HardState(log.hard_state)
        }
        17 if log.is_held => {
            *log = WorldLog {
                incarnation: log.incarnation + 1,
                hard_state: log.hard_state,
                ..WorldLog::default()
            };
            RecordBody::Drop
        }
        17 => {
            let index = LogIndex(some);
            (log.is_held, log.floor) = (true, EntryId { epoch, index });
            RecordBody::Create { floor: log.floor }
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

/// It pays what it owes, or else comes to owe its whole log.
fn owe(log: &mut WorldLog, epoch: Epoch) -> RecordBody {
    let index = log.commit;
    log.owed = log.owed.xor(Some(EntryId { epoch, index }));
    RecordBody::Owed(log.owed)
}

fn fall_asleep(log: &mut WorldLog, bytes: u64) -> RecordBody {
    RecordBody::Asleep(*log.asleep.insert(Asleep {
        bytes,
        ..Asleep::default()
    }))
}

struct Run {
    disk: Disk,
    segment_bytes: u64,
    log: Log,
    /// The state after every record, and after every restart.
    history: Vec<State>,
    /// The place in `history` of the last state that was promised to be durable.
    durable: usize,
    life: VoterId,
}

impl Run {
    fn through(steps: Vec<Step>, segment_bytes: u64) -> Self {
        let disk = Disk::default();
        let (log, Recovered { life, .. }) = open_as(&disk, OWNER, segment_bytes).unwrap();
        let mut run = Self {
            log,
            life,
            disk,
            segment_bytes,
            history: vec![State::default()],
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
                let (world, mut state) = (WorldId(world), self.history.last().unwrap().clone());
                let serial = self.history.len() as u64;
                let relisted = state.deleted.incarnation_of(world);
                let body = if let Some(it) = relisted.filter(|_| !state.worlds.contains_key(&world))
                {
                    state.worlds.entry(world).or_default().incarnation = it;
                    RecordBody::Relist(it)
                } else if kind == 18 {
                    state.lost.insert(DiskId(serial));
                    RecordBody::Lost(DiskId(serial))
                } else {
                    change(state.worlds.entry(world).or_default(), kind, amount, serial)
                };
                self.log.append(vec![Record { world, body }]);
                self.history.push(state);
            }
            Step::Forget(world) => {
                let (world, mut state) = (WorldId(world), self.history.last().unwrap().clone());
                let log = state.worlds.remove(&world).unwrap_or_default();
                let run = DeletedRun {
                    first: world,
                    last: world,
                    incarnation: log.incarnation + 1,
                };
                state.deleted.add(run);
                let bodies = [RecordBody::Deleted(run), RecordBody::Forget];
                (self.log).append(bodies.map(|body| Record { world, body }).into());
                self.history.push(state);
            }
            Step::Write => drop(self.log.write()),
            Step::Upkeep => drop(self.log.upkeep()),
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
        let Recovered {
            worlds,
            recovery_reason,
            damage,
            life,
            lost,
            deleted,
            ..
        } = self.reopen();

        assert!(!matches!(
            recovery_reason,
            Some(RecoveryReason::Damaged { .. } | RecoveryReason::Old)
        ));
        assert_eq!(damage, None);
        assert!(
            !had_mark || recovery_reason.is_none(),
            "needless doubt: {recovery_reason:?}"
        );
        assert!(restart.power_cut.is_none() || recovery_reason.is_some());
        assert!(life.continues(self.life));
        assert_eq!(life == self.life, had_mark);
        let state = State {
            worlds,
            lost,
            deleted,
        };
        assert!(self.history[self.durable..].contains(&state), "{state:?}");

        self.life = life;
        self.history.push(state);
        self.durable = self.history.len() - 1;
    }
}

/// Every entry that a log has, by index.
fn entries_of(log: &WorldLog) -> BTreeMap<u64, &Entry> {
    let runs = log.earlier.iter().map(|run| (run.base, &run.entries));
    let runs = runs.chain([(log.base, &log.entries)]);
    (runs.flat_map(|(base, entries)| (base.0.0 + 1..).zip(entries))).collect()
}

/// Whether `log` is `whole` but for missing entries, and owns up to any that it had to keep.
fn is_left_of(log: &WorldLog, whole: &WorldLog) -> bool {
    let last = |log: &WorldLog| log.base.0.0 + log.entries.len() as u64;
    let all = entries_of(whole);
    let is_true = |(index, epoch): (LogIndex, Epoch)| {
        (index, epoch) == whole.base || all.get(&index.0).is_some_and(|it| it.epoch == epoch)
    };
    let rest = WorldLog {
        incarnation: whole.incarnation + u32::from(last(log) < last(whole)),
        commit: whole.commit.min(LogIndex(last(log))),
        earlier: log.earlier.clone(),
        base: log.base,
        entries: log.entries.clone(),
        ..whole.clone()
    };
    *log == rest
        && log.base.0 <= whole.commit
        && is_true(log.base)
        && log.earlier.iter().all(|run| is_true(run.base))
        && (entries_of(log).iter()).all(|(index, entry)| all.get(index) == Some(entry))
}

/// A flipped bit, or a stretch of zeros, at some place in some file.
#[derive(Clone, Copy, Debug)]
struct Flaw {
    file: Index,
    bit: Index,
    zeros: Option<usize>,
}

fn flaws() -> impl Strategy<Value = Vec<Flaw>> {
    let flaw = (any::<Index>(), any::<Index>(), option::of(1..600_usize));
    let flaw = flaw.prop_map(|(file, bit, zeros)| Flaw { file, bit, zeros });
    vec(flaw, 1..4)
}

impl Flaw {
    fn strike(self, disk: &Disk) {
        let files = disk.files("log-");
        let (name, size) = self.file.get(&files);
        let bit = self.bit.index(size * 8);
        match self.zeros {
            Some(length) => disk.zero(name, bit / 8..bit / 8 + length),
            None => disk.flip(name, bit),
        }
    }
}

impl Run {
    /// Leaves everything durable, with a log that works.
    fn come_to_rest(&mut self) {
        self.take(Step::Room(None));
        if self.disk.state().steps_left.is_some() {
            self.restart(Restart {
                power_cut: None,
                dies_opening_after: u32::MAX,
            });
        }
        self.log.sync().unwrap();
    }
}

proptest! {
    #[test]
    fn what_was_synced_survives_any_crash(steps in steps(), segment_bytes in 1..1500_u64) {
        Run::through(steps, segment_bytes);
    }

    #[test]
    fn damage_brings_doubt_or_costs_only_entries(
        steps in steps(),
        segment_bytes in prop_oneof![1..1500_u64, Just(u64::MAX)],
        flaws in flaws(),
        is_idle: bool,
    ) {
        let mut run = Run::through(steps, segment_bytes);
        run.come_to_rest();
        if is_idle {
            run.log.upkeep().unwrap();
        }
        flaws.iter().for_each(|flaw| flaw.strike(&run.disk));

        let found = run.reopen();
        prop_assert_eq!(found.life.continues(run.life), found.recovery_reason.is_none());
        let latest = run.history.last().unwrap();
        if found.recovery_reason.is_none() {
            prop_assert!(found.worlds.keys().eq(latest.worlds.keys()));
            prop_assert_eq!(&found.lost, &latest.lost);
            prop_assert_eq!(&found.deleted, &latest.deleted);
            prop_assert!(found.damage.is_some() || found.worlds == latest.worlds);
        }
        let first = if found.recovery_reason.is_none() { run.history.len() - 1 } else { 0 };
        for (id, log) in &found.worlds {
            let mut states = run.history[first..].iter().filter_map(|state| state.worlds.get(id));
            prop_assert!(states.any(|whole| is_left_of(log, whole)), "{id}: {log:?}");
        }

        let again = run.reopen();
        prop_assert_eq!((again.life, &again.worlds), (found.life, &found.worlds));
        while run.log.needs_upkeep() {
            run.log.upkeep().unwrap();
        }
        prop_assert_eq!(run.reopen(), Recovered { recovery_reason: None, damage: None, ..found });
    }

    #[test]
    fn damage_that_a_scrub_finds_costs_nothing(
        steps in steps(),
        segment_bytes in prop_oneof![1..1500_u64, Just(u64::MAX)],
        flaws in flaws(),
    ) {
        let mut run = Run::through(steps, segment_bytes);
        run.come_to_rest();
        prop_assert_eq!(run.log.scrub().flatten().count(), 0);
        flaws.iter().for_each(|flaw| flaw.strike(&run.disk));

        for flaw in run.log.scrub().flatten() {
            run.log.rewrite(flaw).unwrap();
        }
        while run.log.needs_upkeep() {
            run.log.upkeep().unwrap();
        }
        let found = run.reopen();
        prop_assert_eq!((found.recovery_reason, found.damage), (None, None));
        prop_assert_eq!(&found.worlds, &run.history.last().unwrap().worlds);
    }
}
