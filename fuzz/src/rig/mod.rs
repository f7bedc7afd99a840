//! What the targets share.

pub(crate) mod cluster;
pub(crate) mod folder;
pub(crate) mod game;

use reprise_types::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Steps in one input. More would slow the search without reaching anything new.
const MAX_STEPS: usize = 64;

/// Reads steps for as long as the bytes make any, so that a mutation spoils only what follows it.
pub(crate) fn steps<Step: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = Step> {
    std::iter::from_fn(move || wire::take(&mut bytes).ok()).take(MAX_STEPS)
}

pub(crate) fn script<Step: Serialize>(steps: &[Step]) -> Vec<u8> {
    steps.iter().flat_map(wire::encode).collect()
}
