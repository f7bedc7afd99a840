//! How many worlds and matches a night has, and how its players are shared among worlds and generators.

use std::time::Duration;

pub(super) const MATCH_PLAYERS: u32 = 8;
/// Players, lasting worlds and matches a second: on one machine, and at the target. Other sizes lie on the line.
pub(super) const USUAL: (u32, f64, f64) = (11_700, 1000.0, 10.0);
const TARGET: (u32, f64, f64) = (250_000, 20_000.0, 30.0);
const MAX_WORLD_PLAYERS: u32 = 5000;

pub(super) struct Shape {
    /// The players of each lasting world, the most first.
    pub(super) worlds: Vec<u32>,
    pub(super) matches_per_s: f64,
}

impl Shape {
    /// Three worlds in ten have players, and the k-th of those has a k-th as many as the first would without the cap.
    pub(super) fn new(
        players: u32,
        worlds: Option<u32>,
        load: f64,
        match_length: Duration,
    ) -> Self {
        let size = f64::from(players) / f64::from(USUAL.0);
        let growth = f64::from(players.saturating_sub(USUAL.0)) / f64::from(TARGET.0 - USUAL.0);
        let worlds = worlds.unwrap_or((USUAL.1 + growth * (TARGET.1 - USUAL.1)) as u32);
        let matches_per_s = (USUAL.2 * size.min(1.0) + growth * (TARGET.2 - USUAL.2)) * load;

        let in_matches = matches_per_s * match_length.as_secs_f64() * f64::from(MATCH_PLAYERS);
        let lasting = (f64::from(players) * load - in_matches) as u32;
        let inhabited = worlds * 3 / 10;
        let sizes =
            |first: u32| (1..=inhabited).map(move |k| (first / k).clamp(1, MAX_WORLD_PLAYERS));
        let firsts = Vec::from_iter(0..lasting);
        let first = firsts.partition_point(|&it| sizes(it).sum::<u32>() < lasting);

        let mut sizes = Vec::from_iter(sizes(first as u32));
        sizes.resize(worlds as usize, 0);
        Self {
            worlds: sizes,
            matches_per_s,
        }
    }

    /// One generator's worlds, each with its rank and its players. All get about as many players, and idle worlds.
    pub(super) fn share(&self, number: usize, of: usize) -> Vec<(usize, u32)> {
        let mut loads = vec![(0, 0); of];
        let is_ours = |&(rank, players): &(usize, u32)| {
            let lightest = (0..of).min_by_key(|&it| loads[it]);
            let taker = lightest.filter(|_| players > 0).unwrap_or(rank % of);
            // Each first gets two worlds, between which its players can cross.
            loads[taker] = (2.min(loads[taker].0 + 1), loads[taker].1 + players);
            taker == number
        };
        (1..)
            .zip(self.worlds.iter().copied())
            .filter(is_ours)
            .collect()
    }
}

/// The players of every n-th inhabited world and match of the target's night, the most first. That n, which need
/// not be whole, is the largest that gives at least so many players.
pub(in crate::scenarios::fleet) fn slice(players: u32) -> Vec<u32> {
    let match_length = Duration::from_secs(30);
    let night = Shape::new(TARGET.0, None, 1.0, match_length);
    let inhabited = &night.worlds[..night.worlds.partition_point(|&it| it > 0)];
    let matches = night.matches_per_s * match_length.as_secs_f64();
    let every = |n: f64| {
        // Beginning here gives the slice about an n-th of the players, though a few worlds have many.
        let ranks = (0..).map(|it| (n * (f64::from(it) + 5.0 / 6.0)) as usize);
        let worlds = ranks.map_while(|rank| inhabited.get(rank.saturating_sub(1)).copied());
        let mut sizes = Vec::from_iter(worlds);
        sizes.extend(std::iter::repeat_n(MATCH_PLAYERS, (matches / n) as usize));
        sizes
    };

    let hundredths = Vec::from_iter((100..=100 * inhabited.len() as u32).rev());
    let every = |hundredths: u32| every(f64::from(hundredths) / 100.0);
    let too_few = hundredths.partition_point(|&it| every(it).iter().sum::<u32>() < players);
    let mut sizes = every(hundredths.get(too_few).copied().unwrap_or(100));
    // The next n may give a good many more, since the largest world grows in steps.
    let spare = sizes.iter().sum::<u32>().saturating_sub(players);
    sizes[0] -= spare.min(sizes[0] - 1);
    sizes.sort_by_key(|&it| std::cmp::Reverse(it));
    sizes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shape(players: u32) -> Shape {
        Shape::new(players, None, 1.0, Duration::from_secs(30))
    }

    #[test]
    fn the_usual_night_has_about_1500_players_in_its_first_world() {
        let night = shape(USUAL.0);
        assert_eq!((night.worlds.len(), night.matches_per_s), (1000, 10.0));
        assert!((1500..1510).contains(&night.worlds[0]));
        assert_eq!(night.worlds[299..301], [5, 0]);
    }

    #[test]
    fn a_slice_has_just_so_many_players_in_worlds_like_the_nights() {
        for players in [300, 3715, 7800, 11_400, 36_000] {
            assert_eq!(slice(players).iter().sum::<u32>(), players);
        }
        // About every 49th world and match.
        let sizes = slice(3715);
        assert!((135..145).contains(&sizes.len()));
        assert!((700..800).contains(&sizes[0]));
        assert_eq!(sizes.last(), Some(&5));
    }

    #[test]
    fn generators_share_the_targets_players_evenly() {
        let night = shape(250_000);
        assert_eq!((night.worlds[0], night.matches_per_s), (5000, 30.0));

        let shares = Vec::from_iter((0..20).map(|it| night.share(it, 20)));
        assert_eq!(shares.iter().map(Vec::len).sum::<usize>(), 20_000);
        for share in shares {
            let players: u32 = share.iter().map(|it| it.1).sum();
            assert!(players.abs_diff((250_000 - 7200) / 20) < 10);
        }
    }
}
