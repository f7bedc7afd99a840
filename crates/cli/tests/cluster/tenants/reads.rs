//! Joins on a column whose values many rows share.

use std::thread;

use mischief::scores::Score;
use reprise_client::Event;
use reprise_types::ErrorCode;
use serde_json::json;

use super::{peak_megabytes, tenant};
use crate::rig::{NODES, Player, Stage, find, finish, wait_until};

fn score(ticket: u32, level: u8, points: i32) -> Score {
    let player = ticket.to_string();
    Score {
        player,
        level,
        points,
        ticket,
    }
}

/// Tickets below `crowded` are on level 1, and the next alone is on level 2.
pub(super) fn node_with_scores(crowded: u32) -> Stage {
    import_scores(Stage::alone("mischief"), crowded)
}

fn import_scores(stage: Stage, crowded: u32) -> Stage {
    let row = |ticket: u32| {
        let (player, level) = (ticket.to_string(), 1 + ticket / crowded);
        json!({"player": player, "level": level, "points": 0, "ticket": ticket}).to_string()
    };
    let rows = String::from_iter((0..=crowded).map(row));
    let imported = stage.post(0, "import/score", &stage.token, rows.as_bytes());
    imported.success().unwrap();
    stage
}

fn rivals_of(ticket: u32) -> String {
    format!("SELECT a.* FROM score a JOIN score b ON a.level = b.level WHERE b.ticket = {ticket}")
}

fn points_seen(player: &Player, ticket: u32) -> Option<i32> {
    let scores = player.sees::<Score>("score").into_iter();
    scores
        .filter(|it| it.ticket == ticket)
        .map(|it| it.points)
        .next()
}

fn was_closed_as_costly(player: &Player) -> bool {
    let is_it =
        |it: &Event| matches!(it, Event::Disconnected(why) if why.message.contains("costly"));
    player.events().iter().any(is_it)
}

#[test]
fn a_player_who_changes_a_row_that_many_joins_reach_ends_nobodys_view() {
    const CROWD: u32 = 2000;
    let stage = node_with_scores(CROWD);
    let watchers = [0, 1, 2, CROWD].map(|ticket| {
        let watcher = Player::bound_to(&stage, 0);
        watcher.watch(&[&rivals_of(ticket)]);
        watcher
    });

    let vandal = Player::bound_to(&stage, 0);
    for points in 1..=500 {
        vandal.run::<()>("change_score", &(score(7, 1, points),));
    }
    for watcher in &watchers {
        watcher.catch_up();
        assert!(!was_closed_as_costly(watcher));
    }
    assert_eq!(points_seen(&watchers[0], 7), Some(500));
}

/// Every row passes each of its tests, and every test counts, so one change is too much for the view actor.
fn costly_join() -> String {
    let tests =
        (1..=100).map(|number| format!(" AND (b.points > -{number} OR b.ticket = {number})"));
    let tests = String::from_iter(tests);
    let join = "SELECT a.* FROM score a JOIN score b ON a.level = b.level";
    format!("{join} WHERE b.level = 1 AND a.points > 0{tests}")
}

#[test]
fn a_join_that_is_too_costly_for_the_view_actor_is_followed_on_another_thread_on_every_copy() {
    const CROWD: u32 = 20_000;
    let stage = import_scores(Stage::with("mischief"), CROWD);
    let pairs = NODES.map(|node| {
        let [costly, bystander] = [node; 2].map(|node| Player::bound_to(&stage, node));
        costly.watch(&[&costly_join()]);
        bystander.watch(&[&rivals_of(CROWD)]);
        [costly, bystander]
    });

    Player::bound_to(&stage, 0).run::<()>("change_score", &(score(7, 1, 1),));

    for (node, [costly, bystander]) in pairs.iter().enumerate() {
        wait_until("the change", || points_seen(costly, 7) == Some(1));
        bystander.catch_up();
        assert!(!was_closed_as_costly(costly) && !was_closed_as_costly(bystander));
        wait_until("a lane", || {
            let page = stage.metrics(node, &stage.token);
            page.is_ok_and(|it| it.contains(r#"reprise_world_view_lanes{world="mischief"} 1"#))
        });
    }
}

#[test]
fn an_issued_token_reads_in_proportion_to_its_world_and_the_owner_reads_more() {
    let stage = node_with_scores(2000);
    let studio = tenant(&stage, "studio", &["--worlds=mischief"]);
    let pairs = b"SELECT COUNT(*) FROM score a JOIN score b ON a.level = b.level";

    let refused = stage.post(0, "sql", &studio, pairs);
    assert_eq!(refused.body["error"]["code"], "query_too_costly");
    let counted = stage.post(0, "sql", &stage.token, pairs).success().unwrap();
    assert_eq!(counted["rows"][0]["count"], 2000 * 2000 + 1);
}

#[test]
fn what_a_query_holds_on_its_way_is_bounded_like_its_result() {
    let stage = node_with_scores(5000);
    let guests = [0; 16].map(|node| Player::bound_to(&stage, node));
    let before = peak_megabytes(&stage, 0);

    for order in ["", " ORDER BY b.ticket"] {
        let sql = format!("SELECT a.level FROM score a JOIN score b ON a.level = b.level{order}");
        let ask = |guest: &Player| {
            let error = find("a verdict", || {
                let error = finish(guest.client.query(&sql)).unwrap_err();
                (!error.code.is_transient()).then_some(error)
            });
            assert_eq!(error.code, ErrorCode::QueryTooCostly);
        };
        thread::scope(|scope| {
            for guest in &guests {
                scope.spawn(|| ask(guest));
            }
        });
    }
    let after = peak_megabytes(&stage, 0);
    assert!(after < before + 400, "from {before} MB to {after}");
}
