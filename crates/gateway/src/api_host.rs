//! Lending the [`Api`] the parts of a gateway that requests need.

use std::time::Duration;

use reprise_actor::{GatewayId, Process, Ticket};
use reprise_api::{Api, Host, Route};
use reprise_types::protocol::Rows;
use reprise_types::{Error, Moment, RequestId, WorldId};
use slab::Slab;

use super::connection::Connection;
use super::leases::Leases;
use super::planning::{Planning, work_for};
use super::retraction::Trust;
use super::{Gateway, WorldRoutes};

struct ApiHost<'a> {
    id: GatewayId,
    process: &'a Process,
    now: Moment,
    routes: &'a mut WorldRoutes,
    trust: &'a Trust,
    connections: &'a Slab<Connection>,
    planning: &'a mut Planning,
    leases: &'a mut Leases,
    tickets_issued: &'a mut u64,
    /// These two need the whole gateway, so they wait until the API has been given back.
    wants_sweep: bool,
    answers: Vec<(Ticket, RequestId, Result<Rows, Error>)>,
}

impl Gateway {
    pub(super) fn with_api<T>(&mut self, act: impl FnOnce(&mut Api<'_>) -> T) -> T {
        let mut host = ApiHost {
            id: self.id,
            process: &self.process,
            now: self.now,
            routes: &mut self.routes,
            trust: &self.trust,
            connections: &self.connections,
            planning: &mut self.planning,
            leases: &mut self.leases,
            tickets_issued: &mut self.tickets_issued,
            wants_sweep: false,
            answers: Vec::new(),
        };
        let result = act(&mut Api {
            requests: &mut self.requests,
            host: &mut host,
            process: &self.process,
            directory: &self.directory,
            random: &mut self.random,
            effects: &mut self.effects,
            now: self.now,
            wall: self.wall,
        });

        let (wants_sweep, answers) = (host.wants_sweep, host.answers);
        if wants_sweep {
            self.keep_sweeping();
        }
        for (socket, request, result) in answers {
            self.on_query_result(socket, request, result);
        }
        result
    }
}

impl Host for ApiHost<'_> {
    fn route(&mut self, world: WorldId) -> &mut dyn Route {
        self.routes.get(world)
    }

    fn known_route(&self, world: WorldId) -> Option<&dyn Route> {
        Some(&**self.routes.by_world.get(&world)?)
    }

    fn directory_lag(&mut self) -> Option<Error> {
        self.trust.directory_lag(self.routes)
    }

    fn issue_ticket(&mut self) -> Ticket {
        *self.tickets_issued += 1;
        Ticket::new(self.id, 0, *self.tickets_issued)
    }

    fn keep_sweeping(&mut self) {
        self.wants_sweep = true;
    }

    fn count_refusal(&self, world: Option<WorldId>, error: &Error) {
        self.routes.count_refusal(world, error, self.process);
    }

    fn is_connected(&self, socket: Ticket) -> bool {
        (self.connections.get(socket.slot())).is_some_and(|it| it.ticket == socket)
    }

    fn answer_query(&mut self, socket: Ticket, request: RequestId, result: Result<Rows, Error>) {
        self.answers.push((socket, request, result));
    }

    fn may_plan(&mut self, request: Ticket, text_bytes: usize) -> bool {
        let work = work_for(text_bytes);
        let has_time = self.planning.begin(work);
        if !has_time {
            self.planning.wait(request, work);
        }
        has_time
    }

    fn on_planned(&mut self, footprint: Option<usize>) {
        self.planning.end(footprint);
    }

    fn keep_renewing_lease(&mut self) {
        self.leases.keep_renewing(self.now);
    }

    fn check_lease(&self, checked_at: Moment) -> Result<(), Error> {
        self.leases.check(checked_at, self.now)
    }

    fn longest_lease(&self) -> Duration {
        self.leases.longest()
    }
}
