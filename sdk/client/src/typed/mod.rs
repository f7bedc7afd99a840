//! What the bindings from `reprise generate` are made of: a [`Client`] with typed tables, reducers
//! and queries. `docs/guide/clients.md` shows them in use.
//!
//! The client's task unpacks each update into tables behind one lock, so any thread can read them
//! without waiting for the task, and sees them all at one position.

mod call;
mod lock;
mod query;
mod table;

use std::any::Any;
use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

pub use reprise_macros::Data;
use reprise_types::Error;

use crate::driver::call_back;
use crate::{Cache, Client, Config, Event, Expected, Layout, RowChange};
pub use call::{Argument, Call, CallError, Caller};
pub use lock::TablesGuard;
use lock::TablesLock;
pub use query::{Column, Condition, Literal, Query};
use table::{Follower, unpack};
pub use table::{Row, Table, Update, key};

/// How many times as many rows a join is asked for again, when repeated rows have used up its limit.
const LIMIT_GROWTH: u64 = 4;

/// A world's tables, as generated.
pub trait Bindings: Default + Send + Sync + 'static {
    /// Has a method for each reducer.
    type Reducers: From<Caller> + Clone;

    /// What the world must have.
    const EXPECTED: Expected;

    /// Gives the update each table in turn.
    fn follow(&mut self, update: &mut Update<'_>);
}

/// Takes the change to a row of any table.
type Callback<Tables> = Box<dyn FnMut(&dyn Any, &Tables) + Send>;

/// A [`Client`] that knows its world's types. Clones share it.
pub struct World<Tables: Bindings> {
    /// Each method runs a reducer once, after this client's earlier calls.
    pub reducers: Tables::Reducers,
    client: Client,
    tables: Arc<TablesLock<Tables>>,
    /// On their way to the client's task.
    new_callbacks: Arc<Mutex<Vec<Callback<Tables>>>>,
}

impl<Tables: Bindings> World<Tables> {
    /// Connects to a world, on the current Tokio runtime.
    pub async fn connect(mut config: Config, name: &str) -> Result<Self, Error> {
        config.expected = Tables::EXPECTED;
        let (tables, new_callbacks) = (Arc::default(), Arc::default());
        let listener = Self::listener(Arc::clone(&tables), Arc::clone(&new_callbacks));
        let client = Client::connect_after(config, name, |it| it.on_event(listener)).await?;
        Ok(Self {
            reducers: Caller::new(client.clone(), None).into(),
            client,
            tables,
            new_callbacks,
        })
    }

    /// The rows in the view. Updates wait until the guard is dropped, so hold it across no `await`.
    /// It may be called again while a guard is held.
    pub fn tables(&self) -> TablesGuard<'_, Tables> {
        self.tables.read()
    }

    /// The reducers, with calls that stop trying after this long.
    pub fn within(&self, timeout: Duration) -> Tables::Reducers {
        Caller::new(self.client.clone(), Some(timeout)).into()
    }

    /// Calls back for each insert, update, delete or event of a table, on the client's task, once
    /// the whole update that brought it is in the tables.
    pub fn on<R: Row>(&self, mut callback: impl FnMut(&RowChange<R>, &Tables) + Send + 'static) {
        let for_any = move |change: &dyn Any, tables: &Tables| {
            if let Some(change) = change.downcast_ref() {
                callback(change, tables);
            }
        };
        let new = self.new_callbacks.lock();
        (new.unwrap_or_else(PoisonError::into_inner)).push(Box::new(for_any));
    }

    /// Runs a query once. It sees every write that was acknowledged before it began.
    pub async fn fetch<R: Row>(&self, mut query: Query<R>) -> Result<Vec<R>, Error> {
        let wanted = query.limit.unwrap_or(u64::MAX);
        loop {
            let found = self.client.query(&query.to_string()).await?;
            let mut rows = Vec::from_iter(&found.rows);
            // SQL gives a row once for each of its partners, and counts every one against the limit.
            if query.join.is_some() {
                let mut seen = BTreeSet::new();
                rows.retain(|row| seen.insert(*row));
            }
            match query.limit {
                Some(asked) if found.rows.len() as u64 == asked && (rows.len() as u64) < wanted => {
                    query.limit = Some(asked * LIMIT_GROWTH);
                }
                _ => {
                    let layout = Layout::new(&R::SHAPE, &found.columns)?;
                    let sql = query.to_string();
                    self.client
                        .read(move |core| {
                            Tables::EXPECTED.check_answer(&sql, Some(&R::SHAPE), core.schema())
                        })
                        .await??;
                    rows.truncate(usize::try_from(wanted).unwrap_or(usize::MAX));
                    return rows.into_iter().map(|row| unpack(&layout, row)).collect();
                }
            }
        }
    }

    fn listener(
        tables: Arc<TablesLock<Tables>>,
        new: Arc<Mutex<Vec<Callback<Tables>>>>,
    ) -> impl FnMut(&Event, &Cache) + Send + use<Tables> {
        let (mut follower, mut callbacks) = (Follower::default(), Vec::new());
        move |event, cache| {
            if !matches!(event, Event::Updated { .. }) {
                return;
            }
            let mut update = follower.start(cache);
            tables.write().follow(&mut update);

            callbacks.append(&mut new.lock().unwrap_or_else(PoisonError::into_inner));
            let tables = tables.read();
            for change in update.finish() {
                (callbacks.iter_mut()).for_each(|it| call_back(|| it(&*change, &tables)));
            }
        }
    }
}

impl<Tables: Bindings> Deref for World<Tables> {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl<Tables: Bindings> Clone for World<Tables> {
    fn clone(&self) -> Self {
        Self {
            reducers: self.reducers.clone(),
            client: self.client.clone(),
            tables: self.tables.clone(),
            new_callbacks: self.new_callbacks.clone(),
        }
    }
}
