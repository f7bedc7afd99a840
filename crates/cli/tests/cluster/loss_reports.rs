//! `reprise recover` says what each world keeps and gives up, and gives up everything only if told to.
//! `reprise node lost` gives up nothing that the archive has unless told to.

use std::fs;

use reprise_builder::bundled_module;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::backups::with_folder;
use crate::rig::files::{edit, files};
use crate::rig::{NODES, Operator, S3, Stage, assert_says, find, json_lines, output, wait_until};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

fn open_account(stage: &Stage, id: u32) -> u64 {
    let answer = stage.attempt("open", json!({"first": id, "count": 1, "balance": 5}));
    answer.success().unwrap()["position"].as_u64().unwrap()
}

fn lose_all_but_c(stage: &mut Stage) {
    [A, B].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&NODES);
}

/// What a dry run says of the world, once its copies have found that they must stop.
fn forecast(stage: &Stage) -> Json {
    find("a forecast", || {
        let mut said = json_lines(stage.command().args(["recover", "--dry-run"])).remove(0);
        assert_eq!(said["worlds"], json!([]));
        said.pointer_mut("/losses/bank").map(Json::take)
    })
}

fn serves(stage: &Stage) -> bool {
    (stage.status(C, "bank")).is_ok_and(|it| it["serving"] == true)
}

#[test]
fn it_says_which_position_is_kept_and_how_to_get_the_later_ones_from_the_archive() {
    let (_archive, operator, mut stage) = with_folder("bank");
    let kept = open_account(&stage, 1);
    stage.settle();
    let position = stage.copy(C, "bank")["position"].take();
    assert!(position.as_u64() >= Some(kept));
    stage.terminate(C).unwrap();
    let archived = (2..6).map(|id| open_account(&stage, id)).max().unwrap();
    stage.wait_for_archive();
    stage.kill_together(&[A, B]);
    lose_all_but_c(&mut stage);

    // It is not told where the archive is, and finds the nodes' folder.
    let loss = forecast(&stage);
    assert_eq!((&loss["node"], &loss["position"]), (&json!("c"), &position));
    assert_eq!(loss["keeps_nothing"], false);
    assert_eq!(loss["archive"]["has_more"], true);
    assert!(loss["archive"]["position"].as_u64() >= Some(archived));
    assert!(loss["archive"]["time"].as_str() > Some(loss["time"].as_str().unwrap()));
    assert!(!serves(&stage));

    let said = operator.reads(&["recover", "--accept-loss"]).unwrap();
    assert_says(&said, &format!("every write through position {position}"));
    assert_says(&said, loss["time"].as_str().unwrap());
    let count = "SELECT COUNT(*) AS n FROM account";
    assert_eq!(stage.rows(count), json!([{"n": 1}]));

    let advice = said
        .split('`')
        .find_map(|it| it.strip_prefix("reprise restore"));
    let advice = format!("restore{}", advice.unwrap().replace("NAME", "whole"));
    operator.reads(&Vec::from_iter(advice.split(' '))).unwrap();
    assert_eq!(stage.rows_from(NODES, "whole", count), json!([{"n": 5}]));
}

#[test]
fn a_world_of_which_nothing_is_left_goes_on_only_if_that_is_allowed() {
    let mut stage = Stage::with("bank");
    (1..20).for_each(|id| _ = open_account(&stage, id));
    stage.settle();
    stage.kill_together(&NODES);
    let module = bundled_module("bank").unwrap();
    let find_module = |log: &[u8]| log.windows(100).position(|it| *it == module[5000..5100]);
    let mut segments = files(stage.data(C), "log-");
    segments.retain(|it| find_module(&fs::read(it).unwrap()).is_some());
    edit(&segments[0], |log| {
        let place = find_module(log).unwrap();
        log[place] ^= 1;
    });
    lose_all_but_c(&mut stage);

    let loss = forecast(&stage);
    assert_eq!(loss["keeps_nothing"], true);
    assert!(loss["damaged_until"].is_string());
    let recover = |flags: &[&str]| {
        output(
            stage
                .command()
                .args(["recover", "--accept-loss"])
                .args(flags),
        )
    };
    assert_says(recover(&[]).unwrap_err(), "bank would lose everything");
    assert!(!serves(&stage) && files(stage.data(C), "aside-").is_empty());

    assert_says(recover(&["--allow-empty"]).unwrap(), "keeps     nothing");
    wait_until("the empty world", || {
        _ = recover(&["--allow-empty"]);
        let answer = stage.sql(C, "bank", "SELECT * FROM account");
        answer.is_ok_and(|it| it.status == 404)
    });
}

/// Archives a write that only a and b have. Then a is gone, and the world waits for it, since the others have rebooted.
fn lose_a_after_a_write(stage: &mut Stage, is_b_put_back: bool) {
    lose_a_after(stage, is_b_put_back, |_| {});
}

fn lose_a_after(stage: &mut Stage, is_b_put_back: bool, more: impl FnOnce(&Stage)) {
    open_account(stage, 1);
    stage.settle();
    stage.terminate(B).unwrap();
    let image = stage.back_up(B).unwrap();
    stage.restart(B).unwrap();
    stage.settle();
    stage.terminate(C).unwrap();
    more(stage);
    open_account(stage, 2);
    stage.wait_for_archive();
    stage.kill_together(&[A, B]);
    if is_b_put_back {
        stage.restore(B, &image).unwrap();
    }
    for node in [B, C] {
        stage.erase_mark(node).unwrap();
    }
    stage.restart_all(&[B, C]);
    for node in [B, C] {
        wait_until("the copy to say that it waits", || {
            let status = stage.status(node, "bank");
            status.is_ok_and(|it| it["refusal"].to_string().contains("without node a"))
        });
    }
}

/// The third voter keeps its seat while it is away.
fn archived_bank() -> (TempDir, Operator, Stage) {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let flags = ["--drop-absent-after-ms=600000"];
    let (operator, stage) = Operator::with_cluster("bank", &[place], &flags);
    (folder, operator, stage)
}

fn accounts(stage: &Stage, world: &str) -> Json {
    stage.rows_from([B, C], world, "SELECT id FROM account ORDER BY id")
}

#[test]
fn node_lost_is_refused_if_the_archive_shows_that_a_survivor_has_an_old_disk() {
    let (_archive, operator, mut stage) = archived_bank();
    lose_a_after_a_write(&mut stage, true);

    // It is not told where the archive is, and finds the nodes' folder.
    let lost = ["node", "lost", "a", "--url", &stage.urls[B]];
    let refusal = output(stage.command().args(lost)).unwrap_err();
    assert_says(&refusal, "bank: the archive has later writes");
    assert_says(&refusal, "--accept-loss");
    let survey = stage.http(B, "GET", "survey", &stage.token, &[]).unwrap();
    assert_eq!(survey.body["lost"], json!([]));

    stage.order("node lost a --accept-loss");
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}]));

    stage.wipe(A).unwrap();
    stage.restart(A).unwrap();
    let advice = refusal
        .split('`')
        .find_map(|it| it.strip_prefix("reprise "));
    let advice = advice.unwrap().replace("NAME", "whole");
    operator.reads(&Vec::from_iter(advice.split(' '))).unwrap();
    assert_eq!(accounts(&stage, "whole"), json!([{"id": 1}, {"id": 2}]));
}

#[test]
fn node_lost_needs_no_flag_if_one_survivor_has_all_that_the_archive_has() {
    let (_archive, _, mut stage) = archived_bank();
    lose_a_after_a_write(&mut stage, false);

    let said = stage.order("node lost a");

    assert_eq!(said["not_compared"], Json::Null);
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}, {"id": 2}]));
}

#[test]
fn node_lost_goes_on_and_says_so_if_the_archive_cannot_be_read() {
    let (archive, _, mut stage) = archived_bank();
    lose_a_after_a_write(&mut stage, false);
    let file = archive.path().join("not-a-folder");
    fs::write(&file, "").unwrap();

    let said = stage.order(&format!("node lost a --archive {}", file.display()));

    assert!(said["not_compared"].is_string(), "{said}");
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}, {"id": 2}]));
}

#[test]
fn node_lost_has_the_nodes_read_a_store_and_a_loss_that_it_accepts_begins_an_era() {
    let store = S3::start();
    let flags = ["--drop-absent-after-ms=600000"];
    let (_, mut stage) = Operator::with_cluster("bank", &store.variables(), &flags);
    lose_a_after_a_write(&mut stage, true);

    // This shell has neither the store's address nor its keys.
    let lost = ["node", "lost", "a", "--url", &stage.urls[B]];
    let refusal = output(stage.command().args(lost)).unwrap_err();
    assert_says(refusal, "bank: the archive has later writes");
    let said = stage.order("node lost a --accept-loss");

    assert_eq!(said["stopped"], json!({}));
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}]));
    assert!(stage.copy(B, "bank")["epoch"].as_u64() >= Some(1 << 32));
    assert!(
        open_account(&stage, 3) > 1 << 32,
        "the position has not leapt"
    );
}

#[test]
fn an_archive_that_was_down_for_node_lost_shows_the_loss_when_it_returns() {
    let mut store = S3::start();
    let flags = ["--drop-absent-after-ms=600000"];
    let (_, mut stage) = Operator::with_cluster("bank", &store.variables(), &flags);
    lose_a_after_a_write(&mut stage, true);
    store.go_down();

    assert!(stage.order("node lost a")["not_compared"].is_string());
    assert_eq!(accounts(&stage, "bank"), json!([{"id": 1}]));
    store.come_back();

    wait_until("the report", || {
        let says_so = |node| stage.log(node).unwrap().contains("the world leaves life");
        [B, C].into_iter().any(says_so)
    });
}

#[test]
fn after_the_directorys_loss_a_replaced_world_still_marks_its_end_in_the_archive() {
    let (archive, operator, mut stage) = with_folder("bank");
    open_account(&stage, 1);
    stage.settle();
    stage.kill_together(&NODES);
    lose_all_but_c(&mut stage);
    forecast(&stage);
    wait_until("the loss to be accepted", || {
        _ = output(stage.command().args(["recover", "--accept-loss"]));
        NODES.iter().all(|&node| stage.is_current(node, "bank"))
    });
    stage
        .publish("later", &bundled_module("bank").unwrap())
        .unwrap();
    let lives = || archive.path().join("later");
    wait_until("its archive", || lives().exists());
    let [life] = files(&lives(), "").try_into().unwrap();

    wait_until("the restore", || {
        let restore = ["restore", "--world", "later", "--replace"];
        operator.reads(&restore).is_ok()
    });

    wait_until("the mark", || life.join("access/deleted").exists());
}

#[test]
fn node_lost_names_a_world_that_goes_with_the_directory() {
    let (_archive, operator, mut stage) = archived_bank();
    lose_a_after(&mut stage, true, |stage| {
        stage
            .publish("harbour", &bundled_module("bank").unwrap())
            .unwrap();
        wait_until("the archived directory to have it", || {
            let mut drill = operator.command(&["restore", "--all", "--dry-run"]);
            let drill = drill.env_remove("REPRISE_WORLD").env_remove("REPRISE_URL");
            output(drill).is_ok_and(|it| it.contains("harbour"))
        });
    });

    let said = stage.order("node lost a --accept-loss");

    assert_says(&said["directory"], "harbour");
}
