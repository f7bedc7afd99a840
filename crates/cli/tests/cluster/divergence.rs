//! Copies that execute the same input differently (promise 4).

use std::fs;
use std::time::Instant;

use reprise_client::Event;
use serde_json::{Value as Json, json};

use crate::rig::files::{files, proven_snapshots};
use crate::rig::{NODES, Player, Stage, assert_says, json_lines, others, wait_until};

fn stage() -> Stage {
    Stage::sabotaged(&["split", "bystander"], |node| format!("split:{node}"))
}

/// Writes a note through `through` that each of `nodes` gets wrong in its own way.
fn split(stage: &Stage, nodes: &[usize], through: usize) -> (String, Json) {
    let text: String = nodes.iter().map(|it| format!("{{split:{it}}}")).collect();
    let arguments = json!({"text": text});
    let call = |node| stage.call(node, "split", "write", &arguments, Some("split"));
    let mut answer = stage.insist([through], call).success().unwrap();
    (text, answer["position"].take())
}

fn wait_for_report(stage: &Stage, node: usize, words: &str) {
    wait_until(words, || stage.log(node).unwrap().contains(words));
}

fn is_caught_and_healed(stage: &Stage, odd: usize) {
    let began = Instant::now();
    let (text, position) = split(stage, &[odd], others(odd)[0]);
    wait_for_report(stage, odd, "differs from the majority in table `note`");
    println!("caught after {:?}", began.elapsed());

    let first = format!("first differed at position {position}, in table `note`");
    wait_for_report(stage, odd, &first);
    stage.settle();
    println!("healed after {:?}", began.elapsed());
    assert_eq!(stage.notes(odd), ["before", &text]);

    let evidence = || files(stage.data(odd), "evidence-");
    wait_until("the evidence", || !evidence().is_empty());
    let evidence = fs::read_to_string(&evidence()[0]).unwrap();
    assert_says(&evidence, "table `note`");
    assert_says(&evidence, &format!("\n{position} "));
    for node in others(odd) {
        assert!(!stage.log(node).unwrap().contains("rebuilding"));
    }
}

#[test]
fn a_replica_that_splits_is_caught_and_heals() {
    let stage = stage();
    is_caught_and_healed(&stage, others(stage.leader())[0]);
}

#[test]
fn a_primary_that_splits_is_caught_and_heals() {
    let stage = stage();
    is_caught_and_healed(&stage, stage.leader());
}

#[test]
fn a_view_that_a_wrong_copy_served_is_loaded_again() {
    let stage = stage();
    let odd = others(stage.leader())[0];
    let watchers = [Player::bound_to, Player::starting_at].map(|connect| connect(&stage, odd));
    (watchers.iter()).for_each(|it| it.watch(&["SELECT * FROM note"]));

    let (text, _) = split(&stage, &[odd], stage.leader());
    wait_for_report(&stage, odd, "differs from the majority");

    for watcher in &watchers {
        wait_to_see(watcher, &text);
    }
}

#[test]
fn a_view_is_loaded_again_even_if_the_wrong_copy_dies_before_it_is_caught() {
    let mut stage = stage();
    let primary = stage.leader();
    let [odd, absent] = others(primary);
    let watcher = Player::starting_at(&stage, odd);
    watcher.watch(&["SELECT * FROM note"]);

    // Two copies that differ cannot tell which is wrong. The one that is never hears that it was.
    stage.kill(absent).unwrap();
    let (text, _) = split(&stage, &[odd], primary);
    wait_for_report(&stage, primary, "no two agree");
    stage.kill(odd).unwrap();
    stage.restart(absent).unwrap();

    wait_to_see(&watcher, &text);
}

#[test]
fn a_copy_whose_only_mistake_was_an_event_is_caught_and_its_watcher_is_told() {
    let stage = stage();
    let [odd, sound] = others(stage.leader());
    let watcher = Player::bound_to(&stage, odd);
    watcher.watch(&["SELECT * FROM shout"]);

    Player::bound_to(&stage, sound).run::<()>("shout", &format!("{{split:{odd}}}"));

    wait_for_report(&stage, odd, "differs from the majority in the receipts or");
    wait_for_reload(&watcher);
    stage.settle();
    for node in others(odd) {
        assert!(!stage.log(node).unwrap().contains("rebuilding"));
    }
}

#[test]
fn a_view_whose_live_query_has_been_corrupted_is_loaded_again() {
    let stage = Stage::sabotaged(&["split"], |node| ["feed", "", ""][node].to_owned());
    let watcher = Player::bound_to(&stage, 0);
    watcher.watch(&["SELECT * FROM note WHERE id > 1"]);

    stage.run("write", json!({"text": "missed"}));
    wait_until("the corruption to be found", || {
        stage.run("write", json!({"text": "later"}));
        (stage.log(0).unwrap()).contains("rebuilding: memory is corrupted: a live query's")
    });

    wait_to_see(&watcher, "missed");
}

/// The first node has a bit flipped in a row that nothing writes.
fn with_a_flipped_note() -> Stage {
    // This picks a letter in the text of the only note.
    const FLIP: &str = "flip:24";
    let stage = Stage::sabotaged(&["split"], |node| [FLIP, "", ""][node].to_owned());
    let letter = json!({"recipient": "0".repeat(32), "text": format!("{{{FLIP}}}")});
    stage.run("post", letter);
    stage
}

#[test]
fn a_flipped_bit_in_a_cold_row_of_a_played_world_is_caught_and_healed() {
    let stage = with_a_flipped_note();
    let began = Instant::now();
    let found = "the audit found memory corrupted";
    wait_for_report(&stage, 0, found);
    println!("caught after {:?}", began.elapsed());

    let log = stage.log(0).unwrap();
    assert_says(log.lines().find(|it| it.contains(found)).unwrap(), "note");
    stage.settle();
    for node in NODES {
        assert_eq!(stage.notes(node), ["before"]);
    }
}

/// WEAK-6. An audit may happen to come between the flip and the read, so there are several tries.
#[test]
#[should_panic(expected = "a flipped bit is served")]
fn a_row_with_a_flipped_bit_is_never_served() {
    for _ in 0..5 {
        let stage = with_a_flipped_note();
        let notes = |node| stage.rows_from([node], "split", "SELECT * FROM note");
        assert_eq!(notes(0), notes(1), "a flipped bit is served");
    }
}

/// The only copy that can run an input has this fault in running it.
fn assert_does_not_spread(fault: &str) {
    let stage = Stage::sabotaged(&["split"], |node| {
        [fault, "panic", "panic"][node].to_owned()
    });
    let text = format!("{{{fault}}}{{panic}}");

    stage.run("write", json!({"text": text}));
    stage.settle();

    assert_eq!(
        stage.notes(1),
        ["before", &text],
        "the wrong row has spread"
    );
}

#[test]
fn a_passing_mistake_of_the_one_copy_that_can_run_an_input_does_not_spread() {
    assert_does_not_spread("split:0");
}

#[test]
fn a_mistake_in_the_replay_of_the_one_copy_that_can_run_an_input_does_not_spread() {
    assert_does_not_spread("second:0");
}

/// WEAK-7.
#[test]
#[should_panic(expected = "the wrong row has spread")]
fn a_lasting_mistake_of_the_one_copy_that_can_run_an_input_does_not_spread() {
    assert_does_not_spread("stuck:0");
}

/// The client would put its rows right in the end by itself, so it must also have been made to.
fn wait_to_see(watcher: &Player, text: &str) {
    wait_for_reload(watcher);
    wait_until("the view to have the right row", || {
        (watcher.sees::<(u64, String)>("note").iter()).any(|(_, it)| it == text)
    });
}

fn wait_for_reload(watcher: &Player) {
    wait_until("a node to refuse to resume the view", || {
        let is_reload =
            |it: &Event| matches!(it, Event::Updated { missed_events, .. } if *missed_events);
        watcher.events().iter().any(is_reload)
    });
}

#[test]
fn a_copy_that_has_been_rebuilt_too_often_trims_its_log_and_still_holds_the_world() {
    let mut stage = Stage::start("mischief", &["split"], &[]);
    let [odd, sound] = others(stage.leader());
    stage.terminate(odd).unwrap();
    stage.set_variable(odd, "REPRISE_SABOTAGE", "panic");
    (stage.restart_with(odd, &["--snapshot-log-bytes=10000"])).unwrap();
    let note = json!({"text": "{panic}"});
    let letter = json!({"recipient": "0".repeat(32), "text": "x".repeat(10_000)});
    let play = |stage: &Stage| {
        for (reducer, arguments) in [("write", &note), ("post", &letter)] {
            let call = |node| stage.call(node, "split", reducer, arguments, None);
            stage.insist(others(odd), call).success().unwrap();
        }
    };
    wait_until("more than 16 faults", || {
        play(&stage);
        let log = stage.log(odd).unwrap();
        log.matches(": rebuilding: ").count() + log.matches(": stopped: ").count() > 16
    });

    // It fetches another only once it has trimmed up to the last.
    for _ in 0..4 {
        let before = proven_snapshots(stage.data(odd));
        wait_until("a snapshot to replace the last", || {
            play(&stage);
            let now = proven_snapshots(stage.data(odd));
            now.last() > before.last() && before.iter().all(|it| !now.contains(it))
        });
    }
    assert_eq!(stage.copy(odd, "split")["role"], "stopped");

    stage.upgrade(odd);
    stage.settle();
    assert_eq!(stage.notes(odd), stage.notes(sound));
}

#[test]
fn three_different_hashes_stop_the_world_until_two_agree() {
    let mut stage = stage();
    let (text, _) = split(&stage, &[1, 2], 0);

    for node in NODES {
        wait_for_report(&stage, node, "no two agree");
        wait_until("the copy to stop", || {
            stage.copy(node, "split")["role"] == "stopped"
        });
        let write = stage.call(node, "split", "write", &json!({"text": "lost"}), None);
        let read = stage.sql(node, "split", "SELECT * FROM note");
        assert_eq!([write, read].map(|it| it.unwrap().status), [503, 503]);
        stage.rows_from([node], "bystander", "SELECT * FROM note");
    }

    // One that replays correctly sides with the first, and the third is then the odd one out.
    stage.upgrade(1);
    stage.settle();
    assert_eq!(stage.notes(2), ["before", &text]);
}

#[test]
fn verify_names_the_table_in_which_a_replay_differs() {
    let mut stage = stage();
    let (_, position) = split(&stage, &[0], 1);
    wait_for_report(&stage, 0, "first differed");
    stage.run("write", json!({"text": "after"}));
    stage.settle();
    stage.kill(0).unwrap();

    // `verify` is a new process with the same fault, so its replay goes wrong as the node's did.
    let (report, is_sound) = stage.verify(0);
    assert!(!is_sound);
    let problem =
        format!("at position {position} this copy differs from the majority in table `note`");
    assert_says(&report["worlds"][1]["problems"][0], &problem);
    assert_eq!(report["worlds"][2]["problems"], json!([]));

    stage.set_variable(0, "REPRISE_SABOTAGE", "");
    assert!(stage.verify(0).1);
}

/// Its mistake is in the trace for ever, and no replay repeats it. But the rows are the same.
#[test]
fn the_archive_gives_the_rows_after_a_wrong_event_of_the_one_copy_that_could_run_an_input() {
    let archive = tempfile::TempDir::new().unwrap();
    let place = format!("--archive={}", archive.path().display());
    let flags = [
        &place,
        "--archive-interval=50ms",
        "--snapshot-log-bytes=20000",
    ];
    let mut stage = Stage::start("mischief", &["lone"], &flags);
    let backups = |stage: &Stage| json_lines(stage.command().args(["backups", &place])).remove(0);
    // The archive then takes no other for ten minutes.
    wait_until("a first snapshot in the archive", || {
        backups(&stage)["backups"][0]["snapshots"].as_u64() >= Some(1)
    });
    for (node, word) in NODES.into_iter().zip(["stuck:0", "panic", "panic"]) {
        stage.terminate(node).unwrap();
        stage.set_variable(node, "REPRISE_SABOTAGE", word);
        stage.restart(node).unwrap();
    }
    stage.settle();
    stage.wait_for_archive();

    stage.run("shout", json!({"text": "{stuck:0}{panic}"}));
    for text in ["first", "second"] {
        stage.run("write", json!({"text": text}));
        stage.settle();
    }
    stage.wait_for_archive();

    let query = [
        "sql",
        "SELECT text FROM note",
        "--at=latest",
        "--world=lone",
    ];
    let rows = json_lines(stage.command().args(query).arg(&place)).remove(0);
    assert_eq!(rows["rows"], json!([{"text": "first"}, {"text": "second"}]));
}
