//! Scenarios in which sleeping worlds must wake: for their upkeep, or with too little memory for all.

use reprise_node::{Publication, ReplicatorEvent, RequestKind, ToReplicator};
use reprise_types::input::Input;
use reprise_types::{LogIndex, NodeId, Revision, WorldId};
use serde_json::json;

use super::script::ms;
use crate::backups::Backups;
use crate::caravans::call;
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Ending, Mail};
use crate::faults::{Binary, Fault};
use crate::simulation::Simulation;
use crate::workloads::modules;

impl Simulation {
    /// A voter is rolled back from just after the directory's revision rises, until the world has gone back to sleep.
    pub(super) fn revision_rises_after_a_world_sleeps_again(&mut self) -> Checked {
        for node in self.settings.node_ids() {
            self.machine(node).binary = Binary::of(Revision::FIRST);
        }
        let (world, _) = self.put_a_world_to_sleep()?;
        let is_newest = |it: &Self, world| {
            let history = it.checker.history(world);
            history.is_ok_and(|it| it.revision() == Revision::NEWEST)
        };
        for node in self.settings.node_ids() {
            self.run_for(ms(3000))?;
            self.restart_with(node, Revision::NEWEST);
        }
        self.until("the directory's revision to rise", |it| {
            is_newest(it, WorldId::DIRECTORY)
        })?;

        let [primary, _, replica] = self.cast(world);
        // Otherwise the primary may wake before it hears that the replica has gone, and use its pledge.
        self.inflict(Fault::Pause, primary, self.now() + ms(20));
        self.restart_with(replica, Revision::FIRST);
        self.run_for(ms(10_000))?;
        self.until("the world to sleep at its old revision", |it| {
            it.copy(it.leading_voter(world), world).is_none() && !is_newest(it, world)
        })?;

        self.restart_with(replica, Revision::NEWEST);
        self.until("the world's revision to rise", |it| is_newest(it, world))
    }

    /// Every copy starts asleep. Only one replica loads its state promptly, and it forwards inputs before the calendars
    /// have settled. The second time they are all behind the world, so that only its state can say what time it is.
    pub(super) fn primary_is_slow_to_wake_after_a_blackout(&mut self) -> Checked {
        let (world, _) = self.put_a_world_to_sleep()?;
        for (error_us, least_step) in [(0, ms(9000)), (-3_600_000_000, ms(1))] {
            let before = self.time_of(world);
            self.run_for(ms(10_000))?;
            for node in self.settings.node_ids() {
                self.reboot(node, ms(100));
                self.machine(node).clock.set_calendar_error(error_us);
                self.machine(node).slow_load = Some((world, self.now() + ms(8000)));
            }
            let fast = NodeId(self.dice.within(1..=3));
            self.machine(fast).slow_load = None;

            let mut last = (self.checker.history(world)?.position(), before + least_step);
            let mut late_entries = 0;
            for _ in 0..120 {
                let input = ToReplicator::Propose(vec![Input::InvalidateViews.into()]);
                self.deliver(fast, Mail::Replicator(ReplicatorEvent::Local(world, input)));
                self.run_for(ms(50))?;
                let position = self.checker.history(world)?.position();
                if position > last.0 {
                    late_entries += u32::from(self.time_of(world) < last.1);
                    last = (position, self.time_of(world) + ms(1));
                }
            }
            // With no calendar ahead of it, the clock starts again at the time of the world's last entry.
            require!(
                Promise::SoundTime,
                late_entries <= u32::from(error_us < 0),
                "{late_entries} entries have the time at which the world fell asleep"
            );
            self.until("the world to sleep", |it| it.is_asleep_everywhere(world))?;
        }
        Ok(())
    }

    /// Each node has room for one world. They wake different ones, and none can sleep again until a second node has run it.
    pub(super) fn sleeping_worlds_take_turns_in_memory(&mut self) -> Checked {
        let worlds = self.crowd_sleeping_worlds()?;
        let nodes = Vec::from_iter(self.settings.node_ids());
        let is_overfull = |it: &Self| {
            let loaded = |node| {
                worlds
                    .iter()
                    .filter(move |&&world| it.copy(node, world).is_some())
            };
            nodes.iter().any(|&node| loaded(node).count() > 1)
        };
        for is_visited in [false, true] {
            if is_visited {
                for (&node, world) in nodes.iter().zip(worlds) {
                    let input = ToReplicator::Propose(vec![Input::InvalidateViews.into()]);
                    self.deliver(node, Mail::Replicator(ReplicatorEvent::Local(world, input)));
                }
                self.until("a world to wake", |it| {
                    !worlds.iter().all(|&world| it.is_asleep_everywhere(world))
                })?;
            }
            for world in worlds {
                self.until("the world to sleep again", |it| {
                    is_overfull(it) || it.is_asleep_everywhere(world)
                })?;
                require!(
                    Promise::Upkeep,
                    !is_overfull(self),
                    "a node has loaded more rows than it has memory for"
                );
            }
        }
        Ok(())
    }

    /// Each world is written to in turn while the archive fails, which must get every write once it works.
    pub(super) fn worlds_take_turns_while_the_archive_fails(&mut self) -> Checked {
        self.backups = Some(Backups::reliable(ms(100), self.dice.fork()));
        let worlds = self.crowd_sleeping_worlds()?;
        let nodes = self.settings.node_ids();
        nodes.for_each(|node| self.backups().shut_out(node));
        for world in worlds {
            self.visit(world)?;
            self.run_for(ms(5000))?;
        }

        let nodes = self.settings.node_ids();
        nodes.for_each(|node| self.backups().let_back(node));
        for world in worlds {
            self.until("the archive to have every write", |it| {
                it.is_archived(world) == Some(true)
            })?;
        }
        Ok(())
    }

    /// The heartbeats go first, and every node has looked at the world's files before those go too.
    pub(super) fn archive_is_emptied_slowly(&mut self) -> Checked {
        self.empty_archive_slowly(false)
    }

    /// The same, and every node reboots soon after it has missed its heartbeat.
    pub(super) fn archive_is_emptied_across_a_restart(&mut self) -> Checked {
        self.empty_archive_slowly(true)
    }

    fn empty_archive_slowly(&mut self, reboots: bool) -> Checked {
        self.backups = Some(Backups::reliable(ms(100), self.dice.fork()));
        self.settings.tuning.sleep_after = Some(ms(1000));
        self.settings.make_room_for(modules::named("caravan").len());
        self.gather()?;
        let world = self.stock("idle-1")?;
        self.until("the world to sleep", |it| it.is_asleep_everywhere(world))?;

        // The second time is after the nodes' second look.
        self.backups().erase(".heartbeats/");
        if reboots {
            self.run_for(ms(1000))?;
            self.settings
                .node_ids()
                .for_each(|it| self.reboot(it, ms(200)));
        }
        for wait in [ms(15_000), ms(40_000)] {
            self.run_for(wait)?;
            self.until("the world to sleep", |it| it.is_asleep_everywhere(world))?;
            self.backups().erase("idle-1/");
            self.run_for(ms(5000))?;
            self.until("the world to be sent again", |it| {
                it.is_restorable(world) == Some(true)
            })?;
        }
        Ok(())
    }

    fn is_restorable(&self, world: WorldId) -> Option<bool> {
        let history = self.checker.history(world).ok()?;
        let survey = self.backups.as_ref()?.archive_of(history)?.survey().ok()?;
        Some(history.position_after(survey.reach) >= history.position())
    }

    /// Repeats an input until the world has run one, since a failover may lose it.
    fn visit(&mut self, world: WorldId) -> Checked {
        let before = self.checker.history(world)?.position();
        for _ in 0..30 {
            let input = ToReplicator::Propose(vec![Input::InvalidateViews.into()]);
            self.deliver(
                NodeId(1),
                Mail::Replicator(ReplicatorEvent::Local(world, input)),
            );
            self.run_for(ms(1000))?;
            if self.checker.history(world)?.position() > before {
                return Ok(());
            }
        }
        Err(Promise::Progress.broken(format!("world {world} does not wake")))
    }

    fn is_archived(&self, world: WorldId) -> Option<bool> {
        let history = self.checker.history(world).ok()?;
        let archive = self.backups.as_ref()?.archive_of(history)?;
        let through = archive.coverage(LogIndex(0)).ok()?.through;
        Some(history.position_after(through) >= history.position())
    }

    /// One node has room for only one of two worlds that the others go on running, and later gets room for both.
    pub(super) fn copy_waits_for_memory_in_a_busy_world(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (
            tuning.sleep_after,
            tuning.least_loaded_bytes,
            tuning.snapshot_log_bytes,
        ) = (None, 0, 2000);
        self.settings.make_room_for(modules::named("caravan").len());
        self.gather()?;
        let worlds = [self.stock("idle-1")?, self.stock("idle-2")?];
        let node = NodeId(3);
        let play = |it: &mut Self| {
            for _ in 0..100 {
                for name in ["idle-1", "idle-2"] {
                    // The call fails, and only lengthens the log.
                    it.ask_caravan(name, call("ship", &json!({"to": "x".repeat(2000)})));
                }
                it.run_for(ms(50))?;
            }
            Ok(())
        };
        let memory_bytes = self.machine(node).memory_bytes;

        play(self)?;
        self.resize(node, 1);
        (0..3).try_for_each(|_| play(self))?;
        self.resize(node, memory_bytes);

        self.run_for(ms(5000))?;
        self.until("both copies to be loaded", |it| {
            worlds.iter().all(|&world| it.copy(node, world).is_some())
        })
    }

    /// The sender is awake until its message has an outcome, and the nodes have room for it or the receiver.
    pub(super) fn sender_makes_room_for_its_receiver(&mut self) -> Checked {
        let [sender, _, receiver] = self.crowd_sleeping_worlds()?;
        self.run_for(ms(60_000))?;
        self.until("upkeep to end", |it| it.is_asleep_everywhere(receiver))?;
        let has_sent = |it: &Self| {
            it.caravan("idle-1")
                .is_some_and(|it| it.1.outside().outbox.last_number() > 0)
        };
        for _ in 0..60 {
            if !has_sent(self) {
                self.ask_caravan("idle-1", call("ship", &json!({"to": "idle-3"})));
                self.run_for(ms(500))?;
            }
        }
        // A replica may be sent the message before it has woken the sender, and then has room already.
        let mut full = Vec::from_iter(self.settings.node_ids());
        full.retain(|&node| self.copy(node, sender).is_some());
        self.until("the receiver to be loaded", |it| {
            full.iter().any(|&node| it.copy(node, receiver).is_some())
        })
    }

    /// Leaves three worlds asleep, on nodes that have room for one.
    fn crowd_sleeping_worlds(&mut self) -> Checked<[WorldId; 3]> {
        self.settings.tuning.sleep_after = Some(ms(1000));
        self.settings.tuning.least_loaded_bytes = 0;
        self.settings.make_room_for(modules::named("caravan").len());
        self.gather()?;
        let worlds = [
            self.stock("idle-1")?,
            self.stock("idle-2")?,
            self.stock("idle-3")?,
        ];
        for world in worlds {
            self.until("the world to sleep", |it| it.is_asleep_everywhere(world))?;
        }
        self.settings
            .node_ids()
            .for_each(|node| self.resize(node, 1));
        self.run_for(ms(100))?;
        Ok(worlds)
    }

    fn is_asleep_everywhere(&self, world: WorldId) -> bool {
        let position = self.checker.history(world).ok().map(|it| it.position());
        (self.settings.node_ids()).all(|node| {
            self.copy(node, world).is_none() && self.position_at(node, world) == position
        })
    }

    /// Makes a world that has some rows, and nothing to do.
    fn stock(&mut self, name: &str) -> Checked<WorldId> {
        let has_rows = |it: &Self| {
            it.caravan(name).is_some_and(|(_, world)| {
                let cargo = world.tables().schema().table_id("cargo");
                cargo.is_some_and(|it| world.tables().len(it) > 0)
            })
        };
        for _ in 0..60 {
            let is_published = self.caravan(name).is_some_and(|it| it.1.is_published());
            let publication = Publication {
                module: modules::named("caravan"),
                ..Publication::default()
            };
            match is_published {
                _ if has_rows(self) => break,
                true => self.ask_caravan(name, call("stock", &json!({"first": 0, "count": 20}))),
                false => self.ask_caravan(name, RequestKind::Publish(publication)),
            }
            self.run_for(ms(1000))?;
        }
        require!(Promise::Upkeep, has_rows(self), "{name} is never stocked");
        Ok(reprise_directory::find(self.directory(), name)
            .expect("it has rows")
            .id)
    }

    fn restart_with(&mut self, node: NodeId, revision: Revision) {
        self.machine(node).binary.installed = revision;
        self.inflict(Fault::Stop(Ending::Crash), node, self.now());
    }
}
