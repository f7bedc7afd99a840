//! `reprise backups`: what an archive can bring back.

use anyhow::Result;
use reprise_archive::Archive;
use reprise_past::Reach;
use reprise_types::LogIndex;
use serde_json::json;

use crate::api::path_step;
use crate::output::{Output, rows_table};
use crate::past::show;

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
        let mut rows = Vec::new();
        for world in &worlds {
            for archive in Archive::lives(&bucket, world)? {
                for (place, reach) in Reach::of(&archive)?.into_iter().enumerate() {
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
            }
        }
        output.show(&json!({"backups": rows}), || {
            rows_table(&rows).unwrap_or_else(|| "the archive has nothing to restore".to_owned())
        })
    }
}
