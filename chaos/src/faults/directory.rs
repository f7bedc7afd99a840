//! A fleet's directory, as an operator sees it and gives it orders.

use anyhow::{Context, Result};
use reprise_harness::wait_for;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value as Json;

use super::nodes::NAMES;
use crate::http::{Http, PATIENCE, Target};
use crate::limits::RECOVERY;

pub(super) struct Directory(Http);

#[derive(Deserialize)]
pub(super) struct Machine {
    name: String,
    pub peer: String,
    pub up: bool,
    pub draining: bool,
    /// Whether it is one of the directory's own voters.
    pub directory: bool,
    /// In how many worlds it votes.
    pub votes: usize,
}

#[derive(Deserialize, PartialEq)]
pub(super) struct Placement {
    pub name: String,
    voters: Vec<String>,
    pub joining: Vec<String>,
}

impl Machine {
    pub(super) fn node(&self) -> usize {
        number(&self.name)
    }
}

impl Placement {
    pub(super) fn voters(&self) -> Vec<usize> {
        self.voters.iter().map(|name| number(name)).collect()
    }
}

impl Directory {
    pub(super) fn new(target: &Target) -> Self {
        Self(Http::new(target, "", PATIENCE))
    }

    pub(super) fn machines(&self) -> Option<Vec<Machine>> {
        self.list("nodes")
    }

    pub(super) fn placements(&self) -> Option<Vec<Placement>> {
        self.list("worlds")
    }

    /// Whether every node is in service, and no copy is on its way anywhere.
    pub(super) fn is_at_rest(&self) -> bool {
        let is_in_service = |it: &Machine| it.up && !it.draining;
        (self.machines()).is_some_and(|all| all.iter().all(is_in_service))
            && (self.placements()).is_some_and(|all| all.iter().all(|it| it.joining.is_empty()))
    }

    pub(super) fn await_arrival(&self, node: usize) -> Result<()> {
        let has_come = |it: &Machine| it.node() == node && it.up;
        self.read(|it| it.machines()?.iter().any(has_come).then_some(()))
    }

    pub(super) fn has_emptied(&self, node: usize) -> bool {
        let is_empty = |it: &Machine| it.node() != node || it.votes == 0 && !it.directory;
        self.machines().is_some_and(|all| all.iter().all(is_empty))
    }

    /// With three nodes a lost one is never emptied, since its worlds have nowhere else to go.
    pub(super) fn has_unseated(&self, node: usize) -> bool {
        let is_out = |it: &Machine| it.node() != node || !it.directory;
        let is_without = |it: &Placement| !it.voters().contains(&node);
        self.machines().is_some_and(|all| all.iter().all(is_out))
            && (self.placements()).is_some_and(|all| all.iter().all(is_without))
    }

    pub(super) fn set_draining(&self, node: usize, is_on: bool) -> Result<()> {
        let method = if is_on { "PUT" } else { "DELETE" };
        self.insist(method, &format!("nodes/{}/drain", NAMES[node]))
    }

    /// The answer is not to be waited for: a repeat of an order that got through finds no such node.
    pub(super) fn retire(&self, node: usize) -> Result<()> {
        wait_for("a node to be retired", RECOVERY, || {
            self.ask("DELETE", &format!("nodes/{}", NAMES[node]));
            (self.machines()?.iter().all(|it| it.node() != node)).then_some(())
        })
    }

    /// Waits for the directory to say something.
    pub(super) fn read<T>(&self, ask: impl Fn(&Self) -> Option<T>) -> Result<T> {
        wait_for("the directory", RECOVERY, || ask(self))
    }

    fn insist(&self, method: &str, path: &str) -> Result<()> {
        (self.read(|it| it.ask(method, path).map(drop))).with_context(|| format!("{method} {path}"))
    }

    fn list<T: DeserializeOwned>(&self, what: &str) -> Option<Vec<T>> {
        serde_json::from_value(self.ask("GET", what)?[what].take()).ok()
    }

    fn ask(&self, method: &str, path: &str) -> Option<Json> {
        let node = rand::random_range(0..self.0.nodes());
        self.0.ask_cluster(method, node, path).done()
    }
}

fn number(name: &str) -> usize {
    let number = NAMES.iter().position(|it| *it == name);
    number.expect("only our own nodes know the secret")
}
