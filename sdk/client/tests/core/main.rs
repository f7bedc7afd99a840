//! The client's core against a scripted node, on a clock that only the test moves.

mod calls;
mod conversions;
mod failover;
mod stage;
mod views;
