//! Random histories of towns that trade crates under faults, and are created, deleted, renamed, restored by name, and
//! lost and restored whole. After every step each crate must be in one place.

use std::collections::BTreeSet;

use reprise_directory::{Life, Template};
use reprise_node::{FleetRequest, RequestKind, Tuning};
use reprise_past::Point;
use reprise_past::restore::{LifeId, Refusal, Scope, Wanted};
use reprise_types::Timestamp;
use reprise_types::probe::reached;
use serde_json::json;

use super::super::script::ms;
use super::operator::{FAIR, Operator, STALLS, TOWNS};
use super::{every_world, wanted};
use crate::backups::Backups;
use crate::caravans::call;
use crate::checks::{Checked, Promise};
use crate::settings::Settings;
use crate::simulation::Simulation;

const STEPS: u32 = 30;

#[derive(Clone, Copy)]
enum Act {
    Trade,
    Create,
    OpenStall,
    Delete,
    Fill,
    RestoreSome,
    RestoreAll,
    LoseCluster,
}

const ACTS: [(Act, u32); 8] = [
    (Act::Trade, 10),
    (Act::Create, 2),
    (Act::OpenStall, 3),
    (Act::Delete, 2),
    (Act::Fill, 8),
    (Act::RestoreSome, 5),
    (Act::RestoreAll, 1),
    (Act::LoseCluster, 2),
];

struct History<'a> {
    operator: Operator<'a>,
    /// No restore goes back beyond this, when the towns had been stocked.
    began: Timestamp,
}

impl Simulation {
    /// The seed decides the cluster, its faults and all that the operator does.
    pub(crate) fn crates_outlast_any_restores(&mut self) -> Checked {
        let drawn = Settings::draw(&mut self.dice);
        let nodes = self.dice.within(3..=5);
        self.settings = Settings {
            nodes,
            voting_nodes: nodes,
            founders: 3,
            drift_ppm: 100,
            tuning: Tuning {
                // A step that is repeated after its receipt has expired begins its restore afresh.
                receipt_lifetime: Tuning::default().receipt_lifetime,
                ..drawn.tuning
            },
            ..drawn
        };
        let interval = self.dice.millis(20..=1500);
        let mut backups = Backups::reliable(interval, self.dice.fork());
        if self.dice.one_in(3) {
            backups = backups.with_retention(ms(12_000));
        }
        let mut operator = Operator::new(self, backups)?;
        if operator.sim.dice.one_in(2) {
            operator.create(FAIR)?;
            operator.open(FAIR)?;
            let terms = Template {
                max_matches: 2,
                expire_after_s: 2,
                ..Template::default()
            };
            operator.order(
                FAIR,
                &RequestKind::Fleet(FleetRequest::SetTemplate(Some(terms))),
            )?;
        }
        operator.found_towns(&TOWNS[..3])?;
        operator.begin_storm();

        let began = operator.time();
        let mut history = History { operator, began };
        TOWNS[..3].iter().try_for_each(|it| history.trade(it))?;
        let is_rough = history.operator.sim.dice.one_in(4);
        for step in 0..STEPS {
            history.operator.accepts_loss = is_rough && step >= STEPS / 2;
            let act = *history.operator.sim.dice.weighted(&ACTS);
            history.act(act)?;
            let pause = history.operator.sim.dice.millis(1..=1000);
            history.operator.sim.run_for(pause)?;
            history.operator.count_crates()?;
        }
        history.operator.finish()
    }
}

impl History<'_> {
    fn act(&mut self, act: Act) -> Checked {
        let (live, pending) = (self.operator.live_names(), self.operator.ledger().pending);
        let (free, pending) = (self.free_names(), Vec::from_iter(pending.into_keys()));
        let dice = &mut self.operator.sim.dice;
        let [live, pending, free] = [live, pending, free].map(|it| dice.pick_any(&it).cloned());
        match (act, live, pending, free) {
            (Act::Fill, _, Some(name), _) | (Act::Trade, None, Some(name), _) => self.fill(&name),
            (Act::Trade | Act::Fill, Some(name), ..) => self.trade(&name),
            (Act::Create, .., Some(name)) => {
                self.operator.create(&name)?;
                self.operator.open(&name)
            }
            (Act::OpenStall, ..) => self.open_stall(),
            (Act::Delete, Some(name), ..) => self.operator.delete(&name),
            (Act::RestoreSome, ..) => self.restore_some(),
            (Act::RestoreAll, ..) => self.restore_all(),
            (Act::LoseCluster, ..) => self.lose_cluster(),
            _ => Ok(()),
        }
    }

    fn free_names(&self) -> Vec<String> {
        let (live, pending) = (self.operator.live_names(), self.operator.ledger().pending);
        let names = TOWNS.into_iter().map(String::from);
        Vec::from_iter(names.filter(|it| !live.contains(it) && !pending.contains_key(it)))
    }

    fn some_point(&mut self) -> Point {
        let (now, dice) = (self.operator.time(), &mut self.operator.sim.dice);
        match dice.one_in(3) {
            true => Point::End,
            false => Point::Time((now - dice.millis(100..=40_000)).max(self.began)),
        }
    }

    /// A match whose name is pending would be waited for, and only this operator fills names.
    fn open_stall(&mut self) -> Checked {
        let name = *self.operator.sim.dice.pick(&STALLS);
        let key = name[FAIR.len() + 2..].to_owned();
        if self.operator.is_open(FAIR) && !self.operator.ledger().pending.contains_key(name) {
            self.operator.say(format!("the operator asks for `{name}`"));
            let order = RequestKind::Fleet(FleetRequest::CreateMatch(key));
            if self.operator.ask(FAIR, &order)?.is_ok() {
                reached("sim: a match trades among restores");
                return self.trade(name);
            }
        }
        Ok(())
    }

    fn trade(&mut self, name: &str) -> Checked {
        let dice = &mut self.operator.sim.dice;
        let (every_ms, left) = (dice.within(10..=200), dice.within(1..=30));
        let mut peers = Vec::from_iter(TOWNS.into_iter().chain(STALLS).filter(|_| dice.one_in(2)));
        peers.push(*dice.pick(&TOWNS));
        self.operator.open(name)?;
        if !self.operator.is_open(name) {
            return Ok(());
        }
        self.operator.hold(name, false)?;
        let start = json!({"peers": peers, "every_ms": every_ms, "left": left});
        self.operator.order(name, &call("start", &start)).map(drop)
    }

    fn fill(&mut self, name: &str) -> Checked {
        self.operator.fill(name)?;
        // A match that is restored empty waits for its template.
        match self.operator.sim.dice.one_in(5) || !self.operator.is_open(name) {
            true => Ok(()),
            false => self.operator.hold(name, false),
        }
    }

    /// Any lives of a few lines come back under any names. A refusal's advice is mostly followed.
    fn restore_some(&mut self) -> Checked {
        let (at, mut chosen) = (self.some_point(), Vec::new());
        for _ in 0..self.operator.sim.dice.within(1..=3) {
            let life = self.some_life();
            self.add(life, &mut chosen);
        }
        let deletes_first = self.operator.sim.dice.one_in(3);
        for _ in 0..3 {
            for name in self.in_the_way(&chosen).iter().filter(|_| deletes_first) {
                self.operator.delete(name)?;
            }
            let replaced = self.in_the_way(&chosen);
            let scope = Scope::Named(chosen.clone());
            match self.operator.record(scope, at, &replaced)? {
                Ok(plan) => {
                    reached("sim: worlds are restored by name");
                    if !plan.undone.is_empty() || !plan.counted_again.is_empty() {
                        reached("sim: a restore changes whether a deleted world counts");
                    }
                    break;
                }
                Err(Refusal::Disagreement {
                    needed, to_delete, ..
                }) if !needed.is_empty() || !to_delete.is_empty() => {
                    reached("sim: a restore names the worlds that it needs");
                    for life in needed
                        .iter()
                        .filter_map(|it| self.last_life_named(it))
                        .collect::<Vec<_>>()
                    {
                        self.add(life, &mut chosen);
                    }
                    for name in self
                        .operator
                        .live_names()
                        .iter()
                        .filter(|it| to_delete.contains(it))
                    {
                        self.operator.delete(name)?;
                    }
                }
                Err(_) => break,
            }
        }
        Ok(())
    }

    /// A life as the ledger knows it.
    fn recorded(&self, nonce: u64) -> Life {
        let first = || self.operator.census.lives[&nonce].0.clone();
        (self.operator.ledger().life(nonce).cloned()).unwrap_or_else(first)
    }

    /// Mostly the last of its line.
    fn some_life(&mut self) -> Life {
        let nonces = Vec::from_iter(self.operator.census.lives.keys().copied());
        let nonce = *self.operator.sim.dice.pick(&nonces);
        let (life, ledger) = (self.recorded(nonce), self.operator.ledger());
        match ledger.lines.get(&life.line) {
            Some(tip) if !self.operator.sim.dice.one_in(4) => self.recorded(tip.life),
            _ => life,
        }
    }

    fn last_life_named(&self, name: &str) -> Option<Life> {
        let ledger = self.operator.ledger();
        let pending = ledger.pending.get(name).map(|it| ledger.source(it).life);
        let lives = self.operator.census.lives.values().map(|it| &it.0);
        let own = lives.filter(|it| it.name == name);
        let last = own.max_by_key(|it| (it.cluster == ledger.cluster, it.id));
        Some(self.recorded(pending.or(last.map(|it| it.nonce))?))
    }

    /// It keeps the name that its line has, but now and then takes another.
    fn add(&mut self, life: Life, chosen: &mut Vec<Wanted>) {
        let ledger = self.operator.ledger();
        let mut free = self.free_names();
        free.retain(|name| chosen.iter().all(|it| it.name != *name));
        let live = ledger.worlds.values().find(|it| it.line == life.line);
        let own = (live.map(|it| &it.name))
            .or(ledger.pending_name(life.line).map(|it| &it.name))
            .or(free.iter().find(|it| **it == life.name));
        let dice = &mut self.operator.sim.dice;
        let other = (dice.pick_any(&free)).filter(|_| own.is_none() || dice.one_in(4));
        let is_new = (chosen.iter()).all(|it| self.recorded(it.from.nonce).line != life.line);
        if let Some(name) = other.or(own).filter(|_| is_new) {
            chosen.push(wanted(LifeId::from(&life), name));
        }
    }

    /// The names of the live worlds of these lines.
    fn in_the_way(&self, chosen: &[Wanted]) -> Vec<String> {
        let lines = BTreeSet::from_iter(chosen.iter().map(|it| self.recorded(it.from.nonce).line));
        let live = self.operator.ledger().worlds.into_values();
        Vec::from_iter(live.filter(|it| lines.contains(&it.line)).map(|it| it.name))
    }

    /// In place of every live world, or of none, or after some have been deleted.
    fn restore_all(&mut self) -> Checked {
        let (at, mut replaced) = (self.some_point(), self.operator.live_names());
        if self.operator.sim.dice.one_in(2) {
            let odds = self.operator.sim.dice.within(1..=2);
            for name in std::mem::take(&mut replaced) {
                if self.operator.sim.dice.one_in(odds) {
                    self.operator.delete(&name)?;
                }
            }
        }
        if self.operator.record(every_world(), at, &replaced)?.is_ok() {
            reached("sim: every world is restored in its own cluster");
        }
        Ok(())
    }

    /// For its last moments one archive may take nothing, while worlds trade, come and go.
    fn lose_cluster(&mut self) -> Checked {
        let mut folders = self.operator.live_names();
        folders.push(reprise_archive::Archive::DIRECTORY.into());
        let blocked = self.operator.sim.dice.pick(&folders).clone();
        if let Some(name) = self.operator.ledger().pending.into_keys().next()
            && self.operator.sim.dice.one_in(2)
        {
            reached("sim: a cluster is lost while a world is filled");
            self.operator.begin_filling(&name)?;
        } else if !self.operator.sim.dice.one_in(4) {
            self.operator
                .say(format!("the archive of `{blocked}` takes nothing more"));
            self.operator.sim.backups().block(Some(&blocked));
            for _ in 0..3 {
                let act = *self.operator.sim.dice.pick(&[
                    Act::Trade,
                    Act::Trade,
                    Act::Create,
                    Act::Delete,
                ]);
                let live = self.operator.live_names();
                match (act, self.operator.sim.dice.pick_any(&live)) {
                    (Act::Trade, Some(name)) => self.trade(name)?,
                    (Act::Delete, Some(name)) if *name != blocked => self.operator.delete(name)?,
                    (Act::Create, _) => self.act(act)?,
                    _ => {}
                }
                self.operator.sim.run_for(ms(400))?;
            }
        }
        self.operator.lose_cluster()?;
        self.operator.begin_storm();
        self.recover()
    }

    /// Whatever else is refused, the end of the archive can be restored.
    fn recover(&mut self) -> Checked {
        let at = self.some_point();
        if self.operator.record(every_world(), at, &[])?.is_err() {
            self.operator.max_rollback = Some(ms(600_000));
            let plan = self.operator.record(every_world(), Point::End, &[])?;
            self.operator.max_rollback = None;
            plan.map_err(|it| Promise::Backup.broken(format!("a lost cluster stays lost: {it}")))?;
        }
        reached("sim: a lost cluster is restored");
        Ok(())
    }
}
