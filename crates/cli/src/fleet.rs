//! `reprise node list` and its kin, `reprise world` and `reprise copy`: what there is, and where.

use std::io::{self, IsTerminal};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_types::ErrorCode;
use serde_json::{Value, json};

use crate::access::{Access, Testers};
use crate::api::{Cluster, Refusal, Request, Target, path_step};
use crate::output::{Output, list, plain, table};
use crate::recover::{Lost, Readmit};

const NODE_COLUMNS: &[&str] = &[
    "id",
    "name",
    "url",
    "zone",
    "duty",
    "revision",
    "up",
    "draining",
    "directory",
    "copies",
    "used_bytes",
    "work_us_per_s",
];
const WORLD_COLUMNS: &[&str] = &[
    "name",
    "closed",
    "voters",
    "joining",
    "read_copies",
    "bytes",
    "work_us_per_s",
];
const COPY_COLUMNS: &[&str] = &["node", "url", "votes", "ready"];
/// How often `drain` looks at how far it has come.
const DRAIN_POLL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub(crate) enum Nodes {
    /// Show the cluster's nodes, and what each carries
    List(Cluster),
    /// Show whether all of a zone's nodes may restart at once, and what that would stop
    Zones(crate::zones::Zones),
    /// Move every world off a node, and wait until that is done. The node need not be running
    Drain {
        #[command(flatten)]
        named: Named,
        /// Return as soon as the order is given
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a node that was drained be given worlds again
    Resume(Named),
    /// Remove a node that has no votes. It sends its clients elsewhere, drops its copies and exits
    Retire(Named),
    /// Declare a machine gone for good, so that no world waits for it. Its disk is barred until it is readmitted
    Lost(Lost),
    /// Let a stopped node that was declared lost come back with its data, if no other machine has taken its name
    Readmit(Readmit),
    /// Let the worlds' time follow the nodes' clocks after a leap, where they agree with this machine's.
    /// Timers up to that time fire, and it cannot be undone
    AcceptClocks(Cluster),
}

#[derive(clap::Args)]
pub(crate) struct Named {
    #[arg(value_parser = path_step)]
    name: String,
    #[command(flatten)]
    cluster: Cluster,
}

impl Named {
    /// Of the node that has the name now. However late an order to it comes, no other is touched.
    fn node_id(&self) -> Result<u64, Refusal> {
        let answer = self.cluster.send(&Request::get("nodes"))?;
        let node = list(&answer["nodes"])
            .iter()
            .find(|it| it["name"] == self.name);
        let unknown = format!("no node named `{}` has joined", self.name);
        let id = node.and_then(|it| it["id"].as_u64());
        Ok(id.ok_or(ErrorCode::UnknownNode.because(unknown))?)
    }
}

impl Nodes {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let drain = |node: &Named, id| format!("nodes/{}/drain?id={id}", node.name);
        let answer = match self {
            Self::List(cluster) => cluster.send(&Request::get("nodes"))?,
            Self::Drain { named, no_wait } => {
                let id = named.node_id()?;
                let answer = named.cluster.send(&Request::put(drain(&named, id), ""))?;
                if no_wait {
                    answer
                } else {
                    await_empty(&named, id)?
                }
            }
            Self::Zones(zones) => return zones.run(output),
            Self::Lost(lost) => return lost.run(output),
            Self::Readmit(readmit) => return readmit.run(output),
            Self::AcceptClocks(cluster) => return crate::clocks::accept(&cluster, output),
            Self::Resume(node) => {
                let path = drain(&node, node.node_id()?);
                node.cluster.send(&Request::delete(path))?
            }
            Self::Retire(node) => {
                let path = format!("nodes/{}?id={}", node.name, node.node_id()?);
                node.cluster.send(&Request::delete(path))?
            }
        };
        show(output, &answer, "nodes", NODE_COLUMNS)
    }
}

fn await_empty(Named { name, cluster }: &Named, id: u64) -> Result<Value> {
    let mut reported = None;
    loop {
        let answer = cluster.send(&Request::get("nodes"))?;
        let node = list(&answer["nodes"]).iter().find(|it| it["id"] == id);
        let node = node.with_context(|| format!("node `{name}` has been retired"))?;
        ensure!(node["draining"] == true, "node `{name}` has been resumed");
        let votes = node["votes"].as_u64().unwrap_or_default();
        if votes == 0 {
            return Ok(answer);
        }
        if reported.replace(votes) != Some(votes) {
            eprintln!("{name}: {votes} to go");
        }
        thread::sleep(DRAIN_POLL);
    }
}

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  reprise world list
  reprise world create eu-7
  reprise world open rehearsal
  reprise world delete eu-7")]
pub(crate) enum Worlds {
    /// Create a world, unless it exists, and show where it was placed
    Create(Named),
    /// Show every world, and the nodes that hold it
    List(Cluster),
    /// Let every player into a world that is closed, such as a fork
    Open(Named),
    /// Keep players out of a world, and disconnect those who are in it. The testers replace any that it had
    Close {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        testers: Testers,
    },
    /// Let matches be made from a world, and say by whom. The terms replace any that it had
    Template(crate::matches::Template),
    /// Make a world with a template's module and rows, unless it exists, and show its name
    Match(crate::matches::Match),
    /// Destroy a world, on every node
    Delete {
        #[command(flatten)]
        named: Named,
        /// Do not ask first
        #[arg(long)]
        yes: bool,
        /// Go ahead even if the archive lacks writes, or the world has no primary. All but one of its
        /// voters must still be within reach, or have been declared lost
        #[arg(long)]
        force: bool,
    },
}

impl Worlds {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Create(Named { name, cluster }) => {
                let world = cluster.send(&Request::put(format!("worlds/{name}"), ""))?;
                output.show(&world, || {
                    table(WORLD_COLUMNS, std::slice::from_ref(&world))
                })
            }
            Self::List(cluster) => {
                let answer = cluster.send(&Request::get("worlds"))?;
                show(output, &answer, "worlds", WORLD_COLUMNS)?;
                let pending = Vec::from_iter(list(&answer["pending"]).iter().map(plain));
                if !pending.is_empty() && !output.json {
                    eprintln!(
                        "note: these names wait to be restored: {}",
                        pending.join(", ")
                    );
                }
                Ok(())
            }
            Self::Open(Named { name, cluster }) => {
                Access::Open.run(&Target::named(name, cluster), output)
            }
            Self::Close { named, testers } => {
                (testers.access()).run(&Target::named(named.name, named.cluster), output)
            }
            Self::Template(it) => it.run(output),
            Self::Match(it) => it.run(output),
            Self::Delete { named, yes, force } => {
                let Named { name, cluster } = named;
                delete(&Target::named(name.clone(), cluster), yes, force)?;
                output.show(&json!({"deleted": name}), || format!("deleted {name}"))
            }
        }
    }
}

/// A name that waits to be restored has no world to destroy, and is only freed.
fn delete(name: &Target, is_confirmed: bool, is_forced: bool) -> Result<()> {
    let world = match name.listed() {
        Err(unknown) if unknown.is_not_found() => {
            return match name.send(Request::delete("pending")) {
                Ok(_) => Ok(()),
                Err(refusal) if refusal.is_in_doubt() => Err(refusal.into()),
                Err(_) => Err(unknown.into()),
            };
        }
        world => world?,
    };
    if !is_confirmed {
        confirm_deletion(&name.world)?;
    }
    Ok(world.delete(is_forced)?)
}

fn confirm_deletion(name: &str) -> Result<()> {
    if io::stdin().is_terminal() {
        eprint!("This destroys `{name}` and all that is in it. Type its name to go on: ");
    }
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(
        answer.trim() == name,
        "nothing was deleted; type the world's name when asked, or pass --yes"
    );
    Ok(())
}

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  reprise copy add d --world meadow
  reprise copy list --world meadow")]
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
    /// The name of a node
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
        show(output, &answer, "copies", COPY_COLUMNS)
    }
}

fn show(output: Output, answer: &Value, rows: &str, columns: &[&str]) -> Result<()> {
    output.show(answer, || table(columns, list(&answer[rows])))
}
