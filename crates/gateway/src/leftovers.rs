//! The calls that an older client may have packed for a schema from before its welcome.
//!
//! The Rust client of the last release sends them as they are. It also goes on packing by the old schema
//! until its view has been restored.

use std::sync::Arc;

use reprise_types::input::Invocation;
use reprise_types::limits::MAX_UNSETTLED_CALLS;
use reprise_types::protocol::Subscribe;
use reprise_types::{ErrorCode, RequestId, Sequence};
use reprise_world::FormerReducers;

use super::signatures::{Doubt, reconnect};

/// What that client calls the restoration of its view, and nothing else.
const RESTORATION: RequestId = RequestId(0);

/// It is kept until they have all come.
pub(super) struct Leftovers {
    former: Arc<FormerReducers>,
    /// The client may have seen a schema that is not among `former`, so no call is beyond doubt.
    is_past_unknown: bool,
    /// What the latest call on this connection acknowledged.
    acknowledged: Option<Sequence>,
    packing: Packing,
    has_subscribed: bool,
    has_withdrawn: bool,
}

/// Which schema the client packs its new calls for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Packing {
    Welcomed,
    /// That of the view which it is restoring.
    Old,
    /// The same, until it reads the answer that has been sent. This is the first call since then.
    Answered(Option<Sequence>),
}

impl Leftovers {
    /// `None` if none could be misread.
    pub(super) fn of(former: &Arc<FormerReducers>, is_past_unknown: bool) -> Option<Self> {
        (is_past_unknown || !former.is_empty()).then(|| Self {
            former: former.clone(),
            is_past_unknown,
            acknowledged: None,
            packing: Packing::Welcomed,
            has_subscribed: false,
            has_withdrawn: false,
        })
    }

    /// A restoration comes before any call, and names a position unless the schema has changed.
    pub(super) fn on_subscribe(&mut self, change: &Subscribe) {
        self.has_subscribed = true;
        let is_restoration = change.request == RESTORATION && self.acknowledged.is_none();
        if is_restoration && change.resume_from.is_none() {
            self.packing = Packing::Old;
        }
    }

    /// A change of view has been made, or refused for good.
    pub(super) fn on_subscribed(&mut self) {
        if self.packing == Packing::Old {
            self.packing = Packing::Answered(None);
        }
    }

    pub(super) fn on_withdraw(&mut self) {
        self.has_withdrawn = true;
    }

    /// Whether a ping, if it came now, would show that there are none. A `Subscribe` leaves only after the
    /// welcome, and the first of a client's queue leaves with it, before any later ping.
    pub(super) fn are_none_if_pinged(&self) -> bool {
        let has_a_queue = self.acknowledged.is_some() || self.has_withdrawn;
        self.has_subscribed && !has_a_queue && self.packing == Packing::Welcomed
    }

    #[inline]
    pub(super) fn doubt(
        leftovers: &mut Option<Self>,
        call: &Invocation,
        (sequence, acknowledged): (Sequence, Sequence),
    ) -> Option<Doubt> {
        let this = leftovers.as_mut()?;
        let last = this.acknowledged.replace(acknowledged);

        // A client sends at once every call that its window allows, and those all acknowledge the same.
        // So one that fitted the last window, and acknowledges more, was made since. So are all after it.
        let fitted = |last: Sequence| sequence.0.saturating_sub(last.0) <= MAX_UNSETTLED_CALLS;
        let is_new = last.is_some_and(|last| acknowledged > last && fitted(last));
        let has_probably_read = match &mut this.packing {
            Packing::Welcomed if is_new => {
                *leftovers = None;
                return None;
            }
            Packing::Answered(first) => acknowledged >= *first.get_or_insert(sequence),
            _ => false,
        };

        let name = &call.reducer;
        let refusal = if this.former.could_take(call) {
            ErrorCode::OutdatedClient.because(format!(
                "an upgrade has changed `{name}`, perhaps since this call was made; make it again, \
                 or update the client"
            ))
        } else if this.is_past_unknown {
            ErrorCode::Unavailable.because(format!(
                "`{name}` may have changed while the client was away; make the call again, or update \
                 the client"
            ))
        } else {
            return None;
        };
        // A call that times out is acknowledged too, so only the next restoration is proof.
        Some(match has_probably_read {
            true => Doubt::Close(reconnect()),
            false => Doubt::Refuse(refusal),
        })
    }
}
