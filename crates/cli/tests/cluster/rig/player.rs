//! The Rust client, for tests that read from top to bottom.

use std::sync::{Arc, LazyLock, Mutex, mpsc};

use reprise_client::{Cache, Client, Config, Core, Event, RowChange, Verdict};
use reprise_types::{Data, Identity};
use tokio::runtime::{Builder, Runtime};

use super::{PATIENCE, Stage, find};

pub(super) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(2).enable_all().build().unwrap()
});

#[track_caller]
pub(crate) fn finish<T>(work: impl Future<Output = T>) -> T {
    let bounded = async { tokio::time::timeout(PATIENCE, work).await };
    RUNTIME.block_on(bounded).expect("a client is answered")
}

pub(crate) struct Player {
    pub(crate) client: Client,
    pub(crate) identity: Identity,
    pub(crate) token: String,
    events: Record<Event>,
}

/// What a callback has been given so far.
pub(crate) struct Record<T>(Arc<Mutex<Vec<T>>>);

impl<T: Clone> Record<T> {
    fn new() -> (Self, impl Fn(T)) {
        let items = Arc::new(Mutex::new(Vec::new()));
        (Self(items.clone()), move |item| {
            items.lock().unwrap().push(item);
        })
    }

    pub(crate) fn so_far(&self) -> Vec<T> {
        self.0.lock().unwrap().clone()
    }
}

impl Player {
    /// A guest who starts at this node, and may move to the others.
    pub(crate) fn starting_at(stage: &Stage, node: usize) -> Self {
        Self::connect(&stage.guest_at(node), stage.world())
    }

    /// A guest who uses this node and no other.
    pub(crate) fn bound_to(stage: &Stage, node: usize) -> Self {
        let mut config = stage.guest_at(node);
        config.discover = false;
        Self::connect(&config, stage.world())
    }

    pub(crate) fn connect(config: &Config, world: &str) -> Self {
        let attempt = || match finish(Client::connect(config.clone(), world)) {
            Err(error) if error.code.is_transient() => None,
            result => Some(result.unwrap()),
        };
        let client = find("a welcome", attempt);
        let (events, note) = Record::new();
        client.on_event(move |event, _| note(event.clone()));

        let credentials = |core: &Core| (core.identity(), core.token().map(str::to_owned));
        let (identity, token) = finish(client.read(credentials)).unwrap();
        Self {
            client,
            identity: identity.unwrap(),
            token: token.unwrap(),
            events,
        }
    }

    /// Calls until the reducer runs, or is refused for good.
    #[track_caller]
    pub(crate) fn call(&self, reducer: &str, arguments: &impl Data) -> Verdict {
        find("a verdict", || {
            match finish(self.client.call(reducer, arguments)) {
                Verdict::Refused(error) if error.code.is_transient() => None,
                verdict => Some(verdict),
            }
        })
    }

    /// The value of a call that must commit.
    #[track_caller]
    pub(crate) fn run<T: Data>(&self, reducer: &str, arguments: &impl Data) -> T {
        let verdict = self.call(reducer, arguments);
        (verdict.value()).unwrap_or_else(|| panic!("{reducer}: {verdict}"))
    }

    #[track_caller]
    pub(crate) fn watch(&self, queries: &[&str]) {
        finish(self.client.set_view(queries.iter().copied())).unwrap();
    }

    /// The table's rows in the cache, in order of their packed bytes.
    pub(crate) fn sees<T: Data + Send + 'static>(&self, table: &'static str) -> Vec<T> {
        finish(self.client.read(move |core| cached(core.cache(), table))).unwrap()
    }

    /// Brings a view of `mischief` past all that has been acknowledged, by making a call of its own.
    pub(crate) fn catch_up(&self) {
        self.run::<u32>("count_calls", &());
    }

    /// Starts to record what happens to a table's rows in the view.
    pub(crate) fn record<T: Data + Clone + Send + 'static>(
        &self,
        table: &str,
    ) -> Record<RowChange<T>> {
        let (record, note) = Record::new();
        finish(self.client.on_row(table, move |change, _| note(change))).unwrap();
        record
    }

    /// Freezes the client until what this returns is dropped.
    pub(crate) fn hold(&self) -> impl Sized + use<> {
        let ((release, released), (hold, held)) = (mpsc::channel::<()>(), mpsc::channel());
        drop(self.client.read(move |_| {
            hold.send(()).unwrap();
            tokio::task::block_in_place(|| released.recv())
        }));
        held.recv().unwrap();
        release
    }

    #[track_caller]
    pub(crate) fn assert_never_went_back(&self) {
        let positions = self.events().into_iter().filter_map(|it| match it {
            Event::Updated { position, .. } => Some(position),
            _ => None,
        });
        assert!(positions.is_sorted(), "a view went back");
    }

    /// Everything that the client has reported since it connected.
    pub(crate) fn events(&self) -> Vec<Event> {
        self.events.so_far()
    }
}

fn cached<T: Data>(cache: &Cache, table: &str) -> Vec<T> {
    let mut rows: Vec<_> = cache.table(table).unwrap().packed().collect();
    rows.sort();
    let rows = rows.into_iter().map(T::from_packed);
    rows.collect::<Result<_, _>>().unwrap()
}
