//! Carrying out what the actors ask for, with the checks looking on.

use std::time::Duration;

use reprise_node::{ArchiveNews, Effect, Executor, ExecutorEvent, ReplicatorEvent, Report, Role};
use reprise_types::protocol::Rows;
use reprise_types::{Epoch, Error, ErrorCode, NodeId, RequestId, WorldId, json, probe};
use serde_json::Value as Json;

use super::stopwatch::Skewed;
use super::{Address, Internal, Mail};
use crate::backups::{Backups, is_restorers};
use crate::checks::{Checked, Promise, require};
use crate::faults::{Cue, is_rewinders};
use crate::fleet::{INIT, is_operators};
use crate::simulation::Simulation;
use crate::trace::Phase;

/// As in the real shell.
const KNOCK_TIMEOUT: Duration = Duration::from_millis(1500);

impl Simulation {
    /// `sender` is the actor that asks, unless a job does.
    pub(super) fn carry_out(
        &mut self,
        node: NodeId,
        sender: Option<Address>,
        effect: Effect,
    ) -> Checked {
        let now = self.now();
        self.watch_sending(node, &effect)?;
        match effect {
            Effect::Replicator(mut event) => {
                self.flip_input(node, &mut event);
                self.note_holders_calls(&event);
                self.pass(node, sender, Mail::Replicator(event))
            }
            Effect::Gateway(gateway, event) => {
                self.pass(node, sender, Mail::Gateway(gateway, event))
            }
            Effect::Executor(world, mut event) => {
                self.watch_poison(node, world, &event)?;
                self.watch_commits(node, world, &mut event)?;
                let generation = self.process(node).generation(world);
                self.pass(node, sender, Mail::Executor(world, generation, event));
            }
            Effect::Views(world, actor, event) => {
                self.pass(node, sender, Mail::Views(world, actor, event))
            }
            Effect::StartExecutor(world, process) => {
                self.start_executor(node, world, Executor::new(world, process))
            }
            // They have no state by now, and a run is too short for the rest to matter.
            Effect::ForgetWorld(_) => {}
            Effect::SendPeer(peer, message) => self.send_to_peer(node, peer, message),
            Effect::Dial(peers) => self.process(node).dialled = peers.into_iter().collect(),
            Effect::SpacePeerWrites(spacing) => {
                self.network.set_spacing(self.name_of(node), spacing)
            }
            Effect::Knock(peer, addresses) => self.knock(node, peer, &addresses),
            Effect::UseBallast(is_allowed) => self.process(node).writer.has_ballast = is_allowed,
            Effect::WriteLog { write, records } => self.append_to_log(node, write, records)?,
            Effect::Run(job) => {
                let time = now + self.dice.micros(10..=self.settings.longest_job_us);
                let delay = job.reader.map(|_| self.machine(node).slow_reads);
                self.schedule(node, time + delay.unwrap_or_default(), Internal::Job(job));
            }
            Effect::Fetch(fetch) => self.fetch(node, *fetch)?,
            Effect::SendClient(connection, frame) => {
                self.send_to_player(node, connection, frame.joined().into_owned())?
            }
            Effect::PingClient(connection) => self.ping_player(connection),
            Effect::PauseClient(connection, is_paused) => self.pause_socket(connection, is_paused),
            Effect::CloseClient(connection) => self.close_from_node(connection),
            Effect::Found(request, rows) => {
                let answer = self.rows_as_json(node, request, &rows)?;
                self.carry_out(node, sender, Effect::Respond(request, answer))?
            }
            Effect::Returned(request, position, ty, value) => {
                let result = json::from_result(position, &ty, &value);
                self.carry_out(node, sender, Effect::Respond(request, Ok(result)))?
            }
            Effect::Redirect(request, _)
                if self.administrator.has_sent(request)
                    || is_restorers(request)
                    || is_rewinders(request) => {}
            Effect::Redirect(request, url) => {
                // Like a refusal, it says that nothing ran.
                self.redirect(request, &url);
                self.respond(node, request, Err(ErrorCode::Unavailable.because(url)))?
            }
            Effect::Respond(request, answer) => self.hand_to_asker(node, request, answer)?,
            Effect::Report(report) => self.hear(node, &report)?,
        }
        Ok(())
    }

    fn send_to_peer(&mut self, node: NodeId, peer: NodeId, message: Vec<u8>) {
        self.trace.absorb(self.agenda.now(), &message);
        if self.are_connected(node, peer) {
            if let Some(meter) = &mut self.meter {
                let (messages, bytes, modules) = meter.entry((node, peer)).or_default();
                (*messages, *bytes) = (*messages + 1, *bytes + message.len() as u64);
                *modules += u64::from(reprise_node::names_a_module(&message));
            }
            self.send_packet(node, peer, Some(message));
        }
    }

    /// Shows the checks each claim to lead, and each parcel.
    fn watch_sending(&mut self, node: NodeId, effect: &Effect) -> Checked {
        if let Effect::SendPeer(_, message) = effect
            && let Some((world, epoch)) = reprise_node::leadership_claimed(message)
        {
            self.checker.ledger.elected(node, world, epoch)?;
        }
        if self.caravans.is_some()
            && let Some(parcel) = reprise_node::parcel_posted(effect)
        {
            self.checker.parcel_leaves(node, &parcel)?;
        }
        Ok(())
    }

    /// The server fails a query whose rows do not fit their columns. Only a corrupt copy may find such rows.
    fn rows_as_json(
        &self,
        node: NodeId,
        id: RequestId,
        rows: &Rows,
    ) -> Checked<Result<Json, Error>> {
        let answer = json::from_rows(rows);
        if let Err(problem) = &answer {
            let is_stray = self.stray.as_ref().is_some_and(|it| it.node == node);
            require!(
                Promise::NoBreakdown,
                is_stray && self.requests.is_cut_off(id),
                "node {node} finds rows that do not fit their columns: {problem}"
            );
            probe::reached("sim: a corrupt copy's rows do not fit their columns");
        }
        Ok(answer.map_err(|it| ErrorCode::Malformed.because(it.0)))
    }

    fn start_executor(&mut self, node: NodeId, world: WorldId, mut executor: Executor) {
        executor.set_stopwatch(Box::new(Skewed::new(self.dice.fork())));
        self.process(node).start_executor(world, executor);
        self.wake(node, Address::Executor(world));
    }

    fn hand_to_asker(
        &mut self,
        node: NodeId,
        id: RequestId,
        answer: Result<Json, Error>,
    ) -> Checked {
        let has_wrong_directory = self.is_unreliable(node, 0);
        match answer {
            _ if id == INIT => Self::init_answered(answer),
            _ if self.administrator.has_sent(id) && has_wrong_directory => Ok(()),
            _ if self.administrator.has_sent(id) => self.administered(id, answer),
            // A wrong directory may refuse anything. Whoever must have an answer asks again.
            Err(_) if has_wrong_directory && is_restorers(id) => Ok(()),
            _ if is_restorers(id) => self.step_answered(id, answer),
            _ if is_rewinders(id) => self.rewinder_answered(id, answer),
            _ if is_operators(id) => self.order_answered(node, id, answer),
            // A quota is first recorded in the directory, whose misled copy may have been given other arguments.
            Err(error) if has_wrong_directory && error.message.contains("`set_quota` takes") => {
                self.respond(node, id, Err(ErrorCode::Unknown.because(error.message)))
            }
            _ => self.respond(node, id, answer),
        }
    }

    /// A message needs a connection, which either end may have made.
    fn are_connected(&self, one: NodeId, other: NodeId) -> bool {
        let dials = |from: NodeId, to| {
            let process = self.machines[from.0 as usize - 1].process.as_ref();
            let mut dialled = process.into_iter().flat_map(|it| &it.dialled);
            dialled.any(|(node, address)| *node == to && self.is_at(to, address))
        };
        self.settings.has_machine(other)
            && (self.route(one, other))
                .is_some_and(|it| dials(one, other) || dials(it, self.name_of(one)))
    }

    /// A machine that has power answers, whatever has become of its process.
    fn knock(&mut self, node: NodeId, peer: NodeId, addresses: &[String]) {
        let now = self.now();
        let is_answered = self.settings.has_machine(peer)
            && self
                .route(node, peer)
                .is_some_and(|it| self.machine(it).has_power)
            && addresses.iter().any(|it| self.is_at(peer, it))
            && self.network.is_open(self.name_of(node), peer, now);
        let wait = if is_answered {
            self.settings.weather.delay * 2
        } else {
            self.machine(node).silent_peers.insert(peer);
            KNOCK_TIMEOUT
        };
        let mail = Mail::Replicator(ReplicatorEvent::Knocked { peer, is_answered });
        self.schedule(node, now + wait, Internal::Mail(mail));
    }

    fn pass(&mut self, node: NodeId, sender: Option<Address>, mail: Mail) {
        let wanted = self.hand_over_time();
        let time = match sender {
            Some(sender) => (self.process(node).channel(sender, mail.address())).admit(wanted),
            None => wanted + self.dice.micros(10..=self.settings.longest_job_us),
        };
        self.schedule(node, time, Internal::Mail(mail));
    }

    fn watch_commits(
        &mut self,
        node: NodeId,
        world: WorldId,
        event: &mut ExecutorEvent,
    ) -> Checked {
        let ExecutorEvent::Committed { first, entries, .. } = event else {
            return Ok(());
        };
        let (now, count) = (self.now(), entries.len());
        (self.trace).detail(now, || {
            format!("node {node} executes {count} from {first} in world {world}")
        });

        let before = self.checker.history(world)?.position();
        self.watch_flipped_inputs(entries)?;
        self.watch_revoked_call(entries)?;
        self.checker.committed(node, world, *first, entries)?;
        let ages = &mut self.checker.history_mut(world)?.receipt_ages;
        ages.watch(*first, entries, self.settings.tuning.receipt_lifetime, now)?;
        self.watch_rises(world)?;
        self.watch_match(world)?;
        let position = self.checker.history(world)?.position();
        if position > before {
            self.trace.committed(now, world, position);
            self.cue(Cue::Committed, node);
            if world == WorldId::DIRECTORY {
                self.review_deletions()?;
                self.cut_off_deleted_games();
            }
        }
        self.misstep(node, world, entries);
        Ok(())
    }

    /// The callers of a world that has been deleted are kept from any other that takes its name.
    pub(crate) fn cut_off_deleted_games(&mut self) {
        if (1..=self.settings.worlds).any(|realm| self.is_deleted(realm)) {
            for node in self.settings.node_ids() {
                self.cut_off_requests(node);
            }
        }
    }

    /// A link that is up at one end shows that the other has met this process, unless either has a twin.
    fn watch_link(&mut self, node: NodeId, peer: &str) {
        let peer = self.settings.node_ids().find(|it| it.to_string() == peer);
        let peer = peer.filter(|&it| !self.has_twin(self.name_of(node)) && !self.has_twin(it));
        peer.inspect(|&peer| self.checker.ledger.has_met(peer, node));
    }

    fn hear_of_link(&mut self, node: NodeId, peer: &str, is_up: bool) {
        self.machine(node).reaches.retain(|it| it != peer);
        if is_up {
            self.machine(node).reaches.push(peer.into());
            self.watch_link(node, peer);
        }
        let now = self.now();
        let machine = self.machine(node);
        let earlier = machine.link_down_since.get(peer).copied().flatten();
        let since = (!is_up).then(|| earlier.unwrap_or(machine.clock.steady(now)));
        machine.link_down_since.insert(peer.into(), since);
    }

    /// The nodes whose seats this one may give up. It goes by its steady clock, which starts with its process.
    pub(super) fn long_out_of_reach(&self, node: NodeId) -> Vec<NodeId> {
        let machine = &self.machines[node.0 as usize - 1];
        let now = machine.clock.steady(self.now());
        let is_absent = |peer: &NodeId| {
            let since = machine.link_down_since.get(&peer.to_string()).copied();
            let patience = match machine.silent_peers.contains(peer) {
                true => self.settings.tuning.drop_absent_after,
                false => self.settings.tuning.drop_stopped_after,
            };
            (since.unwrap_or(Some(Default::default()))).is_some_and(|it| now >= it + patience)
        };
        self.settings.node_ids().filter(is_absent).collect()
    }

    fn tell_to_stop(&mut self, node: NodeId) {
        let expects_reboot = self.process(node).expects_reboot;
        let stop = Mail::Replicator(ReplicatorEvent::Stop { expects_reboot });
        let at = self.now() + self.settings.weather.delay;
        self.schedule(node, at, Internal::Mail(stop));
    }

    fn hear_of_archive(&mut self, node: NodeId, world: WorldId, news: &ArchiveNews) {
        match news {
            ArchiveNews::Forsaken(_) => self.may_have_lost_entries(node, world),
            ArchiveNews::OnlyInMemory(_) => self.keeps_entries_in_memory(node, world),
            _ => {}
        }
    }

    fn hear_of_clock(&mut self, node: NodeId, report: &Report) {
        if let Some(process) = &mut self.machine(node).process {
            process.has_clock_alarm = *report != Report::ClockTrusted;
        }
    }

    fn watch_failed_snapshot(&self, node: NodeId, problem: &str) -> Checked {
        let is_archives = problem.starts_with("the archive cannot lend")
            && problem.contains("timed out")
            && self.backups.as_ref().is_some_and(Backups::has_outages);
        let is_spoiled = self.storm.may_spoil_snapshots() || self.rot.is_on(node);
        require!(
            Promise::NoBreakdown,
            is_archives || is_spoiled || self.stray.is_some(),
            "a snapshot fails on node {node}: {problem}"
        );
        Ok(())
    }

    fn trace_role(&mut self, node: NodeId, world: WorldId, role: Role, epoch: Epoch) {
        self.trace.phase(Phase {
            at: self.agenda.now(),
            node,
            world,
            role: role.name(),
            epoch,
        });
    }

    fn hear(&mut self, node: NodeId, report: &Report) -> Checked {
        let (at, text) = (self.now(), format!("node {node}: {report}"));
        if let Some(world) = self.fleet.deletions.hear(report) {
            self.watch_expiry(world);
        }
        let is_poison = self.hear_of_poison(node, report)?;
        match *report {
            Report::Role { world, role, epoch } => {
                self.trace_role(node, world, role, epoch);
                if role == Role::Primary {
                    self.trace.note(at, &[node], text);
                    self.cue(Cue::Elected, node);
                    return self.checker.ledger.elected(node, world, epoch);
                }
            }
            Report::Stopped { world, .. }
            | Report::Rebuilding { world, .. }
            | Report::FirstDifference { world, .. } => {
                let is_stray =
                    (self.stray.as_ref()).is_some_and(|it| (it.node, it.world) == (node, world));
                require!(
                    Promise::SameHash,
                    is_stray || is_poison || self.checker.ledger.is_forfeit(world),
                    "with no fault to explain it, {text}"
                );
                self.trace.note(at, &[node], text);
                return Ok(());
            }
            Report::Outdated { world, shortfall } => {
                self.trace.note(at, &[node], text);
                return self.watch_refusal(node, world, shortfall);
            }
            Report::SnapshotFailed { ref problem, .. } => {
                self.watch_failed_snapshot(node, problem)?
            }
            Report::Saved {
                world, position, ..
            } => _ = self.checker.history_mut(world)?.claimed.insert(position),
            Report::Link { ref peer, up } => self.hear_of_link(node, peer, up),
            Report::Unlinked { ref peer } => self.hear_of_link(node, peer, false),
            Report::Ordered { .. } => {
                self.trace.note(at, &[node], text);
                self.cue(Cue::Ordered, node);
                return Ok(());
            }
            Report::Archive { world, ref news } => self.hear_of_archive(node, world, news),
            Report::Serving { world, ref refusal } if world == WorldId::DIRECTORY => {
                self.process(node).has_served_directory |= refusal.is_none()
            }
            Report::Founding(id) => self.process(node).founding = Some(id),
            Report::OtherFounding { ref peer, .. } => self.hear_of_stranger(node, peer),
            Report::Drained => self.tell_to_stop(node),
            Report::Succeeded { .. } => self.checker.ledger.succeed(node)?,
            Report::Exiting { .. } => self.exit_at(node, at + self.settings.weather.delay),
            Report::ClocksDisagree { world } => self.hear_of_clock_wait(node, world),
            Report::ClockLeap(_) | Report::ClockTrusted => self.hear_of_clock(node, report),
            Report::Retired if self.name_of(node) != node => self.switch_off_twin(),
            Report::Retired => self.has_retired(node)?,
            Report::Dropped { world } => {
                self.trace.dropped(at, node, world);
                self.think_better_of(self.name_of(node), world)?;
                self.cue(Cue::Cleared, node);
            }
            _ => {}
        }
        self.trace.detail(at, || text);
        Ok(())
    }
}
