//! `reprise node lost` and `reprise recover`: an operator's word that something is gone.
//!
//! Each node has to hear it from the operator, so both commands go to every node that answers.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::api::{Cluster, Request, path_step};
use crate::output::{Output, list};

/// An empty node learns of its worlds only once the directory is back, and they may then stop in turn.
const WATCH: Duration = Duration::from_secs(3);
const WATCH_POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise recover --accept-loss
  reprise recover --accept-loss --only meadow")]
pub(crate) struct Recover {
    /// Go on from the best log that is left, though it may lack acknowledged writes
    #[arg(long, required = true)]
    accept_loss: bool,
    /// Leave every other world stopped
    #[arg(long, value_name = "WORLD", value_parser = path_step)]
    only: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Recover {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let world = self.only.map(|world| format!("worlds/{world}/"));
        let request = Request::post(world.unwrap_or_default() + "accept-loss", "").repeatable();
        let (mut revived, mut news_at) = (BTreeSet::new(), Instant::now());
        while news_at.elapsed() < WATCH {
            let first = self.cluster.send(&request)?;
            for world in tell_the_rest(&first, &self.cluster, &request, "").worlds {
                if revived.insert(world) {
                    news_at = Instant::now();
                }
            }
            thread::sleep(WATCH_POLL);
        }
        ensure!(
            !revived.is_empty(),
            "nothing was changed: no world has stopped for lack of acknowledged writes"
        );
        output.show(&json!({"worlds": revived}), || {
            format!("going on with what is left of {}", joined(&revived))
        })
    }
}

pub(crate) fn declare_lost(name: &str, cluster: &Cluster, output: Output) -> Result<()> {
    let path = format!("nodes/{name}/lost");
    let first = cluster.send(&Request::put(&path, ""))?;
    let lost = list(&first["nodes"]).iter().find(|it| it["name"] == name);
    let request = Request::put(
        format!("{path}?id={}", lost.context("it is not listed")?["id"]),
        "",
    );
    let Told { worlds, silent } = tell_the_rest(&first, cluster, &request, name);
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

#[derive(Default)]
struct Told {
    /// Those that it concerned, on any node.
    worlds: BTreeSet<String>,
    /// The nodes that did not take it.
    silent: BTreeSet<String>,
}

/// `first` is the answer of the first node to be told, which names the others.
fn tell_the_rest(first: &Value, cluster: &Cluster, request: &Request, except: &str) -> Told {
    let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let nodes = list(&first["nodes"])
        .iter()
        .filter(|node| node["name"] != except);
    let answers = thread::scope(|scope| {
        let threads: Vec<_> = nodes
            .map(|node| scope.spawn(move || (node, cluster.send_to(&text(&node["url"]), request))))
            .collect();
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join()))
    });

    let mut told = Told::default();
    told.worlds.extend(list(&first["worlds"]).iter().map(text));
    for (node, answer) in answers {
        match answer {
            Ok(answer) => told.worlds.extend(list(&answer["worlds"]).iter().map(text)),
            Err(_) => told.silent.extend([text(&node["name"])]),
        }
    }
    told
}

fn joined(names: &BTreeSet<String>) -> String {
    Vec::from_iter(names.iter().map(String::as_str)).join(", ")
}
