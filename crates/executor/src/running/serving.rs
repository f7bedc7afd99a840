//! Reading on behalf of the other actors, between entries: queries, logs and frozen states.

use reprise_actor::limits::MAX_PLAYER_QUERY_BYTES;
use reprise_actor::{
    Admit, Done, Effect, FromExecutor, LogPage, Permit, Purpose, Reader, Ticket, ToExecutor,
    ToGateway, ViewEvent, is_too_costly,
};
use reprise_limits::Principal;
use reprise_query::{Budget, Query};
use reprise_store::Tables;
use reprise_types::protocol::Rows;
use reprise_types::{Error, ErrorCode, Moment};

use super::Running;
use crate::limits::ROWS_PER_WORK_US;

impl Running {
    pub(crate) fn serve(&mut self, request: ToExecutor, now: Moment, effects: &mut Vec<Effect>) {
        self.announce(effects);

        let position = self.world.position();
        let effect = match request {
            ToExecutor::Freeze(proof, promise) => self.freeze(proof, promise, effects),
            ToExecutor::Lend(promise) => {
                let world_bytes = self.world.tables().logical_bytes() as usize;
                self.tell_view_actors(effects, || FromExecutor::Audited { world_bytes });
                Some(self.lend(promise, effects))
            }
            ToExecutor::Template(promise) => Some(promise.keep(self.template())),
            ToExecutor::Sync(ticket) => Some(self.answer(ticket, Done::Synced(self.generation()))),
            ToExecutor::AfterSync(state, _, read) if state == self.generation() => {
                return self.serve(*read, now, effects);
            }
            ToExecutor::AfterSync(_, ticket, _) => Some(self.answer(ticket, Done::Outdated)),
            ToExecutor::Inspect(ticket) => Some(self.answer(ticket, self.inspect())),
            ToExecutor::Logs { ticket, after } => {
                let (since, (lines, dropped)) = (self.logs_since, self.logs.after(after));
                let page = LogPage {
                    since,
                    dropped,
                    position,
                    lines,
                };
                Some(self.answer(ticket, Done::Logs(page)))
            }
            ToExecutor::FailedTimers(ticket, table, after) => {
                Some(self.answer(ticket, self.list_failed_timers(table.as_deref(), after)))
            }
            ToExecutor::Outside(ticket) => Some(self.answer(
                ticket,
                Done::Outside(
                    position,
                    self.world.outside().clone(),
                    self.world.ancestors().into(),
                ),
            )),
            ToExecutor::Blame(viewer) => self.read_limiter.penalise(viewer, now),
            ToExecutor::Admit(admit) => Some(self.admit(&admit, now, effects)),
            ToExecutor::Query {
                ticket,
                catalog_version,
                recipient,
                query,
            } => Some(match self.permit(recipient.principal(), now, effects) {
                Ok(_) if catalog_version != self.catalog_version => {
                    self.answer(ticket, Done::Outdated)
                }
                Ok(permit) => self.query(ticket, permit.sent_to(recipient), *query),
                Err(error) => self.answer(ticket, Done::Queried(Err(error))),
            }),
            ToExecutor::Share(actor) => {
                let tables = FromExecutor::Tables(self.world.tables().clone());
                Some(self.tell_view_actor(actor, tables))
            }
            ToExecutor::Pong(_) | ToExecutor::Continue => unreachable!("they read nothing"),
        };
        effects.extend(effect);
    }

    /// The game's work is part of what the player's read costs them.
    fn admit(&mut self, admit: &Admit, now: Moment, effects: &mut Vec<Effect>) -> Effect {
        let permit = self.permit(admit.player, now, effects);
        let verdict = permit.and_then(|permit| {
            let admission = self
                .world
                .admit(admit.player.identity(), admit.account.clone(), admit.time)
                .map_err(|fault| {
                    ErrorCode::Unavailable
                        .because(format!("this node cannot run the module: {fault}"))
                })?;
            permit.charge(admission.work_us as usize * ROWS_PER_WORK_US);
            // Only this copy has the line. Any number of queries at one position leave just one.
            let crash = admission.crash.filter(|it| self.logs.last() != Some(it));
            self.logs.extend(crash);
            admission.verdict
        });
        self.answer(admit.ticket, Done::Admitted(verdict))
    }

    fn inspect(&self) -> Done {
        let world = &self.world;
        let clients = world.attached_processes().map(|(.., count)| count).sum();
        Done::Inspected(world.position(), world.hashes(), world.room(), clients)
    }

    fn permit(
        &self,
        reader: Principal,
        now: Moment,
        effects: &mut Vec<Effect>,
    ) -> Result<Permit, Error> {
        let tuning = &self.process.config.tuning;
        (self.read_limiter).permit(reader, Purpose::Other, tuning, now, effects)
    }

    fn query(&self, ticket: Ticket, permit: Permit, query: Query) -> Effect {
        let (world, position) = (self.applied.world, self.world.position());
        let run = move |tables: &Tables, budget: Budget, permit: &Permit| {
            let bytes = match permit.is_owners {
                true => budget.bytes,
                false => budget.bytes.min(MAX_PLAYER_QUERY_BYTES),
            };
            let rows =
                permit.spend(Budget { bytes, ..budget }, |left| query.spend(tables, left))?;
            Ok(Rows {
                position,
                columns: query.columns().to_vec(),
                rows: permit.keep(rows)?,
            })
        };

        let (config, tables) = (&self.process.config, self.world.tables());
        let reader = Reader::new(
            world,
            tables,
            self.at(),
            self.catalog_version,
            &config.tuning,
        );
        let (gateway, generation) = (ticket.gateway(), self.generation());
        let actor = config.view_actor_of(gateway);
        // An address could otherwise spend its whole allowance here, on tries that lead to no job.
        let tried =
            (permit.check_address()).and_then(|()| run(tables, reader.inline.clone(), &permit));
        match tried {
            Err(error) if is_too_costly(&error) => {
                let job =
                    reader.elsewhere(permit, &self.frozen_views, move |tables, budget, permit| {
                        let done = Done::Queried(run(tables, budget, permit));
                        let news = FromExecutor::Forward(gateway, ToGateway::Done(ticket, done));
                        Effect::Views(world, actor, ViewEvent::Executor(generation, news))
                    });
                job.unwrap_or_else(|error| self.answer(ticket, Done::Queried(Err(error))))
            }
            rows => self.answer(ticket, Done::Queried(rows)),
        }
    }
}
