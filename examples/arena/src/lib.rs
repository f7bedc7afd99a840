//! Two teams in an arena. Players only steer and strike, and a tick on the server moves them.

use reprise_module::prelude::*;

/// The arena is a square of this size.
pub const SIZE: i32 = 2000;
/// How far a fighter moves in one tick, along each axis.
pub const STRIDE: i32 = 4;
/// How far a strike reaches, along each axis.
pub const REACH: i32 = 20;
/// The time between two ticks.
pub const TICK: Duration = Duration::from_millis(50);
/// The time between two strikes of one fighter.
pub const COOLDOWN: Duration = Duration::from_millis(500);
/// The strikes that it takes to knock a fighter out.
pub const HEALTH: u8 = 3;
/// One tick must be able to move them all within its budget.
pub const MAX_FIGHTERS: u64 = 1000;

/// What everyone nearby sees of a player.
#[table(public, index(place(x, y)))]
#[derive(Clone, Debug, PartialEq)]
pub struct Fighter {
    /// The player.
    #[key]
    pub player: Identity,
    /// 0 or 1.
    #[index]
    pub team: u8,
    /// From 0 to [`SIZE`].
    pub x: i32,
    /// The same.
    pub y: i32,
    /// From 1 to [`HEALTH`].
    pub health: u8,
}

/// Where a fighter is going. Those who stand still have no row, and so cost a tick nothing.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Heading {
    /// The player.
    #[key]
    pub player: Identity,
    /// -1, 0 or 1.
    pub dx: i8,
    /// The same.
    pub dy: i8,
}

/// What only the rules know of a player. It outlasts their fighter, so that leaving skips no cooldown.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Seat {
    /// The player.
    #[key]
    pub player: Identity,
    /// A reloaded page connects before its old session has gone, so these are counted.
    pub sessions: u32,
    /// When they may next strike.
    pub ready_at: Timestamp,
}

/// A line of the leaderboard.
#[table(public)]
#[derive(Clone, Debug, PartialEq)]
pub struct Score {
    /// The player.
    #[key]
    pub player: Identity,
    /// The team that they first joined, and always return to.
    #[index]
    pub team: u8,
    /// How many fighters they have knocked out.
    #[index]
    pub points: u32,
}

/// A place that a player points out. The other team is never sent it.
#[event(visible = "team IN (SELECT team FROM score WHERE player = :caller)")]
#[derive(Clone, Debug, PartialEq)]
pub struct Signal {
    /// Whose it is.
    pub team: u8,
    /// Where.
    pub x: i32,
    /// The same.
    pub y: i32,
}

/// The tick. It has a row only while someone is moving, so that an empty arena is idle.
#[table]
#[derive(Clone, Debug, PartialEq)]
pub struct Tick {
    /// Always 0.
    #[key]
    pub id: u8,
    /// When it next runs.
    #[due]
    pub due: Timestamp,
    /// Always [`TICK`].
    #[every]
    pub every: Duration,
}

/// Counts a player's sessions.
#[reducer(connect)]
pub fn connect(tx: &mut Tx) -> Result {
    let (player, ready_at) = (tx.caller(), tx.time());
    let mut seat = tx.seat().get(player).unwrap_or(Seat {
        player,
        sessions: 0,
        ready_at,
    });
    seat.sessions += 1;
    Ok(tx.seat().upsert(&seat)?)
}

/// Takes a player out of the arena when their last session has gone.
#[reducer(disconnect)]
pub fn disconnect(tx: &mut Tx) -> Result {
    let mut seat = tx.seat().get(tx.caller()).ok_or("they never connected")?;
    seat.sessions -= 1;
    if seat.sessions == 0 {
        tx.fighter().delete(seat.player);
        tx.heading().delete(seat.player);
    }
    Ok(tx.seat().update(&seat)?)
}

/// Enters the arena, in the smaller team if the player has none yet. Returns the team.
#[reducer]
pub fn join(tx: &mut Tx) -> Result<u8> {
    let player = tx.caller();
    ensure!(tx.session().is_some(), "only a connected player can join");
    if let Some(fighter) = tx.fighter().get(player) {
        return Ok(fighter.team);
    }
    let fighters = tx.fighter().count();
    ensure!(fighters < MAX_FIGHTERS, "the arena is full");

    let team = match tx.score().get(player) {
        Some(score) => score.team,
        None => {
            let first_team = tx.fighter().by_team().equal(0).iter().count_rows() as u64;
            let team = u8::from(first_team * 2 > fighters);
            tx.score()
                .insert(Score {
                    player,
                    team,
                    points: 0,
                })?
                .team
        }
    };
    tx.fighter().insert(at_base(player, team))?;
    Ok(team)
}

/// Sets the caller's direction, which they keep until they steer again or meet a wall.
#[reducer]
pub fn steer(tx: &mut Tx, dx: i8, dy: i8) -> Result {
    let player = own_fighter(tx)?.player;
    if (dx, dy) == (0, 0) {
        tx.heading().delete(player);
        return Ok(());
    }
    let (dx, dy) = (dx.signum(), dy.signum());
    tx.heading().upsert(&Heading { player, dx, dy })?;
    if tx.tick().get(0).is_none() {
        let (due, every) = (tx.time() + TICK, TICK);
        tx.tick().insert(Tick { id: 0, due, every })?;
    }
    Ok(())
}

/// Moves everyone who is going somewhere.
#[reducer(timer, budget_us = 10_000)]
pub fn advance(tx: &mut Tx, tick: Tick) -> Result {
    for Heading { player, dx, dy } in tx.heading().iter() {
        let fighter = tx.fighter().get(player).ok_or("a heading has no fighter")?;
        let x = (fighter.x + i32::from(dx) * STRIDE).clamp(0, SIZE);
        let y = (fighter.y + i32::from(dy) * STRIDE).clamp(0, SIZE);
        if (x, y) == (fighter.x, fighter.y) {
            tx.heading().delete(player);
        } else {
            tx.fighter().update(&Fighter { x, y, ..fighter })?;
        }
    }
    if tx.heading().count() == 0 {
        tx.tick().delete(tick.id);
    }
    Ok(())
}

/// Hits one fighter of the other team, and says whether any was within reach.
#[reducer]
pub fn strike(tx: &mut Tx) -> Result<bool> {
    let Fighter {
        player, team, x, y, ..
    } = own_fighter(tx)?;
    let mut seat = tx.seat().get(player).ok_or("they never connected")?;
    ensure!(tx.time() >= seat.ready_at, "you are not ready");
    seat.ready_at = tx.time() + COOLDOWN;
    tx.seat().update(&seat)?;

    let mut near = tx
        .fighter()
        .by_place()
        .within(x - REACH..=x + REACH, y - REACH..=y + REACH);
    let Some(mut foe) = near.find(|it| it.team != team) else {
        return Ok(false);
    };
    foe.health -= 1;
    if foe.health == 0 {
        foe = at_base(foe.player, foe.team);
        let mut score = tx.score().get(player).ok_or("a fighter has no score")?;
        score.points += 1;
        tx.score().update(&score)?;
    }
    tx.fighter().update(&foe)?;
    Ok(true)
}

/// Points a place out to the caller's team.
#[reducer]
pub fn point(tx: &mut Tx, x: i32, y: i32) -> Result {
    let team = own_fighter(tx)?.team;
    tx.emit(&Signal { team, x, y });
    Ok(())
}

/// Everyone is inside the arena and standing, and the tick runs while anyone moves.
#[reducer(invariant, budget_us = 10_000)]
pub fn check_arena(tx: &mut Tx) -> Result {
    for Fighter {
        player,
        x,
        y,
        health,
        ..
    } in tx.fighter().iter()
    {
        ensure!(x.min(y) >= 0 && x.max(y) <= SIZE, "{player} is outside");
        ensure!(
            (1..=HEALTH).contains(&health),
            "{player} has {health} health"
        );
    }
    ensure!(
        tx.heading().count() == 0 || tx.tick().count() == 1,
        "the tick has stopped"
    );
    Ok(())
}

fn own_fighter(tx: &Tx) -> Result<Fighter> {
    Ok(tx.fighter().get(tx.caller()).ok_or("join first")?)
}

fn at_base(player: Identity, team: u8) -> Fighter {
    let (x, y) = (SIZE / 4 + i32::from(team) * SIZE / 2, SIZE / 2);
    Fighter {
        player,
        team,
        x,
        y,
        health: HEALTH,
    }
}
