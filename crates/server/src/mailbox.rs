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
    owner: Owner,
}

/// What it takes to get the owner's attention.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Awake,
    /// It will wake by itself in a moment.
    Napping,
    Asleep,
}

impl<T> Mailbox<T> {
    pub(crate) fn new(waker: Waker) -> Self {
        let state = Mutex::new(State {
            mail: Vec::new(),
            owner: Owner::Awake,
        });
        Self { state, waker }
    }

    pub(crate) fn post(&self, mail: impl IntoIterator<Item = T>) {
        self.post_waking(Owner::Napping, mail);
    }

    /// Posts mail that can wait for a nap to end.
    pub(crate) fn post_unhurried(&self, mail: impl IntoIterator<Item = T>) {
        self.post_waking(Owner::Asleep, mail);
    }

    fn post_waking(&self, from: Owner, mail: impl IntoIterator<Item = T>) {
        let mut state = self.state.lock();
        state.mail.extend(mail);
        if state.owner >= from {
            state.owner = Owner::Awake;
            drop(state);
            self.waker.wake().expect("a waker can always be woken");
        }
    }

    /// Returns whether the owner may rest. If so, a post can wake it.
    pub(crate) fn prepare_to(&self, rest: Owner) -> bool {
        let mut state = self.state.lock();
        let may_rest = state.mail.is_empty();
        state.owner = if may_rest { rest } else { Owner::Awake };
        may_rest
    }

    /// Swaps the mail for an empty list, so that both keep their room.
    pub(crate) fn collect(&self, empty: &mut Vec<T>) {
        let mut state = self.state.lock();
        state.owner = Owner::Awake;
        mem::swap(&mut state.mail, empty);
    }
}
