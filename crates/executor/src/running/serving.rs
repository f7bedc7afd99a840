//! Reading on behalf of the other actors, between entries: queries, views, logs and frozen states.

use reprise_actor::{Admit, Done, Effect, Purpose, ToExecutor};
use reprise_query::Budget;
use reprise_types::{Error, ErrorCode, Identity, Moment};

use super::Running;
use crate::limits::{MAX_INLINE_BYTES, ROWS_PER_WORK_US};
use crate::quotas::Permit;
use crate::reader::Reader;
use crate::views::Views;

impl Running {
    pub(crate) fn serve(&mut self, request: ToExecutor, now: Moment, effects: &mut Vec<Effect>) {
        self.announce(effects);

        let (world, position) = (self.applied.world, self.world.position());
        let effect = match request {
            ToExecutor::Freeze(proof, promise) => self.freeze(proof, promise, effects),
            ToExecutor::Lend(promise) => Some(promise.keep(self.world.tables().clone())),
            ToExecutor::Sync(ticket) => Some(ticket.done(world, Done::Synced)),
            ToExecutor::Inspect(ticket) => Some(ticket.done(world, self.inspect())),
            ToExecutor::Logs { ticket, after } => {
                let lines = self
                    .logs
                    .iter()
                    .filter(|line| line.position > after)
                    .cloned();
                Some(ticket.done(world, Done::Logs(position, lines.collect())))
            }
            ToExecutor::Blame(viewer) => {
                self.quotas.penalise(viewer, now);
                self.meter.on_throttled_reader(viewer, now);
                let offence = format!("a live query of {viewer} was too costly to follow");
                self.offenders.report(world, offence, now)
            }
            ToExecutor::Admit(admit) => Some(self.admit(&admit, now, effects)),
            ToExecutor::Query {
                ticket,
                edition,
                viewer,
                query,
            } => Some(match self.permit(viewer, Purpose::Other, now, effects) {
                Ok(permit) => self.reader().0.query(ticket, edition, permit, *query),
                Err(error) => ticket.done(world, Done::Queried(Err(error))),
            }),
            ToExecutor::Watch(watch) if watch.edition == self.edition => {
                match self.permit(watch.viewer, watch.purpose, now, effects) {
                    Ok(permit) => {
                        self.with_views(|views, reader| views.watch(watch, permit, reader))
                    }
                    Err(error) => Some(watch.ticket.done(world, Done::Watching(Err(error)))),
                }
            }
            ToExecutor::Loaded {
                ticket,
                edition,
                rows,
            } if edition == self.edition => {
                self.with_views(|views, reader| views.on_loaded(ticket, rows, reader))
            }
            ToExecutor::Resumed {
                edition,
                views: resumed,
            } if edition == self.edition => self.with_views(|views, reader| {
                let finish = |(ticket, missed)| views.on_resumed(ticket, missed, reader);
                effects.extend(resumed.into_iter().map(finish));
                None
            }),
            ToExecutor::Release {
                ticket,
                edition,
                viewer,
                feeds,
            } if edition >= self.views_since => self.with_views(|views, _| {
                views.release(ticket.gateway(), viewer, &feeds);
                None
            }),
            // Their gateways have since been told of a new schema, and know what became of these.
            ToExecutor::Watch(_)
            | ToExecutor::Loaded { .. }
            | ToExecutor::Resumed { .. }
            | ToExecutor::Release { .. } => None,
        };
        effects.extend(effect);
    }

    /// The game's work is part of what the player's read costs them.
    fn admit(&mut self, admit: &Admit, now: Moment, effects: &mut Vec<Effect>) -> Effect {
        let permit = self.permit(admit.player, Purpose::Other, now, effects);
        let verdict = permit.and_then(|permit| {
            let admission = self
                .world
                .admit(admit.player, admit.time)
                .map_err(|fault| {
                    ErrorCode::Unavailable
                        .because(format!("this node cannot run the module: {fault}"))
                })?;
            permit.charge(admission.work_us as usize * ROWS_PER_WORK_US);
            admission.verdict
        });
        (admit.ticket).done(self.applied.world, Done::Admitted(verdict))
    }

    fn inspect(&self) -> Done {
        let world = &self.world;
        Done::Inspected(world.position(), world.hashes(), world.room())
    }

    fn permit(
        &mut self,
        viewer: Identity,
        purpose: Purpose,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> Result<Permit, Error> {
        let permit = self
            .quotas
            .permit(viewer, purpose, &self.process.config.tuning, now);
        permit.inspect_err(|_| {
            self.meter.on_throttled_reader(viewer, now);
            let offence = format!("the queries of {viewer} have been reading too much");
            effects.extend(self.offenders.report(self.applied.world, offence, now));
        })
    }

    fn with_views(
        &mut self,
        act: impl FnOnce(&mut Views, &Reader<'_>) -> Option<Effect>,
    ) -> Option<Effect> {
        let (reader, views) = self.reader();
        act(views?, &reader)
    }

    pub(super) fn reader(&mut self) -> (Reader<'_>, Option<&mut Views>) {
        let reader = Reader {
            world: self.applied.world,
            tables: self.world.tables(),
            position: self.world.position(),
            edition: self.edition,
            inline: Budget {
                rows: self.process.config.tuning.inline_rows,
                bytes: MAX_INLINE_BYTES,
            },
        };
        (reader, self.views.as_mut())
    }
}
