//! Private tables, and rows that a rule shows only to some, on every path by which one can read.

use mischief::people::{Letter, Whisper};
use reprise_client::{Config, RowChange};
use reprise_types::{Data, ErrorCode, Identity};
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

/// The ids of the loot, and the coins in the purses, that are in a player's cache just now.
fn spoils(player: &Player) -> (Vec<u32>, Vec<u32>) {
    let loot = player.sees::<(u32, u32, u32)>("loot");
    let purses = player.sees::<(Identity, u32)>("purse");
    let mut ids: Vec<_> = loot.into_iter().map(|(id, ..)| id).collect();
    let mut coins: Vec<_> = purses.into_iter().map(|(_, coins)| coins).collect();
    ids.sort_unstable();
    coins.sort_unstable();
    (ids, coins)
}

#[test]
fn a_party_sees_its_own_rows_and_events_from_the_joining_to_the_leaving() {
    let mut stage = Stage::with("parties");
    let (ann, bob) = (Player::starting_at(&stage, 0), Player::bound_to(&stage, 1));
    let say = |party: u32, text: &str| bob.run::<()>("say", &(party, text.to_owned()));
    for loot in [(1_u32, 1_u32, 10_u32), (2, 1, 20), (3, 2, 30)] {
        bob.run::<()>("find", &loot);
    }
    ann.run::<()>("earn", &5_u32);
    bob.run::<()>("earn", &7_u32);
    bob.run::<()>("enlist", &(bob.identity, 1_u32));
    ann.watch(&[
        "SELECT * FROM loot",
        "SELECT * FROM purse",
        "SELECT * FROM chat",
    ]);
    let chat = ann.record::<(u32, String)>("chat");
    assert_eq!(spoils(&ann), (vec![], vec![5]));

    // The reply to the call comes after what it did to the view.
    say(1, "before");
    ann.run::<()>("enlist", &(ann.identity, 1_u32));
    assert_eq!(spoils(&ann), (vec![1, 2], vec![5, 7]));
    for node in NODES {
        let ask = |sql: &str| stage.post(node, "sql", &ann.token, sql.as_bytes());
        let totals = ask("SELECT party, COUNT(*), MAX(worth) FROM loot GROUP BY party").success();
        assert_eq!(
            totals.unwrap()["rows"],
            json!([{"party": 1, "count": 2, "max": 20}])
        );
        assert_eq!(
            ask("SELECT * FROM loot WHERE party IN (SELECT party FROM member)").status,
            403
        );
    }

    // While she is away, she is in the first party, then in none, then in the second.
    let hold = ann.hold();
    stage.kill(0).unwrap();
    say(1, "still in");
    bob.run::<()>("enlist", &(ann.identity, 0_u32));
    say(1, "out of the first");
    say(2, "not yet in the second");
    bob.run::<()>("enlist", &(ann.identity, 2_u32));
    drop(hold);
    ann.catch_up();
    assert_eq!(spoils(&ann), (vec![3], vec![5]));

    let heard = [
        (1, "one has joined"),
        (1, "still in"),
        (2, "one has joined"),
    ];
    let heard = heard.map(|(party, text)| RowChange::Event((party, text.to_owned())));
    assert_eq!(chat.so_far(), heard);
}
