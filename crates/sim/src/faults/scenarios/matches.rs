//! Scenarios in which a match is made from a game that is being played.

use std::time::Duration;

use reprise_directory::{self as directory, Template};
use reprise_node::FleetRequest;
use reprise_types::{Position, WorldId};

use super::script::ms;
use crate::caravans::{NAMES, call};
use crate::checks::{Checked, Promise, require};
use crate::cluster::{Address, Ending};
use crate::faults::Fault;
use crate::simulation::Simulation;

/// How long these matches may be empty.
pub(super) const EXPIRY: Duration = Duration::from_secs(2);

impl Simulation {
    /// The seed decides whether the primary has asked for the template by then, or logged some of it, or all.
    pub(super) fn match_loses_its_primary_and_expires(&mut self) -> Checked {
        let game = self.play()?;
        let (name, seen) = self
            .checker
            .history(game)
            .map(|it| (it.name.clone(), it.seen))?;
        let world = self.begin_a_match(game, &name)?;
        let pause = self.dice.millis(0..=10);
        self.run_for(pause)?;
        let [primary, ..] = self.cast(world);
        self.reboot(primary, ms(1000));
        self.until("the match to open", |it| {
            it.checker.history(world).is_ok_and(|it| it.is_open())
        })?;

        let (copy, original) = (self.checker.history(world)?, self.checker.history(game)?);
        let state = copy.hashes_at(copy.position()).map(|it| it.state);
        let mut states =
            (seen.0..=original.position().0).filter_map(|it| original.hashes_at(Position(it)));
        require!(
            Promise::SameHash,
            states.any(|it| Some(it.state) == state),
            "the match has rows that {name} has not had since position {seen}"
        );
        self.until_expired(world)?;
        self.finish()
    }

    /// A restarted copy has committed entries before the directory has told it that it is a match.
    pub(super) fn match_is_asked_for_across_a_blackout(&mut self) -> Checked {
        self.gather()?;
        let game = self.play()?;
        let name = self.checker.history(game)?.name.clone();
        let world = self.begin_a_match(game, &name)?;
        let pause = self.dice.millis(0..=5);
        self.run_for(pause)?;
        for node in self.settings.node_ids() {
            self.inflict(Fault::Stop(Ending::Crash), node, self.now() + ms(100));
        }
        self.until("the nodes to start", |it| {
            it.settings.node_ids().all(|node| it.life(node).is_some())
        })?;
        // One voter is slow to replay the directory, and the template is slow to load.
        let slow = self
            .voters(world)
            .into_iter()
            .max()
            .map(|it| (it, WorldId::DIRECTORY));
        for (node, world) in self
            .voters(game)
            .into_iter()
            .map(|it| (it, game))
            .chain(slow)
        {
            self.machine(node).hung.push(Address::Executor(world));
        }
        for _ in 0..40 {
            self.give_order(FleetRequest::CreateMatch("a".into()), name.clone());
            self.run_for(ms(20))?;
        }
        for node in self.settings.node_ids() {
            self.machine(node).hung.clear();
            self.inflict(Fault::Stop(Ending::Crash), node, self.now() + ms(100));
        }
        self.until("the match to open", |it| {
            it.checker.history(world).is_ok_and(|it| it.is_open())
        })?;
        self.finish()
    }

    /// The directory, the template and the match each have three nodes of their own, so the last two have no link.
    pub(super) fn match_is_far_from_its_template(&mut self) -> Checked {
        self.gather()?;
        let game = self.play()?;
        let world = self.open_a_match(game)?;
        let voters = [WorldId::DIRECTORY, game, world].map(|it| self.voters(it));
        require!(
            Promise::Progress,
            std::collections::BTreeSet::from_iter(voters.concat()).len() == 9,
            "the scenario's worlds share a node: {voters:?}"
        );
        self.until_expired(world)?;
        self.finish()
    }

    /// A replica serves the empty match, and has yet to run the entries that fill it when a call comes.
    pub(super) fn match_is_called_at_a_slow_replica(&mut self) -> Checked {
        let [template, ..] = self.open_trade()?;
        self.until_trade_is_quiet()?;
        for node in self.settings.node_ids() {
            self.machine(node).hung.push(Address::Executor(template));
        }
        let world = self.begin_a_match(template, NAMES[0])?;
        self.run_for(ms(200))?;
        self.release_hung_actors();
        let [_, replica, _] = self.cast(world);
        self.machine(replica).hung.push(Address::Executor(world));
        self.until("the match to open", |it| {
            it.checker.history(world).is_ok_and(|it| it.is_open())
        })?;

        let stock = call("stock", &serde_json::json!({"first": 0, "count": 0}));
        self.ask_caravan_at(replica, &directory::match_name(NAMES[0], "a"), stock);
        self.run_for(ms(30))?;

        let answer = self.answer_once_released(replica)?;
        require!(
            Promise::Progress,
            matches!(answer, Some(Ok(_))),
            "a call to an open match is answered {answer:?}"
        );
        self.until_expired(world)?;
        self.finish()
    }

    pub(super) fn open_a_match(&mut self, template: WorldId) -> Checked<WorldId> {
        let name = self.checker.history(template)?.name.clone();
        let world = self.begin_a_match(template, &name)?;
        self.until("the match to open", |it| {
            it.checker.history(world).is_ok_and(|it| it.is_open())
        })?;
        Ok(world)
    }

    pub(super) fn until_expired(&mut self, world: WorldId) -> Checked {
        self.until("the match to expire", |it| {
            directory::is_deleted(it.directory(), world)
        })
    }

    fn begin_a_match(&mut self, game: WorldId, name: &str) -> Checked<WorldId> {
        let terms = Template {
            max_matches: 1,
            expire_after_s: EXPIRY.as_secs() as u32,
            ..Template::default()
        };
        let is_template = |it: &Self| directory::template(it.directory(), game).is_some();
        self.insist(
            || FleetRequest::SetTemplate(Some(terms.clone())),
            name,
            is_template,
        )?;
        let find = |it: &Self| directory::find(it.directory(), &directory::match_name(name, "a"));
        self.insist(
            || FleetRequest::CreateMatch("a".into()),
            name,
            |it| find(it).is_some(),
        )?;
        let world = find(self).expect("it has been created").id;

        self.until("the match to begin", |it| {
            it.checker
                .history(world)
                .is_ok_and(|it| it.position() > Position(0))
        })?;
        Ok(world)
    }
}
