//! Opening sockets, and choosing the one to say hello on.
//!
//! A hello takes the session from whichever link has it, and opening a socket takes nothing. So a client whose
//! link is in doubt keeps it, and opens another to a node that says how things stand. It moves only if that is
//! better, and a link that recovers meanwhile has cost no view and no call.
//!
//! The other sockets are kept until the client is welcomed, so that a quick refusal cuts no slow node short.

use reprise_types::protocol::ServerMessage;
use reprise_types::{Error, ErrorCode, Moment, probe};

use super::Core;
use super::link::{Link, Phase};
use super::nodes::{Failure, Sockets};
use crate::limits::{ATTEMPT_TIMEOUT, MAX_ATTEMPTS, MAX_REFUSING};
use crate::{Event, LinkId, Output};

impl Core {
    pub(super) fn tend_attempts(&mut self, now: Moment) {
        while let Some(place) = (self.attempts.iter()).position(|it| self.is_spent(it, now)) {
            let failure = match self.attempts[place].is_broken {
                true => Failure::Broken,
                false => Failure::Silent,
            };
            self.give_up_attempt(place, failure, now);
        }

        let needs_link = self.link.is_none()
            || self.watch.is_in_doubt()
            || self.cut_off_until().is_some_and(|at| at <= now);
        match (
            std::mem::replace(&mut self.needs_link, needs_link),
            needs_link,
        ) {
            (_, true) => self.nodes.begin_search(now),
            (true, false) => return self.call_off_search(now),
            (false, false) => {}
        }
        let ready = (0..self.attempts.len())
            .filter(|&it| {
                self.ready_at(&self.attempts[it])
                    .is_some_and(|at| at <= now)
            })
            .min_by_key(|&it| self.attempts[it].standing.is_refusing);
        if let Some(place) = ready {
            return self.move_to(place, now);
        }
        let due = self.next_dial().filter(|&(_, at)| at <= Some(now));
        if let Some(url) = due.map(|(url, _)| url.to_owned()) {
            self.dial(url, now);
        }
    }

    pub(super) fn attempts_deadline(&self) -> Option<Moment> {
        let each = (self.attempts.iter()).flat_map(|it| [Some(expiry(it)), self.ready_at(it)]);
        let cut_off = self.cut_off_until().filter(|_| !self.needs_link);
        (each.flatten().chain(cut_off))
            .chain(self.next_dial().and_then(|(_, at)| at))
            .min()
    }

    fn is_spent(&self, attempt: &Link, now: Moment) -> bool {
        let is_invited = self.invited_to.as_ref() == Some(&attempt.url);
        attempt.is_broken || now >= expiry(attempt) || is_invited && attempt.standing.is_refusing
    }

    /// A link whose hello is only being held has no view that would be worth waiting for.
    fn cut_off_until(&self) -> Option<Moment> {
        let link = self.link.as_ref()?;
        let wait = self.watch.cut_off_wait() * u32::from(link.phase == Phase::Welcomed);
        Some(link.cut_off_at? + wait)
    }

    /// From when a socket is better than the link that the client has, if it is going to be.
    fn ready_at(&self, attempt: &Link) -> Option<Moment> {
        let is_wanted = self.needs_link || self.invited_to.is_some();
        let opened_at = attempt.opened_at.filter(|_| is_wanted)?;
        let Some(link) = self.link.as_ref().filter(|it| it.node.is_some()) else {
            // Nobody can be asked about a node that has not said which it is.
            return (self.link.is_none() || !attempt.standing.is_refusing).then_some(opened_at);
        };
        let opening = opened_at.since(attempt.dialled_at);
        match attempt.node {
            // It may be an older node, or only busy. So a node that answers is not left for it.
            None => (self.watch.is_in_doubt()).then(|| opened_at + self.watch.answer_wait()),
            Some(_) if attempt.standing.is_refusing => None,
            Some(_) if self.has_reason_to_move(link, attempt) => Some(opened_at),
            Some(_) => {
                (self.watch.is_in_doubt()).then(|| opened_at + self.watch.recovery_wait(opening))
            }
        }
    }

    /// Whether there is more to go by than silence.
    fn has_reason_to_move(&self, link: &Link, attempt: &Link) -> bool {
        link.cut_off_at.is_some()
            || self.invited_to.as_ref() == Some(&attempt.url)
            || (link.node).is_some_and(|it| attempt.standing.unreachable.contains(&it))
    }

    /// Where to open a socket next, and the time before which not to.
    fn next_dial(&self) -> Option<(&str, Option<Moment>)> {
        if let Some(url) = (self.invited_to.as_deref()).filter(|_| self.attempts.is_empty()) {
            return Some((url, None));
        }
        let is_usable = |it: &Link| it.node.is_some() && !it.standing.is_refusing;
        let refusing = self.attempts.iter().filter(|it| it.standing.is_refusing);
        let has_enough = refusing.count() >= MAX_REFUSING || self.attempts.iter().any(is_usable);
        (self.needs_link && !has_enough).then(|| self.nodes.next(&self.sockets()))?
    }

    fn sockets(&self) -> Sockets<'_> {
        Sockets {
            link: self.link.as_ref(),
            held_since: self.held_since(),
            attempts: &self.attempts,
            head_start: self.watch.opening_wait(),
        }
    }

    /// Since when the link's node has been cut off, if it still answers and so will say when that ends.
    fn held_since(&self) -> Option<Moment> {
        (self.link.as_ref()?.cut_off_at).filter(|_| !self.watch.is_in_doubt())
    }

    /// It is the second oldest attempt that makes way, so that the oldest has time to finish however far away its node is.
    fn dial(&mut self, url: String, now: Moment) {
        if self.attempts.len() == MAX_ATTEMPTS {
            let mut awaited =
                (0..MAX_ATTEMPTS).filter(|&it| !self.attempts[it].standing.is_refusing);
            let place = awaited.nth(1).expect("few are refusing");
            self.give_up_attempt(place, Failure::Silent, now);
        }
        self.links += 1;
        let link = LinkId(self.links);
        let is_repeat = self.nodes.dialled(&url, now);
        self.attempts
            .push(Link::new(link, url.clone(), is_repeat, now));
        self.outbox.push(Output::Open { link, url });
    }

    /// Acts on the next message that has come on a socket without a hello, if there is one.
    pub(super) fn read_attempt(&mut self, now: Moment) -> bool {
        let mut messages = self.attempts.iter_mut().map(Link::next_message).enumerate();
        let Some((place, message)) = messages.find_map(|(place, it)| Some((place, it?))) else {
            return false;
        };
        let attempt = &mut self.attempts[place];
        match message {
            Ok(ServerMessage::Speaks(speaks)) => attempt.introduced(speaks),
            Ok(ServerMessage::Standing(standing)) => attempt.standing = standing,
            Ok(ServerMessage::CutOff(is_cut_off)) => attempt.standing.is_refusing = is_cut_off,
            Ok(ServerMessage::Closing(error)) => {
                self.give_up_attempt(place, Failure::Refused(&error), now);
                self.refused(error, now);
            }
            _ => self.give_up_attempt(place, Failure::Broken, now),
        }
        true
    }

    /// Remembers why a node has turned the client away, and tells the game if that means a wait outside.
    pub(super) fn refused(&mut self, reason: Error, now: Moment) {
        if reason.code == ErrorCode::Overloaded && self.link.is_none() {
            let next = self.nodes.next(&self.sockets());
            let retry_at = next.and_then(|(_, at)| at).unwrap_or(now);
            self.outbox.tell(Event::Waiting {
                reason: reason.clone(),
                retry_in: retry_at.since(now),
            });
        }
        self.last_refusal = Some(reason);
    }

    fn give_up_attempt(&mut self, place: usize, failure: Failure<'_>, now: Moment) {
        let attempt = self.attempts.remove(place);
        self.outbox.push(Output::Close { link: attempt.id });
        self.invited_to.take_if(|url| *url == attempt.url);
        self.nodes.failed(&attempt.url, failure, now);
    }

    pub(super) fn close_attempts(&mut self) {
        self.invited_to = None;
        for attempt in self.attempts.drain(..) {
            self.outbox.push(Output::Close { link: attempt.id });
        }
    }

    /// The link has recovered. A search for a welcome goes on until there is one.
    fn call_off_search(&mut self, now: Moment) {
        self.close_attempts();
        self.watch.be_more_patient(now);
        if self.link_in(Phase::Welcomed).is_some() {
            self.nodes.end_search();
        }
    }

    /// Gives up the link for this socket, and says hello on it.
    pub(super) fn move_to(&mut self, place: usize, now: Moment) {
        // Those that were dialled earlier and have yet to open are the slower for it.
        let attempt = self.attempts.remove(place);
        for slower in self.attempts[..place]
            .iter()
            .filter(|it| it.opened_at.is_none())
        {
            self.nodes.failed(&slower.url, Failure::Silent, now);
        }
        self.nodes.reached(&attempt.url);
        if let Some(link) = &self.link {
            let is_invited = self.invited_to.as_ref() == Some(&attempt.url);
            let message = match (is_invited, link.cut_off_at) {
                (true, _) => format!("moving to {}, which has more room", attempt.url),
                (false, Some(_)) => format!("{} is cut off from the world", link.url),
                (false, None) => format!("{} went silent", link.url),
            };
            if !self.has_reason_to_move(link, &attempt) {
                self.watch.be_more_patient(now);
            }
            let reason = ErrorCode::Unavailable.because(message);
            if is_invited {
                probe::reached("client: an invitation is taken up");
                self.part(reason, now);
            } else if self.held_since().is_some() {
                self.leave_for(reason, now);
            } else {
                probe::reached("client: silent node left");
                self.leave(reason, Failure::Silent, now);
            }
        }
        (self.invited_to, self.needs_link) = (None, false);
        self.greet(attempt, now);
    }
}

/// A node closes a socket that has no hello sooner than this, unless it has lost its power.
fn expiry(attempt: &Link) -> Moment {
    attempt.opened_at.unwrap_or(attempt.dialled_at) + ATTEMPT_TIMEOUT
}
