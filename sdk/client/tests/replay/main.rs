//! The core's scenarios again, each of which is then replayed in the TypeScript and C# clients on a fake clock.
//!
//! All three must open, send, close and tell the game the same things in the same millisecond.
//! `tests/conformance/README.md` has the lines that pass between this and a replayer.

#[path = "../core/calls.rs"]
mod calls;
#[path = "../core/failover.rs"]
mod failover;
#[path = "../core/mischief.rs"]
mod mischief;
#[path = "../core/older_nodes.rs"]
mod older_nodes;
#[path = "../core/recorder.rs"]
mod recorder;
mod replayer;
#[path = "../core/silent_nodes.rs"]
mod silent_nodes;
#[path = "../core/stage.rs"]
mod stage;
mod trace;
#[path = "../core/views.rs"]
mod views;

use replayer::Replayer;

fn replay(recording: &recorder::Recording) {
    let expected = trace::of_core(recording).in_order();
    for (language, replayer) in [
        ("TypeScript", Replayer::typescript()),
        ("C#", Replayer::csharp()),
    ] {
        let found = replayer.play(recording).in_order();
        let same = expected
            .iter()
            .zip(&found)
            .take_while(|(a, b)| a == b)
            .count();
        let around =
            |lines: &[String]| lines[same.saturating_sub(8)..lines.len().min(same + 4)].join("\n");
        assert!(
            expected == found,
            "{language} differs from Rust at line {same}.\n\nRust:\n{}\n\n{language}:\n{}",
            around(&expected),
            around(&found)
        );
    }
}
