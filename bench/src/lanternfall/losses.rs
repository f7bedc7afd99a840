//! Counting the actions that ran less or more often than their players were told.
//!
//! The model finds any such action, but after the first it can no longer count them. The world's own
//! counters can: of entrances, of crafts, and of the gathers at each vein.

use rustc_hash::FxHashMap;

use super::action::Action;
use super::model::Ledger;
use super::notes::{Deed, VeinRow};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Losses {
    pub(crate) lost: u64,
    pub(crate) duplicated: u64,
}

#[derive(PartialEq, Eq, Hash)]
enum Counter {
    Players,
    Crafted,
    Mined(u64),
}

impl Losses {
    pub(super) fn of(deeds: &[Deed], ledgers: &[Ledger], veins: &[VeinRow]) -> Self {
        let mut surplus: FxHashMap<Counter, i64> = FxHashMap::default();
        for ledger in ledgers {
            surplus.insert(Counter::Players, ledger.players as i64);
            surplus.insert(Counter::Crafted, ledger.items_crafted as i64);
        }
        let mined = |&(id, .., mined): &VeinRow| (Counter::Mined(id), mined as i64);
        surplus.extend(veins.iter().map(mined));

        for deed in deeds.iter().filter(|deed| deed.is_committed()) {
            let counter = match deed.action {
                Action::Enter(..) => Counter::Players,
                Action::Craft => Counter::Crafted,
                Action::Gather { vein } => Counter::Mined(vein),
                _ => continue,
            };
            *surplus.entry(counter).or_default() -= 1;
        }
        Self {
            lost: surplus.values().map(|it| it.min(&0).unsigned_abs()).sum(),
            duplicated: surplus.values().map(|it| it.max(&0).unsigned_abs()).sum(),
        }
    }
}
