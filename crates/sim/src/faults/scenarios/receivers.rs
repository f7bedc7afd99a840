//! Scenarios in which a receiver is deleted at a time when it cannot easily say what it has taken. No crate may be
//! left in doubt.

use reprise_directory as directory;
use reprise_types::WorldId;
use reprise_types::outside::Order;
use serde_json::json;

use super::script::ms;
use crate::backups::Backups;
use crate::caravans::{NAMES, call, order};
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// The crates are sent once it has lost its majority.
    pub(super) fn receiver_without_a_primary_is_deleted(&mut self) -> Checked {
        let worlds = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let sender = self.richest_caravan();
        let spared = [WorldId::DIRECTORY, worlds[sender]]
            .map(|it| self.voters(it))
            .concat();
        let victims = |place: usize| {
            Vec::from_iter(
                self.voters(worlds[place])
                    .into_iter()
                    .filter(|it| !spared.contains(it)),
            )
        };
        let doomed = (0..NAMES.len()).max_by_key(|&it| victims(it).len());
        let doomed = doomed.expect("there are worlds");
        let [absent, rebooted, ..] = victims(doomed)[..] else {
            panic!("the worlds have too many nodes in common");
        };
        self.switch_off(absent);
        self.reboot(rebooted, ms(300));
        self.run_for(ms(1500))?;

        let primary = self.leading_voter(worlds[sender]);
        self.ask_caravan_at(
            primary,
            NAMES[sender],
            call("ship", &json!({"to": NAMES[doomed]})),
        );
        self.until("a crate to wait", |it| {
            it.outside_of(NAMES[sender]).outbox.waiting() > 0
        })?;
        self.force_deletion_at(primary, worlds[doomed]);
        self.until("the deletion", |it| {
            directory::is_deleted(it.directory(), worlds[doomed])
        })?;
        self.switch_on(absent)?;
        self.finish()
    }

    pub(super) fn busy_receiver_is_deleted_by_force(&mut self) -> Checked {
        let doomed = self.open_a_stream_of_crates()?;
        self.finish_after_forced_deletion(doomed)
    }

    pub(super) fn receiver_is_deleted_by_force_while_the_archive_fails(&mut self) -> Checked {
        self.backups = Some(Backups::reliable(ms(500), self.dice.fork()));
        let doomed = self.open_a_stream_of_crates()?;
        let outage = self.now()..self.now() + ms(20_000);
        (self.backups.iter_mut()).for_each(|it| it.fail(outage.clone(), 1));
        self.finish_after_forced_deletion(doomed)
    }

    fn finish_after_forced_deletion(&mut self, doomed: WorldId) -> Checked {
        self.order_deletion(doomed, true);
        self.until("the deletion", |it| {
            directory::is_deleted(it.directory(), doomed)
        })?;
        self.finish()
    }

    /// Every process restarts once the end is committed, and is slow to replay the world.
    pub(super) fn ended_receiver_is_replayed(&mut self) -> Checked {
        let doomed = self.open_a_stream_of_crates()?;
        self.restart_as_it_ends(doomed, doomed)
    }

    /// It is slow to replay the directory, and so cannot tell at first whether that keeps final receipts.
    pub(super) fn ended_receiver_is_replayed_before_the_directory(&mut self) -> Checked {
        let doomed = self.open_a_stream_of_crates()?;
        self.restart_as_it_ends(doomed, WorldId::DIRECTORY)
    }

    /// Its copies have saved its last state, so they replay no round that would bear its inboxes out.
    pub(super) fn ended_receiver_restarts_from_its_last_state(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.snapshot_log_bytes, tuning.snapshot_replay) = (1, ms(0));
        let doomed = self.open_a_stream_of_crates()?;
        self.run_for(ms(5000))?;
        self.restart_as_it_ends(doomed, doomed)
    }

    fn restart_as_it_ends(&mut self, doomed: WorldId, slow: WorldId) -> Checked {
        self.order_deletion(doomed, false);
        self.until("the world to end", |it| {
            it.fleet.deletions.has_ended(doomed)
        })?;
        for node in self.settings.node_ids() {
            self.inflict(Fault::Stop(Ending::Crash), node, self.now() + ms(100));
        }
        self.until("the nodes to start", |it| {
            it.settings.node_ids().all(|node| it.life(node).is_some())
        })?;
        for node in self.settings.node_ids() {
            self.machine(node).hung.push(Address::Executor(slow));
        }
        self.run_for(ms(3000))?;
        self.release_hung_actors();
        self.until("the deletion", |it| {
            directory::is_deleted(it.directory(), doomed)
        })?;
        require!(
            Promise::Messages,
            directory::final_receipts(self.directory(), doomed).is_some(),
            "world {doomed} has left no final receipts"
        );
        self.finish()
    }

    /// Crates are on their way to it as it ends. Each must be in its last state, or have come back.
    pub(super) fn receiver_is_deleted_under_a_stream_of_crates(&mut self) -> Checked {
        let doomed = self.open_a_stream_of_crates()?;
        self.until_deleted(doomed)?;
        self.finish()
    }

    /// Returns the receiver.
    fn open_a_stream_of_crates(&mut self) -> Checked<WorldId> {
        // A deletion takes a few flushes, in which several messages must be bound.
        self.settings.sync = ms(15);
        let worlds = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let sender = self.richest_caravan();
        let doomed = (sender + 1) % NAMES.len();
        let stream = json!({"peers": [NAMES[doomed]], "every_ms": 15, "left": 100});
        self.ask_caravan(NAMES[doomed], order(Order::Hold(true)));
        self.run_for(ms(500))?;
        self.ask_caravan(NAMES[sender], call("start", &stream));
        let lead = self.dice.millis(0..=100);
        self.run_for(lead)?;
        Ok(worlds[doomed])
    }

    /// Its place among the names.
    pub(super) fn richest_caravan(&self) -> usize {
        let richest = (0..NAMES.len()).max_by_key(|&it| self.crates_in(NAMES[it]));
        richest.expect("there are worlds")
    }
}
