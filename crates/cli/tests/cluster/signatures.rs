//! Calls, results and receipts that meet an upgrade which would misread them.

use std::sync::atomic::{AtomicBool, Ordering};

use reprise_builder::bundled_module;
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::{Action, Batch, Input, Invocation, Keyed, Origin, Restoration};
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{
    Answer, Blob, BootId, Bytes, Data, ErrorCode, Identity, NodeId, Outcome, Position, Sequence,
    Signature, Timestamp, Type, wire,
};
use reprise_world::{Output, World};
use serde_json::{Value as Json, json};

use crate::rig::{NODES, Socket, Stage, find, wait_until};

pub(crate) fn upgrade(stage: &Stage, version: u8) {
    let module = bundled_module(&format!("payroll-{version}")).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, module).unwrap();
    // Each version converts the purses' ids back to the other's type.
    let (path, world) = (file.path().display(), stage.world());
    stage.order(&format!(
        "publish {path} --world {world} --break-clients --reuse purse.id"
    ));
}

pub(crate) fn count(stage: &Stage, rows: &str) -> u64 {
    let found = stage.rows(&format!("SELECT COUNT(*) AS n FROM {rows}"));
    found[0]["n"].as_u64().unwrap()
}

/// The status and the body of a keyed request's answer.
fn post(stage: &Stage, path: &str, key: &str, body: &[u8]) -> (u16, Json) {
    find("an answer", || {
        let request = ureq::post(format!("{}/v1/worlds/{path}", stage.urls[0]))
            .header("Authorization", format!("Bearer {}", stage.token))
            .header("Idempotency-Key", key);
        let request = request.config().http_status_as_error(false).build();
        let mut response = request.send(body).unwrap();
        let text = response.body_mut().read_to_string().unwrap();
        let answer = (response.status().as_u16(), text.parse().unwrap());
        Some(answer).filter(|it| !matches!(it.0, 503 | 504))
    })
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

pub(crate) fn next<T>(socket: &mut Socket, wanted: impl Fn(ServerMessage) -> Option<T>) -> T {
    let mut messages = std::iter::repeat_with(|| socket.receive()).flatten();
    messages.find_map(wanted).unwrap()
}

pub(crate) fn reply(socket: &mut Socket) -> Answer {
    next(socket, |message| match message {
        ServerMessage::Reply { answer, .. } => Some(answer),
        _ => None,
    })
}

/// There is none if the node tells its client to connect again, as one does that has been cut off.
pub(crate) fn switch(socket: &mut Socket) -> Option<Position> {
    next(socket, |message| match message {
        ServerMessage::Upgraded(it) => Some(Some(it.position)),
        ServerMessage::Closing(error) if error.code == ErrorCode::Unavailable => {
            eprintln!("the node closed a socket: {error}");
            Some(None)
        }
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
    let module = bundled_module("payroll-2").unwrap();
    let (stage, [mut current, mut older], position) =
        find("sockets that last until a switch", || {
            let stage = Stage::with("payroll-1");
            let mut sockets = [0, 1].map(|node| Socket::welcomed(&stage, node));
            // A socket answers pings only while it is read.
            let [first, second] = std::thread::scope(|scope| {
                let readers = sockets.each_mut().map(|it| scope.spawn(move || switch(it)));
                stage.publish(stage.world(), &module).unwrap();
                readers.map(|it| it.join().unwrap())
            });
            Some((stage, sockets, second.and(first)?))
        });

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
    assert!(
        matches!(reply(&mut older), Answer::Refused(it) if it.code == ErrorCode::OutdatedClient)
    );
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
    let stage = Stage::alone("payroll-1");
    let module = bundled_module("payroll-1").unwrap();
    let revision = |node| stage.copy(node, stage.world())["revision"].take();
    wait_until("the world to be revised", || revision(0).as_u64() > Some(1));

    let published = stage.post(0, "publish?ceiling_us=20000", &stage.token, &module);

    published.success().unwrap();
    assert_eq!(count(&stage, "gift"), 0);
}

#[test]
fn a_keyed_publish_gets_its_first_outcome_after_a_later_upgrade() {
    let stage = Stage::with("orchard-1");
    let revision = || stage.copy(0, stage.world())["revision"].as_u64();
    wait_until("the world to be revised", || revision() > Some(1));
    let publish = |name: &str| {
        let destroy = "destroy=scrap,tree.height";
        let path = format!("{}/publish?{destroy}", stage.world());
        post(&stage, &path, name, &bundled_module(name).unwrap())
    };
    // The first changes nothing. None of them could follow the last.
    let names = ["orchard-1", "orchard-2", "orchard-3", "orchard-4"];
    let first = names.map(publish);
    assert!(first.iter().all(|it| it.0 == 200), "{first:?}");

    assert_eq!(names.map(publish), first);

    let (path, unfit) = (format!("{}/publish", stage.world()), names[1]);
    let refusal = post(&stage, &path, "anew", &bundled_module(unfit).unwrap());
    assert_eq!(refusal.1["error"]["code"], "bad_module");
}

/// The steps of a restore of a new payroll.
fn restoration() -> Vec<Restoration> {
    let mut world = World::new(Runtime::new(Compilation::Serial).unwrap());
    let publish = Input::Keyed(Box::new(Keyed {
        origin: Origin {
            node: NodeId(1),
            boot: BootId(1),
            ticket: 1,
        },
        caller: Identity::OWNER,
        key: 1,
        action: Action::Publish {
            module: bundled_module("payroll-1").unwrap().into(),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: Vec::new(),
        },
    }));
    let batch = Batch::new(Timestamp(1), [0; 16], vec![publish]);
    world.apply(&batch, &mut Output::default()).unwrap();
    world.restoration(1 << 20).unwrap().collect()
}

/// A receipt for an import of one row into `purse`.
fn forged(key: &str, answer: Answer, returns: Bytes) -> Bytes {
    let hash = |text: &str| {
        let hash = blake3::hash(text.as_bytes());
        u128::from_le_bytes(*hash.as_bytes().first_chunk().unwrap())
    };
    let digest = Some(hash(r#"import "purse" {"gold":5,"id":1}"#));
    let receipt = (0_u128, answer, digest, None::<Signature>, Some(returns));
    let receipt = Blob(wire::encode(&receipt));
    let row = (Identity::OWNER, Identity(hash(key)), Timestamp(0), receipt);
    row.to_packed().into()
}

#[test]
fn a_receipt_that_a_restore_has_forged_harms_no_node() {
    let stage = Stage::with("payroll-1");
    let byte = Bytes::from(wire::encode(&Type::U8));
    let (position, result) = (Position(1), Ok(vec![7].into()));
    let ran = Answer::Ran(Outcome { position, result });
    let outdated = Answer::Refused(Signature::misfit("pay"));
    let receipts = [
        forged("outdated", outdated, byte.clone()),
        forged("long", ran.clone(), vec![0; 2000].into()),
        forged("typed", ran, byte),
    ];

    let mut statuses = Vec::new();
    for (number, mut step) in restoration().into_iter().enumerate() {
        let take = |key: String, step: &Restoration| {
            post(&stage, "forged/restore", &key, &wire::encode(step)).0
        };
        assert_eq!(take(number.to_string(), &step), 200);
        for (number, receipt) in receipts.iter().enumerate() {
            if let Restoration::Carry { receipts, .. } = &mut step {
                *receipts = vec![receipt.clone()];
                statuses.push(take(format!("receipt {number}"), &step));
            }
        }
    }
    let import = |key| post(&stage, "forged/import/purse", key, br#"{"id":1,"gold":5}"#);

    assert_eq!(import("outdated").0, 200);
    // No limit would bound the tree of an import's value.
    let omitted =
        "the call ran under an earlier module, and the type of its value is no longer known";
    assert_eq!(
        import("typed").1,
        json!({"position": 1, "value": null, "omitted": omitted})
    );
    assert_eq!(statuses, [400, 400, 200]);
}
