//! Telling a node that no longer hears from the directory that one of its worlds has been closed.
//!
//! Worlds go on without the directory, so such a node would go on letting every player in. Any peer that knows
//! better tells it, and its copy then takes no players until its directory has caught up.

use reprise_directory as directory;
use reprise_types::{Features, Moment};

use super::context::FleetContext;
use crate::peers::message::{Body, Closure};

#[derive(Default)]
pub(super) struct Closures {
    /// When the peers whose directories are behind are next told.
    tell_at: Moment,
}

impl Closures {
    pub(super) fn tell_laggards(&mut self, context: &mut FleetContext<'_>) {
        let now = context.now();
        let (listing, peers) = (&context.host.directory, &mut context.host.peers);
        if now < self.tell_at || !Features::at(listing.revision()).peers_tell_of_closures {
            return;
        }
        self.tell_at = now + context.host.process.config.tuning.input_retry;
        let (tables, as_of) = (listing.tables(), listing.stamp());
        let laggards = peers
            .linked()
            .filter(|&it| peers.is_up(it) && peers.directory_of(it) < as_of);
        for peer in Vec::from_iter(laggards) {
            for (world, testers) in directory::closed_worlds(tables) {
                if directory::copy(tables, world, peer).is_some() {
                    peers.send(
                        peer,
                        Body::Closed(Closure {
                            world,
                            testers,
                            as_of,
                        }),
                        context.effects,
                    );
                }
            }
        }
    }
}
