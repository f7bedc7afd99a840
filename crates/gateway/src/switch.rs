//! Taking a world's players across the switch to a new module, on the connections that they have.

use reprise_actor::Switch;
use reprise_types::probe::reached;
use reprise_types::protocol::{ServerMessage, Upgraded};
use reprise_types::{Position, WorldId, wire};

use super::Gateway;
use super::connection::{Connection, Stage};
use super::signatures::reconnect;
use super::unsent::share;

fn message(switch: &Switch, is_kept: bool) -> Vec<u8> {
    wire::encode(&ServerMessage::Upgraded(Box::new(Upgraded {
        position: switch.position,
        schema: switch.catalog.client_schema(),
        kept: is_kept.then(|| switch.passage.sources()),
    })))
}

fn informed_to(connection: &Connection) -> Option<Position> {
    match &connection.stage {
        Stage::Playing(player) => Some(player.informed.position),
        Stage::Greeting(_) => None,
    }
}

fn has_account(connection: &Connection) -> bool {
    let identity = match &connection.stage {
        Stage::Playing(player) => Some(player.identity),
        Stage::Greeting(greeting) => greeting.identity(),
    };
    identity.is_some_and(|it| !it.is_guest() && !it.is_owner())
}

impl Gateway {
    fn note_changed_reducers(&mut self, world: WorldId, switch: &Switch) {
        let route = self.routes.get(world);
        let Some(old) = &route.catalog else {
            return;
        };
        let connections = (self.connections.iter()).filter(|(_, it)| it.world() == Some(world));
        let known_to_all = connections.filter_map(|(_, it)| informed_to(it)).min();
        let known_to_all = known_to_all.unwrap_or(switch.position);
        let schemas = (&**old.schema(), &**switch.catalog.schema());
        let begins_to_take_accounts =
            schemas.1.connect_takes_account() && !schemas.0.connect_takes_account();
        if !route.changed.note(schemas, switch.position, known_to_all) {
            self.close_all(world, &reconnect(), Connection::is_playing);
        } else if begins_to_take_accounts {
            // Only a new connection brings an account to its session.
            self.close_all(world, &reconnect(), has_account);
        }
    }

    pub(super) fn on_switch(&mut self, world: WorldId, switch: &Switch) {
        self.note_changed_reducers(world, switch);
        (self.routes.get(world)).adopt(switch.catalog_version, switch.catalog.clone());
        self.routes.get(world).lanes.reach(switch.position);
        let [dropped, kept] =
            [false, true].map(|is_kept| share(&message(switch, is_kept), &self.process.unsent));

        let players = self.connections.iter();
        let players = players.filter(|(_, it)| it.is_playing() && it.world() == Some(world));
        for slot in players.map(|(slot, _)| slot).collect::<Vec<_>>() {
            let connection = &mut self.connections[slot];
            let lane = connection
                .player()
                .pace
                .lane
                .expect("no view is between lanes at a switch");
            if connection.player().view.carry_over(switch, lane) {
                reached("node: a view is carried across an upgrade");
                let outbox = &mut connection.outbox;
                outbox.write_at(switch.position, kept.clone());
                self.schedule.soon(slot, outbox, self.now);
                // The view actor has dropped whatever was planned under the old schema.
                self.begin_view_change(slot);
            } else {
                reached("node: a view is dropped by an upgrade");
                connection.outbox.write_at(switch.position, dropped.clone());
                self.drop_view(slot);
                self.hurry(slot);
            }
        }
        self.sampling.carry_over(world, &switch.passage);
    }
}
