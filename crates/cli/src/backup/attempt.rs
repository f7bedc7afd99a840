//! What lets an interrupted restore of several worlds go on.
//!
//! Worlds that are restored together are bound to each other's states and addresses, and yet open one by one.
//! So each opens with a setting that says how it was made, and keeps that until all are open. A later run works
//! out the same states again, and goes on only if it comes to the same digest.

use anyhow::{Context, Result};
use reprise_archive::Timeline;
use reprise_past::{Point, State};
use reprise_types::Timestamp;

use super::restore::is_live;
use crate::api::{Request, Target};
use crate::output::{list, plain};

const SETTING: &str = "reprise-restore";

#[derive(Clone, Copy)]
pub(super) struct Attempt {
    /// The one that the world was restored from.
    pub life: Timeline,
    /// The time that was asked for, unless that was the end.
    pub at: Option<Timestamp>,
    /// Of every world's life, position and new nonce.
    pub digest: u64,
}

impl Attempt {
    /// The unfinished attempt that opened a world, if one did.
    pub(super) fn of(world: &Target) -> Result<Option<Self>> {
        if !is_live(world)? {
            return Ok(None);
        }
        let outside = world.send(Request::get("outside"))?;
        let setting = list(&outside["settings"])
            .iter()
            .find(|it| it["name"] == SETTING);
        let unreadable = || {
            format!(
                "the setting `{SETTING}` of `{}` cannot be read",
                world.world
            )
        };
        (setting.map(|it| Self::parse(&plain(&it["value"])).with_context(unreadable))).transpose()
    }

    fn parse(text: &str) -> Option<Self> {
        let (life, at, digest): (String, _, _) = serde_json::from_str(text).ok()?;
        let life = life.parse().ok()?;
        Some(Self { life, at, digest })
    }

    pub(super) fn point(&self) -> Point {
        self.at.map_or(Point::End, Point::Time)
    }

    /// A world that has no room for another setting is restored all the same.
    pub(super) fn mark(&self, state: &mut State) {
        let text = serde_json::json!([self.life.to_string(), self.at, self.digest]).to_string();
        _ = state.world.set_setting(SETTING, text);
    }

    pub(super) fn finish(world: &Target) -> Result<()> {
        Ok(world
            .send_once(Request::delete(format!("settings/{SETTING}")))
            .map(drop)?)
    }
}
