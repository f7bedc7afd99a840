//! A TCP proxy for one link. A cut direction goes silent, as it would if its packets were lost.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

const PACKET_BYTES: usize = 1000;

/// What is wrong with the links.
#[derive(Clone, Default)]
pub(super) struct Cuts {
    /// A bit for each direction of each link.
    bits: Arc<AtomicU64>,
    /// While there is a cap, the time that each packet takes, and until when the queue is busy.
    cap: Arc<Mutex<Option<(Duration, Instant)>>>,
}

impl Cuts {
    pub(super) fn add(&self, from: usize, to: usize) {
        self.bits.fetch_or(Self::bit(from, to), Ordering::SeqCst);
    }

    pub(super) fn cap(&self, packets_per_s: u32) {
        *self.queue() = Some((Duration::from_secs(1) / packets_per_s, Instant::now()));
    }

    pub(super) fn is_capped(&self) -> bool {
        self.queue().is_some()
    }

    pub(super) fn clear(&self) {
        self.bits.store(0, Ordering::SeqCst);
        *self.queue() = None;
    }

    /// Until so many bytes have passed the queue and any cut.
    fn wait_out(&self, (from, to): (usize, usize), bytes: usize) {
        let passed_at = self.queue().as_mut().map(|(gap, busy_until)| {
            let packets = bytes.div_ceil(PACKET_BYTES) as u32;
            *busy_until = Instant::now().max(*busy_until) + *gap * packets;
            *busy_until
        });
        let is_cut = || self.bits.load(Ordering::SeqCst) & Self::bit(from, to) != 0;
        while is_cut() || passed_at.is_some_and(|it| Instant::now() < it && self.is_capped()) {
            thread::sleep(Duration::from_millis(5));
        }
    }

    fn queue(&self) -> MutexGuard<'_, Option<(Duration, Instant)>> {
        self.cap.lock().expect("nothing panics with the queue")
    }

    fn bit(from: usize, to: usize) -> u64 {
        1 << (8 * from + to)
    }
}

/// Joins whoever connects to `front` to `back`, until the process ends.
pub(super) fn start(
    front: SocketAddr,
    back: SocketAddr,
    (from, to): (usize, usize),
    cuts: &Cuts,
) -> io::Result<()> {
    let (listener, cuts) = (TcpListener::bind(front)?, cuts.clone());
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let cuts = cuts.clone();
            thread::spawn(move || {
                cuts.wait_out((from, to), 1);
                let far = TcpStream::connect(back)?;
                thread::scope(|scope| {
                    scope.spawn(|| relay(&near, &far, |bytes| cuts.wait_out((from, to), bytes)));
                    relay(&far, &near, |bytes| cuts.wait_out((to, from), bytes))
                })
            });
        }
    });
    Ok(())
}

fn relay(mut source: &TcpStream, mut sink: &TcpStream, wait_out: impl Fn(usize)) -> io::Result<()> {
    sink.set_nodelay(true)?;
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).unwrap_or(0);
        wait_out(length);
        if length == 0 || sink.write_all(&buffer[..length]).is_err() {
            return sink.shutdown(Shutdown::Both);
        }
    }
}
