//! Who has been taking too much of the world's time, and so is barred from a reducer for a while.
//!
//! A budget bounds one call, but thousands may be in the log before the first is seen to loop. Only
//! the world can still stop those, so this is replicated state, kept in metered work and logged
//! time. Gateways are told of each [`Bar`], and then refuse such calls before they are logged.
//!
//! A costly call goes on two tabs: its caller's, and its crowd's. The first is far the smaller, so
//! one player is barred long before the others are. Identities are free, so newcomers are a crowd
//! of their own, and fresh guests can shut out no one but other newcomers. And when the regulars' tab
//! fills, those who have been filling it are barred first, so it takes a multitude to bar the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_types::probe::reached;
use reprise_types::ration::{Allowance, Ration};
use reprise_types::{Error, ErrorCode, Identity, Position, ReducerId, SessionId, Timestamp, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::clock::Clock;
use crate::limits::{LONG_WASTE_US, LONGEST_GREED, MODEST_CALLERS, NOTABLE_WORK_US, TAB_SWEEP};
use crate::{Cost, Output};

/// Who has a tab with a reducer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Party {
    /// One identity.
    Caller(Identity),
    /// Every session that is past its probation.
    Regulars,
    /// Every other session, and every request outside one.
    Newcomers,
    /// The reducer's timers, which wait and are never refused.
    Timers,
    /// The regulars who have lately taken more than a modest share. They have the regulars' debts,
    /// and half their credit.
    Greedy,
}

/// Why a party is barred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Its transactions finish, but take more than their share.
    Heavy,
    /// They use up their budget.
    Runaway,
    /// Its timers are far behind, and still make more.
    Breeding,
}

/// News that a party may not run a reducer for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bar {
    /// The transaction that was one too many.
    pub position: Position,
    /// Which reducer.
    pub reducer: ReducerId,
    /// Who is barred.
    pub party: Party,
    /// Why.
    pub cause: Cause,
    /// In the world's time.
    pub until: Timestamp,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tabs {
    ration: Option<Ration>,
    /// In place of the ration's.
    own_quota_bytes: Option<u64>,
    open: BTreeMap<ReducerId, BTreeMap<Party, Tab>>,
    sweep_at: Timestamp,
    /// The time on the latest batch, which may be behind the world's.
    last_stamp: Timestamp,
    /// A session's id is the position where it was opened, so two marks tell every session's age.
    last_regular: SessionId,
    next_regulars: (SessionId, Timestamp),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Tab {
    /// When each kind of debt will have been paid off.
    work_paid_at: Timestamp,
    waste_paid_at: Timestamp,
    /// The same at a modest share. Until then a caller is one of the [`Party::Greedy`].
    greedy_until: Timestamp,
    barred: Option<(Timestamp, Cause)>,
}

impl Party {
    /// Those that a call counts against. The owner is in no crowd, and so is barred by no one else.
    pub fn of_call(
        caller: Identity,
        session: Option<SessionId>,
        last_regular: SessionId,
    ) -> impl Iterator<Item = Self> {
        let crowd = match session.is_some_and(|session| session <= last_regular) {
            true => Self::Regulars,
            false => Self::Newcomers,
        };
        let crowd = (!caller.is_owner()).then_some(crowd);
        [Self::Caller(caller)].into_iter().chain(crowd)
    }

    fn with_greedy(self) -> impl Iterator<Item = Self> {
        let greedy = (self == Self::Regulars).then_some(Self::Greedy);
        [self].into_iter().chain(greedy)
    }

    /// What a caller is told when this party's bar stands in their way.
    pub fn refusal(self, reducer: &str, cause: Cause, wait: Duration) -> Error {
        let whose = match self {
            Self::Caller(_) | Self::Greedy => "your calls to",
            _ => "calls to",
        };
        let message = format!("{whose} `{reducer}` {}", cause.describe());
        let wait = wait.max(Duration::from_millis(1));
        ErrorCode::Throttled.because(message).retry_after(wait)
    }
}

impl Cause {
    /// Completes a sentence whose subject is some calls or timers.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Heavy => "have been taking too much of the world's time",
            Self::Runaway => "keep using up their budget",
            Self::Breeding => "are being set faster than they can fire",
        }
    }
}

impl Tabs {
    pub(crate) fn ration(&self) -> Option<Ration> {
        self.ration
    }

    pub(crate) fn set_ration(&mut self, ration: Ration) {
        self.ration = Some(ration);
    }

    pub(crate) fn quota_bytes(&self) -> Option<u64> {
        (self.own_quota_bytes).or(self.ration.as_ref().map(|ration| ration.quota_bytes))
    }

    pub(crate) fn set_quota(&mut self, bytes: Option<u64>) {
        self.own_quota_bytes = bytes;
    }

    pub(crate) fn last_regular(&self) -> SessionId {
        self.last_regular
    }

    /// A new module may be the cure, and numbers its reducers afresh.
    pub(crate) fn forgive(&mut self) {
        self.open.clear();
    }

    /// There are at most a few thousand tabs, since each stands for recent work, and usually none.
    pub(crate) fn hash(&self) -> u128 {
        (self.quota_bytes()).map_or(0, |_| xxh3_128(&wire::encode(self)))
    }

    /// Takes a batch's time, before the world does. After the cluster's clocks are put back, the
    /// world's time stands still until they catch up, and debts must still be paid meanwhile.
    pub(crate) fn on_stamp(&mut self, stamp: Timestamp, clock: &Clock) {
        let last = std::mem::replace(&mut self.last_stamp, stamp);
        let unseen = stamp.min(clock.time).since(last);
        if unseen.is_zero() {
            return;
        }
        self.sweep_at = self.sweep_at - unseen;
        self.next_regulars.1 = self.next_regulars.1 - unseen;
        for tab in self.open.values_mut().flat_map(BTreeMap::values_mut) {
            reached("world: a tab is paid while time stands still");
            tab.work_paid_at = tab.work_paid_at - unseen;
            tab.waste_paid_at = tab.waste_paid_at - unseen;
            tab.greedy_until = tab.greedy_until - unseen;
            tab.barred = tab.barred.map(|(until, cause)| (until - unseen, cause));
        }
    }

    /// Ends probations, and drops the tabs that have been paid.
    #[inline]
    pub(crate) fn keep_up(&mut self, clock: &Clock) {
        let Some(ration) = self.ration.as_ref().filter(|_| clock.time >= self.sweep_at) else {
            return;
        };
        self.sweep_at = clock.time + TAB_SWEEP;
        if clock.time >= self.next_regulars.1 {
            self.last_regular = self.next_regulars.0;
            self.next_regulars = (SessionId(clock.position.0), clock.time + ration.probation);
        }
        self.open.retain(|_, tabs| {
            tabs.retain(|_, tab| tab.paid_at() > clock.time);
            !tabs.is_empty()
        });
    }

    /// Until when, and why, the party was last barred.
    #[inline]
    pub(crate) fn bar(&self, reducer: ReducerId, party: Party) -> Option<(Timestamp, Cause)> {
        self.open.get(&reducer)?.get(&party)?.barred
    }

    /// The bar that stands in the way of a caller in these parties, and whose it is.
    #[inline]
    pub(crate) fn obstacle(
        &self,
        reducer: ReducerId,
        parties: impl Iterator<Item = Party>,
        now: Timestamp,
    ) -> Option<(Party, Timestamp, Cause)> {
        let tabs = self.open.get(&reducer)?;
        let mut is_greedy = false;
        parties.flat_map(Party::with_greedy).find_map(|party| {
            let tab = tabs.get(&party)?;
            is_greedy |= tab.greedy_until > now;
            let (until, cause) = tab.barred?;
            (until > now && (party != Party::Greedy || is_greedy)).then_some((party, until, cause))
        })
    }

    /// Puts a transaction that has just run on a party's tab.
    pub(crate) fn charge(
        &mut self,
        party: Party,
        cost: Cost,
        cause: Cause,
        clock: &Clock,
        out: &mut Output,
    ) {
        // What the owner loads on purpose is the owner's business.
        let is_exempt =
            matches!((party, cause), (Party::Caller(it), Cause::Heavy) if it.is_owner());
        let Some(ration) = self.ration.filter(|_| !is_exempt) else {
            return;
        };
        let tabs = self.open.entry(cost.reducer).or_default();
        for party in party.with_greedy() {
            let tab = tabs.entry(party).or_default();
            let until = tab.charge(party, cost.work_us, cause, &ration, clock.time);
            if until > clock.time {
                reached("world: a party is barred");
                tab.barred = Some((until, cause));
                out.bars.push(Bar {
                    position: clock.position,
                    reducer: cost.reducer,
                    party,
                    cause,
                    until,
                });
            }
        }
    }
}

impl Tab {
    fn paid_at(&self) -> Timestamp {
        (self.work_paid_at.max(self.waste_paid_at)).max(self.greedy_until)
    }

    /// Returns when the party will be within its allowance again.
    fn charge(
        &mut self,
        party: Party,
        work_us: u32,
        cause: Cause,
        ration: &Ration,
        now: Timestamp,
    ) -> Timestamp {
        let work_us = match (party, cause) {
            (Party::Caller(_), _) | (_, Cause::Heavy) => work_us,
            _ => weigh_waste(work_us, ration),
        };
        let (paid_at, owed_us, caller, crowd) = match cause {
            Cause::Heavy => (
                &mut self.work_paid_at,
                work_us - NOTABLE_WORK_US,
                ration.caller.work,
                ration.crowd.work,
            ),
            _ => (
                &mut self.waste_paid_at,
                work_us.max(NOTABLE_WORK_US),
                ration.caller.waste,
                ration.crowd.waste,
            ),
        };
        let (allowance, credit_us) = match party {
            Party::Caller(_) => {
                let greed = time_to_earn(crowd, owed_us) * MODEST_CALLERS;
                self.greedy_until = (now.max(self.greedy_until) + greed).min(now + LONGEST_GREED);
                (caller, caller.burst_us)
            }
            Party::Greedy => (crowd, crowd.burst_us / 2),
            // A crowd may owe one call more, so that no single call, however large, bars everyone.
            _ => (crowd, crowd.burst_us.saturating_add(work_us)),
        };
        *paid_at = now.max(*paid_at) + time_to_earn(allowance, owed_us);
        *paid_at - time_to_earn(allowance, credit_us)
    }
}

fn weigh_waste(work_us: u32, ration: &Ration) -> u32 {
    let long_us = work_us.saturating_sub(LONG_WASTE_US);
    (work_us - long_us).saturating_add(long_us.saturating_mul(ration.long_waste_weight.into()))
}

fn time_to_earn(allowance: Allowance, work_us: u32) -> Duration {
    Duration::from_micros(u64::from(work_us) * u64::from(allowance.one_in))
}
