//! What may happen while a loan is under way.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use super::*;
use crate::rig::{assert_says, find};

const GONE: usize = 2;

#[test]
fn a_primary_that_is_deposed_once_it_has_let_go_of_its_state_gets_one_again() {
    let (archive, mut stage, crowd) = strand_a_small_node(4000);
    for pack in archived(&archive, "packs") {
        fs::remove_file(&pack).unwrap();
        run(Command::new("mkfifo").arg(pack));
    }
    stage.restart(BEHIND).unwrap();
    wait_to_say(&stage, GIVING_WAY);

    stage.pause(LENDER).unwrap();
    stage.restart(GONE).unwrap();
    stage.wait_to_serve(BEHIND);
    stage.resume(LENDER).unwrap();

    stage.wait_to_serve(LENDER);
    crowd.disperse().assert_kept(&stage);
}

/// One copy has lost its snapshot, and its peers are away. The archive is replaced by one of another history while
/// the copy reads the last segment that the two have in common, or a later one.
fn swap_the_archive_under_a_loan(flags: &[&str], is_late: bool) {
    let (archive, mut stage) = cluster();
    let elsewhere = TempDir::new().unwrap();
    let (world, other) = (archive.path().join("amber"), elsewhere.path().join("it"));
    let play = |stage: &Stage, rounds| {
        let crowd = Crowd::gather(stage);
        (0..rounds).for_each(|_| outrun_the_log(stage, &crowd));
        crowd.disperse();
        stage.wait_for_archive();
    };
    play(&stage, 1);
    stage.kill_together(&NODES);
    let images = NODES.map(|node| stage.back_up(node).unwrap());
    run(Command::new("cp").arg("-r").args([&world, &other]));
    stage.restart_all(&NODES);
    play(&stage, 4);
    stage.kill_together(&NODES);
    let swap = || {
        let aside = elsewhere.path().join("aside");
        for (from, to) in [(&world, &aside), (&other, &world), (&aside, &other)] {
            fs::rename(from, to).unwrap();
        }
    };
    swap();
    for node in NODES {
        stage.restore(node, &images[node]).unwrap();
        stage.erase_mark(node).unwrap();
    }
    stage.restart_all(&NODES);
    let common = archived(&archive, "log").len();
    play(&stage, 2);
    stage.kill_together(&NODES);

    let own = archived(&archive, "log");
    let gate = &own[if is_late {
        own.len() / 2 + common / 2
    } else {
        common - 1
    }];
    let bytes = fs::read(gate).unwrap();
    fs::remove_file(gate).unwrap();
    run(Command::new("mkfifo").arg(gate));
    NODES.iter().for_each(|&node| lose_packs(&stage, node));
    stage.launch(LENDER, flags).unwrap();
    stage.launch(BEHIND, &[]).unwrap();
    wait_until("the directory to name the archive", || {
        (stage.status(LENDER, "amber")).is_ok_and(|it| it["archive"]["life"].is_string())
    });
    stage.kill(BEHIND).unwrap();
    let mut options = File::options();
    (options.write(true)).custom_flags(rustix::fs::OFlags::NONBLOCK.bits() as i32);
    let probe = find("the copy to read the segment", || options.open(gate).ok());
    let mut pipe = File::options().write(true).open(gate).unwrap();
    drop(probe);
    swap();
    pipe.write_all(&bytes).unwrap();
    drop(pipe);

    let log = find("the copy to refuse the archive", || {
        stage.log(LENDER).ok().filter(|it| it.contains(FAILURE))
    });
    let first = log.lines().find(|it| it.contains(FAILURE)).unwrap();
    assert_says(first, "it lacks this copy's entry");
    assert_eq!(stage.copy(LENDER, "amber")["serving"], false);
}

#[test]
fn no_entry_is_put_back_from_an_archive_that_is_replaced_during_the_loan() {
    swap_the_archive_under_a_loan(&[], true);
}

#[test]
fn no_entry_is_run_from_an_archive_that_is_replaced_during_the_loan() {
    swap_the_archive_under_a_loan(&["--archive-backlog-bytes=1"], false);
}
