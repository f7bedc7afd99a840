//! Meeting the process at a link's other end, and sealing what it is sent.

use rand::Rng;
use reprise_actor::{Process, Tuning};
use reprise_types::{FoundingId, Moment, wire};

use super::Link;
use super::cadence::Urgency;
use crate::limits::OVERDUE_PINGS;
use crate::peers::message::{Body, Envelope, Ping};

/// Enough for an acknowledgement, or for an entry with a few calls.
const USUAL_MESSAGE_BYTES: usize = 320;

impl Link {
    pub(super) fn new(random: &mut impl Rng, now: Moment) -> Self {
        Self {
            challenge: random.random(),
            down_since: Some(now),
            wanted_at: now,
            owes_ping: true,
            ..Self::default()
        }
    }

    /// Whether messages may cross it, if it is heard.
    pub(super) fn is_open(&self, founding: Option<FoundingId>) -> bool {
        self.hears_us && founding.is_some() && self.founding == founding
    }

    /// A link that is down, or has only just come up, is pinged promptly. The second is so that it gets measured.
    pub(super) fn urgency(&self, tuning: &Tuning, now: Moment) -> Urgency {
        let is_new = now < self.up_since + tuning.node_lost / 4;
        if self.down_since.is_some() || is_new || self.cadence.is_needed(now) {
            return Urgency::Needed;
        }
        let due_at = (self.heard_at).map(|it| it + self.cadence.slack());
        match due_at.is_some_and(|it| now < it + tuning.ping_interval * OVERDUE_PINGS) {
            true => Urgency::None,
            false => Urgency::Overdue,
        }
    }

    /// Takes an unknown process for the peer's current one, if it has echoed our challenge.
    pub(super) fn meet(&mut self, envelope: &Envelope, now: Moment) -> bool {
        let Body::Ping(ping) = &envelope.body else {
            return false;
        };
        if ping.echo != self.challenge {
            self.owes_ping |= self.echo != ping.challenge;
            self.echo = ping.challenge;
            return false;
        }
        *self = Self {
            boot: Some(envelope.boot),
            challenge: self.challenge.wrapping_add(1),
            down_since: self.down_since.or(Some(now)),
            is_wanted: self.is_wanted,
            wanted_at: self.wanted_at,
            ..Self::default()
        };
        true
    }

    /// Takes what a peer of this cluster says of itself, and of our messages.
    pub(super) fn on_ping(&mut self, ping: &Ping, tuning: &Tuning, now: Moment) {
        (self.echo, self.life) = (ping.challenge, Some(ping.life));
        self.health = ping.health;
        self.crowding.clone_from(&ping.crowding);
        self.in_flight
            .on_received(ping.received, tuning.input_retry, now);
        self.cadence.on_pinged(ping.allows, ping.received);
        let is_prompt = self.cadence.is_prompt();
        self.lag.on_received(ping.received, is_prompt, tuning, now);
        let expected = self.clock.map(|(reading, at)| reading + now.since(at));
        self.clock = Some((self.lag.undelayed(ping.clock, expected, now), now));
        self.chunked_messages.on_received(ping.received, now);
        self.failing_since =
            (ping.health.is_disk_failing).then(|| self.failing_since.unwrap_or(now));
    }

    pub(super) fn seal(
        &mut self,
        process: &Process,
        founding: Option<FoundingId>,
        sequence: u64,
        body: Body,
    ) -> Vec<u8> {
        let envelope = Envelope {
            from: process.config.node,
            boot: process.boot,
            founding,
            to_boot: self.boot,
            sequence,
            previous: std::mem::replace(&mut self.sent, sequence),
            hears_you: self.heard_at.is_some(),
            body,
        };
        let mut bytes = Vec::with_capacity(USUAL_MESSAGE_BYTES);
        wire::write(&mut bytes, &envelope);
        bytes
    }
}
