//! Stories of a few copies of one log, each aimed at one rule of the protocol. Nothing here is random.

mod cluster;
mod commits;
mod elections;
mod logs;
mod losses;
mod machine;
mod membership;
mod obstacles;
mod recovery;
mod rules;
