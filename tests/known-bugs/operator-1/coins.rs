use reprise_module::Outcome;
use reprise_module::prelude::*;

#[table(public)]
pub struct Note {
    #[key]
    #[auto]
    id: u64,
    text: String,
}

#[table(public)]
pub struct Sent {
    #[key]
    n: u32,
    outcome: String,
}

#[table(public)]
pub struct Got {
    #[key]
    #[auto]
    id: u64,
    n: u32,
}

#[reducer]
pub fn write(tx: &mut Tx, text: String) -> Result {
    tx.note().insert(Note { id: 0, text })?;
    Ok(())
}

#[reducer]
pub fn pay(tx: &mut Tx, to: String, n: u32) -> Result {
    tx.sent().insert(Sent { n, outcome: "waiting".into() })?;
    tx.send_then(&to, "arrive", &n, "paid")
}

#[reducer(message)]
pub fn arrive(tx: &mut Tx, n: u32) -> Result {
    tx.got().insert(Got { id: 0, n })?;
    Ok(())
}

#[reducer(outcome)]
pub fn paid(tx: &mut Tx, n: u32, outcome: Outcome) -> Result {
    let outcome = match outcome {
        Outcome::Delivered(()) => "Delivered".into(),
        Outcome::Refused(why) => format!("Refused: {why}"),
        Outcome::Unknown(why) => format!("Unknown: {why}"),
    };
    tx.sent().update(&Sent { n, outcome })?;
    Ok(())
}
