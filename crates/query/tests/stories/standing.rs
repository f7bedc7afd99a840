//! Guests are free, but they cannot be accounts, or have come before those who were there first.

use reprise_limits::Principal;
use reprise_query::{FeedId, Feeds, Watcher, WorkLimits};
use reprise_types::{Identity, SessionId};
use serde_json::json;

use crate::blame::{LEADERBOARD, tick, watch};
use crate::game::{Game, told};

/// Behind a trusted proxy.
pub(crate) fn proxied(number: u32) -> Watcher {
    Watcher {
        connection: number.into(),
        principal: Identity::guest(number.into()).into(),
    }
}

pub(crate) fn account(number: u32) -> Watcher {
    Watcher {
        principal: Identity::account(u128::from(number) << 2).into(),
        ..proxied(number)
    }
}

fn idle(number: u32) -> String {
    let id = number % 20;
    format!("SELECT * FROM monster WHERE id = {id} AND x < y AND y <> {number}")
}

fn cheap_guests(game: &mut Game) {
    (1..=6000).for_each(|it| _ = watch(game, proxied(it), &idle(it)));
}

/// All that are given up on while the world is busy. A budget runs out at least once.
fn closed(game: &mut Game) -> Vec<FeedId> {
    let closed = Vec::from_iter((1..1000).flat_map(|turn| tick(game, turn).overrun().to_vec()));
    assert!(!closed.is_empty());
    closed
}

#[test]
fn cheap_guests_behind_a_proxy_do_not_have_a_costlier_player_closed() {
    let mut game = Game::new();
    let honest = watch(&mut game, proxied(0), LEADERBOARD);
    cheap_guests(&mut game);

    let is_closed = closed(&mut game).contains(&honest);
    assert!(!is_closed, "the honest player is closed");
}

#[test]
fn nor_an_account_that_came_after_them() {
    let mut game = Game::new();
    cheap_guests(&mut game);
    let honest = watch(&mut game, account(0), LEADERBOARD);

    assert!(!closed(&mut game).contains(&honest));
}

#[test]
fn nor_an_older_guest_who_comes_back_after_them_in_a_failover() {
    let mut game = Game::new();
    cheap_guests(&mut game);
    let honest = watch(&mut game, proxied(0), LEADERBOARD);
    (0..=6000).for_each(|it| game.feeds.note_session(it, SessionId(100 + it)));

    assert!(!closed(&mut game).contains(&honest));
}

fn at_one_address(number: u32) -> Watcher {
    Watcher {
        principal: Principal::new(Identity::guest(number.into()), Some([192, 0, 2, 1].into())),
        ..proxied(number)
    }
}

#[test]
fn nor_an_older_guest_at_their_own_address() {
    let mut game = Game::new();
    let honest = watch(&mut game, at_one_address(0), LEADERBOARD);
    (1..=6000).for_each(|it| _ = watch(&mut game, at_one_address(it), &idle(it)));

    assert!(!closed(&mut game).contains(&honest));
}

#[test]
fn an_old_guest_who_costs_much_is_not_spared_at_the_cost_of_a_crowd_at_the_same_address() {
    let mut game = Game::new();
    let waste = |it| watch(&mut game, at_one_address(0), &idle(it));
    let wasteful = Vec::from_iter((1..=1000).map(waste));
    (1001..=3900).for_each(|it| _ = watch(&mut game, at_one_address(it), &idle(it)));

    assert_eq!(closed(&mut game), wasteful);
}

#[test]
fn a_thread_of_their_own_bears_cheap_guests_and_a_costlier_one_who_came_after_them() {
    let mut game = Game::new();
    game.feeds = Feeds::default().with_limits(WorkLimits::OWN_THREAD);
    cheap_guests(&mut game);
    let honest = watch(&mut game, proxied(0), LEADERBOARD);

    for turn in 1..300 {
        let changes = tick(&mut game, turn);
        assert!(changes.overrun().is_empty() && changes.get(honest).is_some());
    }
}

#[test]
fn an_old_account_that_costs_much_is_not_spared_at_the_cost_of_new_guests() {
    let mut game = Game::new();
    let wasteful = Vec::from_iter((1..=1000).map(|it| watch(&mut game, account(0), &idle(it))));
    (1001..=3900).for_each(|it| _ = watch(&mut game, proxied(it), &idle(it)));

    assert_eq!(closed(&mut game), wasteful);
}

#[test]
fn accounts_cannot_shield_a_crowd_by_watching_what_it_watches() {
    let mut game = Game::new();
    for it in 1..=6000 {
        watch(&mut game, account(100_000 + it / 20), &idle(it));
        (0..3).for_each(|copy| _ = watch(&mut game, proxied(it * 3 + copy), &idle(it)));
    }

    assert!(closed(&mut game).len() >= 1500);
}

#[test]
fn light_guests_who_take_turns_in_one_batch_close_neither_accounts_nor_older_guests() {
    let mut game = Game::new();
    let own = |entity| format!("SELECT * FROM avatar WHERE entity = {entity}");
    let elder = watch(&mut game, proxied(0), &own(98));
    // Each pattern is shared by enough guests for all their views to be light.
    let patterns = Vec::from_iter((0..4).map(|it| format!("name LIKE '%{it}_z'"))).join(" OR ");
    for (turn, copy) in (1..90).flat_map(|turn| (0..12).map(move |copy| (turn, copy))) {
        let sql = format!("{} AND name <> '{copy}' AND ({patterns})", own(turn));
        for sharer in 0..8 {
            watch(&mut game, proxied((turn * 12 + copy) * 8 + sharer), &sql);
        }
    }
    let heavy = format!("{} AND name LIKE 'a%'", own(99));
    let late = watch(&mut game, account(1), &heavy);

    (1..90).for_each(|entity| game.put("avatar", json!([entity, "a".repeat(200_000)])));
    (98..100).for_each(|entity| game.put("avatar", json!([entity, "a"])));
    let changes = game.advance();

    assert!(changes.overrun().len() > 48 * 12);
    assert_eq!([elder, late].map(|it| told(&changes, it).len()), [1, 1]);
}
