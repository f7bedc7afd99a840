//! A node that is set up by a file.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::rig::{assert_says, output};

const EXAMPLE: &str = include_str!("../../../../deploy/node.toml");

/// Why a node does not start from this file. At best it finds no secrets.
fn complaint(file: &str, flags: &[&str]) -> String {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("node.toml"), file).unwrap();
    let mut node = Command::new(env!("CARGO_BIN_EXE_reprise"));
    node.current_dir(&folder)
        .args(["node", "--config=node.toml"]);
    output(node.args(flags)).unwrap_err()
}

#[test]
fn the_example_is_read_and_a_flag_comes_before_it() {
    assert_says(
        complaint(EXAMPLE, &[]),
        "secrets in /etc/reprise/secrets.json",
    );
    assert_says(complaint(EXAMPLE, &["--secrets=mine"]), "secrets in mine");
}

#[test]
fn each_pod_reads_its_file_and_finds_a_volume_under_every_path_in_it() {
    let file = include_str!("../../../../deploy/kubernetes/node.toml");
    let pods = include_str!("../../../../deploy/kubernetes/nodes.yaml");
    for pod in 0..3 {
        let complaint = complaint(file, &[&format!("--name=reprise-{pod}")]);
        assert_says(complaint, "secrets in /etc/reprise/secrets/secrets.json");
    }

    let mounts = pods.split("mountPath: ").skip(1);
    let mounts = Vec::from_iter(mounts.filter_map(|it| it.split(' ').next()));
    let paths = Vec::from_iter(file.split('"').filter(|it| it.starts_with('/')));
    assert_eq!(paths.len(), 4);
    for path in paths {
        assert!(mounts.iter().any(|it| path.starts_with(it)), "{path}");
    }
}

/// Only the operator knows whether a machine can be restored with its memory.
#[test]
fn no_shipped_file_silences_the_alarm_for_a_restored_machine() {
    let pods = include_str!("../../../../deploy/kubernetes/node.toml");
    for line in [EXAMPLE, pods].into_iter().flat_map(str::lines) {
        assert!(!line.starts_with("never_restored"));
    }
}

/// Kubernetes' own rolling update heeds neither the disruption budget nor, for pods that start together, a pod that is down.
#[test]
fn only_an_eviction_replaces_a_pod() {
    let pods = include_str!("../../../../deploy/kubernetes/nodes.yaml");
    assert_says(pods, "updateStrategy: { type: OnDelete");
    assert_says(
        pods.split_once("PodDisruptionBudget").unwrap().1,
        "maxUnavailable: 1",
    );
}

#[test]
fn a_mistake_is_named_by_its_key() {
    let with = |line: &str| format!("{line}\n{EXAMPLE}");
    for (file, words) in [
        (
            with("gatewys = 2"),
            "no key `gatewys`; did you mean `gateways`?",
        ),
        (with("colour = 2"), "no key `colour`"),
        (with("gateways = 0"), "'0' for `gateways`"),
        (
            with("gateways = 1.5"),
            "`gateways`: write a string or a whole number",
        ),
        (
            with("gateways = [1, 2]"),
            "`gateways` cannot be used multiple times",
        ),
        (with("insecure = 'yes'"), "`insecure`: write true or false"),
        (with("guests = 'maybe'"), "'maybe' for `guests`"),
        (with("no_mark = true"), "`no_mark`"),
        (with("gateways = "), "line 1"),
        (
            EXAMPLE.replace("0.0.0.0:7001", "everywhere"),
            "'everywhere' for `listen`",
        ),
        (EXAMPLE.replace("audience =", "# "), "`audience`"),
        (EXAMPLE.replace("name =", "# "), "`name`"),
    ] {
        let complaint = complaint(&file, &[]);
        assert_says(&complaint, "node.toml");
        assert_says(&complaint, words);
    }
}
