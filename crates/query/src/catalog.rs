//! The way in: a schema with its visibility rules, which turns text into queries for a viewer.

use std::sync::Arc;

use reprise_types::{Error, ErrorCode, Identity, Schema, Table, TableId, Visibility, probe};

use crate::plan::{Filter, Scope};
use crate::sql::{self, Condition, Select};
use crate::{LiveQuery, Query, bad_query};

/// Plans queries against one schema.
#[derive(Debug)]
pub struct Catalog {
    schema: Arc<Schema>,
    /// By table.
    rules: Vec<Option<Condition>>,
}

impl Catalog {
    /// Compiles the visibility rules. It fails if one of them makes no sense for its table.
    pub fn new(schema: Arc<Schema>) -> Result<Self, Error> {
        let compile = |(place, table): (usize, &Table)| {
            compile_rule(TableId(place as u16), table).map_err(|error| {
                let (name, problem) = (&table.name, error.message);
                ErrorCode::BadModule.because(format!("the visibility rule of `{name}`: {problem}"))
            })
        };
        let rules = schema.tables.iter().enumerate().map(compile);
        let rules = rules.collect::<Result<_, _>>()?;
        Ok(Self { schema, rules })
    }

    /// The schema that its queries can be run on.
    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Plans a query to be run once, over the rows that `viewer` may see.
    pub fn query(&self, sql: &str, viewer: Identity) -> Result<Query, Error> {
        let select = sql::parse_select(sql)?;
        let (scope, filter) = self.bind(&select, viewer)?;
        Query::plan(&select, &scope, filter)
    }

    /// Plans a query to be kept up to date, over the rows that `viewer` may see.
    pub fn live(&self, sql: &str, viewer: Identity) -> Result<LiveQuery, Error> {
        let select = LiveQuery::normalize(sql::parse_select(sql)?)?;
        let (scope, filter) = self.bind(&select, viewer)?;
        LiveQuery::plan(&self.schema, &scope, filter)
    }

    /// Finds the tables, and makes one filter of the query's conditions and their rules.
    fn bind<'a>(
        &'a self,
        select: &'a Select,
        viewer: Identity,
    ) -> Result<(Scope<'a>, Filter), Error> {
        let mut scope = Scope::new(viewer);
        let mut filters = Vec::new();
        for from in &select.tables {
            let id = self.find_table(&from.table, viewer)?;
            scope.add(from.name(), id, self.schema.table(id))?;

            let is_exempt = viewer == Identity::OWNER || probe::planted("ignore-visibility-rule");
            if let Some(rule) = self.rules[usize::from(id.0)]
                .as_ref()
                .filter(|_| !is_exempt)
            {
                filters.push(scope.bind_rule(rule)?);
            }
        }
        for condition in &select.conditions {
            filters.push(scope.bind(condition)?);
        }
        Ok((scope, Filter::all(filters)))
    }

    fn find_table(&self, name: &str, viewer: Identity) -> Result<TableId, Error> {
        let is_open =
            |table: &Table| viewer == Identity::OWNER || table.visibility != Visibility::Private;
        match self.schema.table_id(name) {
            Some(id) if is_open(self.schema.table(id)) => Ok(id),
            Some(_) => Err(ErrorCode::Forbidden.because(format!(
                "`{name}` is private; use the admin token, or have the module make it visible"
            ))),
            None => {
                let open = self.schema.tables.iter().filter(|table| is_open(table));
                let names: Vec<_> = open.take(20).map(|table| table.name.as_str()).collect();
                let names = names.join(", ");
                Err(bad_query(format!(
                    "there is no table `{name:.64}`; try one of: {names}"
                )))
            }
        }
    }
}

fn compile_rule(id: TableId, table: &Table) -> Result<Option<Condition>, Error> {
    let Visibility::Rule(text) = &table.visibility else {
        return Ok(None);
    };
    let rule = sql::parse_condition(text)?;

    // Whether a rule binds does not depend on who is asking.
    let mut scope = Scope::new(Identity::WORLD);
    scope.add(&table.name, id, table)?;
    scope.bind_rule(&rule)?;
    Ok(Some(rule))
}
