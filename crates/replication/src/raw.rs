//! Starting the `raft` crate's node, and what is known of its messages without a group.

use raft::eraftpb::{self, MessageType};
use raft::{RaftState, RawNode};
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::probe::planted;
use reprise_types::{Epoch, LogIndex};
use reprise_wal::HardState;

use crate::membership::conf_state;
use crate::storage::Storage;
use crate::{Log, Settings};

pub(crate) fn start_raft(
    life: VoterId,
    log: Log,
    hard_state: HardState,
    commit: LogIndex,
    configuration: &Configuration,
    settings: &Settings,
) -> RawNode<Storage> {
    let config = raft::Config {
        id: life.id(),
        applied: commit.0,
        pre_vote: true,
        max_size_per_msg: settings.message_bytes as u64,
        max_inflight_msgs: settings.messages_in_flight,
        ..raft::Config::default()
    };
    let hard_state = eraftpb::HardState {
        term: hard_state.epoch.0,
        vote: hard_state.vote.unwrap_or(raft::INVALID_ID),
        commit: commit.0,
        ..Default::default()
    };
    let initial = RaftState::new(hard_state, conf_state(configuration));
    let silence = slog::Logger::root(slog::Discard, slog::o!());
    let storage = Storage {
        log,
        initial,
        last_of_use: None,
    };
    RawNode::new(&config, storage, &silence).expect("the settings are valid")
}

pub(crate) fn at_least(hard_state: HardState, epoch: Epoch) -> HardState {
    match hard_state.epoch < epoch {
        true => HardState { epoch, vote: None },
        false => hard_state,
    }
}

/// What the primary would send if Raft knew that its log begins after an entry that ours has.
pub(crate) fn empty_append(primary: VoterId, epoch: Epoch, base: EntryId) -> eraftpb::Message {
    eraftpb::Message {
        msg_type: MessageType::MsgAppend,
        from: primary.id(),
        term: epoch.0,
        index: base.index.0,
        log_term: base.epoch.0,
        commit: base.index.0,
        ..Default::default()
    }
}

/// Votes and acknowledgements, which must not leave before what they promise is durable.
pub(crate) fn speaks_for_disk(message: &eraftpb::Message) -> bool {
    match message.msg_type {
        MessageType::MsgRequestVote | MessageType::MsgRequestVoteResponse => true,
        MessageType::MsgAppendResponse => !message.reject && !planted("ack-before-replica-flush"),
        _ => false,
    }
}
