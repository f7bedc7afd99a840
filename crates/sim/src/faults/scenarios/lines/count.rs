//! The count of crates across restores. It reads each line where the directory says that the line ends, and knows
//! nothing of what any world has heard.

use std::collections::BTreeMap;
use std::sync::Arc;

use reprise_directory::{Extent, Ledger, Life, Place};
use reprise_past::restore::LifeId;
use reprise_types::outside::Outcome;
use reprise_types::{Data, Position};
use reprise_world::World;
use reprise_world::outside::{Outgoing, Outside};

use super::operator::Operator;
use crate::caravans::rows;
use crate::checks::{Checked, Promise, require};

/// Every life that any of a run's clusters has had.
#[derive(Default)]
pub(super) struct Census {
    /// By nonce, each as if no restore had made it, and with its latest state.
    pub(super) lives: BTreeMap<u64, (Life, Holdings)>,
    /// The crates that each line began with.
    pub(super) stocks: BTreeMap<u64, Vec<u64>>,
    /// The lives that took no other's place, whose crates are only copies.
    pub(super) forks: Vec<u64>,
    /// Whether a restore has been told to lose or double crates. All that is then owed is that every message settles.
    pub(super) has_accepted_loss: bool,
    /// Where the present cluster's directory stood at the last census.
    pub(super) seen_at: Position,
    /// The states that have been read from the archive.
    earlier: BTreeMap<Place, Holdings>,
}

/// What one state has.
#[derive(Clone, Default)]
pub(super) struct Holdings {
    is_open: bool,
    cargo: Vec<u64>,
    /// The crates whose shipments have ended as unknown.
    doubts: Vec<u64>,
    /// Whether a crate has come while it was there already.
    has_had_twins: bool,
    outside: Arc<Outside>,
}

impl Holdings {
    fn of(world: &World) -> Self {
        let notes = rows::<(u64, bool, String)>(world, "note");
        Self {
            is_open: world.is_published(),
            cargo: rows(world, "cargo"),
            doubts: rows(world, "doubt"),
            has_had_twins: notes.iter().any(|it| it.2.ends_with("is here twice")),
            outside: world.outside().clone(),
        }
    }

    fn shipments(&self) -> impl Iterator<Item = &Outgoing> {
        let outbox = &self.outside.outbox;
        outbox.queues().flat_map(|it| outbox.after(it.0, 0))
    }

    fn has_run(&self, message: &Outgoing) -> bool {
        let outcomes = self.outside.inboxes.outcomes(message.stream);
        outcomes.and_then(|it| it.of(message.number)) == Some(Outcome::Delivered(()))
    }
}

impl Operator<'_> {
    /// Notes how the present cluster's worlds stand, since that cluster may be lost.
    pub(super) fn take_census(&mut self) {
        let cluster = self.cluster;
        // A match may have come and gone since the last time.
        let listings = self
            .sim
            .checker
            .directory()
            .listings
            .since(self.census.seen_at);
        for row in listings.flat_map(reprise_directory::worlds) {
            let life = Life::first(row.name, row.nonce, cluster, row.id);
            (self.census.lives.entry(life.nonce)).or_insert((life, Holdings::default()));
        }
        self.census.seen_at = self.sim.checker.directory().position();
        for (life, holdings) in self.census.lives.values_mut() {
            if let (true, Ok(history)) =
                (life.cluster == cluster, self.sim.checker.history(life.id))
            {
                *holdings = Holdings::of(history.world());
            }
        }
    }

    /// Each crate is in exactly one place: a world that counts, or the outbox of one, on its way.
    pub(super) fn count_crates(&mut self) -> Checked {
        self.take_census();
        if self.census.has_accepted_loss {
            return Ok(());
        }
        let states = self.states_that_count(&self.ledger())?;
        let stocks = self.census.stocks.values().flatten();
        let mut places = BTreeMap::from_iter(stocks.map(|&it| (it, Vec::new())));
        for (name, state) in &states {
            require!(
                Promise::Messages,
                state.doubts.is_empty() && !state.has_had_twins,
                "`{name}` has had a crate twice, or is in doubt about {:?}",
                state.doubts
            );
            let waiting =
                (state.shipments()).filter(|it| !states.iter().any(|to| to.1.has_run(it)));
            let shipped = |it: &Outgoing| <(u64, u64)>::from_packed(&it.request.value.packed);
            let shipped = waiting.map(|it| shipped(it).expect("it sends only crates").0);
            for id in state.cargo.iter().copied().chain(shipped) {
                places.entry(id).or_default().push(name);
            }
        }
        places.retain(|_, names| names.len() != 1);
        require!(
            Promise::Messages,
            places.is_empty(),
            "these crates are not in just one place: {places:?}"
        );
        Ok(())
    }

    /// One for each line, with the name of its last life.
    fn states_that_count(&mut self, ledger: &Ledger) -> Checked<Vec<(String, Holdings)>> {
        let lives = self.census.lives.values().map(|it| &it.0);
        let lives = lives.filter(|it| !self.census.forks.contains(&it.nonce));
        let tips = lives.filter_map(|it| ledger.tip(ledger.life(it.nonce).unwrap_or(it)));
        let mut states = Vec::new();
        for tip in BTreeMap::from_iter(tips.map(|it| (it.line, it))).into_values() {
            let (life, latest) = self.census.lives[&tip.life].clone();
            let at = |position| Place {
                life: tip.life,
                position,
            };
            let state = match tip.extent {
                Extent::Undone => Holdings {
                    cargo: (self.census.stocks.get(&tip.line).cloned()).unwrap_or_default(),
                    ..Holdings::default()
                },
                Extent::Whole if latest.is_open => latest,
                Extent::Whole => self.holdings_at(ledger, at(Position(0)))?,
                Extent::Through(position) => self.holdings_at(ledger, at(position))?,
            };
            states.push((format!("{} ({})", life.name, life.id), state));
        }
        Ok(states)
    }

    /// A life that has yet to open stands where it is restored from.
    fn holdings_at(&mut self, ledger: &Ledger, place: Place) -> Checked<Holdings> {
        if place.position == Position(0) {
            let parent = ledger.life(place.life).and_then(|it| it.parent);
            return parent.map_or(Ok(Holdings::default()), |it| self.holdings_at(ledger, it));
        }
        if !self.census.earlier.contains_key(&place) {
            let life = LifeId::from(&self.census.lives[&place.life].0);
            let holdings = Holdings::of(&self.replay(&life, place.position)?);
            self.census.earlier.insert(place, holdings);
        }
        Ok(self.census.earlier[&place].clone())
    }
}
