//! Inputs that trip a fault in the server's own code.

use std::thread;

use reprise_harness::Response;
use serde_json::{Value as Json, json};

use crate::rig::{NODES, Stage, assert_says, find, wait_until};

const WORLD: &str = "poisoned";

/// A cluster whose every copy of one world has stopped at the same input.
struct Poisoning {
    stage: Stage,
    text: String,
    position: Json,
    /// How often each node died by itself.
    deaths: [u32; 3],
}

impl Poisoning {
    fn by(fault: &str) -> Self {
        let stage = Stage::sabotaged(&[WORLD, "bystander"], |_| fault.to_owned());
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
            wait_until("the report", || {
                self.stage.log(node).unwrap().contains(&why)
            });

            let (arguments, key) = (json!({"text": "hello"}), node.to_string());
            let call = |node| (self.stage).call(node, "bystander", "write", &arguments, Some(&key));
            self.stage.insist([node], call).success().unwrap();
        }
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
fn a_panic_stops_one_world_alone() {
    let poisoning = Poisoning::by("panic");
    assert_eq!(poisoning.deaths, [0; 3]);
    poisoning.assert_only_this_world_has_stopped("INPUT trips a fault in the server: sabotaged");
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
