//! The world at one point of its past: just that point, or an error that says which there are.

use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Result, ensure};
use reprise_archive::Timeline;
use reprise_query::{Budget, Catalog};
use reprise_types::protocol::Rows;
use reprise_types::{Identity, Position, Timestamp};
use reprise_world::World;

use crate::replay_cursor::{Outlook, ReplayCursor};
use crate::{Origin, Past, Point};

/// A world as it once was.
pub struct State {
    /// It is only to be looked at.
    pub world: World,
    /// Where the replay began.
    pub from: Position,
    /// How far it is known that a copy had logged the very hashes that the replay found.
    pub confirmed_at: Option<Position>,
}

/// The recording does not have what was asked for.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Unrecorded {
    #[error("the recording goes back only to position {0}")]
    Earlier(Position),
    #[error("the recording ends at position {0}")]
    Later(Position),
    #[error(
        "the recording ends before that time, at position {0}. The world may have been idle since, or \
         the rest may be missing; `--at {0}` gives what there is"
    )]
    LaterTime(Position),
    #[error(
        "the recording goes from position {0} straight to {1}. One in between may be of another world \
         of this name, which --life chooses"
    )]
    Between(Position, Position),
    #[error(
        "after position {0} the folder has inputs ({1}) that it does not know to be committed, though they \
         may have been acknowledged; `--at {0}` leaves them out, and --unconfirmed runs them"
    )]
    Unconfirmed(Position, usize),
    #[error(
        "the world's clock was at least {0} s ahead, so an age would go back too far; give a position, or a time \
         as `reprise history` prints it"
    )]
    Ahead(u64),
    #[error(
        "the nodes' clocks were about {0} s slow, so an age would keep writes that came after it; give a position, or a \
         time as `reprise history` prints it"
    )]
    Behind(u64),
    #[error(
        "that time has yet to come. A time is in UTC unless it has an offset, as in 2027-01-04T22:00:00+09:00"
    )]
    Future,
    #[error(
        "the world has since lost what it had done by that time. What it has kept ends at position {kept}, at {} \
         UTC: give that point, or a time after the loss. Life {life} has what was lost",
        reprise_query::write_time(*kept_time).unwrap_or_default()
    )]
    GivenUp {
        life: Timeline,
        kept: Position,
        kept_time: Timestamp,
    },
    #[error("the world had no module at position {0}")]
    Unpublished(Position),
}

impl Past {
    /// The world at a point, from the last snapshot before it and the log in between. The replay goes on to
    /// the next comparison of hashes, if the recording has one, so that all of it is checked.
    pub fn state_at(&self, point: Point) -> Result<State> {
        let state = self.any_state_at(point)?;
        let position = state.world.position();
        ensure!(
            state.world.is_published(),
            Unrecorded::Unpublished(position)
        );
        Ok(state)
    }

    /// The same for a world that may have no module there.
    pub fn any_state_at(&self, point: Point) -> Result<State> {
        self.check_has_come(point)?;
        let state = self.replay_to(point)?;
        // A world that has lost every copy has kept nothing, which its position shows.
        if let Some(time) = point
            .time()
            .filter(|_| state.world.position() > Position(0))
        {
            self.check_not_given_up(&state.world, time)?;
        }
        Ok(state)
    }

    /// That a world is idle now, or has been deleted, does not make its last state that of a time in the future.
    pub(crate) fn check_has_come(&self, point: Point) -> Result<()> {
        let Point::Ahead(time) = point else {
            return Ok(());
        };
        ensure!(
            self.recording.has_come(time)? || self.end()?.1 >= Some(time),
            Unrecorded::Future
        );
        Ok(())
    }

    /// What this recording alone says of a point.
    pub(crate) fn replay_to(&self, point: Point) -> Result<State> {
        let origin = self.origin_before(point)?;
        // What follows the point may be poison, even within its own tick.
        let halted = || {
            let mut cursor = self.play(&origin, point)?;
            cursor.seek(point).map(|()| cursor)
        };
        let mut cursor = halted()?;

        let reached = cursor.world.position();
        if cursor.has_ended() {
            self.check_end(point, &cursor)?;
        }
        if matches!(point, Point::Position(wanted) if reached > wanted) {
            return Err(Unrecorded::Between(cursor.input_start(), reached).into());
        }

        // A snapshot was confirmed when it was taken.
        let outlook = (self.may_run_on && reached != origin.position).then(|| cursor.look_ahead());
        let unchecked = |mut cursor: ReplayCursor<'_>| anyhow::Ok((cursor.finish()?, cursor.world));
        let (confirmed_at, world) = match outlook {
            Some(outlook) if outlook.has_verdict() => {
                // The copies may have had another binary, so what they ran may be poison to this one.
                let confirm = || self.confirm(cursor, outlook, &origin, point);
                match catch_unwind(AssertUnwindSafe(confirm)) {
                    Ok(confirmed) => match confirmed? {
                        (confirmed_at, Some(world)) => (confirmed_at, world),
                        (confirmed_at, None) => (confirmed_at, halted()?.world),
                    },
                    Err(_) => unchecked(halted()?)?,
                }
            }
            Some(outlook) => (cursor.confirm(outlook, |_| Ok(()))?, cursor.world),
            None => unchecked(cursor)?,
        };
        let position = world.position();
        Ok(State {
            world,
            from: origin.position,
            confirmed_at: confirmed_at.map(|it| it.min(position)),
        })
    }

    /// Ends a replay that was to go no further than `to`. The hashes that bear on its last steps come after them.
    pub(crate) fn conclude(&self, cursor: ReplayCursor<'_>, to: Point) -> Result<()> {
        self.conclude_with(cursor, to, || Ok(()))
    }

    /// The same. If it is to run on, which may abort this program, it calls `before_running_on`.
    pub(crate) fn conclude_with(
        &self,
        mut cursor: ReplayCursor<'_>,
        to: Point,
        before_running_on: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        if cursor.has_ended() && to.time().is_none_or(|it| it > cursor.world.time()) {
            self.recording.check_end()?;
        }
        // A snapshot was confirmed when it was taken.
        if !self.may_run_on || !cursor.has_run() {
            return cursor.finish().map(drop);
        }
        let outlook = cursor.look_ahead();
        // Rounds that are already behind it are judged now, in case it cannot go on.
        cursor.judge_by(&outlook.testimony)?;
        before_running_on()?;
        let confirm = || match outlook.has_verdict() && cursor.may_be_within_input(to) {
            true => (self.confirm(cursor, outlook, &self.origin_before(to)?, to)).map(drop),
            false => cursor.confirm(outlook, |_| Ok(())).map(drop),
        };
        // What follows may be poison to this binary, which says nothing against what came before.
        catch_unwind(AssertUnwindSafe(confirm)).unwrap_or(Ok(()))
    }

    /// Runs on to the verdict. Also gives the world as it was at the point, unless that takes another replay.
    fn confirm(
        &self,
        mut cursor: ReplayCursor<'_>,
        outlook: Outlook,
        origin: &Origin,
        point: Point,
    ) -> Result<(Option<Position>, Option<World>)> {
        // An input that is stopped half way cannot be finished, so checking it takes a replay of its own.
        if cursor.may_be_within_input(point) {
            drop(cursor);
            let mut cursor = self.play(origin, Point::End)?;
            cursor.seek(point)?;
            let outlook = cursor.look_ahead();
            return Ok((cursor.confirm(outlook, |_| Ok(()))?, None));
        }
        let mut kept = None;
        let keep = |world: &mut World| {
            let twin = World::restore(self.runtime.clone(), world.freeze())?;
            kept = Some(std::mem::replace(world, twin));
            Ok(())
        };
        let confirmed_at = cursor.confirm(outlook, keep)?;
        Ok((confirmed_at, kept.or(Some(cursor.world))))
    }

    /// The recording has run out, which will do only if nothing later can have been meant.
    fn check_end(&self, point: Point, cursor: &ReplayCursor<'_>) -> Result<()> {
        let (position, unconfirmed) = (cursor.world.position(), self.recording.unconfirmed());
        ensure!(
            unconfirmed == 0,
            Unrecorded::Unconfirmed(position, unconfirmed)
        );
        ensure!(
            !matches!(point, Point::Position(_)),
            Unrecorded::Later(position)
        );
        if let Some(wanted) = point.time().filter(|it| cursor.world.time() < *it) {
            let was_idle = self.recording.was_idle(cursor.index(), wanted)?;
            ensure!(was_idle, Unrecorded::LaterTime(position));
        }
        Ok(())
    }
}

impl State {
    /// Runs a query, as the owner.
    pub fn query(&self, sql: &str) -> Result<Rows> {
        let tables = self.world.tables();
        let query = Catalog::new(tables.schema().clone())?.query(sql, Identity::OWNER)?;
        Ok(Rows {
            position: self.world.position(),
            columns: query.columns().to_vec(),
            rows: query.run(tables, Budget::UNLIMITED)?,
        })
    }
}
