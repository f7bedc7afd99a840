//! Scenarios in which one node founds a cluster, and others join it.

use reprise_types::NodeId;

use super::script::ms;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::simulation::Simulation;

const FOUNDER: NodeId = NodeId(1);

impl Simulation {
    /// No other node ever joins. The founder crashes and reboots, and must lose nothing.
    pub(super) fn lone_founder_restarts(&mut self) -> Checked {
        let world = self.play()?;
        for ending in [Ending::Crash, Ending::PowerCut, Ending::PowerCut] {
            self.inflict(Fault::Stop(ending), FOUNDER, self.now() + ms(200));
            self.until_served(world)?;
        }
        self.finish()
    }

    /// A world is played on one node, and two more join. It must then outlive the founder's disk.
    pub(super) fn lone_founder_is_wiped_after_growing(&mut self) -> Checked {
        let world = self.play()?;
        self.gather()?;
        self.until_grown()?;
        self.inflict(Fault::Wipe, FOUNDER, self.now() + ms(500));
        self.until_served(world)?;
        self.finish()
    }

    /// A third node joins two founders. The cluster must then outlive the first.
    pub(super) fn two_founders_grow_and_lose_one(&mut self) -> Checked {
        let world = self.play()?;
        self.gather()?;
        self.until_grown()?;
        self.doom(Fault::Stop(Ending::Crash), FOUNDER);
        self.run_for(ms(500))?;
        self.until_served(world)?;
        self.finish()
    }

    /// Every node loses power as soon as a world's second seat has been logged, and again at its third.
    pub(super) fn blackouts_while_growing(&mut self) -> Checked {
        let world = self.play()?;
        for seats in [2, 3] {
            self.admit_a_node()?;
            self.until("a seat to be logged", |it| {
                it.checker.ledger.members(world).len() == seats
            })?;
            let delay = self.settings.flush_trip() * self.dice.within(0..=200) / 100;
            self.run_for(delay)?;
            self.inflict(Fault::Blackout, FOUNDER, self.now() + ms(300));
            self.until_served(world)?;
        }
        self.until_grown()?;
        self.finish()
    }

    fn until_grown(&mut self) -> Checked {
        self.until("the cluster to have grown", Self::has_grown)?;
        self.review_growth();
        Ok(())
    }
}
