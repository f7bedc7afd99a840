//! Threads that no one waits for.

use std::io;
use std::sync::mpsc;
use std::thread::Builder;

/// Starts a thread that may end at any moment, and lets go of it.
///
/// It begins its work only once it has been detached. If a thread ends while glibc detaches it, glibc may read its
/// stack after that has been unmapped, and the process dies.
pub fn spawn_detached(builder: Builder, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (gate, opening) = mpsc::channel::<()>();
    drop(builder.spawn(move || {
        _ = opening.recv();
        work();
    })?);
    drop(gate);
    Ok(())
}
