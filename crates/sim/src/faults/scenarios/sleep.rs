//! Scenarios in which faults strike a world while it is asleep.

use reprise_directory as directory;
use reprise_node::{FleetRequest, ReplicatorEvent, RequestKind, ToReplicator};
use reprise_types::input::Input;
use reprise_types::protocol::Freshness;
use reprise_types::{Position, WorldId};

use super::script::ms;
use crate::caravans::NAMES;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Mail;
use crate::faults::Fault;
use crate::simulation::Simulation;

const NAME: &str = "quiet-1";

impl Simulation {
    /// If a sleeping world left a new disk empty, the third would be the end of it.
    pub(super) fn disks_are_replaced_under_a_sleeping_world(&mut self) -> Checked {
        let (world, position) = self.put_a_world_to_sleep()?;
        for node in self.cast(world) {
            self.inflict(Fault::Wipe, node, self.now());
            self.until("the copy to be lost", |it| {
                it.position_at(node, world).is_none()
            })?;
            self.until_asleep_at(world, position)?;
            self.until_settled()?;
        }
        Ok(())
    }

    pub(super) fn sleeping_world_is_repaired(&mut self) -> Checked {
        let (world, position) = self.put_a_world_to_sleep()?;
        let [primary, survivor, _] = self.cast(world);

        self.switch_off(primary);
        self.until("an election", |it| {
            it.copy(survivor, world).is_some() || it.has_another_primary(world, primary)
        })?;
        self.run_for(ms(200))?;
        require!(
            Promise::Upkeep,
            self.copy(survivor, world).is_none(),
            "an election has woken world {world}"
        );

        self.until("the repair", |it| {
            let voters = it.voters(world);
            voters.len() == 3 && !voters.contains(&primary)
        })?;
        self.until_asleep_at(world, position)
    }

    pub(super) fn sleeping_world_outlasts_a_blackout(&mut self) -> Checked {
        let (world, position) = self.put_a_world_to_sleep()?;
        for node in self.cast(world) {
            self.reboot(node, ms(500));
        }
        self.run_for(ms(100))?;
        self.until_asleep_at(world, position)
    }

    /// The survivor loses its power as it falls asleep, and so has a snapshot beyond the commit index on its disk.
    pub(super) fn blackout_while_a_sleeping_worlds_loss_is_accepted(&mut self) -> Checked {
        let (world, before) = self.put_a_world_to_sleep()?;
        let mut cast = self.cast(world);
        cast.rotate_left(self.dice.within(0..3));
        let [a, b, survivor] = cast;
        let input = ToReplicator::Propose(vec![Input::InvalidateViews.into()]);
        self.deliver(
            survivor,
            Mail::Replicator(ReplicatorEvent::Local(world, input)),
        );
        self.until("the survivor to sleep again", |it| {
            it.copy(survivor, world).is_none() && it.position_at(survivor, world) > Some(before)
        })?;
        self.reboot(survivor, ms(100));
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.storm.has_overstepped = true;
        self.run_for(ms(3000))?;
        self.accept_loss(WorldId::DIRECTORY);
        self.run_for(ms(5000))?;

        self.accept_loss(world);
        let pause = self.dice.millis(0..=20);
        self.run_for(pause)?;
        cast.into_iter().for_each(|it| self.reboot(it, ms(500)));
        // The command goes on until the world serves.
        for _ in 0..3 {
            self.run_for(ms(5000))?;
            self.accept_loss(world);
        }

        let position = self.checker.history(world)?.position();
        self.until("every copy to have the world", |it| {
            (cast.iter()).all(|&node| it.position_at(node, world) >= Some(position))
        })
    }

    /// The survivor has missed an input. No one plays in the world, so it does not stay awake to be compared.
    pub(super) fn world_sleeps_after_its_loss_is_accepted(&mut self) -> Checked {
        let (world, before) = self.put_a_world_to_sleep()?;
        self.play()?;
        let cast @ [a, b, behind] = self.cast(world);
        self.sever(behind, &[a, b]);
        let input = ToReplicator::Propose(vec![Input::InvalidateViews.into()]);
        self.deliver(a, Mail::Replicator(ReplicatorEvent::Local(world, input)));
        self.until("the input", |it| it.position_at(a, world) > Some(before))?;
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.mend(behind, &[a, b]);

        self.storm.has_overstepped = true;
        self.run_for(ms(1000))?;
        self.write_off_what_holds_worlds_up()?;
        self.until("the world to go on, and to sleep", |it| {
            cast.iter().all(|&node| {
                let sleeps =
                    it.copy(node, world).is_none() && it.position_at(node, world) > Some(before);
                sleeps && it.checker.ledger.is_forfeit(world)
            })
        })?;
        self.finish()
    }

    /// Marks of service, and ticks that drop receipts, come oftener than the world may sleep.
    pub(super) fn world_sleeps_while_its_receipts_age(&mut self) -> Checked {
        self.settings.tuning.sleep_after = Some(ms(10_000));
        self.settings.tuning.receipt_lifetime = ms(100_000);
        let [world, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        self.until("every copy to sleep", |it| {
            (it.voters(world).iter()).all(|&node| it.copy(node, world).is_none())
        })?;
        self.finish()
    }

    /// A query of an idle world takes longer than the world may idle, and longer than a request may wait for it.
    pub(super) fn query_outlasts_the_idle_time(&mut self) -> Checked {
        self.settings.tuning.sleep_after = Some(ms(1000));
        self.settings.tuning.inline_rows = 1;
        let [world, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        let node = *self.dice.pick(&self.cast(world));
        self.machine(node).slow_reads = ms(8000);
        let query = RequestKind::Sql {
            sql: "SELECT * FROM note".into(),
            arguments: Vec::new(),
            freshness: Freshness::Latest,
        };
        self.ask_caravan_at(node, NAMES[0], query);
        self.run_for(ms(7500))?;

        let answer = self.answer_once_released(node)?;
        self.machine(node).slow_reads = ms(0);
        require!(
            Promise::Progress,
            matches!(&answer, Some(Ok(it)) if it["rows"].is_array()),
            "a long query is answered {answer:?}"
        );
        self.until("the copy to sleep", |it| it.copy(node, world).is_none())?;
        self.finish()
    }

    pub(super) fn put_a_world_to_sleep(&mut self) -> Checked<(WorldId, Position)> {
        self.settings.tuning.sleep_after = Some(ms(1000));
        self.gather()?;
        let find = |it: &Self| directory::find(it.directory(), NAME).map(|row| row.id);
        self.insist(|| FleetRequest::CreateWorld, NAME, |it| find(it).is_some())?;
        self.run_for(ms(5000))?;

        let world = find(self).expect("it has been created");
        let position = self.checker.history(world)?.position();
        self.until_asleep_at(world, position)?;
        Ok((world, position))
    }

    fn until_asleep_at(&mut self, world: WorldId, position: Position) -> Checked {
        self.until("every copy to sleep", |it| {
            let sleeps = |&node: &_| {
                it.copy(node, world).is_none() && it.position_at(node, world) == Some(position)
            };
            it.voters(world).iter().all(sleeps)
        })
    }
}
