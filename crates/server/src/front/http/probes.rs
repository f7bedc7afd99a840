//! What supervisors, load balancers and Prometheus ask of a node.

use std::sync::Arc;

use hyper::Method;
use hyper::header::CONTENT_TYPE;
use reprise_auth::Need;
use reprise_node::{Request, RequestKind};
use reprise_types::{Error, ErrorCode};
use serde_json::json;
use tokio::time::timeout;

use super::{Front, HttpRequest, HttpResponse, respond};
use crate::front::address_limiter::Visit;
use crate::limits::METRICS_CHECK_TIMEOUT;

const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

pub(super) enum Probe {
    /// Whether the process is worth keeping, even if it cannot serve.
    Alive,
    /// Whether it serves every copy that it should.
    Ready,
    Metrics,
}

impl Probe {
    pub(super) fn of(request: &HttpRequest) -> Option<Self> {
        match (request.method(), request.uri().path()) {
            (&Method::GET | &Method::HEAD, "/v1/alive") => Some(Self::Alive),
            (&Method::GET | &Method::HEAD, "/v1/ready") => Some(Self::Ready),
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
                let (bearer, token) = self.authenticate(request, visit).await?;
                // The page is wanted most when no word can be had, and this node's listing must then do.
                let permit = self.permit(&bearer, &token, ("", None), Need::Oversee);
                if let Ok(Err(error)) = timeout(METRICS_CHECK_TIMEOUT, permit).await
                    && matches!(
                        error.code,
                        ErrorCode::Unauthenticated | ErrorCode::Forbidden
                    )
                {
                    return Err(error);
                }
                self.gauges.actors.check(&bearer)?;
                return self.metrics().await;
            }
            // A gateway that answers at all is turning.
            Probe::Alive => _ = self.health(visit).await,
            Probe::Ready => {
                self.health(visit).await?;
                self.gauges.actors.check_ready(&self.config)?;
            }
        }
        Ok(respond(200, &json!({"node": self.config.name})))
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
