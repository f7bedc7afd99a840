//! A change feed: every committed change of some tables, in order and unmerged.
//!
//! It replays a recording as that grows. So it costs the live world nothing, and a failover is no more to
//! it than a pause.

use anyhow::{Result, ensure};
use reprise_types::{Digest, Position, Table, TableId, TableKind, Timestamp};
use reprise_world::{Output, World};
use serde_json::{Value as Json, json};

use crate::history_event::change_json;
use crate::replay_cursor::ReplayCursor;
use crate::{Past, Point, Unrecorded};

/// See the [module](self).
pub struct Feed<'a> {
    past: &'a Past,
    cursor: ReplayCursor<'a>,
    /// The names of the tables that are wanted. With none, all are.
    tables: Vec<String>,
    /// What the reader already has. Without this, it is first given the tables whole.
    after: Option<Position>,
    /// The wanted tables that the world has.
    present: Vec<Table>,
}

/// A feed was to go on from a position that this history never had.
#[derive(Debug, thiserror::Error)]
#[error(
    "no commit of this life ends at position {0}, so the world has been restored or has lost some of its past \
     since that was read. --life gives the rest of the old life; then begin again without --after"
)]
pub struct ForeignPosition(pub Position);

/// A feed has given all that there is, and the world lacks a table that was asked for.
#[derive(Debug, thiserror::Error)]
#[error("at position {1} the world has no table `{0}`")]
pub struct MissingTable(String, Position);

/// What one input did to the wanted tables. A reader that has stored all of it resumes from its position.
pub struct Commit<'a> {
    /// Where the world stood afterwards.
    pub position: Position,
    /// Its time there.
    pub time: Timestamp,
    /// Whether it is the reset that the feed begins with. That follows whatever the input at its position did.
    pub is_opening: bool,
    /// Each is `{"table", "key", "before", "after", "op"}`. The `op` `reset` empties a table, and is followed
    /// by its rows. It comes at the start, after an accepted loss, and after a publish, which may have converted any row or dropped any table.
    pub changes: Box<dyn Iterator<Item = Json> + 'a>,
}

impl Past {
    /// A feed that goes on from a position, or else begins with the tables as the latest snapshot has them.
    pub fn feed(&self, tables: Vec<String>, after: Option<Position>) -> Result<Feed<'_>> {
        let origin = self.origin_before(after.map_or(Point::End, Point::Position))?;
        let cursor = self.play(&origin, Point::End)?;
        let mut feed = Feed {
            past: self,
            cursor,
            tables,
            after,
            present: Vec::new(),
        };
        feed.review_tables();
        Ok(feed)
    }

    /// The hash of the tables at a position, if this past has that position.
    pub fn hash_at(&self, position: Position) -> Result<Option<Digest>> {
        match self.state_at(Point::Position(position)) {
            Err(error) if error.is::<Unrecorded>() => Ok(None),
            state => Ok(Some(state?.world.hashes().state)),
        }
    }
}

impl Feed<'_> {
    /// Shows `visit` all that the recording has gained since the last call.
    pub fn catch_up(&mut self, mut visit: impl FnMut(Commit<'_>) -> Result<()>) -> Result<()> {
        if self.after.is_none() {
            visit(Commit {
                is_opening: true,
                ..self.reset(Vec::new())
            })?;
        }
        let after = *self.after.get_or_insert(self.cursor.world.position());
        self.cursor.read_on(&*self.past.recording)?;

        let (mut output, mut era) = (Output::default(), self.cursor.world.era());
        while self.cursor.run_next(Point::End, &mut output)? {
            // A life leaps over the positions of those before it, and takes its first few to be restored.
            let (start, world) = (self.cursor.input_start(), &self.cursor.world);
            let is_its_own = world.position() == after && world.is_published();
            ensure!(
                is_its_own || after <= start || after > world.position(),
                ForeignPosition(after)
            );

            // A reader may have stored changes that an accepted loss gave up, and this comes after all of them.
            let has_lost = std::mem::replace(&mut era, world.era()) != world.era();
            let dropped = (output.published || has_lost).then(|| self.review_tables());
            let world = &self.cursor.world;
            match (world.position() > after, dropped) {
                (false, _) => {}
                (true, Some(dropped)) => visit(self.reset(dropped))?,
                (true, None) => visit(self.changes(world, &output))?,
            }
        }
        self.cursor.finish()?;

        let world = &self.cursor.world;
        for name in self.tables.iter().filter(|_| world.is_published()) {
            let is_there = world
                .tables()
                .schema()
                .tables
                .iter()
                .any(|it| it.name == *name && self.wants(it));
            ensure!(is_there, MissingTable(name.clone(), world.position()));
        }
        Ok(())
    }

    /// Returns the wanted tables that the world no longer has.
    fn review_tables(&mut self) -> Vec<Table> {
        let tables = self.cursor.world.tables().schema().tables.iter();
        let present = tables.filter(|it| self.wants(it)).cloned().collect();
        let mut dropped = std::mem::replace(&mut self.present, present);
        dropped.retain(|old| self.present.iter().all(|it| it.name != old.name));
        dropped
    }

    fn wants(&self, table: &Table) -> bool {
        table.kind != TableKind::Events
            && (self.tables.is_empty() || self.tables.contains(&table.name))
    }

    fn changes<'a>(&'a self, world: &'a World, output: &'a Output) -> Commit<'a> {
        let changes = output.changes.iter().filter_map(|it| {
            let table = world.tables().schema().table(it.table);
            self.wants(table)
                .then(|| change(table, it.before.as_deref(), it.after.as_deref()))
        });
        commit(world, changes)
    }

    fn reset(&self, dropped: Vec<Table>) -> Commit<'_> {
        let world = &self.cursor.world;
        let dropped = dropped.into_iter().map(|it| change(&it, None, None));
        let tables = (0..).map(TableId).zip(&world.tables().schema().tables);
        let changes = tables
            .filter(|it| self.wants(it.1))
            .flat_map(|(id, table)| {
                let rows = world
                    .tables()
                    .rows(id)
                    .map(|row| change(table, None, Some(row)));
                [change(table, None, None)].into_iter().chain(rows)
            });
        commit(world, dropped.chain(changes))
    }
}

fn commit<'a>(world: &World, changes: impl Iterator<Item = Json> + 'a) -> Commit<'a> {
    Commit {
        position: world.position(),
        time: world.time(),
        is_opening: false,
        changes: Box::new(changes),
    }
}

fn change(table: &Table, before: Option<&[u8]>, after: Option<&[u8]>) -> Json {
    let mut shown = change_json((table, before), (table, after));
    shown["op"] = json!(match (before, after) {
        (None, None) => "reset",
        (None, Some(_)) => "insert",
        (Some(_), Some(_)) => "update",
        (Some(_), None) => "delete",
    });
    shown
}
