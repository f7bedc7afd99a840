//! Faults in our own code, on request, for tests that run real processes. A release build has none
//! of this.
//!
//! `REPRISE_SABOTAGE` gives a process some words, such as `abort,split:a`. A call whose arguments
//! hold one of them in braces, as in `{abort}`, then sets off the fault. The word `flip:N` flips
//! the stored bit that N picks; see [`Store::flip_bit`]. `stuck:X` goes wrong as `split:X` does, but every time,
//! and `second:X` only the second time.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use reprise_store::Store;

static WORDS: LazyLock<String> =
    LazyLock::new(|| std::env::var("REPRISE_SABOTAGE").unwrap_or_default());
static RUNS: AtomicU64 = AtomicU64::new(0);

/// Returns the arguments to run with, if they are not the logged ones.
pub(super) fn strike(arguments: &[u8], store: &mut Store) -> Option<Vec<u8>> {
    let (word, at) = WORDS.split_terminator(',').find_map(|word| {
        let trigger = format!("{{{word}}}");
        let mut windows = arguments.windows(trigger.len());
        Some((word, windows.position(|it| it == trigger.as_bytes())?))
    })?;
    let wrong_run = u64::from(word.starts_with("second:"));
    match word {
        "abort" => std::process::abort(),
        "panic" => panic!("sabotaged"),
        "overflow" => Some(vec![recurse(0)]),
        // Only once, as with a stray bit, so that a replay gets it right.
        _ if !word.starts_with("stuck:") && RUNS.fetch_add(1, Ordering::Relaxed) != wrong_run => {
            None
        }
        _ if word.starts_with("flip:") => {
            store.flip_bit(word["flip:".len()..].parse().ok()?);
            None
        }
        _ => {
            let mut altered = arguments.to_vec();
            altered[at] = *word.as_bytes().last()?;
            Some(altered)
        }
    }
}

fn recurse(depth: u64) -> u8 {
    match std::hint::black_box(depth) {
        u64::MAX => 0,
        _ => std::hint::black_box(recurse(depth + 1)),
    }
}
