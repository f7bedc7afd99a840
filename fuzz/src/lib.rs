//! What each fuzz target does with its bytes, and the real inputs that it starts from.
//!
//! Every target has a `run`, which panics if the system does or if a stated property fails, and
//! `seeds`, which are made by running the system. `./x fuzz` sets the bounds on memory and time.

mod rig;
mod targets;

pub use rig::game::module_path;
pub use targets::*;
