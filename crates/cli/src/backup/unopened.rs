//! The lives whose archives have no module. Their worlds may have had one all the same.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use reprise_archive::{Archive, Birth};
use reprise_past::last_time;
use reprise_types::FoundingId;

use super::plan::Planner;

impl Planner<'_> {
    /// Fails if its recording may stop short of the point. The worlds of the `lost` clusters have had no input since.
    pub(super) fn check_unopened(
        &self,
        name: &str,
        life: Archive,
        lost: &BTreeSet<FoundingId>,
    ) -> Result<()> {
        let life = self.source.with_heartbeats(life);
        let Some(time) = self.at.time() else {
            return Ok(life.check_end()?);
        };
        let may_have_run =
            |it: &Birth| it.time <= time && !lost.contains(&it.cluster) && !self.assumes_idle;
        let Some(birth) = life.birth()?.filter(may_have_run) else {
            return Ok(());
        };
        let reaches = last_time(&life)? >= Some(time)
            || life.was_idle(life.end()?, time)?
            || life.is_whole_as_far_as_known()?;
        // A live archive may have got the module since it was read.
        ensure!(
            reaches && self.was_absent(name, time) || self.has_left(birth.cluster)?,
            "it had been created by then, but the recording ends before that time and before any module, and nothing \
             shows that the world was idle. To leave it out, name it in --except"
        );
        Ok(())
    }

    /// Whether a live world has taken the place of one of that cluster's from outside it.
    fn has_left(&self, cluster: FoundingId) -> Result<bool> {
        for departure in self.departures.0.values() {
            if let Some(life) = self.life_with(&departure.from.name, departure.from.nonce)?
                && life.birth()?.is_some_and(|it| it.cluster == cluster)
                && self.is_elsewhere(departure, Some(cluster))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
