//! The module's rules again, over plain arrays, with no transactions, indexes or sandbox.

use reprise_types::{Data, Identity};
use rustc_hash::FxHashMap;
use witness::{Charm, Deed, Head, Letter, PURSES, Plan, Purse, SLOTS, Visitor, mix};

use crate::watch::{Watch, fingerprint};

pub(super) struct Model {
    pub head: Head,
    pub visitors: Vec<Identity>,
    pub last_alarm: u64,
    purses: Vec<Purse>,
    /// By slot.
    charms: Vec<Option<Charm>>,
    last_charm: u64,
    letters: FxHashMap<Identity, u64>,
}

impl Model {
    pub(super) fn new() -> Self {
        Self {
            head: Head::default(),
            visitors: Vec::new(),
            last_alarm: 0,
            purses: (0..PURSES).map(Purse::at_first).collect(),
            charms: vec![None; SLOTS as usize],
            last_charm: 0,
            letters: FxHashMap::default(),
        }
    }

    /// Returns what the act should have seen.
    pub(super) fn act(&mut self, who: Identity, tag: u64) -> u64 {
        let plan = Plan::of(tag);
        let (from, to) = (plan.from as usize, plan.to as usize);
        let share = self.purses[from].coins / 3;
        self.purses[from].coins -= share;
        self.purses[to].coins += share;
        self.purses[to].shelf = plan.shelf;

        let slot = &mut self.charms[plan.slot as usize];
        let charm = slot.take().map(|charm| charm.id).unwrap_or_else(|| {
            self.last_charm += 1;
            let (id, purse) = (self.last_charm, plan.from);
            slot.insert(Charm {
                id,
                slot: plan.slot,
                purse,
            })
            .id
        });
        self.last_alarm += u64::from(plan.alarm.is_some());
        let alarm = plan.alarm.map_or(0, |_| self.last_alarm);
        self.letters.insert(who, tag);

        let held = self
            .charms
            .iter()
            .flatten()
            .filter(|it| it.purse == plan.to);
        let shelved = self.purses.iter().filter(|it| it.shelf == plan.shelf);
        mix([
            share,
            charm,
            alarm,
            held.count() as u64,
            shelved.count() as u64,
            0,
        ])
    }

    pub(super) fn extend_chain(&mut self, deed: &Deed) {
        (self.head.count, self.head.digest) = (deed.number, deed.digest);
    }

    /// The fingerprint of a query's answer, by looking at every row.
    pub(super) fn print(&self, watch: Watch, viewer: Identity) -> u64 {
        match watch {
            Watch::Head => print([&self.head]),
            Watch::Visitors => fingerprint(
                self.visitors
                    .iter()
                    .map(|who| Visitor { who: *who }.to_packed()),
            ),
            Watch::Letters => self.letters.get(&viewer).map_or(0, |tag| {
                print([&Letter {
                    recipient: viewer,
                    tag: *tag,
                }])
            }),
            Watch::Purses(shelf) => print(self.purses.iter().filter(|it| it.shelf == shelf)),
            Watch::Charms(shelf) => {
                let is_on_shelf = |it: &&Charm| self.purses[it.purse as usize].shelf == shelf;
                print(self.charms.iter().flatten().filter(is_on_shelf))
            }
        }
    }
}

fn print<'a, Row: Data + 'a>(rows: impl IntoIterator<Item = &'a Row>) -> u64 {
    let mut packed = Vec::new();
    rows.into_iter().fold(0, |sum: u64, row| {
        packed.clear();
        row.pack(&mut packed);
        sum.wrapping_add(fingerprint([&packed]))
    })
}
