//! The bounds on the work that one call may do. They decide outcomes, so changing one changes what a
//! replay does.

/// The budget of a reducer that declares none, in nominal microseconds.
pub const DEFAULT_BUDGET_US: u32 = 1_000;
/// The largest budget that a reducer may declare, unless the world's owner sets another.
pub const DEFAULT_CEILING_US: u32 = 10_000;
/// The highest that the owner may set the ceiling on budgets, in nominal microseconds.
pub const MAX_CEILING_US: u32 = 10_000_000;
