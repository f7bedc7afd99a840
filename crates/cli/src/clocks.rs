//! `reprise node accept-clocks`: an operator's word that the nodes' clocks are right after a leap.
//!
//! Each node is given this machine's time, and accepts its own clock only if the two agree.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::api::{Cluster, Repeat, Request};
use crate::output::Output;
use crate::recover::{ask_each, survey};

pub(crate) fn accept(cluster: &Cluster, output: Output) -> Result<()> {
    let (survey, urls) = survey(cluster, "")?;
    let silent = BTreeSet::from_iter(survey.silent().iter().map(|it| it.name.clone()));
    let (nodes, urls): (Vec<_>, Vec<_>) = urls.into_iter().unzip();

    let time_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
    let request = Request::post(format!("accept-clock?time_us={time_us}"), "");
    let request = request.if_in_doubt(Repeat::Freely);
    let (mut leaps_s, mut refusals) = (BTreeMap::new(), String::new());
    for (&node, answer) in nodes.iter().zip(ask_each(cluster, &urls, &request)) {
        let name = survey.name(node);
        match answer {
            Ok(answer) => _ = leaps_s.insert(name, answer["leap_s"].as_u64().unwrap_or_default()),
            Err(refusal) => refusals += &format!("\n{name}: {refusal}"),
        }
    }

    let accepted = leaps_s.iter().map(|(name, leap_s)| match leap_s {
        0 => format!("{name}: its clock is right, and had not leapt"),
        _ => format!("{name}: a leap of {leap_s} s is accepted"),
    });
    let untold = silent.iter().map(|name| format!("{name}: no answer"));
    let text = Vec::from_iter(accepted.chain(untold)).join("\n");
    ensure!(
        refusals.is_empty(),
        "not every clock was accepted{refusals}\n{text}"
    );
    output.show(&json!({"leaps_s": leaps_s, "not_told": silent}), || text)
}
