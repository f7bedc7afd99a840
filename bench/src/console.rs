//! What a console that is open on a world asks of its nodes, each second.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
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
    for list in ["nodes", "worlds"] {
        cluster
            .http(0, "GET", list, &cluster.token, &[])?
            .success()?;
    }
    for node in 0..cluster.urls.len() {
        cluster.metrics(node, &cluster.token)?;
        cluster.status(node, world)?;
    }
    Ok(())
}
