//! Finding the messages that a world has forgotten, when the log that held them is gone.
//!
//! Each world counts the messages that it has run for another, and those of its own that the other has run.
//! After a rewind or an accepted loss, a peer that counts more than the world does has outlived those messages.

use std::time::Duration;

use serde::Serialize;
use serde_json::{Value as Json, json};

use crate::api::{Request, Target};
use crate::output::{list, plain};

const MAX_PEERS: usize = 128;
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

/// Asks the worlds that this one has last dealt with. If they know it by a `former` history, that has the
/// `nonce`, `peers` and `queues` that the route `outside` would give for it.
pub(crate) fn disagreements(world: &Target, former: Option<Json>) -> Vec<Disagreement> {
    let describe = |name: &str| {
        let target = Target::named(name.to_owned(), world.cluster.clone());
        target.send(Request::get("outside").within(TIMEOUT))
    };
    let own = || {
        former
            .clone()
            .or_else(|| describe(&world.world).ok())
            .unwrap_or_default()
    };
    let first = own();
    let peers = list(&first["peers"]).iter().map(|it| plain(&it["world"]));
    let receivers = list(&first["queues"]).iter().map(|it| plain(&it["to"]));
    let is_other_world =
        |name: &String| *name != world.world && crate::api::path_step(name).is_ok();
    let names =
        std::collections::BTreeSet::from_iter(peers.chain(receivers).filter(is_other_world));

    let answers = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            names
                .iter()
                .take(MAX_PEERS)
                .map(|it| scope.spawn(|| describe(it))),
        );
        Vec::from_iter(
            threads
                .into_iter()
                .map(|it| it.join().expect("asking does not panic")),
        )
    });
    // The world is read again after its peers, so a message that passes meanwhile is never taken for a forgotten one.
    let own = own();
    let compared = names.into_iter().zip(answers).filter_map(|(peer, answer)| {
        let counts = match answer {
            Err(refusal) if refusal.is_not_found() => return None,
            answer => answer
                .ok()
                .filter(|_| !own.is_null())
                .and_then(|it| forgotten(&own, &peer, &it)),
        };
        let (sent, received) = counts.unzip();
        (counts != Some((0, 0))).then_some(Disagreement {
            peer,
            sent,
            received,
        })
    });
    compared.collect()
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
    let waiting = match list(&own["queues"]).iter().find(|it| it["to"] == name) {
        Some(queue) => queue["waiting"].as_u64()?,
        None if own["more_peers"] == true => own["outbox"]["waiting"].as_u64()?,
        None => 0,
    };
    Some((
        count(peer, own, "received")?.saturating_sub(count(own, peer, "delivered")? + waiting),
        count(peer, own, "delivered")?.saturating_sub(count(own, peer, "received")?),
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

/// What [`disagreements`] needs to know of a history that is about to be replaced.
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
