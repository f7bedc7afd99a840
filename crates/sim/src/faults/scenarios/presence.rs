//! Scenarios in which a node cannot say that its players have left.

use super::script::ms;
use crate::checks::Checked;
use crate::faults::lasting::NEVER;
use crate::network::Cut;
use crate::simulation::Simulation;

impl Simulation {
    /// A replica's node stays up, and its links are cut in one direction, either one. Its player vanishes.
    pub(super) fn player_vanishes_behind_a_cut_link(&mut self) -> Checked {
        let world = self.play()?;
        for is_outward in [true, false] {
            let on_a_replica = |it: &Self| {
                let mut served = (0..it.players.len())
                    .filter_map(|id| Some((id, it.host_of(id)?, it.players[id].session()?)));
                served.find(|served| served.1 != it.leading_voter(world))
            };
            while on_a_replica(self).is_none() {
                self.reset_socket();
                self.run_for(ms(500))?;
            }
            let (player, node, session) = on_a_replica(self).expect("there is one");
            let peers = self.settings.node_ids().filter(|&it| it != node);
            let links =
                Vec::from_iter(peers.map(|it| if is_outward { (node, it) } else { (it, node) }));
            for &(from, to) in &links {
                self.network.cut(from, to, Cut::Drops, self.now()..NEVER);
            }
            self.end_client(player, false, self.now() + ms(100));

            self.until("the session to be detached", |it| {
                it.checker
                    .history(world)
                    .is_ok_and(|it| it.model().attached().all(|id| id != session))
            })?;
            links.iter().for_each(|it| self.network.heal(it.0, it.1));
            self.run_for(ms(1000))?;
            self.until_settled()?;
        }
        self.finish()
    }
}
