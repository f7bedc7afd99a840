//! The lives whose archives have no module. Their worlds may have had one all the same.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use reprise_archive::Archive;
use reprise_past::last_time;
use reprise_types::FoundingId;

use super::plan::Planner;
use crate::past::lives::present_of;

/// The present life of each world among them that was not deleted. One that was made just before its cluster was lost
/// may have dealt with others already.
pub(super) fn undeleted(unopened: &[Archive]) -> Result<Vec<Archive>> {
    let mut lives = Vec::new();
    for life in unopened {
        let is_present =
            present_of(unopened, life.life().nonce).is_some_and(|it| it.life() == life.life());
        if is_present && life.deletion()?.is_none() {
            lives.push(life.clone());
        }
    }
    Ok(lives)
}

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
            (life.birth()?).is_some_and(|it| it.time <= time && !lost.contains(&it.cluster));
        if !may_have_run || self.assumes_idle {
            return Ok(());
        }
        let reaches = last_time(&life)? >= Some(time) || life.was_idle(life.end()?, time)?;
        // A live archive may have got the module since it was read.
        ensure!(
            reaches && self.was_absent(name, time),
            "it had been created by then, but the recording ends before that time and before any module, and nothing \
             shows that the world was idle. To leave it out, name it in --except"
        );
        Ok(())
    }
}
