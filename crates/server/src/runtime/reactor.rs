//! Lets one thread wait for its sockets, its mail and a deadline together.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::event::Source;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use reprise_types::Moment;

use crate::limits;
use crate::runtime::clock;
use crate::runtime::mailbox::{Inbox, Mailbox};
use crate::runtime::pool::pause;

/// The token of the mailbox and the alarm, which only need to end the wait.
const WAKE: Token = Token(usize::MAX);

pub(crate) struct Reactor<T> {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    mailbox: Arc<Mailbox<T>>,
}

/// News of one socket. It is not repeated until the socket has been read, or written, to its end.
#[derive(Clone, Copy)]
pub(crate) struct Ready {
    pub(crate) socket: u64,
    pub(crate) can_read: bool,
    pub(crate) can_write: bool,
    /// The other side has finished, or the connection has broken.
    pub(crate) is_ending: bool,
}

/// What it takes to wait for a reactor together with others.
pub(crate) struct Handle {
    /// It is readable while the reactor has news.
    registry: Registry,
    pub(crate) inbox: Arc<dyn Inbox>,
}

impl Handle {
    /// Polls until the reactor has news or mail, or the deadline has come. No one has to wake the thread meanwhile.
    pub(crate) fn spin(&self, deadline: Option<Moment>) -> io::Result<()> {
        while self.inbox.is_empty()
            && deadline.is_some_and(|it| clock::steady() < it)
            && wait_for_any(&[self], Some(Moment(0)))?.is_empty()
        {
            // The log's thread may be waiting for this core.
            std::thread::yield_now();
            pause();
        }
        Ok(())
    }
}

/// Waits for anything to happen to any of these reactors. Returns the places of those that have news to be read.
pub(crate) fn wait_for_any(
    handles: &[&Handle],
    deadline: Option<Moment>,
) -> io::Result<Vec<usize>> {
    let left = deadline.map(|deadline| deadline.since(clock::steady()));
    let may_sleep =
        left != Some(Duration::ZERO) && handles.iter().all(|it| it.inbox.prepare_to_sleep());
    let timeout = if may_sleep {
        left
    } else {
        Some(Duration::ZERO)
    };
    let places = poll_registries(handles, timeout);
    if left != Some(Duration::ZERO) {
        handles.iter().for_each(|it| it.inbox.wake_up());
    }
    places
}

#[cfg(unix)]
fn poll_registries(handles: &[&Handle], timeout: Option<Duration>) -> io::Result<Vec<usize>> {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    let timeout = timeout.and_then(|it| Timespec::try_from(it).ok());
    let files = handles.iter().map(|it| &it.registry);
    let mut files = Vec::from_iter(files.map(|it| PollFd::new(it, PollFlags::IN)));
    match poll(&mut files, timeout.as_ref()) {
        // A process that was paused must see its sockets before it judges any of them silent.
        Err(rustix::io::Errno::INTR) => Ok((0..files.len()).collect()),
        Err(error) => Err(error.into()),
        Ok(_) => Ok((0..files.len())
            .filter(|&it| !files[it].revents().is_empty())
            .collect()),
    }
}

/// Elsewhere a thread cannot wait for several reactors, so it looks at them all after a short sleep.
#[cfg(not(unix))]
fn poll_registries(handles: &[&Handle], timeout: Option<Duration>) -> io::Result<Vec<usize>> {
    std::thread::sleep(
        timeout
            .unwrap_or(Duration::MAX)
            .min(reprise_node::PASS_INTERVAL),
    );
    Ok((0..handles.len()).collect())
}

impl<T: Send + 'static> Reactor<T> {
    pub(crate) fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            events: Events::with_capacity(limits::SOCKETS_PER_TURN),
            alarm: Alarm::new(poll.registry())?,
            mailbox: Arc::new(Mailbox::new(Waker::new(poll.registry(), WAKE)?)),
            poll,
        })
    }

    pub(crate) fn mailbox(&self) -> Arc<Mailbox<T>> {
        self.mailbox.clone()
    }

    pub(crate) fn handle(&self) -> io::Result<Handle> {
        Ok(Handle {
            registry: self.poll.registry().try_clone()?,
            inbox: self.mailbox.clone(),
        })
    }

    /// Adds the mail that has come to a list, without waiting.
    pub(crate) fn collect(&self, mail: &mut Vec<T>) {
        self.mailbox.collect(mail);
    }

    /// Watches a socket until it is dropped.
    pub(crate) fn watch(&self, source: &mut impl Source, socket: u64) -> io::Result<()> {
        let both = Interest::READABLE | Interest::WRITABLE;
        (self.poll.registry()).register(source, Token(socket as usize), both)
    }

    /// Waits for anything to happen, and adds what did to the two lists.
    pub(crate) fn wait(
        &mut self,
        deadline: Option<Moment>,
        ready: &mut Vec<Ready>,
        mail: &mut Vec<T>,
    ) -> io::Result<()> {
        let timeout = self.timeout(deadline)?;
        match self.poll.poll(&mut self.events, timeout) {
            // A process that was paused must see its sockets before it judges any of them silent.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                return self.wait(deadline, ready, mail);
            }
            result => result?,
        }
        self.mailbox.collect(mail);

        let sockets = self.events.iter().filter(|event| event.token() != WAKE);
        ready.extend(sockets.map(|event| Ready {
            socket: event.token().0 as u64,
            can_read: event.is_readable() || event.is_error(),
            can_write: event.is_writable(),
            is_ending: event.is_read_closed() || event.is_error(),
        }));
        Ok(())
    }

    fn timeout(&mut self, deadline: Option<Moment>) -> io::Result<Option<Duration>> {
        let left = deadline.map(|deadline| deadline.since(clock::steady()));
        if left == Some(Duration::ZERO) || !self.mailbox.prepare_to_sleep() {
            return Ok(Some(Duration::ZERO));
        }
        match deadline.zip(left) {
            Some((deadline, left)) if left < limits::PRECISE_WAIT => self.alarm.set(deadline, left),
            _ => Ok(left),
        }
    }
}

/// `epoll` counts in whole milliseconds, so short waits are ended by a timer that it watches.
#[cfg(target_os = "linux")]
struct Alarm {
    timer: std::os::fd::OwnedFd,
    set_for: Option<Moment>,
}

#[cfg(target_os = "linux")]
impl Alarm {
    fn new(registry: &mio::Registry) -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        use std::os::fd::AsRawFd;

        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let source = &mut mio::unix::SourceFd(&timer.as_raw_fd());
        registry.register(source, WAKE, Interest::READABLE)?;
        Ok(Self {
            timer,
            set_for: None,
        })
    }

    /// Returns the time-out that the wait still needs.
    fn set(&mut self, deadline: Moment, left: Duration) -> io::Result<Option<Duration>> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};

        // Waking early costs less than moving the timer, for a deadline that keeps receding.
        let now = clock::steady();
        if !self.set_for.is_some_and(|set| now < set && set <= deadline) {
            self.set_for = Some(deadline);
            let once = Itimerspec {
                it_interval: Default::default(),
                it_value: left.try_into().map_err(io::Error::other)?,
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        }
        Ok(None)
    }
}

/// Elsewhere, a wait's own time-out is precise enough.
#[cfg(not(target_os = "linux"))]
struct Alarm;

#[cfg(not(target_os = "linux"))]
impl Alarm {
    fn new(_: &mio::Registry) -> io::Result<Self> {
        Ok(Self)
    }

    fn set(&mut self, _: Moment, left: Duration) -> io::Result<Option<Duration>> {
        Ok(Some(left))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_deadline_ends_a_wait() {
        let mut reactor = Reactor::<()>::new().unwrap();
        for micros in 0..200 {
            let deadline = clock::steady() + Duration::from_micros(micros);
            while clock::steady() < deadline {
                (reactor.wait(Some(deadline), &mut Vec::new(), &mut Vec::new())).unwrap();
            }
        }
    }

    #[test]
    fn no_mail_is_slept_through() {
        let mut reactor = Reactor::new().unwrap();
        let mailbox = reactor.mailbox();
        std::thread::spawn(move || (0..100_000).for_each(|number| mailbox.post([number])));

        let mut received = Vec::new();
        while received.len() < 100_000 {
            let mut mail = Vec::new();
            reactor.wait(None, &mut Vec::new(), &mut mail).unwrap();
            received.append(&mut mail);
        }
        assert!(received.into_iter().eq(0..100_000));
    }
}
