//! Meeting the process at a link's other end, and sealing what it is sent.

use rand::Rng;
use reprise_actor::Process;
use reprise_types::{FoundingId, Moment, wire};

use super::Link;
use crate::peers::message::{Body, Envelope};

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
