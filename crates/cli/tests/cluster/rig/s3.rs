//! A mock of S3 on loopback: moto, which `./x` installs from PyPI.

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

/// The access key of a test's store, and its secret.
pub(super) const KEY: &str = "test";

/// What tells `reprise` of the store on this port.
pub(super) fn variables(port: u16) -> [(&'static str, String); 5] {
    [
        ("REPRISE_ARCHIVE", "s3://backups/studio".to_owned()),
        ("AWS_ENDPOINT", format!("http://127.0.0.1:{port}")),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("AWS_ACCESS_KEY_ID", KEY.to_owned()),
        ("AWS_SECRET_ACCESS_KEY", KEY.to_owned()),
    ]
}

pub(crate) struct S3 {
    port: u16,
    /// It ends when its standard input does, even if the test is killed.
    process: Child,
    replies: Lines<BufReader<ChildStdout>>,
}

impl S3 {
    pub(crate) fn start() -> Self {
        Self::slow(0)
    }

    /// It takes this long to store each piece of a snapshot.
    pub(crate) fn slow(seconds: u32) -> Self {
        let port = reprise_harness::free_ports(1).unwrap()[0];
        let python = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../s3/bin/python");
        let mut command = Command::new(python);
        command.args(["-c", include_str!("s3.py"), &port.to_string()]);
        command.arg(seconds.to_string());
        let process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut process = process.expect("`./x test` has installed the S3 server");

        let replies = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut server = Self {
            port,
            process,
            replies,
        };
        server.expect("up");
        server
    }

    /// What tells `reprise` where it is.
    pub(crate) fn variables(&self) -> [(&'static str, String); 5] {
        variables(self.port)
    }

    /// It refuses connections, and keeps its files.
    pub(crate) fn go_down(&mut self) {
        self.toggle("down");
    }

    pub(crate) fn come_back(&mut self) {
        self.toggle("up");
    }

    /// From now on it tells five requests in a row of every twenty to slow down.
    pub(crate) fn throttle(&mut self) {
        self.enter("throttle");
    }

    /// From now on it answers no listing of pieces. Returns once one is waiting.
    pub(crate) fn hold_listings(&mut self) {
        self.enter("hold");
    }

    fn enter(&mut self, mode: &str) {
        writeln!(self.process.stdin.as_ref().unwrap(), "{mode}").unwrap();
        self.expect("done");
    }

    fn toggle(&mut self, state: &str) {
        writeln!(self.process.stdin.as_ref().unwrap()).unwrap();
        self.expect(state);
    }

    fn expect(&mut self, state: &str) {
        assert_eq!(self.replies.next().unwrap().unwrap(), state);
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
