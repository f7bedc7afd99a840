//! A job's cursor is a key, and means nothing once an upgrade has dropped its table, changed its keys or
//! given its name to another. So the switch waits until no such job is under way.

use reprise_store::Migration;
use reprise_types::upgrade::Stage;
use reprise_types::{
    Blob, Data, Features, Field, IndexId, ReducerId, Revision, Schema, Table, TableId, TableKind,
    Type, cursor, probe, row,
};

use crate::clock::Clock;
use crate::game::Game;
use crate::limits::{JOB_LOOK_INTERVAL, JOB_REST, MAX_WAIT_FOR_JOBS};

/// The keys that an upgrade changes or drops.
pub(in crate::game) struct Rekeying {
    tables: Vec<TableId>,
    /// Whether it drops any of those tables.
    pub(in crate::game) drops: bool,
    /// Whether the live module marks each cursor that it writes.
    are_cursors_marked: bool,
}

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
        let Some(job) = self.job_in_the_way(migration, clock.revision) else {
            return Ok(None);
        };
        probe::reached("world: an upgrade waits for a job");
        if self.is_paused() || clock.time > since + MAX_WAIT_FOR_JOBS {
            let verb = match self.rekeying(migration, clock.revision).drops {
                true => "drops or changes",
                false => "changes",
            };
            return Err(format!(
                "a job in `{job}` is part way through a table whose keys this module {verb}; \
                 publish again when it has ended"
            ));
        }
        Ok(Some(Stage::Waiting {
            job: job.to_owned(),
            since,
            seen_at: clock.time,
        }))
    }

    /// Takes a repeating timer as it was before it fired. If that has ended the last sweep that an upgrade waits for,
    /// the next must not begin before the upgrade has looked, although it may be due.
    pub(in crate::game) fn rest_job(
        &mut self,
        (id, reducer): (TableId, ReducerId),
        fired: &[u8],
        clock: &Clock,
    ) {
        let conversion = self
            .upgrades
            .pending
            .as_ref()
            .and_then(|it| it.conversion.as_ref());
        let (Some(conversion), Some(Stage::Waiting { .. })) =
            (conversion, self.upgrades.standing().map(|it| &it.stage))
        else {
            return;
        };
        let (migration, schema) = (&conversion.migration, self.tables().schema());
        let (rekeying, table) = (self.rekeying(migration, clock.revision), schema.table(id));
        let is_sweeping = |row: &[u8]| rekeying.misleads(schema, table, row);
        let mut key = Vec::new();
        table.write_key(&mut key, IndexId::PRIMARY, fired);
        if Features::at(clock.revision).jobs_rest_for_upgrades
            && is_sweeping(fired)
            && !self
                .store
                .get_by(id, IndexId::PRIMARY, &key)
                .is_some_and(is_sweeping)
            && self.job_in_the_way(migration, clock.revision).is_none()
        {
            let until = self
                .limits
                .paused_until
                .entry(reducer)
                .or_insert(clock.time);
            *until = (clock.time + JOB_REST).max(*until);
        }
    }

    pub(super) fn rekeying(&self, migration: &Migration, revision: Revision) -> Rekeying {
        let plan = migration.plan();
        let is_dropped = |&(id, table): &(TableId, &Table)| {
            Features::at(revision).drops_wait_for_jobs
                && table.kind != TableKind::Events
                && plan.heir_of(id).is_none_or(|(heir, _)| {
                    // A cursor knows its table only by name.
                    plan.new.table_id(&table.name).is_some_and(|it| it != heir)
                })
        };
        let dropped = (0..).map(TableId).zip(&plan.old.tables).filter(is_dropped);
        let dropped = Vec::from_iter(dropped.map(|it| it.0));
        Rekeying {
            drops: !dropped.is_empty(),
            tables: migration.rekeyed().chain(dropped).collect(),
            are_cursors_marked: Features::at(revision).knows_cursors_by_mark
                && self.declarations().is_some_and(|it| it.marks_cursors),
        }
    }

    fn job_in_the_way(&self, migration: &Migration, revision: Revision) -> Option<&str> {
        let schema = self.tables().schema();
        let rekeying = self.rekeying(migration, revision);
        let has_job = |&(id, table): &(TableId, &Table)| {
            !rekeying.is_empty()
                && matches!(table.kind, TableKind::Timers { .. })
                && table.columns.iter().any(|it| it.ty == Type::Bytes)
                && migration.plan().heir_of(id).is_some()
                && (self.tables().rows(id)).any(|row| rekeying.misleads(schema, table, row))
        };
        let (_, table) = (0..).map(TableId).zip(&schema.tables).find(has_job)?;
        Some(&table.name)
    }
}

impl Rekeying {
    pub(in crate::game) fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Whether a row of a table of timers is a job that is part way through one of those tables.
    pub(in crate::game) fn misleads(&self, schema: &Schema, table: &Table, row: &[u8]) -> bool {
        let rekeyed = &self.tables;
        let is_stale = |column: &Field, packed: &[u8]| {
            let Blob(bytes) = Blob::from_packed(packed).expect("the row was checked");
            match cursor::split(&bytes) {
                // The table may have been renamed since the job's last slice.
                Some((_, name)) => (str::from_utf8(name).ok())
                    .and_then(|name| schema.table_id(name))
                    .is_none_or(|table| rekeyed.contains(&table)),
                // An earlier SDK wrote the key alone. Its job can outlast its module, if it has failed or is paused.
                None if self.are_cursors_marked && column.name != "cursor" => false,
                None => (rekeyed.iter()).any(|&id| cursor::is_key(schema.table(id), &bytes)),
            }
        };
        let mut columns = table.columns.iter().zip(row::columns(&table.columns, row));
        !rekeyed.is_empty()
            && columns.any(|(column, packed)| column.ty == Type::Bytes && is_stale(column, packed))
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::{Index, Visibility};

    use super::*;

    fn table(column: &str, ty: Type) -> Table {
        Table {
            name: "purse".into(),
            kind: TableKind::Rows,
            visibility: Visibility::Private,
            columns: vec![Field::new(column, ty)],
            indexes: vec![Index {
                name: "key".into(),
                columns: vec![0],
                unique: true,
            }],
            auto_increment: None,
        }
    }

    #[test]
    fn the_cursor_of_an_earlier_sdk_is_known_by_its_shape_whatever_its_column_is_called() {
        let (tables, reducers) = (vec![table("id", Type::U32)], Vec::new());
        let (schema, row) = (Schema { tables, reducers }, Blob(vec![7; 4]).to_packed());
        let misleads = |are_cursors_marked, column| {
            let tables = vec![TableId(0)];
            let rekeying = Rekeying {
                tables,
                drops: false,
                are_cursors_marked,
            };
            rekeying.misleads(&schema, &table(column, Type::Bytes), &row)
        };

        assert!(misleads(false, "reached") && misleads(true, "cursor"));
        assert!(!misleads(true, "colour"));
    }
}
