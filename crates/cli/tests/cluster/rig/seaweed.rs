//! A real object store on loopback: SeaweedFS, which `./x` installs from conda-forge.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::json;
use tempfile::TempDir;

use super::s3::{KEY, variables};
use super::wait_until;

const PORT_FLAGS: [&str; 8] = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
];
/// Runs its arguments until its standard input ends, which it does even if the test is killed.
const WATCHDOG: &str = r#""$@" >weed.log 2>&1 & read -r _; kill -9 $!; wait"#;

pub(crate) struct Seaweed {
    port: u16,
    watchdog: Child,
    _folder: TempDir,
}

impl Seaweed {
    pub(crate) fn start() -> Self {
        let weed = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../seaweedfs/bin/weed");
        assert!(weed.exists(), "`./x test` installs SeaweedFS");
        let folder = TempDir::new().unwrap();
        let credentials = json!([{"accessKey": KEY, "secretKey": KEY}]);
        let user = json!({"name": "studio", "credentials": credentials, "actions": ["Admin"]});
        let users = json!({"identities": [user]}).to_string();
        fs::write(folder.path().join("users.json"), users).unwrap();

        let ports = reprise_harness::free_ports(PORT_FLAGS.len()).unwrap();
        let port_flags = PORT_FLAGS.iter().zip(&ports);
        let mut command = Command::new("sh");
        command.args(["-c", WATCHDOG, "sh"]).arg(weed);
        command.args(["server", "-dir=.", "-s3", "-s3.config=users.json"]);
        command.args([
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-s3.ip.bind=127.0.0.1",
        ]);
        command.args(["-master.telemetry=false", "-s3.port.iceberg=0"]);
        command.args(["-master.peers=none", "-master.volumeSizeLimitMB=64"]);
        command.args(["-volume.max=100", "-volume.minFreeSpace=0"]);
        command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        command.args(port_flags.map(|(flag, port)| format!("-{flag}={port}")));
        command.current_dir(folder.path()).stdin(Stdio::piped());
        let store = Self {
            port: ports[0],
            watchdog: command.spawn().unwrap(),
            _folder: folder,
        };

        // An administrator's first write makes the bucket.
        let bucket = reprise_server::open_bucket_with("s3://backups", &store.variables()).unwrap();
        wait_until("SeaweedFS", || bucket.put("ready", "yes".into()).is_ok());
        store
    }

    /// What tells `reprise` where it is.
    pub(crate) fn variables(&self) -> [(&'static str, String); 5] {
        variables(self.port)
    }
}

impl Drop for Seaweed {
    /// Waiting closes the watchdog's standard input.
    fn drop(&mut self) {
        _ = self.watchdog.wait();
    }
}
