//! `reprise cluster down`.
//!
//! Nodes are found by the locks on their data folders. A process id in `cluster.json` is out of date
//! once that node has been restarted, and may by then be someone else's.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use reprise_os::process::{Stop, stop};
use reprise_server::holder;
use serde_json::json;

use super::manifest::{Manifest, Node};
use crate::output::Output;

/// With nobody left to hand over to, there is little to wait for before killing them.
const SIGNALS: [(Stop, Duration); 2] = [
    (Stop::Ask, Duration::from_millis(500)),
    (Stop::Kill, Duration::from_secs(30)),
];

#[derive(clap::Args)]
pub(crate) struct Down {
    /// The folder that was given to `up`
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

impl Down {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let absent = || format!("there is no cluster in {}", self.data.display());
        let nodes = Manifest::read(&self.data)?.with_context(absent)?.nodes;
        let stopped = running(&nodes)?.len();

        for (signal, timeout) in SIGNALS {
            for pid in running(&nodes)? {
                // It may have exited since.
                _ = stop(pid, signal);
            }
            let give_up_at = Instant::now() + timeout;
            while !running(&nodes)?.is_empty() && Instant::now() < give_up_at {
                thread::sleep(Duration::from_millis(10));
            }
        }
        ensure!(running(&nodes)?.is_empty(), "a node will not stop");

        // Nodes that all start together can vouch for one another, so nothing is left in memory.
        // But a copy of this folder has the same marks, and its nodes may be running.
        let own = nodes.iter().filter(|node| !node.is_supplanted());
        for mark in own.filter_map(|node| node.mark.as_ref()) {
            _ = fs::remove_file(mark);
            _ = fs::remove_file(mark.with_extension("founding"));
            _ = fs::remove_file(reprise_server::reach_path(mark));
        }
        let summary = || format!("stopped {stopped} of {} nodes", nodes.len());
        output.show(&json!({"stopped": stopped}), summary)
    }
}

fn running(nodes: &[Node]) -> Result<Vec<u32>> {
    let mut pids = Vec::new();
    for node in nodes {
        let unknown = || format!("cannot tell whether {} is running", node.name);
        let pid = holder(&node.data).with_context(unknown)?;
        pids.extend(pid);
    }
    Ok(pids)
}
