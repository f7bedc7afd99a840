//! Clients whose request for a match is at a node when its machine dies.

use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use reprise_client::{Config, Match};

use crate::in_doubt::pretend;
use crate::matches::match_makers;
use crate::rig::{PATIENCE, assert_says, finish, output};

const MADE: &str = r#"{"name":"arena--one","urls":[]}"#;
const TOO_LATE: &str = r#"{"error":{"code":"forbidden","message":"no other node was asked"}}"#;
/// A client gives a request up after 7 s.
const NEARLY_TIMED_OUT: Duration = Duration::from_millis(6500);

/// The first of these to be asked for a match answers no more probes, and refuses at the last moment.
fn nodes_of_which_one_dies() -> [String; 3] {
    let dead = Arc::new(OnceLock::new());
    [0, 1, 2].map(|number| {
        let dead = dead.clone();
        pretend(move |head| match head.starts_with("PUT") {
            true if *dead.get_or_init(|| number) == number => {
                thread::sleep(NEARLY_TIMED_OUT);
                (403, TOO_LATE)
            }
            false if dead.get() == Some(&number) => {
                thread::sleep(PATIENCE);
                (200, MADE)
            }
            _ => (200, MADE),
        })
    })
}

#[test]
fn no_client_waits_out_a_request_whose_node_has_died() {
    let config = Config::new(nodes_of_which_one_dies()).token("pass");
    finish(Match::create(&config, "arena", "one")).unwrap();

    let folder = tempfile::tempdir().unwrap();
    for (runner, program) in match_makers(folder.path()) {
        let urls = nodes_of_which_one_dies().join(",");
        let arguments = [&*urls, "pass", "arena", "one"];
        let printed = output(Command::new(runner).arg(program).args(arguments));
        assert_says(printed.unwrap(), "arena--one on");
    }
}
