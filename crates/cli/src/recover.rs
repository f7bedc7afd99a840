//! `reprise node lost` and `reprise recover`: an operator's word that something is gone.
//!
//! The directory may be down, and any one node's directory snapshot out of date. So both begin by asking every node.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reprise_node::survey::{Inventory, Survey, Verdict};
use reprise_types::membership::EntryId;
use reprise_types::{NodeId, WorldId};
use serde_json::{Value, json};

use crate::api::{Cluster, Refusal, Request};
use crate::output::{Output, list};

/// An empty node learns of its worlds only once the directory is back, and they may then stop in turn.
const WATCH: Duration = Duration::from_secs(3);
const WATCH_POLL: Duration = Duration::from_millis(250);
/// A node that takes longer has not answered.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long to wait for copies that are still reading their disks, or need more than one order.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise recover --accept-loss
  reprise recover --accept-loss --only meadow
  reprise recover --accept-loss --only '(directory)'")]
pub(crate) struct Recover {
    /// Go on from the best log that is left, though it may lack acknowledged writes
    #[arg(long, required = true)]
    accept_loss: bool,
    /// Leave every other world stopped
    #[arg(long, value_name = "WORLD")]
    only: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Recover {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (began, mut news_at) = (Instant::now(), Instant::now());
        let (mut revived, mut stopped) = (BTreeSet::new(), BTreeMap::new());
        while news_at.elapsed() < WATCH {
            let (survey, urls) = survey(&self.cluster, "")?;
            if revived.is_empty() {
                self.check(&survey)?;
            }
            stopped.clear();
            let is_shown = |it: &(WorldId, &str)| it.0 == WorldId::DIRECTORY || self.concerns(it.1);
            for (world, name) in survey.worlds().filter(is_shown) {
                let mut order = |verb, node, EntryId { epoch, index }| {
                    let path = format!("{verb}?world={world}&epoch={epoch}&index={index}");
                    let answer = self.cluster.send_to(&urls[&node], &Request::post(path, ""));
                    let obeys = answer.is_ok_and(|it| !list(&it["worlds"]).is_empty());
                    if obeys && (revived.insert(name.to_owned()) || began.elapsed() < TIMEOUT) {
                        news_at = Instant::now();
                    }
                    survey.name(node)
                };
                let lack = match survey.judge(world) {
                    Verdict::Serves => continue,
                    Verdict::Lacks(lack) => lack,
                    _ if !self.concerns(name) => format!(
                        "it has stopped too, and an empty node needs it to find its worlds; run this with \
                         --only '{name}'"
                    ),
                    Verdict::AwaitNode(node) => {
                        if began.elapsed() < TIMEOUT {
                            news_at = Instant::now();
                        }
                        format!(
                            "node {} is still loading; run this again",
                            survey.name(node)
                        )
                    }
                    Verdict::CutBack(node, last) => {
                        format!(
                            "node {} has a log that cannot be run; run this again",
                            order("cut-back", node, last)
                        )
                    }
                    Verdict::Stand(node, last) => {
                        let best = order("accept-loss", node, last);
                        let is_awaited = self.provide_second_copy(&survey, world, name);
                        if is_awaited && began.elapsed() < TIMEOUT {
                            news_at = Instant::now();
                        }
                        format!(
                            "node {best} has the best log, and reaches no second copy; start a lost voter's \
                             node on an empty folder, and declare any other lost again"
                        )
                    }
                };
                stopped.insert(name.to_owned(), lack);
            }
            thread::sleep(WATCH_POLL);
        }
        report(&revived, &stopped, output)
    }

    /// An entry must be on two disks, so a world that has one copy left is given a read copy, on the node
    /// with the fewest. Returns whether a second is on its way.
    fn provide_second_copy(&self, survey: &Survey, world: WorldId, name: &str) -> bool {
        let has_copy = |node: &&Inventory| node.copies.iter().any(|it| it.world == world);
        let is_alone = survey.0.iter().filter(has_copy).count() == 1;
        if !is_alone || survey.judge(WorldId::DIRECTORY) != Verdict::Serves {
            return false;
        }
        let ask = |path: String| self.cluster.send(&Request::get(path));
        let path = format!("worlds/{name}/copies");
        let (Ok(copies), Ok(nodes)) = (ask(path.clone()), ask("nodes".to_owned())) else {
            return false;
        };
        let has_answered = |node: &&Value| survey.0.iter().any(|it| node["id"] == it.node.0);
        let is_listed =
            |node: &&Value| (list(&copies["copies"]).iter()).any(|it| it["node"] == node["name"]);
        let (holders, others): (Vec<_>, Vec<_>) =
            (list(&nodes["nodes"]).iter().filter(has_answered)).partition(is_listed);
        let others = others.into_iter().filter(|it| it["duty"] == "votes");
        let best = others.min_by_key(|it| (it["draining"] == true, it["copies"].as_u64()));
        let add = |node| {
            self.cluster
                .send(&Request::put(format!("{path}/{node}"), ""))
        };
        holders.len() > 1
            || (best.and_then(|it| it["name"].as_str())).is_some_and(|it| add(it).is_ok())
    }

    fn concerns(&self, world: &str) -> bool {
        self.only.as_ref().is_none_or(|only| only == world)
    }

    fn check(&self, survey: &Survey) -> Result<()> {
        let silent = BTreeSet::from_iter(survey.silent().iter().map(|it| it.name.clone()));
        ensure!(
            silent.is_empty(),
            "nothing was changed: no answer from {}, which may have what the others lack; start each, or if \
             it is gone for good run `reprise node lost` with its name",
            joined(&silent)
        );
        ensure!(
            survey.worlds().any(|it| self.concerns(it.1)),
            "nothing was changed: no node lists that world"
        );
        Ok(())
    }
}

fn report(
    revived: &BTreeSet<String>,
    stopped: &BTreeMap<String, String>,
    output: Output,
) -> Result<()> {
    let line = |(world, lack)| format!("\n{world} does not serve yet: {lack}");
    let lacks: String = stopped.iter().map(line).collect();
    ensure!(
        !revived.is_empty(),
        "nothing was changed{}",
        if lacks.is_empty() {
            ": no world has stopped"
        } else {
            &lacks
        }
    );
    output.show(&json!({"worlds": revived, "stopped": stopped}), || {
        let mut text = format!("going on with what is left of {}", joined(revived));
        if revived.contains(reprise_node::survey::DIRECTORY_NAME) {
            text += "\nevery issued token has been revoked, since the directory may have forgotten a revocation";
        }
        text + &lacks
    })
}

/// Asks the nodes that the operator has named, and then all but `except` of those in the newest directory snapshot that
/// any of them has. Returns the answers, and where each came from.
pub(crate) fn survey(
    cluster: &Cluster,
    except: &str,
) -> Result<(Survey, BTreeMap<NodeId, String>)> {
    let request = Request::get("survey").within(SURVEY_TIMEOUT);
    let (mut survey, mut urls) = (Survey::default(), BTreeMap::new());
    let (mut asked, mut next) = (BTreeSet::new(), cluster.urls.clone());
    while !next.is_empty() {
        for (url, answer) in next.iter().zip(ask_each(cluster, &next, &request)) {
            let Ok(answer) = answer else { continue };
            let inventory: Inventory = serde_json::from_value(answer)?;
            if urls.insert(inventory.node, url.clone()).is_none() {
                survey.0.push(inventory);
            }
        }
        if urls.is_empty() {
            // This waits for a node to start, or else says what is wrong.
            cluster.send(&request)?;
            continue;
        }
        asked.extend(next);
        let unheard = survey
            .nodes()
            .iter()
            .filter(|it| it.name != except && !urls.contains_key(&it.id));
        next = unheard
            .map(|it| it.url.clone())
            .filter(|url| !asked.contains(url))
            .collect();
    }
    Ok((survey, urls))
}

pub(crate) fn declare_lost(name: &str, cluster: &Cluster, output: Output) -> Result<()> {
    let (survey, urls) = survey(cluster, name)?;
    // A world may wait for a node that has been retired, and so has only its id.
    let listed = survey.nodes().iter().find(|it| it.name == name);
    let is_retired = |&id: &NodeId| survey.nodes().iter().all(|it| it.id != id);
    let id = (listed.map(|it| it.id)).or(name.parse().ok().map(NodeId).filter(is_retired));
    let id = id.with_context(|| format!("no node named `{name}` has joined"))?;
    // However late the request comes, it then harms no machine that has replaced this one.
    let disks = survey.0.iter().flat_map(|it| &it.disks);
    let disks = disks.filter(|it| it.0 == id).map(|it| it.1.0.to_string());
    let disks = Vec::from_iter(BTreeSet::from_iter(disks)).join(",");
    let request = Request::put(format!("nodes/{name}/lost?id={id}&disks={disks}"), "");
    let first = cluster.send(&request)?;

    let mut worlds = BTreeSet::from_iter(names(&first));
    let others = survey.nodes().iter().filter(|it| it.id != id);
    let mut silent = BTreeMap::from_iter(others.map(|it| (it.id, it.name.clone())));
    let (nodes, urls): (Vec<_>, Vec<_>) = urls.into_iter().filter(|it| it.0 != id).unzip();
    for (node, answer) in nodes.iter().zip(ask_each(cluster, &urls, &request)) {
        if let Ok(answer) = answer {
            worlds.extend(names(&answer));
            silent.remove(node);
        }
    }
    let silent = BTreeSet::from_iter(silent.into_values());
    let answer = json!({"lost": name, "worlds": worlds, "not_told": silent});
    output.show(&answer, || {
        let mut text = format!("{name} is lost; it had a seat in {} worlds", worlds.len());
        if !silent.is_empty() {
            text += &format!(
                "\nnot told: {}; repeat this if a world still waits",
                joined(&silent)
            );
        }
        text
    })
}

pub(crate) fn ask_each(
    cluster: &Cluster,
    urls: &[String],
    request: &Request,
) -> Vec<Result<Value, Refusal>> {
    thread::scope(|scope| {
        let ask = |url: &String| {
            let url = url.clone();
            scope.spawn(move || cluster.send_to(&url, request))
        };
        let threads: Vec<_> = urls.iter().map(ask).collect();
        Vec::from_iter(
            threads
                .into_iter()
                .map(|it| it.join().expect("asking does not panic")),
        )
    })
}

fn names(answer: &Value) -> impl Iterator<Item = String> {
    let worlds = list(&answer["worlds"]).iter();
    worlds.filter_map(|it| Some(it.as_str()?.to_owned()))
}

fn joined(names: &BTreeSet<String>) -> String {
    Vec::from_iter(names.iter().map(String::as_str)).join(", ")
}
