//! Calls, results and receipts that meet an upgrade which would misread them.

use std::sync::atomic::{AtomicBool, Ordering};

use reprise_builder::bundled_module;
use reprise_types::input::Invocation;
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{Answer, ErrorCode, Position, Sequence, wire};
use serde_json::{Value as Json, json};

use crate::rig::{NODES, Socket, Stage, find, wait_until};

fn upgrade(stage: &Stage, version: u8) {
    let module = bundled_module(&format!("payroll-{version}")).unwrap();
    stage.publish(stage.world(), &module).unwrap();
}

fn count(stage: &Stage, rows: &str) -> u64 {
    let found = stage.rows(&format!("SELECT COUNT(*) AS n FROM {rows}"));
    found[0]["n"].as_u64().unwrap()
}

fn pay(socket: &mut Socket, sequence: u64, arguments: [u8; 2]) {
    socket.send(wire::encode(&ClientMessage::Call {
        sequence: Sequence(sequence),
        acknowledged: Sequence(sequence - 1),
        invocation: Invocation {
            reducer: "pay".into(),
            arguments: arguments.to_vec().into(),
        },
    }));
}

fn next<T>(socket: &mut Socket, wanted: impl Fn(ServerMessage) -> Option<T>) -> T {
    let mut messages = std::iter::repeat_with(|| socket.receive()).flatten();
    messages.find_map(wanted).unwrap()
}

fn reply(socket: &mut Socket) -> Answer {
    next(socket, |message| match message {
        ServerMessage::Reply { answer, .. } => Some(answer),
        _ => None,
    })
}

fn switch(socket: &mut Socket) -> Position {
    next(socket, |message| match message {
        ServerMessage::Upgraded(it) => Some(it.position),
        _ => None,
    })
}

#[test]
fn calls_by_name_succeed_through_upgrades_that_swap_their_parameters() {
    let stage = Stage::with("payroll-1");
    let is_over = AtomicBool::new(false);
    let play = |player: usize| {
        let mut answers = Vec::new();
        while !is_over.load(Ordering::Relaxed) {
            let (arguments, key) = (
                json!({"payer": 1, "payee": 2}),
                format!("{player} {}", answers.len()),
            );
            let call = |node| stage.call(node, stage.world(), "pay", &arguments, Some(&key));
            answers.push(stage.insist([player % 3], call).body);
        }
        answers
    };

    let answers: Vec<Json> = std::thread::scope(|scope| {
        let players = Vec::from_iter((0..9).map(|it| scope.spawn(move || play(it))));
        let upgrades = scope
            .spawn(|| [2, 1, 2, 1].map(|it| upgrade(&stage, it)))
            .join();
        is_over.store(true, Ordering::Relaxed);
        upgrades.unwrap();
        players
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    });

    assert_eq!(answers.iter().find(|it| it["value"] != 1), None);
    assert_eq!(count(&stage, "payment"), answers.len() as u64);
    assert_eq!(count(&stage, "payment WHERE payer = 2"), 0);
}

#[test]
fn a_sockets_call_of_a_changed_reducer_runs_only_once_its_client_has_read_of_the_change() {
    let stage = Stage::with("payroll-1");
    let [mut current, mut older] = [0, 1].map(|node| Socket::welcomed(&stage, node));
    upgrade(&stage, 2);
    let [position, _] = [&mut current, &mut older].map(switch);

    for socket in [&mut current, &mut older] {
        pay(socket, 1, [1, 2]);
        let answer = reply(socket);
        let is_outdated =
            matches!(&answer, Answer::Refused(it) if it.code == ErrorCode::OutdatedClient);
        assert!(is_outdated, "{answer:?}");
    }
    current.send(wire::encode(&ClientMessage::Adopted { position }));
    pay(&mut current, 2, [2, 1]);
    pay(&mut older, 2, [2, 1]);

    assert!(matches!(reply(&mut current), Answer::Ran(_)));
    assert_eq!(older.last_words().code, ErrorCode::Unavailable);
    assert_eq!(
        stage.rows("SELECT payer FROM payment"),
        json!([{"payer": 1}])
    );
}

#[test]
fn a_keyed_retry_gets_its_first_value_whatever_an_upgrade_has_made_of_its_reducer() {
    let stage = Stage::with("payroll-1");
    let call = |reducer: &str, arguments: Json, key: &str| {
        let attempt = |node| stage.call(node, stage.world(), reducer, &arguments, Some(key));
        let response = stage.insist(NODES, attempt);
        (response.status, response.body)
    };
    let calls = || {
        [
            call("rent", json!({"amount": 5}), "may"),
            call("tip", json!({}), "thanks"),
            call("pay", json!({"payer": 1, "payee": 2}), "debt"),
        ]
    };
    let first = calls();
    assert_eq!(first.each_ref().map(|it| &it.1["value"]), [5, 7, 1]);

    upgrade(&stage, 2);

    assert_eq!(calls(), first);
    assert_eq!(
        call("pay", json!({"payee": 2, "payer": 1}), "debt"),
        first[2]
    );
    // This packs into the very bytes that the first did.
    assert_eq!(call("pay", json!({"payer": 2, "payee": 1}), "debt").0, 409);
    // A request that no schema took leaves its key free.
    assert_eq!(call("tip", json!({}), "june").0, 404);
    assert_eq!(call("rent", json!({"amount": "six"}), "june").0, 400);
    let june = call("rent", json!({"amount": 6}), "june");
    assert_eq!(
        call("rent", json!({"amount": 6, "note": null}), "june"),
        june
    );
    assert_eq!(count(&stage, "payment"), 4);
}

#[test]
fn a_keyed_import_is_not_made_again_after_its_table_has_changed() {
    let stage = Stage::with("payroll-1");
    let import = || {
        let url = format!("{}/v1/worlds/{}/import/purse", stage.urls[0], stage.world());
        let request = ureq::post(url).header("Authorization", format!("Bearer {}", stage.token));
        let response = request
            .header("Idempotency-Key", "staff")
            .send(r#"{"id": 1, "gold": 5}"#);
        match response {
            Err(ureq::Error::StatusCode(503 | 504)) => None,
            response => Some(response.unwrap().body_mut().read_to_string().unwrap()),
        }
    };
    let first = find("an answer", import);

    upgrade(&stage, 2);

    assert_eq!(find("an answer", import), first);
}

#[test]
fn a_job_visits_every_row_once_though_an_upgrade_widens_its_tables_key() {
    let stage = Stage::with("payroll-1");
    // It is compiled before the job begins.
    upgrade(&stage, 2);
    upgrade(&stage, 1);
    stage.run("hire", json!({"count": 1000}));
    stage.run("begin_payday", json!({}));

    upgrade(&stage, 2);
    wait_until("the job's end", || count(&stage, "payday") == 0);

    assert_eq!(count(&stage, "purse WHERE gold = 20"), 1000);
}

#[test]
fn a_new_ceiling_for_the_same_module_runs_no_upgrade_reducer() {
    let stage = Stage::with("payroll-1");
    let module = bundled_module("payroll-1").unwrap();
    let revision = |node| stage.copy(node, stage.world())["revision"].take();
    wait_until("the world to be revised", || revision(0).as_u64() > Some(1));

    let published = stage.post(0, "publish?ceiling_us=20000", &stage.token, &module);

    published.success().unwrap();
    assert_eq!(count(&stage, "gift"), 0);
}
