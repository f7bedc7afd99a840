//! The world's first state, and changing its rules.

use reprise_module::prelude::*;

use crate::map::build_map;
use crate::tables::*;

/// What a new world plays by.
pub const DEFAULT_RULES: Rules = Rules {
    id: ONLY_ROW,
    max_step: 4,
    reach: 16,
    vein_ore: 20,
    respawn_after: Duration::from_secs(1),
    rest_every: Duration::from_millis(500),
    offer_lifetime: Duration::from_secs(10),
};

/// Makes a world that can be played at once.
#[reducer(init)]
pub fn init(tx: &mut Tx) -> Result {
    tx.rules().insert(DEFAULT_RULES)?;
    tx.ledger().insert(Ledger::default())?;
    build_map(tx, 0, 0, 2, 2)
}

/// Replaces the rules. Timers that are already set keep their times.
#[reducer(owner)]
pub fn configure(
    tx: &mut Tx,
    max_step: u32,
    reach: u32,
    vein_ore: u32,
    respawn_after: Duration,
    rest_every: Duration,
    offer_lifetime: Duration,
) -> Result {
    Ok(tx.rules().update(&Rules {
        id: ONLY_ROW,
        max_step,
        reach,
        vein_ore,
        respawn_after,
        rest_every,
        offer_lifetime,
    })?)
}
