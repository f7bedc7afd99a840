//! The terms of a template or a match, as a request gives them.

use reprise_directory::Template;
use reprise_node::{FleetRequest, RequestKind};
use reprise_types::settings::MatchTerms;
use reprise_types::{Error, Identity};

use super::HttpRequest;
use super::options::{flag, malformed, parameter};

const DEFAULT_MAX_MATCHES: u32 = 1000;
const DEFAULT_EXPIRE_AFTER_S: u32 = 60;

pub(super) fn set_template(http: &HttpRequest) -> Result<RequestKind, Error> {
    let terms = Template {
        max_matches: parameter(http, "max_matches")?.unwrap_or(DEFAULT_MAX_MATCHES),
        per_player: parameter(http, "per_player")?.unwrap_or(0),
        admits_guests: flag(http, "guests")?,
        expire_after_s: parameter(http, "expire_after_s")?.unwrap_or(DEFAULT_EXPIRE_AFTER_S),
        ..Template::default()
    };
    match terms.per_player {
        0 if terms.admits_guests => Err(malformed(
            "guests can make matches only if players can; say how many each may have",
        )),
        1.. if terms.expire_after_s == 0 => Err(malformed(
            "matches that players make must expire, since players cannot delete them",
        )),
        _ => Ok(RequestKind::Fleet(FleetRequest::SetTemplate(Some(terms)))),
    }
}

pub(super) fn adopt(http: &HttpRequest) -> Result<RequestKind, Error> {
    let creator = parameter::<String>(http, "creator")?.and_then(|it| Identity::parse(&it));
    Ok(RequestKind::Fleet(FleetRequest::AdoptMatch(MatchTerms {
        template: parameter(http, "template")?,
        creator: creator
            .ok_or_else(|| malformed("`creator` is an identity, of 32 hexadecimal digits"))?,
        expire_after_s: parameter(http, "expire_after_s")?.unwrap_or(DEFAULT_EXPIRE_AFTER_S),
    })))
}
