//! One round of a lane, which a job carries out over a frozen view of the mirror.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_actor::{
    CatalogVersion, Dated, Effect, FirstRows, GatewayId, LaneChange, LaneId, LaneRound,
    ReadLimiter, Reader, Ticket, ToGateway, Unloaded, Watch,
};
use reprise_query::{ChangeLog, FeedId, Holdings};
use reprise_store::Tables;
use reprise_types::probe::reached;
use reprise_types::{Bytes, ErrorCode, Moment};

use crate::Place;
use crate::audit::FeedAudit;
use crate::limits::LANE_ROWS_FACTOR;
use crate::watches::Watches;

/// What has come for a lane since its last round began.
#[derive(Default)]
pub(super) struct Inbox {
    pub(super) changes: Vec<Arc<ChangeLog>>,
    pub(super) change_bytes: usize,
    /// Views that come from other lanes, by how many of the changes they have had there.
    pub(super) joining: BTreeMap<usize, Vec<Holdings>>,
    pub(super) releases: Vec<(Ticket, Vec<FeedId>)>,
    pub(super) requests: Vec<Request>,
    /// Whether the lane has just been given up on.
    pub(super) has_ended: bool,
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
    pub(super) from: Dated,
    pub(super) to: Dated,
    /// As they are at `to`.
    pub(super) tables: Tables,
    /// Those that have any of the lane's watchers.
    pub(super) gateways: Vec<GatewayId>,
    pub(super) waiting_since: Moment,
    pub(super) is_paced: bool,
    pub(super) seed: u64,
    pub(super) now: Moment,
    pub(super) read_limiter: ReadLimiter,
}

/// What a round leaves for the view actor, which alone speaks to the gateways.
pub(super) struct Outcome {
    pub(super) watches: Box<Watches>,
    pub(super) audit: FeedAudit,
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
    /// Takes a view that has had all the changes so far.
    pub(super) fn join(&mut self, view: Holdings) {
        self.joining
            .entry(self.changes.len())
            .or_default()
            .push(view);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.changes.is_empty()
            && self.joining.is_empty()
            && self.releases.is_empty()
            && self.requests.is_empty()
            && !self.has_ended
    }
}

impl Round {
    pub(super) fn run(self, watches: &mut Watches, mut inbox: Inbox) -> Vec<Effect> {
        let mut effects = Vec::new();
        for (ticket, feeds) in inbox.releases {
            watches.release(ticket, &feeds);
        }
        if inbox.has_ended {
            watches.drop_changes_of_view();
        }
        for view in inbox.joining.remove(&0).unwrap_or_default() {
            effects.push(self.adopt(&view, Some(Vec::new()), self.from, watches));
        }
        if !inbox.changes.is_empty() {
            self.follow(&inbox.changes, watches, &mut effects);
        }
        for (had, views) in inbox.joining {
            for (view, missed) in
                views
                    .iter()
                    .zip(self.catch_up(&views, &inbox.changes[had..], watches))
            {
                if missed.is_none() {
                    effects.extend(
                        self.read_limiter
                            .penalise(view.watcher.identity(), self.now),
                    );
                }
                effects.push(self.adopt(view, missed, self.to, watches));
            }
        }
        self.serve(inbox.requests, watches, &mut effects);
        watches.return_history();
        effects
    }

    fn follow(&self, changes: &[Arc<ChangeLog>], watches: &mut Watches, effects: &mut Vec<Effect>) {
        let changes = watches.advance(&self.tables, changes);
        for viewer in watches.overrun_newcomers(&changes) {
            effects.extend(self.read_limiter.penalise(viewer, self.now));
        }
        let round = Arc::new(LaneRound {
            lane: self.lane,
            at: self.to,
            changes,
            waiting_since: self.waiting_since,
            is_paced: self.is_paced,
        });
        let news = || ToGateway::Round(round.clone());
        effects.extend(self.gateways.iter().map(|&it| self.place.tell(it, news())));
    }

    /// What the last of the round's changes did to each view, unless that was too costly to find even here.
    fn catch_up(
        &self,
        views: &[Holdings],
        changes: &[Arc<ChangeLog>],
        watches: &Watches,
    ) -> Vec<Option<Vec<Bytes>>> {
        if changes.is_empty() {
            return vec![Some(Vec::new()); views.len()];
        }
        reached("views: a watcher joins a lane in the middle of a round");
        let mut feeds = self
            .place
            .new_feeds(self.lane, self.seed)
            .hurrying_with(watches.feeds());
        let ids = Vec::from_iter(views.iter().map(|it| feeds.adopt(it)));
        let found = feeds.advance_by(&self.tables, changes.iter().map(Arc::as_ref));
        let found = BTreeMap::from_iter(
            found
                .iter()
                .map(|(id, it)| (id, Bytes::copy_from_slice(it))),
        );
        let missed = |id: FeedId| {
            feeds
                .is_followed(id)
                .then(|| found.get(&id).cloned().unwrap_or_default())
        };
        ids.into_iter()
            .map(|ids| ids.into_iter().map(missed).collect())
            .collect()
    }

    fn adopt(
        &self,
        view: &Holdings,
        missed: Option<Vec<Bytes>>,
        at: Dated,
        watches: &mut Watches,
    ) -> Effect {
        let missed = missed
            .ok_or_else(|| ErrorCode::Throttled.because("a live query is too costly to follow"));
        self.place.tell_of_lane(LaneChange {
            ticket: Ticket(view.watcher.connection),
            lane: self.lane,
            at,
            feeds: missed.map(|it| watches.adopt(view, it)),
        })
    }

    fn serve(&self, requests: Vec<Request>, watches: &mut Watches, effects: &mut Vec<Effect>) {
        let (world, tuning) = (self.place.world, &self.place.process.config.tuning);
        let mut reader = Reader::new(world, &self.tables, self.to, self.catalog_version, tuning);
        reader.inline.rows *= LANE_ROWS_FACTOR;
        for request in requests {
            match request {
                Request::Watch(watch) => {
                    let effect =
                        watches.admit(watch, &self.read_limiter, &reader, self.now, effects);
                    effects.extend(effect);
                }
                Request::Loaded(ticket, rows) => watches.on_loaded(ticket, rows, &reader, effects),
            }
            watches.tell_of_displaced(effects);
        }
        effects.extend(watches.do_slice(&reader));
        watches.tell_of_displaced(effects);
    }
}
