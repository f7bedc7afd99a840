//! The world's owner, who sets it up beforehand and reads it back afterwards.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use reprise_client::{Client, Verdict};
use reprise_types::{Data, Error};
use tokio::runtime::{Builder, Runtime};

use crate::venue::Venue;

/// Enough of a long job's calls to keep the world busy, and few enough not to swamp it.
const CALLS_IN_FLIGHT: usize = 4;
const ORDERED_CALLS_IN_FLIGHT: usize = 13;
/// The wait after a passing refusal that names none.
const RETRY_MILLIS: u32 = 100;
const PAGE_ROWS: usize = 5000;
/// A world that takes this long over one request will never answer it.
const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Owner {
    client: Client,
    runtime: Runtime,
}

impl Owner {
    pub(crate) fn connect(venue: &Venue) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build()?;
        let config = venue.guest().token(&venue.cluster.token);
        let client = runtime.block_on(Client::connect(config, &venue.world))?;
        Ok(Self { client, runtime })
    }

    /// Commits a call for each set of arguments, in any order.
    pub(crate) fn call_all<A: Data>(
        &self,
        reducer: &str,
        calls: impl IntoIterator<Item = A>,
    ) -> Result<()> {
        let calls = stream::iter(calls).map(|arguments| self.commit(reducer, arguments));
        let all = calls.buffer_unordered(CALLS_IN_FLIGHT).try_collect();
        self.runtime.block_on(all)
    }

    /// Makes a call after each gap, unless many are waiting. Returns whether each committed, or else was refused.
    pub(crate) fn call_in_order<A: Data>(
        &self,
        reducer: &str,
        calls: impl IntoIterator<Item = A>,
        gap: Duration,
    ) -> Result<Vec<bool>> {
        let start = tokio::time::Instant::now();
        let calls = stream::iter((0..).zip(calls)).then(async |(number, arguments)| {
            tokio::time::sleep_until(start + gap * number).await;
            arguments
        });
        let call = async |arguments| match in_time(reducer, self.client.call(reducer, &arguments))
            .await?
        {
            Verdict::Committed { .. } => Ok(true),
            Verdict::Refused(_) => Ok(false),
            verdict => bail!("{reducer} {verdict}"),
        };
        let all = calls.map(&call).buffered(ORDERED_CALLS_IN_FLIGHT);
        self.runtime.block_on(all.try_collect())
    }

    /// Whether a new guest is given this live query.
    pub(crate) fn guest_may_watch(&self, venue: &Venue, sql: &str) -> bool {
        self.runtime.block_on(async {
            let Ok(guest) = Client::connect(venue.guest(), &venue.world).await else {
                return false;
            };
            let is_given = matches!(in_time(sql, guest.set_view([sql])).await, Ok(Ok(_)));
            guest.close().await;
            is_given
        })
    }

    async fn commit(&self, reducer: &str, arguments: impl Data) -> Result<()> {
        loop {
            match in_time(reducer, self.client.call(reducer, &arguments)).await? {
                Verdict::Committed { .. } => return Ok(()),
                Verdict::Refused(error) if error.code.is_transient() => pause_after(&error).await,
                verdict => bail!("{reducer} {verdict}"),
            }
        }
    }

    pub(crate) fn query<T: Data>(&self, sql: &str) -> Result<Vec<T>> {
        let ask = async {
            loop {
                match self.client.query(sql).await {
                    Err(error) if error.code.is_transient() => pause_after(&error).await,
                    answer => return answer,
                }
            }
        };
        let found = self.runtime.block_on(in_time(sql, ask))?;
        let rows = found.with_context(|| sql.to_owned())?.rows;
        Ok((rows.iter().map(|row| T::from_packed(row))).collect::<Result<_, _>>()?)
    }

    /// The rows whose `id` is below `end`, a page at a time. The table must not be changing.
    pub(crate) fn scan<T: Data>(
        &self,
        columns: &str,
        table: &str,
        end: u64,
        id: impl Fn(&T) -> u64,
    ) -> Result<Vec<T>> {
        let mut rows = Vec::new();
        loop {
            let start = rows.last().map_or(0, |row| id(row) + 1);
            let page = self.query(&format!(
                "SELECT {columns} FROM {table} WHERE id >= {start} AND id < {end} \
                 ORDER BY id LIMIT {PAGE_ROWS}"
            ))?;
            if page.is_empty() {
                return Ok(rows);
            }
            rows.extend(page);
        }
    }

    /// What a live query of a table holds, as the client's cache has it.
    pub(crate) fn view<T: Data + Send + 'static>(
        &self,
        table: &'static str,
        sql: &str,
    ) -> Result<Vec<T>> {
        self.runtime.block_on(async {
            in_time(sql, self.client.set_view([sql])).await??;
            let rows = (self.client).read(move |core| Some(core.cache().table(table)?.rows()));
            Ok(rows.await?.context("the table is missing")??)
        })
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.runtime.block_on(self.client.close());
    }
}

async fn pause_after(refusal: &Error) {
    let millis = refusal.retry_after_ms.unwrap_or(RETRY_MILLIS);
    tokio::time::sleep(Duration::from_millis(millis.into())).await;
}

async fn in_time<T>(what: &str, answer: impl Future<Output = T>) -> Result<T> {
    let answer = tokio::time::timeout(TIMEOUT, answer).await;
    answer.with_context(|| format!("no answer to {what}"))
}
