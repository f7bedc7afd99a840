//! The plain model: rows in maps, and the ways in which each kind of game fills and changes them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::Table::{
    Alliance, Avatar, Chat, Guild, Link, Member, Offer, Quest, Score, Sight, Status, Troop, Unit,
    Vitals,
};

/// Only so many players act, so that more rows do not dilute the changes.
const ACTORS: u32 = 5000;
const KINDS: u32 = 500;
pub(super) const CHANNELS: u32 = 200;

/// In the order of the module's `write`. Every column is a `u32`, and the first is the key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Table {
    /// id, chunk, x, y, hp, zone
    Unit,
    /// id, guild, online, level
    Avatar,
    /// id, alliance, level
    Guild,
    /// id, level
    Alliance,
    /// id, points, guild
    Score,
    /// id, kind, category, level, price
    Offer,
    /// id, a, b
    Link,
    /// id, channel, author
    Chat,
    /// id, level
    Quest,
    /// id, team
    Member,
    /// id, team, hp
    Vitals,
    /// id, hp
    Status,
    /// id, player, cell
    Sight,
    /// id, cell, hp
    Troop,
}

#[derive(Clone)]
pub(super) struct Write {
    table: Table,
    id: u32,
    /// There is none for a deletion.
    row: Option<Vec<u32>>,
}

#[derive(Clone, Default)]
pub(super) struct Tables(BTreeMap<Table, BTreeMap<u32, Vec<u32>>>);

pub(super) struct Game {
    pub(super) tables: Tables,
    /// Those that have yet to be taken.
    pub(super) writes: Vec<Write>,
    random: SmallRng,
    scale: u32,
    players: u32,
    next_id: u32,
    teams: u32,
    /// By kind, each offer's price and id.
    cheapest: BTreeMap<u32, BinaryHeap<Reverse<(u32, u32)>>>,
}

impl Write {
    /// As the module takes it.
    pub(super) fn numbers(&self) -> [u32; 8] {
        let mut numbers = [0; 8];
        numbers[..3].copy_from_slice(&[self.table as u32, self.row.is_none().into(), self.id]);
        (self.row.iter()).for_each(|row| numbers[2..][..row.len()].copy_from_slice(row));
        numbers
    }
}

impl Tables {
    pub(super) fn apply(&mut self, write: &Write) {
        let rows = self.0.entry(write.table).or_default();
        match &write.row {
            Some(row) => rows.insert(write.id, row.clone()),
            None => rows.remove(&write.id),
        };
    }

    pub(super) fn get(&self, table: Table, id: u32) -> &[u32] {
        &self.0[&table][&id]
    }

    pub(super) fn filter(&self, table: Table, test: impl Fn(&[u32]) -> bool) -> Vec<&[u32]> {
        let rows = self.0.get(&table).into_iter().flat_map(BTreeMap::values);
        rows.map(Vec::as_slice).filter(|it| test(it)).collect()
    }
}

impl Game {
    /// It has 5,000 players' rows for each unit of `scale`.
    pub(super) fn new(scale: u32, seed: u64) -> Self {
        Self {
            tables: Tables::default(),
            writes: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
            scale,
            players: ACTORS * scale,
            next_id: 10_000_000,
            teams: 0,
            cheapest: BTreeMap::new(),
        }
    }

    fn write(&mut self, table: Table, id: u32, row: Option<Vec<u32>>) {
        let write = Write { table, id, row };
        self.tables.apply(&write);
        self.writes.push(write);
    }

    fn put<const N: usize>(&mut self, table: Table, row: [u32; N]) {
        self.write(table, row[0], Some(row.into()));
    }

    fn pick(&mut self, among: u32) -> u32 {
        self.random.random_range(0..among)
    }

    fn new_id(&mut self) -> u32 {
        self.next_id += 1;
        self.next_id
    }

    /// The row of a player who is about to act.
    fn actor<const N: usize>(&mut self, table: Table) -> [u32; N] {
        let id = self.pick(ACTORS);
        (self.tables.get(table, id).try_into()).expect("the table has so many columns")
    }

    fn place(&mut self, id: u32, [x, y]: [u32; 2], hp: u32) {
        let cell = |side: u32| x / side * 1000 + y / side;
        self.put(Unit, [id, cell(32), x, y, hp, cell(256)]);
    }

    /// There are five to a chunk of 32 by 32.
    pub(super) fn units(&mut self) {
        self.scatter(32 * (f64::from(self.players) / 5.0).sqrt().round() as u32);
    }

    pub(super) fn crowd(&mut self) {
        self.scatter(320 * f64::from(self.scale).sqrt().round() as u32);
    }

    fn scatter(&mut self, side: u32) {
        for id in 0..self.players {
            let at = [(); 2].map(|()| 64 + self.pick(side));
            self.place(id, at, 100);
        }
        self.avatars();
    }

    fn avatars(&mut self) {
        let guilds = self.players / 100;
        for id in 0..self.players {
            let online = self.pick(2);
            self.put(Avatar, [id, id % guilds, online, 1]);
        }
        for id in 0..guilds {
            self.put(Guild, [id, id / 5, 1]);
            self.put(Alliance, [id / 5, 1]);
        }
    }

    pub(super) fn step(&mut self) {
        let [id, _, x, y, hp, _] = self.actor(Unit);
        let at = [x, y].map(|it| (it + self.pick(9) - 4).max(64));
        self.place(id, at, hp);
    }

    pub(super) fn step_or_hit(&mut self) {
        if self.pick(2) == 0 {
            return self.step();
        }
        let [id, _, x, y, hp, _] = self.actor(Unit);
        self.place(id, [x, y], hp + 1);
    }

    pub(super) fn scores(&mut self) {
        self.avatars();
        for id in 0..self.players {
            let points = self.pick(100_000);
            self.put(Score, [id, points, id % (self.players / 100)]);
        }
    }

    pub(super) fn score(&mut self) {
        let ([id, points, guild], gain) = (self.actor(Score), 1 + self.pick(200));
        self.put(Score, [id, points + gain, guild]);
    }

    /// A job that halves every score, in the order of the ids.
    pub(super) fn halve(&mut self) {
        let id = self.new_id() % self.players;
        let row = self.tables.get(Score, id);
        self.put(Score, [id, row[1] / 2, row[2]]);
    }

    pub(super) fn offers(&mut self) {
        for id in 0..self.players * 10 {
            let (kind, price) = (self.pick(KINDS), 1 + self.pick(100_000));
            self.list_offer(id, kind, price);
        }
    }

    fn list_offer(&mut self, id: u32, kind: u32, price: u32) {
        let level = self.pick(60);
        self.put(Offer, [id, kind, kind % 20, level, price]);
        (self.cheapest.entry(kind).or_default()).push(Reverse((price, id)));
    }

    /// Half of the actions buy the cheapest of a kind, and half list one, often cheaply.
    pub(super) fn trade(&mut self) {
        let kind = self.pick(KINDS);
        let Reverse((price, id)) = *self.cheapest[&kind].peek().expect("no kind sells out");
        if self.pick(2) == 0 && self.cheapest[&kind].len() > 1 {
            self.cheapest.entry(kind).or_default().pop();
            return self.write(Offer, id, None);
        }
        let (id, markup) = (self.new_id(), self.pick(2000 / self.scale));
        self.list_offer(id, kind, price + markup);
    }

    /// Gives each of so many players so many links, to numbers below `among`.
    fn links(&mut self, players: u32, each: u32, among: u32) {
        for place in 0..players * each {
            let (id, other) = (self.new_id(), self.pick(among));
            self.put(Link, [id, place / each, other]);
        }
    }

    /// Each player who acts has 50.
    pub(super) fn friends(&mut self) {
        self.scores();
        self.links(self.players, 5, self.players);
        self.links(ACTORS, 45, ACTORS);
    }

    pub(super) fn toggle(&mut self) {
        let [id, guild, online, level] = self.actor(Avatar);
        self.put(Avatar, [id, guild, 1 - online, level]);
    }

    fn lines(&mut self) {
        for id in 0..self.players * 10 {
            let (channel, author) = (self.pick(CHANNELS), self.pick(ACTORS));
            self.put(Chat, [id, channel, author]);
        }
    }

    /// Each player is in five.
    pub(super) fn channels(&mut self) {
        self.lines();
        self.links(ACTORS, 5, CHANNELS);
    }

    /// Each player has blocked five others.
    pub(super) fn blocks(&mut self) {
        self.lines();
        self.links(ACTORS, 5, ACTORS);
    }

    pub(super) fn say(&mut self) {
        let row = [self.new_id(), self.pick(CHANNELS), self.pick(ACTORS)];
        self.put(Chat, row);
    }

    pub(super) fn quests(&mut self) {
        (0..100 * self.scale).for_each(|id| self.put(Quest, [id, 1]));
        self.links(ACTORS, 20, 100 * self.scale);
    }

    pub(super) fn finish_quest(&mut self) {
        let row = [
            self.new_id(),
            self.pick(ACTORS),
            self.pick(100 * self.scale),
        ];
        self.put(Link, row);
    }

    pub(super) fn teams(&mut self, size: u32) {
        self.teams = ACTORS / size;
        for id in 0..self.players {
            let team = id % self.teams + id / ACTORS * self.teams;
            self.put(Member, [id, team]);
            self.put(Vitals, [id, team, 1]);
            self.put(Status, [id, 1]);
        }
    }

    /// One action in 20 changes team. Returns the player and their team.
    fn roam(&mut self) -> [u32; 2] {
        let mut member = self.actor(Member);
        if self.pick(20) == 0 {
            member[1] = self.pick(self.teams);
            self.put(Member, member);
        }
        member
    }

    pub(super) fn change_vitals(&mut self) {
        let [id, team] = self.roam();
        self.put(Vitals, [id, team, self.tables.get(Vitals, id)[2] + 1]);
    }

    pub(super) fn change_status(&mut self) {
        let [id, _] = self.roam();
        self.put(Status, [id, self.tables.get(Status, id)[1] + 1]);
    }

    /// A player sees 60 cells, and has ten troops.
    pub(super) fn fog(&mut self) {
        (0..self.players * 10).for_each(|id| self.place_troop(id));
        (0..ACTORS * 60).for_each(|id| self.place_sight(id));
    }

    pub(super) fn march(&mut self) {
        let player = self.pick(ACTORS);
        let (troop, sight) = (self.pick(10), self.pick(60));
        self.place_troop(player * 10 + troop);
        self.place_sight(player * 60 + sight);
    }

    fn place_troop(&mut self, id: u32) {
        let cell = self.pick(self.players * 20);
        self.put(Troop, [id, cell, 1]);
    }

    fn place_sight(&mut self, id: u32) {
        let cell = self.pick(self.players * 20);
        self.put(Sight, [id, id / 60, cell]);
    }
}
