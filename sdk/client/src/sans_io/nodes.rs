//! Which node to try next, and when.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use reprise_types::Moment;

use crate::limits::{FAILURE_REMEMBERED, FIRST_BACKOFF, MAX_BACKOFF, SILENT_NODE_SHUNNED};

/// Every node that the client knows of, in an order of its own, so that clients spread out.
#[derive(Debug)]
pub(super) struct Nodes(Vec<Node>);

#[derive(Debug)]
struct Node {
    url: String,
    /// Given by the user, and so never forgotten.
    is_given: bool,
    /// Since it last welcomed the client.
    failures: u32,
    last_failure: Option<Setback>,
}

#[derive(Clone, Copy, Debug)]
struct Setback {
    at: Moment,
    /// It is not tried before this.
    rests_until: Moment,
    /// Of all the nodes, the one whose turn comes first is tried.
    turn: Moment,
}

impl Node {
    fn new(url: &str, is_given: bool) -> Self {
        Self {
            url: url.to_owned(),
            is_given,
            failures: 0,
            last_failure: None,
        }
    }
}

impl Nodes {
    pub(super) fn new(urls: &[String], random: &mut impl Rng) -> Self {
        let mut nodes: Vec<_> = urls.iter().map(|url| Node::new(url, true)).collect();
        nodes.shuffle(random);
        Self(nodes)
    }

    /// Replaces the nodes that were learned before.
    pub(super) fn learn(&mut self, urls: &[String], random: &mut impl Rng) {
        (self.0).retain(|node| node.is_given || urls.contains(&node.url));
        for url in urls {
            if self.find(url).is_none() {
                self.0.push(Node::new(url, false));
            }
        }
        self.0.shuffle(random);
    }

    /// The node to try next, and the time before which it should be left alone.
    pub(super) fn next(&self) -> Option<(&str, Option<Moment>)> {
        let turn = |node: &&Node| node.last_failure.map(|it| it.turn);
        let node = self.0.iter().min_by_key(turn)?;
        Some((&node.url, node.last_failure.map(|it| it.rests_until)))
    }

    pub(super) fn welcomed(&mut self, url: &str) {
        if let Some(node) = self.find(url) {
            node.failures = 0;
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

        node.failures = node.failures.saturating_add(1);
        node.last_failure = Some(Setback {
            at: now,
            rests_until,
            turn: match was_silent {
                true => rests_until + SILENT_NODE_SHUNNED,
                false => rests_until,
            },
        });
    }

    /// Whether every node has failed of late, when time-outs are `stretch` times as long as usual.
    pub(super) fn have_all_failed(&self, stretch: u32, now: Moment) -> bool {
        let is_recent = |setback: Setback| now.since(setback.at) < FAILURE_REMEMBERED * stretch;
        (self.0.iter()).all(|node| node.last_failure.is_some_and(is_recent))
    }

    fn find(&mut self, url: &str) -> Option<&mut Node> {
        self.0.iter_mut().find(|node| node.url == url)
    }
}
