//! What an act does follows from its tag alone, so a record of tags says all that was asked for.

use std::time::Duration;

pub const PURSES: u64 = 32;
pub const SHELVES: u64 = 4;
pub const SLOTS: u64 = 64;
pub const ALARM_PERIOD: Duration = Duration::from_millis(300);
pub const FORGOTTEN_AT_ONCE: usize = 1000;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub from: u64,
    pub to: u64,
    pub shelf: u64,
    pub slot: u64,
    pub alarm: Option<AlarmPlan>,
    pub logs: bool,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug)]
pub struct AlarmPlan {
    pub after: Duration,
    /// With none it is a dud, whose reducer writes and then fails.
    pub rings: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Commit,
    Error,
    Panic,
    Loop,
}

impl Plan {
    pub fn of(tag: u64) -> Self {
        let draw = |which, below| mix([tag, which]) % below;
        Self {
            from: draw(0, PURSES),
            to: draw(1, PURSES),
            shelf: draw(2, SHELVES),
            slot: draw(3, SLOTS),
            alarm: (draw(4, 16) == 0).then(|| AlarmPlan {
                after: Duration::from_millis(draw(5, 2000)),
                rings: draw(6, 4),
            }),
            logs: draw(7, 32) == 0,
            ending: match draw(8, 1000) {
                0 => Ending::Loop,
                1..10 => Ending::Panic,
                10..100 => Ending::Error,
                _ => Ending::Commit,
            },
        }
    }
}

/// A hash of some numbers, in order, by the finaliser of SplitMix64.
pub fn mix(numbers: impl IntoIterator<Item = u64>) -> u64 {
    numbers.into_iter().fold(0, |hash: u64, number| {
        let hash = (hash ^ number).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ hash >> 31
    })
}
