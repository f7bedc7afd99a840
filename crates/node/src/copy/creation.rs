//! The beginning and the end of a copy's log.

use reprise_actor::Report;
use reprise_directory as directory;
use reprise_replication::{Group, Settings};
use reprise_types::membership::{Configuration, VoterId};
use reprise_types::probe::reached;
use reprise_types::{LogIndex, WorldId};
use reprise_wal::{HardState, RecordBody, Run, WorldLog};

use super::WorldCopy;
use crate::backup::Archiver;
use crate::host::context::Context;
use crate::state::StateManager;
use crate::state::poison::Poison;

impl WorldCopy {
    /// Begins an empty log, at the world's founding. The last configuration that the directory has heard
    /// of is its floor, since this node may once have helped to commit it.
    pub(super) fn create(&mut self, context: &mut Context<'_>) {
        let placement = directory::placement(context.host.agreed_directory.tables(), context.world);
        // A node that has gone on alone may have a directory snapshot of its own making.
        let is_outgrown = std::mem::take(&mut self.is_outgrown);
        let floor = placement.filter(|_| !is_outgrown).map(|it| it.seating.at());
        let floor = floor.unwrap_or_default();
        if is_outgrown && context.world == WorldId::DIRECTORY {
            context.report(Report::Outgrown);
        }
        let configuration = founding(self.group.life(), context);
        context.write(RecordBody::Create { floor });
        context.write(RecordBody::Configuration(Box::new(configuration)));

        if let Some(row) = directory::world(context.host.agreed_directory.tables(), context.world) {
            self.record_nonce(row.nonce, context);
        }

        if !super::rebuild::is_founder(context) {
            self.sleep.forget_use();
        }

        self.catch_up = Default::default();

        // Looking for its snapshots would mean listing every world's.
        if (context.host.worlds_with_files.as_ref()).is_some_and(|it| !it.contains(&context.world))
        {
            self.state_manager = StateManager::without_snapshots();
        }
        let log = WorldLog {
            floor,
            configuration,
            ..self.empty_log(0)
        };
        self.group = start_group(log, context);
        context.configuration = configuration;
        (self.group).found(context.host.is_willing_to_lead(), context);
    }

    /// The copy becomes a new incarnation, since it forgets what it acknowledged. So the world counts it as
    /// harmed, and goes on only in a new era. All of this is one write.
    pub(super) fn start_before_holes(&mut self, context: &mut Context<'_>) {
        reached("node: a log is cut back to what can be run");
        let Run { base, entries } = self.group.log().run_from(self.state_manager.own_state());
        let (configuration, nonce) = (*self.group.configuration(), self.nonce);
        let floor = self.group.log().base();
        self.vacate(context);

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
            context.write(record);
        }
        nonce
            .into_iter()
            .for_each(|it| self.record_nonce(it, context));
        let log = WorldLog {
            floor,
            base,
            entries,
            commit,
            configuration,
            ..self.empty_log(0)
        };
        self.group = start_group(log, context);
        context.configuration = configuration;
    }

    /// Leaves the copy as if it were new. It keeps its executor, and the counts that tell news of an old
    /// state or an old read from the present one.
    pub(super) fn vacate(&mut self, context: &mut Context<'_>) {
        self.wake(context);
        self.delivery.retire(context);
        self.reads.abandon();
        self.early_agreement = None;
        *context.world_clock() = Default::default();
        (self.poison, self.archiver) = (Poison::new(context), Archiver::default());
        (
            self.fence,
            self.finisher,
            self.holder,
            self.nonce,
            self.due_snapshot,
        ) = Default::default();
        (
            self.intake,
            self.system_inputs,
            self.apply_lag,
            self.last_primary,
        ) = Default::default();
        (self.beginner, self.skips, self.sleep, self.audience) = Default::default();

        let mut log = self.empty_log(1);
        // Its epoch is of the other history too, and may be far beyond the world's.
        if self.is_outgrown {
            log.hard_state = HardState::default();
            context.write(RecordBody::HardState(log.hard_state));
        }
        let group = start_group(log, context);
        let group = std::mem::replace(&mut self.group, group);
        let state_manager = std::mem::replace(&mut self.state_manager, StateManager::new());
        context.discard((group, state_manager));
        context.configuration = Configuration::default();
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
fn founding(life: VoterId, context: &Context<'_>) -> Configuration {
    if context.world != WorldId::DIRECTORY {
        let row = directory::world(context.host.agreed_directory.tables(), context.world);
        return row.map(|row| row.founding()).unwrap_or_default();
    }
    // A lone founder would be a quorum by itself, even for accepting a loss. So unless this is the founding
    // itself it does as one that has joined.
    let is_first_copy = life.incarnation == 0 && context.host.peers.linked().len() == 0;
    if context.config().is_lone_founder() && !is_first_copy {
        return Configuration::default();
    }
    let founders = context
        .config()
        .founders
        .iter()
        .map(|it| VoterId::unknown(it.id));
    let founding = Configuration::founding(founders);
    match founding.names(context.config().node) {
        true => founding,
        false => Configuration::default(),
    }
}

pub(super) fn start_group(log: WorldLog, context: &Context<'_>) -> Group {
    let tuning = context.tuning();
    let settings = Settings {
        retry: tuning.peer_retry,
        transfer_timeout: tuning.peer_timeout,
        message_bytes: tuning.message_bytes,
        messages_in_flight: tuning.messages_in_flight,
        uncommitted_bytes: tuning.uncommitted_bytes,
        rotation: context.world.0,
    };
    Group::new(context.host.process.life, log, settings)
}
