//! Scenarios in which a primary is up, and cannot do all that a primary should.

use reprise_node::{FleetRequest, RequestKind};
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// Its disk fills for good, and there is no fourth node to take its seat.
    pub(super) fn full_primary(&mut self) -> Checked {
        self.disable_the_primary(Fault::DiskFull)
    }

    /// Its disk stalls for good.
    pub(super) fn stalled_primary(&mut self) -> Checked {
        self.disable_the_primary(Fault::DiskStall)
    }

    fn disable_the_primary(&mut self, fault: Fault) -> Checked {
        let (world, [primary, ..]) = self.play_with_one_primary()?;
        self.doom(fault, primary);
        self.until_deposed(world, primary)?;
        self.until_served(world)?;
        self.finish()
    }

    /// Every flush takes longer than a copy usually waits for a primary. No copy may say in a handover that it has none.
    pub(super) fn handover_on_slow_disks(&mut self) -> Checked {
        // A disk that flushes a vote while the others are idle may be taken for stalled, which is another refusal.
        self.settings.tuning.disk_stall = ms(2000);
        let (world, [primary, a, b]) = self.play_with_one_primary()?;
        let usual = std::mem::replace(&mut self.settings.sync, ms(200));
        self.run_for(ms(5000))?;
        let both_serve = |it: &Self| {
            let mut machines = [a, b]
                .into_iter()
                .map(|node| &it.machines[node.0 as usize - 1]);
            machines.all(|it| it.serving.contains(&world))
        };
        self.until("calm", both_serve)?;

        let primary = self.checker.ledger.primary(world).unwrap_or(primary);
        let name = self.checker.history(world)?.name.clone();
        self.ask_as_operator(primary, RequestKind::Failover, name);
        self.until("another primary", |it| {
            !both_serve(it) || it.has_another_primary(world, primary)
        })?;
        require!(
            Promise::Progress,
            both_serve(self),
            "world {world} has refused clients during a handover"
        );
        self.settings.sync = usual;
        self.finish()
    }

    /// The primary hands over to a voter that the third cannot hear. That one must not go on believing in
    /// the old primary, and so leave its players with views that stand still.
    pub(super) fn voter_cannot_hear_the_heir(&mut self) -> Checked {
        let (world, [primary, a, b]) = self.play_with_one_primary()?;
        // A call that was forwarded to the old primary would tell it too.
        for player in 0..self.players.len() {
            self.inflict(Fault::Farewell(player), primary, self.now() + ms(5000));
        }
        self.sever(a, &[b]);
        self.run_for(ms(1000))?;
        let name = self.checker.history(world)?.name.clone();
        self.ask_as_operator(primary, RequestKind::Failover, name);
        self.until_deposed(world, primary)?;
        self.run_for(ms(2000))?;

        let heir = self.leading_voter(world);
        let deaf = if heir == a { b } else { a };
        require!(
            Promise::Progress,
            heir == primary || !self.machine(deaf).serving.contains(&world),
            "node {deaf} still serves world {world}, and cannot hear its primary"
        );
        self.mend(a, &[b]);
        self.finish()
    }

    /// One replica runs a call differently, and the primary cannot reach the other, whose word would settle it.
    pub(super) fn dispute_beyond_the_primarys_reach(&mut self) -> Checked {
        let (world, [primary, odd, far]) = self.play_with_one_primary()?;
        self.sever(primary, &[far]);
        // Some calls have the same effect with a bit changed.
        for _ in 0..20 {
            self.choose_stray(odd, world);
            self.inflict(Fault::Misstep, odd, self.now());
            self.until("the misstep", |it| it.is_tainted(odd))?;
            self.run_for(ms(5))?;
            if self.is_astray(odd, world) {
                break;
            }
        }
        self.until("the wrong copy to be caught", |it| !it.is_tainted(odd))?;
        self.mend(primary, &[far]);
        self.finish()
    }

    /// Orders for a world are on their way while it is deleted. None may be called malformed.
    pub(super) fn orders_race_a_deletion(&mut self) -> Checked {
        self.settings.voting_nodes = 3;
        self.gather()?;
        let world = self.play()?;
        let name = self.checker.history(world)?.name.clone();
        self.order_deletion(world, false);
        while !self.checker.ledger.is_deleted(world) && self.now().0 < 60_000_000 {
            self.give_order(FleetRequest::AddCopy("4".into()), name.clone());
            self.give_order(FleetRequest::RemoveCopy("4".into()), name.clone());
            self.run_for(ms(1))?;
        }
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        self.finish()
    }

    /// The primary keeps crashing with entries on their way, so gateways repeat calls that have no key. Each must run once.
    pub(super) fn unkeyed_calls_meet_failovers(&mut self) -> Checked {
        self.settings.has_unkeyed_calls = true;
        let world = self.play()?;
        let is_repeated = || {
            reprise_types::probe::has_reached(
                "sim: a call without a key is repeated by its gateway",
            )
        };
        for _ in (0..400).take_while(|&round| round < 20 || !is_repeated()) {
            let [primary, ..] = self.cast(world);
            self.inflict(Fault::EveryDiskStalls, primary, self.now() + ms(150));
            self.run_for(ms(140))?;
            self.inflict(Fault::Stop(Ending::Crash), primary, self.now() + ms(100));
            self.run_for(ms(600))?;
            self.until_served(world)?;
        }
        self.finish()
    }

    /// Has a game played whose owner asks for no failover.
    fn play_with_one_primary(&mut self) -> Checked<(WorldId, [NodeId; 3])> {
        let world = self.play()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.run_for(ms(1000))?;
        self.until_settled()?;
        Ok((world, self.cast(world)))
    }

    fn until_deposed(&mut self, world: WorldId, primary: NodeId) -> Checked {
        self.until("another primary", |it| {
            it.checker.ledger.primary(world) != Some(primary)
        })
    }
}
