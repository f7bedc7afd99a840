//! Reading a world with `psql`, and with a PostgreSQL driver.

use std::ffi::OsStr;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::time::Duration;

use mischief::columns::{Colour, Point, Sample, Serial};
use postgres::error::SqlState;
use postgres::types::{FromSql, ToSql, Type};
use postgres::{Client, NoTls};
use reprise_types::{Blob, Timestamp};
use serde_json::{Value as Json, json};

use crate::rig::{PATIENCE, Player, Stage, assert_says, find, output};

fn port(stage: &Stage, node: usize) -> &str {
    stage.urls[node].rsplit(':').next().unwrap()
}

pub(crate) fn settings(stage: &Stage, world: &str, token: &str) -> String {
    format!(
        "host=127.0.0.1 port={} user=anyone dbname={world} password={token}",
        port(stage, 1)
    )
}

/// What `psql` prints, or its complaint, once that is not to try again.
pub(crate) fn psql(settings: &str, sql: &str) -> Result<String, String> {
    find("an answer", || {
        let mut psql = Command::new("psql");
        psql.args([
            "--no-psqlrc",
            "--csv",
            "--tuples-only",
            settings,
            "--command",
            sql,
        ]);
        Some(output(&mut psql)).filter(|it| !format!("{it:?}").contains("(unavailable)"))
    })
}

/// Repeats a request while the node cannot serve it.
fn insist<T>(
    mut request: impl FnMut() -> Result<T, postgres::Error>,
) -> Result<T, postgres::Error> {
    find("an answer", || match request() {
        Err(error) if error.code() == Some(&SqlState::CANNOT_CONNECT_NOW) => None,
        result => Some(result),
    })
}

pub(crate) fn connect(stage: &Stage, token: &str) -> Client {
    insist(|| Client::connect(&settings(stage, stage.world(), token), NoTls)).unwrap()
}

/// The words of a `numeric` in binary.
struct Numeric(Vec<u16>);

impl FromSql<'_> for Numeric {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(
            bytes
                .as_chunks()
                .0
                .iter()
                .map(|it| u16::from_be_bytes(*it))
                .collect(),
        ))
    }

    fn accepts(ty: &Type) -> bool {
        *ty == Type::NUMERIC
    }
}

pub(crate) fn put_samples(stage: &Stage) -> Player {
    let player = Player::starting_at(stage, 0);
    let sample = Sample {
        id: Serial(1),
        flag: true,
        a_u8: 200,
        a_u16: 60_000,
        a_u64: u64::MAX,
        an_i8: -5,
        an_f32: 0.1,
        an_f64: f64::NEG_INFINITY,
        text: "it's".into(),
        blob: Blob(vec![1, 255]),
        who: player.identity,
        moment: Timestamp(-7),
        span: Duration::from_secs(2),
        path: vec![Point { x: 1.0, y: 2.5 }],
        colour: Colour::Blue,
        ..Sample::default()
    };
    let plain = (2..=5).map(|id| Sample {
        id: Serial(id),
        ..Sample::default()
    });
    plain
        .chain([sample])
        .for_each(|sample| player.run("put_sample", &(sample,)));
    player
}

#[test]
fn psql_reads_every_type_over_tls_and_changes_nothing() {
    let stage = Stage::secure("mischief");
    let who = put_samples(&stage).identity;
    let plain = settings(&stage, "mischief", &stage.token);
    let authority = stage.authority.as_ref().unwrap().display();
    let secure = format!("{plain} sslmode=verify-full sslrootcert={authority}");

    let row = psql(&secure, "SELECT * FROM sample WHERE id = 1").unwrap();
    let numbers = "1,t,200,60000,0,18446744073709551615,-5,0,0,0,0.1,-Infinity";
    let rest = r#"-7,2000000,,"[{""x"":1.0,""y"":2.5}]",Blue,"""Empty""""#;
    assert_eq!(row.trim(), format!(r"{numbers},it's,\x01ff,{who},{rest}"));

    assert_says(psql(&secure, "show tables;").unwrap(), "sample,a_u8,u8");
    assert_says(
        psql(&secure, "DROP TABLE sample").unwrap_err(),
        "publish a module",
    );
    assert_says(
        psql(&secure, "BEGIN; SELECT 1").unwrap_err(),
        "one statement at a time",
    );
    assert_says(
        psql(&secure, "BEGIN ISOLATION LEVEL SERIALIZABLE").unwrap_err(),
        "READ COMMITTED",
    );
    assert_says(
        psql(&format!("{plain} sslmode=disable"), "SELECT 1").unwrap_err(),
        "only over TLS",
    );
}

#[test]
fn a_driver_prepares_statements_passes_arguments_and_takes_rows_a_few_at_a_time() {
    let stage = Stage::with("mischief");
    let who = put_samples(&stage).identity.to_string();
    let mut client = connect(&stage, &stage.token);

    let sql = "SELECT * FROM sample WHERE flag = $1 AND a_u8 > $2 AND an_f32 = $3 AND text = $4 \
               AND blob = $5 AND who = $6 AND colour IN ($7, 'Red') AND moment < $8 LIMIT $9";
    let statement = insist(|| client.prepare(sql)).unwrap();
    let mut find_text = |text: &str| {
        let (blob, colour) = (vec![1_u8, 255], "Blue");
        let arguments: [&(dyn ToSql + Sync); _] = [
            &true, &7_i16, &0.1_f32, &text, &blob, &who, &colour, &0_i64, &9_i64,
        ];
        insist(|| client.query(&statement, &arguments))
    };
    assert_eq!(find_text("' OR text <> '").unwrap().len(), 0);
    let too_large = find_text("it's").unwrap_err();
    assert_says(too_large.as_db_error().unwrap(), "does not fit in a bigint");
    let again = insist(|| client.prepare("SELECT a_u64, id FROM sample WHERE id = 1")).unwrap();
    let row = insist(|| client.query_one(&again, &[])).unwrap();
    assert_eq!(
        row.get::<_, Numeric>(0).0,
        [5, 4, 0, 0, 1844, 6744, 737, 955, 1615]
    );
    assert_eq!(row.get::<_, i64>(1), 1);

    let sql = "SELECT a_u16, an_f32, blob, maybe, path, colour FROM sample WHERE id = $1";
    let row = insist(|| client.query_one(sql, &[&1_i64])).unwrap();
    assert_eq!(
        (row.get(0), row.get(1), row.get(2)),
        (60_000, 0.1_f32, vec![1_u8, 255])
    );
    assert_eq!((row.get(3), row.get(5)), (None::<&str>, "Blue"));
    assert_eq!(row.get::<_, Json>(4), json!([{"x": 1.0, "y": 2.5}]));

    let mut transaction = client.transaction().unwrap();
    let portal = insist(|| transaction.bind("SELECT id FROM sample ORDER BY id", &[])).unwrap();
    let pages = [(); 3].map(|()| {
        let rows = transaction.query_portal(&portal, 2).unwrap();
        rows.iter().map(|row| row.get(0)).collect::<Vec<i64>>()
    });
    assert_eq!(pages, [vec![1, 2], vec![3, 4], vec![5]]);
    transaction.commit().unwrap();
}

#[test]
fn a_token_reads_what_it_would_over_http_and_only_until_it_is_revoked() {
    let stage = Stage::start("mischief", &["mischief", "other"], &[]);
    let [ann, bob] = [0, 1].map(|node| Player::starting_at(&stage, node));
    for (player, text) in [(&ann, "for Ann"), (&bob, "for Bob")] {
        ann.run::<u64>("post", &(player.identity, text.to_owned()));
    }
    let issued = output(
        stage
            .command()
            .args(["token", "issue", "analyst", "--worlds=mischief"]),
    );
    let analyst = issued.unwrap().trim().to_owned();

    let letters = |client: &mut Client| {
        let rows = insist(|| client.query("SELECT text FROM letter ORDER BY id", &[]));
        let texts = |rows: Vec<postgres::Row>| rows.iter().map(|row| row.get(0)).collect();
        rows.map(texts).map_err(|error| error.code().cloned())
    };
    let (mut player, mut admin) = (connect(&stage, &ann.token), connect(&stage, &analyst));
    assert_eq!(letters(&mut player), Ok(vec!["for Ann".to_owned()]));
    assert_eq!(
        letters(&mut admin),
        Ok(vec!["for Ann".into(), "for Bob".into()])
    );
    let private = insist(|| player.prepare("SELECT * FROM banned")).unwrap_err();
    assert_eq!(private.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));

    for (world, token, state) in [
        ("mischief", "guess", SqlState::INVALID_PASSWORD),
        ("other", &analyst, SqlState::INSUFFICIENT_PRIVILEGE),
        ("mint", &stage.token, SqlState::INVALID_CATALOG_NAME),
    ] {
        let refused = insist(|| Client::connect(&settings(&stage, world, token), NoTls));
        assert_eq!(refused.err().unwrap().code(), Some(&state));
    }

    output(stage.command().args(["token", "revoke", "analyst"])).unwrap();
    assert_eq!(letters(&mut admin), Err(Some(SqlState::INVALID_PASSWORD)));
}

#[test]
fn a_client_cannot_make_a_node_hold_much_for_it() {
    let stage = Stage::with("bank");
    let mut client = connect(&stage, &Player::starting_at(&stage, 0).token);
    let complaint = |error: postgres::Error| error.as_db_error().unwrap().message().to_owned();

    let mut statements = Vec::new();
    let refusal = (0..1000).find_map(|_| {
        client
            .prepare("SELECT 1")
            .map(|it| statements.push(it))
            .err()
    });
    assert_says(complaint(refusal.unwrap()), "at most 512 statements");
    let reset = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;";
    client.batch_execute(reset).unwrap();
    client.batch_execute("DEALLOCATE ALL").unwrap();
    client.prepare("SELECT 1").unwrap();

    let echoes = format!(
        "SELECT * FROM account WHERE id IN ({})",
        ["$1"; 1000].join(",")
    );
    let arguments: [(&(dyn ToSql + Sync), _); _] = [(&"1".repeat(1000), Type::TEXT)];
    let refusal = insist(|| client.query_typed(&echoes, &arguments)).unwrap_err();
    assert_says(complaint(refusal), "at most 16384 bytes");
    assert!(client.batch_execute(&" ".repeat(40_000)).is_err());

    let startup = b"\0\0\0\x10\0\x03\0\0user\0a\0\0";
    for opening in [&b"\0\xff\xff\xff\0\x03\0\0"[..], &startup[..5], startup] {
        let mut stream = TcpStream::connect(format!("127.0.0.1:{}", port(&stage, 0))).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(opening).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
}

#[test]
fn whoever_connect_turns_away_cannot_sign_in_or_go_on_reading() {
    let stage = Stage::with("mischief");
    let player = Player::starting_at(&stage, 0);
    let mut open = connect(&stage, &player.token);
    insist(|| open.query("SELECT * FROM tally", &[])).unwrap();

    stage.run("ban", json!({"who": player.identity.to_string()}));

    let refusal = insist(|| open.simple_query("SELECT * FROM tally")).unwrap_err();
    assert_says(refusal.as_db_error().unwrap().message(), "you are banned");
    let again = psql(&settings(&stage, stage.world(), &player.token), "SELECT 1");
    assert_says(again.unwrap_err(), "you are banned");
}

#[test]
fn groups_patterns_subqueries_and_plans_are_there_for_psql_and_for_a_driver() {
    let stage = Stage::with("mischief");
    put_samples(&stage);
    let settings = settings(&stage, stage.world(), &stage.token);
    let groups =
        "SELECT flag, COUNT(*), MIN(id), MAX(text) FROM sample GROUP BY flag ORDER BY flag";
    assert_eq!(
        psql(&settings, groups).unwrap().trim(),
        "f,4,2,\nt,1,1,it's"
    );
    assert_says(
        psql(&settings, &format!("EXPLAIN {groups}")).unwrap(),
        "read sample: all of index",
    );

    let mut client = connect(&stage, &stage.token);
    let sql = "SELECT text FROM sample WHERE id IN (SELECT id FROM sample WHERE text LIKE $1)";
    let found = insist(|| client.query_one(sql, &[&"i_'%"])).unwrap();
    assert_eq!(found.get::<_, &str>("text"), "it's");
    let plan = insist(|| client.query(&format!("EXPLAIN {sql}"), &[&"i%"])).unwrap();
    assert_says(
        plan[0].get::<_, &str>("plan"),
        "for a subquery, read sample",
    );
}

#[test]
fn text_with_a_nul_is_refused_and_not_cut_short() {
    let stage = Stage::with("mischief");
    let sample = Sample {
        id: Serial(1),
        text: "admin\0 is not my name".into(),
        ..Sample::default()
    };
    Player::starting_at(&stage, 0).run::<()>("put_sample", &(sample,));
    let settings = settings(&stage, "mischief", &stage.token);

    assert_says(
        psql(&settings, "SELECT text FROM sample").unwrap_err(),
        "NUL",
    );
    assert_eq!(
        psql(&settings, "SELECT id FROM sample").unwrap().trim(),
        "1"
    );
}

#[test]
fn a_parameter_stands_wherever_a_constant_may() {
    let stage = Stage::with("mischief");
    let who = put_samples(&stage).identity.to_string();
    let mut client = connect(&stage, &stage.token);
    let cases: [(_, &(dyn ToSql + Sync), i64); _] = [
        (
            "id IN (SELECT id FROM sample ORDER BY id LIMIT $1)",
            &2_i64,
            2,
        ),
        ("id < (SELECT id + $1 FROM sample WHERE id = 1)", &3_i64, 3),
        ("shape = $1", &"Empty", 5),
        (":caller <> $1", &who, 5),
    ];

    for (condition, argument, count) in cases {
        let sql = format!("SELECT COUNT(*) FROM sample WHERE {condition}");
        let row = insist(|| client.query_one(&sql, &[argument])).unwrap();
        assert_eq!(row.get::<_, i64>(0), count, "{condition}");
    }
}

#[test]
fn whatever_would_change_the_meaning_of_answers_is_honoured_or_refused() {
    let stage = Stage::with("mischief");
    put_samples(&stage);
    let settings = settings(&stage, stage.world(), &stage.token);

    for (option, sql, complaint) in [
        (
            "",
            "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE",
            "READ COMMITTED",
        ),
        ("", "SET client_encoding='LATIN1'", "always UTF8"),
        ("", "SELECT maybe NOTNULL FROM sample", "`NOTNULL`"),
        ("client_encoding=LATIN1", "SELECT 1", "always UTF8"),
        (
            "options=--default-transaction-isolation=serializable",
            "SELECT 1",
            "READ COMMITTED",
        ),
        (
            "",
            "SELECT * FROM pg_catalog.pg_locks",
            "no table `pg_locks`",
        ),
    ] {
        assert_says(
            psql(&format!("{settings} {option}"), sql).unwrap_err(),
            complaint,
        );
    }
    for (option, sql, answer) in [
        ("", "SET application_name = 'my serializable test'", "SET"),
        (
            "options=-ctimezone=Asia/Tokyo",
            "SHOW TIME ZONE",
            "Asia/Tokyo",
        ),
        ("", "-- ping", ""),
        ("", "/* x; */ SELECT 1", "1"),
        ("", "SELECT id FROM sample -- all\rWHERE id = 2", "2"),
    ] {
        assert_eq!(
            psql(&format!("{settings} {option}"), sql).unwrap().trim(),
            answer
        );
    }

    let latin_1 = OsStr::from_bytes(b"SELECT id FROM sample WHERE text = 'Zo\xeb'");
    let refusal = output(
        Command::new("psql")
            .args([&settings, "-X", "-c"])
            .arg(latin_1),
    );
    assert_says(refusal.unwrap_err(), "not UTF-8");
}

#[test]
fn psql_lists_and_describes_tables() {
    let stage = Stage::with("bank");
    let ask = |command| psql(&settings(&stage, "bank", &stage.token), command);

    assert_says(ask("select pg_catalog.version()").unwrap(), "PostgreSQL 15");
    assert_says(ask("\\dt").unwrap(), "public,account,table");
    assert_says(ask("\\d account").unwrap(), "balance,bigint,,not null");
    assert_says(ask("\\d+ public.acc*").unwrap(), ",i64");
    assert_says(ask("\\di").unwrap(), "account_pkey,index");
    assert_says(ask("\\l").unwrap(), "bank,reprise,UTF8");
    assert_eq!([ask("\\dv").unwrap(), ask("\\df").unwrap()], ["", ""]);
    assert_says(ask("\\d acount").unwrap_err(), "Did not find");
}

#[test]
fn a_banned_players_open_cursor_stops_giving_rows() {
    let stage = Stage::with("mischief");
    let player = put_samples(&stage);
    let mut client = connect(&stage, &player.token);
    let mut transaction = client.transaction().unwrap();
    let portal = insist(|| transaction.bind("SELECT id FROM sample", &[])).unwrap();

    stage.run("ban", json!({"who": player.identity.to_string()}));
    // A cursor is trusted for one second after each check.
    std::thread::sleep(Duration::from_millis(1100));

    let refusal = transaction.query_portal(&portal, 1).unwrap_err();
    let refusal = refusal.as_db_error().unwrap();
    if *refusal.code() != SqlState::CANNOT_CONNECT_NOW {
        assert_says(refusal.message(), "you are banned");
    }
}
