//! Scenarios in which every calendar leaps, rightly or wrongly.

use std::time::Duration;

use reprise_types::{Timestamp, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::simulation::Simulation;

const DAY: Duration = Duration::from_secs(86_400);
/// By then a process's calendar has settled.
const SETTLED: Duration = Duration::from_secs(6);

impl Simulation {
    /// Every calendar is days ahead for two seconds, in which the primary dies.
    pub(super) fn calendars_wrong_for_a_moment(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(SETTLED)?;
        let [primary, ..] = self.cast(world);
        self.inflict(Fault::EveryClockGlitches, primary, self.now() + ms(2000));
        self.run_for(ms(500))?;
        self.reboot(primary, ms(200));
        self.run_for(ms(3000))?;
        self.finish()
    }

    /// The same, as every machine boots.
    pub(super) fn calendars_wrong_at_boot(&mut self) -> Checked {
        let world = self.play()?;
        let [primary, ..] = self.cast(world);
        self.inflict(Fault::Blackout, primary, self.now() + ms(100));
        self.inflict(Fault::EveryClockGlitches, primary, self.now() + ms(2000));
        self.run_for(SETTLED)?;
        self.finish()
    }

    /// The same, before any disk knows the directory's first input to be committed.
    pub(super) fn calendars_wrong_after_the_first_input(&mut self) -> Checked {
        self.start_newcomers()?;
        self.until("the founding", |it| {
            it.time_of(WorldId::DIRECTORY) > Timestamp(0)
        })?;
        let primary = self.leading_voter(WorldId::DIRECTORY);
        self.inflict(Fault::Blackout, primary, self.now() + ms(100));
        self.inflict(Fault::EveryClockGlitches, primary, self.now() + ms(2000));
        self.run_for(SETTLED)?;
        self.play()?;
        self.finish()
    }

    /// Every calendar turns out to have been a day behind. The world plays on, and follows on an operator's word.
    pub(super) fn calendars_are_put_right(&mut self) -> Checked {
        let world = self.play()?;
        self.leap_waits_for_an_operator(world)
    }

    /// The same, while every process is down and no machine is. Without marks, every start counts as a reboot.
    pub(super) fn calendars_leap_during_a_restart(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(SETTLED)?;
        if self.settings.has_marks {
            for node in self.settings.node_ids() {
                self.stop(node, Ending::Crash);
            }
        }
        self.leap_waits_for_an_operator(world)
    }

    fn leap_waits_for_an_operator(&mut self, world: WorldId) -> Checked {
        let tomorrow = self.time_of(world) + DAY;
        self.machines.iter_mut().for_each(|it| it.clock.leap(DAY));
        self.run_for(ms(70_000))?;
        self.until_served(world)?;
        require!(
            Promise::SoundTime,
            self.time_of(world) < tomorrow,
            "the world has followed a leap on no one's word"
        );

        self.accept_leaps();
        self.until("the step", |it| it.time_of(world) >= tomorrow)?;
        self.finish()
    }

    /// Every calendar falls a day behind. The world's time must run on.
    pub(super) fn calendars_fall_behind(&mut self) -> Checked {
        let world = self.play()?;
        let goal = self.time_of(world) + ms(3000);
        for machine in &mut self.machines {
            machine.clock.set_calendar_error(-(DAY.as_micros() as i64));
        }
        self.until("three seconds to pass", |it| it.time_of(world) >= goal)?;
        self.finish()
    }

    /// Every machine is off for almost a day. The world takes that in by itself, before it runs anything.
    pub(super) fn outage_of_a_day(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(SETTLED)?;
        self.outage(world, DAY - ms(60_000))
    }

    /// The same for ten minutes, and one calendar comes back an hour slow.
    pub(super) fn outage_with_a_slow_calendar(&mut self) -> Checked {
        let world = self.play()?;
        let [.., slow] = self.cast(world);
        self.machine(slow).clock.set_calendar_error(-3_600_000_000);
        self.outage(world, ms(600_000))
    }

    /// It is only five minutes slow, and so might be the one that is right. The world waits for it, and then steps.
    pub(super) fn outage_with_a_calendar_that_may_be_right(&mut self) -> Checked {
        let world = self.play()?;
        let ([.., slow], before) = (self.cast(world), self.time_of(world));
        self.machine(slow).clock.set_calendar_error(-300_000_000);
        self.leap(ms(600_000), false, self.now() + ms(100));
        self.logs_nothing_for(ms(50_000), world, before)?;
        self.steps_over(ms(600_000), world, before)
    }

    /// Every machine is off for two days, or comes back with a calendar that is so far ahead. An operator says which.
    pub(super) fn outage_of_two_days(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(SETTLED)?;
        let before = self.time_of(world);
        self.leap(DAY * 2, false, self.now() + ms(100));
        self.logs_nothing_for(ms(70_000), world, before)?;
        self.accept_leaps();
        self.steps_over(DAY * 2, world, before)
    }

    /// The same, and one of them has lost its disk, and with it the note of when it last ran.
    pub(super) fn outage_of_two_days_with_an_empty_disk(&mut self) -> Checked {
        let world = self.play()?;
        self.run_for(SETTLED)?;
        let ([.., wiped], before) = (self.cast(world), self.time_of(world));
        self.inflict(Fault::Wipe, wiped, self.now() + ms(100));
        self.leap(DAY * 2, false, self.now() + ms(100));
        self.logs_nothing_for(ms(70_000), world, before)?;
        self.accept_leaps();
        self.steps_over(DAY * 2, world, before)
    }

    fn outage(&mut self, world: WorldId, span: Duration) -> Checked {
        let before = self.time_of(world);
        self.leap(span, false, self.now() + ms(100));
        self.steps_over(span, world, before)
    }

    fn logs_nothing_for(&mut self, span: Duration, world: WorldId, before: Timestamp) -> Checked {
        self.run_for(span)?;
        require!(
            Promise::SoundTime,
            self.time_of(world) <= before + ms(500),
            "the world has logged an entry while its time was in doubt"
        );
        Ok(())
    }

    fn steps_over(&mut self, outage: Duration, world: WorldId, before: Timestamp) -> Checked {
        // The entries that were on their way at the power cut are little newer.
        self.until("a new entry", |it| it.time_of(world) > before + ms(500))?;
        require!(
            Promise::SoundTime,
            self.time_of(world) + ms(1000) > before + outage,
            "the world has run on at its time from before the outage"
        );
        self.finish()
    }

    pub(super) fn time_of(&self, world: WorldId) -> Timestamp {
        self.checker.history(world).expect("it is played").time()
    }
}
