//! What one player, or the holder of one token, cannot do to the others.

mod addresses;
mod amplification;
mod bodies;
mod crowding;
mod entries;
mod fullness;
mod grants;
mod guests;
mod hidden;
mod holding;
mod importing;
mod lanes;
mod large_modules;
mod memory;
mod modules;
mod reads;
mod receipts;
mod uncounted;
mod watching;

use reprise_harness::Response;
use reprise_types::{Data, Reducer, Schema, Trigger, Type, wire};

use crate::rig::{Stage, output};

/// Issues a token that may write.
fn tenant(stage: &Stage, name: &str, arguments: &[&str]) -> String {
    let mut command = stage.command();
    command.args(["token", "issue", name, "--write"]);
    output(command.args(arguments)).unwrap().trim().to_owned()
}

fn guest(stage: &Stage) -> String {
    let guest = ask(stage, "", "POST guest", b"").success().unwrap();
    guest["token"].as_str().unwrap().to_owned()
}

/// Sends a request such as `DELETE worlds/bank`, until the answer is final.
#[track_caller]
fn ask(stage: &Stage, token: &str, request: &str, body: &[u8]) -> Response {
    let (method, path) = request.split_once(' ').unwrap();
    let deletes_world =
        method == "DELETE" && path.starts_with("worlds/") && path.matches('/').count() == 1;
    stage.insist([0], |node| match deletes_world {
        true => stage.http_with_nonce(node, method, path, token, body),
        false => stage.http(node, method, path, token, body),
    })
}

/// Publishes a world whose call lasts ten seconds, and which node 0 will run on an `executor` thread.
/// It goes through another node, because a world that has just answered a node's client runs on that node's shard.
fn publish_long_call(stage: &Stage, token: &str, world: &str) {
    let path = format!("worlds/{world}/publish?ceiling_us=10000000");
    let module = spinning_module(10_000_000, "");
    let answer = stage.insist([1], |node| stage.http(node, "POST", &path, token, &module));
    answer.success().unwrap();
}

/// Calls `spin`, and again only if the node says that it could not begin it.
fn spin(stage: &Stage, token: &str, world: &str) {
    let path = format!("worlds/{world}/call/spin");
    crate::rig::wait_until("the call to be taken", || {
        !(stage.http(0, "POST", &path, token, b"")).is_ok_and(|it| it.status == 503)
    });
}

/// A module whose one reducer, `spin`, loops over a slow instruction. It also has `functions`.
fn spinning_module(budget_us: u32, functions: &str) -> Vec<u8> {
    module_with(&spinning_schema(budget_us), functions)
}

fn spinning_schema(budget_us: u32) -> Schema {
    let spin = Reducer {
        name: "spin".into(),
        trigger: Trigger::Owner,
        parameters: Vec::new(),
        returns: Type::UNIT,
        budget_us: Some(budget_us),
    };
    Schema {
        tables: Vec::new(),
        reducers: vec![spin],
    }
}

/// A module that declares anything, and loops in every reducer.
pub(crate) fn module_with(schema: &Schema, functions: &str) -> Vec<u8> {
    let spin = "(loop (f64.store (i32.const 4096) (f64.sqrt (f64.load (i32.const 4096)))) (br 0))";
    assemble(schema, &[], spin, functions)
}

/// A module whose one reducer, `give`, returns a list of 65,000 `item`s that each pack to a byte.
fn giving_module(item: Type) -> Vec<u8> {
    let give = Reducer {
        name: "give".into(),
        trigger: Trigger::Anyone,
        parameters: Vec::new(),
        returns: Type::List(Box::new(item)),
        budget_us: None,
    };
    let schema = Schema {
        tables: Vec::new(),
        reducers: vec![give],
    };
    let value = vec![0u8; 65_000].to_packed();
    let finish = format!(
        "(call $finish (i32.const 0) (i32.const 0) (i32.const {}))",
        value.len()
    );
    assemble(&schema, &value, &finish, "")
}

/// Its memory begins with `data`, and every reducer does `call`.
fn assemble(schema: &Schema, data: &[u8], call: &str, functions: &str) -> Vec<u8> {
    let schema = wire::encode(schema);
    let (start, length) = (data.len(), schema.len());
    let pages = (start + length).div_ceil(64 << 10);
    let data = String::from_iter(
        data.iter()
            .chain(&schema)
            .map(|byte| format!("\\{byte:02x}")),
    );
    let module = format!(
        r#"(module
            (import "reprise_v1" "finish" (func $finish (param i32 i32 i32)))
            (import "reprise_v1" "upsert" (func $upsert (param i32 i32 i32) (result i32)))
            (import "reprise_v1" "emit" (func $emit (param i32 i32 i32)))
            (memory (export "memory") {pages}) (table 1 funcref) (data (i32.const 0) "{data}")
            (func (export "reprise_describe")
                (call $finish (i32.const 0) (i32.const {start}) (i32.const {length})))
            (func (export "reprise_call") (param i32 i32) {call})
            {functions})"#
    );
    wat::parse_str(module).unwrap()
}

/// The most memory that a node has ever had, in megabytes.
fn peak_megabytes(stage: &Stage, node: usize) -> u64 {
    status_megabytes(stage, node, "VmHWM:")
}

fn status_megabytes(stage: &Stage, node: usize, field: &str) -> u64 {
    let path = format!("/proc/{}/status", stage.pid(node).unwrap());
    let status = std::fs::read_to_string(path).unwrap();
    let (_, rest) = status.split_once(field).unwrap();
    let kilobytes: u64 = rest.split_whitespace().next().unwrap().parse().unwrap();
    kilobytes >> 10
}
