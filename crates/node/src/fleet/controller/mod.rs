//! Looking after the fleet, which is the work of the directory's primary.
//!
//! Every node sends it a [`NodeReport`]. It lists what it sees of the nodes, and has a job draw a
//! [`Plan`] of repairs and moves. All that it knows is in memory and is sent again each round, so
//! whoever is elected next can carry on.

mod headway;
mod steady_time;

use std::collections::{BTreeMap, BTreeSet};

use reprise_actor::{Effect, Member, Pending, Report, Tuning};
use reprise_directory::{
    self as directory, Machine, Newcomer, NodeRow, Observed, Plan, Sighting, Survey, calls,
};
use reprise_types::input::Invocation;
use reprise_types::probe::reached;
use reprise_types::{Features, Moment, NodeId, WorldId};

use self::headway::{Laggards, Stalls};
use self::steady_time::Stopwatch;
use crate::fleet::context::{FleetContext, FleetEffect};
use crate::host::Host;
use crate::limits::{
    NODE_REPORT_LIFE_ROUNDS, PLANS_PER_ROUND, PROMPTLY_PLANNED_WORLDS, SETTLING_DIVISOR,
    STEADY_ROUNDS, UNLISTED_ORDER_ROUNDS,
};
use crate::peers::message::{Body, Message};
use crate::peers::reports::NodeReport;

#[derive(Default)]
pub(crate) struct FleetController {
    /// Whom this node last sent its report, and when the next is due.
    reports_to: Option<NodeId>,
    report_at: Moment,
    laggards: Laggards,
    /// While it knows of no fleet controller, when to see whether it needs one.
    seek_at: Moment,
    /// `None` on every node but one.
    state: Option<ControllerState>,
}

#[derive(Default)]
struct ControllerState {
    since: Moment,
    machines: BTreeMap<NodeId, Machine>,
    overheads: BTreeMap<NodeId, u64>,
    peer_addresses: BTreeMap<NodeId, String>,
    reported_at: BTreeMap<NodeId, Moment>,
    /// When each node last said that it was struggling.
    struggled_at: BTreeMap<NodeId, Moment>,
    /// When each node's disk was last seen to be full, if that was not long ago.
    full_at: BTreeMap<NodeId, Moment>,
    /// When each node was first seen to be listed, unless that was before this controller's time.
    joined_at: BTreeMap<NodeId, Option<Moment>>,
    /// When leads may next be handed over.
    hand_over_at: Moment,
    worlds: BTreeMap<WorldId, Reign>,
    stalls: Stalls,
    stopwatch: Stopwatch,
    /// When each world was last seen to be moving, if that was not long ago.
    moved_at: BTreeMap<WorldId, Moment>,
    /// The newest world that has served for long. Ids only rise, so no earlier one is young, even after an outage.
    newest_lasting: Option<WorldId>,
    /// When it next considers moves that no failure calls for.
    balance_at: Moment,
    /// When to compare the nodes with their rows.
    look_at: Moment,
    plan_at: Moment,
    plan: Option<Pending<Plan>>,
    /// When the last plan was begun, and whether it left moves waiting.
    planned_at: Moment,
    has_more: bool,
    /// The last plan's orders, until the directory shows one of them. A plan that was drawn sooner would repeat them.
    unlisted: Vec<(WorldId, u64)>,
}

/// What a world's primary last said.
struct Reign {
    observed: Observed,
    at: Moment,
    /// Since when the world has been heard from without a break.
    since: Moment,
    /// In how many rounds it is named again.
    rounds: u32,
    is_asleep: bool,
}

impl Reign {
    fn is_current(&self, tuning: &Tuning, now: Moment) -> bool {
        now < self.at + tuning.survey_interval * NODE_REPORT_LIFE_ROUNDS * self.rounds
    }
}

impl FleetController {
    pub(crate) fn deadline(&self) -> Option<Moment> {
        let node_report = self.reports_to.map(|_| self.report_at);
        let state = self.state.as_ref().map(|it| it.look_at.min(it.plan_at));
        node_report.into_iter().chain(state).min()
    }

    /// A move may have ended, and so made room for the next.
    pub(crate) fn on_listed(&mut self, now: Moment, host: &Host) {
        if let Some(state) = &mut self.state {
            let gap = host.process.config.tuning.survey_interval / PLANS_PER_ROUND;
            state.look_at = now;
            let is_listed = |&(world, order): &(WorldId, u64)| {
                let placement = directory::placement(host.directory.tables(), world);
                placement.is_none_or(|it| it.order >= order)
            };
            if state.unlisted.iter().any(is_listed) {
                state.unlisted.clear();
            }
            if state.unlisted.is_empty() {
                let is_small = state.worlds.len() <= PROMPTLY_PLANNED_WORLDS;
                let next = match state.has_more {
                    true => state.planned_at + gap,
                    false if is_small => now + gap,
                    false => state.planned_at + gap * PLANS_PER_ROUND,
                };
                state.plan_at = state.plan_at.min(next);
            }
        }
    }

    pub(crate) fn on_link_changed(&mut self, now: Moment) {
        self.state.iter_mut().for_each(|it| it.look_at = now);
    }

    pub(crate) fn on_node_report(
        &mut self,
        from: NodeId,
        node_report: NodeReport,
        host: &Host,
        now: Moment,
    ) {
        let Some(state) = &mut self.state else {
            return;
        };
        if state.machines.insert(from, node_report.machine.clone()) != Some(node_report.machine) {
            state.look_at = now;
        }
        state.overheads.insert(from, node_report.overhead_bytes);
        (state.peer_addresses).extend(node_report.peer_address.map(|it| (from, it)));
        for (world, weight) in node_report.reigns {
            let last = state.worlds.get(&world);
            let last = last.filter(|it| it.is_current(&host.process.config.tuning, now));
            let is_asleep = node_report.asleep.binary_search(&world).is_ok();
            let reign = Reign {
                observed: Observed {
                    primary: from,
                    weight,
                },
                at: now,
                since: last.map_or(now, |it| it.since),
                rounds: match is_asleep {
                    true => node_report.rounds_per_pass,
                    false => 1,
                },
                is_asleep,
            };
            state.worlds.insert(world, reign);
        }
        for world in node_report.ended {
            if state
                .worlds
                .get(&world)
                .is_some_and(|it| it.observed.primary == from)
            {
                state.worlds.remove(&world);
            }
        }
        state.reported_at.insert(from, now);
        state
            .struggled_at
            .extend(node_report.is_struggling.then_some((from, now)));
        state.stalls.on_node_report(from, node_report.stalls, now);
    }

    /// Takes up or lays down the work of the fleet controller, and asks for this node's report if one is due.
    pub(super) fn follow_primary(&mut self, context: &mut FleetContext<'_>) {
        let (primary, now) = (context.copies.directory().primary, context.now());
        if primary.is_none() {
            self.seek_controller(context);
        }
        let config = &context.host.process.config;
        if primary != Some(config.node) {
            self.state = None;
        } else if self.state.is_none() {
            self.state = Some(ControllerState {
                since: now,
                ..ControllerState::default()
            });
        }

        let is_first = std::mem::replace(&mut self.reports_to, primary) != primary;
        if primary.is_some() && (is_first || now >= self.report_at) {
            self.report_at = now + config.tuning.survey_interval;
            self.relieve_laggards(context);
            context.ask(FleetEffect::GatherReport { is_first });
        }
    }

    pub(super) fn send_report(&mut self, report: NodeReport, context: &mut FleetContext<'_>) {
        let controller = self
            .reports_to
            .expect("a report is gathered for a fleet controller");
        match controller == context.host.process.config.node {
            true => self.on_node_report(controller, report, context.host, context.now()),
            false => context
                .host
                .peers
                .send(controller, Body::NodeReport(report), context.effects),
        }
    }

    pub(super) fn control(&mut self, context: &mut FleetContext<'_>) {
        let (is_current, now) = (context.copies.directory().is_serving, context.now());
        let Some(state) = &mut self.state else {
            return;
        };
        if !is_current {
            let soon = now + context.host.process.config.tuning.peer_retry;
            return (state.look_at, state.plan_at) = (soon, soon);
        }
        if now >= state.look_at {
            let calls = state.look(context.host, now);
            calls.into_iter().for_each(|it| context.call_directory(it));
        }
        let plan = state.take_plan(&context.host.process.config.tuning, now);
        if now >= state.plan_at {
            state.begin_plan(context.host, now, context.effects);
        }
        plan.into_iter().for_each(|it| carry_out(&it, context));
    }
}

fn carry_out(plan: &Plan, context: &mut FleetContext<'_>) {
    plan.calls().for_each(|call| context.call_directory(call));
    let Host {
        directory, process, ..
    } = &*context.host;
    context.effects.extend(plan.orders.iter().map(|placement| {
        reached("node: the steward orders a move");
        let names = placement
            .goal
            .iter()
            .map(|&it| directory.name(it, &process.config));
        Effect::Report(Report::Ordered {
            world: placement.world,
            voters: names.collect(),
        })
    }));

    for &(world, _, heir) in &plan.hand_overs {
        reached("node: the steward moves a primary");
        if heir != context.host.process.config.node {
            (context.host.peers).send(heir, Body::World(world, Message::Nominate), context.effects);
        } else {
            context.ask(FleetEffect::Nominate(world));
        }
    }
}

impl ControllerState {
    /// Returns the calls that list the founders, or else correct each row that is no longer true.
    fn look(&mut self, host: &Host, now: Moment) -> Vec<Invocation> {
        let (directory, process) = (host.directory.clone(), host.process.clone());
        let mut news = Vec::new();
        if !directory::is_founded(directory.tables()) {
            let founders = process.config.founders.iter().map(|it| {
                let life = host.peers.life(it.id).map(Into::into);
                (founder(it.clone()), life.unwrap_or_default())
            });
            news.push(calls::found(founders.collect()));
        }
        for row in directory::nodes(directory.tables()) {
            let sighting = self.sight(&row, host, now);
            news.extend((sighting != row.sighting).then(|| calls::sight(row.id, sighting)));
            if self.peer_addresses.contains_key(&row.id)
                && row.id.0 <= directory::MAX_FOUNDERS
                && Features::at(directory.revision()).directory_notes_moves
                && !directory::has_moved(directory.tables(), row.id)
            {
                news.push(calls::note_move(row.id));
            }
            if let Some(peer) = self.peer_addresses.remove(&row.id)
                && peer != row.peer
                && Features::at(directory.revision()).nodes_change_addresses
            {
                news.push(calls::readdress(row.id, peer));
            }
            // Each is taken once, so a node whose overhead wavers is logged once a round at most.
            if let Some(bytes) = self.overheads.remove(&row.id)
                && Features::at(directory.revision()).directory_notes_overhead
                && directory::is_overhead_news(directory.tables(), &row, bytes)
            {
                news.push(calls::note_overhead(row.id, bytes));
            }
        }

        let tuning = &process.config.tuning;
        if Features::at(directory.revision()).keeps_steady_time {
            let shown = directory::steady_time(directory.tables());
            news.extend(self.stopwatch.review(shown, tuning.receipt_lifetime, now));
        }
        self.look_at = match news.is_empty() {
            true => now + tuning.survey_interval,
            false => now + tuning.input_retry,
        };
        news
    }

    fn sight(&self, row: &NodeRow, host: &Host, now: Moment) -> Sighting {
        let old = &row.sighting;
        let machine = self.machines.get(&row.id).unwrap_or(&old.machine).clone();
        let is_up = match unfit_since(row.id, host) {
            Some(since) => old.is_up && now < since + host.process.config.tuning.node_lost,
            None => machine.memory_bytes > 0,
        };
        let life = host.peers.life(row.id).filter(|_| host.peers.is_up(row.id));
        Sighting {
            is_up,
            life: life.map_or(old.life, Into::into),
            machine,
        }
    }

    /// Until the nodes say otherwise, the plan's hand-overs are taken to have happened.
    fn take_plan(&mut self, tuning: &Tuning, now: Moment) -> Option<Plan> {
        let plan = self.plan.as_ref()?.take()?;
        (self.plan, self.has_more) = (None, plan.has_more);
        self.unlisted = Vec::from_iter(plan.orders.iter().map(|it| (it.world, it.order)));
        // Orders that the directory passes over never show, so the wait for them has an end.
        let rounds = match self.unlisted.is_empty() {
            true => 1,
            false => UNLISTED_ORDER_ROUNDS,
        };
        self.plan_at = now + tuning.survey_interval * rounds;
        self.moved_at
            .extend(plan.moving.iter().map(|&world| (world, now)));
        for (world, _, heir) in &plan.hand_overs {
            (self.worlds.entry(*world)).and_modify(|it| it.observed.primary = *heir);
        }
        Some(plan)
    }

    fn begin_plan(&mut self, host: &Host, now: Moment, effects: &mut Vec<Effect>) {
        let tuning = &host.process.config.tuning;
        self.plan_at = now + tuning.survey_interval;
        if self.plan.as_ref().is_some_and(|plan| !plan.has_ended()) {
            return;
        }
        self.planned_at = now;
        self.unlisted.clear();
        let life = tuning.survey_interval * NODE_REPORT_LIFE_ROUNDS;
        self.reported_at.retain(|_, at| now < *at + life);
        self.worlds.retain(|_, it| {
            it.is_current(tuning, now) && self.reported_at.contains_key(&it.observed.primary)
        });

        let (directory, survey) = (host.directory.clone(), self.survey(host, now));
        let (plan, promise) = Pending::new(WorldId::DIRECTORY);
        let draw = move || promise.keep(Plan::draw(directory.tables(), &survey));
        effects.push(Effect::job("plan repairs and moves", draw));
        self.plan = Some(plan);
    }

    fn young(&mut self, tuning: &Tuning, now: Moment) -> BTreeSet<WorldId> {
        let lasting = (self.worlds.iter()).rfind(|(_, it)| now >= it.since + tuning.settling_time);
        self.newest_lasting = self.newest_lasting.max(lasting.map(|(&world, _)| world));
        let worlds = self.worlds.keys().copied();
        worlds
            .filter(|&it| Some(it) > self.newest_lasting)
            .collect()
    }

    fn survey(&mut self, host: &Host, now: Moment) -> Survey {
        let tuning = &host.process.config.tuning;
        self.moved_at
            .retain(|_, at| now < *at + tuning.settling_time);
        let is_resting = now < self.balance_at && !self.has_more;
        if !is_resting {
            // Balancing weighs every world against every node, so a larger fleet does it less often.
            let rounds = self.worlds.len().div_ceil(PROMPTLY_PLANNED_WORLDS).max(1);
            let rounds = if self.moved_at.is_empty() { rounds } else { 1 };
            self.balance_at = now + tuning.survey_interval * rounds as u32;
        }
        let asleep = self.worlds.iter().filter(|it| it.1.is_asleep);
        let asleep = asleep.map(|it| *it.0).collect();
        let young = self.young(tuning, now);
        let settled_by = |world| self.worlds[world].since + tuning.settling_time / SETTLING_DIVISOR;
        let struggled = self.struggled_at.iter();
        let struggling =
            struggled.filter(|it| now < *it.1 + tuning.survey_interval * NODE_REPORT_LIFE_ROUNDS);
        let mut survey = Survey {
            asleep,
            settling: young
                .iter()
                .filter(|it| now >= settled_by(it))
                .copied()
                .collect(),
            young,
            struggling: struggling.map(|it| *it.0).collect(),
            lately_moved: self.moved_at.keys().copied().collect(),
            is_resting,
            worlds: self
                .worlds
                .iter()
                .map(|(&id, it)| (id, it.observed))
                .collect(),
            headway: self.stalls.judge(&self.worlds, host, now),
            moves_per_node: tuning.moves_per_node,
            has_cells: Features::at(host.directory.revision()).places_worlds_in_cells,
            ..Survey::default()
        };
        let first_seen = (!self.joined_at.is_empty()).then_some(now);
        for NodeRow { id, .. } in directory::nodes(host.directory.tables()) {
            let joined_at = self.joined_at.entry(id).or_insert(first_seen);
            let is_new = joined_at.is_some_and(|it| now < it + tuning.settling_time);
            survey.newcomers.extend(is_new.then_some(id));
            survey.full.extend(host.is_disk_full(id).then_some(id));
            if let Some(since) = unfit_since(id, host) {
                survey.absent.insert(id);
                (survey.lost).extend((now >= since + tuning.repair_grace).then_some(id));
            } else {
                let is_steady = self.may_take_leads(id, host.peers.up_since(id), tuning, now);
                survey.steady.extend(is_steady.then_some(id));
            }
        }
        self.full_at.extend(survey.full.iter().map(|&it| (it, now)));
        (self.full_at).retain(|_, at| now < *at + tuning.settling_time);
        survey.lately_full.extend(self.full_at.keys());
        if now >= self.hand_over_at {
            self.hand_over_at = now + tuning.survey_interval;
        }
        survey
    }

    /// Leads bring players. A node gets a few in each round, and so can say that it is struggling before it has many.
    fn may_take_leads(&self, node: NodeId, up_since: Moment, tuning: &Tuning, now: Moment) -> bool {
        let struggled_at = self.struggled_at.get(&node).copied().unwrap_or(self.since);
        now >= self.hand_over_at
            && now >= up_since.max(struggled_at) + tuning.survey_interval * STEADY_ROUNDS
    }
}

/// A node that is too old for the directory, or cannot write, is of no more use than one that is out of reach.
fn unfit_since(node: NodeId, host: &Host) -> Option<Moment> {
    let since = match host.peers.revision(node) {
        Some(newest) if newest < host.directory.revision() => Some(host.peers.up_since(node)),
        _ => host.peers.down_since(node),
    };
    (since.into_iter().chain(host.peers.disk_failing_since(node))).min()
}

fn founder(
    Member {
        name, url, peer, ..
    }: Member,
) -> Newcomer {
    Newcomer {
        name,
        url,
        peer,
        ..Newcomer::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_lately_struggled_is_given_no_lead() {
        let (mut state, tuning) = (ControllerState::default(), Tuning::default());
        let at = |rounds| Moment(0) + tuning.survey_interval * rounds;
        state.struggled_at.insert(NodeId(1), at(50));
        let may = |node, rounds| state.may_take_leads(NodeId(node), at(0), &tuning, at(rounds));

        assert_eq!([may(2, 55), may(1, 55), may(1, 60)], [true, false, true]);
    }

    #[test]
    fn a_break_in_its_reports_does_not_make_a_world_young_again() {
        let (mut state, tuning) = (ControllerState::default(), Tuning::default());
        let heard = |since| Reign {
            observed: Observed {
                primary: NodeId(0),
                weight: Default::default(),
            },
            at: since,
            since,
            rounds: 1,
            is_asleep: false,
        };
        let later = Moment(0) + tuning.settling_time;
        state.worlds.insert(WorldId(1), heard(Moment(0)));
        state.worlds.insert(WorldId(2), heard(later));
        assert_eq!(state.young(&tuning, later), [WorldId(2)].into());

        state.worlds.insert(WorldId(1), heard(later));

        assert_eq!(state.young(&tuning, later), [WorldId(2)].into());
    }
}
