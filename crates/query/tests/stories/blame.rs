//! Some watchers cost too much, and it is they who are given up on.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use reprise_limits::Principal;
use reprise_query::limits::MAX_PROMPT_BATCH_UPDATES;
use reprise_query::{FeedChanges, FeedId, Feeds, Lease, Memory, Watcher, WorkLimits};
use reprise_types::{Identity, Type, Visibility};
use serde_json::json;

use crate::game::{Game, schema, table, told};

pub(crate) const LEADERBOARD: &str = "SELECT * FROM monster ORDER BY x DESC LIMIT 10";

pub(crate) fn guest(number: u32, address: u8) -> Watcher {
    Watcher {
        connection: number.into(),
        principal: Principal::new(
            Identity::guest(number.into()),
            Some(IpAddr::from([192, 0, 2, address])),
        ),
    }
}

pub(crate) fn watch(game: &mut Game, watcher: Watcher, sql: &str) -> FeedId {
    let query = game.live(watcher.identity(), sql);
    game.feeds.open_for(watcher, query).unwrap()
}

/// Has `guests`, who are numbered from 1 and share an address, open `each` different queries.
fn crowd(game: &mut Game, guests: u32, each: u32, sql: impl Fn(u32) -> String) -> Vec<FeedId> {
    let open = |it| watch(game, guest(1 + it / each, 1), &sql(it));
    (0..guests * each).map(open).collect()
}

pub(crate) fn tick(game: &mut Game, turn: u32) -> FeedChanges {
    (0..20).for_each(|id| game.put("monster", json!([id, turn * 100 + (turn + id) % 20, 0])));
    game.advance()
}

#[test]
fn idle_work_that_is_spread_over_queries_or_over_guests_is_still_blamed_on_them() {
    // Of many cheap guests, the older half are spared, as they are behind a proxy.
    for (guests, each, honest_address, spared) in [(6, 1000, 1, 0), (3000, 2, 2, 3000)] {
        let mut game = Game::new();
        let honest = watch(&mut game, guest(0, honest_address), LEADERBOARD);
        assert_eq!(watch(&mut game, guest(1, 1), LEADERBOARD), honest);
        let idle = |n| {
            format!(
                "SELECT * FROM monster WHERE id = {} AND x < y AND y <> {n}",
                n % 20
            )
        };
        let wasteful = crowd(&mut game, guests, each, idle);

        let overrun = (1..1000).find_map(|turn| {
            Some(tick(&mut game, turn).overrun().to_vec()).filter(|it| !it.is_empty())
        });
        // The budget may run out in the middle of a row, when the older have been tried once more than the newer.
        let halves =
            [spared, usize::saturating_sub(spared, each as usize)].map(|it| Some(&wasteful[it..]));
        assert!(halves.contains(&overrun.as_deref()));
        assert!(tick(&mut game, 1000).get(honest).is_some());

        // What was spared is within the budget, over several of its windows.
        for turn in 1001..1400 {
            let changes = tick(&mut game, turn);
            assert!(changes.overrun().is_empty() && changes.get(honest).is_some());
        }
    }
}

/// Each would take minutes, if the batch were followed to its end first.
#[test]
fn costly_queries_are_given_up_on_within_the_batch_whatever_comes_of_them() {
    for view in [
        "SELECT * FROM avatar WHERE entity < ? AND NOT (#)",
        "SELECT * FROM avatar WHERE entity < ? AND #",
        "SELECT * FROM monster WHERE id IN (SELECT entity FROM avatar WHERE entity < ? AND NOT (#))",
        "SELECT l.* FROM location l JOIN avatar a ON a.entity = l.entity WHERE a.entity < ? AND #",
    ] {
        let mut game = Game::with_crowd(8);
        let join =
            "SELECT l.* FROM location l JOIN avatar a ON a.entity = l.entity WHERE a.entity = 7";
        let honest = [join, "SELECT * FROM avatar WHERE entity = 7"];
        let honest = honest.map(|sql| watch(&mut game, guest(0, 1), sql));
        let patterns = Vec::from_iter((0..14).map(|it| format!("name NOT LIKE '%{it}_z'")));
        let view = view.replace('#', &patterns.join(" AND "));
        let costly = crowd(&mut game, 1, 1000, |n| {
            view.replace('?', &(100 + n).to_string())
        });
        game.put("monster", json!([0, 0, 0]));
        assert_eq!(game.advance().overrun(), []);

        (0..100).for_each(|entity| game.put("avatar", json!([entity, "a".repeat(200_000)])));
        game.put("location", json!([7, 0, 9, 9]));
        let changes = game.advance();

        assert_eq!(changes.overrun(), costly, "{view}");
        assert_eq!(honest.map(|it| told(&changes, it).len()), [1, 1]);
    }
}

#[test]
fn guests_who_take_turns_to_use_up_a_ration_in_one_batch_do_not_have_everyone_closed() {
    let mut game = Game::new();
    let honest = [LEADERBOARD, "SELECT * FROM avatar WHERE entity = 99"];
    let honest = honest.map(|sql| watch(&mut game, guest(0, 0), sql));
    let patterns = Vec::from_iter((0..14).map(|it| format!("name LIKE '%{it}_z'"))).join(" OR ");
    let mut costly = Vec::new();
    for (turn, copy) in (1..100).flat_map(|turn| (0..4).map(move |copy| (turn, copy))) {
        let sql = format!("SELECT * FROM avatar WHERE entity = {turn} AND name <> '{copy}'");
        let sql = format!("{sql} AND ({patterns})");
        costly.push(watch(&mut game, guest(turn.into(), turn), &sql));
    }

    (1..100).for_each(|entity| game.put("avatar", json!([entity, "a".repeat(200_000)])));
    let changes = tick(&mut game, 1);

    assert_eq!(changes.overrun(), costly);
    assert_eq!(honest.map(|it| told(&changes, it).len()), [10, 1]);
}

#[test]
fn a_move_within_a_players_range_counts_as_one_update() {
    let mut game = Game::new();
    game.feeds = Feeds::default().with_limits(WorkLimits::PROMPT);
    let around = |n| format!("SELECT * FROM monster WHERE x BETWEEN 0 AND {}", 99_999 + n);
    let players = crowd(&mut game, 5000, 1, around).len();

    for turn in 0..2 {
        let moves = MAX_PROMPT_BATCH_UPDATES / players * 2 / 3;
        (0..moves).for_each(|id| game.put("monster", json!([id, turn, 0])));
        assert_eq!(game.advance().overrun(), []);
    }
}

#[test]
fn updates_that_are_too_many_for_a_prompt_batch_are_made_on_a_thread_of_their_own() {
    for (limits, is_prompt) in [(WorkLimits::PROMPT, true), (WorkLimits::OWN_THREAD, false)] {
        let mut game = Game::new();
        game.feeds = Feeds::default().with_limits(limits);
        let honest = watch(&mut game, guest(0, 1), "SELECT * FROM monster");
        let mut greedy = crowd(&mut game, 10, 1000, |n| {
            format!("SELECT * FROM monster WHERE id < {}", 200 + n)
        });

        (0..120).for_each(|id| game.put("monster", json!([id, 0, 0])));
        let changes = game.advance();
        greedy.retain(|_| is_prompt);
        assert_eq!(changes.overrun(), greedy);
        assert_eq!(told(&changes, honest).len(), 120);
    }
}

#[test]
fn one_change_may_bring_each_guest_of_an_address_thousands_of_rows_of_a_join() {
    let mut game = Game::new();
    game.feeds = Feeds::default().with_limits(WorkLimits::OWN_THREAD);
    (1..=2000).for_each(|it| game.put("location", json!([it, 1, 0, 0])));
    game.commit();
    let join = "SELECT l.* FROM location l JOIN location me ON me.chunk = l.chunk";
    let sql = |n| format!("{join} WHERE me.entity = 0 AND l.x <= {n}");
    let feeds = Vec::from_iter((0..256).map(|n| watch(&mut game, guest(n, 1), &sql(n))));

    for turn in 0..5 {
        game.put("location", json!([0, 1 + turn % 2, 0, 0]));
        let changes = game.advance();
        assert!(changes.overrun().is_empty() && told(&changes, feeds[255]).len() >= 2000);
    }
}

/// Ten megabytes, for everyone.
#[derive(Clone, Default)]
struct Scarce(Arc<AtomicUsize>);

struct Taken(Scarce, usize);

impl Memory for Scarce {
    fn take(&self, _: Watcher, bytes: usize, _: bool) -> Option<Lease> {
        let taken = Arc::new(Taken(self.clone(), bytes));
        (self.0.fetch_add(bytes, Relaxed) + bytes <= 10 << 20).then_some(taken)
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        (self.0).0.fetch_sub(self.1, Relaxed);
    }
}

#[test]
fn what_subqueries_find_takes_memory_too_and_all_of_it_is_given_back() {
    let (mut game, memory) = (Game::with_crowd(1), Scarce::default());
    game.feeds = Feeds::default().with_memory(memory.clone());
    let named = "name = (SELECT name FROM avatar WHERE entity = 0)";
    let sql = |n| format!("SELECT * FROM avatar WHERE entity = {n} AND {named}");
    let feeds = crowd(&mut game, 1, 100, sql);

    game.put("avatar", json!([0, "a".repeat(250_000)]));
    let kept = feeds.len() - game.advance().overrun().len();
    assert!((1..=20).contains(&kept), "{kept}");

    feeds.into_iter().for_each(|it| game.feeds.close_for(1, it));
    assert!(game.feeds.is_empty() && memory.0.load(Relaxed) == 0);
}

#[test]
fn a_restless_member_of_a_large_group_has_no_one_given_up_on() {
    let rule = "owner IN (SELECT them.player FROM member me JOIN member them \
                ON them.party = me.party WHERE me.player = :caller)";
    let (mut schema, columns) = (schema(), [("id", Type::U64), ("owner", Type::Identity)]);
    let rule = Visibility::Rule(rule.to_owned());
    (schema.tables).push(table("purse", rule, &columns, &[&[0], &[1]]));
    let mut game = Game::with_schema(schema);
    let name = |number| guest(number, 1).identity().to_string();
    (0..=1000).for_each(|it| game.put("member", json!([name(it), 1])));
    game.put("purse", json!([7, name(0)]));
    game.commit();
    let mut members = Vec::new();
    for it in 1..=1000 {
        members.push(watch(&mut game, guest(it, 1), "SELECT * FROM purse"));
        game.feeds.clear_costs();
        assert_eq!(game.advance().overrun(), []);
    }

    for round in 0..300 {
        game.put("member", json!([name(0), 2 - round % 2]));
        let (changes, news) = (game.advance(), ["remove 7", "put 7"][round % 2]);
        assert_eq!(changes.overrun(), []);
        assert!(members.iter().all(|&it| told(&changes, it) == [news]));
    }

    game.put("member", json!([name(0), 2]));
    game.put("member", json!([name(500), 2]));
    assert!(
        told(&game.advance(), members[499]).is_empty(),
        "they left together"
    );
}
