//! Real node processes, reached as players and operators reach them.
//!
//! These must pass on a small or busy machine, where a node can lose its role or its clients at any
//! moment. So they repeat what is refused for the time being, and assert no timings.

mod bad_input;
mod calls;
mod commands;
mod durability;
mod failover;
mod folders;
mod forgetting;
mod read_copies;
mod rig;
mod runaways;
mod snapshots;
mod throttling;
mod views;
mod visibility;
