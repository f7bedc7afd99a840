//! Many connections that each keep within their own bounds.

use std::io::Write;
use std::net::TcpStream;

use reprise_types::protocol::{ClientMessage, Freshness, ServerMessage, Subscribe, VERSION};
use reprise_types::{QueryId, RequestId, wire};
use serde_json::json;

use super::guest;
use super::reads::node_with_scores;
use crate::rig::{Socket, Stage, connect_from, find, send_raw, wait_until};

const NO_ROOM: &str = "have not been read";
/// An address's share of these tests' nodes holds about eight of their large answers.
const MORE_THAN_A_SHARE: usize = 20;
/// More than a node has threads for.
const ENDLESS_QUERIES: u64 = 12;

/// With 100 kB of rows. Only the address that the rig itself uses is trusted.
fn small_node() -> Stage {
    let flags = ["--trusted-networks=127.0.0.1/32", "--memory-mb=4096"];
    let stage = Stage::start_alone("mischief", &["mischief"], &flags);
    fill_level(&stage, 0);
    stage
}

fn fill_level(stage: &Stage, level: u32) {
    let player = "a".repeat(500);
    let row = |it: u32| {
        let (player, ticket) = (format!("{it}{player}"), level * 200 + it);
        json!({"player": player, "level": level, "points": 0, "ticket": ticket}).to_string()
    };
    let rows = String::from_iter((0..200).map(row));
    let imported = stage.post(0, "import/score", &stage.token, rows.as_bytes());
    imported.success().unwrap();
}

fn sign_in(stage: &Stage, host: u8, token: Option<&str>) -> (Socket, TcpStream) {
    find("a welcome", || {
        let stream = connect_from(host, &stage.urls[0]);
        let mut socket = Socket::over(stream.try_clone().unwrap(), stage.world());
        socket.send(wire::encode(&Socket::hello(VERSION, token)));
        matches!(socket.receive()[..], [ServerMessage::Welcome(_)]).then_some((socket, stream))
    })
}

/// As a new guest at 127.0.0.`host`.
fn ask_for_a_large_view(stage: &Stage, host: u8) -> TcpStream {
    watch_many_times(stage, host, "SELECT * FROM score").1
}

fn watch_many_times(stage: &Stage, host: u8, sql: &str) -> (Socket, TcpStream) {
    let (mut socket, stream) = sign_in(stage, host, None);
    let add = (0..100).map(|id| (QueryId(id), sql.to_owned()));
    socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add: add.collect(),
        remove: Vec::new(),
        resume_from: None,
    })));
    (socket, stream)
}

fn ask_for_a_large_answer(stage: &Stage, host: u8) -> TcpStream {
    let columns = Vec::from_iter((0..60).map(|it| format!("player AS {}{it}", "a".repeat(200))));
    let sql = format!("SELECT {} FROM score", columns.join(", "));
    let mut stream = connect_from(host, &stage.urls[0]);
    stream.write_all(&post(&guest(stage), &sql)).unwrap();
    stream
}

fn post(token: &str, sql: &str) -> Vec<u8> {
    let head = "POST /v1/worlds/mischief/sql?freshness=local HTTP/1.1\r\nHost: node";
    let length = sql.len();
    format!("{head}\r\nAuthorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n{sql}")
        .into_bytes()
}

/// Whether a large answer has begun to come, or else why not. Nothing is taken from the socket.
fn look_at(stream: &TcpStream) -> Result<(), String> {
    find("an answer", || {
        let mut start = [0; 4096];
        let length = stream.peek(&mut start).unwrap();
        let text = String::from_utf8_lossy(&start[..length]).into_owned();
        // Pings are shorter than any refusal, and an answer may come in pieces.
        let is_refusal = match text.starts_with("HTTP") {
            true => text.contains("\"error\""),
            false => length > 40 && !text.contains("aaaa"),
        };
        match length {
            4096 => Some(Ok(())),
            _ => is_refusal.then_some(Err(text)),
        }
    })
}

fn one_address_is_refused_alone(ask: fn(&Stage, u8) -> TcpStream) {
    let stage = small_node();

    let unread = [(); MORE_THAN_A_SHARE].map(|()| ask(&stage, 2));

    let refusals = Vec::from_iter(unread.iter().filter_map(|it| look_at(it).err()));
    assert!(
        refusals.iter().any(|it| it.contains(NO_ROOM)),
        "{refusals:?}"
    );
    wait_until("another address's", || look_at(&ask(&stage, 3)).is_ok());
    drop(unread);
    wait_until("room again", || look_at(&ask(&stage, 2)).is_ok());
}

#[test]
fn the_guests_of_an_address_have_one_share_for_views_that_they_do_not_read() {
    one_address_is_refused_alone(ask_for_a_large_view);
}

#[test]
fn the_guests_of_an_address_have_one_share_for_answers_that_they_do_not_read() {
    one_address_is_refused_alone(ask_for_a_large_answer);
}

#[test]
fn guests_behind_a_trusted_proxy_have_a_share_each() {
    let stage = small_node();

    let unread = [(); MORE_THAN_A_SHARE].map(|()| ask_for_a_large_view(&stage, 1));

    let refusals = Vec::from_iter(unread.iter().filter_map(|it| look_at(it).err()));
    assert!(
        !refusals.iter().any(|it| it.contains(NO_ROOM)),
        "{refusals:?}"
    );
}

/// Each is sent one update of 10 MB, which is within a connection's own bounds.
#[test]
fn an_address_that_hoards_updates_has_connections_closed_and_another_has_not() {
    let stage = small_node();
    let sql = "SELECT * FROM score WHERE level = 1";
    let mut sockets = Vec::<(Socket, TcpStream)>::new();
    for host in [3].into_iter().chain([2; 2 * MORE_THAN_A_SHARE]) {
        let (mut socket, stream) = watch_many_times(&stage, host, sql);
        let is_loaded =
            |it: &ServerMessage| matches!(it, ServerMessage::Subscribed { result: Ok(_), .. });
        wait_until("an empty view", || socket.receive().iter().any(is_loaded));
        sockets.push((socket, stream));
        // None may fall silent, however long this takes.
        for (socket, _) in &mut sockets {
            socket.send(tungstenite::Message::Pong(Default::default()));
        }
    }

    fill_level(&stage, 1);

    let heard = Vec::from_iter(sockets.iter().map(|(_, stream)| look_at(stream)));
    assert_eq!(heard[0], Ok(()));
    let mut reasons = heard.iter().filter_map(|it| it.as_ref().err());
    assert!(
        reasons.any(|it| it.contains("not reading its updates")),
        "{heard:?}"
    );
}

/// The owner's queries have a budget that lasts for hours.
fn queries_stop_when_their_client_goes<T>(ask: impl Fn(&Stage, &str) -> T) {
    let stage = node_with_scores(2000);
    let endless = "SELECT COUNT(*) FROM score a JOIN score b ON a.level = b.level \
                   JOIN score c ON b.level = c.level";
    let are_jobs_waiting = || {
        let page = stage.metrics(0, &stage.token).unwrap();
        let line = page.lines().find(|it| it.contains("=\"job\"}")).unwrap();
        line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() >= 4.0
    };
    let clients = ask(&stage, endless);
    wait_until("every thread to be taken", are_jobs_waiting);

    drop(clients);

    let sum = stage.post(0, "sql", &guest(&stage), b"SELECT SUM(points) FROM score");
    assert_eq!(sum.success().unwrap()["rows"][0]["sum"], 0);
}

#[test]
fn a_query_stops_when_its_websocket_closes() {
    queries_stop_when_their_client_goes(|stage, sql| {
        let (mut socket, _) = sign_in(stage, 1, Some(&stage.token));
        for request in (0..ENDLESS_QUERIES).map(RequestId) {
            socket.send(wire::encode(&ClientMessage::Query {
                request,
                sql: sql.to_owned(),
                freshness: Freshness::Local,
            }));
        }
        socket
    });
}

#[test]
fn a_query_stops_when_its_http_client_hangs_up() {
    queries_stop_when_their_client_goes(|stage, sql| {
        let send = |_| send_raw(&stage.urls[0], &post(&stage.token, sql));
        Vec::from_iter((0..ENDLESS_QUERIES).map(send))
    });
}
