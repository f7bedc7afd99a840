//! `INSERT`, `UPDATE` and `DELETE`. As in PostgreSQL, those of one simple query are one transaction, and so are all
//! that are executed before one `Sync`. A world runs a transaction in one step, so they are gathered until then, and
//! are refused wherever a client may expect to read them first or to roll them back.

use reprise_node::RequestKind;
use reprise_query::{Argument, Execution};
use reprise_types::{Error, ErrorCode};

use super::settings::{READ_ONLY, Settings};
use super::statement::{Reader, Statement};
use crate::front::clients::Answer;
use crate::limits::MAX_POSTGRES_BATCH_BYTES;

/// The statements of one simple query, or one prepared statement.
#[derive(Clone, Default)]
pub(super) struct Writes {
    pub(super) sql: String,
    /// The words that acknowledge each, before its number of rows.
    tags: Vec<String>,
}

/// The writes that have been executed, and have yet to be run.
#[derive(Default)]
pub(super) struct Batch {
    /// A statement that is repeated with other arguments is here only once.
    sql: String,
    executions: Vec<Execution>,
    /// For each of those.
    tags: Vec<Vec<String>>,
    bytes: usize,
}

impl Writes {
    pub(super) fn one(verb: &str, sql: &str) -> Self {
        let tag = verb.to_ascii_uppercase().replace("INSERT", "INSERT 0");
        Self {
            sql: sql.to_owned(),
            tags: vec![tag],
        }
    }
}

impl Batch {
    pub(super) fn is_open(&self) -> bool {
        !self.executions.is_empty()
    }

    pub(super) fn add(&mut self, Writes { sql, tags }: &Writes, arguments: Vec<Argument>) {
        let latest = self.executions.last().map(|it| &self.sql[it.span.clone()]);
        if latest != Some(sql) {
            self.sql
                .extend([if self.is_open() { ";\n" } else { "" }, sql]);
        }
        let argument_bytes = arguments.iter().map(|it| size_of_val(it) + it.text.len());
        self.bytes += sql.len() + argument_bytes.sum::<usize>();
        let span = self.sql.len() - sql.len()..self.sql.len();
        self.executions.push(Execution { span, arguments });
        self.tags.push(tags.clone());
    }

    /// Takes the size of the answers that wait for it.
    pub(super) fn check_size(&self, held_bytes: usize) -> Result<(), Error> {
        if self.bytes + held_bytes > MAX_POSTGRES_BATCH_BYTES {
            return Err(ErrorCode::TooLarge.because(format!(
                "a batch is one transaction, and may have {MAX_POSTGRES_BATCH_BYTES} bytes; nothing was changed, so send \
                 fewer rows at a time"
            )));
        }
        Ok(())
    }

    /// Fails if a statement would have to see these writes, or decide on their commit.
    pub(super) fn check_next(&self, statement: &Statement) -> Result<(), Error> {
        let depends =
            statement.gives_rows() || matches!(statement, Statement::Begin | Statement::End { .. });
        if self.is_open() && depends {
            return Err(ErrorCode::BadQuery.because(
                "only other writes may follow a write in one batch; nothing was changed, so send this statement by itself",
            ));
        }
        Ok(())
    }

    /// Returns the acknowledgements of each execution's statements.
    pub(super) async fn commit(self, reader: &Reader<'_>) -> Result<Vec<Vec<String>>, Error> {
        let count = self.executions.len();
        let advise = |error: Error| match error.code {
            ErrorCode::TooLarge | ErrorCode::QueryTooCostly if count > 1 => {
                error.code.because(format!(
                    "these {count} statements are one transaction, so send fewer at a time: {}",
                    error.message
                ))
            }
            _ => error,
        };
        let request = RequestKind::Write {
            sql: self.sql,
            arguments: self.executions,
            key: None,
        };
        let Answer::Json(answer) = reader.ask(request).await.map_err(advise)? else {
            unreachable!("a write is answered in JSON")
        };
        let mut tags = self.tags;
        for (place, tag) in tags.iter_mut().flatten().enumerate() {
            *tag = format!("{tag} {}", answer["affected"][place]);
        }
        Ok(tags)
    }
}

/// For a client that waits for a write's answer, and only then decides whether to commit.
pub(super) fn lacks_sync() -> Error {
    ErrorCode::BadQuery.because(
        "a write is answered when it commits, so follow it with Sync and not only with Flush; nothing was changed",
    )
}

/// Joins the writes of a simple query. They may not come with other statements, which could fail after the commit.
pub(super) fn join(statements: Vec<Statement>) -> Result<Vec<Statement>, Error> {
    if !statements
        .iter()
        .any(|it| matches!(it, Statement::Write(_)))
    {
        return Ok(statements);
    }
    let mut all = Writes::default();
    for statement in statements {
        let Statement::Write(Writes { sql, tags }) = statement else {
            return Err(commits_at_once());
        };
        all.sql.extend([&*sql, ";"]);
        all.tags.extend(tags);
    }
    Ok(vec![Statement::Write(all)])
}

pub(super) fn check_allowed(is_in_transaction: bool, settings: &Settings) -> Result<(), Error> {
    if [READ_ONLY, "transaction_read_only"]
        .iter()
        .any(|it| settings.show(it) == Ok("on"))
    {
        return Err(ErrorCode::Forbidden.because("this session has been set to read only"));
    }
    if is_in_transaction {
        Err(commits_at_once())
    } else {
        Ok(())
    }
}

fn commits_at_once() -> Error {
    ErrorCode::BadQuery.because(
        "a write commits at once, so send it without BEGIN or after ROLLBACK, and turn on your driver's autocommit; \
         several writes in one query are one transaction",
    )
}
