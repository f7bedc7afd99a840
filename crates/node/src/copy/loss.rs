//! A copy's part in an accepted loss: saying what it has, standing if it has the most, and keeping it if the
//! world goes on without it.

use reprise_actor::survey::{Condition, Gap, Holding, Horizon};
use reprise_directory::{self as directory, calls};
use reprise_replication::rules::era;
use reprise_replication::{Group, Log};
use reprise_snapshot::Label;
use reprise_snapshot::aside::Aside;
use reprise_types::input::Action;
use reprise_types::membership::EntryId;
use reprise_types::probe::reached;
use reprise_types::{Moment, WorldId};
use reprise_wal::{RecordBody, Run, WorldLog};

use super::WorldCopy;
use crate::commit::intake::stamp;
use crate::host::context::Context;

impl WorldCopy {
    pub(crate) fn holding(&self, world: WorldId) -> Holding {
        let is_replaying = world == WorldId::DIRECTORY && self.delivery.behind_since().is_some();
        let condition = if self.state_manager.is_loading() && !self.sleep.is_asleep() {
            Condition::Loading
        } else if self.group.primary().is_some() || self.group.is_forced() {
            Condition::Led
        } else if is_replaying {
            Condition::Loading
        } else if self.service.is_incomplete() {
            Condition::Incomplete
        } else {
            Condition::Waiting
        };
        Holding {
            world,
            last: self.group.log().last(),
            voters: self.configuration().nodes().collect(),
            condition,
            extent: self.extent(world),
            nonce: self.nonce,
            gap: self.state_manager.gap(self.group.log()).map(|gap| Gap {
                before: self.extent_before_gap(world),
                ..gap
            }),
            refusal: self.service.refusal(),
        }
    }

    /// Returns whether the world was waiting for that. A request that was held up finds another log.
    pub(crate) fn accept_loss(
        &mut self,
        last: EntryId,
        horizon: Horizon,
        context: &mut Context<'_>,
    ) -> bool {
        let is_due = self.service.is_incomplete() && self.group.log().last() == last;
        if is_due {
            self.beginner.lost_successors = horizon.position;
            // While the world's time is ahead of the calendars, nothing else would take it past what is given up.
            let now = context.now();
            (horizon.time.into_iter()).for_each(|it| context.world_clock().raise(it, now));
        }
        let stands = is_due && self.group.accept_loss(context);
        // A lone voter has been elected already.
        self.begin_era(context);
        stands
    }

    /// The archive has this entry. Returns whether the copy lacks it, and has no primary to get it from.
    pub(crate) fn hear_of_commit(&mut self, entry: EntryId) -> bool {
        self.is_held() && self.group.hear_of_commit(entry)
    }

    /// Returns whether the copy was waiting for that.
    pub(crate) fn cut_back(&mut self, last: EntryId, now: Moment) -> bool {
        let log = self.group.log();
        let is_due =
            log.last() == last && self.state_manager.gap(log).is_some_and(|it| it.is_lasting);
        if is_due {
            self.lifecycle.cut_back(now);
        }
        is_due
    }

    /// A forced primary of the directory logs this as soon as it is elected. So it comes before every other
    /// input of the era, and before the configuration without which the era has no second primary.
    pub(super) fn begin_era(&mut self, context: &mut Context<'_>) {
        let (epoch, group) = (self.group.epoch(), &mut self.group);
        if context.world == WorldId::DIRECTORY
            && group.is_forced()
            && group.is_primary()
            && std::mem::replace(&mut self.era_begun, era(epoch)) != era(epoch)
        {
            reached("node: the directory begins an era");
            let call = context.own_input(Action::Invoke(calls::begin_era(era(epoch) as u32)));
            group.propose(stamp(vec![call], Vec::new(), context));
            group.advance(context);
        }
    }

    /// Gives the copy up unless a fresh and agreed directory snapshot has its very world. Only the directory's going
    /// back can take a row away and leave no word of its deletion.
    pub(crate) fn check_row(&mut self, context: &mut Context<'_>) {
        let tables = context.host.agreed_directory.tables();
        let listed = directory::world(tables, context.world).map(|row| row.nonce);
        match (self.nonce, listed) {
            (None, Some(nonce)) => self.record_nonce(nonce, context),
            (Some(own), Some(nonce)) if own != nonce => self.lifecycle.give_up(context.now()),
            // A restore has replaced it, and it has yet to mark its end in the archive.
            (_, None) if self.holder.is_replaced() => {}
            (_, None) if directory::era(tables) > 0 => {
                reached("node: a copy has no row");
                self.lifecycle.want(false);
                self.lifecycle.give_up(context.now());
            }
            _ => {}
        }
    }

    /// Whether [`check_row`](Self::check_row) has nothing to do.
    pub(crate) fn is_of(&self, nonce: Option<u64>) -> bool {
        !self.is_held() || nonce.is_some() && nonce == self.nonce
    }

    pub(super) fn record_nonce(&mut self, nonce: u64, context: &mut Context<'_>) {
        self.nonce = Some(nonce);
        context.write(RecordBody::Nonce(nonce));
    }
}

/// Whether the copy has a seat that the directory has forgotten, or has yet to hear of: the report of a move
/// that was given up may be logged late.
pub(crate) fn has_unlisted_seat(group: &Group, context: &Context<'_>) -> bool {
    let own = group.configuration();
    own.names(context.config().node) && listed_seating(context).is_some_and(|it| it < own.at)
}

/// Whether the voters that the directory lists are known to have gone on from this copy's history.
pub(crate) fn is_succeeded(group: &Group, context: &Context<'_>) -> bool {
    listed_seating(context).is_none_or(|it| era(it.epoch) <= group.followed_era())
}

fn listed_seating(context: &Context<'_>) -> Option<EntryId> {
    let placement = directory::placement(context.host.agreed_directory.tables(), context.world);
    placement.map(|it| it.seating.at())
}

/// Snapshots that have outlived their log, of a world that no one has deleted.
pub(crate) struct Strays {
    place: Aside,
    seating: Option<EntryId>,
}

impl Strays {
    pub(crate) fn of(context: &Context<'_>) -> Option<Self> {
        let is_deleted =
            directory::is_deleted(context.host.agreed_directory.tables(), context.world);
        (!is_deleted).then(|| Self {
            place: context.aside(EntryId::default()),
            seating: listed_seating(context),
        })
    }

    /// Keeps each that the listed voters are not known to have gone on from, and returns the prefixes.
    pub(crate) fn set_aside(self) -> Result<Vec<String>, String> {
        let is_needless = |label: Label| {
            (self.seating)
                .is_some_and(|it| era(it.epoch) == era(label.epoch) && it >= label.configuration.at)
        };
        (self.place.take_strays(is_needless)).map_err(|it| it.to_string())
    }
}

/// The log as it would be read from the disk.
pub(crate) fn image(group: &Group, nonce: Option<u64>) -> WorldLog {
    let Run { base, entries } = group.log().to_run();
    WorldLog {
        nonce,
        earlier: group.log().earlier().iter().map(Log::to_run).collect(),
        base,
        entries,
        commit: group.commit(),
        configuration: *group.configuration(),
        ..WorldLog::default()
    }
}
