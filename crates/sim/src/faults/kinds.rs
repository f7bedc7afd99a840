//! The kinds of fault, how often each is drawn, and how it is shown.

use reprise_types::WorldId;

use crate::cluster::Ending;
use crate::trace::Legend;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Stop(Ending),
    StopAmidDiskWork(Ending),
    /// A crash that lasts long enough for the others to trim their logs past the node.
    Absence,
    Blackout,
    HandOver,
    /// The same, after which the machine may well lose power.
    Shutdown,
    /// The node comes back from a reboot at another address.
    Readdress,
    Pause,
    /// Seconds of pauses, each too short for a time-out.
    Stutter,
    BusyThread,
    Starvation,
    /// The same, for view actors.
    SlowViews,
    HungExecutor(WorldId),
    HungViews(WorldId),
    DiskStall,
    EveryDiskStalls,
    DiskError,
    DiskFull,
    Wipe,
    RollBack,
    Damage,
    /// The log is damaged while the node runs.
    Rot,
    /// Every node loses power, and each log some entries that the others keep.
    EveryLogRots,
    /// Every file of the log vanishes, and the snapshots stay.
    LostLog,
    /// The other way round.
    LostSnapshots,
    /// The one replica that has flushed an entry is wiped before the primary has.
    Ambush,
    /// A machine is gone for good, and its disk with it.
    Loss,
    /// A machine is replaced, and the old one is still there.
    Twin,
    Misstep,
    BitFlip,
    /// The same in a module, a session or a receipt.
    StateFlip,
    MirrorFlip,
    /// In the log, as a node has it in memory.
    EntryFlip,
    /// In the next call that a node's gateways propose.
    InputFlip,
    ExecutorPanic,
    ViewActorPanic,
    Poison,
    ClockJump,
    TwoClocksJump,
    ClockIsSet,
    EveryClockLeaps,
    EveryClockGlitches,
    /// Nothing is served for minutes.
    LongOutage,
    Isolate,
    OneWayCut,
    PartialCut,
    Flapping,
    /// A node, or every node, has too few packets, behind a queue.
    Squeeze,
    ConnectionReset,
    PlayerCrash,
    PlayerPause,
    SocketReset,
    SocketSilence,
    StrandedCalls,
    /// This player says goodbye.
    Farewell(usize),
}

/// Each fault, and its weight in a seed that has it.
pub(super) const FAULTS: &[(Fault, u32)] = &[
    (Fault::Stop(Ending::Crash), 10),
    (Fault::Stop(Ending::PowerCut), 6),
    (Fault::StopAmidDiskWork(Ending::Crash), 4),
    (Fault::StopAmidDiskWork(Ending::PowerCut), 4),
    (Fault::Absence, 2),
    (Fault::Blackout, 3),
    (Fault::HandOver, 3),
    (Fault::Pause, 6),
    (Fault::BusyThread, 5),
    (Fault::Starvation, 5),
    (Fault::SlowViews, 4),
    (Fault::DiskStall, 6),
    (Fault::EveryDiskStalls, 1),
    (Fault::DiskError, 3),
    (Fault::DiskFull, 3),
    (Fault::Wipe, 3),
    (Fault::RollBack, 4),
    (Fault::Damage, 4),
    (Fault::Rot, 3),
    (Fault::EveryLogRots, 3),
    (Fault::LostLog, 2),
    (Fault::LostSnapshots, 2),
    (Fault::Ambush, 2),
    (Fault::Loss, 2),
    (Fault::Twin, 4),
    (Fault::Misstep, 2),
    (Fault::BitFlip, 2),
    (Fault::StateFlip, 1),
    (Fault::MirrorFlip, 1),
    (Fault::EntryFlip, 2),
    (Fault::InputFlip, 1),
    (Fault::ExecutorPanic, 1),
    (Fault::ViewActorPanic, 1),
    (Fault::Poison, 4),
    (Fault::ClockJump, 3),
    (Fault::TwoClocksJump, 3),
    (Fault::EveryClockLeaps, 1),
    (Fault::EveryClockGlitches, 2),
    (Fault::LongOutage, 1),
    (Fault::Isolate, 8),
    (Fault::OneWayCut, 5),
    (Fault::PartialCut, 6),
    (Fault::Flapping, 3),
    (Fault::ConnectionReset, 5),
    (Fault::PlayerCrash, 3),
    (Fault::PlayerPause, 4),
    (Fault::SocketReset, 6),
    (Fault::SocketSilence, 3),
    (Fault::StrandedCalls, 2),
    (Fault::Shutdown, 5),
    (Fault::Stutter, 1),
    (Fault::Readdress, 2),
    (Fault::Squeeze, 4),
];

impl Fault {
    /// Whether it takes something from a copy that only the others can give back.
    pub(super) fn is_loss(self) -> bool {
        self.legend().0 == "loss"
    }

    /// How it is drawn: what it strikes, and a word or two that fits in a short bar.
    pub(crate) fn legend(self) -> Legend {
        match self {
            Self::Stop(Ending::Crash) | Self::Absence => ("process", "crash"),
            Self::Stop(Ending::PowerCut) | Self::Blackout => ("process", "power"),
            Self::StopAmidDiskWork(_) => ("process", "dies"),
            Self::HandOver | Self::Shutdown => ("process", "exit"),
            Self::Pause | Self::Stutter => ("process", "pause"),
            Self::BusyThread | Self::Starvation | Self::HungExecutor(_) => ("process", "busy"),
            Self::SlowViews | Self::HungViews(_) => ("process", "busy"),
            Self::ClockJump | Self::EveryClockLeaps | Self::EveryClockGlitches => {
                ("process", "clock")
            }
            Self::TwoClocksJump | Self::ClockIsSet => ("process", "clock"),
            Self::LongOutage => ("process", "outage"),
            Self::Readdress => ("process", "moves"),
            Self::DiskStall | Self::EveryDiskStalls | Self::Ambush => ("disk", "stall"),
            Self::DiskError => ("disk", "error"),
            Self::DiskFull => ("disk", "full"),
            Self::Wipe | Self::LostLog => ("loss", "wipe"),
            Self::Loss => ("loss", "gone"),
            Self::Twin => ("loss", "twin"),
            Self::RollBack => ("loss", "old disk"),
            Self::Damage | Self::Rot | Self::EveryLogRots | Self::LostSnapshots => {
                ("loss", "damage")
            }
            Self::Misstep | Self::BitFlip | Self::ExecutorPanic | Self::ViewActorPanic => {
                ("loss", "astray")
            }
            Self::StateFlip | Self::MirrorFlip => ("loss", "astray"),
            Self::EntryFlip | Self::InputFlip => ("process", "flip"),
            Self::Poison => ("loss", "poison"),
            Self::Isolate => ("network", "cut off"),
            Self::OneWayCut => ("network", "one way"),
            Self::PartialCut => ("network", "cut"),
            Self::Squeeze => ("network", "full"),
            Self::Flapping => ("network", "flaps"),
            Self::ConnectionReset | Self::SocketReset => ("network", "reset"),
            Self::SocketSilence | Self::StrandedCalls => ("network", "silence"),
            Self::PlayerCrash | Self::Farewell(_) => ("process", "quits"),
            Self::PlayerPause => ("process", "slow"),
        }
    }
}
