//! What players and owners can rely on, told over one small game.

mod allowance;
mod blame;
mod constants;
mod crowds;
mod derived;
mod exceptions;
mod feeds;
mod fog;
mod game;
mod guessing;
mod many_to_one;
mod needed_indexes;
mod probes;
mod prying;
mod rankings;
mod refits;
mod refusals;
mod reports;
mod resuming;
mod selecting;
mod standing;
mod switches;
mod upgrades;
mod upkeep;
mod visibility;
mod writes;
