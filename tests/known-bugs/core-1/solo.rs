use reprise_module::prelude::*;

#[table(public)]
pub struct Visit { #[key] #[auto] id: u64, who: Identity }

#[reducer(connect)]
pub fn arrive(tx: &mut Tx) -> Result {
    tx.end_sessions(tx.caller(), "you have signed in elsewhere");
    tx.visit().insert(Visit { id: 0, who: tx.caller() })?;
    Ok(())
}

#[reducer]
pub fn speak(_tx: &mut Tx, first: u32, count: u32) {
    (first..first + count).for_each(|it| log::info!("{it}"));
}
