//! A cluster that archives, and its operator at the command line.

use std::process::Command;

use serde_json::Value as Json;

use super::{Stage, json_lines, output, wait_until};

/// Archives often, and takes a snapshot every few thousand transactions.
const EAGER: [&str; 3] = [
    "--archive-interval=50ms",
    "--archive-snapshot-interval=0s",
    "--snapshot-replay-ms=5",
];

/// Someone whose shell says where the cluster and its archive are.
pub(crate) struct Operator {
    variables: Vec<(&'static str, String)>,
}

impl Operator {
    /// Starts nodes that have `variables`, and one world that is named after its module.
    pub(crate) fn with_cluster(
        module: &'static str,
        variables: &[(&'static str, String)],
        node_arguments: &[&str],
    ) -> (Self, Stage) {
        let settings = variables
            .iter()
            .map(|(name, value)| format!("--env={name}={value}"));
        let settings: Vec<_> = settings.collect();
        let mut arguments: Vec<_> = settings.iter().map(String::as_str).collect();
        let flag = |it: &str| it.split('=').next().map(str::to_owned);
        let eager = EAGER
            .iter()
            .filter(|it| node_arguments.iter().all(|own| flag(own) != flag(it)));
        arguments.extend(["--"].iter().chain(eager).chain(node_arguments));
        let stage = Stage::up(module, &[module], &arguments);

        let mut variables = variables.to_vec();
        variables.extend([
            ("REPRISE_URL", stage.urls.join(",")),
            ("REPRISE_TOKEN", stage.token.clone()),
            ("REPRISE_WORLD", module.to_owned()),
        ]);
        (Self { variables }, stage)
    }

    pub(crate) fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        command.envs(self.variables.iter().cloned()).args(arguments);
        command
    }

    /// What a command prints for a person, or its complaint.
    pub(crate) fn reads(&self, arguments: &[&str]) -> Result<String, String> {
        let printed = output(&mut self.command(arguments));
        // It is shown if the test fails.
        eprintln!(
            "$ reprise {}\n{}",
            arguments.join(" "),
            printed.as_ref().unwrap_or_else(|it| it)
        );
        printed
    }

    /// The one object that a command prints for a program.
    #[track_caller]
    pub(crate) fn gets(&self, arguments: &[&str]) -> Json {
        json_lines(&mut self.command(arguments)).remove(0)
    }
}

impl Stage {
    /// Waits until the archive has all that has been acknowledged.
    #[track_caller]
    pub(crate) fn wait_for_archive(&self) {
        let field = |path| {
            let of = |node| self.copy(node, self.world()).pointer(path)?.as_u64();
            self.running().filter_map(of).max()
        };
        let position = field("/position");
        wait_until("the archive", || field("/archive/position") >= position);
    }
}
