//! What may happen while a loan is under way.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use super::*;
use crate::rig::assert_says;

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
    let (common, snapshots) = (archived(&archive, "log"), archived(&archive, "snapshots"));
    play(&stage, 2);
    stage.kill_together(&NODES);

    // The copy would have no need of the gate if it could begin from a later snapshot.
    let mut later = archived(&archive, "snapshots");
    later.retain(|it| !snapshots.contains(it));
    later.iter().for_each(|it| fs::remove_file(it).unwrap());
    let own = archived(&archive, "log");
    let gate = match is_late {
        true => &own[own.len() / 2 + common.len() / 2],
        false => common.last().unwrap(),
    };
    let gate = Gate::at(only_segment_like(gate, &own));
    NODES.iter().for_each(|&node| lose_packs(&stage, node));
    launch_the_lender_alone(&mut stage, flags);
    let mut pipe = find("the copy to read the segment", || gate.reader());
    swap();
    pipe.write_all(&gate.bytes).unwrap();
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

/// The entry that a node's log goes on from.
fn base(stage: &Stage, node: usize) -> u64 {
    kept_log(stage, node).base.0.0
}

#[test]
fn a_log_that_shows_no_majority_is_put_back_whole_however_long_it_is() {
    /// Such a node logs and votes, but runs nothing and so attests nothing.
    const OUTDATED: [&str; 1] = ["--max-revision=1"];
    let (archive, mut stage) = cluster();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    stage.kill(BEHIND).unwrap();
    outrun_the_log(&stage, &crowd);
    let tallies = crowd.disperse();
    stage.kill(GONE).unwrap();
    stage.launch(GONE, &OUTDATED).unwrap();
    let write = |stage: &Stage, number: usize| {
        let (text, key) = (json!({"text": "a".repeat(900)}), number.to_string());
        let call = |node| stage.call(node, "amber", "write", &text, Some(&key));
        stage.insist([LENDER], call).success().unwrap();
    };
    write(&stage, 0);
    let read = || reprise_server::read_kept_log(stage.data(LENDER), "amber", None).ok();
    let (unattested, mut notes) = (find("its log", read).last().0, 2);
    write(&stage, 1);
    stage.kill(GONE).unwrap();

    // With no snapshot, no archive and no third, the lender has to trust itself.
    let (world, away) = (archive.path().join("amber"), archive.path().join("away"));
    stage.pause(LENDER).unwrap();
    lose_packs(&stage, LENDER);
    block(&world, &away);
    stage.resume(LENDER).unwrap();
    stage.launch(BEHIND, &OUTDATED).unwrap();
    declare_the_third_lost(&stage);
    write(&stage, notes);
    notes += 1;
    stage.pause(LENDER).unwrap();
    unblock(&world, &away);
    stage.resume(LENDER).unwrap();
    wait_until("both logs to be trimmed", || {
        (notes..notes + 100).for_each(|it| write(&stage, it));
        notes += 100;
        base(&stage, LENDER).min(base(&stage, BEHIND)) > unattested
    });
    stage.kill_together(&[BEHIND, LENDER]);
    NODES.iter().for_each(|&node| lose_packs(&stage, node));

    launch_the_lender_alone(&mut stage, &["--archive-backlog-bytes=1"]);

    wait_to_say(&stage, "no majority has borne out");
    stage.launch(BEHIND, &OUTDATED).unwrap();
    stage.wait_to_serve(LENDER);
    assert_eq!(stage.notes(LENDER).len(), notes);
    tallies.assert_kept_by(&stage, &[LENDER]);
}

#[test]
fn entries_that_come_after_a_peers_have_been_put_back_are_asked_for_again() {
    let (archive, mut stage) = cluster();
    let crowd = Crowd::gather(&stage);
    outrun_the_log(&stage, &crowd);
    outrun_the_log(&stage, &crowd);
    outrun_the_log(&stage, &crowd);
    let tallies = crowd.disperse();
    stage.wait_for_archive();
    stage.kill_together(&NODES);
    NODES.iter().for_each(|&node| lose_packs(&stage, node));
    // The offer of a snapshot would end the lender's attempt.
    (files(stage.data(BEHIND), "snapshot-1-").iter()).for_each(|it| fs::remove_file(it).unwrap());
    let segments = archived(&archive, "log");
    let segment = Gate::at(&segments[segments.len() / 2]);
    let packs = Vec::from_iter(archived(&archive, "packs").iter().map(|it| Gate::at(it)));
    launch_the_lender_alone(&mut stage, &[]);
    let mut reading = find("the lender to read the segment", || segment.reader());
    let asked_at = base(&stage, LENDER);
    segment.remove();

    // The peer gets every entry, and then hangs, so that it has no snapshot to lend.
    stage.launch(BEHIND, &[]).unwrap();
    let _hung = find("the peer to read a pack", || {
        packs.iter().find_map(Gate::reader)
    });
    wait_until("the peer's entries", || base(&stage, LENDER) < asked_at);
    packs.iter().for_each(Gate::remove);
    reading.write_all(&segment.bytes).unwrap();
    drop(reading);

    stage.wait_to_serve(LENDER);
    let log = stage.log(LENDER).unwrap();
    assert_eq!(log.lines().find(|it| it.contains(FAILURE)), None);
    tallies.assert_kept_by(&stage, &[LENDER]);
}

/// A pipe in the place of a file, which holds up whoever reads it.
struct Gate {
    path: PathBuf,
    bytes: Vec<u8>,
}

impl Gate {
    fn at(path: &Path) -> Self {
        let (path, bytes) = (path.to_owned(), fs::read(path).unwrap());
        fs::remove_file(&path).unwrap();
        run(Command::new("mkfifo").arg(&path));
        Self { path, bytes }
    }

    /// The way to the one who is reading it, if anyone is.
    fn reader(&self) -> Option<File> {
        let mut options = File::options();
        (options.write(true)).custom_flags(rustix::fs::OFlags::NONBLOCK.bits() as i32);
        let _probe = options.open(&self.path).ok()?;
        Some(File::options().write(true).open(&self.path).unwrap())
    }

    /// Later readers get the file.
    fn remove(&self) {
        let draft = tempfile::NamedTempFile::new().unwrap();
        fs::write(&draft, &self.bytes).unwrap();
        draft.persist(&self.path).unwrap();
    }
}

/// Two copies may each send a segment that ends at one entry, and only one of those is read. This keeps the longest.
fn only_segment_like<'a>(segment: &Path, all: &'a [PathBuf]) -> &'a Path {
    let bounds = |path: &Path| {
        let (last, after) = path.file_name()?.to_str()?.split_once('_')?;
        after.parse::<u64>().ok().zip(last.parse::<u64>().ok())
    };
    let (_, end) = bounds(segment).unwrap();
    let mut alike = Vec::from_iter(
        all.iter()
            .filter(|it| bounds(it).is_some_and(|it| it.1 == end)),
    );
    alike.sort_by_key(|it| bounds(it));
    alike[1..]
        .iter()
        .for_each(|it| fs::remove_file(it).unwrap());
    alike[0]
}

/// It needs a peer only until the directory has told it where its archive is.
fn launch_the_lender_alone(stage: &mut Stage, flags: &[&str]) {
    stage.launch(LENDER, flags).unwrap();
    stage.launch(BEHIND, &[]).unwrap();
    wait_until("the directory to name the archive", || {
        (stage.status(LENDER, "amber")).is_ok_and(|it| it["archive"]["life"].is_string())
    });
    stage.kill(BEHIND).unwrap();
}
