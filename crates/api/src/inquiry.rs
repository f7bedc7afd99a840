//! A large request with a key may be its caller's retry. Over a slow link each attempt would take as long as the
//! first, and none would be answered in time. So the world is first asked for the key's receipt, which takes few bytes.
//! The question goes behind any attempt that this node has sent.

use reprise_actor::{Publication, RequestKind, Ticket, Until};
use reprise_types::input::{Action, Packing};
use reprise_types::probe::reached;
use reprise_types::{Answer, ErrorCode, Type, WorldId, wire};
use reprise_world::hash_of_action;

use crate::Api;
use crate::limits::INQUIRY_BYTES;
use crate::publish::action_of;
use crate::steps::Stepped;
use crate::{PendingRequest, Wait};

impl Api<'_> {
    pub(crate) fn inquire(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        pending: &PendingRequest,
    ) -> Stepped {
        let digest = match &pending.kind {
            RequestKind::Publish(it) => Some(hash_of_action(&action_of(it))),
            RequestKind::Restore { step, .. } => {
                Some(hash_of_action(&Action::Restore(step.clone())))
            }
            _ => pending.digest(),
        };
        let packing = Packing::Unfit(ErrorCode::Unavailable.because("the key has no receipt"));
        let inquiry = Action::Sent { digest, packing };
        self.propose(world, ticket, pending, inquiry, Type::UNIT)
    }
}

impl PendingRequest {
    pub(crate) fn must_inquire(&self) -> bool {
        let (key, bytes) = match &self.kind {
            RequestKind::Call { key, arguments, .. } => (key, arguments.len()),
            RequestKind::Import { key, rows, .. } => (key, rows.len()),
            RequestKind::Restore { key, step } => (key, wire::Size::of(step).bytes),
            RequestKind::Publish(it @ Publication { key, .. }) if it.until != Until::Planned => {
                (key, it.module.len())
            }
            _ => return false,
        };
        key.is_some() && bytes > INQUIRY_BYTES && !self.has_inquired
    }

    /// Whether this is the answer to its inquiry, and leaves the request to be sent. Only the request itself
    /// can show that its key has been used for another, since one value may be spelt in several ways.
    pub(crate) fn has_found_no_receipt(&self, answer: &Answer) -> bool {
        let is_none = match answer {
            Answer::Ran(_) => false,
            Answer::NeverRuns(error) => error.code == ErrorCode::KeyReused,
            Answer::Refused(_) => true,
        };
        let is_in_world =
            matches!(self.wait, Wait::Answer { world, .. } if world != WorldId::DIRECTORY);
        let has_found_none = is_none && is_in_world && self.must_inquire();
        if has_found_none {
            reached("node: a large request is found to be no retry");
        }
        has_found_none
    }
}
