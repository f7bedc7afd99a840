//! Making a match from a template, which is one HTTP request to any node.

use std::time::Duration;

use rand::seq::SliceRandom;
use reprise_tls::{Address, Trust};
use reprise_types::{Error, ErrorCode};
use serde_json::Value as Json;

use super::socket;
use crate::Config;

/// Longer than a node takes to answer that it does not know.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);

/// A world that began with a template's module and rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    /// Its name, to connect to.
    pub world: String,
    /// The URLs of the nodes that serve it.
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
        let ask_each = move || {
            let mut last = ErrorCode::Malformed.because("give the URL of at least one node");
            for node in &config.nodes {
                match ask(&config, node, &path) {
                    Err(error) if error.code.is_transient() => last = error,
                    answer => return answer,
                }
            }
            Err(last)
        };
        let asked = tokio::task::spawn_blocking(ask_each).await;
        asked.map_err(|error| ErrorCode::Unknown.because(error.to_string()))?
    }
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
        let nodes = urls.iter().filter_map(text).collect();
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
