//! When one generator passed each point of the night, for `bench/launch-night/table.py`.
//!
//! Each is written as it is passed, so a generator that fails still shows how far it came.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::Result;
use reprise_types::Moment;

use crate::clock;

/// A file with a name and a time on each line, in seconds since 1970. A night that saves nothing has none.
pub(super) struct Milestones(Option<File>);

impl Milestones {
    pub(super) fn beside(results: Option<&Path>) -> Result<Self> {
        let file = results.map(|it| File::create(it.with_extension("times")));
        Ok(Self(file.transpose()?))
    }

    pub(super) fn pass(&self, name: &str) -> Result<()> {
        self.set(name, clock::now())
    }

    /// Records a moment that has passed, or one that is planned.
    pub(super) fn set(&self, name: &str, moment: Moment) -> Result<()> {
        let now = clock::now();
        let time = UNIX_EPOCH.elapsed()? + moment.since(now) - now.since(moment);
        if let Some(mut file) = self.0.as_ref() {
            file.write_all(format!("{name} {:.3}\n", time.as_secs_f64()).as_bytes())?;
        }
        Ok(())
    }
}
