//! `reprise timers`: the timers that a world keeps because their reducers failed.

use anyhow::{Result, bail};
use reprise_types::failed_timers::MAX_TIMERS_PER_REQUEST;
use serde_json::{Value, json};

use crate::api::{Repeat, Request, Target, path_step};
use crate::output::{Output, list, plain, table};

/// How many refusals are spelt out in an error.
const REFUSALS_SHOWN: usize = 20;

#[derive(clap::Subcommand)]
#[command(after_help = "Examples:
  reprise timers list --world meadow
  reprise timers retry --table craft --world meadow
  reprise timers drop 5120 5188 --world meadow")]
pub(crate) enum Timers {
    /// Show each failed timer, with its row and its error
    List {
        /// Only those of this table
        #[arg(long, value_parser = path_step)]
        table: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Put failed timers back into their tables, where they fire again at once
    Retry(Selection),
    /// Forget failed timers, and what their rows held
    Drop(Selection),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true).args(["ids", "table", "all"]))]
pub(crate) struct Selection {
    /// Their ids, as `reprise timers list` shows them
    ids: Vec<u64>,
    /// All those of this table
    #[arg(long, value_parser = path_step)]
    table: Option<String>,
    /// All those of the world
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    target: Target,
}

/// The timers that had failed when a listing began.
struct Listing {
    timers: Vec<Value>,
    /// How many the world has ever had to discard.
    discarded: u64,
}

impl Timers {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        match self {
            Self::List { table, target } => {
                Listing::fetch(&target.pinned()?, table.as_deref())?.show(output)
            }
            Self::Retry(selection) => selection.order("retry", "put back", output),
            Self::Drop(selection) => selection.order("drop", "dropped", output),
        }
    }
}

impl Listing {
    /// It leaves out those that fail meanwhile, so it ends however fast they do.
    fn fetch(target: &Target, table: Option<&str>) -> Result<Self> {
        let filter = table.map_or(String::new(), |it| format!("&table={it}"));
        let (mut timers, mut end) = (Vec::new(), None);
        loop {
            let after = timers.last().map_or(0, id_of);
            let page = target.send(Request::get(format!("failed-timers?after={after}{filter}")))?;
            let end = *end.get_or_insert(page["position"].as_u64().unwrap_or(0));
            let found = list(&page["timers"]).iter().filter(|it| id_of(it) <= end);

            let earlier = timers.len();
            timers.extend(found.cloned());
            if timers.len() == earlier {
                let discarded = page["discarded"].as_u64().unwrap_or(0);
                return Ok(Self { timers, discarded });
            }
        }
    }

    fn show(&self, output: Output) -> Result<()> {
        let Self { timers, discarded } = self;
        output.show(&json!({"timers": timers, "discarded": discarded}), || {
            let mut columns = vec!["id", "table", "reducer", "error", "row"];
            columns.extend(
                timers
                    .iter()
                    .any(|it| !it["obstacle"].is_null())
                    .then_some("obstacle"),
            );
            let listed = match timers.is_empty() {
                true => "no failed timers are kept".to_owned(),
                false => table(&columns, timers),
            };
            match discarded {
                0 => listed,
                _ => format!(
                    "{listed}\nthis world has had to discard {discarded} for lack of room; \
                     `reprise history` may still show their rows"
                ),
            }
        })
    }
}

impl Selection {
    /// Fails if any of the timers could not be dealt with. The others have been by then.
    fn order(self, verb: &str, outcome: &str, output: Output) -> Result<()> {
        let target = self.target.pinned()?;
        let ids = match self.ids.is_empty() {
            true => Vec::from_iter(
                Listing::fetch(&target, self.table.as_deref())?
                    .timers
                    .iter()
                    .map(id_of),
            ),
            false => self.ids,
        };

        let (mut done, mut refused) = (0, Vec::new());
        for ids in ids.chunks(MAX_TIMERS_PER_REQUEST) {
            let request = Request::post(
                format!("failed-timers/{verb}"),
                json!({"ids": ids}).to_string(),
            );
            let answer = target.send_once(request.if_in_doubt(Repeat::Freely))?;
            done += answer["value"]["done"].as_u64().unwrap_or(0);
            refused.extend_from_slice(list(&answer["value"]["refused"]));
        }
        output.show(&json!({"done": done, "refused": refused}), || {
            format!("{outcome} {done} of {} failed timers", ids.len())
        })?;

        if !refused.is_empty() {
            let line = |it: &Value| format!("  {}: {}", it["id"], plain(&it["reason"]));
            let lines = Vec::from_iter(refused.iter().take(REFUSALS_SHOWN).map(line));
            bail!(
                "{} could not be {outcome}:\n{}",
                refused.len(),
                lines.join("\n")
            );
        }
        Ok(())
    }
}

fn id_of(timer: &Value) -> u64 {
    timer["id"].as_u64().unwrap_or(u64::MAX)
}
