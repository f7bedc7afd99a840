//! Holding each schema that a node sends against what the game's bindings expect of it.

use reprise_types::evolution::{project, translate};
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{Error, ErrorCode, Table, row};

use super::{Core, Phase};
use crate::RowChange;
use crate::expected::places_of;

impl Core {
    /// Fails if acting on this message would put rows in the view that the game cannot read.
    pub(super) fn check_fit(&mut self, message: &ServerMessage) -> Result<(), Error> {
        let expected = self.config.expected;
        match message {
            ServerMessage::Welcome(welcome) => self.schema = welcome.schema.clone(),
            ServerMessage::Subscribed {
                result: Ok(swap), ..
            } => {
                (self.view.asked()).try_for_each(|sql| expected.check_query(sql, &self.schema))?;
                let tables = swap.tables.iter().map(|id| usize::from(id.0));
                let mut tables = tables.filter_map(|place| self.schema.tables.get(place));
                return tables.try_for_each(|table| self.check_table(table));
            }
            ServerMessage::Upgraded(upgraded) => {
                let old = std::mem::replace(&mut self.schema, upgraded.schema.clone());
                if old.reducers_changed_in(&self.schema).next().is_some()
                    && let Some(link) = self.link_in(Phase::Welcomed)
                {
                    let position = upgraded.position;
                    self.outbox.send(link, &ClientMessage::Adopted { position });
                }
                if upgraded.kept.is_some() && self.view.is_live() {
                    self.check_view()?;
                }
            }
            _ => return Ok(()),
        }
        self.widened = expected.widened_columns(&self.schema);
        let changed = expected.changed_reducers(&self.schema);
        self.calls.adopt(&self.schema, changed, &mut self.outbox);
        Ok(())
    }

    /// Fails if the latest update has brought a number that the bindings cannot hold.
    pub(super) fn check_numbers(&self) -> Result<(), Error> {
        if self.widened.is_empty() || self.cache().schema() != &self.schema {
            return Ok(());
        }
        for (id, change) in self.cache().changes() {
            let (RowChange::Insert(row)
            | RowChange::Update { after: row, .. }
            | RowChange::Event(row)) = change
            else {
                continue;
            };
            let Table { name, columns, .. } = self.schema.table(id);
            for it in self.widened.iter().filter(|it| it.table == id) {
                let column = &columns[usize::from(it.place)];
                translate(
                    project,
                    &it.known,
                    &column.ty,
                    row::column(columns, &row, it.place),
                )
                .map_err(|problem| {
                    ErrorCode::OutdatedClient
                        .because(format!("in `{name}.{}`, {}", column.name, problem.0))
                })?;
            }
        }
        Ok(())
    }

    /// Checks the newest form of each table whose rows are in the cache, and of each column that a query names.
    fn check_view(&self) -> Result<(), Error> {
        let expected = self.config.expected;
        (self.view()).try_for_each(|(_, sql)| expected.check_query(sql, &self.schema))?;
        let cache = self.cache();
        let held = self.view().filter_map(|(query, _)| cache.source(query));
        let renewed = held.filter_map(|id| self.schema.table_id(&cache.schema().table(id).name));
        (renewed.map(|id| self.schema.table(id))).try_for_each(|it| self.check_table(it))
    }

    fn check_table(&self, live: &Table) -> Result<(), Error> {
        self.config.expected.check_table(live, &self.schema)?;
        let mut known = self.relied_on.iter().filter(|it| it.name == live.name);
        known.try_for_each(|known| places_of(known, live).map(drop))
    }

    /// From now on, treats the table as if bindings had been built for it.
    pub fn rely_on(&mut self, table: &Table) {
        if !self.relied_on.contains(table) {
            self.relied_on.push(table.clone());
        }
    }
}
