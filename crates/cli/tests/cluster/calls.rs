//! Calls: one at a time, once each, and what the world runs by itself around them.

use std::time::Duration;

use lanternfall::tables::Vein;
use mischief::people::Visitor;
use mischief::timers::Ring;
use reprise_client::{Client, Config, Core, Verdict};
use reprise_types::{Data, ErrorCode, FailureKind};
use serde_json::{Value as Json, json};
use tokio::task::JoinSet;

use crate::rig::{NODES, Player, Stage, assert_says, finish, wait_until};

const HOUR_US: u64 = 3_600_000_000;

#[test]
fn a_thousand_players_race_for_one_ore_and_exactly_one_wins() {
    let stage = Stage::with("lanternfall");
    let rules = json!({
        "max_step": 4, "reach": 16, "vein_ore": 20,
        "respawn_after": HOUR_US, "rest_every": HOUR_US, "offer_lifetime": HOUR_US,
    });
    stage.run("configure", rules);
    stage.run("set_vein", json!({"vein": 0, "ore_left": 1}));

    let racers = all_at_once((0..1000).map(|it| line_up(stage.urls[it % 3].clone())));
    let verdicts = all_at_once(racers.iter().cloned().map(grab_the_ore));

    let lost = |it: &&Verdict| it.to_string() == "failed: the vein is empty";
    let (losers, winners): (Vec<_>, Vec<_>) = verdicts.iter().partition(lost);
    assert!(
        matches!(winners[..], [Verdict::Committed { .. }]),
        "{winners:?}"
    );
    assert!(
        losers
            .iter()
            .all(|it| it.position() > winners[0].position())
    );
    let purses = stage.rows("SELECT COUNT(*), SUM(ore) FROM purse");
    assert_eq!(purses, json!([{"count": 1000, "sum": 1}]));
    stage.settle();
}

fn all_at_once<T: Send + 'static>(
    tasks: impl Iterator<Item = impl Future<Output = T> + Send + 'static>,
) -> Vec<T> {
    finish(async { tasks.collect::<JoinSet<_>>().join_all().await })
}

async fn line_up(url: String) -> Client {
    loop {
        if let Ok(client) = Client::connect(Config::new([&url]), "lanternfall").await {
            let vein = client.subscribe(["SELECT * FROM vein WHERE id = 0"]);
            vein.await.unwrap();
            enter(&client).await;
            return client;
        }
    }
}

async fn enter(client: &Client) {
    let verdict = run(client, "enter", &("racer".to_owned(), 4_u32, 4_u32)).await;
    assert!(verdict.value::<u64>().is_some(), "{verdict}");
}

async fn run(client: &Client, reducer: &str, arguments: &impl Data) -> Verdict {
    loop {
        match client.call(reducer, arguments).await {
            Verdict::Refused(error) if error.code.is_transient() => {}
            verdict => return verdict,
        }
    }
}

async fn grab_the_ore(client: Client) -> Verdict {
    let mut verdict = run(&client, "gather", &(0_u64,)).await;
    // A busy machine can keep a player away for long enough to be taken off the map.
    while verdict.to_string() == "failed: not in the world" {
        enter(&client).await;
        verdict = run(&client, "gather", &(0_u64,)).await;
    }
    let veins = |core: &Core| core.cache().table("vein").unwrap().rows::<Vein>();
    assert_eq!(client.read(veins).await.unwrap().unwrap()[0].ore_left, 0);
    verdict
}

#[test]
fn the_client_tells_committed_failed_refused_and_unknown_apart() {
    let stage = Stage::with("mischief");
    let player = Player::starting_at(&stage, 0);

    assert_eq!(player.run::<u64>("write", &("a note".to_owned(),)), 1);
    let Verdict::Failed { failure, .. } = player.call("erase", &(7_u64,)) else {
        panic!("there is nothing to erase");
    };
    assert_eq!(failure.kind, FailureKind::Error);
    assert_eq!(failure.message, "there is no note 7");
    let banning = player.call("ban", &(player.identity,));
    assert!(matches!(banning, Verdict::Refused(error) if error.code == ErrorCode::Forbidden));

    // A call that is given up before it has been sent is refused, so this may take another try.
    wait_until("a call to be left in doubt", || {
        player.catch_up();
        NODES.iter().for_each(|&node| stage.stall(node).unwrap());
        let scribble = reprise_types::input::Invocation {
            reducer: "scribble".to_owned(),
            arguments: Default::default(),
        };
        let verdict = finish((player.client).invoke(scribble, Some(Duration::from_millis(300))));
        NODES.iter().for_each(|&node| stage.unstall(node).unwrap());
        assert_eq!(verdict.position(), None);
        matches!(verdict, Verdict::Unknown(_))
    });
}

#[test]
fn a_keyed_call_runs_once_on_whichever_node_and_across_a_failover_and_a_restart() {
    let mut stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    let pay = |stage: &Stage, node, amount: i64, key| {
        let arguments = json!({"from": 1, "to": 2, "amount": amount});
        stage.insist([node], |node| {
            stage.call(node, "bank", "transfer", &arguments, Some(key))
        })
    };
    let (paid, bounced) = (pay(&stage, 0, 30, "rent"), pay(&stage, 0, 90, "car"));
    assert_eq!((paid.status, bounced.status), (200, 422));
    stage.run("transfer", json!({"from": 2, "to": 1, "amount": 25}));

    let repeat_everywhere = |stage: &Stage| {
        for node in stage.running() {
            assert_eq!(pay(stage, node, 30, "rent"), paid);
            assert_eq!(pay(stage, node, 90, "car"), bounced);
            assert_eq!(pay(stage, node, 1, "rent").status, 409);
        }
        let balances = stage.rows("SELECT balance FROM account ORDER BY id");
        assert_eq!(balances, json!([{"balance": 95}, {"balance": 105}]));
    };
    repeat_everywhere(&stage);

    let primary = stage.leader();
    stage.kill(primary).unwrap();
    repeat_everywhere(&stage);

    stage.kill_together(&crate::rig::others(primary));
    stage.restart_all(&NODES);
    repeat_everywhere(&stage);
}

#[test]
fn a_query_on_any_node_sees_the_write_that_was_just_acknowledged() {
    let stage = Stage::with("mischief");
    let sql = "SELECT count FROM tally WHERE name = 'laps'";
    for lap in 1..=60 {
        stage.run("bump", json!({"name": "laps"}));
        let rows = stage.rows_from([lap % 3], "mischief", sql);
        assert_eq!(rows, json!([{"count": lap}]));
    }
}

#[test]
fn connect_and_disconnect_reducers_know_who_came_and_went_and_can_shut_the_door() {
    let stage = Stage::with("mischief");
    let (host, guest) = (Player::bound_to(&stage, 0), Player::bound_to(&stage, 1));
    host.watch(&["SELECT * FROM visitor"]);
    let is_present = || {
        let visitors = host.sees::<Visitor>("visitor");
        visitors.iter().any(|it| it.who == guest.identity)
    };
    wait_until("the guest to arrive", is_present);
    finish(guest.client.close());
    wait_until("the guest to leave", || !is_present());

    let with_token = Config::new([&stage.urls[2]]).token(&guest.token);
    let again = Player::connect(&with_token, "mischief");
    assert_eq!(again.identity, guest.identity);
    wait_until("the guest to come back", is_present);
    finish(again.client.close());
    wait_until("the guest to leave again", || !is_present());

    stage.run("ban", json!({"who": guest.identity.to_string()}));
    let refusal = finish(Client::connect(with_token, "mischief")).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Forbidden);
    assert_says(refusal, "you are banned");
    host.catch_up();
    assert!(!is_present());
}

#[test]
fn timers_fire_once_or_repeatedly_and_not_at_all_if_cancelled() {
    let stage = Stage::with("mischief");
    let watcher = Player::starting_at(&stage, 1);
    watcher.watch(&["SELECT * FROM ring"]);
    let set = |after: u64, every: Json, fails: bool| {
        let arguments = json!({"after": after, "every": every, "fails": fails});
        stage.run("set_alarm", arguments).as_u64().unwrap()
    };
    let rings = |alarm| {
        let rings = watcher.sees::<Ring>("ring").into_iter();
        rings.filter(|it| it.alarm == alarm).collect::<Vec<_>>()
    };

    let (once, broken) = (set(1000, Json::Null, false), set(1000, Json::Null, true));
    let repeating = set(2000, json!(20_000), false);
    wait_until("five rings", || rings(repeating).len() >= 5);
    assert_eq!(stage.run("cancel_alarm", json!({"id": repeating})), true);
    watcher.catch_up();
    let before = rings(repeating);
    let later = set(100_000, Json::Null, false);
    wait_until("a later alarm", || !rings(later).is_empty());

    assert_eq!((rings(once).len(), rings(broken).len()), (1, 0));
    assert_eq!(rings(repeating), before);
    for ring in &before {
        assert!(ring.time >= ring.due);
        assert_eq!((ring.due.0 - before[0].due.0) % 20_000, 0, "it drifted");
    }
    assert_eq!(stage.rows("SELECT * FROM alarm"), json!([]));
    stage.settle();
}

#[test]
fn a_job_too_big_for_one_call_visits_every_row_once() {
    let stage = Stage::alone("mischief");
    stage.run("fill", json!({"count": 1000}));
    stage.run("start_proofreading", json!({}));

    let seen = || stage.rows("SELECT count FROM tally WHERE name = 'proofread'");
    wait_until("the job to end", || seen() != json!([]));
    assert_eq!(seen(), json!([{"count": 1000}]));
    let last = stage.rows("SELECT text FROM note ORDER BY id DESC LIMIT 1");
    assert_eq!(last, json!([{"text": "999!"}]));
}
