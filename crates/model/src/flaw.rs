//! Broken variants of the protocol, each without one rule. They show that the model can fail, and which
//! rules are needed.

/// The rule that is missing, or the wrong one that takes its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// A joint configuration needs no quorum of its outgoing half.
    OutgoingHalfIgnored,
    /// A joint configuration needs no quorum of its incoming half.
    IncomingHalfIgnored,
    /// Any life of a node counts towards a majority.
    MajorityOfNames,
    /// A majority of seated lives is not enough.
    NoMajorityRule,
    /// Some life of every node is not enough.
    NoEveryNodeRule,
    /// Any number of stand-ins may be harmed.
    NoBoundOnHarmed,
    /// A lost disk does not agree.
    LostDiskIgnored,
    /// A lost disk is not counted as harmed.
    LostDiskUnharmed,
    /// A life continues another although its disk is new.
    NewDiskUnharmed,
    /// A life continues another although the copy was dropped between them.
    NewIncarnationUnharmed,
    /// No life continues an unknown founder.
    UnknownFounderHarmed,
    /// The primary may commit what it has not flushed itself.
    CommitBeforeOwnFlush,
    /// A lost disk counts as holding an entry.
    LostDiskHolds,
    /// A copy votes for a log that ends below its floor.
    VoteBelowFloor,
    /// A life is seated before it has the log.
    SeatBeforeCatchingUp,
    /// There is no change until every node has caught up.
    AbsentNodeBlocksChange,

    /// A disk that was rolled back keeps its life.
    LifeSurvivesRollback,
    /// A reboot forgets the vote.
    RebootForgetsVote,
    /// A reboot forgets the epoch.
    RebootForgetsEpoch,
    /// A reboot empties the log.
    RebootForgetsLog,

    /// An heir is counted like any other stand-in.
    HeirIgnored,
    /// A note is spent on any next life, whether or not its log has the note.
    NoteNotLogged,
    /// The keeper of a note spends it on every life that has it.
    NoteSpentTwice,
    /// A life that has left a note goes on, if its mark is still there.
    LifeOutlivesNote,
    /// An absent voter keeps its seat, and is counted as agreeing, like a lost one.
    AbsentSeatAgrees,

    /// Only a seated life may stand.
    OnlySeatedStand,
    /// A copy stands although its log lacks its floor.
    StandBelowFloor,
    /// A copy stands although it has a committed configuration to apply.
    StandBeforeApplying,
    /// A new copy starts in epoch 0.
    EpochBelowFloor,
    /// An entry of an earlier epoch is committed by counting.
    CommitEarlierEpoch,
    /// The commit index is not written with entries.
    CommitNotWritten,
    /// Vote requests and rejections carry no commit index.
    NoCommitFromVotes,
    /// A change is proposed before the last has taken effect.
    OverlappingChanges,
    /// A change is proposed before the primary has committed in its epoch.
    ChangeBeforeOwnCommit,
    /// Seats change in one step.
    NoJointConfiguration,
    /// A primary whose node has no seat leads on.
    LeaverLeadsOn,
    /// The directory is told of a change with no further entry.
    NoEntryBeforeReport,
    /// A new process acts on an old listing.
    StaleListing,
    /// The target of an order that was replaced stops being involved at once.
    ReplacedOrderForgotten,
    /// A read is confirmed by any lives of a majority of nodes.
    ReadByNames,
    /// A primary reads before it has committed in its epoch.
    ReadBeforeOwnCommit,

    /// A candidate counts lives that it met after it stood.
    VotesFromLaterLives,
    /// A stand-in's acknowledgement counts for entries from before the primary met it.
    AcknowledgementsFromLaterLives,
    /// Any stand-in counts beside a lost disk, however little it has been told since it started.
    LossOutlivesReboots,
    /// A candidate or a primary carries on when a hello names a committed entry that it lacks.
    HelloRaisesNoFloor,
    /// A node is given a seat before it has seen the order for it.
    SeatBeforeListing,

    /// A majority of a forced configuration elects.
    ForcedByMajority,
    /// A copy stands under a configuration from an earlier era.
    OldConfigurationStands,
    /// A copy from an earlier era keeps its log, though it has no seat.
    KeepsWhatWasGivenUp,

    /// A copy that knows of two seats takes messages from a lone voter.
    LoneVoterHeeded,
    /// A copy takes messages from one of another growth.
    GrowthIgnored,
    /// A lone voter that starts with its second seat's change in its log stands alone once more.
    OwnChangeUncommitted,
    /// A lone voter's new life stands for the next epoch, which another life may have led.
    LoneEpochRepeats,
    /// A floor from a copy that knows of one seat lapses even in a voter that takes itself for the only one.
    LoneVoterFloorLapses,
    /// A copy that replays the log takes a growth that an accepted loss has dropped.
    DroppedGrowthTaken,
    /// A copy that knows of a growth takes one seat from an era that has ended.
    VoidSeatTaken,
}

impl Flaw {
    /// Whether it is in the product's deciding functions, which [`crate::mutants`] must then stand in for.
    pub(crate) fn is_in_rules(self) -> bool {
        self as u8 <= Self::LostDiskHolds as u8
    }
}
