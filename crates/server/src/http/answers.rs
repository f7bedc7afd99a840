//! The memory of large answers that clients have yet to read.
//!
//! An administrator's token, like a player, may hold a share of the room that is still free. So the
//! room shrinks for those who hoard it, and lasts for those who hold none.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use reprise_types::{Bytes, Identity};
use tokio::sync::Semaphore;

use crate::limits::{
    LARGE_ANSWERS_AT_ONCE, SMALL_ANSWER_BYTES, UNREAD_ANSWER_BYTES, UNREAD_SHARE_ONE_IN,
};

/// What each caller holds.
type Book = Arc<Mutex<BTreeMap<Identity, usize>>>;

pub(super) struct Answers {
    book: Book,
    /// Leave to write a large one.
    turns: Semaphore,
}

/// Charged for until the HTTP library drops it.
struct Held {
    text: Vec<u8>,
    caller: Identity,
    book: Book,
}

impl Default for Answers {
    fn default() -> Self {
        Self {
            book: Book::default(),
            turns: Semaphore::new(LARGE_ANSWERS_AT_ONCE),
        }
    }
}

impl Answers {
    /// An answer is charged for only once its size is known, so few are written at once. This thread's
    /// other requests go elsewhere meanwhile.
    pub(super) async fn write_large<T>(&self, caller: Identity, write: impl FnOnce() -> T) -> T {
        let _turn = match caller {
            Identity::OWNER => None,
            _ => Some(self.turns.acquire().await),
        };
        tokio::task::block_in_place(write)
    }

    /// The text as a response's body, unless its caller has too much unread already.
    pub(super) fn hold(&self, caller: Identity, mut text: Vec<u8>) -> Option<Bytes> {
        if text.len() <= SMALL_ANSWER_BYTES || caller == Identity::OWNER {
            return Some(text.into());
        }
        text.shrink_to_fit();
        let mut held = self.book.lock();
        let free = UNREAD_ANSWER_BYTES.saturating_sub(held.values().sum());
        // An administrator's one answer may be larger than any share.
        let new = if caller.is_owner() { 0 } else { text.len() };
        if held.get(&caller).unwrap_or(&0) + new > free / UNREAD_SHARE_ONE_IN {
            return None;
        }
        *held.entry(caller).or_default() += text.len();
        Some(Bytes::from_owner(Held {
            text,
            caller,
            book: self.book.clone(),
        }))
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut held = self.book.lock();
        match held[&self.caller] - self.text.len() {
            0 => held.remove(&self.caller),
            rest => held.insert(self.caller, rest),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_who_reads_nothing_is_refused_alone_until_they_do() {
        let (answers, glutton) = (Answers::default(), Identity::guest(1));
        let ask = |caller| answers.hold(caller, vec![0; 1 << 20]);

        let unread = Vec::from_iter((0..200).map_while(|_| ask(glutton)));

        assert!(unread.len() << 20 <= UNREAD_ANSWER_BYTES / UNREAD_SHARE_ONE_IN);
        assert!(answers.hold(glutton, vec![0; SMALL_ANSWER_BYTES]).is_some());
        assert!(ask(Identity::guest(2)).is_some());
        drop(unread);
        assert!(ask(glutton).is_some());
        assert!(answers.book.lock().is_empty());
    }
}
