//! A real S3 server on loopback: s3rver, which `./x` installs from npm.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;

/// It prints its port, and ends when its standard input does, even if the test is killed.
const SERVE: &str = "
    const [directory, port] = process.argv.slice(1);
    const configureBuckets = [{ name: 'backups' }];
    const options = { address: '127.0.0.1', port: +port, silent: true, directory, configureBuckets };
    new (require('s3rver'))(options).run().then((address) => console.log(address.port));
    process.stdin.on('end', () => process.exit()).resume();
";

pub(crate) struct S3 {
    folder: TempDir,
    port: u16,
    process: Option<Child>,
}

impl S3 {
    pub(crate) const PLACE: &str = "s3://backups/studio";

    pub(crate) fn start() -> Self {
        let mut server = Self {
            folder: TempDir::new().unwrap(),
            port: reprise_harness::Servers::free_ports(1).unwrap()[0],
            process: None,
        };
        server.restart();
        server
    }

    /// What tells `reprise` where it is.
    pub(crate) fn variables(&self) -> [(&'static str, String); 5] {
        [
            ("REPRISE_ARCHIVE", Self::PLACE.to_owned()),
            ("AWS_ENDPOINT", format!("http://127.0.0.1:{}", self.port)),
            ("AWS_ALLOW_HTTP", "true".to_owned()),
            ("AWS_ACCESS_KEY_ID", "S3RVER".to_owned()),
            ("AWS_SECRET_ACCESS_KEY", "S3RVER".to_owned()),
        ]
    }

    pub(crate) fn restart(&mut self) {
        let mut node = Command::new("node");
        node.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
        // Its tokens for long listings use a cipher that OpenSSL 3 has put aside.
        node.args([
            "--openssl-legacy-provider",
            "--input-type=commonjs",
            "--eval",
            SERVE,
        ]);
        node.arg(self.folder.path()).arg(self.port.to_string());
        let mut process = node
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();

        let first_line = BufReader::new(process.stdout.take().unwrap())
            .lines()
            .next();
        self.process = Some(process);
        assert!(first_line.is_some(), "s3rver did not start; run `npm ci`");
    }

    pub(crate) fn stop(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill().and_then(|()| process.wait());
        }
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        self.stop();
    }
}
