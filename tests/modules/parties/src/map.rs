//! Box scans and counts, by the primary key and by another index.

use reprise_module::Rows;
use reprise_module::prelude::*;

#[table(public, index(place(floor, x, y)))]
pub struct Monster {
    #[key]
    pub id: u32,
    pub floor: String,
    pub x: i16,
    pub y: i64,
}

#[table(public)]
pub struct Tile {
    #[key]
    pub x: u8,
    #[key]
    pub y: u8,
}

/// The least and the greatest `x`, and then `y`.
type Corners = ((i16, i16), (i64, i64));

fn monsters(tx: &Tx, floor: &str, (x, y): Corners) -> Rows<Monster> {
    (tx.monster().by_place().equal(floor)).within(x.0..=x.1, y.0..=y.1)
}

#[reducer]
pub fn spawn(tx: &mut Tx, monsters: Vec<(u32, String, i16, i64)>) -> Result {
    for (id, floor, x, y) in monsters {
        tx.monster().upsert(&Monster { id, floor, x, y })?;
    }
    Ok(())
}

/// The ids in a box, then those in reverse, and how many follow the first three.
#[reducer]
pub fn survey(tx: &mut Tx, floor: String, corners: Corners) -> Result<(Vec<u32>, Vec<u32>, u32)> {
    let find = || monsters(tx, &floor, corners);
    let mut rest = find();
    rest.by_ref().take(3).for_each(drop);
    let ids = |rows: Rows<Monster>| rows.map(|monster| monster.id).collect();
    Ok((ids(find()), ids(find().rev()), rest.count_rows() as u32))
}

#[reducer]
pub fn census(tx: &mut Tx, floor: String, most: u32) -> Result<u32> {
    Ok((tx.monster().by_place().equal(&floor).iter()).count_up_to(most))
}

/// Lays one column of the map.
#[reducer]
pub fn pave(tx: &mut Tx, x: u8) -> Result {
    (0..=u8::MAX).try_for_each(|y| Ok(tx.tile().upsert(&Tile { x, y })?))
}

/// The tiles in one row of the map, from its far end, and then how many there are.
#[reducer(budget_us = 1000)]
pub fn road(tx: &mut Tx, y: u8) -> Result<(Vec<u8>, u32)> {
    let road = || tx.tile().by_key().within(0..=u8::MAX, y..=y);
    Ok((
        road().rev().map(|it| it.x).collect(),
        road().count_rows() as u32,
    ))
}
