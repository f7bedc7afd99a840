//! One shard's loop: it waits, makes a pass over its parts, and now and then reviews which parts it should have.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem, thread};

use anyhow::anyhow;
use reprise_node::{GatewayId, Pass, Pressure};
use reprise_types::Moment;

use super::packing::Bounds;
use super::watchdog::Stand;
use super::{Listing, Part, Shards, Turn};
use crate::limits::{
    LEAST_AWAKE_SHARE, LONE_REPLICATOR_LOAD, PRESSURE_MEMORY, SHARD_OVERRUN, SHARD_REVIEW,
    SHARD_SETTLING, TURNS_PER_CRAMPED_PASS,
};
use crate::runtime::clock;
use crate::runtime::cores::{Claim, Stage};
use crate::runtime::pool::Pool;
use crate::runtime::reactor::{self, Handle};
use crate::runtime::stopwatch::thread_time;
use crate::runtime::supervisor::panic_message;

/// The number of the replicator among a node's parts.
const REPLICATOR: usize = 0;
/// A deadline that has always passed.
const AT_ONCE: Option<Moment> = Some(Moment(0));

pub(super) struct Shard {
    shards: Arc<Shards>,
    /// In the order of their numbers. There is always one.
    members: Vec<Member>,
    /// The turns that this pass has yet to take, each with the place of the member that it came to.
    turns: VecDeque<(usize, Turn)>,
    /// While the node is batching, the next pass does not begin before this.
    rest_until: Moment,
    /// Whether it has a core to itself, reserved or idle, and so would save nothing of worth by resting.
    has_core: bool,
    /// Whether its worlds' turns would find a core if they left it.
    may_shed: bool,
    /// It joins no other shard before this, unless the node stops batching.
    settles_at: Moment,
    /// How long one turn may last in the present pass.
    pub(super) overrun: Duration,
    reviewed_at: Moment,
    /// Its thread's own clock then, or when that thread took it up.
    had_run: Duration,
}

/// A part, and what its shard knows of it.
pub(super) struct Member {
    number: usize,
    part: Box<dyn Part>,
    handle: Handle,
    /// Whether its last wait may have found something that it has not yet been run for.
    has_news: bool,
    /// When its sockets were last looked at.
    looked_at: Moment,
    /// Its time since the last review, with that of the turns that came to it.
    used: Duration,
    /// The share of a core that it has lately taken.
    load: f64,
    /// The share of the time that it has lately had its thread for, running or not.
    awake: f64,
}

/// Why a thread no longer runs a shard.
enum End {
    /// Its parts go on, on other threads.
    HandedOver,
    Failed(anyhow::Error),
}

impl Member {
    pub(super) fn new(number: usize, part: Box<dyn Part>) -> io::Result<Self> {
        Ok(Self {
            number,
            handle: part.handle()?,
            part,
            has_news: true,
            looked_at: Moment(0),
            used: Duration::ZERO,
            load: 0.0,
            awake: 0.0,
        })
    }

    fn has_work(&self, now: Moment) -> bool {
        self.handle.inbox.has_mail() || self.part.deadline().is_some_and(|it| it <= now)
    }

    /// Runs the part, and moves `now` on.
    fn run(&mut self, now: &mut Moment) -> Result<(), End> {
        // A part that was held up must see its sockets before it judges any of them silent.
        if *now >= self.looked_at + SHARD_OVERRUN {
            self.looked_at = *now;
            (self.part.wait(AT_ONCE)).map_err(|it| End::Failed(it.into()))?;
        }
        self.has_news = false;
        self.part.run().map_err(End::Failed)?;
        self.charge(now);
        Ok(())
    }

    /// One part cannot be split, so a full one sheds its worlds, if they have somewhere to go.
    fn review_room(&self, bounds: Bounds, may_shed: bool) {
        if let Some(has_room) = bounds.room_for_turns(self.load, may_shed) {
            self.handle.inbox.set_room_for_turns(has_room);
        }
    }

    /// What it counts as when parts are packed. A call visits a replicator three times or more, so a busy one is left
    /// alone if a core can be had.
    fn weight(&self, has_core_to_spare: bool) -> f64 {
        let is_busy_replicator = self.number == REPLICATOR && self.load >= LONE_REPLICATOR_LOAD;
        match is_busy_replicator && has_core_to_spare {
            true => 1.0,
            false => self.load,
        }
    }

    /// Counts the time since `now` as its own, and moves `now` on.
    fn charge(&mut self, now: &mut Moment) {
        let began_at = mem::replace(now, clock::steady());
        self.used += now.since(began_at);
    }
}

impl Shard {
    pub(super) fn new(shards: Arc<Shards>, mut members: Vec<Member>) -> Box<Self> {
        members.sort_by_key(|it| it.number);
        let may_shed = shards.has_core_to_spare();
        let listing = Listing {
            load: (members.iter().map(|it| it.weight(may_shed))).sum(),
            awake: members.iter().map(|it| it.awake).collect(),
            arrivals: Vec::new(),
            inbox: members[0].handle.inbox.clone(),
        };
        shards.listed.lock().insert(members[0].number, listing);
        Box::new(Self {
            shards,
            members,
            turns: VecDeque::new(),
            rest_until: Moment(0),
            has_core: false,
            may_shed: true,
            settles_at: clock::steady() + SHARD_SETTLING,
            overrun: SHARD_OVERRUN,
            reviewed_at: clock::steady(),
            had_run: Duration::ZERO,
        })
    }

    /// Whether a turn overruns only by the time for which it has run. On a node with so many worlds, threads often wait
    /// for a core, and another thread would only wait too.
    pub(super) fn excuses_waiting(&self) -> bool {
        self.shards.node.is_batching()
    }

    pub(super) fn threads(&self) -> Pool {
        match self.members[0].number {
            REPLICATOR => self.shards.replicator_threads.clone(),
            _ => self.shards.gateway_threads.clone(),
        }
    }

    /// Gives it a thread. Any turns that it has are late by now, and each might overrun too, so they leave it.
    pub(super) fn start(mut self: Box<Self>) {
        let (shards, threads) = (self.shards.clone(), self.threads());
        let turns = mem::take(&mut self.turns);
        let mut shard = Some(self);
        threads.submit(move || {
            let run = || shard.take().map_or(Ok(()), Self::run);
            let result = catch_unwind(AssertUnwindSafe(run));
            let result = result.unwrap_or_else(|it| Err(End::Failed(anyhow!(panic_message(&*it)))));
            if let Err(End::Failed(error)) = result {
                (shards.on_failure)(error);
            }
            false
        });
        turns.into_iter().for_each(|(_, it)| it.send_to_pool());
    }

    /// Returns once this thread no longer has the shard.
    fn run(mut self: Box<Self>) -> Result<(), End> {
        let stand = self.shards.watchdog.stand();
        self.had_run = thread_time();
        let mut claim = None;
        let mut began_at = clock::steady();
        loop {
            Pool::note_turn();
            self = self.pass(&stand, began_at)?;
            let now = clock::steady();
            self = self.review(now).ok_or(End::HandedOver)?;

            claim = (self.stage()).map(|it| claim.unwrap_or_else(|| self.shards.cores.claim(it)));
            (claim.iter_mut()).for_each(|it| it.on_turn(now.since(began_at), now));
            self.wait(claim.as_mut().is_some_and(Claim::hold), now)
                .map_err(|it| End::Failed(it.into()))?;
            began_at = clock::steady();
            (self.members.iter_mut()).for_each(|it| it.looked_at = began_at);
        }
    }

    /// What it may claim a core as. The gateways of a node that batches serve many small worlds, and claim none.
    fn stage(&self) -> Option<Stage> {
        match &self.members[..] {
            [only] if only.number == REPLICATOR => Some(Stage::Replicator),
            [_] if !self.shards.node.is_batching() => Some(Stage::Gateway),
            _ => None,
        }
    }

    /// Whether it is the replicator alone, on a node that has cores left over.
    fn has_idle_core(&self) -> bool {
        matches!(&self.members[..], [only] if only.number == REPLICATOR)
            && self.shards.node.has_idle_cores()
    }

    /// Follows an action's path: sockets, the replicator, the worlds, and sockets again.
    fn pass(mut self: Box<Self>, stand: &Stand, began_at: Moment) -> Result<Box<Self>, End> {
        let pass = Pass::begin(began_at, &self.shards.node, self.has_core);
        let mut now = began_at;
        self.overrun = pass.scale(SHARD_OVERRUN);
        for place in (0..self.members.len()).rev() {
            let member = &self.members[place];
            if member.has_news || member.number == REPLICATOR && member.has_work(now) {
                self = self.run_member(place, stand, &mut now)?;
            }
        }

        for (place, member) in self.members.iter().enumerate() {
            let turns = member.handle.inbox.take_turns();
            self.turns.extend(turns.into_iter().map(|it| (place, it)));
        }
        let turns_end_at = match self.may_shed {
            true => pass.turns_end_at(now),
            false => now + TURNS_PER_CRAMPED_PASS,
        };
        while let Some((place, turn)) = self.turns.pop_front() {
            if now >= turns_end_at {
                turn.send_to_pool();
                continue;
            }
            let take_turn = || turn.take_slice();
            self = stand.set_down(self, take_turn).ok_or(End::HandedOver)?;
            self.members[place].charge(&mut now);
        }

        // A gateway makes only a few writes each time that it runs.
        let writes_end_at = pass.writes_end_at(now);
        loop {
            let mut has_finished = true;
            for place in 0..self.members.len() {
                if self.members[place].number != REPLICATOR && self.members[place].has_work(now) {
                    (self, has_finished) = (self.run_member(place, stand, &mut now)?, false);
                }
            }
            if has_finished {
                self.rest_until = pass.next_at();
            }
            if has_finished || now >= writes_end_at {
                return Ok(self);
            }
        }
    }

    /// Peers take a silent replicator for dead. So a gateway that overruns beside it is left behind, as a shard of its own.
    fn run_member(
        mut self: Box<Self>,
        place: usize,
        stand: &Stand,
        now: &mut Moment,
    ) -> Result<Box<Self>, End> {
        if place == 0 || self.members[0].number != REPLICATOR {
            return self.members[place].run(now).map(|()| self);
        }
        let (shards, mut member, mut result) =
            (self.shards.clone(), self.members.remove(place), Ok(()));
        let shard = stand.set_down(self, || result = member.run(now));
        result?;
        let Some(mut shard) = shard else {
            Self::new(shards, vec![member]).start();
            return Err(End::HandedOver);
        };
        shard.members.insert(place, member);
        Ok(shard)
    }

    /// Nothing wakes a shard that rests, so what comes meanwhile costs its sender less, and shares the next pass.
    fn wait(&mut self, has_core: bool, now: Moment) -> io::Result<()> {
        if now < self.rest_until {
            thread::sleep(self.rest_until.since(now));
        }
        self.has_core = has_core || self.has_idle_core();
        // The first shard has no other to join, so it need not wake to find that it is idle.
        let review_at = (self.members[0].number != REPLICATOR || self.members[0].load > 0.01)
            .then_some(self.reviewed_at + SHARD_REVIEW);
        let deadlines = self.members.iter().filter_map(|it| it.part.deadline());
        let deadline = deadlines.chain(review_at).min();

        if let [only] = &mut self.members[..] {
            if has_core {
                only.handle.spin(deadline)?;
            }
            only.has_news = true;
            return only.part.wait(if has_core { AT_ONCE } else { deadline });
        }
        let handles = Vec::from_iter(self.members.iter().map(|it| &it.handle));
        for place in reactor::wait_for_any(&handles, deadline)? {
            self.members[place].has_news = true;
            self.members[place].part.wait(AT_ONCE)?;
        }
        Ok(())
    }

    /// Returns the shard, unless its parts have gone to other shards.
    fn review(mut self: Box<Self>, now: Moment) -> Option<Box<Self>> {
        let is_due = now >= self.reviewed_at + SHARD_REVIEW;
        if !self.members[0].handle.inbox.take_summons() && !is_due {
            return Some(self);
        }
        let (shards, first) = (self.shards.clone(), self.members[0].number);
        let bounds = Bounds::of_node(shards.node.is_batching());
        self.measure(now);

        let mut listed = shards.listed.lock();
        self.may_shed = shards.has_core_to_spare();
        (self.members.iter()).for_each(|it| it.review_room(bounds, self.may_shed));
        let mut own = listed.remove(&first).expect("every shard is listed");
        // A summons that has come since the look above is answered too. If it stayed with a part that joined
        // another shard, no one would take it, and that shard could never sleep.
        self.members[0].handle.inbox.take_summons();
        self.members.append(&mut own.arrivals);
        self.members.sort_by_key(|it| it.number);
        let may_shed = self.may_shed;
        own.load = self.members.iter().map(|it| it.weight(may_shed)).sum();
        // One that never rests is awake for much of its time at any load.
        let pressing = self.members.iter().filter(|_| !self.has_idle_core());
        own.awake = pressing.map(|it| it.awake).collect();
        let awake = listed.values().chain([&own]).flat_map(|it| &it.awake);
        (shards.node).set_pressure(Pressure::of_parts(awake.copied(), shards.core_count));

        // Parts only ever join an earlier shard, so its first part stays its first.
        let mut earlier = listed.range_mut(..first).map(|(_, it)| it);
        let is_settled = now >= self.settles_at || !shards.node.is_batching();
        if let Some(other) = earlier.find(|it| is_settled && it.load + own.load <= bounds.fill_to) {
            other.load += own.load;
            other.arrivals.append(&mut self.members);
            other.inbox.summon();
        } else if own.load > bounds.split_at && self.members.len() > 1 {
            drop(listed);
            for members in bounds.pack(self.members, |it| it.weight(may_shed)) {
                Self::new(shards.clone(), members).start();
            }
        } else {
            listed.insert(first, own);
            return Some(self);
        }
        None
    }

    /// A period counts for as much as all before it, or for less if it was cut short.
    fn measure(&mut self, now: Moment) {
        let period = now.since(mem::replace(&mut self.reviewed_at, now));
        let had_run = mem::replace(&mut self.had_run, thread_time());
        let awake: Duration = self.members.iter().map(|it| it.used).sum();
        let running = self
            .had_run
            .saturating_sub(had_run)
            .div_duration_f64(awake.max(Duration::from_micros(1)));
        for member in &mut self.members {
            member.awake = (member.used + PRESSURE_MEMORY.mul_f64(member.awake))
                .div_duration_f64(period + PRESSURE_MEMORY);
            if let Some(gateway) = member.number.checked_sub(REPLICATOR + 1) {
                (self.shards.node).set_awake_share(GatewayId(gateway as u8), member.awake);
            }
            let used = mem::take(&mut member.used).mul_f64(running.clamp(LEAST_AWAKE_SHARE, 1.0));
            member.load =
                (used + SHARD_REVIEW.mul_f64(member.load)).div_duration_f64(period + SHARD_REVIEW);
        }
    }
}
