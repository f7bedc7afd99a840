//! Where a world's log ends in the archive, for `reprise node lost`. A node can say, since it has the store's keys.

use std::sync::Arc;

use reprise_archive::{Archive, Bucket};
use reprise_types::membership::EntryId;
use reprise_types::{Error, ErrorCode, Identity, LogIndex};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::options::{malformed, parameter};
use super::{Front, HttpRequest, HttpResponse, respond};
use crate::front::address_limiter::Visit;

/// The last entry that the archive has of a world.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveEnd {
    /// The life that it is in, as `reprise restore --life` takes it.
    pub life: String,
    /// The epoch counts too, since a longer log may end in entries that were never committed.
    pub last: EntryId,
}

impl ArchiveEnd {
    /// That of the world with this name and nonce, if the archive has any of its log. It blocks.
    pub fn find(bucket: &Arc<dyn Bucket>, name: &str, nonce: u64) -> anyhow::Result<Option<Self>> {
        let mut lives = Archive::lives(bucket, name)?.into_iter();
        let Some(archive) = lives.rfind(|it| it.life().nonce == nonce) else {
            return Ok(None);
        };
        // Listing from the newest snapshot on spares a long history.
        let snapshot = archive.snapshots()?.pop().map_or(0, |it| it.index.0);
        let mut segments = archive.segments(LogIndex(snapshot.saturating_sub(1)))?;
        if segments.is_empty() {
            segments = archive.segments(LogIndex(0))?;
        }
        let Some(segment) = segments.pop() else {
            return Ok(None);
        };
        let (index, last) = (segment.last, archive.read(segment)?.entries.pop());
        Ok(last.map(|it| Self {
            life: archive.life().to_string(),
            last: EntryId {
                epoch: it.epoch,
                index,
            },
        }))
    }
}

/// The name and the nonce of the world that a request is about.
pub(super) fn subject(request: &HttpRequest) -> Result<(String, u64), Error> {
    let is_name = |name: &String| {
        name == Archive::DIRECTORY || !name.is_empty() && !name.contains(['/', '\\', '.'])
    };
    let name = parameter(request, "world")?.filter(is_name);
    (name.zip(parameter(request, "nonce")?))
        .ok_or_else(|| malformed("give a world's name in `world`, and its `nonce`"))
}

impl Front {
    pub(super) async fn archive_end(
        &self,
        (name, nonce): (String, u64),
        request: &mut HttpRequest,
        visit: &Visit,
    ) -> Result<HttpResponse, Error> {
        let (bearer, _) = self.authenticate(request, visit).await?;
        if bearer.identity != Identity::OWNER {
            return Err(ErrorCode::Forbidden.because("that needs the cluster's own admin token"));
        }
        let archiving = self.config.archiving.as_ref();
        let bucket = archiving.map(|it| it.bucket.clone());
        let bucket = bucket.ok_or_else(|| malformed("this node has no archive"))?;

        let found = tokio::task::spawn_blocking(move || ArchiveEnd::find(&bucket, &name, nonce));
        let end = found.await.unwrap_or_else(|it| Err(it.into()));
        let end = end.map_err(|it| ErrorCode::Unavailable.because(format!("{it:#}")))?;
        Ok(respond(200, &json!(end)))
    }
}
