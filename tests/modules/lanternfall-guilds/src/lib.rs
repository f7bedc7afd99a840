//! Lanternfall's own source, with an index for boxes and with guilds.

#[path = "../../../../examples/lanternfall/src/admin.rs"]
pub mod admin;
#[path = "../../../../examples/lanternfall/src/audit.rs"]
pub mod audit;
#[path = "../../../../examples/lanternfall/src/crafting.rs"]
pub mod crafting;
pub mod guilds;
#[path = "../../../../examples/lanternfall/src/map.rs"]
pub mod map;
#[path = "../../../../examples/lanternfall/src/market.rs"]
pub mod market;
#[path = "../../../../examples/lanternfall/src/mining.rs"]
pub mod mining;
#[path = "../../../../examples/lanternfall/src/people.rs"]
pub mod people;
pub mod places;
#[path = "../../../../examples/lanternfall/src/players.rs"]
pub mod players;
#[path = "../../../../examples/lanternfall/src/sleepers.rs"]
pub mod sleepers;
#[path = "../../../../examples/lanternfall/src/tables.rs"]
pub mod tables;
