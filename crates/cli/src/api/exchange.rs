//! One HTTP request to one node, and how long its answer is waited for.

use std::io::{self, Read};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use reprise_tls::Trust;
use reprise_types::{Error, ErrorCode};
use serde_json::Value;
use ureq::{Agent, http};

use super::Refusal;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The silence after which the caller is asked whether the node is worth waiting for, each time.
const DOUBT_INTERVAL: Duration = Duration::from_secs(3);
/// Half of 500 kbit/s. No one can tell how much of a request is still in the buffers on its way.
const SLOWEST_BYTES_PER_SECOND: u64 = 32_000;
/// A whole exchange may take this many times its longest silence. That also ends a thread that was left.
const MAX_TIMEOUTS: u32 = 120;
const READ_BYTES: usize = 16 << 10;

/// Fewer than a node allows one address, and than a process may usually have open.
const MAX_IDLE_CONNECTIONS_PER_NODE: usize = 48;
const MAX_IDLE_CONNECTIONS: usize = 192;
/// A node closes a connection only after a much longer silence.
const MAX_IDLE_TIME: Duration = Duration::from_secs(12);

/// The connections that a command for many worlds keeps between requests, without TLS and with it. A node takes only
/// so many new ones in a second from one address.
#[derive(Clone, Default)]
pub(crate) struct Connections(Arc<[OnceLock<Agent>; 2]>);

impl Connections {
    fn agent(&self, url: &str, authority: Option<&Path>) -> Result<Agent, Refusal> {
        let is_secure = url.starts_with("https");
        let kept = &self.0[usize::from(is_secure)];
        if let Some(agent) = kept.get() {
            return Ok(agent.clone());
        }
        // The variable may be left over from another cluster, which is no reason to refuse this one.
        let trust = Trust::new(authority.filter(|_| is_secure));
        let trust = trust.map_err(|error| ErrorCode::Malformed.because(format!("{error:#}")))?;
        let config = Agent::config_builder()
            .tls_config(trust.for_http(url))
            .http_status_as_error(false)
            .max_redirects(0)
            .proxy(None)
            .max_idle_connections(MAX_IDLE_CONNECTIONS)
            .max_idle_connections_per_host(MAX_IDLE_CONNECTIONS_PER_NODE)
            .max_idle_age(MAX_IDLE_TIME)
            .timeout_connect(Some(CONNECT_TIMEOUT));
        Ok(kept.get_or_init(|| config.build().into()).clone())
    }
}

/// What the thread that waits on the socket has to tell.
enum News {
    Head(u16, Option<String>),
    Body(Vec<u8>),
    End(Result<(), ureq::Error>),
}

/// Gives up on a node that is silent for `timeout`, or sooner if it `is_lost`. An answer that keeps
/// coming may take far longer.
pub(super) fn exchange(
    url: &str,
    (authority, connections): (Option<&Path>, Option<&Connections>),
    (request, body): (http::request::Builder, &[u8]),
    timeout: Duration,
    is_lost: impl Fn() -> bool,
) -> Result<Value, Refusal> {
    let agent = (connections.cloned().unwrap_or_default()).agent(url, authority)?;
    let timeout = timeout + Duration::from_secs(body.len() as u64 / SLOWEST_BYTES_PER_SECOND);
    let request = request.body(body.to_vec()).map(|it| {
        let config = agent.configure_request(it);
        config.timeout_global(Some(timeout * MAX_TIMEOUTS)).build()
    });
    let (tell, news) = mpsc::channel();
    reprise_server::spawn_detached(thread::Builder::new(), move || {
        let result = (request.map_err(Into::into)).and_then(|it| run(&agent, it, &tell));
        _ = tell.send(News::End(result));
    })
    .map_err(|error| ErrorCode::Unavailable.because(format!("cannot start a thread: {error}")))?;

    let (mut head, mut body, mut heard_at) = ((0, None), Vec::new(), Instant::now());
    loop {
        let left = timeout.saturating_sub(heard_at.elapsed());
        match news.recv_timeout(left.min(DOUBT_INTERVAL)) {
            Ok(News::Head(status, location)) => head = (status, location),
            Ok(News::Body(bytes)) => body.extend(bytes),
            Ok(News::End(Ok(()))) => return read_answer(url, head, &body),
            Ok(News::End(Err(error))) => return Err(describe(url, &error).into()),
            Err(RecvTimeoutError::Timeout) if left > DOUBT_INTERVAL && !is_lost() => continue,
            Err(_) => {
                let message = format!("{url} did not answer: it has gone silent");
                return Err(ErrorCode::Unknown.because(message).into());
            }
        }
        heard_at = Instant::now();
    }
}

fn run(
    agent: &Agent,
    request: http::Request<Vec<u8>>,
    tell: &mpsc::Sender<News>,
) -> Result<(), ureq::Error> {
    let mut response = agent.run(request)?;
    let location = response.headers().get(http::header::LOCATION);
    let location = location.and_then(|it| Some(it.to_str().ok()?.to_owned()));
    let status = response.status().as_u16();
    let mut news = News::Head(status, location.filter(|_| status == 307));
    let (mut body, mut buffer) = (response.body_mut().as_reader(), vec![0; READ_BYTES]);
    while tell.send(news).is_ok() {
        news = match body.read(&mut buffer)? {
            0 => break,
            length => News::Body(buffer[..length].to_vec()),
        };
    }
    Ok(())
}

fn read_answer(
    url: &str,
    (status, location): (u16, Option<String>),
    body: &[u8],
) -> Result<Value, Refusal> {
    let strange = |_| {
        let mut message = format!("{url} answered {status}, but not as a Reprise node does");
        if status == 413 {
            message += "; a proxy limits the size of a request's body, as nginx's client_max_body_size does";
        }
        // A proxy that has given up on a node cannot tell what the node went on to do.
        let code = match status {
            500.. => ErrorCode::Unknown,
            _ => ErrorCode::Malformed,
        };
        Refusal::from(code.because(message))
    };
    let mut answer: Value = serde_json::from_slice(body).map_err(strange)?;
    if status == 200 {
        return Ok(answer);
    }
    let error = answer.get_mut("error").map(Value::take).unwrap_or_default();
    let refusal = serde_json::from_value(error).map_err(strange)?;
    Err(Refusal {
        status,
        location,
        ..refusal
    })
}

fn describe(url: &str, error: &ureq::Error) -> Error {
    use ureq::Error::{BadUri, HostNotFound, Http, Io, Timeout, TlsRequired};

    let unreached = || ErrorCode::Unavailable.because(format!("cannot reach {url}: {error}"));
    match error {
        BadUri(_) | Http(_) | TlsRequired => ErrorCode::Malformed.because(format!(
            "cannot send to `{url}`, which should look like http://127.0.0.1:7001: {error}"
        )),
        HostNotFound | Timeout(ureq::Timeout::Connect) => unreached(),
        Io(cause) if cause.kind() == io::ErrorKind::ConnectionRefused => unreached(),
        Io(cause) if reprise_tls::is_distrust(cause) => ErrorCode::Unauthenticated.because(
            format!("cannot trust {url}: {cause}; give the cluster's authority.pem as --authority"),
        ),
        _ => ErrorCode::Unknown.because(format!("{url} did not answer: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn an_answer_that_keeps_coming_may_take_longer_than_any_silence() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            let mut stream = listener.accept()?.0;
            stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 111\r\n\r\n7")?;
            for _ in 0..110 {
                thread::sleep(Duration::from_millis(100));
                stream.write_all(b" ")?;
            }
            io::read_to_string(stream)
        });

        let (request, silence) = (http::Request::get(&url), Duration::from_secs(10));
        let answer = exchange(&url, (None, None), (request, &[]), silence, || false);

        assert_eq!(answer.unwrap(), 7);
    }
}
