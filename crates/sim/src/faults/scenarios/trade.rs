//! Messages between worlds that are on different nodes, while those fail and the worlds move.

use reprise_directory as directory;
use reprise_types::WorldId;
use reprise_types::outside::Order;
use serde_json::json;

use super::script::ms;
use crate::caravans::{NAMES, call, is_busy, order};
use crate::checks::{Checked, Promise, require};
use crate::cluster::Ending;
use crate::faults::Fault;
use crate::faults::lasting::NEVER;
use crate::simulation::Simulation;
use crate::upheavals::{FORK, STALLS, Upheavals};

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

    /// Most nodes share no world, and so have no link. All of them restart now and then. The fork's original holds
    /// its outbox until the fork has released its own. Behind its crates wait more parcels than leave at once, so a
    /// fork that sent them would have the receiver forget the crates' outcomes.
    pub(super) fn crates_outlast_every_upheaval(&mut self) -> Checked {
        let [original, _, doomed] = self.open_trade()?;
        let is_held = |it: &Self, name| it.outside_of(name).is_held;
        self.ask_caravan_at(
            self.leading_voter(original),
            NAMES[0],
            order(Order::Hold(true)),
        );
        self.until("the hold", |it| is_held(it, NAMES[0]))?;
        let blob = json!({"to": NAMES[1], "reducer": "none", "bytes": 16 << 10});
        for (reducer, arguments) in [("ship", json!({"to": NAMES[1]})), ("send_blob", blob)] {
            for _ in 0..20 {
                self.ask_caravan_at(
                    self.leading_voter(original),
                    NAMES[0],
                    call(reducer, &arguments),
                );
                self.run_for(ms(10))?;
            }
        }
        self.caravans.as_mut().expect("trade has begun").upheavals = Some(Upheavals::default());
        self.storm.ends = NEVER;

        for turn in 1.. {
            require!(Promise::Upkeep, turn < 1000, "the upheavals never end");
            let has_forked = self
                .caravan(FORK)
                .is_some_and(|it| it.1.is_published() && !is_held(self, FORK));
            if has_forked && is_held(self, NAMES[0]) {
                self.run_for(ms(1500))?;
                self.ask_caravan(NAMES[0], order(Order::Hold(false)));
            }
            let has_expired = |name| self.caravan(name).is_some_and(|it| self.is_deleted(it.0));
            if directory::is_deleted(self.directory(), doomed)
                && STALLS.into_iter().all(has_expired)
            {
                break;
            }
            let peers = [&NAMES[..], &NAMES, &STALLS].concat();
            for name in &NAMES[..2] {
                self.ask_caravan(
                    name,
                    call("start", &json!({"peers": peers, "every_ms": 60, "left": 5})),
                );
            }
            if self.dice.one_in(30) || turn == 30 {
                let ending = *self.dice.pick(&[Ending::Crash, Ending::PowerCut]);
                for node in self.settings.node_ids() {
                    self.inflict(Fault::Stop(ending), node, self.now() + ms(100));
                }
                self.run_for(ms(1500))?;
            }
            self.run_for(ms(100))?;
        }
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

    /// Its own outbox is given up, and the deletion may be forced.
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

    /// A route is still open when its world is deleted. What is sent once the sender's node knows that comes back.
    pub(super) fn busy_senders_receiver_is_deleted(&mut self) -> Checked {
        let [doomed, sender, _] = self.open_trade()?;
        let blob = json!({"to": NAMES[0], "reducer": "none", "bytes": 0});
        self.until_trade_is_quiet()?;
        for _ in 0..30 {
            self.ask_caravan(NAMES[1], call("send_blob", &blob));
            self.run_for(ms(10))?;
        }
        self.until_trade_is_quiet()?;

        for turn in 0.. {
            require!(Promise::Upkeep, turn < 30_000, "the world is not deleted");
            let primary = self.leading_voter(sender);
            let process = self.machine(primary).process.as_mut();
            let replicator = process.expect("no node is down").replicator_mut();
            if directory::world(replicator.agreed_directory_mut().tables(), doomed).is_none() {
                break;
            }
            if turn % 500 == 0 && directory::world(self.directory(), doomed).is_some() {
                self.delete_by_name(NAMES[0]);
            }
            self.run_for(ms(1))?;
        }
        let before = self.checker.history(sender)?.world().outside().clone();
        (0..20).for_each(|_| self.ask_caravan(NAMES[1], call("send_blob", &blob)));
        self.run_for(ms(500))?;
        self.until_trade_is_quiet()?;
        let unknown = self
            .checker
            .history(sender)?
            .world()
            .outside()
            .totals
            .unknown;
        require!(
            Promise::Messages,
            unknown <= before.totals.unknown + before.outbox.waiting() as u64,
            "a message to a world that was known to be gone ends as unknown"
        );
        self.finish()
    }

    /// Each primary in turn ships a crate to the wrong world: in calm, with a replica down, and as its voters change.
    pub(super) fn sender_goes_astray(&mut self) -> Checked {
        self.storm.spares_lenders = true;
        let worlds = self.open_trade()?;
        for (place, world) in worlds.into_iter().enumerate() {
            self.until_settled()?;
            let cast @ [_, replica, _] = self.cast(world);
            match place {
                0 => {}
                1 => self.reboot(replica, ms(300)),
                _ => {
                    let (leaver, voters) = (*self.dice.pick(&cast), self.voters(world));
                    self.drain(leaver)?;
                    if self.dice.one_in(2) {
                        self.until("the voters to change", |it| it.voters(world) != voters)?;
                    }
                    let wait = self.dice.magnitude(1..=500);
                    self.run_for(ms(wait))?;
                }
            }
            let primary = self.leading_voter(world);
            self.mislead(primary, world);
            // With a bit flipped, this is the third world's name.
            for _ in 0..5 {
                self.ask_caravan(NAMES[place], call("ship", &json!({"to": NAMES[1]})));
            }
            self.run_for(ms(1000))?;
            self.until("the copy to be mended", |it| !it.is_astray(primary, world))?;
        }
        self.finish()
    }

    pub(super) fn until_trade_is_quiet(&mut self) -> Checked {
        self.until("trade to be quiet", |it| {
            !(NAMES.iter().filter_map(|name| it.caravan(name))).any(|it| is_busy(it.1))
        })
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

    pub(super) fn open_trade(&mut self) -> Checked<[WorldId; 3]> {
        self.gather()?;
        self.play()?;
        let calm = std::mem::replace(&mut self.storm.ends, NEVER);
        self.begin_trade(ms(0), None);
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
