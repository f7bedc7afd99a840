//! What a command says if an input that it replays aborts it, which cannot be caught as a panic can.

use std::io::{Cursor, Write};
use std::{mem, ptr};

use reprise_types::whereabouts;

/// From now on, an abort in the middle of an input says how to get the world before that.
pub fn name_input_on_abort() {
    // SAFETY: all zeros is a valid `sigaction`, and the handler neither locks nor allocates.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_abort as *const () as usize;
        action.sa_flags = libc::SA_RESETHAND | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGABRT, &action, ptr::null_mut());
    }
}

extern "C" fn on_abort(signal: libc::c_int) {
    let mut text = Cursor::new([0; 256]);
    if let Some(position) = whereabouts::leave().and_then(|(_, place)| place.position) {
        let before = position.0.saturating_sub(1);
        _ = writeln!(
            text,
            "error: the input at position {position} aborts this program; \
             `--at {before} --unchecked`, or `--to {before} --unchecked`, gives the world before it"
        );
    }
    let length = text.position() as usize;
    // SAFETY: both calls are allowed in a handler, and the text has that many bytes.
    unsafe {
        libc::write(libc::STDERR_FILENO, text.get_ref().as_ptr().cast(), length);
        libc::raise(signal);
    }
}
