//! What lets an interrupted restore of several worlds go on.
//!
//! Worlds that are restored together are bound to each other's states and addresses, and yet open one by one.
//! So each opens with a setting that says how it was made, and keeps that until all are open. A later run works
//! out the same states again, and goes on only if it comes to the same digest.

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, Timeline};
use reprise_past::{Point, State};
use reprise_types::{Position, Timestamp, wire};
use reprise_world::outside::RESTORE_SETTING as SETTING;
use xxhash_rust::xxh3::xxh3_64;

use super::plan::Planned;
use crate::api::{Request, Target};
use crate::output::{list, plain};
use crate::past::{past_of, show};

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    /// The one that the world was restored from.
    pub life: Timeline,
    /// The time that was asked for, unless that was the end.
    at: Option<Timestamp>,
    /// Of every world's life, position and new nonce.
    pub digest: u64,
    /// Where the world left that life. An earlier release did not say.
    position: Option<Position>,
}

/// The setting's value, which is a JSON array.
#[derive(serde::Deserialize)]
struct Written(
    String,
    Option<Timestamp>,
    u64,
    #[serde(default)] Option<Position>,
);

impl Attempt {
    pub(super) fn new(world: &Planned, at: Point, digest: u64) -> Self {
        Self {
            life: world.life,
            at: at.time(),
            digest,
            position: Some(world.standing.position),
        }
    }

    pub(super) fn digest<'a>(worlds: impl Iterator<Item = (&'a Planned, &'a Target)>) -> u64 {
        let made_of = worlds.map(|(old, new)| {
            (
                old.life.to_string(),
                old.standing.position,
                new.nonce.map(|it| it.0),
            )
        });
        xxh3_64(&wire::encode(&Vec::from_iter(made_of)))
    }

    /// The unfinished attempt that opened a live world, if one did.
    pub(super) fn of(world: &Target) -> Result<Option<Self>> {
        let outside = world.send(Request::get("outside"))?;
        let setting = (list(&outside["settings"]).iter()).find(|it| it["name"] == SETTING);
        let unreadable = || {
            format!(
                "the setting `{SETTING}` of `{}` cannot be read",
                world.world
            )
        };
        (setting.map(|it| Self::parse(&plain(&it["value"])).with_context(unreadable))).transpose()
    }

    /// The same for a world as it once was.
    pub(super) fn that_made(state: &State) -> Option<Self> {
        let mut settings = state.world.outside().settings();
        Self::parse(settings.find(|it| it.0 == SETTING)?.1)
    }

    /// Whether a life was opened by an attempt that never finished.
    pub(super) fn is_unfinished_in(life: &Archive) -> Result<bool> {
        past_of(Box::new(life.clone()))?.keeps_setting(SETTING)
    }

    fn parse(text: &str) -> Option<Self> {
        let Written(life, at, digest, position) = serde_json::from_str(text).ok()?;
        let life = life.parse().ok()?;
        Some(Self {
            life,
            at,
            digest,
            position,
        })
    }

    /// The history that the world left, and where.
    pub(super) fn departure(self) -> Option<(u64, Position)> {
        Some((self.life.nonce, self.position?))
    }

    /// The point to go on with. An age such as `15m ago` would mean another time by now.
    pub(super) fn resumed_at(&self, asked: Point, world: &str) -> Result<Point> {
        let is_age = matches!(asked, Point::Ago { .. }) && self.at.is_some();
        let shown = self.at.map_or_else(|| "latest".to_owned(), show::time);
        ensure!(
            is_age || asked.time() == self.at,
            "an earlier restore with `--at {shown}` has opened {world}; repeat that one, or delete the worlds that it opened"
        );
        if is_age {
            eprintln!("note: this goes on with an earlier restore, which was to {shown}");
        }
        Ok(self.at.map_or(Point::End, Point::Time))
    }

    pub(super) fn mark(&self, state: &mut State) {
        let written =
            serde_json::json!([self.life.to_string(), self.at, self.digest, self.position]);
        state.world.mark_restore(Some(written.to_string()));
    }

    /// A copy of a world is no part of the attempt that opened that world.
    pub(super) fn unmark(state: &mut State) {
        state.world.mark_restore(None);
    }

    /// A match may have expired already.
    pub(super) fn finish(world: &Target) -> Result<()> {
        match world.send_once(Request::delete(format!("settings/{SETTING}"))) {
            Err(refusal) if !refusal.is_not_found() => Err(refusal.into()),
            _ => Ok(()),
        }
    }
}
