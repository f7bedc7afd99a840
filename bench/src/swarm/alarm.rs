//! Waking a thread to the microsecond.
//!
//! `epoll` rounds its time-out up to a millisecond, and since time runs from when an action was due,
//! that would be charged to the server.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use reprise_types::Moment;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::clock;

pub(super) struct Alarm {
    timer: OwnedFd,
    set_for: Option<Moment>,
}

impl Alarm {
    pub(super) const TOKEN: Token = Token(usize::MAX);

    pub(super) fn new(registry: &Registry) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let source = &mut SourceFd(&timer.as_raw_fd());
        registry.register(source, Self::TOKEN, Interest::READABLE)?;
        let set_for = None;
        Ok(Self { timer, set_for })
    }

    /// Makes sure of a wake-up at `at`, or sooner.
    pub(super) fn set(&mut self, at: Moment) -> io::Result<()> {
        let now = clock::now();
        if self.set_for.is_some_and(|set| now < set && set <= at) {
            return Ok(());
        }
        self.set_for = Some(at);

        // A wait of nothing would turn the timer off.
        let wait = at.max(Moment(now.0 + 1)).since(now);
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: wait.try_into().map_err(io::Error::other)?,
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        Ok(())
    }
}
