//! What a command says if an input that it replays aborts it, which cannot be caught as a panic can.

use std::io::Write;

use reprise_types::whereabouts;

/// From now on, an abort in the middle of an input says how to get the world before that.
pub fn name_input_on_abort() {
    reprise_os::signal::before_abort(name_input);
}

fn name_input(text: &mut dyn Write) {
    if let Some(position) = whereabouts::leave().and_then(|(_, place)| place.position) {
        let before = position.0.saturating_sub(1);
        _ = writeln!(
            text,
            "error: the input at position {position} aborts this program; \
             `--at {before} --unchecked`, or `--to {before} --unchecked`, gives the world before it"
        );
    }
}
