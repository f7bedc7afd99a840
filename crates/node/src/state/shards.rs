//! Reading a snapshot's shards, a few at a time.

use reprise_actor::Pending;
use reprise_snapshot::{ShardJob, ShardRead, SnapshotError};

use crate::host::context::Context;

pub(super) struct Shards {
    waiting: Vec<ShardJob>,
    running: Vec<Pending<Result<ShardRead, SnapshotError>>>,
    done: Vec<ShardRead>,
    error: Option<SnapshotError>,
}

impl Shards {
    pub(super) fn new(waiting: Vec<ShardJob>) -> Self {
        Self {
            waiting,
            running: Vec::new(),
            done: Vec::new(),
            error: None,
        }
    }

    pub(super) fn done(&self) -> usize {
        self.done.len()
    }

    /// Has a result once no job is left running.
    pub(super) fn advance(
        &mut self,
        at_once: usize,
        context: &mut Context<'_>,
    ) -> Option<Result<Vec<ShardRead>, SnapshotError>> {
        self.running.retain(|job| match job.take() {
            Some(Ok(read)) => {
                self.done.push(read);
                false
            }
            Some(Err(error)) => {
                self.error = Some(error);
                self.waiting.clear();
                false
            }
            None => true,
        });
        while self.running.len() < at_once
            && let Some(job) = self.waiting.pop()
        {
            self.running
                .push(context.spawn("read a shard", move || job.run()));
        }

        let finish = || {
            self.error
                .take()
                .map_or_else(|| Ok(std::mem::take(&mut self.done)), Err)
        };
        self.running.is_empty().then(finish)
    }
}
