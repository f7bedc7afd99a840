//! Guilds, their members' points, and a season's end that rewrites a million veterans' ranks.

#![allow(missing_docs)]

use reprise_module::prelude::*;

use crate::players::whereabouts;
use crate::tables::ONLY_ROW;

const GUILDS: u32 = 500;
const FIRST_VETERAN: u64 = 1 << 23;
const VETERANS_PER_PIECE: u64 = 200;

#[table]
pub struct Member {
    #[key]
    pub player: Identity,
    pub guild: u32,
}

/// What a member has given, which only their guild may see.
#[table(visible = "guild IN (SELECT guild FROM member WHERE player = :caller)")]
pub struct Pledge {
    #[key]
    pub id: u64,
    #[index]
    pub guild: u32,
    pub points: u64,
}

#[table(public, index(standing(guild, merit)))]
pub struct Score {
    #[key]
    pub id: u64,
    pub guild: u32,
    /// The points, and below them the id, so that no two are equal.
    #[index]
    pub merit: u64,
}

/// A player keeps an eye on another's score.
#[table(public)]
pub struct Rivalry {
    #[key]
    pub id: u64,
    #[index]
    pub rival: u64,
}

#[table(public)]
pub struct Treasury {
    #[key]
    pub guild: u32,
    pub points: u64,
}

#[table(public)]
pub struct Season {
    #[key]
    pub id: u8,
    pub veterans: u64,
    /// How many of them have their new points.
    pub ranked: u64,
}

#[table]
pub struct Ranking {
    #[key]
    pub first: u64,
    #[due]
    pub due: Timestamp,
}

/// Joins a guild, and chooses a rival.
#[reducer]
pub fn enlist(tx: &mut Tx, guild: u32, rival: u64) -> Result {
    let (id, player) = (whereabouts(tx)?.id, tx.caller());
    let membership = tx.member().insert(Member { player, guild });
    ensure!(membership.is_ok(), "already enlisted");
    tx.rivalry().insert(Rivalry { id, rival })?;
    donate(tx, 0)
}

/// Adds to the caller's points, and so to their guild's.
#[reducer]
pub fn donate(tx: &mut Tx, gift: u64) -> Result {
    let id = whereabouts(tx)?.id;
    let guild = tx.member().get(tx.caller()).ok_or("not enlisted")?.guild;
    let points = tx.pledge().get(id).map_or(0, |it| it.points) + gift;
    tx.pledge().upsert(&Pledge { id, guild, points })?;
    set_points(tx, id, guild, points)
}

/// Adds the veterans numbered `first..first + count`.
#[reducer(owner, budget_us = 10_000)]
pub fn load_veterans(tx: &mut Tx, first: u64, count: u64) -> Result {
    (first..first + count).try_for_each(|number| rank_veteran(tx, number, 0))?;
    let veterans = tx.season().get(ONLY_ROW).map_or(0, |it| it.veterans) + count;
    Ok(tx.season().upsert(&Season {
        id: ONLY_ROW,
        veterans,
        ranked: 0,
    })?)
}

/// Starts the job that gives every veteran new points.
#[reducer(owner)]
pub fn end_season(tx: &mut Tx) -> Result {
    let due = tx.time();
    tx.ranking().insert(Ranking { first: 0, due })?;
    Ok(())
}

/// Does one piece of that job.
#[reducer(background, budget_us = 10_000)]
pub fn rank(tx: &mut Tx, piece: Ranking) -> Result {
    let mut season = tx.season().get(ONLY_ROW).ok_or("no veterans")?;
    season.ranked = season.veterans.min(piece.first + VETERANS_PER_PIECE);
    (piece.first..season.ranked).try_for_each(|number| rank_veteran(tx, number, 1))?;
    if season.ranked < season.veterans {
        let (first, due) = (season.ranked, tx.time());
        tx.ranking().insert(Ranking { first, due })?;
    }
    Ok(tx.season().update(&season)?)
}

fn rank_veteran(tx: &mut Tx, number: u64, season: u64) -> Result {
    let points = (2 * number + season).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54;
    set_points(tx, FIRST_VETERAN + number, number as u32 % GUILDS, points)
}

fn set_points(tx: &mut Tx, id: u64, guild: u32, points: u64) -> Result {
    let before = tx.score().get(id).map_or(0, |it| it.merit >> 24);
    let merit = points << 24 | id;
    tx.score().upsert(&Score { id, guild, merit })?;

    let points = tx.treasury().get(guild).map_or(0, |it| it.points) + points - before;
    Ok(tx.treasury().upsert(&Treasury { guild, points })?)
}
