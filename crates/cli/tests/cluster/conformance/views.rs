//! The cache, its indexes and its callbacks, as views and rows change.

use reprise_builder::bundled_module;
use serde_json::json;

use super::player::Player;
use crate::rig::{Stage, wait_until};

pub(super) fn place(stage: &Stage, tag: u32, zone: u32, worth: i64) {
    stage.run("place", json!({"tag": tag, "zone": zone, "worth": worth}));
}

#[test]
fn the_cache_its_indexes_and_its_callbacks_follow_the_world() {
    let stage = Stage::with("gamut");
    place(&stage, 1, 1, 10);
    place(&stage, 2, 1, 20);
    place(&stage, 3, 7, 30);
    let mut players = Player::all_at(&stage, 1, "zone:1 zone:2");
    for player in &mut players {
        player.expect("look 1 1", "ok 1/1/10 1/1/10 1/1/10 2/1/20");
        player.expect("look 3 7", "ok - -");
    }

    place(&stage, 1, 2, -11);
    place(&stage, 3, 2, 30);
    stage.run("take_away", json!({"tag": 2}));

    for player in &mut players {
        player.comes_to_hold("1/2/-11 3/2/30");
        player.expect("look 2 1", "ok - -");
        player.expect("look 3 2", "ok 3/2/30 3/2/30 1/2/-11 3/2/30");
        // It moved from one query to another, and never left the view.
        assert_eq!(player.reported("update"), ["1/1/10 1/2/-11"]);
        assert_eq!(player.reported("delete"), ["2/1/20"]);
    }
}

#[test]
fn a_view_changes_wholly_or_not_at_all() {
    let stage = Stage::with("gamut");
    for (tag, zone, worth) in [(1, 1, 500), (2, 1, 5), (3, 2, -2000), (4, 9, 500)] {
        place(&stage, tag, zone, worth);
        stage.run("label", json!({"tag": tag, "text": format!("no.{tag}")}));
    }
    for mut player in Player::all_at(&stage, 2, "zone:1 rich:100 labels:1") {
        player.comes_to_hold("1/1/500 2/1/5 3/2/-2000");
        player.expect("labels", "ok no.1 no.2");

        player.expect("view zone:9 secret", "error forbidden");
        player.ask("unsubscribe zone:1");
        player.comes_to_hold("1/1/500 3/2/-2000");

        player.ask("view zone:2 zone:9 labels:9");
        player.comes_to_hold("3/2/-2000 4/9/500");
        player.expect("labels", "ok no.4");
        assert_eq!(player.reported("delete"), ["2/1/5", "1/1/500"]);
    }
}

#[test]
fn a_callers_own_write_is_in_its_cache_and_in_everyones_queries_once_it_is_answered() {
    let stage = Stage::with("gamut");
    place(&stage, 0, 1, 0);
    let mut players = Player::all_at(&stage, 0, "zone:5");
    for (tag, player) in (1..).zip(&mut players) {
        player.ask(&format!("place {tag} 5 {tag}"));
        assert!(player.ask("pieces").ends_with(&format!("{tag}/5/{tag}")));
        player.expect("count", &format!("ok {}", tag + 1));
    }

    place(&stage, 100, 1, 100);
    let last = players.len();
    for player in &mut players {
        player.expect("richest", &format!("ok 100/1/100 {last}/5/{last}"));
        wait_until("the others' pieces", || {
            player.ask("pieces").split(' ').count() == last
        });
    }
}

#[test]
fn a_leaderboard_totals_and_named_columns_follow_the_world_across_an_upgrade_and_a_lost_node() {
    let mut stage = Stage::with("gamut");
    let mut players = Player::all_at(&stage, 0, "top:2 totals worths");
    let mut all_come_to = |pieces: &str, results: &str| {
        for player in &mut players {
            wait_until(results, || player.ask("results") == results);
            player.comes_to_hold(pieces);
        }
    };
    all_come_to("", "0/-");

    for (tag, zone, worth) in [(1, 1, 10), (2, 1, 20), (3, 2, 30)] {
        place(&stage, tag, zone, worth);
    }
    all_come_to("2/1/20 3/2/30", "2/30 10 20");

    let wider = bundled_module("gamut-wider").unwrap();
    stage.publish(stage.world(), &wider).unwrap();
    place(&stage, 2, 1, -5);
    all_come_to("1/1/10 3/2/30", "2/5 -5 10");

    stage.kill(0).unwrap();
    place(&stage, 1, 2, -9);
    all_come_to("2/1/-5 3/2/30", "1/-5 -5");

    for player in &mut players {
        player.ask("view zone:1");
        player.expect("results", "ok");
    }
}

#[test]
fn a_query_with_a_rate_keeps_its_order_across_an_upgrade_and_a_lost_node() {
    let mut stage = Stage::with("gamut");
    let sql = "SELECT zone, COUNT(*) AS pieces FROM piece GROUP BY zone ORDER BY pieces DESC, zone EVERY 50 MS";
    let word = sql.replace(' ', "+");
    place(&stage, 1, 1, 0);
    let mut players = Player::all_at(&stage, 0, &format!("zone:1 {word}"));
    let ask = format!("zones {word}");
    players
        .iter_mut()
        .for_each(|it| it.expect(&ask, "ok sampled 1/1"));
    let mut all_come_to = |zones: &str| {
        for player in &mut players {
            wait_until(zones, || player.ask(&ask) == format!("sampled {zones}"));
        }
    };

    for (tag, zone) in [(2, 2), (3, 3), (4, 3)] {
        place(&stage, tag, zone, 0);
    }
    all_come_to("3/2 1/1 2/1");
    place(&stage, 4, 2, 0);
    all_come_to("2/2 1/1 3/1");

    let wider = bundled_module("gamut-wider").unwrap();
    stage.publish(stage.world(), &wider).unwrap();
    place(&stage, 1, 2, 0);
    all_come_to("2/3 3/1");

    stage.kill(0).unwrap();
    place(&stage, 5, 1, 0);
    all_come_to("2/3 1/1 3/1");

    for player in &mut players {
        player.ask("view zone:1");
        player.expect(&ask, "ok");
    }
}

#[test]
fn a_join_keeps_to_its_partners_order_and_limit() {
    let stage = Stage::with("gamut");
    for (tag, worth) in [(1, 10), (2, 30), (3, 20)] {
        place(&stage, tag, 1, worth);
        stage.run("label", json!({"tag": tag, "text": format!("no.{tag}")}));
    }
    let mut players = Player::all_at(&stage, 0, "champions:2");
    (players.iter_mut()).for_each(|player| player.expect("labels", "ok no.2 no.3"));

    place(&stage, 1, 1, 25);
    for player in &mut players {
        wait_until("a new champion", || player.ask("labels") == "no.1 no.2");
    }
}

#[test]
fn a_join_that_is_asked_once_gives_each_row_once_however_many_partners_it_has() {
    let stage = Stage::with("gamut");
    for (tag, zone) in (1..).zip([1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 4]) {
        place(&stage, tag, zone, 0);
    }
    for tag in 1..=4 {
        stage.run("label", json!({"tag": tag, "text": format!("no.{tag}")}));
    }
    let mut players = Player::all_at(&stage, 0, "zone:9");
    for (command, labels) in [
        ("occupied", "no.1 no.2 no.4"),
        ("occupied 1", "no.1"),
        ("occupied 2", "no.1 no.2"),
        ("occupied 4", "no.1 no.2 no.4"),
        ("occupied 0", ""),
    ] {
        let found = Vec::from_iter(players.iter_mut().map(|it| it.ask(command)));
        assert_eq!(found, vec![labels; found.len()], "{command}");
    }
}

#[test]
fn events_come_once_and_in_the_order_of_their_transactions_whichever_queries_match_them() {
    let stage = Stage::alone("gamut");
    let counts = Vec::from_iter((1..=100).map(|it| it.to_string()));
    let every_other = |first| Vec::from_iter(counts.iter().skip(first).step_by(2).cloned());
    let conditions = [0, 1].map(|first| format!("IN+({})", every_other(first).join(",")));
    let conditions = conditions.into_iter().chain([">+50".to_owned()]);
    let queries =
        Vec::from_iter(conditions.map(|it| format!("SELECT+*+FROM+tick+WHERE+count+{it}")));

    for mut player in Player::all_at(&stage, 0, &queries.join(" ")) {
        player.ask("bump 100");
        let settled = player.wait_for(100, "settled");
        assert!(
            settled.iter().all(|it| it.starts_with("committed")),
            "{settled:?}"
        );

        player.wait_for(100, "tick");
        assert_eq!(player.reported("tick"), counts);
    }
}
