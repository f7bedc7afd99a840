//! Making a match from a template, which is one HTTP request to any node.
//!
//! A machine that is gone looks like a busy one, and a second request would only add to a busy cluster's work. So it
//! is a cheap probe that is sent to one node after another, and the first to answer that is asked.
//! It is probed again while the request waits, and if it has fallen silent the search goes on beside that.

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
/// A node that has promptly made a match is asked first, and without a probe, for so long. Its connection is still open.
const FAVOURED_FOR: Duration = Duration::from_secs(4);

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

/// What has come from a node.
type Heard = (String, Outcome);

enum Outcome {
    /// An agent with a connection to it, unless it could not be reached.
    Probed(Result<Agent, Error>),
    Answered(Result<Match, Error>),
}

/// A node's URL, and who may vouch for it.
type Target = (String, Option<PathBuf>);

/// All the matches that are being made share one probe of a node, so that a stall adds no work for each.
static AWAITED_PROBES: Mutex<BTreeMap<Target, Vec<mpsc::Sender<Heard>>>> =
    Mutex::new(BTreeMap::new());

/// The last node to have made a match promptly, with its agent, and when.
static FAVOURITE: Mutex<Option<(Target, Agent, Instant)>> = Mutex::new(None);

struct Search {
    config: Config,
    path: String,
    began: Instant,
    /// The nodes that have no probe or request out.
    idle: Vec<String>,
    /// Whether the search may yet go on beside a request. It does so once, since every node may only be slow.
    may_move_on: bool,
    heard: mpsc::Receiver<Heard>,
    reporter: mpsc::Sender<Heard>,
}

impl Search {
    fn new(config: &Config, path: String) -> Self {
        let (reporter, heard) = mpsc::channel();
        let mut idle = config.nodes.clone();
        idle.shuffle(&mut rand::rng());
        Self {
            config: config.clone(),
            path,
            began: Instant::now(),
            idle,
            may_move_on: config.nodes.len() > 1,
            heard,
            reporter,
        }
    }

    /// Asks each node that answers a probe. It waits for silent ones only if there are no others.
    fn ask_each(&mut self) -> Result<Match, Error> {
        let mut last = ErrorCode::Malformed.because("give the URL of at least one node");
        let mut favourite = self.put_favourite_first();
        let mut untried = std::mem::take(&mut self.idle).into_iter();
        let mut unanswered = 0;
        while self.idle.len() < self.config.nodes.len() {
            if let Some(node) = untried.next() {
                self.greet(node, favourite.take());
                unanswered += 1;
            }
            let wait = match unanswered {
                _ if untried.len() + self.idle.len() == 0 => Duration::MAX,
                ..MAX_UNANSWERED => FIRST_OPENING_WAIT,
                _ => self.began.elapsed().min(REQUEST_TIMEOUT),
            };
            let (node, answer) = match self.heard.recv_timeout(wait) {
                Ok((node, Outcome::Probed(Ok(agent)))) => match self.ask(&node, &agent) {
                    Some(answer) => (node, answer),
                    None => continue,
                },
                Ok((node, Outcome::Probed(Err(error)))) => (node, Err(error)),
                Ok((node, Outcome::Answered(answer))) => (node, answer),
                Err(_) if untried.len() == 0 => break,
                Err(_) => continue,
            };
            match answer {
                Err(error) if error.code.is_transient() => last = error,
                answer => return answer,
            }
            self.idle.push(node);
            unanswered = 0;
        }
        Err(last)
    }

    /// Returns its agent, if one of the idle nodes is the favourite.
    fn put_favourite_first(&mut self) -> Option<Agent> {
        let mut favourite = FAVOURITE.lock();
        favourite.take_if(|it| it.2.elapsed() > FAVOURED_FOR);
        let (target, agent, _) = favourite.as_ref()?;
        let place = self.idle.iter().position(|it| self.target(it) == *target)?;
        self.idle.swap(0, place);
        Some(agent.clone())
    }

    fn target(&self, node: &str) -> Target {
        (node.to_owned(), self.config.authority.clone())
    }

    /// The favourite needs no probe, and nor does a lone node, since there is no other to ask.
    fn greet(&self, node: String, favourite: Option<Agent>) {
        let agent = match favourite {
            Some(agent) => Ok(agent),
            None if self.config.nodes.len() > 1 => {
                return probe(self.target(&node), None, self.reporter.clone());
            }
            None => agent_for(self.config.authority.as_deref(), &node),
        };
        drop(self.reporter.send((node, Outcome::Probed(agent))));
    }

    /// Gives `None` if the node falls silent. Any answer then comes as a late probe's would.
    fn ask(&mut self, node: &str, agent: &Agent) -> Option<Result<Match, Error>> {
        let (reporter, heard) = mpsc::channel();
        let (config, path, began) = (self.config.clone(), self.path.clone(), Instant::now());
        let (url, asker, answerer) = (node.to_owned(), agent.clone(), reporter.clone());
        in_background(move || {
            let answer = ask(&asker, &config, &url, &path);
            drop(answerer.send((url, Outcome::Answered(answer))));
        });

        let (target, mut is_probed) = (self.target(node), false);
        loop {
            match heard.recv_timeout(FIRST_OPENING_WAIT) {
                Ok((_, Outcome::Answered(answer))) => {
                    let is_prompt = answer.is_ok() && began.elapsed() < FIRST_OPENING_WAIT;
                    *FAVOURITE.lock() = is_prompt.then(|| (target, agent.clone(), Instant::now()));
                    return Some(answer);
                }
                Ok((_, Outcome::Probed(Ok(_)))) => is_probed = false,
                Err(_) if !self.may_move_on => {}
                Err(_) if !is_probed => {
                    FAVOURITE.lock().take_if(|it| it.0 == target);
                    probe(target.clone(), Some(agent.clone()), reporter.clone());
                    is_probed = true;
                }
                Err(_) | Ok((_, Outcome::Probed(Err(_)))) => break,
            }
        }
        self.may_move_on = false;
        let search = self.reporter.clone();
        in_background(move || {
            let answer = heard.iter().find(|it| matches!(it.1, Outcome::Answered(_)));
            drop(answer.map(|it| search.send(it)));
        });
        None
    }
}

/// It asks for a node's root, since that does not count against an address's arrivals.
fn probe(target: Target, agent: Option<Agent>, reporter: mpsc::Sender<Heard>) {
    let mut awaited = AWAITED_PROBES.lock();
    let waiting = awaited.entry(target.clone()).or_default();
    waiting.push(reporter);
    if waiting.len() > 1 {
        return;
    }
    in_background(move || {
        let (node, authority) = &target;
        let agent = (agent.map_or_else(|| agent_for(authority.as_deref(), node), Ok))
            .and_then(|agent| read(agent.get(url_at(node, "")).call(), node).map(|_| agent));
        let waiting = AWAITED_PROBES.lock().remove(&target);
        for reporter in waiting.into_iter().flatten() {
            // Its match may have been made meanwhile.
            drop(reporter.send((node.clone(), Outcome::Probed(agent.clone()))));
        }
    });
}

#[expect(
    clippy::disallowed_methods,
    reason = "a runtime that stops would wait for a task that blocks"
)]
fn in_background(work: impl FnOnce() + Send + 'static) {
    thread::spawn(work);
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
