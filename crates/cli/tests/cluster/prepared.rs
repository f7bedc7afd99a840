//! Prepared statements, message by message as drivers send them: their arguments' types, and their transactions.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;

use postgres::types::Type;
use reprise_builder::bundled_module;
use serde_json::{Value as Json, json};

use crate::psql::put_samples;
use crate::rig::{PATIENCE, Stage, assert_says, find, others};

const SYNC: &[u8] = b"S\0\0\0\x04";
const FLUSH: &[u8] = b"H\0\0\0\x04";
const PAY: &str = "UPDATE account SET balance = balance + 60 / $1 WHERE id = $2";

struct Link(BufReader<TcpStream>);

#[derive(Debug, Default)]
struct Reply {
    /// A letter for each message.
    kinds: String,
    tags: Vec<String>,
    parameters: Vec<Type>,
    /// With its SQLSTATE.
    error: String,
}

fn message(kind: &str, body: &[u8]) -> Vec<u8> {
    [
        kind.as_bytes(),
        &(body.len() as u32 + 4).to_be_bytes(),
        body,
    ]
    .concat()
}

fn query(sql: &str) -> Vec<u8> {
    message("Q", format!("{sql}\0").as_bytes())
}

fn parse(sql: &str, types: &[Type]) -> Vec<u8> {
    let mut body = format!("\0{sql}\0\0").into_bytes();
    body.push(types.len() as u8);
    body.extend(types.iter().flat_map(|it| it.oid().to_be_bytes()));
    message("P", &body)
}

fn execute_as(format: u8, arguments: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut body = vec![0, 0, 0, 1, 0, format, 0, arguments.len() as u8];
    for argument in arguments.iter().map(AsRef::as_ref) {
        body.extend((argument.len() as u32).to_be_bytes().iter().chain(argument));
    }
    body.extend([0, 0]);
    [message("B", &body), message("E", &[0; 5])].concat()
}

fn execute(arguments: &[&str]) -> Vec<u8> {
    execute_as(0, arguments)
}

impl Link {
    fn open(stage: &Stage, node: usize) -> Self {
        find("a connection", || {
            let stream = TcpStream::connect(stage.urls[node].replace("http://", "")).unwrap();
            stream.set_read_timeout(Some(PATIENCE)).unwrap();
            let mut link = Self(BufReader::new(stream));
            let startup = format!("\0\x03\0\0user\0me\0database\0{}\0\0", stage.world());
            let password = message("p", format!("{}\0", stage.token).as_bytes());
            let reply = link.send_until('Z', &[&message("", startup.as_bytes()), &password]);
            reply.kinds.ends_with('Z').then_some(link)
        })
    }

    fn send_until(&mut self, last: char, messages: &[&[u8]]) -> Reply {
        self.0.get_mut().write_all(&messages.concat()).unwrap();
        let (mut reply, mut head) = (Reply::default(), [0; 5]);
        while !reply.kinds.ends_with(last) && self.0.read_exact(&mut head).is_ok() {
            let [kind, length @ ..] = head;
            let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
            self.0.read_exact(&mut body).unwrap();
            let text = String::from_utf8_lossy(&body).replace('\0', " ");
            let type_of = |oid: &[u8; 4]| Type::from_oid(u32::from_be_bytes(*oid));
            reply.kinds.push(kind.into());
            match kind {
                b'C' => reply.tags.push(text.trim().to_owned()),
                b'E' => reply.error = text,
                b't' => {
                    reply.parameters = body[2..].as_chunks().0.iter().filter_map(type_of).collect()
                }
                _ => {}
            }
        }
        reply
    }

    /// Repeats them while the node says that it has done nothing, and cannot serve.
    fn send(&mut self, messages: &[&[u8]]) -> Reply {
        find("an answer", || {
            Some(self.send_until('Z', messages)).filter(|it| !it.error.contains("(unavailable)"))
        })
    }
}

fn bank() -> (Stage, Link) {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": 100}));
    let link = Link::open(&stage, 1);
    (stage, link)
}

fn total(stage: &Stage) -> Json {
    stage.rows("SELECT SUM(balance) FROM account")[0]["sum"].take()
}

#[test]
fn all_that_comes_before_a_sync_happens_wholly_or_not_at_all() {
    let (stage, mut link) = bank();
    let first = [parse(PAY, &[]), execute(&["1", "1"])].concat();
    let alone = |sql| [parse(sql, &[]), execute(&[])].concat();

    for (then, problem) in [
        (execute(&["0", "2"]), "divides by zero"),
        (execute(&["x", "2"]), "$1"),
        (execute(&["2"]), "give 2 arguments"),
        (alone("DELETE FROM nowhere"), "no table"),
        (alone("SELECT * FROM account"), "only other writes"),
        (alone("ROLLBACK"), "only other writes"),
    ] {
        let reply = link.send(&[&first, &then, SYNC]);
        assert_says(reply.error, problem);
        assert_eq!((&*reply.kinds, total(&stage)), ("12EZ", json!(200)));
    }
    assert_says(link.send_until('E', &[&first, FLUSH]).error, "Sync");
    link.send(&[SYNC]);
    assert_eq!(total(&stage), 200);

    let more = [
        execute(&["2", "9"]),
        alone("INSERT INTO account VALUES (3, 1)"),
    ]
    .concat();
    let reply = link.send(&[&alone("SELECT 1"), &first, FLUSH, &more, FLUSH, SYNC]);
    assert_eq!(reply.kinds, "12DC12C2C12CZ");
    assert_eq!(
        reply.tags,
        ["SELECT 1", "UPDATE 1", "UPDATE 0", "INSERT 0 1"]
    );
    assert_eq!(total(&stage), 261);

    let reply = link.send(&[&first, &execute(&["60", "2"]).repeat(5000), SYNC]);
    assert_eq!((reply.tags.len(), total(&stage)), (5001, json!(5321)));
    stage.settle();
}

#[test]
fn sql_with_a_nul_in_it_is_refused_and_not_cut_short() {
    let (stage, mut link) = bank();
    let sql = "DELETE FROM account -- ada\0\0\0\nWHERE id = 2";

    assert_says(link.send(&[&query(sql)]).error, "08P01");
    assert_says(
        link.send(&[&parse(sql, &[]), &execute(&[]), SYNC]).error,
        "08P01",
    );

    assert_eq!(total(&stage), 200);
}

#[test]
fn a_write_that_may_yet_commit_is_not_reported_as_refused() {
    let (stage, _) = bank();
    // A primary that has already missed its replicas refuses the write outright.
    let error = find("a write in doubt", || {
        let primary = stage.leader();
        let mut link = Link::open(&stage, primary);
        others(primary)
            .iter()
            .for_each(|&it| stage.pause(it).unwrap());
        let reply = link.send_until('Z', &[&query("UPDATE account SET balance = 7")]);
        others(primary)
            .iter()
            .for_each(|&it| stage.resume(it).unwrap());
        Some(reply.error).filter(|it| it.contains("(unknown)"))
    });

    assert_says(error, "08007");
}

#[test]
fn a_write_goes_to_the_world_that_had_the_name_when_its_connection_began() {
    let (stage, mut earlier) = bank();
    stage.order("world delete bank --yes");
    stage
        .publish("bank", &bundled_module("bank").unwrap())
        .unwrap();
    stage.settle();
    let insert = query("INSERT INTO account VALUES (9, 5)");

    assert_says(earlier.send(&[&insert]).error, "3D000");
    assert_eq!(Link::open(&stage, 1).send(&[&insert]).tags, ["INSERT 0 1"]);
}

#[test]
fn a_parameter_is_described_as_a_type_that_holds_its_fraction() {
    let stage = Stage::with("mischief");
    let mut link = Link::open(&stage, 1);
    let mut describe = |sql: &str| {
        link.send(&[&parse(sql, &[]), &message("D", b"S\0"), SYNC])
            .parameters
    };

    for (condition, ty) in [
        ("an_f64 > $1::float8", Type::FLOAT8),
        ("an_f64 > $1::FLOAT(53)", Type::FLOAT8),
        ("a_u64 = $1::numeric", Type::NUMERIC),
        ("moment < $1::date", Type::DATE),
        ("an_f64 BETWEEN $1 - 0.1 AND $1 + 0.1", Type::NUMERIC),
        ("an_f64 > COALESCE($1, 0.5)", Type::NUMERIC),
        ("an_f64 > $1 OR a_u8 > $1", Type::NUMERIC),
        ("an_f64 IN (SELECT an_f64 + $1 FROM sample)", Type::FLOAT8),
        ("id IN (SELECT id FROM sample LIMIT $1)", Type::INT8),
        ("id = (SELECT id + $1 FROM sample)", Type::INT8),
    ] {
        for verb in ["SELECT id", "DELETE"] {
            let sql = format!("{verb} FROM sample WHERE {condition}");
            assert_eq!(describe(&sql), std::slice::from_ref(&ty), "{sql}");
        }
    }
    assert_eq!(
        describe("UPDATE sample SET an_f64 = a_u8 * $1, a_u8 = $2::numeric"),
        [Type::NUMERIC, Type::NUMERIC]
    );
}

/// A condition; its argument's type, format and bytes; and how many rows match, unless it is refused.
type Case = (&'static str, Type, u8, &'static [u8], Option<u8>);

const DAYS_TO_2000: i32 = 10_957;
/// Of the first day of 1970.
const NOON: [u8; 8] = (43_200_000_000 - DAYS_TO_2000 as i64 * 86_400_000_000).to_be_bytes();
const CONDITIONS: [Case; 11] = [
    (
        "a_u64 = $1::numeric",
        Type::UNKNOWN,
        0,
        b"18446744073709551614",
        Some(0),
    ),
    (
        "a_u64 = $1",
        Type::NUMERIC,
        0,
        b"18446744073709551615.00",
        Some(1),
    ),
    (
        "a_u8 / $1 < 0.1",
        Type::FLOAT8,
        1,
        &1000_f64.to_be_bytes(),
        Some(4),
    ),
    ("a_u8 / $1 < 0.1", Type::NUMERIC, 0, b"1000", Some(4)),
    ("a_u8 / $1 < 0.1", Type::INT4, 0, b"1000", Some(5)),
    ("a_u8 / $1 < 0.1", Type::UNKNOWN, 0, b"1000.0", None),
    ("moment < $1::date", Type::TIMESTAMP, 1, &NOON, Some(1)),
    ("moment < $1", Type::TIMESTAMP, 1, &NOON, Some(5)),
    (
        "moment < $1",
        Type::TIMESTAMPTZ,
        0,
        b"1970-01-01 09:00:00.0+09",
        Some(1),
    ),
    ("a_u32 < $1", Type::TIMESTAMP, 1, &NOON, None),
    ("span < $1", Type::INTERVAL, 0, b"5", None),
];

#[test]
fn an_argument_keeps_the_type_that_it_was_sent_as() {
    let stage = Stage::with("mischief");
    // One row has an `a_u8` of 200, and a `moment` just before 1970. The other four have zeros.
    put_samples(&stage);
    let mut link = Link::open(&stage, 1);
    let mut run = |sql: &str, ty: Type, format: u8, argument: &[u8]| {
        let sql = format!("UPDATE sample SET {sql}");
        link.send(&[&parse(&sql, &[ty]), &execute_as(format, &[argument]), SYNC])
            .tags
            .pop()
    };
    let day = (30 - DAYS_TO_2000).to_be_bytes();

    for (condition, ty, format, argument, rows) in CONDITIONS {
        let tag = run(
            &format!("flag = flag WHERE {condition}"),
            ty,
            format,
            argument,
        );
        assert_eq!(tag, rows.map(|it| format!("UPDATE {it}")), "{condition}");
    }
    let texts: [(_, _, &[u8], _); _] = [
        (Type::DATE, 1, &day, "1970-01-31"),
        (Type::BYTEA, 1, &[1, 255], "\\x01ff"),
        (Type::NUMERIC, 0, b"1.10", "1.10"),
    ];
    for (ty, format, argument, text) in texts {
        run("text = $1", ty, format, argument);
        assert_eq!(stage.rows("SELECT text FROM sample")[0]["text"], text);
    }
    assert_eq!(run("text = $1", Type::TIMESTAMP, 1, &NOON), None);
    assert_eq!(
        run("a_u8 = a_u8 / $1 * 110", Type::FLOAT8, 0, b"1000"),
        None
    );
    assert!(run("a_u8 = a_u8 + $1", Type::NUMERIC, 0, b"5.00").is_some());
}

#[test]
fn a_cast_that_would_follow_the_sessions_time_zone_is_refused() {
    let (_stage, mut link) = bank();
    link.send(&[&query("SET TIME ZONE 'Asia/Tokyo'")]);
    let delete = |time: &str| format!("DELETE FROM account WHERE balance > {time}");

    for time in [
        "'2027-01-31 12:00:00'::timestamptz",
        "'2027-01-31 23:00Z'::timestamptz::date",
    ] {
        assert_says(link.send(&[&query(&delete(time))]).error, "Asia/Tokyo");
    }
    assert_eq!(
        link.send(&[&query(&delete("'2027-01-31 12:00+09'::timestamptz"))])
            .tags,
        ["DELETE 0"]
    );
    let instant = [
        parse(&delete("$1"), &[Type::TIMESTAMPTZ]),
        execute_as(1, &[[0; 8]]),
    ]
    .concat();
    assert_eq!(link.send(&[&instant, SYNC]).tags, ["DELETE 0"]);
}

#[test]
fn a_refusal_turns_its_commit_into_a_rollback_and_does_not_outlast_a_reset() {
    let (_stage, mut link) = bank();

    for (script, last) in [
        ("BEGIN; DELETE FROM account; COMMIT", "ROLLBACK"),
        (
            "BEGIN; SAVEPOINT a; DELETE FROM account; ROLLBACK TO a; COMMIT",
            "COMMIT",
        ),
        ("SELECT * FROM nowhere; BEGIN; COMMIT", "COMMIT"),
        (
            "BEGIN ISOLATION LEVEL SERIALIZABLE; DISCARD ALL; DELETE FROM account",
            "DELETE 2",
        ),
    ] {
        let tags = Vec::from_iter(
            script
                .split(';')
                .flat_map(|it| link.send(&[&query(it)]).tags),
        );
        assert_eq!(tags.last().unwrap(), last, "{script}");
    }
}
