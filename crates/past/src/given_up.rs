//! The times that a life's last era cannot speak for, since the world did more then than it has kept.
//!
//! A later era begins with the part of the log that was kept, and has no input from there to its own first. By itself
//! it looks as if the world had been idle meanwhile. Only an earlier era shows that it was not.

use anyhow::{Result, ensure};
use reprise_archive::{Archive, Timeline};
use reprise_types::Timestamp;
use reprise_types::input::Input;
use reprise_world::World;

use crate::recording::batch_of;
use crate::{Past, Point, Unrecorded, last_time, may_pass};

impl Past {
    /// Fails if `world`, which this recording gives for a time, is not what an earlier era shows for it.
    pub(crate) fn check_not_given_up(&self, world: &World, time: Timestamp) -> Result<()> {
        let Some(own) = self.recording.timeline() else {
            return Ok(());
        };
        for earlier in self.recording.earlier_eras()?.into_iter().rev() {
            let life = earlier.life();
            let Some(last) = self.end_of_rival(&earlier, own, world, time)? else {
                continue;
            };
            ensure!(
                self.agrees_with(earlier, world, time.min(last))?,
                Unrecorded::GivenUp {
                    life,
                    kept: world.position(),
                    kept_time: world.time(),
                }
            );
        }
        Ok(())
    }

    /// The last time of an earlier era, if that may have gone on from `world` by `time`. Damage in one that cannot have
    /// must not bar the present, so it is read last.
    fn end_of_rival(
        &self,
        earlier: &Archive,
        own: Timeline,
        world: &World,
        time: Timestamp,
    ) -> Result<Option<Timestamp>> {
        let era = earlier.life().era;
        let last = if era == own.era {
            // A branch has no input that says where it begins, so only a sound end speaks against it.
            let last =
                last_time(earlier).or_else(|it| if may_pass(&it) { Err(it) } else { Ok(None) })?;
            last.filter(|it| time <= *it)
        } else if world.era() <= era && self.is_last_of_its_era(time)? {
            last_time(earlier)?
        } else {
            None
        };
        Ok(last.filter(|it| *it > world.time()))
    }

    /// Whether the next input after a time, if there is one, begins an era.
    fn is_last_of_its_era(&self, time: Timestamp) -> Result<bool> {
        let origin = self.origin_before(Point::Time(time))?;
        for stretch in self.recording.stretches(origin.index)? {
            for entry in stretch?.entries {
                let later = batch_of(&entry)?.filter(|it| it.time > time);
                if let Some(input) = later.as_ref().and_then(|it| it.inputs.first()) {
                    return Ok(matches!(input, Input::Begin(_)));
                }
            }
        }
        Ok(true)
    }

    /// One that does not go back to the time says nothing against the state.
    fn agrees_with(&self, earlier: Archive, world: &World, time: Timestamp) -> Result<bool> {
        let past = Self {
            recording: Box::new(earlier),
            runtime: self.runtime.clone(),
            threads: self.threads,
            may_run_on: false,
        };
        let sum = |it: &World| (it.position(), it.hashes().state);
        match past.replay_to(Point::Time(time)) {
            Err(error) if matches!(error.downcast_ref(), Some(Unrecorded::Earlier(_))) => Ok(true),
            state => Ok(sum(&state?.world) == sum(world)),
        }
    }
}
