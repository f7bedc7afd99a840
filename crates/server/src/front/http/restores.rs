//! The routes by which `reprise restore` writes its record, fences worlds and fills names.

use reprise_directory::{Place, RECORD_PART_BYTES};
use reprise_node::{FleetRequest, RecoveryRequest, RequestKind, RestoreRequest};
use reprise_types::{Error, Position, WorldNonce, wire};

use super::HttpRequest;
use super::options::{flag, malformed, parameter};
use super::routes::{body, unknown_path};
use crate::limits::{MAX_RESTORE_BYTES, MAX_RESTORE_PARTS};

/// A request under `/v1/restores`.
pub(super) async fn request(http: &mut HttpRequest, steps: &[&str]) -> Result<RequestKind, Error> {
    let id = |text: &str| {
        text.parse()
            .map_err(|_| malformed("a restore's id is a number"))
    };
    Ok(RequestKind::Restores(
        match (http.method().clone().as_str(), steps) {
            ("GET", []) => RestoreRequest::Ledger,
            ("GET", ["allowance"]) => RestoreRequest::Allowance,
            ("POST", ["allowance", "room"]) => {
                let request =
                    wire::decode_within(&body(http, MAX_RESTORE_BYTES).await?, MAX_RESTORE_PARTS);
                RestoreRequest::Room(request.map_err(|_| malformed("use `reprise restore`"))?)
            }
            ("POST", ["archived"]) => RestoreRequest::AwaitArchive,
            ("PUT", [restore, "parts", index]) => RestoreRequest::Stage {
                restore: id(restore)?,
                index: index
                    .parse()
                    .map_err(|_| malformed("parts are numbered from 0"))?,
                bytes: body(http, RECORD_PART_BYTES).await?.into(),
            },
            ("POST", [restore]) => RestoreRequest::Commit {
                restore: id(restore)?,
                parts: parameter(http, "parts")?
                    .ok_or_else(|| malformed("say how many, as in `?parts=1`"))?,
            },
            ("PUT", [restore, "fences"]) => RestoreRequest::RenewFences(id(restore)?),
            ("DELETE", [restore]) => RestoreRequest::LiftFences(id(restore)?),
            _ => return Err(unknown_path(http)),
        },
    ))
}

/// A restore's fence, or with no restore's id that of a rewind.
pub(super) fn fence(http: &HttpRequest) -> Result<RequestKind, Error> {
    Ok(match parameter(http, "restore")? {
        Some(restore) if flag(http, "force")? => {
            RequestKind::Restores(RestoreRequest::ForceFence(restore))
        }
        Some(restore) => RequestKind::Restores(RestoreRequest::Fence(restore)),
        None => RequestKind::Recover(RecoveryRequest::Fence(true)),
    })
}

/// The creation of a world, if it fills a pending name.
pub(super) fn filling(http: &HttpRequest) -> Result<Option<RequestKind>, Error> {
    let Some(nonce) = parameter::<String>(http, "fill")? else {
        return Ok(None);
    };
    let WorldNonce(life) = nonce.parse().map_err(malformed)?;
    let position = parameter(http, "position")?.map(Position);
    let position = position.ok_or_else(|| malformed("say which state, as in `&position=7`"))?;
    Ok(Some(RequestKind::Fleet(FleetRequest::Fill {
        source: Place { life, position },
        bytes: parameter(http, "bytes")?.unwrap_or(0),
        is_forced: flag(http, "force")?,
    })))
}

/// The wait for one world's archive, or the deletion of a pending name.
pub(super) fn of_name(http: &HttpRequest) -> Result<RequestKind, Error> {
    Ok(RequestKind::Restores(match http.method().as_str() {
        "DELETE" => RestoreRequest::DeletePending,
        _ => RestoreRequest::AwaitWorldArchive(Position(parameter(http, "position")?.unwrap_or(0))),
    }))
}
