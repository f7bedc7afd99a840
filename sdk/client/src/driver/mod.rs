//! [`Client`]: the core, run by a Tokio task over real WebSockets.
//!
//! The task owns everything, and a handle sends it closures. So there are no locks, and a callback
//! may use the client that called it.

mod live_clock;
mod matches;
mod rows;
mod socket;
mod task;

use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use reprise_tls::{Address, Trust};
use reprise_types::input::Invocation;
use reprise_types::protocol::{Freshness, Rows};
use reprise_types::{Data, Error, ErrorCode, Moment, Position, Schema, Signature, json};
use tokio::sync::{mpsc, oneshot};

use crate::own_types::{check_call, find_reducer};
use crate::{Cache, Config, Core, Event, RowChange, Verdict, ViewChange};
pub use live_clock::LiveClock;
pub use matches::Match;
use task::{Command, Task};

/// Makes a call for the schema that the client has, or refuses it.
type Preparation = Box<dyn FnOnce(&Schema) -> Result<Invocation, Error> + Send>;

/// A player's connection to a world. Clones share it, and it closes when the last is dropped.
///
/// Requests are made when a method is called, in that order, whether or not its future is awaited.
#[derive(Clone, Debug)]
pub struct Client {
    commands: mpsc::UnboundedSender<Command>,
    clock: LiveClock,
}

impl Client {
    /// Connects to a world, on the current Tokio runtime.
    pub async fn connect(config: Config, world: &str) -> Result<Self, Error> {
        Self::connect_after(config, world, |_| {}).await
    }

    /// The same, with listeners that `prepare` adds before the first view is asked for.
    pub(crate) async fn connect_after(
        mut config: Config,
        world: &str,
        prepare: impl FnOnce(&Self),
    ) -> Result<Self, Error> {
        let view = std::mem::take(&mut config.view);
        let (client, first_welcome) = Self::start(config, world)?;
        prepare(&client);
        let loaded = (!view.is_empty()).then(|| client.set_view(view));
        first_welcome.await?;
        if let Some(loaded) = loaded {
            loaded.await?;
        }
        Ok(client)
    }

    /// Begins to connect, and leaves [`Config::view`] alone. The future ends at the first welcome, or when none is to be had.
    pub fn start(
        config: Config,
        world: &str,
    ) -> Result<(Self, impl Future<Output = Result<(), Error>> + use<>), Error> {
        config.nodes.iter().try_for_each(|url| socket::check(url))?;
        // It becomes part of a URL, in which any of these would mean something else.
        if world.is_empty()
            || world.contains(|it: char| !it.is_ascii_graphic() || "/?#%".contains(it))
        {
            return Err(
                ErrorCode::Malformed.because(format!("`{world:.64}` is not a world's name"))
            );
        }
        let is_secure = |url: &String| Address::parse(url).is_some_and(|it| it.tls_name.is_some());
        let authority = config.authority.as_deref();
        let trust = Trust::new(authority.filter(|_| config.nodes.iter().any(is_secure)));
        let trust = trust.map_err(|error| ErrorCode::Malformed.because(format!("{error:#}")))?;
        let (commands, inbox) = mpsc::unbounded_channel();
        let (connected, first_welcome) = oneshot::channel();
        let task = Task::new(config, trust, world, connected);
        let clock = task.clock.clone();
        tokio::spawn(task.run(inbox));

        Ok((Self { commands, clock }, async {
            first_welcome.await.map_err(stopped)?
        }))
    }

    /// Runs a reducer once. Its arguments are a tuple, or a struct, in the order that it takes them.
    /// Numbers must be of its own types, so write `1_u32` and not `1`. A reducer that a publish adds is
    /// refused until the client has heard of that publish.
    pub fn call<A: Data>(
        &self,
        reducer: &str,
        arguments: &A,
    ) -> impl Future<Output = Verdict> + use<A> {
        let invocation = Invocation {
            reducer: reducer.to_owned(),
            arguments: arguments.to_packed().into(),
        };
        let given = A::ty();
        self.call_by_schema(Box::new(move |schema| {
            check_call(schema, &invocation, &given).map(|()| invocation)
        }))
    }

    /// Runs a reducer once, with its arguments by name.
    pub fn call_json(
        &self,
        reducer: &str,
        arguments: serde_json::Value,
    ) -> impl Future<Output = Verdict> + use<> {
        let reducer = reducer.to_owned();
        self.call_by_schema(Box::new(move |schema| {
            pack_json(schema, reducer, &arguments)
        }))
    }

    fn call_by_schema(&self, prepare: Preparation) -> impl Future<Output = Verdict> + use<> {
        let verdict = self.ask(move |task, answer| match prepare(task.core.schema()) {
            Ok(invocation) => task.call(invocation, None, answer),
            Err(error) => drop(answer.send(Verdict::Refused(error))),
        });
        async { verdict.await.unwrap_or_else(Verdict::Unknown) }
    }

    /// Runs a reducer once, with packed arguments, and stops trying after `timeout`.
    pub fn invoke(
        &self,
        invocation: Invocation,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Verdict> + use<> {
        let verdict = self.ask(move |task, answer| task.call(invocation, timeout, answer));
        async { verdict.await.unwrap_or_else(Verdict::Unknown) }
    }

    /// Adds live queries to the view. When this is done, their rows are in the cache.
    pub fn subscribe<Queries: IntoIterator<Item: Into<String>>>(
        &self,
        queries: Queries,
    ) -> impl Future<Output = Result<Position, Error>> + use<Queries> {
        self.change_view(ViewChange::Amend {
            add: queries.into_iter().map(Into::into).collect(),
            remove: Vec::new(),
        })
    }

    /// Makes these the whole view, in one step.
    pub fn set_view<Queries: IntoIterator<Item: Into<String>>>(
        &self,
        queries: Queries,
    ) -> impl Future<Output = Result<Position, Error>> + use<Queries> {
        let queries = queries.into_iter().map(Into::into).collect();
        self.change_view(ViewChange::Replace(queries))
    }

    /// Adds and removes live queries, in one step.
    pub fn change_view(
        &self,
        change: ViewChange,
    ) -> impl Future<Output = Result<Position, Error>> + use<> {
        let result = self.ask(|task, answer| task.change_view(change, answer));
        async { result.await? }
    }

    /// Runs a query once. It sees every write that was acknowledged before it began.
    pub fn query(&self, sql: &str) -> impl Future<Output = Result<Rows, Error>> + use<> {
        self.query_with(sql, Freshness::Latest)
    }

    /// Runs a query once, with a choice of how recent its answer must be.
    pub fn query_with(
        &self,
        sql: &str,
        freshness: Freshness,
    ) -> impl Future<Output = Result<Rows, Error>> + use<> {
        let sql = sql.to_owned();
        let result = self.ask(move |task, answer| task.query(sql, freshness, answer));
        async { result.await? }
    }

    /// The round trip and the world's clock. Any thread can read them without waiting for the client's task.
    pub fn clock(&self) -> &LiveClock {
        &self.clock
    }

    /// Looks at the cache, the identity, the token or the position, between two updates.
    /// If `look` panics, so does the future, and the client goes on.
    pub fn read<T: Send + 'static, Look: FnOnce(&Core) -> T + Send + 'static>(
        &self,
        look: Look,
    ) -> impl Future<Output = Result<T, Error>> + use<T, Look> {
        let seen = self.ask(|task, answer| {
            drop(answer.send(panic::catch_unwind(AssertUnwindSafe(|| look(&task.core)))));
        });
        async { Ok(seen.await?.unwrap_or_else(|it| panic::resume_unwind(it))) }
    }

    /// Calls back for each insert, update, delete and event of a table, once the whole update that
    /// brought it is in the cache. It is an error if `T` is not laid out as the table is.
    ///
    /// After an upgrade its columns are found by the names that they have now, as bindings find theirs.
    pub fn on_row<T: Data, Callback: FnMut(RowChange<T>, &Cache) + Send + 'static>(
        &self,
        table: &str,
        mut callback: Callback,
    ) -> impl Future<Output = Result<(), Error>> + use<T, Callback> {
        let table = table.to_owned();
        let checked = self.ask(move |task, answer| {
            let known = rows::table_of(task.core.cache().schema(), &table, &T::ty());
            drop(answer.send(known.map(|known| {
                task.core.rely_on(&known);
                task.listen(move |event, cache| {
                    if matches!(event, Event::Updated { .. }) {
                        (rows::changes_to(cache, &known))
                            .for_each(|change| call_back(|| callback(change, cache)));
                    }
                });
            })));
        });
        async { checked.await? }
    }

    /// Calls back for everything that happens to the client, before any future hears of it.
    pub fn on_event(&self, callback: impl FnMut(&Event, &Cache) + Send + 'static) {
        self.send(|task| task.listen(callback));
    }

    /// For a client in another language: the same, with the whole core as each event left it.
    pub fn observe(&self, callback: impl FnMut(&Event, &Core) + Send + 'static) {
        self.send(|task| task.observe(callback));
    }

    /// For a client in another language: makes requests of the core, whose ends only a callback hears.
    pub fn drive(&self, act: impl FnOnce(&mut Core, Moment) + Send + 'static) {
        self.send(|task| act(&mut task.core, task.clock.moment()));
    }

    /// Ends if the client's task does, which takes a panic or the end of its runtime.
    pub async fn stopped(&self) {
        self.commands.closed().await;
    }

    /// Says goodbye, so that the player leaves the world at once, and waits for that to be sent.
    pub async fn close(&self) {
        let closing = self.ask(|task, answer| drop(answer.send(task.close())));
        if let Ok(Some(socket)) = closing.await {
            drop(socket.await);
        }
    }

    /// If the task has gone, the command is dropped, and with it whatever would have answered.
    fn send(&self, command: impl FnOnce(&mut Task) + Send + 'static) {
        drop(self.commands.send(Box::new(command)));
    }

    fn ask<T: Send + 'static, Ask: FnOnce(&mut Task, oneshot::Sender<T>) + Send + 'static>(
        &self,
        ask: Ask,
    ) -> impl Future<Output = Result<T, Error>> + use<T, Ask> {
        let (answer, answered) = oneshot::channel();
        self.send(|task| ask(task, answer));
        async move { answered.await.map_err(stopped) }
    }
}

fn stopped(_: oneshot::error::RecvError) -> Error {
    ErrorCode::Unknown.because("the client's task has stopped")
}

fn pack_json(
    schema: &Schema,
    reducer: String,
    arguments: &serde_json::Value,
) -> Result<Invocation, Error> {
    let live = find_reducer(schema, &reducer)?;
    let arguments = json::pack_arguments(live, arguments)?;
    Ok(Invocation { reducer, arguments }.signed(Signature::of(live)))
}

/// Runs the game's code. A panic has been reported by its hook, and stops neither the client nor the
/// other callbacks.
pub(crate) fn call_back(callback: impl FnOnce()) {
    drop(panic::catch_unwind(AssertUnwindSafe(callback)));
}
