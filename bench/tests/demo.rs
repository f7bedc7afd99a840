//! The demo, from what it prints to what it leaves behind.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use reprise_harness::{Cluster, wait_for};

/// Only a test that is going to fail waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

#[test]
fn its_console_has_a_log_and_a_history_and_its_archive_goes_when_it_is_killed() {
    let mut demo = Command::new(env!("CARGO_BIN_EXE_reprise-bench"));
    demo.args(["demo", "--players", "20", "--seconds", "300"]);
    let mut demo = demo.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    let mut word = |mark: &str, place| {
        let line = lines.find(|it| it.as_ref().unwrap().contains(mark));
        let line = line.unwrap().unwrap();
        line.split_whitespace().nth(place).unwrap().to_owned()
    };
    let cluster = Cluster {
        urls: vec![word("/console/", 0).replace("/console/", "")],
        token: word("token:", 1),
        binary: PathBuf::new(),
        authority: None,
    };
    let node = std::fs::read_to_string(format!("/proc/{}/cmdline", word("kill -9", 2))).unwrap();
    let mut arguments = node.split('\0').skip_while(|it| *it != "--archive");
    let archive = PathBuf::from(arguments.nth(1).unwrap());

    for (page, list) in [("logs", "lines"), ("history", "transactions")] {
        let path = format!("worlds/lanternfall/{page}");
        let first = || {
            let answer = cluster.http(0, "GET", &path, &cluster.token, &[]).ok()?;
            answer.body[list].get(0).cloned()
        };
        wait_for(page, PATIENCE, first).unwrap();
    }
    demo.kill().unwrap();
    demo.wait().unwrap();

    wait_for("the archive to go", PATIENCE, || {
        (!archive.exists()).then_some(())
    })
    .unwrap();
}
