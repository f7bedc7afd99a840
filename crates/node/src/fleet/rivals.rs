//! Stopping a cluster that has two histories.
//!
//! A lone founder that is put back from an image can seat other nodes than it did before. Both histories then have
//! acknowledged writes on two disks, and use the same ids for other nodes and worlds. So a node that hears
//! of both takes nothing more from any peer, logs and gives up nothing, and passes the word on in its pings.
//! That lasts as long as its process.

use reprise_actor::{Effect, Report};
use reprise_types::DiskId;
use reprise_types::membership::{Configuration, Growth};

use super::context::{FleetContext, FleetEffect};

/// Whether the directory shows that the cluster had several founders. No world of it has ever had one seat,
/// so a growth there can only have been forged, as by a confined reader, and is not heeded.
pub(crate) fn was_never_alone(directory: &Configuration) -> bool {
    directory.voters.len() > 1 && directory.growth.is_none()
}

/// Takes what a ping from `disk` says. This needs no handshake, which two nodes that have been given one id could
/// keep each other from.
pub(super) fn look_for_rival(
    disk: DiskId,
    growth: Option<Growth>,
    has_rival: bool,
    context: &mut FleetContext<'_>,
) {
    let is_rival = Growth::are_rivals(context.copies.directory().growth, growth);
    let is_lost = context.host.peers.lost().contains(&disk);
    context.host.has_rival |= (is_rival || has_rival) && !is_lost;
}

#[derive(Default)]
pub(super) struct Rivals {
    has_announced: bool,
}

impl Rivals {
    pub(super) fn announce(&mut self, context: &mut FleetContext<'_>) {
        if !context.host.has_rival || std::mem::replace(&mut self.has_announced, true) {
            return;
        }
        let (directory, config) = (&context.host.directory, &context.host.process.config);
        let voters = context.copies.directory().configuration.nodes();
        context.effects.push(Effect::Report(Report::TwoHistories {
            voters: voters.map(|it| directory.name(it, config)).collect(),
        }));
        context.ask(FleetEffect::WakeAll);
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::NodeId;
    use reprise_types::membership::VoterId;

    use super::*;

    #[test]
    fn a_growth_is_heeded_unless_the_cluster_is_known_to_have_had_several_founders() {
        let founded =
            |seats| Configuration::founding((1..=seats).map(NodeId).map(VoterId::unknown));
        let grown = Configuration {
            growth: Some(Growth { era: 0, id: 1 }),
            ..founded(3)
        };
        assert!([founded(2), founded(3)].iter().all(was_never_alone));
        assert!(![founded(0), founded(1), grown].iter().any(was_never_alone));
    }
}
