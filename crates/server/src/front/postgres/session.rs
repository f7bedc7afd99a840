//! A client that has signed in: its simple queries, and its prepared statements and their portals.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{
    Bind, BindComplete, CloseComplete, Describe, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{
    CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus,
};
use pgwire::messages::{PgWireBackendMessage as Backend, PgWireFrontendMessage as Frontend};
use reprise_types::{Bytes, Error, ErrorCode, Field};
use tokio::time::Instant;

use super::statement::{Reader, Statement};
use super::values::{self, Formats};
use super::wire::Wire;
use crate::front::http::Charge;
use crate::limits::{MAX_POSTGRES_PORTALS, MAX_POSTGRES_STATEMENTS, PORTAL_LEASE};

/// The unnamed one is `None`.
type Name = Option<String>;

pub(super) struct Session<'a> {
    wire: Wire,
    reader: Reader<'a>,
    statements: BTreeMap<Name, Arc<Prepared>>,
    portals: BTreeMap<Name, Portal>,
    is_in_transaction: bool,
    /// After an error, the rest of a client's messages are passed over until it sends `Sync`.
    is_skipping: bool,
}

struct Prepared {
    statement: Statement,
    /// Their PostgreSQL types.
    parameters: Vec<u32>,
    columns: Vec<Field>,
}

/// A statement that has run, and the rows that its client has yet to take.
struct Portal {
    statement: Statement,
    columns: Vec<Field>,
    formats: Formats,
    rows: std::vec::IntoIter<Bytes>,
    _charge: Charge,
    /// When the token was last known to be good.
    checked_at: Instant,
}

/// A refusal is told to the client, and anything else ends the session.
enum Failure {
    Refusal(Error),
    Broken(io::Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Refusal(error)
    }
}

impl<'a> Session<'a> {
    pub(super) fn new(wire: Wire, reader: Reader<'a>) -> Self {
        Self {
            wire,
            reader,
            statements: BTreeMap::new(),
            portals: BTreeMap::new(),
            is_in_transaction: false,
            is_skipping: false,
        }
    }

    pub(super) async fn run(mut self) -> io::Result<()> {
        self.be_ready();
        loop {
            let message = self.wire.hear().await?;
            let is_last = matches!(message, Frontend::Query(_) | Frontend::Sync(_));
            match message {
                Frontend::Terminate(_) => return Ok(()),
                _ if self.is_skipping => {}
                message => match self.handle(message).await {
                    Ok(()) => {}
                    Err(Failure::Broken(error)) => return Err(error),
                    Err(Failure::Refusal(error)) => {
                        self.wire.say_error("ERROR", &error);
                        self.is_skipping = true;
                    }
                },
            }
            if is_last {
                self.be_ready();
            }
        }
    }

    fn be_ready(&mut self) {
        self.is_skipping = false;
        let status = if self.is_in_transaction {
            TransactionStatus::Transaction
        } else {
            self.portals.clear();
            TransactionStatus::Idle
        };
        (self.wire).say(Backend::ReadyForQuery(ReadyForQuery::new(status)));
    }

    async fn handle(&mut self, message: Frontend) -> Result<(), Failure> {
        match message {
            Frontend::Query(query) => {
                let statement = Statement::parse(&query.query)?;
                let mut portal = self.open(statement, Vec::new(), Formats::default()).await?;
                if !portal.columns.is_empty() {
                    self.wire
                        .say(describe_rows(&portal.columns, &portal.formats));
                }
                self.execute(&mut portal, usize::MAX).await?;
            }
            Frontend::Parse(parse) => self.prepare(parse).await?,
            Frontend::Bind(bind) => self.bind(bind).await?,
            Frontend::Describe(describe) => self.describe(&describe)?,
            Frontend::Execute(execute) => {
                let mut portal =
                    (self.portals.remove(&execute.name)).ok_or_else(|| no("portal"))?;
                if portal.rows.len() > 0 && portal.checked_at.elapsed() > PORTAL_LEASE {
                    portal.checked_at = Instant::now();
                    self.reader.check().await?;
                }
                let most = usize::try_from(execute.max_rows).ok().filter(|it| *it > 0);
                self.execute(&mut portal, most.unwrap_or(usize::MAX))
                    .await?;
                self.portals.insert(execute.name, portal);
            }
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

    async fn prepare(&mut self, parse: Parse) -> Result<(), Error> {
        make_room(
            &mut self.statements,
            &parse.name,
            MAX_POSTGRES_STATEMENTS,
            "statements",
        )?;
        let statement = Statement::parse(&parse.query)?;
        let outline = self.reader.outline(&statement).await?;

        // A client may say what it will send, or leave that to the server with a zero.
        let parameters = outline.parameters.iter().enumerate().map(|(place, ty)| {
            let declared = parse.type_oids.get(place).filter(|it| **it != 0);
            declared
                .copied()
                .unwrap_or_else(|| values::type_of_parameter(ty))
        });
        let prepared = Prepared {
            statement,
            parameters: parameters.collect(),
            columns: outline.columns,
        };
        self.statements.insert(parse.name, Arc::new(prepared));
        self.wire.say(Backend::ParseComplete(ParseComplete::new()));
        Ok(())
    }

    async fn bind(&mut self, bind: Bind) -> Result<(), Error> {
        make_room(
            &mut self.portals,
            &bind.portal_name,
            MAX_POSTGRES_PORTALS,
            "portals",
        )?;
        let prepared = self.prepared(&bind.statement_name)?;
        let (wanted, formats) = (
            prepared.parameters.len(),
            Formats(bind.parameter_format_codes),
        );
        if bind.parameters.len() != wanted {
            return Err(ErrorCode::BadArguments.because(format!("give {wanted} arguments")));
        }
        let arguments = bind.parameters.iter().zip(&prepared.parameters).enumerate();
        let arguments = arguments.map(|(place, (bytes, &pg_type))| {
            values::read(bytes.as_deref(), pg_type, formats.is_binary(place))
        });
        let arguments = arguments.collect::<Result<_, _>>()?;

        let formats = Formats(bind.result_column_format_codes);
        let portal = self
            .open(prepared.statement.clone(), arguments, formats)
            .await?;
        if portal.columns != prepared.columns {
            let advice = "a publish has changed this statement's columns; prepare it again";
            return Err(ErrorCode::BadQuery.because(advice));
        }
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
            self.wire.say(Backend::ParameterDescription(parameters));
            describe_rows(&prepared.columns, &Formats::default())
        } else {
            let portal = self.portals.get(name).ok_or_else(|| no("portal"))?;
            describe_rows(&portal.columns, &portal.formats)
        };
        self.wire.say(rows);
        Ok(())
    }

    fn prepared(&self, name: &Name) -> Result<Arc<Prepared>, Error> {
        (self.statements.get(name).cloned()).ok_or_else(|| no("statement"))
    }

    async fn open(
        &self,
        statement: Statement,
        arguments: Vec<String>,
        formats: Formats,
    ) -> Result<Portal, Error> {
        let checked_at = Instant::now();
        let found = self.reader.run(&statement, arguments).await?;
        Ok(Portal {
            checked_at,
            statement,
            columns: found.columns,
            formats,
            rows: found.rows.into_iter(),
            _charge: found.charge,
        })
    }

    async fn execute(&mut self, portal: &mut Portal, most: usize) -> Result<(), Failure> {
        let count = portal.rows.len().min(most);
        for row in portal.rows.by_ref().take(most) {
            let row = values::write_row(&row, &portal.columns, &portal.formats)?;
            self.wire.say(Backend::DataRow(row));
            self.wire.flush_if_full().await.map_err(Failure::Broken)?;
        }

        let complete = |tag: &str| Backend::CommandComplete(CommandComplete::new(tag.to_owned()));
        self.wire.say(match portal.statement {
            _ if portal.rows.len() > 0 => Backend::PortalSuspended(PortalSuspended::new()),
            Statement::Empty => Backend::EmptyQueryResponse(EmptyQueryResponse::new()),
            Statement::Begin => {
                self.is_in_transaction = true;
                complete("BEGIN")
            }
            Statement::End(tag) => {
                self.is_in_transaction = false;
                complete(tag)
            }
            Statement::Deallocate(ref name) => {
                (self.statements).retain(|it, _| name.is_some() && it != name);
                complete("DEALLOCATE")
            }
            Statement::Ignored(tag) => complete(tag),
            _ => complete(&format!("SELECT {count}")),
        });
        Ok(())
    }
}

fn describe_rows(columns: &[Field], formats: &Formats) -> Backend {
    match columns {
        [] => Backend::NoData(NoData::new()),
        _ => Backend::RowDescription(values::describe(columns, formats)),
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

fn no(kind: &str) -> Error {
    ErrorCode::Malformed.because(format!("there is no {kind} of that name"))
}
