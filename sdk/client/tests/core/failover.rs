//! Noticing that a node has failed, and choosing the next.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use reprise_client::{Config, Event, LinkId};
use reprise_types::input::Claim;
use reprise_types::protocol::{ClientMessage, Freshness, ServerMessage, Standing, VERSION};
use reprise_types::{ErrorCode, Position};

use crate::stage::{Op, SESSION, Stage, node_id, ran, table};

/// A client with a view, that node `a` has welcomed over a link with this round trip.
fn playing(round_trip_ms: u64) -> Stage {
    let mut stage = Stage::dialling(Config::new(["a"]));
    stage.set_view(&["first"]);
    stage.wait(3 * round_trip_ms);
    stage.introduce(LinkId(1), Standing::default());
    stage.wait(round_trip_ms);
    stage.welcome(10);
    stage.swap(10, false, &[(0, Op::Put(1, 1))]);
    stage.forget();
    stage
}

/// How many milliseconds pass in silence before the client opens another socket.
fn patience(stage: &mut Stage) -> u64 {
    let dialled = stage.dialled.len();
    time_until(stage, |stage| stage.dialled.len() > dialled)
}

fn time_until(stage: &mut Stage, is_done: impl Fn(&Stage) -> bool) -> u64 {
    let mut waited = 0;
    while !is_done(stage) {
        stage.wait(1);
        waited += 1;
        assert!(waited < 60_000);
    }
    waited
}

/// The node answers each ping after this long.
fn answer_pings(stage: &mut Stage, delay_ms: u64, for_ms: u64) {
    let end = stage.now + Duration::from_millis(for_ms);
    while stage.now < end {
        stage.wait(1);
        let pong = match stage.sent.pop() {
            Some(ClientMessage::Ping) => ServerMessage::Pong,
            Some(ClientMessage::Probe { number }) => ServerMessage::Probed { number, time: 0 },
            _ => continue,
        };
        stage.wait(delay_ms);
        stage.hear(pong);
    }
}

fn spare(stage: &Stage) -> LinkId {
    let newest = stage.sockets.last().copied();
    newest.filter(|&it| Some(it) != stage.core.link()).unwrap()
}

fn has_lost(url: &str) -> Standing {
    Standing {
        is_refusing: false,
        unreachable: vec![node_id(url)],
    }
}

fn refusing() -> Standing {
    Standing {
        is_refusing: true,
        ..has_lost("a")
    }
}

#[test]
fn a_silent_node_is_left_as_soon_as_another_says_that_it_has_lost_it_too() {
    let mut stage = playing(0);
    stage.wait(500);
    stage.call();
    stage.wait(80);
    assert_eq!(stage.sent.last(), Some(&ClientMessage::Probe { number: 1 }));
    assert_eq!(patience(&mut stage), 120);
    assert_ne!(stage.dialled[1], "a");

    stage.introduce(spare(&stage), Standing::default());
    stage.wait(30);
    assert_eq!((stage.link, &stage.events[..]), (Some(LinkId(1)), &[][..]));

    stage.forget();
    stage.hear_on(LinkId(2), &[ServerMessage::Standing(has_lost("a"))]);
    let hello = ClientMessage::Hello {
        version: VERSION,
        token: Some("guest".to_owned()),
        claim: Claim::Resume(SESSION),
        attachment: 2,
    };
    assert_eq!(
        (&stage.sent[0], &stage.sockets[..]),
        (&hello, &[LinkId(2)][..])
    );
    assert_eq!(stage.last_subscribe().resume_from, Some(Position(10)));
}

#[test]
fn a_silent_node_is_not_dialled_before_others_that_failed_long_ago() {
    let mut stage = playing(0);
    for _ in 0..2 {
        stage.reconnect(10);
        stage.swap(10, true, &[]);
    }
    answer_pings(&mut stage, 0, 5000);
    stage.call();
    patience(&mut stage);

    let silent = stage.url_of(stage.link.unwrap());
    assert_ne!(stage.url_of(spare(&stage)), silent);
}

#[test]
fn a_link_that_recovers_is_kept_and_the_game_hears_nothing() {
    let mut stage = playing(0);
    let call = stage.call();
    patience(&mut stage);
    stage.introduce(spare(&stage), Standing::default());
    stage.wait(599);

    stage.reply(call, ran(11));

    assert_eq!(stage.sockets, [LinkId(1)]);
    assert!(matches!(stage.events[..], [Event::Settled { .. }]));
}

/// As when the player's address has changed.
#[test]
fn a_link_that_stays_silent_is_left_though_its_node_is_alive() {
    let mut stage = playing(100);
    stage.call();
    assert_eq!(patience(&mut stage), 500);
    stage.wait(300);
    stage.introduce(spare(&stage), Standing::default());

    assert_eq!(time_until(&mut stage, |it| it.link == Some(LinkId(2))), 600);
}

#[test]
fn a_node_that_would_do_no_better_is_not_moved_to_and_the_next_is_asked() {
    let mut stage = playing(0);
    stage.call();
    patience(&mut stage);
    stage.introduce(spare(&stage), refusing());

    assert_eq!(patience(&mut stage), 200);
    assert_eq!(stage.link, Some(LinkId(1)));
    stage.introduce(spare(&stage), has_lost("a"));
    assert_eq!(stage.link, Some(LinkId(3)));
    stage.welcome(10);
    assert_eq!(stage.sockets, [LinkId(3)]);
}

#[test]
fn a_link_is_given_up_after_five_seconds_of_doubt_if_no_node_can_be_asked() {
    let mut stage = playing(0);
    stage.call();

    assert_eq!(
        time_until(&mut stage, |it| !it.events.is_empty()),
        200 + 5000
    );
    assert!(matches!(stage.events[..], [Event::Disconnected(_)]));
    assert!(stage.dialled.len() <= 8, "{:?}", stage.dialled);
}

#[test]
fn an_older_node_is_left_once_another_socket_is_open() {
    let mut stage = Stage::connected();
    stage.call();
    assert_eq!(patience(&mut stage), 200);
    assert_eq!(stage.sent.last(), Some(&ClientMessage::Ping));

    stage.core.handle_opened(spare(&stage), stage.now);
    stage.poll();
    assert_eq!(stage.sockets, [LinkId(2)]);
}

#[test]
fn an_older_node_is_moved_to_once_it_has_had_time_to_speak() {
    let mut stage = playing(0);
    stage.call();
    patience(&mut stage);
    stage.core.handle_opened(spare(&stage), stage.now);

    assert_eq!(time_until(&mut stage, |it| it.sockets == [LinkId(2)]), 120);
}

#[test]
fn a_node_that_is_cut_off_is_left_for_the_first_that_serves() {
    let mut stage = playing(0);
    stage.hear(ServerMessage::CutOff(true));
    stage.introduce(spare(&stage), refusing());
    answer_pings(&mut stage, 0, 2000);
    assert_eq!(stage.link, Some(LinkId(1)));

    stage.hear_on(LinkId(2), &[ServerMessage::Standing(Standing::default())]);
    assert_eq!(stage.link, Some(LinkId(2)));
    stage.welcome(10);
    assert_eq!(stage.sockets, [LinkId(2)]);
}

#[test]
fn a_node_that_keeps_being_cut_off_for_a_moment_costs_one_socket() {
    let mut stage = playing(0);
    for _ in 0..5 {
        stage.hear(ServerMessage::CutOff(true));
        stage.wait(150);
        stage.hear(ServerMessage::CutOff(false));
        stage.wait(150);
    }
    assert_eq!(
        (stage.dialled.len(), &stage.sockets[..]),
        (2, &[LinkId(1)][..])
    );
    assert_eq!(stage.events, []);
}

#[test]
fn a_node_that_is_cut_off_is_not_pinged_for_the_answers_that_it_owes() {
    let mut stage = playing(0);
    stage.call();
    stage.hear(ServerMessage::CutOff(true));
    stage.forget();
    assert_eq!(time_until(&mut stage, |it| !it.sent.is_empty()), 700);

    answer_pings(&mut stage, 0, 1);
    stage.hear(ServerMessage::CutOff(false));
    assert!(time_until(&mut stage, |it| !it.sent.is_empty()) < 700);
}

/// A client that has been made patient by a false alarm, has lost its node, and whose hello another is holding.
fn with_its_hello_held() -> Stage {
    let mut stage = playing(0);
    patience(&mut stage);
    stage.hear(ServerMessage::Pong);
    stage.core.handle_closed(LinkId(1));
    stage.poll();
    stage.introduce(stage.link.unwrap(), refusing());
    stage.hear(ServerMessage::CutOff(true));
    stage
}

#[test]
fn a_client_whose_hello_is_held_asks_another_node_at_once_and_moves_if_that_serves() {
    let mut stage = with_its_hello_held();
    let other = spare(&stage);
    stage.introduce(other, Standing::default());
    assert_eq!((stage.core.link(), stage.sockets.len()), (Some(other), 1));
}

#[test]
fn a_client_whose_hello_is_held_keeps_its_sockets_until_it_is_welcomed() {
    let mut stage = with_its_hello_held();
    let held = stage.link;
    stage.introduce(spare(&stage), refusing());
    patience(&mut stage);
    stage.introduce(spare(&stage), refusing());
    answer_pings(&mut stage, 0, 4000);
    assert_eq!(stage.dialled.len(), 5);

    stage.hear(ServerMessage::CutOff(false));
    stage.welcome(10);
    assert_eq!(stage.sockets, Vec::from_iter(held));
}

#[test]
fn a_node_that_is_cut_off_is_not_dialled_again_while_the_others_are_silent() {
    let mut stage = playing(0);
    stage.hear(ServerMessage::CutOff(true));
    answer_pings(&mut stage, 0, 10_000);
    assert!(stage.dialled.len() > 5);
    assert_eq!(stage.dialled.iter().filter(|it| *it == "a").count(), 1);
}

/// No link is cut off for long, since its node ends the hold.
#[test]
fn a_spare_that_has_refused_and_then_lost_its_power_is_given_up_with_the_link() {
    let mut stage = playing(0);
    stage.hear(ServerMessage::CutOff(true));
    let stale = spare(&stage);
    stage.introduce(stale, refusing());
    answer_pings(&mut stage, 0, 10_000);

    stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
    assert!(time_until(&mut stage, |it| !it.sockets.contains(&stale)) < 6000);
}

#[test]
fn a_proxy_whose_node_is_cut_off_is_dialled_again() {
    let mut stage = Stage::dialling(Config::new(["proxy"]));
    stage.introduce(LinkId(1), Standing::default());
    stage.welcome(10);
    stage.hear(ServerMessage::CutOff(true));
    assert_eq!(stage.dialled, ["proxy", "proxy"]);
}

#[test]
fn a_node_that_answers_pings_or_is_sending_a_large_frame_is_kept() {
    let mut stage = Stage::connected();
    stage.call();
    for _ in 0..20 {
        stage.wait(150);
        stage.hear(ServerMessage::Pong);
        stage.wait(150);
        stage.core.handle_progress(stage.link.unwrap(), stage.now);
    }
    assert_eq!(stage.dialled, ["a"]);
}

#[test]
fn a_client_that_only_watches_asks_another_node_within_a_second() {
    assert_eq!(patience(&mut playing(0)), 820);
}

#[test]
fn a_client_does_not_blame_the_node_for_its_own_pause() {
    let mut stage = Stage::connected();
    stage.call();
    for _ in 0..2 {
        stage.now = stage.now + Duration::from_secs(5);
        stage.poll();
    }
    assert_eq!(stage.dialled, ["a"]);
    assert_eq!(patience(&mut stage), 120);
}

#[test]
fn waits_follow_the_round_trip_but_not_one_late_answer_or_a_pong_that_came_unasked() {
    let wait_after = |delays_ms: &[u64]| {
        let mut stage = playing(40);
        for (number, &delay_ms) in (1..).zip(delays_ms) {
            time_until(&mut stage, |it| {
                it.sent.contains(&ClientMessage::Probe { number })
            });
            stage.hear(ServerMessage::Pong);
            stage.wait(delay_ms);
            stage.hear(ServerMessage::Probed { number, time: 0 });
        }
        stage.call();
        patience(&mut stage)
    };
    assert_eq!(wait_after(&[]), 200 + 3 * 40);
    assert_eq!(wait_after(&[40, 300]), 200 + 3 * 40);
    assert_eq!(wait_after(&[300, 90]), 200 + 3 * 90);
    // The opening showed a round trip of at most 60 ms, so 100 more than the allowance are a queue.
    assert_eq!(wait_after(&[300, 200]), 200 + 3 * 200 + 6 * 100);
    assert_eq!(wait_after(&[500, 400]), 200 + 3 * 400 + 1000);
    assert_eq!(wait_after(&[300, 200, 10]), 200 + 3 * 10);
}

#[test]
fn patience_grows_with_each_false_alarm_and_is_back_within_seconds_of_calm() {
    let mut stage = playing(0);
    let alarm = |stage: &mut Stage| {
        let call = stage.call();
        let waited = patience(stage);
        stage.reply(call, ran(11));
        waited
    };
    assert_eq!([(); 4].map(|()| alarm(&mut stage)), [200, 800, 3200, 3200]);

    stage
        .sent
        .retain(|it| matches!(it, ClientMessage::Probe { .. }));
    answer_pings(&mut stage, 0, 10_000);
    stage.hear(ServerMessage::Pong);
    assert_eq!(alarm(&mut stage), 200);
}

#[test]
fn patience_does_not_shrink_while_the_call_that_ran_out_of_it_is_unanswered() {
    let mut stage = Stage::connected();
    stage.call();
    patience(&mut stage);
    stage.core.handle_opened(spare(&stage), stage.now);
    stage.poll();

    stage.welcome(10);
    answer_pings(&mut stage, 0, 6000);
    stage.hear(ServerMessage::Pong);
    assert_eq!(patience(&mut stage), 800);
}

#[test]
fn a_frame_that_stalls_is_awaited_for_as_long_as_it_had_been_arriving() {
    let mut stage = Stage::connected();
    stage.set_view(&["first"]);
    for _ in 0..=100 {
        stage.wait(50);
        stage.core.handle_progress(stage.link.unwrap(), stage.now);
    }
    assert!(stage.sent.contains(&ClientMessage::Ping));
    assert_eq!(patience(&mut stage), 80 + 5000);
}

#[test]
fn a_socket_that_was_slow_to_open_does_not_make_the_client_wait_for_long() {
    let mut stage = Stage::dialling(Config::new(["a"]));
    stage.wait(9000);
    stage.introduce(LinkId(1), Standing::default());
    assert_eq!(patience(&mut stage), 200 + 3 * 1000);
}

#[test]
fn a_first_connection_is_never_given_up_for_being_slow() {
    let mut stage = Stage::dialling(Config::new(["a", "b", "c", "d", "e", "f"]));
    assert_eq!(
        [(); 6].map(|()| patience(&mut stage)),
        [400, 400, 400, 400, 1600, 3200]
    );

    stage.introduce(LinkId(1), Standing::default());
    stage.welcome(10);
    assert_eq!(stage.sockets, [LinkId(1)]);
}

#[test]
fn the_view_is_asked_for_behind_the_hello_unless_it_is_long() {
    for (length, is_early) in [(100, true), (16_000, false)] {
        let mut stage = Stage::dialling(Config::new(["a"]));
        stage.set_view(&[&"q".repeat(length)]);
        stage.introduce(LinkId(1), Standing::default());
        assert_eq!(stage.sent.len(), 1 + usize::from(is_early));

        stage.welcome(10);
        stage.swap(10, false, &[(0, Op::Put(1, 1))]);
        assert_eq!((stage.sent.len(), stage.ships()), (2, vec![(1, 1)]));
    }
}

#[test]
fn a_view_that_was_asked_for_early_is_not_resumed_under_another_schema() {
    let mut stage = playing(0);
    stage.core.handle_closed(LinkId(1));
    stage.poll();
    stage.introduce(LinkId(2), Standing::default());
    assert!(stage.last_subscribe().resume_from.is_some());

    stage.schema.tables.insert(0, table("dock"));
    stage.welcome(20);
    stage.introduce(LinkId(3), Standing::default());
    assert_eq!(stage.last_subscribe().resume_from, None);

    stage.welcome(20);
    stage.swap(20, false, &[(0, Op::Put(2, 2))]);
    assert_eq!(stage.ships(), [(2, 2)]);
}

#[test]
fn nodes_that_say_they_cannot_serve_yet_are_tried_again_before_the_dead_one() {
    let mut stage = Stage::connected();
    stage.core.handle_closed(LinkId(1));
    stage.poll();
    for _ in 0..6 {
        stage.open();
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
    }
    assert!(stage.dialled[1..].iter().all(|url| url != "a"));
}

/// As when a zone is lost, and the world waits for a second node to reboot.
#[test]
fn a_dead_node_does_not_keep_a_present_player_from_the_nodes_that_answer() {
    let mut stage = Stage::connected();
    stage.core.handle_closed(LinkId(1));
    stage.poll();

    let is_answered = |stage: &Stage| stage.link.is_some_and(|it| stage.url_of(it) != "a");
    let mut waits = Vec::new();
    while waits.iter().sum::<u64>() < 17_000 {
        waits.push(time_until(&mut stage, is_answered));
        stage.open();
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
    }
    assert!(stage.dialled[1..].iter().any(|url| url == "a"));
    assert!(waits.iter().all(|&it| it <= 2000), "{waits:?}");
}

/// Every node refuses for this long. Returns the wait before each attempt.
fn waits_while_refused(stage: &mut Stage, refusal: &reprise_types::Error, millis: u64) -> Vec<u64> {
    let mut waits = Vec::new();
    while waits.iter().sum::<u64>() < millis {
        stage.open();
        stage.hear(ServerMessage::Closing(refusal.clone()));
        waits.push(time_until(stage, |it| it.link.is_some()));
    }
    waits
}

#[test]
fn one_back_off_serves_for_all_nodes_and_is_under_a_second_while_the_player_is_present() {
    let mut stage = Stage::dialling(Config::new((0..30).map(|it| format!("stranger {it}"))));
    stage.welcome(10);
    let full = ErrorCode::Overloaded
        .because("full")
        .retry_after(Duration::from_secs(30));

    let present = waits_while_refused(&mut stage, &full, 19_000);
    assert!(
        present.iter().all(|&it| it <= 1000) && present.len() < 60,
        "{present:?}"
    );

    waits_while_refused(&mut stage, &ErrorCode::Unavailable.because("no"), 20_000);
    let later = waits_while_refused(&mut stage, &ErrorCode::Unavailable.because("no"), 60_000);
    assert!(
        later.iter().all(|it| (2000..=4000).contains(it)),
        "{later:?}"
    );
}

#[test]
fn a_newcomer_who_is_told_to_wait_leaves_every_node_alone_and_the_game_is_told() {
    let mut stage = Stage::dialling(Config::new(["a", "b", "c"]));
    let full = ErrorCode::Overloaded
        .because("full")
        .retry_after(Duration::from_secs(6));

    let waits = waits_while_refused(&mut stage, &full, 15_000);

    assert!(waits.iter().all(|&it| it >= 6000), "{waits:?}");
    let shown = stage.events.iter().map(|event| match event {
        Event::Waiting { retry_in, .. } => retry_in.as_micros().div_ceil(1000) as u64,
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(shown), waits);
}

/// A newcomer with a hundred URLs, whom the first has sent to the three that serve the world.
fn redirected() -> Stage {
    let strangers = (0..97).map(|it| format!("stranger {it}"));
    let mut stage = Stage::dialling(Config::new(
        strangers.chain(["a", "b", "c"].map(String::from)),
    ));
    stage.open();
    stage.hear(ServerMessage::Nodes(
        ["a", "b", "c"].map(String::from).into(),
    ));
    stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
    stage
}

fn strangers_tried(stage: &Stage) -> usize {
    stage
        .dialled
        .iter()
        .filter(|it| it.starts_with("stranger"))
        .count()
}

#[test]
fn a_client_with_a_hundred_urls_enters_at_the_second_and_then_keeps_to_its_worlds_nodes() {
    let mut stage = redirected();
    stage.welcome(10);
    assert_eq!((stage.dialled.len(), strangers_tried(&stage)), (2, 1));

    waits_while_refused(&mut stage, &ErrorCode::Unavailable.because("no"), 120_000);
    assert_eq!(strangers_tried(&stage), 1);
}

#[test]
fn a_client_whose_worlds_nodes_are_all_silent_now_and_then_asks_another_where_the_world_is() {
    let mut stage = redirected();
    stage.welcome(10);
    stage.wait(60_000);

    assert!(
        (3..=10).contains(&strangers_tried(&stage)),
        "{:?}",
        stage.dialled
    );
    assert!(stage.dialled.len() <= 30, "{:?}", stage.dialled);
}

/// As when the world's other nodes have been retired, and this one was cut off before it heard.
#[test]
fn one_node_that_keeps_refusing_does_not_keep_a_client_from_asking_where_the_world_is() {
    let mut stage = redirected();
    stage.welcome(10);
    let (lost_at, refusal) = (stage.now, ErrorCode::Unavailable.because("cut off"));

    while strangers_tried(&stage) == 1 {
        assert!(stage.now < lost_at + Duration::from_secs(10));
        let link = stage.link.unwrap();
        if stage.url_of(link) == "a" {
            stage.open();
            stage.hear(ServerMessage::Closing(refusal.clone()));
        } else {
            stage.core.handle_closed(link);
            stage.poll();
        }
        time_until(&mut stage, |it| it.link.is_some());
    }
}

#[test]
fn one_node_that_holds_the_client_does_not_keep_it_from_asking_where_the_world_is() {
    let mut stage = redirected();
    while stage.url_of(stage.link.unwrap()) != "a" {
        stage.core.handle_closed(stage.link.unwrap());
        stage.poll();
        time_until(&mut stage, |it| it.link.is_some());
    }
    stage.introduce(stage.link.unwrap(), Standing::default());
    stage.welcome(10);

    stage.hear(ServerMessage::CutOff(true));
    answer_pings(&mut stage, 0, 15_000);
    assert!(strangers_tried(&stage) > 1, "{:?}", stage.dialled);
}

/// As when a world has grown onto other nodes since, and its first has a full disk.
#[test]
fn a_worlds_only_known_node_that_keeps_refusing_does_not_keep_a_client_from_asking_another() {
    let mut stage = Stage::dialling(Config::new((0..9).map(|it| format!("stranger {it}"))));
    let refusal = ErrorCode::Unavailable.because("no room");
    stage.open();
    stage.hear(ServerMessage::Nodes(vec!["a".into()]));
    stage.hear(ServerMessage::Closing(refusal.clone()));

    // The other clients give up a first connection after ten seconds, which Rust does outside its core.
    waits_while_refused(&mut stage, &refusal, 7_000);

    assert!(strangers_tried(&stage) > 1, "{:?}", stage.dialled);
}

/// A client that has long had no word from the only node that it was told of, and has just dialled a stranger.
fn stranded() -> Stage {
    let mut stage = Stage::dialling(Config::new((0..9).map(|it| format!("stranger {it}"))));
    let send_to_a = |stage: &mut Stage| {
        stage.hear(ServerMessage::Nodes(vec!["a".into()]));
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
    };
    stage.open();
    send_to_a(&mut stage);
    stage.welcome(10);
    send_to_a(&mut stage);
    time_until(&mut stage, is_dialling_a_stranger);
    stage
}

fn is_dialling_a_stranger(stage: &Stage) -> bool {
    stage.link.is_some_and(|it| stage.url_of(it) != "a")
}

#[test]
fn a_worlds_only_known_node_that_is_silent_has_one_try_between_those_of_strangers() {
    let mut stage = stranded();

    for _ in 0..8 {
        stage.open();
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("")));
        let wait = time_until(&mut stage, is_dialling_a_stranger);
        assert!(wait <= 9000, "{wait} {:?}", stage.dialled);
    }
}

/// As when a client's list still has nodes that were retired.
#[test]
fn a_stranger_whose_socket_breaks_is_passed_over_at_once_but_only_twice_in_a_row() {
    let mut stage = stranded();

    let mut break_socket = || {
        stage.core.handle_closed(stage.link.unwrap());
        stage.poll();
        time_until(&mut stage, is_dialling_a_stranger) > 0
    };

    let has_waited = [(); 6].map(|()| break_socket());
    assert_eq!(has_waited, [false, false, true, false, false, true]);
}

#[test]
fn a_stranger_that_knows_the_session_to_have_ended_serves_the_world_and_is_tried_again() {
    let mut stage = stranded();
    let server = stage.url_of(stage.link.unwrap()).to_owned();

    stage.open();
    stage.hear(ServerMessage::Closing(
        ErrorCode::SessionExpired.because(""),
    ));

    time_until(&mut stage, is_dialling_a_stranger);
    assert_eq!(stage.url_of(stage.link.unwrap()), server);
}

#[test]
fn a_newcomer_whom_no_node_tells_anything_does_not_race_through_the_list() {
    let mut stage = Stage::dialling(Config::new((0..100).map(|it| format!("stranger {it}"))));
    waits_while_refused(&mut stage, &ErrorCode::Unavailable.because("no"), 5000);
    assert!(stage.dialled.len() <= 35, "{}", stage.dialled.len());
}

#[test]
fn a_lone_node_is_left_alone_for_as_long_as_it_asks() {
    let mut stage = Stage::dialling(Config::new(["a"]));
    stage.open();
    let busy = ErrorCode::Overloaded.because("busy");
    let busy = busy.retry_after(Duration::from_secs(3));
    stage.hear(ServerMessage::Closing(busy));

    stage.wait(3000);
    assert_eq!(stage.dialled.len(), 1);
    stage.wait(20);
    assert_eq!(stage.dialled.len(), 2);
}

#[test]
fn a_ban_stops_the_client_but_a_bad_token_or_an_unknown_world_only_once_every_node_agrees() {
    for (code, nodes_asked) in [
        (ErrorCode::Forbidden, 1),
        (ErrorCode::Unauthenticated, 3),
        (ErrorCode::UnknownWorld, 3),
    ] {
        let mut stage = Stage::dialling(Config::new(["a", "b", "c"]));
        while stage.events.is_empty() {
            stage.open();
            stage.hear(ServerMessage::Closing(code.because("no")));
        }
        assert_eq!(stage.events, [Event::Closed(Some(code.because("no")))]);
        assert_eq!(stage.dialled.len(), nodes_asked);
    }
}

#[test]
fn a_denial_after_a_long_outage_is_put_to_the_other_nodes_at_once() {
    let mut stage = Stage::connected();
    waits_while_refused(&mut stage, &ErrorCode::Unavailable.because("no"), 40_000);

    let revoked = ErrorCode::Unauthenticated.because("no");
    for _ in 0..2 {
        stage.open();
        stage.hear(ServerMessage::Closing(revoked.clone()));
        assert!(
            stage.link.is_some()
                || stage.events.last() == Some(&Event::Closed(Some(revoked.clone())))
        );
    }
}

#[test]
fn a_source_of_tokens_that_panics_is_asked_again() {
    let asked = AtomicUsize::new(0);
    let source = move || {
        assert!(
            asked.fetch_add(1, Relaxed) >= 5,
            "the file is being written"
        );
        "fresh".to_owned()
    };
    let mut stage = Stage::dialling(Config::new(["a"]).token("old").refresh_token(source));
    stage.welcome(10);

    for _ in 0..6 {
        stage.hear(ServerMessage::Closing(
            ErrorCode::Unauthenticated.because("no"),
        ));
        assert!(!matches!(stage.events.last(), Some(Event::Closed(_))));
        stage.open();
    }

    assert_eq!(stage.core.token(), Some("fresh"));
}

#[test]
fn a_revoked_token_stops_the_client_however_many_other_nodes_are_silent() {
    let mut stage = Stage::dialling(Config::new(["a", "b", "c", "d", "e", "f"]));
    let revoked = ErrorCode::Unauthenticated.because("no");
    stage.welcome(10);
    // No node answers, and the client learns to wait longer for each.
    stage.wait(60_000);

    for _ in 0..3000 {
        let is_up = |link: &LinkId| ["a", "b"].contains(&stage.url_of(*link));
        if let Some(link) = stage.sockets.iter().copied().find(is_up) {
            stage.core.handle_opened(link, stage.now);
            stage.poll();
            stage.hear_on(link, &[ServerMessage::Closing(revoked.clone())]);
        }
        stage.wait(100);
    }

    assert_eq!(stage.events.last(), Some(&Event::Closed(Some(revoked))));
}

#[test]
fn a_client_that_has_slept_asks_every_node_again_before_it_believes_one() {
    for code in [ErrorCode::UnknownWorld, ErrorCode::Unauthenticated] {
        let mut stage = Stage::dialling(Config::new(["a", "b", "c"]));
        stage.welcome(10);
        stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("no")));
        // One node is mistaken, and the others are in an outage.
        let answer = |stage: &mut Stage| {
            let is_mistaken = stage.dialled.last().is_some_and(|it| it == "a");
            let code = [ErrorCode::Unavailable, code][usize::from(is_mistaken)];
            stage.hear(ServerMessage::Closing(code.because("no")));
        };
        for turn in 0.. {
            stage.open();
            if turn >= 9 && stage.dialled.last().is_some_and(|it| it == "a") {
                break;
            }
            answer(&mut stage);
        }

        stage.now = stage.now + Duration::from_secs(3600);
        answer(&mut stage);

        assert!(!stage.events.iter().any(|it| matches!(it, Event::Closed(_))));
        stage.welcome(20);
    }
}

#[test]
fn a_client_waits_ten_minutes_for_a_deleted_world_to_be_restored_and_then_stops() {
    let (mut stage, unknown) = (Stage::connected(), ErrorCode::UnknownWorld.because("no"));
    let refuse_for = |stage: &mut Stage, seconds| {
        let end = stage.now + Duration::from_secs(seconds);
        while stage.now < end {
            stage.hear(ServerMessage::Closing(unknown.clone()));
            if stage.events.contains(&Event::Closed(Some(unknown.clone()))) {
                return true;
            }
            stage.open();
        }
        false
    };

    assert!(!refuse_for(&mut stage, 590));
    stage.reconnect(20);
    assert!(!refuse_for(&mut stage, 590));
    // A node that cannot tell just now does not start the wait again.
    stage.hear(ServerMessage::Closing(ErrorCode::Unavailable.because("no")));
    stage.open();
    assert!(refuse_for(&mut stage, 60));
}

#[test]
fn an_unanswered_query_is_asked_of_the_next_node() {
    let mut stage = Stage::connected();
    stage.core.query("SELECT 1".to_owned(), Freshness::Latest);
    stage.poll();
    let asked = stage.sent.clone();
    assert_eq!(asked.len(), 1);

    stage.reconnect(20);
    assert_eq!(stage.sent, asked);
}

fn invite(stage: &mut Stage, to: &str) {
    let nodes = ["a", "b", "c"].map(String::from).into();
    stage.hear(ServerMessage::invitation(to.to_owned(), nodes));
}

#[test]
fn an_invitation_is_taken_up_and_a_plain_list_of_nodes_moves_no_one() {
    for to in ["b", "c"] {
        let mut stage = Stage::connected();
        stage.hear(ServerMessage::Nodes(
            [to, "a", "d"].map(String::from).into(),
        ));
        invite(&mut stage, "a");
        assert_eq!(stage.dialled, ["a"]);

        invite(&mut stage, to);
        assert_eq!(stage.dialled, ["a", to]);
    }
}

#[test]
fn an_invited_player_plays_on_until_the_new_socket_is_open() {
    let mut stage = playing(100);
    invite(&mut stage, "b");
    let call = stage.call();
    stage.wait(100);
    stage.update(11, &[(0, Op::Move(1, 2))]);
    stage.reply(call, ran(11));
    assert_eq!(stage.verdicts().len(), 1);

    stage.wait(200);
    stage.introduce(spare(&stage), Standing::default());
    assert_eq!(stage.sockets, [LinkId(2)]);
    assert_eq!(stage.last_subscribe().resume_from, Some(Position(11)));
}

#[test]
fn invitations_to_a_node_that_cannot_be_reached_cost_nothing_and_are_taken_up_ever_more_seldom() {
    let mut stage = Stage::connected();
    for _ in 0..120 {
        invite(&mut stage, "b");
        if stage.sockets.len() > 1 {
            stage.core.handle_closed(spare(&stage));
            stage.poll();
        }
        stage.wait(500);
    }
    assert_eq!(stage.events, []);
    let attempts = stage.dialled.iter().filter(|it| *it == "b").count();
    assert_eq!(attempts, 6);
}

#[test]
fn a_client_that_loses_its_node_tries_those_that_serve_its_world_first() {
    let strangers = (0..20).map(|number| format!("stranger {number}"));
    let mut stage = Stage::dialling(Config::new(strangers));
    stage.welcome(10);
    stage.reconnect(10);
    assert!(["a", "b", "c"].contains(&stage.dialled[1].as_str()));
}
