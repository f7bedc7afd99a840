//! Cleaning up however this process ends, even by `kill -9`.
//!
//! Nodes outlive whoever started them, and a destructor does not run after a signal. So a small
//! shell process waits on a pipe from this one, and clears everything away when the pipe closes.

use std::ffi::OsStr;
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

/// Other servers are children of this process, which keeps their ids from being given out again.
/// They are asked first, so that they can clear away their own children and shared memory.
const SERVERS_SCRIPT: &str = r#"
    read -r _
    for pid in $(cat "$1/pids"); do
        runs() { grep -qs '^State:.[^Z]' "/proc/$pid/status"; }
        runs && kill -INT "$pid"
        for _ in $(seq 100); do runs && sleep 0.05; done
        runs && kill -KILL "$pid"
    done
    rm -rf "$1"
"#;

/// Nodes may write to the folder until their own janitor has ended them, so it is removed twice.
const FOLDER_SCRIPT: &str = r#"
    read -r _
    rm -rf "$1"
    sleep 1
    rm -rf "$1"
"#;

/// Clears something away when it is dropped, or when this process ends.
#[derive(Debug)]
pub struct Janitor {
    process: Child,
    pids: PathBuf,
}

impl Janitor {
    pub(crate) fn hire(binary: &Path, folder: &Path, firewall: &Firewall) -> Result<Self> {
        let arguments = [binary.as_ref(), folder.as_ref(), firewall.table.as_ref()];
        Self::start(SCRIPT, &arguments, folder)
    }

    pub(crate) fn hire_for_servers(folder: &Path) -> Result<Self> {
        Self::start(SERVERS_SCRIPT, &[folder.as_ref()], folder)
    }

    /// One that only removes a folder.
    pub fn hire_for_folder(folder: &Path) -> Result<Self> {
        Self::start(FOLDER_SCRIPT, &[folder.as_ref()], folder)
    }

    /// It has a process group of its own, so that Ctrl-C does not reach it.
    fn start(script: &str, arguments: &[&OsStr], folder: &Path) -> Result<Self> {
        let process = Command::new("sh")
            .args(["-c", script, "janitor"])
            .args(arguments)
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
