//! Turns an HTTP request into what it asks of a gateway.

use http_body_util::BodyExt;
use hyper::body::Body;
use reprise_auth::Need;
use reprise_node::{
    Duty, FleetRequest, Grant, ImportOptions, Newcomer, Publication, RecoveryRequest, RequestKind,
    TokenRequest, Until,
};
use reprise_sandbox::DEFAULT_CEILING_US;
use reprise_types::input::Staging;
use reprise_types::limits::{MAX_MODULE_BYTES, MAX_SQL_BYTES};
use reprise_types::membership::EntryId;
use reprise_types::protocol::Freshness;
use reprise_types::{
    Bytes, DiskId, Epoch, Error, ErrorCode, Identity, LogIndex, NodeId, Position, WorldId,
    WorldNonce,
};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, timeout_at};

use super::HttpRequest;
use super::bodies::{Collector, put_off};
use super::failed_timers;
use super::options::{flag, header, json_body, list, malformed, parameter, text_body};
use super::restoration::restoration;
use crate::limits::{
    BODY_TIMEOUT, DEFAULT_TOKEN_WORLDS, MAX_JSON_BYTES, MAX_RESTORE_BYTES, SMALL_BODY_BYTES,
};

/// What anyone may ask for, with no token.
pub(super) enum Open {
    /// A WebSocket to this world.
    Connect(String),
    /// A provider's request for this world and reducer.
    Webhook(String, String),
    Ask(RequestKind),
}

pub(super) fn read_open(http: &HttpRequest) -> Option<Open> {
    Some(
        match (http.method().as_str(), &steps(http.uri().path())[..]) {
            ("GET", ["v1", "health"]) => Open::Ask(RequestKind::Health),
            ("POST", ["v1", "guest"]) => Open::Ask(RequestKind::Guest),
            ("GET", &["v1", "worlds", world, "connect"]) => Open::Connect(world.to_owned()),
            ("POST", &["v1", "worlds", world, "webhooks", reducer]) => {
                Open::Webhook(world.to_owned(), reducer.to_owned())
            }
            _ => return None,
        },
    )
}

/// The world that a request names and what it needs there, if its body may be large or is to be decoded.
pub(super) fn need_for_body(http: &HttpRequest) -> Option<(String, Need)> {
    let is_small =
        (http.body().size_hint().upper()).is_some_and(|it| it <= SMALL_BODY_BYTES as u64);
    match steps(http.uri().path())[..] {
        ["v1", "worlds", world, "restore"] => Some((world.to_owned(), Need::Manage)),
        _ if is_small => None,
        ["v1", "worlds", world] | ["v1", "worlds", world, "publish" | "import" | "closed", ..] => {
            Some((world.to_owned(), Need::Manage))
        }
        ["v1", "worlds", world, "call", _] => Some((world.to_owned(), Need::Call)),
        ["v1", "restores", ..] => Some((String::new(), Need::Administer)),
        ["v1", "nodes" | "tokens", _] => Some((String::new(), Need::Own)),
        _ => None,
    }
}

/// Returns the world that the request names, if any, and what it asks.
pub(super) async fn read(
    http: &mut HttpRequest,
    caller: Identity,
) -> Result<(String, RequestKind), Error> {
    let path = http.uri().path().to_owned();
    Ok(match steps(&path)[..] {
        ["v1", "worlds", world, ref steps @ ..] => {
            (world.to_owned(), of_world(http, steps, caller).await?)
        }
        ["v1", ref steps @ ..] => (String::new(), of_cluster(http, steps).await?),
        _ => return Err(unknown_path(http)),
    })
}

/// Whether the rows that a request asks for are to have stamps.
pub(super) fn is_export(http: &HttpRequest) -> bool {
    matches!(
        steps(http.uri().path())[..],
        ["v1", "worlds", _, "export", _]
    )
}

async fn of_cluster(http: &mut HttpRequest, steps: &[&str]) -> Result<RequestKind, Error> {
    Ok(match (http.method().clone().as_str(), steps) {
        ("GET", ["nodes"]) => RequestKind::Fleet(FleetRequest::Nodes),
        ("PUT", &["nodes", node]) => {
            let newcomer = newcomer(http, node).await?;
            RequestKind::Fleet(FleetRequest::Join(
                newcomer,
                parameter(http, "retirements")?,
            ))
        }
        ("DELETE", &["nodes", node]) => RequestKind::Fleet(match parameter(http, "id")? {
            Some(id) => FleetRequest::RetireById(NodeId(id)),
            None => FleetRequest::Retire(node.to_owned()),
        }),
        (method @ ("PUT" | "DELETE"), &["nodes", node, "drain"]) => {
            RequestKind::Fleet(match parameter(http, "id")? {
                Some(id) => FleetRequest::DrainById(NodeId(id), method == "PUT"),
                None => FleetRequest::Drain(node.to_owned(), method == "PUT"),
            })
        }
        ("PUT", &["nodes", node, "lost"]) => RequestKind::Recover(RecoveryRequest::Lost {
            name: node.to_owned(),
            id: parameter(http, "id")?.map(NodeId),
            disks: list(http, "disks")?.map(|it| it.into_iter().map(DiskId).collect()),
        }),
        ("POST", ["cluster", "init"]) => RequestKind::Recover(RecoveryRequest::Init {
            replace: parameter(http, "replace")?.unwrap_or(false),
        }),
        ("GET", ["survey"]) => RequestKind::Recover(RecoveryRequest::Survey),
        ("POST", ["accept-clock"]) => {
            let advice = || malformed("say what time it is, in `time_us`");
            let time_us = parameter(http, "time_us")?.ok_or_else(advice)?;
            RequestKind::Recover(RecoveryRequest::AcceptClock(reprise_types::Timestamp(
                time_us,
            )))
        }
        ("POST", ["accept-loss"]) => {
            let (world, last) = surveyed_log(http)?;
            let horizon = reprise_node::survey::Horizon {
                time: parameter(http, "time_us")?.map(reprise_types::Timestamp),
                position: parameter(http, "position")?.map(reprise_types::Position),
            };
            RequestKind::Recover(RecoveryRequest::AcceptLoss(world, last, horizon))
        }
        ("POST", ["archived"]) => {
            let (world, entry) = surveyed_log(http)?;
            RequestKind::Recover(RecoveryRequest::Archived(world, entry))
        }
        ("POST", ["cut-back"]) => {
            let (world, last) = surveyed_log(http)?;
            RequestKind::Recover(RecoveryRequest::CutBack(world, last))
        }
        ("GET", ["worlds"]) => RequestKind::Fleet(FleetRequest::Worlds),
        (_, ["restores", rest @ ..]) => super::restores::request(http, rest).await?,
        ("GET", ["tokens"]) => RequestKind::Tokens(TokenRequest::List),
        ("POST", &["tokens", name]) => {
            let grant = grant(http, name).await?;
            RequestKind::Tokens(TokenRequest::Issue(grant))
        }
        ("DELETE", &["tokens", name]) => RequestKind::Tokens(TokenRequest::Revoke(name.to_owned())),
        _ => return Err(unknown_path(http)),
    })
}

fn surveyed_log(http: &HttpRequest) -> Result<(WorldId, EntryId), Error> {
    let advice =
        || malformed("every node must be surveyed first; use `reprise recover --accept-loss`");
    let number = |name| parameter(http, name)?.ok_or_else(advice);
    let (epoch, index) = (Epoch(number("epoch")?), LogIndex(number("index")?));
    let world = WorldId(number("world")?);
    Ok((world, EntryId { epoch, index }))
}

async fn of_world(
    http: &mut HttpRequest,
    steps: &[&str],
    caller: Identity,
) -> Result<RequestKind, Error> {
    Ok(match (http.method().clone().as_str(), steps) {
        ("PUT", []) => creation(http)?,
        ("DELETE", []) => deletion(http).await?,
        ("PUT" | "DELETE", ["closed"]) => super::access::request(http).await?,
        ("PUT", ["template"]) => super::matches::set_template(http)?,
        ("PUT", ["match"]) => super::matches::adopt(http)?,
        ("DELETE", ["template"]) => RequestKind::Fleet(FleetRequest::SetTemplate(None)),
        ("PUT", &["matches", key]) => RequestKind::Fleet(FleetRequest::CreateMatch(key.to_owned())),
        ("GET", ["copies"]) => RequestKind::Fleet(FleetRequest::Copies),
        ("PUT", &["copies", node]) => RequestKind::Fleet(FleetRequest::AddCopy(node.to_owned())),
        ("DELETE", &["copies", node]) => {
            RequestKind::Fleet(FleetRequest::RemoveCopy(node.to_owned()))
        }
        ("GET", ["status"]) => RequestKind::Status,
        ("GET", ["schema"]) => RequestKind::Schema,
        ("GET", ["logs"]) => RequestKind::Logs {
            after: Position(parameter(http, "after")?.unwrap_or(0)),
        },
        ("POST", ["call", reducer]) => RequestKind::Call {
            reducer: (*reducer).to_owned(),
            arguments: arguments(text_body(http, MAX_JSON_BYTES).await?.into())?,
            key: idempotency_key(http)?,
        },
        ("POST", ["sql"]) => sql(http).await?,
        ("GET", &["export", table]) => RequestKind::Sql {
            sql: format!("SELECT * FROM \"{}\"", table.replace('"', "\"\"")),
            arguments: Vec::new(),
            freshness: freshness(http)?,
        },
        ("POST", ["publish"]) => {
            // Only an administrator may make the node hold a module. The gateway refuses a player.
            let is_owner = caller.is_owner();
            let module = match body(http, if is_owner { MAX_MODULE_BYTES } else { 0 }).await {
                Err(_) if !is_owner => Vec::new(),
                module => module?,
            };
            RequestKind::Publish(Publication {
                module: module.into(),
                ceiling_us: parameter(http, "ceiling_us")?,
                destroy: consents(http)?,
                key: idempotency_key(http)?,
                until: until(http)?,
            })
        }
        ("POST", ["restore" | "import", ..]) if !caller.is_owner() => {
            return Err(ErrorCode::Forbidden.because("that needs an admin token"));
        }
        ("POST", ["restore"]) => RequestKind::Restore {
            step: restoration(&body(http, MAX_RESTORE_BYTES).await?)?,
            key: idempotency_key(http)?,
        },
        ("POST", &["import", table]) => import(http, table, None).await?,
        ("POST", &["import", table, step]) => {
            import(http, table, Some(staging(http, step)?)).await?
        }
        ("PUT", ["quota"]) => RequestKind::SetQuota {
            bytes: Some(
                parameter(http, "bytes")?
                    .ok_or_else(|| malformed("say how much, as in `?bytes=1000000`"))?,
            ),
        },
        ("DELETE", ["quota"]) => RequestKind::SetQuota { bytes: None },
        ("PUT", ["fence"]) => super::restores::fence(http)?,
        ("DELETE", ["fence"]) => RequestKind::Recover(RecoveryRequest::Fence(false)),
        ("POST", ["archived"]) | ("DELETE", ["pending"]) => super::restores::of_name(http)?,
        (_, ["failed-timers", rest @ ..]) => failed_timers::request(http, rest).await?,
        ("POST", ["failover"]) => RequestKind::Failover,
        _ => super::outside::request(http, steps).await?,
    })
}

async fn sql(http: &mut HttpRequest) -> Result<RequestKind, Error> {
    let sql = text_body(http, MAX_SQL_BYTES).await?;
    let freshness = freshness(http)?;
    Ok(match reprise_query::is_write(&sql) {
        true => RequestKind::Write {
            sql,
            arguments: Vec::new(),
            key: idempotency_key(http)?,
        },
        false => RequestKind::Sql {
            sql,
            arguments: Vec::new(),
            freshness,
        },
    })
}

async fn import(
    http: &mut HttpRequest,
    table: &str,
    staged: Option<(u128, Staging)>,
) -> Result<RequestKind, Error> {
    let rows = text_body(http, MAX_JSON_BYTES).await?.into();
    let options = ImportOptions {
        is_whole: flag(http, "replace")?,
        may_empty: flag(http, "allow_empty")?,
        may_overwrite: flag(http, "overwrite")?,
        was_empty: flag(http, "was_empty")?,
        is_export: flag(http, "is_export")?,
        columns: list(http, "columns")?,
    };
    Ok(RequestKind::Import {
        table: table.to_owned(),
        rows,
        options,
        staged,
        key: idempotency_key(http)?,
    })
}

fn staging(http: &HttpRequest, step: &str) -> Result<(u128, Staging), Error> {
    let incomplete = || malformed("say which import and which step, as in `?id=7&after=0`");
    let before = || parameter(http, "after")?.ok_or_else(incomplete);
    let step = match step {
        "part" => Staging::Part(before()?),
        "apply" => Staging::Apply(before()?),
        "discard" => Staging::Discard,
        _ => return Err(unknown_path(http)),
    };
    Ok((parameter(http, "id")?.ok_or_else(incomplete)?, step))
}

fn creation(http: &HttpRequest) -> Result<RequestKind, Error> {
    if let Some(filling) = super::restores::filling(http)? {
        return Ok(filling);
    }
    let is_forced = flag(http, "force")?;
    Ok(RequestKind::Fleet(match parameter(http, "bytes")? {
        bytes if flag(http, "closed")? => FleetRequest::CreateClosedWorld {
            bytes: bytes.unwrap_or(0),
            is_forced,
        },
        bytes if is_forced => FleetRequest::ForceWorld(bytes.unwrap_or(0)),
        Some(bytes) => FleetRequest::CreateWorldFor(bytes),
        None => FleetRequest::CreateWorld,
    }))
}

async fn deletion(http: &mut HttpRequest) -> Result<RequestKind, Error> {
    let is_forced = flag(http, "force")?;
    let idle_at = parameter(http, "idle_at")?.map(Position);
    let receipts = match flag(http, "receipts")? {
        true => Some(body(http, reprise_types::limits::MAX_ARGUMENT_BYTES).await?),
        false => None,
    };
    Ok(RequestKind::Fleet(FleetRequest::DeleteWorld {
        is_forced,
        idle_at,
        receipts: receipts.map(Into::into),
    }))
}

fn steps(path: &str) -> Vec<&str> {
    path.trim_matches('/').splitn(6, '/').collect()
}

pub(super) fn unknown_path(http: &HttpRequest) -> Error {
    let (method, path) = (http.method(), http.uri().path());
    ErrorCode::UnknownPath.because(format!(
        "there is no `{method} {path}`; see docs/reference/http.md"
    ))
}

/// What a publish may destroy, which of its declarations it may leave unused, and which names it may reuse.
fn consents(http: &HttpRequest) -> Result<Vec<String>, Error> {
    let mut consents = list(http, "destroy")?.unwrap_or_default();
    let unused = list::<String>(http, "allow_unused")?.unwrap_or_default();
    consents.extend(unused.iter().map(|it| reprise_types::upgrade::waiver(it)));
    let reused = list::<String>(http, "reuse")?.unwrap_or_default();
    consents.extend(reused.iter().map(|it| reprise_types::upgrade::reuse(it)));
    Ok(consents)
}

pub(super) fn idempotency_key(http: &HttpRequest) -> Result<Option<String>, Error> {
    match header(http, "Idempotency-Key")? {
        Some("") => Err(malformed("the Idempotency-Key header is empty")),
        key => Ok(key.map(str::to_owned)),
    }
}

pub(super) fn nonce(http: &HttpRequest) -> Result<Option<WorldNonce>, Error> {
    let nonce = header(http, WorldNonce::HEADER)?.map(str::parse);
    nonce.transpose().map_err(malformed)
}

pub(super) fn bearer_token(http: &HttpRequest) -> Result<&str, Error> {
    match header(http, "Authorization")?.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(ErrorCode::Unauthenticated.because("send `Authorization: Bearer TOKEN`")),
    }
}

fn freshness(http: &HttpRequest) -> Result<Freshness, Error> {
    match parameter::<String>(http, "freshness")?.as_deref() {
        None | Some("latest") => Ok(Freshness::Latest),
        Some("local") => Ok(Freshness::Local),
        Some(_) => Err(malformed("`freshness` must be `latest` or `local`")),
    }
}

fn until(http: &HttpRequest) -> Result<Until, Error> {
    match parameter::<String>(http, "until")?.as_deref() {
        None | Some("live") => Ok(Until::Live),
        Some("begun") => Ok(Until::Begun),
        Some("planned") => Ok(Until::Planned),
        Some(_) => Err(malformed("`until` must be `planned`, `begun` or `live`")),
    }
}

/// They stay text until a gateway has checked the token, and knows their types.
fn arguments(body: Vec<u8>) -> Result<Bytes, Error> {
    match serde_json::from_slice::<IgnoredAny>(&body) {
        Err(error) if !body.trim_ascii().is_empty() => {
            Err(ErrorCode::BadArguments.because(format!("the arguments are not JSON: {error}")))
        }
        _ => Ok(body.into()),
    }
}

async fn newcomer(http: &mut HttpRequest, name: &str) -> Result<Newcomer, Error> {
    #[derive(Deserialize)]
    struct Body {
        url: String,
        peer: String,
        #[serde(default)]
        duty: Duty,
    }
    let body: Body = json_body(http, "a node").await?;
    Ok(Newcomer {
        name: name.to_owned(),
        url: body.url,
        peer: body.peer,
        duty: body.duty,
    })
}

async fn grant(http: &mut HttpRequest, name: &str) -> Result<Grant, Error> {
    #[derive(Deserialize)]
    struct Body {
        worlds: Vec<String>,
        #[serde(default)]
        write: bool,
        #[serde(default)]
        reducers: Vec<String>,
        ceiling_us: Option<u32>,
        quota_bytes: Option<u64>,
        max_worlds: Option<u32>,
    }
    let body: Body = json_body(http, "a token").await?;
    Ok(Grant {
        name: name.to_owned(),
        worlds: body.worlds,
        may_write: body.write,
        reducers: body.reducers,
        ceiling_us: body.ceiling_us.unwrap_or(DEFAULT_CEILING_US),
        quota_bytes: body.quota_bytes,
        max_worlds: body.max_worlds.unwrap_or(DEFAULT_TOKEN_WORLDS),
    })
}

/// What is over the limit is still read, and thrown away: a client that is cut off while it sends
/// never sees the reason.
pub(super) async fn body(http: &mut HttpRequest, limit: usize) -> Result<Vec<u8>, Error> {
    let (mut kept, mut length) = (Collector::new(http.extensions().get().cloned()), 0);
    let mut deadline = Instant::now() + BODY_TIMEOUT;
    let ended = loop {
        let data = match timeout_at(deadline, http.body_mut().frame()).await {
            Ok(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
            Ok(Some(Err(error))) => break Err(format!("the body cannot be read: {error}")),
            Ok(None) => break Ok(()),
            Err(_) => break Err("the body took too long to arrive".to_owned()),
        };
        length += data.len();
        if length <= limit {
            kept.push(&data);
            deadline = put_off(deadline, data.len(), Instant::now());
        } else if Instant::now() >= deadline {
            break Ok(());
        }
    };
    match ended {
        _ if length > limit => {
            Err(ErrorCode::TooLarge.because(format!("this body may have at most {limit} bytes")))
        }
        Ok(()) => kept.finish(),
        Err(problem) => Err(malformed(problem)),
    }
}
