//! The commands that are HTTP requests.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use crate::api::{Refusal, Repeat, Request, Target};
use crate::output::{Output, list, plain, table};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);
/// Twice what a node allows itself. One that is paused is then shown as silent.
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise logs --world meadow --follow")]
pub(crate) struct Logs {
    /// Leave out lines from this position and before
    #[arg(long, default_value_t = 0)]
    after: u64,
    /// Keep showing new lines
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    target: Target,
}

impl Logs {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        loop {
            self.after = show_logs(&self.target, self.after, false, output)?;
            if !self.follow {
                return Ok(());
            }
            thread::sleep(FOLLOW_INTERVAL);
        }
    }
}

/// Shows the lines after a position, and returns the position to go on from.
pub(crate) fn show_logs(
    target: &Target,
    after: u64,
    names_world: bool,
    output: Output,
) -> Result<u64> {
    let answer = target.send(Request::get(format!("logs?after={after}")))?;
    for line in list(&answer["lines"]) {
        let (mut line, mut world) = (line.clone(), String::new());
        if names_world {
            line["world"] = target.world.as_str().into();
            world = format!("{} ", target.world);
        }
        output.show(&line, || {
            let fields = ["position", "level", "reducer", "message"];
            let [position, level, reducer, message] = fields.map(|it| plain(&line[it]));
            format!("{position:>8} {level:<5} {world}{reducer}: {message}")
        })?;
    }
    Ok(after.max(answer["position"].as_u64().unwrap_or(0)))
}

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise status --world meadow")]
pub(crate) struct Status {
    #[command(flatten)]
    target: Target,
}

impl Status {
    /// Fails only if no node answers: one that is down is part of the picture.
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let ask = |url: &String| self.ask(url);
        let urls = self.holders();
        let mut answers: Vec<_> = urls.iter().map(ask).collect();
        if answers.iter().all(Result::is_err) {
            answers.remove(0)?;
        }

        let absent =
            |url, refusal: &dyn ToString| json!({"node": url, "refusal": refusal.to_string()});
        let copies = answers.into_iter().zip(&urls);
        let copies = copies.map(|(answer, url)| answer.unwrap_or_else(|why| absent(url, &why)));
        let copies: Vec<_> = copies.collect();
        if output.json {
            return (copies.iter()).try_for_each(|copy| output.show(copy, String::new));
        }
        let mut columns = vec!["node", "role", "epoch", "revision", "position", "hash"];
        if copies.iter().any(|copy| !copy["refusal"].is_null()) {
            columns.push("refusal");
        }
        let alarms = copies.iter().filter_map(|copy| {
            let (node, alarm) = (plain(&copy["node"]), copy["archive"]["alarm"].as_str()?);
            Some(format!("\n{node}: the archive is failing: {alarm}"))
        });
        output.show(&Value::Null, || {
            table(&columns, &copies) + &String::from_iter(alarms.chain(failures(&copies)))
        })
    }

    /// The HTTP calls that are being tried again. Only the primary knows, so there are none if it cannot be asked.
    pub(crate) fn failing_calls(target: Target) -> Value {
        let status = Self { target };
        let listed = status
            .target
            .send(Request::get("copies"))
            .unwrap_or_default();
        let holders = list(&listed["copies"]).iter().map(|it| plain(&it["url"]));
        let urls = status.target.cluster.urls.iter().cloned().chain(holders);
        let mut answers =
            urls.filter_map(|url| Some(status.ask(&url).ok()?["failing_calls"].take()));
        answers.find(Value::is_array).unwrap_or_else(|| json!([]))
    }

    fn ask(&self, url: &str) -> Result<Value, Refusal> {
        let request = Request::get("status").within(STATUS_TIMEOUT);
        self.target.send_to(url, request)
    }

    /// The nodes that were named. If one of them has no copy, it is asked which nodes do.
    fn holders(&self) -> Vec<String> {
        let (target, named) = (&self.target, &self.target.cluster.urls);
        let is_elsewhere = |url: &&String| self.ask(url).is_err_and(|it| it.is_redirect());
        let guide = named.iter().find(is_elsewhere);
        let listed = guide.and_then(|url| target.send_to(url, Request::get("copies")).ok());
        listed.map_or_else(
            || named.clone(),
            |it| {
                list(&it["copies"])
                    .iter()
                    .map(|copy| plain(&copy["url"]))
                    .collect()
            },
        )
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise failover --world meadow")]
pub(crate) struct Failover {
    #[command(flatten)]
    target: Target,
}

impl Failover {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let advice = "run the command again only if `reprise status` still shows the old primary";
        let request = Request::post("failover", "").if_in_doubt(Repeat::After(advice.to_owned()));
        let answer = self.target.send(request)?;
        let (primary, epoch) = (plain(&answer["primary"]), &answer["epoch"]);
        output.show(&answer, || {
            format!("node {primary} is the primary in epoch {epoch}")
        })
    }
}

/// A line for each repeating timer that keeps failing, and for the oldest HTTP call that does.
fn failures(copies: &[Value]) -> Vec<String> {
    let first = |part: &str| {
        copies
            .iter()
            .map(|it| list(&it[part]))
            .find(|it| !it.is_empty())
    };
    let timers = first("failing_timers")
        .unwrap_or_default()
        .iter()
        .map(|it| {
            let [reducer, count, error] =
                ["reducer", "failures", "error"].map(|key| plain(&it[key]));
            format!("\na repeating timer of `{reducer}` has failed {count} times in a row: {error}")
        });
    let call = first("failing_calls").map(|it| {
        let [to, error] = ["to", "error"].map(|key| plain(&it[0][key]));
        format!("\na call to {to} is being tried again: {error}")
    });
    timers.chain(call).collect()
}
