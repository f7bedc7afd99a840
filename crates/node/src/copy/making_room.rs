//! A copy's part in its node's [queue for memory](crate::host::load_queue).

use reprise_types::probe::reached;

use super::WorldCopy;
use crate::host::context::Context;
use crate::host::load_queue::{Claim, Unloaded};
use crate::host::requests::HostRequest;

impl WorldCopy {
    /// What it has of that memory or waits for, whether or not it is in use.
    pub(super) fn claim(&self) -> Claim {
        if let Some(bytes) = self.state_manager.awaited_bytes() {
            return Claim::Waiting(bytes);
        }
        // An executor tells its state's size only some time after it has been given it.
        let bytes = match self.used_bytes() {
            0 => self.state_manager.reserved_bytes(),
            bytes => bytes,
        };
        match bytes == 0 && !self.state_manager.takes_room() {
            true => Claim::None,
            false => Claim::InUse(bytes),
        }
    }

    /// Drops the state of an unused copy that cannot fall asleep, if a world before it in the queue needs the room.
    /// It is then loaded again in its turn, as after a restart.
    ///
    /// A copy with a long query counts as used, and so does not sleep either. The query holds the rows anyway.
    pub(super) fn make_room(&mut self, context: &mut Context<'_>) {
        if self.sleep.unused_from().is_some() && self.delivery.progress().queries.are_under_way() {
            // Nothing tells of its end.
            context.wake_after(context.tuning().input_retry);
            return self.stay_awake(context);
        }
        let loads = &context.host.fullness.loads;
        let reason = match (loads.first(), self.has_work_pending()) {
            (Some(first), false) if first < context.world => Unloaded::Idle,
            (Some(_), true) if loads.is_overdue() => Unloaded::Blocked,
            _ => return,
        };
        if let Some(from) = self.sleep.unused_from()
            && context.has_come(from + context.tuning().node_lost)
            && !self.state_manager.is_saving()
        {
            reached("node: a copy that cannot sleep drops its state to make room");
            context.request(HostRequest::Unloaded(reason));
            self.state_manager.unload(&mut self.delivery, context);
        }
    }
}
