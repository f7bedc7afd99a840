//! Making a match from a template, which is one HTTP request to any node.

use std::time::Duration;

use rand::seq::SliceRandom;
use reprise_tls::{Address, Trust};
use reprise_types::{Error, ErrorCode};
use serde_json::Value as Json;
use tokio::time::{Instant, sleep};

use super::socket;
use crate::Config;

/// Longer than a node takes to answer that it does not know.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
/// While no node can answer, all are asked again after each of these.
const PAUSES_MS: [u64; 6] = [100, 200, 400, 800, 1600, 3200];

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
        let (mut config, path) = (
            config.clone(),
            format!("v1/worlds/{template}/matches/{key}"),
        );
        config.nodes.shuffle(&mut rand::rng());
        let mut pauses = PAUSES_MS.into_iter();
        loop {
            let (began, config, path) = (Instant::now(), config.clone(), path.clone());
            let asked = tokio::task::spawn_blocking(move || ask_each(&config, &path)).await;
            let answer = asked.map_err(|error| ErrorCode::Unknown.because(error.to_string()))?;
            let may_pass =
                |it: &Error| matches!(it.code, ErrorCode::Unavailable | ErrorCode::Unknown);
            let is_worth_repeating =
                answer.as_ref().is_err_and(may_pass) && began.elapsed() < REQUEST_TIMEOUT;
            match pauses.next().filter(|_| is_worth_repeating) {
                Some(pause) => {
                    sleep(Duration::from_millis(rand::random_range(pause / 2..pause))).await
                }
                None => return answer,
            }
        }
    }
}

fn ask_each(config: &Config, path: &str) -> Result<Match, Error> {
    let mut last = ErrorCode::Malformed.because("give the URL of at least one node");
    for node in &config.nodes {
        match ask(config, node, path) {
            Err(error) if error.code.is_transient() => last = error,
            answer => return answer,
        }
    }
    Err(last)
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

fn ask(config: &Config, node: &str, path: &str) -> Result<Match, Error> {
    let address = Address::parse(node).expect("the URL has been checked");
    let scheme = if address.tls_name.is_some() {
        "https"
    } else {
        "http"
    };
    let url = format!(
        "{scheme}://{}{}/{path}",
        address.host_and_port, address.path
    );
    let trust = Trust::new(
        config
            .authority
            .as_deref()
            .filter(|_| address.tls_name.is_some()),
    );
    let trust = trust.map_err(|error| ErrorCode::Malformed.because(format!("{error:#}")))?;
    let agent = ureq::Agent::config_builder()
        .tls_config(trust.for_http(&url))
        .http_status_as_error(false)
        .max_redirects(0)
        .proxy(None)
        .timeout_global(Some(REQUEST_TIMEOUT));
    let mut request = ureq::Agent::from(agent.build()).put(url);
    if let Some(token) = &config.token {
        request = request.header("Authorization", format!("Bearer {token}"));
    }

    let failure = |problem: String| {
        ErrorCode::Unavailable.because(format!("{node} made no match: {problem}"))
    };
    let body = request
        .send_empty()
        .and_then(|it| it.into_body().read_to_vec())
        .map_err(|it| failure(it.to_string()))?;
    let answer: Json = serde_json::from_slice(&body).map_err(|it| failure(it.to_string()))?;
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
        None => failure(format!("it answered {:.200}", answer.to_string())),
    })
}
