//! `reprise replay`: what a candidate module would have made of the recorded traffic, and what
//! the work of that traffic goes on.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use reprise_past::{Difference, ReducerReport, Rehearsal, TableReport, Verdict, Work};
use reprise_sandbox::{Profiler, Runtime};
use reprise_types::Bytes;
use serde_json::{Value as Json, json};

use super::live::guarded;
use super::show::{self, FAINT, GOOD, STRONG, count, indent, paint, thousands};
use super::{Passage, flame_graph};
use crate::output::{Output, rows_table};
use crate::publish::read_module;

/// The differences that are shown in full. `--json` has one of each kind for every reducer.
const DIFFERENCES_SHOWN: usize = 3;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise replay --module . --from '1h ago' --expect-same --world meadow --archive backups
  reprise replay --flame-graph slow.html --reducer craft --from '10m ago' --world meadow --archive backups")]
pub(crate) struct Replay {
    /// The candidate: a module's folder, or a built `.wasm` file
    #[arg(long, value_name = "PATH", required_unless_present = "flame_graph")]
    module: Option<PathBuf>,
    /// Write a page with a flame graph of the calls' work: the candidate's, or without --module, as recorded
    #[arg(long, alias = "flamegraph", value_name = "FILE.html")]
    flame_graph: Option<PathBuf>,
    /// Draw only this reducer's calls
    #[arg(long, value_name = "NAME", requires = "flame_graph")]
    reducer: Option<String>,
    /// Go back to the recorded state after each difference, to show only those that the module itself
    /// makes, and none of their consequences
    #[arg(long, requires = "module")]
    isolate: bool,
    /// Exit with 1 if any outcome or table would differ, or cannot be compared, as a gate before publishing
    #[arg(long, requires = "module")]
    expect_same: bool,
    #[command(flatten)]
    passage: Passage,
}

/// The differences have been shown, and only the exit code is left to give.
#[derive(Debug, thiserror::Error)]
#[error("the candidate differs")]
pub(crate) struct Differs;

impl Replay {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let module = self.module.as_ref().map(|it| read_module(it, output));
        let module = module.transpose()?.map(Bytes::from);
        let (mut past, span) = self.passage.open()?;
        let profiler = Profiler::new(self.reducer.clone());
        let runtime = match self.flame_graph {
            Some(_) => Runtime::with_profiler(profiler.clone())?,
            None => past.runtime.clone(),
        };
        match module {
            Some(_) => profiler.switch(true),
            None => past.runtime = runtime.clone(),
        }

        let replay = || match &module {
            Some(module) => (past.rehearse_on(&runtime, span, module, self.isolate)).map(Some),
            None => past.profile(span, &profiler).map(|()| None),
        };
        let rehearsal = output.during("replaying", || guarded("--to", replay))?;

        let mut answer = rehearsal.as_ref().map_or(json!({}), |it| json!(it));
        let mut paragraphs = Vec::from_iter(rehearsal.iter().map(|it| describe(it, self.isolate)));
        if let Some(page) = &self.flame_graph {
            let profile = profiler.profile();
            let which = self.reducer.as_ref().map(|it| format!(" of `{it}`"));
            ensure!(
                profile.calls > 0,
                "no call{} ran in that part of the past, so there is nothing to draw",
                which.unwrap_or_default()
            );
            flame_graph::write_page(&profile, &self.passage.world, page)?;
            answer["profile"] = flame_graph::to_json(&profile);
            paragraphs.push(flame_graph::describe(&profile, page));
        }
        output.show(&answer, || paragraphs.join("\n\n"))?;
        match self.expect_same && rehearsal.is_some_and(|it| !it.is_same()) {
            true => Err(Differs.into()),
            false => Ok(()),
        }
    }
}

fn describe(rehearsal: &Rehearsal, is_isolated: bool) -> String {
    let reducers = Vec::from_iter(rehearsal.reducers.iter().map(reducer_row));
    let mut paragraphs = vec![summary(rehearsal)];
    paragraphs.extend(rows_table(&reducers));

    let shown = rehearsal.differences.iter().take(DIFFERENCES_SHOWN);
    for (place, it) in shown.enumerate() {
        let title = match place {
            0 => "The first difference",
            _ if is_isolated => "Another",
            _ => "Later, and perhaps because of that",
        };
        paragraphs.push(paint(STRONG, format!("{title}: it {}", words(it.verdict))));
        paragraphs.push(indent(&difference(it)));
    }
    if !rehearsal.tables.is_empty() {
        paragraphs.push(paint(STRONG, "How the tables would have ended up"));
        paragraphs.extend(rehearsal.tables.iter().map(|it| indent(&table(it))));
    }
    if rehearsal.differences.len() > 1 && !is_isolated {
        let hint = "One difference leads to others. --isolate shows only the module's own.";
        paragraphs.push(paint(FAINT, hint));
    }
    paragraphs.join("\n\n")
}

fn summary(rehearsal: &Rehearsal) -> String {
    let verdicts = || rehearsal.reducers.values().flat_map(|it| &it.verdicts);
    let total: u64 = verdicts().map(|(_, count)| count).sum();
    let others = verdicts().filter(|(verdict, _)| **verdict != Verdict::Same);
    let finding = match others.map(|(_, count)| count).sum() {
        0 if rehearsal.is_same() => paint(GOOD, "Every outcome and every row would be the same."),
        0 if !rehearsal.differs() => paint(STRONG, "What could be compared would be the same."),
        others => paint(
            STRONG,
            format!("{} would have gone differently.", thousands(others)),
        ),
    };

    let (from, through) = (rehearsal.starts[0], rehearsal.through);
    let total = count(total, "transaction");
    let mut text = format!("Replayed {total}, from position {from} to {through}. {finding}");
    if !rehearsal.uncompared.is_empty() {
        let names = Vec::from_iter(rehearsal.uncompared.iter().map(|it| format!("`{it}`")));
        text += &format!(
            "\nNot compared, being dropped or of another type: {}.",
            names.join(", ")
        );
    }
    for start in &rehearsal.starts[1..] {
        text += &format!("\nAt {start} a module was published, and the candidate began afresh.");
    }
    text
}

fn reducer_row((name, report): (&String, &ReducerReport)) -> Json {
    let others = report
        .verdicts
        .iter()
        .filter(|(it, _)| **it != Verdict::Same);
    let others = others.map(|(it, count)| format!("{} × {}", thousands(*count), words(*it)));
    let (then, now) = (&report.recorded, &report.candidate);
    let shift = |then: Option<String>, now: Option<String>| match (then, now) {
        (Some(then), Some(now)) if then != now => format!("{then} → {now}"),
        (then, now) => then.or(now).unwrap_or_default(),
    };
    let mean = |it| Some(format!("{:.1}", Work::mean_us(it)?));
    let most = |it: &Work| (it.runs > 0).then(|| thousands(it.most_us.into()));
    json!({
        "reducer": name,
        "runs": thousands(then.runs),
        "mean µs": shift(mean(then), mean(now)),
        "most µs": shift(most(then), most(now)),
        "differences": Vec::from_iter(others).join(", "),
    })
}

fn words(verdict: Verdict) -> &'static str {
    match verdict {
        Verdict::Same => "is the same",
        Verdict::NowFails => "now fails",
        Verdict::NowSucceeds => "now succeeds",
        Verdict::OtherAnswer => "answers otherwise",
        Verdict::OtherWrites => "writes otherwise",
        Verdict::OtherRequests => "sends otherwise",
        Verdict::NotRun => "does not run",
        Verdict::Extra => "runs only now",
    }
}

fn difference(difference: &Difference) -> String {
    let sides = [
        ("as recorded", &difference.recorded),
        ("with the candidate", &difference.candidate),
    ];
    let heading = sides
        .iter()
        .find_map(|(_, history_event)| history_event.as_ref())
        .map(show::heading);
    let sides = sides.map(|(label, history_event)| {
        let body = history_event
            .as_ref()
            .map_or("nothing".to_owned(), show::body);
        format!("{}\n{}", paint(FAINT, format!("{label}:")), indent(&body))
    });
    Vec::from_iter(heading.into_iter().chain(sides)).join("\n")
}

fn table(report: &TableReport) -> String {
    let counts = [
        (report.added, "more"),
        (report.removed, "fewer"),
        (report.changed, "changed"),
    ];
    let counts = counts.iter().filter(|(number, _)| *number > 0);
    let counts = counts.map(|(number, how)| format!("{} {how}", count(*number, "row")));
    let examples = Vec::from_iter(report.examples.iter().map(|it| show::change(it, 0))).join("\n");
    let (name, counts) = (
        paint(STRONG, &report.table),
        Vec::from_iter(counts).join(", "),
    );
    format!("{name}: {counts}\n{}", indent(&examples))
}
