//! Finding the feeds that a row may concern, without letting a hidden row find any.
//!
//! Work that is done for a feed shows, in time and in who is given up on. If a hidden row found feeds
//! by their viewers' own conditions, that would tell them what is in it. So a feed stands behind a
//! *gate* for each way in which its rule can hold, and a row looks only behind the gates that it passes.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use foldhash::fast::FixedState;

use super::FeedId;
use super::anchor::Anchors;
use super::buckets::Buckets;
use super::ways::{Excluded, Way};
use crate::limits::{MAX_SHARERS_PER_VALUE, MAX_WIDE_GATES};
use crate::plan::{Filter, RowRef};

/// The feeds that want some of one table's rows.
pub(super) struct Matcher {
    /// Those that a hidden row can tell nothing.
    pub(super) direct: Buckets,
    /// Gates are numbered as feeds are, apart from them. The narrow ones come first, and then the wide.
    gate_ids: [HashMap<Filter, FeedId, FixedState>; 2],
    gates: Vec<Option<Gate>>,
    free: Vec<FeedId>,
    gates_by_anchor: Buckets,
    /// Each with the feeds behind it.
    wide_gates: BTreeMap<FeedId, BTreeSet<FeedId>>,
    /// Every row tries every wide gate, and a rule such as `owner <> :caller` would have one for each
    /// player. So these feeds share a gate for what their rules have in common, and have their own tried
    /// once they are found.
    sharers: BTreeMap<FeedId, Filter>,
    /// How many sharers rule out each value. That is all the work that a row with it can cause in vain,
    /// so it has a bound, however many guests there are.
    excluders: BTreeMap<Excluded, usize>,
}

struct Gate {
    filter: Filter,
    behind: Buckets,
}

impl Matcher {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            direct: Buckets::new(hasher.clone()),
            gates_by_anchor: Buckets::new(hasher.clone()),
            gate_ids: [(); 2].map(|()| HashMap::with_hasher(hasher.clone())),
            gates: Vec::new(),
            free: Vec::new(),
            wide_gates: BTreeMap::new(),
            sharers: BTreeMap::new(),
            excluders: BTreeMap::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.direct.is_empty() && self.gate_ids.iter().all(HashMap::is_empty)
    }

    /// Whether these anchors would leave few enough shapes for every row to be looked up under.
    pub(super) fn has_room_for(&self, anchors: &Anchors) -> bool {
        let common = common_parts(&anchors.ways).map_or(Vec::new(), |it| it.0);
        let ways = anchors.ways.iter().chain(&common);
        let ids = ways.filter_map(|way| self.gate_of(way));
        let mut buckets = ids.map(|id| &self.gate(id).behind).chain([&self.direct]);
        buckets.all(|it| it.has_room_for(anchors))
    }

    /// A feed without anchors is a candidate for every row.
    pub(super) fn insert(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        let ways = anchors.map_or(&[][..], |it| &it.ways);
        if ways.is_empty() {
            return self.direct.insert(feed, anchors);
        }
        let common = self.share_gates(feed, ways);
        for way in gated(ways, common.as_deref()) {
            let id = self.gate_of(way).unwrap_or_else(|| self.add_gate(way));
            if way.is_wide() {
                self.wide_gates.entry(id).or_default().insert(feed);
            }
            let gate = self.gates[id.place()].as_mut().expect("it is in use");
            gate.behind.insert(feed, anchors);
        }
    }

    /// Undoes an `insert` with the same arguments.
    pub(super) fn remove(&mut self, feed: FeedId, anchors: Option<&Anchors>) {
        let ways = anchors.map_or(&[][..], |it| &it.ways);
        if ways.is_empty() {
            return self.direct.remove(feed, anchors);
        }
        let common = self.stop_sharing(feed, ways);
        for way in gated(ways, common.as_deref()) {
            let id = self.gate_of(way).expect("it was inserted");
            if let Some(feeds) = self.wide_gates.get_mut(&id) {
                feeds.remove(&feed);
            }
            let is_emptied = |gate: &mut Gate| {
                gate.behind.remove(feed, anchors);
                gate.behind.is_empty()
            };
            if self.gates[id.place()].take_if(is_emptied).is_some() {
                self.gate_ids[usize::from(way.is_wide())].remove(&way.filter);
                self.gates_by_anchor.remove(id, way.anchors.as_ref());
                self.wide_gates.remove(&id);
                self.free.push(id);
            }
        }
    }

    /// Does both, and leaves alone what is the same.
    pub(super) fn replace(&mut self, feed: FeedId, old: Option<&Anchors>, new: Option<&Anchors>) {
        match (old, new) {
            (None, None) => {}
            (Some(old), Some(new)) if old.ways.is_empty() && new.ways.is_empty() => {
                self.direct.replace(feed, &old.groups, &new.groups);
            }
            _ => {
                self.remove(feed, old);
                self.insert(feed, new);
            }
        }
    }

    /// Every feed that might want `row`. Some may come more than once.
    #[inline]
    pub(super) fn candidates(&self, row: RowRef<'_>, mut visit: impl FnMut(FeedId)) {
        if self.sharers.is_empty() {
            return self.reach(row, visit);
        }
        self.reach(row, |feed| {
            if (self.sharers.get(&feed)).is_none_or(|rule| rule.accepts(row)) {
                visit(feed);
            }
        });
    }

    /// The same, and the sharers from which it is hidden.
    #[inline]
    fn reach(&self, row: RowRef<'_>, mut visit: impl FnMut(FeedId)) {
        self.direct.candidates(row, &mut visit);
        self.gates_by_anchor.candidates(row, |id| {
            let Gate { filter, behind } = self.gate(id);
            if filter.accepts(row) {
                behind.candidates(row, &mut visit);
            }
        });
    }

    /// If every row must try many gates, a feed to pay for each, and the comparisons that it makes. They
    /// are owed for any change, so they say nothing of what is in it.
    pub(super) fn gate_payers(&self) -> impl Iterator<Item = (FeedId, usize)> {
        let are_many = self.wide_gates.len() > MAX_WIDE_GATES;
        let gates = self.wide_gates.iter().take_while(move |_| are_many);
        gates.filter_map(|(&id, feeds)| Some((*feeds.first()?, self.gate(id).filter.comparisons())))
    }

    fn gate_of(&self, way: &Way) -> Option<FeedId> {
        let ids = &self.gate_ids[usize::from(way.is_wide())];
        ids.get(&way.filter).copied()
    }

    fn gate(&self, id: FeedId) -> &Gate {
        self.gates[id.place()].as_ref().expect("it is in use")
    }

    fn add_gate(&mut self, way: &Way) -> FeedId {
        let id = self.free.pop().unwrap_or_else(|| {
            self.gates.push(None);
            FeedId(self.gates.len() as u32 - 1)
        });
        self.gates[id.place()] = Some(Gate {
            filter: way.filter.clone(),
            behind: Buckets::new(self.gate_ids[0].hasher().clone()),
        });
        self.gate_ids[usize::from(way.is_wide())].insert(way.filter.clone(), id);
        self.gates_by_anchor.insert(id, way.anchors.as_ref());
        id
    }

    /// If the feed is to be a sharer, notes that, and returns what stands for its wide ways.
    fn share_gates(&mut self, feed: FeedId, ways: &[Way]) -> Option<Vec<Way>> {
        let is_new = |way: &Way| way.is_wide() && self.gate_of(way).is_none();
        if self.wide_gates.len() < MAX_WIDE_GATES || !ways.iter().any(is_new) {
            return None;
        }
        let (common, excluded) = common_parts(ways)?;
        let is_full = |it| self.excluders.get(it) == Some(&MAX_SHARERS_PER_VALUE);
        if excluded.iter().any(is_full) {
            return None;
        }
        for value in excluded {
            *self.excluders.entry(value).or_default() += 1;
        }
        let rule = Filter::Any(ways.iter().map(|way| way.filter.clone()).collect());
        self.sharers.insert(feed, rule);
        Some(common)
    }

    fn stop_sharing(&mut self, feed: FeedId, ways: &[Way]) -> Option<Vec<Way>> {
        self.sharers.remove(&feed)?;
        let (common, excluded) = common_parts(ways).expect("it had them before");
        for value in excluded {
            let count = self.excluders.get_mut(&value).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                self.excluders.remove(&value);
            }
        }
        Some(common)
    }
}

/// Those of the wide ways, and the values that they let through. Neither has repeats.
fn common_parts(ways: &[Way]) -> Option<(Vec<Way>, Vec<Excluded>)> {
    let (wide, mut excluded) = (ways.iter().filter(|way| way.is_wide()), Vec::new());
    let common = wide.map(|way| way.common_part(&mut excluded));
    let mut common: Vec<_> = common.collect::<Option<_>>()?;
    common.sort_unstable_by(|left, right| left.filter.cmp(&right.filter));
    common.dedup_by(|left, right| left.filter == right.filter);
    excluded.sort_unstable();
    excluded.dedup();
    Some((common, excluded))
}

/// The ways whose gates a feed stands behind.
fn gated<'a>(ways: &'a [Way], common: Option<&'a [Way]>) -> impl Iterator<Item = &'a Way> {
    let own = (ways.iter()).filter(move |way| common.is_none() || !way.is_wide());
    own.chain(common.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use reprise_types::{
        Field, Identity, Schema, Table, TableId, TableKind, Type, Value, Visibility,
    };

    use super::*;
    use crate::{Catalog, Feeds};

    const CLOAKED: u8 = 1;

    /// How many of a crowd's guesses a step at 7 reaches, and how many gates it tries.
    fn reached(rule: &str, crowd: u64, cloak: u8, owner: Identity) -> (usize, usize) {
        let columns = [
            ("x", Type::U8),
            ("cloak", Type::U8),
            ("owner", Type::Identity),
        ];
        let table = Table {
            name: "step".to_owned(),
            kind: TableKind::Events,
            visibility: Visibility::Rule(rule.to_owned()),
            columns: columns.map(|(name, ty)| Field::new(name, ty)).into(),
            indexes: Vec::new(),
            auto_increment: None,
        };
        let (tables, reducers) = (vec![table.clone()], Vec::new());
        let catalog = Catalog::new(Schema { tables, reducers }.into()).unwrap();
        let mut feeds = Feeds::default();
        for guest in 0..crowd {
            let guess = catalog.live(
                "SELECT * FROM step WHERE x = 7",
                Identity::guest(guest.into()),
            );
            feeds.open(guess.unwrap()).unwrap();
        }

        assert_eq!(feeds.audit(0, &mut { isize::MAX }), None);

        let (mut step, mut count) = (vec![7, cloak], 0);
        (Value::Identity(owner).pack(&Type::Identity, &mut step)).unwrap();
        let matcher = &feeds.tables[&TableId(0)].plain.twins[0];
        matcher.reach(RowRef::new(&table, &step), |_| count += 1);
        (count, matcher.wide_gates.len())
    }

    #[test]
    fn a_hidden_row_finds_no_feed_under_a_wide_rule_that_differs_for_each_player() {
        let rule = "cloak <> 1 AND owner <> :caller";
        let gates = MAX_WIDE_GATES + 1;
        assert_eq!(reached(rule, 5000, CLOAKED, Identity::OWNER), (0, gates));
        assert_eq!(reached(rule, 5000, 0, Identity::OWNER), (5000, gates));
    }

    #[test]
    fn a_row_that_the_rest_of_their_rules_hide_from_a_crowd_reaches_only_a_few_of_them() {
        let spy = Identity(7);
        let rule = format!("owner <> :caller AND owner <> 0x{:032x}", spy.0);
        assert_eq!(reached(&rule, 1000, 0, spy).0, MAX_SHARERS_PER_VALUE);
        assert_eq!(reached("owner > :caller", 1000, 0, Identity(0)).0, 0);
    }
}
