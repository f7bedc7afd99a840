//! The searches that are run. Each is exhaustive within its budget, except for the walks.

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
        fixed_nodes(),
        harm(),
        founding(),
        moves(),
        second_thoughts(),
        stale_copies(),
        losses(),
        acceptances(),
        one_seat(),
        growth(),
        put_back(),
        walks(),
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
        SeatBeforeCatchingUp | ChangeBeforeOwnCommit | LeaverLeadsOn => return None,
    };
    Some(named(name).expect("there is such a scenario"))
}

/// The scenario of that name.
pub fn named(name: &str) -> Option<Scenario> {
    all().into_iter().chain(limits()).find(|it| it.name == name)
}

/// Two copies are harmed, and an operator accepts the loss.
fn acceptances() -> Vec<Scenario> {
    const LEARNER: &[Action] = &[Order(hosts("bcd")), List(D), Send(A, D, 0)];
    const B_AND_C_WIPED: &[Action] = &[Harm(B, Wipe), Harm(C, Wipe), List(B), List(C)];
    /// Only the directory's next voters answer, and b and c still have their seats.
    const FORCED_ELSEWHERE: &[Action] = &[
        Order(hosts("ade")),
        List(D),
        List(E),
        Harm(A, Wipe),
        Harm(D, Wipe),
        List(A),
        List(D),
        AcceptLoss(E, hosts("ade")),
        Send(E, A, 0),
        Send(E, D, 0),
        Win(E, Original),
        Send(E, A, 0),
        Commit(E, Original),
    ];
    const WRITE: &[Action] = &[Write(A), Send(A, B, 0), Commit(A, Original)];
    let new = |name, opening| Scenario {
        hosts: hosts(""),
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE.acceptances(2),
            ..new(
                "rival-acceptances",
                &[CREATED, RUNNING, LEARNER, WRITE, B_AND_C_WIPED],
            )
        },
        Scenario {
            budget: NONE.elections(2),
            candidates: hosts("b"),
            ..new("old-quorum-returns", &[CREATED, RUNNING, FORCED_ELSEWHERE])
        },
        Scenario {
            budget: NONE.changes(1).harms(2),
            hosts: hosts("abcd"),
            harms: &[Wipe],
            most_harmed: 2,
            checks_progress: true,
            ..new("two-harms-in-a-move", &[CREATED, RUNNING, ORDERED])
        },
    ]
}

/// A cluster of one founder, whose forced configuration may have one seat too.
fn one_seat() -> Vec<Scenario> {
    const ALONE: &[Action] = &[List(A), Settle(hosts("a")), TakeImage(A)];
    const JOINER: &[Action] = &[Order(hosts("b")), List(B)];
    let new = |name, opening| Scenario {
        setup: Setup {
            empty_seats: 2,
            ..PLAIN
        },
        hosts: hosts("ab"),
        harms: &[Wipe, LostCopy, Damage, NoticedRollback],
        checks_progress: true,
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE.elections(2).writes(2).harms(1).acceptances(2),
            ..new("one-seat", &[ALONE])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1).acceptances(1),
            ..new("one-seat-moves", &[ALONE, JOINER])
        },
    ]
}

/// A world that is founded with one seat or two, and is given more.
fn growth() -> Vec<Scenario> {
    const ALONE: &[Action] = &[List(A), Settle(hosts("a")), Order(hosts("ab")), List(B)];
    const PAIR: &[Action] = &[Settle(hosts("ab")), TakeImage(A), TakeImage(B)];
    const THIRD: &[Action] = &[Order(hosts("abc")), List(C)];
    let new = |name, empty_seats, opening| Scenario {
        setup: Setup {
            empty_seats,
            ..PLAIN
        },
        hosts: hosts("abc"),
        victims: hosts("abc"),
        checks_progress: true,
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            setup: Setup {
                empty_seats: 2,
                ..SLOW
            },
            budget: NONE.elections(1).changes(1).restarts(1).reboots(1),
            hosts: hosts("ab"),
            ..new("second-seat", 2, &[ALONE])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1).acceptances(1),
            hosts: hosts("ab"),
            harms: &[Wipe, LostCopy, Damage],
            ..new("second-seat-with-harm", 2, &[ALONE])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1),
            harms: &[Wipe, Rollback],
            ..new("third-seat", 2, &[ALONE, PAIR, THIRD])
        },
        Scenario {
            budget: NONE.elections(2).reboots(1).changes(1).harms(1),
            hosts: hosts("ab"),
            harms: &[Wipe, Rollback],
            ..new("founding-with-two", 1, &[])
        },
    ]
}

/// A lone founder is put back from an image of any moment, and may then seat another node.
fn put_back() -> Vec<Scenario> {
    const ALONE: &[Action] = &[
        List(A),
        Settle(hosts("a")),
        TakeImage(A),
        Order(hosts("ab")),
        List(B),
    ];
    const PARTED: &[Action] = &[
        Settle(hosts("ab")),
        Order(hosts("ad")),
        List(D),
        Harm(A, Rollback),
    ];
    let new = |name, opening| Scenario {
        setup: Setup {
            empty_seats: 2,
            is_put_back: true,
            ..PLAIN
        },
        hosts: hosts("a"),
        victims: hosts("a"),
        harms: &[Rollback],
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE
                .elections(2)
                .writes(1)
                .changes(2)
                .reboots(1)
                .images(1)
                .harms(1),
            ..new("founder-put-back", &[ALONE])
        },
        Scenario {
            budget: NONE.elections(2).writes(1).changes(1).delays(1),
            ..new("two-histories", &[ALONE, PARTED])
        },
    ]
}

/// Three nodes that lose nothing that they have flushed.
fn fixed_nodes() -> Vec<Scenario> {
    let new = |name, opening| Scenario {
        hosts: hosts("abc"),
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE.elections(4),
            most_withheld: 1,
            ..new("elections", &[CREATED])
        },
        Scenario {
            budget: NONE.elections(2).reboots(3),
            setup: Setup {
                slow_disks: true,
                ..PLAIN
            },
            ..new("power-cut", &[CREATED])
        },
        Scenario {
            budget: NONE.elections(1).reboots(2).changes(1),
            checks_progress: true,
            ..new("reboots", &[CREATED, RUNNING])
        },
        Scenario {
            setup: SLOW,
            budget: NONE.elections(1).writes(1).restarts(1).reboots(1),
            ..new("slow-disks", &[CREATED, RUNNING])
        },
        Scenario {
            budget: NONE.elections(2).delays(2).reboots(1),
            ..new("late-messages", &[CREATED, RUNNING])
        },
    ]
}

/// Three nodes, some of which lose data.
fn harm() -> Vec<Scenario> {
    let new = |name, opening| Scenario {
        hosts: hosts("abc"),
        victims: hosts("abc"),
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE.elections(2).writes(1).harms(1),
            harms: &[Wipe, Rollback],
            checks_progress: true,
            ..new("one-harm", &[CREATED, RUNNING])
        },
        Scenario {
            budget: NONE.elections(2).reboots(1).images(1).harms(1),
            harms: &[Rollback],
            ..new("any-rollback", &[CREATED])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(2),
            harms: &[Wipe, Rollback],
            ..new("harm-after-harm", &[CREATED, RUNNING])
        },
        Scenario {
            budget: NONE.elections(2).changes(1).harms(1),
            harms: &[EmptyTwin, ClonedTwin],
            victims: hosts("a"),
            candidates: hosts("ab"),
            ..new("twins", &[CREATED, RUNNING])
        },
        Scenario {
            budget: NONE.elections(1).writes(1).harms(2).acceptances(1),
            harms: &[Wipe, LostCopy, Damage, NoticedRollback],
            most_harmed: 2,
            checks_progress: true,
            ..new("two-harms", &[CREATED, RUNNING])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).trims(1).harms(1),
            harms: &[Wipe, Rollback],
            ..new("trimming", &[CREATED, RUNNING])
        },
    ]
}

fn founding() -> Vec<Scenario> {
    let new = |name, opening| Scenario {
        hosts: hosts("abc"),
        victims: hosts("abc"),
        harms: &[Wipe],
        checks_progress: true,
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE.elections(2).reboots(1).harms(1),
            ..new("founding", &[])
        },
        Scenario {
            setup: Setup {
                is_directory: true,
                ..PLAIN
            },
            budget: NONE.elections(2).changes(1).harms(2),
            most_harmed: 2,
            candidates: hosts("ab"),
            checks_progress: false,
            ..new("founding-a-cluster", &[CREATED])
        },
        Scenario {
            setup: Setup {
                is_directory: true,
                ..PLAIN
            },
            budget: NONE.elections(1).changes(1).harms(1),
            ..new("founders-wiped", &[CREATED])
        },
    ]
}

fn moves() -> Vec<Scenario> {
    const ORDERED_AWAY: &[Action] = &[
        Order(hosts("cde")),
        List(D),
        List(E),
        Send(A, D, 0),
        Send(A, E, 0),
    ];
    // The joint configuration is committed, and all but c have the entry that leaves it.
    const LEAVING: &[Action] = &[
        EnterJoint(A, Aim::Order, Original),
        Send(A, B, 0),
        Send(A, D, 0),
        Send(A, E, 0),
        Commit(A, Original),
        Apply(A),
        Send(A, B, 0),
        Send(A, D, 0),
        Send(A, E, 0),
        Apply(D),
        Apply(E),
    ];
    vec![
        Scenario {
            budget: NONE.elections(1).changes(1),
            checks_progress: true,
            has_pre_votes: true,
            ..Scenario::new("move", &[CREATED, RUNNING, ORDERED])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1),
            harms: &[Wipe, Rollback],
            ..Scenario::new("move-with-harm", &[CREATED, RUNNING, ORDERED])
        },
        Scenario {
            budget: NONE.elections(2).changes(1),
            candidates: hosts("bd"),
            hosts: hosts(""),
            has_pre_votes: true,
            ..Scenario::new("move-two", &[CREATED, RUNNING, ORDERED_AWAY])
        },
        Scenario {
            setup: Setup {
                slow_apply: true,
                ..PLAIN
            },
            budget: NONE.elections(2).restarts(1),
            candidates: hosts("bd"),
            hosts: hosts("b"),
            ..Scenario::new(
                "slow-apply-move",
                &[CREATED, RUNNING, ORDERED_AWAY, LEAVING],
            )
        },
        Scenario {
            setup: Setup {
                slow_disks: true,
                ..PLAIN
            },
            budget: NONE.elections(1).changes(1).restarts(1),
            hosts: hosts("abd"),
            has_pre_votes: true,
            ..Scenario::new("slow-disk-move", &[CREATED, RUNNING, ORDERED])
        },
    ]
}

/// The directory, or the primary, changes its mind.
fn second_thoughts() -> Vec<Scenario> {
    vec![
        Scenario {
            budget: NONE.elections(1).changes(2).orders(1),
            targets: vec![hosts("abc")],
            replaces_orders: true,
            ..Scenario::new("replaced-order", &[CREATED, RUNNING, ORDERED])
        },
        Scenario {
            setup: Setup {
                slow_listings: true,
                ..PLAIN
            },
            budget: NONE.orders(2).restarts(1).settles(3),
            hosts: hosts("c"),
            targets: vec![hosts("ab"), hosts("abc")],
            checks_progress: true,
            ..Scenario::new(
                "move-back",
                &[
                    &[List(A), Obey(A), List(B), Obey(B), List(C), Obey(C)],
                    RUNNING,
                ],
            )
        },
        Scenario {
            budget: NONE.elections(1).changes(2).reboots(1).harms(1),
            harms: &[Rollback],
            hosts: hosts("abc"),
            victims: hosts("abc"),
            droppable: hosts("c"),
            ..Scenario::new("two-seats", &[CREATED, RUNNING])
        },
    ]
}

/// c still believes in a configuration that the world has left.
fn stale_copies() -> Vec<Scenario> {
    let new = |name, more| Scenario {
        harms: &[Rollback],
        victims: hosts("ab"),
        candidates: hosts("abc"),
        ..Scenario::new(name, &[CREATED, C_ELECTED, RUNNING, C_LEFT_BEHIND, more])
    };
    // a has left as well, dropped its copy, and been ordered back.
    const A_RETURNS: &[Action] = &[
        Order(hosts("bde")),
        List(E),
        Settle(hosts("bde")),
        List(A),
        Order(hosts("abd")),
    ];
    vec![
        Scenario {
            budget: NONE.elections(1).writes(1).harms(2).settles(1),
            candidates: hosts("c"),
            ..new("old-primary", &[])
        },
        Scenario {
            budget: NONE.elections(1).harms(2).settles(1),
            candidates: hosts("c"),
            ..new("old-candidate", &[Restart(C)])
        },
        Scenario {
            budget: NONE.elections(1).harms(2).settles(1),
            harms: &[Rollback, Loss],
            candidates: hosts("c"),
            has_hellos: true,
            hosts: hosts("ab"),
            ..new("late-loss", &[Restart(C)])
        },
        Scenario {
            budget: NONE.writes(1).harms(2).settles(1),
            harms: &[Rollback, Loss],
            has_hellos: true,
            hosts: hosts("ab"),
            ..new("late-loss-to-primary", &[])
        },
        Scenario {
            budget: NONE.elections(1).writes(1).restarts(1).harms(1),
            hosts: hosts("ab"),
            ..new("dropped-copy", A_RETURNS)
        },
        Scenario {
            budget: NONE.elections(1).harms(1),
            hosts: hosts("ab"),
            victims: hosts("b"),
            most_withheld: 12,
            ..new("half-filled-copy", A_RETURNS)
        },
        Scenario {
            budget: NONE.elections(1).harms(1),
            hosts: hosts("ab"),
            has_hellos: true,
            checks_progress: true,
            ..new("hellos", &[])
        },
    ]
}

fn losses() -> Vec<Scenario> {
    const A_LOST: &[Action] = &[Action::Harm(A, Loss), Order(hosts("bde")), List(E)];
    vec![
        Scenario {
            budget: NONE.elections(1).changes(1).reboots(1).harms(1),
            harms: &[Loss, FalseLoss],
            hosts: hosts("abc"),
            victims: hosts("a"),
            droppable: hosts("a"),
            checks_progress: true,
            ..Scenario::new("node-lost", &[CREATED, RUNNING])
        },
        Scenario {
            budget: NONE.elections(1).writes(1).harms(2),
            harms: &[Wipe, Loss],
            hosts: hosts("abc"),
            victims: hosts("abc"),
            most_harmed: 2,
            ..Scenario::new("lost-and-wiped", &[CREATED, RUNNING])
        },
        Scenario {
            budget: NONE.elections(1).writes(1).harms(1).settles(1),
            harms: &[Rollback],
            victims: hosts("b"),
            ..Scenario::new(
                "old-loss",
                &[CREATED, C_ELECTED, RUNNING, C_LEFT_BEHIND, A_LOST],
            )
        },
        Scenario {
            budget: NONE.elections(1).writes(1).orders(1).harms(2).settles(1),
            harms: &[Rollback, Loss],
            targets: vec![hosts("ac")],
            hosts: hosts("abc"),
            victims: hosts("ab"),
            checks_progress: true,
            ..Scenario::new("two-seats-lost", &[CREATED, RUNNING, TWO_SEATS])
        },
    ]
}

/// Everything together, at random.
fn walk(name: &'static str, steps: usize) -> Scenario {
    Scenario {
        setup: Setup {
            slow_listings: true,
            ..SLOW
        },
        budget: NONE
            .elections(10)
            .writes(6)
            .changes(6)
            .delays(6)
            .trims(3)
            .orders(4)
            .restarts(3)
            .reboots(4)
            .images(4)
            .harms(4)
            .settles(6),
        harms: &[
            Wipe,
            LostCopy,
            Damage,
            NoticedRollback,
            Rollback,
            EmptyTwin,
            ClonedTwin,
            Loss,
            FalseLoss,
        ],
        targets: ["abc", "abd", "bcd", "cde", "ade", "ab", "cd"]
            .map(hosts)
            .to_vec(),
        replaces_orders: true,
        droppable: hosts("abcde"),
        most_withheld: 2,
        has_pre_votes: true,
        has_hellos: true,
        walk_steps: Some(steps),
        ..Scenario::new(
            name,
            &[&[List(A), Obey(A), List(B), Obey(B), List(C), Obey(C)]],
        )
    }
}

fn walks() -> Vec<Scenario> {
    const NOTICED: &[Harms] = &[Wipe, LostCopy, Damage, NoticedRollback, Loss];
    let walks = walk("walks", 10_000_000);
    vec![
        Scenario {
            name: "quick-walks",
            setup: Setup {
                slow_listings: true,
                ..PLAIN
            },
            harms: &[Wipe, Rollback],
            ..walks.clone()
        },
        Scenario {
            name: "directory-walks",
            setup: Setup {
                is_directory: true,
                ..walks.setup
            },
            ..walks.clone()
        },
        Scenario {
            name: "two-harm-walks",
            harms: NOTICED,
            most_harmed: 2,
            ..walks.clone()
        },
        // With two seats this would fail: see `limits`.
        Scenario {
            name: "twin-and-harm-walks",
            harms: &[Wipe, LostCopy, Damage, NoticedRollback, Loss, EmptyTwin],
            most_harmed: 2,
            targets: ["abc", "abd", "bcd", "cde", "ade"].map(hosts).to_vec(),
            droppable: hosts(""),
            ..walks.clone()
        },
        Scenario {
            checks_progress: true,
            ..walk("progress-walks", 500_000)
        },
        walks,
    ]
}
