//! Cleaning up however this process ends, even by `kill -9`.
//!
//! Nodes outlive whoever started them, and a destructor does not run after a signal. So a small
//! shell process waits on a pipe from this one, and clears everything away when the pipe closes.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Result;

use crate::firewall::Firewall;

/// A node that died long ago may have left its id to a stranger, whose command names no such folder.
/// `cluster down` covers nodes whose ids have not been written down yet.
const SCRIPT: &str = r#"
    read -r _
    for pid in $(cat "$2/pids"); do
        grep -qaF "$2" "/proc/$pid/cmdline" && kill -KILL "$pid"
    done
    "$1" cluster down --data "$2/cluster"
    nft delete table ip "$3"
    rm -rf "$2"
"#;

#[derive(Debug)]
pub(crate) struct Janitor {
    process: Child,
    pids: PathBuf,
}

impl Janitor {
    /// It has a process group of its own, so that Ctrl-C does not reach it.
    pub(crate) fn hire(binary: &Path, folder: &Path, firewall: &Firewall) -> Result<Self> {
        let process = Command::new("sh")
            .args(["-c", SCRIPT, "janitor"])
            .args([binary, folder])
            .arg(&firewall.table)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        let pids = folder.join("pids");
        Ok(Self { process, pids })
    }

    /// Says which processes are to be ended, in place of those named before.
    pub(crate) fn mind(&self, pids: impl Iterator<Item = u32>) -> Result<()> {
        let lines: String = pids.map(|pid| pid.to_string() + "\n").collect();
        Ok(fs::write(&self.pids, lines)?)
    }
}

impl Drop for Janitor {
    /// Waiting closes the pipe first.
    fn drop(&mut self) {
        drop(self.process.wait());
    }
}
