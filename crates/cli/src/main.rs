//! The `reprise` binary: a node, a local cluster of them, and the commands that talk to one.

mod access;
mod api;
mod backup;
mod build;
mod call;
mod clocks;
mod cluster;
mod completions;
mod fleet;
mod generate;
mod matches;
mod node;
mod output;
mod outside;
mod past;
mod project;
mod publish;
mod quota;
mod recover;
mod requests;
mod sql;
mod subscribe;
mod tables;
mod text;
mod timers;
mod tokens;
mod verify;
mod worlds;
mod zones;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::output::Output;

#[global_allocator]
static ALLOCATOR: reprise_heap::Allocator = reprise_heap::Allocator;

/// A replicated database for persistent game worlds.
#[derive(Parser)]
#[command(name = "reprise", version)]
#[command(after_help = "To start:
  reprise new meadow

Each command's --help has examples.")]
struct Arguments {
    /// Print results and errors as JSON, one object to a line
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a project: a module, its tests and a page that plays it
    New(project::New),
    /// Run a project on this machine, and publish it again whenever it is saved
    Dev(project::Dev),
    /// Run the tests of a module in TypeScript
    Test(project::Test),
    /// Run one node in the foreground, or list, drain or retire nodes
    Node(Box<node::Command>),
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Build a module, and write it to a file
    Build(build::Build),
    /// Build a module, and create a world with it or upgrade worlds that are being played
    Publish(publish::Publish),
    /// Write typed bindings for a module, and the client that they need
    Generate(generate::Generate),
    /// Run a reducer once
    Call(call::Call),
    /// Run a query, or a shell of them
    Sql(sql::Sql),
    /// Watch live queries until interrupted
    Subscribe(subscribe::Subscribe),
    /// Show what a world's module has logged
    Logs(requests::Logs),
    /// List the timers whose reducers failed, and put them back or drop them
    #[command(subcommand)]
    Timers(timers::Timers),
    /// Choose whose messages a world takes
    #[command(subcommand)]
    Messages(outside::Messages),
    /// Show, hold or release what a world has yet to send
    #[command(subcommand)]
    Outbox(outside::Outbox),
    /// Set or list the texts that a world's reducers can read
    #[command(subcommand)]
    Setting(outside::Settings),
    /// Set or list the secrets of a world's HTTP calls and webhooks
    #[command(subcommand)]
    Secret(outside::Secrets),
    /// Open, close or list the routes by which providers reach a world
    #[command(subcommand)]
    Webhook(outside::Webhooks),
    /// Show each node's copy of a world
    Status(requests::Status),
    /// Show how large a world is, or set how large it may grow
    Quota(quota::Quota),
    /// Make another copy of a world its primary
    Failover(requests::Failover),
    /// Revive worlds that have stopped because two of their copies were harmed
    Recover(recover::Recover),
    /// Take a world back to just before an input that no copy can run, and pause it for a publish
    Rewind(backup::Rewind),
    /// Replay a stopped node's data folder, and check it against the hashes in its log
    Verify(verify::Verify),
    /// List past transactions, with their arguments, outcomes and changes
    History(past::History),
    /// Print every committed change of some tables, in order, for a warehouse
    Changes(past::Changes),
    /// Find the transaction after which a condition began to hold
    Bisect(past::Bisect),
    /// Run recorded traffic against another module, and show what would have differed
    Replay(past::Replay),
    /// List what an archive can bring back
    Backups(backup::Backups),
    /// Make a new world that is as an archived one was
    Restore(backup::Restore),
    /// Make a new world that is as a live one is
    Fork(backup::Fork),
    /// Print a table's rows as JSON lines, JSON or CSV
    Export(tables::Export),
    /// Write CSV or JSON into tables
    Import(tables::Import),
    /// Create, list or delete worlds
    #[command(subcommand)]
    World(fleet::Worlds),
    /// Add, remove or list a world's read copies
    #[command(subcommand)]
    Copy(fleet::Copies),
    /// Issue, list or revoke administrators' tokens
    #[command(subcommand)]
    Token(tokens::Tokens),
    /// Run whole clusters through faults in simulated time, and check every promise
    Sim(reprise_sim::Command),
    /// Print a script that has a shell complete these commands
    Completions(completions::Completions),
}

impl Command {
    fn run(self, output: Output) -> Result<()> {
        match self {
            Self::New(new) => new.run(output),
            Self::Dev(dev) => dev.run(output),
            Self::Test(test) => test.run(),
            Self::Node(node) => node.run(output),
            Self::Cluster(command) => command.run(output),
            Self::Build(build) => build.run(output),
            Self::Publish(publish) => publish.run(output),
            Self::Generate(generate) => generate.run(output),
            Self::Call(call) => call.run(output),
            Self::Sql(sql) => sql.run(output),
            Self::Subscribe(subscribe) => subscribe.run(output),
            Self::Logs(logs) => logs.run(output),
            Self::Timers(command) => command.run(output),
            Self::Messages(command) => command.run(output),
            Self::Outbox(command) => command.run(output),
            Self::Setting(command) => command.run(output),
            Self::Secret(command) => command.run(output),
            Self::Webhook(command) => command.run(output),
            Self::Status(status) => status.run(output),
            Self::Quota(failover) => failover.run(output),
            Self::Failover(failover) => failover.run(output),
            Self::Recover(recover) => recover.run(output),
            Self::Rewind(rewind) => rewind.run(output),
            Self::Verify(verify) => verify.run(output),
            Self::World(command) => command.run(output),
            Self::History(history) => history.run(output),
            Self::Changes(changes) => changes.run(),
            Self::Bisect(bisect) => bisect.run(output),
            Self::Replay(replay) => replay.run(output),
            Self::Backups(backups) => backups.run(output),
            Self::Restore(restore) => restore.run(output),
            Self::Fork(fork) => fork.run(output),
            Self::Export(export) => export.run(),
            Self::Import(import) => import.run(output),
            Self::Copy(command) => command.run(output),
            Self::Token(command) => command.run(output),
            Self::Sim(sim) => {
                sim.module.as_deref().map_or(Ok(()), project::refresh_sdk)?;
                sim.run(output.json)
            }
            Self::Completions(completions) => completions.run(Arguments::command()),
        }
    }
}

fn main() -> ExitCode {
    let errand = match std::env::args_os().nth(1).unwrap_or_default().to_str() {
        Some(reprise_server::COMPILER_ARGUMENT) => Some(reprise_server::compile_for_parent()),
        Some(reprise_server::HISTORIAN_ARGUMENT) => Some(reprise_server::make_page_for_parent()),
        _ => None,
    };
    if let Some(failure) = errand.map(Result::err) {
        return failure.map_or(ExitCode::SUCCESS, |it| Output { json: false }.fail(&it));
    }
    let grammar = project::local::default_to_running_project(Arguments::command());
    let matches = node::read_arguments(grammar);
    let Arguments { json, command } =
        match matches.and_then(|it| Ok(Arguments::from_arg_matches(&it)?)) {
            Ok(arguments) => arguments,
            Err(error) => return Output { json: false }.fail(&error),
        };
    let output = Output { json };
    match command.run(output) {
        Ok(()) => ExitCode::SUCCESS,
        // What failed has been told of already.
        Err(error) if error.is::<reprise_sim::SeedsFailed>() => ExitCode::FAILURE,
        Err(error) if error.is::<verify::Unsound>() => ExitCode::FAILURE,
        Err(error) if error.is::<past::Differs>() => ExitCode::FAILURE,
        Err(error) => output.fail(&error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn examples(command: &clap::Command) -> Vec<String> {
        let help = command.get_after_help().map(ToString::to_string);
        let help = help.unwrap_or_default().replace("\\\n", " ");
        let own = help.lines().filter(|line| line.starts_with("  reprise "));
        let nested = command.get_subcommands().flat_map(examples);
        own.map(str::to_owned).chain(nested).collect()
    }

    #[test]
    fn every_example_in_the_help_is_a_valid_command() {
        let variables = [
            ("REPRISE_URL", "http://localhost"),
            ("REPRISE_WORLD", "meadow"),
        ];
        let variables = variables
            .map(|(name, value)| (name.into(), value.into()))
            .into();
        let grammar = project::local::with_defaults(Arguments::command(), &variables);
        for line in examples(&Arguments::command()) {
            let words = shlex::split(&line).unwrap().into_iter();
            let words = words.take_while(|word| !["<", ">", "|"].contains(&word.as_str()));
            let parsed = grammar.clone().try_get_matches_from(words);
            parsed.unwrap_or_else(|error| panic!("{line}: {error}"));
        }
    }
}
