//! What one guest's live queries cannot do to a node, or to those who watch beside them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use reprise_client::Event;
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, MINOR, ServerMessage, Subscribe, VERSION};
use reprise_types::{Error, ErrorCode, QueryId, RequestId, wire};
use serde_json::json;

use super::{guest, peak_megabytes};
use crate::rig::{Player, Socket, Stage, find, finish, wait_until};
use crate::signatures::next;

/// A guest opens another session.
fn welcomed(stage: &Stage, token: &str) -> Socket {
    static NONCES: AtomicU64 = AtomicU64::new(1);
    find("a welcome", || {
        let mut socket = Socket::open(stage, 0);
        socket.send(wire::encode(&ClientMessage::Hello {
            version: VERSION,
            token: Some(token.to_owned()),
            claim: Claim::Open {
                nonce: NONCES.fetch_add(1, Relaxed),
            },
            attachment: 1,
        }));
        matches!(socket.receive()[..], [ServerMessage::Welcome(_)]).then_some(socket)
    })
}

/// A guest asks for a view on a new socket, and is told whether they have it.
fn watch(
    (stage, token): (&Stage, &str),
    count: u32,
    sql: impl Fn(u32) -> String,
) -> Result<Socket, Error> {
    let subscribe = wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add: (0..count).map(|id| (QueryId(id), sql(id))).collect(),
        remove: Vec::new(),
        resume_from: None,
    }));
    find("a lasting answer", || {
        let mut socket = welcomed(stage, token);
        socket.send(subscribe.clone());
        let answer = find("an answer", || {
            socket.receive().into_iter().find_map(|it| match it {
                ServerMessage::Subscribed { result, .. } => Some(result.map(drop)),
                ServerMessage::Closing(error) => Some(Err(error)),
                _ => None,
            })
        });
        let is_passing = |it: &Error| it.code.is_transient() && !it.message.contains("memory");
        (!answer.as_ref().is_err_and(is_passing)).then(|| answer.map(|()| socket))
    })
}

/// Reads until the view changes or the socket is closed, and says whether that was for what it takes.
fn is_blamed(socket: &mut Socket) -> bool {
    verdict(socket) == Some(true)
}

/// The same, but there is none if it was closed for another reason, as when its copy lags.
fn verdict(socket: &mut Socket) -> Option<bool> {
    find("news", || {
        socket.receive().into_iter().find_map(|it| match it {
            ServerMessage::Update { .. } => Some(Some(false)),
            ServerMessage::Closing(error) => {
                let reasons = ["too costly to follow", "has given way"];
                Some((reasons.iter().any(|it| error.message.contains(it))).then_some(true))
            }
            _ => None,
        })
    })
}

fn open_accounts(stage: &Stage, count: u32) {
    let rows = (1..=count).map(|id| json!({"id": id, "balance": 0}).to_string());
    let rows = String::from_iter(rows);
    let imported = stage.post(
        stage.urls.len() - 1,
        "import/account",
        &stage.token,
        rows.as_bytes(),
    );
    imported.success().unwrap();
}

fn set_balance(stage: &Stage, id: u32, balance: i64) {
    let row = json!({"id": id, "balance": balance}).to_string();
    let imported = stage.post(0, "import/account", &stage.token, row.as_bytes());
    imported.success().unwrap();
}

/// Waits until node 0 has refused something four times more, and checks `holds` all the while.
fn await_refusals(stage: &Stage, holds: impl Fn() -> bool) {
    let refusals = || -> u64 {
        let page = find("the metrics", || stage.metrics(0, &stage.token).ok());
        let is_count = |it: &&str| it.starts_with(r#"reprise_world_refusals_total{world="bank""#);
        let count = |it: &str| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap();
        page.lines().filter(is_count).map(count).sum()
    };
    let before = refusals();
    wait_until("the query to be asked for again and again", || {
        let is_enough = refusals() >= before + 4;
        assert!(holds());
        is_enough
    });
}

#[test]
fn the_live_queries_of_a_player_have_a_share_of_memory_and_a_small_view_still_fits() {
    let stage = Stage::alone("bank");
    let among = |first: u32| {
        let ids = Vec::from_iter((0..1024).map(|it| (first * 1024 + it).to_string()));
        format!("SELECT * FROM account WHERE id IN ({})", ids.join(","))
    };
    let (token, mut held) = (guest(&stage), Vec::new());
    let player = (&stage, &token[..]);

    let refusal = (0..20).find_map(|view| {
        let socket = watch(player, 64, |id| among(view * 64 + id));
        socket.map(|it| held.push(it)).err()
    });

    assert_eq!(refusal.map(|it| it.code), Some(ErrorCode::Throttled));
    assert!(
        watch(player, 100, |id| format!(
            "SELECT * FROM account WHERE id = {id}"
        ))
        .is_ok()
    );
    drop(held);
    find("the memory to be given back", || {
        watch(player, 64, among).ok()
    });
}

#[test]
fn those_who_have_a_tables_allowance_give_way_to_a_newcomer_even_in_a_quiet_world() {
    let stage = Stage::alone("bank");
    let other_than = |it: u32| format!("SELECT * FROM account WHERE balance <> {}", 1 + it);
    let tokens = [0; 4].map(|_| guest(&stage));
    let hoard = |it: u32| {
        watch((&stage, &tokens[it as usize]), 32, |id| {
            other_than(it * 32 + id)
        })
    };
    let mut hoarders = Vec::from_iter((0..4).map(|it| hoard(it).unwrap()));

    let mut newcomer = watch((&stage, &guest(&stage)), 1, |_| other_than(1000)).unwrap();

    let reason = hoarders.remove(3).last_words();
    // They are no offender, so they may read at once.
    let sql = b"SELECT * FROM account";
    let read = stage.http(0, "POST", "worlds/bank/sql", &tokens[3], sql);
    assert!(matches!(read.unwrap().status, 200 | 503));
    assert_eq!(reason.code, ErrorCode::Throttled);
    assert!(reason.message.contains("has given way"), "{reason}");
    open_accounts(&stage, 1);
    assert!(!is_blamed(&mut newcomer) && !is_blamed(&mut hoarders[0]));
}

#[test]
fn one_batch_does_not_fill_memory_with_updates() {
    let stage = Stage::alone("bank");
    let below = |limit: u32| format!("SELECT * FROM account WHERE id < {}", 20_000 + limit);
    let view =
        |view: u32| watch((&stage, &guest(&stage)), 1000, |id| below(view * 1000 + id)).unwrap();
    let mut greedy = Vec::from_iter((0..4).map(view));
    let latecomer = guest(&stage);
    let before = peak_megabytes(&stage, 0);

    open_accounts(&stage, 10_000);

    is_blamed(&mut greedy[0]);
    // They may be closed for lag in the middle of the batch. A new view has to wait for its end.
    let one_row = |_| "SELECT * FROM account WHERE id = 1".to_owned();
    watch((&stage, &latecomer), 1, one_row).unwrap();
    let growth = peak_megabytes(&stage, 0).saturating_sub(before);
    assert!(growth < 500, "40 million updates took {growth} MB");
}

/// A row that is changed so that every view has news.
const BELL: u32 = 9_000_000;

#[test]
fn guests_who_are_too_costly_for_the_view_actor_move_to_another_thread_and_no_one_is_closed() {
    let stage = Stage::start_alone("bank", &["bank"], &["--view-actors=1"]);
    let sql = |guest: u32, id: u32| match id {
        0 => format!("SELECT * FROM account WHERE id = {BELL}"),
        _ => format!(
            "SELECT * FROM account WHERE id BETWEEN 1 AND {} AND balance <> 0",
            1_000_000 + 1000 * guest + id
        ),
    };
    let view = |(it, count)| watch((&stage, &guest(&stage)), count, |id| sql(it, id)).unwrap();
    let mut guests = Vec::from_iter((0..).zip([900, 900, 900, 1000]).map(view));

    open_accounts(&stage, 600);
    set_balance(&stage, BELL, 1);

    assert!(!guests.iter_mut().any(is_blamed));
    let page = find("the metrics", || stage.metrics(0, &stage.token).ok());
    assert!(page.contains(r#"reprise_world_view_lanes{world="bank"}"#));
}

/// A client pings when a large frame is slow to arrive, so a slow reader pings all the time.
#[test]
fn a_reader_who_is_behind_gets_merged_updates_however_often_it_pings() {
    const ROUNDS: usize = 12;
    let stage = Stage::of_size(1, "bank", &["bank"], &[]);
    let mut reader = watch((&stage, &guest(&stage)), 1, |_| {
        "SELECT * FROM account".to_owned()
    })
    .unwrap();
    // The node's ping follows the first large update after a second, and its pong is late after another.
    sleep(Duration::from_millis(1100));
    open_accounts(&stage, 1000);
    sleep(Duration::from_millis(1100));
    for round in 1..=ROUNDS {
        set_balance(&stage, 1, round as i64);
        reader.send(wire::encode(&ClientMessage::Ping));
        sleep(Duration::from_millis(50));
    }
    let last = stage.post(
        0,
        "import/account",
        &stage.token,
        br#"{"id": 2, "balance": 7}"#,
    );
    let last = last.success().unwrap()["position"].as_u64().unwrap();

    let updates = std::cell::Cell::new(0);
    next(&mut reader, |it| {
        updates.update(|count| count + usize::from(matches!(it, ServerMessage::Update { .. })));
        matches!(it, ServerMessage::Update { position, .. } if position.0 >= last).then_some(())
    });
    assert!(updates.get() < ROUNDS / 2, "{updates:?}");
}

#[test]
fn a_view_that_one_row_has_spoilt_comes_back_when_that_row_does_not() {
    let stage = Stage::alone("bank");
    let set = |id, balance| set_balance(&stage, id, balance);
    stage.run("open", json!({"first": 1, "count": 1025, "balance": 1}));
    set(1025, 0);
    let watcher = Player::bound_to(&stage, 0);

    for (round, (spoilt, balance)) in (2..).zip([
        ("SELECT SUM(balance) FROM account", i64::MAX),
        (
            "SELECT id FROM account WHERE id IN (SELECT id FROM account WHERE balance > 0)",
            1,
        ),
    ]) {
        watcher.watch(&["SELECT * FROM account WHERE id = 1", spoilt]);
        let is_lost = || (watcher.events().iter()).any(|it| matches!(it, Event::ViewLost(_)));
        set(1025, balance);
        // It is barred for a while, and then refused for the row.
        let is_out = |it: &Event| matches!(it, Event::QueryLost { sql, .. } if sql == spoilt);
        wait_until("the view to be asked for again", || {
            watcher.events().iter().any(is_out) || is_lost()
        });
        assert!(!is_lost(), "{spoilt}");
        await_refusals(&stage, || !is_lost());

        set(1025, 0);
        set(1, round);
        wait_until("the view to come back", || {
            let results =
                finish(watcher.client.read(|core| core.cache().results().count())).unwrap();
            watcher.sees::<(u32, i64)>("account") == [(1, round)] && results == 1
        });
        assert!(!is_lost(), "{spoilt}");
    }
}

#[test]
fn a_query_that_one_row_has_spoilt_does_not_hold_up_the_rest_of_its_view() {
    let stage = Stage::alone("bank");
    stage.run("open", json!({"first": 1, "count": 2, "balance": 1}));
    let watcher = Player::bound_to(&stage, 0);
    watcher.watch(&[
        "SELECT * FROM account WHERE id = 1",
        "SELECT SUM(balance) FROM account",
    ]);

    set_balance(&stage, 1, i64::MAX);

    let is_current = || watcher.sees::<(u32, i64)>("account") == [(1, i64::MAX)];
    wait_until("the rest of the view", is_current);
    let lost = |it: &Event| matches!(it, Event::QueryLost { sql, .. } if sql.contains("SUM"));
    wait_until("word of the sum", || watcher.events().iter().any(lost));

    // The sum is refused over and over, which neither takes the rest away nor keeps it from moving.
    await_refusals(&stage, || watcher.sees::<(u32, i64)>("account").len() == 1);
    set_balance(&stage, 2, 2);
    set_balance(&stage, 1, i64::MAX - 1);
    wait_until("the rest of the view to move", || {
        watcher.sees::<(u32, i64)>("account") == [(1, i64::MAX - 1)]
    });
}

#[test]
fn the_query_that_has_grown_too_large_is_named_and_not_the_one_that_the_budget_ran_out_at() {
    let stage = Stage::alone("gamut");
    let label = |tag: u32| json!({"tag": tag, "text": "x".repeat(50_000)});
    (0..20).for_each(|tag| _ = stage.run("label", label(tag)));
    // The first takes 1 MB, and each of the others 100 kB.
    let sql = |it: u32| {
        format!(
            "SELECT * FROM label WHERE tag < {}",
            if it == 0 { 20 } else { 2 }
        )
    };
    let (_, first) = Socket::with_session(&stage, 0);
    let mut socket = Socket::back(&stage, 0, &first, Claim::Resume(first.session), MINOR);

    socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(1),
        add: (0..1000).map(|id| (QueryId(id + 7), sql(id))).collect(),
        remove: Vec::new(),
        resume_from: None,
    })));

    let answer = next(&mut socket, |it| {
        matches!(
            it,
            ServerMessage::Spoilt(_) | ServerMessage::Subscribed { .. }
        )
        .then_some(it)
    });
    assert_eq!(answer, ServerMessage::Spoilt(QueryId(7)));
}

/// Whether a change of view is refused for what the player has read. There is no telling if it fails otherwise.
fn is_barred_from(socket: &mut Socket, request: u32, add: &[u32], remove: &[u32]) -> Option<bool> {
    let query = |&id| (QueryId(id), one_account(id));
    socket.send(wire::encode(&ClientMessage::Subscribe(Subscribe {
        request: RequestId(request.into()),
        add: add.iter().map(query).collect(),
        remove: remove.iter().copied().map(QueryId).collect(),
        resume_from: None,
    })));
    next(socket, |it| match it {
        ServerMessage::Subscribed { result, .. } => Some(match result {
            Ok(_) => Some(false),
            Err(error) => error.message.contains("reading too much").then_some(true),
        }),
        ServerMessage::Closing(_) => Some(None),
        _ => None,
    })
}

fn one_account(id: u32) -> String {
    format!("SELECT * FROM account WHERE id = {id}")
}

#[test]
fn a_player_who_is_barred_from_reading_may_still_drop_a_query() {
    let stage = Stage::of_size(1, "bank", &["bank"], &[]);
    stage.run("open", json!({"first": 1, "count": 2, "balance": 1}));

    // The bar is short, so a round counts only if it is seen to hold.
    find("a drop while the bar holds", || {
        set_balance(&stage, 1, 1);
        let token = guest(&stage);
        let player = (&stage, &token[..]);
        let mut cheap = watch(player, 2, one_account).ok()?;
        let mut sum = watch(player, 1, |_| "SELECT SUM(balance) FROM account".to_owned()).ok()?;
        set_balance(&stage, 1, i64::MAX);
        verdict(&mut sum)?;

        is_barred_from(&mut cheap, 2, &[2], &[])?.then_some(())?;
        let is_refused = is_barred_from(&mut cheap, 3, &[], &[0])?;
        assert!(!is_refused, "a barred player cannot drop a query");
        is_barred_from(&mut cheap, 4, &[3], &[])?.then_some(())
    });
}
