//! Lanternfall's own source, but for the tables in `people.rs`.

#[path = "../../../../examples/lanternfall/src/admin.rs"]
pub mod admin;
#[path = "../../../../examples/lanternfall/src/audit.rs"]
pub mod audit;
#[path = "../../../../examples/lanternfall/src/crafting.rs"]
pub mod crafting;
#[path = "../../../../examples/lanternfall/src/map.rs"]
pub mod map;
#[path = "../../../../examples/lanternfall/src/market.rs"]
pub mod market;
#[path = "../../../../examples/lanternfall/src/mining.rs"]
pub mod mining;
pub mod people;
#[path = "../../../../examples/lanternfall/src/places.rs"]
pub mod places;
#[path = "../../../../examples/lanternfall/src/players.rs"]
pub mod players;
#[path = "../../../../examples/lanternfall/src/sleepers.rs"]
pub mod sleepers;
#[path = "../../../../examples/lanternfall/src/tables.rs"]
pub mod tables;
