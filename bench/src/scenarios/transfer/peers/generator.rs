//! Closed-loop load for a peer: a thread for each connection, and one write for each run of replies.

use std::collections::VecDeque;
use std::io::{BufReader, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reprise_harness::Usage;
use reprise_types::Moment;

use super::{Link, Peer};
use crate::clock::{self, Window};
use crate::latency::Latencies;
use crate::scenarios::transfer::workload::{self, Balances, Load, Pace, Transfer};

const SOCKET_TIMEOUT: Duration = Duration::from_secs(60);
const READ_BYTES: usize = 1 << 16;

pub(super) struct Generator<P> {
    peer: P,
    port: u16,
    random: SmallRng,
    pub(super) expected: Balances,
}

#[derive(Default)]
struct Book {
    transfers: Vec<Transfer>,
    /// Only those that came in the window.
    replies: Latencies,
}

impl<P: Peer> Generator<P> {
    pub(super) fn new(peer: P, port: u16, seed: u64) -> Self {
        Self {
            peer,
            port,
            random: SmallRng::seed_from_u64(seed),
            expected: Balances::default(),
        }
    }

    pub(super) fn measure(&mut self, load: Load) -> Result<Pace> {
        let links = (0..load.connections).map(|_| Ok((self.connect()?, self.random.random())));
        let links: Vec<(Link, u64)> = links.collect::<Result<_>>()?;

        let (began, before) = (clock::now(), Usage::of(std::process::id())?);
        let window = began + load.warm_up..began + load.warm_up + load.length;
        let (peer, window) = (&self.peer, &window);
        let books = std::thread::scope(|scope| {
            let start =
                |(link, seed)| scope.spawn(move || call(peer, link, load.depth, window, seed));
            let threads: Vec<_> = links.into_iter().map(start).collect();
            let ends = threads.into_iter().map(|thread| thread.join());
            let books = ends.map(|end| end.map_err(|_| anyhow!("a connection panicked"))?);
            books.collect::<Result<Vec<_>>>()
        })?;
        let cpu = Usage::of(std::process::id())?.cpu - before.cpu;
        let generator_cores = cpu.div_duration_f64(clock::now().since(began));

        let mut replies = Latencies::default();
        for book in books {
            replies.add(&book.replies);
            (book.transfers.into_iter()).for_each(|it| self.expected.transfer(it));
        }
        Ok(Pace {
            load,
            per_s: replies.count() as f64 / clock::seconds(window),
            replies,
            misses: 0,
            generator_cores,
        })
    }

    fn connect(&self) -> Result<Link> {
        let stream = TcpStream::connect((Ipv4Addr::LOCALHOST, self.port))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(SOCKET_TIMEOUT))?;
        stream.set_write_timeout(Some(SOCKET_TIMEOUT))?;
        let mut link = BufReader::with_capacity(READ_BYTES, stream);
        P::greet(&mut link)?;
        Ok(link)
    }
}

/// Keeps `depth` calls in flight until the window ends, and then lets them settle.
fn call<P: Peer>(
    peer: &P,
    mut link: Link,
    depth: usize,
    window: &Window,
    seed: u64,
) -> Result<Book> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut in_flight: VecDeque<(u32, Moment, Transfer)> = VecDeque::new();
    let (mut book, mut out, mut next_number) = (Book::default(), Vec::new(), 0);
    loop {
        let now = clock::now();
        while in_flight.len() < depth && now < window.end && link.buffer().is_empty() {
            let transfer = workload::draw(&mut random);
            peer.write_call(next_number, transfer, &mut out);
            in_flight.push_back((next_number, now, transfer));
            next_number += 1;
        }
        link.get_mut().write_all(&out)?;
        out.clear();
        if in_flight.is_empty() {
            return Ok(book);
        }

        let number = P::read_reply(&mut link)?;
        let place = (in_flight.iter()).position(|call| number.is_none_or(|it| it == call.0));
        let answered = place.and_then(|place| in_flight.remove(place));
        let (_, sent, transfer) = answered.context("a reply answers no call")?;
        book.transfers.push(transfer);
        let now = clock::now();
        if window.contains(&now) {
            book.replies.record(now.since(sent));
        }
    }
}
