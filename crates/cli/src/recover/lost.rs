//! `reprise node lost`, for one machine or for all of a zone's, and `reprise node readmit`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use reprise_node::survey::Survey;
use reprise_types::membership::EntryId;
use reprise_types::{NodeId, WorldId};
use serde_json::{Value, json};

use super::account::Backups;
use super::stale_logs::{ArchiveEnds, Reader, Stale, waiting_worlds};
use super::{Recover, ask_each, joined, survey};
use crate::api::{Cluster, Request, path_step};
use crate::output::{Output, list};

/// How long a node has to answer for itself, and its peers have to notice that it has just gone.
const FADING_TIME: Duration = Duration::from_secs(1);

type ByNode = BTreeMap<NodeId, String>;

#[derive(clap::Args)]
pub(crate) struct Lost {
    #[arg(value_parser = path_step, required_unless_present = "zone")]
    name: Option<String>,
    /// Declare every node of this zone lost. This trusts that no other node has been put back to an old disk
    #[arg(long, conflicts_with = "name")]
    zone: Option<String>,
    /// The archive to compare the other nodes' logs with: a folder, or s3://BUCKET/PREFIX [default: the nodes'
    /// own]
    #[arg(long, value_name = "PLACE", env = "REPRISE_ARCHIVE")]
    archive: Option<String>,
    /// Go on even if the archive has writes that the other nodes lack, as after `reprise recover --accept-loss`
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Args)]
pub(crate) struct Readmit {
    /// The node's data folder
    #[arg(long, value_name = "FOLDER")]
    data: PathBuf,
}

impl Readmit {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let data = self.data.display().to_string();
        reprise_server::readmit(&self.data).with_context(|| format!("cannot readmit {data}"))?;
        output.show(&json!({"readmitted": data}), || {
            "start the node; its copies will vote again once they have caught up".to_owned()
        })
    }
}

impl Lost {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let name = self.name.clone().unwrap_or_default();
        let (survey, mut urls, lost) = self.survey_once_gone(&name)?;
        let compare = || self.compare_with_archive(&survey, &urls, &lost);
        let (stale, not_compared) = output.during("comparing with the archive", compare)?;
        let losses = Vec::from_iter(stale.iter().map(|it| &it.loss));
        let given_up = String::from_iter(losses.iter().map(|it| format!("\n{it}")));
        ensure!(
            losses.is_empty() || self.accept_loss,
            "nothing was changed, since another node has come back with an old disk:{given_up}\n\
             bring back a newer disk of any voter, or add --accept-loss to go on without those writes"
        );

        self.stop(&stale, &urls)?;

        urls.retain(|node, _| !lost.contains_key(node));
        let others = survey.nodes().iter().map(|it| it.id);
        let mut silent = BTreeSet::from_iter(
            others.filter(|it| !lost.contains_key(it) && !urls.contains_key(it)),
        );
        let (nodes, urls): (Vec<_>, Vec<_>) = urls.into_iter().unzip();

        let mut worlds = BTreeSet::new();
        for (&id, name) in &lost {
            let request = declaration(&survey, id, name);
            worlds.extend(names(&self.cluster.send(&request)?));
            for (&node, answer) in nodes.iter().zip(ask_each(&self.cluster, &urls, &request)) {
                match answer {
                    Ok(answer) => worlds.extend(names(&answer)),
                    Err(_) => _ = silent.insert(node),
                }
            }
        }

        let is_stale = |it: &(_, &str)| stale.iter().any(|stale| stale.world == it.0);
        let stopped = survey.worlds().filter(is_stale).map(|it| it.1.to_owned());
        let recovery = Recover::accepting(stopped.collect(), self.archive.clone(), &self.cluster);
        let revival = output.during("accepting the loss", || recovery.revive());

        let silent = BTreeSet::from_iter(silent.into_iter().map(|it| survey.name(it)));
        let lost = BTreeSet::from_iter(lost.into_values());
        let (subject, lost) = match self.zone {
            Some(zone) => (format!("zone {zone} ({})", joined(&lost)), json!(lost)),
            None => (name.clone(), json!(name)),
        };
        output.show(
            &json!({"lost": lost, "worlds": worlds, "not_told": silent, "losses": losses, "not_compared": not_compared,
                "stopped": revival.stopped, "directory": revival.directory.0}),
            || {
                let mut text = format!(
                    "{subject} is lost; it had a seat in {} worlds",
                    worlds.len()
                );
                if !silent.is_empty() {
                    let silent = joined(&silent);
                    text += &format!("\nnot told: {silent}; repeat this if a world still waits");
                }
                if let Some(problem) = &not_compared {
                    text += &format!(
                        "\nthe archive was not compared, and may have more: {problem}\n\
                         each world is compared with it once it answers, and rings `ArchiveFailing` if it has"
                    );
                }
                text + &given_up + &revival.describe()
            },
        )
    }

    /// Returns the survey, the URLs that answered it, and the names of the lost nodes. It fails if one of those is running.
    fn survey_once_gone(&self, name: &str) -> Result<(Survey, ByNode, ByNode)> {
        let give_up_at = Instant::now() + FADING_TIME;
        loop {
            let is_last = Instant::now() >= give_up_at;
            let (survey, urls) = survey(&self.cluster, name)?;
            let lost = match &self.zone {
                Some(zone) => nodes_of_zone(&survey, zone)?,
                None => BTreeMap::from([(node_named(&survey, name)?, name.to_owned())]),
            };
            match lost
                .iter()
                .find(|it| is_running(&self.cluster, &survey, *it.0))
            {
                None => return Ok((survey, urls, lost)),
                Some((_, name)) if is_last => bail!("node `{name}` is running; stop it first"),
                Some(_) => thread::sleep(FADING_TIME / 10),
            }
        }
    }

    /// Keeps worlds from going on by an ordinary election. They would then use the positions, and the numbers of the
    /// messages and HTTP calls, of the writes that they have lost.
    fn stop(&self, stale: &[Stale], urls: &BTreeMap<NodeId, String>) -> Result<()> {
        let tell = |node: &NodeId, world, EntryId { epoch, index }| {
            let path = format!("archived?world={world}&epoch={epoch}&index={index}");
            let url = urls
                .get(node)
                .context("a voter has stopped answering; run this again")?;
            let answer = self.cluster.send_to(url, &Request::post(path, ""));
            answer.map(drop).with_context(|| {
                format!(
                    "no node was declared lost, since {url} could not be told what the archive has; upgrade \
                     that node if it runs an earlier release, and run this again"
                )
            })
        };
        // Every log has this entry, so it only shows that no world will be left with one voter told.
        for node in BTreeSet::from_iter(stale.iter().flat_map(|it| &it.voters)) {
            tell(node, WorldId::DIRECTORY, EntryId::default())?;
        }
        for it in stale {
            (it.voters.iter()).try_for_each(|node| tell(node, it.world, it.archived))?;
        }
        Ok(())
    }

    /// What the archive proves that worlds would lose, and why it could not be asked about some. An archive that
    /// is out of reach stops nothing, since worlds are waiting.
    fn compare_with_archive(
        &self,
        first: &Survey,
        urls: &BTreeMap<NodeId, String>,
        lost: &BTreeMap<NodeId, String>,
    ) -> Result<(Vec<Stale>, Option<String>)> {
        let worlds = waiting_worlds(first, lost);
        if worlds.is_empty() {
            return Ok((Vec::new(), None));
        }
        let archive = match Backups::open(self.archive.as_deref(), first).into_bucket() {
            Ok(Some(bucket)) => Reader::Bucket(bucket),
            Err(_) if self.archive.is_none() => {
                let archivers = first.0.iter().filter(|it| it.archive.is_some());
                let urls = archivers.filter_map(|it| urls.get(&it.node).cloned());
                Reader::Nodes(self.cluster.clone(), urls.collect())
            }
            other => return Ok((Vec::new(), other.err())),
        };
        let ends = ArchiveEnds::read(archive, worlds);
        if ends.stale(waiting_worlds(first, lost)).is_empty() {
            return Ok((Vec::new(), ends.problem));
        }
        let (second, _) = survey(&self.cluster, self.name.as_deref().unwrap_or_default())?;
        Ok((ends.stale(waiting_worlds(&second, lost)), ends.problem))
    }
}

/// One node's word bars a disk on all, so all are asked before any is told.
fn is_running(cluster: &Cluster, survey: &Survey, node: NodeId) -> bool {
    let request = Request::get("survey").within(FADING_TIME);
    let answers = |url| {
        cluster
            .send_to(url, &request)
            .is_ok_and(|it| it["node"] == node.0)
    };
    survey
        .0
        .iter()
        .any(|it| it.node == node || it.reaches.contains(&node))
        || survey
            .nodes()
            .iter()
            .any(|it| it.id == node && answers(&it.url))
}

/// A world may wait for a node that has been retired, and so has only its id.
fn node_named(survey: &Survey, name: &str) -> Result<NodeId> {
    let listed = survey.nodes().iter().find(|it| it.name == name);
    let is_retired = |&id: &NodeId| survey.nodes().iter().all(|it| it.id != id);
    let id = (listed.map(|it| it.id)).or(name.parse().ok().map(NodeId).filter(is_retired));
    id.with_context(|| format!("no node named `{name}` has joined"))
}

/// Fails if they may have had the only two disks with some acknowledged write.
fn nodes_of_zone(survey: &Survey, zone: &str) -> Result<BTreeMap<NodeId, String>> {
    let newest = survey.0.iter().max_by_key(|it| it.stamp);
    let zones = newest.into_iter().flat_map(|it| &it.zones);
    let nodes = BTreeMap::from_iter(
        zones
            .filter(|it| it.1 == zone)
            .map(|it| (it.0, survey.name(it.0))),
    );
    ensure!(
        !nodes.is_empty() && !zone.is_empty(),
        "no node is in a zone named `{zone}`"
    );

    let mut copies = Vec::from_iter(survey.0.iter().flat_map(|it| &it.copies));
    copies.sort_by_key(|it| it.last);
    let best = BTreeMap::from_iter(copies.into_iter().map(|it| (it.world, &it.voters)));
    let listed = BTreeMap::from_iter(
        newest
            .into_iter()
            .flat_map(|it| &it.seats)
            .map(|it| (it.0, &it.1)),
    );
    for (world, name) in survey.worlds() {
        let seats =
            |voters: &&Vec<NodeId>| voters.iter().filter(|it| nodes.contains_key(it)).count();
        // Either may be out of date.
        let most = best
            .get(&world)
            .map(seats)
            .max(listed.get(&world).map(seats));
        let most = most.with_context(|| {
            format!("no node that answers knows where {name} votes; nothing was changed")
        })?;
        ensure!(
            most < 2,
            "{name} has two seats in zone {zone}, which may alone have some of its writes; nothing was \
             changed. Bring one of those nodes back, or declare each lost by name"
        );
    }
    Ok(nodes)
}

/// It names the disks that are meant. However late it comes, it then harms no machine that has replaced this one.
fn declaration(survey: &Survey, id: NodeId, name: &str) -> Request {
    let disks = survey.0.iter().flat_map(|it| &it.disks);
    let disks = disks.filter(|it| it.0 == id).map(|it| it.1.0.to_string());
    let disks = Vec::from_iter(BTreeSet::from_iter(disks)).join(",");
    Request::put(format!("nodes/{name}/lost?id={id}&disks={disks}"), "")
}

fn names(answer: &Value) -> impl Iterator<Item = String> {
    let worlds = list(&answer["worlds"]).iter();
    worlds.filter_map(|it| Some(it.as_str()?.to_owned()))
}

#[cfg(test)]
mod tests {
    use reprise_node::survey::Inventory;

    use super::*;

    #[test]
    fn a_zone_is_judged_by_the_directory_when_no_copy_of_a_world_answers() {
        let judge = |voters: Option<[u64; 3]>| {
            let seats = [(0, Some([1, 2, 4])), (1, voters)].into_iter();
            let seats =
                seats.filter_map(|(id, voters)| Some((WorldId(id), voters?.map(NodeId).into())));
            let inventory = Inventory {
                zones: (4..7).map(|it| (NodeId(it), "east".into())).collect(),
                worlds: vec![(WorldId(1), "vale".into())],
                seats: seats.collect(),
                ..Inventory::default()
            };
            nodes_of_zone(&Survey(vec![inventory]), "east").map_err(|it| it.to_string())
        };

        assert_eq!(judge(Some([1, 2, 5])).unwrap().len(), 3);
        assert!(
            judge(Some([4, 5, 6]))
                .unwrap_err()
                .contains("has two seats")
        );
        assert!(judge(None).unwrap_err().contains("knows where vale votes"));
    }
}
