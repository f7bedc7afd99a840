//! Matches: short games, each in a new world that is made from a template.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use reprise_client::Match;
use reprise_types::Moment;

use super::atlas::Atlas;
use super::realm::Realm;
use crate::clock;
use crate::lanternfall::History;
use crate::venue::Venue;

/// A node that takes longer to answer is left out when a match's copies are compared.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// What came of one match.
pub(super) struct Played {
    pub(super) due: Moment,
    /// From then until all its players were in, if they ever were.
    pub(super) entry: Option<Duration>,
    pub(super) history: Result<History>,
}

pub(super) fn make_template(fleet: &Venue, world: &str, expire_after_s: u32) -> Result<()> {
    let path = format!(
        "worlds/{world}/template?max_matches={}&expire_after_s={expire_after_s}",
        u32::MAX
    );
    fleet
        .cluster
        .http(0, "PUT", &path, &fleet.cluster.token, &[])?
        .success()
        .map(drop)
}

/// Makes a match as a matchmaker would, and returns it on the nodes that serve it.
pub(super) fn create(fleet: &Venue, template: &str, key: u32) -> Result<Venue> {
    let config = fleet.guest().token(&fleet.cluster.token);
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let made = runtime.block_on(Match::create(&config, template, &key.to_string()))?;
    Ok(fleet.beside(&made.world, made.nodes, 0))
}

/// Begins a match after each `gap` while `work` runs, whether or not the earlier ones have been entered.
pub(super) fn play_during<T>(
    fleet: &Venue,
    template: &Realm,
    gap: Duration,
    length: Duration,
    work: impl FnOnce() -> Result<T>,
) -> Result<(T, Vec<Played>)> {
    let is_over = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let matchmaker = scope.spawn(move || {
            let began = clock::now();
            let keys = (0..).take_while(|_| !is_over.load(Relaxed));
            Vec::from_iter(keys.map(|key| {
                let due = began + gap * key;
                std::thread::sleep(due.since(clock::now()));
                scope.spawn(move || play(fleet, template, key, due, length))
            }))
        });
        let result = work();
        is_over.store(true, Relaxed);
        let matches = matchmaker.join().expect("the matchmaker does not panic");
        let played = Vec::from_iter(
            matches
                .into_iter()
                .map(|it| it.join().expect("a match does not panic")),
        );
        Ok((result?, played))
    })
}

/// It is checked as soon as it is over, since it will then expire.
fn play(fleet: &Venue, template: &Realm, key: u32, due: Moment, length: Duration) -> Played {
    let (mut entry, ends) = (None, Instant::now() + length);
    let history = create(fleet, &template.name, key).and_then(|home| {
        let realm = Realm {
            name: home.world.clone(),
            players: template.players,
            seed: template.seed,
        };
        let game = realm.admit(&home)?;
        entry = Some(clock::now().since(due));
        std::thread::sleep(ends.saturating_duration_since(Instant::now()));

        let locate = || {
            let mut voters = Atlas::read(&fleet.cluster).ok()?.voters(&realm.name);
            voters.retain(|it| {
                fleet
                    .cluster
                    .at(vec![it.clone()])
                    .answers_within(0, PROBE_TIMEOUT)
            });
            Some(voters).filter(|it| it.len() >= 2)
        };
        game.end()?
            .check_moving(&home, locate)
            .with_context(|| realm.name.clone())
    });
    Played {
        due,
        entry,
        history,
    }
}
