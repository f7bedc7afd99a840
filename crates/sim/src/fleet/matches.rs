//! The checks on matches: when one may be announced, refused or deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_directory as directory;
use reprise_types::{Error, Moment, WorldId, WorldNonce};

use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

/// A primary counts by its own clock, which may run fast.
const LEAST_SHARE_OF_EXPIRY: f64 = 0.9;

#[derive(Default)]
pub(crate) struct Matches {
    /// The worlds that were templates when the operator asked for a match of them.
    pub(crate) templates: BTreeSet<WorldId>,
    /// Since when each match has been as it is, and how that is.
    stages: BTreeMap<WorldId, (Moment, Stage)>,
    /// The matches that had been empty for long enough when they logged their end.
    pub(super) expired: BTreeSet<WorldId>,
    /// When each match was last announced.
    pub(crate) announced: BTreeMap<WorldId, Moment>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Unfilled,
    Empty,
    /// It has players. What it sends is no use of it, and is checked with every world's end.
    InUse,
}

impl Simulation {
    /// A world has committed entries.
    pub(crate) fn watch_match(&mut self, world: WorldId) -> Checked {
        if directory::match_of(self.directory(), world).is_none() {
            return Ok(());
        }
        let (now, state) = (self.now(), self.checker.history(world)?.world());
        let is_in_use = state.attached_processes().next().is_some() || state.has_departures();
        let stage = match (is_in_use, state.is_published()) {
            (true, _) => Stage::InUse,
            (false, true) => Stage::Empty,
            (false, false) => Stage::Unfilled,
        };

        let known = self
            .fleet
            .matches
            .stages
            .entry(world)
            .or_insert((now, stage));
        if known.1 != stage {
            *known = (now, stage);
        }
        Ok(())
    }

    /// The first copy has found that a world has ended.
    pub(crate) fn watch_expiry(&mut self, world: WorldId) {
        let row = directory::match_of(self.directory(), world).filter(|it| it.expire_after_s > 0);
        if let Some((row, &(since, stage))) = row.zip(self.fleet.matches.stages.get(&world)) {
            let wait =
                Duration::from_secs(row.expire_after_s.into()).mul_f64(LEAST_SHARE_OF_EXPIRY);
            let is_due = stage != Stage::InUse && self.now() >= since + wait;
            self.fleet.matches.expired.extend(is_due.then_some(world));
        }
    }

    /// Only a match is announced with its URLs.
    pub(super) fn check_announcement(&mut self, answer: &serde_json::Value) -> Checked {
        let name = answer["name"]
            .as_str()
            .filter(|_| answer["urls"].is_array());
        let row = name.and_then(|it| directory::find(self.directory(), it));
        let Some(row) = row.filter(|it| answer["nonce"] == WorldNonce(it.nonce).to_string()) else {
            return Ok(());
        };
        require!(
            Promise::DurableFirst,
            self.checker.history(row.id)?.is_open() || self.checker.ledger.is_forfeit(row.id),
            "a match is announced before it has been filled: {answer}"
        );
        let now = self.now();
        self.fleet.matches.announced.insert(row.id, now);
        Ok(())
    }

    /// A match of a template is refused for good only if a template has been deleted, which frees its name for a world
    /// that is no template, or whose keys the old one's matches have. It lacks room only under a quota or a cap
    /// that is below its template's size.
    pub(super) fn check_match_refusal(&self, error: &Error) -> Option<Checked> {
        if error.message.contains("do not fit the match") {
            let histories = || self.checker.histories.iter();
            let mut templates =
                histories().filter(|it| error.message.contains(&format!("`{}`", it.name)));
            let is_too_large = templates.any(|template| {
                let prefix = directory::match_name(&template.name, "");
                histories().any(|it| {
                    it.name.starts_with(&prefix) && it.least_refusing_bound < template.peak_bytes
                })
            });
            return is_too_large.then_some(Ok(()));
        }
        let reasons = ["is not a template", "the name that this match would"];
        reasons.iter().find(|it| error.message.contains(*it))?;
        let is_gone = |&it| directory::template(self.directory(), it).is_none();
        Some(match self.fleet.matches.templates.iter().any(is_gone) {
            true => Ok(()),
            false => Err(Promise::NoBreakdown.broken(format!("a match is refused: {error}"))),
        })
    }
}
