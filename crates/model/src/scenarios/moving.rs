//! Worlds that move, and the copies that they leave behind.

use super::*;

pub(super) fn moves() -> Vec<Scenario> {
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
pub(super) fn second_thoughts() -> Vec<Scenario> {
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
pub(super) fn stale_copies() -> Vec<Scenario> {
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
