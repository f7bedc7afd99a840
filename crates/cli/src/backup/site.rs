//! What the cluster that is restored into has, and which of its worlds are to make way.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use reprise_directory::{Extent, Ledger, Life, NOT_COVERED, PendingName};
use reprise_types::{Position, WorldNonce};

use super::directory::{self, unless_gone};
use super::jobs::{REQUESTS, side_by_side};
use super::restore::Restore;
use super::settings;
use super::transfer::is_live;
use crate::api::Target;

/// See the [module](self).
#[derive(Clone, Default)]
pub(super) struct Site {
    /// There is none for a drill. It lacks the `empty` worlds, and has the name of each that a run created as pending.
    pub ledger: Option<Ledger>,
    /// The worlds with no module that stand in the way. A record that needs their places deletes them.
    pub empty: Vec<Life>,
    /// The live worlds that are to be replaced, or that a dry run takes to have been deleted.
    pub replaced: Vec<Life>,
    /// The named worlds that an earlier run has filled, if this one has the rest to fill.
    pub filled: Vec<String>,
}

impl Restore {
    /// Whether --all means this live world.
    pub(super) fn is_of_all(&self, ledger: &Ledger, life: &Life) -> bool {
        self.all && ledger.covers(&life.name) && !self.except.contains(&life.name)
    }

    pub(super) fn world_of(&self, life: &Life) -> Target {
        Target {
            nonce: Some(WorldNonce(life.nonce)),
            ..self.named(&life.name)
        }
    }

    /// The old names of the worlds that are restored by name.
    pub(super) fn names(&self) -> BTreeSet<&str> {
        let names = self.with.iter().chain([&self.target.world]);
        names.filter(|_| !self.all).map(String::as_str).collect()
    }

    pub(super) fn ledger(&self) -> Result<Option<Ledger>> {
        let cluster = &self.target.cluster;
        if !self.has_cluster() {
            return Ok(None);
        }
        let ledger = match directory::ledger(cluster) {
            Err(error) if self.dry_run => {
                eprintln!(
                    "note: this checks the archive alone, and the restore itself would fail: {error:#}"
                );
                return Ok(None);
            }
            ledger => ledger?,
        };
        // The plan reads this cluster's directory from the archive too.
        if !self.source.is_folder() {
            directory::await_archive(cluster, self.accept_loss || self.dry_run)?;
        }
        let is_running = !ledger.worlds.is_empty()
            && ledger.pending.is_empty()
            && self.shares_archive(&ledger)?;
        let is_drill = self.dry_run && self.all && !self.replace && is_running;
        Ok(Some(ledger).filter(|_| !is_drill))
    }

    /// Whether the ledger's cluster writes to the archive that is restored from.
    pub(super) fn shares_archive(&self, ledger: &Ledger) -> Result<bool> {
        let source = &self.source;
        Ok(!source.is_folder()
            && reprise_archive::Archive::directory(source.bucket()?, ledger.cluster)
                .birth()?
                .is_some())
    }

    /// `needed` are the names that a restore of every world has turned out to need.
    pub(super) fn site(&self, needed: &[String]) -> Result<Site> {
        let Some(ledger) = self.ledger()? else {
            return Ok(Site::default());
        };
        let names = BTreeSet::from_iter(self.names().into_iter().map(|it| self.new_name(it)));
        ensure!(names.iter().all(|it| ledger.covers(it)), NOT_COVERED);
        let is_asked = |it: &&Life| self.is_of_all(&ledger, it) || names.contains(&*it.name);
        let asked = Vec::from_iter(ledger.worlds.values().filter(is_asked).cloned());
        let is_begun = |it: &Life| it.parent.is_some_and(|it| it.position > Position(0));
        let may_be_empty = |it: &Life| !self.all || is_begun(it) || needed.contains(&it.name);
        let are_empty = side_by_side(&asked, REQUESTS, |life| {
            // One that cannot answer is left as it is.
            Ok(may_be_empty(life) && is_live(&self.world_of(life)).is_ok_and(|it| !it))
        })?;

        let (mut site, mut live) = (Site::default(), Vec::new());
        for (life, is_empty) in asked.into_iter().zip(are_empty) {
            match is_empty {
                true => site.empty.push(life),
                false => live.push(life),
            }
        }
        let ledger = self.without(ledger, &site.empty)?;
        let is_resumed = names.iter().any(|it| ledger.pending.contains_key(*it));
        if self.replace || self.dry_run && !self.all {
            site.replaced = live;
        } else if !self.all {
            if let Some(life) = live.iter().find(|it| !is_resumed || it.parent.is_none()) {
                bail!(never_overwritten(&life.name));
            }
            site.filled = live.into_iter().map(|it| it.name).collect();
        }
        site.ledger = Some(ledger);
        Ok(site)
    }

    /// Takes worlds with no module out of a ledger. If a run has created one, its name waits for that run's state again.
    pub(super) fn without(&self, mut ledger: Ledger, empty: &[Life]) -> Result<Ledger> {
        for life in empty {
            ledger.worlds.remove(&life.nonce);
            // A match that has expired since the ledger was read has no module either.
            let settings = settings::of(&self.world_of(life)).map_err(Into::into);
            let Some(settings) = unless_gone(settings)? else {
                continue;
            };
            if let Some((source, tip)) = life.parent.zip(ledger.lines.get_mut(&life.line)) {
                (tip.life, tip.extent) = (source.life, Extent::Through(source.position));
                let (name, terms) = (life.name.clone(), settings.into());
                ledger.pending.insert(
                    name.clone(),
                    PendingName {
                        name,
                        line: life.line,
                        terms,
                    },
                );
            }
        }
        Ok(ledger)
    }
}

pub(super) fn never_overwritten(name: &str) -> String {
    format!(
        "`{name}` is live, and is never overwritten; add --replace, or choose a new name with --as"
    )
}
