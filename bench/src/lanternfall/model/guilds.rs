//! The rules of `tests/modules/lanternfall-guilds`, and what its members should see.
//!
//! No reply says where the season's job ran. But each view shows how many veterans it had ranked, and
//! that decides all that it had done.

use std::collections::{BTreeMap, BTreeSet};

use reprise_client::Cache;
use reprise_types::{Data, Malformed};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::findings::{Check, same, same_rows};
use crate::lanternfall::shape::{GUILD_TOP, GUILDS, Shape, WORLD_TOP, WORLD_TOTAL};

const FIRST_VETERAN: u64 = 1 << 23;
/// A merit is the points, and below them this many bits of the id.
const ID_BITS: u32 = 24;

/// Id, guild, and points or merit.
type ScoreRow = (u64, u32, u64);

#[derive(Debug, Default)]
pub(super) struct Guilds {
    /// By id.
    members: FxHashMap<u64, Member>,
    guilds: FxHashMap<u32, Guild>,
    /// Every merit, with its guild.
    merits: BTreeMap<u64, u32>,
    veterans: u64,
    ranked: u64,
}

#[derive(Clone, Copy, Debug)]
struct Member {
    guild: u32,
    rival: u64,
}

#[derive(Debug, Default)]
struct Guild {
    /// Its members' points, by id.
    pledges: BTreeMap<u64, u64>,
    merits: BTreeSet<u64>,
    points: u64,
}

/// What a member's cache held of the guilds' tables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::lanternfall) struct GuildRows {
    shape: Shape,
    scores: Vec<ScoreRow>,
    pledges: Vec<ScoreRow>,
    treasuries: Vec<(u32, u64)>,
    /// Its key, the veterans, and how many have been ranked.
    seasons: Vec<(u8, u64, u64)>,
    totals: Vec<Option<u64>>,
}

impl GuildRows {
    pub(in crate::lanternfall) fn read(cache: &Cache, shape: Shape) -> Result<Self, Malformed> {
        fn read<T: Data>(cache: &Cache, table: &str) -> Result<Vec<T>, Malformed> {
            cache
                .table(table)
                .ok_or(Malformed("a table is missing"))?
                .rows()
        }

        Ok(Self {
            shape,
            scores: read(cache, "score")?,
            pledges: read(cache, "pledge")?,
            treasuries: read(cache, "treasury")?,
            seasons: read(cache, "season")?,
            totals: cache
                .result(WORLD_TOTAL)
                .map_or(Ok(Vec::new()), |it| it.rows())?,
        })
    }
}

impl Guilds {
    pub(super) fn enlist(&mut self, id: u64, guild: u32, rival: u64) -> Result<(), &'static str> {
        if self.members.contains_key(&id) {
            return Err("already enlisted");
        }
        self.members.insert(id, Member { guild, rival });
        self.donate(id, 0)
    }

    pub(super) fn donate(&mut self, id: u64, gift: u64) -> Result<(), &'static str> {
        let guild = self.members.get(&id).ok_or("not enlisted")?.guild;
        let pledge = self
            .guilds
            .entry(guild)
            .or_default()
            .pledges
            .entry(id)
            .or_default();
        let before = std::mem::replace(pledge, *pledge + gift);
        self.set_points(id, guild, before, before + gift);
        Ok(())
    }

    fn set_points(&mut self, id: u64, number: u32, before: u64, after: u64) {
        let guild = self.guilds.entry(number).or_default();
        guild.points = guild.points + after - before;
        guild.merits.remove(&merit(id, before));
        guild.merits.insert(merit(id, after));
        self.merits.remove(&merit(id, before));
        self.merits.insert(merit(id, after), number);
    }

    /// Views come in the order of the log, so the job can only have got further.
    fn follow_season(&mut self, veterans: u64, ranked: u64) -> Check {
        if veterans < self.veterans || !(self.ranked..=veterans).contains(&ranked) {
            return Err(format!(
                "{ranked} of {veterans} veterans are ranked, after {}",
                self.ranked
            ));
        }
        let points = |number: u64, season: u64| {
            (2 * number + season).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54
        };
        let loaded = (self.veterans..veterans).map(|it| (it, 0, points(it, 0)));
        let rewritten = (self.ranked..ranked).map(|it| (it, points(it, 0), points(it, 1)));
        for (number, before, after) in loaded.chain(rewritten) {
            self.set_points(
                FIRST_VETERAN + number,
                number as u32 % GUILDS,
                before,
                after,
            );
        }
        (self.veterans, self.ranked) = (veterans, ranked);
        Ok(())
    }

    pub(super) fn check_view(&mut self, viewer: u64, found: &GuildRows) -> Check {
        for &(_, veterans, ranked) in &found.seasons {
            self.follow_season(veterans, ranked)?;
        }
        let member = self.members.get(&viewer).ok_or("they never enlisted")?;
        let guild = &self.guilds[&member.guild];
        let mut merits = BTreeSet::from_iter(self.merits.keys().rev().take(WORLD_TOP).copied());

        if found.shape == Shape::Groups {
            let points = |it: &Member| self.guilds[&it.guild].pledges[&member.rival];
            merits.extend(
                self.members
                    .get(&member.rival)
                    .map(|it| merit(member.rival, points(it))),
            );
            let pledges = guild
                .pledges
                .iter()
                .map(|(&id, &points)| (id, member.guild, points));
            same_rows("pledge", found.pledges.clone(), pledges.collect())?;
        } else {
            merits.extend(guild.merits.iter().rev().take(GUILD_TOP));
            same(
                "the treasury",
                &found.treasuries[..],
                &[(member.guild, guild.points)],
            )?;
            let total = self.guilds.values().map(|it| it.points).sum();
            same("the world's total", &found.totals[..], &[Some(total)])?;
        }
        let score = |merit: &u64| (merit % (1 << ID_BITS), self.merits[merit], *merit);
        same_rows(
            "score",
            found.scores.clone(),
            merits.iter().map(score).collect(),
        )
    }
}

fn merit(id: u64, points: u64) -> u64 {
    points << ID_BITS | id
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_with_another_guilds_pledge_or_a_stale_score_is_wrong() {
        let mut guilds = Guilds::default();
        guilds.enlist(1, 7, 2).unwrap();
        guilds.enlist(2, 8, 1).unwrap();
        let right = GuildRows {
            shape: Shape::Groups,
            scores: vec![(1, 7, merit(1, 0)), (2, 8, merit(2, 0))],
            pledges: vec![(1, 7, 0)],
            treasuries: Vec::new(),
            seasons: Vec::new(),
            totals: Vec::new(),
        };
        assert_eq!(guilds.check_view(1, &right), Ok(()));

        let mut leaked = right.clone();
        leaked.pledges.push((2, 8, 0));
        assert!(guilds.check_view(1, &leaked).is_err());

        guilds.donate(2, 5).unwrap();
        assert!(guilds.check_view(1, &right).is_err());
    }
}
