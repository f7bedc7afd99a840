//! Losing a node for good, while everyone plays on.

use std::time::Duration;

use anyhow::{Context, Result};
use reprise_harness::{Cluster, wait_for};
use reprise_types::Moment;

use super::atlas::{Atlas, SETTLE_TIMEOUT};
use super::each;
use super::realm::Realm;
use crate::clock::{self, Window};
use crate::venue::Venue;

/// How often a node that someone else is to take away is asked whether it is there.
const PROBE_GAP: Duration = Duration::from_millis(50);
/// One that does not answer for this long is gone.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Loss {
    /// From the loss until every world had three copies again.
    pub(super) window: Window,
    /// How many voters the node had.
    pub(super) copies: usize,
    /// The longest until one of its idle worlds had answered a query.
    pub(super) idle_gap: Option<Duration>,
}

/// Kills the busiest world's primary. Elsewhere, it waits so long for someone else to end a node.
pub(super) fn suffer(
    venue: &mut Venue,
    busy: &[Realm],
    idle: &[Realm],
    patience: Duration,
) -> Result<Option<Loss>> {
    let atlas = Atlas::read(&venue.cluster)?;
    let busiest = atlas.home(venue, &busy[0].name)?;
    let (url, at) = match &mut venue.local {
        Some(nodes) => {
            let url = &busiest.cluster.urls[busiest.cluster.primary(&busiest.world)?];
            let node = nodes.urls.iter().position(|it| it == url);
            eprintln!("Killing the node at {url}");
            let at = clock::now();
            nodes.kill(node.context("the primary is on no node of ours")?)?;
            (url.clone(), at)
        }
        None => match await_silence(&venue.cluster.at(atlas.urls()), patience)? {
            Some(silence) => silence,
            None => return Ok(None),
        },
    };
    venue.cluster.urls.retain(|it| *it != url);

    let bereaved = idle
        .iter()
        .filter(|it| atlas.voters(&it.name).contains(&url));
    let answers = each(bereaved, usize::MAX, |realm| {
        let mut survivors = atlas.voters(&realm.name);
        survivors.retain(|it| *it != url);
        first_answer(&venue.cluster.at(survivors), &realm.name)
    })?;
    Atlas::when(&venue.cluster, "the repair", |it| it.votes_of(&url) == 0)?;

    Ok(Some(Loss {
        window: at..clock::now(),
        copies: atlas.votes_of(&url),
        idle_gap: answers.into_iter().max().map(|last| last.since(at)),
    }))
}

/// Returns the first node to fall silent, and when it was last heard from.
fn await_silence(cluster: &Cluster, patience: Duration) -> Result<Option<(String, Moment)>> {
    eprintln!("Take a node away within {patience:?}");
    let (deadline, first) = (clock::now() + patience, std::sync::OnceLock::new());
    each(0..cluster.urls.len(), usize::MAX, |node| {
        let mut heard_at = clock::now();
        while first.get().is_none() && heard_at < deadline {
            let asked_at = clock::now();
            match cluster.answers_within(node, PROBE_TIMEOUT) {
                true => heard_at = asked_at,
                false => _ = first.set((cluster.urls[node].clone(), heard_at)),
            }
            std::thread::sleep(PROBE_GAP);
        }
        Ok(())
    })?;
    Ok(first.into_inner())
}

/// A query sees every write before it, so an answer takes a primary with a majority.
fn first_answer(survivors: &Cluster, world: &str) -> Result<Moment> {
    let mut nodes = (0..survivors.urls.len()).cycle();
    wait_for(&format!("{world} to answer"), SETTLE_TIMEOUT, || {
        let answer = survivors.sql(nodes.next()?, world, "SELECT COUNT(*) FROM vein");
        answer.ok()?.success().ok().map(|_| clock::now())
    })
}
