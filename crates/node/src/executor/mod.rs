//! The actor that runs one world: it applies committed entries, works out what they change for
//! each live query, and reads on behalf of the gateways.
//!
//! It is only ever given what is committed, so nothing that it produces needs holding back.

mod event;
mod listing;
mod reader;
mod views;

use std::collections::VecDeque;
use std::sync::Arc;

use reprise_disk::Entry;
use reprise_query::{Budget, Catalog};
use reprise_types::input::Batch;
use reprise_types::{LogIndex, LogLine, Moment, WorldId, wire};
use reprise_world::{Output, World};

pub use self::event::ExecutorEvent;
pub(crate) use self::event::{Edition, ToExecutor, Watch};
use self::listing::Listing;
use self::reader::Reader;
use self::views::Views;
use crate::gateway::{Advance, Done, Ticket, ToGateway};
use crate::limits::{MAX_INLINE_BYTES, MAX_LOG_LINES, MAX_UNANNOUNCED};
use crate::replicator::{Progress, ToReplicator};
use crate::{Actor, Effect, GatewayEvent, Now, Process, ReplicatorEvent};

/// Runs one world on this node.
pub struct Executor {
    id: WorldId,
    process: Arc<Process>,
    /// Keeps clients from choosing queries that collide in a hash table.
    seed: u64,
    world: World,
    applied: LogIndex,
    /// What the entries after `announced` did.
    output: Output,
    announced: LogIndex,
    /// `None` until the world has a module.
    views: Option<Views>,
    edition: Edition,
    listing: Listing,
    logs: VecDeque<LogLine>,
    /// Held by each job that reads a frozen view, so that they can be counted.
    readers: Arc<()>,
    has_failed: bool,
}

impl Actor for Executor {
    type Event = ExecutorEvent;

    fn handle(&mut self, event: ExecutorEvent, _now: Now, effects: &mut Vec<Effect>) {
        if self.has_failed {
            return;
        }
        match event {
            ExecutorEvent::Committed { first, entries } => {
                assert_eq!(first.0, self.applied.0 + 1, "entries arrive in order");
                if let Err(reason) = entries.iter().try_for_each(|it| self.apply(it, effects)) {
                    self.has_failed = true;
                    let world = self.id;
                    let reason = format!("entry {}: {reason}", self.applied.0 + 1);
                    effects.push(Effect::Replicator(ReplicatorEvent::ExecutorFailed {
                        world,
                        reason,
                    }));
                } else if self.output.changes.len() + self.output.notices.len() > MAX_UNANNOUNCED {
                    self.announce(effects);
                }
            }
            ExecutorEvent::Local(request) => {
                self.announce(effects);
                self.read(request, effects);
            }
        }
    }

    fn poll(&mut self, _now: Now, effects: &mut Vec<Effect>) {
        if !self.has_failed {
            self.announce(effects);
        }
    }

    fn deadline(&self) -> Option<Moment> {
        None
    }
}

impl Executor {
    pub(crate) fn new(id: WorldId, process: Arc<Process>, seed: u64) -> Self {
        let runtime = process.runtime.clone();
        Self {
            id,
            process,
            seed,
            world: match id {
                WorldId::DIRECTORY => World::directory(runtime),
                _ => World::new(runtime),
            },
            applied: LogIndex(0),
            output: Output::default(),
            announced: LogIndex(0),
            views: None,
            edition: Edition::default(),
            listing: Listing::default(),
            logs: VecDeque::new(),
            readers: Arc::new(()),
            has_failed: false,
        }
    }

    /// This copy of the world, as of the last entry that it was given.
    pub fn world(&self) -> &World {
        &self.world
    }

    fn apply(&mut self, entry: &Entry, effects: &mut Vec<Effect>) -> Result<(), String> {
        if !entry.data.is_empty() {
            let batch: Batch = wire::decode(&entry.data).map_err(|error| error.to_string())?;
            let from = self.world.position();
            let (changes, events) = (self.output.changes.len(), self.output.events.len());
            self.world
                .apply(&batch, &mut self.output)
                .map_err(|fault| fault.to_string())?;

            if std::mem::take(&mut self.output.published) {
                self.replan(effects)?;
            } else if let Some(views) = &mut self.views {
                let Output {
                    changes: all_changes,
                    events: all_events,
                    ..
                } = &self.output;
                let to = self.world.position();
                views.remember(from, to, &all_changes[changes..], &all_events[events..]);
            }
        }
        self.applied.0 += 1;
        Ok(())
    }

    /// Ends every feed, and gives the gateways the world's present schema.
    fn replan(&mut self, effects: &mut Vec<Effect>) -> Result<(), String> {
        let catalog = Catalog::new(self.world.tables().schema().clone());
        let catalog = Arc::new(catalog.map_err(|error| error.message)?);
        self.edition.0 += 1;
        self.views = Some(Views::new(
            self.world.position(),
            &self.process.config,
            self.seed,
        ));
        self.output.changes.clear();
        self.output.events.clear();

        let news = || ToGateway::Catalog(self.edition, catalog.clone());
        self.process.tell_gateways(self.id, effects, news);
        Ok(())
    }

    /// Tells the gateways and the replicator what the latest entries did.
    fn announce(&mut self, effects: &mut Vec<Effect>) {
        if std::mem::replace(&mut self.announced, self.applied) == self.applied {
            return;
        }
        if self.id == WorldId::DIRECTORY {
            self.listing
                .announce(self.world.tables(), &self.process, effects);
        }
        self.fan_out(effects);

        self.logs.extend(self.output.logs.drain(..));
        self.logs
            .drain(..self.logs.len().saturating_sub(MAX_LOG_LINES));
        self.output.clear();

        let progress = ToReplicator::Executed(Progress {
            index: self.applied,
            next_due: self.world.next_due(),
            processes: self.world.attached_processes().collect(),
        });
        effects.push(Effect::Replicator(ReplicatorEvent::Local(
            self.id, progress,
        )));
    }

    fn fan_out(&mut self, effects: &mut Vec<Effect>) {
        let Process { config, boot, .. } = &*self.process;
        let notices = self.output.notices.drain(..);
        let notices = notices.filter(|it| (it.to.node, it.to.boot) == (config.node, *boot));
        let notices: Vec<_> = notices.collect();

        let views = self.views.as_mut();
        let changes = views.map(|views| views.advance(self.world.tables(), &self.output));
        let changes = changes.unwrap_or_default();
        let has_changes = changes.iter().next().is_some() || !changes.overrun().is_empty();
        let advance = Arc::new(Advance {
            position: self.world.position(),
            changes,
            notices,
        });

        for gateway in config.gateway_ids() {
            let is_watching = self
                .views
                .as_ref()
                .is_some_and(|it| it.is_watched_by(gateway));
            let is_for_it = |to: u64| Ticket(to).gateway() == gateway;
            if has_changes && is_watching
                || advance.notices.iter().any(|it| is_for_it(it.to.ticket))
            {
                let news = ToGateway::Advanced(advance.clone());
                effects.push(Effect::Gateway(gateway, GatewayEvent::Local(self.id, news)));
            }
        }
    }

    fn read(&mut self, request: ToExecutor, effects: &mut Vec<Effect>) {
        let position = self.world.position();
        let reader = Reader {
            world: self.id,
            tables: self.world.tables(),
            position,
            edition: self.edition,
            inline: Budget {
                rows: self.process.config.tuning.inline_rows,
                bytes: MAX_INLINE_BYTES,
            },
            readers: &self.readers,
        };
        let effect = match (request, &mut self.views) {
            (ToExecutor::Sync(ticket), _) => Some(ticket.done(self.id, Done::Synced)),
            (ToExecutor::Inspect(ticket), _) => {
                Some(ticket.done(self.id, Done::Inspected(position, self.world.hashes())))
            }
            (ToExecutor::Logs { ticket, after }, _) => {
                let lines = self
                    .logs
                    .iter()
                    .filter(|line| line.position > after)
                    .cloned();
                Some(ticket.done(self.id, Done::Logs(position, lines.collect())))
            }
            (
                ToExecutor::Query {
                    ticket,
                    edition,
                    viewer,
                    query,
                },
                _,
            ) => Some(reader.query(ticket, edition, viewer, *query)),
            (ToExecutor::Watch(watch), Some(views)) if watch.edition == self.edition => {
                Some(views.watch(watch, &reader))
            }
            (ToExecutor::Loaded { ticket, rows }, Some(views)) => {
                views.on_loaded(ticket, rows, &reader)
            }
            (
                ToExecutor::Release {
                    ticket,
                    edition,
                    feeds,
                },
                Some(views),
            ) if edition == self.edition => {
                views.release(ticket.gateway(), &feeds);
                None
            }
            // The rest is about feeds that have ended, and whose connections have been closed.
            _ => None,
        };
        effects.extend(effect);
    }
}
