//! Hearing that this process should stop, and having a last word if it crashes.

use std::ffi::c_int;
use std::io;

#[cfg(unix)]
use tokio::signal::unix::{Signal, SignalKind, signal};

#[cfg(unix)]
pub use crate::signal_handlers::{before_abort, before_crash};

/// The signals that ask a process to stop.
pub const STOP_SIGNALS: [c_int; 2] = [libc::SIGTERM, libc::SIGINT];

/// The signal that says that the terminal has closed. Windows ends all of a terminal's processes instead.
pub const HANG_UP: Option<c_int> = cfg_select! {
    unix => Some(libc::SIGHUP),
    _ => None,
};

/// From now on, any of [`STOP_SIGNALS`] ends the process at once.
pub fn stop_at_once() {
    for signal in STOP_SIGNALS {
        // SAFETY: the default action runs none of our code.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
}

/// Whether the process ignores a signal, as one that a shell has started in the background ignores Ctrl-C.
#[cfg_attr(not(unix), allow(unused_variables))]
pub fn is_ignored(signal: c_int) -> bool {
    cfg_select! {
        unix => {
            // SAFETY: all zeroes are a valid `sigaction`, and without a new action the call only fills that in.
            unsafe {
                let mut action: libc::sigaction = std::mem::zeroed();
                libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0
                    && action.sa_sigaction == libc::SIG_IGN
            }
        }
        _ => false,
    }
}

/// Hears one of [`STOP_SIGNALS`] in a task. On Windows each is Ctrl-C.
pub struct Listener(#[cfg(unix)] Signal);

impl Listener {
    /// Must be called in a Tokio runtime.
    #[cfg_attr(not(unix), allow(unused_variables))]
    pub fn new(number: c_int) -> io::Result<Self> {
        cfg_select! {
            unix => signal(SignalKind::from_raw(number)).map(Self),
            _ => Ok(Self()),
        }
    }

    /// Waits for the signal.
    pub async fn recv(&mut self) {
        cfg_select! {
            unix => { self.0.recv().await; }
            _ => { _ = tokio::signal::ctrl_c().await; }
        }
    }
}

/// Windows ends a process that aborts without running any of its code.
#[cfg(not(unix))]
pub fn before_abort(_write: fn(&mut dyn io::Write)) {}

/// The same goes for one that crashes.
#[cfg(not(unix))]
pub fn before_crash(_record: fn()) {}
