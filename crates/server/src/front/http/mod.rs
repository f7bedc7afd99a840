//! The public port. Requests go to a gateway, and so do sockets once they are WebSockets.
//! `docs/reference/http.md` describes the API. A client that begins as PostgreSQL's do is passed to [`postgres`].

mod access;
mod answers;
mod archive_end;
mod bodies;
mod client_cookie;
mod console;
mod export;
mod failed_timers;
mod forwarding;
mod matches;
mod node_links;
mod offered_modules;
mod options;
mod outside;
mod places;
mod probes;
mod reader_tokens;
mod restoration;
mod restores;
mod routes;
mod seats;
pub(crate) mod stream;
mod upgrade;
mod upgrade_turns;

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use http_body_util::{Either as EitherBody, Full};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderValue, LOCATION, RETRY_AFTER};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use reprise_auth::{Bearer, Need};
use reprise_node::{Config, Request, RequestKind, Until};
use reprise_types::json::{write_result, write_rows};
use reprise_types::protocol::Rows;
use reprise_types::{Bytes, Error, ErrorCode, Identity, WorldNonce, wire};
use rustls::ServerConfig;
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedRwLockReadGuard, RwLock, oneshot};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use self::answers::Answers;
pub(crate) use self::answers::{Caller, Charge, Unread};
pub use self::archive_end::ArchiveEnd;
use self::bodies::{Bodies, Body};
pub use self::console::{HISTORIAN_ARGUMENT, make_page_for_parent};
use self::console::{Historian, HistoryRequest};
pub use self::offered_modules::MODULE_HASH_HEADER;
use self::places::Place;
pub(crate) use self::places::Places;
use self::probes::Probe;
use self::routes::Open;
pub(crate) use self::seats::{Seat, Seats};
use self::upgrade::Handshake;
use crate::front::address_limiter::{AddressLimiter, Visit, too_many_connections};
use crate::front::clients::{Answer, Asked, Mail};
use crate::front::metrics::Gauges;
use crate::front::postgres;
use crate::runtime::clock;
use crate::runtime::mailbox::Mailbox;
use crate::runtime::router::Addresses;
use crate::{Settings, limits};

type HttpRequest = hyper::Request<Incoming>;
type HttpResponse = hyper::Response<Full<Bytes>>;

/// Held by each request and WebSocket that a gateway has.
pub(crate) type Pass = OwnedRwLockReadGuard<()>;

/// What a request asks for, once all of it has been read.
enum Route {
    Probe(Probe),
    ReaderTokens(Option<String>),
    /// A world's name and nonce.
    ArchiveEnd((String, u64)),
    /// An answer that is ready, such as one of the console's files.
    Ready(HttpResponse),
    History(Box<HistoryRequest>),
    Connect(Handshake),
    /// Something that a gateway does, with the charge for its body if its caller has signed in.
    Ask(Box<Request>, Option<Arc<Body>>),
}

pub(crate) struct Front {
    threads: Arc<Addresses>,
    gauges: Arc<Gauges>,
    requests: AtomicUsize,
    seats: Seats,
    config: Config,
    tls: Option<Arc<ServerConfig>>,
    address_limiter: AddressLimiter,
    places: Arc<Places>,
    metrics_tokens: crate::MetricsTokens,
    /// Shared by every [`Pass`], and taken whole to close.
    door: Arc<RwLock<()>>,
    /// Cancelled once the node takes no more requests.
    closing: CancellationToken,
    /// Cancelled once connections are to end, as soon as they have sent what they owe.
    ending: CancellationToken,
    /// Shared by every connection that may owe an answer.
    answering: RwLock<()>,
    bodies: Arc<Bodies>,
    pub(crate) answers: Answers,
    historian: Historian,
    node_links: node_links::NodeLinks,
    offered_modules: offered_modules::OfferedModules,
    upgrade_turns: upgrade_turns::UpgradeTurns,
    /// The players who have signed in by PostgreSQL's protocol.
    pub(crate) postgres_places: postgres::Places,
}

impl Front {
    pub(crate) fn new(
        threads: Arc<Addresses>,
        gauges: Arc<Gauges>,
        settings: &Settings,
        sockets: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            seats: Seats::new(
                threads.waiting_writes.clone(),
                settings.prompt_gateways,
                &settings.config.tuning,
            ),
            answers: Answers::new(threads.unsent.clone()),
            threads,
            gauges,
            requests: AtomicUsize::new(0),
            config: settings.config.clone(),
            tls: settings.defences.public_tls.clone(),
            address_limiter: AddressLimiter::new(settings.defences.addresses.clone(), sockets),
            places: Places::new(limits::MAX_HTTP_CONNECTIONS),
            metrics_tokens: settings.defences.metrics_tokens.clone(),
            door: Arc::default(),
            closing: CancellationToken::new(),
            ending: CancellationToken::new(),
            answering: RwLock::default(),
            postgres_places: postgres::Places::default(),
            bodies: Arc::default(),
            historian: Historian::default(),
            offered_modules: Default::default(),
            upgrade_turns: upgrade_turns::UpgradeTurns::new(limits::UPGRADE_TURN),
            node_links: node_links::NodeLinks::new(settings.defences.trust.clone()),
        })
    }

    pub(crate) async fn serve(self: Arc<Self>, listener: TcpListener) {
        loop {
            let arrival = async {
                let accepted = self.address_limiter.accept(&listener, &self.places).await;
                (self.places.take().await, accepted)
            };
            // Those who have connected already are owed an answer, and closing the port would reset them.
            let (place, (stream, visit)) = tokio::select! {
                biased;
                arrival = arrival => arrival,
                () = self.closing.cancelled() => return,
            };
            let (front, visit) = (self.clone(), Arc::new(visit));
            tokio::spawn(async move {
                // A connection that fails is the client's own affair.
                tokio::select! {
                    _ = front.converse(stream, visit.clone(), &place) => {}
                    () = visit.unread.until_in_the_way() => {}
                }
            });
        }
    }

    /// Waits for the requests in flight to be answered, and for the WebSockets to be sent elsewhere.
    /// From now on, other requests are told that they did not run, which a connection cut by the exit
    /// could not tell them.
    pub(crate) async fn close(&self) {
        self.closing.cancel();
        drop(self.door.write().await);
    }

    /// Ends the connections that are idle, and waits for the others to send their answers.
    pub(crate) async fn finish_answers(&self) {
        // Meanwhile, callers who are about to use one are told that their requests have not run.
        _ = timeout(limits::STOP_LINGER, self.answering.write()).await;
        self.ending.cancel();
        drop(self.answering.write().await);
    }

    /// Holds up the exit until the result is dropped, unless it has begun.
    pub(crate) fn begin_answering(&self) -> impl Send {
        self.answering.try_read().ok()
    }

    pub(crate) fn tls(&self) -> Option<&Arc<ServerConfig>> {
        self.tls.as_ref()
    }

    async fn converse(
        self: Arc<Self>,
        stream: TcpStream,
        visit: Arc<Visit>,
        place: &Place,
    ) -> io::Result<()> {
        let (deadline, mut first) = (Instant::now() + limits::HANDSHAKE_TIMEOUT, [1]);
        stream.set_nodelay(true)?;
        // Hyper would keep an answer for ever for a client that does not read it.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(limits::UNREAD_TIMEOUT))?;
        timeout_at(deadline, stream.peek(&mut first)).await??;
        let stream = match (first, &self.tls) {
            ([postgres::FIRST_BYTE], _) if visit.is_only_for_probes => return Ok(()),
            ([postgres::FIRST_BYTE], _) => {
                return postgres::converse(&self, stream, &visit, deadline).await;
            }
            (_, Some(config)) => timeout_at(deadline, stream::secure(stream, config)).await??,
            (_, None) => Either::Left(stream),
        };

        let service = service_fn(|request: HttpRequest| async {
            place.set_idle(false);
            let mut response = match visit.is_only_for_probes && Probe::of(&request).is_none() {
                true => refusal(too_many_connections()).map(EitherBody::Left),
                false => self.answer_or_forward(request, &visit).await,
            };
            place.set_idle(true);
            let is_closing = self.closing.is_cancelled();
            if is_closing || visit.is_only_for_probes || place.is_wanted() {
                let close = HeaderValue::from_static("close");
                response.headers_mut().entry(CONNECTION).or_insert(close);
            }
            if is_closing {
                response
                    .headers_mut()
                    .insert(node_links::STOPPING, 1.into());
            }
            Ok::<_, Infallible>(response)
        });
        place.set_idle(true);
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new());
        builder.header_read_timeout(visit.header_timeout());
        builder.max_buf_size(limits::MAX_HEADER_BYTES);
        // The buffer may overshoot, and is measured only while the headers are incomplete.
        builder.max_header_size(limits::MAX_HEADER_BYTES);
        let connection = builder.serve_connection(TokioIo::new(stream), service);
        let (mut connection, _answering) =
            (pin!(connection.with_upgrades()), self.begin_answering());
        tokio::select! {
            biased;
            ended = &mut connection => return ended.map_err(io::Error::other),
            () = self.ending.cancelled() => connection.as_mut().graceful_shutdown(),
            () = place.ending.cancelled() => connection.as_mut().graceful_shutdown(),
        }
        connection.await.map_err(io::Error::other)
    }

    async fn answer_or_forward(
        self: &Arc<Self>,
        mut request: HttpRequest,
        connection: &Arc<Visit>,
    ) -> hyper::Response<EitherBody<Full<Bytes>, Incoming>> {
        // Hyper remembers what was asked, and leaves the body out.
        if request.method() == hyper::Method::HEAD && !request.headers().contains_key("upgrade") {
            *request.method_mut() = hyper::Method::GET;
        }
        let is_shared = console::is_shared(&request);
        let visit = match self.client_of(&request, connection) {
            Ok(visit) => self.look_up(&mut request, &visit).await.map(|()| visit),
            refused => refused,
        };
        let answer = match (visit, self.destination(&request)) {
            (Err(error), _) => Err(error),
            (Ok(visit), None) => self.answer(request, &visit).await,
            (Ok(visit), Some(destination)) => {
                match self.forward(request, destination, &visit).await {
                    Ok(response) => return response.map(EitherBody::Right),
                    Err(error) => Err(error),
                }
            }
        };
        console::share(is_shared, answer.unwrap_or_else(refusal)).map(EitherBody::Left)
    }

    async fn answer(
        self: &Arc<Self>,
        mut request: HttpRequest,
        visit: &Arc<Visit>,
    ) -> Result<HttpResponse, Error> {
        options::begin(&mut request);
        let route = match self.route(&mut request, visit).await {
            Ok(route) => route,
            Err(error) => return self.refer_to_voter(&request, error),
        };
        // A browser's preflight has the options of the request that is to follow it.
        if request.method() != hyper::Method::OPTIONS {
            options::refuse_unread(&mut request).await?;
        }
        match route {
            Route::Probe(probe) => self.probe(probe, &mut request, visit).await,
            Route::ReaderTokens(url) => self.reader_tokens(url, &mut request, visit).await,
            Route::ArchiveEnd(world) => self.archive_end(world, &mut request, visit).await,
            Route::Ready(response) => Ok(response),
            Route::History(asked) => self.history(*asked, &request, visit).await,
            Route::Connect(handshake) => {
                let (gateway, seat) =
                    self.seats
                        .take(&handshake.world, self.pass()?, visit.clone());
                handshake.accept(request, self.threads.gateways[gateway].clone(), seat)
            }
            Route::Ask(asked, body) => self.relay(&mut request, asked, body, visit).await,
        }
    }

    /// Reads a request and its options, and does nothing for it.
    async fn route(&self, request: &mut HttpRequest, visit: &Visit) -> Result<Route, Error> {
        if let Some(probe) = Probe::of(request) {
            return Ok(Route::Probe(probe));
        }
        if (request.method(), request.uri().path()) == (&hyper::Method::GET, "/v1/reader-tokens") {
            return Ok(Route::ReaderTokens(options::parameter(request, "url")?));
        }
        if (request.method(), request.uri().path()) == (&hyper::Method::GET, "/v1/archive-end") {
            return archive_end::subject(request).map(Route::ArchiveEnd);
        }
        if let Some(response) = console::serve(request) {
            return Ok(Route::Ready(response));
        }
        if let Some(world) = Historian::subject(request) {
            let caller = self.authenticate(request, visit).await?;
            return Ok(Route::History(
                HistoryRequest::read(request, world, caller)?.into(),
            ));
        }
        let (world, token, kind, body) = match routes::read_open(request) {
            Some(Open::Connect(world)) => {
                return Handshake::read(request, world).map(Route::Connect);
            }
            Some(Open::Webhook(world, reducer)) => {
                visit.arrive()?;
                // Anyone may send one, so its body is held as a guest's is.
                let body = self.bodies.begin(stranger(visit));
                request.extensions_mut().insert(body.clone());
                (
                    world,
                    None,
                    outside::webhook(request, reducer).await?,
                    Some(body),
                )
            }
            Some(Open::Ask(kind)) => {
                visit.arrive()?;
                (String::new(), None, kind, None)
            }
            None => {
                let (bearer, token) = self.authenticate(request, visit).await?;
                if let Some((world, need)) = routes::need_for_body(request)
                    && let meant = (world.as_str(), routes::nonce(request).ok().flatten())
                    && let Err(error) = self.permit(&bearer, &token, meant, need).await
                {
                    _ = routes::body(request, 0).await;
                    return Err(error);
                }
                let body = self.bodies.begin(bearer.identity);
                request.extensions_mut().insert(body.clone());
                let (world, mut kind) = routes::read(request, bearer.identity).await?;
                if !self.find_module(request, &mut kind, &body)? {
                    let lacking = offered_modules::LACKING.as_u16();
                    return Ok(Route::Ready(respond_with_text(lacking, Bytes::new())));
                }
                body.grow(decoded_bytes(&kind))?;
                (world, Some(token), kind, Some(body))
            }
        };
        let asked = Box::new(Request {
            nonce: routes::nonce(request)?,
            world,
            token,
            address: visit.address(),
            kind,
        });
        Ok(Route::Ask(asked, body))
    }

    /// Gives a publish the module that it has come without, and charges for that. Returns false if it is not here.
    fn find_module(
        &self,
        request: &HttpRequest,
        kind: &mut RequestKind,
        body: &Body,
    ) -> Result<bool, Error> {
        let RequestKind::Publish(publication) = kind else {
            return Ok(true);
        };
        let (sent, offered) = (publication.module.clone(), &self.offered_modules);
        let Some(module) = offered.resolve(body.caller(), request.headers(), sent) else {
            return Ok(false);
        };
        body.grow(module.len() - publication.module.len())?;
        publication.module = module;
        Ok(true)
    }

    /// Asks a gateway, and writes its answer.
    async fn relay(
        self: &Arc<Self>,
        request: &mut HttpRequest,
        asked: Box<Request>,
        body: Option<Arc<Body>>,
        visit: &Arc<Visit>,
    ) -> Result<HttpResponse, Error> {
        // Those who have not signed in get only small answers.
        let caller = Caller(
            body.as_ref().map_or(Identity::guest(0), |it| it.caller()),
            visit,
        );
        let kept = (self.body_to_pass_on(request, &asked.kind)).map(|it| (it, body.clone()));
        // A world that is new has no players, and a plan changes nothing.
        let is_upgrade = matches!(&asked.kind, RequestKind::Publish(it) if it.until != Until::Planned)
            && self.gauges.actors.is_listed(&asked.world);
        let (identity, is_export) = (caller.0, routes::is_export(request));
        let asking = async {
            match body.filter(|it| it.is_large()) {
                Some(body) => self.ask_with_large(body, asked).await,
                None if is_export => self.export(identity, asked).await,
                None => self.ask(asked).await,
            }
        };
        let (turns, closing) = (&self.upgrade_turns, self.closing.cancelled());
        let answer = match is_upgrade {
            true => turns.run(identity, closing, asking).await?,
            false => asking.await?,
        };
        let hold = |text| self.answers.hold(caller, text, ErrorCode::Unknown);
        // A call has run by now, so its caller must not be told that it did not.
        let body = match answer {
            Answer::Json(json) => hold(json.to_string().into())?,
            Answer::Elsewhere(node) => {
                return match kept {
                    Some((body, _charge)) => self.forward_late(request, body, node, visit).await,
                    None => Ok(redirect(&node, request.uri())),
                };
            }
            Answer::Rows(rows) => self.write_rows(caller, &rows).await?,
            Answer::Value(at, ty, value) if value.len() <= limits::MAX_INLINE_VALUE_BYTES => {
                hold(write_result(at, &ty, &value, limits::JSON_VALUE_BYTES))?
            }
            Answer::Value(at, ty, value) => {
                let write = || self.answers.hold_result(caller, (at, &ty, &value));
                self.answers.write_large(caller.0, write).await?
            }
        };
        Ok(respond_with_text(200, body))
    }

    async fn write_rows(&self, caller: Caller<'_>, found: &Rows) -> Result<Bytes, Error> {
        let hold = |text| self.answers.hold(caller, text, ErrorCode::Throttled);
        let packed_bytes: usize = found.rows.iter().map(Bytes::len).sum();
        // Names are repeated for each row, so only writing a few rows shows whether they are small.
        if found.rows.len() <= limits::MAX_INLINE_JSON_ROWS
            && packed_bytes <= limits::MAX_INLINE_JSON_BYTES
            && let Ok(text) = write_rows(found, limits::SMALL_ANSWER_BYTES)
        {
            return hold(text);
        }
        let limit = limits::JSON_RESULT_BYTES.max(packed_bytes * limits::JSON_RESULT_GROWTH);
        let waiting = self.answers.hold_rows(caller, found)?;
        let write = || {
            drop(waiting);
            match write_rows(found, limits::UNMEASURED_JSON_BYTES) {
                Ok(text) => hold(text),
                Err(_) => self.answers.hold_measured(caller, found, limit),
            }
        };
        self.answers.write_large(caller.0, write).await
    }

    /// Comes before the body, so that a stranger takes none of a node's memory or a gateway's time.
    async fn authenticate(
        &self,
        request: &mut HttpRequest,
        visit: &Visit,
    ) -> Result<(Bearer, String), Error> {
        let identified = self.identify(routes::bearer_token(request), visit);
        if identified.is_err() {
            _ = timeout(limits::HANDSHAKE_TIMEOUT, routes::body(request, 0)).await;
        }
        identified
    }

    /// Also returns a token that a gateway can check cheaply. A failure counts against the address.
    pub(crate) fn identify(
        &self,
        token: Result<&str, Error>,
        visit: &Visit,
    ) -> Result<(Bearer, String), Error> {
        let now = clock::now();
        visit.check(now.steady)?;
        let date = self.threads.calendar.date(now);
        let identified = token.and_then(|token| {
            let mut bearer = self.config.auth.identify_for_request(token, date)?;
            let token = bearer.new_token.take().unwrap_or_else(|| token.to_owned());
            Ok((bearer, token))
        });
        identified.inspect_err(|_| visit.charge(now.steady))
    }

    /// Fails if this is an issued token that does not allow `need` by now. Its signature says only that it
    /// was good once, so this comes before whatever is done for it without a gateway.
    pub(crate) async fn permit(
        &self,
        bearer: &Bearer,
        token: &str,
        (world, nonce): (&str, Option<WorldNonce>),
        need: Need,
    ) -> Result<(), Error> {
        if !bearer.is_revocable() {
            return Ok(());
        }
        let request = Request {
            nonce,
            world: world.to_owned(),
            token: Some(token.to_owned()),
            address: None,
            kind: RequestKind::Permit(need),
        };
        self.ask(Box::new(request)).await.map(drop)
    }

    /// The gateway holds a body until it has answered, so hanging up must not end the charge for it.
    async fn ask_with_large(
        self: &Arc<Self>,
        body: Arc<Body>,
        request: Box<Request>,
    ) -> Result<Answer, Error> {
        let front = self.clone();
        let asking = tokio::spawn(async move {
            let _charged = body;
            front.ask(request).await
        });
        asking.await.map_err(|_| stopping(ErrorCode::Unknown))?
    }

    pub(crate) async fn ask(&self, request: Box<Request>) -> Result<Answer, Error> {
        let _in_flight = self.pass()?;
        let (responder, response) = oneshot::channel();
        let gateway = self.next_gateway();
        gateway.post([Mail::Request(request, responder)]);
        (Asked { gateway, response }.answer().await).ok_or_else(|| stopping(ErrorCode::Unknown))?
    }

    fn pass(&self) -> Result<Pass, Error> {
        let pass = self.door.clone().try_read_owned().ok();
        let pass = pass.filter(|_| !self.closing.is_cancelled());
        pass.ok_or_else(|| stopping(ErrorCode::Unavailable))
    }

    fn next_gateway(&self) -> &Mailbox<Mail> {
        let gateways = &self.threads.gateways;
        &gateways[self.next_turn() % gateways.len()]
    }

    fn next_turn(&self) -> usize {
        self.requests.fetch_add(1, Ordering::Relaxed)
    }
}

/// What a request holds beside its body. Only a step of a restore is decoded before a gateway has it.
fn decoded_bytes(kind: &RequestKind) -> usize {
    match kind {
        RequestKind::Restore { step, .. } => wire::Size::of(step).decoded_bytes(),
        _ => 0,
    }
}

/// Stands for whoever sends a body without a token.
fn stranger(visit: &Visit) -> Identity {
    Identity::guest(xxhash_rust::xxh3::xxh3_128(&wire::encode(&visit.address())))
}

fn stopping(code: ErrorCode) -> Error {
    code.because("this node is shutting down")
}

fn respond(status: u16, body: &Value) -> HttpResponse {
    respond_with_text(status, format!("{body}\n").into())
}

fn respond_with_text(status: u16, json: Bytes) -> HttpResponse {
    let builder = hyper::Response::builder().status(status);
    let builder = builder.header(CONTENT_TYPE, "application/json");
    let response = builder.body(json.into());
    response.expect("the status and the header are valid")
}

fn redirect(node: &str, uri: &hyper::Uri) -> HttpResponse {
    let message = format!("this node has no copy of that world; ask {node}");
    let mut response = refusal(ErrorCode::Elsewhere.because(message));
    let path = uri.path_and_query().map_or("", |path| path.as_str());
    let location = format!("{node}{path}").try_into().ok();
    (response.headers_mut()).extend(location.map(|location| (LOCATION, location)));
    response
}

fn refusal(error: Error) -> HttpResponse {
    let error = crate::peers::versions::explain(error);
    let mut body = json!({"error": {"code": error.code.name(), "message": error.message}});
    if let Some(wait_ms) = error.retry_after_ms {
        body["error"]["retry_after_ms"] = wait_ms.into();
    }
    let mut response = respond(error.code.http_status(), &body);
    let seconds = error.retry_after_ms.map(|wait_ms| wait_ms.div_ceil(1000));
    (response.headers_mut()).extend(seconds.map(|seconds| (RETRY_AFTER, seconds.into())));
    response
}
