//! `pg_catalog` and `information_schema`, from which tools learn a world's tables.
//!
//! Their queries use far more of SQL than a world's tables allow, but on very few rows. So the whole of
//! PostgreSQL's grammar is parsed here, and a small interpreter runs it over tables that are made from the schema.

mod expression;
mod functions;
mod select;
mod sets;
mod sources;
mod tables;
#[cfg(test)]
mod tests;
mod value;

use std::collections::HashMap;
use std::rc::Rc;

use reprise_node::Outline;
use reprise_query::Lexeme;
use reprise_types::{Bytes, Error, ErrorCode, Field, Type};
use serde_json::Value as Json;
use sqlparser::ast::{Ident, ObjectName, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use tokio::sync::{Semaphore, oneshot};

use self::select::Level;
use self::tables::Catalog;
use self::value::Row;
use crate::limits::{CATALOG_STACK_BYTES, MAX_CATALOG_STEPS, MAX_CATALOG_TOKENS};

type Result<T> = std::result::Result<T, Error>;

/// A query, with all that it may ask about.
pub(super) struct Inquiry {
    pub(super) sql: String,
    /// Without these, it is only described.
    pub(super) arguments: Option<Vec<String>>,
    pub(super) world: String,
    /// As the HTTP API describes it.
    pub(super) schema: Json,
    pub(super) settings: Vec<(String, String)>,
}

/// Turns syntax into closures.
struct Binder {
    catalog: Rc<Catalog>,
    /// The `SELECT` that is being bound, after those that it is inside.
    levels: Vec<Level>,
    /// Each table that the query reads has a slot, which holds its current row. This counts them.
    slots: usize,
    /// A bit for each slot that what has lately been bound reads.
    reads: u128,
    parameters: usize,
}

/// What those closures run in.
struct Context {
    catalog: Rc<Catalog>,
    /// By slot.
    rows: Vec<Row>,
    arguments: Vec<String>,
    patterns: HashMap<String, regex_lite::Regex>,
    steps_left: usize,
}

/// Whether a query is of the catalog, or of no table at all.
pub(super) fn is_asked(lexemes: &[Lexeme]) -> bool {
    let mut sources = lexemes
        .windows(2)
        .filter(|it| it[0].is("FROM") || it[0].is("JOIN"))
        .peekable();
    (lexemes[0].is("SELECT") && sources.peek().is_none())
        || sources.any(|it| tables::is_reserved(&it[1].value))
}

impl Inquiry {
    /// Players take turns, so all of them together can keep only one thread busy. So do administrators.
    pub(super) async fn answer(self, is_administrator: bool) -> Result<(Outline, Vec<Bytes>)> {
        static TURNS: [Semaphore; 2] = [Semaphore::const_new(1), Semaphore::const_new(1)];
        let (turn, (answer, answered)) = (
            TURNS[usize::from(is_administrator)].acquire().await,
            oneshot::channel(),
        );
        let thread = std::thread::Builder::new()
            .name("catalog".into())
            .stack_size(CATALOG_STACK_BYTES);
        _ = crate::spawn_detached(thread, move || drop((answer.send(self.run()), turn)));
        answered
            .await
            .map_err(|_| ErrorCode::Unavailable.because("the catalog could not be read"))?
    }

    fn run(self) -> Result<(Outline, Vec<Bytes>)> {
        if reprise_query::lex(&self.sql)
            .0
            .iter()
            .filter(|it| !it.is(","))
            .count()
            > MAX_CATALOG_TOKENS
        {
            return Err(ErrorCode::TooLarge.because(format!(
                "a query of the catalog has at most {MAX_CATALOG_TOKENS} tokens"
            )));
        }
        let statements = Parser::parse_sql(&PostgreSqlDialect {}, &self.sql).map_err(refusal)?;
        let [Statement::Query(query)] = &statements[..] else {
            return Err(refusal("the catalog can only be read, by SELECT"));
        };
        let catalog = Rc::new(Catalog::new(self.world, &self.schema, self.settings));
        let mut binder = Binder {
            catalog: catalog.clone(),
            levels: Vec::new(),
            slots: 0,
            reads: 0,
            parameters: 0,
        };
        let plan = binder.query(query)?;

        let column =
            |it: &Field| Field::new(&it.name, Type::Option(Box::new(value::shown_as(&it.ty))));
        let outline = Outline {
            parameters: vec![reprise_query::SqlType::Text; binder.parameters],
            columns: plan.columns.iter().map(column).collect(),
        };
        let Some(arguments) = self.arguments else {
            return Ok((outline, Vec::new()));
        };
        let rows = (plan.run)(&mut Context {
            catalog,
            rows: vec![Row::default(); binder.slots],
            arguments,
            patterns: HashMap::new(),
            steps_left: MAX_CATALOG_STEPS,
        })?;
        let rows = rows
            .iter()
            .map(|it| value::pack_row(it, &outline.columns))
            .collect::<Result<_>>()?;
        Ok((outline, rows))
    }
}

impl Context {
    /// A step is about one operation, or eight bytes of memory.
    fn spend(&mut self, steps: usize) -> Result<()> {
        let advice = "the query reads too much of the catalog; ask about fewer tables";
        self.steps_left = self
            .steps_left
            .checked_sub(steps)
            .ok_or_else(|| ErrorCode::QueryTooCostly.because(advice))?;
        Ok(())
    }
}

/// As in PostgreSQL, case matters only within quotes.
fn name_of(ident: &Ident) -> String {
    match ident.quote_style {
        Some(_) => ident.value.clone(),
        None => ident.value.to_ascii_lowercase(),
    }
}

/// The name of a table or a function, without `pg_catalog`.
fn path_of(name: &ObjectName) -> String {
    let parts = name.0.iter().filter_map(|it| it.as_ident().map(name_of));
    Vec::from_iter(parts.filter(|it| it != "pg_catalog")).join(".")
}

fn refusal(problem: impl ToString) -> Error {
    ErrorCode::BadQuery.because(format!("{:.300}", problem.to_string()))
}

fn unsupported(syntax: impl ToString) -> Error {
    refusal(format!(
        "`{:.80}` is not supported in a query of the catalog",
        syntax.to_string()
    ))
}
