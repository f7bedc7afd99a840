use reprise_module::Payload;
use reprise_module::prelude::*;

#[table(public)]
pub struct Note {
    #[key]
    #[auto]
    id: u64,
    text: String,
}

#[reducer]
pub fn write(tx: &mut Tx, text: String) -> Result {
    tx.note().insert(Note { id: 0, text })?;
    Ok(())
}

#[reducer(webhook)]
pub fn hook(tx: &mut Tx, request: Payload) -> Result {
    write(tx, String::from_utf8_lossy(&request.body).into_owned())
}
