//! A job's cursor is a key, and means nothing once an upgrade has changed its table's keys. So the
//! switch waits until no such job is under way.

use reprise_store::Migration;
use reprise_types::upgrade::Stage;
use reprise_types::{
    Blob, Data, Features, Schema, Table, TableId, TableKind, Type, cursor, probe, row,
};

use crate::clock::Clock;
use crate::game::Game;
use crate::limits::{JOB_LOOK_INTERVAL, MAX_WAIT_FOR_JOBS};

impl Game {
    /// The stage of an upgrade that cannot switch yet. It fails if there is no end in sight.
    pub(super) fn wait_for_jobs(
        &self,
        migration: &Migration,
        clock: &Clock,
    ) -> Result<Option<Stage>, String> {
        if !Features::at(clock.revision).upgrades_wait_for_jobs {
            return Ok(None);
        }
        let since = match self.upgrades.standing().map(|it| &it.stage) {
            Some(stage @ &Stage::Waiting { seen_at, .. })
                if clock.time < seen_at + JOB_LOOK_INTERVAL =>
            {
                return Ok(Some(stage.clone()));
            }
            Some(&Stage::Waiting { since, .. }) => since,
            _ => clock.time,
        };
        let Some(job) = self.job_in_the_way(migration) else {
            return Ok(None);
        };
        probe::reached("world: an upgrade waits for a job");
        if self.is_paused() || clock.time > since + MAX_WAIT_FOR_JOBS {
            return Err(format!(
                "a job in `{job}` is part way through a table whose keys this module changes; \
                 publish again when it has ended"
            ));
        }
        Ok(Some(Stage::Waiting {
            job: job.to_owned(),
            since,
            seen_at: clock.time,
        }))
    }

    fn job_in_the_way(&self, migration: &Migration) -> Option<&str> {
        let schema = self.tables().schema();
        let rekeyed = Vec::from_iter(migration.rekeyed());
        let has_job = |&(id, table): &(TableId, &Table)| {
            !rekeyed.is_empty()
                && matches!(table.kind, TableKind::Timers { .. })
                && table.columns.iter().any(|it| it.ty == Type::Bytes)
                && migration.plan().heir_of(id).is_some()
                && (self.tables().rows(id))
                    .any(|row| has_stale_cursor(schema, &rekeyed, table, row))
        };
        let (_, table) = (0..).map(TableId).zip(&schema.tables).find(has_job)?;
        Some(&table.name)
    }
}

/// Whether a row of a table of timers is a job that is part way through one of the `rekeyed` tables.
pub(in crate::game) fn has_stale_cursor(
    schema: &Schema,
    rekeyed: &[TableId],
    table: &Table,
    row: &[u8],
) -> bool {
    let is_stale = |packed: &[u8]| {
        let Blob(bytes) = Blob::from_packed(packed).expect("the row was checked");
        match cursor::split(&bytes) {
            // The table may have been renamed since the job's last slice.
            Some((_, name)) => (str::from_utf8(name).ok())
                .and_then(|name| schema.table_id(name))
                .is_none_or(|table| rekeyed.contains(&table)),
            // An earlier SDK wrote the key alone.
            None => (rekeyed.iter()).any(|&id| cursor::is_key(schema.table(id), &bytes)),
        }
    };
    let mut columns = table.columns.iter().zip(row::columns(&table.columns, row));
    !rekeyed.is_empty()
        && columns.any(|(column, packed)| column.ty == Type::Bytes && is_stale(packed))
}
