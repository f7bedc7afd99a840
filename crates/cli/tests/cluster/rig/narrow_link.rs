//! A link to a node that carries only so many bytes a second, each way.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

const PACKETS_PER_SECOND: usize = 50;

#[derive(Clone, Copy)]
pub(crate) struct NarrowLink {
    pub(crate) bytes_per_second: usize,
    /// It takes whatever it is given, as a proxy may, so the sender never sees a full socket.
    pub(crate) is_deep: bool,
}

impl NarrowLink {
    /// 500 kbit/s.
    pub(crate) const SLOWEST: Self = Self {
        bytes_per_second: 62_500,
        is_deep: false,
    };

    /// The URL at its near end. That has a name, since Mono checks no address in a certificate.
    pub(crate) fn to(self, url: &str) -> String {
        self.tapped(url, |_| {})
    }

    /// The same. Each direction of each connection shows what it has carried to a clone of `tap`.
    pub(crate) fn tapped(
        self,
        url: &str,
        tap: impl FnMut(&[u8]) + Clone + Send + 'static,
    ) -> String {
        let (scheme, address) = url.split_once("://").unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (port, address) = (listener.local_addr().unwrap().port(), address.to_owned());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                if let Ok(far) = TcpStream::connect(&address) {
                    self.carry(
                        near.try_clone().unwrap(),
                        far.try_clone().unwrap(),
                        tap.clone(),
                    );
                    self.carry(far, near, tap.clone());
                }
            }
        });
        format!("{scheme}://localhost:{port}")
    }

    fn carry(
        self,
        mut from: TcpStream,
        mut to: TcpStream,
        mut tap: impl FnMut(&[u8]) + Send + 'static,
    ) {
        let (queue, packets) = mpsc::sync_channel(if self.is_deep { 1 << 12 } else { 0 });
        thread::spawn(move || {
            let mut buffer = vec![0; self.bytes_per_second / PACKETS_PER_SECOND];
            while let Ok(length @ 1..) = from.read(&mut buffer)
                && queue.send(buffer[..length].to_vec()).is_ok()
            {}
        });
        thread::spawn(move || {
            _ = to.set_nodelay(true);
            // A busy machine oversleeps, which is made up for so that the link is no slower there.
            let mut late = Duration::ZERO;
            _ = packets.into_iter().try_for_each(|packet| {
                let seconds = packet.len() as f64 / self.bytes_per_second as f64;
                let (began, time) = (Instant::now(), Duration::from_secs_f64(seconds));
                thread::sleep(time.saturating_sub(late));
                late = (late + began.elapsed()).saturating_sub(time);
                tap(&packet);
                to.write_all(&packet)
            });
            _ = to.shutdown(Shutdown::Both);
        });
    }
}
