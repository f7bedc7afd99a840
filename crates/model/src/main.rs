//! Runs the model: every scenario, which must hold, and then every broken variant, which must fail.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use reprise_model::{Flaw, Scenario, Variant, scenarios, search};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks the model of replication.
#[derive(Parser)]
struct Options {
    /// Search only these, and no broken variants.
    #[arg(value_parser = scenario)]
    scenarios: Vec<Scenario>,
    /// When a change of configuration takes effect. Broken variants are searched only for A.
    #[arg(long, value_enum, default_value = "a")]
    variant: Variant,
    /// Search the protocol without one of its rules, and show what goes wrong.
    #[arg(long, value_enum)]
    flaw: Option<Flaw>,
    /// How many threads to use [default: one for each core].
    #[arg(long)]
    threads: Option<usize>,
}

fn scenario(name: &str) -> Result<Scenario, String> {
    let names: Vec<_> = scenarios::all().iter().map(|it| it.name).collect();
    scenarios::named(name).ok_or_else(|| format!("choose from {}", names.join(", ")))
}

impl Options {
    /// Searches, prints one line, and returns whether the outcome is the one expected.
    fn check(&self, scenario: &Scenario, flaw: Option<Flaw>, should_fail: bool) -> bool {
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        let start = Instant::now();
        let outcome = search(
            scenario,
            self.variant,
            flaw,
            self.threads.unwrap_or_else(cores),
        );

        let flaw = flaw.and_then(|it| it.to_possible_value());
        let verdict = match &outcome.failure {
            None if should_fail => "HOLDS, BUT SHOULD FAIL".to_owned(),
            None => "holds".to_owned(),
            Some(failure) if should_fail => format!("breaks \"{}\"", failure.property),
            Some(failure) => format!("FAILS \"{}\"\n{}", failure.property, failure.trace),
        };
        println!(
            "{:<21}{:<34}{:>10} states {:>6.1} s  {verdict}",
            scenario.name,
            flaw.as_ref().map_or("", |it| it.get_name()),
            outcome.states,
            start.elapsed().as_secs_f64(),
        );
        outcome.failure.is_some() == should_fail
    }
}

fn main() -> ExitCode {
    let options = Options::parse();
    let chosen = match options.flaw.and_then(scenarios::exposing) {
        _ if !options.scenarios.is_empty() => options.scenarios.clone(),
        Some(scenario) => vec![scenario],
        None => scenarios::all(),
    };
    let mut is_sound = true;
    for scenario in &chosen {
        is_sound &= options.check(scenario, options.flaw, false);
    }

    if options.scenarios.is_empty() && options.flaw.is_none() && options.variant == Variant::A {
        for scenario in scenarios::limits() {
            is_sound &= options.check(&scenario, None, true);
        }
        for &flaw in Flaw::value_variants() {
            if let Some(scenario) = scenarios::exposing(flaw) {
                is_sound &= options.check(&scenario, Some(flaw), true);
            }
        }
    }
    if is_sound {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
