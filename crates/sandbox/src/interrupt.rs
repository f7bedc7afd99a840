//! Stopping a call whose outcome nobody wants any more, such as one in a world that is deleted.
//!
//! An interrupted call has no outcome: it ends in a [`HostFault`], and its world must be thrown away.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::HostFault;

thread_local! {
    static GUARD: RefCell<Option<Interrupt>> = const { RefCell::new(None) };
}

/// Lets one thread stop the calls that another is making. No further call begins, and the present one
/// stops at its next import, or the next [`Runtime::tick`](crate::Runtime::tick).
#[derive(Clone, Default)]
pub struct Interrupt(Arc<AtomicUsize>);

impl Interrupt {
    /// Calls are stopped until it has been lowered as often as it has been raised.
    pub fn raise(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Undoes one [`raise`](Self::raise).
    pub fn lower(&self) {
        self.0.fetch_sub(1, Relaxed);
    }

    /// Does `work` on this thread, with its calls subject to this interrupt.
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
        GUARD.with_borrow(|guard| guard.as_ref().is_some_and(|it| it.0.load(Relaxed) > 0))
    }
}

/// Each call looks as it begins, at each import, and at each tick.
#[inline]
pub(crate) fn check() -> Result<(), HostFault> {
    match Interrupt::is_raised_here() {
        true => Err(HostFault("the call was interrupted".into())),
        false => Ok(()),
    }
}
