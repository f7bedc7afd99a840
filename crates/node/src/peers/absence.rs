//! What is known of why a peer is out of reach. None of it bears on safety.
//!
//! A process that has ended or is paused, on a machine that is still up, can come back as the life that it was. A
//! machine that is silent has most likely lost that life. So a node knocks at the address of each missing peer.

use reprise_actor::Effect;
use reprise_types::{Moment, NodeId};

use super::Peers;
use crate::limits::{LEAST_KNOCK_INTERVAL, MOST_KNOCK_INTERVAL};

/// Forgotten whenever the link comes up.
#[derive(Default)]
pub(super) struct Absence {
    knock_at: Option<Moment>,
    /// Since when no knock has been answered.
    silent_since: Option<Moment>,
}

impl Peers {
    /// Knocks, ever more seldom, for each missing peer that may still have seats.
    pub(crate) fn knock(
        &mut self,
        addresses: &[(NodeId, String)],
        now: Moment,
        effects: &mut Vec<Effect>,
    ) {
        let patience = self.process.config.tuning.drop_stopped_after;
        for (&peer, link) in self.links.iter_mut().filter(|it| it.1.is_wanted) {
            let Some(since) = link.down_since.filter(|&it| now < it + patience) else {
                continue;
            };
            if now
                >= link
                    .absence
                    .knock_at
                    .unwrap_or(since + LEAST_KNOCK_INTERVAL)
            {
                let wait = (now.since(since) / 4).clamp(LEAST_KNOCK_INTERVAL, MOST_KNOCK_INTERVAL);
                link.absence.knock_at = Some(now + wait);
                let own = addresses.iter().filter(|it| it.0 == peer);
                effects.push(Effect::Knock(peer, own.map(|it| it.1.clone()).collect()));
            }
        }
    }

    /// Returns whether the machine has just been found silent.
    pub(crate) fn on_knocked(&mut self, peer: NodeId, is_answered: bool, now: Moment) -> bool {
        let Some(link) = self
            .links
            .get_mut(&peer)
            .filter(|it| it.down_since.is_some())
        else {
            return false;
        };
        let earlier = link.absence.silent_since;
        link.absence.silent_since = (!is_answered).then(|| earlier.unwrap_or(now));
        !is_answered && earlier.is_none()
    }

    pub(crate) fn silent_since(&self, peer: NodeId) -> Option<Moment> {
        match self.links.get(&peer).filter(|it| it.is_wanted) {
            Some(link) => link.absence.silent_since,
            // No one knocks for it, as when it has been retired.
            None => self.down_since(peer),
        }
    }

    pub(crate) fn on_stopping(&mut self, peer: NodeId) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.was_stopped = true;
        }
    }

    /// Whether this process has seen a peer go, without its saying that it had been asked to stop.
    pub(crate) fn has_failed(&self, peer: NodeId) -> bool {
        let link = self.links.get(&peer);
        link.is_some_and(|it| it.down_since.is_some() && it.life.is_some() && !it.was_stopped)
    }
}
