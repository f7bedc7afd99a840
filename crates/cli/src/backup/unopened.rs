//! The lives whose archives have no module. Their worlds may have had one all the same.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use reprise_archive::{Archive, Birth};
use reprise_past::last_time;
use reprise_types::FoundingId;

use super::plan::Planner;

const UNVOUCHED: &str = "it had been created by then, but the recording ends before that time and before any module, and \
                         nothing shows that the world was idle. To leave it out, name it in --except";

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
            life.check_end()?;
            let birth = life
                .birth()?
                .filter(|it| !lost.contains(&it.cluster) && !self.assumes_idle);
            return birth.map_or(Ok(()), |birth| {
                ensure!(
                    self.is_recent(&life, &birth)? || self.has_left(birth.cluster)?,
                    UNVOUCHED
                );
                Ok(())
            });
        };
        let may_have_run =
            |it: &Birth| it.time <= time && !lost.contains(&it.cluster) && !self.assumes_idle;
        let Some(birth) = life.birth()?.filter(may_have_run) else {
            return Ok(());
        };
        let reaches = last_time(&life)? >= Some(time)
            || life.was_idle(life.end()?, time)?
            || life.is_whole_as_far_as_known()? && self.is_recent(&life, &birth)?;
        // A live archive may have got the module since it was read.
        ensure!(
            reaches && self.was_absent(name, time) || self.has_left(birth.cluster)?,
            UNVOUCHED
        );
        Ok(())
    }

    /// Whether its archive was whole until the usual lag before the time, or before its cluster's last heartbeat.
    fn is_recent(&self, life: &Archive, birth: &Birth) -> Result<bool> {
        let last = self.source.last_heartbeat(birth.cluster)?;
        let Some(goal) = self.at.time().into_iter().chain(last).min() else {
            return Ok(true);
        };
        let whole_until = life.whole_until()?.unwrap_or_default().max(birth.time);
        Ok(goal.since(whole_until) <= self.max_rollback.unwrap_or(self.usual_lag()?))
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
