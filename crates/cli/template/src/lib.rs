//! The game's tables and rules. Each reducer runs as one transaction: if it fails, nothing happened.

use reprise_module::prelude::*;

/// The width and the height of the field.
const SIZE: u32 = 100;

/// Everyone who has ever come. The table is public, so every player may watch it.
#[table(public)]
#[derive(Debug, PartialEq)]
pub struct Player {
    #[key]
    pub identity: Identity,
    /// A count, since a reloaded tab connects again before its old connection is given up.
    pub connections: u32,
    pub hue: u32,
    pub x: u32,
    pub y: u32,
}

#[reducer(connect)]
pub fn arrive(tx: &mut Tx) -> Result {
    let mut player = tx.player().get(tx.caller()).unwrap_or_else(|| Player {
        identity: tx.caller(),
        connections: 0,
        hue: tx.rng().random_range(0..360),
        x: tx.rng().random_range(0..SIZE),
        y: tx.rng().random_range(0..SIZE),
    });
    player.connections += 1;
    Ok(tx.player().upsert(&player)?)
}

#[reducer(disconnect)]
pub fn leave(tx: &mut Tx) -> Result {
    let mut player = me(tx)?;
    player.connections -= 1;
    Ok(tx.player().update(&player)?)
}

#[reducer]
pub fn walk(tx: &mut Tx, x: u32, y: u32) -> Result {
    ensure!(x < SIZE && y < SIZE, "that is outside the field");
    let mut player = me(tx)?;
    (player.x, player.y) = (x, y);
    Ok(tx.player().update(&player)?)
}

fn me(tx: &Tx) -> Result<Player> {
    Ok(tx.player().get(tx.caller()).ok_or("you are not here")?)
}
