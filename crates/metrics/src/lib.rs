//! What metrics are made of: numbers that one thread writes, and the page from which Prometheus reads
//! them. It also counts each world's work and traffic. Nothing is ever decided by these figures.

mod cells;
mod limits;
mod page;
mod repeats;
pub mod traffic;
mod work;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use self::cells::{Count, Histogram};
pub use self::page::{Family, Page};
pub use self::repeats::Repeats;
pub use self::traffic::Traffic;
pub use self::work::Work;

/// Figures are still worth having after whoever was writing them has panicked.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
