//! Worlds whose nodes stay where they are, and crash, lose data or are lost.

use super::*;

/// Three nodes that lose nothing that they have flushed.
pub(super) fn fixed_nodes() -> Vec<Scenario> {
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
pub(super) fn harm() -> Vec<Scenario> {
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

pub(super) fn founding() -> Vec<Scenario> {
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

pub(super) fn losses() -> Vec<Scenario> {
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

/// Two copies are harmed, and an operator accepts the loss.
pub(super) fn acceptances() -> Vec<Scenario> {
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
