//! Who is calling, who is here, and who may see what.

use reprise_module::prelude::*;

/// Counts what the world has run by itself: `init`, `connect` and `disconnect`.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Tally {
    #[key]
    pub name: String,
    pub count: u64,
}

#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Visitor {
    #[key]
    pub who: Identity,
    pub since: Timestamp,
}

/// The sessions that have arrived and not left.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Visit {
    #[key]
    pub id: u64,
    pub who: Identity,
}

/// Private, as tables are by default. Those in it cannot connect.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Banned {
    #[key]
    pub who: Identity,
}

#[table(visible = "recipient = :caller")]
#[derive(Clone, Debug, PartialEq)]
pub struct Letter {
    #[key]
    #[auto]
    pub id: u64,
    #[index]
    pub recipient: Identity,
    pub text: String,
}

#[event(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Shout {
    pub from: Identity,
    pub text: String,
}

#[event(visible = "recipient = :caller")]
#[derive(Clone, Debug, PartialEq)]
pub struct Whisper {
    pub recipient: Identity,
    pub text: String,
}

#[reducer(init)]
pub fn init(tx: &mut Tx) -> Result {
    bump(tx, "init".into()).map(drop)
}

#[reducer(connect)]
pub fn connect(tx: &mut Tx) -> Result {
    let (who, since) = (tx.caller(), tx.time());
    tx.visitor().upsert(&Visitor { who, since })?;
    ensure!(tx.banned().get(who).is_none(), "you are banned");
    if tx.tally().get("one session each").is_some() {
        tx.end_sessions(who, "you signed in elsewhere");
    }
    if let Some(id) = tx.session() {
        tx.visit().upsert(&Visit { id, who })?;
    }
    bump(tx, "connect".into()).map(drop)
}

#[reducer(disconnect)]
pub fn disconnect(tx: &mut Tx) -> Result {
    tx.visitor().delete(tx.caller());
    tx.visit()
        .delete(tx.session().ok_or("a leaving has a session")?);
    bump(tx, "disconnect".into()).map(drop)
}

/// Adds one to a tally, and returns it. A call that ran twice, or never, shows here.
#[reducer]
pub fn bump(tx: &mut Tx, name: String) -> Result<u64> {
    let count = tx.tally().get(&name).map_or(0, |tally| tally.count) + 1;
    tx.tally().upsert(&Tally { name, count })?;
    Ok(count)
}

#[reducer(owner)]
pub fn ban(tx: &mut Tx, who: Identity) -> Result {
    Ok(tx.banned().upsert(&Banned { who })?)
}

/// Ends a player's sessions, unless it then fails.
#[reducer]
pub fn kick(tx: &mut Tx, who: Identity, then_fail: bool) -> Result {
    tx.end_sessions(who, "you were kicked");
    ensure!(!then_fail, "it changed its mind");
    Ok(())
}

/// Returns the session that the call was made in.
#[reducer]
pub fn own_session(tx: &mut Tx) -> Result<Option<u64>> {
    Ok(tx.session())
}

/// Returns the caller, the time and the position.
#[reducer]
pub fn context(tx: &mut Tx) -> Result<(Identity, Timestamp, u64)> {
    Ok((tx.caller(), tx.time(), tx.log_position().0))
}

#[reducer]
pub fn post(tx: &mut Tx, recipient: Identity, text: String) -> Result<u64> {
    let letter = Letter {
        id: 0,
        recipient,
        text,
    };
    Ok(tx.letter().insert(letter)?.id)
}

#[reducer]
pub fn shout(tx: &mut Tx, text: String) {
    let from = tx.caller();
    tx.emit(&Shout { from, text });
}

#[reducer]
pub fn whisper(tx: &mut Tx, recipient: Identity, text: String) {
    tx.emit(&Whisper { recipient, text });
}

/// Logs a line at each level.
#[reducer]
pub fn mutter(_: &mut Tx, text: String) {
    log::debug!("{text}");
    log::info!("{text}");
    log::warn!("{text}");
    log::error!("{text}");
}

#[reducer(invariant)]
pub fn check_started_once(tx: &mut Tx) -> Result {
    let count = tx.tally().get("init").map_or(0, |tally| tally.count);
    ensure!(count == 1, "init has run {count} times");
    Ok(())
}
