//! Taking feeds to the plain queries that they now come to.
//!
//! Feeds that leave one plain feed, under one template and with the same probes, are a *group*, as a guild's members are.
//! One of them works out the new query for all.
//!
//! If all who hold a plain feed are moving, it moves where it stands with its largest group. The batch's rows have then been
//! matched as they were before it moved, and are matched as they are after it has. So only the rows that did not change
//! are left to read. Any other group changes over to another plain feed, and its batch is replayed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use reprise_types::{Error, ErrorCode, IndexId, probe};
use smallvec::SmallVec;

use super::moving::Walk;
use super::template::Plan;
use super::{Batch, End};
use crate::Budget;
use crate::limits::{FOLLOWING_CHARGE, LEAST_SHARING_GROUP};
use crate::live::batch::EarlierMatches;
use crate::live::probes::ProbeId;
use crate::live::query::OUTPUT;
use crate::live::replay::Replay;
use crate::live::{FeedId, Feeds, LiveQuery};
use crate::plan::Resolver;

/// A feed, after what tells its group: its plain feed, the number of its template, and the probes that its end is made of.
pub(super) type Mover = ((FeedId, u64, SmallVec<[ProbeId; 4]>), FeedId);

/// The feeds that have gone from one plain feed to another.
pub(super) struct Changeover {
    /// They hold the old one until the end, so that no id is used twice.
    ends: [FeedId; 2],
    /// The old one's, before the batch.
    query: LiveQuery,
    feeds: Vec<FeedId>,
}

/// A plain feed that some are leaving.
struct Origin {
    query: LiveQuery,
    /// How many those are, or none once it has moved.
    movers: usize,
}

impl Feeds {
    pub(super) fn regroup(
        &mut self,
        mut movers: Vec<Mover>,
        earlier: &mut EarlierMatches,
        batch: &Batch<'_>,
    ) -> Vec<Changeover> {
        movers.sort_unstable();
        let mut origins = BTreeMap::new();
        for run in movers.chunk_by(|left, right| left.0.0 == right.0.0) {
            let (id, movers) = (run[0].0.0, run.len());
            self.open.get(id).prefetch_contents();
            let query = self.query(id);
            origins.insert(id, Origin { query, movers });
        }
        let mut groups = Vec::from_iter(movers.chunk_by(|left, right| left.0 == right.0));
        groups.sort_by_key(|it| Reverse(it.len()));

        let (resolver, mut changeovers) = (Resolver::new(batch.tables, None), Vec::new());
        for group in groups {
            let old = group[0].0.0;
            let origin = origins.get_mut(&old).expect("it was entered");
            let may_shift =
                origin.query.link().is_none() && self.open.get(old).holders == origin.movers;
            if may_shift {
                self.match_earlier(origin.query.table(), batch.tables, batch.net, earlier);
            }
            let members = SmallVec::<[_; 4]>::from_iter(group.iter().map(|it| it.1));
            let lead = |place| {
                Some((
                    place,
                    self.lead(&members[place..], (old, may_shift), &resolver, batch)?,
                ))
            };
            match (0..members.len()).find_map(lead) {
                Some((_, None)) => origin.movers = 0,
                Some((leader, Some(new))) => {
                    let (ends, query) = ([old, new], origin.query.clone());
                    let feeds = self.go_over(&members[leader..], ends);
                    changeovers.push(Changeover { ends, query, feeds });
                }
                None => {}
            }
        }
        changeovers
    }

    /// Has the first of a group find its new plain feed and hold it, unless the old one moves.
    /// If that fails, the feed has been given up on.
    fn lead(
        &mut self,
        group: &[FeedId],
        (old, may_shift): (FeedId, bool),
        resolver: &Resolver<'_>,
        batch: &Batch<'_>,
    ) -> Option<Option<FeedId>> {
        self.silence();
        let (id, mut walk) = (group[0], Walk::new(group[0], resolver));
        let plan = self.derived.bound[&id].template.plan.clone();
        let idle = self.open.work_budget.idle_work(id);
        let new = self.work_for(&[id], |feeds, budget| {
            let plain = feeds.plain_of(&plan, &mut walk, budget)?;
            match may_shift && feeds.can_shift(old, &plain) {
                true => feeds
                    .move_plain(old, plain, &mut walk, batch, budget)
                    .map(|()| None),
                false => feeds.hold_plain(plain, &mut walk).map(Some),
            }
        });
        self.charge_for_binding(id, walk.charge());

        // Work that has served a whole group was not idle, and is no one member's.
        if new.is_some() && group.len() >= LEAST_SHARING_GROUP {
            let work = self.open.work_budget.idle_work(id).saturating_sub(idle);
            self.open.work_budget.refund(id, work);
            (group.iter()).for_each(|&it| self.open.charge_updates(it, work.div_ceil(group.len())));
        }
        let followers = group[1..].iter().take_while(|_| new.is_some());
        followers.for_each(|&it| self.open.charge_updates(it, FOLLOWING_CHARGE));
        new
    }

    /// Gives a plain feed another query, and sends it the rows that enter or leave without having changed.
    fn move_plain(
        &mut self,
        id: FeedId,
        query: LiveQuery,
        walk: &mut Walk<'_, '_>,
        batch: &Batch<'_>,
        budget: &mut Budget,
    ) -> Result<(), Error> {
        probe::reached("query: a plain query is moved where it stands");
        let (old, new) = (self.open.get(id).query.side(OUTPUT), query.side(OUTPUT));
        let (table_id, mut strips) = (new.table, [Vec::new(), Vec::new()]);
        for (rows, ends) in strips.iter_mut().zip([[old, new], [new, old]]) {
            if !query.is_on_events() {
                *rows = self
                    .derived
                    .routes
                    .read_except(ends, batch.tables, budget)?;
                // Each update is at least a byte.
                budget.spend_bytes(rows.len())?;
            }
        }
        walk.anchors += self.shift(id, query, walk.feed).ok_or_else(no_memory)?;

        let (table, mut key) = (batch.tables.schema().table(table_id), Vec::new());
        let holders = [(&[id][..], &[][..]), (&[], &[id])];
        for (rows, (had, have)) in strips.iter().zip(holders) {
            for row in rows {
                key.clear();
                table.write_key(&mut key, IndexId::PRIMARY, row.bytes);
                if batch.step_of(table_id, &key).is_none() {
                    self.outbox.send_moves(&key, Some(row.bytes), had, have);
                }
            }
        }
        Ok(())
    }

    /// The first of the group holds the new plain feed already. Returns those who have gone.
    fn go_over(&mut self, group: &[FeedId], [old, new]: [FeedId; 2]) -> Vec<FeedId> {
        self.open.get_mut(new).holders += group.len() - 1;
        for &id in group {
            self.open.get_mut(old).followers.remove(&id);
            self.follow_plain(id, new);
        }
        group.to_vec()
    }

    /// Sends the rows that differ, and lets go of the old plain feeds.
    pub(super) fn change_over(&mut self, changeovers: &[Changeover], replay: &mut Replay<'_>) {
        for Changeover { ends, query, feeds } in changeovers {
            if ends[0] == ends[1] || query.is_on_events() {
                continue;
            }
            probe::reached("query: a feed comes to another plain query");
            self.silence();
            let ids = Vec::from_iter(feeds.iter().copied().filter(|&it| self.open.is_wanted(it)));
            let new = self.query(ends[1]);
            self.derived.replayed.extend(&ids);
            self.work_for(&ids, |feeds, budget| {
                let (routes, outbox) = (&mut feeds.derived.routes, &mut feeds.outbox);
                replay.send_rows([query, &new], &ids, (routes, outbox), budget)
            });
        }
        for Changeover { ends, feeds, .. } in changeovers {
            for &id in feeds {
                // A feed cannot shed what it has cost by moving on.
                if self.open.get(ends[0]).holders == 1 {
                    self.open.work_budget.pass_charge(ends[0], id);
                }
                self.close(ends[0]);
            }
        }
    }

    pub(super) fn plain_of(
        &self,
        plan: &Plan,
        walk: &mut Walk<'_, '_>,
        budget: &mut Budget,
    ) -> Result<LiveQuery, Error> {
        walk.size += plan.sides().map(|it| it.size).sum::<usize>();
        let read = (&self.derived.probes, walk.resolver.tables());
        plan.plain(&self.derived.bound[&walk.feed].inputs, read, budget)
    }

    pub(super) fn hold_plain(
        &mut self,
        plain: LiveQuery,
        walk: &mut Walk<'_, '_>,
    ) -> Result<FeedId, Error> {
        let plain = self.hold(plain, walk.feed).ok_or_else(no_memory)?;
        let feed = self.open.get(plain);
        let anchors = feed.anchors.as_ref().filter(|_| feed.holders == 1);
        walk.anchors += anchors.map_or(0, |it| it.len());
        Ok(plain)
    }

    /// The feed has taken a hold on the plain one.
    pub(super) fn follow_plain(&mut self, id: FeedId, plain: FeedId) {
        self.open.get_mut(plain).followers.insert(id);
        self.derived.binding(id).end = Some(End::Plain(plain));
    }
}

fn no_memory() -> Error {
    ErrorCode::Throttled.because("a live query's watchers have no more memory")
}
