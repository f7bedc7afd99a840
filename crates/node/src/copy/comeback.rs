//! After all of a crowded world's nodes have restarted, its copies begin to serve together.
//!
//! Each has a different length of log to replay. The first to finish would get every player, and their calls would
//! keep the others from catching up. Two thirds of those players would then have to move again.

use reprise_types::Moment;
use reprise_types::probe::reached;

use crate::commit::delivery::Delivery;
use crate::host::context::Context;
use crate::peers::message::Message;

/// A peer's word that it is replaying is believed for this many of `Tuning::peer_retry`.
const BELIEVED_RETRIES: u32 = 3;

#[derive(Default)]
pub(super) struct Comeback {
    is_over: bool,
    tell_at: Moment,
    peer_replays_until: Moment,
    /// When it stops waiting, once it could serve.
    deadline: Option<Moment>,
}

impl Comeback {
    pub(super) fn on_replaying_peer(&mut self, context: &Context<'_>) {
        self.peer_replays_until = context.now() + context.tuning().peer_retry * BELIEVED_RETRIES;
    }

    /// Returns whether a copy that `is_current` should wait for its peers all the same.
    pub(super) fn must_wait(
        &mut self,
        is_current: bool,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) -> bool {
        if self.is_over {
            return false;
        }
        let processes = &delivery.progress().processes;
        let is_played = (processes.iter()).any(|it| context.host.peers.boot(it.0) == Some(it.1));
        let players: usize = processes.iter().map(|it| it.2).sum();
        let has_crowd = !is_played && players >= context.tuning().crowd_players;
        if !is_current {
            if has_crowd && delivery.behind_since().is_some() && context.has_come(self.tell_at) {
                self.tell_at = context.wake_after(context.tuning().peer_retry);
                context
                    .other_voters()
                    .for_each(|peer| context.send(peer, Message::Replaying));
            }
            return false;
        }

        let deadline = *self
            .deadline
            .get_or_insert(context.now() + context.tuning().node_lost);
        self.is_over = !has_crowd || context.has_come(deadline.min(self.peer_replays_until));
        if !self.is_over {
            reached("node: a copy waits for its peers to share a crowd");
        }
        !self.is_over
    }
}
