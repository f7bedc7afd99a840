//! `reprise nodes` and `reprise copy`: which nodes there are, and which of them hold a world.

use anyhow::Result;
use serde_json::Value;

use crate::api::{Cluster, Request, Target, path_step};
use crate::output::{Output, list, table};

#[derive(clap::Subcommand)]
pub(crate) enum Nodes {
    /// Show the founders and the nodes that have joined
    List(Cluster),
    /// Remove a node that has joined. It sends its clients elsewhere, drops its copies and exits
    Retire {
        /// Its name
        #[arg(value_parser = path_step)]
        node: String,
        #[command(flatten)]
        cluster: Cluster,
    },
}

impl Nodes {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let answer = match self {
            Self::List(cluster) => cluster.send(&Request::get("nodes")),
            Self::Retire { node, cluster } => {
                cluster.send(&Request::delete(format!("nodes/{node}")))
            }
        }?;
        show(
            output,
            &answer,
            "nodes",
            &["id", "name", "url", "peer", "votes"],
        )
    }
}

#[derive(clap::Subcommand)]
pub(crate) enum Copies {
    /// Show the nodes that hold a world
    List(Target),
    /// Give a node a read copy, which catches up and then serves players
    Add(Placed),
    /// Take a read copy away. Its players move to other nodes
    Remove(Placed),
}

#[derive(clap::Args)]
pub(crate) struct Placed {
    /// The name of a node that has joined
    #[arg(value_parser = path_step)]
    node: String,
    #[command(flatten)]
    target: Target,
}

impl Copies {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let path = |it: &Placed| format!("copies/{}", it.node);
        let answer = match self {
            Self::List(target) => target.send(Request::get("copies")),
            Self::Add(it) => it.target.send(Request::put(path(&it), "")),
            Self::Remove(it) => it.target.send(Request::delete(path(&it))),
        }?;
        show(
            output,
            &answer,
            "copies",
            &["node", "url", "votes", "ready"],
        )
    }
}

fn show(output: Output, answer: &Value, rows: &str, columns: &[&str]) -> Result<()> {
    output.show(answer, || table(columns, list(&answer[rows])))
}
