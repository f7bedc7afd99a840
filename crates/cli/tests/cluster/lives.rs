//! One life in the archive holds one history, and a command gives just what was asked of it, or fails.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::thread;

use serde_json::{Value as Json, json};

use crate::backups::{backups, play_until_snapshots, with_folder};
use crate::rig::files::{files, flip_a_bit};
use crate::rig::{Crowd, NODES, Operator, Stage, assert_says, output, wait_until};

const NOTES: &str = "SELECT text FROM note";

/// Returns the position of the last.
fn write(stage: &Stage, text: &str, count: usize) -> u64 {
    let write = |_| stage.attempt("write", json!({"text": text})).success();
    let positions = (0..count).map(|it| write(it).unwrap()["position"].as_u64());
    positions.max().flatten().unwrap()
}

/// With `--json` an error is one more.
fn first_object(printed: &[u8]) -> Json {
    let mut objects = serde_json::Deserializer::from_slice(printed).into_iter();
    objects.next().unwrap().unwrap()
}

fn life(stage: &Stage) -> String {
    let status = stage.copy(stage.leader(), stage.world());
    status["archive"]["life"].as_str().unwrap().to_owned()
}

/// A fork and a restore both have what the live world has, and every copy is content.
fn assert_archived(operator: &Operator, stage: &Stage) {
    let live = stage.rows(NOTES);
    operator.reads(&["fork", "--as", "forked"]).unwrap();
    assert_eq!(stage.rows_from(NODES, "forked", NOTES), live);
    operator.reads(&["restore", "--as", "restored"]).unwrap();
    assert_eq!(stage.rows_from(NODES, "restored", NOTES), live);

    wait_until("every copy to be in that life, with no alarm", || {
        let statuses = NODES.map(|node| stage.copy(node, "mischief")["archive"].take());
        (statuses.iter()).all(|it| it["life"] == life(stage) && it["alarm"].is_null())
    });
}

fn notes_in(life: &str, operator: &Operator) -> Json {
    operator.gets(&["sql", NOTES, "--at=latest", "--life", life])["rows"].take()
}

#[test]
fn after_an_accepted_loss_the_archive_has_the_new_history_and_keeps_the_old_one_apart() {
    let (_folder, operator, mut stage) = with_folder("mischief");
    let crowd = Crowd::gather(&stage);
    play_until_snapshots(1, &crowd, &operator);
    crowd.disperse();
    stage.settle();
    stage.kill(2).unwrap();
    write(&stage, "given up", 30);
    stage.wait_for_archive();
    let (old_life, old_notes) = (life(&stage), stage.rows(NOTES));

    stage.kill_together(&[0, 1]);
    [0, 1].iter().for_each(|&node| stage.wipe(node).unwrap());
    stage.restart_all(&NODES);
    wait_until("the world to be revived", || {
        _ = operator.reads(&["recover", "--accept-loss"]);
        stage
            .status(2, "mischief")
            .is_ok_and(|it| it["serving"] == true)
    });
    write(&stage, "new", 3);
    stage.settle();

    assert_archived(&operator, &stage);
    assert_eq!(notes_in(&old_life, &operator), old_notes);
}

/// Puts every disk back from an image, after `meanwhile`.
fn go_back(operator: &Operator, stage: &mut Stage, meanwhile: impl FnOnce(&Stage)) {
    write(stage, "common", 1);
    stage.kill_together(&NODES);
    let images = NODES.map(|node| stage.back_up(node).unwrap());
    stage.restart_all(&NODES);
    write(stage, "given up", 30);
    meanwhile(stage);
    stage.wait_for_archive();
    let (old_life, old_notes) = (life(stage), stage.rows(NOTES));

    stage.kill_together(&NODES);
    for node in NODES {
        stage.restore(node, &images[node]).unwrap();
        stage.erase_mark(node).unwrap();
    }
    stage.restart_all(&NODES);
    write(stage, "new", 3);
    stage.settle();

    assert_archived(operator, stage);
    assert_eq!(notes_in(&old_life, operator), old_notes);
    let logs = NODES.map(|node| stage.log(node).unwrap());
    assert_says(logs.concat(), &format!("leaves life {old_life}"));
}

#[test]
fn a_world_whose_disks_all_go_back_raises_the_alarm_and_begins_a_new_life() {
    let (_folder, operator, mut stage) = with_folder("mischief");
    go_back(&operator, &mut stage, |_| {});
}

#[test]
fn so_it_does_if_the_archive_no_longer_has_any_entry_from_that_far_back() {
    let (folder, operator, mut stage) = with_folder("mischief");
    go_back(&operator, &mut stage, |stage| {
        let crowd = Crowd::gather(stage);
        play_until_snapshots(2, &crowd, &operator);
        crowd.disperse();

        // As retention would.
        let life = folder.path().join("mischief").join(life(stage));
        let manifest = files(&life.join("snapshots"), "").remove(1);
        let index =
            |it: &std::path::Path| it.file_name().unwrap().to_str().unwrap()[..20].to_owned();
        let expired = files(&life.join("log"), "").into_iter();
        (expired.filter(|it| index(it) < index(&manifest))).for_each(|it| _ = fs::remove_file(it));
    });
}

#[test]
fn an_era_that_comes_again_after_every_disk_has_gone_back_gets_a_life_of_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let short_logs = ["--snapshot-log-bytes=20000"];
    let (operator, mut stage) = Operator::with_cluster("mischief", &[place], &short_logs);
    let lose = |stage: &mut Stage, text| {
        stage.settle();
        stage.kill_together(&[0, 1]);
        [0, 1].iter().for_each(|&node| stage.wipe(node).unwrap());
        stage.restart_all(&[0, 1]);
        wait_until("the world to be revived", || {
            _ = operator.reads(&["recover", "--accept-loss"]);
            (stage.status(0, "mischief")).is_ok_and(|it| it["serving"] == true)
        });
        write(stage, text, 1);
        stage.settle();
        stage.wait_for_archive();
    };
    stage.kill_together(&NODES);
    let images = NODES.map(|node| stage.back_up(node).unwrap());
    stage.restart_all(&NODES);
    lose(&mut stage, "given up");
    wait_until("that life to have a snapshot", || {
        let query = ["sql", NOTES, "--at=latest", "--life", &life(&stage)];
        operator.reads(&query).is_ok()
    });
    let (old_life, old_notes) = (life(&stage), stage.rows(NOTES));

    stage.kill_together(&NODES);
    for node in NODES {
        stage.restore(node, &images[node]).unwrap();
        stage.erase_mark(node).unwrap();
    }
    stage.restart_all(&NODES);
    // Until no log goes back as far as that life's last entry.
    let crowd = Crowd::gather(&stage);
    wait_until("many snapshots", || {
        crowd.make_progress();
        (backups(&operator).iter()).any(|it| it["snapshots"].as_u64() >= Some(8))
    });
    crowd.disperse();
    lose(&mut stage, "new");

    assert_archived(&operator, &stage);
    assert_eq!(notes_in(&old_life, &operator), old_notes);
}

#[test]
fn a_later_image_does_not_go_on_in_the_life_that_an_earlier_one_began() {
    let folder = tempfile::tempdir().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let short_logs = ["--snapshot-log-bytes=20000"];
    let (operator, mut stage) = Operator::with_cluster("mischief", &[place], &short_logs);
    let take_images = |stage: &mut Stage| {
        stage.kill_together(&NODES);
        let images = NODES.map(|node| stage.back_up(node).unwrap());
        stage.restart_all(&NODES);
        write(stage, "given up", 1);
        stage.wait_for_archive();
        images
    };
    let earlier = take_images(&mut stage);
    // So that the later image's epoch is no lower than the branch's.
    (0..3).for_each(|_| drop(take_images(&mut stage)));
    let crowd = Crowd::gather(&stage);
    wait_until("many snapshots", || {
        crowd.make_progress();
        (backups(&operator).iter()).any(|it| it["snapshots"].as_u64() >= Some(8))
    });
    crowd.disperse();
    let later = take_images(&mut stage);

    let [(branch, its_notes), _] = [(earlier, true), (later, false)].map(|(images, is_left)| {
        stage.kill_together(&NODES);
        for node in NODES {
            stage.restore(node, &images[node]).unwrap();
            stage.erase_mark(node).unwrap();
        }
        stage.restart_all(&NODES);
        write(&stage, "new", 3);
        stage.settle();
        stage.wait_for_archive();
        // A new life may get its log before the snapshot that it follows, and no one sends that afterwards.
        wait_until("the branch to have a snapshot", || {
            let query = ["sql", NOTES, "--at=latest", "--life", &life(&stage)];
            !is_left || operator.reads(&query).is_ok()
        });
        (life(&stage), stage.rows(NOTES))
    });

    assert_archived(&operator, &stage);
    assert_ne!(life(&stage), branch);
    assert_eq!(notes_in(&branch, &operator), its_notes);
}

#[test]
fn a_replica_of_an_idle_world_follows_a_new_primary_to_a_later_life() {
    let (folder, _operator, mut stage) = with_folder("mischief");
    let last = write(&stage, "first", 1);
    let archive = |stage: &Stage, node| stage.copy(node, "mischief")["archive"].take();
    wait_until("every copy to have looked", || {
        (NODES.iter()).all(|&node| archive(&stage, node)["position"].as_u64() >= Some(last))
    });

    let later = format!("{}-0-1", life(&stage));
    fs::create_dir(folder.path().join("mischief").join(&later)).unwrap();
    let primary = stage.leader();
    stage.kill(primary).unwrap();

    for node in stage.running() {
        wait_until("it to follow", || archive(&stage, node)["life"] == later);
    }
}

#[test]
fn neither_a_position_of_an_earlier_life_nor_damage_to_the_latest_gives_another_state() {
    let (folder, operator, mut stage) = with_folder("mischief");
    // Beyond the steps of the restore, which take the new life's first positions.
    let first = write(&stage, "first", 20).to_string();
    write(&stage, "second", 1);
    stage.wait_for_archive();
    let old_life = life(&stage);
    operator
        .reads(&["world", "delete", "mischief", "--yes"])
        .unwrap();
    operator.reads(&["restore"]).unwrap();
    write(&stage, "third", 1);
    stage.settle();
    stage.wait_for_archive();
    let new_life = life(&stage);
    stage.kill_together(&NODES);

    let refusal = operator.reads(&["export", "note", "--at", &first]);
    assert_says(refusal.unwrap_err(), "--life chooses");
    let then = operator.reads(&["export", "note", "--at", &first, "--life", &old_life]);
    assert_eq!(then.unwrap().lines().count(), 20);

    let life = folder.path().join("mischief").join(&new_life);
    (files(&life.join("log"), "").iter()).for_each(|it| flip_a_bit(it));
    files(&life, "snapshots")
        .iter()
        .for_each(|it| fs::remove_dir_all(it).unwrap());
    let refusal = operator.reads(&["export", "note", "--at=latest"]);
    assert_says(refusal.unwrap_err(), "is damaged");

    let listed = operator.command(&["backups", "--json"]).output().unwrap();
    let listing = first_object(&listed.stdout);
    assert!(!listed.status.success());
    assert_eq!(listing["backups"][0]["life"], old_life);
    assert_eq!(listing["problems"][0]["life"], new_life);
}

#[test]
fn a_time_after_the_last_transaction_is_given_only_if_the_live_world_has_been_idle_since() {
    let (folder, operator, stage) = with_folder("mischief");
    let last = write(&stage, "kept", 1);
    stage.settle();
    stage.wait_for_archive();
    let now = ["restore", "--dry-run", "--at=0s ago"];

    assert_eq!(operator.gets(&now)["position"], last);
    assert_says(operator.reads(&["export", "note", now[2]]).unwrap(), "kept");

    let stale = tempfile::tempdir().unwrap();
    let mut copy = Command::new("cp");
    copy.arg("-r")
        .arg(folder.path().join("mischief"))
        .arg(stale.path());
    wait_until("a copy of the archive", || output(&mut copy).is_ok());
    write(&stage, "missing", 1);
    let refusal = output(operator.command(&now).arg("--archive").arg(stale.path()));
    assert_says(refusal.unwrap_err(), "ends before that time");
}

#[test]
fn a_restore_that_was_cut_short_can_be_run_again() {
    let (_folder, operator, stage) = with_folder("mischief");
    write(&stage, "kept", 1);
    stage.wait_for_archive();
    operator
        .reads(&["world", "delete", "mischief", "--yes"])
        .unwrap();
    let step = reprise_types::input::Restoration::Begin {
        module: reprise_builder::bundled_module("mischief").unwrap().into(),
        metering: reprise_sandbox::METERING_VERSION,
        ceiling_us: 10_000,
    };
    let begun = stage.post(
        0,
        "restore",
        &stage.token,
        &reprise_types::wire::encode(&step),
    );
    begun.success().unwrap();
    stage.settle();
    stage.wait_for_archive();

    assert_eq!(backups(&operator).len(), 1);
    operator.reads(&["restore"]).unwrap();

    assert_eq!(stage.rows(NOTES), json!([{"text": "kept"}]));
}

#[test]
fn a_folder_gives_the_last_acknowledged_write_or_says_that_it_holds_more() {
    let (_folder, operator, mut stage) = with_folder("mischief");
    let drill = |stage: &Stage, node, flags: &[&str]| {
        let data = stage.data(node).to_str().unwrap();
        let command = [&["restore", "--dry-run", "--json", "--data", data], flags].concat();
        let said = first_object(&operator.command(&command).output().unwrap().stdout);
        said["position"].as_u64().ok_or(said)
    };
    let (position, primary) = (write(&stage, "seen", 3), stage.leader());
    stage.settle();
    assert!(drill(&stage, primary, &[]).unwrap() >= position);

    let position = write(&stage, "last", 3);
    stage.kill_together(&NODES);

    // Two of the three have it.
    let reaches = |&node: &usize| drill(&stage, node, &["--unconfirmed"]).unwrap() >= position;
    let holders = Vec::from_iter(NODES.into_iter().filter(reaches));
    assert!(holders.len() >= 2);
    for node in holders {
        match drill(&stage, node, &[]) {
            Ok(reached) => assert!(reached >= position),
            Err(refusal) => assert_says(refusal, "--unconfirmed runs them"),
        }
    }
}

#[test]
fn a_folder_with_more_packs_than_the_limit_on_open_files_can_be_read() {
    let (_folder, _operator, mut stage) = with_folder("mischief");
    let kept = write(&stage, "kept", 1);
    write(&stage, "later", 5);
    stage.settle();
    stage.kill_together(&NODES);
    // The log may have been trimmed up to a later snapshot.
    let log = stage.log(0).unwrap();
    let saved = (log.split("world 1: snapshot at position ").skip(1))
        .map(|it| it.split(',').next().unwrap().parse().unwrap());
    let position = saved.fold(kept, u64::max).to_string();
    for pack in 0..200 {
        fs::write(
            stage.data(0).join(format!("snapshot-1-{pack:016x}.pack")),
            "",
        )
        .unwrap();
    }

    let mut command = Command::new("sh");
    command.args([
        "-c",
        r#"ulimit -Sn 128 && exec "$@""#,
        "sh",
        env!("CARGO_BIN_EXE_reprise"),
    ]);
    command.args([
        "restore",
        "--dry-run",
        "--world=mischief",
        "--at",
        &position,
    ]);

    output(command.arg("--data").arg(stage.data(0))).unwrap();
}

#[test]
fn a_fork_from_a_folder_succeeds_although_the_node_has_moved_on_by_the_time_that_it_is_read() {
    let (folder, operator, mut stage) = with_folder("mischief");
    stage.kill(0).unwrap();
    let stale = stage.back_up(0).unwrap();
    stage.restart(0).unwrap();
    let crowd = Crowd::gather(&stage);
    crowd.make_progress();

    // The fork waits for as long as the link leads to a folder that is behind.
    let [link, next] = ["link", "next"].map(|it| folder.path().join(it));
    symlink(stale.path(), &link).unwrap();
    symlink(stage.data(0), &next).unwrap();
    let fork = ["fork", "--as", "forked", "--data", link.to_str().unwrap()];
    thread::scope(|scope| {
        let forked = scope.spawn(|| operator.reads(&fork));
        let snapshots = || stage.log(0).unwrap().matches(r#"event="saved""#).count();
        let goal = snapshots() + 5;
        wait_until("later snapshots", || {
            crowd.make_progress();
            snapshots() >= goal
        });
        crowd.disperse();
        fs::rename(next, &link).unwrap();

        forked.join().unwrap().unwrap();
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_running_nodes_log_whose_end_cannot_be_read_gives_no_earlier_state_for_the_latest() {
    let scratch = tempfile::tempdir().unwrap();
    let shim = scratch.path().join("shim.so");
    let source = crate::rig::repository("crates/cli/tests/cluster/rig/failing_tail.c");
    output(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([&shim, &source]),
    )
    .unwrap();
    let stage = Stage::with("mischief");
    let drill = || {
        let mut command = stage.command();
        command.args(["restore", "--dry-run", "--world", "mischief", "--data"]);
        command.arg(stage.data(0));
        command
    };
    wait_until("the folder to have it", || output(&mut drill()).is_ok());
    let sound_bytes =
        crate::rig::files::length(&files(stage.data(0), "log-")[0]).next_multiple_of(4096);
    write(&stage, &"x".repeat(1000), 10);
    stage.settle();

    let mut command = drill();
    command.arg("--unconfirmed").env("LD_PRELOAD", shim);
    command.env("SOUND_BYTES", sound_bytes.to_string());

    assert_says(output(&mut command).unwrap_err(), "is damaged");
}
