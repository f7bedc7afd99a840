//! Liveness: what a cluster owes once the storm is over.
//!
//! First every client must be answered and get one new call through. Then the clients fall quiet,
//! and with no traffic to carry them, every copy and view must still catch up and timers must fire,
//! and every client that vanished must have been noticed.
//! Last, the fleet must finish its repairs and moves, and the players must be spread.

use std::time::Duration;

use reprise_types::{NodeId, Position, Timestamp, WorldId};

use crate::checks::{Checked, Promise, Realm, require};
use crate::clients::Caller;
use crate::faults::{Rot, Stray};
use crate::simulation::Simulation;

/// How long all of that may take.
pub(crate) const RECOVERY_BOUND: Duration = Duration::from_secs(20);
/// How long a fleet may take over its upkeep: a grace period, and a dozen worlds moved one at a time.
const UPKEEP_BOUND: Duration = Duration::from_secs(60);
/// A node's word that a player must wait to read is taken for only this long after the storm.
const LONGEST_READ_DEBT: Duration = Duration::from_secs(60);
/// How late a timer may be, by the slowest calendar.
const TIMER_SLACK: Duration = Duration::from_secs(2);
/// A timer that is due within this much of its world's time must fire, whatever the calendars say.
const IMMINENT: Duration = Duration::from_secs(2);
/// How far a world's time may step by calendars that have only just been read for the first time.
const UNSETTLED_STEP: Duration = Duration::from_secs(60);

impl Simulation {
    /// Says whether nothing more is owed.
    pub(crate) fn has_recovered(&mut self) -> Checked<bool> {
        self.review_time()?;
        self.accept_leaps();
        let calm = self.review_clock_waits();
        self.review_rewind()?;
        self.watch_caps()?;
        if let Rot::Unmended(node, world, since) = self.rot {
            return self.is_rot_mended(node, world, since);
        }
        let unhealed = self.unhealed().map(|it| (Promise::SameHash, it));
        let debt = unhealed.or(self.debt().map(|it| (Promise::Progress, it)));
        let debt = debt.or_else(|| Some((Promise::Progress, self.owed_to_caravans()?)));
        self.has_served |= debt.is_none();
        let upkeep = || self.owed_to_operator().map(|it| (Promise::Upkeep, it));
        let spread = || self.crowded_node().map(|it| (Promise::Spread, it));
        let debt = debt.or_else(upkeep).or_else(spread);
        // This comes last, so that the operator's time is added to no other debt's bound.
        let held = || Some((Promise::Progress, self.owed_to_held_publishers()?));
        let Some((promise, debt)) = debt.or_else(held) else {
            return Ok(self.are_late_samples_taken()? && !self.rot_a_snapshot());
        };
        let bound = match self.has_served && self.settings.is_fleet() {
            true => UPKEEP_BOUND,
            false => RECOVERY_BOUND,
        };
        // What waits for an operator cannot be owed from before they may step in.
        let since = self.storm.publish_held_at.unwrap_or(self.storm.ends);
        require!(
            promise,
            self.now() < (since + RECOVERY_BOUND).max(calm + bound),
            "{bound:?} after the storm, {debt}"
        );
        Ok(false)
    }

    /// A world that has been deleted owes nothing, and nor does one that has lost two voters. One that has
    /// ended is owed the rest of its deletion, but only by a directory that is up.
    pub(crate) fn owes_service(&self, realm: Realm) -> bool {
        let is_stranded = |world| {
            self.is_stranded(world)
                || self.is_stillborn(world)
                || self.storm.has_felled_directory && self.fleet.deletions.has_ended(world)
        };
        !self.is_deleted(realm) && !self.checker.world(realm).is_ok_and(is_stranded)
    }

    /// A world's time never goes back, so whatever the storm did to it is still there to be seen.
    fn review_time(&self) -> Checked {
        for (world, realm) in self.checker.worlds() {
            let history = &self.checker.histories[realm];
            // A restore brings the old world's time, which other calendars may have set.
            let restored = self
                .restored_from(&history.name)
                .or(self.forked_from(&history.name));
            let source = (restored.and_then(|it| self.checker.world(it).ok()))
                .or_else(|| self.rewound_from(&history.name));
            let bound = self
                .latest_time(world)
                .max(self.latest_time(source.unwrap_or(world)));
            // A match brings its template's, which this loop holds to a bound of its own.
            let templates = (self.checker.histories.iter()).filter(|it| {
                history
                    .name
                    .starts_with(&reprise_directory::match_name(&it.name, ""))
            });
            let bound = templates.map(|it| it.time()).fold(bound, Timestamp::max);
            require!(
                Promise::SoundTime,
                history.time() <= bound,
                "the time of {} is {:?} beyond any that two calendars have shown",
                history.name,
                history.time().since(bound)
            );
        }
        Ok(())
    }

    /// Beyond anything that two of a world's voters have read in their calendars, or one while it was alone.
    fn latest_time(&self, world: WorldId) -> Timestamp {
        let voters = self.checker.ledger.past_voters(world).into_iter();
        let machines =
            Vec::from_iter(voters.filter_map(|node| self.machines.get(node.0 as usize - 1)));
        let mut bounds: Vec<_> = machines
            .iter()
            .map(|it| it.clock.beyond_any_reading(self.now()))
            .collect();
        bounds.sort_unstable();
        let second = bounds[bounds.len().saturating_sub(2)];
        // While a new process's calendar was days ahead, it bore out what any other read then, for a short step.
        let shown_by_two = (machines.iter())
            .map(|it| {
                it.clock
                    .with_error_in_glitch()
                    .beyond_any_reading(self.now())
            })
            .fold(second, Timestamp::max)
            .min(second + UNSETTLED_STEP);
        let shown_alone = (self.lone_clocks(world)).map(|it| it.beyond_any_reading(self.now()));
        shown_alone.fold(shown_by_two, Timestamp::max)
    }

    fn unhealed(&self) -> Option<String> {
        let &Stray { node, world, .. } = self.stray.as_ref()?;
        let is_unhealed = self.is_astray(node, world)
            && !self.storm.is_casualty(node)
            && !self.lacks_machines(world);
        is_unhealed.then(|| format!("node {node} still has a wrong copy of world {world}"))
    }

    fn debt(&mut self) -> Option<String> {
        let debt = self.owed_to_rewinder().or_else(|| self.owed_to_clients());
        debt.or_else(|| {
            let positions = self.checker.histories.iter().map(|it| it.position());
            let finish_line = self.finish_line.get_or_insert(positions.collect()).clone();
            (self.owed_by_copies(&finish_line))
                .or_else(|| self.owed_to_requests())
                .or_else(|| self.owed_to_views(&finish_line))
                .or_else(|| self.owed_by_forfeit_worlds())
                .or_else(|| self.owed_in_sequels())
                .or_else(|| self.owed_to_restorer())
                .or_else(|| self.owed_to_games())
                .or_else(|| self.owed_in_room())
                .or_else(|| self.owed_to_timers())
                .or_else(|| self.owed_to_imminent_timers())
                .or_else(|| self.owed_to_archive(&finish_line))
        })
    }

    fn owed_to_clients(&self) -> Option<String> {
        let players = self.players.iter().map(|it| (it.realm, it.is_owed()));
        let owed = |it: &Caller| it.is_owed().filter(|_| !self.is_rightly_held(it));
        let callers = self.callers.iter().map(|it| (it.realm, owed(it)));
        let players = players.enumerate().map(|it| ("player", it));
        let mut all = players.chain(callers.enumerate().map(|it| ("caller", it)));
        all.find_map(|(kind, (id, (realm, debt)))| {
            let debt = debt.filter(|_| self.owes_service(realm));
            let name = &self.checker.histories[realm].name;
            debt.map(|debt| format!("{kind} {id} of {name} is still owed {debt}"))
        })
    }

    /// Under a lasting fault, the two copies that can talk owe it; otherwise every copy does.
    fn owed_by_copies(&self, finish_line: &[Position]) -> Option<String> {
        let mut worlds = self
            .checker
            .worlds()
            .filter(|&(_, it)| self.owes_service(it));
        worlds.find_map(|(world, realm)| {
            let finish = finish_line.get(realm).copied().unwrap_or_default();
            let is_behind = |&node: &NodeId| {
                self.is_in_service(node)
                    && self.is_bound(node, world)
                    && !self.has_caught_up(node, world, finish)
            };
            let behind: Vec<NodeId> = self.settings.node_ids().filter(is_behind).collect();
            let voters = behind
                .iter()
                .filter(|it| self.checker.ledger.votes_in(**it, world));
            let is_excused =
                voters.count() <= 1 && behind.iter().all(|it| self.storm.is_casualty(*it));

            let name = &self.checker.histories[realm].name;
            (!is_excused)
                .then(|| format!("{behind:?} have not caught up with position {finish} of {name}"))
        })
    }

    /// Without the directory, a read copy may never hear that it is one. And a process that has never served the
    /// directory must make no copy, since what it knows may be old.
    fn is_bound(&self, node: NodeId, world: WorldId) -> bool {
        let (ledger, machine) = (&self.checker.ledger, &self.machines[node.0 as usize - 1]);
        let is_stale = (machine.process.as_ref()).is_some_and(|it| !it.has_served_directory);
        match self.storm.has_felled_directory {
            true => ledger.votes_in(node, world) && (!is_stale || ledger.holds(node, world)),
            false => self.is_placed(node, world),
        }
    }

    fn has_caught_up(&self, node: NodeId, world: WorldId, finish: Position) -> bool {
        let reached = self.position_at(node, world);
        reached >= Some(finish) && self.checker.ledger.has_caught_up(node, world)
    }

    fn owed_to_views(&self, finish_line: &[Position]) -> Option<String> {
        self.players.iter().enumerate().find_map(|(id, player)| {
            let (history, finish) = (
                &self.checker.histories[player.realm],
                finish_line[player.realm],
            );
            let debt = || {
                format!(
                    "player {id} has not seen position {finish} of {}",
                    history.name
                )
            };
            let may_lack_samples = player.reads_again_at > self.storm.ends;
            let has_all = player.has_seen(finish, history)
                && (may_lack_samples || player.has_sampled(finish, history));
            (self.owes_service(player.realm) && !has_all).then(debt)
        })
    }

    /// A player who has been reading too much is owed samples only once they may read again. This comes after every
    /// other debt, so that their wait is added to no other's bound.
    fn are_late_samples_taken(&self) -> Checked<bool> {
        let mut are_taken = true;
        for (id, player) in self.players.iter().enumerate() {
            let history = &self.checker.histories[player.realm];
            let finish = self.finish_line.as_ref().map(|it| it[player.realm]);
            if player.reads_again_at > self.storm.ends
                && self.owes_service(player.realm)
                && finish.is_some_and(|it| !player.has_sampled(it, history))
            {
                let since = (player.reads_again_at).min(self.storm.ends + LONGEST_READ_DEBT);
                require!(
                    Promise::Progress,
                    self.now() < since + RECOVERY_BOUND,
                    "player {id} has no new sample of {}, long after they could read again",
                    history.name
                );
                are_taken = false;
            }
        }
        Ok(are_taken)
    }

    /// A world whose time is ahead of the calendars has no late timer, and must still fire them.
    fn owed_to_imminent_timers(&mut self) -> Option<String> {
        let histories = &self.checker.histories;
        let imminent = histories.iter().map(|it| {
            it.next_timer()
                .filter(|due| due.since(it.time()) <= IMMINENT)
        });
        let imminent = self
            .imminent_timers
            .get_or_insert(imminent.collect())
            .clone();
        let mut realms = histories.iter().zip(imminent).enumerate();
        realms.find_map(|(realm, (history, due))| {
            let is_owed = history.next_timer()? <= due? && history.time() < due?;
            (is_owed && self.owes_service(realm))
                .then(|| format!("the time of {} stands still", history.name))
        })
    }

    /// A client that vanished without closing its socket must not keep its session attached.
    fn owed_to_games(&self) -> Option<String> {
        let players = || self.players.iter();
        let mut realms = players()
            .map(|it| it.realm)
            .filter(|&it| self.owes_service(it));
        realms.find_map(|realm| {
            let history = &self.checker.histories[realm];
            let is_held = |id| players().any(|it| it.realm == realm && it.session() == Some(id));
            let id = history.model().attached().find(|&id| !is_held(id))?;
            Some(format!(
                "session {id} of {} is attached to no client",
                history.name
            ))
        })
    }

    /// Counts sockets, and so does not take the world's word for where its players are.
    fn crowded_node(&self) -> Option<String> {
        let mut worlds = (self.checker.worlds()).filter(|&(_, it)| self.owes_service(it));
        worlds.find_map(|(world, realm)| {
            let is_sound =
                |&node: &NodeId| self.is_in_service(node) && !self.storm.is_casualty(node);
            // The simulator itself keeps clients from a copy that it has corrupted.
            let voters = self.voters(world).into_iter().filter(is_sound);
            let voters = voters.filter(|&node| !self.is_unreliable(node, realm));
            let voters = Vec::from_iter(voters);
            let counts = Vec::from_iter(voters.iter().map(|&node| self.players_at(node, realm)));
            let (name, total) = (&self.checker.histories[realm].name, counts.iter().sum());
            // Whether a world is small enough to gather depends on all its players, even those at an unsound node.
            let size: usize = self.settings.node_ids().map(|node| self.players_at(node, realm)).sum();
            if let Some(primary) = self.gatherer(world).filter(|_| size <= self.settings.tuning.gathered_players) {
                return (voters.contains(&primary) && self.players_at(primary, realm) < total)
                    .then(|| format!("the voters of {name} have {counts:?} players, and node {primary} should have all"));
            }
            let excess = counts.iter().max()? - counts.iter().min()?;
            (excess > self.settings.tuning.spare_players)
                .then(|| format!("the voters of {name} have {counts:?} players"))
        })
    }

    /// The world's primary, if its node is batching and only voters have copies.
    fn gatherer(&self, world: WorldId) -> Option<NodeId> {
        let (primary, voters) = (
            self.checker.ledger.primary(world)?,
            self.checker.ledger.voters(world),
        );
        let process = self.machines[primary.0 as usize - 1].process.as_ref()?;
        // A directory that is down for good may have committed a removal of which the primary never hears.
        let directory = match self.storm.has_felled_directory {
            true => self.copy(primary, WorldId::DIRECTORY).map(|it| it.tables()),
            false => None,
        };
        let copies = reprise_directory::copies_of(directory.unwrap_or(self.directory()), world);
        let has_only_voters = copies.iter().all(|it| voters.contains(&it.node));
        (process.waiting_writes.is_batching() && has_only_voters).then_some(primary)
    }

    fn owed_to_timers(&self) -> Option<String> {
        let mut worlds = self
            .checker
            .worlds()
            .filter(|&(_, it)| self.owes_service(it));
        worlds.find_map(|(world, realm)| {
            let calendar = |node: NodeId| {
                self.machines[node.0 as usize - 1]
                    .clock
                    .calendar(self.now())
            };
            let slowest = self.voters(world).into_iter().map(calendar).min()?;
            let history = &self.checker.histories[realm];
            let lateness = slowest.since(history.next_timer()?);
            (lateness > TIMER_SLACK)
                .then(|| format!("a tick of {} is {lateness:?} late", history.name))
        })
    }
}
