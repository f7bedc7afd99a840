//! What a statement is, and what comes of running it.
//!
//! Besides queries there are the courtesies that drivers send unasked. A transaction does nothing:
//! each query sees the world as of one position, as under `READ COMMITTED`.

use reprise_auth::{Bearer, Need};
use reprise_node::{Outline, Request, RequestKind};
use reprise_query::{Argument, SqlType};
use reprise_types::protocol::{Freshness, Rows};
use reprise_types::{Bytes, Data, Error, ErrorCode, Field, Position, Type, WorldNonce};
use serde_json::Value as Json;

use super::catalog::Inquiry;
use super::settings::{Setting, Settings};
use super::writes::Writes;
use crate::front::address_limiter::Visit;
use crate::front::clients::Answer;
use crate::front::http::{Caller, Charge, Front};

#[derive(Clone)]
pub(super) enum Statement {
    Empty,
    Begin,
    /// With `chains`, another transaction begins at once.
    End {
        commits: bool,
        chains: bool,
    },
    Savepoint(String),
    Release(String),
    RollBackTo(String),
    Set {
        setting: Setting,
        is_local: bool,
    },
    Reset(Setting),
    ResetAll,
    /// Gives the value of the setting that has this name.
    Show(String),
    /// Does nothing, and is acknowledged with this word.
    Ignored(&'static str),
    /// Forgets the prepared statement of this name, or all of them.
    Deallocate(Option<String>),
    DiscardAll,
    /// `SELECT 1`, by which a pool tests a connection.
    Ping,
    ShowTables,
    Catalog(String),
    Query(String),
    Write(Writes),
}

/// Rows, packed.
#[derive(Default)]
pub(super) struct Found {
    pub(super) columns: Vec<Field>,
    pub(super) rows: Vec<Bytes>,
    pub(super) charge: Charge,
}

/// Someone who has signed in to a world.
pub(super) struct Reader<'a> {
    pub(super) front: &'a Front,
    pub(super) visit: &'a Visit,
    pub(super) world: String,
    pub(super) bearer: Bearer,
    /// What the client signed in with, and what a gateway takes for that. They differ for a JWT.
    pub(super) password: String,
    pub(super) token: String,
    /// Of the world that had the name when an administrator signed in. Writes go to no other.
    pub(super) nonce: Option<WorldNonce>,
}

impl Found {
    fn single<T: Data>(column: &str, value: &T) -> Self {
        Self {
            columns: vec![Field::new(column, T::ty())],
            rows: vec![value.to_packed().into()],
            charge: None,
        }
    }
}

impl Statement {
    pub(super) fn gives_rows(&self) -> bool {
        matches!(
            self,
            Self::Show(_) | Self::Ping | Self::ShowTables | Self::Catalog(_) | Self::Query(_)
        )
    }
}

impl Reader<'_> {
    /// Fails if the token has been revoked, or may have been, or if a player may no longer read.
    pub(super) async fn check(&self) -> Result<(), Error> {
        if !self.bearer.identity.is_owner() {
            return self.ask(RequestKind::Schema).await.map(drop);
        }
        (self
            .front
            .permit(&self.bearer, &self.token, (&self.world, None), Need::Look))
        .await
    }

    /// With no columns, if the statement gives no rows.
    pub(super) async fn outline(
        &self,
        statement: &Statement,
        declared: Vec<Option<SqlType>>,
        settings: &Settings,
    ) -> Result<Outline, Error> {
        if let Statement::Catalog(sql) = statement {
            return self.read_catalog(sql, None, settings).await.map(|it| it.0);
        }
        let (Statement::Query(sql) | Statement::Write(Writes { sql, .. })) = statement else {
            let columns = self.run(statement, Vec::new(), settings).await?.columns;
            let parameters = Vec::new();
            return Ok(Outline {
                parameters,
                columns,
            });
        };
        match self
            .ask(RequestKind::Outline {
                sql: sql.clone(),
                declared,
            })
            .await?
        {
            Answer::Json(json) => Ok(serde_json::from_value(json).expect("it is an outline")),
            _ => unreachable!("an outline is JSON"),
        }
    }

    pub(super) async fn run(
        &self,
        statement: &Statement,
        arguments: Vec<Argument>,
        settings: &Settings,
    ) -> Result<Found, Error> {
        if let Statement::Query(sql) | Statement::Write(Writes { sql, .. }) = statement {
            settings.check_zone(sql, &arguments)?;
        }
        let kind = match statement {
            Statement::Query(sql) => RequestKind::Sql {
                sql: sql.clone(),
                arguments,
                freshness: Freshness::Latest,
            },
            Statement::ShowTables => RequestKind::Schema,
            Statement::Catalog(sql) => {
                let (Outline { columns, .. }, rows) = self
                    .read_catalog(
                        sql,
                        Some(arguments.into_iter().map(|it| it.text).collect()),
                        settings,
                    )
                    .await?;
                return self.hold(Rows {
                    position: Position(0),
                    columns,
                    rows,
                });
            }
            Statement::Ping => {
                self.check().await?;
                return Ok(Found::single("?column?", &1_i32));
            }
            Statement::Show(name) => {
                return Ok(Found::single(name, &settings.show(name)?.to_owned()));
            }
            _ => return Ok(Found::default()),
        };
        Ok(match self.ask(kind).await? {
            Answer::Rows(found) => self.hold(found)?,
            Answer::Json(schema) => list_columns(&schema),
            Answer::Elsewhere(_) | Answer::Value(..) => {
                unreachable!("one is an error here, and no reducer is called")
            }
        })
    }

    fn hold(&self, found: Rows) -> Result<Found, Error> {
        let charge = self
            .front
            .answers
            .hold_rows(Caller(self.bearer.identity, self.visit), &found)?;
        Ok(Found {
            charge,
            columns: found.columns,
            rows: found.rows,
        })
    }

    async fn read_catalog(
        &self,
        sql: &str,
        arguments: Option<Vec<String>>,
        settings: &Settings,
    ) -> Result<(Outline, Vec<Bytes>), Error> {
        let Answer::Json(schema) = self.ask(RequestKind::Schema).await? else {
            unreachable!("a schema is JSON")
        };
        let (sql, world, settings) = (sql.to_owned(), self.world.clone(), settings.all());
        Inquiry {
            sql,
            arguments,
            world,
            schema,
            settings,
        }
        .answer(self.bearer.identity.is_owner())
        .await
    }

    pub(super) async fn ask(&self, kind: RequestKind) -> Result<Answer, Error> {
        // As over HTTP, a JWT is judged at each request, since the pass that it earns would outlast it.
        let token = match self.token == self.password {
            true => self.token.clone(),
            false => self.front.identify(Ok(&self.password), self.visit)?.1,
        };
        let (world, token) = (self.world.clone(), Some(token));
        let is_write = matches!(kind, RequestKind::Write { .. });
        let request = Request {
            nonce: self.nonce.filter(|_| is_write),
            world,
            token,
            address: self.visit.address(),
            kind,
        };
        // The gateway would advise an idempotency key, which this protocol cannot send.
        let reword = |error: Error| {
            match error.code {
            ErrorCode::Unknown if is_write => error.code.because(
                "the write may have committed, or may yet; look at its rows before you send it again",
            ),
            ErrorCode::Unknown => ErrorCode::Unavailable.because("no answer came in time; try again"),
            _ => error,
        }
        };
        match self.front.ask(Box::new(request)).await.map_err(reword)? {
            Answer::Elsewhere(url) => Err(ErrorCode::Elsewhere.because(format!(
                "this node has no copy of that world; connect to the host and port of {url}"
            ))),
            answer => Ok(answer),
        }
    }
}

fn list_columns(schema: &Json) -> Found {
    let text = |json: &Json| json.as_str().unwrap_or_default().to_owned();
    let mut rows = Vec::new();
    for table in schema["tables"].as_array().into_iter().flatten() {
        for (name, ty) in table["columns"].as_object().into_iter().flatten() {
            rows.push(
                (text(&table["name"]), name.clone(), text(ty))
                    .to_packed()
                    .into(),
            );
        }
    }
    let columns = ["table", "column", "type"].map(|name| Field::new(name, Type::String));
    Found {
        columns: columns.into(),
        rows,
        charge: None,
    }
}
