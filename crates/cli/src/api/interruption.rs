//! A last word for the user who interrupts a command while a write is on its way.

use std::ffi::c_int;
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, Once, PoisonError};
use std::thread;
use std::time::Duration;

use reprise_os::signal::{STOP_SIGNALS, is_ignored};
use reprise_types::Escaped;

const WATCH_INTERVAL: Duration = Duration::from_millis(20);

static WORDS: Mutex<Option<String>> = Mutex::new(None);
/// The signal that has come, or zero.
static SIGNAL: LazyLock<Arc<AtomicUsize>> = LazyLock::new(Arc::default);

/// Its words are printed if the process is asked to stop before it is dropped. There is one at a time.
pub(super) struct Notice(());

impl Notice {
    pub(super) fn new(words: String) -> Self {
        static WATCHING: Once = Once::new();
        *last_words() = Some(words);
        // Without a watcher, a signal ends the process as usual.
        WATCHING.call_once(|| _ = watch());
        Self(())
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        // A signal that has just come must not find the words gone, or the next write on its way.
        stop_if_asked();
        *last_words() = None;
    }
}

fn last_words() -> MutexGuard<'static, Option<String>> {
    WORDS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn watch() -> io::Result<()> {
    reprise_server::spawn_detached(thread::Builder::new(), || {
        loop {
            thread::sleep(WATCH_INTERVAL);
            stop_if_asked();
        }
    })?;
    for signal in STOP_SIGNALS.into_iter().filter(|&it| !is_ignored(it)) {
        signal_hook::flag::register_usize(signal, SIGNAL.clone(), signal as usize)?;
    }
    Ok(())
}

/// The process ends by the signal, so that a script which has started it stops too.
fn stop_if_asked() {
    let signal = SIGNAL.load(Ordering::SeqCst) as c_int;
    if signal != 0 {
        let mut words = last_words();
        if let Some(words) = words.take() {
            _ = writeln!(io::stderr(), "error: interrupted: {}", Escaped(words));
        }
        _ = signal_hook::low_level::emulate_default_handler(signal);
    }
}
