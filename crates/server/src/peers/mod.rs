//! The replicator, as a part of a shard. It owns the peers' sockets, so that a message costs no hand-over.

mod contacts;
mod handshake;
mod handshake_limiter;
mod knocks;
mod link;
mod losses;
mod network;
#[cfg(test)]
mod tests;
pub(crate) mod versions;
mod window;

use std::sync::{Arc, mpsc};
use std::{io, thread};

use anyhow::{Context, Result};
use reprise_node::{Actor, Effect, Replicator, ReplicatorEvent, Report};
use reprise_sandbox::Runtime;
use reprise_types::Moment;

pub(crate) use self::handshake::Credentials;
pub(crate) use self::network::Network;
use crate::runtime::clock;
use crate::runtime::reactor::Handle;
use crate::runtime::router::Router;
use crate::runtime::shards::Part;
use crate::storage::disk::{Ballast, Generation, Write};

pub(crate) struct ReplicatorPart {
    pub(crate) replicator: Replicator,
    pub(crate) network: Network,
    pub(crate) log: mpsc::Sender<Write>,
    pub(crate) ballast: Arc<Ballast>,
    pub(crate) router: Router,
    pub(crate) runtime: Arc<Runtime>,
    pub(crate) generation: Generation,
    pub(crate) events: Vec<ReplicatorEvent>,
    pub(crate) effects: Vec<Effect>,
}

impl Part for ReplicatorPart {
    fn handle(&self) -> io::Result<Handle> {
        self.network.handle()
    }

    fn wait(&mut self, deadline: Option<Moment>) -> io::Result<()> {
        self.network.wait(deadline, &mut self.events)
    }

    fn deadline(&self) -> Option<Moment> {
        clock::earliest([self.replicator.deadline(), Some(self.network.deadline())])
    }

    fn run(&mut self) -> Result<()> {
        let Self {
            replicator,
            network,
            log,
            ballast,
            router,
            runtime,
            generation,
            events,
            effects,
        } = self;
        network.read(events);
        (router.waiting_writes()).set_losing_packets(network.is_losing_packets());
        let now = clock::now();
        for event in events.drain(..) {
            replicator.handle(event, now, effects);
        }
        replicator.poll(now, effects);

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
                Effect::SpacePeerWrites(spacing) => network.write_spacing = spacing,
                Effect::Dial(peers) => network.dial(peers),
                Effect::Knock(peer, hosts) => network.knocks.begin(peer, hosts),
                Effect::WriteLog { write, records } => {
                    // If the log's thread has failed, it has said why and the process is exiting.
                    _ = log.send(Write {
                        number: write,
                        sent_at: clock::steady(),
                        records,
                    });
                }
                Effect::UseBallast(is_allowed) => ballast.allow(is_allowed),
                // The fault may be in the module's code, image or spare memory, which the rebuild is about to load.
                Effect::Report(Report::Rebuilding { .. } | Report::Stopped { .. }) => {
                    runtime.forget_modules();
                    router.sort(effect);
                }
                other => router.sort(other),
            }
        }
        router.flush();
        network.flush();
        Ok(())
    }
}
