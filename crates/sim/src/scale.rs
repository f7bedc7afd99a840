//! A large fleet of mostly quiet worlds, and what it costs to keep: `reprise sim --fleet`.
//!
//! It is the simulation of any seed, checks included, with the settings that ship and no storm. The
//! fleet is built and left idle; then one machine is lost, and then the fleet controller's.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::{NodeId, WorldId};
use serde::Serialize;

use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::simulation::Simulation;

/// How long the fleet is left alone before it is measured, and for how long it then is.
const REST: Duration = Duration::from_secs(10);
const IDLE: Duration = Duration::from_secs(5);
/// How often to look whether a stage is over, and when to give up on it.
const GLANCE: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(600);
/// The worlds that are asked for at once.
const BATCH: usize = 20;

/// What was measured. Times are simulated, and actors take none.
#[derive(Clone, Debug, Serialize)]
pub struct FleetReport {
    /// How many nodes.
    pub nodes: u64,
    /// How many worlds, besides the directory.
    pub worlds: usize,
    /// With nothing to do.
    pub idle: Load,
    /// After losing a machine that has no vote in the directory.
    pub loss: Recovery,
    /// After losing the directory's primary.
    pub steward_loss: Recovery,
}

/// What the nodes did over some time.
#[derive(Clone, Debug, Serialize)]
pub struct Load {
    /// The median node's.
    pub usual: Traffic,
    /// The busiest node's.
    pub most: Traffic,
    /// The entries that the directory committed, which every node replays.
    pub directory_entries: u64,
}

/// What one node sent.
#[derive(Clone, Copy, Debug, Default, Serialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Traffic {
    /// Its messages in a second.
    pub messages_per_s: u64,
    /// Their bytes.
    pub bytes_per_s: u64,
    /// To how many nodes.
    pub peers: usize,
}

/// What came of losing a machine.
#[derive(Clone, Debug, Serialize)]
pub struct Recovery {
    /// The worlds in which it voted.
    pub votes: usize,
    /// Until each of those had a primary that served.
    pub serving_ms: u64,
    /// Until each had three voters again. It includes the grace period.
    pub repaired_ms: u64,
    /// From the end of the grace period until then.
    pub load: Load,
}

/// The messages and bytes that have been sent from one node to another, and the modules that have gone by their hash.
pub(crate) type Meter = BTreeMap<(NodeId, NodeId), (u64, u64, u64)>;

impl Simulation {
    pub(crate) fn measure_fleet(&mut self, worlds: usize) -> Checked<FleetReport> {
        self.build_fleet(worlds)?;
        self.run_for(REST)?;
        let idle = self.load_during(|it| it.run_for(IDLE))?;

        let directory_voters = self.voters(WorldId::DIRECTORY);
        let ordinary = self
            .settings
            .node_ids()
            .find(|it| !directory_voters.contains(it));
        let loss = self.lose(ordinary.expect("a fleet has a node to spare"))?;
        self.run_for(REST)?;
        let steward = self.checker.ledger.primary(WorldId::DIRECTORY);
        let steward_loss = self.lose(steward.expect("it has listed the nodes"))?;
        Ok(FleetReport {
            nodes: self.settings.nodes,
            worlds,
            idle,
            loss,
            steward_loss,
        })
    }

    fn build_fleet(&mut self, worlds: usize) -> Checked {
        self.start_newcomers()?;
        self.run_until("the nodes to join", |it| {
            if let Some(join) = it.next_join() {
                it.give_order(join, String::new());
            }
            it.start_newcomers()?;
            let mut rows = directory::nodes(it.directory());
            Ok(it.life(NodeId(it.settings.nodes)).is_some() && rows.all(|it| it.sighting.is_up))
        })?;

        // Where the played worlds are decides which links are busy, and must not depend on how many others there are.
        self.admit_clients(Duration::ZERO);
        self.run_until("the played worlds to be made", |it| Ok(it.is_set_up()))?;
        let quiet = (self.settings.worlds..worlds).map(|number| format!("quiet-{number}"));
        let mut missing: Vec<_> = quiet.collect();
        self.run_until("the worlds to be made", |it| {
            missing.retain(|name| directory::find(it.directory(), name).is_none());
            for name in missing.iter().take(BATCH) {
                it.give_order(FleetRequest::CreateWorld, name.clone());
            }
            it.run_for(GLANCE * 10)?;
            Ok(missing.is_empty())
        })?;
        self.run_until("the fleet to settle", |it| {
            Ok(it.owed_to_operator().is_none())
        })
    }

    fn lose(&mut self, node: NodeId) -> Checked<Recovery> {
        let (start, worlds) = (self.now(), self.checker.worlds().map(|(world, _)| world));
        let held: Vec<_> = worlds
            .filter(|it| self.checker.ledger.votes_in(node, *it))
            .collect();
        self.machine(node).down_until = self.storm.ends;
        self.stop(node, Ending::PowerCut);

        self.run_until("its worlds to serve", |it| {
            Ok(held.iter().all(|&world| it.serves(world)))
        })?;
        let serving_ms = self.now().since(start).as_millis() as u64;
        self.run_for((start + self.settings.tuning.repair_grace).since(self.now()))?;

        let is_repaired = |it: &mut Self| {
            Ok(held
                .iter()
                .all(|&world| !it.checker.ledger.members(world).contains(&node)))
        };
        let load = self.load_during(|it| it.run_until("its worlds to be repaired", is_repaired))?;
        Ok(Recovery {
            votes: held.len(),
            serving_ms,
            repaired_ms: self.now().since(start).as_millis() as u64,
            load,
        })
    }

    /// Whether a world's primary is up, has committed an entry of its own, and takes clients.
    fn serves(&self, world: WorldId) -> bool {
        let ledger = &self.checker.ledger;
        let is_serving = |node: NodeId| {
            self.life(node).is_some() && self.machines[node.0 as usize - 1].serving.contains(&world)
        };
        ledger.primary(world).is_some_and(is_serving) && ledger.is_established(world)
    }

    fn load_during(&mut self, work: impl FnOnce(&mut Self) -> Checked) -> Checked<Load> {
        let entries = |it: &Self| it.checker.histories[0].entries();
        let (start, before) = (self.now(), entries(self));
        self.meter = Some(Meter::new());
        work(self)?;

        let millis = (self.now().since(start).as_millis() as u64).max(1);
        let mut totals = BTreeMap::<NodeId, (u64, u64, usize)>::new();
        for ((from, _), (messages, bytes, _)) in self.meter.take().unwrap_or_default() {
            let total = totals.entry(from).or_default();
            *total = (total.0 + messages, total.1 + bytes, total.2 + 1);
        }
        let rates = totals
            .into_values()
            .map(|(messages, bytes, peers)| Traffic {
                messages_per_s: messages * 1000 / millis,
                bytes_per_s: bytes * 1000 / millis,
                peers,
            });
        let mut rates: Vec<_> = rates.collect();
        rates.sort_unstable();
        Ok(Load {
            usual: rates.get(rates.len() / 2).copied().unwrap_or_default(),
            most: rates.last().copied().unwrap_or_default(),
            directory_entries: entries(self) - before,
        })
    }

    fn run_until(
        &mut self,
        goal: &str,
        mut is_done: impl FnMut(&mut Self) -> Checked<bool>,
    ) -> Checked {
        let deadline = self.now() + TIMEOUT;
        while !is_done(self)? {
            require!(
                Promise::Upkeep,
                self.now() < deadline,
                "{TIMEOUT:?} is not enough for {goal}"
            );
            self.run_for(GLANCE)?;
        }
        Ok(())
    }
}

impl fmt::Display for FleetReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "{} worlds on {} nodes, in simulated time.",
            self.worlds, self.nodes
        )?;
        write!(out, "\nIdle, for {IDLE:?}:\n{}", self.idle)?;
        for (whose, it) in [("A node", &self.loss), ("The steward", &self.steward_loss)] {
            let Recovery {
                votes,
                serving_ms,
                repaired_ms,
                load,
            } = it;
            write!(
                out,
                "\n\n{whose} is lost. Its {votes} worlds serve after {serving_ms} ms, and have three \
                 voters after {repaired_ms} ms. During repair:\n{load}"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Load {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (whose, it) in [("median", self.usual), ("busiest", self.most)] {
            let Traffic {
                messages_per_s,
                bytes_per_s,
                peers,
            } = it;
            let kilobytes = bytes_per_s / 1000;
            writeln!(
                out,
                "  the {whose} node sends {messages_per_s} messages and {kilobytes} kB a second, to {peers} peers"
            )?;
        }
        write!(
            out,
            "  the directory commits {} entries",
            self.directory_entries
        )
    }
}
