//! A restore gives what was asked, or changes nothing. Its dry run fails whenever it would.

use reprise_archive::Timeline;
use reprise_types::LogIndex;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::outside::{crates, set_secret, ship};
use crate::restore_plans::{attempt, flag, now, publish, wait_for_whole_archive};
use crate::restore_sequels::life_in;
use crate::rig::{
    Newcomer, Stage, assert_says, held_request, interrupted_request, run, wait_until,
};

const LONG_AGO: &str = "2020-01-01T00:00:00Z";

/// One node that archives to the folder.
fn cluster(module: &str, folder: &TempDir, worlds: &[&'static str], more: &[&str]) -> Stage {
    let archive = flag(folder);
    let flags = [&[&*archive, "--archive-interval=100ms"], more].concat();
    Stage::start_alone(module, worlds, &flags)
}

/// The west has two crates.
fn pair() -> (Stage, TempDir, String) {
    let folder = TempDir::new().unwrap();
    let stage = cluster("caravan", &folder, &["west", "east"], &[]);
    stage.run("stock", json!({"first": 1, "count": 2}));
    let archive = flag(&folder);
    (stage, folder, archive)
}

/// Loses a cluster once the archive has all of it, and starts an empty one on that archive.
fn replace_cluster(old: Stage, folder: &TempDir) -> Stage {
    wait_for_whole_archive(folder);
    drop(old);
    cluster("caravan", folder, &[], &[])
}

/// The live worlds, and the count of the records and fillings so far.
fn directory(stage: &Stage) -> (Vec<Json>, Json) {
    let ledger = |node| stage.http(node, "GET", "restores", &stage.token, b"");
    let nonces = stage.listed_worlds().into_iter();
    (
        nonces.map(|it| it["nonce"].clone()).collect(),
        stage.insist([0], ledger).body["generation"].take(),
    )
}

fn assert_refused(stage: &Stage, restore: &str, words: &str) {
    let before = directory(stage);
    for command in [&format!("{restore} --dry-run"), restore] {
        let outcome = attempt(stage, command);
        assert_eq!(directory(stage), before, "{command}: {outcome:?}");
        assert_says(outcome.unwrap_err(), words);
    }
}

fn token(stage: &Stage, name: &str, grant: &str) -> String {
    let issued = stage.order(&format!("token issue {name} --write {grant}"));
    format!("--token={}", issued["token"].as_str().unwrap())
}

/// Adds rows of about so many megabytes to a world of `mischief`, waiting for any room that is about to be freed.
fn grow(stage: &Stage, world: &str, megabytes: u64) {
    let (recipient, text) = ("0".repeat(32), "x".repeat(50_000));
    for step in 0..megabytes {
        let row = |id| json!({"id": step * 20 + id, "recipient": recipient, "text": text});
        let rows = String::from_iter((1..=20).map(|id| row(id).to_string()));
        let path = format!("worlds/{world}/import/letter");
        wait_until("room for the rows", || {
            let answer = stage.http(0, "POST", &path, &stage.token, rows.as_bytes());
            answer.is_ok_and(|it| it.status == 200)
        });
    }
}

fn letters(stage: &Stage, world: &str) -> usize {
    let rows = stage.rows_from([0], world, "SELECT id FROM letter");
    rows.as_array().unwrap().len()
}

#[test]
fn a_time_before_the_first_world_deletes_nothing_and_hides_no_lost_cluster() {
    let (old, folder, archive) = pair();
    let early = format!("restore --all --at {LONG_AGO} {archive}");
    assert_refused(&old, &format!("{early} --replace"), "at that point");
    let new = replace_cluster(old, &folder);

    assert_refused(&new, &early, "at that point");

    let answer = new.order(&format!("restore --all {archive}"));
    assert_eq!(answer["worlds"], json!({"restored": ["east", "west"]}));
}

#[test]
fn the_worlds_that_go_with_no_successor_are_named_by_the_dry_run_too() {
    let (stage, _folder, archive) = pair();
    let restore = format!("restore --all --replace --at {} {archive}", now());
    publish(&stage, "caravan", "young");

    for command in [&format!("{restore} --dry-run"), &restore] {
        let output = stage.command().args(command.split(' ')).output().unwrap();
        assert!(output.status.success());
        assert_says(String::from_utf8_lossy(&output.stderr), "of them: young");
    }
}

#[test]
fn a_world_is_replaced_only_if_its_successor_will_fit() {
    let folder = TempDir::new().unwrap();
    let stage = cluster(
        "mischief",
        &folder,
        &["ember", "frost"],
        &["--memory-mb=40"],
    );
    grow(&stage, "ember", 18);
    let restore = format!(
        "restore --world ember --replace --at {} {}",
        now(),
        flag(&folder)
    );
    stage.order(&restore);
    assert_eq!(letters(&stage, "ember"), 360, "it takes its own room");

    for first in (20..360).step_by(20) {
        let delete = format!(
            "DELETE FROM letter WHERE id > {first} AND id <= {}",
            first + 20
        );
        run(stage.command().args(["sql", &delete, "--world=ember"]));
    }
    grow(&stage, "frost", 24);

    assert_refused(&stage, &restore, "no room for `ember`");
    assert_eq!(letters(&stage, "ember"), 20);
}

#[test]
fn a_token_deletes_no_world_that_its_grant_would_not_let_it_fill() {
    let folder = TempDir::new().unwrap();
    let stage = cluster("mischief", &folder, &["large"], &[]);
    grow(&stage, "large", 3);
    let module = folder.path().join("mischief.wasm");
    std::fs::write(
        &module,
        reprise_builder::bundled_module("mischief").unwrap(),
    )
    .unwrap();
    stage.order(&format!(
        "publish {} --world slow --ceiling-us 900000",
        module.display()
    ));
    let restore = |world, token: &str| {
        format!(
            "restore --world {world} --replace {token} {}",
            flag(&folder)
        )
    };
    let small = token(&stage, "small", "--worlds * --quota-mb 2");

    assert_refused(&stage, &restore("slow", &small), "this token's ceiling");
    assert_refused(&stage, &restore("large", &small), "pass its quota");
    let few = token(&stage, "few", "--worlds * --max-worlds 1");
    assert_refused(&stage, &restore("large", &few), "limit on worlds");

    stage.order("quota 9 --world large");
    stage.order(&restore("large", &small));
    assert_eq!(letters(&stage, "large"), 60);
}

#[test]
fn a_tokens_restore_leaves_a_template_and_a_match_what_they_were_or_is_refused() {
    for revision in ["--max-revision=8", "--max-revision=9"] {
        let folder = TempDir::new().unwrap();
        let stage = cluster("caravan", &folder, &["vale"], &[revision]);
        stage.order("world template vale --expire-after 3600");
        stage.order("world match vale party");
        let token = token(&stage, "studio", "--worlds vale*");
        let terms = || {
            [
                stage.listed("vale")["template"].take(),
                stage.listed("vale--party")["match"].take(),
            ]
        };
        let before = terms();

        for world in ["vale--party", "vale"] {
            let restore = format!(
                "restore --world {world} --replace {token} {}",
                flag(&folder)
            );
            match revision.ends_with('8') {
                true => assert_refused(&stage, &restore, "the cluster's admin token"),
                false => drop(stage.order(&restore)),
            }
        }

        assert_eq!(terms(), before);
    }
}

#[test]
fn a_world_with_no_module_keeps_what_it_has_been_told_through_two_losses() {
    let folder = TempDir::new().unwrap();
    let mut stage = cluster("caravan", &folder, &[], &[]);
    stage.order("world create bare");
    stage.worlds = vec!["bare"];
    set_secret(&stage, "key", "sesame");
    stage.order("messages accept hub* --world bare");
    let told = |stage: &Stage| {
        let list = |what| stage.order(&format!("{what} list --world bare"));
        // Each cluster has a key of its own, so the secret opens only in the first.
        [
            list("setting"),
            list("messages"),
            list("secret")["secrets"][0]["name"].take(),
        ]
    };

    for value in ["open", "shut"] {
        stage.order(&format!("setting set shop {value} --world bare"));
        let before = told(&stage);
        stage = replace_cluster(stage, &folder);
        stage.order(&format!("restore --all {}", flag(&folder)));
        assert_eq!(told(&stage), before);
    }
}

#[test]
fn a_world_with_no_module_gets_the_rest_of_its_orders_once_after_its_restore_was_cut_short() {
    let folder = TempDir::new().unwrap();
    let mut stage = cluster("caravan", &folder, &[], &[]);
    let restore = format!("restore --all {}", flag(&folder));
    let set = |stage: &Stage, words| stage.order(&format!("setting {words} --world bare"));
    let cut_short = |stage: Stage| {
        let stage = replace_cluster(stage, &folder);
        held_request(
            stage.command().args(restore.split(' ')),
            &stage.urls[0],
            "settings/",
        );
        stage
    };
    stage.order("world create bare");
    set(&stage, "set motd hello");
    set(&stage, "set shop open");

    stage = cut_short(cut_short(stage));
    set(&stage, "set shop shut");
    stage.order(&restore);

    let [motd, shop] =
        [("motd", "hello"), ("shop", "shut")].map(|it| json!({"name": it.0, "value": it.1}));
    let settings = set(&stage, "list")["settings"].take();
    assert!(
        [&motd, &shop]
            .iter()
            .all(|it| settings.as_array().unwrap().contains(it)),
        "{settings}"
    );
    set(&stage, "unset motd");
    stage.order(&restore);
    assert_eq!(set(&stage, "list")["settings"], json!([shop]));
}

#[test]
fn no_restore_of_every_world_opens_one_that_has_been_closed_since_its_time() {
    let (stage, folder, archive) = pair();
    let restore = format!("restore --all --at {} {archive}", now());
    let replace_and_close = |stage: &Stage| {
        stage.order(&format!("restore --world west --replace --open {archive}"));
        stage.order("world close west");
        stage.order("world template west --expire-after 77");
    };
    let assert_kept = |stage: &Stage| {
        let west = stage.listed("west");
        assert_eq!(
            (&west["closed"], &west["template"]["expire_after_s"]),
            (&json!(true), &json!(77))
        );
    };
    replace_and_close(&stage);

    stage.order(&format!("{restore} --replace"));
    assert_kept(&stage);

    stage.order("world close east");
    for world in ["west", "east"] {
        let life = life_in(&folder, &stage, world);
        wait_until("the archive to know", || {
            life.settings().is_ok_and(|it| it.testers.is_some())
        });
    }
    let new = replace_cluster(stage, &folder);
    new.order(&format!("{restore} --except east"));
    new.order(&format!("restore --all {archive}"));

    assert_kept(&new);
    assert_eq!(new.listed("east")["closed"], true);
}

#[test]
fn a_pending_name_keeps_its_time_in_a_cluster_with_another_archive_and_beside_a_copy() {
    let (old, folder, archive) = pair();
    let (time, life) = (now(), life_in(&folder, &old, "west").life());
    run(old
        .command()
        .args(["sql", "DELETE FROM cargo WHERE id = 2", "--world=west"]));
    wait_for_whole_archive(&folder);
    drop(old);
    let own = TempDir::new().unwrap();
    let new = cluster("caravan", &own, &[], &[]);
    new.order(&format!(
        "restore --all --at {time} --except west {archive}"
    ));

    let copy = new.order(&format!(
        "restore --world west --life {life} --as look {archive}"
    ));
    assert_eq!(
        (&copy["copy"], crates(&new, "look")),
        (&json!(true), vec![1])
    );
    assert_refused(
        &new,
        &format!("restore --all --replace {archive}"),
        "`west` waits for",
    );
    new.order(&format!("restore --all {archive}"));

    assert_eq!(crates(&new, "west"), [1, 2]);
}

#[test]
fn the_matches_of_a_template_that_goes_closed_to_a_staging_cluster_are_held() {
    let (live, folder, archive) = pair();
    live.order("world template west --expire-after 3600");
    wait_for_whole_archive(&folder);
    let life = life_in(&folder, &live, "west");
    wait_until("its terms", || {
        life.settings().is_ok_and(|it| it.template.is_some())
    });

    for worlds in ["--world west", "--all"] {
        let mut staging = Stage::start_alone("caravan", &[], &[]);
        staging.order(&format!("restore {worlds} --closed {archive}"));
        staging.order("world match west trial");
        staging.worlds = vec!["west--trial"];
        ship(&staging, "east");

        let outbox = staging.order("outbox show --world west--trial")["outbox"].take();
        assert!(outbox["held"] == true && outbox["waiting"] == 1, "{outbox}");
    }
}

#[test]
fn a_life_that_a_loss_has_ended_takes_no_worlds_place_unless_that_is_accepted() {
    let (old, folder, archive) = pair();
    let first = life_in(&folder, &old, "west");
    let (life, new) = (first.life(), replace_cluster(old, &folder));
    // The later era of an accepted loss begins with the log that it shares with this one.
    let later = Timeline { era: 1, ..life };
    for stretch in first.stretches(LogIndex(0)).unwrap() {
        first.in_life(later).append(&stretch.unwrap()).unwrap();
    }
    let restore = format!("restore --world west --life {life} {archive}");

    assert_refused(&new, &restore, &format!("`--life {later}`"));

    new.order(&format!("{restore} --as look --closed"));
    new.order(&format!("{restore} --accept-loss"));
    assert_eq!(crates(&new, "west"), [1, 2]);
}

#[test]
fn a_listing_of_an_old_archive_replaces_no_live_world() {
    let folder = TempDir::new().unwrap();
    let mut old = cluster("caravan", &folder, &["west"], &["--max-revision=7"]);
    crate::restore_plans::wait_for_archives(&mut old);
    let time = now();
    drop(old);
    let new = cluster("caravan", &folder, &["north"], &[]);

    let restore = format!(
        "restore --all --replace --assume-idle --at {time} {}",
        flag(&folder)
    );

    assert_refused(&new, &restore, "restore into an empty cluster");
}

#[test]
fn a_world_that_is_over_the_nodes_quota_comes_back_whole_and_under_that_quota() {
    let folder = TempDir::new().unwrap();
    let stage = cluster("mischief", &folder, &["full"], &["--world-quota-mb=2"]);
    let quota = |method, path| {
        stage
            .http(0, method, path, &stage.token, b"")
            .unwrap()
            .success()
            .unwrap()
    };
    quota("PUT", "worlds/full/quota?bytes=9000000");
    grow(&stage, "full", 3);
    quota("DELETE", "worlds/full/quota");

    stage.order(&format!("restore --world full --replace {}", flag(&folder)));

    assert_eq!(letters(&stage, "full"), 60);
    assert_eq!(stage.copy(0, "full")["quota_bytes"], 2 << 20);
}

#[test]
fn a_replacement_that_is_interrupted_lifts_its_fence() {
    let (stage, _folder, archive) = pair();
    let (before, mut restore) = (directory(&stage), stage.command());
    restore.args(["restore", "--world=west", "--replace", &archive]);

    let later = interrupted_request(&mut restore, &stage.urls[0], "?parts=");

    let has_lifted = later
        .iter()
        .any(|it| it.starts_with("DELETE /v1/restores/"));
    assert!(has_lifted, "{later:?}");
    ship(&stage, "east");
    assert_eq!(directory(&stage), before);
}

#[test]
fn a_world_that_is_replaced_keeps_its_read_copies() {
    let (stage, _folder, archive) = pair();
    let reader = Newcomer::join(&stage, "reader", &["--reader"]);
    reader.wait_for_health();
    stage.order("copy add reader --world west");

    stage.order(&format!("restore --world west --replace {archive}"));

    assert_eq!(stage.listed("west")["read_copies"], json!(["reader"]));
}

#[test]
fn the_directorys_own_life_can_be_chosen() {
    let (old, folder, archive) = pair();
    let life = life_in(&folder, &old, "west");
    wait_until("a birth", || life.birth().unwrap().is_some());
    let cluster = life.birth().unwrap().unwrap().cluster;
    let new = replace_cluster(old, &folder);

    new.order(&format!("restore --all --life {cluster} {archive}"));

    assert_eq!(crates(&new, "west"), [1, 2]);
}

#[test]
#[cfg(debug_assertions)]
fn a_restore_to_before_a_step_of_the_clocks_does_not_take_the_worlds_time_back() {
    use crate::clocks::{allow_skew, skew_in_an_outage};

    let (folder, _operator, mut stage) = crate::backups::with_folder("mischief");
    allow_skew(&mut stage);
    let context = |stage: &Stage| stage.run("context", json!({}));
    let position = context(&stage)["2"].take();
    skew_in_an_outage(&mut stage, 3600);
    context(&stage);
    skew_in_an_outage(&mut stage, 0);
    let before = context(&stage)["1"].as_i64().unwrap();

    stage.order(&format!(
        "restore --world mischief --replace --at {position} {}",
        flag(&folder)
    ));

    assert!(context(&stage)["1"].as_i64().unwrap() >= before);
}

#[test]
fn a_world_that_has_been_renamed_and_closed_is_closed_under_its_old_name_too() {
    let (stage, _folder, archive) = pair();
    let time = now();
    stage.order("world delete west --yes");
    stage.order(&format!("restore --world west --as weald {archive}"));
    stage.order("world close weald");

    stage.order(&format!("restore --all --replace --at {time} {archive}"));

    assert_eq!(stage.listed("west")["closed"], true);
}

#[test]
fn opening_the_urgent_worlds_opens_none_that_is_left_for_later() {
    let (old, folder, archive) = pair();
    old.order("world close east");
    let new = replace_cluster(old, &folder);

    new.order(&format!("restore --all --open --except east {archive}"));
    new.order(&format!("restore --all {archive}"));

    assert_eq!(new.listed("east")["closed"], true);
}

#[test]
fn a_tenant_takes_its_worlds_back_to_a_time_whose_match_has_ended() {
    let (stage, _folder, archive) = pair();
    stage.order("world template west --expire-after 3600");
    stage.order("world match west party");
    let (time, terms) = (now(), stage.listed("west--party")["match"].take());
    stage.order("world delete west--party --yes");
    let token = token(&stage, "studio", "--worlds west*");

    stage.order(&format!(
        "restore --all --replace --at {time} {token} {archive}"
    ));

    assert_eq!(stage.listed("west--party")["match"], terms);
}

#[test]
#[cfg(debug_assertions)]
fn a_restore_does_not_take_up_the_time_of_another_world_that_had_the_name() {
    use crate::clocks::{allow_skew, skew_in_an_outage};

    let (folder, _operator, mut stage) = crate::backups::with_folder("mischief");
    allow_skew(&mut stage);
    let time = |stage: &Stage| stage.run("context", json!({}))["1"].as_i64().unwrap();
    skew_in_an_outage(&mut stage, 3600);
    let ahead = time(&stage);
    stage.order("world delete mischief --yes");
    skew_in_an_outage(&mut stage, 0);
    publish(&stage, "mischief", "mischief");

    stage.order(&format!(
        "restore --world mischief --replace {}",
        flag(&folder)
    ));

    assert!(time(&stage) < ahead);
}

#[test]
fn a_closing_that_only_the_archived_directory_has_is_kept() {
    let (old, folder, archive) = pair();
    let time = now();
    let before = crate::restore_plans::archive_so_far(&old, &folder);
    old.order("world close west");
    wait_for_whole_archive(&folder);
    drop(old);
    std::fs::remove_dir_all(folder.path().join("west")).unwrap();
    crate::restore_plans::copy_world("west", before.path(), folder.path());

    for how in ["--world west --as look", "--world west", "--all"] {
        let new = Stage::start_alone("caravan", &[], &[]);
        new.order(&format!(
            "restore {how} --at {time} --assume-idle {archive}"
        ));

        let name = if how.ends_with("look") {
            "look"
        } else {
            "west"
        };
        assert_eq!(new.listed(name)["closed"], true, "{how}");
    }
}

#[test]
fn a_world_takes_no_closing_that_its_replacement_would_miss() {
    let (stage, _folder, archive) = pair();
    let mut restore = stage.command();
    restore.args(["restore", "--world=west", "--replace", &archive]);
    let close = || {
        let answer = stage.http(
            0,
            "PUT",
            "worlds/west/closed",
            &stage.token,
            b"{\"testers\": []}",
        );
        assert_says(answer.unwrap().body, "a restore is replacing");
    };

    crate::rig::delayed_request(&mut restore, &stage.urls[0], "?parts=", close).unwrap();

    stage.order("world close west");
}
