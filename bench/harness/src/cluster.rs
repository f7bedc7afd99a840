//! A cluster's front door: publishing, and the HTTP API.

use std::io::{BufReader, Write};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use reprise_tls::Trust;
use serde_json::Value as Json;
use ureq::http::Request;
use ureq::http::request::Builder;
use ureq::{Agent, AsSendBody};

use crate::{Usage, note_for_wait, run, wait_for};

/// Longer than a node takes to answer that it does not know.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A node answers for its own status at once, unless it is paused.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Nodes that are running, here or elsewhere.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// The `reprise` binary.
    pub binary: PathBuf,
    /// Each node's URL.
    pub urls: Vec<String>,
    /// The admin token.
    pub token: String,
    /// The certificate that vouches for the nodes, if the system's authorities do not.
    pub authority: Option<PathBuf>,
}

/// What a node answered over HTTP.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// Such as 200.
    pub status: u16,
    /// The answer, or the error.
    pub body: Json,
}

impl Response {
    /// The body, if the request succeeded.
    pub fn success(self) -> Result<Json> {
        ensure!(self.status == 200, "{}: {}", self.status, self.body);
        Ok(self.body)
    }
}

impl Cluster {
    /// The `reprise` binary, set up to act as this cluster's owner through the first node.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.env("REPRISE_URL", &self.urls[0]);
        command.env("REPRISE_TOKEN", &self.token);
        command.envs(self.authority.iter().map(|it| ("REPRISE_AUTHORITY", it)));
        command
    }

    /// Runs a command of that binary through any node, and returns what it says in JSON.
    pub fn order(&self, arguments: &[&str]) -> Result<Json> {
        let mut command = self.command();
        command.env("REPRISE_URL", self.urls.join(","));
        let output = command.arg("--json").args(arguments).output()?;
        let answer: Json =
            serde_json::from_slice(&output.stdout).with_context(|| format!("{output:?}"))?;
        let message = &answer["error"]["message"];
        ensure!(output.status.success(), "{arguments:?}: {message}");
        Ok(answer)
    }

    /// The same cluster, as it is reached at other URLs.
    pub fn at(&self, urls: Vec<String>) -> Self {
        Self {
            urls,
            ..self.clone()
        }
    }

    /// Whether a node says anything at all in time.
    pub fn answers_within(&self, node: usize, timeout: Duration) -> bool {
        let request = self.request_as(&self.token, "GET", node, "health").body(());
        request.is_ok_and(|request| self.send(request, timeout).is_ok())
    }

    /// Publishes a module, creating the world if it is new.
    pub fn publish(&self, world: &str, module: &[u8]) -> Result<()> {
        let mut file = tempfile::Builder::new().suffix(".wasm").tempfile()?;
        file.write_all(module)?;
        let mut command = self.command();
        command.arg("publish").arg(file.path());
        // It is not given as a flag, since the binary may be of an earlier release.
        command.env("REPRISE_BREAK_CLIENTS", "true");
        run(command.args(["--world", world]))
    }

    /// Calls a reducer as the owner, with an idempotency key if one is given.
    pub fn call(
        &self,
        node: usize,
        world: &str,
        reducer: &str,
        arguments: &Json,
        key: Option<&str>,
    ) -> Result<Response> {
        let mut request = self.request("POST", node, world, &format!("call/{reducer}"));
        if let Some(key) = key {
            request = request.header("Idempotency-Key", key);
        }
        self.send(request.body(arguments.to_string())?, REQUEST_TIMEOUT)
    }

    /// Calls a reducer that takes no arguments, with any token and an idempotency key.
    pub fn call_as(&self, node: usize, path: &str, token: &str, key: &str) -> Result<Response> {
        self.post_as(node, path, (token, key), b"{}")
    }

    /// The same for any body.
    pub fn post_as(
        &self,
        node: usize,
        path: &str,
        (token, key): (&str, &str),
        body: &[u8],
    ) -> Result<Response> {
        let request = self.request_as(token, "POST", node, path);
        let request = request.header("Idempotency-Key", key);
        self.send(request.body(body)?, REQUEST_TIMEOUT)
    }

    /// The same for any method, with no body.
    pub fn send_as(
        &self,
        node: usize,
        method: &str,
        path: &str,
        (token, key): (&str, &str),
    ) -> Result<Response> {
        let request = self.request_as(token, method, node, path);
        let request = request.header("Idempotency-Key", key);
        self.send(request.body("")?, REQUEST_TIMEOUT)
    }

    /// Runs a query as the owner.
    pub fn sql(&self, node: usize, world: &str, sql: &str) -> Result<Response> {
        let request = self.request("POST", node, world, "sql");
        self.send(request.body(sql)?, REQUEST_TIMEOUT)
    }

    /// The `role`, `epoch`, `position` and `hash` of one node's copy.
    pub fn status(&self, node: usize, world: &str) -> Result<Json> {
        let request = self.request("GET", node, world, "status");
        self.send(request.body(())?, STATUS_TIMEOUT)?.success()
    }

    /// A node's page for Prometheus.
    pub fn metrics(&self, node: usize, token: &str) -> Result<String> {
        let request = self.request_as(token, "GET", node, "metrics").body(())?;
        let mut response = self.exchange(request, REQUEST_TIMEOUT)?;
        let text = response.body_mut().read_to_string()?;
        ensure!(response.status() == 200, "{text}");
        Ok(text)
    }

    /// How many of a world's players are connected to a node.
    pub fn players(&self, node: usize, world: &str) -> Result<u64> {
        let page = self.metrics(node, &self.token)?;
        let name = format!("reprise_world_players{{world=\"{world}\"}}");
        let figure = page.lines().find_map(|line| line.strip_prefix(&name));
        Ok(figure.unwrap_or("0").trim().parse()?)
    }

    /// Sends any request, with any token. The path is what follows `/v1/`.
    pub fn http(
        &self,
        node: usize,
        method: &str,
        path: &str,
        token: &str,
        body: &[u8],
    ) -> Result<Response> {
        let request = self.request_as(token, method, node, path);
        self.send(request.body(body)?, REQUEST_TIMEOUT)
    }

    /// The same for a path that begins `worlds/NAME`, with the nonce of the world that has the name now.
    pub fn http_with_nonce(
        &self,
        node: usize,
        method: &str,
        path: &str,
        token: &str,
        body: &[u8],
    ) -> Result<Response> {
        let world = path.split(['/', '?']).nth(1).context("it names no world")?;
        let listed = self.http(node, "GET", &format!("worlds/{world}/copies"), token, b"")?;
        let Some(nonce) = listed.body["nonce"].as_str() else {
            return Ok(listed);
        };
        let request = self
            .request_as(token, method, node, path)
            .header("Reprise-Nonce", nonce);
        self.send(request.body(body)?, REQUEST_TIMEOUT)
    }

    /// What the nodes at its URLs say that they have used, together.
    pub fn reported_usage(&self) -> Result<Usage> {
        let of_node = |node| Usage::from_metrics(&self.metrics(node, &self.token)?);
        (0..self.urls.len()).map(of_node).sum()
    }

    /// Waits for a node to call itself primary. If several do, it is the one of the latest epoch.
    pub fn primary(&self, world: &str) -> Result<usize> {
        let epoch_as_primary = |node| {
            let status = self.status(node, world).ok()?;
            (status["role"] == "primary").then(|| (status["epoch"].as_u64(), node))
        };
        let find = || (0..self.urls.len()).filter_map(epoch_as_primary).max();
        wait_for("a primary", ELECTION_TIMEOUT, find).map(|(_, node)| node)
    }

    /// Whether a copy is serving, and has got as far as the others had a moment ago.
    pub fn is_current(&self, node: usize, world: &str) -> bool {
        let position = |node| {
            let status = self.status(node, world).ok()?;
            status["position"]
                .as_u64()
                .filter(|_| status["serving"] == true)
        };
        let others = (0..self.urls.len()).filter(|other| *other != node);
        let furthest = others.filter_map(position).max();
        position(node).is_some_and(|position| Some(position) >= furthest)
    }

    /// The latest epoch that any node knows of.
    pub fn epoch(&self, world: &str) -> Option<u64> {
        let epoch = |node| self.status(node, world).ok()?["epoch"].as_u64();
        (0..self.urls.len()).filter_map(epoch).max()
    }

    /// Waits to catch every copy at one position, and says whether their hashes are the same there.
    pub fn copies_agree(&self, world: &str) -> Result<bool> {
        self.moving_copies_agree(world, || None)
    }

    /// The same, for a world that may move meanwhile. When a node will not answer for it, `locate` may
    /// give the URLs of the nodes that have it now.
    pub fn moving_copies_agree(
        &self,
        world: &str,
        locate: impl Fn() -> Option<Vec<String>>,
    ) -> Result<bool> {
        let (mut homes, mut last) = (self.clone(), String::new());
        let agree = wait_for("the copies to be level", ELECTION_TIMEOUT, || {
            let statuses = homes.statuses(world).inspect_err(|error| {
                last = format!("{error:#}");
                locate().into_iter().for_each(|urls| homes.urls = urls);
            });
            let statuses = statuses.ok()?;
            last = Json::from(statuses.clone()).to_string();
            let are_same = |key| statuses.iter().all(|it| it[key] == statuses[0][key]);
            are_same("position").then(|| are_same("hash"))
        });
        agree.context(last)
    }

    fn statuses(&self, world: &str) -> Result<Vec<Json>> {
        let status = |node| (self.status(node, world)).with_context(|| self.urls[node].clone());
        (0..self.urls.len()).map(status).collect()
    }

    /// Whose word to take for a node's certificate.
    pub fn trust(&self) -> Result<Trust> {
        Trust::new(self.authority.as_deref())
    }

    fn request(&self, method: &str, node: usize, world: &str, path: &str) -> Builder {
        self.request_as(&self.token, method, node, &format!("worlds/{world}/{path}"))
    }

    fn request_as(&self, token: &str, method: &str, node: usize, path: &str) -> Builder {
        Request::builder()
            .method(method)
            .uri(format!("{}/v1/{path}", self.urls[node]))
            .header("Authorization", format!("Bearer {token}"))
    }

    fn send(&self, request: Request<impl AsSendBody>, timeout: Duration) -> Result<Response> {
        let uri = request.uri().clone();
        let answer = self.exchange(request, timeout).and_then(|response| {
            Ok(Response {
                status: response.status().as_u16(),
                body: serde_json::from_reader(BufReader::new(response.into_body().into_reader()))?,
            })
        });
        note_for_wait(|| match &answer {
            Ok(Response { status, body }) => format!("{uri}: {status} {body}"),
            Err(error) => format!("{uri}: {error:#}"),
        });
        answer
    }

    fn exchange(
        &self,
        request: Request<impl AsSendBody>,
        timeout: Duration,
    ) -> Result<ureq::http::Response<ureq::Body>> {
        let config = Agent::config_builder()
            .tls_config(self.trust()?.for_http(&request.uri().to_string()))
            .http_status_as_error(false)
            .max_redirects(0)
            .proxy(None)
            .timeout_global(Some(timeout));
        Ok(Agent::from(config.build()).run(request)?)
    }
}
