//! One name, several histories: no position, session or view of one means anything in the next, and what
//! a restore brings back runs as it did.

use reprise_builder::bundled_module;
use reprise_client::{Config, Verdict};
use reprise_types::Revision;
use serde_json::{Value as Json, json};

use crate::backups::with_folder;
use crate::rig::{NODES, Player, Stage, output, wait_until};

fn open_accounts(stage: &Stage, first: u32, count: u32) {
    for first in first..first + count {
        stage.run("open", json!({"first": first, "count": 1, "balance": 10}));
    }
}

fn accounts(player: &Player) -> Vec<u32> {
    let rows = player.sees::<(u32, i64)>("account");
    rows.into_iter().map(|(id, _)| id).collect()
}

fn publish_anew(stage: &Stage, module: &str) {
    stage.order(&format!("world delete {module} --yes"));
    (stage.publish(module, &bundled_module(module).unwrap())).unwrap();
    stage.settle();
}

#[test]
fn a_client_of_a_deleted_world_is_not_given_a_session_of_the_next() {
    let stage = Stage::with("mischief");
    let backend = Config {
        token: Some(stage.token.clone()),
        ..stage.guest_at(0)
    };
    let first = Player::connect(&backend, "mischief");
    let away = first.hold();

    publish_anew(&stage, "mischief");
    let second = Player::connect(&backend, "mischief");
    second.run::<u64>("write", &("second".to_owned(),));
    drop(away);

    let note = ("first".to_owned(),);
    let mut verdict = first.call("write", &note);
    if matches!(verdict, Verdict::Unknown(_)) {
        verdict = first.call("write", &note);
    }
    assert_eq!(verdict.value(), Some(2_u64), "{verdict}");
    assert_eq!(second.run::<u64>("write", &("again".to_owned(),)), 3);
}

#[test]
fn a_view_of_a_deleted_world_is_loaded_again_from_the_next() {
    let stage = Stage::with("bank");
    open_accounts(&stage, 1, 3);
    let player = Player::starting_at(&stage, 0);
    player.watch(&["SELECT * FROM account"]);
    let away = player.hold();

    publish_anew(&stage, "bank");
    open_accounts(&stage, 11, 9);
    drop(away);

    let expected = Vec::from_iter(11..20);
    wait_until("the new world's rows", || accounts(&player) == expected);
    player.assert_never_went_back();
}

#[test]
fn a_view_of_what_an_accepted_loss_gave_up_is_loaded_again() {
    let mut stage = Stage::with("bank");
    open_accounts(&stage, 1, 1);
    let player = Player::starting_at(&stage, 0);
    player.watch(&["SELECT * FROM account"]);
    stage.settle();
    stage.kill(1).unwrap();
    open_accounts(&stage, 2, 2);
    wait_until("the doomed rows", || accounts(&player) == [1, 2, 3]);
    let away = player.hold();

    stage.kill_together(&[0, 2]);
    [0, 2].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&NODES);
    wait_until("the world to be revived", || {
        _ = output(stage.command().args(["recover", "--accept-loss"]));
        (stage.status(1, "bank")).is_ok_and(|it| it["serving"] == true)
    });
    stage.settle();
    open_accounts(&stage, 11, 9);
    drop(away);

    let expected = Vec::from_iter([1].into_iter().chain(11..20));
    wait_until("the revived world's rows", || accounts(&player) == expected);
    player.assert_never_went_back();
    player.run::<()>("transfer", &(1_u32, 11_u32, 1_i64));
}

#[test]
fn a_keyed_call_that_is_repeated_after_a_restore_gets_its_first_outcome() {
    let (_folder, operator, stage) = with_folder("bank");
    open_accounts(&stage, 1, 2);
    let pay = || {
        let arguments = json!({"from": 1, "to": 2, "amount": 3});
        let call = |node| stage.call(node, "bank", "transfer", &arguments, Some("rent"));
        stage.insist(NODES, call).success().unwrap()
    };
    let first = pay();
    stage.wait_for_archive();

    stage.order("world delete bank --yes");
    operator.gets(&["restore"]);

    assert_eq!(pay(), first);
    let balances = stage.rows("SELECT balance FROM account");
    assert_eq!(balances, json!([{"balance": 7}, {"balance": 13}]));
}

#[test]
fn a_world_that_is_restored_while_a_node_is_down_has_the_clusters_revision() {
    let (_folder, operator, mut stage) = with_folder("bank");
    let newest = Json::from(Revision::NEWEST.0);
    wait_until("the newest revision", || {
        (NODES.iter()).all(|&node| stage.copy(node, "bank")["revision"] == newest)
    });
    stage.wait_for_archive();
    stage.kill(2).unwrap();

    operator.gets(&["restore", "--as", "mended"]);

    stage.rows_from([0], "mended", "SELECT * FROM account");
    wait_until("the restored world's revision", || {
        stage.copy(0, "mended")["revision"] == newest
    });
}
