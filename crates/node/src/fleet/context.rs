//! What fleet control can see and do when it has a turn.

use rand_chacha::ChaCha12Rng;
use reprise_actor::{Effect, Now};
use reprise_types::input::{Action, Invocation};
use reprise_types::membership::{Configuration, Growth};
use reprise_types::{Moment, NodeId, WorldId};

use crate::host::Host;
use crate::host::shard::own_input;
use crate::host::writes::Writes;

/// All that fleet control may read of the node's copies.
pub(crate) trait Copies {
    /// The copy of the directory, which every node has.
    fn directory(&self) -> CopyStatus<'_>;

    fn all(&self) -> Box<dyn Iterator<Item = CopyStatus<'_>> + '_>;
}

pub(crate) struct CopyStatus<'a> {
    pub world: WorldId,
    pub configuration: &'a Configuration,
    pub primary: Option<NodeId>,
    pub growth: Option<Growth>,
    pub is_serving: bool,
}

/// What fleet control asks of whoever has the copies. Each is carried out, in order, once its turn has ended.
pub(crate) enum FleetEffect {
    /// Gives a copy a full turn.
    Wake(WorldId),
    /// Gives every copy a full turn, since something that they all go by has changed.
    WakeAll,
    /// The node has a founding, so its copy of the directory is wanted.
    StartDirectory,
    /// Has a copy offer to lead its world.
    Nominate(WorldId),
    /// Asks for a primary of the directory that this node can reach.
    SeekDirectoryPrimary,
    /// Has every copy check what the archive holds of its world.
    DoubtArchive,
    /// The answer is [`FleetEvent::Lulls`](super::FleetEvent::Lulls).
    GatherLulls,
    /// The answer is [`FleetEvent::OwnReport`](super::FleetEvent::OwnReport).
    GatherReport {
        /// Whether it is for a new fleet controller, which must hear of the sleeping copies too.
        is_first: bool,
    },
}

pub(crate) struct FleetContext<'a> {
    pub host: &'a mut Host,
    pub copies: &'a dyn Copies,
    /// Fleet control logs the node's founding, and the disks that are lost.
    pub writes: &'a mut Writes,
    pub random: &'a mut ChaCha12Rng,
    /// One of the confined readers that the node has heard from.
    pub confined_reader: Option<NodeId>,
    pub clocks: Now,
    /// For the shell.
    pub effects: &'a mut Vec<Effect>,
    pub fleet_effects: Vec<FleetEffect>,
}

impl FleetContext<'_> {
    pub(super) fn now(&self) -> Moment {
        self.clocks.steady
    }

    pub(super) fn ask(&mut self, effect: FleetEffect) {
        self.fleet_effects.push(effect);
    }

    pub(super) fn call_directory(&mut self, invocation: Invocation) {
        let node = self.host.process.config.node;
        let call = own_input(node, Action::Invoke(invocation), self.random);
        self.host.directory_calls.push(call);
    }
}
