//! One round of a paced lane, which a job carries out over a frozen view of the mirror.

use std::sync::Arc;
use std::time::Duration;

use reprise_actor::{
    CatalogVersion, Effect, FirstRows, GatewayId, LaneChange, LaneId, ReadLimiter, Reader, Ticket,
    ToGateway, Unloaded, Watch,
};
use reprise_query::{ChangeLog, FeedId, Holdings};
use reprise_store::Tables;
use reprise_types::{Moment, Position};

use crate::Place;
use crate::limits::LANE_ROWS_FACTOR;
use crate::watches::Watches;

/// What has come for a lane since its last round began.
#[derive(Default)]
pub(super) struct Inbox {
    /// Views that stand where the lane does, before the changes.
    pub(super) early: Vec<Holdings>,
    pub(super) changes: Vec<Arc<ChangeLog>>,
    pub(super) change_bytes: usize,
    /// Views that stand where the lane will, after the changes.
    pub(super) late: Vec<Holdings>,
    pub(super) releases: Vec<(Ticket, Vec<FeedId>)>,
    pub(super) requests: Vec<Request>,
}

/// A step of a change of view.
pub(crate) enum Request {
    Watch(Watch),
    Loaded(Ticket, Result<FirstRows, Unloaded>),
}

pub(super) struct Round {
    pub(super) place: Place,
    pub(super) lane: LaneId,
    pub(super) catalog_version: CatalogVersion,
    pub(super) from: Position,
    pub(super) to: Position,
    /// As they are at `to`.
    pub(super) tables: Tables,
    /// Those that have any of the lane's watchers.
    pub(super) gateways: Vec<GatewayId>,
    /// How long the first of the changes has waited.
    pub(super) waited: Duration,
    pub(super) now: Moment,
    pub(super) read_limiter: ReadLimiter,
}

/// What a round leaves for the view actor, which alone speaks to the gateways.
pub(super) struct Outcome {
    pub(super) watches: Box<Watches>,
    pub(super) effects: Vec<Effect>,
}

impl Request {
    pub(super) fn ticket(&self) -> Ticket {
        match self {
            Self::Watch(watch) => watch.ticket,
            Self::Loaded(ticket, _) => *ticket,
        }
    }
}

impl Inbox {
    pub(super) fn is_empty(&self) -> bool {
        self.changes.is_empty()
            && self.early.is_empty()
            && self.late.is_empty()
            && self.releases.is_empty()
            && self.requests.is_empty()
    }
}

impl Round {
    pub(super) fn run(self, mut watches: Box<Watches>, inbox: Inbox) -> Outcome {
        let mut effects = Vec::new();
        for (ticket, feeds) in inbox.releases {
            watches.release(ticket, &feeds);
        }
        self.adopt(inbox.early, self.from, &mut watches, &mut effects);
        if !inbox.changes.is_empty() {
            let changes = Arc::new(watches.advance(&self.tables, &inbox.changes, self.waited));
            for viewer in watches.overrun_newcomers(&changes) {
                effects.extend(self.read_limiter.penalise(viewer, self.now));
            }
            let news = || ToGateway::Round(self.lane, self.to, changes.clone());
            effects.extend(self.gateways.iter().map(|&it| self.place.tell(it, news())));
        }
        self.adopt(inbox.late, self.to, &mut watches, &mut effects);
        self.serve(inbox.requests, &mut watches, &mut effects);
        Outcome { watches, effects }
    }

    fn adopt(
        &self,
        views: Vec<Holdings>,
        position: Position,
        watches: &mut Watches,
        effects: &mut Vec<Effect>,
    ) {
        for holdings in views {
            let (ticket, lane) = (Ticket(holdings.watcher.connection), self.lane);
            let feeds = watches.adopt(&holdings, Vec::new());
            effects.push(self.place.tell_of_lane(LaneChange {
                ticket,
                lane,
                position,
                feeds,
            }));
            watches.tell_of_displaced(effects);
        }
    }

    fn serve(&self, requests: Vec<Request>, watches: &mut Watches, effects: &mut Vec<Effect>) {
        let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
        let mut reader = Reader::new(world, &self.tables, self.to, self.catalog_version, tuning);
        reader.inline.rows *= LANE_ROWS_FACTOR;
        for request in requests {
            let effect = match request {
                Request::Watch(watch) => {
                    watches.admit(watch, &self.read_limiter, &reader, self.now, effects)
                }
                Request::Loaded(ticket, rows) => watches.on_loaded(ticket, rows, &reader),
            };
            effects.extend(effect);
            watches.tell_of_displaced(effects);
        }
        effects.extend(watches.do_slice(&reader));
        watches.tell_of_displaced(effects);
    }
}
