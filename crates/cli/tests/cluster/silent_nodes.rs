//! Lists of URLs in which some answer nothing, not even with a reset, as when their machines are gone.

use std::io::Read;
use std::net::TcpListener;
use std::process::Command;

use reprise_client::{Config, Match};

use crate::matches::match_makers;
use crate::rig::{Stage, assert_says, finish, output};

/// A port whose connections are never taken up.
struct SilentNode(TcpListener);

impl SilentNode {
    fn new() -> Self {
        Self(TcpListener::bind("127.0.0.1:0").unwrap())
    }

    fn url(&self) -> String {
        format!("http://{}", self.0.local_addr().unwrap())
    }

    /// What has been sent to it.
    fn requests(&self) -> String {
        self.0.set_nonblocking(true).unwrap();
        let mut sent = Vec::new();
        while let Ok((mut stream, _)) = self.0.accept() {
            stream.set_nonblocking(true).unwrap();
            // It may still be open, and has then been read as far as it goes.
            _ = stream.read_to_end(&mut sent);
        }
        String::from_utf8(sent).unwrap()
    }
}

/// Only a request for the match is waited for until it times out.
#[test]
fn no_client_asks_a_silent_node_for_a_match() {
    let stage = Stage::of_size(1, "mischief", &["arena"], &[]);
    stage.order("world template arena");
    let silent = [(); 3].map(|()| SilentNode::new());
    let urls = Vec::from_iter(silent.iter().map(SilentNode::url).chain(stage.urls.clone()));
    let folder = tempfile::tempdir().unwrap();
    let makers = match_makers(folder.path());

    for key in ["one", "two", "three"] {
        let config = Config::new(&urls).token(&stage.token);
        finish(Match::create(&config, "arena", key)).unwrap();
        for (runner, program) in &makers {
            let arguments = [&*urls.join(","), &stage.token, "arena", key];
            let printed = output(Command::new(runner).arg(program).args(arguments));
            assert_says(printed.unwrap(), &format!("arena--{key} on"));
        }
    }

    let requests = String::from_iter(silent.iter().map(SilentNode::requests));
    assert!(!requests.contains("PUT"), "{requests}");
    assert_says(requests, "GET /v1/alive");
}
