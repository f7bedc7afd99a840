//! The shapes of game that are played on Lanternfall's map, and what a player watches in each.

use std::ops::RangeInclusive;

use rand::Rng;
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};

use super::action::Action;
use super::map::{Chunk, Tile};
use super::notes::Visit;

pub(super) const GUILDS: u32 = 500;
pub(super) const WORLD_TOP: usize = 100;
pub(super) const GUILD_TOP: usize = 10;
pub(super) const WORLD_TOTAL: &str = "SELECT SUM(points) FROM treasury";
/// The first queries of every view, which keep the lowest ids since they are never dropped.
pub(super) const OWN_TABLES: [&str; 4] = ["vitals", "purse", "item", "offer"];
/// The share of a guild member's actions that are donations.
const DONATIONS: f64 = 0.1;
const ZIPF_EXPONENT: f64 = 1.1;
/// Each side of a box is this far from its middle, and up to three tiles more. That makes it about as
/// large as nine chunks.
const LEAST_SIGHT: u32 = 22;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Shape {
    /// Each player watches the nine chunks around them.
    #[default]
    Chunks,
    /// Each sees other players through a box of their own.
    Boxes,
    /// Each is also in a guild, and watches its pledges, a rival's score and the world's top list.
    Groups,
    /// Each is also in a guild, and watches its top list and total, and the world's.
    Rankings,
}

/// The tiles that a player sees, by `x` and by `y`.
#[derive(Clone, Debug)]
pub(super) struct Sight([RangeInclusive<u32>; 2]);

impl Sight {
    /// Players who stand on one tile still have different boxes.
    pub(super) fn around((x, y): Tile, visit: Visit) -> Self {
        let reach = |side: u32| LEAST_SIGHT + (visit.0 >> (2 * side) & 3);
        let span = |at: u32, side| at.saturating_sub(reach(side))..=at + reach(side + 1);
        Self([span(x, 0), span(y, 2)])
    }

    pub(super) fn contains(&self, (x, y): Tile) -> bool {
        self.0[0].contains(&x) && self.0[1].contains(&y)
    }

    /// The chunks that it overlaps.
    pub(super) fn chunks(&self) -> impl Iterator<Item = Chunk> + use<> {
        let [xs, ys] = &self.0;
        Chunk::between((*xs.start(), *ys.start()), (*xs.end(), *ys.end()))
    }

    fn condition(&self) -> String {
        let [xs, ys] = self
            .0
            .each_ref()
            .map(|it| format!("BETWEEN {} AND {}", it.start(), it.end()));
        format!("location.x {xs} AND location.y {ys}")
    }
}

impl Shape {
    /// The module that has its tables and indexes.
    pub(crate) fn module(self) -> &'static str {
        match self {
            Self::Chunks => "lanternfall",
            _ => "lanternfall-guilds",
        }
    }

    pub(super) fn has_guilds(self) -> bool {
        matches!(self, Self::Groups | Self::Rankings)
    }

    /// An action that takes the place of an ordinary one, now and then.
    pub(super) fn donation(self, random: &mut impl Rng) -> Option<Action> {
        let is_due = self.has_guilds() && random.random_bool(DONATIONS);
        is_due.then(|| Action::Donate(random.random_range(1..100)))
    }

    /// What a member watches beside their surroundings.
    pub(super) fn guild_view(self, id: u64, guild: u32) -> Vec<String> {
        let top =
            |rows: &str, limit| format!("SELECT * FROM {rows} ORDER BY merit DESC LIMIT {limit}");
        match self {
            Self::Chunks | Self::Boxes => Vec::new(),
            Self::Groups => vec![
                top("score", WORLD_TOP),
                "SELECT * FROM pledge".to_owned(),
                format!(
                    "SELECT score.* FROM score JOIN rivalry ON score.id = rivalry.rival \
                     WHERE rivalry.id = {id}"
                ),
            ],
            Self::Rankings => vec![
                top("score", WORLD_TOP),
                top(&format!("score WHERE guild = {guild}"), GUILD_TOP),
                WORLD_TOTAL.to_owned(),
                format!("SELECT * FROM treasury WHERE guild = {guild}"),
                "SELECT * FROM season".to_owned(),
            ],
        }
    }
}

/// A few guilds have most of the players, and a few players have most of the rivals.
pub(super) fn enlistment(players: u32, random: &mut impl Rng) -> Action {
    let mut draw = |among: u32| {
        random.sample(Zipf::new(among.into(), ZIPF_EXPONENT).expect("there is at least one"))
    };
    Action::Enlist {
        guild: draw(GUILDS) as u32 - 1,
        rival: draw(players) as u64,
    }
}

/// Listings and chats have no tile and veins never move, so those are always watched by chunk.
pub(super) fn view_around(centre: Chunk, sight: Option<&Sight>) -> Vec<String> {
    const AVATARS: &str = "SELECT avatar.* FROM avatar JOIN location ON avatar.id = location.id";

    let own = OWN_TABLES.map(|table| format!("SELECT * FROM {table}"));
    let mut view = Vec::from(own);
    for Chunk(chunk) in centre.surroundings() {
        let in_chunk = |table| format!("SELECT * FROM {table} WHERE chunk = {chunk}");
        view.extend(sight.is_none().then(|| in_chunk("location")));
        view.extend(["vein", "listing", "chat"].map(in_chunk));
        view.extend(
            sight
                .is_none()
                .then(|| format!("{AVATARS} WHERE location.chunk = {chunk}")),
        );
    }
    if let Some(within) = sight.map(Sight::condition) {
        view.extend(["SELECT * FROM location", AVATARS].map(|it| format!("{it} WHERE {within}")));
    }
    view
}
