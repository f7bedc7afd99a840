//! The threads that run some of the replicator's workers while it runs the others.
//!
//! It waits only for those that have begun, and never for one to wake. So on a full machine it does the work itself.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, thread};

use parking_lot::{Condvar, Mutex};
use reprise_node::Threads;
use reprise_os::clock::thread_time;

use crate::limits::STACK_BYTES;
use crate::runtime::helper_demand::{ForkTimes, HelperDemand};
use crate::runtime::{clock, cores};

pub(crate) struct Helpers {
    shared: Arc<Shared>,
    /// Without it, helpers are used whatever the load.
    demand: Option<HelperDemand>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    offered: Condvar,
    finished: Condvar,
}

#[derive(Default)]
struct State {
    /// It is borrowed from the caller of [`Helpers::run`], whatever its type says.
    work: Option<&'static (dyn Fn() + Sync)>,
    /// How many more threads may take it up, and how many are at it.
    wanted: usize,
    running: usize,
    /// The processor time that they have given to it.
    helped: Duration,
    panic: Option<Box<dyn Any + Send>>,
}

impl Helpers {
    /// The replicator's own thread runs one of its workers. Only a test wants helpers that are eager.
    pub(crate) fn start(workers: u8, are_eager: bool) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        for _ in 1..workers {
            let (shared, builder) = (shared.clone(), thread::Builder::new());
            let builder = builder.name("worker".to_owned()).stack_size(STACK_BYTES);
            crate::spawn_detached(builder, move || shared.help())?;
        }
        let demand = (!are_eager).then(HelperDemand::default);
        Ok(Self { shared, demand })
    }
}

impl Shared {
    fn help(&self) {
        cores::leave_reserved_cores();
        let mut state = self.state.lock();
        loop {
            let Some(work) = state.work.filter(|_| state.wanted > 0) else {
                self.offered.wait(&mut state);
                continue;
            };
            state.wanted -= 1;
            state.running += 1;
            // Each wakes the next, which spares the replicator's own thread.
            let wakes_another = state.wanted > 0;
            drop(state);
            if wakes_another {
                self.offered.notify_one();
            }
            let had_run = thread_time();
            let result = catch_unwind(AssertUnwindSafe(work));
            let helped = thread_time().saturating_sub(had_run);
            state = self.state.lock();
            state.helped += helped;
            state.panic = state.panic.take().or(result.err());
            state.running -= 1;
            if state.running == 0 {
                self.finished.notify_one();
            }
        }
    }
}

impl Threads for Helpers {
    fn run(&mut self, helpers: usize, work: &(dyn Fn() + Sync)) {
        // SAFETY: a helper uses this only while it is counted in `running`, and is counted only while the work is in
        // `state`. It is taken out below, even after a panic, and nothing returns or unwinds until the count is zero.
        let lent =
            unsafe { mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(work) };
        if (self.demand.as_mut()).is_none_or(|it| it.is_wanted(clock::steady())) {
            let mut state = self.shared.state.lock();
            (state.work, state.wanted) = (Some(lent), helpers);
            drop(state);
            self.shared.offered.notify_one();
        }

        let had_run = thread_time();
        let result = catch_unwind(AssertUnwindSafe(work));
        let (own, done_at) = (thread_time().saturating_sub(had_run), clock::steady());
        let mut state = self.shared.state.lock();
        state.work = None;
        self.shared
            .finished
            .wait_while(&mut state, |it| it.running > 0);
        let helped = mem::take(&mut state.helped);
        if let Some(demand) = &mut self.demand {
            let waited = clock::steady().since(done_at) * u32::from(!helped.is_zero());
            demand.count(ForkTimes {
                own,
                helped,
                waited,
            });
        }
        if let Some(panic) = state.panic.take().or(result.err()) {
            drop(state);
            resume_unwind(panic);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn no_helper_is_at_the_work_once_the_caller_has_returned() {
        let mut helpers = Helpers::start(4, true).unwrap();
        for _ in 0..2000 {
            let (begun, ended) = (AtomicUsize::new(0), AtomicUsize::new(0));
            helpers.run(2, &|| {
                begun.fetch_add(1, SeqCst);
                thread::yield_now();
                ended.fetch_add(1, SeqCst);
            });
            assert_eq!(ended.load(SeqCst), begun.load(SeqCst));
            assert!((1..=3).contains(&begun.load(SeqCst)));
        }
    }

    #[test]
    fn all_that_are_wanted_come_and_a_helpers_panic_is_the_callers() {
        let (mut helpers, caller) = (Helpers::start(3, true).unwrap(), thread::current().id());
        let meeting = Barrier::new(3);
        let work = || {
            meeting.wait();
            assert_eq!(thread::current().id(), caller);
        };

        assert!(catch_unwind(AssertUnwindSafe(|| helpers.run(2, &work))).is_err());
        helpers.run(2, &|| _ = meeting.wait());
    }
}
