//! A queue into an actor that waits on sockets. Posting costs a system call only if its thread is asleep.

use std::mem;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mio::Waker;
use parking_lot::Mutex;
use reprise_metrics::Histogram;

use crate::runtime::clock;
use crate::runtime::shards::Turn;
use crate::runtime::waits::Waits;

pub(crate) struct Mailbox<T> {
    state: Mutex<State<T>>,
    waker: Waker,
    takes_turns: AtomicBool,
}

struct State<T> {
    mail: Vec<T>,
    /// These are for whichever shard has the actor.
    turns: Vec<Turn>,
    mail_waits: Waits,
    turn_waits: Waits,
    is_summoned: bool,
    is_asleep: bool,
}

/// What a shard needs of a mailbox, whatever its mail is.
pub(crate) trait Inbox: Send + Sync {
    /// Returns whether the thread may sleep. If so, the next post wakes it.
    fn prepare_to_sleep(&self) -> bool;

    /// The thread is awake, so a post need not wake it.
    fn wake_up(&self);

    fn has_mail(&self) -> bool;

    /// Whether it has no mail, no turn and no summons.
    fn is_empty(&self) -> bool;

    fn take_turns(&self) -> Vec<Turn>;

    /// While a shard has no room for turns, they go straight to their pools.
    fn set_room_for_turns(&self, has_room: bool);

    /// Tells the shard that another shard has left something for it.
    fn summon(&self);

    fn take_summons(&self) -> bool;
}

impl<T> State<T> {
    fn is_empty(&self) -> bool {
        self.mail.is_empty() && self.turns.is_empty() && !self.is_summoned
    }
}

impl<T> Mailbox<T> {
    pub(crate) fn new(waker: Waker) -> Self {
        let state = Mutex::new(State {
            mail: Vec::new(),
            turns: Vec::new(),
            mail_waits: Waits::default(),
            turn_waits: Waits::default(),
            is_summoned: false,
            is_asleep: false,
        });
        Self {
            state,
            waker,
            takes_turns: AtomicBool::new(true),
        }
    }

    pub(crate) fn post(&self, mail: impl IntoIterator<Item = T>) {
        let now = clock::steady();
        self.change(|state| {
            state.mail.extend(mail);
            state.mail_waits.begin(now);
        });
    }

    pub(crate) fn post_turn(&self, turn: Turn) {
        if !self.takes_turns.load(Relaxed) {
            return turn.send_to_pool();
        }
        let now = clock::steady();
        self.change(|state| {
            state.turns.push(turn);
            state.turn_waits.begin(now);
        });
    }

    pub(crate) fn add_mail_waits_to(&self, sum: &Histogram) {
        self.state.lock().mail_waits.add_to(sum);
    }

    pub(crate) fn add_turn_waits_to(&self, sum: &Histogram) {
        self.state.lock().turn_waits.add_to(sum);
    }

    pub(crate) fn waiting(&self) -> usize {
        self.state.lock().mail.len()
    }

    /// Adds the mail to a list. An empty one is swapped for it, so that both keep their room.
    pub(crate) fn collect(&self, list: &mut Vec<T>) {
        let mut state = self.state.lock();
        state.is_asleep = false;
        state.mail_waits.end_all();
        match list.is_empty() {
            true => mem::swap(&mut state.mail, list),
            false => list.append(&mut state.mail),
        }
    }

    fn change(&self, change: impl FnOnce(&mut State<T>)) {
        let was_asleep = {
            let mut state = self.state.lock();
            change(&mut state);
            mem::take(&mut state.is_asleep)
        };
        if was_asleep {
            self.waker.wake().expect("a waker can always be woken");
        }
    }
}

impl<T: Send> Inbox for Mailbox<T> {
    fn prepare_to_sleep(&self) -> bool {
        let mut state = self.state.lock();
        state.is_asleep = state.is_empty();
        state.is_asleep
    }

    fn wake_up(&self) {
        self.state.lock().is_asleep = false;
    }

    fn has_mail(&self) -> bool {
        self.waiting() > 0
    }

    fn is_empty(&self) -> bool {
        self.state.lock().is_empty()
    }

    fn take_turns(&self) -> Vec<Turn> {
        let mut state = self.state.lock();
        state.turn_waits.end_all();
        mem::take(&mut state.turns)
    }

    fn set_room_for_turns(&self, has_room: bool) {
        self.takes_turns.store(has_room, Relaxed);
    }

    fn summon(&self) {
        self.change(|state| state.is_summoned = true);
    }

    fn take_summons(&self) -> bool {
        mem::take(&mut self.state.lock().is_summoned)
    }
}
