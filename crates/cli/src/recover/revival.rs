//! The end of `reprise node lost --accept-loss`, which is `reprise recover` for the worlds that lack archived writes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use reprise_node::survey::DIRECTORY_NAME;
use serde_json::Value;

use super::directory::DirectoryLoss;
use super::{Recover, TIMEOUT};
use crate::api::Cluster;

/// What has come of it.
pub(super) struct Revival {
    /// What each world that does not serve yet lacks.
    pub(super) stopped: BTreeMap<String, String>,
    has_revived_directory: bool,
    /// What has gone with the directory, for a program and for a person.
    pub(super) directory: (Value, String),
}

impl Recover {
    pub(super) fn accepting(
        worlds: BTreeSet<String>,
        archive: Option<String>,
        cluster: &Cluster,
    ) -> Self {
        Self {
            accept_loss: true,
            dry_run: false,
            allow_empty: false,
            no_other_voters: false,
            archive,
            only: None,
            among: Some(worlds),
            cluster: cluster.clone(),
        }
    }

    /// A copy takes a moment to find that its world has stopped, so one attempt may not do.
    pub(super) fn revive(&self) -> Revival {
        let (worlds, began) = (self.among.iter().flatten(), Instant::now());
        let all = |lack: String| {
            worlds
                .clone()
                .map(|it| (it.clone(), lack.clone()))
                .collect()
        };
        let mut revival = Revival {
            stopped: all(String::new()),
            has_revived_directory: false,
            directory: Default::default(),
        };
        while !revival.stopped.is_empty() && began.elapsed() < TIMEOUT {
            match self.attempt() {
                Ok(progress) => {
                    let has_revived = progress.revived.contains(DIRECTORY_NAME);
                    revival.has_revived_directory |= has_revived;
                    if let Some(loss) = progress.directory.filter(|_| has_revived) {
                        let loss = loss.and_then(DirectoryLoss::find_unlisted);
                        revival.directory = DirectoryLoss::describe(&loss);
                    }
                    revival.stopped = progress.stopped;
                    revival.stopped.retain(|name, _| self.concerns(name));
                }
                Err(problem) => {
                    revival.stopped = all(format!("{problem:#}"));
                    break;
                }
            }
        }
        revival
    }
}

impl Revival {
    pub(super) fn describe(&self) -> String {
        let line = |(world, lack)| format!("\n{world} does not serve yet: {lack}");
        let mut text = String::from_iter(self.stopped.iter().map(line));
        if !self.stopped.is_empty() {
            text += "\nthe rest takes `reprise recover --accept-loss`";
        }
        if self.has_revived_directory {
            text += "\nevery issued token has been revoked, since the directory may have forgotten a revocation";
        }
        text + &self.directory.1
    }
}
