//! Random walks.

use super::*;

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
            .notes(3)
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

pub(super) fn walks() -> Vec<Scenario> {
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
