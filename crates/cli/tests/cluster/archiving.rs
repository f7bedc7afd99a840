//! What reaches the archive and stays there.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::json;
use tempfile::TempDir;

use crate::backups::{backups, play_until_snapshots, with_folder};
use crate::rig::files::{block, files, unblock};
use crate::rig::{Crowd, NODES, Operator, S3, Stage, assert_says, output, wait_until};

const VOTERS: [usize; 3] = [3, 4, 5];

#[test]
fn a_snapshot_arrives_although_the_world_replaces_it_sooner_than_it_can_be_sent() {
    let s3 = S3::slow(2);
    let flags = ["--snapshot-log-bytes=500000"];
    let (operator, stage) = Operator::with_cluster("mischief", &s3.variables(), &flags);
    let rewrite = || {
        for quarter in 0..4 {
            let letter = |id| {
                let text = String::from_iter((0..200).map(|_| rand::random::<u128>().to_string()));
                json!({"id": quarter * 100 + id, "recipient": "0".repeat(32), "text": text})
            };
            let lines = String::from_iter((1..=100).map(|id| format!("{}\n", letter(id))));
            let answer = stage.post(0, "import/letter", &stage.token, lines.as_bytes());
            answer.success().unwrap();
        }
    };
    rewrite();
    let full = stage.copy(0, "mischief")["position"].as_u64();

    wait_until("a snapshot of all of it", || {
        rewrite();
        let has_any = || backups(&operator).iter().any(|it| it["snapshots"] != 0);
        has_any() && operator.gets(&["restore", "--dry-run"])["replayed_from"].as_u64() > full
    });
}

/// Six nodes, of which the first three vote in the directory and the others in `ember`.
fn fleet(archive: &Path) -> Stage {
    let place = format!("--archive={}", archive.display());
    let flags = [
        "--",
        &place,
        "--archive-interval=50ms",
        "--snapshot-log-bytes=1",
    ];
    let mut stage = Stage::of_size(6, "mischief", &[], &flags);
    wait_until("every node to be up", || {
        stage.nodes().iter().all(|node| node["up"] == true)
    });
    let module = reprise_builder::bundled_module("mischief").unwrap();
    stage.publish("ember", &module).unwrap();
    stage.worlds.push("ember");
    assert!(stage.voters("ember").iter().all(|it| VOTERS.contains(it)));
    VOTERS.iter().for_each(|&node| stage.wait_to_serve(node));
    stage
}

#[test]
fn voters_that_restart_while_the_directory_is_down_go_on_archiving() {
    restart_without_the_directory(|_| {});
}

#[test]
fn so_they_do_if_they_died_before_their_snapshot_of_the_directory_was_marked_as_proven() {
    restart_without_the_directory(|data| {
        for path in files(data, "snapshot-0-") {
            std::fs::rename(&path, path.to_str().unwrap().replace(".proven.", ".")).unwrap();
        }
    });
}

/// `meanwhile` is given each voter's folder while it is down.
fn restart_without_the_directory(meanwhile: impl Fn(&std::path::Path)) {
    let folder = TempDir::new().unwrap();
    let mut stage = fleet(folder.path());

    // A large change has each copy of the directory take a snapshot, after which it compares no more hashes.
    let manifests = |node| {
        let mut names = files(stage.data(node), "snapshot-0-");
        names.retain(|it| it.to_str().unwrap().ends_with(".proven.manifest"));
        names.pop()
    };
    for name in ["tokens/first", "tokens/second"] {
        let before = VOTERS.map(|node| (node, manifests(node)));
        let worlds = Vec::from_iter((0..32).map(|it| format!("{it:060}")));
        let body = json!({"worlds": worlds}).to_string();
        let issue = |node| stage.http(node, "POST", name, &stage.token, body.as_bytes());
        stage.insist(NODES, issue).success().unwrap();
        wait_until("snapshots of the directory", || {
            before.iter().all(|(node, old)| manifests(*node) > *old)
        });
    }
    stage.kill_together(&[0, 1, 2, 3, 4, 5]);
    VOTERS.iter().for_each(|&node| meanwhile(stage.data(node)));
    stage.restart_all(&VOTERS);

    let written = stage.attempt("write", json!({"text": "late"})).success();
    let position = written.unwrap()["position"].as_u64();
    let archived = |&node| stage.copy(node, "ember")["archive"]["position"].as_u64();
    wait_until("the archive", || {
        VOTERS.iter().map(archived).min() >= Some(position)
    });
}

#[test]
fn an_archive_that_loses_its_files_raises_the_alarm_and_is_filled_again() {
    let (folder, operator, stage) = with_folder("mischief");
    let crowd = Crowd::gather(&stage);
    play_until_snapshots(1, &crowd, &operator);
    crowd.disperse();
    stage.wait_for_archive();
    let alarms = || {
        let count = |node| {
            stage
                .log(node)
                .unwrap()
                .matches("the archive is failing")
                .count()
        };
        NODES.map(count).iter().sum::<usize>()
    };
    let before = alarms();

    let elsewhere = TempDir::new().unwrap();
    fs::rename(folder.path().join("mischief"), elsewhere.path().join("it")).unwrap();

    wait_until("the alarm", || {
        stage.run("write", json!({"text": "later"}));
        alarms() > before
    });
    let hash = stage.settle().remove(0);
    wait_until("a drill to succeed", || {
        let drill = operator.reads(&["restore", "--dry-run"]);
        drill.is_ok_and(|it| it.contains(hash.as_str().unwrap()))
    });
    wait_until("the alarm to end", || {
        let is_quiet = |node| stage.copy(node, "mischief")["archive"]["alarm"].is_null();
        NODES.into_iter().all(is_quiet)
    });
}

#[cfg(debug_assertions)]
#[test]
fn calendars_that_leap_ahead_again_and_again_expire_nothing() {
    const MONTH: u64 = 30 * 86_400;
    let (folder, calendar) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let skew = calendar.path().join("skew");
    let variables = [
        ("REPRISE_ARCHIVE", folder.path().display().to_string()),
        ("REPRISE_SKEW_FILE", skew.display().to_string()),
    ];
    let flags = ["--snapshot-log-bytes=1"];
    let (operator, stage) = Operator::with_cluster("mischief", &variables, &flags);
    let early = stage.attempt("write", json!({"text": "early"})).success();
    let early = early.unwrap()["position"].to_string();
    let life = || files(&folder.path().join("mischief"), "").remove(0);
    stage.wait_for_archive();

    // Each month is a period of its own, with its own folder of packs.
    for months in 1..=8 {
        fs::File::create(&skew)
            .unwrap()
            .set_len(months * MONTH)
            .unwrap();
        wait_until("a snapshot from that month", || {
            // The nodes withhold each leap until an operator, whose clock is as wrong, accepts it.
            let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + months * MONTH;
            let accept = format!("accept-clock?time_us={}", now * 1_000_000);
            for node in NODES {
                _ = stage.http(node, "POST", &accept, &stage.token, b"");
            }
            let letter = json!({"recipient": "0".repeat(32), "text": "x".repeat(50_000)});
            stage.run("post", letter);
            life().join("packs").exists() && files(&life().join("packs"), "").len() as u64 >= months
        });
    }

    operator
        .reads(&["restore", "--dry-run", "--at", &early])
        .unwrap();
}

#[test]
fn no_other_user_can_read_an_archive_in_a_folder() {
    fn assert_private(path: &Path) {
        // A draft may have been renamed since it was listed.
        let mode = fs::metadata(path).map_or(0, |it| it.permissions().mode());
        assert_eq!(mode & 0o077, 0, "{}", path.display());
        if path.is_dir() {
            files(path, "").iter().for_each(|it| assert_private(it));
        }
    }
    let (folder, _operator, stage) = with_folder("bank");
    stage.wait_for_archive();

    assert_private(&folder.path().join("bank"));
}

/// Moves every voter while the store fails, and mends that after `then`. Returns a position from the outage.
fn move_during_an_outage(archive: &Path, stage: &mut Stage, then: fn(&mut Stage)) -> String {
    wait_until("the archive", || {
        let status = stage.copy(stage.leader(), "ember");
        status["archive"]["position"] == status["position"]
    });
    let (world, away) = (archive.join("ember"), archive.join("away"));
    block(&world, &away);
    let post = || {
        let letter = json!({"recipient": "0".repeat(32), "text": "x".repeat(50_000)});
        let answer = stage.insist(VOTERS, |node| {
            stage.call(node, "ember", "post", &letter, None)
        });
        answer.success().unwrap()["position"].to_string()
    };
    let wanted = post();

    let proven = |node| {
        let names = files(stage.data(node), "snapshot-1-").into_iter();
        names
            .filter(|it| it.to_str().unwrap().ends_with(".proven.manifest"))
            .max()
    };
    for _ in 0..2 {
        let before = VOTERS.map(|node| (node, proven(node)));
        wait_until("later snapshots", || {
            post();
            before.iter().all(|(node, old)| proven(*node) > *old)
        });
    }
    for name in ["d", "e", "f"] {
        stage.order(&format!("node drain {name}"));
    }
    wait_until("the moves", || {
        stage.voters("ember").iter().all(|it| NODES.contains(it))
    });
    then(stage);
    unblock(&world, &away);
    wanted
}

#[test]
fn voters_that_are_moved_while_the_archive_fails_leave_no_gap() {
    let folder = TempDir::new().unwrap();
    let mut stage = fleet(folder.path());

    let wanted = move_during_an_outage(folder.path(), &mut stage, |_| {});

    wait_until("that moment to be restorable", || {
        let mut drill = stage.command();
        drill.args(["restore", "--dry-run", "--world=ember", "--at", &wanted]);
        output(drill.arg("--archive").arg(folder.path())).is_ok()
    });
    wait_until("the old copies to go", || {
        (VOTERS.iter()).all(|&node| files(stage.data(node), "snapshot-1-").is_empty())
    });
}

#[test]
fn the_gap_is_counted_if_their_machines_are_switched_off_too_soon() {
    let folder = TempDir::new().unwrap();
    let mut stage = fleet(folder.path());

    move_during_an_outage(folder.path(), &mut stage, |it| it.kill_together(&VOTERS));

    wait_until("a gap to be counted", || {
        let count = |node| stage.copy(node, "ember")["archive"]["forsaken"].as_u64();
        NODES.map(count).into_iter().max() > Some(Some(0))
    });
}

#[test]
fn a_world_is_not_deleted_on_the_strength_of_files_that_the_archive_has_since_lost() {
    let folder = TempDir::new().unwrap();
    let place = format!("--archive={}", folder.path().display());
    // No survey comes of itself so soon.
    let stage = Stage::start(
        "mischief",
        &["mischief"],
        &[&place, "--archive-interval=2s"],
    );
    stage.run("write", json!({"text": "kept"}));
    stage.settle();
    wait_until("every copy to be content", || {
        let statuses = NODES.map(|node| stage.copy(node, "mischief"));
        (statuses.iter()).all(|it| it["archive"]["position"] == it["position"])
    });
    let elsewhere = TempDir::new().unwrap();
    fs::rename(folder.path().join("mischief"), elsewhere.path().join("it")).unwrap();

    wait_until("the deletion", || {
        output(
            stage
                .command()
                .args(["world", "delete", "mischief", "--yes"]),
        )
        .is_ok()
    });

    let mut export = stage.command();
    export.args(["export", "note", "--world=mischief", "--at=latest", &place]);
    assert_says(output(&mut export).unwrap(), "kept");
}
