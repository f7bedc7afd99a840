//! A tenant's module that declares the largest budget there can be, and uses it.

use std::hint::black_box;

use reprise_module::prelude::*;

/// Loops for ten seconds.
#[reducer(budget_us = 10_000_000)]
pub fn squat(_: &mut Tx) -> Result {
    loop {
        black_box(());
    }
}
