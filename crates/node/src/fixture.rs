//! What a unit test needs to give one part of a copy its turns.

#[expect(dead_code, reason = "some of it is only for the log's tests")]
#[path = "../../wal/tests/log/disk.rs"]
mod disk;
#[path = "../tests/rig/mod.rs"]
pub(crate) mod rig;

use std::sync::Arc;

use rand::SeedableRng;
use reprise_actor::{Effect, Now, Tuning};
use reprise_sandbox::{Compilation, Runtime};
use reprise_snapshot::{Label, Snapshot, SnapshotOptions, Writer};
use reprise_types::{Epoch, LogIndex, Moment, NodeId, Timestamp, WorldId};
use reprise_world::World;

use crate::host::Host;
use crate::host::context::Context;
use crate::host::requests::{HostRequest, HostView};
use crate::host::shard::ShardState;
use crate::peers::Peers;
use crate::peers::message::{Body, Message};

const WORLD: WorldId = WorldId(1);

/// Runs a test on a node that has just started. Its time stands still, and no job runs by itself.
pub(crate) fn with_context(test: impl FnOnce(&mut Context<'_>)) {
    let clocks = Now {
        steady: Moment(0),
        wall: Timestamp(0),
    };
    let process = rig::process(Tuning::default(), clocks);
    let peers = Peers::new(process.clone(), Default::default(), clocks.steady);
    let host = &mut Host::new(process, peers, clocks);
    let shard = &mut ShardState::new(SeedableRng::from_seed([0; 32]), clocks.steady);
    let effects = &mut Vec::new();
    test(&mut Context::new(
        WORLD,
        Default::default(),
        HostView::exclusive(host),
        shard,
        &mut Default::default(),
        clocks,
        effects,
    ));
}

/// Runs a turn as a worker would, and returns the messages that it has sent about its world.
pub(crate) fn sent_by(
    context: &mut Context<'_>,
    turn: impl FnOnce(&mut Context<'_>),
) -> Vec<(NodeId, Message)> {
    let mut requests = Vec::new();
    turn(&mut Context::new(
        context.world,
        context.configuration,
        HostView::shared(&context.host, &mut requests),
        context.shard,
        &mut Default::default(),
        context.clocks,
        context.effects,
    ));
    let sent = requests.into_iter().filter_map(|it| match it.1 {
        HostRequest::Send(peer, _, body) => match *body {
            Body::World(_, message) => Some((peer, message)),
            _ => None,
        },
        _ => None,
    });
    sent.collect()
}

/// Runs the jobs that have been asked for, and returns their names.
pub(crate) fn run_jobs(context: &mut Context<'_>) -> Vec<&'static str> {
    let mut names = Vec::new();
    for effect in context.effects.drain(..) {
        if let Effect::Run(job) = effect {
            names.push(job.name);
            job.run();
        }
    }
    names
}

/// One of an empty world, at that entry.
pub(crate) fn snapshot(index: u64) -> Snapshot {
    snapshot_in(Epoch(1), index)
}

pub(crate) fn snapshot_in(epoch: Epoch, index: u64) -> Snapshot {
    let label = Label {
        world: WORLD,
        index: LogIndex(index),
        epoch,
        configuration: Default::default(),
    };
    let frozen = World::new(Runtime::new(Compilation::Serial).unwrap()).freeze();
    let folder = Arc::new(disk::Disk::default());
    let writer = Writer::new(folder, label, frozen, None, 0, SnapshotOptions::default());
    writer.run().unwrap()
}
