//! `reprise fork`: a restore of the live world, to the position that it has now.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use reprise_archive::ArchiveError;
use reprise_past::{Point, State, Unrecorded};
use reprise_types::Position;
use serde_json::Value as Json;

use super::filling::Filled;
use super::transfer::{self, vacant};
use super::{outbox, report, settings};
use crate::access::{Access, Testers};
use crate::api::{Request, Target, path_step};
use crate::output::{Output, plain};
use crate::past::live::latest_position;
use crate::past::{Namesakes, Source};

/// How long a fork waits for the archive to have what the live world had, and how often it looks.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
const CATCH_UP_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = "Example:
  reprise fork --world meadow --as rehearsal --archive backups")]
pub(crate) struct Fork {
    /// The copy's name
    #[arg(long = "as", value_name = "NAME", value_parser = path_step)]
    name: String,
    /// Let in every player whose token covers it. Without this it is closed to them, since it has the live
    /// world's rows and may be given code that is not released
    #[arg(long, conflicts_with = "testers")]
    open: bool,
    #[command(flatten)]
    testers: Testers,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    source: Source,
}

impl Fork {
    /// The live world is asked only where it stands, and its hash there. Its rows come from its recording.
    pub(crate) fn run(mut self, output: Output) -> Result<()> {
        self.target = self.target.pinned()?;
        let nonce = self.target.nonce;
        self.source.nonce = Some(nonce.context("the node does not say which world it serves")?);
        for meant in &self.source.life {
            let life = &self.target.send(Request::get("status"))?["archive"]["life"];
            ensure!(
                life.is_null() || *life == meant.to_string(),
                "a fork is of the live world, whose life is {}; use `reprise restore --life` for another",
                plain(life)
            );
        }
        let acknowledged = latest_position(&self.target)?;
        let new = vacant(self.name.clone(), self.target.cluster.clone())?;

        let give_up_at = Instant::now() + CATCH_UP_TIMEOUT;
        let mut goal = None;
        let mut state = loop {
            match self.attempt(acknowledged, &mut goal, output) {
                Err(error) if may_pass(&error) && Instant::now() < give_up_at => {}
                state => break state?,
            }
            thread::sleep(CATCH_UP_PAUSE);
        };
        let mut settings = match settings::of(&self.target) {
            Err(refusal) if refusal.is_forbidden() => Default::default(),
            settings => settings::under_another_name(settings?),
        };
        settings.testers = self.testers.access().testers().filter(|_| !self.open);
        let outbox = outbox::held(&state);
        let opened_at = transfer::copy(&mut state, None, &new, &settings, output)?;
        let access = Access::with(settings.testers.as_deref());
        let new = Some((
            &*new.world,
            Filled {
                access,
                opened_at,
                is_copy: true,
            },
        ));
        report::one(&self.target.world, None, (&state, outbox), new, output)
    }

    /// The `goal` is a status of the live world's. It is kept for as long as the recording may yet reach it.
    fn attempt(
        &mut self,
        acknowledged: Position,
        goal: &mut Option<(Position, Json)>,
        output: Output,
    ) -> Result<State> {
        let mut status = self.target.send(Request::get("status"))?;
        if let Ok(life) = plain(&status["archive"]["life"]).parse() {
            self.source.life = vec![life];
        }
        let stands_at = status["position"].as_u64().map(Position);
        let fresh = stands_at.filter(|it| *it >= acknowledged);
        let fresh = fresh.map(|it| (it, status["hash"].take()));
        let (position, hash) = goal.take().or(fresh).ok_or(NotYet::Lagging)?;

        let past = self.source.open(&self.target.world, Namesakes::Refuse)?;
        let state = output.during("replaying", || past.state_at(Point::Position(position)));
        match state.as_ref().err().and_then(|it| it.downcast_ref()) {
            Some(Unrecorded::Later(_) | Unrecorded::Unconfirmed(..)) => {
                *goal = Some((position, hash.clone()));
            }
            // A busy node may always have moved on by the time that it is read, and later will do.
            Some(&Unrecorded::Earlier(first)) if self.source.is_in_use()? => {
                return output.during("replaying", || past.state_at(Point::Position(first)));
            }
            _ => {}
        }
        let found = state.as_ref().map(|it| it.world.hashes().state.to_string());
        ensure!(
            hash.is_null() || found.map_or(true, |it| hash == it),
            NotYet::Differs(position)
        );
        state
    }
}

/// Why a fork cannot be made just now.
#[derive(Debug, thiserror::Error)]
enum NotYet {
    #[error("the node that answers has not caught up with the world")]
    Lagging,
    #[error("at position {0} the recording does not have the live world's hash")]
    Differs(Position),
}

/// A node may replace its snapshot just as it is read, and a new life's archive is filled bit by bit.
fn may_pass(error: &anyhow::Error) -> bool {
    let is_incomplete = matches!(error.downcast_ref(), Some(ArchiveError::Incomplete(_)));
    is_incomplete || error.is::<Unrecorded>() || error.is::<NotYet>()
}
