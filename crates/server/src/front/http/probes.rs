//! What supervisors, load balancers and Prometheus ask of a node.

use std::sync::Arc;

use hyper::Method;
use hyper::header::CONTENT_TYPE;
use reprise_auth::Need;
use reprise_node::{Request, RequestKind};
use reprise_types::{Error, ErrorCode};
use serde_json::json;
use tokio::time::timeout;

use super::{Front, HttpRequest, HttpResponse, respond, routes};
use crate::front::address_limiter::Visit;
use crate::limits::METRICS_CHECK_TIMEOUT;
use crate::runtime::clock;

const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(super) enum Probe {
    /// Whether the process is worth keeping, even if it cannot serve.
    Alive,
    /// Whether it serves every copy that it should.
    Ready,
    /// The worlds in which it does not.
    Unready,
    Metrics,
}

impl Probe {
    pub(super) fn of(request: &HttpRequest) -> Option<Self> {
        match (request.method(), request.uri().path()) {
            (&Method::GET, "/v1/alive") => Some(Self::Alive),
            (&Method::GET, "/v1/ready") => Some(Self::Ready),
            (&Method::GET, "/v1/unready") => Some(Self::Unready),
            (&Method::GET, "/metrics" | "/v1/metrics") => Some(Self::Metrics),
            _ => None,
        }
    }
}

impl Front {
    pub(super) async fn probe(
        self: &Arc<Self>,
        probe: Probe,
        request: &mut HttpRequest,
        visit: &Visit,
    ) -> Result<HttpResponse, Error> {
        match probe {
            Probe::Metrics => {
                self.check_scraper(request, visit).await?;
                return self.metrics().await;
            }
            // A gateway that answers at all is turning.
            Probe::Alive => _ = self.health(visit).await,
            Probe::Ready => {
                self.health(visit).await?;
                self.gauges
                    .actors
                    .check_ready(&self.config, clock::now().steady)?;
            }
            Probe::Unready => {
                self.health(visit).await?;
                let unready =
                    (self.gauges.actors).unready_worlds(&self.config, clock::now().steady)?;
                let worlds = Vec::from_iter(unready.map(|it| it.0));
                return Ok(respond(
                    200,
                    &json!({"node": self.config.name, "worlds": worlds}),
                ));
            }
        }
        Ok(respond(200, &json!({"node": self.config.name})))
    }

    /// Fails unless the request may read the metrics. Only the owner's token and the node's own metrics
    /// tokens are good without word from the directory.
    async fn check_scraper(&self, request: &mut HttpRequest, visit: &Visit) -> Result<(), Error> {
        // An address that has been guessing is not told whether this guess is right.
        visit.check(clock::now().steady)?;
        if routes::bearer_token(request).is_ok_and(|it| self.metrics_tokens.contains(it)) {
            return Ok(());
        }
        let (bearer, token) = self.authenticate(request, visit).await?;
        let permit = self.permit(&bearer, &token, ("", None), Need::Oversee);
        match timeout(METRICS_CHECK_TIMEOUT, permit).await {
            Ok(Ok(())) => self.gauges.actors.check(&bearer),
            Ok(Err(error)) if error.code != ErrorCode::Unavailable => Err(error),
            Ok(Err(_)) | Err(_) => Err(ErrorCode::Unavailable.because(
                "this node cannot check with the directory that the token is still good; to read \
                 metrics in an outage, use the secret in the node's --metrics-token-file",
            )),
        }
    }

    async fn health(&self, visit: &Visit) -> Result<(), Error> {
        visit.arrive()?;
        let request = Request {
            nonce: None,
            world: String::new(),
            token: None,
            address: None,
            kind: RequestKind::Health,
        };
        self.ask(Box::new(request)).await.map(drop)
    }

    /// With hundreds of worlds the page takes long enough to hold up other requests.
    async fn metrics(self: &Arc<Self>) -> Result<HttpResponse, Error> {
        let front = self.clone();
        let write = move || front.gauges.page(&front.threads, &front.address_limiter);
        let page = tokio::task::spawn_blocking(write).await;
        let page = page.map_err(|error| ErrorCode::Unavailable.because(error.to_string()))?;
        let response = hyper::Response::builder().header(CONTENT_TYPE, PROMETHEUS_TEXT);
        Ok(response.body(page.into()).expect("the header is valid"))
    }
}
