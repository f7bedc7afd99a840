//! The same stories, told to every client through its generated bindings.
//!
//! `tests/conformance/README.md` has the lines that pass between a story and a player.

mod builds;
mod c_only;
mod clock;
mod compression;
mod failover;
mod files;
mod garbage;
mod growth;
mod lost_refusal;
mod meaning;
mod overflow;
mod player;
mod races;
mod readings;
mod refreshing;
mod routes;
mod rust_only;
mod rust_player;
mod scripted_node;
mod slow_links;
mod spoilt;
mod storm;
mod tokens;
mod untyped;
mod upgrades;
mod values;
mod views;
mod vouching;
mod waiting;
mod world;
