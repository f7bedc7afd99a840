//! Scenarios in which every node restarts under its players.

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// A replica's executor falls far behind, again and again, and works the backlog off with scouts ahead of it.
    pub(super) fn backlog_is_scouted(&mut self) -> Checked {
        self.settings.tuning.scouted_entries = 2;
        self.settings.tuning.least_scouted_lookups = 1;
        self.settings.tuning.batching_worlds = u32::MAX;
        self.settings.tuning.lost_entries = u64::MAX;
        self.settings.longest_job_us = 500;
        let world = self.play()?;
        for _ in 0..3 {
            self.until_settled()?;
            let ([.., replica], until) = (self.cast(world), self.now() + ms(3000));
            if let Some(process) = &mut self.machine(replica).process {
                process.schedule(Address::Executor(world)).starved = Some((ms(1000), until));
            }
            self.run_for(ms(3500))?;
        }
        self.finish()
    }

    /// One copy is slow to replay its log. The others wait for it, but not for ever.
    pub(super) fn crowd_waits_for_a_slow_replay(&mut self) -> Checked {
        self.settings.tuning.crowd_players = 1;
        // A copy that is still replaying knows of the crowd from its snapshot.
        self.settings.tuning.snapshot_log_bytes = 1000;
        let world = self.play()?;
        for slow_ms in [300, 700, 1200, 3000, 3000] {
            self.until_settled()?;
            self.run_for(ms(1000))?;
            let voters = self.cast(world);
            for node in voters {
                self.inflict(Fault::Stop(Ending::Crash), node, self.now() + ms(100));
            }
            let executor = Address::Executor(world);
            self.until("a restart", |it| {
                it.machines.iter().all(|machine| {
                    (machine.process.as_ref()).is_some_and(|it| it.addresses().contains(&executor))
                })
            })?;
            // Once the snapshots are loaded, every replay takes a while, as a crowded world's does.
            self.run_for(ms(4))?;
            let paces = [(100, 500), (100, 500), (slow_ms, 3000)];
            for (node, (turn, span)) in voters.into_iter().zip(paces) {
                let until = self.now() + ms(span);
                let process = self
                    .machine(node)
                    .process
                    .as_mut()
                    .expect("it has restarted");
                process.schedule(executor).starved = Some((ms(turn), until));
            }
            self.until_served(world)?;
        }
        self.finish()
    }
}
