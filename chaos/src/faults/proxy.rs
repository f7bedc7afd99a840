//! A TCP proxy for one link. A cut direction goes silent, as it would if its packets were lost.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

/// A bit for each direction of each link.
#[derive(Clone, Default)]
pub(super) struct Cuts(Arc<AtomicU64>);

impl Cuts {
    pub(super) fn add(&self, from: usize, to: usize) {
        self.0.fetch_or(Self::bit(from, to), Ordering::SeqCst);
    }

    pub(super) fn clear(&self) {
        self.0.store(0, Ordering::SeqCst);
    }

    fn wait_out(&self, from: usize, to: usize) {
        while self.0.load(Ordering::SeqCst) & Self::bit(from, to) != 0 {
            thread::sleep(Duration::from_millis(5));
        }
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
                cuts.wait_out(from, to);
                let far = TcpStream::connect(back)?;
                thread::scope(|scope| {
                    scope.spawn(|| relay(&near, &far, || cuts.wait_out(from, to)));
                    relay(&far, &near, || cuts.wait_out(to, from))
                })
            });
        }
    });
    Ok(())
}

fn relay(mut source: &TcpStream, mut sink: &TcpStream, wait_out_cut: impl Fn()) -> io::Result<()> {
    sink.set_nodelay(true)?;
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).unwrap_or(0);
        wait_out_cut();
        if length == 0 || sink.write_all(&buffer[..length]).is_err() {
            return sink.shutdown(Shutdown::Both);
        }
    }
}
