//! The simulator: whole clusters on one thread, with clocks, a network and disks drawn from a seed.

pub mod dice;
pub mod model;
pub mod workloads;
