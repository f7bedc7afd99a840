//! Random reads, writes and loops over one table, each compared with a map that the call keeps beside it.
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};

#[derive(Data, Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind { Elf, Imp, Orc }
#[derive(Data, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(String);

#[table(public, index(place(x, y)), index(home(name, x, y)), index(rank(kind, level)), unique(seat(level, ticket)))]
#[derive(Clone, Debug, PartialEq)]
pub struct Unit { pad: Blob, #[key] clan: String, x: i8, #[index] name: Name, y: i64, #[key] id: u16, kind: Kind, #[index] level: Option<u8>, ticket: u16 }

#[table(public)]
pub struct Tally { #[key] id: u8, rounds: u64, sum: u64 }

type Key = (String, u16);
struct Dice(u64);
impl Dice {
    fn below(&mut self, n: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        (z ^ z >> 31) % n
    }
    fn of<T: Clone>(&mut self, all: &[T]) -> T { all[self.below(all.len() as u64) as usize].clone() }
    fn text(&mut self) -> String {
        match self.below(40) { 0 => "z".repeat(900), _ => self.of(&["", "\0", "\0\0", "a", "a\0", "a\0b", "a\u{1}", "ab", "\u{10ffff}"]).into() }
    }
    fn x(&mut self) -> i8 { self.of(&[-128, -1, 0, 0, 0, 1, 127, 127]) }
    fn y(&mut self) -> i64 { match self.below(8) { 0 => i64::MIN, 1 => i64::MAX, _ => self.below(600) as i64 - 300 } }
    fn level(&mut self) -> Option<u8> { self.of(&[None, Some(0), Some(1), Some(255)]) }
    fn kind(&mut self) -> Kind { self.of(&[Kind::Elf, Kind::Imp, Kind::Orc]) }
    fn key(&mut self) -> Key { (self.text(), self.of(&[0, 240, 65500]) + self.below(36) as u16 / 3 * 3 + 2) }
    fn unit(&mut self, (clan, id): Key) -> Unit {
        let size = match self.below(60) { 0 => 4000 + self.below(200), 1 => 900 + self.below(200), 2 => 9000, _ => self.below(3) };
        let pad = Blob(vec![self.below(256) as u8; size as usize]);
        Unit { pad, clan, id, x: self.x(), y: self.y(), name: Name(self.text()), kind: self.kind(), level: self.level(), ticket: self.below(300) as u16 }
    }
    fn bounds<T>(&mut self, value: impl Fn(&mut Self) -> T) -> (Bound<T>, Bound<T>) {
        let mut one = || match self.below(3) { 0 => Bound::Unbounded, 1 => Bound::Included(value(self)), _ => Bound::Excluded(value(self)) };
        (one(), one())
    }
}

fn key(it: &Unit) -> Key { (it.clan.clone(), it.id) }
/// A row's place in an index.
type Order = (String, i64, i64, Key);
fn level(it: &Unit) -> i64 { it.level.map_or(-1, i64::from) }

struct Game<'a> { tx: &'a Tx, dice: Dice, model: BTreeMap<Key, Unit>, writes: Vec<(Key, bool)> }

impl Game<'_> {
    fn write(&mut self, key: Key) -> Result {
        let (table, before, how) = (self.tx.unit(), self.model.get(&key), self.dice.below(7));
        ensure!(table.get((&key.0, key.1)).as_ref() == before, "WRONG get of {key:?}");
        if how < 2 {
            ensure!(table.delete((&key.0, key.1)) == self.model.remove(&key).is_some(), "WRONG delete");
            return Ok(());
        }
        let row = match before { Some(it) if self.dice.below(2) == 0 => Unit { y: self.dice.y(), ..it.clone() }, _ => self.dice.unit(key.clone()) };
        let is_tied = self.model.iter().any(|(k, it)| (it.level, it.ticket) == (row.level, row.ticket) && *k != key);
        let (done, fits) = match how {
            2 | 3 => (table.insert(row.clone()).is_ok(), before.is_none()),
            4 => (table.upsert(&row).is_ok(), true),
            _ => (table.update(&row).is_ok(), before.is_some()),
        };
        ensure!(done == (fits && !is_tied), "WRONG write {how} of {key:?}");
        if done {
            self.writes.push((key.clone(), how < 4));
            self.model.insert(key, row);
        }
        Ok(())
    }

    fn walk(&mut self, depth: u32) -> Result {
        let (d, table) = (&mut self.dice, self.tx.unit());
        let (shape, text, kind, xs, ys) = (d.below(8), d.text(), d.kind(), d.x()..=d.x(), d.y()..=d.y());
        let (texts, levels, ids) = (d.bounds(|d| Name(d.text())), d.bounds(Dice::level), d.bounds(|d| d.key().1));
        let mut rows = match shape {
            0 => table.iter(),
            1 => table.by_key().equal(&text).range::<u16>(ids),
            2 => table.by_place().within(xs.clone(), ys.clone()),
            3 => table.by_home().equal(Name(text.clone())).within(xs.clone(), ys.clone()),
            4 => table.by_name().range::<Name>(texts.clone()),
            5 => table.by_rank().equal(kind).range::<Option<u8>>(levels),
            6 => table.by_seat().range::<Option<u8>>(levels),
            _ => table.by_place().iter(),
        };
        let none = String::new;
        let place = |it: &Unit| -> Option<Order> {
            let is_boxed = xs.contains(&it.x) && ys.contains(&it.y);
            match shape {
                0 | 1 => (shape == 0 || it.clan == text && ids.contains(&it.id)).then(|| (none(), 0, 0, key(it))),
                2 | 3 | 7 => (shape == 7 || is_boxed && (shape == 2 || it.name.0 == text)).then(|| (none(), it.x.into(), it.y, key(it))),
                4 => texts.contains(&it.name).then(|| (it.name.0.clone(), 0, 0, key(it))),
                5 => (it.kind == kind && levels.contains(&it.level)).then(|| (none(), level(it), 0, key(it))),
                _ => levels.contains(&it.level).then(|| (none(), level(it), it.ticket.into(), Key::default())),
            }
        };
        let (is_backward, busy) = (d.below(2) == 0, d.of(&[0, 0, 1, 4]));
        if is_backward { rows = rows.rev(); }
        let (mut last, mut passed, mut ahead) = (None::<Order>, BTreeSet::new(), None);
        for step in 0.. {
            let left: &mut Vec<(Order, Key)> = ahead.get_or_insert_with(|| {
                let all = self.model.iter().filter(|it| !passed.contains(it.0)).filter_map(|(k, it)| Some((place(it)?, k.clone())));
                let mut all: Vec<_> = all.filter(|it| last.as_ref().is_none_or(|last| if is_backward { it.0 < *last } else { it.0 > *last })).collect();
                all.sort();
                if !is_backward { all.reverse(); }
                all
            });
            match self.dice.below(if step == 0 { 12 } else { 40 }) {
                0 => { ensure!(rows.count_rows() == left.len(), "WRONG count of shape {shape} at step {step}"); break }
                1 => { ensure!(rows.count_up_to(5) as usize == left.len().min(5), "WRONG count_up_to of shape {shape}"); break }
                2 => { ensure!(rows.first().as_ref() == left.last().map(|it| &self.model[&it.1]), "WRONG first of shape {shape}"); break }
                _ => {}
            }
            let (given, wanted) = (rows.next(), left.pop());
            ensure!(given.as_ref() == wanted.as_ref().map(|it| &self.model[&it.1]), "WRONG row of shape {shape} at step {step}: {:?} for {wanted:?}", given.as_ref().map(key));
            let Some((at, in_hand)) = wanted else { break };
            last = Some(at);
            if self.dice.below(8) < busy {
                let (seen, near) = (self.writes.len(), left.iter().rev().take(4).map(|it| it.1.clone()).chain([in_hand.clone()]).collect::<Vec<_>>());
                for _ in 0..=self.dice.below(2) {
                    let key = match self.dice.below(3) { 0 => in_hand.clone(), 1 => self.dice.of(&near), _ => self.dice.key() };
                    self.write(key)?;
                }
                if depth == 0 && self.dice.below(10) == 0 { self.walk(1)?; }
                passed.extend(self.writes[seen..].iter().filter(|it| it.1 || it.0 == in_hand && shape > 1).map(|it| it.0.clone()));
                ahead = None;
            }
        }
        Ok(())
    }
}

fn sum(model: &BTreeMap<Key, Unit>) -> u64 {
    model.values().flat_map(|it| Unit { pad: Blob((it.pad.0.len() as u32).to_packed()), ..it.clone() }.to_packed()).fold(0, |sum, byte| (sum ^ u64::from(byte)).wrapping_mul(0x100000001b3))
}

/// Gives how many rounds have committed. `fate` 1 fails at the end, and 2 panics.
#[reducer(budget_us = 100_000)]
pub fn round(tx: &mut Tx, seed: u64, fate: u8) -> Result<u64> {
    let model: BTreeMap<_, _> = tx.unit().iter().map(|it| (key(&it), it)).collect();
    let tally = tx.tally().get(0).unwrap_or(Tally { id: 0, rounds: 0, sum: 0 });
    ensure!(sum(&model) == tally.sum && model.len() as u64 == tx.unit().count(), "WRONG rows after round {}", tally.rounds);
    let mut game = Game { tx, dice: Dice(seed), model, writes: Vec::new() };
    for _ in 0..4 {
        let key = game.dice.key();
        game.write(key)?;
        game.walk(0)?;
    }
    tx.tally().upsert(&Tally { id: 0, rounds: tally.rounds + 1, sum: sum(&game.model) })?;
    ensure!(fate != 1, "as planned");
    assert!(fate != 2, "as planned");
    Ok(tally.rounds + 1)
}
