//! Passing a request on to a node that has its world, since a redirect would lose its token, and behind a load
//! balancer would lead nowhere.
//!
//! A body of a call's size is held, so that it can go to the next voter if one turns it down. Larger ones and all
//! answers are streamed. A WebSocket is passed on only if its client did not come by this node's own URL. Any other
//! is told which nodes to go to, which saves a hop.

use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, CONTENT_TYPE, HOST, HeaderValue, UPGRADE};
use hyper::http::request::Parts;
use hyper::upgrade::{self, OnUpgrade};
use hyper::{HeaderMap, Response, StatusCode, Version};
use hyper_util::rt::TokioIo;
use reprise_auth::Need;
use reprise_node::{OutsideRequest, Request, RequestKind};
use reprise_tls::Address;
use reprise_types::{Bytes, Error, ErrorCode};
use tokio::io::copy_bidirectional;
use tokio::time::{Instant, sleep};

use super::node_links::{Checked, Link, PassedBody, STOPPING};
use super::{
    Front, HttpRequest, HttpResponse, client_cookie, offered_modules, redirect, routes, stranger,
};
use crate::front::address_limiter::{FORWARDED_FOR, Visit};
use crate::limits::{FORWARD_REVIEW, MAX_JSON_BYTES};

/// A request with this header is redirected and never passed on, so none goes round in a circle.
const NO_FORWARD: &str = "reprise-no-forward";

/// What only a node with a copy can do. The directory answers the other paths of a world.
const VERBS: [&str; 17] = [
    "call",
    "sql",
    "export",
    "schema",
    "logs",
    "publish",
    "import",
    "restore",
    "quota",
    "failed-timers",
    "failover",
    "outside",
    "outbox",
    "senders",
    "settings",
    "secrets",
    "webhooks",
];

/// Where a request is to go.
pub(super) struct Destination {
    world: String,
    urls: Vec<String>,
    /// A socket signs in later, and a provider's webhook has a signature instead.
    needs_token: bool,
}

impl Front {
    /// Whom to count a request against.
    pub(super) fn client_of(
        &self,
        request: &HttpRequest,
        connection: &Arc<Visit>,
    ) -> Result<Arc<Visit>, Error> {
        let (headers, limiter) = (request.headers(), &self.address_limiter);
        match client_cookie::proven_address(headers, &self.config.auth) {
            Some(address) => limiter.on_behalf_of(address.parse().ok(), connection, headers),
            None => limiter.behind_proxy(connection, headers),
        }
    }

    /// The world and the verb of a request that this node would pass on, if it had no copy.
    fn subject<'a>(&self, request: &'a HttpRequest) -> Option<(&'a str, &'a str)> {
        let mut steps = request.uri().path().strip_prefix("/v1/worlds/")?.split('/');
        let (world, verb) = (steps.next()?, steps.next()?);
        let is_socket = verb == "connect";
        // A player's match needs the word of its template's `connect`.
        let is_players = || {
            routes::bearer_token(request).is_ok_and(|it| !self.config.auth.claims_to_administer(it))
        };
        // Whoever asks one node for a status by its own URL means that node's copy.
        let is_for_a_copy = VERBS.contains(&verb)
            || verb == "matches" && is_players()
            || (is_socket || verb == "status") && self.is_indirect(request);
        let must_stay = request.method() == hyper::Method::OPTIONS
            || request.headers().contains_key(NO_FORWARD)
            || self.config.auth.is_confined();
        (is_for_a_copy && !must_stay).then_some((world, verb))
    }

    /// A node hears late of a world that it has no part in. So it asks the directory about a name that it lacks, while
    /// the request can still be passed on.
    pub(super) async fn look_up(
        &self,
        request: &mut HttpRequest,
        visit: &Visit,
    ) -> Result<(), Error> {
        let (world, need) = match self.subject(request) {
            // A socket's client comes back when it is told to, and the rest are passed on late.
            None | Some((_, "connect" | "publish" | "webhooks")) => return Ok(()),
            Some((world, _)) if self.gauges.actors.is_listed(world) => {
                return Ok(());
            }
            Some((world, "call")) => (world.to_owned(), Need::Call),
            Some((world, _)) => (world.to_owned(), Need::Look),
        };
        let question = Request {
            nonce: None,
            world,
            token: Some(self.authenticate(request, visit).await?.1),
            address: None,
            kind: RequestKind::Permit(need),
        };
        // Whatever is wrong, the request itself will be told.
        _ = self.ask(Box::new(question)).await;
        Ok(())
    }

    pub(super) fn destination(&self, request: &HttpRequest) -> Option<Destination> {
        let (world, verb) = self.subject(request)?;
        let mut urls =
            self.gauges
                .actors
                .voters_elsewhere(world, verb == "status", &self.config)?;
        let turn = self.next_turn().checked_rem(urls.len())?;
        urls.rotate_left(turn);
        Some(Destination {
            world: world.to_owned(),
            urls,
            needs_token: verb != "connect"
                && (verb, request.method()) != ("webhooks", &hyper::Method::POST),
        })
    }

    fn is_indirect(&self, request: &HttpRequest) -> bool {
        let host = request.headers().get(HOST).and_then(|it| it.to_str().ok());
        let own = self.gauges.actors.own_url(&self.config).unwrap_or_default();
        request.headers().contains_key(FORWARDED_FOR) || host_of(&own) != host
    }

    pub(super) async fn forward(
        &self,
        mut request: HttpRequest,
        destination: Destination,
        visit: &Arc<Visit>,
    ) -> Result<Response<Incoming>, Error> {
        let mut caller = stranger(visit);
        if destination.needs_token {
            caller = self.authenticate(&mut request, visit).await?.0.identity;
        } else if request.method() == hyper::Method::POST {
            visit.arrive()?;
        }
        self.vouch(request.headers_mut(), visit);

        let length = request.body().size_hint().exact();
        let mut held = None;
        if length.is_some_and(|it| it <= MAX_JSON_BYTES as u64) {
            request.extensions_mut().insert(self.bodies.begin(caller));
            held = Some(routes::body(&mut request, MAX_JSON_BYTES).await?);
        }
        let _in_flight = self.pass()?;
        let Destination { world, urls, .. } = destination;
        let (head, streamed) = request.into_parts();
        if let Some(held) = held {
            let request = (head, held.into());
            return self.pass_on_held(request, &world, &urls, visit).await;
        }
        let request = hyper::Request::from_parts(head, PassedBody::Right(streamed));
        self.try_each_voter(request, &world, &urls, visit).await
    }

    /// A publish goes without its module, unless the voter that takes it lacks that.
    async fn pass_on_held(
        &self,
        (head, body): (Parts, Bytes),
        world: &str,
        urls: &[String],
        visit: &Arc<Visit>,
    ) -> Result<Response<Incoming>, Error> {
        if head.uri.path().split('/').skip(4).eq(["publish"])
            && self.gauges.actors.features().modules_cross_once
            && let Some(request) = offered_modules::by_hash(&head, &body)
        {
            let answer = self.try_each_voter(request, world, urls, visit).await?;
            if answer.status() != offered_modules::LACKING {
                return Ok(answer);
            }
        }
        let request = offered_modules::whole(head, body);
        self.try_each_voter(request, world, urls, visit).await
    }

    /// The body of a request that must not be redirected, if its world turns out to be elsewhere once it has been read.
    /// A provider follows no redirect, and a publish may have just created the world.
    pub(super) fn body_to_pass_on(
        &self,
        request: &HttpRequest,
        kind: &RequestKind,
    ) -> Option<Bytes> {
        match kind {
            _ if request.headers().contains_key(NO_FORWARD) => None,
            RequestKind::Outside {
                request: OutsideRequest::Webhook(_, payload),
                ..
            } => Some(payload.body.clone()),
            RequestKind::Publish(it) if !self.config.auth.is_confined() => Some(it.module.clone()),
            _ => None,
        }
    }

    /// Passes on such a request, first to the node that the gateway has named. Its answer is small.
    pub(super) async fn forward_late(
        &self,
        request: &HttpRequest,
        body: Bytes,
        node: String,
        visit: &Arc<Visit>,
    ) -> Result<HttpResponse, Error> {
        let world = request.uri().path().split('/').nth(3).unwrap_or_default();
        let voters = (self.gauges.actors).voters_elsewhere(world, false, &self.config);
        let mut urls = voters.unwrap_or_default();
        urls.retain(|it| *it != node);
        urls.insert(0, node);
        self.send_copy(request, body, world, &urls, visit).await
    }

    /// The first success that another voter has with a read that this node has failed at. It is an error if there
    /// are other voters, and none has given a final answer.
    pub(super) async fn ask_other_voters(
        &self,
        request: &HttpRequest,
        world: &str,
        visit: &Arc<Visit>,
    ) -> Result<Option<Vec<u8>>, Unanswered> {
        if request.headers().contains_key(NO_FORWARD) || self.config.auth.is_confined() {
            return Ok(None);
        }
        let urls = self.gauges.actors.other_voters(world, &self.config);
        let mut is_final = urls.is_empty();
        for url in urls {
            let answer = self
                .send_copy(request, Bytes::new(), world, &[url], visit)
                .await;
            let Ok(answer) = answer else { continue };
            let status = answer.status();
            if status.is_success() {
                let body = answer.collect().await.map_err(|_| Unanswered)?;
                return Ok(Some(body.to_bytes().into()));
            }
            is_final |= status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS;
        }
        is_final.then_some(None).ok_or(Unanswered)
    }

    async fn send_copy(
        &self,
        request: &HttpRequest,
        body: Bytes,
        world: &str,
        urls: &[String],
        visit: &Arc<Visit>,
    ) -> Result<HttpResponse, Error> {
        let mut copy = hyper::Request::new(());
        *copy.method_mut() = request.method().clone();
        *copy.uri_mut() = request.uri().clone();
        *copy.headers_mut() = request.headers().clone();
        self.vouch(copy.headers_mut(), visit);

        let (head, ()) = copy.into_parts();
        let answer = self.pass_on_held((head, body), world, urls, visit).await?;
        let (head, body) = answer.into_parts();
        let body = body.collect().await.map_err(|_| silence(world))?;
        Ok(Response::from_parts(head, body.to_bytes().into()))
    }

    /// Says who the client is, and that the request is to go no further.
    fn vouch(&self, headers: &mut HeaderMap, visit: &Visit) {
        headers.insert(NO_FORWARD, HeaderValue::from_static("1"));
        headers.remove(FORWARDED_FOR);
        let address = visit.address().map(|it| it.to_string()).unwrap_or_default();
        client_cookie::add(headers, &address, &self.config.auth);
        if !address.is_empty() {
            headers.insert(FORWARDED_FOR, address.try_into().expect("it is plain text"));
        }
    }

    /// Goes on to the next voter only while the request has certainly not run.
    async fn try_each_voter(
        &self,
        mut request: hyper::Request<PassedBody>,
        world: &str,
        urls: &[String],
        visit: &Arc<Visit>,
    ) -> Result<Response<Incoming>, Error> {
        let (client, began_at) = (upgrade::on(&mut request), Instant::now());
        let ((head, mut body), mut refusal) = (request.into_parts(), None);
        for url in urls {
            let Some(address) = Address::parse(url) else {
                continue;
            };
            let Some(head) = readdressed(&head, url, &address) else {
                continue;
            };
            let link = tokio::select! {
                link = self.link_to(url, &address, &head) => link?,
                () = self.until_down(url) => None,
            };
            let Some(mut link) = link else {
                continue;
            };

            let spare = match &body {
                PassedBody::Left(held) => Some(PassedBody::Left(held.clone())),
                PassedBody::Right(_) => None,
            };
            let answer = tokio::select! {
                answer = link.sender.try_send_request(hyper::Request::from_parts(head, body)) => answer,
                () = self.until_down(url) => return Err(silence(world)),
            };
            let mut response = match answer {
                Ok(response) => response,
                Err(mut error) => {
                    body = error
                        .take_message()
                        .ok_or_else(|| silence(world))?
                        .into_body();
                    continue;
                }
            };

            if response.status() == StatusCode::SWITCHING_PROTOCOLS {
                let node = upgrade::on(&mut response);
                tokio::spawn(tunnel(client, node, (visit.clone(), link.socket)));
                return Ok(response);
            }
            let is_stopping = response.headers_mut().remove(STOPPING).is_some();
            response.headers_mut().remove(CONNECTION);
            match is_stopping {
                true => self.node_links.forget(url),
                false => self.node_links.keep(url, link),
            }
            let has_time = began_at.elapsed() < self.config.tuning.request_timeout;
            match spare.filter(|_| has_time && is_turned_down(&response)) {
                // That another node is stopping would tell the caller nothing about the world.
                Some(spare) if is_stopping => body = spare,
                Some(spare) => (body, refusal) = (spare, Some(response)),
                None => return Ok(response),
            }
        }

        if let PassedBody::Right(unread) = body {
            _ = routes::body(&mut hyper::Request::from_parts(head, unread), 0).await;
        }
        let unreachable = "this node has no copy of that world, and cannot reach one that has";
        refusal.ok_or_else(|| ErrorCode::Unavailable.because(unreachable))
    }

    /// A connection on which a node will read this request.
    async fn link_to(
        &self,
        url: &str,
        address: &Address,
        head: &Parts,
    ) -> Result<Option<Link>, Error> {
        if let Some(mut idle) = self.node_links.take_idle(url) {
            if idle.check(head).await == Checked::Listening {
                return Ok(Some(idle));
            }
            self.node_links.forget(url);
        }
        let socket = self.address_limiter.open_socket(&self.places).await?;
        let Some(mut new) = self.node_links.open(address, socket).await else {
            return Ok(None);
        };
        Ok(match new.check(head).await {
            Checked::Listening => Some(new),
            Checked::Unheard => None,
            Checked::Spent => {
                self.node_links
                    .open(
                        address,
                        self.address_limiter.open_socket(&self.places).await?,
                    )
                    .await
            }
        })
    }

    /// A confined reader names a voter, in place of saying that it cannot check a token.
    pub(super) fn refer_to_voter(
        &self,
        request: &HttpRequest,
        error: Error,
    ) -> Result<HttpResponse, Error> {
        let is_beyond_it = error.code == ErrorCode::Unavailable
            && routes::bearer_token(request)
                .is_ok_and(|it| self.config.auth.must_sign_in_elsewhere(Some(it)));
        let path = request.uri().path().strip_prefix("/v1/worlds/");
        let world = path
            .and_then(|it| it.split('/').next())
            .filter(|_| is_beyond_it);
        let voter = world.and_then(|it| self.gauges.actors.other_voters(it, &self.config).pop());
        voter.map(|it| redirect(&it, request.uri())).ok_or(error)
    }

    /// A request may rightly take minutes, so it is given up only when its node is.
    async fn until_down(&self, url: &str) {
        sleep(FORWARD_REVIEW).await;
        while self.gauges.actors.is_up(url, &self.config) {
            sleep(FORWARD_REVIEW).await;
        }
    }
}

/// No other voter could be reached, or each was too busy.
pub(super) struct Unanswered;

fn silence(world: &str) -> Error {
    ErrorCode::Unknown.because(format!("the node that has `{world}` did not answer"))
}

/// The head with which a request goes to the node at `url`, which may lead through a proxy that goes by path or host.
fn readdressed(head: &Parts, url: &str, address: &Address) -> Option<Parts> {
    let mut head = head.clone();
    head.uri = format!("{}{}", address.path, head.uri.path_and_query()?)
        .parse()
        .ok()?;
    head.headers.insert(HOST, host_of(url)?.parse().ok()?);
    // That header is about the client's connection, and not this one. A proxy would drop any header that it names.
    if head.headers.remove(CONNECTION).is_some() && head.headers.contains_key(UPGRADE) {
        head.headers
            .insert(CONNECTION, HeaderValue::from_static("Upgrade"));
    }
    head.version = Version::HTTP_11;
    Some(head)
}

fn host_of(url: &str) -> Option<&str> {
    url.split('/').nth(2)
}

/// Whether a node says that it has not run a request. A proxy's own page proves nothing.
fn is_turned_down(response: &Response<Incoming>) -> bool {
    let statuses = [
        StatusCode::SERVICE_UNAVAILABLE,
        StatusCode::TEMPORARY_REDIRECT,
    ];
    let media_type = response.headers().get(CONTENT_TYPE);
    statuses.contains(&response.status()) && media_type.is_some_and(|it| it == "application/json")
}

/// Carries a WebSocket. Its client is not this node's to send elsewhere, so it does not hold up a stop.
async fn tunnel(client: OnUpgrade, node: OnUpgrade, _counted: impl Send) {
    if let Ok((client, node)) = tokio::try_join!(client, node) {
        _ = copy_bidirectional(&mut TokioIo::new(client), &mut TokioIo::new(node)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_goes_by_the_path_and_the_host_of_the_voters_url() {
        let (url, path) = ("http://proxy.example/a", "/v1/worlds/w/sql?freshness=local");
        let request = hyper::Request::post(path)
            .header(HOST, "d.example")
            .body(());

        let head = readdressed(
            &request.unwrap().into_parts().0,
            url,
            &Address::parse(url).unwrap(),
        )
        .unwrap();

        assert_eq!(head.uri.to_string(), format!("/a{path}"));
        assert_eq!(head.headers[HOST], "proxy.example");
    }
}
