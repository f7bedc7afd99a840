//! Stopping a call whose outcome nobody wants any more, such as one in a world that is deleted.
//!
//! Each function and loop of a module compares its fuel with a [floor](crate::panel::FLOOR), which is
//! zero. Another thread stops the call by raising that, so a module runs no instruction just to be
//! interruptible. An interrupted call has no outcome: it ends in a [`HostFault`], and its world must
//! be thrown away.

use std::cell::RefCell;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::HostFault;

thread_local! {
    static GUARD: RefCell<Option<Interrupt>> = const { RefCell::new(None) };
}

/// Lets one thread stop the calls that another is making. No further call begins, and the present one
/// stops at its next function, loop or import.
#[derive(Clone, Default)]
pub struct Interrupt(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// How much more often it has been raised than lowered.
    raised: usize,
    /// That of the call which is running. Its machine outlives its stay here.
    floor: Option<Floor>,
}

/// Where a machine's panel has its floor.
#[derive(Clone, Copy)]
pub(crate) struct Floor(pub(crate) NonNull<AtomicI64>);

// SAFETY: it points to an atomic number.
unsafe impl Send for Floor {}

impl Interrupt {
    /// Calls are stopped until it has been lowered as often as it has been raised.
    pub fn raise(&self) {
        let mut state = self.state();
        state.raised += 1;
        if let Some(floor) = state.floor {
            // SAFETY: the call cannot end while the lock is held, so its machine is alive.
            unsafe { floor.0.as_ref() }.store(i64::MAX, Relaxed);
        }
    }

    /// Undoes one [`raise`](Self::raise).
    pub fn lower(&self) {
        self.state().raised -= 1;
    }

    /// Does `work` on this thread, with its calls subject to this interrupt. Only one thread may do so at a time.
    pub fn guard<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Interrupt>);
        impl Drop for Restore {
            fn drop(&mut self) {
                GUARD.set(self.0.take());
            }
        }
        let _restore = Restore(GUARD.replace(Some(self.clone())));
        work()
    }

    /// Whether the calls of this thread are being stopped.
    pub fn is_raised_here() -> bool {
        GUARD.with_borrow(|guard| guard.as_ref().is_some_and(|it| it.state().raised > 0))
    }

    #[inline]
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// While this lives, the thread's interrupt can reach a running call.
pub(crate) struct Exposure(());

impl Exposure {
    /// Fails if the interrupt is raised already.
    ///
    /// # Safety
    ///
    /// The result must be dropped before the floor's machine is, and under the same [`Interrupt::guard`].
    #[inline]
    pub(crate) unsafe fn begin(floor: Floor) -> Result<Self, HostFault> {
        let exposure = Self(());
        match set_floor(Some(floor)) {
            0 => Ok(exposure),
            _ => Err(interrupted()),
        }
    }
}

impl Drop for Exposure {
    #[inline]
    fn drop(&mut self) {
        set_floor(None);
    }
}

/// Returns how often the thread's interrupt is raised.
#[inline]
fn set_floor(floor: Option<Floor>) -> usize {
    GUARD.with_borrow(|guard| {
        guard.as_ref().map_or(0, |interrupt| {
            let mut state = interrupt.state();
            state.floor = floor;
            state.raised
        })
    })
}

#[cold]
pub(crate) fn interrupted() -> HostFault {
    HostFault("the call was interrupted".into())
}
