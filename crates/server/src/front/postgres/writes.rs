//! `INSERT`, `UPDATE` and `DELETE`. They commit at once, so they are refused wherever a client may expect to
//! roll them back. Those of one simple query are one transaction, as in PostgreSQL.

use reprise_node::RequestKind;
use reprise_types::{Error, ErrorCode};

use super::settings::{READ_ONLY, Settings};
use super::statement::{Reader, Statement};
use crate::front::clients::Answer;

/// Statements that are to be one transaction.
#[derive(Clone, Default)]
pub(super) struct Writes {
    pub(super) sql: String,
    /// The words that acknowledge each, before its number of rows.
    tags: Vec<String>,
}

impl Writes {
    pub(super) fn one(verb: &str, sql: &str) -> Self {
        let tag = verb.to_ascii_uppercase().replace("INSERT", "INSERT 0");
        Self {
            sql: sql.to_owned(),
            tags: vec![tag],
        }
    }

    /// Returns the acknowledgement of each statement.
    pub(super) async fn run(
        &self,
        reader: &Reader<'_>,
        arguments: Vec<String>,
    ) -> Result<Vec<String>, Error> {
        let request = RequestKind::Write {
            sql: self.sql.clone(),
            arguments,
            key: None,
        };
        let Answer::Json(answer) = reader.ask(request).await? else {
            unreachable!("a write is answered in JSON")
        };
        let tags = self.tags.iter().enumerate();
        Ok(tags
            .map(|(place, tag)| format!("{tag} {}", answer["affected"][place]))
            .collect())
    }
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
