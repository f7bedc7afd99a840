//! Messages between worlds that are on different nodes, while those fail and the worlds move.

use reprise_directory as directory;
use reprise_types::WorldId;
use reprise_types::outside::Order;
use serde_json::json;

use super::script::ms;
use crate::caravans::{NAMES, call, order};
use crate::checks::Checked;
use crate::faults::lasting::NEVER;
use crate::simulation::Simulation;

impl Simulation {
    /// Each primary in turn loses its power, and then a node is drained.
    pub(super) fn crates_cross_failovers_and_moves(&mut self) -> Checked {
        let worlds = self.open_trade()?;
        for world in worlds {
            let [primary, ..] = self.cast(world);
            self.reboot(primary, ms(300));
            self.run_for(ms(700))?;
            self.until_settled()?;
        }
        self.drain(self.cast(worlds[0])[0])?;
        self.finish()
    }

    /// Each world keeps its majority, so no election helps.
    pub(super) fn trading_primaries_cannot_talk(&mut self) -> Checked {
        let worlds = self.open_trade()?;
        let primaries = |it: &Self| worlds.map(|world| it.leading_voter(world));
        self.until("two primaries", |it| primaries(it) != [primaries(it)[0]; 3])?;
        let [one, rest @ ..] = primaries(self);
        let other = rest
            .into_iter()
            .find(|&it| it != one)
            .expect("it was awaited");
        self.sever(one, &[other]);
        self.run_for(ms(3000))?;
        self.mend(one, &[other]);
        self.finish()
    }

    /// What is on its way to it ends as unknown, and what is sent later comes back.
    pub(super) fn receiver_is_deleted(&mut self) -> Checked {
        // A deletion takes a few flushes, in which several messages must be bound.
        self.settings.sync = ms(15);
        let [doomed, ..] = self.open_trade()?;
        self.caravans
            .as_mut()
            .expect("trade has begun")
            .has_lost_one = true;
        // It refuses every crate from now on, so its neighbour always has one to send it.
        let flood = json!({"peers": [NAMES[0]], "every_ms": 5, "left": 800});
        for _ in 0..20 {
            self.ask_caravan(NAMES[0], order(Order::Hold(true)));
            self.ask_caravan(NAMES[0], order(Order::Accept("caravan-*".into(), false)));
            self.run_for(ms(10))?;
        }
        (0..20).for_each(|_| self.ask_caravan(NAMES[1], call("start", &flood)));
        self.run_for(ms(500))?;
        while directory::world(self.directory(), doomed).is_some() {
            self.delete_by_name(NAMES[0]);
            self.run_for(ms(500))?;
        }
        self.finish()
    }

    /// They are more than one pass takes, and come before and after the real ones. Each must get its outcome.
    pub(super) fn outbox_has_many_destinations(&mut self) -> Checked {
        let [crowded, ..] = self.open_trade()?;
        for number in 0..400 {
            let to = format!("{}-{number}", ["a", "z"][number % 2]);
            let blob = json!({"to": to, "reducer": "none", "bytes": 0});
            self.ask_caravan(NAMES[0], call("send_blob", &blob));
            self.run_for(ms(u64::from(number % 2 == 0)))?;
        }
        self.run_for(ms(100))?;
        self.reboot(self.cast(crowded)[0], ms(300));
        self.finish()
    }

    fn open_trade(&mut self) -> Checked<[WorldId; 3]> {
        self.gather()?;
        self.play()?;
        let calm = std::mem::replace(&mut self.storm.ends, NEVER);
        self.begin_trade(ms(0));
        self.until("trade to begin", |it| {
            NAMES.iter().all(|name| {
                it.caravan(name)
                    .is_some_and(|it| it.1.outside().accepted().count() > 0)
            })
        })?;
        self.storm.ends = calm;
        Ok(NAMES.map(|it| directory::find(self.directory(), it).expect("it trades").id))
    }
}
