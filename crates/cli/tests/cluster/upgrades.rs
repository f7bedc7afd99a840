//! The orchard is upgraded under its players, by the command that a studio would use.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use reprise_builder::bundled_module;
use reprise_client::Event;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value as Json, json};

use crate::rig::files::proven_snapshots;
use crate::rig::{NODES, Player, Stage, assert_says, find, others, output, wait_until};

const TREES_PER_CALL: u32 = 1000;
const FIRST_PLOT: &str = "SELECT * FROM tree WHERE plot = 1";

/// Id, height, plot, fruit, tag and age.
type SecondTree = (u32, u8, u8, u8, u32, i16);
/// Id, plot, fruit, tag and years.
type FourthTree = (u64, u8, u32, u32, i16);

fn orchard(version: u8, thousands: u32) -> Stage {
    let stage = Stage::start(&format!("orchard-{version}"), &["orchard"], &[]);
    for first in (0..thousands).map(|it| it * TREES_PER_CALL) {
        stage.run(
            "plant",
            json!({"first": first, "count": TREES_PER_CALL, "plot": 0}),
        );
    }
    stage
}

fn module(version: u8) -> Vec<u8> {
    bundled_module(&format!("orchard-{version}")).unwrap()
}

fn publish(stage: &Stage, version: u8, arguments: &[&str]) -> Result<String, String> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(&module(version)).unwrap();
    let mut command = stage.command();
    command.env("REPRISE_WORLD", stage.world());
    output(command.arg("publish").arg(file.path()).args(arguments))
}

/// How the upgrade stands on a node.
fn progress(stage: &Stage, node: usize) -> Json {
    stage.copy(node, stage.world())["upgrade"]["stage"].take()
}

fn was_undisturbed(player: &Player) -> bool {
    player.events().iter().all(|event| match event {
        Event::Updated { missed_events, .. } => !missed_events,
        Event::Disconnected(_) | Event::ViewLost(_) => false,
        _ => true,
    })
}

#[test]
fn players_keep_their_connections_their_views_and_every_event_through_additions() {
    let stage = orchard(1, 30);
    let players = NODES.map(|node| Player::bound_to(&stage, node));
    players
        .iter()
        .for_each(|it| it.watch(&[FIRST_PLOT, "SELECT * FROM harvest"]));
    let harvests = players[2].record::<(u8, u32)>("harvest");

    let mut tended = 0_u32;
    let shown = std::thread::scope(|scope| {
        let publishing = scope.spawn(|| publish(&stage, 2, &[]));
        while tended == 0 || !publishing.is_finished() {
            players[tended as usize % 3].run::<()>("tend", &(tended, 1_u8));
            tended += 1;
        }
        publishing.join().unwrap().unwrap()
    });

    assert_says(&shown, "add column `tree.height`: u8 = 7");
    assert_says(&shown, "add index `tree.fruit`");
    let expected: Vec<SecondTree> = (0..tended).map(|id| (id, 7, 1, 1, id, 0)).collect();
    for player in &players {
        player.run::<()>("fence", &(0_u8, true));
        assert_eq!(player.sees::<SecondTree>("tree"), expected);
        assert!(was_undisturbed(player), "{:?}", player.events());
    }
    assert_eq!(harvests.so_far().len(), tended as usize);
    stage.settle();
}

#[test]
fn an_upgrade_outlives_its_primary_and_a_replay_crosses_it() {
    let mut stage = orchard(2, 100);
    let path = "publish?until=begun&destroy=scrap,tree.height&reuse=tree.years";
    stage
        .post(0, path, &stage.token, &module(4))
        .success()
        .unwrap();
    let primary = stage.leader();
    wait_until("the first slice", || {
        progress(&stage, primary)
            .as_str()
            .is_some_and(|it| it != "compiling")
    });

    stage.kill(primary).unwrap();
    wait_until("the switch", || {
        progress(&stage, others(primary)[0]) == "live"
    });
    stage.run("tend", json!({"id": 99_999, "plot": 1}));
    stage.restart(primary).unwrap();
    stage.settle();

    let last = json!([{"id": 99_999, "plot": 1, "fruit": 1, "tag": 99_999, "years": 1}]);
    assert_eq!(stage.rows_from([primary], stage.world(), FIRST_PLOT), last);
    stage.kill(primary).unwrap();
    let (report, is_sound) = stage.verify(primary);
    assert!(is_sound, "{report}");
    stage.restart(primary).unwrap();
}

#[test]
fn a_view_of_converted_rows_is_reloaded_and_one_of_a_dropped_table_is_told_why_it_is_lost() {
    let stage = orchard(2, 1);
    let (grower, collector) = (Player::bound_to(&stage, 0), Player::bound_to(&stage, 1));
    grower.watch(&[FIRST_PLOT]);
    grower.run::<()>("tend", &(5_u32, 1_u8));
    collector.watch(&["SELECT * FROM scrap"]);

    publish(
        &stage,
        4,
        &["--destroy", "--break-clients", "--reuse=tree.years"],
    )
    .unwrap();

    grower.run::<()>("tend", &(5_u32, 1_u8));
    assert_eq!(grower.sees::<FourthTree>("tree"), [(5, 1, 11, 5, 1)]);
    let reason = find("the view to be lost", || {
        collector
            .events()
            .into_iter()
            .find_map(|event| match event {
                Event::ViewLost(reason) => Some(reason),
                _ => None,
            })
    });
    assert_says(reason, "there is no table `scrap`");
    for event in [grower.events(), collector.events()].concat() {
        assert!(!matches!(event, Event::Disconnected(_)), "{event:?}");
    }
}

#[test]
fn a_plan_a_refusal_and_a_failure_all_leave_the_world_as_it_was() {
    let stage = orchard(2, 1);
    stage.run("retag", json!({"id": 999, "tag": 0}));
    let before = stage.settle();

    let plan = publish(&stage, 3, &["--plan"]).unwrap();
    let refusal = publish(&stage, 3, &[]).unwrap_err();
    let over_http = stage.post(0, "publish?destroy=scrap", &stage.token, &module(3));
    let failure = publish(&stage, 3, &["--destroy"]).unwrap_err();

    assert_says(&plan, "drop column `tree.height`  (DESTROYS DATA)");
    assert_says(&plan, "rename column `tree.age` to `tree.years`");
    assert_says(
        refusal,
        "destroy the data in `scrap`, `tree.height` of orchard",
    );
    assert_says(
        over_http.success().unwrap_err(),
        "destroy the data in `tree.height`",
    );
    assert_says(
        failure,
        "index `tag` is unique, and two rows have the same key",
    );
    assert_eq!(stage.settle(), before);
}

#[test]
fn many_worlds_are_published_in_stages_up_to_the_first_failure_and_then_from_there() {
    let mut stage = Stage::start(
        "orchard-2",
        &["eu-2", "canary", "eu-1", "eu-3", "eu-4"],
        &[],
    );
    stage.run("plant", json!({"first": 0, "count": 2, "plot": 0}));
    stage.run("retag", json!({"id": 1, "tag": 0}));
    stage.worlds.sort();
    let all = [
        "--world=canary,eu-*",
        "--stages=1,2",
        "--soak=0",
        "--destroy",
    ];
    let upgraded = |stage: &Stage| {
        let has_years = |world: &&str| {
            let asked = stage.insist(NODES, |node| {
                stage.sql(node, world, "SELECT years FROM tree")
            });
            asked.success().is_ok()
        };
        Vec::from_iter(stage.worlds.iter().copied().filter(has_years))
    };

    let failure = publish(&stage, 3, &all).unwrap_err();
    assert_says(
        failure,
        "stopped at stage 2, before eu-3, eu-4: eu-2: the upgrade failed",
    );
    assert_eq!(upgraded(&stage), ["canary", "eu-1"]);

    let fell = |node| stage.call(node, "eu-2", "fell", &json!({"id": 1}), Some("once"));
    stage.insist(NODES, fell).success().unwrap();
    publish(&stage, 3, &all).unwrap();
    assert_eq!(upgraded(&stage), stage.worlds);
}

#[test]
fn the_panic_that_a_soak_looks_for_outlasts_any_number_of_ordinary_log_lines() {
    let stage = Stage::with("payroll-1");
    assert_eq!(stage.attempt("chatter", json!({"lines": 0})).status, 422);
    for _ in 0..70 {
        stage.run("chatter", json!({"lines": 64}));
    }
    stage.settle();

    let path = format!("worlds/{}/logs", stage.world());
    let logs = stage.insist(NODES, |node| {
        stage.http(node, "GET", &path, &stage.token, &[])
    });

    assert_says(&logs.body["lines"][0]["message"], "there is nothing to say");
}

#[test]
fn a_soak_does_not_pass_over_a_panic_that_a_restart_has_wiped_from_a_copys_log() {
    let mut stage = Stage::start(
        "payroll-1",
        &["canary", "rest"],
        &["--snapshot-log-bytes=1"],
    );
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(&bundled_module("payroll-1").unwrap())
        .unwrap();
    let rollout = |stage: &Stage, soak| {
        let mut command = stage.command();
        command.arg("publish").arg(file.path());
        command.args(["--json", "--world=canary,rest", "--stages=1", soak]);
        command
    };

    for restarted in [&NODES[..1], &NODES] {
        let mut command = rollout(&stage, "--soak=600");
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut soak = command.spawn().unwrap();
        let mut lines = BufReader::new(soak.stdout.take().unwrap()).lines();
        assert_says(lines.next().unwrap().unwrap(), "canary");
        kill_process(Pid::from_child(&soak), Signal::STOP).unwrap();

        assert_eq!(stage.attempt("chatter", json!({"lines": 0})).status, 422);
        // The first may have been begun before the panic.
        for _ in 0..2 {
            let newest = |node| proven_snapshots(stage.data(node)).pop();
            let before = NODES.map(|node| (node, newest(node)));
            wait_until("later snapshots", || {
                stage.run("chatter", json!({"lines": 1}));
                before.iter().all(|(node, old)| newest(*node) > *old)
            });
        }
        stage.kill_together(restarted);
        stage.restart_all(restarted);
        stage.settle();
        kill_process(Pid::from_child(&soak), Signal::CONT).unwrap();

        wait_until("the soak to fail", || soak.try_wait().unwrap().is_some());
        let said = Vec::from_iter(lines.map(Result::unwrap)).concat();
        let complaint = String::from_utf8(soak.wait_with_output().unwrap().stderr).unwrap();
        assert_says(said + &complaint, "an error");
    }
    output(&mut rollout(&stage, "--soak=0")).unwrap();
}

#[test]
fn those_who_watch_an_event_hear_the_one_that_the_upgrade_reducer_emits() {
    let stage = orchard(2, 1);
    let players = NODES.map(|node| Player::bound_to(&stage, node));
    let heard = players.each_ref().map(|player| {
        player.watch(&["SELECT * FROM harvest"]);
        player.record::<(u8, u32)>("harvest")
    });

    let consent = ["--destroy", "--break-clients", "--reuse=tree.years"];
    publish(&stage, 4, &consent).unwrap();

    for (player, heard) in players.iter().zip(heard) {
        player.run::<()>("fence", &(0_u8, true));
        assert_eq!(heard.so_far().len(), 1);
        assert!(was_undisturbed(player), "{:?}", player.events());
    }
    stage.settle();
}
