//! Private tables, and rows that a rule shows only to some, on every path by which one can read.

use mischief::people::{Letter, Whisper};
use reprise_client::{Config, RowChange};
use reprise_types::{Data, ErrorCode};
use serde_json::json;

use crate::rig::{NODES, Player, Stage, finish};

fn post(from: &Player, to: &Player, text: &str) {
    from.run::<u64>("post", &(to.identity, text.to_owned()));
    from.run::<()>("whisper", &(to.identity, text.to_owned()));
}

fn letters(player: &Player) -> Vec<String> {
    player.catch_up();
    let letters = player.sees::<Letter>("letter").into_iter();
    letters.map(|letter| letter.text).collect()
}

#[test]
fn a_private_table_is_its_owners_alone() {
    let stage = Stage::with("mischief");
    let outcast = "0123456789abcdef0123456789abcdef";
    stage.run("ban", json!({"who": outcast}));

    for node in NODES {
        let player = Player::bound_to(&stage, node);
        for sql in [
            "SELECT * FROM banned",
            "SELECT visitor.* FROM visitor JOIN banned ON visitor.who = banned.who",
        ] {
            let query = finish(player.client.query(sql));
            assert_eq!(query.unwrap_err().code, ErrorCode::Forbidden);
            let view = finish(player.client.subscribe([sql]));
            assert_eq!(view.unwrap_err().code, ErrorCode::Forbidden);
            for path in ["sql", "sql?freshness=local"] {
                assert_eq!(
                    stage.post(node, path, &player.token, sql.as_bytes()).status,
                    403
                );
            }
        }
        let logs = stage.http(node, "GET", "worlds/mischief/logs", &player.token, b"");
        assert_eq!(logs.unwrap().status, 403);
    }

    assert_eq!(
        stage.rows("SELECT * FROM banned"),
        json!([{"who": outcast}])
    );
    let owner = Player::connect(&Config::new(&stage.urls).token(&stage.token), "mischief");
    owner.watch(&["SELECT * FROM banned"]);
    assert_eq!(owner.sees::<mischief::people::Banned>("banned").len(), 1);
}

#[test]
fn a_rule_hides_rows_from_queries_counts_and_joins() {
    let stage = Stage::with("mischief");
    let (ann, bob) = (Player::bound_to(&stage, 0), Player::bound_to(&stage, 1));
    post(&ann, &bob, "for Bob");
    post(&bob, &ann, "for Ann");

    let asked_for_bobs = format!(
        "SELECT text FROM letter WHERE recipient = '{}'",
        bob.identity
    );
    let joined = "SELECT letter.text FROM visitor JOIN letter ON visitor.who = letter.recipient";
    for (sql, expected) in [
        ("SELECT text FROM letter", json!([{"text": "for Ann"}])),
        (
            "SELECT text FROM letter WHERE id = 1 OR id = 2",
            json!([{"text": "for Ann"}]),
        ),
        (
            "SELECT COUNT(*), SUM(id) FROM letter",
            json!([{"count": 1, "sum": 2}]),
        ),
        (&asked_for_bobs, json!([])),
        (joined, json!([{"text": "for Ann"}])),
    ] {
        for node in NODES {
            let answer = stage
                .post(node, "sql", &ann.token, sql.as_bytes())
                .success();
            assert_eq!(answer.unwrap()["rows"], expected, "{sql}");
        }
    }

    let rows = finish(bob.client.query("SELECT text FROM letter"))
        .unwrap()
        .rows;
    assert_eq!(rows, ["for Bob".to_owned().to_packed()]);
    assert_eq!(
        stage.rows("SELECT COUNT(*) FROM letter"),
        json!([{"count": 2}])
    );
}

#[test]
fn a_rule_hides_rows_and_events_from_a_view_as_it_is_loaded_updated_and_resumed() {
    let mut stage = Stage::with("mischief");
    let [ann, bob] = [(); 2].map(|()| Player::starting_at(&stage, 0));
    let postman = Player::bound_to(&stage, 1);
    let deliver = |round| {
        post(&postman, &ann, &format!("Ann {round}"));
        post(&postman, &bob, &format!("Bob {round}"));
    };

    deliver(1);
    for player in [&ann, &bob] {
        player.watch(&["SELECT * FROM letter", "SELECT * FROM whisper"]);
    }
    let whispers = ann.record::<Whisper>("whisper");
    assert_eq!(letters(&ann), ["Ann 1"]);

    deliver(2);
    assert_eq!(letters(&ann), ["Ann 1", "Ann 2"]);

    let hold = ann.hold();
    stage.kill(0).unwrap();
    deliver(3);
    drop(hold);
    assert_eq!(letters(&ann), ["Ann 1", "Ann 2", "Ann 3"]);
    assert_eq!(letters(&bob), ["Bob 1", "Bob 2", "Bob 3"]);

    let heard = ["Ann 2", "Ann 3"].map(|text| {
        let (recipient, text) = (ann.identity, text.to_owned());
        RowChange::Event(Whisper { recipient, text })
    });
    assert_eq!(whispers.so_far(), heard);
}
