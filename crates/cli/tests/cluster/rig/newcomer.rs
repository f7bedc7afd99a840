//! A node that joins a cluster which is already running.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use reprise_harness::{Cluster, free_address};
use tempfile::TempDir;

use super::{Stage, show_log, wait_until};

pub(crate) struct Newcomer {
    /// It alone, for requests.
    pub(crate) api: Cluster,
    pub(crate) folder: TempDir,
    command: Command,
    pub(crate) process: Child,
}

impl Newcomer {
    pub(crate) fn join(stage: &Stage, name: &str, arguments: &[&str]) -> Self {
        let secrets = stage.data(0).with_file_name("secrets.json");
        Self::join_with(stage, name, arguments, |_, _| secrets)
    }

    /// `prepare` is given its folder and its flags for joining, and returns the file of its secrets.
    pub(crate) fn join_with(
        stage: &Stage,
        name: &str,
        arguments: &[&str],
        prepare: impl FnOnce(&Path, &[&str]) -> PathBuf,
    ) -> Self {
        let [public, peer] = [(); 2].map(|()| free_address().unwrap());
        let (folder, url) = (TempDir::new().unwrap(), format!("http://{public}"));

        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        let join = stage.urls.get(1).unwrap_or(&stage.urls[0]);
        let peer = peer.to_string();
        let flags = [
            "--name", name, "--join", join, "--url", &url, "--peer", &peer,
        ];
        command.args(["node", "--no-mark"]).args(flags);
        command.arg("--data").arg(folder.path().join("data"));
        command.args(arguments).arg("--secrets");
        command.arg(prepare(folder.path(), &flags));
        command.stdout(Stdio::null());
        command.stderr(fs::File::create(folder.path().join("log")).unwrap());

        let node = Self {
            api: Cluster {
                urls: vec![url],
                ..Cluster::clone(stage)
            },
            process: command.spawn().unwrap(),
            folder,
            command,
        };
        node.wait_for_health();
        node
    }

    pub(crate) fn url(&self) -> &str {
        &self.api.urls[0]
    }

    pub(crate) fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join("log")).unwrap()
    }

    pub(crate) fn wait_for_health(&self) {
        wait_until("the new node to follow the directory", || {
            let health = self.api.http(0, "GET", "health", &self.api.token, &[]);
            health.is_ok_and(|it| it.status == 200)
        });
    }

    pub(crate) fn kill(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }

    pub(crate) fn restart(&mut self) {
        self.process = self.command.spawn().unwrap();
    }

    /// For the next time that it starts.
    pub(crate) fn set_variable(&mut self, name: &str, value: &Path) {
        self.command.env(name, value);
    }

    /// With another URL after `--join`.
    pub(crate) fn restart_by_way_of(&mut self, url: &str) {
        self.restart_edited(|words| {
            let place = words.iter().position(|it| it == "--join").unwrap();
            words[place + 1] = url.into();
        });
    }

    pub(crate) fn restart_edited(&mut self, edit: impl FnOnce(&mut Vec<OsString>)) {
        let mut words = Vec::from_iter(self.command.get_args().map(OsString::from));
        edit(&mut words);
        let log = fs::File::create(self.folder.path().join("log")).unwrap();
        let mut command = Command::new(self.command.get_program());
        self.process = command.args(words).stderr(log).spawn().unwrap();
    }

    pub(crate) fn has_snapshots(&self) -> bool {
        let files = fs::read_dir(self.folder.path().join("data")).unwrap();
        let mut names = files.filter_map(|file| file.ok()?.file_name().into_string().ok());
        names.any(|name| name.starts_with("snapshot-1-"))
    }
}

impl Drop for Newcomer {
    fn drop(&mut self) {
        let has_ended = self.process.try_wait().is_ok_and(|it| it.is_some());
        _ = self.process.kill().and_then(|()| self.process.wait());
        if std::thread::panicking() {
            let state = if has_ended {
                "had ended"
            } else {
                "was running"
            };
            show_log(
                &format!("the node that joined at {}, which {state}", self.url()),
                &self.log(),
            );
        }
    }
}
