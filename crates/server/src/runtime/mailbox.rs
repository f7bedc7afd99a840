//! A queue into a thread that waits on sockets. Posting costs a system call only if it is asleep.

use std::mem;

use mio::Waker;
use parking_lot::Mutex;

pub(crate) struct Mailbox<T> {
    state: Mutex<State<T>>,
    waker: Waker,
}

struct State<T> {
    mail: Vec<T>,
    is_asleep: bool,
}

impl<T> Mailbox<T> {
    pub(crate) fn new(waker: Waker) -> Self {
        let state = Mutex::new(State {
            mail: Vec::new(),
            is_asleep: false,
        });
        Self { state, waker }
    }

    pub(crate) fn post(&self, mail: impl IntoIterator<Item = T>) {
        let was_asleep = {
            let mut state = self.state.lock();
            state.mail.extend(mail);
            mem::take(&mut state.is_asleep)
        };
        if was_asleep {
            self.waker.wake().expect("a waker can always be woken");
        }
    }

    /// Returns whether the owner may sleep. If so, the next post wakes it.
    pub(crate) fn prepare_to_sleep(&self) -> bool {
        let mut state = self.state.lock();
        state.is_asleep = state.mail.is_empty();
        state.is_asleep
    }

    pub(crate) fn waiting(&self) -> usize {
        self.state.lock().mail.len()
    }

    /// Swaps the mail for an empty list, so that both keep their room.
    pub(crate) fn collect(&self, empty: &mut Vec<T>) {
        let mut state = self.state.lock();
        state.is_asleep = false;
        mem::swap(&mut state.mail, empty);
    }
}
