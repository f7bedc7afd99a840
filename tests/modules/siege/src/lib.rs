//! All of Lanternfall, and some ordinary features that a hostile player can turn against it.

use std::hint::black_box;

// Naming the crate is what links its tables and reducers in.
use lanternfall as _;
use reprise_module::prelude::*;

/// A row that many members' live joins reach.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Guild {
    /// From 0.
    #[key]
    pub id: u32,
    /// Anyone can raise it.
    pub fame: u64,
}

/// Someone in a guild.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// From 0.
    #[key]
    pub id: u32,
    /// It has few values.
    #[index]
    pub guild: u32,
}

/// Someone whom `connect` turns away.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Outlaw {
    /// Who.
    #[key]
    pub who: Identity,
}

/// Puts members in guild 0.
#[reducer(owner, budget_us = 10_000)]
pub fn enrol(tx: &mut Tx, first: u32, count: u32) -> Result {
    tx.guild().upsert(&Guild { id: 0, fame: 0 })?;
    (first..first + count)
        .try_for_each(|id| Ok(tx.member().insert(Member { id, guild: 0 }).map(drop)?))
}

/// Raises guild 0's fame.
#[reducer]
pub fn praise(tx: &mut Tx) -> Result {
    let mut guild = tx.guild().get(0).ok_or("there is no guild")?;
    guild.fame += 1;
    tx.guild().update(&guild)?;
    Ok(())
}

/// Works out what friction leaves of a speed. Many processors are slow with a subnormal one.
#[reducer]
pub fn glide(_: &mut Tx, speed: f64, steps: u32) -> Result<f64> {
    let friction = black_box(1.0 - f64::EPSILON);
    Ok((0..steps).fold(speed, |speed, _| speed * friction))
}

/// Writes a player's words in the module's log.
#[reducer]
pub fn petition(_: &mut Tx, text: String) -> Result {
    log::info!("{text}");
    Ok(())
}

/// Throws the caller out, and has them turned away from now on.
#[reducer]
pub fn break_the_law(tx: &mut Tx) -> Result {
    let who = tx.caller();
    tx.outlaw().upsert(&Outlaw { who })?;
    tx.end_sessions(who, "you are an outlaw");
    Ok(())
}

/// Turns outlaws away.
#[reducer(connect)]
pub fn connect(tx: &mut Tx) -> Result {
    ensure!(tx.outlaw().get(tx.caller()).is_none(), "you are an outlaw");
    Ok(())
}

/// Background work, of which there may be any amount.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Crop {
    /// From 0.
    #[key]
    pub id: u32,
    /// When it is reaped.
    #[due]
    pub due: Timestamp,
    /// Whether it grows again, and how soon.
    #[every]
    pub every: Option<Duration>,
    /// How much arithmetic reaping it takes.
    pub steps: u32,
}

/// An ordinary timer, which is due just after the crops.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Bell {
    /// There is only one.
    #[key]
    pub id: u8,
    /// When it rings.
    #[due]
    pub due: Timestamp,
}

/// What the bell found.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Peal {
    /// How many crops were still waiting.
    #[key]
    pub crops: u64,
}

/// Sets so many crops, and then the bell.
#[reducer(owner, budget_us = 10_000)]
pub fn sow(tx: &mut Tx, count: u32, every: Option<Duration>, steps: u32) -> Result {
    let due = tx.time();
    for id in 0..count {
        tx.crop().upsert(&Crop {
            id,
            due: due - Duration::from_millis(1),
            every,
            steps,
        })?;
    }
    Ok(tx.bell().upsert(&Bell { id: 0, due })?)
}

/// Does a crop's arithmetic.
#[reducer(background, budget_us = 10_000)]
pub fn reap(tx: &mut Tx, crop: Crop) -> Result {
    black_box(glide(tx, 1.0, crop.steps)?);
    Ok(())
}

/// Notes how many crops are left.
#[reducer(timer)]
pub fn toll(tx: &mut Tx, _bell: Bell) -> Result {
    let crops = tx.crop().count();
    Ok(tx.peal().upsert(&Peal { crops })?)
}
