//! Telling an administrator's tools which token to show each node. It goes by this node's directory as it stands,
//! since the tools for recovery need it while the directory is down.

use reprise_auth::Need;
use reprise_types::{Error, ErrorCode};
use serde_json::{Map, Value as Json, json};

use super::{Front, HttpRequest, HttpResponse, respond};
use crate::front::address_limiter::Visit;

impl Front {
    /// By URL: null for a node that votes, and for a reader a token that only it takes.
    pub(super) async fn reader_tokens(
        &self,
        request: &mut HttpRequest,
        visit: &Visit,
    ) -> Result<HttpResponse, Error> {
        let (bearer, token) = self.authenticate(request, visit).await?;
        if !bearer.identity.is_owner() {
            return Err(ErrorCode::Forbidden.because("that needs an admin token"));
        }
        // Any grant will do, since the reader checks it at each use.
        if let Err(error) = self.permit(&bearer, &token, ("", None), Need::Look).await
            && error.code != ErrorCode::Forbidden
        {
            return Err(error);
        }
        let members = self.gauges.actors.members(&self.config).into_iter();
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
