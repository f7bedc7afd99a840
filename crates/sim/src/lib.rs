//! The simulator: whole clusters on one thread, with clocks, a network and disks drawn from a seed.
//!
//! It runs the code that ships, from the client's core to the log's recovery, and checks each of the
//! design's promises against a plain model. `crates/sim/README.md` says how to use it.
//!
//! | Part | Is |
//! |---|---|
//! | `simulation`, `liveness` | One seed: the event loop, and when it may end |
//! | `cluster`, `network`, `disk`, `clock` | The shell around each node, and its hardware |
//! | `clients` | Players on WebSockets and callers over HTTP |
//! | `fleet` | An operator's orders, and what is owed to them |
//! | `settings`, `faults` | What a seed draws |
//! | `backups` | The archive, its outages, and what must be restored from it |
//! | `caravans` | Worlds that send to each other and to an HTTP service, and the count of what they hold |
//! | `upheavals` | Deleting and forking those worlds, and matches that trade with them until they expire |
//! | `checks`, `model` | What must hold, and the independent answer |
//! | `workloads` | The games |
//! | `scale` | One large fleet, measured |
//! | `batch`, `command`, `trace` | Many seeds on many cores, and what is told of them |

mod accounts;
mod agenda;
mod backups;
mod batch;
mod caravans;
mod checks;
mod clients;
mod clock;
mod cluster;
mod command;
pub mod dice;
mod disk;
mod faults;
mod fleet;
mod liveness;
pub mod model;
mod network;
mod scale;
mod settings;
mod simulation;
pub mod sources;
mod trace;
mod upheavals;
pub mod workloads;

pub use batch::{Failure, Run, Simulator, Summary};
pub use checks::{Checked, Promise, Violation};
pub use command::{Command, SeedsFailed};
pub use faults::{SCENARIOS, Scenario};
pub use scale::{FleetReport, Load, Recovery, Traffic};
pub use trace::Trace;
