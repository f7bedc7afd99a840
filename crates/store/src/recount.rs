//! Working out a world's hashes afresh from entries that are not trusted, and checking its indexes.
//!
//! An index is right if its entries rise and are the very ones that the rows call for. The second
//! half takes no lookups: the rows add up the hashes of the entries that they expect, the index adds
//! up those that it has, and the sums must agree.

use std::mem::take;
use std::sync::Arc;

use arrayvec::ArrayVec;
use reprise_types::limits::MAX_INDEXES;
use reprise_types::{Digest, IndexId, Malformed, Schema, TableId};
use xxhash_rust::xxh3::xxh3_64;

use crate::plan::Plan;
use crate::table::{Scratch, Totals};
use crate::tree::Layout;

/// A table that is not what it should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("table `{table}`, index `{index}`: {problem}")]
pub struct Corruption {
    /// The table's name.
    pub table: String,
    /// The name of the index, which may be the primary key.
    pub index: String,
    /// What is wrong.
    pub problem: &'static str,
}

/// The sums of a run of one index's entries. Runs can be counted on different threads.
pub struct Tally {
    pub(crate) table: TableId,
    pub(crate) index: IndexId,
    pub(crate) layout: Layout,
    plan: Arc<Plan>,
    totals: Totals,
    /// For each index, the hashes of the entries called for, less those of the entries found.
    balances: [u64; MAX_INDEXES],
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    scratch: Scratch,
}

/// The sums of all of a world's entries.
pub struct Recount {
    pub(crate) tables: Vec<Sums>,
}

pub(crate) struct Sums {
    pub(crate) plan: Arc<Plan>,
    pub(crate) totals: Totals,
    balances: [u64; MAX_INDEXES],
    last_keys: Vec<Vec<u8>>,
}

/// What some entries add to a [`Tally`]. Rows add their totals, and to each other index's balance. Any other
/// entries add to their own index's.
pub(crate) type PartialSums = ArrayVec<u64, { TOTALS_WORDS + MAX_INDEXES }>;

const TOTALS_WORDS: usize = 4;
const DISORDER: Malformed = Malformed("its entries are out of order");

impl Tally {
    /// The key of something that claims to be an entry of this index.
    #[inline]
    pub fn key<'a>(&self, entry: &'a [u8]) -> Result<&'a [u8], Malformed> {
        (self.layout.checked_key(entry)).ok_or(Malformed("an entry is cut short"))
    }

    /// Checks and counts the run's next entry.
    pub fn count(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        let key = self.key(entry)?;
        self.pass([key, key])?;

        if self.index == IndexId::PRIMARY {
            return self.count_row(key, self.layout.value(entry));
        }
        let balance = &mut self.balances[usize::from(self.index.0)];
        *balance = balance.wrapping_sub(xxh3_64(entry));
        Ok(())
    }

    /// The first and last keys that have been counted. They are empty if none has.
    pub fn ends(&self) -> [&[u8]; 2] {
        [&self.first_key, &self.last_key]
    }

    /// Goes on over the keys from `first` to `last`.
    #[inline]
    fn pass(&mut self, [first, last]: [&[u8]; 2]) -> Result<(), Malformed> {
        // No key is empty, so the first is above the empty `last_key`.
        if first <= &self.last_key[..] {
            return Err(DISORDER);
        }
        if self.first_key.is_empty() {
            self.first_key.extend(first);
        }
        self.last_key.clear();
        self.last_key.extend(last);
        Ok(())
    }

    /// How many words the sums of some of its entries take.
    pub(crate) fn sums_len(&self) -> usize {
        match self.index {
            IndexId::PRIMARY => TOTALS_WORDS + self.plan.definition.indexes.len() - 1,
            _ => 1,
        }
    }

    /// Has `count` count some entries, and returns their sums alone.
    pub(crate) fn count_apart(
        &mut self,
        count: impl FnOnce(&mut Self) -> Result<(), Malformed>,
    ) -> Result<PartialSums, Malformed> {
        let earlier = (take(&mut self.totals), take(&mut self.balances));
        count(self)?;
        let Totals {
            count,
            bytes,
            hashes,
        } = self.totals;
        let sums = match self.index {
            IndexId::PRIMARY => {
                let totals = [count, bytes, hashes as u64, (hashes >> 64) as u64];
                let all = totals.iter().chain(&self.balances[1..]).copied();
                all.take(self.sums_len()).collect()
            }
            index => PartialSums::from_iter([self.balances[usize::from(index.0)]]),
        };
        (self.totals, self.balances) = earlier;
        self.add_sums(&sums);
        Ok(sums)
    }

    /// Counts entries that have been [counted apart](Self::count_apart) before, given the first and the last.
    pub(crate) fn count_again(&mut self, ends: [&[u8]; 2], sums: &[u64]) -> Result<(), Malformed> {
        self.pass([self.key(ends[0])?, self.key(ends[1])?])?;
        self.add_sums(sums);
        Ok(())
    }

    fn add_sums(&mut self, sums: &[u64]) {
        let (first_index, balances) = match sums.split_first_chunk::<TOTALS_WORDS>() {
            Some((&[count, bytes, low, high], balances)) => {
                let hashes = u128::from(high) << 64 | u128::from(low);
                self.totals.merge(Totals {
                    count,
                    bytes,
                    hashes,
                });
                (1, balances)
            }
            None => (usize::from(self.index.0), sums),
        };
        for (balance, part) in self.balances[first_index..].iter_mut().zip(balances) {
            *balance = balance.wrapping_add(*part);
        }
    }

    fn count_row(&mut self, primary_key: &[u8], row: &[u8]) -> Result<(), Malformed> {
        let misfit = |_| Malformed("a row does not fit its table");
        let Scratch { key, entry } = &mut self.scratch;
        self.plan.check_row(row).map_err(misfit)?;
        let located = &self.plan.locate(row);
        (self.plan.tree_key(key, IndexId::PRIMARY, located)).map_err(misfit)?;
        if key != primary_key {
            return Err(Malformed("a row is under another's key"));
        }
        self.totals.add(row);

        for (index, balance) in self.plan.indexes().zip(&mut self.balances).skip(1) {
            self.plan.tree_key(key, index, located).map_err(misfit)?;
            let expected = self.plan.layout(index).entry(key, primary_key, entry);
            *balance = balance.wrapping_add(xxh3_64(expected));
        }
        Ok(())
    }
}

impl Recount {
    /// Nothing counted yet, of a schema that has passed its check.
    pub fn new(schema: &Schema) -> Self {
        let sums = |table| Sums {
            plan: Arc::new(Plan::new(table)),
            totals: Totals::default(),
            balances: [0; MAX_INDEXES],
            last_keys: vec![Vec::new(); table.indexes.len()],
        };
        let tables = schema.tables.iter().map(sums).collect();
        Self { tables }
    }

    /// Starts a run of entries.
    pub fn tally(&self, table: TableId, index: IndexId) -> Tally {
        let plan = self.tables[usize::from(table.0)].plan.clone();
        Tally {
            table,
            index,
            layout: plan.layout(index),
            plan,
            totals: Totals::default(),
            balances: [0; MAX_INDEXES],
            first_key: Vec::new(),
            last_key: Vec::new(),
            scratch: Scratch::default(),
        }
    }

    /// Adds a run. An index's runs must come in order.
    pub fn add(&mut self, tally: Tally) -> Result<(), Corruption> {
        let sums = &mut self.tables[usize::from(tally.table.0)];
        let last_key = &mut sums.last_keys[usize::from(tally.index.0)];
        if tally.first_key.is_empty() {
            return Ok(());
        }
        if tally.first_key <= *last_key {
            return Err(sums.corruption(tally.index, DISORDER.0));
        }

        *last_key = tally.last_key;
        sums.totals.merge(tally.totals);
        for (balance, part) in sums.balances.iter_mut().zip(tally.balances) {
            *balance = balance.wrapping_add(part);
        }
        Ok(())
    }

    /// Once everything is added: checks the indexes, and gives the hash that
    /// [`Tables::table_hash`](crate::Tables::table_hash) would, had the table this counter.
    pub fn table_hash(&self, table: TableId, counter: u64) -> Result<Digest, Corruption> {
        let sums = &self.tables[usize::from(table.0)];
        match sums.balances.iter().position(|&balance| balance != 0) {
            Some(index) => {
                Err(sums.corruption(IndexId(index as u16), "it does not match the rows"))
            }
            None => Ok(sums.totals.table_hash(&sums.plan.definition.name, counter)),
        }
    }
}

impl Sums {
    pub(crate) fn corruption(&self, index: IndexId, problem: &'static str) -> Corruption {
        let table = &self.plan.definition;
        Corruption {
            table: table.name.clone(),
            index: table.indexes[usize::from(index.0)].name.clone(),
            problem,
        }
    }
}
