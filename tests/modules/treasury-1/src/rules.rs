//! What every version of the treasury has in common.

use reprise_module::prelude::*;

#[table]
pub struct Wallet {
    #[key]
    pub name: String,
    pub hero: u8,
}

#[table]
pub struct Payday {
    #[key]
    pub id: u8,
    #[due]
    pub due: Timestamp,
    #[cursor]
    pub cursor: Cursor,
}

#[table]
pub struct Paid {
    #[key]
    #[auto]
    pub number: u8,
    pub hero: u8,
}

pub fn note(tx: &mut Tx, hero: u8) -> Result {
    tx.paid().insert(Paid { number: 0, hero })?;
    Ok(())
}
