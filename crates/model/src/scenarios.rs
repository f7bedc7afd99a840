//! The searches that are run.

use crate::action::Action::{self, *};
use crate::action::Budget;
use crate::faults::Harm::{self as Harms, *};
use crate::names::Host::*;
use crate::names::hosts;
use crate::scenario::Scenario;
use crate::state::Setup;

const CREATED: &[Action] = &[List(A), List(B), List(C)];
/// a is the primary, and a, b and c have an image of that moment.
const RUNNING: &[Action] = &[
    List(A),
    List(B),
    List(C),
    Settle(hosts("abc")),
    TakeImage(A),
    TakeImage(B),
    TakeImage(C),
];
/// c has been replaced by d, and does not know. It still takes itself for the primary.
const C_LEFT_BEHIND: &[Action] = &[
    List(A),
    List(B),
    List(C),
    Stand(C),
    Send(C, A, 0),
    Win(C, crate::quorum::Prefer::Original),
    Settle(hosts("abc")),
    TakeImage(A),
    TakeImage(B),
    Order(hosts("abd")),
    List(D),
    Settle(hosts("abd")),
];
const TWO_SEATS: &[Action] = &[
    Order(hosts("ab")),
    Settle(hosts("ab")),
    TakeImage(A),
    TakeImage(B),
];
const EVERY_HARM: &[Harms] = &[
    Wipe,
    NoticedRollback,
    Rollback,
    EmptyTwin,
    ClonedTwin,
    Loss,
    FalseLoss,
];

/// Every scenario.
pub fn all() -> Vec<Scenario> {
    let none = Budget::default();
    let plain = Setup::default();
    vec![
        Scenario {
            budget: Budget {
                elections: 2,
                reboots: 1,
                harms: 1,
                changes: 1,
                ..none
            },
            harms: &[Wipe, Rollback],
            ..Scenario::new("core", &[RUNNING])
        },
        Scenario {
            budget: Budget {
                elections: 1,
                harms: 1,
                changes: 1,
                ..none
            },
            harms: &[EmptyTwin, ClonedTwin],
            checks_progress: true,
            ..Scenario::new("twins", &[RUNNING])
        },
        Scenario {
            budget: Budget {
                writes: 1,
                harms: 2,
                settles: 1,
                ..none
            },
            harms: &[Rollback],
            victims: hosts("ab"),
            ..Scenario::new("old-primary", &[C_LEFT_BEHIND])
        },
        Scenario {
            budget: Budget {
                elections: 1,
                harms: 2,
                settles: 1,
                ..none
            },
            harms: &[Rollback],
            victims: hosts("ab"),
            candidates: hosts("c"),
            ..Scenario::new("old-candidate", &[C_LEFT_BEHIND, &[Restart(C)]])
        },
        Scenario {
            setup: Setup {
                has_losses: true,
                ..plain
            },
            budget: Budget {
                elections: 1,
                writes: 1,
                harms: 2,
                settles: 1,
                orders: 1,
                ..none
            },
            targets: vec![hosts("bde")],
            harms: &[Rollback, Loss],
            victims: hosts("ab"),
            ..Scenario::new("old-loss", &[C_LEFT_BEHIND])
        },
        Scenario {
            setup: Setup {
                has_losses: true,
                ..plain
            },
            budget: Budget {
                elections: 1,
                harms: 2,
                settles: 1,
                orders: 1,
                ..none
            },
            targets: vec![hosts("ac")],
            hosts: hosts("abc"),
            harms: &[Rollback, Loss],
            victims: hosts("ab"),
            ..Scenario::new("two-seats-loss", &[RUNNING, TWO_SEATS])
        },
        Scenario {
            setup: Setup {
                slow_listings: true,
                ..plain
            },
            budget: Budget {
                orders: 2,
                settles: 3,
                harms: 1,
                ..none
            },
            harms: &[Wipe],
            hosts: hosts("c"),
            victims: hosts("b"),
            targets: vec![hosts("ab"), hosts("abc")],
            checks_progress: true,
            ..Scenario::new(
                "move-back",
                &[&[
                    List(A),
                    Obey(A),
                    List(B),
                    Obey(B),
                    List(C),
                    Obey(C),
                    Settle(hosts("abc")),
                ]],
            )
        },
        walks("walks", false, 20_000_000),
        walks("walks-progress", true, 1_000_000),
    ]
}

fn walks(name: &'static str, checks_progress: bool, steps: usize) -> Scenario {
    Scenario {
        setup: Setup {
            slow_disks: true,
            slow_apply: true,
            slow_listings: true,
            has_losses: true,
            ..Setup::default()
        },
        budget: Budget {
            elections: 10,
            writes: 6,
            changes: 6,
            delays: 6,
            trims: 3,
            orders: 4,
            restarts: 3,
            reboots: 4,
            images: 4,
            harms: 4,
            acceptances: 0,
            settles: 6,
        },
        harms: EVERY_HARM,
        targets: ["abc", "abd", "bcd", "cde", "ade", "ab", "cd"]
            .map(hosts)
            .to_vec(),
        replaces_orders: true,
        most_withheld: 2,
        has_gossip: true,
        checks_progress,
        walk_steps: Some(steps),
        ..Scenario::new(name, &[CREATED])
    }
}
