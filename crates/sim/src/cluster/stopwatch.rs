//! The real time that a simulated executor reports for each input.

use std::time::Duration;

use reprise_node::Stopwatch;

use crate::dice::Dice;

/// Metered work is wrong by a factor that differs between copies, and now and then a thread stalls.
pub(super) struct Skewed {
    dice: Dice,
    factor: u32,
}

impl Skewed {
    pub(super) fn new(mut dice: Dice) -> Self {
        let factor = dice.magnitude(1..=60) as u32;
        Self { dice, factor }
    }
}

impl Stopwatch for Skewed {
    fn start(&mut self) {}

    fn lap(&mut self, metered: Duration) -> Duration {
        match self.dice.one_in(100) {
            true => self.dice.micros(1..=100_000),
            false => metered * self.factor,
        }
    }
}
