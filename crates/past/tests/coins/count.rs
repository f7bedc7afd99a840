//! The check. It counts coins where each line ends, and knows nothing of what anyone has heard.

use std::collections::{BTreeMap, BTreeSet};

use reprise_directory::{self as directory, Extent};

use crate::model::{Coin, LifeNumber, Model, State, founding, nonce};

/// The last life of each line that counts, with its position unless all of it counts.
pub(crate) type Tips = Vec<(LifeNumber, Option<usize>)>;

impl Model {
    /// As the present directory has them.
    pub(crate) fn tips(&self) -> Tips {
        let ledger = self.ledger();
        let tip = |(number, life): (LifeNumber, &crate::model::Life)| {
            let first = directory::Life::first("", nonce(number), founding(life.cluster), life.id);
            let tip = ledger.tip(ledger.life(first.nonce).unwrap_or(&first));
            match tip.filter(|it| it.life == first.nonce)?.extent {
                Extent::Undone => None,
                Extent::Through(position) => Some((number, Some(position.0 as usize))),
                Extent::Whole => Some((number, None)),
            }
        };
        self.lives.iter().enumerate().filter_map(tip).collect()
    }

    /// A successor that has not opened stands at its source.
    fn state_at(&self, &(life, position): &(LifeNumber, Option<usize>)) -> &State {
        let state = &self.lives[life].log[position.unwrap_or(self.lives[life].end())];
        if state.is_open {
            state
        } else {
            self.source_of(life)
        }
    }

    /// Fails unless each coin is in one world, or in one outbox and no inbox.
    pub(crate) fn count_coins(&self, tips: &Tips) {
        let states = Vec::from_iter(tips.iter().map(|it| self.state_at(it)));
        let mut places = BTreeMap::<Coin, usize>::new();
        // A line that is undone has the coins that it began with.
        let roots = tips.iter().zip(&states).filter(|it| it.1.is_open);
        let roots = BTreeSet::from_iter(roots.map(|it| self.lives[it.0.0].root));
        for (number, life) in self.lives.iter().enumerate() {
            let count = usize::from(!roots.contains(&number));
            places.extend(life.minted.iter().map(|&it| (it, count)));
        }
        for state in &states {
            let is_delivered = |id| states.iter().any(|it| it.inbox.get(id) == Some(&true));
            let waiting = state.outbox.iter().filter(|it| !is_delivered(&it.id));
            for coin in state.coins.iter().chain(waiting.map(|it| &it.coin)) {
                *places.get_mut(coin).unwrap() += 1;
            }
        }
        places.retain(|coin, count| *count != 1 && !self.excused.contains(coin));
        assert!(
            places.is_empty(),
            "coins and how often they exist: {places:?}"
        );
    }

    /// How much of each life counts.
    fn kept(&self, tips: &Tips) -> BTreeMap<LifeNumber, usize> {
        let path = |&(life, position): &(LifeNumber, Option<usize>)| {
            let tip = (life, position.unwrap_or(self.lives[life].end()));
            std::iter::successors(Some(tip), |it| self.lives[it.0].parent)
        };
        tips.iter().flat_map(path).collect()
    }

    /// Excuses the coins of the log that has stopped or started counting since the lines ended at `before`.
    pub(crate) fn excuse_changes(&mut self, before: &Tips) {
        let (old, new) = (self.kept(before), self.kept(&self.tips()));
        self.may_lose = true;
        for (number, life) in self.lives.iter().enumerate() {
            let [old, new] = [&old, &new].map(|it| it.get(&number).copied().unwrap_or(0));
            let changed = &life.log[old.min(new)..=old.max(new)];
            if old != new {
                self.excused
                    .extend(changed[1..].iter().filter_map(|it| it.moved));
                let waiting = [old, new].into_iter().flat_map(|it| &life.log[it].outbox);
                self.excused.extend(waiting.map(|it| it.coin));
            }
        }
    }
}
