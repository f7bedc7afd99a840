//! A cluster whose nodes each have a host of a [`Network`], started as an operator would on separate machines.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value as Json;

use super::{LocalCluster, Node, PROCESS_TIMEOUT, STANDARD_FLUSH};
use crate::network::PEER_PORT;
use crate::{Cluster, Network, run, wait_for};

const CLIENT_PORT: u16 = 7000;
const FOUNDERS: usize = 3;
const ZONES: usize = 3;

impl LocalCluster {
    /// Starts `nodes` nodes in three zones, and waits until they are up. Node `n` is on host `n + 1`, and in zone
    /// `n % 3`. This thread must have entered one of the hosts.
    pub fn routed(
        binary: impl Into<PathBuf>,
        network: &Network,
        nodes: usize,
        has_tls: bool,
        node_arguments: &[&str],
    ) -> Result<Self> {
        let mut local = Self::empty(binary.into(), STANDARD_FLUSH)?;
        let (secrets, tls) = (local.folder.join("secrets.json"), local.folder.join("tls"));
        let mut command = Command::new(&local.binary);
        command.args(["--json", "cluster", "secrets"]).arg(&secrets);
        let made: Json = serde_json::from_slice(&command.output()?.stdout)?;
        local.set_token(made["token"].as_str().context("it made no token")?);

        let mut shared = vec![
            format!("--secrets={}", secrets.display()),
            format!("--mark-dir={}", local.folder.join("marks").display()),
            format!("--listen=0.0.0.0:{CLIENT_PORT}"),
            format!("--peer-listen=0.0.0.0:{PEER_PORT}"),
            "--trusted-networks=10.9.0.0/16".to_owned(),
            "--guests=allow".to_owned(),
            "--never-restored".to_owned(),
        ];
        shared.extend(node_arguments.iter().map(|&it| it.to_owned()));
        fs::create_dir(local.folder.join("marks"))?;
        if has_tls {
            let names = (1..network.hosts()).map(|it| format!("n{it}={}", Network::address(it)));
            let mut command = Command::new(&local.binary);
            run((command.args(["cluster", "certificates"]).arg(&tls)).args(names))?;
            local.cluster.authority = Some(tls.join("authority.pem"));
            shared.push(format!("--tls={}", tls.display()));
        } else {
            shared.push("--insecure".to_owned());
        }
        local.routed_arguments = shared;

        let founders = nodes.min(FOUNDERS);
        let members = Vec::from_iter((1..=founders).map(|host| {
            format!(
                "--member=n{host},{},{}",
                local.url(host),
                peer_address(host)
            )
        }));
        for _ in 0..founders {
            local.add_node(network, &members)?;
        }
        let init = || run(local.command().args(["cluster", "init"])).ok();
        wait_for("the cluster to be founded", PROCESS_TIMEOUT, init)?;
        local.grow(network, nodes - founders)?;
        Ok(local)
    }

    /// Has so many more nodes join a [routed](Self::routed) cluster, on the next hosts, and waits until all are ready.
    pub fn grow(&mut self, network: &Network, more: usize) -> Result<()> {
        for _ in 0..more {
            let host = self.nodes.len() + 1;
            let joining = [
                format!("--join={}", self.urls[0]),
                format!("--url={}", self.url(host)),
                format!("--peer={}", peer_address(host)),
            ];
            self.add_node(network, &joining)?;
        }
        for node in (0..self.nodes.len()).filter(|&it| self.pid(it).is_ok()) {
            let is_ready = || {
                self.http(node, "GET", "ready", "", &[])
                    .ok()?
                    .success()
                    .ok()
            };
            wait_for("a node to be ready", PROCESS_TIMEOUT, is_ready)?;
        }
        Ok(())
    }

    fn add_node(&mut self, network: &Network, arguments: &[String]) -> Result<()> {
        let (node, host) = (self.nodes.len(), self.nodes.len() + 1);
        let data = self.folder.join(format!("n{host}"));
        let mut command = Vec::from(network.prefix(host));
        command.extend([
            self.binary.display().to_string(),
            "node".to_owned(),
            format!("--name=n{host}"),
            format!("--zone=z{}", node % ZONES),
            format!("--data={}", data.display()),
        ]);
        command.extend(arguments.iter().chain(&self.routed_arguments).cloned());
        let Cluster {
            token, authority, ..
        } = &self.cluster;
        let authority = authority.iter().map(|it| it.display().to_string());
        let variables = (authority.map(|it| ("REPRISE_AUTHORITY".to_owned(), it)))
            .chain([("REPRISE_TOKEN".to_owned(), token.clone())]);

        let log = data.with_extension("log");
        File::create(&log)?;
        self.nodes.push(Node {
            url: self.url(host),
            peer: peer_address(host),
            pid: None,
            data,
            log,
            mark: None,
            command,
            variables: variables.collect(),
            cores: Vec::new(),
        });
        self.cluster.urls.push(self.nodes[node].url.clone());
        self.launch(node, &[])
    }

    fn url(&self, host: usize) -> String {
        let scheme = self.authority.as_ref().map_or("http", |_| "https");
        format!("{scheme}://{}:{CLIENT_PORT}", Network::address(host))
    }
}

fn peer_address(host: usize) -> String {
    format!("{}:{PEER_PORT}", Network::address(host))
}
