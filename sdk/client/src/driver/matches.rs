//! Making a match from a template, which is one HTTP request to any node.
//!
//! A machine that is gone looks like a busy one, and a second request would only add to a busy cluster's work. So it
//! is a cheap probe that is sent to one node after another, and the first to answer that is asked.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::SliceRandom;
use reprise_tls::{Address, Trust};
use reprise_types::{Error, ErrorCode};
use serde_json::Value as Json;
use tokio::time::Instant;
use ureq::Agent;

use super::socket;
use crate::Config;
use crate::limits::{FIRST_OPENING_WAIT, MAX_UNANSWERED};

/// Longer than a node takes to answer that it does not know.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
/// While no node can answer, all are asked again after each of these...
const PAUSES_MS: [u64; 6] = [100, 200, 400, 800, 1600, 3200];
/// ...unless it has taken this long.
const REPEATED_FOR: Duration = Duration::from_secs(10);

/// A world that began with a template's module and rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    /// Its name, to connect to.
    pub world: String,
    /// Where to enter it: the URLs of the nodes that serve it, or that of the proxy that was asked.
    pub nodes: Vec<String>,
}

impl Match {
    /// Makes the template's match with this key, unless there is one. So all who use a key get the same world.
    /// The config needs a token.
    pub async fn create(config: &Config, template: &str, key: &str) -> Result<Self, Error> {
        config.nodes.iter().try_for_each(|url| socket::check(url))?;
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        if let Some(name) = [template, key]
            .into_iter()
            .find(|it| it.is_empty() || !it.bytes().all(is_plain))
        {
            return Err(ErrorCode::Malformed.because(format!(
                "`{name:.64}` must be letters, digits, hyphens or underscores"
            )));
        }
        let mut search = Search::new(config, format!("v1/worlds/{template}/matches/{key}"));
        let mut pauses = PAUSES_MS.into_iter();
        loop {
            let round = tokio::task::spawn_blocking(move || (search.ask_each(), search)).await;
            let answer;
            (answer, search) = round.map_err(|it| ErrorCode::Unknown.because(it.to_string()))?;
            let may_pass =
                |it: &Error| matches!(it.code, ErrorCode::Unavailable | ErrorCode::Unknown);
            let is_worth_repeating =
                answer.as_ref().is_err_and(may_pass) && search.began.elapsed() < REPEATED_FOR;
            let Some(pause) = pauses.next().filter(|_| is_worth_repeating) else {
                return answer;
            };
            tokio::time::sleep(Duration::from_millis(rand::random_range(pause / 2..pause))).await;
        }
    }
}

/// A node, and an agent with a connection to it, unless it could not be reached.
type Probed = (String, Result<Agent, Error>);

/// A node's URL, and who may vouch for it.
type Target = (String, Option<PathBuf>);

/// All the matches that are being made share one probe of a node, so that a stall adds no work for each.
static AWAITED_PROBES: Mutex<BTreeMap<Target, Vec<mpsc::Sender<Probed>>>> =
    Mutex::new(BTreeMap::new());

struct Search {
    config: Config,
    path: String,
    began: Instant,
    /// The nodes that have no probe out.
    idle: Vec<String>,
    probed: mpsc::Receiver<Probed>,
    reporter: mpsc::Sender<Probed>,
}

impl Search {
    fn new(config: &Config, path: String) -> Self {
        let (reporter, probed) = mpsc::channel();
        let mut idle = config.nodes.clone();
        idle.shuffle(&mut rand::rng());
        Self {
            config: config.clone(),
            path,
            began: Instant::now(),
            idle,
            probed,
            reporter,
        }
    }

    /// Asks each node that answers a probe. It waits for silent ones only if there are no others.
    fn ask_each(&mut self) -> Result<Match, Error> {
        let mut last = ErrorCode::Malformed.because("give the URL of at least one node");
        let mut untried = std::mem::take(&mut self.idle).into_iter();
        let mut unanswered = 0;
        while self.idle.len() < self.config.nodes.len() {
            if let Some(node) = untried.next() {
                self.probe(node);
                unanswered += 1;
            }
            let wait = match unanswered {
                _ if untried.len() + self.idle.len() == 0 => Duration::MAX,
                ..MAX_UNANSWERED => FIRST_OPENING_WAIT,
                _ => self.began.elapsed().min(REQUEST_TIMEOUT),
            };
            match self.probed.recv_timeout(wait) {
                Ok((node, agent)) => {
                    match agent.and_then(|it| ask(&it, &self.config, &node, &self.path)) {
                        Err(error) if error.code.is_transient() => last = error,
                        answer => return answer,
                    }
                    self.idle.push(node);
                    unanswered = 0;
                }
                Err(_) if untried.len() == 0 => break,
                Err(_) => {}
            }
        }
        Err(last)
    }

    /// It asks for a node's root, since that does not count against an address's arrivals.
    /// A lone node needs no probe, since there is no other to ask.
    #[expect(
        clippy::disallowed_methods,
        reason = "a runtime that stops would wait for a task that blocks"
    )]
    fn probe(&self, node: String) {
        if self.config.nodes.len() == 1 {
            let agent = agent_for(self.config.authority.as_deref(), &node);
            return drop(self.reporter.send((node, agent)));
        }
        let target = (node, self.config.authority.clone());
        let mut awaited = AWAITED_PROBES.lock();
        let waiting = awaited.entry(target.clone()).or_default();
        waiting.push(self.reporter.clone());
        if waiting.len() > 1 {
            return;
        }
        thread::spawn(move || {
            let (node, authority) = &target;
            let agent = agent_for(authority.as_deref(), node)
                .and_then(|agent| read(agent.get(url_at(node, "")).call(), node).map(|_| agent));
            let waiting = AWAITED_PROBES.lock().remove(&target);
            for reporter in waiting.into_iter().flatten() {
                // Its match may have been made meanwhile.
                drop(reporter.send((node.clone(), agent.clone())));
            }
        });
    }
}

/// If no given URL is that of a node with the match, they may be proxies, and the nodes' own out of reach.
fn entrances(config: &Config, answered: &str, mut serving: Vec<String>) -> Vec<String> {
    let is_direct = config.nodes.iter().any(|url| serving.contains(url));
    if !config.discover || !is_direct && config.nodes.len() == 1 {
        return config.nodes.clone();
    }
    serving.extend((!is_direct).then(|| answered.to_owned()));
    serving
}

fn url_at(node: &str, path: &str) -> String {
    let address = Address::parse(node).expect("the URL has been checked");
    let scheme = address.tls_name.as_ref().map_or("http", |_| "https");
    format!(
        "{scheme}://{}{}/{path}",
        address.host_and_port, address.path
    )
}

fn agent_for(authority: Option<&Path>, node: &str) -> Result<Agent, Error> {
    let url = url_at(node, "");
    let trust = Trust::new(authority.filter(|_| url.starts_with("https:")));
    let trust = trust.map_err(|error| ErrorCode::Malformed.because(format!("{error:#}")))?;
    let agent = Agent::config_builder()
        .tls_config(trust.for_http(&url))
        .http_status_as_error(false)
        .max_redirects(0)
        .proxy(None)
        .timeout_global(Some(REQUEST_TIMEOUT));
    Ok(agent.build().into())
}

fn failure(node: &str, problem: impl std::fmt::Display) -> Error {
    ErrorCode::Unavailable.because(format!("{node} made no match: {problem}"))
}

fn read(
    response: Result<ureq::http::Response<ureq::Body>, ureq::Error>,
    node: &str,
) -> Result<Vec<u8>, Error> {
    (response.and_then(|it| it.into_body().read_to_vec())).map_err(|it| failure(node, it))
}

fn ask(agent: &Agent, config: &Config, node: &str, path: &str) -> Result<Match, Error> {
    let mut request = agent.put(url_at(node, path));
    if let Some(token) = &config.token {
        request = request.header("Authorization", format!("Bearer {token}"));
    }

    let body = read(request.send_empty(), node)?;
    let answer: Json = serde_json::from_slice(&body).map_err(|it| failure(node, it))?;
    let text = |json: &Json| json.as_str().map(str::to_owned);
    if let (Some(world), Some(urls)) = (text(&answer["name"]), answer["urls"].as_array()) {
        let nodes = entrances(config, node, urls.iter().filter_map(text).collect());
        return Ok(Match { world, nodes });
    }
    let code = answer["error"]["code"]
        .as_str()
        .and_then(ErrorCode::from_name);
    Err(match code.zip(text(&answer["error"]["message"])) {
        Some((code, message)) => code.because(message),
        None => failure(node, format!("it answered {:.200}", answer.to_string())),
    })
}
