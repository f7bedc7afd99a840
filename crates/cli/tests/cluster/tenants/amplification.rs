//! Small requests that would become very large in a node's memory.

use postgres::error::SqlState;
use postgres::{Client, NoTls};
use reprise_types::input::Invocation;
use reprise_types::protocol::{ClientMessage, ServerMessage, Subscribe};
use reprise_types::{
    ErrorCode, Field, Index, QueryId, Reducer, RequestId, Schema, Sequence, Table, TableKind,
    Trigger, Type, Visibility, wire,
};
use serde_json::json;

use super::{ask, giving_module, guest, module_with, tenant};
use crate::rig::{Socket, Stage, assert_says, find};

/// Gives the world `odd` a table `thing` and a reducer `take`, which both hold a list of `item`.
/// Returns the token that did it.
pub(super) fn publish_list_of(stage: &mut Stage, item: Type) -> String {
    let list = Field::new("list", Type::List(Box::new(item)));
    let table = Table {
        name: "thing".into(),
        kind: TableKind::Rows,
        visibility: Visibility::Public,
        columns: vec![Field::new("id", Type::U8), list.clone()],
        indexes: vec![Index {
            name: "key".into(),
            columns: vec![0],
            unique: true,
        }],
        auto_increment: None,
    };
    let reducer = Reducer {
        name: "take".into(),
        trigger: Trigger::Anyone,
        parameters: vec![list],
        returns: Type::UNIT,
        budget_us: None,
    };
    let schema = Schema {
        tables: vec![table],
        reducers: vec![reducer],
    };
    let studio = tenant(stage, "studio", &["--worlds=odd"]);
    let published = ask(
        stage,
        &studio,
        "POST worlds/odd/publish",
        &module_with(&schema, ""),
    );
    published.success().unwrap();
    stage.worlds = vec!["odd"];
    studio
}

/// 800 optional fields with long names, all of which `{}` stands for.
pub(super) fn wide_struct() -> Type {
    let field = |number| Field::new(&format!("{number:064}"), Type::Option(Box::new(Type::U8)));
    Type::Struct((0..800).map(field).collect())
}

/// Why the node closed the socket, which must be before it has sent anything that `is_forbidden`.
fn closing(mut socket: Socket, is_forbidden: impl Fn(&ServerMessage) -> bool) -> ErrorCode {
    find("the end", || {
        socket
            .receive()
            .into_iter()
            .find_map(|message| match message {
                ServerMessage::Closing(error) => Some(error.code),
                message => {
                    assert!(!is_forbidden(&message));
                    None
                }
            })
    })
}

#[test]
fn a_view_that_multiplies_a_change_is_closed_alone_and_gets_no_part_of_it() {
    let stage = Stage::alone("mischief");
    let [glutton, mut honest] = [1024, 1].map(|queries| {
        let query = |id| (QueryId(id), "SELECT * FROM shout".to_owned());
        let mut socket = Socket::welcomed(&stage, 0);
        socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
            request: RequestId(1),
            add: (0..queries).map(query).collect(),
            remove: Vec::new(),
            resume_from: None,
        })));
        let is_done = |it: &_| matches!(it, ServerMessage::Subscribed { result: Ok(_), .. });
        find("the view", || socket.receive().into_iter().find(is_done));
        socket
    });
    let is_update = |it: &ServerMessage| matches!(it, ServerMessage::Update { .. });

    stage.run("shout", json!({"text": "x".repeat(20_000)}));

    assert_eq!(closing(glutton, is_update), ErrorCode::TooSlow);
    find("the shout", || honest.receive().into_iter().find(is_update));
}

#[test]
fn a_frame_of_calls_whose_refusals_are_long_closes_its_connection() {
    let mut stage = Stage::start_alone("mischief", &[], &[]);
    publish_list_of(&mut stage, wide_struct());
    let mut frame = Vec::new();
    for sequence in 1..=200 {
        let call = ClientMessage::Call {
            sequence: Sequence(sequence),
            acknowledged: Sequence(0),
            invocation: Invocation {
                reducer: "take".into(),
                arguments: Vec::new().into(),
            },
        };
        wire::write(&mut frame, &call);
    }

    let mut socket = Socket::welcomed(&stage, 0);
    socket.send(frame);

    let is_reply = |it: &ServerMessage| matches!(it, ServerMessage::Reply { .. });
    assert_eq!(closing(socket, is_reply), ErrorCode::TooSlow);
}

#[test]
fn fields_that_json_leaves_out_are_counted_before_they_are_made() {
    let mut stage = Stage::start_alone("mischief", &[], &[]);
    let studio = publish_list_of(&mut stage, wide_struct());

    let arguments = json!({"list": vec![json!({}); 2000]}).to_string();
    let refused = stage.post(0, "call/take", &guest(&stage), arguments.as_bytes());
    assert_says(&refused.body["error"]["message"], "it would take more than");

    let row = json!({"id": 1, "list": vec![json!({}); 1000]}).to_string();
    let refused = stage.post(0, "import/thing", &studio, row.repeat(27).as_bytes());
    assert_eq!(refused.body["error"]["code"], "too_large");
}

#[test]
fn a_result_that_would_be_huge_as_json_is_refused_by_both_protocols() {
    let mut stage = Stage::start_alone("mischief", &[], &[]);
    let studio = publish_list_of(&mut stage, wide_struct());
    let row = json!({"id": 1, "list": vec![json!({}); 1000]}).to_string();
    let imported = stage.post(0, "import/thing", &studio, row.as_bytes());
    imported.success().unwrap();
    let (player, sql) = (guest(&stage), "SELECT list AS a, list AS b FROM thing");

    let refused = stage.post(0, "sql", &player, sql.as_bytes());
    assert_eq!(refused.body["error"]["code"], "query_too_costly");

    let address = stage.urls[0].trim_start_matches("http://");
    let url = format!("postgres://anyone:{player}@{address}/odd");
    let outcome = find("an answer", || {
        let rows = Client::connect(&url, NoTls).and_then(|mut it| it.simple_query(sql));
        let outcome = rows.err().and_then(|error| error.code().cloned());
        (outcome != Some(SqlState::CANNOT_CONNECT_NOW)).then_some(outcome)
    });
    assert_eq!(outcome, Some(SqlState::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn a_value_that_would_be_huge_as_json_is_left_out_of_an_answer_that_says_it_ran() {
    let stage = Stage::start_alone("mischief", &[], &[]);
    let nest = |inner, _| Type::Struct(vec![Field::new(&"n".repeat(64), inner)]);
    let module = giving_module((0..8).fold(Type::U8, nest));
    let published = ask(&stage, &stage.token, "POST worlds/odd/publish", &module);
    published.success().unwrap();

    let answer = ask(&stage, &guest(&stage), "POST worlds/odd/call/give", b"{}");

    let answer = answer.success().unwrap();
    assert!(answer["position"].is_u64() && answer["value"].is_null());
    assert_says(&answer["omitted"], "too long");
}
