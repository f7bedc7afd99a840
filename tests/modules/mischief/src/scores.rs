//! A composite key, a unique index and an index on two columns, and each way to search them.

use std::ops::Bound;

use reprise_module::prelude::*;

#[table(public, index(rank(level, points)))]
#[derive(Clone, Debug, PartialEq)]
pub struct Score {
    #[key]
    pub player: String,
    #[key]
    pub level: u8,
    pub points: i32,
    #[unique]
    pub ticket: u32,
}

/// One end of a range of points.
#[derive(Clone, Copy, Debug, PartialEq, Data)]
pub enum Limit {
    Open,
    Including(i32),
    Excluding(i32),
}

impl From<Limit> for Bound<i32> {
    fn from(limit: Limit) -> Self {
        match limit {
            Limit::Open => Self::Unbounded,
            Limit::Including(points) => Self::Included(points),
            Limit::Excluding(points) => Self::Excluded(points),
        }
    }
}

#[reducer]
pub fn add_score(tx: &mut Tx, score: Score) -> Result {
    tx.score().insert(score)?;
    Ok(())
}

#[reducer]
pub fn change_score(tx: &mut Tx, score: Score) -> Result {
    Ok(tx.score().update(&score)?)
}

#[reducer]
pub fn score_at(tx: &mut Tx, player: String, level: u8) -> Result<Option<Score>> {
    Ok(tx.score().get((player, level)))
}

#[reducer]
pub fn score_with_ticket(tx: &mut Tx, ticket: u32) -> Result<Option<Score>> {
    Ok(tx.score().by_ticket().get(ticket))
}

#[reducer]
pub fn ranking(
    tx: &mut Tx,
    level: u8,
    from: Limit,
    to: Limit,
    backward: bool,
) -> Result<Vec<Score>> {
    let points: (Bound<i32>, Bound<i32>) = (from.into(), to.into());
    let scores = tx.score().by_rank().equal(level).range(points);
    Ok(if backward { scores.rev() } else { scores }.collect())
}

/// Deletes a player's scores while scanning them, and returns how many are left in all.
#[reducer]
pub fn forget_player(tx: &mut Tx, player: String) -> Result<u64> {
    for score in tx.score().by_key().equal(&player) {
        tx.score().delete((&player, score.level));
    }
    Ok(tx.score().count())
}
