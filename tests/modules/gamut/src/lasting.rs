//! What is the same in every version of the module.

use reprise_module::prelude::*;

use crate::kinds::{Figure, Mood};

/// A key that needs escaping, with an option that is empty for even tags.
pub(crate) fn key_of(tag: u32) -> (String, Option<i16>) {
    (format!("é\0{tag}"), (tag % 2 == 1).then_some(-7))
}

/// What a join finds, by the tag of a piece.
#[table(public)]
struct Label {
    #[key]
    tag: u32,
    text: String,
}

#[reducer(owner)]
fn label(tx: &mut Tx, tag: u32, text: String) -> Result {
    Ok(tx.label().upsert(&Label { tag, text })?)
}

/// How many times a player's `bump` has run.
#[table(visible = "owner = :caller")]
struct Tally {
    #[key]
    owner: Identity,
    count: u64,
}

#[event(visible = "owner = :caller")]
struct Tick {
    owner: Identity,
    count: u64,
}

#[reducer]
fn bump(tx: &mut Tx) -> Result<u64> {
    let owner = tx.caller();
    let count = tx.tally().get(owner).map_or(0, |tally| tally.count) + 1;
    tx.tally().upsert(&Tally { owner, count })?;
    tx.emit(&Tick { owner, count });
    Ok(count)
}

/// Bumps, and then fails.
#[reducer]
fn stumble(tx: &mut Tx, excuse: String) -> Result {
    bump(tx)?;
    bail!("{excuse}")
}

#[table]
struct Secret {
    #[key]
    id: u32,
}

/// Has every type, and names that are keywords in one language or another.
#[table(public)]
struct Sample {
    #[key]
    id: u32,
    class: bool,
    byte: u8,
    short: u16,
    long: u64,
    tiny: i8,
    small: i16,
    int: i32,
    large: i64,
    float: f32,
    double: f64,
    r#type: String,
    blob: Blob,
    sample: Identity,
    time: Timestamp,
    span: Duration,
    maybe: Option<u32>,
    note: Option<String>,
    mood: Mood,
    figure: Figure,
    pair: (u8, Option<Mood>),
    grid: Vec<Vec<Option<Figure>>>,
}

/// Keeps a sample under another id, and returns it as it was given.
#[reducer]
fn store(tx: &mut Tx, id: u32, mut sample: Sample) -> Result<Sample> {
    let given = std::mem::replace(&mut sample.id, id);
    tx.sample().upsert(&sample)?;
    Ok(Sample {
        id: given,
        ..sample
    })
}
