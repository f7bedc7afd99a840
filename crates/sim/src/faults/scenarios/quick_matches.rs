//! Scenarios that count what a match costs. Its hops and flushes are counted by the simulator's time.

use std::time::Duration;

use reprise_directory::{self as directory, Template};
use reprise_node::{FleetRequest, RequestKind};
use reprise_types::probe::has_reached;
use reprise_types::{NodeId, WorldId};

use super::script::ms;
use crate::backups::Backups;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Address;
use crate::network::Weather;
use crate::simulation::Simulation;

/// How long a message takes, on average.
const HOP: Duration = ms(5);
const FLUSH: Duration = ms(3);
/// What follows one after another between a request and its answer.
const HOPS: u32 = 10;
const FLUSHES: u32 = 3;
/// The row and its attestations, and some for expiries and reports.
const DIRECTORY_ENTRIES: u64 = 3;
/// For flushes that wait behind others, and for jobs.
const SLACK: Duration = ms(10);

impl Simulation {
    /// Each node in turn is asked for a match. The first few make the links that they need.
    pub(super) fn matches_take_few_hops(&mut self) -> Checked {
        (self.settings.sync, self.settings.zones) = (FLUSH, 3);
        self.settings.has_quotas = false;
        self.settings.weather = Weather::fair(HOP);
        self.network.set_weather(self.settings.weather);
        self.gather()?;
        let game = self.play()?;
        let name = self.make_template(game)?;

        let (mut times, before) = (Vec::new(), self.checker.histories[0].entries());
        let askers = Vec::from_iter(self.settings.node_ids());
        for (key, &asker) in askers.repeat(3).iter().enumerate() {
            let time = self.time_a_match(asker, &name, key)?;
            times.extend((key >= askers.len()).then_some(time));
            let pause = self.dice.millis(0..=60);
            self.run_for(pause)?;
        }

        let entries = self.checker.histories[0].entries() - before;
        require!(
            Promise::Upkeep,
            entries <= askers.len() as u64 * 3 * DIRECTORY_ENTRIES,
            "the directory has taken {entries} entries for three matches at each node"
        );
        times.sort();
        let typical = times[times.len() / 2];
        require!(
            Promise::Progress,
            typical <= HOP * HOPS + FLUSH * FLUSHES + SLACK,
            "a match takes {typical:?}, which is more than {HOPS} hops and {FLUSHES} flushes"
        );
        self.finish()
    }

    /// The asker's directory still lists a template that has been withdrawn, so it is the rule that refuses.
    pub(super) fn match_is_asked_of_a_stale_directory(&mut self) -> Checked {
        self.gather()?;
        self.play()?;
        let voters = self.voters(WorldId::DIRECTORY);
        let asker = (self.settings.node_ids()).find(|it| !voters.contains(it));
        let asker = asker.expect("three of six nodes vote");
        let game = self.checker.world(1)?;
        let name = self.make_template(game)?;
        self.run_for(ms(1000))?;

        let hung = Address::Executor(WorldId::DIRECTORY);
        self.machine(asker).hung.push(hung);
        let order = RequestKind::Fleet(FleetRequest::SetTemplate(None));
        self.ask_as_operator(voters[0], order, name.clone());
        self.until("the template to be withdrawn", |it| {
            directory::template(it.directory(), game).is_none()
        })?;
        self.fleet.matches.templates.insert(game);
        let order = RequestKind::Fleet(FleetRequest::CreateMatch("a".into()));
        self.ask_as_operator(asker, order, name.clone());
        self.run_for(ms(60))?;
        self.release_hung_actors();
        self.run_for(ms(500))?;

        let made = directory::find(self.directory(), &directory::match_name(&name, "a"));
        require!(
            Promise::Progress,
            made.is_none(),
            "a match is made of a world that is no longer a template"
        );
        self.finish()
    }

    /// Every copy has seen all of its log archived by the time that it expires.
    pub(super) fn idle_match_expires_with_nothing_to_spool(&mut self) -> Checked {
        self.backups = Some(Backups::reliable(ms(50), self.dice.fork()));
        self.settings.has_quotas = false;
        let game = self.play()?;
        let world = self.open_a_match(game)?;
        self.until_expired(world)?;
        self.run_for(ms(1000))?;

        require!(
            Promise::Upkeep,
            !has_reached("node: a copy hands its unsent log to the node"),
            "a copy has spooled some of a log that the archive has"
        );
        self.finish()
    }

    fn make_template(&mut self, game: WorldId) -> Checked<String> {
        let name = self.checker.history(game)?.name.clone();
        let terms = Template {
            max_matches: 1000,
            expire_after_s: 2,
            ..Template::default()
        };
        self.insist(
            || FleetRequest::SetTemplate(Some(terms.clone())),
            &name,
            |it| directory::template(it.directory(), game).is_some(),
        )?;
        Ok(name)
    }

    fn time_a_match(&mut self, asker: NodeId, template: &str, key: usize) -> Checked<Duration> {
        let (began, before) = (self.now(), self.fleet.matches.announced.len());
        let order = FleetRequest::CreateMatch(format!("k{key}"));
        self.ask_as_operator(asker, RequestKind::Fleet(order), template.to_owned());
        self.until("the match to be announced", |it| {
            it.fleet.matches.announced.len() > before
        })?;
        Ok(self.now().since(began))
    }
}
