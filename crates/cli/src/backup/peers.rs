//! Finding the messages that a world has forgotten, when the log that held them is gone.
//!
//! Each world counts the messages that it has run for another, and those of its own that the other has run.
//! After a rewind or an accepted loss, a peer that counts more than the world does has outlived those messages.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde_json::{Value as Json, json};

use super::jobs::{REQUESTS, side_by_side};
use crate::api::{Cluster, Refusal, Request, Target};
use crate::output::{list, plain};

/// A peer may have stopped too.
const TIMEOUT: Duration = Duration::from_secs(5);

/// What one peer remembers and the world does not. While messages are on their way, there may be more.
#[derive(Debug, PartialEq, Serialize)]
pub(crate) struct Disagreement {
    peer: String,
    /// The world's messages that ran there. Both are `None` if the peer could not tell.
    sent: Option<u64>,
    /// The peer's messages that it was told had run in the world.
    received: Option<u64>,
}

/// What each world of a cluster remembers of the others, by its name. It is null for one that did not answer.
///
/// Every world is asked, since one that has lost some of its past may have forgotten a peer altogether.
#[derive(Default)]
pub(crate) struct Records(BTreeMap<String, Json>);

impl Records {
    pub(crate) fn of(cluster: &Cluster) -> Result<Self> {
        let listed = cluster.send(&Request::get("worlds"))?;
        let names = list(&listed["worlds"]).iter().map(|it| plain(&it["name"]));
        let records = side_by_side(Vec::from_iter(names), REQUESTS, |name| {
            Ok(match ask(&Target::named(name.clone(), cluster.clone())) {
                Err(refusal) if refusal.is_not_found() || refusal.is_forbidden() => None,
                answer => Some((name, answer.unwrap_or_default())),
            })
        })?;
        Ok(Self(records.into_iter().flatten().collect()))
    }

    /// The same for a command that has done its work, and must not fail now.
    pub(crate) fn or_none(cluster: &Cluster) -> Self {
        Self::of(cluster).unwrap_or_else(|error| {
            eprintln!(
                "note: the other worlds could not be asked which messages they remember: {error:#}"
            );
            Self::default()
        })
    }

    /// What the others remember and this world does not. If they know it by a `former` history, that has the
    /// `nonce`, `peers` and `queues` that the route `outside` would give for it.
    pub(crate) fn disagreements(&self, world: &Target, former: Option<Json>) -> Vec<Disagreement> {
        // The world is read after its peers, so a message that passes meanwhile is never taken for a forgotten one.
        let own = former.or_else(|| ask(world).ok()).unwrap_or_default();
        let others = self.0.iter().filter(|it| *it.0 != world.world);
        let compared = others.filter_map(|(peer, record)| {
            let is_known = list(&own["peers"]).iter().any(|it| it["world"] == *peer)
                || list(&own["queues"]).iter().any(|it| it["to"] == *peer);
            let counts = match own.is_null() || record.is_null() {
                true => is_known.then_some(None)?,
                false => forgotten(&own, peer, record),
            };
            let (peer, (sent, received)) = (peer.clone(), counts.unzip());
            (counts != Some((0, 0))).then_some(Disagreement {
                peer,
                sent,
                received,
            })
        });
        compared.collect()
    }
}

/// Keeps only what is compared, since a fleet's answers are all held at once.
fn ask(world: &Target) -> Result<Json, Refusal> {
    let mut answer = world.send(Request::get("outside").within(TIMEOUT))?;
    let kept = ["nonce", "peers", "more_peers", "queues", "outbox"];
    Ok(kept.map(|it| (it, answer[it].take())).into_iter().collect())
}

/// How many messages the world has forgotten sending to a peer, and receiving from it. It is `None` if either
/// has so many peers that it does not list the other.
fn forgotten(own: &Json, name: &str, peer: &Json) -> Option<(u64, u64)> {
    let count = |of: &Json, about: &Json, what: &str| match list(&of["peers"])
        .iter()
        .find(|it| it["nonce"] == about["nonce"])
    {
        Some(record) => record[what].as_u64(),
        None => (of["more_peers"] != true).then_some(0),
    };
    let theirs = (
        count(peer, own, "received")?,
        count(peer, own, "delivered")?,
    );
    if theirs == (0, 0) {
        return Some(theirs);
    }
    let waiting = match list(&own["queues"]).iter().find(|it| it["to"] == name) {
        Some(queue) => queue["waiting"].as_u64()?,
        None if own["more_peers"] == true => own["outbox"]["waiting"].as_u64()?,
        None => 0,
    };
    Some((
        theirs
            .0
            .saturating_sub(count(own, peer, "delivered")? + waiting),
        theirs.1.saturating_sub(count(own, peer, "received")?),
    ))
}

impl std::fmt::Display for Disagreement {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let peer = &self.peer;
        match self.sent.zip(self.received) {
            Some((sent, received)) => write!(
                out,
                "{peer} keeps the effects of messages that this world has forgotten: at least {sent} to it, and {received} from it"
            ),
            None => write!(
                out,
                "{peer} could not tell whether this world has forgotten messages between them"
            ),
        }
    }
}

/// What [`Records::disagreements`] needs to know of a history that is about to be replaced.
pub(super) fn record_of(outside: &reprise_world::outside::Outside) -> Json {
    let peers = outside.correspondents().map(|(nonce, it)| {
        json!({"world": it.name, "nonce": nonce.to_string(), "received": it.received, "delivered": it.delivered})
    });
    let queues = outside
        .outbox
        .queues()
        .map(|(name, it)| json!({"to": name, "waiting": it.count}));
    json!({
        "nonce": outside.address.nonce.to_string(),
        "peers": peers.collect::<Json>(),
        "queues": queues.collect::<Json>(),
        "waiting": outside.outbox.waiting(),
    })
}
