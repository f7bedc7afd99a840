//! The input that begins a history, which a primary logs before any other in a new world or a new era.
//! The directory has no clients that hold positions, and so needs none.

use reprise_directory as directory;
use reprise_replication::{Group, rules};
use reprise_types::input::{Beginning, Input};
use reprise_types::outside::{Address, OutsideInput};
use reprise_types::{Epoch, Features, LogIndex, Position, WorldId};

use super::delivery::Delivery;
use super::intake::stamp;
use super::time::{awaits_calendars, last_known_time, start_clock};
use crate::host::context::Context;

#[derive(Default)]
pub(crate) struct Beginner {
    /// The last epoch in which this copy led, and where its log then ended.
    reign: (Epoch, LogIndex),
    /// Whether the beginning has been logged in that epoch, or was not needed.
    has_begun: bool,
    /// How far the worlds that had taken this one's place had come, if a loss has given them up.
    pub(crate) lost_successors: Option<Position>,
}

impl Beginner {
    /// Whether a primary may log other inputs.
    pub(crate) fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Whether this copy is the first primary that its world has had, so that the log holds only what it has put there.
    pub(crate) fn is_first(&self, group: &Group) -> bool {
        // A primary's first entry is empty.
        group.is_primary() && self.reign == (group.epoch(), LogIndex(1))
    }

    /// Logs the beginning if that is owed, and says whether other inputs may follow.
    /// `is_loading` says whether the copy may yet find a state on its own disk.
    pub(crate) fn advance(
        &mut self,
        group: &mut Group,
        delivery: &Delivery,
        is_loading: bool,
        context: &mut Context<'_>,
    ) -> bool {
        if !group.is_primary() || context.world == WorldId::DIRECTORY {
            return true;
        }
        if self.reign.0 != group.epoch() {
            (self.reign, self.has_begun) = ((group.epoch(), group.last_index()), false);
        }
        // After a restart only the state has the world's time, which may be ahead of the calendars.
        let awaits_state = is_loading && !delivery.is_running() && !context.world_clock().is_set();
        let has_time = !awaits_state && !awaits_calendars(delivery, context);
        self.has_begun = self.has_begun || has_time && self.begin(group, delivery, context);
        let may_log = has_time && self.has_begun;
        if !may_log {
            context.wake_after(match context.awaits_clocks() {
                // Every copy is woken once the operator has come.
                true => context.tuning().node_lost,
                false => context.tuning().peer_retry,
            });
        }
        may_log
    }

    fn begin(&self, group: &mut Group, delivery: &Delivery, context: &mut Context<'_>) -> bool {
        let (progress, era) = (delivery.progress(), rules::era(group.epoch()));
        let may_be_new = progress.position == Position(0);
        if !may_be_new && progress.era >= era {
            return true;
        }

        let directory = &context.host.directory;
        let row = directory::world(directory.tables(), context.world);
        // After a restart, the cluster's revision is not known until the directory has been borne out again.
        let agreed = &context.host.agreed_directory;
        let is_listed = row.is_some() && directory::world(agreed.tables(), context.world).is_some();
        // An executor that is replaying soon shows that its world is not new.
        let is_replaying =
            delivery.is_running() && progress.index < self.reign.1 && !self.is_first(group);
        if may_be_new && progress.era >= era && (is_replaying || !is_listed) {
            return false;
        }
        let beginning = Beginning {
            era,
            revision: agreed.revision(),
            predecessors: (row.filter(|_| may_be_new))
                .and_then(|it| directory::last_position(directory.tables(), &it.name))
                .max(self.lost_successors),
        };
        if may_be_new && delivery.is_running() && !is_replaying {
            start_clock(context);
        } else if progress.era < era {
            // An era leaps to the position of its time, and after a restart nothing has set the clock yet.
            let (time, now) = (last_known_time(progress, context), context.now());
            context.world_clock().raise(time, now);
        }
        let mut inputs = vec![Input::Begin(beginning)];
        // A first module's `init` may ask for the world's name.
        if may_be_new && Features::at(beginning.revision).reaches_outside {
            inputs.extend(identification(context));
        }
        group.propose(stamp(inputs, Vec::new(), context))
    }
}

/// The input that tells a world who it is, once the directory is sure of that.
pub(crate) fn identification(context: &Context<'_>) -> Option<Input> {
    let row = directory::world(context.host.agreed_directory.tables(), context.world)?;
    Some(OutsideInput::Identify(address_of(row)).into())
}

pub(crate) fn address_of(
    directory::WorldRow {
        name, id, nonce, ..
    }: directory::WorldRow,
) -> Address {
    Address { name, id, nonce }
}
