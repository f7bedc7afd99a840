//! Says which edition it is, and notes each switch. Editions are made by replacing the number in the built file.
use reprise_module::prelude::*;

#[table(public)]
pub struct Switch { #[key] at: u64, edition: String }

fn edition() -> String { std::hint::black_box("EDITION-000000").to_owned() }

#[reducer(upgrade)]
pub fn upgraded(tx: &mut Tx) -> Result { Ok(tx.switch().upsert(&Switch { at: tx.log_position().0, edition: edition() })?) }

#[reducer]
pub fn which(_tx: &mut Tx) -> Result<String> { Ok(edition()) }
