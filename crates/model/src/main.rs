//! Runs the model's scenarios.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use reprise_model::{Flaw, Variant, scenarios, search};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    scenarios: Vec<String>,
    #[arg(long, value_enum, default_value = "a")]
    variant: Variant,
    #[arg(long, value_enum)]
    flaw: Option<Flaw>,
    #[arg(long, default_value = "10")]
    threads: usize,
}

fn main() -> ExitCode {
    let options = Options::parse();
    for scenario in scenarios::all()
        .iter()
        .filter(|it| options.scenarios.iter().any(|name| name == it.name))
    {
        let start = Instant::now();
        let outcome = search(scenario, options.variant, options.flaw, options.threads);
        println!(
            "{} {:?} {} {:.1?}",
            scenario.name,
            options.flaw,
            outcome.states,
            start.elapsed()
        );
        if let Some(failure) = outcome.failure {
            println!("{}FAILS: {}", failure.trace, failure.property);
        }
    }
    ExitCode::SUCCESS
}
