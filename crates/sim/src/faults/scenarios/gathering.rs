//! Scenarios in which a small world's primary gathers its players.

use reprise_node::RequestKind;
use reprise_types::probe;

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;

impl Simulation {
    /// The primary is slow for a moment, so its peers take its players. It must gather them again in good time.
    pub(super) fn gatherer_is_slow_for_a_moment(&mut self) -> Checked {
        self.settings.tuning.batching_worlds = 0;
        let world = self.play()?;
        self.run_for(ms(5000))?;
        let [primary, ..] = self.cast(world);
        self.machine(primary).hung.push(Address::Executor(world));
        self.run_for(ms(400))?;
        self.release_hung_actors();
        self.finish()
    }

    /// Each new primary would gather every player. None moves twice for that, until it has stayed long enough.
    pub(super) fn lead_keeps_changing(&mut self) -> Checked {
        let tuning = &mut self.settings.tuning;
        (tuning.batching_worlds, tuning.least_stay) = (0, ms(9000));
        let world = self.play()?;
        let name = self.checker.history(world)?.name.clone();
        for _ in 0..4 {
            self.run_for(ms(2000))?;
            self.ask_as_operator(self.cast(world)[0], RequestKind::Failover, name.clone());
        }
        require!(
            Promise::Progress,
            !probe::has_reached("node: a player who has moved is invited again"),
            "players follow the lead about"
        );
        self.finish()
    }

    /// The replicas have no players, so their rows hold entries that they have acknowledged. They must vote by those.
    pub(super) fn primary_dies_while_rows_hold_entries(&mut self) -> Checked {
        self.settings.tuning.batching_worlds = 0;
        // A replica is prompt for a second after any client has used it.
        self.settings.thought = ms(2000);
        let world = self.play()?;
        for _ in 0..5 {
            self.run_for(ms(4000))?;
            let position = |it: &Self| it.checker.history(world).ok().map(|it| it.position());
            let before = position(self);
            self.until("a commit", |it| position(it) > before)?;
            let [primary, ..] = self.cast(world);
            self.inflict(Fault::Stop(Ending::Crash), primary, self.now() + ms(800));
        }
        self.finish()
    }
}
