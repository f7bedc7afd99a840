//! A module's machines that no world is using.
//!
//! A machine that has been reset is as good as new, so any world may run its next calls on it. Worlds that take turns
//! on a thread thus share one, which stays in that core's cache while each world's own would go cold.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, ThreadId};

use reprise_types::probe;

use crate::limits::MAX_SPARE_INSTANCES;
use crate::machine::Machine;

/// Each machine reserves gigabytes of addresses, so the spares that worlds have left for good are counted over the whole process.
static SPARES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static THIS_THREAD: ThreadId = thread::current().id();
}

/// The most recently used last.
#[derive(Default)]
pub(crate) struct Spares(Mutex<Vec<Spare>>);

struct Spare {
    machine: Box<Machine>,
    used_by: ThreadId,
    _place: Option<Place>,
}

/// One of those that [`SPARES`] counts.
struct Place;

impl Place {
    fn take() -> Option<Self> {
        let place = Self;
        (SPARES.fetch_add(1, Relaxed) < MAX_SPARE_INSTANCES).then_some(place)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        SPARES.fetch_sub(1, Relaxed);
    }
}

impl Spares {
    pub(crate) fn len(&self) -> usize {
        self.lock().len()
    }

    /// The one that this thread used last, or else any.
    pub(crate) fn take(&self) -> Option<Box<Machine>> {
        let (this_thread, mut spares) = (THIS_THREAD.with(|&it| it), self.lock());
        let own = spares.iter().rposition(|it| it.used_by == this_thread);
        let place = own.or(spares.len().checked_sub(1))?;
        Some(spares.remove(place).machine)
    }

    /// Takes the machine of a world that would otherwise have kept it, and so needs no place in the process. Gives
    /// it back if there are too many.
    pub(crate) fn lend(&self, machine: Box<Machine>) -> Option<Box<Machine>> {
        self.push(machine, None, MAX_SPARE_INSTANCES)
    }

    /// Keeps the machine of a world that has gone, unless there are `most` already or the process has no place.
    pub(crate) fn keep(&self, machine: Box<Machine>, most: usize) {
        if let Some(place) = Place::take() {
            self.push(machine, Some(place), most);
        }
    }

    fn push(
        &self,
        machine: Box<Machine>,
        _place: Option<Place>,
        most: usize,
    ) -> Option<Box<Machine>> {
        let mut spares = self.lock();
        // With that bug, a spare would carry one simulation's memory into another.
        if spares.len() >= most || probe::planted("skip-memory-reset") {
            return Some(machine);
        }
        spares.push(Spare {
            machine,
            used_by: THIS_THREAD.with(|&it| it),
            _place,
        });
        None
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Spare>> {
        self.0.lock().expect("nothing that holds it panics")
    }
}
