//! What a socket has received on the wire, by the kernel's count. So it is the same measure for any build of a node.

use std::ops::{Add, Sub};
use std::os::fd::AsRawFd;
use std::time::Duration;

use reprise_types::Moment;
use serde::{Deserialize, Serialize};

use crate::report::Report;

/// Those of IPv4, and of TCP with timestamps.
const HEADER_BYTES: u64 = 52;
/// How often each socket is asked.
const CENSUS_ROUND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct WireUsage {
    /// Bare acknowledgements count too.
    packets: u64,
    /// With every header from IP's on.
    bytes: u64,
}

/// Linux's `tcp_info`, as far as is needed.
#[repr(C)]
#[derive(Default)]
struct TcpInfo {
    earlier_fields: [u64; 16],
    bytes_received: u64,
    segments_out: u32,
    segments_in: u32,
}

impl WireUsage {
    /// Since it was opened.
    pub(super) fn of(socket: &impl AsRawFd) -> Self {
        let (mut info, mut length) = (TcpInfo::default(), size_of::<TcpInfo>() as libc::socklen_t);
        let (socket, value) = (socket.as_raw_fd(), (&raw mut info).cast());
        // SAFETY: The kernel writes at most `length` bytes, and any bytes are a valid `TcpInfo`. If it fails it
        // writes none, and the counts are zero.
        unsafe {
            libc::getsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                value,
                &mut length,
            )
        };
        let packets = info.segments_in.into();
        Self {
            packets,
            bytes: info.bytes_received + packets * HEADER_BYTES,
        }
    }

    pub(crate) fn report(self, player_seconds: f64, report: &mut Report) {
        let [packets, bytes] = [self.packets, self.bytes].map(|it| it as f64 / player_seconds);
        report.add("packets_per_player_s", packets, "received");
        report.add(
            "wire_bytes_per_player_s",
            bytes,
            "with the headers of IP, TCP and any TLS",
        );
    }
}

impl Add for WireUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            packets: self.packets + other.packets,
            bytes: self.bytes + other.bytes,
        }
    }
}

impl Sub for WireUsage {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            packets: self.packets.saturating_sub(earlier.packets),
            bytes: self.bytes.saturating_sub(earlier.bytes),
        }
    }
}

impl std::iter::Sum for WireUsage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// Goes round a thread's seats at an even pace, so the total is late by the same time whenever it is read.
pub(super) struct Census {
    next_seat: usize,
    due: Moment,
}

impl Census {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            next_seat: 0,
            due: now,
        }
    }

    /// The next seat to count, if its time has come.
    pub(super) fn take_due(&mut self, seats: usize, now: Moment) -> Option<usize> {
        (seats > 0 && self.due <= now).then(|| {
            self.due = self.due + CENSUS_ROUND / seats as u32;
            self.next_seat = (self.next_seat + 1) % seats;
            self.next_seat
        })
    }
}
