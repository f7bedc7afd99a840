//! The checker. It knows the promises, the module's rules and the record, and nothing of the server.
//!
//! Since the module writes down its own serial order, there is none to search for: the check is a
//! replay, and then a look-up for each thing that a client was told.

mod caravans;
mod client;
mod copies;
mod frontier;
mod history;
mod ledger;
mod matches;
mod model;
mod report;
mod restores;
#[cfg(test)]
mod tests;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::ledger::LEDGER;
use crate::limits::RECOVERY;
use crate::record::{
    CARAVANS_FILE, FAULTS_FILE, Line, Log, MATCHES_FOLDER, Note, Time, world_folder,
};
use client::World;
use copies::Copies;
use frontier::Frontier;
use history::History;
pub(crate) use report::{Check, Report};

/// Checks a record, holding one world's part of it in memory at a time.
pub(crate) fn check(folder: &Path) -> Result<Report> {
    let mut report = Report::default();
    let faults = check_faults(&Log::read(&folder.join(FAULTS_FILE))?, &mut report);

    if folder.join(LEDGER).exists() {
        let clients = list(&folder.join(LEDGER), "")?;
        let files = [folder.join(FAULTS_FILE)].into_iter().chain(clients);
        let logs = files.map(|file| Log::read(&file));
        ledger::check(&logs.collect::<Result<Vec<_>>>()?, &mut report);
        return Ok(report);
    }

    if folder.join(CARAVANS_FILE).exists() {
        check_faults(&Log::read(&folder.join(CARAVANS_FILE))?, &mut report);
    }
    if folder.join(MATCHES_FOLDER).exists() {
        for file in list(&folder.join(MATCHES_FOLDER), "")? {
            check_faults(&Log::read(&file)?, &mut report);
        }
    }
    let worlds = list(folder, "world-")?;
    ensure!(!worlds.is_empty(), "{} holds no worlds", folder.display());
    for world in worlds {
        let logs = list(&world, "")?.into_iter().map(|file| Log::read(&file));
        report.source = world.display().to_string();
        let mut faults = faults.clone();
        faults.retain(|line| match line.note {
            Note::Blackout { world: number, .. } => world.ends_with(world_folder(number)),
            _ => true,
        });
        check_world(&logs.collect::<Result<Vec<_>>>()?, &faults, &mut report);
    }
    Ok(report)
}

fn list(folder: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(folder).with_context(|| format!("{}", folder.display()))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

fn check_faults(log: &Log, report: &mut Report) -> Vec<Line> {
    report.source.clone_from(&log.name);
    let faults: Vec<Line> = log.lines().collect();
    faults
        .iter()
        .for_each(|line| check_plain(line.at, &line.note, report));
    faults
}

fn check_world(logs: &[Log], faults: &[Line], report: &mut Report) {
    let source = report.source.clone();
    let world = World {
        history: History::replay(logs, report),
        frontier: Frontier::of(logs),
        blackouts: Copies::check(logs, report).blackouts(faults),
        faults,
    };

    let mut claimed = 0;
    for log in logs {
        report.source.clone_from(&log.name);
        claimed += client::check(log, &world, report);
    }
    report.source = source;
    let acts = world.history.acts.len();
    report.expect(Check::Serial, claimed == acts, || {
        format!("{acts} acts ran, of which clients sent {claimed}")
    });
    report.expect(Check::Liveness, acts > 0, || "no act ever ran".into());
}

/// Checks the notes that speak for themselves.
fn check_plain(at: Time, note: &Note, report: &mut Report) {
    let story = || format!("at {}, {note:?}", seconds(at));
    match note {
        Note::Nonsense(_) => report.expect(Check::Protocol, false, story),
        Note::Ended { complaint, .. } => report.expect(Check::NoCrash, complaint.is_none(), story),
        Note::Awaited { since, came, .. } => {
            // What a client was blocked on may come in the end, and too late.
            let is_in_time = Duration::from_micros(at - since) <= RECOVERY;
            report.expect(Check::Liveness, *came && is_in_time, story);
            report.keep_longest("ms, the longest wait for progress or rest", at - since);
        }
        Note::TriedRevoked { was_accepted, .. } => {
            report.expect(Check::Revocations, !was_accepted, story);
        }
        Note::Intruded { was_let_in, .. } => {
            report.expect(Check::GuestsKeptOut, !was_let_in, story)
        }
        Note::Archived { is_whole } => report.expect(Check::Restores, *is_whole, story),
        Note::Census(census) => caravans::check(census, report),
        Note::MatchStay(stay) => matches::check(stay, report),
        Note::Upgraded { .. } => report.count("editions published", 1),
        Note::Episode(_) => report.count("episodes of faults", 1),
        _ => {}
    }
}

fn seconds(time: Time) -> String {
    format!("{:.4} s", time as f64 / 1e6)
}
