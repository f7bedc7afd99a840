//! `reprise backups`: what an archive can bring back.

use anyhow::{Result, ensure};
use reprise_archive::Archive;
use reprise_past::Reach;
use reprise_types::LogIndex;
use serde_json::{Value as Json, json};

use super::rewind::is_temporary;
use crate::api::path_step;
use crate::output::{Output, rows_table};
use crate::past::{lives, show};

const UNOPENED: &str = "it has had no publish, and no restore that was finished";
const SPARE: &str = "it was never opened, which is no loss if a rewind made it";

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise backups --archive s3://studio/reprise")]
pub(crate) struct Backups {
    /// The archive: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE", env = "REPRISE_ARCHIVE")]
    archive: String,
    /// The world to list [default: all of them]
    #[arg(long, short, value_parser = path_step)]
    world: Option<String>,
}

impl Backups {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let bucket = reprise_server::open_bucket(&self.archive)?;
        let worlds = (self.world).map_or_else(|| Archive::worlds(&*bucket), |it| Ok(vec![it]))?;
        let (mut rows, mut problems, mut unreadable) = (Vec::new(), Vec::new(), 0);
        let mut spares = Vec::new();
        for world in &worlds {
            for archive in Archive::lives(&bucket, world)? {
                let problem = match list(world, &archive, &mut rows) {
                    Ok(None) => continue,
                    Ok(Some(problem)) => problem.to_owned(),
                    Err(error) => {
                        unreadable += 1;
                        format!("{error:#}")
                    }
                };
                let life = archive.life().to_string();
                // A rewind that could not fill one of its own worlds has deleted nothing. But anyone may take such a name.
                match problem == UNOPENED && is_temporary(world) {
                    true => spares.push(json!({"world": world, "life": life, "note": SPARE})),
                    false => {
                        problems.push(json!({"world": world, "life": life, "problem": problem}))
                    }
                }
            }
        }
        let json = json!({"backups": rows, "problems": problems, "unopened_spares": spares});
        output.show(&json, || {
            let nothing = || "the archive has nothing to restore".to_owned();
            let more = |rows| rows_table(rows).map_or_else(String::new, |it| format!("\n\n{it}"));
            rows_table(&rows).unwrap_or_else(nothing) + &more(&problems) + &more(&spares)
        })?;
        ensure!(unreadable == 0, "{unreadable} of the lives cannot be read");
        Ok(())
    }
}

/// Adds a row for each part of a life that can be restored. Returns what it lacks, if anything.
fn list(world: &str, archive: &Archive, rows: &mut Vec<Json>) -> Result<Option<&'static str>> {
    if lives::is_unopened(archive)? {
        return Ok(Some(UNOPENED));
    }
    for (place, reach) in Reach::of(archive)?.into_iter().enumerate() {
        let is_whole = reach.from.index == LogIndex(0);
        rows.push(json!({
            "world": world,
            "life": archive.life().to_string(),
            "position": reach.from.position,
            "from": if is_whole { "the beginning".into() } else { show::time(reach.from.time) },
            "to": show::time(reach.until),
            "snapshots": reach.snapshots,
            "after_gap": place > 0,
        }));
    }
    let survey = archive.survey()?;
    Ok((survey.reach < survey.end).then_some("no snapshot leads to the end of its log"))
}
