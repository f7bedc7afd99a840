//! A client that has signed in: its simple queries, and its prepared statements and their portals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::startup::ParameterStatus;
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use reprise_query::{Argument, SqlType};
use reprise_types::{Bytes, Error, ErrorCode, Field};
use tokio::time::{Instant, timeout};

use super::settings::Settings;
use super::statement::{Reader, Statement};
use super::values::oid::{INT8, NUMERIC};
use super::values::{self, Formats, Layout};
use super::wire::Wire;
use super::writes::Batch;
use super::{arguments, parser, writes};
use crate::front::http::Charge;
use crate::limits::{
    MAX_POSTGRES_PORTALS, MAX_POSTGRES_STATEMENTS, PORTAL_LEASE, POSTGRES_SYNC_TIMEOUT,
};

/// The unnamed one is `None`.
type Name = Option<String>;

pub(super) struct Session<'a> {
    wire: Wire,
    reader: Reader<'a>,
    settings: Settings,
    statements: BTreeMap<Name, Prepared>,
    portals: BTreeMap<Name, Portal>,
    /// The latest columns that have had a number too large for a binary `bigint`. They are described as `numeric`.
    wide_columns: VecDeque<Field>,
    batch: Batch,
    /// The statements that have been prepared since its first write. If it fails, the client takes them for skipped.
    prepared_in_batch: BTreeSet<Name>,
    is_in_transaction: bool,
    /// Whether a statement of that has been refused, and not rolled back to a savepoint. `COMMIT` then says `ROLLBACK`.
    has_failed: bool,
    /// A script goes on after its `BEGIN` is refused, and still counts on its `ROLLBACK`.
    has_refused_begin: bool,
    /// After an error, the rest of a client's messages are passed over until it sends `Sync`.
    is_skipping: bool,
}

struct Prepared {
    statement: Statement,
    /// Their PostgreSQL types.
    parameters: Vec<u32>,
    /// Those that the client named itself.
    declared: Vec<Option<SqlType>>,
    columns: Vec<Field>,
    /// Theirs. A client may rely on these for as long as it has the statement, so they never change.
    types: Vec<u32>,
}

/// A statement that has run, and the rows that its client has yet to take.
struct Portal {
    statement: Statement,
    layout: Layout,
    /// Those of a write, which joins the batch when the portal is first executed.
    arguments: Option<Vec<Argument>>,
    /// The places of the columns that cannot be sent as the client expects, unless it asks for their types again.
    overflowing: Vec<usize>,
    rows: std::vec::IntoIter<Bytes>,
    _charge: Charge,
    /// When the token was last known to be good.
    checked_at: Instant,
    has_given_rows: bool,
}

/// Only the last two end the session.
enum Failure {
    Refusal(Error),
    /// A prepared query no longer has the columns or the parameters that it described, for this reason.
    Stale(String),
    /// A prepared write no longer has the parameters that it described. A driver that was told to prepare it again
    /// might repeat a batch whose rows it has used up, and report success for none.
    StaleWrite(Error),
    Broken(io::Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error.code {
            ErrorCode::OutdatedClient => Self::Stale(error.message),
            _ => Self::Refusal(error),
        }
    }
}

impl<'a> Session<'a> {
    pub(super) fn new(wire: Wire, reader: Reader<'a>, settings: Settings) -> Self {
        Self {
            wire,
            reader,
            settings,
            statements: BTreeMap::new(),
            portals: BTreeMap::new(),
            wide_columns: VecDeque::new(),
            batch: Batch::default(),
            prepared_in_batch: BTreeSet::new(),
            is_in_transaction: false,
            has_failed: false,
            has_refused_begin: false,
            is_skipping: false,
        }
    }

    pub(super) async fn run(mut self) -> io::Result<()> {
        self.be_ready();
        let mut is_waited_for = false;
        loop {
            let message = self.hear(is_waited_for).await?;
            let _answering = self.reader.front.begin_answering();
            let is_last = matches!(message, Frontend::Query(_) | Frontend::Sync(_));
            is_waited_for = matches!(message, Frontend::Flush(_));
            if matches!(message, Frontend::Terminate(_)) {
                return Ok(());
            }
            if !self.is_skipping
                && let Err(failure) = self.handle(message).await
            {
                self.fail(failure).await?;
            }
            if is_last {
                self.be_ready();
            }
        }
    }

    /// Some drivers send `Flush` after every message, and go on at once. One that really waits for the answer to an
    /// uncommitted write would wait for ever, so it is refused.
    async fn hear(&mut self, is_waited_for: bool) -> io::Result<Frontend> {
        if is_waited_for && self.batch.is_open() {
            match timeout(POSTGRES_SYNC_TIMEOUT, self.wire.hear()).await {
                Ok(message) => return message,
                Err(_) => self.fail(writes::lacks_sync().into()).await?,
            }
        }
        self.wire.hear().await
    }

    /// The error takes the place of the answer to the first write since the last `Sync`, if there is one.
    async fn fail(&mut self, failure: Failure) -> io::Result<()> {
        self.batch = Batch::default();
        self.wire.release(Vec::new());
        for name in std::mem::take(&mut self.prepared_in_batch) {
            self.statements.remove(&name);
        }
        match failure {
            Failure::Refusal(error) => self.wire.say_error("ERROR", &error),
            Failure::Stale(reason) => self.wire.say_statement_is_stale(&reason),
            Failure::StaleWrite(error) => {
                let advice = format!(
                    "{}; nothing was changed, so connect again and repeat it",
                    error.message
                );
                self.wire.say_error("FATAL", &error.code.because(advice));
                return self
                    .wire
                    .flush()
                    .await
                    .and(Err(io::ErrorKind::InvalidData.into()));
            }
            Failure::Broken(error) => return Err(error),
        }
        self.is_skipping = true;
        self.has_failed = self.is_in_transaction || self.has_refused_begin;
        Ok(())
    }

    fn be_ready(&mut self) {
        let has_failed = std::mem::take(&mut self.is_skipping);
        let status = if self.is_in_transaction {
            TransactionStatus::Transaction
        } else {
            self.portals.clear();
            self.settings.end_transaction(!has_failed);
            TransactionStatus::Idle
        };
        for (name, value) in self.settings.take_news() {
            let status = ParameterStatus::new(name.to_owned(), value);
            self.wire.say(Backend::ParameterStatus(status));
        }
        (self.wire).say(Backend::ReadyForQuery(ReadyForQuery::new(status)));
    }

    async fn handle(&mut self, message: Frontend) -> Result<(), Failure> {
        self.wire.check_text()?;
        match message {
            Frontend::Query(query) => self.run_simple(&query.query).await?,
            Frontend::Parse(parse) => self.prepare(parse).await?,
            Frontend::Bind(bind) => self.bind(bind).await?,
            Frontend::Describe(describe) => self.describe(&describe)?,
            Frontend::Execute(execute) => self.resume(execute).await?,
            Frontend::Close(close) => {
                match close.target_type {
                    TARGET_TYPE_BYTE_STATEMENT => drop(self.statements.remove(&close.name)),
                    _ => drop(self.portals.remove(&close.name)),
                }
                self.wire.say(Backend::CloseComplete(CloseComplete::new()));
            }
            // What has been said is sent whenever there is nothing more to hear.
            Frontend::Flush(_) => {}
            Frontend::Sync(_) => self.commit().await?,
            _ => Err(ErrorCode::Malformed.because("that message has no place here"))?,
        }
        Ok(self.batch.check_size(self.wire.held_bytes())?)
    }

    async fn commit(&mut self) -> Result<(), Failure> {
        if self.batch.is_open() {
            let tags = std::mem::take(&mut self.batch).commit(&self.reader).await;
            let tags = tags.map_err(|error| match error.code {
                ErrorCode::OutdatedClient => Failure::StaleWrite(error),
                _ => Failure::Refusal(error),
            })?;
            self.wire.release(tags);
            self.prepared_in_batch.clear();
        }
        Ok(())
    }

    async fn run_simple(&mut self, sql: &str) -> Result<(), Failure> {
        let result = self.run_statements(sql).await;
        result.inspect_err(|_| self.has_refused_begin |= parser::asks_to_begin(sql))
    }

    /// A pool resets a connection with several statements at once, but only the first may give rows.
    async fn run_statements(&mut self, sql: &str) -> Result<(), Failure> {
        let mut statements = writes::join(parser::parse(sql)?)?;
        if statements.iter().skip(1).any(Statement::gives_rows) {
            return Err(one_at_a_time().into());
        }
        statements.extend(statements.is_empty().then_some(Statement::Empty));
        for statement in statements {
            let mut portal = self.open(statement, Vec::new()).await?;
            if !portal.layout.columns.is_empty() {
                self.wire.say(describe_rows(&portal.layout));
            }
            self.execute(&mut portal, usize::MAX).await?;
        }
        self.commit().await
    }

    async fn prepare(&mut self, parse: Parse) -> Result<(), Error> {
        make_room(
            &mut self.statements,
            &parse.name,
            MAX_POSTGRES_STATEMENTS,
            "statements",
        )?;
        let mut statements = parser::parse(&parse.query)
            .inspect_err(|_| self.has_refused_begin |= parser::asks_to_begin(&parse.query))?;
        let statement = statements.pop().unwrap_or(Statement::Empty);
        if !statements.is_empty() {
            return Err(one_at_a_time());
        }
        let declared = Vec::from_iter(
            parse
                .type_oids
                .iter()
                .copied()
                .map(arguments::declared_type),
        );
        let outline = self
            .reader
            .outline(&statement, declared.clone(), &self.settings)
            .await?;

        // A client may say what it will send, or leave that to the server.
        let parameters =
            outline
                .parameters
                .iter()
                .enumerate()
                .map(|(place, &ty)| match declared.get(place) {
                    Some(Some(_)) => parse.type_oids[place],
                    _ => arguments::oid_of(ty),
                });
        let type_of = |column: &Field| match values::type_of(&column.ty) {
            INT8 if self.wide_columns.contains(column) => NUMERIC,
            pg_type => pg_type,
        };
        let prepared = Prepared {
            statement,
            parameters: parameters.collect(),
            declared,
            types: outline.columns.iter().map(type_of).collect(),
            columns: outline.columns,
        };
        if self.batch.is_open() {
            self.prepared_in_batch
                .retain(|it| self.statements.contains_key(it));
            self.prepared_in_batch.insert(parse.name.clone());
        }
        self.statements.insert(parse.name, prepared);
        self.wire.say(Backend::ParseComplete(ParseComplete::new()));
        Ok(())
    }

    async fn bind(&mut self, bind: Bind) -> Result<(), Failure> {
        make_room(
            &mut self.portals,
            &bind.portal_name,
            MAX_POSTGRES_PORTALS,
            "portals",
        )?;
        let prepared = self.prepared(&bind.statement_name)?;
        let wanted = prepared.parameters.len();
        if bind.parameters.len() != wanted {
            Err(ErrorCode::BadArguments.because(format!("give {wanted} arguments")))?;
        }
        let formats = Formats::new(bind.parameter_format_codes, wanted)?;
        let given = bind.parameters.iter().zip(&prepared.parameters).enumerate();
        let given = given.map(|(place, (bytes, &pg_type))| {
            let ty = prepared.declared.get(place).copied().flatten();
            let text = arguments::read(bytes.as_deref(), pg_type, formats.is_binary(place));
            let described = arguments::declared_type(pg_type)
                .filter(|_| ty.is_none() && formats.is_binary(place));
            text.map(|text| Argument {
                ty,
                text,
                described,
            })
        });
        let given = given.collect::<Result<_, _>>()?;
        let formats = Formats::new(bind.result_column_format_codes, prepared.columns.len())?;

        let mut portal = self.open(prepared.statement.clone(), given).await?;
        if portal.layout.columns != prepared.columns {
            let reason = "a publish has changed this statement's columns";
            return Err(Failure::Stale(reason.to_owned()));
        }
        (portal.layout.types, portal.layout.formats) = (prepared.types.clone(), formats);
        portal.overflowing = portal.layout.overflowing(portal.rows.as_slice());
        self.portals.insert(bind.portal_name, portal);
        self.wire.say(Backend::BindComplete(BindComplete::new()));
        Ok(())
    }

    fn describe(
        &mut self,
        Describe {
            target_type, name, ..
        }: &Describe,
    ) -> Result<(), Error> {
        let rows = if *target_type == TARGET_TYPE_BYTE_STATEMENT {
            let prepared = self.prepared(name)?;
            let parameters = ParameterDescription::new(prepared.parameters.clone());
            let rows = describe_rows(&Layout {
                columns: prepared.columns.clone(),
                types: prepared.types.clone(),
                formats: Formats::default(),
            });
            self.wire.say(Backend::ParameterDescription(parameters));
            rows
        } else {
            let portal = self.portals.get_mut(name).ok_or_else(|| no("portal"))?;
            for place in portal.overflowing.drain(..) {
                portal.layout.types[place] = NUMERIC;
            }
            describe_rows(&portal.layout)
        };
        self.wire.say(rows);
        Ok(())
    }

    fn prepared(&self, name: &Name) -> Result<&Prepared, Error> {
        self.statements.get(name).ok_or_else(|| no("statement"))
    }

    /// The portal sends text until it is told otherwise.
    async fn open(&self, statement: Statement, arguments: Vec<Argument>) -> Result<Portal, Error> {
        if statement.gives_rows() {
            self.batch.check_next(&statement)?;
        }
        let checked_at = Instant::now();
        let kept = matches!(statement, Statement::Write(_)).then(|| arguments.clone());
        let found = self
            .reader
            .run(&statement, arguments, &self.settings)
            .await?;
        let types = found.columns.iter().map(|it| values::type_of(&it.ty));
        Ok(Portal {
            arguments: kept,
            checked_at,
            has_given_rows: false,
            statement,
            layout: Layout {
                types: types.collect(),
                columns: found.columns,
                formats: Formats::default(),
            },
            overflowing: Vec::new(),
            rows: found.rows.into_iter(),
            _charge: found.charge,
        })
    }

    async fn resume(&mut self, execute: Execute) -> Result<(), Failure> {
        let mut portal = (self.portals.remove(&execute.name)).ok_or_else(|| no("portal"))?;
        if !portal.overflowing.is_empty() {
            return Err(self.widen(&portal));
        }
        // A revocation waits out the lease, and a ban does not.
        let is_new_request = std::mem::replace(&mut portal.has_given_rows, true)
            && !self.reader.bearer.identity.is_owner();
        if portal.rows.len() > 0 && (is_new_request || portal.checked_at.elapsed() > PORTAL_LEASE) {
            portal.checked_at = Instant::now();
            self.reader.check().await?;
        }
        let most = usize::try_from(execute.max_rows).ok().filter(|it| *it > 0);
        self.execute(&mut portal, most.unwrap_or(usize::MAX))
            .await?;
        self.portals.insert(execute.name, portal);
        Ok(())
    }

    /// Has the client prepare its statement again, which will then give a `numeric` where a `bigint` is too small.
    fn widen(&mut self, portal: &Portal) -> Failure {
        let columns = portal
            .overflowing
            .iter()
            .map(|&it| &portal.layout.columns[it]);
        let names = Vec::from_iter(columns.clone().map(|it| &*it.name)).join("`, `");
        self.wide_columns.extend(columns.cloned());
        let excess = self
            .wide_columns
            .len()
            .saturating_sub(MAX_POSTGRES_STATEMENTS);
        self.wide_columns.drain(..excess);
        Failure::Stale(format!(
            "a number in `{names:.200}` does not fit in a bigint, so that is now a numeric"
        ))
    }

    async fn execute(&mut self, portal: &mut Portal, most: usize) -> Result<(), Failure> {
        self.batch.check_next(&portal.statement).inspect_err(|_| {
            self.has_refused_begin |= matches!(portal.statement, Statement::Begin);
        })?;
        if let Statement::Write(statements) = &portal.statement {
            writes::check_allowed(
                self.is_in_transaction || self.has_refused_begin,
                &self.settings,
            )?;
            let arguments = portal
                .arguments
                .take()
                .ok_or_else(|| no("unfinished portal"))?;
            self.batch.add(statements, arguments);
            self.wire.hold();
            return Ok(());
        }
        let count = portal.rows.len().min(most);
        for row in portal.rows.by_ref().take(most) {
            (self.wire).say(Backend::DataRow(portal.layout.write_row(&row)?));
            self.wire.flush_if_full().await.map_err(Failure::Broken)?;
        }

        let end = match &portal.statement {
            _ if portal.rows.len() > 0 => Backend::PortalSuspended(PortalSuspended::new()),
            Statement::Empty => Backend::EmptyQueryResponse(EmptyQueryResponse::new()),
            statement => {
                let tag = self.carry_out(statement)?;
                let tag = tag.map_or_else(|| format!("SELECT {count}"), str::to_owned);
                Backend::CommandComplete(CommandComplete::new(tag))
            }
        };
        self.wire.say(end);
        Ok(())
    }

    /// Does what a statement asks of the session, and gives the word that acknowledges it, unless it is a query.
    fn carry_out(&mut self, statement: &Statement) -> Result<Option<&'static str>, Error> {
        Ok(Some(match *statement {
            Statement::Begin => {
                self.has_failed &= self.is_in_transaction;
                self.is_in_transaction = true;
                "BEGIN"
            }
            Statement::End { commits, chains } => {
                let commits = !std::mem::take(&mut self.has_failed) && commits;
                self.is_in_transaction &= chains;
                self.has_refused_begin &= chains;
                self.settings.end_transaction(commits);
                if commits { "COMMIT" } else { "ROLLBACK" }
            }
            Statement::Set {
                ref setting,
                is_local,
            } => {
                self.settings.set(setting, is_local)?;
                "SET"
            }
            Statement::Savepoint(_) if !self.is_in_transaction => {
                self.has_refused_begin = true;
                return Err(ErrorCode::BadQuery.because("a savepoint needs a transaction"));
            }
            Statement::Savepoint(ref name) => self.settings.save(name).map(|()| "SAVEPOINT")?,
            Statement::Release(ref name) => self.settings.release(name).map(|_| "RELEASE")?,
            Statement::RollBackTo(ref name) => {
                self.settings.roll_back_to(name)?;
                self.has_failed = false;
                "ROLLBACK"
            }
            Statement::Reset(ref setting) => {
                self.settings.set(setting, false)?;
                "RESET"
            }
            Statement::ResetAll => {
                self.settings.reset_all();
                "RESET"
            }
            Statement::Deallocate(ref name) => {
                (self.statements).retain(|it, _| name.is_some() && it != name);
                "DEALLOCATE"
            }
            Statement::DiscardAll => {
                self.has_refused_begin = false;
                self.has_failed &= self.is_in_transaction;
                self.statements.clear();
                self.settings.reset_all();
                "DISCARD ALL"
            }
            Statement::Show(_) => "SHOW",
            Statement::Ignored(tag) => tag,
            Statement::Empty
            | Statement::Ping
            | Statement::ShowTables
            | Statement::Catalog(_)
            | Statement::Query(_)
            | Statement::Write(_) => {
                return Ok(None);
            }
        }))
    }
}

fn describe_rows(layout: &Layout) -> Backend {
    match layout.columns[..] {
        [] => Backend::NoData(NoData::new()),
        _ => Backend::RowDescription(layout.describe()),
    }
}

/// Drops whatever has this name, and fails if there is still no room for another.
fn make_room<T>(
    named: &mut BTreeMap<Name, T>,
    name: &Name,
    most: usize,
    kind: &str,
) -> Result<(), Error> {
    named.remove(name);
    let advice = || format!("a connection has at most {most} {kind}; close some");
    (named.len() < most)
        .then_some(())
        .ok_or_else(|| ErrorCode::TooLarge.because(advice()))
}

fn one_at_a_time() -> Error {
    ErrorCode::BadQuery.because("send one statement at a time")
}

fn no(kind: &str) -> Error {
    ErrorCode::Malformed.because(format!("there is no {kind} of that name"))
}
