//! The HTTP API of one world, as `docs/reference/http.md` describes it.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use reprise_types::{Bytes, Data, Identity, WorldNonce};
use serde_json::{Value as Json, json};
use ureq::Agent;
use ureq::http::Request;
use ureq::http::request::Builder;

use crate::editions::is_stamp;
use crate::record::{Role, Status, now};

/// After this an attempt's outcome is unknown, and the caller moves on.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
const VOTERS: usize = 3;

/// The cluster under test.
#[derive(Clone, Debug)]
pub(crate) struct Target {
    pub urls: Vec<String>,
    pub token: String,
    /// Whether each world is on just three of the nodes, and may move.
    pub is_fleet: bool,
    /// Where a node's old machine may answer, if machines are replaced and lost.
    pub twin: Option<String>,
}

impl Target {
    /// Whether a node may be without some world, as one is that has a lost machine's name.
    pub(crate) fn may_lack_copies(&self) -> bool {
        self.is_fleet || self.twin.is_some()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Http {
    agent: Agent,
    target: Target,
    world: String,
    dated_keys: Arc<Mutex<BTreeMap<u64, uuid::Uuid>>>,
}

/// What came of one attempt.
#[derive(Debug)]
pub(crate) enum Response {
    Done(Json),
    /// The reducer ran and failed.
    Failed,
    /// Nothing ran, and a later attempt may fare better.
    Refused,
    Unknown,
    /// An answer that nothing in this test deserves.
    Nonsense(String),
}

impl Response {
    pub(crate) fn done(self) -> Option<Json> {
        match self {
            Self::Done(body) => Some(body),
            _ => None,
        }
    }
}

impl Http {
    pub(crate) fn new(target: &Target, world: &str, patience: Duration) -> Self {
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .max_redirects(0)
            .proxy(None)
            .timeout_global(Some(patience));
        Self {
            agent: config.build().into(),
            target: target.clone(),
            world: world.into(),
            dated_keys: Arc::default(),
        }
    }

    pub(crate) fn nodes(&self) -> usize {
        self.target.urls.len()
    }

    pub(crate) fn name(&self) -> &str {
        &self.world
    }

    /// A request that is not about the world. The path is what follows `/v1/`.
    pub(crate) fn ask_cluster(&self, method: &str, node: usize, path: &str) -> Response {
        self.tell_cluster(method, node, path, &[])
    }

    pub(crate) fn tell_cluster(
        &self,
        method: &str,
        node: usize,
        path: &str,
        body: &[u8],
    ) -> Response {
        self.send(self.request_to(method, node, path), body)
    }

    /// The status and the body as they came, for a client that judges them itself.
    pub(crate) fn exchange(
        &self,
        method: &str,
        node: usize,
        path: &str,
        key: Option<u64>,
        body: &str,
    ) -> Result<(u16, String)> {
        let mut request = self.request_to(method, node, path);
        if let Some(key) = key {
            request = request.header("Idempotency-Key", key);
        }
        let mut response = self.agent.run(request.body(body)?)?;
        Ok((
            response.status().as_u16(),
            response.body_mut().read_to_string()?,
        ))
    }

    pub(crate) fn get(&self, node: usize, path: &str) -> Response {
        self.send(self.request("GET", node, path), ())
    }

    pub(crate) fn post(&self, node: usize, path: &str, body: &[u8]) -> Response {
        self.send(self.request("POST", node, path), body)
    }

    pub(crate) fn post_with(
        &self,
        node: usize,
        path: &str,
        header: Option<(&str, String)>,
        body: &[u8],
    ) -> Response {
        let mut request = self.request("POST", node, path);
        if let Some((name, value)) = header {
            request = request.header(name, value);
        }
        self.send(request, body)
    }

    pub(crate) fn act(&self, node: usize, tag: u64, has_key: bool) -> Response {
        let key = has_key.then(|| self.key_for(tag));
        let arguments = json!({ "tag": tag }).to_string();
        self.post_with(node, "call/act", key, arguments.as_bytes())
    }

    /// Forgetting through 0 changes nothing, and so serves to ask whether the world commits.
    pub(crate) fn forget(&self, node: usize, through: u64) -> Option<u64> {
        let arguments = json!({ "through": through }).to_string();
        self.post(node, "call/forget", arguments.as_bytes())
            .done()?["position"]
            .as_u64()
    }

    /// A copy's status, and whether it says that it serves and votes.
    pub(crate) fn status(&self, node: usize) -> Option<(Status, bool)> {
        let asked = now();
        let body = self.get(node, "status").done()?;
        let hash = |name| u128::from_str_radix(body.get(name)?.as_str()?, 16).ok();
        let status = Status {
            asked,
            node,
            role: serde_json::from_value::<Role>(body["role"].clone()).ok()?,
            epoch: body["epoch"].as_u64()?,
            position: body["position"].as_u64()?,
            hashes: (hash("hash")?, hash("receipts_hash")?),
        };
        Some((status, body["serving"] == true && body["votes"] == true))
    }

    /// Whether all three voters serve, and have reached a position.
    pub(crate) fn is_whole_at(&self, position: u64) -> bool {
        let is_whole = |node: &usize| {
            self.status(*node).is_some_and(|(status, is_serving)| {
                let is_sound = matches!(status.role, Role::Primary | Role::Replica);
                is_sound && is_serving && status.position >= position
            })
        };
        let owed = if self.target.is_fleet {
            VOTERS
        } else {
            self.nodes()
        };
        (0..self.nodes()).filter(is_whole).count() >= owed
    }

    /// Whether every node says what an operator is told to wait for.
    pub(crate) fn are_all_ready(&self) -> bool {
        (0..self.nodes()).all(|node| self.ask_cluster("GET", node, "ready").done().is_some())
    }

    fn request(&self, method: &str, node: usize, path: &str) -> Builder {
        self.request_to(method, node, &format!("worlds/{}/{path}", self.world))
    }

    fn request_to(&self, method: &str, node: usize, path: &str) -> Builder {
        Request::builder()
            .method(method)
            .uri(format!("{}/v1/{path}", self.target.urls[node]))
            .header("Authorization", format!("Bearer {}", self.target.token))
    }

    /// `None` if the node took no connection, so that it cannot have had the request.
    pub(crate) fn deliver(&self, node: usize, path: &str, body: &[u8]) -> Option<Response> {
        // A publish that destroys must say which world it means.
        let status = self.get(node, "status").done()?;
        let request = self.request("POST", node, path);
        self.try_send(
            request.header(WorldNonce::HEADER, status["nonce"].as_str()?),
            body,
        )
    }

    /// Deletes the world that the directory has under this name, which need not be serving.
    pub(crate) fn delete_world(&self, node: usize, name: &str) -> Option<Response> {
        let listed = self
            .ask_cluster("GET", node, &format!("worlds/{name}/copies"))
            .done()?;
        let request = self.request_to("DELETE", node, &format!("worlds/{name}"));
        self.try_send(
            request.header(WorldNonce::HEADER, listed["nonce"].as_str()?),
            (),
        )
    }

    /// The header for the call with this tag. An even tag's key is a UUIDv7 of the time when it was first sent.
    pub(crate) fn key_for(&self, tag: u64) -> (&'static str, String) {
        let dated = || {
            let milliseconds = SystemTime::UNIX_EPOCH
                .elapsed()
                .unwrap_or_default()
                .as_millis();
            let random = rand::random();
            uuid::Builder::from_unix_timestamp_millis(milliseconds as u64, &random).into_uuid()
        };
        let mut keys = self.dated_keys.lock().expect("no one panics with it");
        let key = match tag % 2 {
            0 => keys.entry(tag).or_insert_with(dated).to_string(),
            _ => tag.to_string(),
        };
        ("Idempotency-Key", key)
    }

    fn send(&self, request: Builder, body: impl ureq::AsSendBody) -> Response {
        self.try_send(request, body).unwrap_or(Response::Unknown)
    }

    fn try_send(&self, request: Builder, body: impl ureq::AsSendBody) -> Option<Response> {
        let exchange = || -> Result<(u16, Vec<u8>)> {
            let mut response = self.agent.run(request.body(body)?)?;
            Ok((
                response.status().as_u16(),
                response.body_mut().read_to_vec()?,
            ))
        };
        let (status, body) = match exchange().map_err(|it| it.downcast()) {
            Ok(answer) => answer,
            Err(Ok(ureq::Error::Io(it))) if it.kind() == ErrorKind::ConnectionRefused => {
                return None;
            }
            Err(_) => return Some(Response::Unknown),
        };
        Some(match (status, serde_json::from_slice::<Json>(&body)) {
            (200, Ok(body)) => Response::Done(body),
            (422, Ok(_)) => Response::Failed,
            (429 | 503, Ok(_)) => Response::Refused,
            (307, _) if self.target.may_lack_copies() => Response::Refused,
            (404, Ok(body)) if body["error"]["code"] == "unknown_world" => Response::Refused,
            (504, Ok(_)) => Response::Unknown,
            _ => Response::Nonsense(format!("{status}: {}", String::from_utf8_lossy(&body))),
        })
    }
}

/// The position of a query's answer, and its rows packed as they are on a socket.
pub(crate) fn packed_rows(body: &Json) -> Result<(u64, Vec<Bytes>)> {
    let position = body["position"].as_u64().context("no position")?;
    let rows = body["rows"].as_array().context("no rows")?;
    Ok((position, rows.iter().map(pack).collect::<Result<_>>()?))
}

fn pack(row: &Json) -> Result<Bytes> {
    let mut packed = Vec::new();
    for (name, column) in row.as_object().context("a row is no object")? {
        match (column.as_u64(), column.as_str().and_then(Identity::parse)) {
            (Some(number), _) if is_stamp(name, number) => {}
            (Some(number), _) => number.pack(&mut packed),
            (_, Some(identity)) => identity.pack(&mut packed),
            _ => bail!("{column} is neither a number nor an identity"),
        }
    }
    Ok(packed.into())
}
