//! Looking at one moment, and listing what happened.

use std::time::Duration;

use reprise_past::{Filter, Point, Span};
use reprise_types::input::{Attestation, Check, Input};
use reprise_types::{Digest, Identity, NodeId, Position, json};
use serde_json::{Value as Json, json};

use crate::studio::{ALL, Studio};

fn rows(studio: &Studio, point: Point, sql: &str) -> Json {
    let state = studio.past().state_at(point).unwrap();
    json::from_rows(&state.query(sql).unwrap()).unwrap()["rows"].take()
}

fn refusal(studio: &Studio, point: Point) -> String {
    studio.past().state_at(point).err().unwrap().to_string()
}

/// Logs a round, and what each of some copies found: its own state hash, or the true one.
fn attest(studio: &mut Studio, testimony: &[Option<u128>]) {
    studio.log(|it| it.checks.push(Check::Round));
    let (round, hashes) = (studio.last, studio.world.hashes());
    let attestations = (1..).zip(testimony).map(|(node, state)| {
        Check::Attest(Attestation {
            node: NodeId(node),
            round,
            state: state.map_or(hashes.state, Digest),
            receipts: hashes.receipts,
            tables: Vec::new(),
        })
    });
    studio.log(|it| it.checks.extend(attestations));
}

#[test]
fn a_moment_is_named_by_its_position_or_its_time() {
    let mut studio = Studio::bank(2);
    let (first, then) = (studio.transfer(0, 1, 10), studio.now);
    let last = studio.transfer(0, 1, 5);
    let balance = |point| rows(&studio, point, "SELECT balance FROM account")[0]["balance"].take();

    assert_eq!(balance(Point::Position(Position(first.0 - 1))), 100);
    assert_eq!(balance(Point::Position(first)), 90);
    assert_eq!(balance(Point::Time(then)), 90);
    assert_eq!(balance(Point::End), 85);
    let beyond = refusal(&studio, Point::Position(Position(last.0 + 1)));
    assert_eq!(beyond, format!("the recording ends at position {last}"));
}

#[test]
fn the_world_can_be_seen_between_two_timers_of_one_tick() {
    let mut studio = Studio::with("lanternfall");
    for player in 2..5 {
        studio.call_as(Identity(player), "enter", ("a".to_owned(), 1u32, 1u32));
    }
    let (before, now) = (
        studio.world.position().0,
        studio.now + Duration::from_millis(600),
    );
    studio.now = now;
    assert_eq!(studio.log(|it| it.inputs.push(Input::Tick)).0, before + 3);

    let rested = format!("SELECT count(*) AS n FROM rest WHERE due > {}", now.0);
    for fired in 0..=3 {
        let point = Point::Position(Position(before + fired));
        assert_eq!(rows(&studio, point, &rested), json!([{"n": fired}]));
    }
}

#[test]
fn a_gap_matters_only_to_what_comes_after_it() {
    let mut studio = Studio::bank(2);
    let [before, _, _] = [(); 3].map(|()| studio.transfer(0, 1, 1));
    let lost = format!("{:020}_", studio.last.0 - 1);
    studio
        .bucket
        .contents()
        .retain(|path, _| !path.contains(&lost));

    assert!(studio.past().state_at(Point::Position(before)).is_ok());
    assert!(refusal(&studio, Point::End).starts_with("the archive is incomplete"));
}

#[test]
fn a_replay_is_refused_if_the_copies_agreed_on_other_hashes_but_not_for_one_that_strayed() {
    let mut studio = Studio::bank(2);
    attest(&mut studio, &[Some(1), None, None]);
    let confirmed_at = studio.past().state_at(Point::End).unwrap().confirmed_at;
    assert_eq!(confirmed_at, Some(studio.world.position()));

    let position = studio.transfer(0, 1, 1);
    attest(&mut studio, &[Some(1), Some(1)]);

    assert!(
        refusal(&studio, Point::End).starts_with(&format!("at position {position} the replay"))
    );
}

#[test]
fn a_replay_to_a_point_is_checked_by_the_next_comparison_and_the_last_good_one_can_be_reached() {
    let mut studio = Studio::bank(2);
    let good = studio.transfer(0, 1, 1);
    attest(&mut studio, &[None, None]);
    let [first, second] = [(); 2].map(|()| studio.transfer(0, 1, 1));
    attest(&mut studio, &[Some(1), Some(1)]);

    let complaint = refusal(&studio, Point::Position(first));

    assert!(complaint.starts_with(&format!("at position {second} the replay")));
    assert!(complaint.ends_with(&format!("it had them at {good}")));
    assert!(studio.past().state_at(Point::Position(good)).is_ok());
}

/// Logs a round in which two copies have the true state, and this much more in their other hash.
fn attest_other_receipts(studio: &mut Studio, more: u128) {
    studio.log(|it| it.checks.push(Check::Round));
    let (round, hashes) = (studio.last, studio.world.hashes());
    let attestations = [1, 2].map(|node| {
        Check::Attest(Attestation {
            node: NodeId(node),
            round,
            state: hashes.state,
            receipts: Digest(hashes.receipts.0.wrapping_add(more)),
            tables: Vec::new(),
        })
    });
    studio.log(|it| it.checks.extend(attestations));
}

#[test]
fn another_trace_refutes_the_moments_in_which_it_began_but_no_later_state() {
    // The second factor is the stride of traces' hashes.
    let other_trace =
        0xdead_beef_0bad_cafe_u128.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    for more in [other_trace, other_trace.wrapping_neg()] {
        let mut studio = Studio::bank(2);
        attest(&mut studio, &[None, None]);
        let [doubtful, settled] = [(); 2].map(|()| studio.transfer(0, 1, 1));
        attest_other_receipts(&mut studio, more);
        let [later, _] = [(); 2].map(|()| studio.transfer(0, 1, 1));
        for _ in 0..100 {
            attest_other_receipts(&mut studio, more);
        }

        let refuted = format!("at position {settled} the replay");
        assert!(refusal(&studio, Point::Position(doubtful)).starts_with(&refuted));
        let history = studio.past().latest(ALL, &Filter::default(), 1);
        assert!(history.err().unwrap().to_string().starts_with(&refuted));
        for point in [Point::Position(settled), Point::Position(later), Point::End] {
            studio.past().state_at(point).unwrap();
        }

        let last = studio.transfer(0, 1, 1);
        attest_other_receipts(&mut studio, more + 1);
        let refuted = format!("at position {last} the replay");
        assert!(refusal(&studio, Point::End).starts_with(&refuted));
    }
}

#[test]
fn a_state_is_refuted_if_the_copies_were_paused_and_the_replay_is_not() {
    let mut studio = Studio::bank(2);
    let last = studio.transfer(0, 1, 1);
    attest_other_receipts(&mut studio, 1 << 64);

    let refuted = format!("at position {last} the replay");
    assert!(refusal(&studio, Point::End).starts_with(&refuted));
}

#[test]
fn a_switch_that_its_events_follow_is_listed_and_read_at_its_own_position() {
    let mut studio = Studio::begun();
    studio.publish("orchard-2");
    let consents = [
        "scrap",
        "tree.height",
        &reprise_types::upgrade::reuse("tree.years"),
    ];
    let switch = Position(studio.publish_destroying("orchard-4", &consents).0 - 1);
    studio.call("fence", (1u8, true));
    attest(&mut studio, &[None, None]);
    let publishes = Filter {
        reducer: Some("(publish)".into()),
        ..Filter::default()
    };

    let latest = studio.past().latest(ALL, &publishes, 1).unwrap();
    let state = studio.past().state_at(Point::Position(switch)).unwrap();

    assert_eq!(
        (latest[0].position, state.confirmed_at),
        (switch, Some(switch))
    );
    assert_eq!(
        rows(&studio, Point::Position(switch), "SELECT id FROM plot"),
        json!([{"id": 9}])
    );
}

#[test]
fn going_on_to_the_next_comparison_does_not_change_the_answer() {
    let mut studio = Studio::bank(2);
    let [first, _] = [(); 2].map(|()| studio.transfer(0, 1, 1));
    attest(&mut studio, &[None, None]);

    let state = studio.past().state_at(Point::Position(first)).unwrap();

    assert_eq!(
        (state.world.position(), state.confirmed_at),
        (first, Some(first))
    );
    let balances = rows(
        &studio,
        Point::Position(first),
        "SELECT balance FROM account",
    );
    assert_eq!(balances, json!([{"balance": 99}, {"balance": 101}]));
}

#[test]
fn a_time_beyond_the_recording_is_refused_with_the_position_that_there_is() {
    let mut studio = Studio::bank(2);
    let last = studio.transfer(0, 1, 1);
    assert!(studio.past().state_at(Point::Time(studio.now)).is_ok());

    let later = studio.now + Duration::from_secs(1);

    assert!(refusal(&studio, Point::Time(later)).contains(&format!("`--at {last}` gives")));
}

#[test]
fn history_is_filtered_by_row_outcome_and_time_and_a_misspelling_is_an_error() {
    let mut studio = Studio::bank(3);
    let (paid, failed) = (studio.transfer(0, 1, 10), studio.transfer(0, 1, 1000));
    let (other, last_time) = (studio.transfer(1, 2, 1), studio.now);
    let list = |span, filter: Filter| {
        let history_events = studio.past().latest(span, &filter, 2);
        history_events
            .map(|history_events| Vec::from_iter(history_events.iter().map(|it| it.position)))
    };
    let row = |pattern: &str| Filter {
        row: Some(pattern.parse().unwrap()),
        reducer: Some("transfer".into()),
        ..Filter::default()
    };
    let failures = Filter {
        has_failed: true,
        ..Filter::default()
    };
    let from = Some(Point::Time(last_time));

    assert_eq!(list(ALL, Filter::default()).unwrap(), [failed, other]);
    assert_eq!(list(ALL, row("account:id=0")).unwrap(), [paid]);
    assert_eq!(list(ALL, row("account:id=1,balance=109")).unwrap(), [other]);
    assert_eq!(list(ALL, failures).unwrap(), [failed]);
    assert_eq!(
        list(Span { from, ..ALL }, Filter::default()).unwrap(),
        [other]
    );
    let complaint = list(ALL, row("account:di=0")).unwrap_err().to_string();
    assert_eq!(
        complaint,
        "there is no column `di`; try one of: id, balance"
    );
}

#[test]
fn a_history_that_ends_within_a_tick_is_judged_by_hashes_that_are_logged_after_it() {
    let other_trace =
        0xdead_beef_0bad_cafe_u128.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    // What the copies have beyond the true hash, before the tick and after it.
    for (early, late) in [(0, 0), (0, other_trace), (other_trace, other_trace)] {
        let mut studio = Studio::with("lanternfall");
        for player in 2..5 {
            studio.call_as(Identity(player), "enter", ("a".to_owned(), 1u32, 1u32));
        }
        let before = studio.log(|it| it.checks.push(Check::Round));
        let (round, hashes) = (studio.last, studio.world.hashes());
        studio.now = studio.now + Duration::from_millis(600);
        studio.log(|it| it.inputs.push(Input::Tick));
        let attestations = [1, 2].map(|node| {
            Check::Attest(Attestation {
                node: NodeId(node),
                round,
                state: hashes.state,
                receipts: Digest(hashes.receipts.0.wrapping_add(early)),
                tables: Vec::new(),
            })
        });
        studio.log(|it| it.checks.extend(attestations));
        attest_other_receipts(&mut studio, late);

        let to = Point::Position(Position(before.0 + 1));
        let history = (studio.past()).latest(Span { from: None, to }, &Filter::default(), 1);

        assert_eq!(history.is_ok(), late == 0, "{early:x} {late:x}");
    }
}

#[test]
fn a_feed_resets_the_tables_that_a_publish_drops_or_renames() {
    let mut studio = Studio::with("orchard-2");
    let before = studio.world.position();
    studio.publish_destroying("orchard-3", &["scrap", "tree.height"]);

    let (past, mut resets) = (studio.past(), Vec::new());
    let mut feed = past.feed(Vec::new(), Some(before)).unwrap();
    let read = feed.catch_up(|commit| {
        resets.extend(
            commit
                .changes
                .filter(|it| it["op"] == "reset")
                .map(|it| it["table"].clone()),
        );
        Ok(())
    });

    read.unwrap();
    assert!(
        ["scrap", "basket", "barrel"]
            .iter()
            .all(|name| resets.iter().any(|it| it == name))
    );
}
