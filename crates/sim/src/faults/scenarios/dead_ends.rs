//! Scenarios in which the nodes are right not to go on by themselves.

use reprise_node::{FleetRequest, RequestKind};
use reprise_types::{NodeId, WorldId};
use reprise_wal::Log;

use super::script::ms;
use crate::checks::Checked;
use crate::dice::Dice;
use crate::disk::{Disk, Image};
use crate::faults::Fault;
use crate::settings::FOUNDERS;
use crate::simulation::Simulation;

impl Simulation {
    /// The first founder is put back to an image with a founding that it had written, and never synced.
    pub(super) fn image_holds_a_void_founding(&mut self) -> Checked {
        let first = FOUNDERS[0];
        self.start(first)?;
        self.run_for(ms(1000))?;
        self.inflict(Fault::DiskStall, first, self.now() + ms(1000));
        self.start_newcomers()?;
        self.run_for(ms(900))?;
        let has_a_founding = |image: &Image| {
            let found = Log::inspect(&Disk::new(image.clone(), Dice::new(0)));
            matches!(found, Ok(Some((_, log))) if log.founding.is_some())
        };
        // Each image has its own share of what is not synced.
        let mut images = (0..1000).map(|_| self.machine(first).disk.back_up());
        let image = images.find(has_a_founding).expect("the order has come");
        self.harm_regardless(Fault::Wipe, first);
        self.play()?;

        self.machine(first).backups = vec![image];
        self.harm_regardless(Fault::RollBack, first);
        self.finish_with_an_operator()
    }

    /// The first founder loses its disk and is given the order again, while a peer is still writing the first founding.
    pub(super) fn slow_disk_holds_a_void_founding(&mut self) -> Checked {
        let [first, slow, third] = FOUNDERS;
        self.start_newcomers()?;
        self.until("the order", |it| it.founding_of(first).is_some())?;
        self.sever(third, &[first]);
        self.inflict(Fault::DiskStall, slow, self.now() + ms(5000));
        self.run_for(ms(100))?;
        self.harm_regardless(Fault::Wipe, first);
        self.mend(third, &[first]);
        self.until("two foundings", |it| it.founding_of(slow).is_some())?;
        self.run_for(ms(1000))?;

        self.discard_a_void_founding();
        self.play()?;
        self.finish()
    }

    /// The only two machines that are left differ in the directory, which must stop.
    pub(super) fn last_two_machines_differ(&mut self) -> Checked {
        let [primary, odd] = self.lose_a_third_machine()?;
        self.mislead_directory(odd);
        let order = RequestKind::Fleet(FleetRequest::CreateWorld);
        self.ask_as_operator(primary, order, "quiet".into());
        self.until("the dispute", |it| {
            let serving = &it.machines[primary.0 as usize - 1].serving;
            it.is_tainted(odd) && !serving.contains(&WorldId::DIRECTORY)
        })?;
        self.finish_with_an_operator()
    }

    /// One machine alone must commit nothing, even once the others have been declared lost.
    pub(super) fn one_machine_is_left(&mut self) -> Checked {
        let [_, second] = self.lose_a_third_machine()?;
        self.lose_for_good(second);
        self.run_for(ms(2000))?;
        (self.fleet.lost.clone().into_iter()).for_each(|it| self.declare_lost(it));
        self.stays_down(self.checker.world(1)?)?;
        self.finish_with_an_operator()
    }

    /// Returns the other two, the directory's primary first.
    fn lose_a_third_machine(&mut self) -> Checked<[NodeId; 2]> {
        self.play()?;
        let [primary, second, third] = self.cast(WorldId::DIRECTORY);
        self.lose_for_good(third);
        self.until("its seats to be given up", |it| {
            it.checker.worlds().all(|(world, _)| !it.has_gap(world))
        })?;
        self.review_harm(third);
        Ok([primary, second])
    }
}
