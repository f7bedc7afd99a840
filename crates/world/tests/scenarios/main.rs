//! Stories about one world, told through its inputs.

mod beginnings;
mod bulk;
mod calls;
mod directory;
mod editing;
mod history;
mod hoarding;
mod importing;
mod keyed;
mod late_retries;
mod memory;
mod mischief;
mod payroll;
mod placement;
mod publishing;
mod quota;
mod recorder;
mod restoring;
mod revisions;
mod sessions;
mod sieving;
mod stage;
mod throttling;
mod timers;
mod traces;
mod upgrades;
