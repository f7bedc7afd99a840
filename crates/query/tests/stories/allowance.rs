//! Who gives way when a table has all the queries that it can bear to try on every change.

use reprise_query::{FeedId, Watcher};
use reprise_types::{ErrorCode, Identity, Schema, Type, Visibility};

use crate::blame::{tick, watch};
use crate::game::{ANN, Game, table, told};
use crate::standing::{account, proxied};

/// It has one comparison.
fn unindexed(number: u32) -> String {
    format!("SELECT * FROM monster WHERE y <> {}", 1 + number)
}

/// So many watchers, numbered from 1, take the whole allowance in equal parts.
fn filled(count: u32, watcher: fn(u32) -> Watcher) -> Game {
    let mut game = Game::new();
    (0..128).for_each(|it| _ = watch(&mut game, watcher(1 + it % count), &unindexed(it)));
    game
}

/// The feeds that gave way to a newcomer's query, or `None` if it was refused.
fn displaced_by(game: &mut Game, newcomer: Watcher, number: u32) -> Option<Vec<FeedId>> {
    let query = game.live(newcomer.identity(), &unindexed(1000 + number));
    let opened = game.feeds.open_for(newcomer, query);
    let displaced = game.feeds.take_displaced().unwrap_or_default();
    assert!(opened.is_ok() || displaced.is_empty());
    let opened = opened.inspect_err(|it| assert_eq!(it.code, ErrorCode::Overloaded));
    opened.ok().map(|_| displaced.overrun().to_vec())
}

#[test]
fn four_who_have_a_tables_allowance_give_way_until_a_newcomer_has_as_much() {
    let mut game = filled(4, proxied);

    let displaced = (0..32).map_while(|it| displaced_by(&mut game, proxied(0), it));
    let displaced = Vec::from_iter(displaced.flatten());

    assert_eq!(displaced.len(), 25);
    let changes = tick(&mut game, 1);
    assert_eq!((changes.iter().count(), changes.overrun()), (128, &[][..]));
    assert!(displaced.iter().all(|&it| told(&changes, it).is_empty()));
}

#[test]
fn modest_guests_give_way_to_accounts_alone_and_keep_half() {
    let mut game = filled(16, proxied);

    assert_eq!(displaced_by(&mut game, proxied(0), 0), None);
    let accounts = (0..128).map_while(|it| displaced_by(&mut game, account(100 + it), it));
    assert_eq!(accounts.count(), 64);
}

#[test]
fn guests_take_no_more_than_half_from_accounts_and_nothing_from_an_administrator() {
    let mut game = filled(4, account);
    let guests = (0..128).map_while(|it| displaced_by(&mut game, proxied(100 + it), it));
    assert_eq!(guests.count(), 64);

    let mut game = filled(1, |it| Watcher {
        principal: Identity::OWNER.into(),
        ..proxied(it)
    });
    assert_eq!(displaced_by(&mut game, account(0), 0), None);
}

#[test]
fn queries_that_a_crowd_shares_do_not_give_way_to_one_guest() {
    let mut game = filled(8, proxied);
    (0..128).for_each(|it| _ = watch(&mut game, proxied(10 + it % 8), &unindexed(it)));

    assert_eq!(displaced_by(&mut game, proxied(0), 0), None);
}

#[test]
fn a_hoarder_who_gives_way_does_not_take_along_one_whose_query_comes_to_theirs() {
    let owner = Watcher {
        principal: Identity::OWNER.into(),
        ..proxied(50)
    };
    for honest in [proxied(50), account(50), owner] {
        let mut game = Game::new();
        (0..127).for_each(|it| _ = watch(&mut game, proxied(1 + it % 4), &unindexed(it)));
        let counting = unindexed(126).replace('*', "COUNT(*)");
        let honest = watch(&mut game, honest, &counting);
        tick(&mut game, 1);

        let displaced = (0..32).map_while(|it| displaced_by(&mut game, proxied(0), it));
        let displaced = Vec::from_iter(displaced.flatten());

        assert!(!displaced.contains(&honest));
        assert_eq!(displaced.len(), 25);
    }
}

#[test]
fn a_query_that_another_came_to_first_still_counts_against_the_allowance() {
    let (mut game, guest) = (Game::new(), proxied(1));
    let is_admitted = |&number: &u32| {
        let plain = unindexed(number);
        let [counting, plain] =
            [plain.replace('*', "COUNT(*)"), plain].map(|it| game.live(guest.identity(), &it));
        let counting = game.feeds.open_for(guest, counting).unwrap();
        tick(&mut game, 1);
        let plain = game.feeds.open_for(guest, plain);
        game.feeds.close_for(guest.connection, counting);
        plain.is_ok()
    };

    // The last place is needed for the count.
    assert_eq!((0..300).take_while(is_admitted).count(), 127);
    assert_eq!(tick(&mut game, 2).iter().count(), 127);
    assert_eq!(displaced_by(&mut game, proxied(0), 0), Some(vec![]));
    assert_eq!(displaced_by(&mut game, proxied(0), 1).unwrap().len(), 1);
}

#[test]
fn a_pattern_counts_as_sixteen_comparisons_wherever_it_is() {
    let (open, ruled) = (Visibility::Public, |it: &str| Visibility::Rule(it.into()));
    let cases = [
        (open.clone(), "text LIKE '%a%'", 16),
        (open.clone(), "tag NOT LIKE '%a%'", 16),
        (open.clone(), "text LIKE '%a%' AND text LIKE '%b%'", 32),
        (open.clone(), "text LIKE '%a%' AND tag LIKE '_b'", 32),
        (open.clone(), "text LIKE '%a%' OR tag LIKE '%b%'", 32),
        (
            open.clone(),
            "NOT (text NOT LIKE '%a%' OR tag LIKE '%b')",
            32,
        ),
        (open, "tag LIKE '%a%' AND id <> 1", 17),
        (ruled("tag LIKE '%a%'"), "id <> 1", 17),
        (ruled("tag LIKE '%a%'"), "tag LIKE '%b%'", 32),
        (ruled("tag LIKE '%a%' OR id <> 1"), "text LIKE '%b%'", 33),
    ];
    let counted = cases.clone().map(|(visibility, condition, _)| {
        let tag = ("tag", Type::Option(Type::String.into()));
        let columns = [("id", Type::U8), ("text", Type::String), tag];
        let tables = vec![table("note", visibility, &columns, &[&[0]])];
        let reducers = Vec::new();
        let mut game = Game::with_schema(Schema { tables, reducers });
        let feed = game.watch(ANN, &format!("SELECT * FROM note WHERE {condition}"));
        game.feeds.unindexed_comparisons(feed)
    });
    assert_eq!(counted, cases.map(|it| it.2));
}
