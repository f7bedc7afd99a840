//! Machines and disks that an operator has declared to be gone for good. None of it needs the directory.

use reprise_actor::{Effect, Report};
use reprise_directory as directory;
use reprise_types::membership::VoterId;
use reprise_types::probe::reached;
use reprise_types::{DiskId, Error, ErrorCode, NodeId, WorldId};
use reprise_wal::RecordBody;

use super::context::{Copies, FleetContext, FleetEffect};
use crate::host::Host;

/// Every life that this node last saw, or that has a seat in one of its worlds.
pub(crate) fn known_lives(host: &Host, copies: &dyn Copies) -> impl Iterator<Item = VoterId> {
    let listed = directory::nodes(host.directory.tables()).map(|it| it.id);
    let nodes = listed.chain(host.peers.linked());
    let seats = copies.all().flat_map(|it| it.configuration.lives());
    let lives = nodes.flat_map(|it| host.last_lives(it)).chain(seats);
    lives.filter(|&it| it != VoterId::unknown(it.node))
}

/// Returns the worlds in which the node has a seat, of those that this node holds.
pub(super) fn declare_lost(
    node: NodeId,
    meant: Option<Vec<DiskId>>,
    context: &mut FleetContext<'_>,
) -> Result<Vec<WorldId>, Error> {
    let (peers, directory) = (&context.host.peers, &context.host.directory);
    // Most nodes of a fleet have no link to it, and go by the directory for as long as that answers.
    let is_listed_as_up =
        !peers.has_link(node) && context.copies.directory().is_serving && directory.is_up(node);
    if peers.is_up(node) || is_listed_as_up {
        let name = directory.name(node, &context.host.process.config);
        return Err(
            ErrorCode::Malformed.because(format!("node `{name}` is running; stop it first"))
        );
    }
    let lives =
        Vec::from_iter(known_lives(context.host, context.copies).filter(|it| it.node == node));
    let is_meant = |it: &VoterId| meant.as_ref().is_none_or(|all| all.contains(&it.disk));
    if !lives
        .iter()
        .all(|it| is_meant(it) || context.host.is_fenced(*it))
    {
        return Err(ErrorCode::Malformed.because(
            "that node has been seen with another disk since; if this is gone too, say so again",
        ));
    }
    reached("node: a machine is declared lost");
    let seated = context
        .copies
        .all()
        .filter(|it| it.configuration.names(node));
    let worlds = seated.map(|it| it.world).collect();
    // A node that no one has met has no disk to fence, and is listed with the one that stands for none.
    if lives.is_empty() {
        context
            .host
            .process
            .lost_disks
            .note(VoterId::unknown(node).disk);
    }
    for life in lives {
        fence(life.disk, context);
    }
    if !context.host.declared_lost.contains(&node) {
        context.host.declared_lost.push(node);
        context.host.are_links_stale = true;
    }
    context.ask(FleetEffect::WakeAll);
    Ok(worlds)
}

/// Notes for ever that a disk has been declared lost.
pub(super) fn fence(disk: DiskId, context: &mut FleetContext<'_>) {
    if context.host.peers.fence(disk) {
        context.host.process.lost_disks.note(disk);
        (context.writes).push(WorldId::DIRECTORY, RecordBody::Lost(disk));
        context.ask(FleetEffect::WakeAll);
        context.effects.extend(exit_if_lost(context.host));
    }
}

/// What ends the process, if its own disk has been declared lost.
pub(crate) fn exit_if_lost(host: &Host) -> Option<Effect> {
    let is_lost = host.peers.lost().contains(&host.process.life.disk);
    is_lost.then_some(Effect::Report(Report::DeclaredLost))
}
