//! Whether the nodes' clocks were behind the store's, so that an age would keep writes which came after it.
//!
//! Log that reached the store long after its own time does not show that by itself, since the archive may have been down,
//! or have been copied. But then no heartbeat is late by just as much.

use std::time::Duration;

use anyhow::Result;
use reprise_archive::Archive;
use reprise_types::{LogIndex, Timestamp};

use crate::limits::{MAX_CLOCK_LEAD, RECENT_SEGMENTS};
use crate::recording::batch_of;

/// How far they are known to have been behind, if an input that bears no later time than this came well after it.
pub(crate) fn lag_at(archive: &Archive, time: Timestamp) -> Result<Duration> {
    let early = archive.segments_by(time + MAX_CLOCK_LEAD)?;
    let late = archive.segments(early.last().map_or(LogIndex(0), |it| it.last))?;
    let mut delays = Vec::new();
    for name in late.into_iter().take(RECENT_SEGMENTS) {
        // What follows the point may be damaged, which only the replay can judge.
        let entries = match archive.read(name) {
            Err(error) if !error.may_pass() => break,
            stretch => stretch?.entries,
        };
        let batches = entries.iter().map_while(|it| batch_of(it).ok()).flatten();
        let times = Vec::from_iter(batches.filter(|it| !it.inputs.is_empty()).map(|it| it.time));
        if let Some(kept) = times.iter().rfind(|it| **it <= time) {
            delays.extend(archive.date_of(name)?.map(|it| (*kept, it.since(*kept))));
        }
        if times.last() > Some(&time) {
            break;
        }
    }
    if delays.is_empty() {
        return Ok(Duration::ZERO);
    }
    let (interval, lags) = archive.heartbeat_delays()?;
    let explains = |lag: &Duration| {
        let usual = lag.saturating_sub(MAX_CLOCK_LEAD)..=*lag + interval + MAX_CLOCK_LEAD;
        (delays.iter())
            .any(|(kept, delay)| usual.contains(delay) && *kept + *lag > time + MAX_CLOCK_LEAD)
    };
    Ok(lags.into_iter().filter(explains).max().unwrap_or_default())
}
