//! A client that has signed in: its simple queries, and its prepared statements and their portals.

use std::collections::{BTreeMap, VecDeque};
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
use reprise_types::{Bytes, Error, ErrorCode, Field};
use tokio::time::Instant;

use super::settings::Settings;
use super::statement::{Reader, Statement};
use super::values::oid::{INT8, NUMERIC};
use super::values::{self, Formats, Layout};
use super::wire::Wire;
use super::{arguments, parser, writes};
use crate::front::http::Charge;
use crate::limits::{MAX_POSTGRES_PORTALS, MAX_POSTGRES_STATEMENTS, PORTAL_LEASE};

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
    is_in_transaction: bool,
    /// A script goes on after its `BEGIN` is refused, and still counts on its `ROLLBACK`.
    has_refused_begin: bool,
    /// After an error, the rest of a client's messages are passed over until it sends `Sync`.
    is_skipping: bool,
}

struct Prepared {
    statement: Statement,
    /// Their PostgreSQL types.
    parameters: Vec<u32>,
    columns: Vec<Field>,
    /// Theirs. A client may rely on these for as long as it has the statement, so they never change.
    types: Vec<u32>,
}

/// A statement that has run, and the rows that its client has yet to take.
struct Portal {
    statement: Statement,
    layout: Layout,
    /// Those of a write, which runs when the portal is first executed.
    arguments: Option<Vec<String>>,
    /// The places of the columns that cannot be sent as the client expects, unless it asks for their types again.
    overflowing: Vec<usize>,
    rows: std::vec::IntoIter<Bytes>,
    _charge: Charge,
    /// When the token was last known to be good.
    checked_at: Instant,
}

/// Only a broken connection ends the session.
enum Failure {
    Refusal(Error),
    /// A prepared statement can no longer give the columns that it described, for this reason.
    Stale(String),
    Broken(io::Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Refusal(error)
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
            is_in_transaction: false,
            has_refused_begin: false,
            is_skipping: false,
        }
    }

    pub(super) async fn run(mut self) -> io::Result<()> {
        self.be_ready();
        loop {
            let message = self.wire.hear().await?;
            let is_last = matches!(message, Frontend::Query(_) | Frontend::Sync(_));
            if matches!(message, Frontend::Terminate(_)) {
                return Ok(());
            }
            if !self.is_skipping
                && let Err(failure) = self.handle(message).await
            {
                match failure {
                    Failure::Refusal(error) => self.wire.say_error("ERROR", &error),
                    Failure::Stale(reason) => self.wire.say_statement_is_stale(&reason),
                    Failure::Broken(error) => return Err(error),
                }
                self.is_skipping = true;
            }
            if is_last {
                self.be_ready();
            }
        }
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
            Frontend::Sync(_) | Frontend::Flush(_) => {}
            _ => Err(ErrorCode::Malformed.because("that message has no place here"))?,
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
        Ok(())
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
        let outline = self.reader.outline(&statement, &self.settings).await?;

        // A client may say what it will send, or leave that to the server with a zero.
        let parameters = outline.parameters.iter().enumerate().map(|(place, ty)| {
            let declared = parse.type_oids.get(place).filter(|it| **it != 0);
            declared
                .copied()
                .unwrap_or_else(|| values::type_of_parameter(ty))
        });
        let type_of = |column: &Field| match values::type_of(&column.ty) {
            INT8 if self.wide_columns.contains(column) => NUMERIC,
            pg_type => pg_type,
        };
        let prepared = Prepared {
            statement,
            parameters: parameters.collect(),
            types: outline.columns.iter().map(type_of).collect(),
            columns: outline.columns,
        };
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
            arguments::read(bytes.as_deref(), pg_type, formats.is_binary(place))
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
    async fn open(&self, statement: Statement, arguments: Vec<String>) -> Result<Portal, Error> {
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
        if portal.rows.len() > 0 && portal.checked_at.elapsed() > PORTAL_LEASE {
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
        if let Statement::Write(statements) = &portal.statement {
            writes::check_allowed(
                self.is_in_transaction || self.has_refused_begin,
                &self.settings,
            )?;
            let arguments = portal
                .arguments
                .take()
                .ok_or_else(|| no("unfinished portal"))?;
            for tag in statements.run(&self.reader, arguments).await? {
                self.wire
                    .say(Backend::CommandComplete(CommandComplete::new(tag)));
            }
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
                self.is_in_transaction = true;
                "BEGIN"
            }
            Statement::End { commits, chains } => {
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
                self.settings.roll_back_to(name).map(|()| "ROLLBACK")?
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
