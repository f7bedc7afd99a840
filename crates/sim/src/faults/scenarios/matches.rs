//! Scenarios in which a match is made from a game that is being played.

use reprise_directory::{self as directory, Template};
use reprise_node::FleetRequest;
use reprise_types::Position;

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::simulation::Simulation;

impl Simulation {
    /// The seed decides whether the primary has asked for the template by then, or logged some of it, or all.
    pub(super) fn match_loses_its_primary_and_expires(&mut self) -> Checked {
        let game = self.play()?;
        let (name, seen) = self
            .checker
            .history(game)
            .map(|it| (it.name.clone(), it.seen))?;
        let terms = Template {
            max_matches: 1,
            expire_after_s: 2,
            ..Template::default()
        };
        let is_template = |it: &Self| directory::template(it.directory(), game).is_some();
        self.insist(
            || FleetRequest::SetTemplate(Some(terms.clone())),
            &name,
            is_template,
        )?;
        let find = |it: &Self| directory::find(it.directory(), &directory::match_name(&name, "a"));
        self.insist(
            || FleetRequest::CreateMatch("a".into()),
            &name,
            |it| find(it).is_some(),
        )?;
        let world = find(self).expect("it has been created").id;

        self.until("the match to begin", |it| {
            it.checker
                .history(world)
                .is_ok_and(|it| it.position() > Position(0))
        })?;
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
        self.until("the match to expire", |it| {
            directory::is_deleted(it.directory(), world)
        })?;
        self.finish()
    }
}
