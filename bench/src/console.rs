//! What a console that is open on a world asks of its nodes, each second.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_harness::Cluster;

use crate::venue::Venue;

const BEAT: Duration = Duration::from_secs(1);

pub(crate) struct Console {
    /// Dropping this ends the thread.
    open: Sender<()>,
    thread: JoinHandle<Result<()>>,
}

impl Console {
    pub(crate) fn open(venue: &Venue) -> Self {
        let (cluster, world) = (venue.cluster.clone(), venue.world.clone());
        let (open, closed) = mpsc::channel();
        let thread = thread::spawn(move || {
            while closed.recv_timeout(BEAT) == Err(RecvTimeoutError::Timeout) {
                beat(&cluster, &world)?;
            }
            Ok(())
        });
        Self { open, thread }
    }

    /// Fails if any request did.
    pub(crate) fn close(self) -> Result<()> {
        drop(self.open);
        self.thread.join().expect("asking does not panic")
    }
}

fn beat(cluster: &Cluster, world: &str) -> Result<()> {
    let status = format!("worlds/{world}/status");
    let of_each = (0..cluster.urls.len()).flat_map(|node| [(node, "metrics"), (node, &status)]);
    for (node, path) in [(0, "nodes"), (0, "worlds")].into_iter().chain(of_each) {
        let status = cluster.http(node, "GET", path, &cluster.token, &[])?.status;
        ensure!(status == 200, "the console's request for {path} got {status}");
    }
    Ok(())
}
