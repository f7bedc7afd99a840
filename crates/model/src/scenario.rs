//! A scenario: where a search starts, what may happen, and how often.

use crate::action::{Action, Budget};
use crate::faults::Harm;
use crate::names::{Hosts, hosts};
use crate::state::Setup;

/// One bounded search.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// What the command line calls it.
    pub name: &'static str,
    pub(crate) setup: Setup,
    /// The steps that lead from a world's placement to where the search starts.
    pub(crate) opening: Vec<Action>,
    pub(crate) budget: Budget,
    /// The nodes that read the directory, restart and reboot.
    pub(crate) hosts: Hosts,
    /// The nodes that stand for election.
    pub(crate) candidates: Hosts,
    /// The machines that may be harmed, and how.
    pub(crate) victims: Hosts,
    pub(crate) harms: &'static [Harm],
    /// How many may be harmed at once. The fault model says one.
    pub(crate) most_harmed: usize,
    /// Where the directory may order the world to be.
    pub(crate) targets: Vec<Hosts>,
    /// Whether it may give an order before the last has been carried out.
    pub(crate) replaces_orders: bool,
    /// The nodes whose seats a primary may take away by itself, which leaves two.
    pub(crate) droppable: Hosts,
    /// How many of its last entries a primary may leave out of an append.
    pub(crate) most_withheld: u8,
    /// Whether pre-votes carry commit indexes about.
    pub(crate) has_pre_votes: bool,
    /// Whether hellos raise floors.
    pub(crate) has_hellos: bool,
    /// Checking progress costs a hundred times what the other properties do.
    pub(crate) checks_progress: bool,
    /// How many steps of random walks to take. With none, the search is exhaustive.
    pub(crate) walk_steps: Option<usize>,
}

impl Scenario {
    pub(crate) fn new(name: &'static str, opening: &[&[Action]]) -> Self {
        Self {
            name,
            setup: Setup::default(),
            opening: opening.concat(),
            budget: Budget::default(),
            hosts: hosts("abcde"),
            candidates: hosts("abcde"),
            victims: hosts("abcde"),
            harms: &[],
            most_harmed: 1,
            targets: Vec::new(),
            replaces_orders: false,
            droppable: Hosts::default(),
            most_withheld: 0,
            has_pre_votes: false,
            has_hellos: false,
            checks_progress: false,
            walk_steps: None,
        }
    }
}
