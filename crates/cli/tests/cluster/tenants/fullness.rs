//! Worlds whose quotas add up to more than their nodes have.

use reprise_harness::Response;
use serde_json::json;

use super::ask;
use crate::rig::{Newcomer, Stage, find, wait_until};

const COUNT: &str = "SELECT COUNT(*) FROM score";

/// Adds rows of about 250 kB.
fn grow(stage: &Stage, world: &str, step: u32) -> Response {
    let row = |it: u32| {
        let (ticket, player) = (step * 500 + it, "a".repeat(500));
        json!({"player": format!("{ticket}{player}"), "level": 0, "points": 0, "ticket": ticket})
            .to_string()
    };
    let (request, rows) = (
        format!("POST worlds/{world}/import/score"),
        String::from_iter((0..500).map(row)),
    );
    ask(stage, &stage.token, &request, rows.as_bytes())
}

#[test]
fn a_world_stops_growing_while_its_nodes_are_nearly_full() {
    let mut stage = Stage::start("mischief", &["first", "second"], &["--memory-mb=32"]);
    (0..64).for_each(|step| _ = grow(&stage, "second", step));
    let mut steps = 0..;
    let refusal = find("a refusal", || {
        let step = steps.next().unwrap();
        // However late the cap comes, the first world must still fit by itself.
        Some(grow(&stage, "first", step % 40)).filter(|it| it.status != 200)
    });
    assert!(
        refusal.body.to_string().contains("nearly full"),
        "{}",
        refusal.body
    );

    // Writing the same rows again takes no more room.
    grow(&stage, "first", 0).success().unwrap();

    // Each copy replays the cap, and so refuses the same rows again.
    let before = stage.rows(COUNT);
    stage.kill_together(&[0, 1, 2]);
    stage.restart_all(&[0, 1, 2]);
    assert_eq!(stage.rows(COUNT), before);
    stage.settle();

    ask(&stage, &stage.token, "DELETE worlds/second", b"")
        .success()
        .unwrap();
    wait_until("room again", || grow(&stage, "first", 999).status == 200);
}

#[test]
fn a_full_node_that_never_votes_stops_no_world() {
    let stage = Stage::with("mischief");
    let reader = Newcomer::join(&stage, "d", &["--every-world", "--memory-mb=1"]);

    for step in 0..20 {
        grow(&stage, "mischief", step).success().unwrap();
        let read = |node| {
            (reader.api).http(
                node,
                "POST",
                "worlds/mischief/sql",
                &stage.token,
                COUNT.as_bytes(),
            )
        };
        wait_until("the read copy", || read(0).is_ok_and(|it| it.status == 200));
    }
}
