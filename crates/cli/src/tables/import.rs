//! `reprise import`. A file that is too large for one request is sent in parts, which wait out of sight
//! until all have come.

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use super::cells::CellReader;
use super::lines::with_lines;
use super::reader::{Part, Parts};
use super::sources::Source;
use crate::api::{Refusal, Request, Target, path_step};
use crate::output::Output;
use crate::past::show;
use crate::worlds::Worlds;

const NOTHING: &str = "nothing was imported";
/// How many parts may be read before their turn to be sent.
const PARTS_AHEAD: usize = 4;
/// How long a step whose outcome is unknown is repeated under its key. A world answers nothing while it writes a large
/// import, and after a failover the new primary may have to write it again.
const SETTLING_TIMEOUT: Duration = Duration::from_mins(5);

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise import recipe recipes.csv --replace --world meadow
  reprise import --folder static --replace --world 'eu-*'
  reprise import account mended.jsonl --columns gold --world meadow")]
pub(crate) struct Import {
    /// The table. A row takes the place of any that has its primary key, unless it was exported and that row is not as it was then
    #[arg(value_parser = path_step, required_unless_present = "folder")]
    table: Option<String>,
    /// CSV with a header, or JSON objects, in an array or not [default: the standard input]
    file: Option<PathBuf>,
    /// Import every TABLE.csv, TABLE.json and TABLE.jsonl of this folder, as one transaction in each world
    #[arg(long, value_name = "DIR", conflicts_with_all = ["table", "columns", "piecemeal", "allow_empty"])]
    folder: Option<PathBuf>,
    #[command(flatten)]
    cells: CellReader,
    /// Write only these columns, of rows that are there already. The file needs only these and the primary key
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = path_step)]
    #[arg(conflicts_with = "replace")]
    columns: Vec<String>,
    /// Go ahead even where rows have changed since they were exported, and erase those changes
    #[arg(long)]
    overwrite: bool,
    /// Delete the table's other rows in the same transaction
    #[arg(long)]
    replace: bool,
    /// Let --replace empty the table, if the file has no rows
    #[arg(long, requires = "replace")]
    allow_empty: bool,
    /// Make each MiB a transaction of its own, for a file that is too large for one. If this is cut short, those before stay
    #[arg(long, conflicts_with = "replace")]
    piecemeal: bool,
    #[command(flatten)]
    worlds: Worlds,
}

/// An import into one world.
struct Upload<'a> {
    options: &'a Import,
    target: Target,
    schema: Json,
    /// It counts the files of all the worlds.
    bar: &'a ProgressBar,
}

/// What a world says that an import did to its table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counts {
    added: u64,
    changed: u64,
    unchanged: u64,
    deleted: u64,
}

/// The rows that one transaction was to write, and what came of it.
struct Transaction {
    rows: u64,
    answer: Result<Json, Refusal>,
}

impl Import {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let targets = self.worlds.targets().context(NOTHING)?;
        let _copy;
        let sources = match (&self.folder, &self.table) {
            (Some(folder), _) => Source::all_in(folder)?,
            (None, table) => {
                let mut source = Source {
                    table: table.clone().unwrap_or_default(),
                    file: self.file.clone(),
                };
                _copy = match targets.len() > 1 || self.piecemeal {
                    true => source.make_rereadable().context(NOTHING)?,
                    false => None,
                };
                vec![source]
            }
        };

        let bar = output.bar("importing", (targets.len() * sources.len()) as u64);
        let ended = targets.iter().enumerate().try_for_each(|(done, target)| {
            let imported = self
                .begin(target, &bar)
                .context(NOTHING)
                .and_then(|it| it.run(&sources, output, targets.len() > 1));
            let imported = target.unless_expired(imported).map(drop);
            match targets.len() {
                1 => imported,
                all => imported.with_context(|| {
                    format!("stopped at {}, after {done} of {all} worlds", target.world)
                }),
            }
        });
        bar.finish_and_clear();
        ended
    }

    fn begin<'a>(&'a self, target: &Target, bar: &'a ProgressBar) -> Result<Upload<'a>, Refusal> {
        let target = target.pinned()?;
        let schema = target.send(Request::get("schema"))?;
        Ok(Upload {
            options: self,
            target,
            schema,
            bar,
        })
    }
}

impl Upload<'_> {
    fn run(&self, sources: &[Source], output: Output, is_one_of_many: bool) -> Result<()> {
        let mut parts = self.open(&sources[0])?;
        let checks_pieces = self.options.piecemeal && !self.options.overwrite;
        let is_export = checks_pieces && self.open(&sources[0])?.has_stamps().context(NOTHING)?;
        let fills = is_export && self.is_empty(&sources[0]).context(NOTHING)?;
        let mut rows = 0;
        let (mut position, mut counts) = (Json::Null, Some(Counts::default()));
        while position.is_null() || parts.has_more() {
            let first = parts.next_part().with_context(|| imported(rows))?;
            let step = match first.has_stamps {
                // Another world's rows may fill an empty table, but only the first piece finds it so.
                true if fills && rows > 0 => "?was_empty=true&",
                false if is_export => "?is_export=true&",
                _ => "?",
            };
            let transaction =
                match self.options.piecemeal || (sources.len() == 1 && !parts.has_more()) {
                    true => Transaction {
                        rows: first.lines.len() as u64,
                        answer: self.send_part(&sources[0], step, first),
                    },
                    false => self.send_in_parts(sources, first, &mut parts)?,
                };
            let mut answer = transaction
                .answer
                .map_err(|refusal| match refusal.is_in_doubt() {
                    true => refusal.after(&doubt(rows, transaction.rows)),
                    false => refusal.after(&imported(rows)),
                })?;
            position = answer["position"].take();
            counts = counts.and_then(|it| it.plus(&answer["counts"]));
            rows += transaction.rows;
        }

        self.bar.inc(1);
        let world = &self.target.world;
        let mut report = json!({"rows": rows, "position": position, "counts": counts});
        let mut tables = match sources {
            [only] => only.table.clone(),
            _ => show::count(sources.len() as u64, "table"),
        };
        if is_one_of_many {
            report["world"] = json!(world);
            tables = format!("{tables} of {world}");
        }
        let (rows, counts) = (
            show::count(rows, "row"),
            counts.map(Counts::describe).unwrap_or_default(),
        );
        self.bar.suspend(|| {
            output.show(&report, || {
                format!("imported {rows} into {tables} at position {position}{counts}")
            })
        })
    }

    fn is_empty(&self, source: &Source) -> Result<bool> {
        let count = format!("SELECT COUNT(*) FROM \"{}\"", source.table);
        let answer = self.target.send(Request::post("sql", count).repeatable())?;
        Ok(answer["rows"][0]["count"] == 0)
    }

    fn open(&self, source: &Source) -> Result<Parts> {
        let cells = CellReader {
            is_piecemeal: self.options.piecemeal,
            ..self.options.cells
        };
        source
            .open(&self.schema, cells)
            .map(Parts::new)
            .context(NOTHING)
    }

    /// It fails if a part does. Only the last step writes any rows. `first` and `parts` are of the first source.
    fn send_in_parts(
        &self,
        sources: &[Source],
        first: Part,
        parts: &mut Parts,
    ) -> Result<Transaction> {
        let (id, (queue, queued)) = (rand::random::<u128>(), mpsc::sync_channel(PARTS_AHEAD));
        let staged = thread::scope(|scope| {
            let sender = scope.spawn(move || {
                queued.into_iter().try_fold(0, |sent, (source, part)| {
                    self.send_part(source, &format!("/part?id={id}&after={sent}&"), part)
                        .map(|_| sent + 1)
                        .map_err(|it| it.after(&format!("{NOTHING}: table `{}`", source.table)))
                })
            });
            let lines = self.read_parts(sources, (first, parts), queue);
            let sent = sender.join().expect("sending does not panic")?;
            anyhow::Ok((sent, lines?))
        });
        // If this is lost too, the parts expire.
        let (sent, lines) = staged.inspect_err(|_| {
            _ = self.send(&sources[0], &format!("/discard?id={id}&"), Vec::new())
        })?;
        let answer = self.send(
            &sources[0],
            &format!("/apply?id={id}&after={sent}&"),
            Vec::new(),
        );
        Ok(Transaction {
            rows: lines.iter().map(|it| it.1.len() as u64).sum(),
            answer: answer.map_err(|it| it.reworded(|message| with_lines(message, &lines))),
        })
    }

    /// Queues every part of every source, and returns the lines of each table's rows.
    fn read_parts<'s>(
        &self,
        sources: &'s [Source],
        (first, parts): (Part, &mut Parts),
        queue: mpsc::SyncSender<(&'s Source, Part)>,
    ) -> Result<Vec<(&'s str, Vec<u64>)>> {
        let (mut next, mut tables) = (Some(first), Vec::new());
        for source in sources {
            if next.is_none() {
                self.bar.inc(1);
                *parts = self.open(source)?;
                next = Some(parts.next_part().context(NOTHING)?);
            }
            let mut lines = Vec::new();
            while let Some(part) = next {
                lines.extend(&part.lines);
                queue.send((source, part)).ok().context(NOTHING)?;
                self.bar
                    .set_message(format!("importing {}: {} rows", source.table, lines.len()));
                next = parts
                    .has_more()
                    .then(|| parts.next_part())
                    .transpose()
                    .context(NOTHING)?;
            }
            tables.push((source.table.as_str(), lines));
        }
        Ok(tables)
    }

    fn send_part(
        &self,
        source: &Source,
        step: &str,
        Part { text, lines, .. }: Part,
    ) -> Result<Json, Refusal> {
        let answer = self.send(source, step, text);
        answer.map_err(|it| it.reworded(|message| with_lines(message, &[(&source.table, lines)])))
    }

    /// `step` ends where a query parameter may follow.
    fn send(&self, source: &Source, step: &str, body: Vec<u8>) -> Result<Json, Refusal> {
        let options = self.options;
        let mut path = format!("import/{}{step}replace={}", source.table, options.replace);
        path.extend(options.allow_empty.then_some("&allow_empty=true"));
        path.extend(options.overwrite.then_some("&overwrite=true"));
        path.extend(
            (!options.columns.is_empty())
                .then(|| format!("&columns={}", options.columns.join(","))),
        );
        // Only the whole import can say which rows are in doubt.
        let request = Request::post(path, body).repeatable();
        (self.target).send_once(request.settled_within(SETTLING_TIMEOUT))
    }
}

impl Counts {
    /// A world gives no counts until its cluster has reached revision 6.
    fn plus(self, answered: &Json) -> Option<Self> {
        let more = Self::deserialize(answered).ok()?;
        Some(Self {
            added: self.added + more.added,
            changed: self.changed + more.changed,
            unchanged: self.unchanged + more.unchanged,
            deleted: self.deleted + more.deleted,
        })
    }

    fn describe(self) -> String {
        let Self {
            added,
            changed,
            unchanged,
            deleted,
        } = self;
        format!(": {added} added, {changed} changed, {unchanged} unchanged, {deleted} deleted")
    }
}

/// What is known to have gone in before an error.
fn imported(rows: u64) -> String {
    match rows {
        0 => NOTHING.to_owned(),
        _ => format!("the first {rows} rows were imported"),
    }
}

fn doubt(rows: u64, unsettled: u64) -> String {
    let unsettled = show::count(unsettled, "row");
    let which = match rows {
        0 => format!("the first {unsettled}"),
        _ => format!("the first {rows} rows were imported, and the next {unsettled}"),
    };
    format!(
        "{which} may or may not have been imported, or may yet be; it is safe to import the file \
         again if each row has its key, and otherwise look at the table first"
    )
}
