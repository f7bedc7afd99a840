//! A connection's live queries, and swapping some of them for others in one step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use reprise_actor::{
    Awaited, CatalogVersion, Dated, LaneId, Purpose, Switch, Ticket, ToViews, Watch, Watching,
};
use reprise_query::{Catalog, FeedId, LiveQuery};
use reprise_types::limits::MAX_LIVE_QUERIES;
use reprise_types::probe::planted;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{
    HeldRows, Kept, NEWEST_MINOR, ResultShape, ServerMessage, Subscribe, Swap,
};
use reprise_types::{
    Error, ErrorCode, Identity, Position, QueryId, Schema, Table, TableId, WorldId, wire,
};

use super::Gateway;
use super::planning::{Planning, work_for};
use super::samples::{Deliveries, Subscription};
use super::world_route::Watcher;
use crate::limits::{MAX_VIEW_INTRICACY, MAX_VIEW_PLAN_BYTES, MAX_WAITING_VIEW_CHANGES};

#[derive(Default)]
pub(super) struct View {
    queries: BTreeMap<QueryId, (FeedId, Planned)>,
    /// The first is with the view actor. The others wait, since each depends on the one before.
    changes: VecDeque<(Subscribe, Option<HeldRows>)>,
    /// The size of their text.
    waiting_bytes: usize,
    /// The rows of the first, once it is with the view actor.
    awaited: Option<Awaited>,
    /// Whether the first is a resume, and the player has made a call since asking for it.
    holds_replies: bool,
    /// How far the first has been planned, until it is with the view actor.
    draft: Option<Draft>,
    /// The queries that the first adds.
    adding: Vec<Planned>,
    /// How often an upgrade has dropped the view and the client has yet to say that it knows. Its
    /// changes until then were meant for a view that has gone.
    unnoted: u32,
    /// Whether it goes on from rows that the client had already, which another copy may have given it.
    pub is_resumed: bool,
    pub samples: Deliveries,
}

/// What is kept of a query.
struct Planned {
    source: Source,
    size: Size,
}

struct Draft {
    queries: Vec<LiveQuery>,
    /// Of those, and of the view's queries that will stay.
    size: Size,
}

#[derive(Clone, Copy, Default)]
struct Size {
    footprint: usize,
    intricacy: usize,
}

/// What describes a query's rows.
enum Source {
    Table(TableId),
    /// It names columns or totals.
    Result(Arc<Table>),
    /// It has `EVERY`. Once it is in the view, it has a subscription too.
    Sampled(LiveQuery, Option<Subscription>),
}

impl Planned {
    fn of(query: &LiveQuery) -> Self {
        let result = query.result().cloned();
        Self {
            source: match query.sample_gap() {
                Some(_) => Source::Sampled(query.clone(), None),
                None => result.map_or(Source::Table(query.table()), Source::Result),
            },
            size: Size::of(query),
        }
    }
}

impl Size {
    fn of(query: &LiveQuery) -> Self {
        Self {
            footprint: query.footprint(),
            intricacy: query.intricacy(),
        }
    }

    /// It fails if that is too much for a view.
    fn add(&mut self, other: Self) -> Result<(), Error> {
        self.footprint += other.footprint;
        self.intricacy += other.intricacy;
        if self.footprint > MAX_VIEW_PLAN_BYTES || self.intricacy > MAX_VIEW_INTRICACY {
            return Err(ErrorCode::QueryTooCostly.because(
                "the view's queries take too much to plan; list fewer values, make fewer comparisons \
                 or name fewer columns",
            ));
        }
        Ok(())
    }
}

impl Source {
    /// The table that the client is told of. A result of its own is described in the delta.
    fn announce(&self, query: QueryId, read_at: Position, delta: &mut Vec<u8>) -> TableId {
        let (table, result) = match self {
            Self::Table(table) => return *table,
            Self::Result(result) => (ResultShape::TABLE, result),
            Self::Sampled(query, _) => (ResultShape::SAMPLED_TABLE, result_of(query)),
        };
        let shape = ResultShape {
            columns: result.columns.clone(),
            key: result.indexes[0].columns.clone(),
        };
        let (mut description, mut operation) = (wire::encode(&shape), Vec::new());
        if table == ResultShape::SAMPLED_TABLE {
            wire::write(&mut description, &read_at);
        }
        Operation::Event(&description).write(&mut operation);
        delta::write_section(delta, query, &operation);
        table
    }
}

fn result_of(sampled: &LiveQuery) -> &Arc<Table> {
    sampled.result().expect("it has a rate")
}

impl View {
    pub(super) fn table_of<'a>(&'a self, query: QueryId, schema: &'a Schema) -> &'a Table {
        match &self.queries[&query].1.source {
            Source::Table(table) => schema.table(*table),
            Source::Result(result) => result,
            Source::Sampled(query, _) => result_of(query),
        }
    }

    pub(super) fn feeds(&self) -> Vec<(FeedId, QueryId)> {
        self.queries
            .iter()
            .map(|(&query, (feed, _))| (*feed, query))
            .collect()
    }

    pub(super) fn set_feed(&mut self, query: QueryId, feed: FeedId) {
        self.queries.entry(query).and_modify(|it| it.0 = feed);
    }

    fn purpose(&self, change: &Subscribe) -> Purpose {
        match self.queries.is_empty() {
            // A resume searches the history even if it has no query.
            _ if change.add.is_empty() && change.resume_from.is_none() => Purpose::Unsubscribe,
            true => Purpose::FirstView,
            false => Purpose::Other,
        }
    }

    pub(super) fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub(super) fn note(&mut self) {
        self.unnoted = self.unnoted.saturating_sub(1);
    }

    /// Follows its tables to their new ids, unless one of its feeds has ended.
    pub(super) fn carry_over(&mut self, switch: &Switch, lane: LaneId) -> bool {
        self.queries.values_mut().all(|(feed, planned)| {
            if let Source::Table(table) = &mut planned.source {
                *table = switch.passage.table(*table).unwrap_or(*table);
            }
            switch.ended.binary_search(&(lane, *feed)).is_err()
        })
    }

    fn begin_draft(&self, change: &Subscribe) -> Result<Draft, Error> {
        let mut ids: BTreeSet<_> = self.queries.keys().collect();
        change.remove.iter().for_each(|id| _ = ids.remove(id));
        if ids.len() + change.add.len() > MAX_LIVE_QUERIES {
            let message = format!("a view has at most {MAX_LIVE_QUERIES} queries");
            return Err(ErrorCode::TooLarge.because(message));
        }
        let mut size = Size::default();
        (ids.iter()).try_for_each(|id| size.add(self.queries[id].1.size))?;
        if let Some((id, _)) = change.add.iter().find(|(id, _)| !ids.insert(id)) {
            return Err(ErrorCode::Malformed.because(format!("query id {id} is in use")));
        }
        let queries = Vec::with_capacity(change.add.len());
        Ok(Draft { queries, size })
    }
}

fn bytes_of(change: &Subscribe, held: Option<&HeldRows>) -> usize {
    let hashes = held.map_or(0, |it| size_of_val(&it.hashes[..]));
    let texts = change.add.iter().map(|(_, sql)| sql.len());
    size_of_val(&change.add[..]) + size_of_val(&change.remove[..]) + texts.sum::<usize>() + hashes
}

impl Draft {
    /// Plans more of the change. Returns whether it is all planned, or must wait for another turn.
    fn extend(
        &mut self,
        change: &Subscribe,
        (catalog, viewer): (&Catalog, Identity),
        planning: &mut Planning,
    ) -> Result<bool, Error> {
        for (_, sql) in &change.add[self.queries.len()..] {
            if !planning.begin(work_for(sql.len())) {
                return Ok(false);
            }
            let query = catalog.live(sql, viewer);
            planning.end(query.as_ref().ok().map(LiveQuery::footprint));
            let query = query?;
            self.size.add(Size::of(&query))?;
            self.queries.push(query);
        }
        Ok(true)
    }
}

impl Gateway {
    pub(super) fn on_subscribe(
        &mut self,
        slot: usize,
        change: Subscribe,
        held: Option<HeldRows>,
    ) -> Result<(), Error> {
        if held
            .as_ref()
            .is_some_and(|it| it.hashes.len() != change.add.len())
        {
            return Err(ErrorCode::Malformed.because("give one hash for each added query"));
        }
        let View {
            changes,
            unnoted,
            waiting_bytes,
            ..
        } = &mut self.connections[slot].player().view;
        if *unnoted > 0 && !planted("heed-stale-view-change") {
            return Ok(());
        }
        if changes.len() >= MAX_WAITING_VIEW_CHANGES {
            let message = "too many changes of view are waiting; wait for each to be answered";
            return Err(ErrorCode::Overloaded.because(message));
        }
        *waiting_bytes += bytes_of(&change, held.as_ref());
        changes.push_back((change, held));
        let is_first = changes.len() == 1;
        if self.connections[slot].outgrows_room() {
            return Err(ErrorCode::Overloaded.because("too many large changes of view are waiting"));
        }
        if is_first {
            self.begin_view_change(slot);
        }
        Ok(())
    }

    pub(super) fn begin_view_change(&mut self, slot: usize) {
        let ticket = self.connections[slot].ticket;
        self.planning.forget(ticket);
        let player = self.connections[slot].player();
        let Some((change, _)) = player.view.changes.front() else {
            return;
        };
        let world = player.world;
        match player.view.begin_draft(change) {
            Ok(draft) => {
                player.view.draft = Some(draft);
                self.plan_view_change(slot);
            }
            Err(error) => self.on_watching(world, ticket, Err(error)),
        }
    }

    pub(super) fn plan_view_change(&mut self, slot: usize) {
        let (ticket, minor) = (self.connections[slot].ticket, self.connections[slot].minor);
        let player = self.connections[slot].player();
        let (world, viewer, view) = (player.world, player.identity, &mut player.view);
        let (Some(mut draft), Some((change, held))) = (view.draft.take(), view.changes.front())
        else {
            return;
        };
        let route = self.routes.get(world);
        let catalog = (route.catalog.as_deref()).expect("a world with players has a module");

        match draft.extend(change, (catalog, viewer), &mut self.planning) {
            Ok(true)
                if minor < NEWEST_MINOR
                    && draft.queries.iter().any(|it| it.sample_gap().is_some()) =>
            {
                let error = ErrorCode::BadQuery.because("EVERY needs a newer client");
                self.on_watching(world, ticket, Err(error));
            }
            Ok(true) => {
                view.adding = draft.queries.iter().map(Planned::of).collect();
                if draft.queries.iter().any(|it| it.sample_gap().is_some()) {
                    view.samples.begin_replacing(&change.remove);
                }
                let awaited = Awaited::new(&self.process.unsent, player.principal);
                let watch = Watch {
                    ticket,
                    catalog_version: route.catalog_version,
                    viewer: player.principal,
                    session: player.session,
                    recipient: view.awaited.insert(awaited).recipient(),
                    queries: draft.queries.into(),
                    resume_from: change.resume_from,
                    held: held.clone(),
                    purpose: view.purpose(change),
                    holds_replies: view.holds_replies,
                };
                self.tell_view_actor(world, ToViews::Watch(watch));
            }
            Ok(false) => {
                let left = change.add[draft.queries.len()..].iter();
                (self.planning).wait(ticket, left.map(|(_, sql)| work_for(sql.len())).sum());
                view.draft = Some(draft);
            }
            Err(error) => self.on_watching(world, ticket, Err(error)),
        }
    }

    /// A client shows no reply until its view is back.
    pub(super) fn hurry_resume(&mut self, slot: usize) {
        let ticket = self.connections[slot].ticket;
        let player = self.connections[slot].player();
        let (world, view) = (player.world, &mut player.view);
        let is_resuming = (view.changes.front()).is_some_and(|it| it.0.resume_from.is_some());
        if is_resuming && !std::mem::replace(&mut view.holds_replies, true) && view.draft.is_none()
        {
            self.tell_view_actor(world, ToViews::Hurry(ticket));
        }
    }

    pub(super) fn on_spoilt(&mut self, world: WorldId, ticket: Ticket, place: usize, error: Error) {
        if let Some(slot) = self.slot_of(ticket)
            && let Some((change, _)) = self.connections[slot].player().view.changes.front()
        {
            let query = change.add[place].0;
            self.say(slot, &ServerMessage::Spoilt(query));
        }
        self.on_watching(world, ticket, Err(error));
    }

    pub(super) fn on_watching(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        result: Result<Watching, Error>,
    ) {
        let Some(slot) = self.slot_of(ticket) else {
            if let Ok(Watching {
                catalog_version,
                lane,
                feeds,
                ..
            }) = result
            {
                let feeds = feeds.into_iter().map(|(feed, _)| feed).collect();
                self.release(world, lane, ticket, catalog_version, feeds);
            }
            return;
        };
        let player = self.connections[slot].player();
        let view = &mut player.view;
        let (change, held) =
            (view.changes.pop_front()).expect("the view actor answers each change once");
        view.waiting_bytes -= bytes_of(&change, held.as_ref());
        let awaited = view.awaited.take();
        view.holds_replies = false;
        let request = change.request;
        view.samples.end_change();

        match result {
            Ok(watching) => {
                let kept = held.filter(|_| !watching.resumed).map(|_| Kept {
                    queries: watching.kept.iter().map(|&it| change.add[it].0).collect(),
                    has_every_event: watching.has_every_event,
                });
                let at = watching.at;
                let result = Ok(self.swap(world, ticket, change, watching));
                let message = ServerMessage::Subscribed { request, result };
                self.connections[slot].outbox.say_swap(at, kept, &message);
                self.hurry(slot);
            }
            Err(error) => {
                self.count_refusal(Some(world), &error);
                let result = Err(error);
                self.say(slot, &ServerMessage::Subscribed { request, result });
            }
        }
        drop(awaited);
        self.connections[slot].count_unsent();
        self.begin_view_change(slot);
    }

    fn swap(
        &mut self,
        world: WorldId,
        ticket: Ticket,
        change: Subscribe,
        watching: Watching,
    ) -> Swap {
        let Watching {
            at: Dated { position, .. },
            read_at,
            catalog_version,
            lane,
            resumed,
            mut feeds,
            kept,
            ..
        } = watching;
        // A query that is kept in place of itself has had its changes all along.
        let replaced = BTreeSet::from_iter(change.remove.iter().filter(|_| !kept.is_empty()));
        for &place in kept
            .iter()
            .filter(|&&it| replaced.contains(&change.add[it].0))
        {
            feeds[place].1.clear();
        }
        let slot = ticket.slot() as u32;
        let delivery = self.connections[ticket.slot()].event_delivery();
        let player = self.connections[ticket.slot()].player();
        let (principal, view) = (player.principal, &mut player.view);
        let watchers = &mut self.routes.get(world).lanes.get(lane).watchers;

        view.is_resumed |= resumed;
        let mut released = Vec::new();
        for query in change.remove {
            if let Some((feed, _)) = view.queries.remove(&query) {
                watchers.remove(feed, Watcher { slot, query });
                view.samples.forget(query);
                released.push(feed);
            }
        }

        let added = std::mem::take(&mut view.adding);
        let (mut tables, mut rows) = (Vec::new(), Vec::new());
        let queries = change.add.iter().map(|(query, _)| *query);
        for ((query, &(feed, _)), mut planned) in queries.clone().zip(&feeds).zip(added) {
            tables.push(planned.source.announce(query, read_at, &mut rows));
            if let Source::Sampled(live, subscription) = &mut planned.source {
                let (watcher, live) = ((ticket, query, principal), live.clone());
                // A view that is resumed keeps rows of any age.
                let positions = [if resumed { Position(0) } else { read_at }, position];
                *subscription = Some(self.sampling.add(world, watcher, live, positions, self.now));
            }
            view.queries.insert(query, (feed, planned));
            watchers.add(feed, Watcher { slot, query });
        }
        delivery.write_sections(&mut rows, queries.zip(feeds.iter().map(|it| &it.1[..])));

        self.release(world, lane, ticket, catalog_version, released);
        Swap {
            position,
            tables,
            resumed,
            delta: rows.into(),
        }
    }

    /// Leaves a player with an empty view, to be filled again once they have heard of that.
    pub(super) fn drop_view(&mut self, slot: usize) {
        let ticket = self.connections[slot].ticket;
        let player = self.connections[slot].player();
        let (world, lane, view) = (
            player.world,
            player.pace.lane,
            std::mem::take(&mut player.view),
        );
        player.view.unnoted = view.unnoted + 1;
        self.stop_watching(world, lane, ticket, view.feeds());
    }

    /// A view that is in no lane has let go of its feeds already.
    pub(super) fn stop_watching(
        &mut self,
        world: WorldId,
        lane: Option<LaneId>,
        ticket: Ticket,
        feeds: Vec<(FeedId, QueryId)>,
    ) {
        let Some(lane) = lane else { return };
        let route = self.routes.get(world);
        let (watchers, slot) = (&mut route.lanes.get(lane).watchers, ticket.slot() as u32);
        let stop_watching = |(feed, query)| {
            watchers.remove(feed, Watcher { slot, query });
            feed
        };
        let feeds = feeds.into_iter().map(stop_watching).collect();
        let catalog_version = route.catalog_version;
        self.release(world, lane, ticket, catalog_version, feeds);
    }

    pub(super) fn release(
        &mut self,
        world: WorldId,
        lane: LaneId,
        ticket: Ticket,
        catalog_version: CatalogVersion,
        feeds: Vec<FeedId>,
    ) {
        if !feeds.is_empty() {
            let release = ToViews::Release {
                ticket,
                catalog_version,
                lane,
                feeds,
            };
            self.tell_view_actor(world, release);
        }
    }
}
