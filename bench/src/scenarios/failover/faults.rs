//! The faults, and how each is dealt to a node and undone.

use anyhow::{Result, ensure};
use reprise_harness::{Cut, LocalCluster};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Fault {
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Pause,
    /// No packet reaches it or leaves it
    Cut,
    /// No flush starts
    Stall,
    /// No packet leaves it
    OneWay,
    /// It is cut off from its peers, and not from its clients
    Isolate,
    /// `reprise failover`
    HandOver,
    /// SIGTERM
    Terminate,
}

impl Fault {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Cut => "cut",
            Self::Stall => "stall",
            Self::OneWay => "one_way",
            Self::Isolate => "isolate",
            Self::HandOver => "hand_over",
            Self::Terminate => "terminate",
        }
    }

    pub(super) fn is_planned(self) -> bool {
        matches!(self, Self::HandOver | Self::Terminate)
    }

    /// What to deal where packets cannot be dropped. To everyone else, a paused node looks just
    /// like one that is wholly cut off. Nothing looks like a partial cut.
    pub(super) fn without_firewall(self) -> Option<Self> {
        match self {
            Self::Cut => Some(Self::Pause),
            Self::OneWay | Self::Isolate => None,
            fault => Some(fault),
        }
    }

    pub(super) fn deal(self, nodes: &mut LocalCluster, node: usize, world: &str) -> Result<()> {
        match self {
            Self::Kill => nodes.kill(node),
            Self::Pause => nodes.pause(node),
            Self::Cut => nodes.cut(node, Cut::Whole),
            Self::Stall => nodes.stall(node),
            Self::OneWay => nodes.cut(node, Cut::Outgoing),
            Self::Isolate => nodes.cut(node, Cut::FromPeers),
            Self::HandOver => hand_over(nodes, world),
            Self::Terminate => nodes.terminate(node),
        }
    }

    pub(super) fn undo(self, nodes: &mut LocalCluster, node: usize) -> Result<()> {
        match self {
            Self::Kill | Self::Terminate => nodes.restart(node),
            Self::Pause => nodes.resume(node),
            Self::Stall => nodes.unstall(node),
            Self::Cut | Self::OneWay | Self::Isolate => nodes.heal(),
            Self::HandOver => Ok(()),
        }
    }
}

fn hand_over(nodes: &LocalCluster, world: &str) -> Result<()> {
    let mut command = nodes.command();
    let output = command.args(["failover", "--world", world]).output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "reprise failover: {complaint}");
    Ok(())
}
