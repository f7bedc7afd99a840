//! Stories of a few copies of one log, each aimed at one rule of the protocol. Those that are random have fixed seeds.

mod borrowing;
mod cluster;
mod commits;
mod elections;
mod flips;
mod forced;
mod founding;
mod growth;
mod histories;
mod hostile;
mod known_bugs;
mod logs;
mod lone;
mod lone_losses;
mod losses;
mod machine;
mod membership;
mod obstacles;
mod reads;
mod recovery;
mod rules;

/// The tests in `cruising` tell many of these stories again with it.
const USES_EXPRESS_PATH: bool = false;
