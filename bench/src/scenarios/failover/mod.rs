//! The busy world, while its primary and then its replicas fail in every way that a machine can.

mod faults;
mod figures;
mod restart;
mod spectators;

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use reprise_types::Moment;

use super::busy_world;
use crate::Options;
use crate::clock::{self, Window};
use crate::lanternfall::Game;
use crate::report::Report;
use crate::venue::Venue;
use faults::Fault;
use spectators::Spectators;

/// How long each fault lasts: past the time that views have, and that a lost node's players are kept.
const FAULT_LENGTH: Duration = Duration::from_secs(3);
/// The calm after a node is back, which still counts as part of its fault.
const AFTERMATH: Duration = Duration::from_secs(1);
/// The stretch without faults that the others are compared with.
const HEALTHY_SECONDS: u64 = 5;
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(clap::Args, Clone)]
pub(crate) struct Plan {
    /// How many times each fault is dealt to the primary, and to a replica
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    /// Which faults, separated by commas [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Kills all the nodes together and starts them again, in place of those faults
    #[arg(long, conflicts_with_all = ["faults", "repeats"])]
    restart_all: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    Primary,
    Replica,
}

/// One fault, from just before it struck until the next.
struct Trial {
    target: Target,
    fault: Fault,
    window: Window,
    struck_by: Moment,
    undone_at: Moment,
}

/// Deals one fault after another.
struct Saboteur<'a> {
    venue: &'a mut Venue,
    has_firewall: bool,
    /// The nodes, starting with the one that has gone longest without a fault. Players come back
    /// only gradually, so that one has the most.
    victims: Vec<usize>,
}

pub(crate) fn run(plan: &Plan, options: &Options, seed: u64) -> Result<Report> {
    let mut venue = Venue::open(options, "lanternfall")?;
    let has_firewall = venue.nodes()?.can_cut();
    let game = Game::start(&venue, busy_world::size(options), seed)?;
    game.warm_up();
    let length = Duration::from_secs(options.seconds.unwrap_or(HEALTHY_SECONDS));
    let epoch = venue.cluster.epoch(&venue.world);
    let healthy = game.play(&venue, length)?.window;
    let elections = (venue.cluster.epoch(&venue.world).zip(epoch)).map(|(now, then)| now - then);
    if plan.restart_all {
        return restart::run(venue, game);
    }

    let spectators = Spectators::start(&venue, seed)?;
    sleep(AFTERMATH);
    let mut saboteur = Saboteur {
        victims: (0..venue.cluster.urls.len()).collect(),
        venue: &mut venue,
        has_firewall,
    };
    let mut trials = Vec::new();
    for (target, fault) in plan.trials() {
        trials.extend(saboteur.try_out(target, fault)?);
    }

    for next in 1..trials.len() {
        trials[next - 1].window.end = trials[next].window.start;
    }

    let gaps = spectators.finish()?;
    let history = game.finish(&venue)?;
    let cuts = match has_firewall {
        true => "cuts by nftables",
        false => "no nftables, so a pause stands for a cut, and partial cuts are left out",
    };
    let title = format!("failover: {}; {cuts}", venue.describe());
    let mut report = figures::report(title, &history, &healthy, elections, &trials);
    figures::report_spectators(&gaps, &trials, &mut report);
    Ok(report)
}

impl Plan {
    fn trials(&self) -> impl Iterator<Item = (Target, Fault)> {
        let faults = match self.faults.is_empty() {
            true => Fault::value_variants(),
            false => &self.faults,
        };
        let against = |target| faults.iter().map(move |&fault| (target, fault));
        (against(Target::Primary).chain(against(Target::Replica)))
            .filter(|&trial| trial != (Target::Replica, Fault::HandOver))
            .flat_map(|trial| std::iter::repeat_n(trial, self.repeats as usize))
    }
}

impl Target {
    fn name(self) -> &'static str {
        match self {
            Self::Primary => "primary",
            Self::Replica => "replica",
        }
    }
}

impl Saboteur<'_> {
    fn try_out(&mut self, target: Target, fault: Fault) -> Result<Option<Trial>> {
        let dealt = match self.has_firewall {
            true => Some(fault),
            false => fault.without_firewall(),
        };
        let Some(dealt) = dealt else { return Ok(None) };
        let node = self.choose(target)?;
        eprintln!("{fault:?}: node {node}, {}", target.name());

        let world = self.venue.world.clone();
        let nodes = self.venue.nodes()?;
        let start = clock::now();
        dealt.deal(nodes, node, &world)?;
        let struck_by = clock::now();
        sleep(FAULT_LENGTH);
        let undone_at = clock::now();
        dealt.undo(nodes, node)?;

        let is_back = || nodes.is_current(node, &world).then_some(());
        reprise_harness::wait_for("the node to catch up", RECOVERY_TIMEOUT, is_back)?;
        sleep(AFTERMATH);
        Ok(Some(Trial {
            target,
            fault,
            window: start..clock::now(),
            struck_by,
            undone_at,
        }))
    }

    fn choose(&mut self, target: Target) -> Result<usize> {
        let primary = self.venue.cluster.primary(&self.venue.world)?;
        let fits = |node: &usize| (*node == primary) == (target == Target::Primary);
        let place = self.victims.iter().position(fits);
        let node = self.victims.remove(place.expect("there are replicas"));
        self.victims.push(node);
        Ok(node)
    }
}
