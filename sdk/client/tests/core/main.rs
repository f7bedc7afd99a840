//! The client's core against a scripted node, on a clock that only the test moves.
//!
//! `tests/replay` runs the same scenarios, and holds the TypeScript and C# clients to what the core did.

mod calls;
mod conversions;
mod failover;
mod mischief;
mod older_nodes;
mod recorder;
mod silent_nodes;
mod stage;
mod views;

fn replay(_: &recorder::Recording) {}
