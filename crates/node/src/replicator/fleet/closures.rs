//! Telling a node that no longer hears from the directory that one of its worlds has been closed.
//!
//! Worlds go on without the directory, so such a node would go on letting every player in. Any peer that knows
//! better tells it, and its copy then takes no players until its directory has caught up.

use reprise_actor::Effect;
use reprise_directory as directory;
use reprise_types::probe::{planted, reached};
use reprise_types::{Features, Moment};

use crate::peers::message::{Body, Closure};
use crate::replicator::Replicator;

impl Replicator {
    pub(crate) fn tell_of_closures(&mut self, now: Moment, effects: &mut Vec<Effect>) {
        let (listing, peers) = (&self.host.directory, &mut self.host.peers);
        if now < self.partners.tell_of_closures_at
            || !Features::at(listing.revision()).peers_tell_of_closures
        {
            return;
        }
        self.partners.tell_of_closures_at = now + self.host.process.config.tuning.input_retry;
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
                        effects,
                    );
                }
            }
        }
    }

    pub(crate) fn on_closure(
        &mut self,
        Closure {
            world,
            testers,
            as_of,
        }: Closure,
    ) {
        let known = directory::testers(self.host.directory.tables(), world);
        let admits_more =
            known.is_none_or(|all| all.iter().any(|it| testers.binary_search(it).is_err()));
        if admits_more
            && !planted("keep-a-closure-quiet")
            && self.host.directory.stamp() < as_of
            && let Some(copy) = self.copies.get_mut(&world)
        {
            reached("node: a peer tells of a world's closure");
            copy.on_closed_elsewhere(as_of);
            self.woken.insert(world);
        }
    }
}
