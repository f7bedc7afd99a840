//! What an operator can ask and say about data that is gone. None of it needs the directory.

use reprise_actor::survey::Inventory;
use reprise_actor::{Done, Effect, Loss, Now, Ticket};
use reprise_directory as directory;
use reprise_types::WorldId;

use crate::fleet::FleetEvent;
use crate::fleet::losses::known_lives;
use crate::replicator::Replicator;

impl Replicator {
    /// What this node holds and knows, for an operator who may be about to accept a loss.
    pub fn inventory(&self) -> Inventory {
        let (directory, config) = (&self.host.directory, &self.host.process.config);
        // No other node would follow a confined reader's copy of the directory, so it must not be chosen.
        let is_of_use = |world| world != WorldId::DIRECTORY || !config.auth.is_confined();
        let held =
            (self.copies.iter()).filter(|&(&world, copy)| copy.is_held() && is_of_use(world));
        Inventory {
            node: config.node,
            is_founded: self.fleet.is_founded(),
            founding: self.host.peers.founding(),
            stamp: directory.stamp(),
            nodes: directory.members(config).collect(),
            zones: directory::nodes(directory.tables())
                .map(|it| (it.id, it.sighting.machine.zone))
                .collect(),
            worlds: directory::worlds(directory.tables())
                .map(|it| (it.id, it.name))
                .collect(),
            seats: directory::placements(directory.tables())
                .map(|it| (it.world, it.seating.voters))
                .collect(),
            reaches: self
                .host
                .peers
                .linked()
                .filter(|&it| self.host.peers.is_up(it))
                .collect(),
            lost: (self.host.declared_lost.iter().copied())
                .filter(|&node| self.host.is_lost(node))
                .collect(),
            disks: known_lives(&self.host, &self.copies)
                .map(|it| (it.node, it.disk))
                .collect(),
            archive: (config.archiving.as_ref())
                .and_then(|it| Some(it.bucket.location()?.to_owned())),
            copies: held.map(|(&world, copy)| copy.holding(world)).collect(),
        }
    }

    /// Answers with the worlds that it concerns on this node.
    pub(crate) fn on_loss(
        &mut self,
        ticket: Ticket,
        world: WorldId,
        loss: Loss,
        now: Now,
        effects: &mut Vec<Effect>,
    ) {
        let concerned = match loss {
            Loss::Node(node, disks) => {
                let event = FleetEvent::NodeLost {
                    ticket,
                    world,
                    node,
                    disks,
                };
                return self.tell_fleet(event, now, effects);
            }
            Loss::Accepted(world, last, horizon) => {
                let mut stands = false;
                self.with_copy(world, now, effects, |copy, context| {
                    stands = copy.accept_loss(last, horizon, context)
                });
                stands.then_some(world)
            }
            Loss::Archived(world, entry) => {
                let is_lacking = self
                    .copies
                    .get_mut(&world)
                    .map(|it| it.hear_of_commit(entry));
                self.woken.extend(is_lacking.map(|_| world));
                (is_lacking == Some(true)).then_some(world)
            }
            Loss::CutBack(world, last) => {
                let is_cut = self
                    .copies
                    .get_mut(&world)
                    .map(|it| it.cut_back(last, now.steady));
                self.woken.extend(is_cut.map(|_| world));
                (is_cut == Some(true)).then_some(world)
            }
            Loss::Fence(world, is_up) => {
                let is_fenced = self.copies.get_mut(&world).map(|it| it.set_fence(is_up));
                self.woken.extend(is_fenced.map(|_| world));
                (is_fenced == Some(true)).then_some(world)
            }
        };
        effects.push(ticket.done(world, Done::LossNoted(Ok(Vec::from_iter(concerned)))));
    }
}
