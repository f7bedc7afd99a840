//! When the log may use the *ballast*, which is room that the shell keeps so that a full disk can still log a deletion.
//!
//! It may for a while after an operator has asked for one, if full disks have stopped a world here. Meanwhile the
//! node goes on saying that its disk is full, so calls are still refused and do not use the room up. Nor do the
//! worlds that go on elsewhere, whose entries it does not take.

use std::time::Duration;

use reprise_actor::Effect;
use reprise_types::probe::reached;
use reprise_types::{Features, Moment};

use super::context::{FleetContext, FleetEffect};
use crate::peers::message::Body;

/// Enough for elections, the deletion, and the dropping of its copies.
const DELETION_TIME: Duration = Duration::from_secs(30);
/// A disk with less than this has only what the ballast has given up.
const LEAST_FREE_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Ballast {
    /// Until when a deletion is taken to be under way at this node, and at any.
    asked_until: Option<Moment>,
    wanted_until: Option<Moment>,
    review_at: Moment,
    is_open: bool,
}

impl Ballast {
    pub(super) fn on_asked(&mut self, now: Moment) {
        self.on_told(now);
        self.asked_until = self.wanted_until;
    }

    pub(super) fn on_told(&mut self, now: Moment) {
        self.wanted_until = Some(now + DELETION_TIME);
    }

    pub(super) fn review(&mut self, free_disk_bytes: Option<u64>, context: &mut FleetContext<'_>) {
        let has_no_room = free_disk_bytes.is_some_and(|it| it < LEAST_FREE_BYTES);
        let (now, host) = (context.now(), &mut *context.host);
        if self.wanted_until.is_none() || now < self.review_at {
            return;
        }
        self.review_at = now + host.process.config.tuning.input_retry;
        self.wanted_until.take_if(|it| *it <= now);

        let is_any_full =
            (host.peers.linked().chain([host.process.config.node])).any(|it| host.is_disk_full(it));
        if is_any_full
            && Some(now) < self.asked_until
            && Features::at(host.directory.revision()).deletions_use_ballast
        {
            for peer in Vec::from_iter(host.peers.linked()) {
                host.peers.send(peer, Body::Deleting, context.effects);
            }
        }

        // Beside two disks with room, a third would spend it on calls.
        let is_needed = || {
            is_any_full
                && context
                    .copies
                    .all()
                    .any(|it| host.is_out_of_room(it.configuration))
        };
        let is_open = self.wanted_until.is_some() && (self.is_open || is_needed());
        if std::mem::replace(&mut self.is_open, is_open) != is_open {
            reached("node: a deletion may use the ballast");
            context.effects.push(Effect::UseBallast(is_open));
        }
        let is_in_use = is_open && has_no_room;
        if std::mem::replace(&mut host.fullness.is_on_ballast, is_in_use) != is_in_use {
            context.ask(FleetEffect::WakeAll);
        }
    }
}
