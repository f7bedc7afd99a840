//! Reducers that write to everything that a transaction can, and then fail, each in its own way.

use std::hint::black_box;

use reprise_module::prelude::*;

use crate::people::Shout;
use crate::timers::set_alarm;

#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Note {
    #[key]
    #[auto]
    pub id: u64,
    #[index]
    pub text: String,
}

/// Adds a note, and returns its id.
#[reducer]
pub fn write(tx: &mut Tx, text: String) -> Result<u64> {
    Ok(tx.note().insert(Note { id: 0, text })?.id)
}

#[reducer]
pub fn erase(tx: &mut Tx, id: u64) -> Result {
    ensure!(tx.note().delete(id), "there is no note {id}");
    Ok(())
}

/// Adds many notes: a call has the budget for 1,000.
#[reducer(budget_us = 10_000)]
pub fn fill(tx: &mut Tx, count: u32) -> Result {
    (0..count).try_for_each(|number| write(tx, number.to_string()).map(drop))
}

/// Writes a note and goes over it so often that only revision 2's prices leave it within its budget.
#[reducer]
pub fn pore(tx: &mut Tx) -> Result<u64> {
    let id = write(tx, String::new())?;
    let text = String::new();
    let note = Note { id, text };
    for _ in 0..1500 {
        tx.note().update(&note)?;
    }
    Ok(id)
}

/// Inserts, updates and deletes rows, moves a counter, sets a timer and emits an event.
#[reducer]
pub fn scribble(tx: &mut Tx) -> Result {
    let first = write(tx, "first".into())?;
    write(tx, "second".into())?;
    let text = "changed".into();
    tx.note().update(&Note { id: first, text })?;

    let oldest = tx.note().iter().first().ok_or("the notes have gone")?;
    erase(tx, oldest.id)?;
    set_alarm(tx, Duration::from_secs(3600), None, false)?;
    let (from, text) = (tx.caller(), "scribbled".into());
    tx.emit(&Shout { from, text });
    Ok(())
}

#[reducer]
pub fn write_then_fail(tx: &mut Tx) -> Result {
    scribble(tx)?;
    bail!("no, on second thoughts")
}

#[reducer]
pub fn write_then_panic(tx: &mut Tx) -> Result {
    scribble(tx)?;
    panic!("the lantern is out")
}

#[reducer]
pub fn write_then_loop(tx: &mut Tx) -> Result {
    scribble(tx)?;
    loop {
        black_box(());
    }
}

/// The same, with all the budget that a world allows by default.
#[reducer(budget_us = 10_000)]
pub fn write_then_loop_long(tx: &mut Tx) -> Result {
    write_then_loop(tx)
}

#[reducer]
pub fn write_then_recurse(tx: &mut Tx) -> Result<u64> {
    #[inline(never)]
    fn descend(depth: u64) -> u64 {
        match depth {
            u64::MAX => 0,
            _ => descend(depth + 1).rotate_left(7) ^ depth,
        }
    }
    scribble(tx)?;
    Ok(descend(tx.log_position().0))
}

#[reducer]
pub fn write_then_bomb(tx: &mut Tx) -> Result {
    scribble(tx)?;
    black_box(Vec::<u8>::with_capacity(1 << 30));
    Ok(())
}

/// Reads a hundred million rows, going round the notes as often as that takes.
#[reducer]
pub fn write_then_scan(tx: &mut Tx) -> Result {
    scribble(tx)?;
    let laps = std::iter::repeat_with(|| tx.note().iter());
    black_box(laps.flatten().take(100_000_000).count());
    Ok(())
}

/// Loops only if it is asked to, as a rule does that one player has found a way to break.
#[reducer]
pub fn dither(tx: &mut Tx, for_ever: bool) -> Result {
    match for_ever {
        true => write_then_loop(tx),
        false => Ok(()),
    }
}
