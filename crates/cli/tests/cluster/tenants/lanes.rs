//! Watchers who share a thread with a costly one.

use std::sync::mpsc;
use std::thread;

use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe};
use reprise_types::{Error, ErrorCode, QueryId, RequestId, Visibility, wire};
use serde_json::json;

use super::fullness::notes;
use super::{ask, module_with};
use crate::rig::{Socket, Stage, wait_until};

const LAST_NOTE: &str = "the last note";

/// Reads until the last note has come. `loading` is dropped once the view has.
fn watch(mut socket: Socket, view: Vec<String>, loading: mpsc::Sender<()>) -> Result<(), Error> {
    socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add: (0..).map(QueryId).zip(view).collect(),
        remove: Vec::new(),
        resume_from: None,
    })));
    let mut loading = Some(loading);
    loop {
        for message in socket.receive() {
            match message {
                ServerMessage::Closing(error) => return Err(error),
                ServerMessage::Subscribed { result, .. } => drop((result?, loading.take())),
                ServerMessage::Update { delta, .. }
                    if String::from_utf8_lossy(&delta).contains(LAST_NOTE) =>
                {
                    return Ok(());
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_lane_that_holds_up_an_upgrade_closes_its_costly_watcher_and_no_other() {
    // With so little time for prompt watchers, a few share the other threads as thousands would.
    let mut stage = Stage::of_size(1, "bank", &["bank"], &["--", "--view-work-us=1"]);
    stage.worlds = vec!["notes"];
    let post = |path: &str, body: &[u8]| {
        let request = format!("POST worlds/notes/{path}");
        ask(&stage, &stage.token, &request, body).success().unwrap();
    };
    let publish = |functions| {
        post(
            "publish",
            &module_with(
                &notes(Visibility::Public, 0, 0),
                &"(func)".repeat(functions),
            ),
        );
    };
    let write = |count: u32, text: &str| {
        let rows = (0..count).map(|id| json!({"id": id, "text": text}).to_string());
        post("import/note", String::from_iter(rows).as_bytes());
    };
    publish(0);

    let mut attempts = 1..;
    wait_until("an upgrade to meet a long round", || {
        write(1000, "");
        let honest = |it| vec![format!("SELECT * FROM note WHERE id < {}", 10 + it)];
        let idle = |it| format!("SELECT * FROM note WHERE id < {it} AND text LIKE '%y_z'");
        let views = (0..12)
            .map(honest)
            .chain([Vec::from_iter((9000..9400).map(idle))]);
        let (loading, loaded) = mpsc::channel();
        let join = |(view, loading)| {
            let socket = Socket::welcomed(&stage, 0);
            thread::spawn(move || watch(socket, view, loading))
        };
        let mut watchers = Vec::from_iter(views.zip(std::iter::repeat(loading)).map(join));
        loaded.recv().unwrap_err();

        write(1000, &"x".repeat(1000));
        publish(attempts.next().unwrap());
        write(1, &format!("{LAST_NOTE}: y-z"));

        // On a busy machine, any of them may be closed because the copy lags.
        let is_blamed = |it: &Error| it.code == ErrorCode::Throttled;
        let costly = watchers.pop().unwrap();
        for watcher in watchers {
            assert_eq!(watcher.join().unwrap().err().filter(is_blamed), None);
        }
        costly.join().unwrap().is_err_and(|it| is_blamed(&it))
    });
}
