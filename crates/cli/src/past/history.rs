//! `reprise history`: transactions, with their arguments, outcomes and changes.

use std::ops::ControlFlow;

use anyhow::Result;
use reprise_past::{Filter, HistoryEvent, RowPattern};
use reprise_types::Identity;

use super::live::guarded;
use super::{Passage, show};
use crate::output::Output;

const USUAL_LIMIT: usize = 20;

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise history --world meadow --row item:id=7 --from '1h ago' --archive backups")]
pub(crate) struct History {
    /// Only those of this identity, or of `owner` or `timer`
    #[arg(long, value_name = "IDENTITY", value_parser = identity)]
    caller: Option<Identity>,
    /// Only those of this reducer
    #[arg(long, value_name = "NAME")]
    reducer: Option<String>,
    /// Only those that wrote such a row: `item`, `item:id=7` or `vein:chunk=3,ore_left=0`
    #[arg(long, value_name = "TABLE[:COLUMN=VALUE,…]")]
    row: Option<RowPattern>,
    /// Only those that failed
    #[arg(long)]
    failed: bool,
    /// How many: the first after --from, or else the last [default: all after --from, or else 20]
    #[arg(long, short = 'n', value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    #[command(flatten)]
    passage: Passage,
}

impl History {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (past, span) = self.passage.open()?;
        let filter = Filter {
            caller: self.caller,
            reducer: self.reducer,
            row: self.row,
            has_failed: self.failed,
        };
        let (limit, mut shown) = (self.limit.map(|it| it as usize), 0);
        let mut print = |history_event: HistoryEvent| {
            let history_event = history_event.to_json();
            output.show(&history_event, || {
                show::history_event(&history_event) + "\n"
            })?;
            shown += 1;
            Ok(match Some(shown) == limit {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            })
        };

        if span.from.is_some() {
            guarded("--to", || past.history(span, &filter, print))?;
        } else {
            let count = limit.unwrap_or(USUAL_LIMIT);
            let latest = || guarded("--to", || past.latest(span, &filter, count));
            let latest = output.during("replaying", latest)?;
            latest
                .into_iter()
                .try_for_each(|history_event| print(history_event).map(drop))?;
        }
        if shown == 0 && !output.json {
            eprintln!("no such transaction is recorded");
        }
        Ok(())
    }
}

fn identity(text: &str) -> Result<Identity, &'static str> {
    match text {
        "owner" => Ok(Identity::OWNER),
        "timer" => Ok(Identity::WORLD),
        _ => Identity::parse(text).ok_or("an identity is 32 hexadecimal digits"),
    }
}
