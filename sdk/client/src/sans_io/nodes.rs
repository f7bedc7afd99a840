//! Which node to try next, and when.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use reprise_types::Moment;

use crate::limits::{
    FAILURE_REMEMBERED, FIRST_BACKOFF, MAX_BACKOFF, MOVES_SPREAD_OVER, SILENT_NODE_SHUNNED,
};

/// Every node that the client knows of, in an order of its own, so that clients spread out.
#[derive(Debug)]
pub(super) struct Nodes {
    known: Vec<Node>,
    /// Those that were last said to serve the world.
    serving: Vec<String>,
    /// When to leave a healthy node, and for which.
    planned_move: Option<(Moment, String)>,
}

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
        Self {
            known: nodes,
            serving: Vec::new(),
            planned_move: None,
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
        self.planned_move.take_if(|(_, to)| !urls.contains(to));
    }

    /// Draws one of the nodes that now serve the world, and plans a move if that one is new. As
    /// every client does so, a new node gets its even share and no one else moves.
    pub(super) fn consider_moving(&mut self, urls: &[String], now: Moment, random: &mut impl Rng) {
        if let Some(url) = urls
            .choose(random)
            .filter(|url| !self.serving.contains(url))
        {
            let wait = random.random_range(Duration::ZERO..=MOVES_SPREAD_OVER);
            self.planned_move = Some((now + wait, url.clone()));
        }
    }

    pub(super) fn move_due_at(&self) -> Option<Moment> {
        self.planned_move.as_ref().map(|(at, _)| *at)
    }

    /// If a move is due, makes its node the next to be tried, and returns its URL.
    pub(super) fn take_move(&mut self, now: Moment) -> Option<String> {
        let (_, url) = self.planned_move.take_if(|(at, _)| *at <= now)?;
        self.known.sort_by_key(|node| node.url != url);
        self.find(&url)?.last_failure = None;
        Some(url)
    }

    /// The node to try next, and the time before which it should be left alone.
    pub(super) fn next(&self) -> Option<(&str, Option<Moment>)> {
        let turn = |node: &&Node| node.last_failure.map(|it| it.turn);
        let node = self.known.iter().min_by_key(turn)?;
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
        (self.known.iter()).all(|node| node.last_failure.is_some_and(is_recent))
    }

    fn find(&mut self, url: &str) -> Option<&mut Node> {
        self.known.iter_mut().find(|node| node.url == url)
    }
}
