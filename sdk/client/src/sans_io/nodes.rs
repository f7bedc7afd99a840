//! Which node to try next, and when.
//!
//! Each node is due at a time of its own, and the one that is due first is dialled. So a silent node, which is dialled
//! again ever more seldom, keeps the client from no other.
//!
//! There is one back-off for all the nodes, since what makes one refuse usually troubles the rest, and each
//! attempt adds to it. But the first few that have not been tried yet are tried at once.
//!
//! A client that knows which nodes serve its world keeps to those. It asks another, a stranger, only when
//! most of them have been out of reach for a while, since the world may have moved.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_types::{Error, ErrorCode, Moment};

use super::asked_pause;
use super::link::Link;
use crate::limits::{
    BACKOFF, BACKOFF_DIVISOR, FAILURE_REMEMBERED, FIRST_DECLINE, FRONT_DOOR_TRIES,
    MAX_BACKOFF_WHILE_PRESENT, MAX_DECLINE_DOUBLINGS, MAX_HEAD_START, MAX_HOLD, MAX_UNANSWERED,
    PRESENCE, PROMPT_TRIES, SHUNNED, STRANGER_WAIT,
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
    /// Those that have earned a back-off.
    failures: u32,
    /// How many nodes in a row have been dialled, and have not answered.
    unanswered: u32,
    /// When strangers were last asked, or a node answered while most of the world's were in reach.
    informed_at: Moment,
    /// The strangers that have been dialled since then.
    strangers_dialled: u32,
}

/// The sockets that the client has.
pub(super) struct Sockets<'a> {
    /// The one that has had the hello.
    pub(super) link: Option<&'a Link>,
    /// Since when its node has been holding the client, if that node still answers.
    pub(super) held_since: Option<Moment>,
    pub(super) attempts: &'a [Link],
    /// How long a socket has to itself.
    pub(super) head_start: Duration,
}

impl Sockets<'_> {
    fn lead_to(&self, url: &str) -> bool {
        (self.link.into_iter().chain(self.attempts)).any(|it| it.url == url)
    }

    fn are_refused_by(&self, url: &str) -> bool {
        self.held_since.is_some() && self.link.is_some_and(|it| it.url == url)
            || (self.attempts.iter()).any(|it| it.url == url && it.standing.is_refusing)
    }
}

/// What has come of the last try at a node in this search.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Reach {
    /// It has answered, or has not been dialled.
    #[default]
    Presumed,
    /// Nothing yet, or the client has given up waiting.
    Silent,
    Broken,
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
    reach: Reach,
    /// Whether it was a stranger when it was last dialled.
    was_stranger: bool,
    /// It has asked to be left alone until then.
    rests_until: Option<Moment>,
    /// Of the nodes that are due together, the one whose turn comes first is tried.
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
        let is_open = (self.known.iter()).any(|it| it.url == url && !self.is_hidden(it));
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
            unanswered: 0,
            informed_at: now,
            strangers_dialled: 0,
        });
        for node in &mut self.known {
            (node.is_tried, node.reach, node.lot) = (false, Reach::Presumed, self.random.random());
            node.rests_until = node.rests_until.filter(|&until| now < until);
            node.turn = node.turn.filter(|&turn| now < turn + FAILURE_REMEMBERED);
        }
    }

    pub(super) fn end_search(&mut self) {
        self.search = None;
    }

    /// A link has been given up after long doubt. One of the world's nodes that has answered meanwhile has had no
    /// hello, and may hold the client once it has. So strangers wait again.
    pub(super) fn end_doubt(&mut self, now: Moment) {
        let answers = |it: &Node| it.reach == Reach::Presumed && self.serving.contains(&it.url);
        let has_answer = self.known.iter().any(answers);
        if let Some(search) = self.search.as_mut().filter(|_| has_answer) {
            search.informed_at = now;
        }
    }

    /// For how long the client had been searching by then.
    fn searched_for(&self, at: Moment) -> Duration {
        (self.search.as_ref()).map_or(Duration::ZERO, |it| at.since(it.began))
    }

    fn is_present(&self, at: Moment) -> bool {
        self.has_been_welcomed && self.searched_for(at) < PRESENCE
    }

    /// The node to try next, and the time before which it should be left alone.
    pub(super) fn next(&self, sockets: &Sockets<'_>) -> Option<(&str, Option<Moment>)> {
        let search = self.search.as_ref()?;
        // A front door that is silent may be one node by another name, so it takes turns with the nodes' own URLs.
        let is_door_silent = (sockets.attempts.last())
            .is_some_and(|it| it.opened_at.is_none() && self.front_door.as_ref() == Some(&it.url));
        let asks_all = search.exempt == Exempt::All;
        let may_have_moved = !self.are_most_in_reach();
        // A node that is refusing on an open socket will say when that ends, so another would only cost it a
        // handshake. That is not so of a proxy, whose next socket may go to another node.
        let is_awaited =
            |node: &Node| self.serving.contains(&node.url) && sockets.are_refused_by(&node.url);

        let worth_trying = (self.known.iter())
            .filter(|it| is_door_silent || !self.is_hidden(it))
            .filter(|it| asks_all || may_have_moved || !self.is_stranger(it))
            .filter(|it| !is_awaited(it));
        let (due, node) = worth_trying
            .map(|it| (self.due(it, search, sockets), it))
            .min_by_key(|(due, it)| (*due, sockets.lead_to(&it.url), it.turn, it.lot.to_bits()))?;
        Some((&node.url, due))
    }

    fn due(&self, node: &Node, search: &Search, sockets: &Sockets<'_>) -> Option<Moment> {
        let must_back_off = match search.exempt {
            Exempt::None => true,
            Exempt::FirstFew => node.is_tried || search.failures >= PROMPT_TRIES,
            Exempt::All => node.is_tried,
        };
        // A stranger can only be asked with a hello, for which the client would give up a place that is held for it.
        let hold_ends = sockets.held_since.map(|since| since + MAX_HOLD);
        let strangers_turn = hold_ends.max(Some(search.informed_at + STRANGER_WAIT));
        let must_await_turn = search.exempt != Exempt::All && self.is_stranger(node);

        // The nodes' own URLs may lead nowhere, so they never hold up a front door.
        let is_door = self.front_door.as_ref() == Some(&node.url);
        let mut ahead = (sockets.attempts.iter()).filter(|it| !is_door || it.url == node.url);
        // A client that no node answers suspects itself, or a crowd, and slows down.
        let is_repeat = node.reach == Reach::Silent || sockets.lead_to(&node.url);
        let paced_until = if is_repeat || search.unanswered >= MAX_UNANSWERED {
            ahead.next_back().map(|newest| {
                let grown = self.searched_for(newest.dialled_at).min(BACKOFF.1);
                newest.dialled_at + grown.max(sockets.head_start)
            })
        } else {
            // Strangers are asked only in case, so they hold up none of the world's own nodes.
            let is_ignored =
                |url| !self.is_stranger(node) && self.strangers().any(|it| it.url == url);
            let newest = ahead.rfind(|it| !it.is_repeat && !is_ignored(it.url.as_str()));
            newest.map(|it| it.dialled_at + sockets.head_start.min(MAX_HEAD_START))
        };

        (node.rests_until.max(paced_until))
            .max(search.backoff_until.filter(|_| must_back_off))
            .max(strangers_turn.filter(|_| must_await_turn))
    }

    /// Returns whether that is a repeat, since the node is silent.
    pub(super) fn dialled(&mut self, url: &str, now: Moment) -> bool {
        let is_stranger = self.strangers().any(|it| it.url == url);
        let most_strangers = PROMPT_TRIES.min(self.strangers().count() as u32);
        let Some(node) = self.find(url) else {
            return false;
        };
        let is_repeat = node.reach == Reach::Silent;
        (node.reach, node.was_stranger) = (Reach::Silent, is_stranger);

        if let Some(search) = &mut self.search {
            search.unanswered += u32::from(!is_repeat);
            search.strangers_dialled += u32::from(is_stranger);
            // A stranger that is not there says nothing of the world, so a few may be tried in a row.
            let is_last = search.strangers_dialled >= most_strangers
                || search.unanswered >= MAX_UNANSWERED
                || is_repeat;
            if is_stranger && is_last {
                (search.informed_at, search.strangers_dialled) = (now, 0);
            }
        }
        is_repeat
    }

    /// A socket to the node has opened.
    pub(super) fn reached(&mut self, url: &str) {
        if let Some(node) = self.find(url) {
            node.reach = Reach::Presumed;
        }
        if let Some(search) = &mut self.search {
            search.unanswered = 0;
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
        let is_stranger = self.strangers().any(|it| it.url == url);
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
        let reach = match failure {
            Failure::Silent => Reach::Silent,
            Failure::Broken => Reach::Broken,
            Failure::Refused(_) => Reach::Presumed,
        };
        let mut was_stranger = false;
        if let Some(node) = self.find(url) {
            (node.failures, node.reach) = (node.failures.saturating_add(1), reach);
            (node.failed_at, node.is_tried) = (Some(now), true);
            (node.rests_until, node.turn) = (Some(now + asked), Some(now + asked + shunned));
            was_stranger = node.was_stranger && is_stranger;
        }

        let is_informed = reach == Reach::Presumed && (is_stranger || self.are_most_in_reach());
        // Only a node that serves the world can know that a session has ended.
        if is_stranger
            && matches!(failure, Failure::Refused(it) if it.code == ErrorCode::SessionExpired)
        {
            self.serving.push(url.to_owned());
        }
        let Some(search) = self.search.as_mut().filter(|_| reach != Reach::Silent) else {
            return;
        };
        (search.unanswered, search.exempt) = (0, exempt);
        if is_informed {
            (search.informed_at, search.strangers_dialled) = (now, 0);
        }
        // Strangers are asked seldom, and that one does not serve says nothing of the world's own nodes.
        if !was_stranger || exempt != Exempt::FirstFew {
            let all_wait = asked * u32::from(exempt == Exempt::None);
            search.failures = search.failures.saturating_add(1);
            search.backoff_until = Some(now + all_wait + backoff);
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
        count > 1 && 2 * serving().filter(|it| it.reach != Reach::Presumed).count() < count
    }

    fn is_stranger(&self, node: &Node) -> bool {
        !self.serving.is_empty() && !self.serving.contains(&node.url) && !node.is_proxy
    }

    fn strangers(&self) -> impl Iterator<Item = &Node> {
        self.known.iter().filter(|it| self.is_stranger(it))
    }

    /// Behind a load balancer the nodes' own URLs are usually out of reach, or not meant for players.
    fn is_hidden(&self, node: &Node) -> bool {
        let is_open_door = |it: &Node| {
            self.front_door.as_ref() == Some(&it.url)
                && it.failures < FRONT_DOOR_TRIES
                && !self.serving.contains(&it.url)
        };
        !node.is_given && !node.has_welcomed && self.known.iter().any(is_open_door)
    }

    fn find(&mut self, url: &str) -> Option<&mut Node> {
        self.known.iter_mut().find(|node| node.url == url)
    }
}
