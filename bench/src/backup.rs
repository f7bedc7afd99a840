//! A scenario's archive: switching it on, and making sure afterwards that it was worth having.

use std::path::Path;

use anyhow::{Result, ensure};
use reprise_harness::{Cluster, Janitor};
use serde_json::Value as Json;

use crate::report::Report;

/// Far more often than usual, so that every run has a snapshot being archived.
const SNAPSHOT_INTERVAL: &str = "--archive-snapshot-interval=20s";

pub(crate) struct Backup {
    place: String,
    _janitor: Option<Janitor>,
}

impl Backup {
    /// Without a place, it is a new folder on the same disk as the nodes' own.
    pub(crate) fn new(place: Option<&String>, binary: &Path) -> Result<Self> {
        let make = || {
            tempfile::Builder::new()
                .prefix("archive-")
                .tempdir_in(binary.with_file_name(""))
        };
        let folder = place.is_none().then(make).transpose()?.map(|it| it.keep());
        let made = folder.as_ref().map(|it| it.display().to_string());
        Ok(Self {
            place: place.cloned().or(made).unwrap_or_default(),
            _janitor: folder
                .as_deref()
                .map(Janitor::hire_for_folder)
                .transpose()?,
        })
    }

    pub(crate) fn node_arguments(&self) -> [&str; 3] {
        ["--archive", &self.place, SNAPSHOT_INTERVAL]
    }

    /// Fails unless the archive has no gap, and replays to the hashes that the copies logged.
    pub(crate) fn check(&self, cluster: &Cluster, world: &str, report: &mut Report) -> Result<()> {
        eprintln!("Restoring from the archive");
        let life = cluster.status(cluster.primary(world)?, world)?["archive"]["life"].take();
        let life = life.as_str().unwrap_or_default();
        let ask = |arguments: &[&str]| -> Result<Json> {
            let mut command = cluster.command();
            command
                .args(arguments)
                .args(["--json", "--world", world, "--archive", &self.place]);
            let output = command.output()?;
            let answer: Json = serde_json::from_slice(&output.stdout)?;
            ensure!(output.status.success(), "{}", answer["error"]["message"]);
            Ok(answer)
        };
        let listed = ask(&["backups"])?;
        let parts = listed["backups"].as_array().into_iter().flatten();
        let parts = Vec::from_iter(parts.filter(|it| it["life"] == life));
        ensure!(
            parts.len() == 1,
            "the archive is not in one piece: {listed}"
        );
        let mut restored = ask(&["restore", "--dry-run", "--life", life])?;

        report.heading("The archive");
        report.add("archived_snapshots", parts[0]["snapshots"].clone(), "");
        report.add(
            "restored_position",
            restored["position"].take(),
            "replayed and checked",
        );
        Ok(())
    }
}
