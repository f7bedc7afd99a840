//! The world's time, as updates carry it and clients estimate it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use reprise_client::{Blend, Interpolator, LiveClock};
use reprise_types::Timestamp;

use super::player::Player;
use super::views::place;
use crate::rig::{PATIENCE, Stage, wait_until};

/// The Rust player's `clock`.
pub(super) fn read(clock: &LiveClock) -> Vec<String> {
    let rendered = clock.render_time(Duration::from_millis(100));
    let times = [clock.updated_at(), rendered, clock.now()].map(|it| Some(it?.0 / 1000));
    let round_trip = clock.round_trip().map(|it| it.as_millis() as i64);
    let show = |it: Option<i64>| it.map_or("-".to_owned(), |it| it.to_string());
    times.into_iter().chain([round_trip]).map(show).collect()
}

/// Its `glide`.
pub(super) fn glide(times: &[&str]) -> Vec<String> {
    let mut trail = Interpolator::new(Duration::from_millis(100));
    for (time, value) in [(100, 0.0), (150, 10.0), (1000, 20.0)] {
        trail.push(Timestamp(time * 1000), value);
    }
    let place = |time: &&str| {
        let time = Timestamp(time.parse::<i64>().unwrap() * 1000);
        let Blend { from, to, fraction } = trail.at(time).unwrap();
        f32::round(from + (to - from) * fraction).to_string()
    };
    times.iter().map(place).collect()
}

fn clock_of(player: &mut Player) -> [Option<u128>; 4] {
    let answer = player.ask("clock");
    let figures = Vec::from_iter(answer.split(' ').map(|it| it.parse().ok()));
    figures.try_into().unwrap()
}

#[track_caller]
fn assert_is_today(time_ms: u128) {
    let calendar = SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    assert!(calendar.as_millis().abs_diff(time_ms) < PATIENCE.as_millis());
}

#[test]
fn updates_carry_the_worlds_time_on_one_node_and_the_next() {
    let mut stage = Stage::with("gamut");
    let primary = stage.leader();
    let mut players = Player::all();
    for player in &mut players {
        player.ask("timed");
        player.join(&stage, &stage.urls[primary], "zone:1");
        player.expect("glide 0 125 900 950 5000", "ok 0 5 10 15 20");
    }
    let mut earlier = Vec::from_iter(players.iter_mut().map(|it| clock_of(it)[0].unwrap()));

    stage.kill(primary).unwrap();
    place(&stage, 1, 1, 10);
    for (player, earlier) in players.iter_mut().zip(&mut earlier) {
        player.comes_to_hold("1/1/10");
        let [updated, rendered, now, _] = clock_of(player).map(Option::unwrap);
        assert!(*earlier < updated && updated <= rendered + 100 && rendered + 100 <= now + 1);
        assert_is_today(now);
    }
}

#[test]
fn a_client_that_asks_for_no_timestamps_learns_the_time_from_its_pings() {
    let stage = Stage::with("gamut");
    for mut player in Player::all_at(&stage, 0, "zone:1") {
        wait_until("an answer to a ping", || clock_of(&mut player)[2].is_some());
        let [updated, _, now, round_trip] = clock_of(&mut player);
        assert!(updated.is_none() && round_trip.is_some());
        assert_is_today(now.unwrap());
    }
}
