//! A world that is played by hand, and whose log is archived one entry to a segment.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use reprise_archive::{Archive, MemoryBucket, Stretch, Timeline};
use reprise_builder::bundled_module;
use reprise_past::{Past, Point, Span};
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::{Action, Batch, Beginning, Input, Invocation, Keyed, Origin};
use reprise_types::{
    BootId, Bytes, Data, Epoch, Identity, LogIndex, NodeId, Position, Revision, Timestamp, wire,
};
use reprise_wal::Entry;
use reprise_world::{Output, World};

pub(crate) const ALL: Span = Span {
    from: None,
    to: Point::End,
};

pub(crate) static RUNTIME: LazyLock<Arc<Runtime>> =
    LazyLock::new(|| Runtime::new(Compilation::Serial).unwrap());

pub(crate) struct Studio {
    pub(crate) world: World,
    pub(crate) bucket: Arc<MemoryBucket>,
    pub(crate) now: Timestamp,
    pub(crate) last: LogIndex,
}

pub(crate) fn module(name: &str) -> Bytes {
    bundled_module(name).unwrap().into()
}

impl Studio {
    pub(crate) fn with(name: &str) -> Self {
        let mut studio = Self::empty();
        studio.publish(name);
        studio
    }

    pub(crate) fn empty() -> Self {
        Self {
            world: World::new(RUNTIME.clone()),
            bucket: Arc::default(),
            now: Timestamp(1_800_000_000_000_000),
            last: LogIndex(0),
        }
    }

    /// An empty world at the newest revision.
    pub(crate) fn begun() -> Self {
        let mut studio = Self::empty();
        let beginning = Beginning {
            era: 0,
            revision: Revision::NEWEST,
            predecessors: None,
        };
        studio.log(|it| it.inputs.push(Input::Begin(beginning)));
        studio
    }

    pub(crate) fn archive(&self) -> Archive {
        Archive::new(self.bucket.clone(), "world", Timeline::first(7))
    }

    pub(crate) fn past(&self) -> Past {
        Past {
            recording: Box::new(self.archive()),
            runtime: RUNTIME.clone(),
            threads: 1,
            may_run_on: true,
        }
    }

    /// Runs and archives a batch, a millisecond after the last. Returns where it leads.
    pub(crate) fn log(&mut self, fill: impl FnOnce(&mut Batch)) -> Position {
        self.now = self.now + Duration::from_millis(1);
        let mut batch = Batch::new(self.now, [3; 16], Vec::new());
        fill(&mut batch);
        self.world.apply(&batch, &mut Output::default()).unwrap();

        let (epoch, data) = (Epoch(1), wire::encode(&batch).into());
        let stretch = Stretch {
            after: self.last,
            entries: vec![Entry { epoch, data }],
        };
        self.archive().append(&stretch).unwrap();
        self.last = stretch.last();
        self.world.position()
    }

    pub(crate) fn publish(&mut self, name: &str) -> Position {
        self.publish_destroying(name, &[])
    }

    pub(crate) fn publish_destroying(&mut self, name: &str, destroy: &[&str]) -> Position {
        let publish = Action::Publish {
            module: module(name),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: destroy.iter().map(|&it| it.to_owned()).collect(),
        };
        let upgrade = self.ask(Identity::OWNER, publish);
        while self.world.candidate().is_some() {
            let budget_us = 1000;
            self.log(|it| it.inputs.push(Input::Upgrade { upgrade, budget_us }));
        }
        self.world.position()
    }

    pub(crate) fn call(&mut self, reducer: &str, arguments: impl Data) -> Position {
        self.call_as(Identity::OWNER, reducer, arguments)
    }

    pub(crate) fn call_as(
        &mut self,
        caller: Identity,
        reducer: &str,
        arguments: impl Data,
    ) -> Position {
        let (reducer, arguments) = (reducer.to_owned(), arguments.to_packed().into());
        self.ask(caller, Action::Invoke(Invocation { reducer, arguments }))
    }

    pub(crate) fn ask(&mut self, caller: Identity, action: Action) -> Position {
        let (node, boot, ticket) = (NodeId(1), BootId(1), 0);
        let keyed = Keyed {
            origin: Origin { node, boot, ticket },
            caller,
            key: self.last.0.into(),
            action,
        };
        self.log(|it| it.inputs.push(Input::Keyed(Box::new(keyed))))
    }

    /// A bank whose accounts, from 0, have 100 each.
    pub(crate) fn bank(accounts: u32) -> Self {
        let mut studio = Self::with("bank");
        for first in (0..accounts).step_by(100) {
            studio.call("open", (first, 100.min(accounts - first), 100i64));
        }
        studio
    }

    pub(crate) fn transfer(&mut self, from: u32, to: u32, amount: i64) -> Position {
        self.call("transfer", (from, to, amount))
    }
}
