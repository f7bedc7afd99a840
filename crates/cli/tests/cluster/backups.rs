//! Backups: archiving through failures, and bringing a world back.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::restore_plans::flag;
use crate::restore_sequels::life_in;
use crate::rig::files::{block, files, flip_a_bit, unblock};
use crate::rig::{Crowd, NODES, Operator, Player, S3, Stage, assert_says, find, wait_until};

pub(crate) const NO_SPARE_DISK: &str = "--archive-spare-disk-bytes=18446744073709551615";

pub(crate) fn with_folder(module: &'static str) -> (TempDir, Operator, Stage) {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (operator, stage) = Operator::with_cluster(module, &[place], &[]);
    (folder, operator, stage)
}

pub(crate) fn backups(operator: &Operator) -> Vec<Json> {
    let mut listed = operator.gets(&["backups"]);
    serde_json::from_value(listed["backups"].take()).unwrap()
}

pub(crate) fn play_until_snapshots(count: u64, crowd: &Crowd, operator: &Operator) {
    wait_until("archived snapshots", || {
        crowd.make_progress();
        backups(operator)
            .last()
            .is_some_and(|it| it["snapshots"].as_u64() >= Some(count))
    });
}

fn alarm(stage: &Stage) -> Json {
    stage.copy(stage.leader(), stage.world())["archive"]["alarm"].take()
}

#[test]
fn a_world_whose_every_disk_is_destroyed_comes_back_from_s3_with_the_same_hash() {
    let s3 = S3::start();
    let (operator, mut stage) = Operator::with_cluster("mischief", &s3.variables(), &[]);
    let crowd = Crowd::gather(&stage);
    play_until_snapshots(2, &crowd, &operator);
    let primary = stage.leader();
    stage.kill(primary).unwrap();
    crowd.make_progress();
    stage.restart(primary).unwrap();
    let tallies = crowd.disperse();
    let (hashes, position) = (
        stage.settle(),
        stage.copy(0, "mischief")["position"].as_u64(),
    );
    stage.wait_for_archive();

    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| stage.wipe(node).unwrap());
    let backups = backups(&operator);
    assert_eq!(
        (backups.len(), &backups[0]["from"]),
        (1, &json!("the beginning"))
    );
    assert_eq!(operator.gets(&["restore", "--dry-run"])["hash"], hashes[0]);

    stage.found_again();
    let restored = operator.gets(&["restore"]);

    assert_eq!(stage.settle(), hashes);
    assert!(restored["opened_at"].as_u64() > position);
    tallies.assert_kept(&stage);
    Crowd::gather(&stage).disperse().assert_kept(&stage);

    // The new world has an archive of its own, beside the old one's.
    stage.wait_for_archive();
    let refusal = operator.reads(&["restore", "--as", "again"]).unwrap_err();
    assert_says(refusal, "2 worlds have been named `mischief`");
    assert_says(operator.reads(&["history", "-n", "1"]).unwrap(), "by ");
    operator.reads(&["backups"]).unwrap();
}

#[test]
fn a_failing_archive_raises_an_alarm_and_neither_stops_play_nor_keeps_the_log() {
    let mut s3 = S3::start();
    let small = [
        "--archive-backlog-bytes=100000",
        NO_SPARE_DISK,
        "--archive-retention=2s",
    ];
    let (operator, stage) = Operator::with_cluster("mischief", &s3.variables(), &small);
    let crowd = Crowd::gather(&stage);
    let drops = |node| stage.log(node).unwrap().matches("no room to wait").count();
    wait_until("the beginning to expire", || {
        crowd.make_progress();
        let said = operator.command(&["backups", "--json"]).output().unwrap();
        let first_line = said.stdout.split(|&it| it == b'\n').next().unwrap();
        let listed: Json = serde_json::from_slice(first_line).unwrap();
        if !said.status.success() {
            // With so little room, a slow store leaves a gap before any snapshot has arrived to bridge it.
            assert_says(listed["problems"].to_string(), "no file has entries");
            assert!(NODES.iter().any(|&node| drops(node) > 0));
            return false;
        }
        (listed["backups"].get(0)).is_some_and(|it| it["from"] != "the beginning")
    });

    s3.go_down();
    wait_until("the alarm", || alarm(&stage).is_string());
    assert_says(
        operator.reads(&["status"]).unwrap(),
        "the archive is failing",
    );
    let before = NODES.map(|node| (node, drops(node)));
    wait_until("every node to trim its log all the same", || {
        crowd.make_progress();
        before.iter().all(|&(node, count)| drops(node) > count)
    });

    s3.come_back();
    let tallies = crowd.disperse();
    wait_until("the alarm to end", || alarm(&stage).is_null());
    let hash = stage.settle().remove(0);
    wait_until("the archive to get past its gap", || {
        let drill = operator.reads(&["restore", "--dry-run"]);
        drill.is_ok_and(|it| it.contains(hash.as_str().unwrap()))
    });
    tallies.assert_kept(&stage);
}

/// A cluster whose archive is away, and a position that has left every node's log since.
pub(crate) fn with_spooled_write() -> (TempDir, Stage, u64) {
    let folder = TempDir::new().unwrap();
    let flags = [
        &flag(&folder),
        "--archive-interval=100ms",
        "--archive-backlog-bytes=100000",
        "--snapshot-log-bytes=50000",
    ];
    let mut stage = Stage::start("mischief", &["amber"], &flags);
    restart_with_any_disk_to_spare(&mut stage);
    stage.wait_for_archive();
    block(&folder.path().join("amber"), &folder.path().join(".away"));
    stage.add_scores(0..100);
    stage.settle();
    let position = stage.copy(0, "amber")["position"].as_u64().unwrap();
    wait_until("every node to spool its log", || {
        stage.add_scores(0..100);
        NODES.iter().all(|&node| spooled_segments(&stage, node) > 3)
    });
    (folder, stage, position)
}

/// The machine may have less free than a spool leaves by default.
fn restart_with_any_disk_to_spare(stage: &mut Stage) {
    stage.kill_together(&NODES);
    for node in NODES {
        stage
            .launch(node, &["--archive-spare-disk-bytes=0"])
            .unwrap();
    }
    NODES.iter().for_each(|&node| stage.wait_to_serve(node));
}

fn spooled_segments(stage: &Stage, node: usize) -> usize {
    let names = fs::read_dir(stage.data(node))
        .unwrap()
        .flatten()
        .map(|it| it.file_name());
    names
        .filter(|it| it.to_string_lossy().starts_with("unsent-"))
        .count()
}

#[test]
fn an_outage_that_outlasts_the_backlog_and_a_restart_leaves_no_gap() {
    let (folder, mut stage, position) = with_spooled_write();
    restart_with_any_disk_to_spare(&mut stage);
    (0..10).for_each(|_| stage.add_scores(0..100));

    unblock(&folder.path().join("amber"), &folder.path().join(".away"));

    stage.wait_for_archive();
    wait_until("the spools to be sent", || {
        NODES
            .iter()
            .all(|&node| spooled_segments(&stage, node) == 0)
    });
    let drill = format!(
        "restore --world amber --dry-run --at {position} {}",
        flag(&folder)
    );
    assert_eq!(stage.order(&drill)["position"], position);
    let coverage = life_in(&folder, &stage, "amber").coverage(Default::default());
    assert_eq!(coverage.unwrap().beyond, None);
}

#[test]
fn a_spool_gives_up_its_room_with_an_alarm_once_the_disk_is_short_of_it() {
    let (_folder, mut stage, _) = with_spooled_write();
    stage.kill_together(&[0]);

    stage.launch(0, &[NO_SPARE_DISK]).unwrap();

    wait_until("the spool to go", || {
        spooled_segments(&stage, 0) == 0 && stage.log(0).unwrap().contains("no room to wait")
    });
}

#[test]
fn entries_that_are_archived_already_do_not_fill_the_backlog() {
    let folder = TempDir::new().unwrap();
    let flags = [
        &format!("--archive={}", folder.path().display()),
        "--archive-interval=50ms",
        "--archive-backlog-bytes=1800000",
        "--snapshot-log-bytes=3000000",
        "--snapshot-replay-ms=1000000",
    ];
    let stage = Stage::start("mischief", &["amber"], &flags);
    let base = || {
        let read = || reprise_server::read_kept_log(stage.data(0), "amber", None).ok();
        find("its log", read).log.base.0
    };
    let saves = || {
        let log = stage.log(0).unwrap();
        log.matches("world 1: snapshot at position").count()
    };
    // 2 MB are archived. The third, which brings a snapshot, is not.
    (0..40).for_each(|_| stage.add_scores(0..100));
    stage.settle();
    let position = stage.copy(0, "amber")["position"].as_u64();
    wait_until("the node to find them archived", || {
        stage.copy(0, "amber")["archive"]["position"].as_u64() >= position
    });
    block(&folder.path().join("amber"), &folder.path().join("away"));
    let (old_base, old_saves) = (base(), saves());

    (0..24).for_each(|_| stage.add_scores(0..100));

    wait_until("a snapshot and a trim", || {
        saves() > old_saves && base() > old_base
    });
    let log = stage.log(0).unwrap();
    assert_eq!(log.lines().find(|it| it.contains("no room to wait")), None);
}

#[test]
fn a_fork_has_every_acknowledged_write_and_goes_its_own_way() {
    let (_folder, operator, stage) = with_folder("mischief");
    let crowd = Crowd::gather(&stage);
    stage.run("write", json!({"text": "before"}));

    operator
        .reads(&["fork", "--as", "staging", "--open"])
        .unwrap();
    let data = stage.data(0).to_str().unwrap();
    operator
        .reads(&["fork", "--as", "nearby", "--open", "--data", data])
        .unwrap();
    stage.run("write", json!({"text": "after"}));

    for world in ["staging", "nearby"] {
        let player = Player::connect(&stage.guest_at(0), world);
        assert_eq!(player.run::<u64>("write", &("forked".to_owned(),)), 2);
        let notes = stage.rows_from(NODES, world, "SELECT text FROM note");
        assert_eq!(notes, json!([{"text": "before"}, {"text": "forked"}]));
    }
    crowd.disperse().assert_kept(&stage);
}

#[test]
fn a_player_who_waits_while_a_world_is_put_back_sees_its_past_at_a_higher_position() {
    let (_folder, operator, stage) = with_folder("bank");
    let player = Player::starting_at(&stage, 0);
    player.watch(&["SELECT * FROM account"]);
    stage.run("open", json!({"first": 1, "count": 2, "balance": 10}));
    let good = stage.attempt("transfer", json!({"from": 1, "to": 2, "amount": 1}));
    let good = good.success().unwrap()["position"].to_string();
    player.run::<()>("transfer", &(1u32, 2u32, 9i64));
    stage.wait_for_archive();

    operator
        .reads(&["world", "delete", "bank", "--yes"])
        .unwrap();
    operator.reads(&["restore", "--at", &good]).unwrap();

    wait_until("the view of the restored world", || {
        player.sees::<(u32, i64)>("account") == [(1, 9), (2, 11)]
    });
    player.run::<()>("transfer", &(1u32, 2u32, 2i64));
    assert_eq!(player.sees::<(u32, i64)>("account"), [(1, 7), (2, 13)]);
    player.assert_never_went_back();
}

#[test]
fn a_restore_never_overwrites_a_live_world() {
    let (_folder, operator, stage) = with_folder("bank");
    stage.wait_for_archive();
    stage.run("open", json!({"first": 1, "count": 3, "balance": 10}));
    let before = stage.settle();

    assert_says(operator.reads(&["restore"]).unwrap_err(), "`bank` is live");
    let step = reprise_types::input::Restoration::Begin {
        module: reprise_builder::bundled_module("bank").unwrap().into(),
        metering: reprise_sandbox::METERING_VERSION,
        ceiling_us: 10_000,
    };
    let forced = stage.post(
        0,
        "restore",
        &stage.token,
        &reprise_types::wire::encode(&step),
    );

    assert_eq!(forced.status, 403);
    assert_eq!(stage.settle(), before);
}

#[test]
fn a_damaged_incomplete_or_foreign_archive_is_refused_with_the_name_of_the_file() {
    let (folder, operator, mut stage) = with_folder("mischief");
    let crowd = Crowd::gather(&stage);
    play_until_snapshots(1, &crowd, &operator);
    crowd.disperse();
    stage.kill_together(&NODES);
    let life = files(&folder.path().join("mischief"), "").remove(0);
    let (segments, manifests) = (
        files(&life.join("log"), ""),
        files(&life.join("snapshots"), ""),
    );
    let refusal_after = |file: &PathBuf, harm: &dyn Fn(&Path), command: &[&str]| {
        let sound = fs::read(file).unwrap();
        harm(file);
        let refusal = operator.reads(command).err();
        fs::write(file, sound).unwrap();
        refusal
    };
    let name = |file: &Path| file.file_name().unwrap().to_str().unwrap().to_owned();
    let remove = |file: &Path| fs::remove_file(file).unwrap();
    let swap = |file: &Path| fs::copy(&segments[1], file).map(drop).unwrap();
    let (drill, search) = (
        ["restore", "--dry-run"],
        ["history", "--from=1", "--reducer=erase"],
    );

    let first = segments.iter().find(|it| name(it).ends_with("_0")).unwrap();
    let manifest = manifests.last().unwrap();
    let damaged = refusal_after(first, &flip_a_bit, &search).unwrap();
    assert_says(damaged, &format!("{} is damaged", name(first)));
    let foreign = refusal_after(manifest, &swap, &drill).unwrap();
    assert_says(foreign, &format!("{} does not belong here", name(manifest)));

    // The newest snapshot does not need every piece.
    let pieces = files(files(&life.join("packs"), "").last().unwrap(), "");
    let needed = |it: &&PathBuf| refusal_after(it, &remove, &drill).is_some();
    let piece = pieces.iter().find(needed).unwrap();
    assert_says(
        refusal_after(piece, &remove, &drill).unwrap(),
        "incomplete: no file mischief/",
    );
    let damaged = refusal_after(piece, &flip_a_bit, &drill).unwrap();
    assert_says(damaged, &format!("{} is damaged", name(piece)));

    manifests.iter().for_each(|it| remove(it));
    segments
        .iter()
        .filter(|it| name(it).ends_with("_0"))
        .for_each(|it| remove(it));
    assert_says(
        operator.reads(&drill).unwrap_err(),
        "incomplete: no file has entries 1 to",
    );
}

#[test]
fn a_table_goes_out_and_comes_in_as_json_lines() {
    let (folder, operator, stage) = with_folder("bank");
    let watcher = Player::starting_at(&stage, 1);
    watcher.watch(&["SELECT * FROM account"]);
    stage.run("open", json!({"first": 1, "count": 3, "balance": 10}));
    let file = folder.path().join("accounts.jsonl");
    let import = |lines: &str, flags: &[&str]| {
        fs::write(&file, lines).unwrap();
        operator.reads(&[&["import", "account", file.to_str().unwrap()], flags].concat())
    };
    let original = operator.reads(&["export", "account"]).unwrap();
    let plain = operator.reads(&["export", "account", "--plain"]).unwrap();
    assert_eq!(plain.lines().next(), Some(r#"{"id":1,"balance":10}"#));

    let bad = import("{\"id\": 3, \"balance\": 0}\n{\"id\": 4}\n", &[]).unwrap_err();
    assert_says(
        bad,
        "nothing was imported: line 2, row 2: `balance` is missing",
    );
    import(
        "{\"id\": 3, \"balance\": 0}\n{\"id\": 4, \"balance\": 7}\n",
        &[],
    )
    .unwrap();
    wait_until("a watcher to see it", || {
        watcher.sees::<(u32, i64)>("account") == [(1, 10), (2, 10), (3, 0), (4, 7)]
    });

    assert_says(
        import(&original, &["--replace"]).unwrap_err(),
        "has changed since it was exported",
    );
    import(&original, &["--replace", "--overwrite"]).unwrap();
    assert_eq!(operator.reads(&["export", "account"]).unwrap(), original);
    stage.wait_for_archive();
    assert_eq!(
        operator
            .reads(&["export", "account", "--at=latest"])
            .unwrap(),
        original
    );
    let told = operator
        .reads(&["history", "--row=account:id=4", "--reducer=(import)"])
        .unwrap();
    assert_says(&told, "+ account  id: 4, balance: 7");
    assert_says(&told, "- account  id: 4, balance: 7");
}

#[test]
fn a_nodes_child_finds_s3_for_a_page_of_history() {
    let s3 = S3::start();
    let (_, stage) = Operator::with_cluster("mischief", &s3.variables(), &[]);
    stage.run("write", json!({"text": "archived"}));
    stage.wait_for_archive();

    let page = |node| stage.http(node, "GET", "worlds/mischief/history", &stage.token, b"");

    assert_says(stage.insist([0], page).body.to_string(), "archived");
}
