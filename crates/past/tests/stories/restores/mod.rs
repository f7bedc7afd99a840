//! Restores of real worlds, with a real directory, from an archive in memory. Nothing here has a clock or a node.
//!
//! A story is told once as the product is, and must pass. It is then told again without each rule that it is about, and
//! must fail.

mod damage;
mod eras;
mod fleet;
mod game;
mod lost_clusters;
mod operator;
mod peers;
mod requests;
mod sequels;
mod tenants;
mod unreadable;
mod unrecorded;
mod vouching;

use std::panic::{AssertUnwindSafe, catch_unwind};

use reprise_past::restore::Rule;

use self::fleet::Fleet;

/// What a story may be told without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Without {
    Rule(Rule),
    /// The directory of each cluster but the first, so that nothing says what a restore has done.
    LaterDirectories,
}

impl From<Rule> for Without {
    fn from(rule: Rule) -> Self {
        Self::Rule(rule)
    }
}

/// `story` begins with a `west` that has six crates and an `east` that has none.
fn needs(rules: &[impl Into<Without> + Copy], story: impl Fn(&mut Fleet)) {
    story(&mut Fleet::trading_pair(None));
    for rule in rules.iter().filter(|_| cfg!(debug_assertions)) {
        let without = (*rule).into();
        let outcome = catch_unwind(AssertUnwindSafe(|| {
            story(&mut Fleet::trading_pair(Some(without)))
        }));
        assert!(outcome.is_err(), "the story passes without {without:?}");
    }
}

/// For a story in which nothing may stand in the way.
fn passes(story: impl Fn(&mut Fleet)) {
    story(&mut Fleet::trading_pair(None));
}
