//! Working on many worlds side by side.

use std::collections::BTreeMap;
use std::io;
use std::panic::resume_unwind;
use std::sync::{Mutex, mpsc};
use std::thread::{self, ScopedJoinHandle};

use anyhow::Result;

/// Works on so many items at a time, and returns the results in order, or the first failure.
pub(crate) fn side_by_side<T: Send, R: Send>(
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    jobs: u8,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (items, (sender, results)) = (Mutex::new(items.into_iter().enumerate()), mpsc::channel());
    let next = || items.lock().ok()?.next();
    let job = || {
        while let Some((place, item)) = next() {
            _ = sender.send((place, work(item)));
        }
    };
    thread::scope(|scope| {
        let builder = || thread::Builder::new().stack_size(reprise_server::STACK_BYTES);
        // Dropping a handle would detach its thread, which is not safe while that ends.
        let threads = Vec::from_iter((0..jobs).map(|_| builder().spawn_scoped(scope, job)));
        let join = |it: ScopedJoinHandle<()>| it.join().unwrap_or_else(|it| resume_unwind(it));
        let ends = Vec::from_iter(threads.into_iter().map(|it| it.map(join)));
        ends.into_iter().collect::<io::Result<()>>()
    })?;
    BTreeMap::from_iter(results.try_iter())
        .into_values()
        .collect()
}
