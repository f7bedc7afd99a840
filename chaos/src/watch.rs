//! The queries that clients ask, and the fingerprints of their answers.

use rand::Rng;
use serde::{Deserialize, Serialize};
use witness::SHELVES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Watch {
    Head,
    Visitors,
    /// Those that the visibility rule shows to the client.
    Letters,
    /// Those on a shelf.
    Purses(u64),
    /// Those in the purses on a shelf: a join.
    Charms(u64),
}

impl Watch {
    /// One whose answer is the same for everyone.
    pub(crate) fn draw(random: &mut impl Rng) -> Self {
        let shelf = random.random_range(0..SHELVES);
        match random.random_range(0..6) {
            0 => Self::Head,
            1 => Self::Visitors,
            2 | 3 => Self::Purses(shelf),
            _ => Self::Charms(shelf),
        }
    }

    pub(crate) fn all() -> impl Iterator<Item = Self> {
        let by_shelf = (0..SHELVES).flat_map(|shelf| [Self::Purses(shelf), Self::Charms(shelf)]);
        by_shelf.chain([Self::Head, Self::Visitors, Self::Letters])
    }

    pub(crate) fn sql(self) -> String {
        match self {
            Self::Head => "SELECT * FROM head".into(),
            Self::Visitors => "SELECT * FROM visitor".into(),
            Self::Letters => "SELECT * FROM letter".into(),
            // No purse is so rich, but no index says so: this is loaded on another thread.
            Self::Purses(0) => "SELECT * FROM purse WHERE shelf = 0 OR coins = 999999999".into(),
            Self::Purses(shelf) => format!("SELECT * FROM purse WHERE shelf = {shelf}"),
            Self::Charms(shelf) => format!(
                "SELECT c.* FROM charm c JOIN purse p ON p.id = c.purse WHERE p.shelf = {shelf}"
            ),
        }
    }
}

pub(crate) fn echoes_sql(shelf: u64) -> String {
    format!("SELECT * FROM echo WHERE shelf = {shelf}")
}

/// It has the rows of [`Watch::Charms`], by way of a probe that keeps a list.
pub(crate) fn charms_by_subquery_sql(shelf: u64) -> String {
    let purses = format!("SELECT id FROM purse WHERE shelf = {shelf} ORDER BY coins LIMIT 1024");
    format!("SELECT * FROM charm WHERE purse IN ({purses})")
}

/// It has those of [`Watch::Purses`], at a position of its own.
pub(crate) fn sampled_purses_sql(shelf: u64) -> String {
    Watch::Purses(shelf).sql() + " EVERY 100 MS"
}

/// The sum of the packed rows' hashes, so that their order does not matter.
pub(crate) fn fingerprint(rows: impl IntoIterator<Item = impl AsRef<[u8]>>) -> u64 {
    let hashes = (rows.into_iter()).map(|row| xxhash_rust::xxh3::xxh3_64(row.as_ref()));
    hashes.fold(0, u64::wrapping_add)
}
