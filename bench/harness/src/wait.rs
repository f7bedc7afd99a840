//! Waiting for a condition, and saying what was seen in its place if it never comes.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

const MOST_NOTES: usize = 12;
const NOTE_CHARACTERS: usize = 1000;

thread_local! {
    /// What this thread's attempt has seen so far, if it is making one.
    static NOTES: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

/// Tries until `attempt` finds something, or fails after `limit` saying `what` it waited for and what the last
/// attempt saw.
pub fn wait_for<T>(
    what: &str,
    limit: Duration,
    mut attempt: impl FnMut() -> Option<T>,
) -> Result<T> {
    let started = Instant::now();
    loop {
        let outer = NOTES.replace(Some(Vec::new()));
        let found = attempt();
        let seen = NOTES.replace(outer).unwrap_or_default();
        match found {
            Some(found) => return Ok(found),
            None if started.elapsed() > limit => {
                bail!("waited {limit:?} for {what}{}", seen.concat())
            }
            None => std::thread::sleep(Duration::from_millis(10)),
        }
    }
}

/// Keeps an answer or an error for the message of the wait that this thread is in, should that fail.
pub fn note_for_wait(seen: impl FnOnce() -> String) {
    NOTES.with_borrow_mut(|notes| {
        if let Some(notes) = notes.as_mut().filter(|it| it.len() < MOST_NOTES) {
            notes.push(format!("\n  last seen: {:.NOTE_CHARACTERS$}", seen()));
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_that_fails_says_what_its_own_last_attempt_saw() {
        let see = |words: &str| note_for_wait(|| words.into());
        see("too early");
        let error = wait_for("tea", Duration::ZERO, || {
            see("water");
            wait_for("a cup", Duration::ZERO, || {
                see("a cup");
                Some(())
            })
            .unwrap();
            None::<()>
        });
        assert_eq!(
            error.unwrap_err().to_string(),
            "waited 0ns for tea\n  last seen: water"
        );
    }
}
