//! Taking a world's players across the switch to a new module, on the connections that they have.

use reprise_actor::Switch;
use reprise_types::probe::reached;
use reprise_types::protocol::{ServerMessage, Upgraded};
use reprise_types::{WorldId, wire};

use super::Gateway;

fn message(switch: &Switch, is_kept: bool) -> Vec<u8> {
    wire::encode(&ServerMessage::Upgraded(Box::new(Upgraded {
        position: switch.position,
        schema: switch.catalog.schema().clone(),
        kept: is_kept.then(|| switch.passage.sources()),
    })))
}

impl Gateway {
    pub(super) fn on_switch(&mut self, world: WorldId, switch: &Switch) {
        (self.venues.get(world)).adopt(switch.edition, switch.catalog.clone());
        let [dropped, kept] = [false, true].map(|is_kept| message(switch, is_kept));

        let players = self.connections.iter();
        let players = players.filter(|(_, it)| it.is_playing() && it.world() == Some(world));
        for slot in players.map(|(slot, _)| slot).collect::<Vec<_>>() {
            let connection = &mut self.connections[slot];
            if connection.player().view.carry_over(switch) {
                reached("node: a view is carried across an upgrade");
                let outbox = &mut connection.outbox;
                outbox.write_at(switch.position, &kept);
                if !outbox.is_scheduled() {
                    self.schedule.soon(slot, outbox, self.now);
                }
                // The view actor has dropped whatever was planned under the old schema.
                self.begin_view_change(slot);
            } else {
                reached("node: a view is dropped by an upgrade");
                connection.outbox.write_at(switch.position, &dropped);
                self.drop_view(slot);
                self.hurry(slot);
            }
        }
    }
}
