//! A view, kept by the rules of `docs/reference/protocol.md` and with no code from the real client.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{Subscribe, Swap, Upgraded};
use reprise_types::upgrade::Source;
use reprise_types::{Data, IndexId, Position, QueryId, RequestId, Schema, TableId, row};
use witness::Echo;

use crate::editions::{is_converted, unstamped};
use crate::record::View;
use crate::watch::{Watch, echoes_sql, fingerprint};

/// It is in every view, so that the checker knows which events were owed.
const ECHOES: QueryId = QueryId(0);

pub(super) struct RawView {
    schema: Arc<Schema>,
    shelf: u64,
    position: Option<Position>,
    queries: BTreeMap<QueryId, Query>,
    change: Option<Change>,
    last_id: u32,
}

struct Query {
    watch: Watch,
    table: TableId,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

/// The `Subscribe` that is awaiting its answer.
enum Change {
    Restore,
    Replace(QueryId, (QueryId, Watch)),
}

impl RawView {
    pub(super) fn new(shelf: u64) -> Self {
        let watches = [
            Watch::Head,
            Watch::Letters,
            Watch::Purses(shelf),
            Watch::Charms(shelf),
        ];
        let ids = (1..).map(QueryId);
        Self {
            schema: Arc::default(),
            shelf,
            position: None,
            queries: ids
                .zip(watches.map(|it| Query::new(it, TableId(0))))
                .collect(),
            change: None,
            last_id: watches.len() as u32,
        }
    }

    /// Whether this connection keeps the view up to date.
    pub(super) fn is_live(&self) -> bool {
        !matches!(self.change, Some(Change::Restore))
    }

    /// Carries the view across an upgrade, or else returns the request for all of it again.
    pub(super) fn upgrade(&mut self, upgraded: &Upgraded) -> Result<Option<Subscribe>> {
        let (before, after) = (self.schema.clone(), &upgraded.schema);
        let Some(kept) = &upgraded.kept else {
            ensure!(is_converted(&before, after), "an upgrade drops a view");
            return Ok(Some(self.restore(after.clone())));
        };
        let is_undisturbed = before != *after || kept.iter().all(Vec::is_empty);
        ensure!(is_undisturbed, "a change of code disturbs a view");

        // Until it has been loaded, a view has no rows, and does not know its tables.
        for query in self
            .queries
            .values_mut()
            .filter(|_| self.position.is_some())
        {
            let old = before.table(query.table);
            query.table = after.table_id(&old.name).context("a table is gone")?;
            let sources = (kept.get(usize::from(query.table.0))).context("too few tables")?;
            for row in query.rows.values_mut().filter(|_| !sources.is_empty()) {
                let values: Vec<_> = row::columns(&old.columns, row).collect();
                let value = |source: &Source| match source {
                    Source::Column(place) => values[usize::from(*place)].to_vec(),
                    Source::Value(value) => value.to_vec(),
                };
                *row = sources.iter().flat_map(value).collect();
            }
        }
        self.schema = after.clone();
        Ok(None)
    }

    /// Asks a connection that has none of it for the whole view.
    pub(super) fn restore(&mut self, schema: Arc<Schema>) -> Subscribe {
        self.position.take_if(|_| schema != self.schema);
        self.schema = schema;
        self.change = Some(Change::Restore);
        let queries = self.queries.iter().map(|(id, it)| (*id, it.watch.sql()));
        Subscribe {
            request: RequestId(0),
            add: queries.chain([(ECHOES, echoes_sql(self.shelf))]).collect(),
            remove: Vec::new(),
            resume_from: self.position,
        }
    }

    /// Asks for a query in place of the older of the last two, unless a change is under way.
    pub(super) fn replace(&mut self, watch: Watch) -> Option<Subscribe> {
        let old = *self
            .queries
            .keys()
            .nth(2)
            .filter(|_| self.change.is_none())?;
        self.last_id += 1;
        let new = QueryId(self.last_id);
        self.change = Some(Change::Replace(old, (new, watch)));
        Some(Subscribe {
            request: RequestId(self.last_id.into()),
            add: vec![(new, watch.sql())],
            remove: vec![old],
            resume_from: None,
        })
    }

    pub(super) fn swap(&mut self, swap: &Swap) -> Result<View> {
        let mut is_reloaded = false;
        match self.change.take().context("an answer to no Subscribe")? {
            Change::Restore => {
                ensure!(swap.tables.len() == self.queries.len() + 1, "{swap:?}");
                is_reloaded = !swap.resumed;
                for (query, table) in self.queries.values_mut().zip(&swap.tables) {
                    query.table = *table;
                    query.rows.retain(|_, _| swap.resumed);
                }
            }
            Change::Replace(old, (new, watch)) => {
                let table = *swap.tables.first().context("a query has no table")?;
                self.queries.remove(&old);
                self.queries.insert(new, Query::new(watch, table));
            }
        }
        let view = self.update(swap.position, &swap.delta)?;
        Ok(View {
            is_reloaded,
            ..view
        })
    }

    pub(super) fn update(&mut self, position: Position, changes: &[u8]) -> Result<View> {
        let mut echoes = Vec::new();
        for section in delta::sections(changes) {
            let (id, section) = section?;
            for operation in delta::operations(section) {
                match (operation?, self.queries.get_mut(&id)) {
                    (Operation::Event(echo), _) if id == ECHOES => {
                        echoes.push(Echo::from_packed(echo)?.tag);
                    }
                    (operation, query) => {
                        let query = query.context("a change to a query that is not in the view")?;
                        query.apply(&self.schema, operation)?;
                    }
                }
            }
        }
        self.position = Some(position);

        let print = |query: &Query| {
            let columns = &self.schema.table(query.table).columns;
            let rows = query.rows.values().map(|row| unstamped(columns, row));
            (query.watch, fingerprint(rows))
        };
        Ok(View {
            position: position.0,
            prints: self.queries.values().map(print).collect(),
            shelf: self.shelf,
            echoes,
            is_reloaded: false,
        })
    }
}

impl Query {
    fn new(watch: Watch, table: TableId) -> Self {
        let rows = BTreeMap::new();
        Self { watch, table, rows }
    }

    fn apply(&mut self, schema: &Schema, operation: Operation<'_>) -> Result<()> {
        let table = schema.table(self.table);
        match operation {
            Operation::Put(row) => {
                let mut key = Vec::new();
                table.write_key(&mut key, IndexId::PRIMARY, row);
                self.rows.insert(key, row.to_vec());
            }
            Operation::Patch { key, mask, values } => {
                let row = (self.rows.get_mut(key)).context("a patch to a row that is not there")?;
                let before = std::mem::take(row);
                delta::patch(row, &table.columns, &before, mask, values)?;
            }
            Operation::Remove(key) => drop(self.rows.remove(key)),
            Operation::Event(_) => anyhow::bail!("an event from a stored table"),
        }
        Ok(())
    }
}
