//! What games ask for: each shape's rows, its action, and one watcher's queries with their right answers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use reprise_types::Data;

use super::game::Table::{
    Alliance, Avatar, Chat, Guild, Link, Member, Offer, Quest, Score, Sight, Status, Troop, Unit,
    Vitals,
};
use super::game::{CHANNELS, Game, Table, Tables};

pub(super) type Packed = Vec<Vec<u8>>;

pub(super) struct Shape {
    pub(super) name: &'static str,
    pub(super) fill: fn(&mut Game),
    pub(super) act: fn(&mut Game),
    /// For a watcher's number, given the first rows.
    pub(super) view: fn(&Tables, u32) -> Vec<Query>,
}

pub(super) struct Query {
    pub(super) sql: String,
    pub(super) answer: Box<dyn Fn(&Tables) -> Packed>,
}

const fn shape(
    name: &'static str,
    fill: fn(&mut Game),
    act: fn(&mut Game),
    view: fn(&Tables, u32) -> Vec<Query>,
) -> Shape {
    Shape {
        name,
        fill,
        act,
        view,
    }
}

/// These must be live as they are.
pub(super) const ORDINARY: [Shape; 26] = [
    shape("chunks", Game::units, Game::step, chunks),
    shape("columns", Game::units, Game::step_or_hit, columns),
    shape("box", Game::units, Game::step, fixed_box),
    shape("following-box", Game::units, Game::step, following_box),
    shape("following-crowd", Game::crowd, Game::step, following_box),
    shape("join", Game::units, Game::step, join),
    shape("join-following", Game::units, Game::step, join_following),
    shape("three-nested", Game::units, Game::step, three_nested),
    shape("four-nested", Game::units, Game::step, four_nested),
    shape("minimap", Game::units, Game::step, minimap),
    shape("party", |it| it.teams(5), Game::change_vitals, party),
    shape("guild", |it| it.teams(200), Game::change_status, guild),
    shape("fog", Game::fog, Game::march, fog),
    shape("top", Game::scores, Game::score, top),
    shape("rank", Game::scores, Game::score, rank),
    shape("rank-reset", Game::scores, Game::halve, rank),
    shape("rivals", Game::scores, Game::score, rivals),
    shape("friends-top", Game::friends, Game::score, friends_top),
    shape(
        "friends-online",
        Game::friends,
        Game::toggle,
        friends_online,
    ),
    shape("guild-total", Game::scores, Game::score, guild_total),
    shape("page", Game::offers, Game::trade, page),
    shape("best-price", Game::offers, Game::trade, best_price),
    shape("chat", Game::channels, Game::say, chat),
    shape("my-chats", Game::channels, Game::say, my_chats),
    shape("chat-unblocked", Game::blocks, Game::say, chat_unblocked),
    shape("quests-left", Game::quests, Game::finish_quest, quests_left),
];

/// These are given a rate if they are refused without one.
pub(super) const ELABORATE: [Shape; 13] = [
    shape("radius", Game::units, Game::step, radius),
    shape("two-tables", Game::units, Game::step, two_tables),
    shape("three-joined", Game::units, Game::step, three_joined),
    shape("left-join", Game::units, Game::step, left_join),
    shape("offset", Game::scores, Game::score, offset),
    shape("top-online", Game::scores, Game::score, top_online),
    shape("guild-board", Game::scores, Game::score, guild_board),
    shape("heat-map", Game::units, Game::step, heat_map),
    shape("best-prices", Game::offers, Game::trade, best_prices),
    shape("least-price", Game::offers, Game::trade, least_price),
    shape("count-online", Game::friends, Game::toggle, count_online),
    shape("not-exists", Game::quests, Game::finish_quest, not_exists),
    shape(
        "counting-subquery",
        Game::scores,
        Game::score,
        counting_subquery,
    ),
];

fn query(sql: impl Into<String>, answer: impl Fn(&Tables) -> Packed + 'static) -> Query {
    let (sql, answer) = (sql.into(), Box::new(answer));
    Query { sql, answer }
}

/// A query that gives whole rows.
fn rows(sql: impl Into<String>, answer: impl Fn(&Tables) -> Vec<&[u32]> + 'static) -> Query {
    query(sql, move |it| answer(it).into_iter().map(pack).collect())
}

fn pack(row: &[u32]) -> Vec<u8> {
    row.iter().flat_map(u32::to_packed).collect()
}

fn count(rows: Vec<&[u32]>) -> Packed {
    vec![(rows.len() as u64).to_packed()]
}

fn values(rows: Vec<&[u32]>, column: usize) -> BTreeSet<u32> {
    rows.iter().map(|row| row[column]).collect()
}

/// The rows whose column has one of these values.
fn among(tables: &Tables, table: Table, column: usize, values: BTreeSet<u32>) -> Vec<&[u32]> {
    tables.filter(table, |row| values.contains(&row[column]))
}

fn least(mut rows: Vec<&[u32]>, column: usize, limit: usize) -> Vec<&[u32]> {
    rows.sort_by_key(|row| (row[column], row[0]));
    rows.into_iter().take(limit).collect()
}

fn greatest(rows: Vec<&[u32]>, column: usize, limit: usize) -> Vec<&[u32]> {
    let rows = least(rows, column, usize::MAX).into_iter();
    rows.rev().take(limit).collect()
}

/// By one column, the values in another.
fn groups(rows: Vec<&[u32]>, by: usize, column: usize) -> BTreeMap<u32, Vec<u32>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    (rows.iter()).for_each(|row| groups.entry(row[by]).or_default().push(row[column]));
    groups
}

fn sum(values: impl IntoIterator<Item = u32>) -> Option<u64> {
    Some(values.into_iter().map(u64::from).sum())
}

fn linked(tables: &Tables, me: u32) -> BTreeSet<u32> {
    values(tables.filter(Link, |row| row[1] == me), 2)
}

fn nine_chunks(tables: &Tables, me: u32) -> [u32; 9] {
    let corner = tables.get(Unit, me)[1] - 1001;
    std::array::from_fn(|it| corner + it as u32 / 3 * 1000 + it as u32 % 3)
}

fn in_chunk(tables: &Tables, chunk: u32) -> Vec<&[u32]> {
    tables.filter(Unit, |row| row[1] == chunk)
}

fn position(tables: &Tables, me: u32) -> [u32; 2] {
    [2, 3].map(|it| tables.get(Unit, me)[it])
}

fn in_box(tables: &Tables, [x, y]: [u32; 2]) -> Vec<&[u32]> {
    tables.filter(Unit, |row| row[2].abs_diff(x).max(row[3].abs_diff(y)) <= 48)
}

fn around(me: u32, prefix: &str) -> String {
    let bound = |axis, sign| format!("(SELECT {axis} {sign} 48 FROM unit WHERE id = {me})");
    let range = |it| {
        format!(
            "{prefix}{it} BETWEEN {} AND {}",
            bound(it, '-'),
            bound(it, '+')
        )
    };
    ['x', 'y'].map(range).join(" AND ")
}

fn chunks(first: &Tables, me: u32) -> Vec<Query> {
    let sql = |chunk| format!("SELECT * FROM unit WHERE chunk = {chunk}");
    let one = |chunk| rows(sql(chunk), move |it| in_chunk(it, chunk));
    nine_chunks(first, me).map(one).into()
}

fn positions(name: &str, column: usize, value: u32) -> Query {
    query(
        format!("SELECT id, x, y FROM unit WHERE {name} = {value}"),
        move |it| {
            let units = it.filter(Unit, |row| row[column] == value);
            units
                .iter()
                .map(|row| pack(&[row[0], row[2], row[3]]))
                .collect()
        },
    )
}

fn columns(first: &Tables, me: u32) -> Vec<Query> {
    (nine_chunks(first, me).map(|it| positions("chunk", 1, it))).into()
}

fn minimap(first: &Tables, me: u32) -> Vec<Query> {
    vec![positions("zone", 5, first.get(Unit, me)[5])]
}

fn fixed_box(first: &Tables, me: u32) -> Vec<Query> {
    let at = position(first, me);
    let [x, y] = at.map(|it| format!("BETWEEN {} AND {}", it - 48, it + 48));
    let sql = format!("SELECT * FROM unit WHERE x {x} AND y {y}");
    vec![rows(sql, move |it| in_box(it, at))]
}

fn following_box(_: &Tables, me: u32) -> Vec<Query> {
    let sql = format!("SELECT * FROM unit WHERE {}", around(me, ""));
    vec![rows(sql, move |it| in_box(it, position(it, me)))]
}

const AVATARS: &str = "SELECT a.* FROM avatar a JOIN unit u ON u.id = a.id WHERE";

fn avatars<'a>(tables: &'a Tables, units: Vec<&[u32]>) -> Vec<&'a [u32]> {
    among(tables, Avatar, 0, values(units, 0))
}

fn join(first: &Tables, me: u32) -> Vec<Query> {
    let sql = |chunk| format!("{AVATARS} u.chunk = {chunk}");
    let one = |chunk| rows(sql(chunk), move |it| avatars(it, in_chunk(it, chunk)));
    nine_chunks(first, me).map(one).into()
}

fn join_following(_: &Tables, me: u32) -> Vec<Query> {
    let sql = format!("{AVATARS} {}", around(me, "u."));
    vec![rows(sql, move |it| {
        avatars(it, in_box(it, position(it, me)))
    })]
}

fn near_sql(chunks: [u32; 9]) -> String {
    let chunks = chunks.map(|it| it.to_string()).join(", ");
    format!(
        "FROM guild WHERE id IN (SELECT a.guild FROM avatar a JOIN unit u ON u.id = a.id WHERE u.chunk IN ({chunks}))"
    )
}

fn near_guilds<'a>(tables: &'a Tables, chunks: &[u32]) -> Vec<&'a [u32]> {
    let units = tables.filter(Unit, |row| chunks.contains(&row[1]));
    among(tables, Guild, 0, values(avatars(tables, units), 1))
}

fn three_nested(first: &Tables, me: u32) -> Vec<Query> {
    let chunks = nine_chunks(first, me);
    let sql = format!("SELECT * {}", near_sql(chunks));
    vec![rows(sql, move |it| near_guilds(it, &chunks))]
}

fn four_nested(first: &Tables, me: u32) -> Vec<Query> {
    let chunks = nine_chunks(first, me);
    let sql = format!(
        "SELECT * FROM alliance WHERE id IN (SELECT alliance {})",
        near_sql(chunks)
    );
    vec![rows(sql, move |it| {
        among(it, Alliance, 0, values(near_guilds(it, &chunks), 1))
    })]
}

fn party(_: &Tables, me: u32) -> Vec<Query> {
    vec![rows("SELECT * FROM vitals", move |it| {
        it.filter(Vitals, |row| row[1] == it.get(Member, me)[1])
    })]
}

fn guild(_: &Tables, me: u32) -> Vec<Query> {
    vec![rows("SELECT * FROM status", move |it| {
        it.filter(Status, |row| {
            it.get(Member, row[0])[1] == it.get(Member, me)[1]
        })
    })]
}

fn fog(_: &Tables, me: u32) -> Vec<Query> {
    vec![rows("SELECT * FROM troop", move |it| {
        among(
            it,
            Troop,
            1,
            values(it.filter(Sight, |row| row[1] == me), 2),
        )
    })]
}

fn best(tables: &Tables, limit: usize) -> Vec<&[u32]> {
    greatest(tables.filter(Score, |_| true), 1, limit)
}

fn top(_: &Tables, _: u32) -> Vec<Query> {
    let first = "FROM score ORDER BY points DESC LIMIT 100";
    let of_avatars = format!("SELECT * FROM avatar WHERE id IN (SELECT id {first})");
    vec![
        rows(format!("SELECT * {first}"), |it| best(it, 100)),
        rows(of_avatars, |it| avatars(it, best(it, 100))),
    ]
}

fn above_sql(me: u32) -> String {
    format!("FROM score WHERE points > (SELECT points FROM score WHERE id = {me})")
}

fn above(tables: &Tables, me: u32) -> Vec<&[u32]> {
    let mine = tables.get(Score, me)[1];
    tables.filter(Score, |row| row[1] > mine)
}

fn rank(_: &Tables, me: u32) -> Vec<Query> {
    let sql = format!("SELECT COUNT(*) {}", above_sql(me));
    vec![query(sql, move |it| count(above(it, me)))]
}

fn rivals(_: &Tables, me: u32) -> Vec<Query> {
    let sql = format!("SELECT * {} ORDER BY points LIMIT 5", above_sql(me));
    vec![rows(sql, move |it| least(above(it, me), 1, 5))]
}

fn linked_sql(me: u32) -> String {
    format!("(SELECT b FROM link WHERE a = {me})")
}

fn friends_top(_: &Tables, me: u32) -> Vec<Query> {
    let sql = format!(
        "SELECT * FROM score WHERE id IN {} ORDER BY points DESC LIMIT 10",
        linked_sql(me)
    );
    vec![rows(sql, move |it| {
        greatest(among(it, Score, 0, linked(it, me)), 1, 10)
    })]
}

fn online_sql(me: u32) -> String {
    format!("FROM avatar a JOIN link l ON l.b = a.id WHERE l.a = {me} AND a.online = 1")
}

fn friends_online(_: &Tables, me: u32) -> Vec<Query> {
    vec![rows(format!("SELECT a.* {}", online_sql(me)), move |it| {
        let friends = linked(it, me);
        it.filter(Avatar, |row| row[2] == 1 && friends.contains(&row[0]))
    })]
}

fn guild_total(first: &Tables, me: u32) -> Vec<Query> {
    let guild = first.get(Score, me)[2];
    let sql = format!("SELECT COUNT(*), SUM(points) FROM score WHERE guild = {guild}");
    vec![query(sql, move |it| {
        let members = it.filter(Score, |row| row[2] == guild);
        vec![(members.len() as u64, sum(members.iter().map(|row| row[1]))).to_packed()]
    })]
}

fn page(_: &Tables, me: u32) -> Vec<Query> {
    let (category, level) = (me % 20, me / 20 % 55);
    let from = format!(
        "FROM offer WHERE category = {category} AND level BETWEEN {level} AND {}",
        level + 5
    );
    let is_wanted = move |row: &[u32]| row[2] == category && (level..=level + 5).contains(&row[3]);
    let first = format!("SELECT * {from} ORDER BY price LIMIT 20");
    vec![
        rows(first, move |it| least(it.filter(Offer, is_wanted), 4, 20)),
        query(format!("SELECT COUNT(*) {from}"), move |it| {
            count(it.filter(Offer, is_wanted))
        }),
    ]
}

fn best_price(_: &Tables, me: u32) -> Vec<Query> {
    let one = |kind| {
        let sql = format!("SELECT * FROM offer WHERE kind = {kind} ORDER BY price LIMIT 1");
        rows(sql, move |it| {
            least(it.filter(Offer, |row| row[1] == kind), 4, 1)
        })
    };
    (me % 20..500).step_by(20).map(one).collect()
}

fn lines(condition: String, all: impl Fn(&Tables) -> Vec<&[u32]> + 'static) -> Vec<Query> {
    let sql = format!("SELECT * FROM chat WHERE {condition} ORDER BY id DESC LIMIT 50");
    vec![rows(sql, move |it| greatest(all(it), 0, 50))]
}

fn chat(_: &Tables, me: u32) -> Vec<Query> {
    let channel = me % CHANNELS;
    lines(format!("channel = {channel}"), move |it| {
        it.filter(Chat, |row| row[1] == channel)
    })
}

fn my_chats(_: &Tables, me: u32) -> Vec<Query> {
    lines(format!("channel IN {}", linked_sql(me)), move |it| {
        among(it, Chat, 1, linked(it, me))
    })
}

fn chat_unblocked(_: &Tables, me: u32) -> Vec<Query> {
    let channel = me % CHANNELS;
    lines(
        format!("channel = {channel} AND author NOT IN {}", linked_sql(me)),
        move |it| {
            let blocked = linked(it, me);
            it.filter(Chat, |row| row[1] == channel && !blocked.contains(&row[2]))
        },
    )
}

fn undone(condition: String, me: u32) -> Vec<Query> {
    vec![rows(
        format!("SELECT * FROM quest q WHERE {condition}"),
        move |it| {
            let done = linked(it, me);
            it.filter(Quest, |row| !done.contains(&row[0]))
        },
    )]
}

fn quests_left(_: &Tables, me: u32) -> Vec<Query> {
    undone(format!("id NOT IN {}", linked_sql(me)), me)
}

fn not_exists(_: &Tables, me: u32) -> Vec<Query> {
    undone(
        format!("NOT EXISTS (SELECT b FROM link l WHERE l.a = {me} AND l.b = q.id)"),
        me,
    )
}

fn radius(first: &Tables, me: u32) -> Vec<Query> {
    let [x, y] = position(first, me);
    let sql =
        format!("SELECT * FROM unit WHERE (x - {x}) * (x - {x}) + (y - {y}) * (y - {y}) <= 2304");
    vec![rows(sql, move |it| {
        it.filter(Unit, |row| {
            row[2].abs_diff(x).pow(2) + row[3].abs_diff(y).pow(2) <= 2304
        })
    })]
}

fn two_tables(first: &Tables, me: u32) -> Vec<Query> {
    let chunk = first.get(Unit, me)[1];
    let sql = format!(
        "SELECT u.id, u.x, a.level FROM unit u JOIN avatar a ON a.id = u.id WHERE u.chunk = {chunk}"
    );
    vec![query(sql, move |it| {
        let joined = |row: &[u32]| pack(&[row[0], row[2], it.get(Avatar, row[0])[3]]);
        in_chunk(it, chunk).into_iter().map(joined).collect()
    })]
}

fn three_joined(first: &Tables, me: u32) -> Vec<Query> {
    let chunk = first.get(Unit, me)[1];
    let sql = format!(
        "SELECT g.* FROM guild g JOIN avatar a ON a.guild = g.id JOIN unit u ON u.id = a.id WHERE u.chunk = {chunk}"
    );
    vec![rows(sql, move |it| {
        let near = avatars(it, in_chunk(it, chunk));
        near.iter().map(|row| it.get(Guild, row[1])).collect()
    })]
}

fn left_join(_: &Tables, me: u32) -> Vec<Query> {
    let sql =
        format!("SELECT a.* FROM avatar a LEFT JOIN guild g ON g.id = a.guild WHERE a.id = {me}");
    vec![rows(sql, move |it| vec![it.get(Avatar, me)])]
}

fn offset(_: &Tables, _: u32) -> Vec<Query> {
    let sql = "SELECT * FROM score ORDER BY points DESC, id DESC LIMIT 20 OFFSET 20";
    vec![rows(sql, |it| best(it, 40).split_off(20))]
}

fn top_online(_: &Tables, _: u32) -> Vec<Query> {
    let sql = "SELECT s.* FROM score s JOIN avatar a ON a.id = s.id WHERE a.online = 1 \
               ORDER BY s.points DESC, s.id DESC LIMIT 10";
    vec![rows(sql, |it| {
        greatest(
            it.filter(Score, |row| it.get(Avatar, row[0])[2] == 1),
            1,
            10,
        )
    })]
}

fn guild_board(_: &Tables, _: u32) -> Vec<Query> {
    let sql = "SELECT guild, SUM(points) AS total FROM score GROUP BY guild ORDER BY total DESC, guild LIMIT 10";
    vec![query(sql, |it| {
        let guilds = groups(it.filter(Score, |_| true), 2, 1).into_iter();
        let mut totals = Vec::from_iter(guilds.map(|(guild, points)| (guild, sum(points))));
        totals.sort_by_key(|it| Reverse(it.1));
        totals.iter().take(10).map(Data::to_packed).collect()
    })]
}

fn heat_map(_: &Tables, _: u32) -> Vec<Query> {
    vec![query(
        "SELECT zone, COUNT(*) FROM unit GROUP BY zone",
        |it| {
            let zones = groups(it.filter(Unit, |_| true), 5, 0).into_iter();
            zones
                .map(|(zone, units)| (zone, units.len() as u64).to_packed())
                .collect()
        },
    )]
}

fn best_prices(_: &Tables, me: u32) -> Vec<Query> {
    let category = me % 20;
    let sql =
        format!("SELECT kind, MIN(price) FROM offer WHERE category = {category} GROUP BY kind");
    vec![query(sql, move |it| {
        let kinds = groups(it.filter(Offer, |row| row[2] == category), 1, 4).into_iter();
        kinds
            .map(|(kind, prices)| (kind, prices.into_iter().min()).to_packed())
            .collect()
    })]
}

fn least_price(_: &Tables, me: u32) -> Vec<Query> {
    let kind = me % 500;
    vec![query(
        format!("SELECT MIN(price) FROM offer WHERE kind = {kind}"),
        move |it| {
            let prices = values(it.filter(Offer, |row| row[1] == kind), 4);
            vec![prices.first().copied().to_packed()]
        },
    )]
}

fn count_online(_: &Tables, me: u32) -> Vec<Query> {
    vec![query(
        format!("SELECT COUNT(*) {}", online_sql(me)),
        move |it| count(it.filter(Link, |row| row[1] == me && it.get(Avatar, row[2])[2] == 1)),
    )]
}

fn counting_subquery(_: &Tables, _: u32) -> Vec<Query> {
    let sql = "SELECT * FROM score WHERE points >= (SELECT COUNT(*) FROM avatar)";
    vec![rows(sql, |it| {
        let avatars = it.filter(Avatar, |_| true).len();
        it.filter(Score, |row| row[1] as usize >= avatars)
    })]
}
