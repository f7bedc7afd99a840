//! Scenarios in which a node must keep to a bound: of its memory, of a wait, or of a token's life.

use reprise_directory as directory;
use reprise_node::{FleetRequest, Publication, RequestKind, Until};
use reprise_types::limits::MAX_SQL_BYTES;
use reprise_types::{NodeId, Revision, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::faults::{Binary, Fault};
use crate::scale::Meter;
use crate::settings::MEMORY_BYTES;
use crate::simulation::Simulation;

impl Simulation {
    /// A replica has no memory to spare, and then has again.
    pub(super) fn voter_out_of_memory(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(ms(3000))?;
        let [_, replica, _] = self.cast(world);
        self.resize(replica, 1);
        self.until("the world to be capped", |it| {
            it.checker.histories[1].has_been_capped
        })?;
        self.run_for(ms(1000))?;
        self.resize(replica, MEMORY_BYTES);
        self.finish()
    }

    /// A player asks long queries, and reads nothing. Their text must count for as long as they wait.
    pub(super) fn long_queries_wait_for_their_reader(&mut self) -> Checked {
        const QUERIES: usize = 20;
        // One answer of this many rows leaves no room for a second. Less room would not hold what is
        // around an answer's rows, and the player would be closed as too slow.
        const LEAST_ROWS: usize = 6;
        self.settings.tuning.client_backlog_bytes = 128;
        self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        let deadline = self.now() + ms(60_000);
        let node = loop {
            require!(
                Promise::Progress,
                self.now() < deadline,
                "no guest's queries come to wait"
            );
            self.run_for(ms(1000))?;
            self.until("a guest to be served", |it| it.served_guest().is_some())?;
            let (id, node) = self.served_guest().expect("there is one");
            if self.ask_at_length(id, QUERIES, LEAST_ROWS)? {
                let until = self.now() + ms(1000);
                (self.players.iter_mut()).for_each(|it| it.paused_until = until);
                self.run_for(ms(900))?;
                // Updates that were already on their way may have overfilled so small a backlog.
                if self.host_of(id).is_some() {
                    break node;
                }
            }
        };
        let process = self.machine(node).process.as_ref();
        let room = process.expect("it serves").unsent.clone();
        require!(
            Promise::NoBreakdown,
            room.taken() >= QUERIES / 2 * MAX_SQL_BYTES,
            "node {node} counts {} bytes for {QUERIES} long queries that wait",
            room.taken()
        );
        self.until("the room to be free", |_| room.taken() == 0)?;
        self.callers.iter_mut().for_each(|it| it.set_idle(false));
        self.finish()
    }

    fn served_guest(&self) -> Option<(usize, NodeId)> {
        let mut guests = (0..self.players.len()).filter(|&it| self.players[it].is_guest());
        guests.find_map(|id| Some((id, self.host_of(id)?)))
    }

    /// A publish is on its way from a read copy that is cut off from the world, and then removed.
    pub(super) fn copy_is_dropped_under_a_publish(&mut self) -> Checked {
        let (world, voters) = self.play_apart_from_the_directory()?;
        let [_, node, _] = self.cast(WorldId::DIRECTORY);
        self.callers[0].forgo_upgrades();
        self.add_read_copy(node, world)?;
        self.run_for(ms(5000))?;

        let publication = RequestKind::Publish(self.publication_of_the_live_module());
        self.ask_aside(0, node, publication);
        self.sever_under_the_module(node, voters)?;
        let name = self.checker.history(world)?.name.clone();
        let order = || FleetRequest::RemoveCopy(node.to_string());
        self.insist(order, &name, |it| !it.is_involved(node, world))?;
        self.until("the copy to be dropped", |it| {
            it.leftover(node, world).is_none()
        })?;
        self.mend(node, &voters);
        self.finish()
    }

    /// The primary drops a read copy's publish each time that it comes. The copy must go on sending it,
    /// however long it has waited.
    pub(super) fn publish_goes_long_unanswered(&mut self) -> Checked {
        let (world, voters) = self.play_apart_from_the_directory()?;
        let [_, node, _] = self.cast(WorldId::DIRECTORY);
        self.callers[0].forgo_upgrades();
        self.add_read_copy(node, world)?;
        self.run_for(ms(5000))?;

        let publication = RequestKind::Publish(self.publication_of_the_live_module());
        // The owner would order failovers, and each has the publish sent again.
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.storm.spoils_publishes = Some(node);
        let request = self.ask_aside(0, node, publication);
        self.until_the_module_is_sent(node, voters)?;
        let end = self.now() + ms(30_000);

        let most = self.settings.tuning.request_timeout + ms(1000);
        let mut sent_at = self.now();
        while self.now() < end {
            self.meter = Some(Meter::default());
            self.run_for(ms(100))?;
            if self.has_sent_the_module(node, voters) {
                sent_at = self.now();
            }
            require!(
                Promise::Progress,
                self.now().since(sent_at) <= most,
                "node {node} has not proposed its publish for {most:?}"
            );
        }
        (self.meter, self.storm.spoils_publishes) = (None, None);
        self.until("an answer", |it| !it.requests.is_open(request))?;
        let answer = self.requests.answer_aside();
        require!(
            Promise::Progress,
            answer.is_some_and(Result::is_ok),
            "a publish that gets through at last is answered {answer:?}"
        );
        self.finish()
    }

    fn sever_under_the_module(&mut self, node: NodeId, voters: [NodeId; 3]) -> Checked {
        self.until_the_module_is_sent(node, voters)?;
        self.sever(node, &voters);
        Ok(())
    }

    fn until_the_module_is_sent(&mut self, node: NodeId, voters: [NodeId; 3]) -> Checked {
        self.meter = Some(Meter::default());
        self.until("the module to be on its way", |it| {
            it.has_sent_the_module(node, voters)
        })?;
        self.meter = None;
        Ok(())
    }

    /// Since the meter was set.
    fn has_sent_the_module(&self, node: NodeId, voters: [NodeId; 3]) -> bool {
        let live = self.checker.histories[1].model().modules.live.as_ref();
        let module_bytes = live.map_or(0, |it| it.len() as u64);
        let sent = |voter| self.meter.as_ref()?.get(&(node, voter));
        (voters.into_iter().filter_map(sent))
            .any(|&(_, bytes, named)| bytes >= module_bytes || named > 0)
    }

    pub(super) fn publication_of_the_live_module(&self) -> Publication {
        let live = self.checker.histories[1].model().modules.live.clone();
        Publication {
            until: Until::Live,
            key: Some("again".into()),
            module: live.expect("the game is set up"),
            destroy: Vec::new(),
            ceiling_us: None,
        }
    }

    /// A token is revoked while its holder's node can reach the world, and not the directory.
    pub(super) fn revoked_far_from_the_directory(&mut self) -> Checked {
        let (_, voters) = self.play_apart_from_the_directory()?;
        let directory_voters = self.cast(WorldId::DIRECTORY);
        let holder = self.players.len();
        self.until_issued(directory_voters[0])?;
        self.until("the holder to be served by a voter", |it| {
            it.host_of(holder).is_some_and(|it| voters.contains(&it))
        })?;

        voters
            .into_iter()
            .for_each(|it| self.sever(it, &directory_voters));
        self.until_revoked(directory_voters[0])?;
        self.run_for(ms(12_000))?;
        voters
            .into_iter()
            .for_each(|it| self.mend(it, &directory_voters));
        self.finish()
    }

    /// A revoked token asks such a node for a status, whose wait for the directory goes by in a freeze.
    pub(super) fn frozen_under_a_revoked_token(&mut self) -> Checked {
        let (_, voters) = self.play_apart_from_the_directory()?;
        let directory_voters = self.cast(WorldId::DIRECTORY);
        self.until_issued(directory_voters[0])?;
        self.run_for(ms(1000))?;
        voters
            .into_iter()
            .for_each(|it| self.sever(it, &directory_voters));
        self.until_revoked(directory_voters[0])?;
        self.run_for(ms(6000))?;

        // One use in three is for a status.
        let before = self.administrator.unheard_statuses;
        (0..3).for_each(|_| self.use_token(voters[0], 0));
        self.run_for(ms(10))?;
        let until = self.now() + ms(100);
        let blow = self.leap(ms(600_000), true, until);
        self.record(Fault::LongOutage, blow, until);
        self.until("a refusal", |it| it.administrator.unheard_statuses > before)?;
        voters
            .into_iter()
            .for_each(|it| self.mend(it, &directory_voters));
        self.finish()
    }

    pub(super) fn until_issued(&mut self, node: NodeId) -> Checked {
        self.issue_token(node);
        self.until("a token", |it| it.administrator.issued() > 0)
    }

    pub(super) fn until_revoked(&mut self, node: NodeId) -> Checked {
        let is_revoked = |it: &Self| it.administrator.revoked_at(0).is_some();
        for _ in 0..4 {
            if !is_revoked(self) {
                self.revoke_token(node, 0);
                let again = self.now() + ms(15_000);
                self.until("an answer", |it| is_revoked(it) || it.now() > again)?;
            }
        }
        self.until("the revocation", is_revoked)
    }

    /// A machine is declared lost, and its replacement has the old binary too. The others are upgraded
    /// while that is switched off, and must wait for it.
    pub(super) fn replacement_holds_the_revision_back(&mut self) -> Checked {
        // Any older one could not run some games' modules.
        for node in self.settings.node_ids() {
            self.machine(node).binary = Binary::of(Revision(4));
        }
        let world = self.play()?;
        let [a, b, replaced] = self.cast(world);
        let disk = |it: &Self| directory::node(it.directory(), replaced).map(|it| it.sighting.life);
        self.until("the machine to be seen", |it| {
            directory::node(it.directory(), replaced).is_some_and(|it| it.sighting.is_up)
        })?;
        let old_disk = disk(self);
        self.switch_off(replaced);
        self.run_for(ms(2000))?;
        self.declare_lost(replaced);
        self.run_for(ms(2000))?;

        self.inflict(Fault::Wipe, replaced, self.now());
        self.switch_on(replaced)?;
        self.until("the replacement to be seen", |it| disk(it) != old_disk)?;
        self.until_settled()?;
        self.switch_off(replaced);
        for node in [a, b] {
            self.finish_roll_out(node);
            self.run_for(ms(3000))?;
        }
        self.finish_roll_out(replaced);
        self.switch_on(replaced)?;
        self.finish()
    }
}
