//! Inputs that trip a fault in the server's own code.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use reprise_builder::bundled_module;
use reprise_harness::{Cluster, Response};
use serde_json::{Value as Json, json};

use crate::rig::{NODES, Newcomer, Stage, assert_says, find, output, wait_until};

pub(crate) const WORLD: &str = "poisoned";

/// A cluster whose every copy of one world has stopped at the same input.
pub(crate) struct Poisoning {
    pub(crate) stage: Stage,
    text: String,
    position: Json,
    /// How often each node died by itself.
    deaths: [u32; 3],
}

impl Poisoning {
    pub(crate) fn by(fault: &str) -> Self {
        Self::of(
            Stage::sabotaged(&[WORLD, "bystander"], |_| fault.to_owned()),
            fault,
        )
    }

    pub(crate) fn of(stage: Stage, fault: &str) -> Self {
        let mut this = Self {
            stage,
            text: format!("{{{fault}}}"),
            position: Json::Null,
            deaths: [0; 3],
        };
        this.position = find("every copy to stop", || {
            this.supervise();
            let copies = NODES.map(|node| this.stage.status(node, WORLD).unwrap_or_default());
            if copies.iter().all(|copy| copy["serving"] == true) {
                let (cluster, arguments) = ((**this.stage).clone(), json!({"text": this.text}));
                let call = move || cluster.call(0, WORLD, "write", &arguments, Some("poison"));
                drop(thread::spawn(call));
            }
            let [first, second, third] = copies.map(|mut copy| copy["stopped_at"].take());
            (first.is_u64() && first == second && first == third).then_some(first)
        });
        this
    }

    /// Does what a service manager would.
    fn supervise(&mut self) {
        for node in NODES {
            if self.stage.has_died(node).unwrap() {
                self.deaths[node] += 1;
                self.stage.launch(node, &[]).unwrap();
            }
        }
    }

    /// Repeats the call, which learns what became of it.
    fn outcome(&self, node: usize) -> Response {
        let arguments = json!({"text": self.text});
        let call = |node| (self.stage).call(node, WORLD, "write", &arguments, Some("poison"));
        self.stage.insist([node], call)
    }

    fn assert_only_this_world_has_stopped(&self, why: &str) {
        let why = why.replace("INPUT", &format!("the input at position {}", self.position));
        for node in NODES {
            let copy = self.stage.copy(node, WORLD);
            assert_eq!(copy["role"], "stopped");
            assert_says(&copy["refusal"], &why);
            wait_until("the advice", || {
                let refusal = self.stage.copy(node, WORLD)["refusal"].to_string();
                refusal.contains("reprise rewind --world poisoned")
            });
            wait_until("the report", || {
                self.stage.log(node).unwrap().contains(&why)
            });

            let (arguments, key) = (json!({"text": "hello"}), node.to_string());
            let call = |node| (self.stage).call(node, "bystander", "write", &arguments, Some(&key));
            self.stage.insist([node], call).success().unwrap();
        }
    }

    /// Runs `reprise rewind` on a node's folder, with a binary that has the fault too.
    pub(crate) fn rewind(&self, node: usize, flags: &[&str]) -> Result<String, String> {
        output(self.rewind_command(node).args(flags))
    }

    pub(crate) fn rewind_command(&self, node: usize) -> Command {
        let mut command = self.stage.command();
        command
            .args(["rewind", "--world", WORLD, "--data"])
            .arg(self.stage.data(node))
            .envs(self.stage.variables(node));
        command
    }

    /// Each world's id, by its name.
    fn worlds(&self) -> BTreeMap<String, Json> {
        let list = |node| {
            self.stage
                .http(node, "GET", "worlds", &self.stage.token, b"")
        };
        let listed = self.stage.insist([1], list).body;
        let worlds = listed["worlds"].as_array().unwrap().iter();
        worlds
            .map(|it| (it["name"].as_str().unwrap().to_owned(), it["id"].clone()))
            .collect()
    }

    fn manage(&self, method: &str, path: &str) {
        let path = format!("worlds/{WORLD}/{path}");
        let request = |node| self.stage.http(node, method, &path, &self.stage.token, b"");
        self.stage.insist([0], request).success().unwrap();
    }

    /// The world can be read, and runs nothing until a publish.
    pub(crate) fn assert_paused_with(&self, notes: &[&str]) {
        let arguments = json!({"text": "after"});
        let write = |node| (self.stage).call(node, WORLD, "write", &arguments, Some("after"));
        for node in self.stage.running() {
            assert_eq!(self.stage.notes(node), notes);
            wait_until("a call to be refused", || {
                let refusal = write(node).unwrap();
                assert_ne!(refusal.status, 200);
                refusal
                    .body
                    .to_string()
                    .contains("paused until its next publish")
            });
        }

        self.stage
            .publish(WORLD, &bundled_module("mischief").unwrap())
            .unwrap();
        self.stage.insist([0], write).success().unwrap();
        assert_eq!(self.stage.notes(0), [notes, &["after"]].concat());
    }

    fn assert_ran_everywhere(&self) {
        self.stage.settle();
        for node in NODES {
            assert_eq!(self.outcome(node).body["position"], self.position);
            assert_eq!(self.stage.notes(node), ["before", &self.text]);
        }
    }
}

#[test]
fn a_panic_stops_one_world_until_it_is_rewound() {
    let poisoning = Poisoning::by("panic");
    assert_eq!(poisoning.deaths, [0; 3]);
    poisoning.assert_only_this_world_has_stopped("INPUT trips a fault in the server: sabotaged");

    let last = poisoning.position.as_u64().unwrap() - 1;
    assert_says(
        poisoning.rewind(1, &[]).unwrap(),
        &format!("at position {last},"),
    );
    assert_eq!(poisoning.worlds().len(), 2);
    poisoning.assert_paused_with(&["before"]);
    poisoning.stage.settle();
    assert_says(
        poisoning.rewind(1, &["--accept-loss"]).unwrap_err(),
        "has stopped at an input",
    );
}

#[test]
fn a_world_that_was_closed_to_players_is_rewound_with_the_same_testers() {
    let poisoning = Poisoning::by("panic");
    let (stage, tester) = (&poisoning.stage, format!("{:032x}", 1_u128 << 127));
    output(
        stage
            .command()
            .args(["world", "close", WORLD, "--testers", &tester]),
    )
    .unwrap();

    poisoning.rewind(1, &[]).unwrap();

    let listed = stage.listed(WORLD);
    assert_eq!(
        (&listed["closed"], &listed["testers"]),
        (&json!(true), &json!([tester]))
    );
}

#[test]
fn two_aborts_quarantine_a_world_and_a_fixed_binary_resumes_it() {
    let mut poisoning = Poisoning::by("abort");
    assert_eq!(poisoning.deaths, [2; 3]);
    poisoning.assert_only_this_world_has_stopped("quarantined, because INPUT");

    // The other two never run the input: they take the first one's snapshot from beyond it.
    poisoning.stage.upgrade(0);
    poisoning.assert_ran_everywhere();
}

#[test]
fn a_fixed_binary_shows_nothing_of_a_fenced_world_until_the_rewind_is_cancelled() {
    let mut poisoning = Poisoning::by("abort");
    let (stage, path) = (&poisoning.stage, format!("worlds/{WORLD}/fence"));
    wait_until("every copy to know of the fence", || {
        let is_fenced = |node| {
            drop(stage.http(node, "PUT", &path, &stage.token, b""));
            (stage.status(node, WORLD)).is_ok_and(|it| it["stop"]["is_fenced"] == true)
        };
        NODES.map(is_fenced) == [true; 3]
    });

    poisoning.stage.upgrade(0);
    let stage = &poisoning.stage;
    wait_until("the fixed binary to run the input", || {
        (stage.status(0, WORLD))
            .is_ok_and(|it| it["position"].as_u64() >= poisoning.position.as_u64())
    });
    wait_until("the fixed copy to refuse", || {
        stage.copy(0, WORLD)["refusal"]
            .to_string()
            .contains("fenced")
    });
    let read = stage.sql(0, WORLD, "SELECT * FROM note");
    assert!(!read.is_ok_and(|it| it.status == 200));
    assert_eq!(stage.copy(1, WORLD)["stopped_at"], poisoning.position);

    output(
        stage
            .command()
            .args(["rewind", "--cancel", "--world", WORLD]),
    )
    .unwrap();
    poisoning.assert_ran_everywhere();
}

#[test]
fn a_stack_overflow_is_quarantined_too() {
    let poisoning = Poisoning::by("overflow");
    assert_eq!(poisoning.deaths, [2; 3]);
    poisoning.assert_only_this_world_has_stopped("quarantined, because INPUT");
}

#[test]
fn verify_stops_short_of_a_quarantined_input() {
    let mut poisoning = Poisoning::by("abort");
    poisoning.stage.kill(0).unwrap();
    let (report, is_sound) = poisoning.stage.verify(0);
    assert!(!is_sound);
    assert_says(report, "quarantined");
}

#[test]
fn a_world_over_its_quota_is_rewound_whole_and_stays_paused_through_a_restart() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "abort".to_owned());
    let path = format!("worlds/{WORLD}/quota?bytes=1");
    let set_quota = |node| stage.http(node, "PUT", &path, &stage.token, b"");
    stage.insist([0], set_quota).success().unwrap();
    let mut poisoning = Poisoning::of(stage, "abort");

    poisoning.rewind(0, &[]).unwrap();
    poisoning.stage.kill_together(&NODES);
    poisoning.stage.restart_all(&NODES);

    poisoning.stage.settle();
    assert_eq!(poisoning.stage.copy(0, WORLD)["quota_bytes"], 1);
    poisoning.manage("DELETE", "quota");
    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_copy_that_cannot_be_asked_makes_a_rewind_need_accept_loss() {
    let mut poisoning = Poisoning::by("abort");
    poisoning.stage.kill(2).unwrap();

    let refusal = poisoning.rewind(0, &[]).unwrap_err();
    assert_says(&refusal, "node c cannot be asked");
    assert_says(&refusal, "--accept-loss");
    assert_eq!(
        poisoning.stage.copy(0, WORLD)["stopped_at"],
        poisoning.position
    );

    poisoning.rewind(0, &["--accept-loss"]).unwrap();
    poisoning.stage.restart(2).unwrap();
    poisoning.stage.settle();
    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn a_read_copy_that_has_run_the_input_makes_a_rewind_need_accept_loss_and_is_kept() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    let reader = Newcomer::join(&stage, "d", &["--reader"]);
    stage.order("copy add d --world poisoned");
    let serves = || (reader.api.status(0, WORLD)).is_ok_and(|it| it["serving"] == true);
    wait_until("the read copy to serve", serves);
    let poisoning = Poisoning::of(stage, "panic");

    assert_says(
        poisoning.rewind(0, &[]).unwrap_err(),
        "node d has not stopped",
    );

    poisoning.rewind(0, &["--accept-loss"]).unwrap();
    poisoning.assert_paused_with(&["before"]);
    wait_until("the new read copy to have the last write", || {
        let notes = reader.api.sql(0, WORLD, "SELECT * FROM note");
        notes.is_ok_and(|it| it.status == 200 && it.body.to_string().contains("after"))
    });
}

/// A write is acknowledged, and then every node is given a binary that cannot replay it.
fn stopped_by_a_new_binary(while_down: impl Fn(&Stage, usize)) -> Poisoning {
    let mut stage = Stage::sabotaged(&[WORLD, "bystander"], |_| String::new());
    stage.run("write", json!({"text": "{panic}"}));
    stage.settle();
    stage.kill_together(&NODES);
    for node in NODES {
        stage.set_variable(node, "REPRISE_SABOTAGE", "panic");
        while_down(&stage, node);
    }
    stage.restart_all(&NODES);
    Poisoning::of(stage, "panic")
}

#[test]
fn copies_that_once_ran_further_make_a_rewind_need_accept_loss() {
    let poisoning = stopped_by_a_new_binary(|_, _| {});

    assert_says(
        poisoning.rewind(0, &[]).unwrap_err(),
        "node a may have run further",
    );

    poisoning.rewind(0, &["--accept-loss"]).unwrap();
    poisoning.assert_paused_with(&["before"]);
}

/// WEAK-5. No binary at hand can run the write again.
#[test]
#[should_panic(expected = "the write is undone")]
fn a_rewind_that_accepts_a_loss_keeps_every_acknowledged_write() {
    let poisoning = stopped_by_a_new_binary(|_, _| {});

    poisoning.rewind(0, &["--accept-loss"]).unwrap();

    let notes = poisoning.stage.notes(0);
    assert_eq!(notes, ["before", "{panic}"], "the write is undone");
}

#[test]
fn a_reboot_does_not_make_copies_deny_that_they_ran_further() {
    let poisoning = stopped_by_a_new_binary(|stage, node| {
        let mark = stage.mark(node).unwrap();
        fs::remove_file(reprise_server::reach_path(mark)).unwrap();
        stage.erase_mark(node).unwrap();
    });

    assert_says(
        poisoning.rewind(0, &[]).unwrap_err(),
        "node a may have run further",
    );
}

#[test]
fn a_rewinds_file_alone_brings_the_world_back_but_only_if_the_loss_is_accepted() {
    let poisoning = Poisoning::by("panic");
    // A second name for the command's file keeps it, as an interruption would have.
    let file = poisoning.stage.data(0).join("rewind-poisoned");
    let kept = poisoning.stage.data(0).with_extension("kept");
    fs::write(&kept, "").unwrap();
    fs::hard_link(&kept, file.with_extension("draft")).unwrap();
    poisoning.rewind(0, &[]).unwrap();
    assert!(!file.exists());
    fs::rename(kept, &file).unwrap();
    // This plays on in the rewound world.
    poisoning.assert_paused_with(&["before"]);
    assert_says(poisoning.rewind(0, &[]).unwrap_err(), "it is live");
    poisoning
        .stage
        .order(&format!("world delete {WORLD} --yes"));

    assert_says(
        poisoning.rewind(0, &[]).unwrap_err(),
        "may have been played on",
    );
    poisoning.rewind(0, &["--accept-loss"]).unwrap();

    poisoning.assert_paused_with(&["before"]);
}

#[test]
fn the_state_outlives_the_machine_that_a_rewind_was_running_on() {
    let mut poisoning = Poisoning::by("panic");
    let stopped = poisoning.worlds().remove(WORLD);
    let mut rewind = poisoning.rewind_command(0).spawn().unwrap();
    wait_until("the stopped world to be deleted", || {
        poisoning.worlds().remove(WORLD) != stopped
    });
    rewind.kill().unwrap();
    rewind.wait().unwrap();
    poisoning.stage.kill(0).unwrap();

    // On a busy machine the command may have finished before it was killed.
    let stage = &poisoning.stage;
    wait_until("the world to be back", || {
        let notes = stage.sql(1, WORLD, "SELECT * FROM note");
        if notes.is_ok_and(|it| it.status == 200) {
            return true;
        }
        let mut names = poisoning.worlds().into_keys();
        names
            .find(|it| it.starts_with("rewind-"))
            .is_some_and(|spare| {
                let mut restore = stage.command();
                restore.env("REPRISE_URL", &stage.urls[1]);
                restore.args(["restore", "--world", &spare, "--as", WORLD, "--data"]);
                output(restore.arg(stage.data(1))).is_ok()
            })
    });
    assert_eq!(stage.notes(1), ["before"]);
}

/// Writes notes through one node until its copy has stopped. Returns those that were acknowledged.
fn write_until_stopped(cluster: &Cluster, writer: usize, count: &AtomicUsize) -> Vec<String> {
    let (node, mut acknowledged) = (writer % NODES.len(), Vec::new());
    for text in (0..).map(|number| format!("{writer}-{number}-{:1000}", "")) {
        let answer = cluster.call(node, WORLD, "write", &json!({"text": text}), None);
        if answer.is_ok_and(|it| it.status == 200) {
            acknowledged.push(text);
            count.fetch_add(1, Ordering::Relaxed);
        } else if (cluster.status(node, WORLD)).is_ok_and(|it| it["role"] == "stopped") {
            break;
        }
    }
    acknowledged
}

#[test]
fn a_busy_world_is_rewound_with_every_write_that_was_acknowledged() {
    let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| "panic".to_owned());
    let count = Arc::new(AtomicUsize::new(0));
    let writers = Vec::from_iter((0..24).map(|writer| {
        let (cluster, count) = ((**stage).clone(), count.clone());
        thread::spawn(move || write_until_stopped(&cluster, writer, &count))
    }));
    // These take several steps to restore.
    wait_until("many writes", || count.load(Ordering::Relaxed) >= 1000);
    let poisoning = Poisoning::of(stage, "panic");
    let acknowledged = Vec::from_iter(writers.into_iter().flat_map(|it| it.join().unwrap()));

    poisoning.rewind(2, &[]).unwrap();

    for node in NODES {
        let notes = poisoning.stage.notes(node);
        let distinct = BTreeSet::from_iter(&notes);
        assert_eq!(distinct.len(), notes.len());
        assert!(acknowledged.iter().all(|it| distinct.contains(it)));
        assert!(!distinct.contains(&poisoning.text));
    }
}

#[test]
fn a_node_that_alone_cannot_run_an_input_heals_from_a_peer() {
    let words = |node| if node == 0 { "abort" } else { "" }.to_owned();
    let mut stage = Stage::sabotaged(&[WORLD], words);
    let arguments = json!({"text": "{abort}"});
    let call = |node| stage.call(node, WORLD, "write", &arguments, Some("poison"));
    stage.insist([1], call).success().unwrap();

    for _ in 0..2 {
        wait_until("the node to abort", || stage.has_died(0).unwrap());
        stage.launch(0, &[]).unwrap();
    }
    stage.settle();
    assert_says(stage.log(0).unwrap(), "quarantined");
    assert_eq!(stage.notes(0), ["before", "{abort}"]);
}
