//! `reprise restore --all`: many worlds side by side. One that fails holds up only those that exchange messages.

use std::collections::BTreeMap;
use std::sync::{Mutex, mpsc};
use std::thread;

use anyhow::{Result, ensure};
use reprise_types::Escaped;
use serde::Serialize;
use serde_json::json;

use crate::output::{Output, plain};

const HELD_BACK: &str = "it may have exchanged messages with a world that has failed; mend that one, or name it in --except";
const OUTBOXES: &str = "a restored world holds its outbox until `reprise outbox release`";

/// What has come of one world.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Outcome {
    Restored,
    /// It has exchanged messages, so it is left until all such worlds can go back to where they agree.
    RestoredTogether,
    /// It was replayed in a dry run.
    Checked,
    /// The cluster already has a world of its name.
    Live,
    /// It was deleted, and so is restored only by name.
    Deleted,
    /// It never had a module.
    Unopened,
}

/// Works on so many items at a time, and returns the results in order, or the first failure.
pub(super) fn side_by_side<T: Send, R: Send>(
    items: impl IntoIterator<Item = T, IntoIter: Send>,
    jobs: u8,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (items, (sender, results)) = (Mutex::new(items.into_iter().enumerate()), mpsc::channel());
    let next = || items.lock().ok()?.next();
    let job = || {
        while let Some((place, item)) = next() {
            _ = sender.send((place, work(item)));
        }
    };
    thread::scope(|scope| {
        let builder = || thread::Builder::new().stack_size(reprise_server::STACK_BYTES);
        (0..jobs).try_for_each(|_| builder().spawn_scoped(scope, job).map(drop))
    })?;
    BTreeMap::from_iter(results.try_iter())
        .into_values()
        .collect()
}

pub(super) fn restore_each(
    worlds: &[String],
    jobs: u8,
    output: Output,
    restore: impl Fn(&str) -> Result<Outcome> + Sync,
    restore_together: impl FnOnce(&[&str]) -> Result<()>,
) -> Result<()> {
    ensure!(!worlds.is_empty(), "the archive has no worlds");
    let bar = output.bar("restoring worlds", worlds.len() as u64);
    let results = side_by_side(worlds, jobs, |world| {
        let result = restore(world);
        bar.inc(1);
        Ok(result)
    })?;
    bar.finish_and_clear();

    let (mut done, mut failed) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (world, result) in worlds.iter().zip(results) {
        match result {
            Ok(outcome) => done.entry(outcome).or_default().push(world.as_str()),
            Err(error) => _ = failed.insert(world.as_str(), format!("{error:#}")),
        }
    }
    if let Some(group) = done.remove(&Outcome::RestoredTogether) {
        let result = match failed.is_empty() {
            true => restore_together(&group).map_err(|error| format!("{error:#}")),
            false => Err(HELD_BACK.to_owned()),
        };
        match result {
            Ok(()) => _ = done.insert(Outcome::RestoredTogether, group),
            Err(error) => failed.extend(group.into_iter().map(|it| (it, error.clone()))),
        }
    }
    output.show(&json!({"worlds": done, "failed": failed}), || {
        let done = done.iter().map(|(outcome, worlds)| {
            format!(
                "{} ({}): {}",
                plain(&json!(outcome)),
                worlds.len(),
                worlds.join(", ")
            )
        });
        let failed = failed
            .iter()
            .map(|(world, error)| format!("failed: {world}: {error}"));
        let lines = done.chain(failed).map(|it| format!("{}\n", Escaped(&it)));
        String::from_iter(lines) + OUTBOXES
    })?;
    ensure!(
        failed.is_empty(),
        "{} of the worlds have failed; run this again to try only those",
        failed.len()
    );
    Ok(())
}
