//! Fleet control: what a node does once, however many copies it has.
//!
//! It founds the cluster, opens the ballast, writes the archive's heartbeat, notes lost machines and second histories,
//! and on the directory's primary orders repairs and moves. It cannot name a copy's type. It reads copies through
//! [`Copies`](context::Copies), and acts on them by [`FleetEffect`](context::FleetEffect)s.
//!
//! It has no mailbox or thread of its own. The replicator hands it its events, and polls it.

mod ballast;
mod closures;
pub(crate) mod context;
mod controller;
mod emptied_archive;
pub(crate) mod founding;
mod heartbeat;
pub(crate) mod losses;
pub(crate) mod rivals;

use std::collections::BTreeSet;

use reprise_actor::{Done, Ticket};
use reprise_archive::Lull;
use reprise_types::membership::Growth;
use reprise_types::{DiskId, FoundingId, Moment, NodeId, WorldId};

use self::ballast::Ballast;
use self::closures::Closures;
use self::context::FleetContext;
use self::controller::FleetController;
use self::founding::Founding;
use self::heartbeat::HeartbeatSender;
use self::rivals::Rivals;
use crate::host::Host;
use crate::peers::reports::NodeReport;

#[derive(Default)]
pub(crate) struct FleetControl {
    founding: Founding,
    ballast: Ballast,
    heartbeat: HeartbeatSender,
    rivals: Rivals,
    closures: Closures,
    controller: FleetController,
}

pub(crate) enum FleetEvent {
    /// The node's log has this founding.
    FoundingRecovered {
        id: FoundingId,
        /// Whether the log was a founder's when the order was given.
        is_witness: bool,
    },
    /// A peer's present process says that this is its founding.
    FoundingHeard {
        peer: NodeId,
        id: FoundingId,
        /// Whether this is the first word that the peer has another founding than this node.
        is_new_stranger: bool,
    },
    /// The operator's order to found the cluster.
    Init {
        ticket: Ticket,
        world: WorldId,
        replace: bool,
    },
    /// An operator says that a node is gone for good, perhaps only if it had one of these disks.
    NodeLost {
        ticket: Ticket,
        world: WorldId,
        node: NodeId,
        disks: Option<Vec<DiskId>>,
    },
    /// From a ping of this node's own founding: the sender's disk, and what it knows of histories and lost disks.
    Pinged {
        disk: DiskId,
        growth: Option<Growth>,
        has_rival: bool,
        lost: Vec<DiskId>,
    },
    /// A round of pings is about to be sent.
    Pinging,
    /// A link has come up or gone down.
    LinkChanged,
    /// The node has a new directory snapshot.
    Listed,
    /// An operator is deleting a world by way of this node.
    DeletionAsked,
    /// A peer says that an operator is deleting a world.
    DeletionHeard,
    /// A peer takes this node for the fleet controller.
    PeerReport(NodeId, Box<NodeReport>),
    /// What this node has to tell the fleet controller.
    OwnReport(Box<NodeReport>),
    /// How long the node's worlds have been idle, and the nonces of the lives that its copies cannot vouch for.
    Lulls {
        lulls: Vec<Lull>,
        silent: BTreeSet<u64>,
    },
}

impl FleetControl {
    pub(crate) fn handle(&mut self, event: FleetEvent, context: &mut FleetContext<'_>) {
        let now = context.now();
        match event {
            FleetEvent::FoundingRecovered { id, is_witness } => {
                self.founding.recover(id, is_witness, context);
            }
            FleetEvent::FoundingHeard {
                peer,
                id,
                is_new_stranger,
            } => {
                self.founding.hear(id, context);
                if is_new_stranger {
                    context
                        .effects
                        .extend(founding::report_stranger(peer, id, context.host));
                }
            }
            FleetEvent::Init {
                ticket,
                world,
                replace,
            } => {
                let done = Done::Founded(self.founding.found(replace, context));
                context.effects.push(ticket.done(world, done));
            }
            FleetEvent::NodeLost {
                ticket,
                world,
                node,
                disks,
            } => {
                let done = Done::LossNoted(losses::declare_lost(node, disks, context));
                context.effects.push(ticket.done(world, done));
            }
            FleetEvent::Pinged {
                disk,
                growth,
                has_rival,
                lost,
            } => {
                rivals::look_for_rival(disk, growth, has_rival, context);
                if !context.host.has_rival {
                    lost.into_iter().for_each(|it| losses::fence(it, context));
                }
            }
            FleetEvent::Pinging => self.closures.tell_laggards(context),
            FleetEvent::LinkChanged => self.controller.on_link_changed(now),
            FleetEvent::Listed => self.controller.on_listed(now, context.host),
            FleetEvent::DeletionAsked => self.ballast.on_asked(now),
            FleetEvent::DeletionHeard => self.ballast.on_told(now),
            FleetEvent::PeerReport(from, report) => {
                self.controller
                    .on_node_report(from, *report, context.host, now);
            }
            FleetEvent::OwnReport(report) => self.controller.send_report(*report, context),
            FleetEvent::Lulls { lulls, silent } => self.heartbeat.send(lulls, silent, context),
        }
    }

    /// The first step of a poll. `free_disk_bytes` is as last measured.
    pub(crate) fn review_log(
        &mut self,
        free_disk_bytes: Option<u64>,
        context: &mut FleetContext<'_>,
    ) {
        self.founding.review(context);
        self.ballast.review(free_disk_bytes, context);
    }

    /// The second, just before the copies' turns.
    pub(crate) fn announce(&mut self, context: &mut FleetContext<'_>) {
        self.rivals.announce(context);
        self.heartbeat.review(context);
    }

    /// The third, after the copies' turns: it follows the directory's primary, and reports to it if that is due.
    pub(crate) fn report(&mut self, context: &mut FleetContext<'_>) {
        self.controller.follow_primary(context);
    }

    /// The last, once that report is in. Only the fleet controller has anything to do.
    pub(crate) fn control(&mut self, context: &mut FleetContext<'_>) {
        self.controller.control(context);
    }

    pub(crate) fn deadline(&self, host: &Host) -> Option<Moment> {
        let controller = self.controller.deadline().filter(|_| !host.has_rival);
        // A node that has peers is woken to ping them.
        let founding = self
            .founding
            .deadline()
            .filter(|_| host.process.config.is_lone_founder());
        [self.heartbeat.deadline(), controller, founding]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether the node's log has a founding.
    pub(crate) fn is_founded(&self) -> bool {
        self.founding.is_known()
    }
}
