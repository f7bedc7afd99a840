//! Work that a guest would have a node do before paying for it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;

use reprise_types::input::{Claim, Invocation};
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe, VERSION};
use reprise_types::{
    Answer, ErrorCode, Field, Index, QueryId, RequestId, Schema, Sequence, Table, TableKind, Type,
    Visibility, wire,
};
use serde_json::json;
use tempfile::TempDir;

use super::amplification::{publish_list_of, wide_struct};
use super::{ask, giving_module, guest, module_with, peak_megabytes};
use crate::rig::{Operator, Socket, Stage, assert_says, find, wait_until};

/// Why a view of these queries is refused, if it is, on a socket that stays open until it has been told.
fn refusal_of_view(stage: &Stage, count: u32, sql: impl Fn(u32) -> String) -> Option<ErrorCode> {
    let subscribe = wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add: (0..count).map(|id| (QueryId(id), sql(id))).collect(),
        remove: Vec::new(),
        resume_from: None,
    }));
    find("a lasting answer", || {
        let mut socket = Socket::welcomed(stage, 0);
        socket.send(subscribe.clone());
        let refusal = find("an answer", || {
            socket.receive().into_iter().find_map(|it| match it {
                ServerMessage::Subscribed { result, .. } => Some(result.err()),
                ServerMessage::Closing(error) => Some(Some(error)),
                _ => None,
            })
        });
        Some(refusal.map(|it| it.code)).filter(|it| !it.is_some_and(ErrorCode::is_transient))
    })
}

#[test]
fn a_view_is_bounded_by_the_size_of_its_plans_and_a_full_ordinary_one_fits() {
    let mut stage = Stage::with("bank");
    let listed = |count: u32| Vec::from_iter((0..count).map(|it| it.to_string())).join(",");
    let among = |count| format!("SELECT * FROM account WHERE id IN ({})", listed(count));
    let nest = |inner, _| format!("(SELECT id FROM account WHERE {inner}) BETWEEN id AND id");
    let nested = (0..8).fold(format!("id IN ({})", listed(1000)), nest);
    let nested = |_| format!("SELECT * FROM account WHERE {nested}");
    let too_costly = Some(ErrorCode::QueryTooCostly);

    assert_eq!(
        refusal_of_view(&stage, 4, nested),
        Some(ErrorCode::BadQuery)
    );
    assert_eq!(refusal_of_view(&stage, 200, |_| among(1000)), too_costly);
    let tests = (0..60).map(|it| format!(" AND (id > {it} OR id < 9999 AND balance = {it})"));
    let intricate = among(1000) + &String::from_iter(tests);
    assert_eq!(
        refusal_of_view(&stage, 40, |_| intricate.clone()),
        too_costly
    );
    assert_eq!(refusal_of_view(&stage, 1024, |_| among(100)), None);

    publish_list_of(&mut stage, wide_struct());
    let named = |id| format!("SELECT id, list FROM thing WHERE id = {id}");
    assert_eq!(refusal_of_view(&stage, 1000, named), too_costly);
    assert_eq!(refusal_of_view(&stage, 10, named), None);
}

#[test]
fn a_long_change_of_view_is_planned_in_turns_that_leave_time_for_others() {
    let stage = Stage::with("bank");
    let tests = (0..60).map(|it| format!(" AND (id = {it} OR balance <> {it})"));
    let sql = format!(
        "SELECT * FROM account WHERE id = 1{}",
        String::from_iter(tests)
    );
    let mut add = Vec::from_iter((0..100).map(|id| (QueryId(id), sql.clone())));
    add.push((QueryId(100), "?".into()));
    let mut frame = wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add,
        remove: Vec::new(),
        resume_from: None,
    }));
    wire::write(&mut frame, &ClientMessage::Ping);

    let is_pong_first = find("an answer", || {
        let mut socket = Socket::welcomed(&stage, 0);
        socket.send(frame.clone());
        match socket.receive()[0] {
            ServerMessage::Pong => Some(true),
            ServerMessage::Subscribed { .. } => Some(false),
            _ => None,
        }
    });
    assert!(is_pong_first);
}

/// Either query would take hours, if its patterns were tried on the long text for nothing.
#[test]
fn patterns_are_never_tried_on_a_hidden_row_and_are_paid_for_on_a_visible_one() {
    let mut stage = Stage::start_alone("mischief", &[], &[]);
    let columns = ["id", "box", "answers", "secrecy", "code"].map(|it| Field::new(it, Type::U32));
    let index = |place: u16| Index {
        name: format!("by_{place}"),
        columns: vec![place],
        unique: place == 0,
    };
    let mail = Table {
        name: "mail".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Rule("secrecy = 0 OR box = 7".into()),
        columns: [&columns[..], &[Field::new("text", Type::String)]].concat(),
        indexes: vec![index(0), index(1)],
        auto_increment: None,
    };
    let schema = Schema {
        tables: vec![mail],
        reducers: Vec::new(),
    };
    stage.publish("post", &module_with(&schema, "")).unwrap();
    stage.worlds = vec!["post"];
    let letter = |id: u32| {
        let text = "a".repeat(if id < 2 { 500_000 } else { 0 });
        let (place, secrecy) = (if id < 2 { 9 } else { id % 2 }, u32::from(id == 1));
        json!({"id": id, "box": place, "answers": id % 2, "secrecy": secrecy, "code": 5, "text": text})
    };
    let rows = String::from_iter((0..600).map(|id| letter(id).to_string()));
    (stage
        .post(0, "import/mail", &stage.token, rows.as_bytes())
        .success())
    .unwrap();

    let count_answers_to = |letter: u32| {
        let patterns = (0..14).map(|it| format!(" AND c.text NOT LIKE '%{it}_z'"));
        let sql = format!(
            "SELECT COUNT(*) FROM mail a JOIN mail b ON b.box = a.box JOIN mail c ON c.id = b.answers \
             WHERE a.box = {letter} AND c.code = 5{}",
            String::from_iter(patterns)
        );
        stage.post(0, "sql", &guest(&stage), sql.as_bytes()).body
    };
    assert_eq!(count_answers_to(1)["rows"], json!([{"count": 0}]));
    assert_eq!(count_answers_to(0)["error"]["code"], "query_too_costly");
}

#[test]
fn arguments_are_never_built_into_a_tree() {
    let stage = Stage::alone("bank");
    let body = format!(r#"{{"from": [{}0]}}"#, "[[[[0]]]],".repeat(200_000));
    let before = peak_megabytes(&stage, 0);

    thread::scope(|scope| {
        for token in [(); 8].map(|()| guest(&stage)) {
            let (stage, body) = (&stage, &body);
            scope.spawn(move || {
                let refused = stage.post(0, "call/transfer", &token, body.as_bytes());
                assert_eq!(refused.body["error"]["code"], "bad_arguments");
            });
        }
    });

    let growth = peak_megabytes(&stage, 0).saturating_sub(before);
    assert!(growth < 200, "16 MB of bodies took {growth} MB");
}

#[test]
fn only_a_few_large_answers_are_written_at_once() {
    let stage = Stage::alone("bank");
    stage.run("open", json!({"first": 1, "count": 1000, "balance": 1}));
    let sql = format!("SELECT id AS {} FROM account", "a".repeat(16_000));
    let request = format!(
        "POST /v1/worlds/bank/sql HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {}\r\n\
         Content-Length: {}\r\n\r\n{sql}",
        guest(&stage),
        sql.len()
    );
    let before = peak_megabytes(&stage, 0);

    let address = stage.urls[0].trim_start_matches("http://");
    let mut streams = [(); 150].map(|()| TcpStream::connect(address).unwrap());
    streams
        .iter_mut()
        .for_each(|it| _ = it.write_all(request.as_bytes()));
    streams.iter_mut().for_each(|it| _ = it.read(&mut [0]));

    let growth = peak_megabytes(&stage, 0).saturating_sub(before);
    assert!(growth < 1000, "150 answers of 16 MB took {growth} MB");
}

#[test]
fn a_large_answer_that_has_no_room_is_not_written() {
    let (_, stage) = Operator::with_cluster("bank", &[], &["--memory-mb=2500"]);
    stage.run("open", json!({"first": 1, "count": 2000, "balance": 1}));
    let alias = "a".repeat(16_000);
    let (sql, token) = (format!("SELECT id AS {alias} FROM account"), guest(&stage));
    let request = format!(
        "POST /v1/worlds/bank/sql HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {}\r\n\r\n{sql}",
        sql.len()
    );
    let before = peak_megabytes(&stage, 0);

    // The guest's share of 512 MiB has room for two.
    let address = stage.urls[0].trim_start_matches("http://");
    let mut streams = [(); 60].map(|()| TcpStream::connect(address).unwrap());
    (streams.iter_mut()).for_each(|it| _ = it.write_all(request.as_bytes()));
    streams.iter_mut().for_each(|it| _ = it.read(&mut [0]));

    let growth = peak_megabytes(&stage, 0).saturating_sub(before);
    assert!(growth < 450, "60 answers of 32 MB took {growth} MB");
    drop(streams);
    let answer = find("room for one that is read", || {
        (stage.post(0, "sql", &token, sql.as_bytes()).success()).ok()
    });
    assert_eq!(answer["rows"][1999][&alias], 2000);
}

#[test]
fn nor_is_a_reducers_large_result() {
    let stage = Stage::start_alone("mischief", &[], &["--memory-mb=2500"]);
    let nest = |inner, length| Type::Struct(vec![Field::new(&"n".repeat(length), inner)]);
    let module = giving_module([64, 48].into_iter().fold(Type::U8, nest));
    let published = ask(&stage, &stage.token, "POST worlds/odd/publish", &module);
    published.success().unwrap();
    let token = guest(&stage);
    let request = format!(
        "POST /v1/worlds/odd/call/give HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: 2\r\n\r\n{{}}"
    );
    let answer = ask(&stage, &token, "POST worlds/odd/call/give", b"{}");
    let answer = answer.success().unwrap();
    assert_eq!(answer["value"].as_array().unwrap().len(), 65_000);
    let before = peak_megabytes(&stage, 0);

    // The guest's share has room for nine.
    let address = stage.urls[0].trim_start_matches("http://");
    let mut streams = [(); 240].map(|()| TcpStream::connect(address).unwrap());
    (streams.iter_mut()).for_each(|it| _ = it.write_all(request.as_bytes()));
    streams.iter_mut().for_each(|it| _ = it.read(&mut [0]));

    let growth = peak_megabytes(&stage, 0).saturating_sub(before);
    assert!(growth < 280, "240 results of 8 MB took {growth} MB");
}

#[test]
fn a_page_of_history_leaves_out_what_is_too_large_and_says_so() {
    let folder = TempDir::new().unwrap();
    let place = ("REPRISE_ARCHIVE", folder.path().display().to_string());
    let (_, mut stage) = Operator::with_cluster("bank", &[place], &[]);
    let studio = publish_list_of(&mut stage, wide_struct());
    let row = |id, length| json!({"id": id, "list": vec![json!({}); length]}).to_string();
    let rows = row(1, 1) + &row(2, 100);
    (stage
        .post(0, "import/thing", &studio, rows.as_bytes())
        .success())
    .unwrap();
    stage.wait_for_archive();

    let mut path = "GET worlds/odd/history".to_owned();
    let import = find("the import", || {
        let page = ask(&stage, &studio, &path, b"").success().unwrap();
        path = format!("GET worlds/odd/history?to={}", page["earlier"]);
        let mut deeds = page["transactions"].as_array().unwrap().iter();
        deeds.find(|it| it["reducer"] == "(import)").cloned()
    });

    assert_eq!(import["changes"].as_array().unwrap().len(), 1);
    assert_eq!(import["changes"][0]["after"]["id"], 1);
    assert_eq!(import["omitted"]["changes"], 1);
}

/// The answer to one call, or `None` if the node closes the socket first.
fn answer(socket: &mut Socket, sequence: u64, acknowledged: u64) -> Option<Answer> {
    socket.send(wire::encode(&ClientMessage::Call {
        sequence: Sequence(sequence),
        acknowledged: Sequence(acknowledged),
        invocation: Invocation {
            reducer: "context".into(),
            arguments: Vec::new().into(),
        },
    }));
    let mut answer = None;
    wait_until("an answer", || {
        socket.send(wire::encode(&ClientMessage::Ping));
        socket.receive().into_iter().any(|message| {
            if let ServerMessage::Reply { answer: it, .. } = &message {
                answer = Some(it.clone());
            }
            answer.is_some() || matches!(message, ServerMessage::Closing(_))
        })
    });
    answer
}

#[test]
fn a_call_that_was_acknowledged_on_an_earlier_connection_is_answered() {
    let stage = Stage::alone("mischief");
    let refusal = find("a refusal", || {
        let (mut first, welcome) = Socket::with_session(&stage, 0);
        answer(&mut first, 101, 100).filter(|it| matches!(it, Answer::Ran(_)))?;

        let mut second = Socket::open(&stage, 0);
        second.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: welcome.token,
            claim: Claim::Resume(welcome.session),
            attachment: 2,
        }));
        matches!(second.receive()[..], [ServerMessage::Welcome(_)]).then_some(())?;
        match answer(&mut second, 1, 0)? {
            Answer::Refused(error) => Some(error).filter(|it| !it.code.is_transient()),
            other => panic!("{other:?}"),
        }
    });
    assert_says(refusal, "already been acknowledged");
}
