//! Scenarios in which processes keep being held up, as on machines whose processors are full.

use reprise_types::{NodeId, probe};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// The lead goes to the one steady voter. The other two can vote, so no player is sent away.
    pub(super) fn primary_and_a_replica_stutter(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(ms(2000))?;
        let [primary, replica, steady] = self.cast(world);
        self.stutter_for(&[primary, replica], 10)?;
        // The game's owner may have asked for a failover first.
        require!(
            Promise::Progress,
            probe::has_reached("node: a primary that stutters gives way")
                || self.cast(world)[0] == steady,
            "a primary that stutters keeps the lead"
        );
        require!(
            Promise::Progress,
            !probe::has_reached("node: a player is told that their copy is cut off"),
            "a stutter passes for a cut"
        );
        self.finish()
    }

    /// Each replica has had one bad spell, as after a reboot. They still take the lead, and the gathered players.
    pub(super) fn voters_stutter_in_turn(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.batching_worlds, tuning.least_stay) = (0, ms(9000));
        let world = self.play()?;
        self.run_for(ms(2000))?;
        let [primary, replicas @ ..] = self.cast(world);
        self.stutter_for(&replicas, 5)?;
        self.run_for(ms(8000))?;
        self.stutter_for(&[primary], 10)?;
        require!(
            Promise::Progress,
            self.cast(world)[0] != primary,
            "a primary that stutters keeps the lead from voters that have recovered"
        );
        self.finish()
    }

    /// The dead machine's seat is given up as soon as ever, so the voter that stutters may then reboot.
    pub(super) fn machine_dies_beside_a_voter_that_stutters(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(ms(2000))?;
        let [_, slow, dead] = self.cast(world);
        self.stutter_for(&[slow], 5)?;
        self.doom(Fault::Stop(Ending::PowerCut), dead);
        self.stutter_for(&[slow], 8)?;
        require!(
            Promise::Progress,
            !self.voters(world).contains(&dead),
            "a dead machine keeps its seat beside a voter that stutters"
        );
        self.reboot(slow, ms(500));
        self.until_served(world)?;
        self.finish()
    }

    /// The cluster is busy, so there is no election. Its watchers are written to less often.
    pub(super) fn most_nodes_stutter(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.batching_worlds, tuning.least_full_players) = (0, 0);
        tuning.cheap_writes_per_s = 0;
        self.gather()?;
        let world = self.play()?;
        self.run_for(ms(2000))?;
        let [.., steady] = self.cast(world);
        let others = Vec::from_iter(self.settings.node_ids().filter(|&it| it != steady));
        self.stutter_for(&others, 10)?;
        require!(
            Promise::Progress,
            !probe::has_reached("node: a primary that stutters gives way"),
            "a primary gives way in a cluster that is busy everywhere"
        );
        self.finish()
    }

    fn stutter_for(&mut self, nodes: &[NodeId], seconds: u32) -> Checked {
        for _ in 0..seconds * 20 {
            for &node in nodes {
                self.inflict(Fault::Pause, node, self.now() + ms(38));
            }
            self.run_for(ms(50))?;
        }
        Ok(())
    }
}
