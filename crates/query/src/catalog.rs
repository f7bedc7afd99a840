//! The way in: a schema with its visibility rules, which turns text into queries for a viewer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use reprise_store::{IndexPredicate, Tables};
use reprise_types::input::Ancestor;
use reprise_types::limits::MAX_COLUMNS;
use reprise_types::upgrade::{Declarations, RetiredNames, Version};
use reprise_types::{
    Error, ErrorCode, Features, Field, Identity, Revision, Schema, Table, TableId, Visibility,
};
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_NAMED_INDEXES, MAX_SHARED_PLAN_TEXT, MAX_SHARED_PLANS, PLANNED_BYTES_PER_ROW_CHARGE,
};
use crate::live::audit::{check, seal_of};
use crate::live::{Sampling, Text};
use crate::plan::{Cover, Filter, MissingIndex, RowRef, Scope, Selection};
use crate::sql::{self, Argument, Arguments, Condition, Select, SqlType};
use crate::{Budget, LiveQuery, Query, Sample, bad_query};

/// Plans queries against one schema.
#[derive(Debug)]
pub struct Catalog {
    schema: Arc<Schema>,
    client_schema: Arc<Schema>,
    /// The names that the world's columns have had, which the plan of a publish needs.
    retired_names: RetiredNames,
    /// What the schema's module says about upgrades, which the plan of a publish needs.
    declarations: Option<Arc<Declarations>>,
    /// The worlds whose place this one has taken, which an import needs.
    ancestors: Vec<Ancestor>,
    /// The world's revision when this was made.
    world_revision: Revision,
    /// By table.
    rules: Vec<Option<Condition>>,
    /// By table too.
    covers: Vec<Cover>,
    /// Of those.
    seal: u64,
    /// Live queries that are the same for every player, by their text. Neighbours ask for the same
    /// ones, and when a node is lost its players all ask for their whole views at once.
    shared: RwLock<SharedPlans>,
}

#[derive(Debug, Default)]
struct SharedPlans {
    /// Their texts begin alike, so a hash is compared first.
    by_hash: BTreeMap<u64, (Box<str>, LiveQuery)>,
    /// How many were in use when the others were last dropped.
    in_use: usize,
}

impl SharedPlans {
    /// Those that feeds have are kept, since a feed is found far sooner by its own plan than by an equal one.
    fn insert(&mut self, hash: u64, sql: &str, query: LiveQuery) {
        if self.by_hash.len() >= self.in_use + MAX_SHARED_PLANS {
            self.by_hash.retain(|_, it| it.1.is_shared());
            self.in_use = self.by_hash.len();
        }
        self.by_hash.insert(hash, (sql.into(), query));
    }
}

/// The types of a query's arguments and of its results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// From `$1`.
    pub parameters: Vec<SqlType>,
    /// In order.
    pub columns: Vec<Field>,
}

impl Catalog {
    /// Compiles the visibility rules. It fails if one of them makes no sense for its table.
    pub fn new(schema: Arc<Schema>) -> Result<Self, Error> {
        let parse = |table: &Table| match &table.visibility {
            Visibility::Rule(text) => sql::parse_condition(text)
                .map(Some)
                .map_err(|error| bad_rule(table, &error)),
            _ => Ok(None),
        };
        let rules: Vec<_> = schema.tables.iter().map(parse).collect::<Result<_, _>>()?;
        let mut catalog = Self {
            covers: vec![Cover::default(); rules.len()],
            seal: 0,
            declarations: None,
            client_schema: schema.clone(),
            retired_names: RetiredNames::default(),
            ancestors: Vec::new(),
            world_revision: Revision::FIRST,
            rules,
            schema,
            shared: RwLock::default(),
        };
        let mut covers = catalog.covers.clone();
        for (id, table) in (0..).map(TableId).zip(&catalog.schema.tables) {
            if let Some(rule) = catalog.rule(id) {
                // Whether a rule binds does not depend on who is asking.
                let mut scope = Scope::new(&catalog, Identity::WORLD);
                scope.add(&table.name, id)?;
                match scope.bind_rule(rule) {
                    // Its queries are refused, but a world that has it must still load.
                    Err(error) if error.code == ErrorCode::QueryTooCostly => {}
                    bound => drop(bound.map_err(|error| bad_rule(table, &error))?),
                }
                let mut scope = Scope::new(&catalog, Identity::WORLD);
                scope.add(&table.name, id)?;
                covers[usize::from(id.0)] = scope.bind_cover(rule).unwrap_or_default();
            }
        }
        catalog.covers = covers;
        catalog.seal = catalog.seal_of_rules();
        Ok(catalog)
    }

    /// What the store must be [given](reprise_store::Store::add_partial_index) before players' queries are run on it.
    /// Without that their answers are the same, but their costs show hidden rows.
    pub fn index_predicates(&self) -> impl Iterator<Item = (TableId, IndexPredicate)> {
        let ids = (0..self.covers.len() as u16).map(TableId);
        ids.filter_map(|id| {
            // Both are shared, so that the audits of the catalog and of the schema cover them.
            let (filter, schema) = (self.cover(id).predicate.clone()?, self.schema.clone());
            let predicate = move |row: &[u8]| filter.accepts(RowRef::new(schema.table(id), row));
            Some((id, Arc::new(predicate) as IndexPredicate))
        })
    }

    /// The same catalog, with what its module says about upgrades.
    pub fn declaring(self, declarations: Option<Arc<Declarations>>) -> Self {
        Self {
            declarations,
            ..self
        }
    }

    /// How often its module wants a stream of changes written to a player, if it says.
    pub fn updates_per_s(&self) -> Option<u32> {
        self.declarations.as_ref()?.updates_per_s
    }

    /// The same, with the form of its schema that clients are told.
    pub fn telling(self, client_schema: Arc<Schema>) -> Self {
        Self {
            client_schema,
            ..self
        }
    }

    /// The schema as clients are told it.
    pub fn client_schema(&self) -> Arc<Schema> {
        self.client_schema.clone()
    }

    /// The same catalog, of a world whose columns have had these names.
    pub fn with_retired_names(self, retired_names: RetiredNames) -> Self {
        Self {
            retired_names,
            ..self
        }
    }

    /// The names that the world's columns have had.
    pub fn retired_names(&self) -> &RetiredNames {
        &self.retired_names
    }

    /// The same catalog, of a world that has taken the place of these.
    pub fn succeeding(self, ancestors: &[Ancestor]) -> Self {
        let ancestors = ancestors.to_vec();
        Self { ancestors, ..self }
    }

    /// Those.
    pub fn ancestors(&self) -> &[Ancestor] {
        &self.ancestors
    }

    /// The same, for a world that has reached this revision.
    pub fn made_at(self, world_revision: Revision) -> Self {
        Self {
            world_revision,
            ..self
        }
    }

    /// That revision. The world may have gone beyond it since.
    pub fn world_revision(&self) -> Revision {
        self.world_revision
    }

    /// All that an upgrade from its module is reviewed by, if it has a module.
    pub fn version(&self) -> Option<Version<'_>> {
        let (schema, declarations) = (&self.schema, self.declarations.as_ref()?);
        Some(Version {
            schema,
            declarations,
        })
    }

    /// Fails if a personal rule lacks an index that it needs, and names them all. It is for a module that is
    /// about to be published. A world that has such a rule already must still load, so [`Self::new`] allows it.
    pub fn check_indexes(&self) -> Result<(), Error> {
        let missing = self.missing_indexes();
        if missing.is_empty() {
            return Ok(());
        }
        let needs = missing.iter().take(MAX_NAMED_INDEXES);
        let needs = Vec::from_iter(needs.map(|it| it.describe(&self.schema))).join("; ");
        Err(ErrorCode::BadModule.because(format!(
            "{needs}. Declare an index that starts with those columns: without one, the cost of a \
             player's query shows how many rows are hidden"
        )))
    }

    /// The indexes without which a personal rule would have players' queries pay for hidden rows.
    pub fn missing_indexes(&self) -> BTreeSet<MissingIndex> {
        let visible_rows = |id| {
            let rule = self.rule(id).filter(|it| it.has_personal_test())?;
            let mut scope = Scope::new(self, Identity::account(1));
            scope.add(&self.schema.table(id).name, id).ok()?;
            // A rule that is too large to bind lets no query run.
            let filter = scope.bind_rule(rule).ok()?.into_rule();
            Some(Selection::new(&scope.sources[0], filter))
        };
        let ruled = (0..self.rules.len() as u16)
            .map(TableId)
            .filter_map(visible_rows);
        ruled
            .flat_map(|it| it.missing_indexes(&self.schema))
            .collect()
    }

    fn seal_of_rules(&self) -> u64 {
        seal_of((format!("{:?}", self.rules), &self.covers))
    }

    pub(crate) fn cover(&self, table: TableId) -> &Cover {
        &self.covers[usize::from(table.0)]
    }

    /// It panics if a bit has flipped in the rules since they were compiled.
    pub fn audit(&self) {
        check(self.seal_of_rules() == self.seal, "visibility rules");
    }

    /// The first revision whose binaries can read all its rules.
    pub fn revision(&self) -> Revision {
        match self
            .rules
            .iter()
            .flatten()
            .all(Condition::is_of_first_revision)
        {
            true => Revision::FIRST,
            false => Features::SINCE.subqueries_in_rules,
        }
    }

    /// The schema that its queries can be run on.
    pub fn schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Plans a query to be run once, over the rows that `viewer` may see.
    pub fn query(&self, sql: &str, viewer: Identity) -> Result<Query, Error> {
        self.query_with(sql, &[], viewer)
    }

    /// The same, with arguments for `$1`, `$2` and so on.
    pub fn query_with(
        &self,
        sql: &str,
        arguments: &[Argument],
        viewer: Identity,
    ) -> Result<Query, Error> {
        let select = sql::parse_select(sql, Arguments::Given(arguments))?;
        Query::new(&select, Scope::new(self, viewer))
    }

    /// What such a query takes and gives, with any types that the client has declared for its arguments.
    pub fn outline(
        &self,
        sql: &str,
        declared: &[Option<SqlType>],
        viewer: Identity,
    ) -> Result<Outline, Error> {
        if sql::is_write(sql) {
            return self.outline_write(sql, declared, viewer);
        }
        let select = sql::parse_select(sql, Arguments::Awaited(declared))?;
        let scope = Scope::new(self, viewer);
        let query = Query::new(&select, scope.clone())?;
        Ok(Outline {
            parameters: scope.parameter_types(&select.parameters),
            columns: query.columns().to_vec(),
        })
    }

    /// Plans a query to be kept up to date, over the rows that `viewer` may see.
    pub fn live(&self, sql: &str, viewer: Identity) -> Result<LiveQuery, Error> {
        let shared = self.shared.read().unwrap_or_else(PoisonError::into_inner);
        let hash = xxhash_rust::xxh3::xxh3_64(sql.as_bytes());
        if let Some((_, query)) = shared.by_hash.get(&hash).filter(|it| *it.0 == *sql) {
            return Ok(query.clone());
        }
        drop(shared);

        let mut select = sql::parse_select(sql, Arguments::Given(&[]))?;
        if let Some(gap) = select.every.take() {
            return self.plan_sampled(sql, &select, gap, viewer);
        }
        let is_shared = sql.len() <= MAX_SHARED_PLAN_TEXT
            && !select.has_subqueries
            && self.is_impersonal(&select);
        let query = self.plan_live(sql, select, viewer);
        let query = query.map_err(|error| self.suggest_a_rate(error, sql, viewer))?;
        if is_shared {
            let mut shared = self.shared.write().unwrap_or_else(PoisonError::into_inner);
            shared.insert(hash, sql, query.clone());
        }
        Ok(query)
    }

    fn plan_live(&self, sql: &str, select: Select, viewer: Identity) -> Result<LiveQuery, Error> {
        let select = LiveQuery::normalize(select)?;
        let (scope, filter) = self.bind(&select, viewer)?;
        LiveQuery::plan(&self.schema, &select, &scope, filter, sql)
    }

    /// Adds to the refusal of a live query that it could have a rate, if that is so.
    fn suggest_a_rate(&self, mut error: Error, sql: &str, viewer: Identity) -> Error {
        let could_be_sampled = || self.query(sql, viewer).is_ok_and(|it| !it.is_explained());
        if error.code == ErrorCode::BadQuery && could_be_sampled() {
            error.message += ". To have it live as it is, add a rate, such as `EVERY 500 MS`";
        }
        error
    }

    fn plan_sampled(
        &self,
        sql: &str,
        select: &Select,
        gap: Duration,
        viewer: Identity,
    ) -> Result<LiveQuery, Error> {
        if select.is_explained {
            return Err(bad_query("a live query has no EXPLAIN; run it once"));
        }
        let scope = Scope::new(self, viewer);
        let query = Query::new(select, scope.clone())?;
        if query.columns().len() > MAX_COLUMNS {
            let problem = format!("a live query has at most {MAX_COLUMNS} columns; list some");
            return Err(bad_query(problem));
        }
        let ids = (0..self.schema.tables.len() as u16).map(TableId);
        let tables = Vec::from_iter(ids.filter(|&it| query.reads(it)));
        let is_personal = viewer.is_owner() || !self.is_impersonal(select);
        let (names, text) = (
            scope.bound().names,
            Text::new(sql, is_personal.then_some(viewer)),
        );
        let is_ruled = |it: &TableId| self.rule(*it).is_some() && !viewer.is_owner();
        let ruled = tables.iter().copied().filter(is_ruled).collect();
        let sampling = Sampling::new(gap, [tables, ruled], query);
        Ok(LiveQuery::sampled(&self.schema, sampling, names, text))
    }

    /// Runs a live query that has a [rate](LiveQuery::sample_gap), for any one of those who watch it. See [`Sample`].
    pub fn sample(
        &self,
        query: &LiveQuery,
        viewer: Identity,
        (tables, secret): (&Tables, u64),
        budget: &mut Budget,
    ) -> Result<Sample, Error> {
        query.check_seal();
        let text = query.text().expect("it has a rate");
        let sql = &*text.sql;
        let select = Select {
            every: None,
            ..sql::parse_select(sql, Arguments::Given(&[]))?
        };
        // Every watcher is sent what this one sees.
        let is_shared = || !viewer.is_owner() && self.is_impersonal(&select);
        if !text.viewer.map_or_else(is_shared, |it| it == viewer) {
            return Err(bad_query("its result is not the same for all who watch it"));
        }
        let query = Query::new(&select, Scope::new(self, viewer))?;
        budget.spend_rows((sql.len() + query.footprint()) / PLANNED_BYTES_PER_ROW_CHARGE)?;
        Sample::take(&query, tables, secret, budget)
    }

    /// Whether a statement means the same to every player: it names only public tables, and never `:caller`.
    /// That is judged by its text, since a rule may leave a subquery out of one player's plan and not another's.
    fn is_impersonal(&self, select: &Select) -> bool {
        let is_public = |name: &String| {
            let table = self.schema.table_id(name).map(|id| self.schema.table(id));
            table.is_some_and(|table| table.visibility == Visibility::Public)
        };
        !select.names_caller && select.named_tables.iter().all(is_public)
    }

    fn bind<'a>(
        &'a self,
        select: &'a Select,
        viewer: Identity,
    ) -> Result<(Scope<'a>, Filter), Error> {
        Scope::new(self, viewer).bind_select(select)
    }

    pub(crate) fn rule(&self, table: TableId) -> Option<&Condition> {
        self.rules[usize::from(table.0)].as_ref()
    }

    pub(crate) fn find_table(&self, name: &str, viewer: Identity) -> Result<TableId, Error> {
        let is_open = |table: &Table| viewer.is_owner() || table.visibility != Visibility::Private;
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

fn bad_rule(table: &Table, error: &Error) -> Error {
    let (name, problem) = (&table.name, &error.message);
    ErrorCode::BadModule.because(format!("the visibility rule of `{name}`: {problem}"))
}
