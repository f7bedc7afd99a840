//! One generator's part in the night, from the first match until its worlds have been checked.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_harness::{LocalCluster, Usage};
use reprise_types::Moment;

use super::Plan;
use super::crossings::Ferry;
use super::milestones::Milestones;
use super::overseer::oversee;
use super::tally::Tally;
use super::timetable::{Timetable, sleep_until};
use crate::clock;
use crate::lanternfall::{Ending, Game, Unread};
use crate::scenarios::fleet::atlas::{self, insist};
use crate::scenarios::fleet::realm::Realm;
use crate::scenarios::fleet::{WORLDS_AT_ONCE, each, matches};
use crate::venue::Venue;

pub(super) struct Night<'a> {
    pub(super) plan: &'a Plan,
    pub(super) fleet: &'a Venue,
    pub(super) times: Timetable,
    /// The lasting worlds, those with players first.
    pub(super) realms: &'a [Realm],
    pub(super) template: Realm,
    pub(super) match_length: Duration,
    pub(super) matches_per_s: f64,
    pub(super) crossings_per_s: f64,
    pub(super) ferry: Ferry<'a>,
    pub(super) milestones: Milestones,
    pub(super) tally: Mutex<Tally>,
    /// Each with its name. They have usually expired, and are read from the archive when the night is over.
    pub(super) unread_matches: Mutex<Vec<(String, Box<Unread>)>>,
}

impl Night<'_> {
    pub(super) fn live_through(
        self,
        games: Vec<Game>,
        module: &[u8],
        local: Option<&mut LocalCluster>,
    ) -> Result<Tally> {
        eprintln!("The night begins");
        for (name, moment) in [
            ("calm", self.times.calm.start),
            ("lull", self.times.lull.start),
            ("rollout", self.times.rollout.start),
            ("zone_lost", self.times.faults.start),
            ("zone_returns", self.times.zone_returns),
            ("end", self.times.faults.end),
        ] {
            self.milestones.set(name, moment)?;
        }
        std::thread::scope(|scope| {
            scope.spawn(|| self.repeat(self.matches_per_s, |key, due| self.play_match(key, due)));
            scope.spawn(|| {
                self.repeat(self.crossings_per_s, |_, due| {
                    Ok(self.ferry.cross(due, &self.times))
                })
            });
            scope.spawn(|| self.count(self.roll_out(module)));
            if self.plan.number == 0 {
                scope.spawn(|| self.count(oversee(&self.fleet.cluster, local, &self.times)));
            }
            scope.spawn(|| self.count(self.describe_generator()));
            self.keep_pace(&games, self.times.faults.end)
        })?;

        eprintln!("Checking every world");
        let endings = each(games, usize::MAX, |it| Ok(it.end()))?;
        each(
            self.realms.iter().zip(endings),
            WORLDS_AT_ONCE,
            |(realm, ending)| {
                self.count(
                    ending
                        .and_then(|it| {
                            (self.check(&realm.name, it))
                                .map_err(|it| it.error.context(realm.name.clone()))
                        })
                        .map(|mut tally| {
                            tally.raise(
                                "worst_world_reply_p99_ms",
                                tally.figure("reply_p99_ms").unwrap_or(0.0),
                            );
                            tally
                        }),
                );
                Ok(())
            },
        )?;
        let unread = std::mem::take(&mut *self.unread_matches.lock().expect("no holder panics"));
        for (name, unread) in unread {
            self.count(self.check_from_archive(&name, *unread).context(name));
        }
        self.milestones.pass("checked")?;
        Ok(self.tally.into_inner().expect("no holder panics"))
    }

    /// What cannot be finished or checked counts as wrong, and the rest is still reported.
    fn count(&self, part: Result<Tally>) {
        let mut tally = self.tally.lock().expect("no holder panics");
        match part {
            Ok(part) => tally.merge(part),
            Err(error) => {
                tally.add("unchecked", 1.0);
                tally.findings.add(format!("{error:#}"));
            }
        }
    }

    /// Begins something at even gaps all night, whether or not the last has ended. The generators take turns, and each
    /// time has a number of its own.
    fn repeat(&self, per_s: f64, work: impl Fn(u32, Moment) -> Result<Tally> + Sync) {
        let (gap, work) = (
            Duration::from_secs_f64(1.0 / per_s / self.plan.of as f64),
            &work,
        );
        let numbers = (self.plan.number as u32..).step_by(self.plan.of);
        let turns = numbers.map(|number| (number, self.times.matches.start + gap * number));
        std::thread::scope(|scope| {
            for (number, due) in turns.take_while(|it| it.1 < self.times.matches.end) {
                sleep_until(due);
                scope.spawn(move || self.count(work(number, due)));
            }
        });
    }

    /// Plays until `end`, slowly during the lull.
    fn keep_pace(&self, games: &[Game], end: Moment) -> Result<()> {
        let lull = &self.times.lull;
        for (until, share) in [(lull.start, 1.0), (lull.end, 0.25), (end, 1.0)] {
            if clock::now() < until.min(end) {
                games
                    .iter()
                    .try_for_each(|it| it.set_pace(self.plan.rate * share))?;
                sleep_until(until.min(end));
            }
        }
        Ok(())
    }

    fn describe_generator(&self) -> Result<Tally> {
        let mut tally = Tally::default();
        let in_matches =
            self.matches_per_s * self.match_length.as_secs_f64() * f64::from(self.template.players);
        tally.add("generators", 1.0);
        tally.add("players_kept_out", 0.0);
        tally.add("unchecked", 0.0);
        tally.add("matches_restored", 0.0);
        tally.add("worlds", self.realms.len() as f64);
        tally.add(
            "players",
            self.realms
                .iter()
                .map(|it| f64::from(it.players))
                .sum::<f64>()
                + in_matches.round(),
        );

        let used_by = |moment| {
            sleep_until(moment);
            Usage::of(std::process::id()).map(|it| it.cpu.as_secs_f64())
        };
        let (calm, before) = (&self.times.calm, used_by(self.times.calm.start)?);
        tally.add(
            "generator_cores",
            (used_by(calm.end)? - before) / clock::seconds(calm),
        );
        Ok(tally)
    }

    fn roll_out(&self, module: &[u8]) -> Result<Tally> {
        sleep_until(self.times.rollout.start);
        eprintln!("Rolling out a module");
        // A custom section makes it another module with the same rules.
        let newer = [module, b"\x00\x03\x02v2"].concat();
        let template = (self.plan.number == 0).then_some(&self.template);
        each(self.realms.iter().chain(template), WORLDS_AT_ONCE, |it| {
            insist(
                &self.fleet.cluster,
                "POST",
                &format!("worlds/{}/publish", it.name),
                &newer,
            )
        })?;
        self.milestones.pass("rolled_out")?;
        let mut tally = Tally::default();
        tally.raise(
            "rollout_s",
            clock::seconds(&(self.times.rollout.start..clock::now())),
        );
        Ok(tally)
    }

    /// It is checked as soon as it is over, since it will then expire.
    fn play_match(&self, key: u32, due: Moment) -> Result<Tally> {
        let made = matches::create(self.fleet, &self.template.name, key);
        let made_at = made.is_ok().then(clock::now);
        let entered = made.and_then(|home| {
            let realm = Realm {
                name: home.world.clone(),
                players: self.template.players,
                seed: self.template.seed.wrapping_sub(key.into()),
            };
            Ok((realm.admit(&home)?, realm.name))
        });
        let (entered_at, mut tally) = (entered.is_ok().then(clock::now), Tally::default());
        tally.time("match_creation", due, made_at, &self.times);
        tally.time("match_entry", due, entered_at, &self.times);
        tally.add("matches", 1.0);
        tally.add("matches_missed", entered.is_err().into());
        tally.add("misses", entered.is_err().into());
        match entered {
            Ok((game, name)) => {
                let end = self.times.matches.end.min(due + self.match_length);
                self.keep_pace(std::slice::from_ref(&game), end)?;
                match self.check(&name, game.end()?) {
                    Ok(checked) => tally.merge(checked),
                    Err(unread) => {
                        (self.unread_matches.lock().expect("no holder panics")).push((name, unread))
                    }
                }
            }
            Err(error) => tally.trouble(format!("a match was not entered: {}", error.root_cause())),
        }
        Ok(tally)
    }

    /// Restores a match's last state under another name, which does not expire, and checks that.
    fn check_from_archive(&self, name: &str, unread: Unread) -> Result<Tally> {
        let (Unread { ending, error }, copy) =
            (unread, format!("copy_{:016x}", rand::random::<u64>()));
        let restore = ["restore", "--world", name, "--as", &copy];
        // A restore gives way to any other that is recorded meanwhile, such as another generator's.
        let mut restored = self.fleet.cluster.order(&restore);
        for _ in 0..self.plan.of {
            restored = restored.or_else(|_| self.fleet.cluster.order(&restore));
        }
        restored.with_context(|| format!("{error:#}, and it could not be restored"))?;
        let mut tally = self.check(&copy, ending).map_err(|it| it.error)?;
        tally.add("matches_restored", 1.0);
        Ok(tally)
    }

    fn check(&self, world: &str, ending: Ending) -> Result<Tally, Box<Unread>> {
        let locate = || atlas::present_voters(&self.fleet.cluster, world);
        let home = self.fleet.beside(world, self.fleet.cluster.urls.clone(), 0);
        let ending = ending.with_travellers(self.ferry.travellers_of(world));
        let history = ending.check_moving(&home, locate)?;
        Ok(Tally::of(&history, &self.times))
    }
}
