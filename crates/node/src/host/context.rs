//! What a copy can see and do when the replicator gives it a turn.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use reprise_actor::{Config, Effect, ExecutorEvent, Now, Pending, Report, ToExecutor, Tuning};
use reprise_directory as directory;
use reprise_limits::Alarm;
use reprise_replication::{Item, Logged};
use reprise_snapshot::aside::Aside;
use reprise_types::input::{Action, Input, Invocation};
use reprise_types::membership::{Configuration, EntryId, Succession, VoterId};
use reprise_types::{DiskId, Epoch, LogIndex, Moment, NodeId, Timestamp, WorldId};
use reprise_wal::{Folder, Owner, RecordBody};

use crate::host::clock::{Calendars, WorldClock};
use crate::host::directory_news::Subject;
use crate::host::requests::{HostRequest, HostView};
use crate::host::shard::{ShardState, WorldState, own_input};
use crate::limits::{MAX_FULL_DISK_BACKLOG_BYTES, MAX_REST, MAX_UNFLUSHED_BYTES};
use crate::peers::InFlightKey;
use crate::peers::calendar::Reading;
use crate::peers::message::{Body, Message};

pub(crate) struct Context<'a> {
    pub world: WorldId,
    /// The copy's, as the turn began.
    pub configuration: Configuration,
    pub host: HostView<'a>,
    pub shard: &'a mut ShardState,
    state: &'a mut WorldState,
    pub effects: &'a mut Vec<Effect>,
    pub clocks: Now,
    /// The earliest that any part of the copy has asked to be woken.
    pub alarm: Option<Moment>,
    /// The copy has asked for what no worker can answer, so its next turn must be on the replicator's own thread.
    pub needs_an_answer: bool,
    /// Several parts ask for these in one turn. They are of the voters in the configuration at this entry.
    calendars: Cell<Option<(EntryId, Calendars)>>,
}

impl Alarm for Context<'_> {
    fn now(&self) -> Moment {
        self.clocks.steady
    }

    fn wake_at(&mut self, moment: Moment) {
        Context::wake_at(self, moment);
    }
}

impl<'a> Context<'a> {
    pub(crate) fn new(
        world: WorldId,
        configuration: Configuration,
        host: HostView<'a>,
        shard: &'a mut ShardState,
        state: &'a mut WorldState,
        clocks: Now,
        effects: &'a mut Vec<Effect>,
    ) -> Self {
        Self {
            world,
            configuration,
            host,
            shard,
            state,
            effects,
            clocks,
            alarm: None,
            needs_an_answer: false,
            calendars: Cell::new(None),
        }
    }

    pub(crate) fn request(&mut self, request: HostRequest) {
        self.host
            .request(self.world, request, self.clocks.steady, self.effects);
    }

    pub(crate) fn call_directory(&mut self, invocation: Invocation) {
        let call = self.own_input(Action::Invoke(invocation));
        self.request(HostRequest::CallDirectory(call));
    }

    pub(crate) fn own_input(&mut self, action: Action) -> Input {
        own_input(self.config().node, action, &mut self.shard.random)
    }

    pub(crate) fn now(&self) -> Moment {
        self.clocks.steady
    }

    /// This node's calendar, and those of the other voters that are within reach.
    pub(crate) fn calendars(&self) -> Calendars {
        let read = |peer| self.host.peers.vetted_calendar(peer, self.now());
        let at = self.configuration.at;
        let known = self.calendars.get().filter(|it| it.0 == at);
        let calendars = known.map_or_else(|| self.calendars_by(read), |it| it.1);
        self.calendars.set(Some((at, calendars)));
        calendars
    }

    /// The calendars that the world's clock goes by. For a stale clock, a voter that has just gone breaks a tie.
    pub(crate) fn calendars_for_the_clock(&mut self) -> Calendars {
        let calendars = self.calendars();
        if !calendars.is_tied() || !self.world_clock().is_stale() {
            return calendars;
        }
        let (peers, now) = (&self.host.peers, self.now());
        self.calendars_by(|peer| {
            let reading = peers.last_heard_calendar(peer, now);
            reading.filter(|it| it.is_settled || peers.is_up(peer))
        })
    }

    fn calendars_by(&self, read: impl Fn(NodeId) -> Option<Reading>) -> Calendars {
        let own = self.host.calendar.read(self.clocks);
        let calendars = Calendars::of(own, self.other_voters().filter_map(&read));
        // A world that has only two voters has no third to wait for.
        let is_final = !calendars.is_tied() || self.other_voters().all(|it| read(it).is_some());
        let has_waited = self.host.calendar.disagreement.has_lasted();
        Calendars {
            is_majority: self.reaches_majority(),
            has_waited,
            is_last_word: calendars.is_alone && has_waited && !self.may_a_calendar_settle_soon(),
            upper_median: if is_final {
                calendars.median
            } else {
                calendars.upper_median
            },
            ..calendars
        }
    }

    fn may_a_calendar_settle_soon(&self) -> bool {
        let mut nodes = self.other_voters().chain([self.config().node]);
        nodes.any(|it| self.host.may_settle_soon(it, self.clocks))
    }

    /// Whether the world can log nothing until an operator has confirmed an outage, or set the clocks.
    pub(crate) fn awaits_clocks(&self) -> bool {
        self.host.calendar.unconfirmed_outage(self.clocks).is_some()
            && self.world != WorldId::DIRECTORY
            && !self.calendars().is_settled
    }

    pub(crate) fn world_clock(&mut self) -> &mut WorldClock {
        &mut self.state.clock
    }

    /// What the copy took as it fell asleep, while it is waking.
    pub(crate) fn slept_bytes(&mut self) -> &mut u64 {
        &mut self.state.slept_bytes
    }

    /// What the world's clock reads if no calendar steers it.
    pub(crate) fn unsteered_time(&self) -> Timestamp {
        self.state.clock.unsteered(self.now())
    }

    /// Reserves room for the copy's rows, and says whether there was any. If not, it gets a turn when there may be.
    pub(crate) fn reserve_memory(&mut self, bytes: u64) -> bool {
        let answer = self.host.reserve_memory(self.world, bytes);
        if answer.is_none() {
            self.needs_an_answer = true;
            self.again();
        }
        answer == Some(true)
    }

    /// How often the world has lost spooled entries since an earlier turn asked.
    pub(crate) fn take_spool_losses(&mut self) -> u64 {
        let losses = self.host.spools.losses.get(&self.world).copied();
        if losses.is_some() {
            self.request(HostRequest::ForgetSpoolLosses);
        }
        losses.unwrap_or(0)
    }

    /// The time that an entry would be given now.
    pub(crate) fn world_time(&mut self) -> Timestamp {
        let (calendars, now) = (self.calendars_for_the_clock(), self.now());
        self.world_clock().read(calendars, now)
    }

    /// Whether this node has a seat.
    pub(crate) fn votes(&self) -> bool {
        self.configuration.names(self.config().node)
    }

    pub(crate) fn other_voters(&self) -> impl Iterator<Item = NodeId> + use<> {
        let node = self.config().node;
        self.configuration
            .nodes()
            .filter(move |&voter| voter != node)
    }

    /// The nodes that have a copy of the world, or are getting one.
    pub(crate) fn holders(&self) -> Vec<NodeId> {
        let copies = directory::copies_of(self.host.directory.tables(), self.world);
        let listed = copies.into_iter().map(|copy| copy.node);
        let unnamed = listed.filter(|&node| !self.configuration.names(node));
        self.configuration.nodes().chain(unnamed).collect()
    }

    pub(crate) fn reaches_majority(&self) -> bool {
        let voters = self.configuration.voters;
        let up = voters.nodes().filter(|&it| self.host.peers.is_up(it));
        up.count() >= voters.majority()
    }

    pub(crate) fn is_out_of_room(&self) -> bool {
        self.host.is_out_of_room(&self.configuration)
    }

    /// Whether a majority is within reach, and has room for a deletion at least.
    pub(crate) fn can_log_end(&self) -> bool {
        let (voters, host) = (self.configuration.voters, &self.host);
        let can_log = |&it: &NodeId| host.peers.is_up(it) && !host.is_log_blocked(it);
        voters.nodes().filter(can_log).count() >= voters.majority()
    }

    pub(crate) fn config(&self) -> &Config {
        &self.host.process.config
    }

    pub(crate) fn tuning(&self) -> &Tuning {
        &self.config().tuning
    }

    /// Whether `moment` has come. If it has not, the copy gets another turn when it does.
    pub(crate) fn has_come(&mut self, moment: Moment) -> bool {
        let has_come = moment <= self.now();
        if !has_come {
            self.wake_at(moment);
        }
        has_come
    }

    /// Asks for a turn after `wait`, and returns when that is.
    pub(crate) fn wake_after(&mut self, wait: Duration) -> Moment {
        let moment = self.now() + wait;
        self.wake_at(moment);
        moment
    }

    /// When to go on with background work, so that it takes half of the time. A step that began at `since`
    /// may only seem long, if the process was frozen meanwhile.
    pub(crate) fn rest_after(&mut self, since: Moment) -> Moment {
        self.wake_after(self.now().since(since).min(MAX_REST))
    }

    /// Asks for another turn straight after this one.
    pub(crate) fn again(&mut self) {
        self.wake_at(self.now());
    }

    fn wake_at(&mut self, moment: Moment) {
        self.alarm = Some(self.alarm.map_or(moment, |alarm| alarm.min(moment)));
    }

    /// Between `wait` and half as much again.
    pub(crate) fn jitter(&mut self, wait: Duration) -> Duration {
        wait + wait * self.shard.random.random_range(0..512) / 1024
    }

    pub(crate) fn send(&mut self, peer: NodeId, message: Message) {
        self.request(HostRequest::Send(
            peer,
            None,
            Box::new(Body::World(self.world, message)),
        ));
    }

    /// States [news](crate::host::directory_news) that the agreed directory lacks. Each review must do so again.
    pub(crate) fn tell_directory(&mut self, subject: Subject, call: Invocation) {
        self.request(HostRequest::TellDirectory(subject, call));
    }

    /// Sends to a node's copy of another world. The node may be this one.
    pub(crate) fn send_to_world(&mut self, node: NodeId, world: WorldId, message: Message) {
        match node == self.config().node {
            true => self.shard.local_messages.push((world, message)),
            false => self.request(HostRequest::Send(
                node,
                None,
                Box::new(Body::World(world, message)),
            )),
        }
    }

    /// Sends what may be asked for again before it has come.
    pub(crate) fn send_keyed(&mut self, peer: NodeId, key: InFlightKey, message: Message) {
        let body = Box::new(Body::World(self.world, message));
        self.request(HostRequest::Send(peer, Some(key), body));
    }

    /// Whether that is large, and still on its way.
    pub(crate) fn is_crossing(&self, peer: NodeId, key: InFlightKey) -> bool {
        self.host.peers.is_crossing(peer, (self.world, key))
    }

    /// Logs a record, and returns the number of the write that will hold it.
    pub(crate) fn write(&mut self, body: RecordBody) -> u64 {
        self.shard.writes.push(self.world, body)
    }

    pub(crate) fn is_flushed(&self, write: u64) -> bool {
        write <= self.shard.writes.flushed()
    }

    pub(crate) fn folder(&self) -> Arc<dyn Folder> {
        self.host.process.folder.clone()
    }

    /// Where to keep a history of this world that ends at `last`.
    pub(crate) fn aside(&self, last: EntryId) -> Aside {
        let Config { cluster, node, .. } = *self.config();
        Aside {
            folder: self.folder(),
            owner: Owner { cluster, node },
            world: self.world,
            last,
        }
    }

    fn send_replication(&mut self, node: NodeId, message: reprise_replication::Message) {
        match message.entries_after() {
            Some((epoch, index)) => {
                let key = InFlightKey::Entries(epoch, index);
                self.send_keyed(node, key, Message::Replication(message))
            }
            None => self.send(node, Message::Replication(message)),
        }
    }

    /// For the directory's copy: sends the [batches](super::directory_batches) that are due, and asks for a turn for the rest.
    pub(crate) fn send_directory_batches(&mut self) {
        let (tuning, now) = (&self.host.process.config.tuning, self.clocks.steady);
        let mut common = self.shard.common();
        let due_at = common.directory_batches.review(tuning, now);
        let released = common.directory_batches.take_released();
        drop(common);
        if let Some(due_at) = due_at {
            self.wake_at(due_at);
        }
        for (node, message) in released {
            self.send_replication(node, message);
        }
    }

    /// Starts a job. The copy gets a turn when it ends.
    pub(crate) fn spawn<T: Send + 'static>(
        &mut self,
        name: &'static str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Pending<T> {
        let (pending, promise) = Pending::new(self.world);
        let counted = self.state.jobs.get_or_insert_default().clone();
        self.effects
            .push(Effect::vital_job(self.world, name, move || {
                let result = work();
                drop(counted);
                promise.keep(result)
            }));
        pending
    }

    pub(crate) fn has_jobs(&self) -> bool {
        let counted = self.state.jobs.as_ref();
        counted.is_some_and(|counted| Arc::strong_count(counted) > 1)
    }

    pub(crate) fn discard(&mut self, large: impl Send + 'static) {
        self.effects.push(Effect::discard(large));
    }

    pub(crate) fn tell_executor(&mut self, message: ToExecutor) {
        self.effects
            .push(Effect::Executor(self.world, ExecutorEvent::Local(message)));
    }

    pub(crate) fn report(&mut self, report: Report) {
        self.effects.push(Effect::Report(report));
    }
}

impl reprise_replication::Host for Context<'_> {
    fn now(&self) -> Moment {
        self.clocks.steady
    }

    fn wake_at(&mut self, moment: Moment) {
        Context::wake_at(self, moment);
    }

    fn jitter(&mut self, wait: Duration) -> Duration {
        Context::jitter(self, wait)
    }

    fn write(&mut self, record: RecordBody) -> u64 {
        Context::write(self, record)
    }

    fn is_flushed(&self, write: u64) -> bool {
        Context::is_flushed(self, write)
    }

    fn await_flush(&mut self, logged: Logged) {
        self.shard.writes.await_flush(self.world, logged);
    }

    fn is_disk_backlogged(&self) -> bool {
        let (writes, is_on_ballast) = (&self.shard.writes, self.host.fullness.is_on_ballast);
        // All that a full disk is owed comes before a deletion, so a world that can do without it adds little to that.
        let is_room_spoken_for = is_on_ballast
            || self.host.disk.is_full() && writes.unflushed_bytes() >= MAX_FULL_DISK_BACKLOG_BYTES;
        writes.unflushed_bytes() >= MAX_UNFLUSHED_BYTES
            || is_room_spoken_for && self.world != WorldId::DIRECTORY && !self.is_out_of_room()
    }

    fn is_disk_stalled(&self) -> bool {
        self.host.disk.is_stalled()
    }

    fn send(&mut self, node: NodeId, message: reprise_replication::Message) {
        if self.world != WorldId::DIRECTORY {
            return self.send_replication(node, message);
        }
        let (tuning, now) = (&self.host.process.config.tuning, self.clocks.steady);
        let to = (node, self.configuration.names(node));
        self.shard
            .common()
            .directory_batches
            .add(to, message, tuning, now);
        self.send_directory_batches();
    }

    fn send_item(&mut self, node: NodeId, item: Item) {
        self.request(HostRequest::SendItem(node, item));
    }

    fn is_sending(&self, node: NodeId, epoch: Epoch, after: LogIndex) -> bool {
        self.is_crossing(node, InFlightKey::Entries(epoch, after))
    }

    fn lag(&self, node: NodeId) -> Duration {
        self.host.peers.lag(node, self.world, self.now())
    }

    fn flush_time(&self, node: NodeId) -> Duration {
        if node == self.config().node {
            return self.shard.writes.flush_time(self.now());
        }
        let time = self.host.peers.best_flush_time([node].into_iter());
        time.unwrap_or_default()
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.host.peers.is_up(node)
    }

    fn is_willing_to_lead(&self, node: NodeId) -> bool {
        self.host.peers.is_willing_to_lead(node)
    }

    fn can_vote(&self, node: NodeId) -> bool {
        self.host.peers.can_vote(node)
    }

    fn likely_voters(&self) -> Vec<NodeId> {
        self.host.likely_voters(self.world)
    }

    /// Unlike the likely voters, these never rest on pings, in which a wiped founder claims a seat for ever.
    fn listed_voters(&self, at: EntryId) -> Vec<NodeId> {
        let placement = directory::placement(self.host.directory.tables(), self.world);
        let seating = placement.map(|it| it.seating).filter(|it| it.at() >= at);
        seating.map(|it| it.voters).unwrap_or_default()
    }

    fn intended_voters(&self) -> Option<Vec<NodeId>> {
        let mut goal = directory::placement(self.host.directory.tables(), self.world)?.goal;
        goal.retain(|&it| !self.host.is_known_lost(it));
        Some(goal)
    }

    fn lost_disks(&self) -> &[DiskId] {
        self.host.peers.lost()
    }

    /// Any other world's first seats name their disks, so its empty founders are known to be harmed.
    fn may_found(&self, life: VoterId) -> bool {
        self.world != WorldId::DIRECTORY || life.incarnation == 0 && self.host.saw_founding
    }

    fn successions(&self) -> &[Succession] {
        &self.host.successions
    }

    fn declared_lost(&self) -> &[NodeId] {
        &self.host.declared_lost
    }

    fn is_lost(&self, node: NodeId) -> bool {
        let mut seats = self.configuration.lives().filter(|it| it.node == node);
        self.host.is_lost(node) && seats.all(|it| self.host.is_fenced(it))
    }
}
