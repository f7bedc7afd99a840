//! The HTTP API from a client's side, with the retries that its errors ask for.

mod doubt;
mod exchange;
mod interruption;
mod reader_tokens;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, thread};

use reprise_node::dated_key;
use reprise_server::MODULE_HASH_HEADER;
use reprise_types::{Error, ErrorCode, Timestamp, WorldNonce};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use ureq::http::{self, Method};

pub(crate) use self::doubt::Repeat;
pub(crate) use self::exchange::Connections;
use self::exchange::exchange;

/// How long a request goes on being retried.
const TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A node that takes longer to say that it is alive is passed over, if another says so in time.
const ALIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it has to itself, before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(400);
/// One that has a request already gets longer, before that is repeated elsewhere.
const LOST_TIMEOUT: Duration = Duration::from_secs(5);
/// A node answers within seconds, unless it is compiling a large module.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);

thread_local! {
    /// The nodes that served the last request, and when. They are not asked whether they are alive, since
    /// asking before every step of a long command would use up this address's arrivals.
    static LAST_SERVED: RefCell<Option<([String; 2], Instant)>> = const { RefCell::new(None) };
}

/// A world of a cluster.
#[derive(Clone, clap::Args)]
pub(crate) struct Target {
    /// The world's name
    #[arg(long, short, env = "REPRISE_WORLD", value_parser = path_step)]
    pub(crate) world: String,
    /// Which of the worlds that have had the name is meant, once that has been looked up.
    #[arg(skip)]
    pub(crate) nonce: Option<WorldNonce>,
    /// Whether it is a match that a pattern has found, and that the command can do without.
    #[arg(skip)]
    pub(crate) may_expire: bool,
    #[command(flatten)]
    pub(crate) cluster: Cluster,
}

/// Where, and as whom.
#[derive(Clone, clap::Args)]
pub(crate) struct Cluster {
    /// A node's URL, or several separated by commas
    #[arg(long = "url", value_name = "URL", env = "REPRISE_URL")]
    #[arg(value_delimiter = ',', required = true, value_parser = trimmed)]
    pub(crate) urls: Vec<String>,
    /// The admin token, or a player's. Prefer the variable: others can see a process's arguments
    #[arg(long, env = "REPRISE_TOKEN", hide_env_values = true, value_parser = trimmed)]
    pub(crate) token: Option<String>,
    /// The certificate that vouches for the nodes [default: those that the system trusts]
    #[arg(long, value_name = "FILE", env = "REPRISE_AUTHORITY")]
    pub(crate) authority: Option<PathBuf>,
    /// Without them, each request has a connection of its own.
    #[arg(skip)]
    pub(crate) connections: Option<Connections>,
}

/// A value that was read from a file may have brought the file's byte order mark, or its line's ending.
fn trimmed(text: &str) -> Result<String, Infallible> {
    Ok(trim(text).to_owned())
}

fn trim(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

/// Accepts a name that can go in a URL as it is.
pub(crate) fn path_step(name: &str) -> Result<String, &'static str> {
    let name = trim(name);
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_".contains(letter);
    let is_valid = !name.is_empty() && name.chars().all(is_plain);
    (is_valid.then(|| name.to_owned())).ok_or("use only letters, digits, `-` and `_`")
}

/// A request to any node.
pub(crate) struct Request {
    method: Method,
    /// What follows `/v1/`, or the world's name if it is sent to a [`Target`].
    path: String,
    body: Vec<u8>,
    /// That of the module in the body, if it is to be tried in the module's place.
    module_hash: Option<blake3::Hash>,
    key: Option<String>,
    nonce: Option<WorldNonce>,
    /// Whether an answer that gives no nonce is taken only if no other node gives one.
    seeks_nonce: bool,
    /// Whether it may be sent again after an attempt whose outcome is unknown.
    is_repeatable: bool,
    /// What its user is advised if it writes, and ends with no known outcome.
    repeat: Option<Repeat>,
    /// What they are told first, if the write is one of several.
    context: Option<String>,
    /// For each attempt.
    timeout: Duration,
    /// How long it goes on being retried once an attempt's outcome is unknown.
    settling_timeout: Duration,
}

impl Request {
    pub(crate) fn get(path: impl Into<String>) -> Self {
        Self {
            method: Method::GET,
            ..Self::post(path, Vec::new()).repeatable()
        }
    }

    pub(crate) fn post(path: impl Into<String>, body: impl Into<Vec<u8>>) -> Self {
        Self {
            method: Method::POST,
            path: path.into(),
            body: body.into(),
            module_hash: None,
            key: None,
            nonce: None,
            seeks_nonce: false,
            is_repeatable: false,
            repeat: Some(Repeat::Unadvised),
            context: None,
            timeout: ANSWER_TIMEOUT,
            settling_timeout: TIMEOUT,
        }
    }

    pub(crate) fn put(path: impl Into<String>, body: impl Into<Vec<u8>>) -> Self {
        Self {
            method: Method::PUT,
            repeat: Some(Repeat::Freely),
            ..Self::post(path, body).repeatable()
        }
    }

    pub(crate) fn delete(path: impl Into<String>) -> Self {
        Self {
            method: Method::DELETE,
            ..Self::put(path, Vec::new())
        }
    }

    /// It may be sent again after an unknown outcome, of which its user need not be warned.
    pub(crate) fn repeatable(mut self) -> Self {
        (self.is_repeatable, self.repeat) = (true, None);
        self
    }

    pub(crate) fn if_in_doubt(mut self, repeat: Repeat) -> Self {
        self.repeat = Some(repeat);
        self
    }

    /// A setting that a slow node still holds could land after a later one.
    fn is_setting(&self) -> bool {
        matches!(self.method, Method::PUT | Method::DELETE)
    }

    pub(crate) fn within(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub(crate) fn settled_within(mut self, timeout: Duration) -> Self {
        self.settling_timeout = timeout;
        self
    }

    /// Its body may be a module, which the node must compile before it answers.
    pub(crate) fn with_time_to_compile(mut self) -> Self {
        self.timeout += reprise_types::limits::time_to_compile(self.body.len());
        self
    }

    pub(crate) fn or_by_hash(mut self, module_hash: Option<blake3::Hash>) -> Self {
        self.module_hash = module_hash;
        self
    }

    pub(crate) fn once_for(mut self, key: String) -> Self {
        (self.key, self.is_repeatable) = (Some(key), true);
        self
    }
}

/// An error as the API gives it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Refusal {
    code: String,
    message: String,
    #[serde(skip)]
    status: u16,
    /// Where the node sent us instead.
    #[serde(skip)]
    location: Option<String>,
}

impl Refusal {
    pub(crate) fn is_not_found(&self) -> bool {
        self.status == 404
    }

    pub(crate) fn is_forbidden(&self) -> bool {
        self.status == 403
    }

    pub(crate) fn is_conflict(&self) -> bool {
        self.status == 409
    }

    pub(crate) fn is_malformed(&self) -> bool {
        self.is(ErrorCode::Malformed)
    }

    pub(crate) fn is(&self, code: ErrorCode) -> bool {
        self.code == code.name()
    }

    /// Whether the same request may fare better later.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self.status, 503 | 504)
    }

    /// Whether the request may have been carried out all the same.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.status == ErrorCode::Unknown.http_status()
    }

    /// Puts these words before its message, where `--json` shows them too.
    pub(crate) fn after(self, words: &str) -> Self {
        let message = format!("{words}: {}", self.message);
        Self { message, ..self }
    }

    pub(crate) fn reworded(self, reword: impl FnOnce(&str) -> String) -> Self {
        let message = reword(&self.message);
        Self { message, ..self }
    }

    pub(crate) fn is_redirect(&self) -> bool {
        self.location.is_some()
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self {
            code: error.code.name().to_owned(),
            message: error.message,
            status: error.code.http_status(),
            location: None,
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} ({})",
            reprise_types::Escaped(&self.message),
            self.code
        )
    }
}

impl std::error::Error for Refusal {}

impl Target {
    /// Whichever world has the name when a request comes to be run.
    pub(crate) fn named(world: String, cluster: Cluster) -> Self {
        Self {
            world,
            nonce: None,
            may_expire: false,
            cluster,
        }
    }

    /// The very world that an answer describes. However late a request to it comes, no other is touched.
    pub(crate) fn pinned_by(&self, answer: &Value) -> Self {
        let given = answer["nonce"].as_str().and_then(|it| it.parse().ok());
        Self {
            nonce: self.nonce.or(given),
            ..self.clone()
        }
    }

    /// The world that a copy serves under the name now. The directory need not be up.
    pub(crate) fn pinned(&self) -> Result<Self, Refusal> {
        let request = Request {
            seeks_nonce: self.nonce.is_none(),
            ..Request::get("status")
        };
        Ok(self.pinned_by(&self.send(request)?))
    }

    /// The world that the directory has under the name now. No copy need be up.
    pub(crate) fn listed(&self) -> Result<Self, Refusal> {
        Ok(self.pinned_by(&self.send(Request::get("copies"))?))
    }

    /// The same, after creating it if there is none.
    pub(crate) fn created(&self) -> Result<Self, Refusal> {
        self.created_by(Request::put("", ""))
    }

    fn created_by(&self, request: Request) -> Result<Self, Refusal> {
        match self.nonce {
            Some(_) => Ok(self.clone()),
            None => Ok(self.pinned_by(&self.send(request)?)),
        }
    }

    /// Succeeds if the world is gone, whichever attempt did it.
    pub(crate) fn delete(&self, is_forced: bool) -> Result<(), Refusal> {
        self.delete_by(Request::delete(if is_forced { "?force=true" } else { "" }))
    }

    /// As `delete`, unless it runs reducers or has left this position. Its archive need not be complete.
    pub(crate) fn delete_if_idle(&self, position: u64) -> Result<(), Refusal> {
        self.delete_by(Request::delete(format!("?force=true&idle_at={position}")))
    }

    fn delete_by(&self, request: Request) -> Result<(), Refusal> {
        // With a key, no later refusal hides that an attempt's outcome is unknown.
        match self.send(request.once_for("delete".to_owned())) {
            Err(refusal) if !self.listed().is_err_and(|it| it.is_not_found()) => Err(refusal),
            _ => Ok(()),
        }
    }

    pub(crate) fn send(&self, request: Request) -> Result<Value, Refusal> {
        self.cluster.send(&self.address(request))
    }

    /// Sends a request under the user's key, or else under a new one, which they are told if they need it.
    pub(crate) fn send_by_key(
        &self,
        request: Request,
        key: Option<&str>,
    ) -> Result<Value, Refusal> {
        let request = request.if_in_doubt(Repeat::ByKey);
        match key {
            Some(key) => self.send(request.once_for(key.to_owned())),
            None => self.send_once(request),
        }
    }

    /// Sends a request under a new key that has its date, so that it runs once however late a retry comes.
    pub(crate) fn send_once(&self, request: Request) -> Result<Value, Refusal> {
        self.send_keyed(request).map(|it| it.0)
    }

    /// The same, which also gives the key, for a later question about its outcome.
    pub(crate) fn send_keyed(&self, request: Request) -> Result<(Value, String), Refusal> {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let key = dated_key(Timestamp(0) + since_epoch, rand::random());
        let request = self.address(request.once_for(key.clone()));
        match self.cluster.send(&request) {
            // No attempt is in doubt, so the key has never been used, and only a clock is wrong.
            Err(refusal) if refusal.is(ErrorCode::KeyExpired) => {
                let undated = format!("{:032x}", rand::random::<u128>());
                Ok((
                    self.cluster.send(&request.once_for(undated.clone()))?,
                    undated,
                ))
            }
            answer => Ok((answer?, key)),
        }
    }

    /// Asks one node, once, and follows no redirect.
    pub(crate) fn send_to(&self, url: &str, request: Request) -> Result<Value, Refusal> {
        self.cluster.send_to(url, &self.address(request))
    }

    fn address(&self, request: Request) -> Request {
        let path = format!("worlds/{}/{}", self.world, request.path);
        Request {
            path,
            nonce: self.nonce,
            ..request
        }
    }
}

impl Cluster {
    /// Tries each node in turn until one gives an answer that another would not change.
    pub(crate) fn send(&self, request: &Request) -> Result<Value, Refusal> {
        let _notice = request
            .advice_if_interrupted()
            .map(interruption::Notice::new);
        self.try_each_node(request)
            .map_err(|it| request.explain(it))
    }

    fn try_each_node(&self, request: &Request) -> Result<Value, Refusal> {
        let began = Instant::now();
        let mut give_up_at = began + TIMEOUT;
        let (mut unsettled, mut unconfirmed) = (None, None);
        let mut unasked = Vec::from_iter(&self.urls);
        let mut turn = self.next_alive(0, HEAD_START);
        loop {
            let url = &self.urls[turn];
            unasked.retain(|&it| it != url);
            let was_lost = Cell::new(false);
            let refusal = match self.follow(url, request, give_up_at, &was_lost) {
                Ok(answer) if request.seeks_nonce && answer["nonce"].is_null() => {
                    unconfirmed = Some(answer);
                    Refusal::from(ErrorCode::Unavailable.because(format!("{url} is out of touch")))
                }
                Ok(answer) => return Ok(answer),
                Err(refusal) => refusal,
            };
            LAST_SERVED.set(None);
            // The time that a paused node has cost is not held against the others.
            if was_lost.get() && began.elapsed() < ANSWER_TIMEOUT {
                give_up_at = give_up_at.max(Instant::now() + TIMEOUT);
            }
            if refusal.is_in_doubt() {
                give_up_at = give_up_at.max(began + request.settling_timeout);
            }
            let has_time = Instant::now() < give_up_at;
            let may_repeat = match refusal.status {
                307 | 503 => true,
                504 => request.is_repeatable && (has_time || !request.is_setting()),
                _ => false,
            };
            // However late it is, a node that has had no turn gets one, even if it is slow.
            let is_owed = |url| unasked.contains(&url) && self.is_alive(url, TIMEOUT);
            let next = match (may_repeat, has_time) {
                // In a race, a near node that has refused would take the turns of far ones that serve.
                (true, true) => Some(self.next_alive(turn + 1, ALIVE_TIMEOUT)),
                (true, false) => self.urls.iter().position(is_owed),
                (false, _) => None,
            };
            let have_all_had_turns = !next.is_some_and(|it| unasked.contains(&&self.urls[it]));
            if let Some(answer) = unconfirmed.take_if(|_| may_repeat && have_all_had_turns) {
                return Ok(answer);
            }
            turn = next.unwrap_or(turn);
            match refusal.status {
                307 | 503 if next.is_some() => {}
                504 if next.is_some() => unsettled = Some(refusal),
                // A refusal speaks only for its own attempt.
                status if status != 422 && request.key.is_some() => {
                    return Err(unsettled.unwrap_or(refusal));
                }
                307 | 503 if request.method != Method::GET => {
                    return Err(unsettled.unwrap_or(refusal));
                }
                // Its callers go by the code, which may be what the earlier attempt has brought about.
                status if unsettled.is_some() && !matches!(status, 422 | 504) => {
                    return Err(request.warn_of_earlier_attempt(refusal));
                }
                _ => return Err(refusal),
            }
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// Asks a node, and then the one that it names instead, if that is alive.
    fn follow(
        &self,
        url: &str,
        request: &Request,
        give_up_at: Instant,
        was_lost: &Cell<bool>,
    ) -> Result<Value, Refusal> {
        let may_leave = request.is_repeatable && !request.is_setting();
        let ask = |node: &str, uri: &str| {
            let is_lost = || {
                was_lost.set(may_leave && self.is_lost(node));
                was_lost.get()
            };
            let answer = self.attempt(node, uri, request, is_lost)?;
            LAST_SERVED.set(Some(([url, node].map(str::to_owned), Instant::now())));
            Ok(answer)
        };
        let location = match ask(url, &uri_of(url, &request.path)) {
            Err(Refusal {
                location: Some(location),
                ..
            }) => location,
            answer => return answer,
        };
        let node = location.split_once("/v1/").map_or(&*location, |it| it.0);
        let is_last_try = Instant::now() + 2 * ALIVE_TIMEOUT >= give_up_at;
        if !self.is_alive(node, if is_last_try { TIMEOUT } else { ALIVE_TIMEOUT }) {
            let message = format!("{url} says to ask {node}, which does not answer");
            return Err(ErrorCode::Unavailable.because(message).into());
        }
        ask(node, &location)
    }

    /// Whether a node has stopped answering, while another has not.
    fn is_lost(&self, url: &str) -> bool {
        let others = || self.urls.iter().filter(|&other| other != url);
        others().next().is_some()
            && !self.probe(url, LOST_TIMEOUT)
            && self
                .first_to_answer(others().enumerate(), HEAD_START, |_| false)
                .is_some()
    }

    /// The next turn from this one whose node is alive, or this one if none is. A paused node takes
    /// connections, and a request that it has been sent can be neither taken back nor always repeated.
    fn next_alive(&self, turn: usize, head_start: Duration) -> usize {
        let count = self.urls.len();
        let turns = (turn..turn + count).map(|it| (it % count, &self.urls[it % count]));
        let alive =
            self.first_to_answer(turns, head_start, |url| count == 1 || has_just_served(url));
        alive.unwrap_or(turn % count)
    }

    /// Probes these nodes in order, until one answers or `is_known_alive`. A silent one holds up the next only for
    /// its head start.
    fn first_to_answer<'a>(
        &self,
        nodes: impl Iterator<Item = (usize, &'a String)>,
        head_start: Duration,
        is_known_alive: impl Fn(&str) -> bool,
    ) -> Option<usize> {
        let (tell, answers) = mpsc::channel();
        for (number, url) in nodes {
            if is_known_alive(url) {
                return Some(number);
            }
            let (cluster, url, tell) = (self.clone(), url.clone(), tell.clone());
            let probe = move || _ = tell.send(cluster.probe(&url, ALIVE_TIMEOUT).then_some(number));
            reprise_server::spawn_detached(thread::Builder::new(), probe).ok()?;
            if let Ok(Some(alive)) = answers.recv_timeout(head_start) {
                return Some(alive);
            }
        }
        drop(tell);
        answers.iter().flatten().next()
    }

    fn is_alive(&self, url: &str, timeout: Duration) -> bool {
        has_just_served(url) || self.probe(url, timeout)
    }

    pub(crate) fn probe(&self, url: &str, timeout: Duration) -> bool {
        let probe = (http::Request::get(uri_of(url, "alive")), &[][..]);
        let answer = exchange(
            url,
            (self.authority.as_deref(), self.connections.as_ref()),
            probe,
            timeout,
            || false,
        );
        !answer.is_err_and(|it| matches!(it.status, 503 | 504))
    }

    /// What the node at a URL answers to a probe, if that succeeds. It is shown no token.
    pub(crate) fn ask_probe(&self, url: &str, name: &str) -> Option<Value> {
        let probe = (http::Request::get(uri_of(url, name)), &[][..]);
        let way = (self.authority.as_deref(), None);
        exchange(url, way, probe, LOST_TIMEOUT, || false).ok()
    }

    /// Asks one node, once, and follows no redirect.
    pub(crate) fn send_to(&self, url: &str, request: &Request) -> Result<Value, Refusal> {
        self.only(url)?
            .attempt(url, &uri_of(url, &request.path), request, || false)
            .map_err(|it| request.explain(it))
    }

    fn attempt(
        &self,
        url: &str,
        uri: &str,
        request: &Request,
        is_lost: impl Fn() -> bool,
    ) -> Result<Value, Refusal> {
        if request.module_hash.is_some() {
            match self.attempt_in_form(url, uri, (request, request.module_hash), &is_lost) {
                // The node lacks the module, or is of an earlier release and has found none. Neither has done anything.
                Err(refusal) if refusal.is_malformed() || refusal.is(ErrorCode::BadModule) => {}
                answer => return answer,
            }
        }
        self.attempt_in_form(url, uri, (request, None), is_lost)
    }

    /// With a hash, it goes without its body.
    fn attempt_in_form(
        &self,
        url: &str,
        uri: &str,
        (request, hash): (&Request, Option<blake3::Hash>),
        is_lost: impl Fn() -> bool,
    ) -> Result<Value, Refusal> {
        let mut builder = http::Request::builder()
            .method(request.method.clone())
            .uri(uri);
        if let Some(token) = &self.token {
            let problem =
                "the token has a character that no token has; check REPRISE_TOKEN or --token";
            let header = http::HeaderValue::try_from(format!("Bearer {token}"))
                .ok()
                .filter(|_| token.is_ascii());
            builder = builder.header(
                "Authorization",
                header.ok_or_else(|| ErrorCode::Unauthenticated.because(problem))?,
            );
        }
        if let Some(key) = &request.key {
            builder = builder.header("Idempotency-Key", key);
        }
        if let Some(nonce) = request.nonce {
            builder = builder.header(WorldNonce::HEADER, nonce.to_string());
        }
        let mut body = &request.body[..];
        if let Some(hash) = hash {
            (builder, body) = (builder.header(MODULE_HASH_HEADER, hash.to_string()), &[]);
        }
        // A kept connection may be closed just as it is used, which leaves the outcome unknown.
        let connections = self.connections.as_ref().filter(|_| request.is_repeatable);
        exchange(
            url,
            (self.authority.as_deref(), connections),
            (builder, body),
            request.timeout,
            is_lost,
        )
    }
}

fn has_just_served(url: &str) -> bool {
    let last = LAST_SERVED.with_borrow(Clone::clone);
    last.is_some_and(|(nodes, at)| at.elapsed() < TIMEOUT && nodes.iter().any(|it| it == url))
}

fn uri_of(url: &str, path: &str) -> String {
    format!("{}/v1/{path}", url.trim_end_matches('/'))
}

pub(crate) fn health(url: &str, authority: Option<&Path>) -> Result<Value, Refusal> {
    exchange(
        url,
        (authority, None),
        (http::Request::get(uri_of(url, "health")), &[]),
        ANSWER_TIMEOUT,
        || false,
    )
}
