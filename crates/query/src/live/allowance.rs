//! A table's allowance of comparisons that are made on every change, and who gives way when it is full.

use reprise_types::{Error, ErrorCode};
use rustc_hash::{FxHashMap, FxHashSet};

use super::watchers::Account;
use super::{FeedChanges, FeedId, Feeds, LiveQuery, Watcher};
use crate::limits::{MAX_READER_UNINDEXED, MAX_UNINDEXED_COMPARISONS, MODEST_UNINDEXED};

/// A comparison is shared among its watchers in this many parts.
const PARTS: usize = 1 << 20;

/// A feed that has some of the allowance.
struct Held {
    id: FeedId,
    comparisons: usize,
    /// Those who answer for them...
    parties: FxHashSet<Account>,
    /// ...and all who would lose a feed with it, which includes those whose feeds come to this one.
    audience: FxHashSet<Account>,
    is_guests: bool,
    is_administrators: bool,
}

impl Feeds {
    /// Names, as overrun, the feeds that have given way to others since the last batch. The next batch
    /// would, but it may be long in coming.
    pub fn take_displaced(&mut self) -> Option<FeedChanges> {
        (!self.overrun.is_empty()).then(|| {
            let mut changes = FeedChanges::default();
            self.name_overrun(&mut changes);
            changes
        })
    }

    /// The feeds that must give way for this one to fit.
    pub(super) fn find_room_for(
        &self,
        query: &LiveQuery,
        wanted: usize,
        payer: Option<Watcher>,
    ) -> Result<Vec<FeedId>, Error> {
        if wanted == 0 {
            return Ok(Vec::new());
        }
        let watched = self.tables.get(&query.table()).into_iter();
        let ids = watched.flat_map(|it| &it.unindexed).copied();
        let ids = Vec::from_iter(ids.filter(|&id| self.open.is_wanted(id)));
        let taken: usize = ids.iter().map(|&id| self.unindexed_comparisons(id)).sum();
        if taken + wanted <= MAX_UNINDEXED_COMPARISONS {
            return Ok(Vec::new());
        }
        let held = || Vec::from_iter(ids.iter().map(|&id| self.held(id)));
        // What others have taken, they may give back.
        let code = match wanted <= MAX_UNINDEXED_COMPARISONS {
            true => ErrorCode::Overloaded,
            false => ErrorCode::QueryTooCostly,
        };
        (payer.and_then(|it| displace(held(), it, wanted))).ok_or_else(|| {
            code.because(
                "this table has too many live queries that must be tried on every change; narrow \
                 each alternative of this one with =, IN or a range",
            )
        })
    }

    fn held(&self, id: FeedId) -> Held {
        let watchers_of = |id: FeedId| {
            let connections = self.open.get(id).watchers.keys();
            connections.filter_map(|&it| self.watcher(it))
        };
        let watchers = || self.audience(id).flat_map(watchers_of);
        // A follower that has comparisons of its own has been counted for those.
        let paid_for = |&it: &FeedId| it == id || self.unindexed_comparisons(it) == 0;
        let payers = self.audience(id).filter(paid_for).flat_map(watchers_of);
        Held {
            id,
            comparisons: self.unindexed_comparisons(id),
            parties: payers.map(|it| it.accounts()[0]).collect(),
            audience: watchers().map(|it| it.accounts()[0]).collect(),
            is_guests: watchers().all(|it| it.identity().is_guest()),
            is_administrators: watchers().any(|it| it.identity().is_owner()),
        }
    }
}

/// Takes from those who hold most, until there is room. No one loses anything unless that is enough.
fn displace(mut held: Vec<Held>, newcomer: Watcher, wanted: usize) -> Option<Vec<FeedId>> {
    let (party, is_guest) = (newcomer.accounts()[0], newcomer.identity().is_guest());
    let sum = |held: &[Held], test: &dyn Fn(&Held) -> bool| -> usize {
        let chosen = held.iter().filter(|it| test(it));
        chosen.map(|it| it.comparisons).sum()
    };
    let own = wanted + sum(&held, &|it| it.parties.contains(&party));
    if own > MAX_READER_UNINDEXED {
        return None;
    }
    let mut shares = FxHashMap::<Account, usize>::default();
    let share = |it: &Held| it.comparisons * PARTS / it.parties.len().max(1);
    for it in &held {
        (it.parties.iter()).for_each(|&party| *shares.entry(party).or_default() += share(it));
    }

    let mut displaced = Vec::new();
    while sum(&held, &|_| true) + wanted > MAX_UNINDEXED_COMPARISONS {
        let [others_have_most, guests_have_most] = [false, true]
            .map(|kind| sum(&held, &|it| it.is_guests == kind) > MAX_UNINDEXED_COMPARISONS / 2);
        // Guests and others each have a claim to half, and among themselves the modest stay.
        let claim = |(place, it): (usize, &Held)| {
            let held_by = |party| shares.get(party).copied().unwrap_or(0);
            let least = it.audience.iter().map(held_by).min()?;
            let holds_more = least > own.max(MODEST_UNINDEXED) * PARTS;
            let gives_way = match (is_guest, it.is_guests) {
                (false, true) => holds_more || guests_have_most,
                (true, false) => holds_more && others_have_most,
                _ => holds_more,
            };
            let is_first = it.is_guests == guests_have_most;
            let stays = it.is_administrators || it.audience.contains(&party);
            (gives_way && !stays).then_some((is_first, least, place))
        };
        let (.., place) = held.iter().enumerate().filter_map(claim).max()?;
        let gone = held.remove(place);
        (gone.parties.iter()).for_each(|&it| *shares.entry(it).or_default() -= share(&gone));
        displaced.push(gone.id);
    }
    Some(displaced)
}
