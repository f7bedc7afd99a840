//! Stories from `scenarios` again, with the express path, and some that are about that path itself.

#![allow(
    dead_code,
    reason = "the machines have parts for stories that are not told here"
)]

#[path = "../scenarios/cluster.rs"]
mod cluster;
#[path = "../scenarios/commits.rs"]
mod commits;
#[path = "../scenarios/elections.rs"]
mod elections;
mod heartbeats;
#[path = "../scenarios/logs.rs"]
mod logs;
#[path = "../scenarios/machine.rs"]
mod machine;
#[path = "../scenarios/membership.rs"]
mod membership;
#[path = "../scenarios/recovery.rs"]
mod recovery;
mod rows;

const USES_EXPRESS_PATH: bool = true;
