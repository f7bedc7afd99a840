//! Scenarios in which a history is broken off, and clients, keys and tokens meet what follows it.

use reprise_directory as directory;
use reprise_node::{FleetRequest, RequestKind};
use reprise_past::Point;
use reprise_types::{NodeId, WorldId};
use reprise_world::World;

use super::script::ms;
use crate::backups::Backups;
use crate::checks::{Checked, Promise, require};
use crate::faults::{Fault, FaultEvent};
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// The players watch two voters go on for a while, and those are then wiped. Some players are away
    /// until the third has gone on without them, and for longer.
    pub(super) fn players_outlast_a_loss(&mut self) -> Checked {
        let (world, [a, b, behind]) = self.play_apart_from_the_directory()?;
        self.run_for(ms(2000))?;
        self.sever(behind, &[a, b]);
        self.run_for(ms(1000))?;
        self.until_served(world)?;

        self.send_players_away(20);
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.mend(behind, &[a, b]);
        self.until_revived(1)?;
        self.meet_the_sequel()
    }

    /// A world is deleted, and restored under its name to a moment before its last.
    pub(super) fn restored_under_its_name(&mut self) -> Checked {
        self.replace_by_the_past(false)
    }

    /// The same as a rewind does it: the new world waits for a publish.
    pub(super) fn rewound_under_its_name(&mut self) -> Checked {
        self.replace_by_the_past(true)
    }

    fn replace_by_the_past(&mut self, is_paused: bool) -> Checked {
        // A quota stays with the name, and may be too small for a restore.
        self.settings.has_quotas = false;
        let never = self.now()..self.now();
        self.backups = Some(Backups::unreliable(never, self.dice.fork()));
        let world = self.play()?;
        self.callers[0].forgo_upgrades();
        self.run_for(ms(3000))?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        self.run_for(ms(1000))?;
        let past = self.archived_state()?;
        self.run_for(ms(500))?;

        self.send_players_away(10);
        self.order_deletion(world, false);
        self.until("the deletion", |it| it.checker.ledger.is_deleted(world))?;
        let steps = match is_paused {
            true => past.paused_restoration(500).map(Vec::from_iter),
            false => past.restoration(500).map(Vec::from_iter),
        };
        for (key, step) in steps.expect("it has a module").into_iter().enumerate() {
            let key = Some(key.to_string());
            self.until_done(|| RequestKind::Restore {
                step: step.clone(),
                key: key.clone(),
            })?;
            let successor = self.checker.histories.last_mut().expect("it is listed");
            successor.inherit(past.position());
        }
        if is_paused {
            self.run_for(ms(1000))?;
            let publication = self.publication_of_the_live_module();
            self.until_done(|| RequestKind::Publish(publication.clone()))?;
        }
        self.meet_the_sequel()
    }

    fn archived_state(&mut self) -> Checked<World> {
        let backups = self.backups.as_ref().expect("the scenario has one");
        let archive = backups.archive_of(&self.checker.histories[1]);
        let state = archive.and_then(|it| self.past(it).state_at(Point::End).ok());
        Ok(state
            .ok_or_else(|| Promise::Backup.broken("there is nothing to restore"))?
            .world)
    }

    /// The owner asks any node, until one has done it.
    fn until_done(&mut self, request: impl Fn() -> RequestKind) -> Checked {
        for _ in 0..50 {
            let node = self.settings.any_node(&mut self.dice);
            let id = self.ask_aside(0, node, request());
            self.until("an answer", |it| !it.requests.is_open(id))?;
            if self.requests.answer_aside().is_some_and(Result::is_ok) {
                return Ok(());
            }
            self.run_for(ms(100))?;
        }
        let answer = self.requests.answer_aside();
        Err(Promise::Backup.broken(format!("a step of a restore is answered {answer:?}")))
    }

    /// Half of them stop reading, with whatever calls they have under way.
    fn send_players_away(&mut self, seconds: u64) {
        let until = self.now() + ms(seconds * 1000);
        (self.players.iter_mut().step_by(2)).for_each(|it| it.paused_until = until);
    }

    fn until_revived(&mut self, realm: usize) -> Checked {
        self.storm.has_overstepped = true;
        (self.agenda).after(ms(1000), Event::Fault(FaultEvent::Inspect));
        self.until("the world to go on without its last entries", |it| {
            it.checker.sequels(realm).next().is_some()
        })
    }

    /// Each caller repeats a key, and the players who were away come back.
    fn meet_the_sequel(&mut self) -> Checked {
        for caller in 0..self.callers.len() {
            let deadline = self.now() + ms(20_000);
            while !self.has_had_repeat_answered(caller) && self.repeat_a_key(caller) {
                require!(
                    Promise::Progress,
                    self.now() < deadline,
                    "a repeated key is not answered"
                );
                self.run_for(ms(300))?;
            }
        }
        self.until("the players to be back", |it| {
            (it.players.iter()).all(|player| player.paused_until < it.now())
        })?;
        self.run_for(ms(3000))?;
        self.finish()
    }

    /// Two of the directory's voters list a world and revoke a token, unheard by any other node, and are
    /// then wiped. The token must stay revoked, the world's id used, and the game whole.
    pub(super) fn directory_loses_entries(&mut self) -> Checked {
        let (_, voters) = self.play_apart_from_the_directory()?;
        self.until_settled()?;
        self.callers.iter_mut().for_each(|it| it.set_idle(true));
        let [a, b, c] = self.cast(WorldId::DIRECTORY);
        self.until_issued(a)?;
        self.run_for(ms(1000))?;

        let others = [&voters[..], &[c]].concat();
        [a, b].into_iter().for_each(|it| self.sever(it, &others));
        self.until_listed(a, "lost")?;
        self.revoke_token(a, 0);
        self.until("the token to be revoked", |it| {
            directory::grants(it.directory()).next().is_none()
        })?;
        self.run_for(ms(200))?;
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        [a, b].into_iter().for_each(|it| self.mend(it, &others));
        self.until_revived(0)?;

        self.until_listed(c, "found")?;
        require!(
            Promise::Revocation,
            directory::grants(self.directory()).next().is_none(),
            "a token whose revocation was lost is good again"
        );
        (self.settings.node_ids()).for_each(|node| self.use_token(node, 0));
        self.run_for(ms(3000))?;
        self.callers.iter_mut().for_each(|it| it.set_idle(false));
        self.finish()
    }

    fn until_listed(&mut self, node: NodeId, name: &str) -> Checked {
        let is_listed = |it: &Self| directory::find(it.directory(), name).is_some();
        for _ in 0..20 {
            if !is_listed(self) {
                let order = RequestKind::Fleet(FleetRequest::CreateWorld);
                self.ask_as_operator(node, order, name.into());
                self.run_for(ms(500))?;
            }
        }
        self.until("a world to be listed", is_listed)
    }
}
