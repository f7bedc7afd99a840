//! How many writes to clients are waiting their turn, which is the load of a node's watchers.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use reprise_metrics::Count;

use crate::{GatewayId, Pressure};

/// A count for each gateway, which only that gateway sets. The others may read it a moment late.
pub struct WaitingWrites {
    counts: Vec<Count>,
    /// The writes that each has made.
    made: Vec<Count>,
    /// The percentage of the time that each has lately been awake for, with its worlds. Only the shell sets these.
    awake: Vec<Count>,
    has_late_worlds: AtomicBool,
    /// Only the shell sets this.
    is_losing_packets: AtomicBool,
    /// Only the replicator sets this.
    is_batching: Count,
    /// This too.
    write_spacing_us: Count,
    /// In percent. Only the shell sets this.
    pressure: Count,
    /// This too.
    has_idle_cores: AtomicBool,
}

impl WaitingWrites {
    /// With nothing waiting.
    pub fn new(gateways: u8) -> Self {
        Self {
            counts: (0..gateways).map(|_| Count::default()).collect(),
            made: (0..gateways).map(|_| Count::default()).collect(),
            awake: (0..gateways).map(|_| Count::default()).collect(),
            has_late_worlds: AtomicBool::new(false),
            is_losing_packets: AtomicBool::new(false),
            is_batching: Count::default(),
            write_spacing_us: Count::default(),
            pressure: Count::default(),
            has_idle_cores: AtomicBool::new(false),
        }
    }

    /// Whether so many of the node's worlds are active that it trades a little latency for processor time.
    pub fn is_batching(&self) -> bool {
        self.is_batching.get() != 0
    }

    /// Replaces that.
    pub fn set_batching(&self, is_batching: bool) {
        self.is_batching.set(is_batching.into());
    }

    /// How short of processor time the node is. One that is not batching has too few worlds to gain by waiting.
    pub fn pressure(&self) -> Pressure {
        Pressure::from_percent(self.pressure.get() * self.is_batching.get())
    }

    /// Replaces that.
    pub fn set_pressure(&self, pressure: Pressure) {
        self.pressure.set(pressure.percent());
    }

    /// Whether the node could run more threads than it does. Pressure does not say, since one full part makes that.
    pub fn has_idle_cores(&self) -> bool {
        self.has_idle_cores.load(Relaxed)
    }

    /// Replaces that.
    pub fn set_idle_cores(&self, has_some: bool) {
        self.has_idle_cores.store(has_some, Relaxed);
    }

    /// The least time between two writes of changes to one client, whatever rate its world has. It is zero unless
    /// the node is short of something.
    pub fn write_spacing(&self) -> Duration {
        Duration::from_micros(self.write_spacing_us.get())
    }

    /// Replaces that.
    pub fn set_write_spacing(&self, spacing: Duration) {
        self.write_spacing_us.set(spacing.as_micros() as u64);
    }

    /// Replaces the number of writes that a gateway has ever made.
    pub fn set_writes(&self, gateway: GatewayId, writes: u64) {
        self.made[usize::from(gateway.0)].set(writes);
    }

    /// The sum of those.
    pub fn writes(&self) -> u64 {
        self.made.iter().map(Count::get).sum()
    }

    /// Replaces the share of the time that a gateway has lately been working, or waiting for a core.
    pub fn set_awake_share(&self, gateway: GatewayId, share: f64) {
        self.awake[usize::from(gateway.0)].set((share * 100.0) as u64);
    }

    /// Each gateway's, in order.
    pub fn awake_shares(&self) -> impl Iterator<Item = f64> {
        self.awake.iter().map(|it| it.get() as f64 / 100.0)
    }

    /// The changes of many worlds keep reaching a gateway late.
    pub fn on_late_worlds(&self) {
        self.has_late_worlds.store(true, Relaxed);
    }

    /// Whether that has been said since this was last asked.
    pub fn take_late_worlds(&self) -> bool {
        self.has_late_worlds.swap(false, Relaxed)
    }

    /// Whether the node's links to its peers have lately been losing packets, as a full network's do.
    pub fn is_losing_packets(&self) -> bool {
        self.is_losing_packets.load(Relaxed)
    }

    /// Replaces that.
    pub fn set_losing_packets(&self, is_losing: bool) {
        if self.is_losing_packets() != is_losing {
            self.is_losing_packets.store(is_losing, Relaxed);
        }
    }

    /// Replaces one gateway's count.
    pub fn set(&self, gateway: GatewayId, count: usize) {
        self.counts[usize::from(gateway.0)].set(count as u64);
    }

    /// Each gateway's, in order.
    pub fn counts(&self) -> impl Iterator<Item = usize> {
        self.counts.iter().map(|count| count.get() as usize)
    }

    /// The sum over every gateway but one.
    pub fn elsewhere(&self, gateway: GatewayId) -> usize {
        let others = (0..=u8::MAX)
            .zip(self.counts())
            .filter(|(id, _)| *id != gateway.0);
        others.map(|(_, count)| count).sum()
    }
}
