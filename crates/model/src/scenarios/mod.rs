//! The searches that are run. Each is exhaustive within its budget, except for the walks.

mod faults;
mod growing;
mod moving;
mod random;
mod reboots;

use crate::action::Action::{self, *};
use crate::action::Budget;
use crate::changes::Aim;
use crate::faults::Harm::{self as Harms, *};
use crate::flaw::Flaw;
use crate::names::Host::*;
use crate::names::hosts;
use crate::quorum::Prefer::Original;
use crate::scenario::Scenario;
use crate::state::Setup;

const NONE: Budget = Budget::NONE;
const PLAIN: Setup = Setup::PLAIN;
const SLOW: Setup = Setup {
    slow_disks: true,
    slow_apply: true,
    ..PLAIN
};

/// The founders have their copies.
const CREATED: &[Action] = &[List(A), List(B), List(C)];
/// A primary, a unless another has been elected, has committed a write. Each disk has an image.
const RUNNING: &[Action] = &[
    Settle(hosts("abc")),
    TakeImage(A),
    TakeImage(B),
    TakeImage(C),
];
const C_ELECTED: &[Action] = &[Stand(C), Send(C, A, 0), Win(C, Original)];
const ORDERED: &[Action] = &[Order(hosts("bcd")), List(D)];
/// c has been replaced by d, and does not know.
const C_LEFT_BEHIND: &[Action] = &[Order(hosts("abd")), List(D), Settle(hosts("abd"))];
const TWO_SEATS: &[Action] = &[
    Order(hosts("ab")),
    Settle(hosts("ab")),
    TakeImage(A),
    TakeImage(B),
];

/// Every scenario.
pub fn all() -> Vec<Scenario> {
    [
        faults::fixed_nodes(),
        faults::harm(),
        faults::founding(),
        reboots::absences(),
        reboots::notes(),
        moving::moves(),
        moving::second_thoughts(),
        moving::stale_copies(),
        faults::losses(),
        faults::acceptances(),
        growing::one_seat(),
        growing::growth(),
        growing::put_back(),
        growing::time_alone(),
        random::walks(),
    ]
    .concat()
}

/// Two harms at once, which no copy can tell from one, and a lone voter's own past. These lose entries, and mark where the promises end.
pub fn limits() -> Vec<Scenario> {
    let new = |name, opening, harms| Scenario {
        budget: NONE.elections(2).writes(1).harms(2),
        harms,
        most_harmed: 2,
        hosts: hosts("abc"),
        victims: hosts("ab"),
        ..Scenario::new(name, opening)
    };
    const TWINNED: &[Action] = &[Action::Harm(A, EmptyTwin), List(Twin), Settle(hosts("bf"))];
    const GROWN: &[Action] = &[
        List(A),
        Settle(hosts("a")),
        TakeImage(A),
        Order(hosts("ab")),
        List(B),
        Settle(hosts("ab")),
    ];
    vec![
        Scenario {
            setup: Setup {
                empty_seats: 2,
                ..PLAIN
            },
            budget: NONE.elections(1).harms(1),
            ..new("rollback-to-one-seat", &[GROWN], &[Rollback])
        },
        new("two-rollbacks", &[CREATED, RUNNING], &[Rollback]),
        Scenario {
            budget: NONE.elections(2).harms(1),
            victims: hosts("b"),
            ..new(
                "two-seats-and-twin",
                &[CREATED, RUNNING, TWO_SEATS, TWINNED],
                &[Wipe],
            )
        },
    ]
}

/// The scenario that fails without a rule. There is none for a rule that no property needs.
pub fn exposing(flaw: Flaw) -> Option<Scenario> {
    use Flaw::*;
    let name = match flaw {
        CommitEarlierEpoch => "elections",
        RebootForgetsVote | RebootForgetsEpoch => "power-cut",
        NoMajorityRule | NoEveryNodeRule | RebootForgetsLog | OnlySeatedStand => "reboots",
        CommitBeforeOwnFlush => "slow-disks",
        MajorityOfNames | LifeSurvivesRollback | ReadByNames | ReadBeforeOwnCommit => "one-harm",
        NoBoundOnHarmed | NewDiskUnharmed | NewIncarnationUnharmed => "two-harms",
        HeirIgnored => "clean-reboot",
        NoteNotLogged | NoteSpentTwice | LifeOutlivesNote => "note-and-old-disk",
        AbsentSeatAgrees => "absent-and-old-disk",
        UnknownFounderHarmed => "founders-wiped",
        NoCommitFromVotes | NoEntryBeforeReport => "move",
        OutgoingHalfIgnored | IncomingHalfIgnored | OverlappingChanges | NoJointConfiguration => {
            "move-two"
        }
        StandBeforeApplying | CommitNotWritten => "slow-apply-move",
        ReplacedOrderForgotten => "replaced-order",
        SeatBeforeListing => "move-back",
        AcknowledgementsFromLaterLives => "old-primary",
        VotesFromLaterLives => "old-candidate",
        VoteBelowFloor | EpochBelowFloor | StaleListing => "dropped-copy",
        StandBelowFloor => "half-filled-copy",
        LostDiskIgnored | AbsentNodeBlocksChange => "node-lost",
        LostDiskUnharmed => "lost-and-wiped",
        LossOutlivesReboots => "old-loss",
        HelloRaisesNoFloor => "late-loss",
        ForcedByMajority | KeepsWhatWasGivenUp => "rival-acceptances",
        OldConfigurationStands => "old-quorum-returns",
        LostDiskHolds => "two-seats-lost",
        LoneVoterHeeded | OwnChangeUncommitted | LoneEpochRepeats => "founder-put-back",
        GrowthIgnored => "two-histories",
        LoneVoterFloorLapses => "lone-floor",
        DroppedGrowthTaken => "dropped-growth",
        VoidSeatTaken => "dropped-growth-twice",
        SeatBeforeCatchingUp | ChangeBeforeOwnCommit | LeaverLeadsOn => return None,
    };
    Some(named(name).expect("there is such a scenario"))
}

/// The scenario of that name.
pub fn named(name: &str) -> Option<Scenario> {
    all().into_iter().chain(limits()).find(|it| it.name == name)
}
