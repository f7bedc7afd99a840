//! Lanternfall's page, played in Chromium. The stories are in `tests/browser`.

use std::process::Command;

use serde_json::json;

use crate::rig::{Stage, browse, repository, run};

fn lanternfall() -> Stage {
    const SECOND_US: u64 = 1_000_000;

    let stage = Stage::with("lanternfall");
    // However slow the machine, a held key stays within reach of ore, and an offer lasts.
    let rules = json!({
        "max_step": 4, "reach": 100, "vein_ore": 20, "respawn_after": SECOND_US,
        "rest_every": SECOND_US / 2, "offer_lifetime": 600 * SECOND_US,
    });
    stage.run("configure", rules);
    stage
}

#[test]
fn the_game_waits_for_its_world_and_can_then_be_played_on_a_phone() {
    let mut stage = lanternfall();
    let url = stage.serve_page("lanternfall", &stage.urls, stage.world());
    stage.kill_together(&[1, 2]);

    browse("lanternfall-phone.js", &[&url.unwrap()], |_| {
        stage.restart_all(&[1, 2])
    });

    let totals = stage.rows("SELECT players, items_crafted, items_burned FROM ledger");
    assert_eq!(
        totals[0],
        json!({"players": 2, "items_crafted": 9, "items_burned": 1})
    );
}

#[test]
fn two_people_go_on_playing_in_their_browsers_when_the_primary_is_killed() {
    let mut stage = lanternfall();
    let primary = stage.leader();
    let url = stage.serve_page("lanternfall", &stage.urls[primary..=primary], stage.world());
    let compiler = repository("node_modules/.bin/tsc");
    run(Command::new(compiler)
        .arg("-p")
        .arg(repository("examples/lanternfall/web")));

    browse("lanternfall.js", &[&url.unwrap()], |fault| match fault {
        "freeze the primary" => stage.pause(primary).unwrap(),
        "kill it" => stage.kill(primary).unwrap(),
        "start it again" => stage.restart(primary).unwrap(),
        other => panic!("cannot {other}"),
    });

    // Each action ran once.
    let totals = stage.rows("SELECT players, ore_gathered, items_crafted, gold_burned FROM ledger");
    let expected = json!({"players": 2, "ore_gathered": 3, "items_crafted": 1, "gold_burned": 1});
    assert_eq!(totals[0], expected);
}

#[test]
fn far_from_the_server_the_avatar_moves_in_the_frame_after_the_key() {
    let stage = lanternfall();
    let url = stage.serve_page("lanternfall", &stage.urls, stage.world());

    browse("lanternfall-far.js", &[&url.unwrap()], |_| {});
}

#[test]
fn the_page_shows_what_an_administrator_changes_and_a_buyer_pays_what_is_shown() {
    let stage = lanternfall();
    let url = stage.serve_page("lanternfall", &stage.urls, stage.world());

    browse("lanternfall-mended.js", &[&url.unwrap()], |sql| {
        let answer = stage.post(0, "sql", &stage.token, sql.as_bytes());
        answer.success().unwrap();
    });

    assert_eq!(stage.rows("SELECT * FROM offer"), json!([]));
}
