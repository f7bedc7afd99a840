//! Keeping a feed's totals, so that its rows are added up once, however many come to watch it.
//!
//! A feed counts how its totals have changed since it was opened. What they were then, its *base*, comes from whoever
//! learns it first: a load, which may be on another thread, or the lane that a watcher has come from. Only if someone
//! needs an update before then are the rows added up in the middle of a batch.

use std::sync::{Arc, OnceLock};

use reprise_store::Tables;
use reprise_types::protocol::delta::Operation;
use reprise_types::{Bytes, Error, probe};

use super::{Binding, Derived};
use crate::Budget;
use crate::limits::{PREFETCH_DISTANCE, TOTALS_UPDATE_CHARGE};
use crate::live::form::{Form, Tallies};
use crate::live::{FeedId, Feeds, LiveQuery};

#[derive(Clone)]
pub(super) struct RunningTotals {
    change: Tallies,
    /// What that was before this batch, if the batch has come to it.
    announced: Option<Tallies>,
    base: Arc<OnceLock<Tallies>>,
    /// A copy of that, once an update has needed it.
    known_base: Option<Tallies>,
    /// At least this many of the feed's holds are for views that are being loaded, until there is a base.
    loading_holds: usize,
    /// Whether it has ever changed without an update, since all its watchers were waiting for their loads.
    has_kept_quiet: bool,
}

/// Reads a feed's rows as they were when this was made.
pub struct Loader {
    query: LiveQuery,
    totals: Option<Box<RunningTotals>>,
}

impl RunningTotals {
    pub(super) fn new(form: &Form) -> Self {
        Self {
            change: form.zeros(),
            announced: None,
            base: Arc::default(),
            known_base: None,
            loading_holds: 0,
            has_kept_quiet: false,
        }
    }

    pub(super) fn get(&self) -> Option<Tallies> {
        Some(self.base.get()?.plus(&self.change))
    }

    pub(super) fn learn(&self, totals: &Tallies) {
        self.base.get_or_init(|| totals.minus(&self.change));
    }
}

impl Binding {
    fn totals(&self) -> &Form {
        self.template.plan.totals.as_ref().expect("it has totals")
    }
}

impl Derived {
    /// Starts to fetch what a change to a feed's totals reads.
    pub(super) fn prefetch_totals(&self, id: FeedId) {
        self.bound.prefetch(id);
        self.totals.prefetch(id);
    }
}

impl Loader {
    /// As [`LiveQuery::load`]. The tables must be those of its moment.
    pub fn load(&self, tables: &Tables, budget: &mut Budget) -> Result<Bytes, Error> {
        let Some((running, form)) = self.totals.as_ref().zip(self.query.totals()) else {
            return self.query.load(tables, budget);
        };
        let totals = running
            .get()
            .map_or_else(|| self.query.add_up(tables, budget), Ok);
        self.query.check_seal();
        let totals = totals.inspect(|it| running.learn(it))?;
        Ok(form.put(&totals)?.into())
    }
}

impl Feeds {
    /// For a hold that has just been taken for `query`. Its watcher must also be sent the
    /// [withheld totals](Self::withheld_totals), if a batch passes before the load ends.
    pub fn loader(&mut self, id: FeedId, query: &LiveQuery) -> Loader {
        let totals = query
            .totals()
            .and_then(|_| self.running_totals(id))
            .map(|it| {
                it.loading_holds += 1;
                Box::new(it.clone())
            });
        let query = query.clone();
        Loader { query, totals }
    }

    /// A `Put` of a loaded feed's totals, if they may have changed without one. It fails if a sum does not fit.
    pub fn withheld_totals(&self, id: FeedId) -> Option<Result<Vec<u8>, Error>> {
        let running = self
            .derived
            .totals
            .get(&id)
            .filter(|it| it.has_kept_quiet)?;
        probe::reached("query: totals change while they are loaded");
        Some(self.open.get(id).query.totals()?.put(&running.get()?))
    }

    pub(in crate::live) fn known_totals(&self, id: FeedId) -> Option<Tallies> {
        self.derived
            .totals
            .get(&id)
            .filter(|_| self.open.is_wanted(id))?
            .get()
    }

    /// Takes what another lane knew of a feed's totals, at the position that this one is at.
    pub(in crate::live) fn learn_totals(&mut self, id: FeedId, totals: &Tallies) {
        self.running_totals(id)
            .expect("it has totals")
            .learn(totals);
    }

    /// Its watchers are told at the end of the batch.
    pub(super) fn change_totals(&mut self, id: FeedId, change: impl FnOnce(&Form, &mut Tallies)) {
        let form = self.derived.bound[&id].totals();
        let running = (self.derived.totals).get_or_insert_with(id, || RunningTotals::new(form));
        if running.announced.is_none() {
            running.announced = Some(running.change.clone());
            self.derived.unannounced.push(id);
        }
        change(form, &mut running.change);
    }

    /// Sends the totals that this batch has changed, and gives up on a feed whose sum no longer fits.
    pub(super) fn announce_totals(&mut self, tables: &Tables) {
        let (ids, mut rows) = (
            std::mem::take(&mut self.derived.unannounced),
            Default::default(),
        );
        for (place, &id) in ids.iter().enumerate() {
            if let Some(&later) = ids.get(place + 2 * PREFETCH_DISTANCE) {
                self.derived.prefetch_totals(later);
            }
            if self.announce(id, tables, &mut rows).is_none() {
                self.open.give_up_on(id);
            }
        }
    }

    /// The rows are room to work in.
    fn announce(
        &mut self,
        id: FeedId,
        tables: &Tables,
        [old, new]: &mut [Vec<u8>; 2],
    ) -> Option<()> {
        let running = self.derived.totals.get_mut(&id)?;
        let announced = running.announced.take()?;
        if announced.has_numbers_of(&running.change) || !self.open.is_wanted(id) {
            return Some(());
        }
        if running.known_base.is_none() && !self.find_base(id, tables)? {
            return Some(());
        }
        let (running, form) = (&self.derived.totals[&id], self.derived.bound[&id].totals());
        let base = running.known_base.as_ref()?;
        form.pack(&base.plus(&running.change), new).ok()?;
        // Other totals may show as they did, though the rows behind them are more or fewer.
        if form.is_count() || form.pack(&base.plus(&announced), old).is_err() || old != new {
            self.outbox.send(Operation::Put(new), [id].iter());
            self.open.charge_updates(id, TOTALS_UPDATE_CHARGE);
        }
        Some(())
    }

    /// Says whether it has, which it need not if all of the feed's watchers are waiting for their loads.
    fn find_base(&mut self, id: FeedId, tables: &Tables) -> Option<bool> {
        let running = self.derived.totals.get_mut(&id)?;
        if running.base.get().is_none() {
            if running.loading_holds == self.open.get(id).holders {
                running.has_kept_quiet = true;
                return Some(false);
            }
            let query = self.query(id);
            let totals = self.work_for(&[id], |_, budget| query.add_up(tables, budget))?;
            self.derived.totals[&id].learn(&totals);
        }
        let running = self.derived.totals.get_mut(&id)?;
        running.known_base = running.base.get().cloned();
        Some(true)
    }

    fn running_totals(&mut self, id: FeedId) -> Option<&mut RunningTotals> {
        let form = self.open.get(id).query.totals()?;
        Some((self.derived.totals).get_or_insert_with(id, || RunningTotals::new(form)))
    }

    /// It is not known whose hold has been given back, so it is taken to be a loading one.
    pub(in crate::live) fn note_release(&mut self, id: FeedId) {
        if let Some(running) = self.derived.totals.get_mut(&id) {
            running.loading_holds = running.loading_holds.saturating_sub(1);
        }
    }
}
