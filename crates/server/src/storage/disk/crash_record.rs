//! What outlives a process that dies without warning: where it aborted, how far it had come, and what time it was.
//!
//! A fatal signal is handled on the thread that caused it, which knows what it was executing. So an
//! abort is blamed on one input of one world, and a kill on none.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use memmap2::{MmapMut, MmapOptions};
use reprise_directory::IDS_PER_ERA;
use reprise_node::{CrashRecord, Leads, Reach};
use reprise_os::fs::{OpenOptionsExt, is_damage};
use reprise_os::{process, signal};
use reprise_types::whereabouts::{self, Place};
use reprise_types::{LogIndex, Position, Timestamp, WorldId};
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::{REACH_SLOTS, REACH_SLOTS_BETWEEN_ERAS};
use crate::runtime::clock;

const ABORTS_FILE: &str = "aborts";

/// The build, the world, the entry, and the position or 0.
type Record = [[u8; 8]; 4];

pub(crate) struct CrumbFiles {
    aborts: Vec<(WorldId, Place)>,
    /// A [`Shared`] in shared memory, where a store never waits for a disk.
    shared: MmapMut,
    steady_clock_id: Option<u64>,
    /// As the data folder had it when this process started.
    last_time: Option<Timestamp>,
    /// The time that this process last noted, or 0.
    time: AtomicI64,
}

/// The file beside the mark. Earlier releases map only `reach`, so that comes first.
#[repr(C)]
struct Shared {
    reach: [Reach; REACH_SLOTS],
    /// The [`Leads`] over the machine's steady clock.
    baseline: AtomicI64,
    accepted: AtomicI64,
    /// Which clock that was. It is stored last, so it never vouches for the leads of an earlier boot.
    steady_clock_id: AtomicU64,
    disagreement_ms: AtomicU64,
}

/// All that the signal handler needs.
struct CrashContext {
    file: File,
    build: [u8; 8],
}

static CRASH_CONTEXT: OnceLock<CrashContext> = OnceLock::new();

/// Where a node with this mark keeps how far it has executed each world, and what time it was.
pub fn reach_path(mark: &Path) -> PathBuf {
    mark.with_extension("reached")
}

/// Where this binary has aborted while it had this data folder.
pub(crate) fn read_aborts(data: &Path) -> io::Result<Vec<(WorldId, Place)>> {
    let bytes = match fs::read(data.join(ABORTS_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    let build = this_build()?;
    let records = bytes.as_chunks().0.as_chunks().0.iter();
    let aborts = records.filter(|it: &&Record| it[0] == build).map(|record| {
        let [_, world, entry, position] = record.map(u64::from_le_bytes);
        let (entry, position) = (
            LogIndex(entry),
            (position > 0).then_some(Position(position)),
        );
        (WorldId(world), Place { entry, position })
    });
    Ok(aborts.collect())
}

/// Reading all of a binary would slow every start, and this errs only towards trying again.
fn this_build() -> io::Result<[u8; 8]> {
    let file = fs::metadata(process::own_program()?)?;
    let written = file
        .modified()?
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default();
    let facts =
        [file.len(), written.as_secs(), written.subsec_nanos().into()].map(u64::to_le_bytes);
    Ok(xxh3_64(facts.as_flattened()).to_le_bytes())
}

impl CrumbFiles {
    /// Must come before the WebAssembly runtime starts, whose own handlers pass on to ours whatever
    /// is not a guest's fault.
    pub(crate) fn open(
        data: &Path,
        mark: Option<&Path>,
        steady_clock_id: Option<u64>,
    ) -> io::Result<Self> {
        let aborts = match read_aborts(data) {
            // At worst an input takes the process down again, and is recorded again.
            Err(error) if is_damage(&error) => {
                tracing::error!("the file `{ABORTS_FILE}` is damaged, and is begun again: {error}");
                fs::remove_file(data.join(ABORTS_FILE))?;
                Vec::new()
            }
            aborts => aborts?,
        };
        // A full disk must not stop the node here.
        if let Err(error) = record_aborts(data, aborts.is_empty()) {
            tracing::warn!("an abort will not be recorded: {error}");
        }
        let files = Self {
            aborts,
            shared: map_shared(mark)?,
            steady_clock_id,
            last_time: super::last_time::read(data),
            time: AtomicI64::new(0),
        };
        let lacking = steady_clock_id.filter(|_| files.machine_leads().is_none());
        if let Some(leads) = lacking.and_then(|id| super::leads::read(data, id)) {
            files.note_machine_leads(leads);
        }
        Ok(files)
    }

    /// The id of the machine's steady clock, and the leads over it.
    pub(super) fn machine_leads(&self) -> Option<(u64, Leads)> {
        let (id, shared) = (self.steady_clock_id?, self.shared());
        let is_same_clock = id == shared.steady_clock_id.load(Ordering::Acquire);
        let leads = Leads {
            baseline: Timestamp(shared.baseline.load(Ordering::Acquire)),
            accepted: Timestamp(shared.accepted.load(Ordering::Acquire)),
            disagreement: std::time::Duration::from_millis(
                shared.disagreement_ms.load(Ordering::Acquire),
            ),
        };
        is_same_clock.then_some((id, leads))
    }

    fn note_machine_leads(&self, leads: Leads) {
        let Some(id) = self.steady_clock_id else {
            return;
        };
        let shared = self.shared();
        shared.baseline.store(leads.baseline.0, Ordering::Release);
        shared.accepted.store(leads.accepted.0, Ordering::Release);
        (shared.disagreement_ms).store(leads.disagreement.as_millis() as u64, Ordering::Release);
        shared.steady_clock_id.store(id, Ordering::Release);
    }

    /// The time that this process last noted, if it has.
    pub(super) fn time(&self) -> Option<Timestamp> {
        Some(Timestamp(self.time.load(Ordering::Relaxed))).filter(|it| it.0 != 0)
    }

    fn shared(&self) -> &Shared {
        // SAFETY: the mapping is writable, page-aligned, of that size and is used only here.
        // It holds only atomic integers, so any bytes will do.
        unsafe { &*self.shared.as_ptr().cast() }
    }
}

impl CrashRecord for CrumbFiles {
    fn aborts(&self) -> &[(WorldId, Place)] {
        &self.aborts
    }

    fn reach(&self, world: WorldId) -> &Reach {
        &self.shared().reach[slot(world)]
    }

    fn leads(&self) -> Option<Leads> {
        Some(self.machine_leads()?.1.shifted(clock::start_us()))
    }

    fn note_leads(&self, leads: Leads) {
        self.note_machine_leads(leads.shifted(-clock::start_us()));
    }

    fn last_time(&self) -> Option<Timestamp> {
        self.last_time
    }

    fn note_time(&self, time: Timestamp) {
        self.time.store(time.0, Ordering::Relaxed);
    }
}

/// Each era counts its ids from the start of a range of its own, so its slots begin far from the others'.
fn slot(world: WorldId) -> usize {
    let era = world.0 / IDS_PER_ERA;
    world.0.wrapping_add(era * REACH_SLOTS_BETWEEN_ERAS) as usize % REACH_SLOTS
}

fn map_shared(mark: Option<&Path>) -> io::Result<MmapMut> {
    let bytes = size_of::<Shared>();
    let Some(mark) = mark else {
        return MmapMut::map_anon(bytes);
    };
    let mut file = open_to_append(&reach_path(mark))?;
    // Written out, since a store to a hole would be fatal if there were no room for it.
    let missing = bytes.saturating_sub(file.metadata()?.len() as usize);
    file.write_all(&vec![0; missing])?;
    // SAFETY: the mark's lock keeps other processes away from the file.
    unsafe { MmapOptions::new().len(bytes).map_mut(&file) }
}

fn open_to_append(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).append(true).create(true).mode(0o600);
    options.open(path)
}

fn record_aborts(data: &Path, afresh: bool) -> io::Result<()> {
    let file = open_to_append(&data.join(ABORTS_FILE))?;
    let length = if afresh { 0 } else { file.metadata()?.len() };
    file.set_len(length - length % size_of::<Record>() as u64)?;

    let build = this_build()?;
    CRASH_CONTEXT.get_or_init(|| CrashContext { file, build });
    signal::before_crash(record_crash);
    Ok(())
}

/// Writes down what the thread was executing.
fn record_crash() {
    let crash_context = CRASH_CONTEXT.wait();
    if let Some((world, Place { entry, position })) = whereabouts::leave() {
        let numbers = [world.0, entry.0, position.unwrap_or_default().0];
        let [world, entry, position] = numbers.map(u64::to_le_bytes);
        let record: Record = [crash_context.build, world, entry, position];
        _ = (&crash_context.file).write(record.as_flattened());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_worlds_of_a_few_eras_share_no_slot() {
        let ids = (0..8).flat_map(|era| (0..1000).map(move |it| era * IDS_PER_ERA + it));
        assert_eq!(BTreeSet::from_iter(ids.map(WorldId).map(slot)).len(), 8000);
    }
}
