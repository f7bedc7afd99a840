//! Moving the members of a group for the price of one.
//!
//! Under `owner IN (the members of (my party))` each player has another query. But those of one party are *kin*: their
//! outer subqueries have the same probes. When someone joins, one of them works out its new plain query, and the others take that.

use std::collections::BTreeMap;

use super::moving::Answers;
use crate::limits::{KIN_UPDATE_CHARGE, LEAST_KIN};
use crate::live::{FeedId, Feeds};

/// The feeds that have moved in a batch and may have kin, by the plain feeds that they left and their probes.
#[derive(Default)]
pub(super) struct Leaders(BTreeMap<(FeedId, Answers), Group>);

struct Group {
    /// The leader comes first.
    members: Vec<FeedId>,
    /// The idle work that it was charged.
    work: usize,
}

impl Leaders {
    pub(super) fn lead(&mut self, id: FeedId, old: FeedId, answers: Answers, work: usize) {
        let members = vec![id];
        (self.0.entry((old, answers))).or_insert(Group { members, work });
    }
}

impl Feeds {
    /// Holds the plain feed that one of a feed's kin has gone to from `old`, if any has.
    pub(super) fn follow_kin(
        &mut self,
        id: FeedId,
        old: FeedId,
        answers: &Answers,
        leaders: &mut Leaders,
    ) -> Option<FeedId> {
        let group = leaders.0.get_mut(&(old, answers.clone()))?;
        let leader = group.members[0];
        let plain = self.derived.bound.get(&leader)?.plain()?;
        let are_wanted = self.open.is_wanted(leader) && self.open.is_wanted(plain);
        if !are_wanted || !(self.open.get(id).query).has_template_of(&self.open.get(leader).query) {
            return None;
        }
        group.members.push(id);
        self.open.get_mut(plain).holders += 1;
        self.open.charge_updates(id, KIN_UPDATE_CHARGE);
        Some(plain)
    }

    /// Work that has served a whole group was not idle, and is no one member's.
    pub(super) fn share_out(&mut self, leaders: Leaders) {
        for Group { members, work } in leaders.0.into_values() {
            if members.len() >= LEAST_KIN {
                self.open.work_budget.refund(members[0], work);
                let share = work.div_ceil(members.len());
                (members.into_iter()).for_each(|id| self.open.charge_updates(id, share));
            }
        }
    }
}
