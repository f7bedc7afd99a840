//! What `docs/operate/security.md` promises, tried by those who would break it.

mod closed_worlds;
mod compilers;
mod confinement;
mod doors;
mod escaping;
mod guards;
mod intruder;
mod players;
mod reader_clients;
mod readers;
mod relay;
mod revoking;
mod rotation;
mod sign_in;
mod strangers;
mod tls;
mod tokens;

use reprise_client::{Client, Config};
use reprise_harness::Response;
use reprise_types::Error;

use crate::rig::{Stage, find, finish};

/// Sends a request such as `GET worlds/bank/status`, until the answer is final.
#[track_caller]
fn ask(stage: &Stage, node: usize, token: &str, request: &str, body: &str) -> Response {
    let (method, path) = request.split_once(' ').unwrap();
    stage.insist([node], |node| {
        stage.http(node, method, path, token, body.as_bytes())
    })
}

/// Why a client that must not be let in is not.
#[track_caller]
fn refusal(config: &Config, world: &str) -> Error {
    find("a lasting refusal", || {
        let error = finish(Client::connect(config.clone(), world)).unwrap_err();
        (!error.code.is_transient()).then_some(error)
    })
}
