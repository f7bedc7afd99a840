//! A node that is told to stop ends, and fails no request that it has taken or that another node passes on.

use std::io::{Read, Write, pipe};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::proxies::Running;
use crate::rig::{NODES, Newcomer, Stage, find, read_status, send_raw, wait_until};

fn ask_to_stop(pid: u32) {
    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), Signal::TERM).unwrap();
}

#[test]
fn it_ends_though_nothing_reads_its_log() {
    let mut stage = Stage::with("mischief");
    stage.terminate(0).unwrap();
    let (_unread, mut full) = pipe().unwrap();
    fcntl_setfl(&full, OFlags::NONBLOCK).unwrap();
    while full.write(b".").is_ok() {}
    fcntl_setfl(&full, OFlags::empty()).unwrap();
    let mut node = Running(stage.node_command(0).stderr(full).spawn().unwrap());
    stage.wait_until_ready(0);

    ask_to_stop(node.0.id());

    assert!(find("the node to end", || node.0.try_wait().unwrap()).success());
}

#[test]
fn it_finishes_an_answer_that_it_has_begun() {
    let mut stage = Stage::with("mischief");
    (0..16).for_each(|it| stage.add_scores(it * 2000..(it + 1) * 2000));
    let sql = "SELECT * FROM score";
    let request = format!(
        "POST /v1/worlds/mischief/sql HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{sql}",
        stage.token,
        sql.len()
    );
    let mut stream = find("the answer to begin", || {
        let stream = send_raw(&stage.urls[0], request.as_bytes());
        (read_status(&stream).ok()? == 200).then_some(stream)
    });

    ask_to_stop(stage.pid(0).unwrap());
    // A node that would not wait has gone long before this is over. One that does gives up only at its deadline.
    thread::sleep(Duration::from_secs(1));

    let mut rest = Vec::new();
    _ = stream.read_to_end(&mut rest);
    let is_whole = String::from_utf8_lossy(&rest)
        .matches("\"ticket\":")
        .count()
        == 32_000;
    if !is_whole {
        wait_until("the node to say that its time ran out", || {
            stage
                .log(0)
                .unwrap()
                .contains("not every answer has been sent")
        });
    }
    // The stage would take a node that has already ended for one that has died.
    stage.kill(0).unwrap();
}

/// A busy machine may refuse the call, or let it time out, so this waits for one undisturbed go.
#[test]
fn it_waits_for_a_slow_call_as_long_as_a_running_node_would() {
    let mut stage = Stage::with("mischief");
    let request = format!(
        "POST /v1/worlds/mischief/call/context HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: 2\r\n\r\n{{}}",
        stage.token
    );

    wait_until("a call to outlast the hand-over", || {
        NODES.iter().for_each(|&node| stage.wait_to_serve(node));
        (1..3).for_each(|node| stage.pause(node).unwrap());
        let stream = send_raw(&stage.urls[0], request.as_bytes());
        thread::sleep(Duration::from_millis(100));
        ask_to_stop(stage.pid(0).unwrap());
        thread::sleep(Duration::from_millis(3600));
        (1..3).for_each(|node| stage.resume(node).unwrap());

        let status = read_status(&stream);
        println!("the answer was {status:?}");
        wait_until("the node to end", || stage.has_died(0).unwrap());
        stage.restart(0).unwrap();
        status.is_ok_and(|it| it == 200)
    });
}

#[test]
fn a_call_that_a_stopping_voter_turns_down_is_passed_to_another() {
    let mut stage = Stage::with("mischief");
    let node = Newcomer::reader(&stage);
    let (is_over, ran) = (AtomicBool::new(false), AtomicU64::new(0));
    let api = &node.api;
    let call = || {
        let mut refusals = Vec::new();
        let began = std::time::Instant::now();
        while !is_over.load(Relaxed) && began.elapsed() < crate::rig::PATIENCE {
            let answer = api.call(0, "mischief", "bump", &json!({"name": "own"}), None);
            match answer.and_then(|it| it.success()) {
                Ok(_) => _ = ran.fetch_add(1, Relaxed),
                Err(refusal) => refusals.push(format!("{refusal:#}")),
            }
        }
        refusals
    };

    let refusals = thread::scope(|scope| {
        let callers = [(); 8].map(|()| scope.spawn(call));
        wait_until("calls to run", || ran.load(Relaxed) > 50);
        for voter in NODES {
            stage.terminate(voter).unwrap();
            stage.restart(voter).unwrap();
            stage.wait_until_ready(voter);
        }
        is_over.store(true, Relaxed);
        callers.map(|it| it.join().unwrap()).concat()
    });

    // On a busy machine the other two may be unable to serve as well, and their word is then the one passed back.
    assert!(
        !refusals.iter().any(|it| it.contains("shutting down")),
        "{refusals:?}"
    );
    let counted = stage.run("bump", json!({"name": "own"})).as_u64().unwrap() - 1;
    let ran = ran.into_inner();
    assert!((ran..=ran + refusals.len() as u64).contains(&counted));
}

#[test]
fn a_node_goes_on_passing_calls_on_while_its_new_copy_catches_up() {
    let stage = Stage::with("mischief");
    (0..16).for_each(|it| stage.add_scores(it * 2000..(it + 1) * 2000));
    let node = Newcomer::reader(&stage);
    let order = |method, path| {
        stage
            .insist([0], |it| stage.http(it, method, path, &stage.token, b""))
            .success()
            .unwrap()
    };

    order("PUT", "worlds/mischief/copies/d");

    wait_until("the copy to be ready", || {
        let answer = node.api.call(0, "mischief", "context", &json!({}), None);
        assert!(!answer.is_ok_and(|it| it.status == 307));
        order("GET", "worlds/mischief/copies")["copies"][3]["ready"] == true
    });
}
