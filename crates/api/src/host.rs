//! All that a request may ask of the gateway that it came to.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{CatalogVersion, Proposal, Status, Ticket, Tuning};
use reprise_query::Catalog;
use reprise_types::protocol::Rows;
use reprise_types::upgrade::Standing;
use reprise_types::{Error, Identity, Moment, Position, RequestId, Signature, WorldId};

/// A gateway, as its requests see it.
pub trait Host {
    /// What the gateway knows of a world. It keeps track of the world from now on.
    fn route(&mut self, world: WorldId) -> &mut dyn Route;
    /// The same, only if it does so already.
    fn known_route(&self, world: WorldId) -> Option<&dyn Route>;
    /// Why the directory cannot be trusted, if this node's copy of it has been found wrong.
    fn directory_lag(&mut self) -> Option<Error>;

    /// A ticket that nothing else on this gateway has had.
    fn issue_ticket(&mut self) -> Ticket;
    /// Asks for a call of [`Api::sweep_requests`](crate::Api::sweep_requests) soon.
    fn keep_sweeping(&mut self);
    /// Counts an error for the metrics.
    fn count_refusal(&self, world: Option<WorldId>, error: &Error);

    /// Whether the WebSocket that has this ticket is still open.
    fn is_connected(&self, socket: Ticket) -> bool;
    /// Answers a query from that WebSocket, if it is.
    fn answer_query(&mut self, socket: Ticket, request: RequestId, result: Result<Rows, Error>);

    /// Pays for planning a query. If there is no time now, the gateway
    /// [proceeds with the request](crate::Api::proceed_with) when there is.
    fn may_plan(&mut self, request: Ticket, text_bytes: usize) -> bool;
    /// Pays for the size of the plan, which is unknown if planning failed.
    fn on_planned(&mut self, footprint: Option<usize>);

    /// Has the gateway go on checking issued tokens against the directory.
    fn keep_renewing_lease(&mut self);
    /// Fails if a token that was checked at that moment has since gone unchecked for too long.
    fn check_lease(&self, checked_at: Moment) -> Result<(), Error>;
    /// The longest that any node serves a token without checking it.
    fn longest_lease(&self) -> Duration;
}

/// One world, as a gateway knows it.
pub trait Route {
    /// That of this node's copy, once it has reported one.
    fn status(&self) -> Option<&Status>;
    /// `None` until the world has a module.
    fn catalog(&self) -> Option<&Arc<Catalog>>;
    /// Which catalog that is.
    fn catalog_version(&self) -> CatalogVersion;
    /// Those of the catalog's reducers.
    fn signatures(&self) -> &[Signature];
    /// How far the changes that the gateway has been given go.
    fn position(&self) -> Position;
    /// How the latest upgrade stands.
    fn upgrade(&self) -> Option<&Standing>;
    /// Notes how it now stands.
    fn set_upgrade(&mut self, standing: Arc<Standing>);

    /// Why clients should go elsewhere, if they should.
    fn refusal(&self) -> Option<Error>;
    /// The refusal, if the copy has stopped.
    fn stopped(&self) -> Option<Error>;
    /// The refusal, if another node would do better. None would while too few disks have room.
    fn cut_off(&self) -> Option<Error>;

    /// Whether there is room for an input of `size` bytes, from a sender who has `own` in flight.
    fn check_room(&self, own: usize, size: usize, tuning: &Tuning) -> Result<(), Error>;
    /// Whether the world has time for one more call, from a sender who has `own` in flight.
    fn check_time(
        &mut self,
        caller: Identity,
        own: usize,
        tuning: &Tuning,
        now: Moment,
    ) -> Result<(), Error>;
    /// Whether calls are being refused for want of time.
    fn is_limiting(&self) -> bool;

    /// Sends an input to the world's log.
    fn propose(&mut self, input: Proposal);
    /// Counts a request as in flight, until the result is dropped.
    fn count_request(&self) -> Arc<()>;
    /// How many are counted.
    fn requests_in_flight(&self) -> usize;
    /// A call that was admitted this long ago has its answer.
    fn on_answer(&mut self, age: Duration);
    /// The key that was given to the last HTTP call that came with none.
    fn last_key(&mut self) -> &mut Option<u128>;
}
