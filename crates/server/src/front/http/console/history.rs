//! A page of a world's history, for a browser, which cannot replay it.
//!
//! It is made from the archive, so the world never hears of it. But the node does, so there is one at
//! a time, and only of a world that is small. A child process that yields to every other makes it, since the
//! archive may hold an input that takes this binary down. The child ends when its client or its node does,
//! or when it has had its time and someone else asks. A node whose replay goes wrong asks its peers for the page.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::process::{ExitStatus, Output, Stdio};
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, anyhow};
use reprise_archive::{Archive, Bucket};
use reprise_auth::{Bearer, Need};
use reprise_os::process::{self, Death};
use reprise_past::{Filter, Past, Point, Refuted, RowPattern};
use reprise_types::{Bytes, Error, ErrorCode, Identity, Position, WorldNonce, wire};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use crate::front::address_limiter::Visit;
use crate::front::http::options::{flag, parameter};
use crate::front::http::routes::nonce;
use crate::front::http::{Caller, Front, HttpRequest, HttpResponse, respond_with_text};
use crate::limits::{
    HISTORY_PAGE_TRANSACTIONS, HISTORY_SEARCH_BYTES, HISTORY_TRANSACTION_BYTES, HISTORY_TURN,
    MAX_HISTORY_PAGE_BYTES, STACK_BYTES,
};
use crate::runtime::compiler::read_unless;

/// A program that runs a node must call [`make_page_for_parent`] when this is its first argument.
pub const HISTORIAN_ARGUMENT: &str = "history-for-parent";
/// The child's exit code when it has written why there is no such page.
const REFUSED: i32 = 65;
/// The same, when that is because its own replay has gone wrong.
const REFUTED: i32 = 66;
const OUSTED: &str = "this page took too long, and someone else wants one; use `reprise history`";
const TOO_LARGE: &str = "this world is too large to replay on a node; use `reprise history`";
/// The whole range of niceness.
const TO_LOWEST_PRIORITY: i32 = 39;

/// What the child reads from its standard input.
#[derive(Serialize, Deserialize)]
struct Order {
    location: String,
    world: String,
    life: String,
    to: Option<Position>,
    caller: Option<Identity>,
    reducer: Option<String>,
    row: Option<String>,
    has_failed: bool,
}

/// Leave to make a page.
pub(in crate::front::http) struct Historian {
    turn: Arc<Semaphore>,
    /// When the latest turn began, and how to end it.
    latest: Mutex<Option<(Instant, Arc<AtomicBool>)>>,
}

impl Default for Historian {
    fn default() -> Self {
        Self {
            turn: Arc::new(Semaphore::new(1)),
            latest: Mutex::default(),
        }
    }
}

impl Historian {
    /// Also gives a flag that is raised when the turn must go to another.
    async fn take_turn(&self) -> Result<(OwnedSemaphorePermit, Arc<AtomicBool>), Error> {
        let latest = || self.latest.lock().expect("no one panics with it");
        let overdue = latest().take_if(|(start, _)| start.elapsed() > HISTORY_TURN);
        let turn = match overdue {
            Some((_, is_ousted)) => {
                is_ousted.store(true, Ordering::Relaxed);
                self.turn.clone().acquire_owned().await.ok()
            }
            None => self.turn.clone().try_acquire_owned().ok(),
        };
        let busy = || ErrorCode::Overloaded.because("this node is replaying for someone else");
        let (turn, is_ousted) = (turn.ok_or_else(busy)?, Arc::new(AtomicBool::new(false)));
        *latest() = Some((Instant::now(), is_ousted.clone()));
        Ok((turn, is_ousted))
    }

    /// The world whose history is asked for, if one's is.
    pub(in crate::front::http) fn subject(request: &HttpRequest) -> Option<String> {
        let world = request
            .uri()
            .path()
            .strip_prefix("/v1/worlds/")?
            .strip_suffix("/history")?;
        (request.method() == hyper::Method::GET).then(|| world.to_owned())
    }
}

/// A page that has been asked for.
pub(in crate::front::http) struct HistoryRequest {
    bearer: Bearer,
    token: String,
    nonce: Option<WorldNonce>,
    /// It has yet to be given its archive's location and life.
    order: Order,
}

impl HistoryRequest {
    pub(in crate::front::http) fn read(
        request: &HttpRequest,
        world: String,
        (bearer, token): (Bearer, String),
    ) -> Result<Self, Error> {
        parameter::<RowPattern>(request, "row")?;
        let order = Order {
            location: String::new(),
            world,
            life: String::new(),
            to: parameter(request, "to")?.map(Position),
            caller: caller(request)?,
            reducer: parameter(request, "reducer")?,
            row: parameter(request, "row")?,
            has_failed: flag(request, "failed")?,
        };
        Ok(Self {
            nonce: nonce(request)?,
            bearer,
            token,
            order,
        })
    }
}

impl Front {
    /// This node's copy may be of a world that was deleted while the node was away.
    async fn check_has_name(&self, token: &str, world: &str, own: WorldNonce) -> Result<(), Error> {
        let request = Box::new(reprise_node::Request {
            nonce: None,
            world: world.to_owned(),
            token: Some(token.to_owned()),
            address: None,
            kind: reprise_node::RequestKind::Status,
        });
        match self.ask(request).await? {
            crate::front::http::Answer::Json(status) if status["nonce"] == own.to_string() => {
                Ok(())
            }
            _ => {
                Err(ErrorCode::Unavailable
                    .because("this node cannot tell which world has that name"))
            }
        }
    }

    pub(in crate::front::http) async fn history(
        &self,
        HistoryRequest {
            bearer,
            token,
            nonce,
            mut order,
        }: HistoryRequest,
        request: &HttpRequest,
        visit: &Arc<Visit>,
    ) -> Result<HttpResponse, Error> {
        let world = &*order.world.clone();
        self.permit(&bearer, &token, (world, None), Need::Inspect)
            .await?;
        let life = self.gauges.actors.life(&bearer, world)?;
        if nonce.is_some_and(|it| it.0 != life.nonce) {
            return Err(ErrorCode::UnknownWorld.because("that world has another nonce"));
        } else if nonce.is_none() {
            self.check_has_name(&token, world, WorldNonce(life.nonce))
                .await?;
        }
        let archiving = self.config.archiving.as_ref();
        let location = (archiving.and_then(|it| it.bucket.location())).ok_or_else(|| {
            ErrorCode::UnknownPath
                .because("history is read from the archive, and this node has none")
        })?;
        (order.location, order.life) = (location.to_owned(), life.to_string());

        let (turn, is_ousted) = self.historian.take_turn().await?;
        let (sender, page) = oneshot::channel();
        let builder = std::thread::Builder::new().name("history".to_owned());
        let failed = |it: &dyn ToString| ErrorCode::Unavailable.because(it.to_string());
        crate::spawn_detached(builder, move || {
            let is_ousted = || is_ousted.load(Ordering::Relaxed);
            let page = run_child(&order, || sender.is_closed() || is_ousted());
            let page = page.map_err(|it| {
                if is_ousted() {
                    io::Error::other(OUSTED)
                } else {
                    it
                }
            });
            drop(turn);
            _ = sender.send(page);
        })
        .map_err(|error| failed(&error))?;
        let page = page.await.map_err(|_| failed(&"the replay failed"))?;
        let Output {
            status, mut stdout, ..
        } = page.map_err(|error| failed(&error))?;
        let mut peers_page = Ok(None);
        if status.code() == Some(REFUTED) {
            tracing::warn!(
                "a replay of `{world}` on this node did not have the hashes that its copies logged"
            );
            peers_page = self.ask_other_voters(request, world, visit).await;
        }
        // The replay may have taken long, and have read what was written since.
        (self.permit(&bearer, &token, (world, None), Need::Inspect)).await?;
        let end = stdout.iter().position(|&it| it == b'\n');
        let page = match (peers_page, status.code(), end) {
            (Ok(Some(page)), ..) => page,
            (peers, Some(REFUSED | REFUTED), Some(end)) => {
                let reason = String::from_utf8_lossy(&stdout[end + 1..]);
                return Err(match peers {
                    Ok(_) => ErrorCode::BadQuery.because(reason),
                    Err(_) => failed(&format!("no other voter can be asked for now: {reason}")),
                });
            }
            // An input that takes it down after that lies beyond the page, and says nothing against it.
            (.., Some(end)) if status.success() || has_crashed(status) => {
                stdout.truncate(end);
                stdout
            }
            _ => return Err(failed(&format!("the replay failed ({status})"))),
        };
        let body =
            (self.answers).hold(Caller(bearer.identity, visit), page, ErrorCode::Throttled)?;
        Ok(respond_with_text(200, body))
    }
}

fn caller(request: &HttpRequest) -> Result<Option<Identity>, Error> {
    let stranger = || ErrorCode::Malformed.because("a caller is 32 hexadecimal digits");
    let caller = parameter::<String>(request, "caller")?;
    (caller.map(|it| Identity::parse(&it).ok_or_else(stranger))).transpose()
}

/// A kill, as for lack of memory, is no input's doing.
fn has_crashed(status: ExitStatus) -> bool {
    Death::of(status).is_some_and(|it| it != Death::Killed)
}

fn run_child(order: &Order, is_unwanted: impl Fn() -> bool) -> io::Result<Output> {
    let mut command = process::own_command(HISTORIAN_ARGUMENT)?;
    // The rest may be needed to reach the archive.
    command.env_remove("REPRISE_TOKEN");
    let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped())).spawn()?;
    // If it has died first, its status says so.
    _ = (child.stdin.take().expect("it is piped")).write_all(&wire::encode(order));
    let stdout = read_unless(&mut child, is_unwanted).inspect_err(|_| _ = child.kill());
    let mut output = child.wait_with_output()?;
    output.stdout = stdout?;
    Ok(output)
}

/// The whole life of the child.
pub fn make_page_for_parent() -> anyhow::Result<()> {
    process::die_with_parent()?;
    process::forbid_core_dumps()?;
    // A short log may make a large world. If memory runs out, this is to go before the node.
    process::die_first_without_memory();
    process::lower_priority(set_by_test("REPRISE_HISTORY_NICENESS").unwrap_or(TO_LOWEST_PRIORITY))?;
    let mut order = Vec::new();
    io::stdin().read_to_end(&mut order)?;
    let order = wire::decode(&order)?;

    let builder = std::thread::Builder::new().stack_size(STACK_BYTES);
    let making = builder.spawn(move || make_page(order))?;
    let (bytes, code) = match making.join().map_err(|_| anyhow!("it panicked"))? {
        Ok(()) => (Vec::new(), 0),
        Err(error) => {
            let code = if error.is::<Refuted>() {
                REFUTED
            } else {
                REFUSED
            };
            (format!("\n{error:#}").into_bytes(), code)
        }
    };
    io::stdout().write_all(&bytes)?;
    io::stdout().flush()?;
    std::process::exit(code)
}

/// Writes it as one line, which stands unless a refusal follows.
fn make_page(order: Order) -> anyhow::Result<()> {
    let bucket = Arc::new(Rationed {
        bucket: crate::open_bucket(&order.location)?,
        paths: Mutex::default(),
        bytes: AtomicU64::new(0),
        limit: AtomicU64::new(
            set_by_test("REPRISE_HISTORY_BYTES").unwrap_or(MAX_HISTORY_PAGE_BYTES),
        ),
    });
    let life = order.life.parse().ok().context("that is no life")?;
    let archive = Archive::new(bucket.clone(), &order.world, life);
    let to = order.to.map_or(Point::End, Point::Position);
    let filter = &Filter {
        caller: order.caller,
        reducer: order.reducer,
        row: (order
            .row
            .map(|it| it.parse().ok().context("that is no row")))
        .transpose()?,
        has_failed: order.has_failed,
    };
    let past = Past {
        recording: Box::new(archive.sequels()?.pop().unwrap_or(archive)),
        runtime: crate::runtime::compiler::runtime(None)?,
        threads: 1,
        may_run_on: true,
    };
    let room = HISTORY_TRANSACTION_BYTES;
    let page = past.page(to, filter, HISTORY_PAGE_TRANSACTIONS, room)?;

    // A tree of JSON is many times its text, so there is one of a single transaction at a time.
    let mut text = Vec::from(br#"{"transactions":["#);
    for (place, history_event) in page.history_events.iter().enumerate() {
        text.extend((place > 0).then_some(b','));
        serde_json::to_writer(&mut text, &history_event.to_json())?;
    }
    writeln!(text, r#"],"earlier":{}}}"#, json!(page.earlier))?;

    // However much the page took, there is some left to look for its hashes.
    let used = bucket.bytes.load(Ordering::Relaxed);
    (bucket.limit).fetch_max(used + HISTORY_SEARCH_BYTES, Ordering::Relaxed);
    let mut show = || {
        io::stdout().write_all(&std::mem::take(&mut text))?;
        Ok(io::stdout().flush()?)
    };
    page.check(&mut show)?;
    show()
}

/// The value of a variable that a release build ignores.
fn set_by_test<T: FromStr>(variable: &str) -> Option<T> {
    let given = std::env::var(variable).ok();
    given.filter(|_| cfg!(debug_assertions))?.parse().ok()
}

/// A bucket that gives out only so much, which bounds both the memory and the time of a replay.
struct Rationed {
    bucket: Arc<dyn Bucket>,
    /// A file counts once, since a page that ends within a tick is replayed twice.
    paths: Mutex<BTreeSet<String>>,
    bytes: AtomicU64,
    limit: AtomicU64,
}

impl Bucket for Rationed {
    fn get(&self, path: &str) -> io::Result<Bytes> {
        let bytes = self.bucket.get(path)?;
        let mut paths = self.paths.lock().expect("no one panics with it");
        if !paths.contains(path)
            && self.bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed)
                >= self.limit.load(Ordering::Relaxed)
        {
            return Err(io::Error::other(TOO_LARGE));
        }
        paths.insert(path.to_owned());
        Ok(bytes)
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.bucket.files(folder, after)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.bucket.folders(folder)
    }

    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &[String]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}
