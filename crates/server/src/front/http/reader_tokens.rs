//! Telling an administrator's tools which token to show each node. It goes by this node's directory as it stands,
//! since the tools for recovery need it while the directory is down.

use reprise_auth::Need;
use reprise_types::{Error, ErrorCode};
use serde_json::{Map, Value as Json, json};

use super::{Front, HttpRequest, HttpResponse, respond};
use crate::front::address_limiter::Visit;

impl Front {
    /// By URL: null for a node that votes, and for a reader a token that only it takes. Whoever may not list
    /// the nodes is told only of the one that they name in `url`.
    pub(super) async fn reader_tokens(
        &self,
        url: Option<String>,
        request: &mut HttpRequest,
        visit: &Visit,
    ) -> Result<HttpResponse, Error> {
        let (bearer, token) = self.authenticate(request, visit).await?;
        if !bearer.identity.is_owner() {
            return Err(ErrorCode::Forbidden.because("that needs an admin token"));
        }
        // Any grant will do, since the reader checks it at each use.
        let may_list = match self
            .permit(&bearer, &token, ("", None), Need::Oversee)
            .await
        {
            Err(error) if error.code != ErrorCode::Forbidden => return Err(error),
            verdict => verdict.is_ok(),
        };
        let members = self.gauges.actors.members(&self.config).into_iter();
        let members = members.filter(|(node, _)| may_list || url.as_ref() == Some(&node.url));
        let tokens = members.filter_map(|(node, is_reader)| {
            let token = match is_reader {
                true => self.config.auth.token_for_reader(&token, node.id)?.into(),
                false => Json::Null,
            };
            Some((node.url, token))
        });
        Ok(respond(200, &json!({"tokens": Map::from_iter(tokens)})))
    }
}
