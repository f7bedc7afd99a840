//! `reprise bisect`: the transaction after which a condition began to hold.

use anyhow::{Result, bail};
use reprise_past::{Bisection, Condition, Finding, HistoryEvent};
use serde_json::{Value as Json, json};

use super::Passage;
use super::live::guarded;
use super::show::{self, FAINT, STRONG, count, indent, paint};
use crate::output::{Output, rows_table};

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise bisect --until 'SELECT * FROM purse WHERE gold > 1000000' --world meadow --archive backups")]
pub(crate) struct Bisect {
    /// The condition: a SELECT that finds a row, or whose count or sum is not zero
    #[arg(long, value_name = "SQL")]
    until: String,
    /// Look instead for the first change in the query's answer, as of a total that should be constant
    #[arg(long)]
    changes: bool,
    /// Test every state from the start, so as not to miss a condition that held only for a while
    #[arg(long)]
    thorough: bool,
    #[command(flatten)]
    passage: Passage,
}

impl Bisect {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let (past, span) = self.passage.open()?;
        let condition = Condition {
            sql: self.until,
            is_change: self.changes,
            is_thorough: self.thorough,
        };
        let search = || guarded("--to", || past.bisect(span, &condition));
        let bisection = output.during("searching", search)?;
        let from = bisection.from;
        match &bisection.finding {
            Finding::Culprit {
                history_event,
                answer,
            } => {
                let json = json!({
                    "position": history_event.position,
                    "transaction": history_event.to_json(),
                    "rows": answer,
                    "from": from,
                    "tests": bisection.tests,
                    "exhaustive": bisection.is_exhaustive,
                });
                output.show(&json, || {
                    accuse(&bisection, history_event, answer, &self.passage.world)
                })
            }
            Finding::Always => bail!("it already held at position {from}, where the search began"),
            Finding::Never { through } if bisection.is_exhaustive => {
                bail!("it never held from position {from} to {through}")
            }
            Finding::Never { through } => bail!(
                "it held at none of {} from position {from} to {through}; --thorough tests them all",
                count(bisection.tests, "sampled state")
            ),
        }
    }
}

fn accuse(
    bisection: &Bisection,
    history_event: &HistoryEvent,
    answer: &[Json],
    world: &str,
) -> String {
    let (position, from) = (history_event.position, bisection.from);
    let tests = count(bisection.tests, "test");
    let certainty = match bisection.is_exhaustive {
        true => format!("It had never held since position {from} ({tests})."),
        false => {
            format!("It was false just before ({tests}). --thorough looks for an earlier time.")
        }
    };
    let answer = rows_table(answer).unwrap_or_else(|| "no rows".to_owned());
    let before = position.0.saturating_sub(1);
    let paragraphs = [
        paint(
            STRONG,
            format!("The condition began to hold at position {position}:"),
        ),
        indent(&show::history_event(&history_event.to_json())),
        "The query then gave:".to_owned(),
        indent(&answer),
        certainty,
        paint(
            FAINT,
            format!(
                "See how it came about:  reprise history -w {world} --to {position}\n\
                 Try a fix against it:   reprise replay -w {world} --module PATH\n\
                 Go back to before it:   reprise restore -w {world} --at {before} --as NEW"
            ),
        ),
    ];
    paragraphs.join("\n\n")
}
