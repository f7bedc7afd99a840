//! One thread of a swarm: an event loop over its bots' sockets and timers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll, Token};
use reprise_client::{Core, Event, Output};
use reprise_store::prefetch;
use reprise_types::Moment;

use super::alarm::Alarm;
use super::notebook::Notebook;
use super::socket::Socket;
use super::wire::Census;
use super::{Bot, Control, Door};
use crate::clock;

/// Sockets read between two looks at the timers, so that a flood of updates delays no action.
const SOCKETS_PER_TURN: usize = 32;
const READ_BYTES: usize = 64 << 10;
/// How soon an idle thread notices that it should stop.
const LONGEST_SLEEP: Duration = Duration::from_millis(50);
/// A thread that sleeps in `epoll` is woken by the node's `send`, at the node's cost, as no player on
/// another machine is. So a busy thread naps for this long instead, which adds to the times measured.
const NAP: Duration = Duration::from_micros(100);

/// The least time between the polls of a thread that has a core. Each takes a lock that a node's `send` needs.
pub(super) const POLL_GAP: Duration = Duration::from_micros(50);

pub(super) struct Worker<B> {
    seats: Vec<Seat<B>>,
    /// When to look at which seat. An entry counts only while it is the seat's `wake_at`.
    timers: BinaryHeap<Reverse<(Moment, usize)>>,
    poll: Poll,
    polled_at: Moment,
    alarm: Alarm,
    door: Door,
    control: Arc<Control>,
    phase: Phase,
    census: Census,
    /// What each socket is read into in turn.
    buffer: Vec<u8>,
}

struct Seat<B> {
    bot: B,
    core: Option<Core>,
    /// Nearly always its only socket.
    socket: Option<Socket>,
    /// The rest. They share its token, so all are read when any is ready.
    spares: Vec<Socket>,
    wake_at: Option<Moment>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Starting,
    Playing,
    Draining,
    Stopped,
}

/// Room for the sockets of one turn.
pub(super) fn events() -> Events {
    Events::with_capacity(SOCKETS_PER_TURN)
}

pub(super) fn spin_until(moment: Moment) {
    while clock::now() < moment {
        (0..64).for_each(|_| std::hint::spin_loop());
    }
}

impl<B: Bot> Worker<B> {
    pub(super) fn new(bots: Vec<B>, door: Door, control: Arc<Control>) -> Result<Self> {
        let seat = |bot| Seat {
            bot,
            core: None,
            socket: None,
            spares: Vec::new(),
            wake_at: None,
        };
        let poll = Poll::new()?;
        Ok(Self {
            seats: bots.into_iter().map(seat).collect(),
            timers: BinaryHeap::new(),
            alarm: Alarm::new(poll.registry())?,
            poll,
            polled_at: Moment(0),
            door,
            control,
            phase: Phase::Starting,
            census: Census::new(clock::now()),
            buffer: vec![0; READ_BYTES],
        })
    }

    pub(super) fn run(
        mut self,
        core: Option<usize>,
        notebook: &Mutex<Notebook<B::Notes>>,
    ) -> Result<()> {
        if let Some(core) = core {
            reprise_harness::keep_to_cores(&[core])?;
        }
        let mut events = events();
        while self.take_turn(&events, notebook) {
            let waited = match core {
                Some(_) => self.spin(&mut events),
                None => self.wait(&mut events),
            };
            match waited {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Does what there is to do now, for a thread that has other workers too. Says whether any bot is left.
    pub(super) fn glance(
        &mut self,
        events: &mut Events,
        notebook: &Mutex<Notebook<B::Notes>>,
    ) -> Result<bool> {
        // A large world has more sockets ready than one turn reads.
        for _ in 0..self.seats.len().div_ceil(SOCKETS_PER_TURN).max(1) {
            match self.poll.poll(events, Some(Duration::ZERO)) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ if !self.take_turn(events, notebook) => return Ok(false),
                _ if events.iter().count() < SOCKETS_PER_TURN => break,
                _ => {}
            }
        }
        Ok(true)
    }

    /// Says whether any bot is left.
    fn take_turn(&mut self, events: &Events, notebook: &Mutex<Notebook<B::Notes>>) -> bool {
        let mut notebook = notebook.lock().expect("nothing else panics with the notes");
        let notes = notebook.page(clock::now());
        self.follow_phase(notes);
        self.read_sockets(events, notes);
        self.fire_timers(notes);
        self.count_wire();
        self.phase == Phase::Playing || self.seats.iter().any(|it| it.core.is_some())
    }

    /// As [`wait`](Self::wait), for a thread that has a core to itself. No node ever has to wake it.
    fn spin(&mut self, events: &mut Events) -> io::Result<()> {
        if events.iter().count() < SOCKETS_PER_TURN {
            spin_until(self.polled_at + POLL_GAP);
        }
        self.polled_at = clock::now();
        self.poll.poll(events, Some(Duration::ZERO))
    }

    /// Replaces the last turn's events with the next turn's.
    fn wait(&mut self, events: &mut Events) -> io::Result<()> {
        let naps = self.seats.first().is_some_and(|seat| seat.bot.naps());
        if naps && !events.is_empty() {
            if events.iter().count() < SOCKETS_PER_TURN {
                std::thread::sleep(NAP);
            }
            return self.poll.poll(events, Some(Duration::ZERO));
        }
        if let Some(Reverse((at, _))) = self.timers.peek() {
            self.alarm.set(*at)?;
        }
        self.poll.poll(events, Some(LONGEST_SLEEP))
    }

    fn follow_phase(&mut self, notes: &mut B::Notes) {
        let phase = if self.control.is_stopped.load(Ordering::Relaxed) {
            Phase::Stopped
        } else if self.control.is_draining.load(Ordering::Relaxed) {
            Phase::Draining
        } else {
            Phase::Playing
        };
        if std::mem::replace(&mut self.phase, phase) != phase {
            (0..self.seats.len()).for_each(|place| self.serve(place, notes));
        }
    }

    fn read_sockets(&mut self, events: &Events, notes: &mut B::Notes) {
        let (mut bytes, mut frames) = (0, 0);
        (events.iter().filter_map(|it| self.seats.get(it.token().0))).for_each(Seat::prefetch);
        for ready in events.iter().filter(|it| it.token() != Alarm::TOKEN) {
            let Token(place) = ready.token();
            let seat = &mut self.seats[place];
            let mut has_news = false;
            for socket in seat.socket.iter_mut().chain(&mut seat.spares) {
                let Some(core) = &mut seat.core else { break };
                // Once the client has a frame to read, no later one may overtake it.
                let (now, mut is_absorbing) = (clock::now(), true);
                let screen = |frame: &[u8]| {
                    is_absorbing = is_absorbing && seat.bot.absorb(frame, notes);
                    (!is_absorbing).then(|| seat.bot.screen(frame))
                };
                let pumped = socket.pump(ready, core, &mut self.buffer, screen, now);
                (bytes, frames) = (bytes + pumped.bytes, frames + pumped.frames);
                has_news |= pumped.has_news;
            }
            // Any frame may end a doubt, and so call for closing the spares.
            if has_news || !seat.spares.is_empty() {
                self.serve(place, notes);
            }
        }
        (self.control.bytes_received).fetch_add(bytes, Ordering::Relaxed);
        (self.control.frames_received).fetch_add(frames, Ordering::Relaxed);
    }

    fn count_wire(&mut self) {
        while let Some(place) = self.census.take_due(self.seats.len(), clock::now()) {
            let sockets = self.seats[place].socket.iter_mut();
            let added = sockets.map(Socket::count_wire).sum();
            let mut total = self.control.wire.lock().expect("nothing panics with it");
            *total = *total + added;
        }
    }

    fn fire_timers(&mut self, notes: &mut B::Notes) {
        let now = clock::now();
        while let Some(&Reverse((at, place))) = self.timers.peek()
            && at <= now
        {
            self.timers.pop();
            if self.seats[place].wake_at.take_if(|it| *it == at).is_some() {
                self.serve(place, notes);
            }
        }
    }

    /// Lets a bot and its client do all that they can, and sets a timer for what they do next.
    fn serve(&mut self, place: usize, notes: &mut B::Notes) {
        prefetch(&self.seats[place].core);
        self.seats[place].prefetch();
        self.carry_out(place, notes);
        while self.seats[place].take_turn(self.phase) {
            self.carry_out(place, notes);
        }

        let seat = &mut self.seats[place];
        let due = seat.bot.due().filter(|_| self.phase == Phase::Playing);
        let deadline = seat.core.as_ref().and_then(Core::deadline);
        if let Some(at) = due.into_iter().chain(deadline).min()
            && seat.wake_at.is_none_or(|set| at < set)
        {
            seat.wake_at = Some(at);
            self.timers.push(Reverse((at, place)));
        }
    }

    fn carry_out(&mut self, place: usize, notes: &mut B::Notes) {
        let seat = &mut self.seats[place];
        while let Some(core) = &mut seat.core
            && let Some(output) = core.poll(clock::now())
        {
            match output {
                Output::Open { link, url } => {
                    let (to, watcher) = ((&*url, &self.door), (self.poll.registry(), Token(place)));
                    let socket = Socket::open(link, to, watcher, core, clock::now());
                    match seat.socket {
                        None => seat.socket = Some(socket),
                        Some(_) => seat.spares.push(socket),
                    }
                }
                Output::Send { link, frame } => {
                    let mut sockets = seat.socket.iter_mut().chain(&mut seat.spares);
                    if let Some(socket) = sockets.find(|it| it.link == link) {
                        socket.send(frame);
                    }
                }
                Output::Close { link } => {
                    seat.spares.retain(|it| it.link != link);
                    if seat.socket.as_ref().is_some_and(|it| it.link == link) {
                        seat.socket = seat.spares.pop();
                    }
                }
                Output::Event(event) => {
                    let is_closed = matches!(event, Event::Closed(_));
                    seat.bot.observe(event, core, notes, clock::now());
                    if is_closed {
                        seat.core = None;
                    }
                }
            }
        }
    }
}

impl<B: Bot> Seat<B> {
    /// A thread has too many seats for the cache.
    fn prefetch(&self) {
        prefetch(&self.bot);
        self.socket.iter().for_each(Socket::prefetch);
    }

    /// Does whatever is due, and says whether anything was.
    fn take_turn(&mut self, phase: Phase) -> bool {
        if phase != Phase::Playing {
            let may_leave = phase == Phase::Stopped || self.bot.is_settled();
            let leaver = self.core.as_mut().filter(|_| may_leave);
            return leaver.map(Core::close).is_some();
        }

        let (now, mut has_acted) = (clock::now(), false);
        while self.bot.due().is_some_and(|due| due <= now) {
            match &mut self.core {
                Some(core) => self.bot.act(core, now),
                None => self.core = Some(self.bot.join(now)),
            }
            has_acted = true;
        }
        has_acted
    }
}
