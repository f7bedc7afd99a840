//! Other people's servers on the same slow disk as our nodes, to be measured beside them.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::janitor::Janitor;
use crate::usage::has_ended;
use crate::{SlowDisk, run, wait_for};

/// Root runs them as this user, since PostgreSQL refuses to be root.
const NOBODY: u32 = 65534;
/// On a disk, unlike many a `/tmp`, and open to that user, unlike many a home.
const PARENT_FOLDER: &str = "/var/tmp";
const START_TIMEOUT: Duration = Duration::from_secs(60);

const APT_GET: &str = include_str!("../../../crates/builder/src/apt-get.sh");
/// `policy-rc.d` is Debian's way to keep a package from starting its service.
const INSTALL: &str = r#"
    set -e
    policy=/usr/sbin/policy-rc.d
    if [ ! -e $policy ]; then
        trap 'rm -f $policy' EXIT
        trap 'exit 1' INT TERM HUP
        printf '#!/bin/sh\nexit 101\n' >$policy
        chmod +x $policy
    fi
    sh -c "$2" apt-get update -qq
    sh -c "$2" apt-get install -qq --no-remove --no-install-recommends "$1"
"#;

/// Processes that end, and whose files go, when this is dropped or this process ends.
#[derive(Debug)]
pub struct Servers {
    folder: PathBuf,
    disk: SlowDisk,
    /// Dropped before the children, so that it has ended them by the time that they are waited for.
    janitor: Janitor,
    children: Children,
}

#[derive(Debug, Default)]
struct Children(Vec<Child>);

impl Servers {
    /// Installs a Debian package, without starting its service.
    pub fn install(package: &str) -> Result<()> {
        let words = [
            "sudo", "-n", "sh", "-c", INSTALL, "install", package, APT_GET,
        ];
        let words = if is_root() { &words[2..] } else { &words };
        run(Command::new(words[0]).args(&words[1..]))
            .with_context(|| format!("cannot install {package}"))
    }

    /// Makes a folder for servers whose every flush will take at least `flush`.
    pub fn new(flush: Duration) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        let folder = builder.prefix("reprise-peer-").tempdir_in(PARENT_FOLDER)?;
        let folder = folder.keep();
        let janitor = Janitor::hire_for_servers(&folder)?;
        let disk = SlowDisk::build(&folder, flush)?;
        if is_root() {
            chown(&folder, Some(NOBODY), Some(NOBODY))?;
        }
        Ok(Self {
            folder,
            disk,
            janitor,
            children: Children::default(),
        })
    }

    /// A command that runs in their folder, as their user.
    pub fn command(&self, program: impl AsRef<Path>) -> Command {
        let mut command = Command::new(program.as_ref());
        command.current_dir(&self.folder).stdin(Stdio::null());
        if is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    /// Runs a tool to its end, and returns what it printed.
    pub fn run(&self, program: impl AsRef<Path>, arguments: &[&str]) -> Result<String> {
        let name = program.as_ref().display().to_string();
        let output = self.command(program).args(arguments).output();
        let output = output.with_context(|| format!("cannot run {name}"))?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{name}: {}", complaint.trim());
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Starts a server on the slow disk, and waits until it listens.
    pub fn start(&mut self, command: &mut Command, port: u16) -> Result<()> {
        let path = self.folder.join(format!("{port}.log"));
        let log = File::create(&path)?;
        self.disk.mount(command);
        command.process_group(0).stdout(log.try_clone()?);
        let child = command.stderr(log).spawn()?;
        let pid = child.id();
        self.children.0.push(child);
        self.janitor.mind(self.children.0.iter().map(Child::id))?;

        let listens = || TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_ok();
        let is_decided = || (has_ended(pid) || listens()).then_some(());
        wait_for("a server to listen", START_TIMEOUT, is_decided)?;
        ensure!(!has_ended(pid), "{}", fs::read_to_string(path)?.trim());
        Ok(())
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|child| drop(child.wait()));
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}
