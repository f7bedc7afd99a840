//! `reprise cluster init`: the operator's order that empty nodes are to found a cluster.

use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value as Json, json};

use crate::api::{self, Cluster, Refusal, Repeat, Request};
use crate::output::Output;
use crate::recover::survey;

/// How long the founders have to start, to find each other and to serve.
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(
    after_help = "It exits with 3 if the nodes already have a cluster, and with 1 if it fails.

Example:
  reprise cluster init --url https://a.example.com:7001"
)]
pub(crate) struct Init {
    /// Go ahead although a founder remembers an earlier cluster, whose disks are all gone for good
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    cluster: Cluster,
}

/// The nodes have a cluster that this command did not found. A script can tell that from a failure.
#[derive(Debug)]
pub(crate) struct AlreadyFounded {
    node: String,
}

impl AlreadyFounded {
    pub(crate) const CODE: &str = "already_founded";
    pub(crate) const EXIT_STATUS: u8 = 3;
}

impl fmt::Display for AlreadyFounded {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node = &self.node;
        write!(
            out,
            "nothing was changed: node {node} already has a cluster"
        )
    }
}

impl std::error::Error for AlreadyFounded {}

/// Asks the first founder once. It refuses unless every founder is empty and within its reach.
pub(super) fn order(cluster: &Cluster, url: &str, replace: bool) -> Result<Json, Refusal> {
    let request = Request::post(format!("cluster/init?replace={replace}"), "");
    cluster.send_to(url, &request.if_in_doubt(Repeat::Freely))
}

impl Init {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let founders = output.during("founding the cluster", || self.found())?;
        let text = || format!("founded the cluster on {}", founders.join(", "));
        output.show(&json!({"founders": founders}), text)
    }

    /// Returns the founders' names, once they serve.
    fn found(&self) -> Result<Vec<String>> {
        let give_up_at = Instant::now() + TIMEOUT;
        let (mut may_have_founded, mut was_refused) = (false, false);
        loop {
            let (survey, urls) = survey(&self.cluster, "")?;
            let obstacle = if let Some(holder) = survey.0.iter().find(|it| it.is_founded) {
                if !may_have_founded {
                    let node = survey.name(holder.node).to_string();
                    bail!(AlreadyFounded { node });
                }
                let authority = self.cluster.authority.as_deref();
                match urls
                    .values()
                    .try_for_each(|it| api::health(it, authority).map(drop))
                {
                    Ok(()) => return Ok(survey.nodes().iter().map(|it| it.name.clone()).collect()),
                    Err(refusal) => {
                        format!("the cluster is founded, but does not serve: {refusal}")
                    }
                }
            } else {
                let first = survey.nodes().iter().min_by_key(|it| it.id);
                let first = first.context("none of these nodes was started with --member")?;
                let answer = urls
                    .get(&first.id)
                    .map(|it| order(&self.cluster, it, self.replace));
                may_have_founded |= answer
                    .as_ref()
                    .is_some_and(|it| it.as_ref().err().is_none_or(Refusal::is_in_doubt));
                match answer {
                    None => format!(
                        "nothing was changed: no answer from node {} at {}",
                        first.name, first.url
                    ),
                    Some(Ok(_)) => format!(
                        "node {} has yet to write the founding to its disk",
                        first.name
                    ),
                    Some(Err(refusal)) if refusal.is_transient() => refusal.to_string(),
                    // It may be this command's own founding that is in the way.
                    Some(Err(refusal)) if may_have_founded => refusal.to_string(),
                    // Another order may have come since the survey, which the next one shows.
                    Some(Err(_)) if !std::mem::replace(&mut was_refused, true) => continue,
                    Some(Err(refusal)) => bail!(refusal.after("nothing was changed")),
                }
            };
            ensure!(Instant::now() < give_up_at, obstacle);
            thread::sleep(POLL);
        }
    }
}
