//! Scenarios in which a primary has yet to learn something, and must not take that for a no.

use reprise_directory as directory;
use reprise_node::FleetRequest;
use reprise_types::WorldId;
use reprise_types::outside::Order;
use reprise_world::outside::Outside;
use serde_json::json;

use super::script::ms;
use crate::caravans::{NAMES, call, order};
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;

/// A world without a module, so that messages to it wait.
const UNPUBLISHED: &str = "quiet-2";

impl Simulation {
    /// Each deletion comes with a call that sends, which is logged between the primary's yes and the order to end.
    pub(super) fn sender_is_deleted_as_it_sends(&mut self) -> Checked {
        let [sender, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        for _ in 0..3 {
            self.ask_caravan(NAMES[0], call("ship", &json!({"to": NAMES[1]})));
            self.send_blob(NAMES[0], NAMES[1]);
            self.order_deletion(sender, false);
        }
        self.until_deleted(sender)?;
        self.finish()
    }

    /// The sender has a primary and no state when the deletion comes.
    pub(super) fn sender_is_deleted_before_it_has_replayed(&mut self) -> Checked {
        let [sender, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        self.send_to_a_new_world()?;

        for node in self.settings.node_ids() {
            self.machine(node).hung.push(Address::Executor(sender));
            self.inflict(Fault::Stop(Ending::Crash), node, self.now() + ms(100));
        }
        for _ in 0..6 {
            self.run_for(ms(500))?;
            self.order_deletion(sender, false);
        }
        self.release_hung_actors();
        self.run_for(ms(6000))?;

        self.ask_caravan(NAMES[0], order(Order::Hold(true)));
        self.until_deleted(sender)?;
        self.finish()
    }

    /// A replica has confirmed that the sender is accepted, and the primary has yet to run that.
    pub(super) fn receivers_primary_is_behind_an_accept(&mut self) -> Checked {
        let [receiver, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let [primary, replica, _] = self.cast(receiver);
        let accept = |it: &mut Self, pattern: &str, is_on| {
            let order = order(Order::Accept(pattern.into(), is_on));
            it.ask_caravan_at(replica, NAMES[0], order);
            it.until("the order to run", |it| {
                it.outside_of(NAMES[0]).accepted().any(|it| it == pattern) == is_on
            })
        };
        // The trader would mend a world that accepts no one.
        accept(self, "another", true)?;
        accept(self, "caravan-*", false)?;
        self.run_for(ms(500))?;
        self.machine(primary).hung.push(Address::Executor(receiver));
        accept(self, "caravan-*", true)?;
        self.send_blob(NAMES[1], NAMES[0]);
        self.run_for(ms(300))?;
        self.release_hung_actors();
        self.finish()
    }

    /// The sender's primary runs none of the directory's log, in which a world has since been made.
    pub(super) fn senders_directory_is_stale(&mut self) -> Checked {
        let [sender, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let [primary, ..] = self.cast(sender);
        (self.machine(primary).hung).push(Address::Executor(WorldId::DIRECTORY));

        self.send_to_a_new_world()?;
        self.run_for(ms(5000))?;
        self.release_hung_actors();
        self.run_for(ms(1000))?;

        require!(
            Promise::Messages,
            self.outside_of(NAMES[0]).outbox.waiting() > 0,
            "a message to a world that exists is refused"
        );
        self.ask_caravan(NAMES[0], order(Order::Hold(true)));
        self.until_deleted(sender)?;
        self.finish()
    }

    /// Its executor is not released until the message has been refused, and no balancing moves the primary by chance.
    pub(super) fn senders_directory_hangs(&mut self) -> Checked {
        self.settings.tuning.survey_interval = ms(20_000);
        let [sender, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let [primary, ..] = self.cast(sender);
        (self.machine(primary).hung).push(Address::Executor(WorldId::DIRECTORY));
        let is_listed = |it: &Self| directory::find(it.directory(), UNPUBLISHED).is_some();
        self.insist(|| FleetRequest::CreateWorld, UNPUBLISHED, is_listed)?;

        self.send_blob(NAMES[0], "nowhere");
        let waiting = |it: &Self| it.outside_of(NAMES[0]).outbox.waiting();
        self.until("the message to be made", |it| waiting(it) > 0)?;
        self.until("it to be refused", |it| waiting(it) == 0)?;

        self.release_hung_actors();
        self.finish()
    }

    /// The directory goes on changing, so the hung copy skips to one snapshot after another.
    pub(super) fn senders_directory_hangs_and_reloads(&mut self) -> Checked {
        self.settings.has_quotas = false;
        self.settings.tuning.survey_interval = ms(30_000);
        self.settings.tuning.lost_entries = 1;
        let [sender, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let [primary, ..] = self.cast(sender);
        (self.machine(primary).hung).push(Address::Executor(WorldId::DIRECTORY));
        let is_listed = |it: &Self| directory::find(it.directory(), UNPUBLISHED).is_some();
        self.insist(|| FleetRequest::CreateWorld, UNPUBLISHED, is_listed)?;

        self.send_blob(NAMES[0], "nowhere");
        let waiting = |it: &Self| it.outside_of(NAMES[0]).outbox.waiting();
        self.until("the message to be made", |it| waiting(it) > 0)?;
        for round in 0..15 {
            self.give_order(FleetRequest::CreateWorld, format!("later{round}"));
            self.run_for(ms(1000))?;
        }
        require!(
            Promise::Progress,
            waiting(self) == 0,
            "world {sender}'s message still waits for node {primary}'s directory"
        );

        self.release_hung_actors();
        self.finish()
    }

    fn send_to_a_new_world(&mut self) -> Checked {
        let is_listed = |it: &Self| directory::find(it.directory(), UNPUBLISHED).is_some();
        self.insist(|| FleetRequest::CreateWorld, UNPUBLISHED, is_listed)?;
        self.send_blob(NAMES[0], UNPUBLISHED);
        self.until("the message to be made", |it| {
            it.outside_of(NAMES[0]).outbox.waiting() > 0
        })
    }

    pub(super) fn send_blob(&mut self, from: &str, to: &str) {
        let blob = json!({"to": to, "reducer": "none", "bytes": 0});
        self.ask_caravan(from, call("send_blob", &blob));
    }

    pub(super) fn outside_of(&self, name: &str) -> &Outside {
        self.caravan(name).expect("it has begun").1.outside()
    }

    /// Orders a plain deletion again and again.
    pub(super) fn until_deleted(&mut self, world: WorldId) -> Checked {
        for _ in 0..60 {
            if directory::is_deleted(self.directory(), world) {
                return Ok(());
            }
            self.order_deletion(world, false);
            self.run_for(ms(500))?;
        }
        Err(Promise::Upkeep.broken(format!("world {world} is not deleted")))
    }
}
