//! The binary as a person uses it, against real node processes.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;

struct Cluster {
    folder: TempDir,
    manifest: Value,
}

impl Cluster {
    fn with_bank() -> Self {
        let mut cluster = Self {
            folder: tempfile::tempdir().unwrap(),
            manifest: Value::Null,
        };
        cluster.manifest = cluster.run(&["cluster", "up", "--data", "."]).unwrap();
        let bank = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/bank");
        cluster.run(&["publish", bank]).unwrap();
        (cluster.run(&["call", "open", "first=1", "count=2", "balance=100"])).unwrap();
        cluster
    }

    fn url(&self) -> &str {
        self.manifest["nodes"][0]["url"].as_str().unwrap_or("")
    }

    fn token(&self) -> &str {
        self.manifest["token"].as_str().unwrap_or("")
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        command
            .current_dir(&self.folder)
            .arg("--json")
            .args(arguments);
        command
            .env("REPRISE_URL", self.url())
            .env("REPRISE_TOKEN", self.token());
        command.env("REPRISE_WORLD", "bank");
        command
    }

    /// What it printed, or the error that it printed.
    fn run(&self, arguments: &[&str]) -> Result<Value, Value> {
        let output = self.command(arguments).output().unwrap();
        let mut printed: Value = serde_json::from_slice(&output.stdout).unwrap();
        match output.status.success() {
            true => Ok(printed),
            false => Err(printed["error"].take()),
        }
    }

    fn balances(&self) -> Value {
        let query = "SELECT balance FROM account ORDER BY id";
        self.run(&["sql", query]).unwrap()["rows"].take()
    }

    fn post(&self, path: &str, token: &str, body: &[u8]) -> (u16, Value) {
        let request = ureq::post(format!("{}/v1/{path}", self.url()));
        let request = request.header("Authorization", format!("Bearer {token}"));
        let config = request.config().http_status_as_error(false).proxy(None);
        let mut response = config.build().send(body).unwrap();
        let answer = serde_json::from_reader(response.body_mut().as_reader());
        (response.status().as_u16(), answer.unwrap())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        _ = self.command(&["cluster", "down", "--data", "."]).output();
    }
}

const PAY: &[&str] = &[
    "call",
    "transfer",
    "from=1",
    "to=2",
    "amount=30",
    "--key=rent",
];

#[test]
fn a_keyed_call_runs_once_across_a_failover_and_a_full_restart() {
    let cluster = Cluster::with_bank();
    let first = cluster.run(PAY).unwrap();

    let epoch = cluster.run(&["status"]).unwrap()["epoch"].as_u64();
    assert!(cluster.run(&["failover"]).unwrap()["epoch"].as_u64() > epoch);
    assert_eq!(cluster.run(PAY).unwrap(), first);

    let down = cluster.run(&["cluster", "down", "--data", "."]);
    assert_eq!(down.unwrap(), json!({"stopped": 3}));
    cluster.run(&["cluster", "up", "--data", "."]).unwrap();
    assert_eq!(cluster.run(PAY).unwrap(), first);
    assert_eq!(
        cluster.balances(),
        json!([{"balance": 70}, {"balance": 130}])
    );
}

#[test]
fn a_subscriber_sees_the_rows_and_then_their_changes() {
    let cluster = Cluster::with_bank();
    let mut command = cluster.command(&["subscribe", "SELECT * FROM account WHERE id = 2"]);
    let mut subscriber = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(subscriber.stdout.take().unwrap()).lines();
    let mut next = || {
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        json!([line["change"], line["row"]["balance"]])
    };

    let before = next();
    cluster.run(PAY).unwrap();
    let after = next();
    subscriber.kill().unwrap();
    subscriber.wait().unwrap();
    assert_eq!(
        [before, after],
        [json!(["insert", 100]), json!(["update", 130])]
    );
}

#[test]
fn bad_requests_get_their_own_errors_and_change_nothing() {
    let cluster = Cluster::with_bank();
    let guest = cluster.post("guest", "none", b"").1["token"].take();
    let (admin, guest) = (cluster.token(), guest.as_str().unwrap());
    let huge = " ".repeat(4 << 20);
    let overdraft = r#"{"from": 1, "to": 2, "amount": 500}"#;

    for (path, token, body, status, code) in [
        (
            "bank/call/transfer",
            guest,
            overdraft,
            422,
            "reducer_failed",
        ),
        ("bank/call/transfer", guest, "{", 400, "bad_arguments"),
        ("bank/call/transfer", guest, "", 400, "bad_arguments"),
        ("bank/call/transfer", guest, &huge, 413, "too_large"),
        ("bank/call/transfer", "forged", "", 401, "unauthenticated"),
        ("bank/call/steal", guest, "", 404, "unknown_reducer"),
        ("bank/sql", guest, "SELEKT", 400, "bad_query"),
        ("bank/sql?freshness=soon", guest, "", 400, "malformed"),
        ("bank/publish", guest, &huge, 403, "forbidden"),
        ("bank/publish", admin, "not a module", 400, "bad_module"),
        ("bank/rob", admin, "", 404, "unknown_path"),
        ("mint/call/open", admin, "", 404, "unknown_world"),
    ] {
        let (got, answer) = cluster.post(&format!("worlds/{path}"), token, body.as_bytes());
        assert_eq!(
            (got, &answer["error"]["code"]),
            (status, &json!(code)),
            "{path}"
        );
    }
    assert_eq!(
        cluster.balances(),
        json!([{"balance": 100}, {"balance": 100}])
    );
}

#[test]
fn a_second_process_cannot_have_a_nodes_folder() {
    let cluster = Cluster::with_bank();
    let words = cluster.manifest["nodes"][0]["command"].as_array().unwrap();
    let words: Vec<_> = words.iter().filter_map(Value::as_str).collect();

    let refusal = cluster.run(&words[1..]).unwrap_err();
    assert!(refusal["message"].to_string().contains("another process"));
    cluster.run(PAY).unwrap();
}
