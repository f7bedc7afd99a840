//! `reprise sql`: one query, or a shell with history, completion and the world's tables.

mod script;

use std::collections::BTreeSet;
use std::io::{self, BufRead, IsTerminal};
use std::ops::ControlFlow;
use std::{env, fs};

use anyhow::{Context as _, Result, bail, ensure};
use rustyline::completion::{Completer, extract_word};
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::{Context, Editor, Helper, Highlighter, Hinter, Validator};
use serde_json::{Value, json};

use self::script::Script;
use crate::api::{Request, Target};
use crate::call::idempotency_key;
use crate::output::{Output, list, plain, rows_table, table};
use crate::past::live::state_at;
use crate::past::{Namesakes, Source, only_with_at, point, show};
use crate::text::decoded;
use reprise_past::Point;

const HELP: &str = "Type a statement and end it with a semicolon, or:
  .tables      list the tables and their columns
  .reducers    list the reducers
  .quit        leave, as Ctrl-D does";
/// How much of a statement is quoted, to tell it from the others of a script.
const QUOTED_CHARS: usize = 200;
const COMMANDS: [&str; 4] = ["tables", "reducers", "quit", "help"];
const KEYWORDS: &str = "SELECT FROM WHERE JOIN ON AND OR NOT IN BETWEEN ORDER BY DESC LIMIT OFFSET \
                        COUNT SUM INSERT INTO VALUES UPDATE SET DELETE .tables .reducers .quit .help";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise sql 'SELECT COUNT(*) FROM player' --world meadow
  reprise sql --world meadow
  reprise sql 'UPDATE player SET gold = gold + 50 WHERE id = 7' --world meadow
  reprise sql 'SELECT * FROM player' --at '15m ago' --archive backups
  reprise sql --json < queries.sql")]
#[command(mut_arg("urls", |it| it.required(false).required_unless_present("at")))]
#[command(mut_args(only_with_at))]
pub(crate) struct Sql {
    /// A SELECT, or INSERTs, UPDATEs and DELETEs that are to be one transaction. Without any, this is a shell, or runs the queries of its standard input
    query: Option<String>,
    /// Writes with the same key run once between them
    #[arg(long, value_parser = idempotency_key, requires = "query", conflicts_with = "at")]
    key: Option<String>,
    /// Read the node's own copy as it is, which may lack the latest writes
    #[arg(long)]
    local: bool,
    /// Ask the past instead of the cluster: a position, `latest`, a time in UTC, or an age (`15m ago`)
    #[arg(long, value_name = "POINT", value_parser = point, conflicts_with = "local")]
    #[arg(requires = "query")]
    at: Option<Point>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

/// What Tab can complete: the keywords, and the names of tables and columns.
#[derive(Helper, Highlighter, Hinter, Validator)]
struct Words(BTreeSet<String>);

impl Sql {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        if self.at.is_none() {
            self.source.check_unmeant()?;
        }
        match &self.query {
            Some(query) => self.execute(query, output),
            None if io::stdin().is_terminal() => self.converse(output),
            None => self.run_script(output),
        }
    }

    /// It stops at its first mistake.
    fn run_script(&self, output: Output) -> Result<()> {
        let (mut input, mut script) = (decoded(io::stdin().lock()), Script::default());
        loop {
            let mut line = String::new();
            if input
                .read_line(&mut line)
                .context("cannot read the queries")?
                == 0
            {
                return script
                    .finish()?
                    .map_or(Ok(()), |query| self.execute(&query, output));
            }
            if self.take_line(&line, &mut script, output)?.is_break() {
                return Ok(());
            }
        }
    }

    fn converse(&self, output: Output) -> Result<()> {
        let mut editor = Editor::<Words, FileHistory>::new()?;
        editor.set_helper(Some(Words::of(&self.schema()?)));
        let history = env::home_dir().map(|home| home.join(".local/state/reprise/sql_history"));
        // A shell without a history is still of use.
        if let Some(path) = &history {
            _ = path.parent().map(fs::create_dir_all);
            _ = editor.load_history(path);
        }

        println!("{HELP}");
        let mut script = Script::default();
        loop {
            let mark = if script.is_empty() { ">" } else { "…" };
            let line = match editor.readline(&format!("{}{mark} ", self.target.world)) {
                Err(ReadlineError::Interrupted) => {
                    script = Script::default();
                    continue;
                }
                Err(ReadlineError::Eof) => return Ok(()),
                line => line?,
            };
            editor.add_history_entry(&line)?;
            _ = history.as_ref().map(|path| editor.append_history(path));
            match self.take_line(&(line + "\n"), &mut script, output) {
                Ok(ControlFlow::Break(())) => return Ok(()),
                Ok(ControlFlow::Continue(())) => {}
                Err(error) => {
                    script = Script::default();
                    output.fail(&error);
                }
            }
        }
    }

    /// Runs whatever the line completes.
    fn take_line(
        &self,
        line: &str,
        script: &mut Script,
        output: Output,
    ) -> Result<ControlFlow<()>> {
        let command = script.command_in(line);
        let queries = match command {
            // Someone who is typing may look something up half way through a statement, or give it up.
            Some(_) if io::stdin().is_terminal() => Vec::new(),
            Some(_) => Vec::from_iter(script.finish()?),
            None => script.push(line)?,
        };
        queries
            .iter()
            .try_for_each(|query| self.execute(query, output))?;
        match command {
            None => {}
            Some("quit") => return Ok(ControlFlow::Break(())),
            Some("help") => output.show(&json!(HELP), || HELP.to_owned())?,
            Some("tables") => self.describe("tables", &["name", "columns"], output)?,
            Some("reducers") => {
                self.describe(
                    "reducers",
                    &["name", "trigger", "parameters", "returns"],
                    output,
                )?;
            }
            Some(word) => bail!("there is no `.{word}`; try `.help`"),
        }
        Ok(ControlFlow::Continue(()))
    }

    fn execute(&self, sql: &str, output: Output) -> Result<()> {
        if !reprise_query::is_write(sql) {
            return self.select(sql, output);
        }
        ensure!(
            self.at.is_none(),
            "the past cannot be changed; leave out --at"
        );
        let context = self.query.is_none().then(|| {
            format!(
                "`{:.QUOTED_CHARS$}` is in doubt, and nothing before it is; give it alone, as the argument of \
                 `reprise sql`",
                sql.trim()
            )
        });
        let request = Request::post("sql", sql).in_context(context);
        let answer = (self.target.pinned()?).send_by_key(request, self.key.as_deref())?;
        output.show(&answer, || {
            let counts = list(&answer["affected"])
                .iter()
                .map(|it| show::count(it.as_u64().unwrap_or(0), "row"));
            format!(
                "wrote {} at position {}",
                Vec::from_iter(counts).join(", then "),
                answer["position"]
            )
        })
    }

    fn select(&self, query: &str, output: Output) -> Result<()> {
        let answer = if let Some(point) = self.at {
            let past = (self.source).open(&self.target.world, Namesakes::TakeLatest(point))?;
            reprise_types::json::from_rows(&state_at(&past, point, &self.target)?.query(query)?)?
        } else {
            let freshness = if self.local { "local" } else { "latest" };
            let request = Request::post(format!("sql?freshness={freshness}"), query);
            self.target.send(request.repeatable())?
        };
        output.show(&answer, || {
            let (rows, position) = (list(&answer["rows"]), &answer["position"]);
            let Some(table) = rows_table(rows) else {
                return format!("no rows at position {position}");
            };
            let count = show::count(rows.len() as u64, "row");
            format!("{table}\n{count} at position {position}")
        })
    }

    fn schema(&self) -> Result<Value> {
        Ok(self.target.send(Request::get("schema"))?)
    }

    fn describe(&self, part: &str, columns: &[&str], output: Output) -> Result<()> {
        let items = self.schema()?[part].take();
        output.show(&items, || {
            let row = |item: &Value| columns.iter().map(|&it| (it, cell(&item[it]))).collect();
            table(columns, &Vec::from_iter(list(&items).iter().map(row)))
        })
    }
}

/// Shows an object of names and types as a list.
fn cell(value: &Value) -> String {
    let Some(fields) = value.as_object() else {
        return plain(value);
    };
    let fields = fields
        .iter()
        .map(|(name, ty)| format!("{name}: {}", plain(ty)));
    Vec::from_iter(fields).join(", ")
}

impl Words {
    fn of(schema: &Value) -> Self {
        let mut words: BTreeSet<_> = KEYWORDS.split_whitespace().map(str::to_owned).collect();
        for table in list(&schema["tables"]) {
            words.insert(plain(&table["name"]));
            words.extend(
                table["columns"]
                    .as_object()
                    .into_iter()
                    .flat_map(|it| it.keys().cloned()),
            );
        }
        Self(words)
    }
}

impl Completer for Words {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        end: usize,
        _: &Context<'_>,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        let (start, typed) = match line.starts_with('.') {
            true => (0, &line[..end]),
            false => extract_word(line, end, None, |it| !it.is_alphanumeric() && it != '_'),
        };
        let fits = |word: &&String| word.to_lowercase().starts_with(&typed.to_lowercase());
        Ok((start, self.0.iter().filter(fits).cloned().collect()))
    }
}
