//! The replicator's thread. It owns the peers' sockets, so that a message costs no hand-over.

mod contacts;
mod handshake;
mod handshake_limiter;
mod link;
mod network;
#[cfg(test)]
mod tests;
pub(crate) mod versions;
mod window;

use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use reprise_node::{Actor, Effect, Replicator, ReplicatorEvent, Report};

pub(crate) use self::handshake::Credentials;
pub(crate) use self::network::Network;
use crate::runtime::clock;
use crate::runtime::router::Router;
use crate::storage::disk::{Generation, Write};

pub(crate) fn run_replicator(
    mut replicator: Replicator,
    mut network: Network,
    log: &mpsc::Sender<Write>,
    mut router: Router,
    mut generation: Generation,
) -> Result<()> {
    let mut events: Vec<ReplicatorEvent> = Vec::new();
    let mut effects = Vec::new();
    loop {
        let now = clock::now();
        for event in events.drain(..) {
            replicator.handle(event, now, &mut effects);
        }
        replicator.poll(now, &mut effects);

        // Whatever was decided before this look is also what the machine did after its snapshot was taken.
        if (generation.has_changed()).context("cannot tell whether the machine was restored")? {
            router.sort(Effect::Report(Report::Restored));
            router.flush();
            // Its peers' sockets, and the log's thread, stay as they are until the process is replaced.
            loop {
                thread::park();
            }
        }

        for effect in effects.drain(..) {
            match effect {
                Effect::SendPeer(node, message) => network.queue(node, &message),
                Effect::Dial(peers) => network.dial(peers),
                Effect::WriteLog { write, records } => {
                    // If the log's thread has failed, it has said why and the process is exiting.
                    _ = log.send(Write {
                        number: write,
                        records,
                    });
                }
                other => router.sort(other),
            }
        }
        router.flush();
        network.exchange(replicator.deadline(), &mut events)?;
    }
}
