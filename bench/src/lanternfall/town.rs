//! The first town's figures, apart from those of everyone else.

use rustc_hash::FxHashMap;

use super::figures::{History, Replies};
use super::map::Map;
use super::notes::Visit;
use super::watchers::Audience;
use crate::clock::Window;
use crate::latency::Latencies;

pub(crate) struct Town {
    /// To the actions of those who live there.
    pub(crate) replies: Replies,
    /// Until a watcher saw one of those actions.
    pub(crate) watcher_waits: Latencies,
    pub(crate) watchers_mean: f64,
    pub(crate) others_replies: Replies,
}

impl History {
    pub(crate) fn town(&self, window: &Window) -> Town {
        // A guest's first view is of their home.
        let mut homes = FxHashMap::default();
        for turn in &self.notes.turns {
            homes.entry(turn.visit).or_insert(turn.centre);
        }
        let centre = Some(Map::of(self.size).town_centre(0));
        let is_local = |visit: Visit| homes.get(&visit) == Some(&centre);

        let effects = self.effects.iter();
        let effects = effects.filter(|it| window.contains(&it.due) && is_local(it.actor));
        let audience = Audience::of(effects.clone(), &self.notes);
        Town {
            replies: Replies::of(self.deeds(window).filter(|it| is_local(it.visit))),
            watchers_mean: audience.deliveries() as f64 / effects.count() as f64,
            watcher_waits: audience.waits,
            others_replies: Replies::of(self.deeds(window).filter(|it| !is_local(it.visit))),
        }
    }
}
