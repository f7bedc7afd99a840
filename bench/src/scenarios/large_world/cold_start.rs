//! Starting all three nodes as after a power cut, and timing their loading and replay from outside.

use anyhow::{Context, Result};
use reprise_harness::LocalCluster;
use reprise_types::{Moment, Position};

use super::gauge::Gauge;
use crate::clock::{self, Window};

pub(super) struct ColdStart {
    /// Until every copy was current and serving.
    pub(super) window: Window,
    /// That of the copy whose snapshot was oldest.
    pub(super) replay: Replay,
}

/// A copy's position when it was first seen to have one, and when it was first seen to be back.
#[derive(Clone, Copy)]
pub(super) struct Replay {
    pub(super) from: (Position, Moment),
    pub(super) to: (Position, Moment),
}

pub(super) fn run(nodes: &mut LocalCluster, world: &str, gauge: &mut Gauge) -> Result<ColdStart> {
    let count = nodes.urls.len();
    let end = position(nodes, nodes.primary(world)?, world).context("the primary has no state")?;
    for node in 0..count {
        nodes.kill(node)?;
        nodes.erase_mark(node)?;
        nodes.evict(node)?;
    }

    let start = clock::now();
    (0..count).try_for_each(|node| nodes.restart(node))?;
    let mut replays: Vec<Option<Replay>> = vec![None; count];
    gauge.watch_until("a cold start", nodes, || {
        for (node, replay) in replays.iter_mut().enumerate() {
            if replay.is_none_or(|it| it.to.0 < end)
                && let Some(position) = position(nodes, node, world)
            {
                let to = (position, clock::now());
                let from = replay.map_or(to, |it| it.from);
                *replay = Some(Replay { from, to });
            }
        }
        let has_replayed = |replay: &Option<Replay>| replay.is_some_and(|it| it.to.0 >= end);
        replays.iter().all(has_replayed) && (0..count).all(|node| nodes.is_current(node, world))
    })?;

    let replay = replays.into_iter().flatten().min_by_key(|it| it.from.0);
    Ok(ColdStart {
        window: start..clock::now(),
        replay: replay.expect("every copy has replayed"),
    })
}

fn position(nodes: &LocalCluster, node: usize, world: &str) -> Option<Position> {
    let status = nodes.status(node, world).ok()?;
    status["position"].as_u64().map(Position)
}
