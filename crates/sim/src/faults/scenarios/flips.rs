//! Scenarios in which a bit flips where the copies' hashes do not reach.

use std::panic::{AssertUnwindSafe, catch_unwind};

use reprise_directory as directory;
use reprise_node::{FleetRequest, RequestKind, Tuning};
use reprise_store::Tables;
use reprise_types::input::Input;
use reprise_types::protocol::Freshness;
use reprise_types::{NodeId, Position, TableId, Type, Value, WorldId};
use reprise_world::Part;

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// A bit flips in an entry that has been run, and that a replica which is away has yet to be sent.
    pub(super) fn flipped_entry(&mut self) -> Checked {
        let world = self.play()?;
        let [primary, away, other] = self.cast(world);
        self.inflict(Fault::Stop(Ending::Crash), away, self.now() + ms(2000));
        self.run_for(ms(1500))?;

        // Either may be the primary by then.
        for node in [primary, other] {
            let blow = self.flip_entry(node, world, 5);
            self.record(Fault::EntryFlip, blow, self.now());
        }
        self.until("the sender to exit", |it| {
            it.life(primary).is_none() || it.life(other).is_none()
        })?;
        self.end_flipped_processes();
        self.finish()
    }

    /// A bit flips in a call on each node. It is dropped, and its gateway repeats it.
    pub(super) fn flipped_input(&mut self) -> Checked {
        let world = self.play()?;
        for node in self.cast(world) {
            self.inflict(Fault::InputFlip, node, self.now());
        }
        self.until("a flip", |it| !it.storm.flipped_inputs.is_empty())?;
        self.run_for(ms(2000))?;
        self.finish()
    }

    /// No other copy can tell, so it must catch itself, and say so.
    pub(super) fn flipped_module(&mut self) -> Checked {
        let world = self.play_one_module()?;
        let [primary, ..] = self.cast(world);
        self.choose_stray(primary, world);
        (self.flip_part(primary, world, Part::Module)).expect("it has a module");
        self.until("the audit", |it| !it.is_tainted(primary))?;

        self.finish_with_a_doubt(world)
    }

    /// A bit flips in a played world with the intervals that ship. It is found in 30 s.
    pub(super) fn flipped_in_a_played_world(&mut self) -> Checked {
        self.settings.tuning.audit_interval = Tuning::default().audit_interval;
        let world = self.play_one_module()?;
        self.run_for(ms(15_000))?;
        let [primary, ..] = self.cast(world);
        self.choose_stray(primary, world);
        // Players may write any row, which would give the flip away. The module is audited in the same pass,
        // and nothing writes it.
        (self.flip_part(primary, world, Part::Module)).expect("it has a module");
        self.until_caught(primary)?;
        self.finish()
    }

    /// The same in a replica that has no players, on a node that is batching.
    pub(super) fn flipped_in_a_standby_replica(&mut self) -> Checked {
        self.settings.tuning.audit_interval = Tuning::default().audit_interval;
        self.settings.tuning.batching_worlds = 0;
        let world = self.play_one_module()?;
        self.run_for(ms(15_000))?;
        let [_, replica, _] = self.cast(world);
        self.choose_stray(replica, world);
        (self.flip_part(replica, world, Part::Module)).expect("it has a module");
        self.until_caught(replica)?;
        self.finish()
    }

    /// A call runs differently on a primary whose hash checks wait for company. It is caught within the interval and
    /// the wait of an attestation, and the two commits that those take.
    pub(super) fn misstep_while_checks_wait_for_company(&mut self) -> Checked {
        self.settings.tuning.batching_worlds = 0;
        let world = self.play_one_module()?;
        self.run_for(ms(5000))?;
        let [primary, ..] = self.cast(world);
        // A call may do just the same with a bit flipped.
        while !self.is_astray(primary, world) {
            self.mislead(primary, world);
            self.until("the misstep", |it| it.is_tainted(primary))?;
            self.run_for(ms(2))?;
        }

        let tuning = &self.settings.tuning;
        let deadline = self.now() + tuning.check_interval + tuning.peer_retry + ms(50);
        self.until("the verdict", |it| {
            !it.is_tainted(primary) || it.now() >= deadline
        })?;
        require!(
            Promise::SameHash,
            !self.is_tainted(primary),
            "a copy that has gone wrong is caught late"
        );
        self.finish()
    }

    /// A bit flips in a directory that no one changes, though every node goes on reading it.
    pub(super) fn flipped_in_a_quiet_directory(&mut self) -> Checked {
        self.settings.tuning.audit_interval = Tuning::default().audit_interval;
        self.gather()?;
        // Its log falls quiet once the founding's receipts have expired.
        self.run_for(ms(1_000_000))?;
        let [_, node, _] = self.cast(WorldId::DIRECTORY);
        self.choose_stray(node, WorldId::DIRECTORY);
        (self.flip(node, WorldId::DIRECTORY, 1 << 40)).expect("it has rows");
        self.until_caught(node)?;
        self.play()?;
        self.finish()
    }

    fn until_caught(&mut self, node: NodeId) -> Checked {
        let deadline = self.now() + ms(30_000);
        self.until("the audit", |it| {
            !it.is_tainted(node) || it.now() >= deadline
        })?;
        require!(
            Promise::SameHash,
            !self.is_tainted(node),
            "a flipped bit has been served for 30 s"
        );
        Ok(())
    }

    /// A copy catches itself while no one can hear it, and then loses its power.
    pub(super) fn doubt_outlives_the_process(&mut self) -> Checked {
        let world = self.play_one_module()?;
        let [primary, odd, other] = self.cast(world);
        self.sever(odd, &[primary, other]);
        self.choose_stray(odd, world);
        (self.flip_part(odd, world, Part::Module)).expect("it has a module");
        self.until("the audit", |it| !it.is_tainted(odd))?;
        self.run_for(ms(1000))?;

        self.switch_off(odd);
        self.mend(odd, &[primary, other]);
        self.run_for(ms(100))?;
        self.switch_on(odd)?;
        self.until_settled()?;
        self.finish_with_a_doubt(world)
    }

    /// An upgrade would replace a flipped module, and leave the audit nothing to find.
    fn play_one_module(&mut self) -> Checked<WorldId> {
        self.callers.iter_mut().for_each(|it| it.forgo_upgrades());
        self.play()
    }

    fn finish_with_a_doubt(&mut self, world: WorldId) -> Checked {
        self.run_for(ms(5000))?;
        require!(
            Promise::SameHash,
            self.checker
                .history(world)?
                .has_logged(&Input::InvalidateViews),
            "the views that the wrong copy served are not doubted"
        );
        self.finish()
    }

    /// A bit flips in the rows of some node's view actor.
    pub(super) fn flipped_mirror(&mut self) -> Checked {
        let world = self.play()?;
        for node in self.cast(world).into_iter().cycle().take(300) {
            self.run_for(ms(100))?;
            self.choose_stray(node, world);
            if self.flip_mirror(node, world).is_some() {
                self.until("the audit", |it| !it.is_tainted(node))?;
                return self.finish();
            }
        }
        Err(Promise::Progress.broken("no one watches a row"))
    }

    /// A row is asked for when a flip has spoiled its text, which a query passes on unread. Some games have no text.
    pub(super) fn flipped_row_is_asked_for(&mut self) -> Checked {
        let world = self.play_one_module()?;
        self.run_for(ms(1000))?;
        let [node, ..] = self.cast(world);
        let tables = self.copy(node, world).expect("it serves").tables().clone();
        let spoiling = (0..1 << 14).find_map(|choice| {
            let mut trial = tables.clone();
            // A flip in a key's length leaves a table that cannot be read at all.
            let found = catch_unwind(AssertUnwindSafe(|| {
                trial.flip_bit(choice)?;
                table_with_spoiled_text(&trial)
            }));
            Some((choice, found.ok()??))
        });
        let Some((choice, table)) = spoiling else {
            return self.finish();
        };
        self.choose_stray(node, world);
        self.flip(node, world, choice).expect("it was tried");
        let query = RequestKind::Sql {
            sql: format!("SELECT * FROM {table}"),
            arguments: Vec::new(),
            freshness: Freshness::Local,
        };
        let id = self.ask_aside(0, node, query);
        self.until("an answer", |it| !it.requests.is_open(id))?;
        self.until("the audit", |it| !it.is_tainted(node))?;
        self.finish()
    }

    /// One node's directory deletes a world by mistake, and is slow to be rebuilt once it has been caught.
    pub(super) fn wrong_listing(&mut self) -> Checked {
        self.play()?;
        let create = || FleetRequest::CreateWorld;
        let find = |it: &Self, name| directory::find(it.directory(), name).map(|it| it.id);
        self.insist(create, "quiet", |it| find(it, "quiet").is_some())?;
        self.until_settled()?;
        self.run_for(ms(2000))?;

        let [_, node, _] = self.cast(WorldId::DIRECTORY);
        let quiet = find(self, "quiet").expect("it was created");
        self.substitute_in_directory(node, directory::calls::delete_world(quiet, Position(0)));
        self.give_order(create(), "other".into());
        self.until("the mistake", |it| it.is_tainted(node))?;
        self.until("it to be caught", |it| !it.is_tainted(node))?;
        self.inflict(Fault::HungExecutor(WorldId::DIRECTORY), node, self.now());
        self.run_for(ms(1000))?;

        require!(
            Promise::SameHash,
            self.gateways_list(node, "quiet"),
            "the gateways of node {node} go by a directory that has been caught wrong"
        );
        self.machine(node).hung.clear();
        self.reboot(node, ms(100));
        self.finish()
    }

    /// A bit flips in a row that the directory shares with the agreed listing, so that is no use to go back to.
    pub(super) fn flipped_listing(&mut self) -> Checked {
        let [node, ..] = self.play().map(|world| self.cast(world))?;
        self.run_for(ms(2000))?;
        let process = self.machine(node).process.as_mut().expect("it is up");
        let listing = process.replicator_mut().agreed_directory_mut();
        (listing.tables_mut().flip_bit(1 << 40)).expect("it has rows");
        self.choose_stray(node, WorldId::DIRECTORY);
        self.fail_executor(
            node,
            WorldId::DIRECTORY,
            "the simulator says so".into(),
            None,
        );
        self.run_for(ms(100))?;

        let process = self.machine(node).process.as_mut().expect("it is up");
        require!(
            Promise::SameHash,
            process.replicator_mut().agreed_directory_mut().is_intact()
                && process.gateways().all(|it| it.directory().is_intact()),
            "node {node} goes by a listing in which a bit has flipped"
        );
        self.finish()
    }

    fn gateways_list(&mut self, node: NodeId, name: &str) -> bool {
        let process = self.machine(node).process.as_ref().expect("it is up");
        (process.gateways()).all(|it| it.directory().world(name).is_some())
    }
}

/// The name of a table with a text that is not UTF-8.
fn table_with_spoiled_text(tables: &Tables) -> Option<String> {
    (0..).zip(&tables.schema().tables).find_map(|(id, table)| {
        (tables.len(TableId(id)) > 0).then_some(())?;
        let ty = Type::Struct(table.columns.clone());
        let mut rows = tables.rows(TableId(id));
        let is_spoiled = |row| Value::from_packed(&ty, row).is_err_and(|it| it.0.contains("UTF-8"));
        rows.any(is_spoiled).then(|| table.name.clone())
    })
}
