//! The beginning and the end of a copy's log.

use reprise_actor::Report;
use reprise_directory as directory;
use reprise_replication::{Group, Settings};
use reprise_types::membership::{Configuration, Life};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, WorldId};
use reprise_wal::{HardState, RecordBody, Run, WorldLog};

use super::WorldCopy;
use crate::backup::Archivist;
use crate::replicator::turn::Turn;
use crate::state::Keeper;
use crate::state::poison::Poison;

impl WorldCopy {
    /// Begins an empty log, at the world's founding. The last configuration that the directory has heard
    /// of is its floor, since this node may once have helped to commit it.
    pub(super) fn create(&mut self, turn: &mut Turn<'_>) {
        let placement = directory::placement(turn.host.agreed_listing.tables(), turn.world);
        // A node that has gone on alone may have a listing of its own making.
        let is_outgrown = std::mem::take(&mut self.is_outgrown);
        let floor = placement.filter(|_| !is_outgrown).map(|it| it.seating.at());
        let floor = floor.unwrap_or_default();
        if is_outgrown && turn.world == WorldId::DIRECTORY {
            turn.report(Report::Outgrown);
        }
        let configuration = founding(self.group.life(), turn);
        turn.write(RecordBody::Create { floor });
        turn.write(RecordBody::Configuration(Box::new(configuration)));

        if let Some(row) = directory::world(turn.host.agreed_listing.tables(), turn.world) {
            self.record_nonce(row.nonce, turn);
        }

        let log = WorldLog {
            floor,
            configuration,
            ..self.empty_log(0)
        };
        self.group = start_group(log, turn);
        turn.configuration = configuration;
    }

    /// The copy becomes a new incarnation, since it forgets what it acknowledged. So the world counts it as
    /// harmed, and goes on only in a new era. All of this is one write.
    pub(super) fn start_before_holes(&mut self, turn: &mut Turn<'_>) {
        reached("node: a log is cut back to what can be run");
        let Run { base, entries } = self.group.log().run_from(self.keeper.own_state());
        let (configuration, nonce) = (*self.group.configuration(), self.nonce);
        let floor = self.group.log().base();
        self.vacate(turn);

        let (index, epoch) = base;
        let commit = LogIndex(index.0 + entries.len() as u64);
        for record in [
            RecordBody::Drop,
            RecordBody::Create { floor },
            RecordBody::Configuration(Box::new(configuration)),
            RecordBody::Reset { index, epoch },
            RecordBody::Entries {
                first: LogIndex(index.0 + 1),
                entries: entries.clone(),
            },
            RecordBody::Commit(commit),
        ] {
            turn.write(record);
        }
        nonce.into_iter().for_each(|it| self.record_nonce(it, turn));
        let log = WorldLog {
            floor,
            base,
            entries,
            commit,
            configuration,
            ..self.empty_log(0)
        };
        self.group = start_group(log, turn);
        turn.configuration = configuration;
    }

    /// Leaves the copy as if it were new. It keeps its executor, and the counts that tell news of an old
    /// state or an old read from the present one.
    pub(super) fn vacate(&mut self, turn: &mut Turn<'_>) {
        self.delivery.retire(turn);
        self.reads.abandon();
        turn.host.world_clocks.remove(&turn.world);
        (self.poison, self.archivist) = (Poison::new(turn), Archivist::default());
        (self.fence, self.finisher, self.nonce) = Default::default();
        (self.intake, self.chores, self.pace, self.last_primary) = Default::default();
        (self.beginner, self.skips) = Default::default();

        let mut log = self.empty_log(1);
        // Its epoch is of the other history too, and may be far beyond the world's.
        if self.is_outgrown {
            log.hard_state = HardState::default();
            turn.write(RecordBody::HardState(log.hard_state));
        }
        let group = start_group(log, turn);
        let group = std::mem::replace(&mut self.group, group);
        let keeper = std::mem::replace(&mut self.keeper, Keeper::new());
        turn.discard((group, keeper));
        turn.configuration = Configuration::default();
    }

    pub(crate) fn empty_log(&self, incarnations_later: u32) -> WorldLog {
        WorldLog {
            incarnation: self
                .group
                .life()
                .incarnation
                .wrapping_add(incarnations_later),
            hard_state: self.group.written_hard_state(),
            ..WorldLog::default()
        }
    }
}

/// A node that joined the cluster later learns the directory's voters from its log.
fn founding(life: Life, turn: &Turn<'_>) -> Configuration {
    if turn.world != WorldId::DIRECTORY {
        let row = directory::world(turn.host.agreed_listing.tables(), turn.world);
        return row.map(|row| row.founding()).unwrap_or_default();
    }
    // A lone founder would be a quorum by itself, even for accepting a loss. So unless this is the founding
    // itself it does as one that has joined.
    let is_first_copy = life.incarnation == 0 && turn.host.peers.linked().len() == 0;
    if turn.config().is_lone_founder() && !is_first_copy {
        return Configuration::default();
    }
    let founders = turn.config().founders.iter().map(|it| Life::unknown(it.id));
    let founding = Configuration::founding(founders);
    match founding.names(turn.config().node) {
        true => founding,
        false => Configuration::default(),
    }
}

pub(super) fn start_group(log: WorldLog, turn: &Turn<'_>) -> Group {
    let tuning = turn.tuning();
    let settings = Settings {
        retry: tuning.peer_retry,
        transfer_timeout: tuning.peer_timeout,
        message_bytes: tuning.message_bytes,
        messages_in_flight: tuning.messages_in_flight,
        uncommitted_bytes: tuning.uncommitted_bytes,
        rotation: turn.world.0,
    };
    Group::new(turn.host.process.life, log, settings)
}
