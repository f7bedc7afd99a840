//! An operator who never waits for a quiet moment: to change the schema, move a read copy or revoke
//! a token.

use std::collections::VecDeque;
use std::path::PathBuf;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Seat, sleep_ms};
use crate::editions::{EDITIONS, destroyed};
use crate::http::{Http, PATIENCE, Response, Target};
use crate::limits::PROGRESS;
use crate::record::Note;
use crate::watch::Watch;

/// How many revoked tokens go on being tried. The older ones meet disks that were rolled back.
const TRIED_TOKENS: usize = 8;

/// What the operator works with.
pub(crate) struct Tools {
    editions: Vec<Vec<u8>>,
    pub binary: PathBuf,
    pub archive: String,
}

impl Tools {
    pub(crate) fn gather(binary: PathBuf, archive: String) -> Result<Self> {
        let editions = EDITIONS.into_iter().map(reprise_builder::bundled_module);
        Ok(Self {
            editions: editions.collect::<Result<_>>()?,
            binary,
            archive,
        })
    }
}

/// What has come of one world's publishes, by edition.
#[derive(Default)]
struct Attempts {
    /// The last that succeeded.
    published: Option<usize>,
    /// Those that a node may have had and did not answer, and so may yet be logged.
    unsettled: Vec<usize>,
}

impl Attempts {
    /// Whether one of those can have cancelled a publish of this edition. Each can do so once.
    fn blame(&mut self, cancelled: usize) -> bool {
        let may_be_live = |edition: usize| {
            self.published.is_none_or(|it| it == edition)
                || self.unsettled.iter().filter(|&&it| it == edition).count() > 1
        };
        let rival = (self.unsettled.iter()).position(|&it| it != cancelled && may_be_live(it));
        rival.map(|it| self.unsettled.remove(it)).is_some()
    }
}

pub(super) fn upgrade(mut seat: Seat, tools: &Tools) {
    let http = Http::new(&seat.target, &seat.world, PROGRESS);
    let path = format!("publish?destroy={0}&reuse={0}", destroyed());
    let mut attempts = Attempts::default();
    while !seat.is_stopping() {
        sleep_ms(seat.random.random_range(0..4000));
        let edition = Vec::from_iter(0..tools.editions.len());
        let edition = *edition.choose(&mut seat.random).expect("there are some");
        let Some(response) = http.deliver(seat.any_node(), &path, &tools.editions[edition]) else {
            continue;
        };
        let note = match response {
            Response::Done(body) => {
                attempts.published = Some(edition);
                match body["position"].as_u64() {
                    Some(position) => Note::Upgraded { position },
                    None => Note::Nonsense(body.to_string()),
                }
            }
            Response::Refused => continue,
            Response::Unknown => {
                attempts.unsettled.push(edition);
                continue;
            }
            // By an earlier attempt, which a paused node had held.
            Response::Nonsense(what) if what.contains("superseded") => continue,
            // The same, if that one's edition was live.
            Response::Nonsense(what)
                if what.contains("published again") && attempts.blame(edition) =>
            {
                continue;
            }
            other => Note::Nonsense(format!("a publish got {other:?}")),
        };
        seat.note(note);
    }
}

/// Gives the world read copies and takes them away. The other clients come upon them by chance.
pub(super) fn shuffle_read_copies(mut seat: Seat) {
    let http = seat.http();
    while !seat.is_stopping() {
        sleep_ms(seat.random.random_range(0..3000));
        let listing = http.ask_cluster("GET", seat.any_node(), "nodes").done();
        let nodes = listing.as_ref().and_then(|it| it["nodes"].as_array());
        let node = nodes.and_then(|it| it.choose(&mut seat.random));
        if let Some(name) = node.and_then(|it| it["name"].as_str()) {
            let method = if seat.one_in(2) { "PUT" } else { "DELETE" };
            let path = format!("worlds/{}/copies/{name}", seat.world);
            // It is refused for a node that votes.
            http.ask_cluster(method, seat.any_node(), &path);
        }
    }
}

pub(super) fn revoke(mut seat: Seat) {
    let mut revoked = VecDeque::new();
    while !seat.is_stopping() {
        revoked.extend(use_and_revoke(&mut seat));
        revoked.drain(..revoked.len().saturating_sub(TRIED_TOKENS));
        for holder in revoked.iter().rev() {
            for node in 0..holder.nodes() {
                let was_accepted = match query(holder, node) {
                    Response::Done(_) => true,
                    Response::Nonsense(what) if what.starts_with("401") => false,
                    _ => continue,
                };
                seat.note(Note::TriedRevoked { node, was_accepted });
            }
            if seat.is_stopping() {
                return;
            }
        }
        sleep_ms(200);
    }
}

/// Returns the holder of a token that worked, and whose revocation was then seen to be committed.
fn use_and_revoke(seat: &mut Seat) -> Option<Http> {
    let owner = seat.http();
    let path = format!("tokens/chaos-{}", seat.random.random::<u64>());
    let rights = br#"{"worlds": ["*"], "write": false}"#;
    let issued = (owner.tell_cluster("POST", seat.any_node(), &path, rights)).done()?;
    let target = Target {
        token: issued["token"].as_str()?.into(),
        ..seat.target.clone()
    };
    let holder = Http::new(&target, &seat.world, PATIENCE);
    let answers = (0..holder.nodes()).filter_map(|node| query(&holder, node).done());
    let has_worked = answers.count() > 0;

    // The acknowledgement waits for leases to run out. A new request must be refused before that.
    let is_revoked = (0..owner.nodes()).any(|_| {
        let node = seat.any_node();
        let acknowledged = owner.ask_cluster("DELETE", node, &path).done();
        let listed = acknowledged.or_else(|| owner.ask_cluster("GET", node, "tokens").done());
        let is_it = |it: &serde_json::Value| it["identity"] == issued["identity"];
        listed.is_some_and(|it| (it["tokens"].as_array()).is_some_and(|it| !it.iter().any(is_it)))
    });
    (has_worked && is_revoked).then_some(holder)
}

fn query(holder: &Http, node: usize) -> Response {
    holder.post(node, "sql?freshness=local", Watch::Head.sql().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_publish_takes_an_unanswered_one_of_an_edition_that_may_be_live() {
        let excuses = |unsettled: &[usize]| {
            let (published, unsettled) = (Some(0), unsettled.to_vec());
            let mut attempts = Attempts {
                published,
                unsettled,
            };
            (0..9).filter(|_| attempts.blame(1)).count()
        };

        assert_eq!([&[][..], &[1, 1], &[2]].map(excuses), [0; 3]);
        assert_eq!([&[0][..], &[2, 2], &[1, 2, 0]].map(excuses), [1; 3]);
    }
}
