//! Calls and views across the loss of the node that the players are on, which is the primary.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use super::player::Player;
use super::views::place;
use crate::rig::{NarrowLink, Stage, wait_until};

/// More than may be on the wire at once, so that some are always unsent when the node goes.
const CALLS: usize = 5000;

/// Deals the primary a fault while every player has calls in every stage.
fn play_through(fault: impl FnOnce(&mut Stage, usize)) {
    let mut stage = Stage::with("gamut");
    place(&stage, 1, 1, 10);
    place(&stage, 2, 1, 20);
    let primary = stage.leader();
    let mut players = Player::all_at(&stage, primary, "zone:1 tally ticks");

    players
        .iter_mut()
        .for_each(|it| it.tell(&format!("bump {CALLS}")));
    for player in &mut players {
        assert_eq!(player.answer(), "ok");
    }
    players[0].wait_for(1, "settled");
    fault(&mut stage, primary);
    for player in &mut players {
        player.ask("bump 100");
    }

    for (tag, player) in (3..).zip(&mut players) {
        let verdicts = player.wait_for(CALLS + 100, "settled");
        player.ask(&format!("place {tag} 2 0"));
        assert_ne!(
            player.reported("connected").last(),
            Some(&stage.urls[primary])
        );
        each_ran_once(player, &verdicts);
    }
    players[0].ask("place 2 1 21");
    players
        .iter_mut()
        .for_each(|it| it.comes_to_hold("1/1/10 2/1/21"));
}

/// A call may be refused while there is no primary, but none is unknown, lost or run twice.
fn each_ran_once(player: &mut Player, verdicts: &[String]) {
    let mut counts = Vec::new();
    for verdict in verdicts.iter().filter(|it| !it.starts_with("refused")) {
        let ["committed", count, cached] = verdict.split(' ').collect::<Vec<_>>()[..] else {
            panic!("a call was {verdict}");
        };
        let [count, cached] = [count, cached].map(|it| it.parse::<usize>().unwrap());
        assert!(
            cached >= count,
            "call {count} was answered before its effect"
        );
        counts.push(count);
    }
    counts.sort_unstable();
    assert!(counts.iter().copied().eq(1..=counts.len()), "{counts:?}");

    // Had a refused call run, or the last one run twice, the next count would show it.
    let ticks = player.reported("tick");
    let was_reloaded = !player.reported("reloaded").is_empty();
    let next = format!("committed {0} {0}", counts.len() + 1);
    wait_until("one more call", || {
        player.reports.clear();
        player.ask("bump 1");
        !player.wait_for(1, "settled")[0].starts_with("refused")
    });
    assert_eq!(player.reported("settled"), [next]);

    let ticks: Vec<usize> = ticks.iter().map(|tick| tick.parse().unwrap()).collect();
    assert!(ticks.is_sorted_by(|earlier, later| earlier < later));
    assert!(
        was_reloaded || ticks == counts,
        "events were dropped silently"
    );
}

#[test]
fn every_call_runs_once_when_the_primary_is_killed() {
    play_through(|stage, primary| stage.kill(primary).unwrap());
}

#[test]
fn every_call_runs_once_when_the_primary_freezes_with_its_sockets_open() {
    play_through(|stage, primary| stage.pause(primary).unwrap());
}

/// A client that gave each of them its usual time would try all six, and some twice.
#[test]
fn nodes_that_are_all_slow_are_not_each_tried_and_given_up_on() {
    let stage = Stage::of_size(1, "gamut", &["gamut"], &[]);
    for start in [
        Player::in_rust,
        Player::in_typescript,
        Player::in_csharp,
        Player::in_cpp,
    ] {
        // A busy machine may make even the longer wait too short.
        wait_until("a player to get in with few attempts", || {
            let attempts = Arc::new(AtomicUsize::new(0));
            let counted = attempts.clone();
            let delay = move |bytes: &[u8]| {
                if bytes.starts_with(b"GET ") {
                    counted.fetch_add(1, Relaxed);
                    thread::sleep(Duration::from_millis(600));
                }
            };
            let urls = [(); 6].map(|()| NarrowLink::SLOWEST.tapped(&stage.urls[0], delay.clone()));
            let mut player = start();
            player.join(&stage, &urls.join(","), "tally");
            attempts.load(Relaxed) <= 3
        });
    }
}
