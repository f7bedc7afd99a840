//! Which node to try next, and when.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use reprise_types::Moment;

use crate::limits::{
    FAILURE_REMEMBERED, FIRST_BACKOFF, FIRST_DECLINE, FRONT_DOOR_TRIES, MAX_BACKOFF,
    MAX_DECLINE_DOUBLINGS, SILENCE_REMEMBERED, SILENT_NODE_SHUNNED,
};

/// Every node that the client knows of, in an order of its own, so that clients spread out.
#[derive(Debug)]
pub(super) struct Nodes {
    known: Vec<Node>,
    /// Those that were last said to serve the world.
    serving: Vec<String>,
    /// The first to turn the token down since the client was last welcomed.
    denier: Option<String>,
    /// The given URL that last welcomed the client, if it is no node's own: a load balancer, most likely.
    front_door: Option<String>,
}

#[derive(Debug)]
struct Node {
    url: String,
    /// Given by the user, and so never forgotten.
    is_given: bool,
    has_welcomed: bool,
    /// Since it last welcomed the client.
    failures: u32,
    last_failure: Option<Setback>,
    went_silent_at: Option<Moment>,
    /// Of all the nodes, the one whose turn comes first is tried.
    turn: Option<Moment>,
    /// Its invitations that were taken up since it last welcomed the client.
    invitations: u32,
    declined_until: Option<Moment>,
}

#[derive(Clone, Copy, Debug)]
struct Setback {
    at: Moment,
    /// It is not tried before this.
    rests_until: Moment,
}

impl Node {
    fn new(url: &str, is_given: bool) -> Self {
        Self {
            url: url.to_owned(),
            is_given,
            has_welcomed: false,
            failures: 0,
            last_failure: None,
            went_silent_at: None,
            turn: None,
            invitations: 0,
            declined_until: None,
        }
    }
}

impl Nodes {
    pub(super) fn new(urls: &[String], random: &mut impl Rng) -> Self {
        let mut nodes: Vec<_> = urls.iter().map(|url| Node::new(url, true)).collect();
        nodes.shuffle(random);
        Self {
            known: nodes,
            serving: Vec::new(),
            denier: None,
            front_door: None,
        }
    }

    /// Replaces the nodes that were learned before.
    pub(super) fn learn(&mut self, urls: &[String], random: &mut impl Rng) {
        self.known
            .retain(|node| node.is_given || urls.contains(&node.url));
        for url in urls {
            if self.find(url).is_none() {
                self.known.push(Node::new(url, false));
            }
        }
        self.known.shuffle(random);
        self.serving = urls.to_vec();
    }

    /// Whether to take up an invitation. One to a node that this client cannot reach would cost it
    /// a time-out each time.
    pub(super) fn accept_invitation(&mut self, url: &str, now: Moment) -> bool {
        if !self.open().any(|node| node.url == url) {
            return false;
        }
        let Some(node) = self.find(url) else {
            return false;
        };
        let rests_until = node.last_failure.map(|it| it.rests_until);
        if node.declined_until.max(rests_until) > Some(now) {
            return false;
        }
        let doublings = node.invitations.min(MAX_DECLINE_DOUBLINGS);
        node.declined_until = Some(now + FIRST_DECLINE * (1 << doublings));
        node.invitations = doublings + 1;
        true
    }

    /// Makes a node the next to be tried.
    pub(super) fn prefer(&mut self, url: &str) {
        self.known.sort_by_key(|node| node.url != url);
        self.known[0].turn = None;
    }

    /// Begins a search for another node. Old failures are forgotten, or all the clients that share a
    /// past would choose alike. Nodes that do not serve the world come after those that do.
    pub(super) fn begin_search(&mut self, now: Moment) {
        for node in &mut self.known {
            if !self.serving.is_empty() && !self.serving.contains(&node.url) {
                node.turn = node.turn.max(Some(now));
            } else if (node.last_failure)
                .is_none_or(|it| now >= it.rests_until + FAILURE_REMEMBERED)
            {
                node.turn = None;
            }
        }
    }

    /// The node to try next, and the time before which it should be left alone.
    pub(super) fn next(&self) -> Option<(&str, Option<Moment>)> {
        let node = self.open().min_by_key(|node| node.turn)?;
        Some((&node.url, node.last_failure.map(|it| it.rests_until)))
    }

    pub(super) fn count(&self) -> usize {
        self.known.len()
    }

    /// A node has turned the token down. Says whether another has too, or there is no other.
    pub(super) fn denied(&mut self, url: &str) -> bool {
        *self.denier.get_or_insert_with(|| url.to_owned()) != url || self.count() == 1
    }

    pub(super) fn welcomed(&mut self, url: &str, serving: &[String]) {
        (self.denier, self.front_door) = (None, None);
        let has_one_name = self.known.iter().filter(|it| it.is_given).count() == 1;
        if let Some(node) = self.find(url) {
            node.has_welcomed = true;
            (node.failures, node.invitations, node.declined_until) = (0, 0, None);
            self.front_door = (has_one_name && node.is_given && !serving.contains(&node.url))
                .then(|| url.to_owned());
        }
    }

    /// Rests a node for longer at each failure, and for at least as long as it `asked`.
    pub(super) fn failed(
        &mut self,
        url: &str,
        was_silent: bool,
        asked: Duration,
        now: Moment,
        random: &mut impl Rng,
    ) {
        let Some(node) = self.find(url) else { return };
        let backoff = (FIRST_BACKOFF * (1 << node.failures.min(16))).min(MAX_BACKOFF);
        let rests_until = now + asked + random.random_range(backoff / 2..=backoff);

        node.went_silent_at = was_silent.then_some(now);
        node.failures = node.failures.saturating_add(1);
        node.last_failure = Some(Setback {
            at: now,
            rests_until,
        });
        node.turn = Some(match was_silent {
            true => rests_until + SILENT_NODE_SHUNNED,
            false => rests_until,
        });
    }

    /// Nodes seldom die together. So if another has just been silent, one that is known to be within reach is more
    /// likely slow than dead, and giving up on it too would only add to the load.
    pub(super) fn may_be_crowded(&self, url: &str, now: Moment) -> bool {
        let is_recent = |at| now.since(at) < SILENCE_REMEMBERED;
        (self.known.iter()).any(|it| it.url == url && (it.is_given || it.has_welcomed))
            && (self.known.iter())
                .any(|it| it.url != url && it.went_silent_at.is_some_and(is_recent))
    }

    /// Whether every node has failed of late, when time-outs are `stretch` times as long as usual.
    pub(super) fn have_all_failed(&self, stretch: u32, now: Moment) -> bool {
        let is_recent = |setback: Setback| now.since(setback.at) < FAILURE_REMEMBERED * stretch;
        (self.known.iter()).all(|node| node.last_failure.is_some_and(is_recent))
    }

    /// Those that are worth trying. Behind a load balancer the nodes' own URLs are usually out of reach, and each
    /// would cost a time-out.
    fn open(&self) -> impl Iterator<Item = &Node> {
        let is_door = |node: &&Node| self.front_door.as_ref() == Some(&node.url);
        let door = self.known.iter().find(is_door);
        let is_door_open = door
            .is_some_and(|it| it.failures < FRONT_DOOR_TRIES && !self.serving.contains(&it.url));
        (self.known.iter()).filter(move |node| !is_door_open || node.is_given || node.has_welcomed)
    }

    fn find(&mut self, url: &str) -> Option<&mut Node> {
        self.known.iter_mut().find(|node| node.url == url)
    }
}
