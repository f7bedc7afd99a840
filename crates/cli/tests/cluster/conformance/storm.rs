//! Overlapping views that keep changing, over rows that keep changing, while nodes come and go.

use std::collections::BTreeMap;
use std::thread;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::player::Player;
use crate::rig::Stage;

const ROUNDS: u32 = 12;
const COMMANDS_PER_ROUND: u32 = 30;
const TAGS: u32 = 12;
/// Two of them are left out of every `rich` query.
const ZONES: std::ops::Range<u32> = 6..10;

/// One player's queries: two zones, and the pieces above some worth.
struct Interest([u32; 2], i64);

impl Interest {
    fn draw(random: &mut impl Rng) -> Self {
        Self(
            [(); 2].map(|()| random.random_range(ZONES)),
            random.random_range(0..100),
        )
    }

    fn command(&self) -> String {
        let Self([first, second], worth) = self;
        format!("view zone:{first} zone:{second} rich:{worth}")
    }

    fn covers(&self, zone: u32, worth: i64) -> bool {
        self.0.contains(&zone) || (zone < 8 && worth > self.1)
    }
}

/// Writes and changes its view at random, and returns what it ends up watching.
fn play(player: &mut Player, seed: u64) -> Interest {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    for _ in 0..COMMANDS_PER_ROUND {
        let (tag, zone) = (random.random_range(0..TAGS), random.random_range(ZONES));
        player.ask(&match random.random_ratio(1, 4) {
            true => Interest::draw(&mut random).command(),
            false => format!("place {tag} {zone} {}", random.random_range(0..100)),
        });
    }
    let interest = Interest::draw(&mut random);
    player.ask(&interest.command());
    interest
}

/// Each piece's zone and worth, by tag.
fn pieces(stage: &Stage) -> BTreeMap<i64, (u32, i64)> {
    let rows = stage.rows("SELECT tag, zone, worth FROM piece");
    let numbers =
        |row: &serde_json::Value| ["tag", "zone", "worth"].map(|it| row[it].as_i64().unwrap());
    let rows = rows.as_array().unwrap().iter().map(numbers);
    rows.map(|[tag, zone, worth]| (tag, (zone as u32, worth)))
        .collect()
}

#[test]
fn every_cache_and_its_callbacks_equal_the_world_after_each_round_of_play_and_faults() {
    let mut stage = Stage::with("gamut");
    let mut players = Player::all_at(&stage, 0, "zone:6");

    for round in 0..ROUNDS {
        let victim = round as usize % 3;
        let interests: Vec<_> = thread::scope(|scope| {
            let seeded = players.iter_mut().zip(u64::from(round) * 10..);
            let games: Vec<_> = seeded
                .map(|(it, seed)| scope.spawn(move || play(it, seed)))
                .collect();
            stage.kill(victim).unwrap();
            games.into_iter().map(|it| it.join().unwrap()).collect()
        });

        let pieces = pieces(&stage);
        for (player, interest) in players.iter_mut().zip(interests) {
            let seen = (pieces.iter()).filter(|(_, (zone, worth))| interest.covers(*zone, *worth));
            let seen = seen.map(|(tag, (zone, worth))| format!("{tag}/{zone}/{worth}"));
            player.comes_to_hold(&seen.collect::<Vec<_>>().join(" "));
        }
        stage.restart(victim).unwrap();
    }
}
