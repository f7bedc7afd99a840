//! What a founder logged while it was alone is not taken for the present.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use reprise_harness::free_address;
use reprise_types::WorldId;
use reprise_wal::{Log, LogOptions, WorldLog};

use crate::rig::files::{files, proven_snapshots};
use crate::rig::{Newcomer, Stage, output, wait_until};
use crate::rivals::PlainFolder;
use crate::seats::{
    ACCEPT_LOSS_ALONE, NO_REPAIRS, NOTES, WORLD, join, wait_for_notes, wait_for_seats, write,
};

const A: usize = 0;

/// The directory's log, if the folder's were cut after so many bytes.
fn directory_within(data: &Path, length: usize) -> Option<WorldLog> {
    let (log, scratch) = (
        files(data, "log-").remove(0),
        tempfile::TempDir::new().unwrap(),
    );
    let copy = scratch.path().join(log.file_name().unwrap());
    fs::write(copy, &fs::read(log).unwrap()[..length]).unwrap();
    let folder = Arc::new(PlainFolder(scratch.path().to_owned()));
    let (owner, _) = Log::inspect(&*folder).ok()??;
    let (_, recovered) = Log::open(folder, None, owner, LogOptions::new(7)).ok()?;
    let mut worlds = recovered.worlds.into_iter();
    worlds.find(|it| it.0 == WorldId::DIRECTORY).map(|it| it.1)
}

pub(crate) fn wait_to_vote(stage: &mut Stage) {
    wait_until("node a to vote", || {
        if stage.pid(A).is_err() || stage.has_died(A).unwrap() {
            stage.launch(A, &[]).unwrap();
        }
        stage.status(A, WORLD).is_ok_and(|it| it["votes"] == true)
    });
}

/// Its log is cut, as by a power cut, just after the first that it has had of the directory.
#[test]
fn a_wiped_founder_that_has_only_a_snapshot_of_it_gives_up_nothing() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let mut quota = 1000..;
    wait_until("the directory to have snapshots", || {
        for quota in quota.by_ref().take(20) {
            stage.order(&format!("quota --world {WORLD} {quota}"));
        }
        !files(stage.data(A), "snapshot-0-").is_empty()
    });
    let mut others = ["b", "c"].map(|name| join(&stage, name));
    wait_for_seats(&stage, 3);
    write(&stage, "together");
    let notes = stage.rows(NOTES);
    stage.kill(A).unwrap();
    stage.wipe(A).unwrap();
    wait_to_vote(&mut stage);
    stage.kill(A).unwrap();
    others.iter_mut().for_each(Newcomer::kill);

    let log = files(stage.data(A), "log-").remove(0);
    let bytes = fs::read(&log).unwrap();
    let lengths = Vec::from_iter(0..bytes.len());
    let length = lengths.partition_point(|&length| {
        directory_within(stage.data(A), length).is_none_or(|it| it.commit.0 == 0)
    });
    fs::write(log, &bytes[..length]).unwrap();
    stage.erase_mark(A).unwrap();
    stage.launch(A, &[]).unwrap();
    wait_until("node a to listen", || {
        stage.http(A, "GET", "ready", &stage.token, &[]).is_ok()
    });

    // Whatever this answers, it must not give up what b and c have.
    _ = output(stage.command().args(ACCEPT_LOSS_ALONE));
    let ready = stage.http(A, "GET", "ready", &stage.token, &[]).unwrap();
    assert_eq!(ready.status, 503);
    others.iter_mut().for_each(Newcomer::restart);
    wait_to_vote(&mut stage);
    assert_eq!(stage.rows(NOTES), notes);
}

/// If it `strays`, it takes writes before the reader reaches it.
fn goes_on_from_its_read_copy(strays: bool) {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let mut reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order(&format!("copy add d --world {WORLD}"));
    write(&stage, "imaged");
    stage.kill(A).unwrap();
    let image = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    // Each draws a later epoch. The reader's log is then the better even if the voter leads before it is called.
    for _ in 0..9 {
        stage.kill(A).unwrap();
        stage.erase_mark(A).unwrap();
        stage.restart(A).unwrap();
        write(&stage, "since");
    }
    write(&stage, "last");
    let notes = stage.rows(NOTES);
    wait_for_notes(&reader, &notes);

    stage.kill(A).unwrap();
    stage.restore(A, &image).unwrap();
    stage.erase_mark(A).unwrap();
    if strays {
        reader.kill();
        stage.restart(A).unwrap();
        write(&stage, "astray");
        reader.restart();
    } else {
        stage.launch(A, &[]).unwrap();
    }
    wait_until("both nodes to say why", || {
        let logs = [stage.log(A).unwrap(), reader.log()];
        logs.iter().all(|it| it.contains("--accept-loss"))
    });
    wait_until("the world to go on", || {
        _ = output(stage.command().args(ACCEPT_LOSS_ALONE));
        let answer = stage.sql(A, WORLD, NOTES).and_then(|it| it.success());
        answer.is_ok_and(|it| it["rows"] == notes)
    });
    write(&stage, "again");
    wait_for_notes(&reader, &stage.rows(NOTES));
}

#[test]
fn a_lone_voter_that_is_put_back_behind_its_read_copy_says_so_and_goes_on_from_it() {
    goes_on_from_its_read_copy(false);
}

#[test]
fn it_does_even_if_it_has_gone_on_alone() {
    goes_on_from_its_read_copy(true);
}

/// The reader's snapshot would take the place of all that the voter has acknowledged since.
#[test]
fn it_sets_that_aside_though_the_read_copy_has_trimmed_its_log() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let mut reader = Newcomer::join(&stage, "d", &["--reader", "--snapshot-log-bytes", "4096"]);
    stage.order(&format!("copy add d --world {WORLD}"));
    write(&stage, "imaged");
    stage.kill(A).unwrap();
    let image = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    // As above, so that the reader's log is the better.
    for _ in 0..9 {
        stage.kill(A).unwrap();
        stage.erase_mark(A).unwrap();
        stage.restart(A).unwrap();
        write(&stage, "since");
    }
    let (data, mut seen) = (reader.folder.path().join("data"), BTreeSet::new());
    wait_until("the reader to take several snapshots", || {
        (0..20).for_each(|_| write(&stage, &"long".repeat(100)));
        seen.extend(proven_snapshots(&data).pop());
        seen.len() > 8
    });
    write(&stage, "last");
    let notes = stage.rows(NOTES);
    wait_for_notes(&reader, &notes);

    reader.kill();
    stage.kill(A).unwrap();
    stage.restore(A, &image).unwrap();
    stage.erase_mark(A).unwrap();
    stage.restart(A).unwrap();
    write(&stage, "astray");
    reader.restart();
    wait_until("the world to go on", || {
        _ = output(stage.command().args(ACCEPT_LOSS_ALONE));
        let answer = stage.sql(A, WORLD, NOTES).and_then(|it| it.success());
        answer.is_ok_and(|it| it["rows"] == notes)
    });
    assert!(!files(stage.data(A), "aside-1-").is_empty());
    write(&stage, "again");
    wait_for_notes(&reader, &stage.rows(NOTES));
}

/// Neither it nor the reader can know of node b, which has every write.
#[test]
fn it_accepts_no_loss_unless_told_that_it_has_forgotten_no_voters() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    let mut reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order(&format!("copy add d --world {WORLD}"));
    stage.kill(A).unwrap();
    let image = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    write(&stage, "since");
    write(&stage, "last");
    wait_for_notes(&reader, &stage.rows(NOTES));
    reader.kill();
    let mut b = join(&stage, "b");
    wait_for_seats(&stage, 2);
    write(&stage, "grown");
    let notes = stage.rows(NOTES);
    b.kill();
    stage.kill(A).unwrap();
    stage.restore(A, &image).unwrap();
    stage.erase_mark(A).unwrap();

    stage.launch(A, &[]).unwrap();
    reader.restart();
    let logs = || stage.log(A).unwrap() + &reader.log();
    wait_until("a node to say why", || logs().contains("--accept-loss"));
    for advice in logs().lines().filter(|it| it.contains("--accept-loss")) {
        assert!(advice.contains("start them and accept no loss"), "{advice}");
    }
    wait_until("the command to ask for the operator's word", || {
        let answer = output(stage.command().args(["recover", "--accept-loss"]));
        let refusal = answer.expect_err("it gives up what node b has");
        refusal.contains("nothing was changed") && refusal.contains("--no-other-voters")
    });

    b.restart();
    wait_until("the world to go on", || {
        let answer = stage.sql(A, WORLD, NOTES).and_then(|it| it.success());
        answer.is_ok_and(|it| it["rows"] == notes)
    });
}

/// Passes a caller's bytes on to `far`. What comes back is held up, and lost while `is_linked` says that the
/// caller has the other within reach.
fn lose_answers(near: TcpListener, far: String, is_linked: impl Fn() -> bool) {
    for mut caller in near.incoming().flatten() {
        let Ok(mut called) = TcpStream::connect(&far) else {
            continue;
        };
        let (mut from, mut to) = (caller.try_clone().unwrap(), called.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut from, &mut to));
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = called.read(&mut buffer) {
            // The caller's log must have time to say so. If it has not, the test only proves less.
            thread::sleep(Duration::from_millis(100));
            if is_linked() || caller.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        while is_linked() {
            thread::sleep(Duration::from_millis(100));
        }
        _ = caller.shutdown(Shutdown::Both);
        _ = called.shutdown(Shutdown::Both);
    }
}

/// Node b never hears what it says of any world, and so cannot tell it to.
#[test]
fn a_founder_that_is_put_back_starts_again_though_its_answers_are_lost() {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    stage.kill(A).unwrap();
    let image = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    let mut b = join(&stage, "b");
    wait_for_seats(&stage, 2);
    // It has then flushed that the directory's change is committed.
    stage.order(&format!("quota --world {WORLD} 1000"));
    b.kill();
    stage.kill(A).unwrap();
    stage.restore(A, &image).unwrap();
    stage.erase_mark(A).unwrap();

    let near = TcpListener::bind(stage.peer_address(A)).unwrap();
    let far = free_address().unwrap().to_string();
    stage.restart_with(A, &["--peer-listen", &far]).unwrap();
    write(&stage, "astray");
    let (log, earlier) = (b.folder.path().join("log"), b.log().len());
    let is_linked = move || {
        let log = fs::read_to_string(&log).unwrap_or_default();
        let log = log.get(earlier..).unwrap_or_default();
        log.rfind("is within reach") > log.rfind("is out of reach")
    };
    thread::spawn(move || lose_answers(near, far, is_linked));
    b.restart();

    wait_until("node a to start again", || {
        (stage.log(A).unwrap()).contains("from when the cluster had one node")
    });
}
