//! Binding the members of a group afresh for the price of one.
//!
//! Under `owner IN (the members of (my party))` each player has another query. But once the inner
//! subquery has been resolved, those of one party are *kin*: they have the same. When someone joins, one of them is
//! bound afresh, and the others take what it has found.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use super::derived::Binding;
use super::triggers::TriggerId;
use super::{FeedId, Feeds, LiveQuery};
use crate::limits::{KIN_UPDATE_CHARGE, LEAST_KIN};

#[derive(Clone)]
pub(super) struct Kinship {
    /// The feed's query, with the subqueries of its subqueries resolved.
    pub(super) query: LiveQuery,
    /// Those of the inner subqueries, and those of the rest.
    pub(super) own: Vec<TriggerId>,
    pub(super) common: Vec<TriggerId>,
}

/// The feeds that have been bound afresh in a batch, and may have kin.
#[derive(Default)]
pub(super) struct Leaders {
    by_query: FxHashMap<LiveQuery, FeedId>,
    /// The idle work that each was charged, and those who have followed it.
    groups: BTreeMap<FeedId, (usize, Vec<FeedId>)>,
}

impl Feeds {
    /// Lets others follow a feed that has just been bound, for which it was charged `work`.
    pub(super) fn lead(&self, id: FeedId, work: usize, leaders: &mut Leaders) {
        if let Some(kinship) = &self.derived.bound[&id].kinship {
            leaders.by_query.insert(kinship.query.clone(), id);
            leaders.groups.insert(id, (work, vec![id]));
        }
    }

    /// Binds a feed as one of its kin has been, if it has one and its inner subqueries stand. Returns the
    /// plain feed.
    pub(super) fn follow_kin(
        &mut self,
        id: FeedId,
        fired: &BTreeSet<TriggerId>,
        leaders: &mut Leaders,
    ) -> Option<FeedId> {
        let ours = self.derived.bound[&id].kinship.as_ref()?;
        let leader = *leaders.by_query.get(&ours.query)?;
        let Binding { plain, kinship, .. } = &self.derived.bound[&leader];
        let are_wanted = [id, leader, *plain]
            .iter()
            .all(|&it| self.open.is_wanted(it));
        if !are_wanted || ours.own.iter().any(|it| fired.contains(it)) {
            return None;
        }
        let (plain, common) = (*plain, kinship.as_ref()?.common.clone());
        let kinship = Kinship {
            common,
            ..ours.clone()
        };

        (kinship.common.iter()).for_each(|&it| self.derived.triggers.share(id, it));
        self.open.get_mut(plain).holders += 1;
        let triggers = [&kinship.own[..], &kinship.common].concat();
        self.set_binding(id, plain, triggers, Some(kinship));
        leaders.groups.get_mut(&leader)?.1.push(id);
        self.open.charge_updates(id, KIN_UPDATE_CHARGE);
        Some(plain)
    }

    /// Work that has served a whole group was not idle, and is no one member's.
    pub(super) fn share_out(&mut self, leaders: Leaders) {
        for (leader, (work, group)) in leaders.groups {
            if group.len() >= LEAST_KIN {
                self.open.work_budget.refund(leader, work);
                let share = work.div_ceil(group.len());
                (group.into_iter()).for_each(|id| self.open.charge_updates(id, share));
            }
        }
    }
}
