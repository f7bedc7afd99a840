//! Scenarios in which the network is full, or a node loses touch with its peers for a moment.

use std::time::Duration;

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::network::{Cap, Cut};
use crate::simulation::Simulation;

impl Simulation {
    /// Every node has too few packets for its pings alone, until they share packets. No link goes down. Just after the
    /// squeeze the primary falls silent, and is replaced as soon as ever.
    pub(super) fn network_is_squeezed(&mut self) -> Checked {
        self.settings.tuning.least_full_players = 0;
        let world = self.play()?;
        self.run_for(ms(1000))?;
        let voters = self.cast(world);
        let cap = Cap {
            packets_per_s: 90,
            queue: ms(100),
            until: self.now() + ms(6000),
        };
        voters.into_iter().for_each(|it| self.network.cap(it, cap));
        while self.now() < cap.until {
            self.reset_socket();
            self.keep_every_link(ms(1000))?;
        }

        self.keep_every_link(ms(1500))?;
        let voters @ [primary, ..] = self.cast(world);
        let silent_at = self.now();
        self.sever(primary, &voters[1..]);
        let is_replaced = |it: &Self| it.has_another_primary(world, primary);
        self.until("another primary", is_replaced)?;
        let gap = self.now().since(silent_at);
        require!(
            Promise::Progress,
            gap < ms(300),
            "a failover just after a squeeze takes {gap:?}"
        );
        self.mend(primary, &voters[1..]);
        self.finish()
    }

    /// A voter that has no players is squeezed before it can invite any, and pings are as seldom as in any storm. It
    /// must find that it has room again in good time.
    pub(super) fn empty_voter_is_squeezed(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.ping_interval, tuning.peer_timeout) = (ms(100), ms(800));
        (tuning.spare_players, tuning.gathered_players) = (1, 0);
        let world = self.play()?;
        let [.., voter] = self.cast(world);
        self.switch_off(voter);
        self.run_for(ms(3000))?;
        self.switch_on(voter)?;
        self.run_for(ms(2000))?;
        let cap = Cap {
            packets_per_s: 12,
            queue: ms(600),
            until: self.now() + ms(5000),
        };
        self.network.cap(voter, cap);
        self.run_for(ms(5000))?;
        self.finish()
    }

    /// Every queue is too short to make a ping seem late, so only its losses show that it is full.
    pub(super) fn short_queues_overflow(&mut self) -> Checked {
        self.settings.tuning.least_full_players = 0;
        let world = self.play()?;
        let cap = Cap {
            packets_per_s: 1000,
            queue: ms(2),
            until: self.now() + ms(4000),
        };
        for voter in self.cast(world) {
            self.network.cap(voter, cap);
        }
        self.run_for(ms(4000))?;
        self.finish()
    }

    /// No node hears another for a second. No link goes down, and the players are told and kept.
    pub(super) fn every_link_stalls(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(ms(1000))?;
        let voters = self.cast(world);
        for (from, to) in voters.into_iter().flat_map(|it| voters.map(|to| (it, to))) {
            (self.network).cut(from, to, Cut::Holds, self.now()..self.soon(ms(1000)));
        }
        self.keep_every_link(ms(2000))?;
        self.until_served(world)?;
        self.finish()
    }

    fn keep_every_link(&mut self, span: Duration) -> Checked {
        let end = self.soon(span);
        while self.now() < end {
            self.step()?;
            for node in self.settings.node_ids() {
                require!(
                    Promise::Progress,
                    self.machine(node).reaches.len() == 2,
                    "node {node} takes a slow peer for dead"
                );
            }
        }
        Ok(())
    }
}
