//! Restores of worlds that trade, with the planner, the record and the filling that ship. A count of crates is the check.
//!
//! The scenarios here each need one rule about what a world hears, or about where its messages go.

mod clusters;
mod count;
mod history;
mod operator;

use reprise_archive::Archive;
use reprise_directory::{self as directory, Template};
use reprise_node::{FleetRequest, RequestKind};
use reprise_past::Point;
use reprise_past::restore::{LifeId, Scope, Wanted};
use reprise_types::outside::Order;
use reprise_world::outside::{END, Outside};
use serde_json::json;

use self::operator::{Operator, TOWNS};
use super::script::ms;
use crate::backups::Backups;
use crate::caravans::{call, order};
use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

const WEST: &str = TOWNS[0];
const EAST: &str = TOWNS[1];
const NORTH: &str = TOWNS[2];

fn every_world() -> Scope {
    let except = Default::default();
    Scope::All { except }
}

fn wanted(from: LifeId, name: &str) -> Wanted {
    Wanted {
        name: name.to_owned(),
        from,
        settings: Default::default(),
    }
}

impl Operator<'_> {
    fn ship(&mut self, from: &str, to: &str) -> Checked {
        self.order(from, &call("ship", &json!({"to": to})))
            .map(drop)
    }

    fn outside(&self, name: &str) -> &Outside {
        self.world(name).expect("it is live").outside()
    }

    fn until_bound(&mut self, from: &str, to: &str) -> Checked {
        self.until("a message to be bound", |it| {
            (it.outside(from).outbox.after(to, 0)).any(|it| it.bound_to.is_some())
        })
    }

    fn until_answered(&mut self, from: &str) -> Checked {
        self.until("an outcome", |it| it.outside(from).outbox.waiting() == 0)
    }
}

impl Simulation {
    fn open_two_towns(&mut self) -> Checked<Operator<'_>> {
        let backups = Backups::reliable(ms(50), self.dice.fork());
        let mut operator = Operator::new(self, backups)?;
        operator.found_towns(&[WEST, EAST])?;
        Ok(operator)
    }

    /// Both go back to a moment when a crate was on its way, and the sender is filled long before the receiver.
    pub(super) fn crate_follows_its_receiver_to_another_name(&mut self) -> Checked {
        let mut operator = self.open_two_towns()?;
        let start = json!({"peers": [EAST], "every_ms": 500, "left": 1});
        operator.order(WEST, &call("start", &start))?;
        operator.until_bound(WEST, EAST)?;
        let at = Point::Time(operator.world(WEST).expect("it is live").time());
        operator.until_answered(WEST)?;

        let [west, east] = [WEST, EAST].map(|it| operator.life_of(it));
        let scope = Scope::Named(vec![wanted(west, WEST), wanted(east, NORTH)]);
        // In a new cluster the receiver gets the very id that it had.
        if operator.sim.dice.one_in(2) {
            [WEST, EAST]
                .iter()
                .try_for_each(|it| operator.until_archived(it))?;
            operator.lose_cluster()?;
        }
        operator.restore(scope, at, &operator.live_names())?;
        operator.fill(WEST)?;
        operator.hold(WEST, false)?;
        operator.ship(WEST, NORTH)?;
        operator
            .sim
            .run_for(operator.sim.settings.tuning.node_lost * 3)?;
        operator.settle()?;

        let delivered = operator.outside(WEST).totals.delivered;
        require!(
            Promise::Messages,
            delivered == 2,
            "{delivered} of two crates reach the restored receiver"
        );
        operator.finish()
    }

    /// The receiver has no module, so all that the sender's log has of it is the binding. The directory's archive lacks it.
    pub(super) fn crate_is_bound_to_a_world_that_is_never_born(&mut self) -> Checked {
        let mut operator = self.open_two_towns()?;
        operator.sim.backups().block(Some(Archive::DIRECTORY));
        operator.create(NORTH)?;
        operator.ship(WEST, NORTH)?;
        operator.until_bound(WEST, NORTH)?;
        operator.until_archived(WEST)?;

        operator.lose_cluster()?;
        operator.restore(every_world(), Point::End, &[])?;
        operator.settle()?;

        let refused = operator.outside(WEST).totals.refused;
        require!(
            Promise::Messages,
            refused == 1,
            "the crate does not come back"
        );
        operator.finish()
    }

    /// The receiver is deleted with a crate whose sending is in no archive, so the restore must bring the receiver back.
    pub(super) fn deleted_world_has_heard_more_than_is_archived(&mut self) -> Checked {
        let mut operator = self.open_two_towns()?;
        operator.sim.backups().block(Some(WEST));
        operator.ship(WEST, EAST)?;
        operator.until_answered(WEST)?;
        operator.delete(EAST)?;
        operator.await_directory()?;

        operator.lose_cluster()?;
        operator.restore(every_world(), Point::End, &[])?;
        operator.finish()
    }

    /// The receiver is deleted while the sender is held, which then reads the final receipts in another cluster.
    pub(super) fn final_receipts_outlast_their_cluster(&mut self) -> Checked {
        let mut operator = self.open_two_towns()?;
        operator.create(NORTH)?;
        operator.ship(WEST, NORTH)?;
        operator.until_bound(WEST, NORTH)?;
        operator.hold(WEST, true)?;
        operator.delete(NORTH)?;
        operator.until_archived(WEST)?;
        operator.await_directory()?;

        operator.lose_cluster()?;
        operator.restore(every_world(), Point::End, &[])?;
        operator.finish()
    }

    /// To have read final receipts is to have heard all of their world. That takes no sender back while the receiver
    /// stands at its end, and bars the sender's return once the receiver has gone back.
    pub(super) fn crates_bounce_off_a_deleted_world(&mut self) -> Checked {
        self.settings.sync = ms(15);
        let mut operator = self.open_two_towns()?;
        let (before, [west, east]) = (operator.time(), [WEST, EAST].map(|it| operator.life_of(it)));
        operator.sim.run_for(ms(500))?;
        operator.ship(WEST, EAST)?;
        operator.until_answered(WEST)?;
        // The rest are refused, so that there is always one to send.
        operator.order(EAST, &order(Order::Accept("town-*".into(), false)))?;
        let flood = json!({"peers": [EAST], "every_ms": 5, "left": 600});
        operator.order(WEST, &call("start", &flood))?;
        operator.sim.run_for(ms(500))?;
        operator.delete(EAST)?;
        operator.settle()?;
        let heard = operator.outside(WEST).correspondent(east.nonce);
        let has_bounced = heard.is_some_and(|it| it.position == END);
        require!(Promise::Progress, has_bounced, "no crate bounces");
        operator.delete(WEST)?;

        let [west, east] = [wanted(west, WEST), wanted(east, EAST)];
        if operator.sim.dice.one_in(2) {
            let plan = operator.restore(Scope::Named(vec![west, east]), Point::End, &[])?;
            let is_whole = plan.worlds.iter().all(|it| it.position == it.asked);
            require!(Promise::Backup, is_whole, "a world goes back: {plan:?}");
        } else {
            operator.restore(Scope::Named(vec![east]), Point::Time(before), &[])?;
            operator.fill(EAST)?;
            let plan = operator.record(Scope::Named(vec![west]), Point::End, &[])?;
            require!(
                Promise::Backup,
                plan.is_err(),
                "the sender returns: {plan:?}"
            );
        }
        operator.finish()
    }

    /// An earlier release has restored the sender with no record, and the new cluster has yet to reach the receiver's id.
    pub(super) fn crate_is_bound_to_a_world_of_another_cluster(&mut self) -> Checked {
        let mut operator = self.open_two_towns()?;
        operator.create(NORTH)?;
        operator.ship(WEST, NORTH)?;
        operator.until_bound(WEST, NORTH)?;
        let position = operator.world(WEST).expect("it is live").position();
        operator.until_archived(WEST)?;
        let state = operator.replay(&operator.life_of(WEST), position)?;

        operator.lose_cluster()?;
        operator.census.has_accepted_loss = true;
        operator.send_state(WEST, &state)?;
        operator.hold(WEST, false)?;
        operator.until_answered(WEST)?;
        operator.finish()
    }

    /// The towns accept the names of both. The match must send nothing, and expire all the same.
    pub(super) fn match_of_a_fork_ships_a_crate(&mut self) -> Checked {
        const FORK: &str = "town-staging";
        let mut operator = self.open_two_towns()?;
        let position = operator.world(WEST).expect("it is live").position();
        operator.until_archived(WEST)?;
        let state = operator.replay(&operator.life_of(WEST), position)?;
        operator.send_state(FORK, &state)?;
        let terms = Template {
            max_matches: 1,
            expire_after_s: 2,
            ..Template::default()
        };
        for order in [
            FleetRequest::SetTemplate(Some(terms)),
            FleetRequest::CreateMatch("a".into()),
        ] {
            operator.order(FORK, &RequestKind::Fleet(order))?;
        }
        let name = directory::match_name(FORK, "a");
        operator.census.forks = Vec::from([FORK, &name].map(|it| operator.life_of(it).nonce));

        operator.ship(&name, EAST)?;
        operator.until("the match to expire", |it| it.world(&name).is_none())?;
        operator.finish()
    }
}
