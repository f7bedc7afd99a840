//! Random histories: trade, deletions, reused names, renames, skewed clocks, lagging archives, worlds that are slow to
//! open, matches that expire, and clusters that are lost amid restores. Any life may be restored to any time.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_directory as directory;
use reprise_past::Point;
use reprise_past::restore::{LeftOut, Plan, Reason, Refusal, Request, Rule, Scope};

use crate::count::Tips;
use crate::model::{Lack, LifeNumber, Model, founding, nonce, number, timestamp};
use crate::operator::{all, replaced};

const NAMES: [&str; 6] = ["a", "b", "c", "d", "a--e", "b--f"];
const COINS: u32 = 12;
const SKEW: i64 = 8;
const STEPS: usize = 400;
/// The histories that a test run plays, unless `REPRISE_HISTORIES` says otherwise.
const HISTORIES: u64 = 2000;

type Counts = BTreeMap<String, u64>;

struct History {
    model: Model,
    dice: ChaCha8Rng,
    /// Whether it accepts losses, and deletes worlds without their states.
    is_rough: bool,
    /// The chance that an archive catches up in a step.
    archiving: f64,
    /// How often the operator acts.
    pace: f64,
    /// The chance that a world with a message to move does so before it sends another.
    haste: f64,
    /// The chance that a new world opens at once, or in any later step.
    opening: f64,
    /// How long the directory's past is kept, and with it the archives of matches.
    retention: i64,
    /// The tips at one version of the directory.
    tips: (u64, Tips),
    counts: Counts,
}

impl History {
    fn new(seed: u64, lacks: Option<Lack>) -> Self {
        let (mut model, mut dice) = (Model::new(), ChaCha8Rng::seed_from_u64(seed));
        (model.lacks, model.is_traced) = (lacks, std::env::var_os("REPRISE_TRACE").is_some());
        for (place, name) in (0..).zip(&NAMES[..3]) {
            model.publish(
                name,
                (place..COINS).step_by(3),
                dice.random_range(-SKEW..=SKEW),
            );
        }
        model.archive_all();
        model.now = 3 * SKEW;
        let mut one_of = |all: &[f64]| *all.choose(&mut dice).unwrap();
        Self {
            model,
            is_rough: seed.is_multiple_of(4),
            archiving: one_of(&[0.03, 0.1, 0.3]),
            pace: one_of(&[0.4, 1.0, 2.5]),
            haste: one_of(&[0.5, 0.8, 1.0]),
            opening: one_of(&[0.3, 0.8, 1.0]),
            retention: one_of(&[60.0, 150.0, 1000.0]) as i64,
            dice,
            tips: Default::default(),
            counts: Counts::new(),
        }
    }

    fn play(mut self) -> Counts {
        for _ in 0..STEPS {
            self.step();
            self.check();
        }
        self.opening = 1.0;
        for name in self.model.ledger().pending.keys() {
            self.fill(name);
        }
        let live = self.model.live();
        live.iter().for_each(|&it| self.may_open(it));
        for &life in live.iter().cycle().take(6 * live.len()) {
            for place in (0..self.model.lives[life].state().outbox.len()).rev() {
                self.model.advance(life, place, true);
            }
        }
        self.check();
        let is_settled = |it: &LifeNumber| self.model.lives[*it].state().outbox.is_empty();
        assert!(live.iter().all(is_settled), "a message never settles");
        self.counts
    }

    fn check(&mut self) {
        if self.tips.0 != self.model.version {
            self.tips = (self.model.version, self.model.tips());
        }
        self.model.count_coins(&self.tips.1);
    }

    fn chance(&mut self, odds: f64) -> bool {
        self.dice.random_bool(odds)
    }

    fn one_of<T: Clone>(&mut self, all: &[T]) -> Option<T> {
        all.choose(&mut self.dice).cloned()
    }

    fn free_names(&self) -> Vec<&'static str> {
        let is_free = |it: &&str| {
            self.model.find(it).is_none() && !directory::is_pending(self.model.tables(), it)
        };
        NAMES.into_iter().filter(is_free).collect()
    }

    fn step(&mut self) {
        self.model.now += 1;
        let roll = self.dice.random::<f64>() / self.pace;
        let pending = NAMES
            .into_iter()
            .filter(|it| directory::is_pending(self.model.tables(), it));
        let (pending, free, live) = (
            Vec::from_iter(pending),
            self.free_names(),
            self.model.live(),
        );
        let (pending, free, life) = (
            self.one_of(&pending),
            self.one_of(&free),
            self.one_of(&live),
        );
        match (pending, free, life) {
            (Some(name), ..) if self.chance(0.25) => self.fill(name),
            (Some(name), ..) if self.is_rough && self.chance(0.01) => self.give_up(name),
            (_, Some(name), _) if roll < 0.04 => self.create(name),
            (.., Some(life)) if roll < 0.07 && self.is_rough && self.chance(0.5) => {
                self.model.delete_without_state(life);
            }
            (.., Some(life)) if roll < 0.07 => self.model.delete(life),
            _ if roll < 0.11 => self.restore_some(),
            _ if roll < 0.125 => self.replace_cluster(),
            _ if roll < 0.135 => self.restore_all(roll < 0.13),
            (.., Some(life)) => self.trade(life),
            _ => {}
        }
        if self.chance(self.archiving) {
            self.model.archive_directory();
        }
        if self.chance(0.05) {
            let count = self.model.expire(self.model.now - self.retention);
            *self.counts.entry("matches expired".into()).or_default() += count as u64;
        }
        for life in self.model.live() {
            self.may_open(life);
            if self.chance(self.archiving) {
                self.model.archive(life);
            }
        }
    }

    fn may_open(&mut self, life: LifeNumber) {
        if !self.model.lives[life].state().is_open && self.chance(self.opening) {
            self.model.open(life);
        }
    }

    fn create(&mut self, name: &str) {
        self.model
            .create(name, self.dice.random_range(-SKEW..=SKEW));
    }

    fn fill(&mut self, name: &str) {
        self.model.fill(name, self.dice.random_range(-SKEW..=SKEW));
    }

    fn give_up(&mut self, name: &str) {
        self.model.say(|| format!("give up {name}"));
        self.model.may_lose = true;
        let line = self.model.ledger().pending[name].line;
        self.model.commit(directory::delete_pending(name, line));
    }

    fn trade(&mut self, life: LifeNumber) {
        let state = self.model.lives[life].state();
        let (waiting, coins) = (state.outbox.len(), Vec::from_iter(state.coins.clone()));
        if waiting > 0 && self.chance(self.haste) {
            let (place, is_welcome) = (self.dice.random_range(0..waiting), self.chance(0.85));
            self.model.advance(life, place, is_welcome);
        } else if let Some(coin) = self.one_of(&coins) {
            let listed = NAMES.into_iter().filter(|it| self.model.find(it).is_some());
            let names = Vec::from_iter(listed.flat_map(|it| [it; 3]).chain(NAMES));
            let to = self.one_of(&names).unwrap();
            self.model.send(life, coin, to);
        }
    }

    fn some_point(&mut self, odds_of_the_end: f64) -> Point {
        let back = self.one_of(&[10, 40, 400]).unwrap();
        let time = (self.model.now - self.dice.random_range(0..back)).max(3 * SKEW);
        match self.chance(odds_of_the_end) {
            true => Point::End,
            false => Point::Time(timestamp(time)),
        }
    }

    fn attempt(&mut self, kind: &str, request: &Request) -> Result<Plan, Refusal> {
        let plan = self.model.restore(request);
        let mut count =
            |what: String, by: usize| *self.counts.entry(what).or_default() += by as u64;
        match &plan {
            Ok(plan) => {
                count(format!("{kind}: done"), 1);
                count("deleted worlds undone".into(), plan.undone.len());
                count(
                    "deleted worlds counted again".into(),
                    plan.counted_again.len(),
                );
                count("losses accepted".into(), plan.accepted.len().min(1));
            }
            Err(refusal) => count(format!("{kind}: refused, {}", kind_of(refusal)), 1),
        }
        plan
    }

    /// Any lives of some recent lines, under any names, and the live worlds of those lines.
    fn choose_some(&mut self) -> (Vec<(&'static str, LifeNumber)>, Vec<LifeNumber>) {
        let (ledger, lives) = (self.model.ledger(), self.model.lives.len());
        let recent =
            Vec::from_iter(lives.saturating_sub(self.one_of(&[3, 8, 100]).unwrap())..lives);
        let count = self.one_of(&[1, 1, 2, 3, 6]).unwrap();
        let chosen = recent.choose_multiple(&mut self.dice, count);
        let chosen = BTreeMap::from_iter(chosen.map(|&it| (self.model.lives[it].root, it)));
        let (mut free, mut wanted, mut in_the_way) = (self.free_names(), Vec::new(), Vec::new());
        for (root, mut life) in chosen {
            let line = ledger.life(nonce(life)).map_or(nonce(root), |it| it.line);
            if let Some(tip) = ledger.lines.get(&line).filter(|_| self.chance(0.6)) {
                life = number(tip.life);
            }
            let live = ledger.worlds.values().find(|it| it.line == line);
            in_the_way.extend(live.map(|it| number(it.nonce)));
            let own = live
                .map(|it| &it.name)
                .or(ledger.pending_name(line).map(|it| &it.name));
            let own = NAMES
                .into_iter()
                .find(|it| own.is_some_and(|own| own == it));
            let name = match own {
                Some(own) if free.is_empty() || self.chance(0.8) => Some(own),
                _ => self.one_of(&free),
            };
            free.retain(|it| Some(*it) != name);
            wanted.extend(name.map(|it| (it, life)));
        }
        (wanted, in_the_way)
    }

    fn restore_some(&mut self) {
        let (wanted, mut in_the_way) = self.choose_some();
        if self.chance(0.6) {
            in_the_way.drain(..).for_each(|it| self.model.delete(it));
        }
        let accepts_loss = self.is_rough && self.chance(0.3);
        for at in [self.some_point(0.4), Point::End] {
            let mut request = self.model.named(&wanted, at);
            (request.accepts_loss, request.replaced) = (accepts_loss, replaced(in_the_way.clone()));
            in_the_way.iter().for_each(|&it| self.model.archive(it));
            let dry_run = self.model.plan(&request).map(|it| it.worlds);
            let plan = self.attempt("by name", &request);
            assert_eq!(
                dry_run,
                plan.as_ref()
                    .map(|it| it.worlds.clone())
                    .map_err(Refusal::clone)
            );
            match plan {
                Ok(_) => break,
                Err(refusal) if self.chance(0.3) && self.take_advice(&request, &refusal) => break,
                Err(_) => {}
            }
        }
    }

    /// Restores the worlds that a refusal has named too. No other live world may then be in the way.
    fn take_advice(&mut self, request: &Request, refusal: &Refusal) -> bool {
        let mut request = request.clone();
        let (
            Refusal::Disagreement {
                needed, to_delete, ..
            },
            Scope::Named(wanted),
        ) = (refusal, &mut request.scope)
        else {
            return false;
        };
        // The advice is by name, which says which life is meant only if that is live, and was at the point.
        let lives = needed.iter().map(|name| {
            let life = self
                .model
                .find(name)
                .filter(|_| wanted.iter().all(|it| it.name != *name))?;
            let own = &self.model.lives[life];
            let is_in = |it: &crate::model::State| {
                request
                    .at
                    .time()
                    .is_none_or(|time| timestamp(it.time) <= time)
            };
            (own.log[..=own.archived]
                .iter()
                .any(|it| it.is_open && is_in(it)))
            .then_some((&**name, life))
        });
        let Some(lives) = lives
            .collect::<Option<Vec<_>>>()
            .filter(|it| !it.is_empty())
        else {
            return false;
        };
        let Scope::Named(more) = self.model.named(&lives, request.at).scope else {
            unreachable!()
        };
        wanted.extend(more);
        let newcomers = to_delete.iter().filter_map(|it| self.model.find(it));
        (request.replaced).extend(replaced(lives.iter().map(|it| it.1).chain(newcomers)));
        let is_ambiguous = |&(name, life): &(&str, LifeNumber)| {
            let mut others = self
                .model
                .lives
                .iter()
                .filter(|it| it.root != self.model.lives[life].root);
            others.any(|it| it.name == name && it.is_sealed && !it.state().heard.is_empty())
        };
        if !lives.iter().any(is_ambiguous)
            && let Err(Refusal::Disagreement { objections, .. }) = self.model.plan(&request)
        {
            let is_live = |it: &&_| {
                matches!(
                    it,
                    reprise_past::restore::Objection {
                        reason: Reason::Live(_),
                        ..
                    }
                )
            };
            assert_eq!(
                objections.iter().find(is_live),
                None,
                "{needed:?} were not all that was needed"
            );
        }
        self.attempt("as advised", &request).is_ok()
    }

    fn restore_all(&mut self, clears_cluster: bool) {
        let mut in_the_way = self.model.live();
        in_the_way.retain(|_| clears_cluster || self.chance(0.6));
        if self.chance(0.6) {
            in_the_way.drain(..).for_each(|it| self.model.delete(it));
        }
        let mut request = all(self.some_point(0.0));
        request.replaced = replaced(in_the_way);
        _ = self.attempt("all, same cluster", &request);
    }

    /// The first restore may be of one world, may leave some out, or may come after a world has been published.
    fn replace_cluster(&mut self) {
        let (old, (wanted, _)) = (founding(self.model.clusters.len() - 1), self.choose_some());
        self.model.lose_cluster();
        let at = self.some_point(0.6);
        let mut request = all(at);
        if self.chance(0.15) && !wanted.is_empty() {
            request = self.model.named(&wanted, at);
        } else if self.chance(0.2) {
            let except = BTreeSet::from_iter(self.one_of(&NAMES).map(str::to_owned));
            request.scope = Scope::All { except };
        }
        if self.chance(0.1) {
            let name = self.one_of(&NAMES).unwrap();
            self.create(name);
            request.cluster = Some(old);
        }
        let has_failed = |it: &LeftOut| matches!(it, LeftOut::Failed(_));
        let drops_a_world =
            (self.model.plan(&request)).is_ok_and(|it| it.left_out.values().any(has_failed));
        if drops_a_world || self.attempt("first in a new cluster", &request).is_err() {
            self.model.find_cluster_again();
        }
    }
}

fn kind_of(refusal: &Refusal) -> String {
    let shown = match refusal {
        Refusal::Failed(all) => format!("{:?}", all.values().next().unwrap()),
        Refusal::Disagreement { objections, .. } => format!("{:?}", objections[0].reason),
        other => format!("{other:?}"),
    };
    shown.split(['(', ' ']).next().unwrap().to_owned()
}

fn variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().unwrap())
}

/// Plays histories on a few threads until one fails, and returns its seed.
fn play_all(seeds: std::ops::Range<u64>, lacks: Option<Lack>) -> Result<Counts, u64> {
    let (next, has_failed) = (AtomicU64::new(seeds.start), AtomicBool::new(false));
    let outcome = Mutex::new(Ok(Counts::new()));
    let play = || {
        while !has_failed.load(Ordering::Relaxed) {
            let seed = next.fetch_add(1, Ordering::Relaxed);
            if seed >= seeds.end {
                return;
            }
            let counts = catch_unwind(AssertUnwindSafe(|| History::new(seed, lacks).play()));
            has_failed.fetch_or(counts.is_err(), Ordering::Relaxed);
            match (&mut *outcome.lock().unwrap(), counts) {
                (Ok(all), Ok(counts)) => {
                    (counts.into_iter()).for_each(|it| *all.entry(it.0).or_default() += it.1)
                }
                (outcome, Err(_)) => *outcome = Err(seed),
                (Err(_), Ok(_)) => {}
            }
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(play)));
    outcome.into_inner().unwrap()
}

#[test]
fn no_history_loses_or_doubles_a_coin() {
    let first = variable("REPRISE_FIRST_HISTORY").unwrap_or(0);
    let count = variable("REPRISE_HISTORIES").unwrap_or(HISTORIES);

    let counts = play_all(first..first + count, None).unwrap_or_else(|seed| {
        panic!(
            "to see it again, set REPRISE_FIRST_HISTORY={seed} REPRISE_HISTORIES=1 REPRISE_TRACE=1"
        )
    });

    counts
        .iter()
        .for_each(|(what, count)| println!("{count:9} {what}"));
    let kinds = [
        "by name",
        "as advised",
        "all, same cluster",
        "first in a new cluster",
    ];
    let reached = (kinds.iter().map(|it| format!("{it}: done"))).chain(
        [
            "deleted worlds undone",
            "deleted worlds counted again",
            "matches expired",
        ]
        .map(String::from),
    );
    for what in reached.filter(|_| count >= HISTORIES) {
        assert!(counts.get(&what) > Some(&(count / 100)), "too few: {what}");
    }
}

/// The rules that few histories need have [scenarios](crate::scenarios) instead.
#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build leaves out no rule")]
fn without_any_one_rule_some_history_does() {
    let planner = [
        Rule::MembersAgree,
        Rule::MarkIsTheEnd,
        Rule::DirectoryHears,
        Rule::FutureWorlds,
        Rule::RecentForced,
        Rule::PeersByLine,
        Rule::LivePeers,
        Rule::Forebears,
        Rule::GrowthHears,
        Rule::RecordUndone,
        Rule::Unreadable,
    ];
    let nodes = [Lack::BindingHears, Lack::ReceiptsHear, Lack::FollowsLines];
    for lack in planner.map(Lack::Planner).into_iter().chain(nodes) {
        let outcome = play_all(0..10 * HISTORIES, Some(lack));
        assert!(outcome.is_err(), "no history needs {lack:?}");
    }
}
