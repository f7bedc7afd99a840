//! A cluster for one test, and its owner's requests over HTTP.

use std::ops::{Deref, DerefMut};
use std::thread;

use reprise_builder::bundled_module;
use reprise_client::Config;
use reprise_harness::{LocalCluster, Response, STANDARD_FLUSH, SilentPort};
use serde_json::Value as Json;

use super::{final_answer, find, json_lines, show_log, wait_until};

pub(crate) const NODES: [usize; 3] = [0, 1, 2];

pub(crate) fn others(node: usize) -> [usize; 2] {
    [(node + 1) % 3, (node + 2) % 3]
}

/// Three nodes, or a fleet. Requests that name no world go to the first that was published.
pub(crate) struct Stage {
    cluster: LocalCluster,
    pub(crate) worlds: Vec<&'static str>,
}

impl Stage {
    /// With one world, named after the module that it runs.
    pub(crate) fn with(module: &'static str) -> Self {
        Self::start(module, &[module], &[])
    }

    /// One node, with one world that is named after its module. Use it unless replication is the test's subject: it
    /// costs a third as much, and no election or late peer can disturb it.
    pub(crate) fn alone(module: &'static str) -> Self {
        Self::start_alone(module, &[module], &[])
    }

    /// One node with these flags, and these worlds that all run the module.
    pub(crate) fn start_alone(module: &str, worlds: &[&'static str], flags: &[&str]) -> Self {
        let stage = Self::of_size(1, module, worlds, &[&["--"], flags].concat());
        stage.wait_to_serve(0);
        stage
    }

    pub(crate) fn start(module: &str, worlds: &[&'static str], node_arguments: &[&str]) -> Self {
        Self::up(module, worlds, &[&["--"], node_arguments].concat())
    }

    /// Like [`with`](Self::with), but everything goes over TLS.
    pub(crate) fn secure(module: &'static str) -> Self {
        Self::up(module, &[module], &["--tls"])
    }

    pub(crate) fn up(module: &str, worlds: &[&'static str], arguments: &[&str]) -> Self {
        let stage = Self::of_size(NODES.len(), module, worlds, arguments);
        stage.settle();
        stage
    }

    pub(crate) fn of_size(
        nodes: usize,
        module: &str,
        worlds: &[&'static str],
        arguments: &[&str],
    ) -> Self {
        let module = bundled_module(module).unwrap();
        let binary = env!("CARGO_BIN_EXE_reprise");
        let stage = Self {
            cluster: LocalCluster::up(binary, nodes, STANDARD_FLUSH, arguments).unwrap(),
            worlds: worlds.to_vec(),
        };
        let file = tempfile::NamedTempFile::with_suffix(".wasm").unwrap();
        std::fs::write(&file, module).unwrap();
        for world in worlds {
            let mut publish = stage.command();
            json_lines(
                publish
                    .arg("publish")
                    .arg(file.path())
                    .args(["--world", world]),
            );
        }
        stage
    }

    /// Runs a client command, and returns its JSON.
    #[track_caller]
    pub(crate) fn order(&self, words: &str) -> Json {
        let urls: Vec<_> = self.running().map(|node| &*self.urls[node]).collect();
        let mut command = self.command();
        command.env("REPRISE_URL", urls.join(","));
        let lines = json_lines(command.args(words.split(' ')));
        let [only] = <[Json; 1]>::try_from(lines).expect("it prints one value");
        only
    }

    /// Ends the cluster, and keeps only its first node's data folder.
    pub(crate) fn into_folder(mut self) -> tempfile::TempDir {
        self.terminate(0).unwrap();
        let folder = tempfile::TempDir::new().unwrap();
        for file in std::fs::read_dir(self.data(0)).unwrap().flatten() {
            std::fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        folder
    }

    pub(crate) fn world(&self) -> &'static str {
        self.worlds[0]
    }

    /// How a guest who starts at this node finds the cluster.
    pub(crate) fn guest_at(&self, node: usize) -> Config {
        Config {
            authority: self.authority.clone(),
            ..Config::new([&self.urls[node]])
        }
    }

    pub(crate) fn leader(&self) -> usize {
        self.primary(self.world()).unwrap()
    }

    pub(crate) fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.urls.len()).filter(|&node| self.pid(node).is_ok())
    }

    /// The first answer from `nodes` that does not say to try again.
    #[track_caller]
    pub(crate) fn insist(
        &self,
        nodes: impl IntoIterator<Item = usize>,
        request: impl Fn(usize) -> anyhow::Result<Response>,
    ) -> Response {
        let nodes: Vec<_> = nodes.into_iter().collect();
        let mut turns = nodes.iter().cycle();
        final_answer(|| request(*turns.next().expect("a node is running")))
    }

    /// Posts to a path under the world, as whoever holds the token.
    #[track_caller]
    pub(crate) fn post(&self, node: usize, path: &str, token: &str, body: &[u8]) -> Response {
        let path = format!("worlds/{}/{path}", self.world());
        self.insist([node], |node| self.http(node, "POST", &path, token, body))
    }

    /// Runs a reducer once, whether it succeeds or not.
    #[track_caller]
    pub(crate) fn attempt(&self, reducer: &str, arguments: Json) -> Response {
        let key = rand::random::<u128>().to_string();
        self.insist(self.running(), |node| {
            self.call(node, self.world(), reducer, &arguments, Some(&key))
        })
    }

    /// Runs a reducer once, and returns its value.
    #[track_caller]
    pub(crate) fn run(&self, reducer: &str, arguments: Json) -> Json {
        self.attempt(reducer, arguments).success().unwrap()["value"].take()
    }

    /// Writes rows of about 500 bytes into a world of `mischief`.
    pub(crate) fn add_scores(&self, tickets: impl Iterator<Item = u32>) {
        self.import_scores(tickets).success().unwrap();
    }

    pub(crate) fn import_scores(&self, tickets: impl Iterator<Item = u32>) -> Response {
        let row = |ticket| {
            let player = format!("{ticket}{}", "a".repeat(500));
            serde_json::json!({"player": player, "level": 0, "points": 0, "ticket": ticket})
                .to_string()
        };
        let rows = String::from_iter(tickets.map(row));
        let path = format!("worlds/{}/import/score", self.world());
        let import = |node| self.http(node, "POST", &path, &self.token, rows.as_bytes());
        self.insist(self.running(), import)
    }

    #[track_caller]
    pub(crate) fn rows(&self, sql: &str) -> Json {
        self.rows_from(self.running(), self.world(), sql)
    }

    #[track_caller]
    pub(crate) fn rows_from(
        &self,
        nodes: impl IntoIterator<Item = usize>,
        world: &str,
        sql: &str,
    ) -> Json {
        let response = self.insist(nodes, |node| self.sql(node, world, sql));
        response.success().unwrap()["rows"].take()
    }

    /// The status of a node's copy.
    #[track_caller]
    pub(crate) fn copy(&self, node: usize, world: &str) -> Json {
        find("a node's status", || self.status(node, world).ok())
    }

    #[track_caller]
    pub(crate) fn wait_to_serve(&self, node: usize) {
        for world in &self.worlds {
            wait_until(&format!("node {node} to serve {world}"), || {
                self.copy(node, world)["serving"] == true
            });
        }
    }

    /// Only then may another node be stopped, since this one has its seats again.
    #[track_caller]
    pub(crate) fn wait_until_ready(&self, node: usize) {
        wait_until("the node to be ready", || {
            (self.http(node, "GET", "ready", "", b"")).is_ok_and(|it| it.status == 200)
        });
    }

    /// Waits until every copy of every world serves, and checks that they hold the same. Returns
    /// each world's state hash.
    #[track_caller]
    pub(crate) fn settle(&self) -> Vec<Json> {
        NODES.iter().for_each(|&node| self.wait_to_serve(node));
        self.worlds.iter().map(|it| self.level_hash(it)).collect()
    }

    fn level_hash(&self, world: &str) -> Json {
        let copies = find("the copies to be level", || {
            let copies = NODES.map(|node| self.copy(node, world));
            let is_level = |copy: &Json| copy["position"] == copies[0]["position"];
            (copies[0]["position"].is_u64() && copies.iter().all(is_level)).then_some(copies)
        });
        for copy in &copies {
            assert_eq!(copy["hash"], copies[0]["hash"]);
            assert_eq!(copy["receipts_hash"], copies[0]["receipts_hash"]);
        }
        copies[0]["hash"].clone()
    }

    /// Kills nodes so that none outlives another for long enough to do anything about it.
    pub(crate) fn kill_together(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.pause(node).unwrap());
        nodes.iter().for_each(|&node| self.kill(node).unwrap());
    }

    /// The same, as if their machines had gone too. Drop the result before they start again.
    #[must_use]
    pub(crate) fn switch_off(&mut self, nodes: &[usize]) -> Vec<SilentPort> {
        self.kill_together(nodes);
        let hold =
            |&node: &usize| SilentPort::hold(self.peer_address(node).parse().unwrap()).unwrap();
        nodes.iter().map(hold).collect()
    }

    /// From now on the node is started by a shell, which runs this line first.
    pub(crate) fn restart_by_shell(&mut self, node: usize, line: &str) {
        use std::os::unix::fs::PermissionsExt;

        let (wrapper, binary) = (
            self.data(node).with_extension("sh"),
            env!("CARGO_BIN_EXE_reprise"),
        );
        std::fs::write(
            &wrapper,
            format!("#!/bin/sh\n{line}\nexec '{binary}' \"$@\"\n"),
        )
        .unwrap();
        std::fs::set_permissions(&wrapper, std::fs::Permissions::from_mode(0o755)).unwrap();
        self.terminate(node).unwrap();
        self.set_binary(node, &wrapper);
        self.restart(node).unwrap();
    }

    pub(crate) fn restart_all(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.restart(node).unwrap());
    }

    /// The id that a node last said that its founding has.
    pub(crate) fn founding(&self, node: usize) -> String {
        find("a node to name its founding", || {
            let log = self.log(node).ok()?;
            Some(
                log.rsplit_once("is of the founding ")?
                    .1
                    .get(..16)?
                    .to_owned(),
            )
        })
    }

    /// Runs `reprise cluster init`.
    pub(crate) fn init(&self, flags: &[&str]) -> Result<String, String> {
        super::output(self.command().args(["cluster", "init"]).args(flags))
    }

    /// Starts the three founders, which have been wiped, and has them found another cluster.
    pub(crate) fn found_again(&mut self) {
        self.restart_all(&NODES);
        self.init(&["--replace"]).unwrap();
    }

    fn show_logs(&self) {
        for node in 0..self.urls.len() {
            let log = self.log(node).unwrap_or_default();
            show_log(&format!("node {node} at {}", self.urls[node]), &log);
        }
    }
}

impl Deref for Stage {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for Stage {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for Stage {
    /// No test may pass with a node that died by itself.
    fn drop(&mut self) {
        if thread::panicking() {
            self.show_logs();
        } else if let Err(death) = self.usage() {
            self.show_logs();
            panic!("{death}");
        }
    }
}
