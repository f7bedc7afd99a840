//! Group commit: each flush takes whatever arrived during the one before, and there is no timer.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::{iter, thread};

use anyhow::{Context, Result};
use reprise_node::ReplicatorEvent;
use reprise_types::Moment;
use reprise_wal::{Log, LogError, Record};

use super::{Ballast, Scrubber};
use crate::front::metrics::LogGauges;
use crate::limits;
use crate::runtime::mailbox::Mailbox;

/// An [`Effect::WriteLog`](reprise_node::Effect::WriteLog).
pub(crate) struct Write {
    pub(crate) number: u64,
    pub(crate) sent_at: Moment,
    pub(crate) records: Vec<Record>,
}

pub(crate) fn write_log(
    mut log: Log,
    ballast: &Ballast,
    writes: &Receiver<Write>,
    replicator: &Mailbox<ReplicatorEvent>,
    scrubber: &Scrubber,
    gauges: &LogGauges,
) -> Result<()> {
    crate::runtime::cores::follow_replicator();
    loop {
        let timeout = match log.is_rewriting() {
            true => limits::LOG_REWRITE_PAUSE,
            false => limits::LOG_IDLE,
        };
        let result = match writes.recv_timeout(timeout) {
            Ok(first) => commit(&mut log, ballast, first, writes, replicator, gauges),
            Err(RecvTimeoutError::Timeout) => upkeep(&mut log),
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        result.context("stopping, since what the disk holds is unknown; check it and restart")?;
        scrubber.attend(&mut log)?;
    }
}

fn commit(
    log: &mut Log,
    ballast: &Ballast,
    first: Write,
    writes: &Receiver<Write>,
    replicator: &Mailbox<ReplicatorEvent>,
    gauges: &LogGauges,
) -> Result<(), LogError> {
    let (before, mut last) = (first.number - 1, first.number);
    for write in iter::once(first).chain(writes.try_iter()) {
        last = write.number;
        gauges.note_wait(write.sent_at);
        log.append(write.records);
    }
    gauges.time_flush(last - before, || sync(log, ballast, replicator))?;
    replicator.post([ReplicatorEvent::Flushed { write: last }]);
    Ok(())
}

/// No one waits for this, so it can wait for room.
fn upkeep(log: &mut Log) -> Result<(), LogError> {
    match log.upkeep() {
        Err(LogError::Full) => Ok(()),
        result => result,
    }
}

fn sync(
    log: &mut Log,
    ballast: &Ballast,
    replicator: &Mailbox<ReplicatorEvent>,
) -> Result<(), LogError> {
    let mut result = ballast.sync(log);
    if matches!(result, Err(LogError::Full)) {
        replicator.post([ReplicatorEvent::DiskFull]);
        tracing::error!("the disk is full; nothing can be logged until there is room");
        while matches!(result, Err(LogError::Full)) {
            thread::sleep(limits::DISK_FULL_RETRY);
            result = ballast.sync(log);
        }
        tracing::info!("the disk is no longer full");
    }
    result
}
