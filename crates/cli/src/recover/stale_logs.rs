//! Whether `reprise node lost` would let a world go on without entries that its archive has.
//!
//! Only committed entries are archived, and each was on two voters' disks. So if every voter but one has answered, and
//! all their logs end before the archive does, one of those disks is an old one.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use reprise_archive::Bucket;
use reprise_node::survey::{Condition, DIRECTORY_NAME, Holding, Survey};
use reprise_server::ArchiveEnd;
use reprise_types::membership::EntryId;
use reprise_types::{NodeId, WorldId};

use super::account::archived_as;
use crate::api::{Cluster, Request};
use crate::backup::jobs::side_by_side;

/// How many worlds are looked up at once.
const JOBS: u8 = 32;
/// An archive that has answered for no world in this long counts as down.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(20);

/// A world that has no primary, and that the declaration would let go on.
pub(super) struct Waiting {
    name: String,
    nonce: u64,
    /// Where the best log of its other voters ends.
    last: EntryId,
    /// Those voters.
    voters: Vec<NodeId>,
}

/// A world whose archive has entries that its other voters lack.
pub(super) struct Stale {
    pub(super) world: WorldId,
    pub(super) voters: Vec<NodeId>,
    pub(super) archived: EntryId,
    /// What that means, for the operator.
    pub(super) loss: String,
}

/// How the archive is read.
pub(super) enum Reader {
    Bucket(Arc<dyn Bucket>),
    /// By the first that can of the nodes at these URLs.
    Nodes(Cluster, Vec<String>),
}

impl Reader {
    fn end_of(&self, Waiting { name, nonce, .. }: &Waiting) -> Result<Option<ArchiveEnd>> {
        let (cluster, urls) = match self {
            Self::Bucket(bucket) => return ArchiveEnd::find(bucket, name, *nonce),
            Self::Nodes(cluster, urls) => (cluster, urls),
        };
        let request = Request::get(format!("archive-end?world={name}&nonce={nonce}"));
        let (request, mut problem) = (request.within(ARCHIVE_TIMEOUT), None);
        for url in urls {
            match cluster.send_to(url, &request) {
                Ok(end) => return Ok(serde_json::from_value(end)?),
                Err(refusal) => problem = Some(anyhow!("{url} cannot read it: {refusal}")),
            }
        }
        Err(problem.unwrap_or_else(|| anyhow!("no node that answers can read it")))
    }
}

/// Leaves out a world that would stop all the same, since `reprise recover` then compares it with the archive.
pub(super) fn waiting_worlds(
    survey: &Survey,
    lost: &BTreeMap<NodeId, String>,
) -> BTreeMap<WorldId, Waiting> {
    let mut copies = BTreeMap::<WorldId, BTreeMap<NodeId, &Holding>>::new();
    for inventory in &survey.0 {
        for copy in inventory.copies.iter().filter(|it| it.last.index.0 > 0) {
            let of_world = copies.entry(copy.world).or_default();
            of_world.insert(inventory.node, copy);
        }
    }
    let waiting = |(world, name): (WorldId, &str)| {
        let copies = copies.get(&world)?;
        let best = copies.values().max_by_key(|it| it.last)?;
        let missing = Vec::from_iter(best.voters.iter().filter(|it| !copies.contains_key(it)));
        if !matches!(missing[..], [node] if lost.contains_key(node))
            || copies.values().any(|it| it.condition == Condition::Led)
        {
            return None;
        }
        let voters = best.voters.iter().copied();
        let voters = Vec::from_iter(voters.filter(|it| copies.contains_key(it)));
        let last = voters.iter().map(|it| copies[it].last).max()?;
        let (name, nonce) = archived_as(name, copies.values().find_map(|it| it.nonce), survey)?;
        let name = name.to_owned();
        Some((
            world,
            Waiting {
                name,
                nonce,
                last,
                voters,
            },
        ))
    };
    survey.worlds().filter_map(waiting).collect()
}

/// Where the archive of each waiting world ends.
#[derive(Default)]
pub(super) struct ArchiveEnds {
    ends: BTreeMap<WorldId, ArchiveEnd>,
    /// Why some worlds were not looked up, if any was not.
    pub(super) problem: Option<String>,
}

impl ArchiveEnds {
    pub(super) fn read(archive: Reader, worlds: BTreeMap<WorldId, Waiting>) -> Self {
        let (count, (sender, answers)) = (worlds.len(), mpsc::channel());
        let reader = thread::spawn(move || {
            let look_up = |(id, world)| Ok(sender.send((id, archive.end_of(&world))).is_ok());
            _ = side_by_side(worlds, JOBS, look_up);
        });
        let (mut found, mut deadline) = (Self::default(), Instant::now() + ARCHIVE_TIMEOUT);
        for _ in 0..count {
            match answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok((world, Ok(end))) => {
                    found.ends.extend(end.map(|it| (world, it)));
                    deadline = Instant::now() + ARCHIVE_TIMEOUT;
                }
                Ok((_, Err(problem))) => found.problem = Some(format!("{problem:#}")),
                Err(_) => {
                    (found.problem).get_or_insert_with(|| "it does not answer".to_owned());
                    return found;
                }
            }
        }
        reader.join().expect("reading does not panic");
        found
    }

    /// The worlds whose archives have more. They must have been surveyed after the archive was read, since one may
    /// have gone on meanwhile.
    pub(super) fn stale(&self, worlds: BTreeMap<WorldId, Waiting>) -> Vec<Stale> {
        let stale = |(world, waiting): (WorldId, Waiting)| {
            let ArchiveEnd { life, last } = self.ends.get(&world)?;
            let name = &waiting.name;
            let loss = match world {
                WorldId::DIRECTORY => format!(
                    "{DIRECTORY_NAME}: the archive has later changes, which may have created worlds, closed them or \
                     revoked tokens"
                ),
                _ => format!(
                    "{name}: the archive has later writes, which `reprise restore --world {name} --life {life} \
                     --as NAME` brings back"
                ),
            };
            (*last > waiting.last).then_some(Stale {
                world,
                voters: waiting.voters,
                archived: *last,
                loss,
            })
        };
        worlds.into_iter().filter_map(stale).collect()
    }
}
