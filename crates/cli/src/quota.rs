//! `reprise quota`: how large a world is, and how large it may grow.

use anyhow::Result;
use serde_json::json;

use crate::api::{Request, Target};
use crate::output::Output;

const BYTES_PER_MEGABYTE: u64 = 1 << 20;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise quota --world meadow
  reprise quota 2000 --world meadow")]
pub(crate) struct Quota {
    /// The most that the world's rows may come to from now on, packed
    #[arg(value_name = "MB")]
    megabytes: Option<u32>,
    /// Go back to the nodes' `--world-quota-mb`
    #[arg(long, conflicts_with = "megabytes")]
    default: bool,
    #[command(flatten)]
    target: Target,
}

impl Quota {
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        self.target = self.target.pinned()?;
        if let Some(bytes) = self.megabytes.map(in_bytes) {
            self.target
                .send(Request::put(format!("quota?bytes={bytes}"), ""))?;
        } else if self.default {
            self.target.send(Request::delete("quota"))?;
        }

        let status = self.target.send(Request::get("status"))?;
        let (used, quota) = (&status["used_bytes"], &status["quota_bytes"]);
        output.show(&json!({"used_bytes": used, "quota_bytes": quota}), || {
            let [used, quota] =
                [used, quota].map(|it| it.as_f64().unwrap_or(0.0) / BYTES_PER_MEGABYTE as f64);
            format!("{} uses {used:.1} of {quota:.1} MB", self.target.world)
        })
    }
}

pub(crate) fn in_bytes(megabytes: u32) -> u64 {
    u64::from(megabytes) * BYTES_PER_MEGABYTE
}
