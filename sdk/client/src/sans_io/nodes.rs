//! Which node to try next, and when.
//!
//! There is one back-off for all the nodes, since what makes one refuse usually troubles the rest, and each
//! attempt adds to it. But the first few that have not been tried yet are tried at once.
//!
//! A client that knows which nodes serve its world keeps to those. It asks one other, a stranger, only when
//! most of them have been out of reach for a while, since the world may have moved.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_types::{Error, ErrorCode, Moment};

use super::asked_pause;
use crate::limits::{
    BACKOFF, BACKOFF_DIVISOR, FAILURE_REMEMBERED, FIRST_DECLINE, FRONT_DOOR_TRIES,
    MAX_BACKOFF_WHILE_PRESENT, MAX_DECLINE_DOUBLINGS, PRESENCE, PROMPT_TRIES, SHUNNED,
    STRANGER_WAIT,
};

/// Every node that the client knows of.
#[derive(Debug)]
pub(super) struct Nodes {
    known: Vec<Node>,
    /// Those that were last said to serve the world.
    serving: Vec<String>,
    /// The first to turn the token down since the client was last welcomed.
    denier: Option<String>,
    /// The given URL that last welcomed the client, if it is no node's own: a load balancer, most likely.
    front_door: Option<String>,
    has_been_welcomed: bool,
    search: Option<Search>,
    random: ChaCha8Rng,
}

/// The time from when the client needs a node until it has one.
#[derive(Debug)]
struct Search {
    began: Moment,
    backoff_until: Option<Moment>,
    /// Which of the untried nodes need not wait for that.
    exempt: Exempt,
    failures: u32,
    /// When a stranger was last tried, or a node answered while most of the world's were in reach.
    informed_at: Moment,
    asks_stranger: bool,
    /// The strangers since then whose sockets have broken.
    passed_over: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Exempt {
    /// A newcomer has been told to wait.
    None,
    FirstFew,
    /// A node has denied the world or the token, and all must be asked before it is believed.
    All,
}

/// What went wrong with a node.
#[derive(Clone, Copy, Debug)]
pub(super) enum Failure<'a> {
    /// It has cost a wait already.
    Silent,
    /// The socket closed without a word, or did not open.
    Broken,
    Refused(&'a Error),
}

#[derive(Debug, Default)]
struct Node {
    url: String,
    /// Given by the user, and so never forgotten.
    is_given: bool,
    has_welcomed: bool,
    /// It has welcomed the client without being among the nodes that serve the world.
    is_proxy: bool,
    /// Since it last welcomed the client.
    failures: u32,
    failed_at: Option<Moment>,
    /// Whether it has failed in this search.
    is_tried: bool,
    /// Whether it last did so without a word.
    is_unreached: bool,
    /// It has asked to be left alone until then.
    rests_until: Option<Moment>,
    /// Of all the nodes, the one whose turn comes first is tried.
    turn: Option<Moment>,
    /// Settles a tie, so that clients spread out.
    lot: f64,
    /// Its invitations that were taken up since it last welcomed the client.
    invitations: u32,
    declined_until: Option<Moment>,
}

impl Nodes {
    pub(super) fn new(urls: &[String], seed: u64) -> Self {
        let mut nodes = Self {
            known: Vec::new(),
            serving: Vec::new(),
            denier: None,
            front_door: None,
            has_been_welcomed: false,
            search: None,
            random: ChaCha8Rng::seed_from_u64(!seed),
        };
        nodes.add(urls, true);
        nodes
    }

    /// Replaces the nodes that were learned before.
    pub(super) fn learn(&mut self, urls: &[String]) {
        (self.known).retain(|node| node.is_given || urls.contains(&node.url));
        self.add(urls, false);
        self.serving = urls.to_vec();
    }

    fn add(&mut self, urls: &[String], is_given: bool) {
        for url in urls {
            if self.find(url).is_none() {
                self.known.push(Node {
                    url: url.clone(),
                    is_given,
                    lot: self.random.random(),
                    ..Node::default()
                });
            }
        }
    }

    /// Whether to take up an invitation. One to a node that this client cannot reach would cost it
    /// a socket each time.
    pub(super) fn accept_invitation(&mut self, url: &str, now: Moment) -> bool {
        let is_open = self.open().any(|node| node.url == url);
        let Some(node) = self.find(url).filter(|_| is_open) else {
            return false;
        };
        if node.declined_until.max(node.rests_until) > Some(now) {
            return false;
        }
        let doublings = node.invitations.min(MAX_DECLINE_DOUBLINGS);
        node.declined_until = Some(now + FIRST_DECLINE * (1 << doublings));
        node.invitations = doublings + 1;
        true
    }

    /// Unless one is going on. Old failures are forgotten, or all the clients that share a past would choose alike.
    pub(super) fn begin_search(&mut self, now: Moment) {
        if self.search.is_some() {
            return;
        }
        self.search = Some(Search {
            began: now,
            backoff_until: None,
            exempt: Exempt::FirstFew,
            failures: 0,
            informed_at: now,
            asks_stranger: false,
            passed_over: 0,
        });
        for node in &mut self.known {
            (node.is_tried, node.is_unreached, node.lot) = (false, false, self.random.random());
            node.turn = node.turn.filter(|&turn| now < turn + FAILURE_REMEMBERED);
        }
    }

    pub(super) fn end_search(&mut self) {
        self.search = None;
    }

    /// For how long the client had been searching by then.
    fn searched_for(&self, at: Moment) -> Duration {
        (self.search.as_ref()).map_or(Duration::ZERO, |it| at.since(it.began))
    }

    fn is_present(&self, at: Moment) -> bool {
        self.has_been_welcomed && self.searched_for(at) < PRESENCE
    }

    /// How long a socket that is still opening holds up a try at `next`. That grows with the search. But a node that
    /// answers may serve at any moment, so it is held up no longer than by a present player's back-off.
    pub(super) fn head_start(&self, dialled_at: Moment, next: &str) -> Duration {
        let answers = |it: &Node| it.url == next && it.is_tried && !it.is_unreached;
        let longest = match self.is_present(dialled_at) && self.known.iter().any(answers) {
            true => MAX_BACKOFF_WHILE_PRESENT,
            false => BACKOFF.1,
        };
        self.searched_for(dialled_at).min(longest)
    }

    /// The node to try next, and the time before which it should be left alone. It is one that
    /// the client has a socket to only if there is no other.
    ///
    /// A node that `is_refusing` on an open socket will say when that ends, so another would only cost it a handshake.
    /// That is not so of a proxy, whose next socket may go to another node.
    pub(super) fn next(
        &self,
        is_in_use: impl Fn(&str) -> bool,
        is_refusing: impl Fn(&str) -> bool,
    ) -> Option<(&str, Option<Moment>)> {
        let search = self.search.as_ref()?;
        let is_awaited = |node: &Node| self.serving.contains(&node.url) && is_refusing(&node.url);
        let is_wanted = |node: &Node| {
            search.exempt == Exempt::All || self.is_stranger(node) == search.asks_stranger
        };
        let rank = |node: &Node| {
            (
                !is_wanted(node),
                is_awaited(node),
                is_in_use(&node.url),
                node.turn,
                node.lot.to_bits(),
            )
        };
        let node = self.open().min_by_key(|node| rank(node));
        let node = node.filter(|it| !is_awaited(it))?;
        let must_wait = match search.exempt {
            Exempt::None => true,
            Exempt::FirstFew => node.is_tried || search.failures >= PROMPT_TRIES,
            Exempt::All => node.is_tried,
        };
        let backoff_until = search.backoff_until.filter(|_| must_wait);
        Some((&node.url, node.rests_until.max(backoff_until)))
    }

    /// A world's only known node may be silent, which is no failure for a long time. So a stranger's turn is
    /// settled as that node is dialled.
    pub(super) fn dialled(&mut self, now: Moment) {
        let next_try = now + self.searched_for(now).min(BACKOFF.1);
        if let Some(search) = self.search.as_mut().filter(|_| self.serving.len() == 1) {
            search.asks_stranger |= next_try >= search.informed_at + STRANGER_WAIT;
        }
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
        (self.search, self.has_been_welcomed) = (None, true);
        let has_one_name = self.known.iter().filter(|it| it.is_given).count() == 1;
        if let Some(node) = self.find(url) {
            (node.has_welcomed, node.is_proxy) = (true, !serving.contains(&node.url));
            (node.failures, node.invitations, node.declined_until) = (0, 0, None);
            self.front_door = (has_one_name && node.is_given && !serving.contains(&node.url))
                .then(|| url.to_owned());
        }
    }

    pub(super) fn failed(&mut self, url: &str, failure: Failure<'_>, now: Moment) {
        let searched = self.searched_for(now);
        let is_stranger = self
            .known
            .iter()
            .any(|it| it.url == url && self.is_stranger(it));
        let is_present = self.is_present(now);
        let longest = match is_present {
            true => MAX_BACKOFF_WHILE_PRESENT,
            false => BACKOFF.1,
        };
        let backoff = (searched / BACKOFF_DIVISOR).clamp(BACKOFF.0, longest);
        let share = (1.0 + self.random.random::<f64>()) / 2.0;
        let backoff = Duration::from_millis((backoff.as_millis() as f64 * share) as u64);

        let (mut asked, mut exempt, mut shunned) = (Duration::ZERO, Exempt::FirstFew, SHUNNED);
        if let Failure::Refused(error) = failure {
            (asked, shunned) = (asked_pause(error).unwrap_or_default(), Duration::ZERO);
            match error.code {
                ErrorCode::Overloaded if is_present => asked = asked.min(longest),
                ErrorCode::Overloaded => exempt = Exempt::None,
                ErrorCode::UnknownWorld | ErrorCode::Unauthenticated => exempt = Exempt::All,
                _ => {}
            }
        }
        // What the others said before this denial is no reason to wait with asking them about it.
        if exempt == Exempt::All && self.search.as_ref().is_some_and(|it| it.exempt != exempt) {
            self.known.iter_mut().for_each(|it| it.is_tried = false);
        }
        let has_answered = matches!(failure, Failure::Refused(_));
        if let Some(node) = self.find(url) {
            (node.failures, node.is_unreached) = (node.failures.saturating_add(1), !has_answered);
            (node.failed_at, node.is_tried) = (Some(now), true);
            (node.rests_until, node.turn) = (Some(now + asked), Some(now + asked + shunned));
        }

        let is_informed = is_stranger || has_answered && self.are_most_in_reach();
        // Only a node that serves the world can know that a session has ended.
        if is_stranger
            && matches!(failure, Failure::Refused(it) if it.code == ErrorCode::SessionExpired)
        {
            self.serving.push(url.to_owned());
        }
        let strangers = self.known.iter().filter(|it| self.is_stranger(it)).count() as u32;
        let Some(search) = &mut self.search else {
            return;
        };
        search.failures = search.failures.saturating_add(1);
        // A stranger that is not there has said nothing of the world, and has cost no wait.
        let is_absent = is_stranger && search.asks_stranger && matches!(failure, Failure::Broken);
        if is_absent && search.passed_over + 1 < strangers.min(PROMPT_TRIES) {
            search.passed_over += 1;
            return;
        }
        if is_informed {
            (search.informed_at, search.asks_stranger, search.passed_over) = (now, false, 0);
        }
        search.asks_stranger |= now >= search.informed_at + STRANGER_WAIT;
        if !matches!(failure, Failure::Silent) {
            let all_wait = if exempt == Exempt::None {
                asked
            } else {
                Duration::ZERO
            };
            (search.backoff_until, search.exempt) = (Some(now + all_wait + backoff), exempt);
        }
    }

    /// Whether every node has failed since then, or shortly before.
    pub(super) fn have_all_failed(&self, since: Moment) -> bool {
        let is_recent = |at| since < at + FAILURE_REMEMBERED;
        (self.known.iter()).all(|node| node.failed_at.is_some_and(is_recent))
    }

    /// A minority of the world's nodes, or its only one, may not have heard that it has moved, and so refuse for ever.
    fn are_most_in_reach(&self) -> bool {
        let serving = || (self.known.iter()).filter(|it| self.serving.contains(&it.url));
        let count = serving().count();
        count > 1 && 2 * serving().filter(|it| it.is_unreached).count() < count
    }

    fn is_stranger(&self, node: &Node) -> bool {
        !self.serving.is_empty() && !self.serving.contains(&node.url) && !node.is_proxy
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
