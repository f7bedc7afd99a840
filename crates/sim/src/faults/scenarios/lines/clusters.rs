//! Clusters that follow each other in one run. Each has new machines and new checks, and all share the archive.

use reprise_types::{FoundingId, Position, Revision, WorldId};

use super::super::script::ms;
use super::count::Census;
use super::operator::Operator;
use crate::backups::Backups;
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::faults::{Fault, FaultEvent, Storm};
use crate::settings::{FOUNDERS, Settings};
use crate::simulation::{Event, Simulation};
use crate::workloads::modules;

/// The faults that cost time and no data. What a restore can bring back is then up to the archive's lag alone.
const FAULTS: [Fault; 14] = [
    Fault::Stop(Ending::Crash),
    Fault::Stop(Ending::PowerCut),
    Fault::StopAmidDiskWork(Ending::Crash),
    Fault::Blackout,
    Fault::HandOver,
    Fault::Shutdown,
    Fault::Pause,
    Fault::Starvation,
    Fault::DiskStall,
    Fault::Isolate,
    Fault::OneWayCut,
    Fault::PartialCut,
    Fault::Flapping,
    Fault::ConnectionReset,
];

impl<'a> Operator<'a> {
    /// Founds the first cluster, which has this archive and no games.
    pub(super) fn new(sim: &'a mut Simulation, backups: Backups) -> Checked<Self> {
        sim.backups = Some(backups);
        let settings = sim.settings.clone();
        let mut operator = Self {
            sim,
            census: Census::default(),
            cluster: FoundingId::UNNAMED,
            max_rollback: None,
            accepts_loss: false,
        };
        operator.found_cluster(settings)?;
        Ok(operator)
    }

    /// Every machine is gone at once, and the archive has whatever had reached it.
    pub(super) fn lose_cluster(&mut self) -> Checked {
        self.say("the cluster is lost".into());
        self.take_census();
        self.census.seen_at = Position(0);
        self.sim.backups().block(None);
        self.found_cluster(self.sim.settings.clone())
    }

    fn found_cluster(&mut self, mut settings: Settings) -> Checked {
        (settings.worlds, settings.players) = (0, 0);
        settings.make_room_for(modules::named("caravan").len());
        let old = &mut *self.sim;
        let (dice, trace) = (old.dice.fork(), std::mem::take(&mut old.trace));
        let drawn = (settings, Storm::none());
        let mut new = Simulation::new(drawn, dice, &[], old.runtime.clone(), trace);
        new.backups = old.backups.take();
        new.agenda.at(old.now(), Event::Review);
        new.step()?;
        *old = new;

        self.sim.gather()?;
        self.sim.until("the newest revision", |it| {
            let directory = it.checker.history(WorldId::DIRECTORY);
            directory.is_ok_and(|it| it.revision() == Revision::NEWEST)
        })?;
        let founding = self.sim.founding_of(FOUNDERS[0]);
        self.cluster = founding.expect("it has founded the cluster");
        Ok(())
    }

    /// From now on faults strike the present cluster, and its calendars differ.
    pub(super) fn begin_storm(&mut self) {
        let Simulation {
            dice,
            storm,
            machines,
            agenda,
            ..
        } = &mut *self.sim;
        storm.mix = Vec::from_iter(
            FAULTS
                .into_iter()
                .filter(|_| dice.one_in(2))
                .map(|it| (it, 1)),
        );
        storm.mix.push((*dice.pick(&FAULTS), 1));
        (storm.mean_gap, storm.longest_us) = (dice.millis(1500..=8000), 1_500_000);
        for machine in machines {
            (machine.clock).set_calendar_error(dice.within(-300_000..=300_000));
        }
        agenda.after(ms(100), Event::Fault(FaultEvent::Next));
    }

    /// Ends the run, with the checks of any other.
    pub(super) fn finish(mut self) -> Checked {
        self.sim.storm.ends = self.sim.now() + ms(1500);
        self.sim.network.calm();
        self.settle()?;
        self.sim.run_for(ms(1500))?;
        self.sim.finish()
    }
}
