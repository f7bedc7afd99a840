//! Unix's handlers for fatal signals. What they call runs on the thread that failed, and may neither lock nor allocate.

use std::io::{Cursor, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{mem, ptr};

use libc::{c_int, c_void, sigaction, siginfo_t};

const FATAL_SIGNALS: [c_int; 5] = [
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGILL,
    libc::SIGSEGV,
];

struct CrashHandler {
    record: fn(),
    previous: [sigaction; FATAL_SIGNALS.len()],
    is_over: AtomicBool,
}

static CRASH_HANDLER: OnceLock<CrashHandler> = OnceLock::new();
static LAST_WORDS: OnceLock<fn(&mut dyn Write)> = OnceLock::new();

/// Calls `record` once if this process crashes by its own doing, and not if another sends it the signal.
pub fn before_crash(record: fn()) {
    let install = |signal| install(signal, on_fatal_signal as *const (), libc::SA_SIGINFO);
    CRASH_HANDLER.get_or_init(|| CrashHandler {
        record,
        previous: FATAL_SIGNALS.map(install),
        is_over: AtomicBool::new(false),
    });
}

/// If this process aborts, the first 256 bytes that `write` gives go to its standard error.
pub fn before_abort(write: fn(&mut dyn Write)) {
    LAST_WORDS.get_or_init(|| write);
    install(libc::SIGABRT, on_abort as *const (), libc::SA_RESETHAND);
}

/// Returns the handler that it replaces.
fn install(signal: c_int, handler: *const (), flags: c_int) -> sigaction {
    // SAFETY: all zeros is a valid `sigaction`, and the handler does only what a handler may.
    unsafe {
        let (mut ours, mut previous): (sigaction, sigaction) = mem::zeroed();
        ours.sa_sigaction = handler as usize;
        ours.sa_flags = flags | libc::SA_ONSTACK;
        sigaction(signal, &ours, &mut previous);
        previous
    }
}

/// Has the crash recorded, and then lets the signal take its usual course.
extern "C" fn on_fatal_signal(signal: c_int, info: *mut siginfo_t, _context: *mut c_void) {
    let handler = CRASH_HANDLER.wait();
    // SAFETY: the kernel passes a valid `info`, which names a sender if a process sent the signal.
    let sender = unsafe { ((*info).si_code <= 0).then(|| (*info).si_pid()) };

    if !handler.is_over.swap(true, Ordering::Relaxed)
        && sender.is_none_or(|sender| sender as u32 == std::process::id())
    {
        (handler.record)();
    }

    let mut handlers = FATAL_SIGNALS.iter().zip(&handler.previous);
    if let Some((_, previous)) = handlers.find(|(it, _)| **it == signal) {
        // SAFETY: both calls are allowed in a handler. A fault repeats by itself when this returns.
        unsafe {
            sigaction(signal, previous, ptr::null_mut());
            sender.inspect(|_| _ = libc::raise(signal));
        }
    }
}

extern "C" fn on_abort(signal: c_int) {
    let mut text = Cursor::new([0; 256]);
    LAST_WORDS.wait()(&mut text);
    let length = text.position() as usize;
    // SAFETY: both calls are allowed in a handler, and the text has that many bytes.
    unsafe {
        libc::write(libc::STDERR_FILENO, text.get_ref().as_ptr().cast(), length);
        libc::raise(signal);
    }
}
