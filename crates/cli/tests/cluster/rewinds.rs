//! A rewind, among worlds that share a name and copies that come and go.

use reprise_harness::Response;
use serde_json::{Value as Json, json};

use crate::poison::{Poisoning, WORLD};
use crate::rig::{
    NODES, Newcomer, Stage, assert_says, delayed_request, find, held_request, output, read_status,
    send_raw, wait_until,
};

#[test]
fn the_delete_of_a_rewind_that_was_cut_short_spares_the_rewound_world() {
    let poisoning = Poisoning::by("panic");
    let url = &poisoning.stage.urls[0];
    let mut rewind = poisoning.rewind_command(0);
    let held = held_request(&mut rewind, url, "?parts=");
    poisoning.rewind(0, &[]).unwrap();

    let status = || read_status(&send_raw(url, &held)).ok();
    assert_eq!(find("an answer", || status().filter(|&it| it < 500)), 409);

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_rewind_finishes_although_an_earlier_runs_delete_arrives_in_the_middle_of_it() {
    let poisoning = Poisoning::by("panic");
    let url = &poisoning.stage.urls[0];
    let held = held_request(&mut poisoning.rewind_command(0), url, "?parts=");
    let delete = || {
        let status = || read_status(&send_raw(url, &held));
        wait_until("the deletion", || matches!(status(), Ok(200 | 409)));
    };

    delayed_request(
        &mut poisoning.rewind_command(0),
        url,
        "/v1/worlds/rewind-",
        delete,
    )
    .unwrap();

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_rewind_refuses_another_clusters_folder() {
    let folder = Poisoning::by("panic").stage.into_folder();
    let poisoning = Poisoning::by("panic");

    let mut rewind = poisoning.stage.command();
    rewind.args(["rewind", "--world", WORLD, "--data"]);
    let refusal = output(rewind.arg(folder.path())).unwrap_err();

    assert_says(refusal, "another world of that name");
    let mut delete = poisoning.stage.command();
    let refusal = output(delete.args(["world", "delete", "poisoned", "--yes"])).unwrap_err();
    assert_says(refusal, "cannot tell what it has to deliver");
    poisoning.stage.order("world delete poisoned --yes --force");
}

#[test]
fn a_copy_that_has_been_removed_since_the_input_makes_a_rewind_need_accept_loss() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    let reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order("copy add d --world poisoned");
    let serves = || (reader.api.status(0, WORLD)).is_ok_and(|it| it["serving"] == true);
    wait_until("the read copy to serve", serves);
    let poisoning = Poisoning::of(stage, "panic");

    poisoning.stage.order("copy remove d --world poisoned");

    let refusal = poisoning.rewind(0, &[]).unwrap_err();
    assert_says(refusal, "node d had a copy, which has been removed");
    poisoning.rewind(0, &["--accept-loss"]).unwrap();
}

#[test]
fn a_copy_that_was_removed_while_the_world_served_is_no_risk_to_a_rewind() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    let _reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order("copy add d --world poisoned");
    stage.order("copy remove d --world poisoned");
    wait_until("the primary to vouch for it", || {
        stage.order("copy list --world poisoned")["departed"] == json!(null)
    });

    Poisoning::of(stage, "panic").rewind(0, &[]).unwrap();
}

#[test]
fn a_voter_that_has_lost_its_seat_is_a_risk_to_a_rewind_and_gets_no_read_copy() {
    let mut poisoning = Poisoning::by("panic");
    let _silence = poisoning.stage.switch_off(&[2]);
    crate::reboots::wait_for_two_seats(&poisoning.stage);

    let refusal = poisoning.rewind(0, &[]).unwrap_err();
    assert_says(refusal, "node c cannot be asked");
    poisoning.rewind(0, &["--accept-loss"]).unwrap();

    assert_eq!(poisoning.stage.listed(WORLD)["read_copies"], json!([]));
}

#[test]
fn a_rewind_finishes_although_the_nodes_fill_up_just_before_its_deletion() {
    let (worlds, flags) = ([WORLD, "bystander"], ["--memory-mb=34"]);
    let stage = Stage::sabotaged_with(&worlds, &flags, |_| "panic".to_owned());
    // These nodes are full at about 75 copies. Just when depends on the directory's recent changes.
    (0..60).for_each(|it| _ = stage.order(&format!("world create w{it}")));
    let poisoning = Poisoning::of(stage, "panic");
    let (mut rewind, url) = (poisoning.rewind_command(0), &poisoning.stage.urls[0]);

    let fill = || assert_says(create_until_refused(&poisoning.stage).body, "no memory for");
    delayed_request(&mut rewind, url, "?parts=", fill).unwrap();

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_world_is_rewound_to_the_middle_of_a_tick_whose_second_timer_is_the_poison() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    // A timer's row is its reducer's argument.
    let alarms = [1, u64::from_be_bytes(*b"\0{panic}")]
        .map(|id| json!({"id": id, "due": 0, "every": null, "fails": false}).to_string());
    let (cluster, alarms) = ((*stage).clone(), alarms.join("\n"));
    wait_until("a copy to stop", || {
        let path = format!("worlds/{WORLD}/import/alarm");
        _ = cluster.http(0, "POST", &path, &cluster.token, alarms.as_bytes());
        (stage.status(0, WORLD)).is_ok_and(|it| it["stopped_at"].is_u64())
    });
    let poisoning = Poisoning::of(stage, "panic");

    poisoning.rewind(0, &[]).unwrap();

    let rung = poisoning.stage.rows("SELECT alarm FROM ring");
    assert_eq!(rung, json!([{"alarm": 1}]));
}

/// The nodes start again with no memory to spare.
fn shrink(stage: &mut Stage) {
    stage.kill_together(&NODES);
    for node in NODES {
        stage.launch(node, &["--memory-mb=1"]).unwrap();
    }
    for node in NODES {
        wait_until("the nodes to be back, and the world stopped", || {
            let status = |world| stage.status(node, world).unwrap_or_default();
            status("bystander")["serving"] == true && status(WORLD)["stopped_at"].is_u64()
        });
    }
}

/// Leaves far more copies than the nodes have room for, so that no deletion helps. Returns a creation's refusal.
fn cram(stage: &mut Stage) -> Response {
    (0..70).for_each(|it| _ = stage.order(&format!("world create w{it}")));
    shrink(stage);
    create_until_refused(stage)
}

fn create_until_refused(stage: &Stage) -> Response {
    let mut paths = (0..).map(|it| format!("worlds/late{it}"));
    find("a world to be refused", || {
        let answer = stage.http(0, "PUT", &paths.next()?, &stage.token, b"");
        answer.ok().filter(|it| (400..500).contains(&it.status))
    })
}

fn names(stage: &Stage) -> Vec<Json> {
    let worlds = stage.listed_worlds().into_iter();
    worlds.map(|it| it["name"].clone()).collect()
}

fn cut_short_before_the_deletion(poisoning: &Poisoning) {
    let (mut rewind, url) = (poisoning.rewind_command(0), &poisoning.stage.urls[0]);
    held_request(&mut rewind, url, "?parts=");
}

#[test]
fn a_rewind_finishes_although_the_nodes_are_crammed_once_its_spare_is_made() {
    let mut poisoning = Poisoning::by("panic");
    cut_short_before_the_deletion(&poisoning);
    cram(&mut poisoning.stage);

    poisoning.rewind(0, &[]).unwrap();

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_rewind_on_crammed_nodes_is_refused_with_nothing_changed() {
    let mut poisoning = Poisoning::by("panic");
    let refusal = cram(&mut poisoning.stage);
    assert_eq!(refusal.status, 413);
    assert_says(refusal.body, "too_large");
    let before = names(&poisoning.stage);

    assert_says(poisoning.rewind(0, &[]).unwrap_err(), "no memory for");

    assert_eq!(names(&poisoning.stage), before);
}

#[test]
fn a_tenant_cannot_force_a_world_on_its_nodes() {
    let stage = Stage::with("mischief");
    let grant = json!({"worlds": ["t-*"], "write": true, "max_worlds": 2}).to_string();
    let issue = |it| stage.http(it, "POST", "tokens/tenant", &stage.token, grant.as_bytes());
    let issued = stage.insist([0], issue);
    let token = issued.body["token"].as_str().unwrap();
    let put = |path| stage.insist([0], |it| stage.http(it, "PUT", path, token, b""));

    assert_eq!(put("worlds/t-1?force=true").status, 403);
    assert_eq!(put("worlds/t-1").status, 200);
}

/// A world of some megabytes has got its spare, and then the nodes have become full.
fn run_out_of_memory() -> Poisoning {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    (0..16).for_each(|it| stage.add_scores(it * 500..(it + 1) * 500));
    let mut poisoning = Poisoning::of(stage, "panic");
    cut_short_before_the_deletion(&poisoning);
    shrink(&mut poisoning.stage);
    poisoning
}

#[test]
fn a_rewind_with_room_for_its_spare_alone_is_refused_before_it_deletes() {
    let poisoning = run_out_of_memory();

    let refusal = poisoning.rewind(0, &[]).unwrap_err();

    assert_says(&refusal, "nearly full");
    assert_says(&refusal, "nothing has been deleted");
    assert_eq!(poisoning.stage.copy(0, WORLD)["role"], "stopped");
    assert_eq!(names(&poisoning.stage).len(), 2);
}

#[test]
fn a_rewind_that_has_deleted_the_world_finishes_however_full_the_nodes_have_become() {
    let poisoning = run_out_of_memory();
    poisoning.stage.order("world delete poisoned --yes");

    poisoning.rewind(0, &[]).unwrap();

    assert_eq!(poisoning.stage.notes(0), ["before"]);
    let scores = poisoning.stage.rows("SELECT ticket FROM score");
    assert_eq!(scores.as_array().unwrap().len(), 8000);
}

#[test]
fn a_rewind_that_was_killed_in_its_trial_leaves_no_world_and_no_problem_in_the_archive() {
    let archive = tempfile::TempDir::new().unwrap();
    let flag = format!("--archive={}", archive.path().display());
    let stage = Stage::sabotaged_with(&[WORLD, "bystander"], &[&flag], |_| "panic".to_owned());
    (0..16).for_each(|it| stage.add_scores(it * 500..(it + 1) * 500));
    let poisoning = Poisoning::of(stage, "panic");
    let (mut rewind, url) = (poisoning.rewind_command(0), &poisoning.stage.urls[0]);
    held_request(&mut rewind, url, "-trial/quota ");
    assert_eq!(names(&poisoning.stage).len(), 4);

    poisoning.rewind(0, &[]).unwrap();

    assert_eq!(poisoning.stage.notes(0), ["before"]);
    assert_eq!(names(&poisoning.stage).len(), 2);
    let listed = poisoning.stage.order(&format!("backups {flag}"));
    let problems = listed["problems"].to_string();
    assert!(!problems.contains("-trial"), "{problems}");
}

#[test]
fn a_trial_that_was_refused_is_no_problem_in_the_archive() {
    let archive = tempfile::TempDir::new().unwrap();
    let flag = format!("--archive={}", archive.path().display());
    let stage = Stage::sabotaged_with(&[WORLD, "bystander"], &[&flag], |_| "panic".to_owned());
    (0..16).for_each(|it| stage.add_scores(it * 500..(it + 1) * 500));
    stage.order("world create rewind-of-mine");
    let mut poisoning = Poisoning::of(stage, "panic");
    let (mut rewind, url) = (poisoning.rewind_command(0), &poisoning.stage.urls[0]);
    held_request(&mut rewind, url, "-trial/restore");
    let is_archived = |end: &str| {
        let mut worlds = crate::rig::files::files(archive.path(), "rewind-").into_iter();
        worlds.any(|it| it.to_string_lossy().ends_with(end))
    };
    wait_until("the trial's life", || {
        is_archived("-trial") && is_archived("-mine")
    });
    shrink(&mut poisoning.stage);

    // The trial is capped, unless a copy of it has had to wait for memory first.
    let refusal = poisoning.rewind(0, &[]).unwrap_err();
    assert!(
        refusal.contains("nearly full") || refusal.contains("no memory to load"),
        "{refusal}"
    );

    let problems = poisoning.stage.order(&format!("backups {flag}"))["problems"].to_string();
    assert!(!problems.contains("-trial"), "{problems}");
    assert_says(problems, "rewind-of-mine");
}

#[test]
fn a_rewind_spares_a_world_that_has_the_name_of_its_spare_or_its_trial() {
    let poisoning = Poisoning::by("panic");
    let stage = &poisoning.stage;
    let stopped_at = stage.copy(0, WORLD)["stopped_at"].as_u64().unwrap();
    let spare = format!("rewind-{}-{}", stage.listed(WORLD)["id"], stopped_at - 1);

    for name in [format!("{spare}-trial"), spare] {
        stage.order(&format!("world create {name}"));
        let module = reprise_builder::bundled_module("mischief").unwrap();
        stage.publish(&name, &module).unwrap();
        let write = |node| stage.call(node, &name, "write", &json!({"text": "mine"}), Some("k"));
        stage.insist(NODES, write).success().unwrap();

        let rewound = poisoning.rewind(0, &[]);

        let worlds = stage.listed_worlds();
        assert!(worlds.iter().any(|it| it["name"] == name), "{name} is gone");
        let notes = stage.rows_from(NODES, &name, "SELECT text FROM note");
        assert_eq!(notes, json!([{"text": "mine"}]));
        assert_says(rewound.unwrap_err(), &format!("needs the name {name},"));
        stage.order(&format!("world delete {name} --yes"));
    }
    poisoning.rewind(0, &[]).unwrap();
    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn backups_lists_an_unopened_world_that_is_named_like_a_spare() {
    let archive = tempfile::TempDir::new().unwrap();
    let flag = format!("--archive={}", archive.path().display());
    let stage = Stage::start("mischief", &[], &[&flag]);

    stage.order("world create rewind-2027-1");

    wait_until("it to be listed", || {
        let listed = output(stage.command().args(["backups", &flag]));
        listed.is_ok_and(|it| it.contains("rewind-2027-1"))
    });
    let listed = stage.order(&format!("backups {flag}"));
    assert_eq!(listed["unopened_spares"][0]["world"], "rewind-2027-1");
}

#[test]
fn a_rewind_that_is_taken_up_spares_what_has_been_written_under_its_names_since() {
    let poisoning = Poisoning::by("panic");
    let stage = &poisoning.stage;
    let stopped_at = stage.copy(0, WORLD)["stopped_at"].as_u64().unwrap();
    let spare = format!("rewind-{}-{}", stage.listed(WORLD)["id"], stopped_at - 1);
    let trial = format!("{spare}-trial");
    cut_short_before_the_deletion(&poisoning);
    stage.order("world delete poisoned --yes");
    stage.order(&format!("world create {trial}"));
    for name in [&spare, &trial] {
        let module = reprise_builder::bundled_module("mischief").unwrap();
        stage.publish(name, &module).unwrap();
        let write = |node| stage.call(node, name, "write", &json!({"text": "mine"}), Some("k"));
        stage.insist(NODES, write).success().unwrap();
    }

    poisoning.rewind(0, &[]).unwrap();

    for name in [&spare, &trial] {
        assert!(names(stage).contains(&json!(name)), "{name} is gone");
        let notes = stage.rows_from(NODES, name, "SELECT text FROM note");
        assert_says(notes, "mine");
    }
    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_rewind_that_is_cut_short_at_each_step_finishes_and_leaves_no_other_world() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    (0..16).for_each(|it| stage.add_scores(it * 500..(it + 1) * 500));
    let poisoning = Poisoning::of(stage, "panic");
    let steps = [
        "PUT /v1/worlds/rewind-",
        "/restore",
        "-trial/quota",
        "-trial/restore",
        "-trial/?force=true",
        "fence?restore",
        "?parts=",
        "PUT /v1/worlds/poisoned/?",
        "poisoned/restore",
        "DELETE /v1/worlds/poisoned/quota",
    ];
    for step in steps {
        let url = &poisoning.stage.urls[0];
        held_request(&mut poisoning.rewind_command(0), url, step);
    }

    poisoning.rewind(0, &[]).unwrap();

    assert_eq!(names(&poisoning.stage).len(), 2);
    poisoning.assert_paused_with(&["before"]);
}

fn spare_of(stage: &Stage) -> String {
    let stopped_at = stage.copy(0, WORLD)["stopped_at"].as_u64().unwrap();
    format!("rewind-{}-{}", stage.listed(WORLD)["id"], stopped_at - 1)
}

#[test]
fn a_write_between_the_check_of_a_spare_and_its_deletion_is_not_lost() {
    let poisoning = Poisoning::by("panic");
    let (stage, url) = (&poisoning.stage, &poisoning.stage.urls[0]);
    let spare = spare_of(stage);
    let words = format!("DELETE /v1/worlds/{spare}/?force=true");
    let held = held_request(&mut poisoning.rewind_command(0), url, &words);
    let row = json!({"id": 77, "due": 0, "every": null, "fails": false}).to_string();
    let path = format!("worlds/{spare}/import/alarm?replace=true");
    let import = |node| stage.http_with_nonce(node, "POST", &path, &stage.token, row.as_bytes());
    stage.insist(NODES, import).success().unwrap();

    let status = || read_status(&send_raw(url, &held)).ok();
    assert_eq!(find("an answer", || status().filter(|&it| it < 500)), 409);

    let rows = stage.rows_from(NODES, &spare, "SELECT id FROM alarm");
    assert_eq!(rows, json!([{"id": 77}]));
}

#[test]
fn a_trial_that_is_published_to_between_its_check_and_its_deletion_is_kept() {
    let poisoning = Poisoning::by("panic");
    let (stage, url) = (&poisoning.stage, &poisoning.stage.urls[0]);
    let trial = format!("{}-trial", spare_of(stage));
    stage.order(&format!("world create {trial}"));
    let words = format!("DELETE /v1/worlds/{trial}/?force=true");
    let held = held_request(&mut poisoning.rewind_command(0), url, &words);
    (stage.publish(
        &trial,
        &reprise_builder::bundled_module("mischief").unwrap(),
    ))
    .unwrap();

    let status = || read_status(&send_raw(url, &held)).ok();
    assert_eq!(find("an answer", || status().filter(|&it| it < 500)), 409);

    let write = |node| stage.call(node, &trial, "write", &json!({"text": "mine"}), Some("k"));
    stage.insist(NODES, write).success().unwrap();
}

#[test]
fn a_rewind_spares_a_namesake_that_has_just_the_state_to_go_back_to() {
    let poisoning = Poisoning::by("panic");
    let stage = &poisoning.stage;
    let spare = spare_of(stage);
    let trial = format!("{spare}-trial");
    cut_short_before_the_deletion(&poisoning);
    wait_until("a copy of the spare", || {
        let mut restore = stage.command();
        restore.args(["restore", "--world", &spare, "--as", &trial, "--data"]);
        output(restore.arg(stage.data(0))).is_ok()
            || stage
                .sql(0, &trial, "SELECT * FROM note")
                .is_ok_and(|it| it.status == 200)
    });

    let rewound = poisoning.rewind(0, &[]);

    assert!(names(stage).contains(&json!(trial)), "it is gone");
    assert_says(rewound.unwrap_err(), &format!("needs the name {trial},"));
}

/// It might otherwise be told that nothing was done, with the world's end already in the log.
#[test]
fn a_deletion_is_not_refused_for_the_position_that_another_named() {
    let stage = Stage::with("mischief");
    stage.order("world create empty");
    let delete = |position: u64| {
        let path = format!("worlds/empty?force=true&idle_at={position}");
        let answer = stage.http(0, "DELETE", &path, &stage.token, b"");
        answer.map_or(0, |it| it.status)
    };
    wait_until("a refusal", || delete(0) == 409);

    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| delete(u64::MAX));
        while !waiting.is_finished() {
            assert_ne!(delete(0), 200);
        }
        assert_ne!(waiting.join().unwrap(), 409);
    });
    assert!(names(&stage).contains(&json!("empty")));
}
