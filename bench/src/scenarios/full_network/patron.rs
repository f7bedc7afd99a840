//! A player of the bank who calls twice a second, and watches the others of a small room and some scenery.
//!
//! Each call raises the player's balance to the time at which it was due, so that a watcher can tell its age.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use reprise_client::{Config, Core, Event, RowChange, Verdict, ViewChange};
use reprise_types::input::Invocation;
use reprise_types::{Data, Moment, Sequence};

use super::tally::{Account, Call, Tally};
use crate::swarm::Bot;

/// How many players watch each other.
pub(super) const ROOM: u32 = 4;
/// A player's account is paid from the one whose number is greater by this.
pub(super) const PURSES: u32 = 1_000_000;
pub(super) const OPENING_PURSE: i64 = 1 << 52;
/// The first of the accounts that everyone watches, and no one changes.
pub(super) const SCENERY: u32 = 2_000_000;
pub(super) const SCENERY_ROWS: u32 = 480;
const SCENERY_QUERIES: u32 = 48;
const MEAN_GAP: Duration = Duration::from_millis(500);

pub(super) struct Patron {
    config: Config,
    account: Account,
    random: SmallRng,
    arrives_at: Moment,
    /// `None` while it waits for its view.
    due: Option<Moment>,
    has_entered: bool,
    /// Since when it has had no node, if it had entered.
    left_at: Option<Moment>,
    /// When each was due, and its amount.
    calls: BTreeMap<Sequence, (Moment, i64)>,
    /// The sums of its calls that have committed, and of those that have or may.
    paid: i64,
    promised: i64,
}

fn range(from: u32, count: u32) -> String {
    let to = from + count;
    format!("SELECT * FROM account WHERE id >= {from} AND id < {to}")
}

/// The queries that every player has.
pub(super) fn scenery() -> impl Iterator<Item = String> {
    let rows = SCENERY_ROWS / SCENERY_QUERIES;
    (0..SCENERY_QUERIES).map(move |it| range(SCENERY + it * rows, rows))
}

impl Patron {
    pub(super) fn new(config: Config, account: Account, arrives_at: Moment, seed: u64) -> Self {
        Self {
            config,
            account,
            random: SmallRng::seed_from_u64(seed),
            arrives_at,
            due: Some(arrives_at),
            has_entered: false,
            left_at: None,
            calls: BTreeMap::new(),
            paid: 0,
            promised: 0,
        }
    }

    fn view(&self) -> ViewChange {
        let room = range(self.account.1 / ROOM * ROOM, ROOM);
        ViewChange::Replace(scenery().chain([room]).collect())
    }

    fn plan_next_call(&mut self, after: Moment) {
        self.due = Some(after + MEAN_GAP.mul_f64(self.random.sample(Exp1)));
    }

    fn on_settled(&mut self, call: Sequence, verdict: &Verdict, tally: &mut Tally, now: Moment) {
        let (due, amount) = self.calls.remove(&call).expect("the call was made");
        let is_committed = matches!(verdict, Verdict::Committed { .. });
        if is_committed {
            self.paid += amount;
            tally.payments.push((self.account, amount));
        } else {
            self.promised -= amount;
        }
        if !is_committed && !matches!(verdict, Verdict::Refused(_)) {
            tally.wrongs.push(format!("a sound transfer {verdict}"));
        }
        tally.calls.push(Call {
            due,
            answered_at: is_committed.then_some(now),
        });
    }

    /// Its view has every row, and every call that it has been told of.
    fn check_view(&self, core: &Core, tally: &mut Tally) {
        let table = core.cache().table("account");
        let own = table.and_then(|it| it.get::<(u32, i64)>(self.account.1).ok()?);
        let is_right = own.is_some_and(|it| (self.paid..=self.promised).contains(&it.1))
            && table.is_some_and(|it| it.len() == (SCENERY_ROWS + ROOM) as usize);
        if core.is_live() && !is_right {
            let paid = self.paid;
            (tally.wrongs).push(format!("a view has {own:?} after payments of {paid}"));
        }
    }

    fn on_updated(&self, core: &Core, tally: &mut Tally, now: Moment) {
        for (_, change) in core.cache().changes() {
            match change.unpack::<(u32, i64)>() {
                Ok(RowChange::Update { before, after }) if after.1 < before.1 => {
                    (tally.wrongs).push(format!("a view goes back from {before:?} to {after:?}"));
                }
                Ok(RowChange::Update { after, .. }) if after.0 != self.account.1 => {
                    tally.sightings.push(Call {
                        due: Moment(after.1),
                        answered_at: Some(now),
                    });
                }
                _ => {}
            }
        }
    }
}

impl Bot for Patron {
    type Notes = Tally;

    fn due(&self) -> Option<Moment> {
        self.due
    }

    fn join(&mut self, now: Moment) -> Core {
        let mut core = Core::new(self.config.clone(), self.random.random(), now);
        core.change_view(self.view());
        self.due = None;
        core
    }

    fn act(&mut self, core: &mut Core, now: Moment) {
        let due = self.due.unwrap_or(now);
        let amount = (due.0 - self.promised).max(1);
        self.promised += amount;
        let (_, id) = self.account;
        let invocation = Invocation {
            reducer: "transfer".to_owned(),
            arguments: (PURSES + id, id, amount).to_packed().into(),
        };
        (self.calls).insert(core.call(invocation, None), (due, amount));
        self.plan_next_call(due);
    }

    fn observe(&mut self, event: Event, core: &mut Core, tally: &mut Tally, now: Moment) {
        match event {
            Event::Connected { .. } => {
                let absence = self.left_at.take().map(|it| (self.account, it..now));
                tally.absences.extend(absence);
            }
            Event::Disconnected(error) if self.has_entered && self.left_at.is_none() => {
                self.left_at = Some(now);
                tally.moves.push((now, error.message));
            }
            Event::ViewChanged { result: Err(_), .. } => _ = core.change_view(self.view()),
            Event::ViewChanged { .. } if !self.has_entered => {
                self.has_entered = true;
                tally.entries.push(self.arrives_at..now);
                self.plan_next_call(now);
            }
            Event::Updated { .. } => self.on_updated(core, tally, now),
            Event::Settled { call, verdict } => {
                self.on_settled(call, &verdict, tally, now);
                self.check_view(core, tally);
            }
            Event::Closed(error) => {
                self.due = None;
                (tally.wrongs).extend(error.map(|error| format!("a client stopped: {error}")));
            }
            _ => {}
        }
    }

    fn is_settled(&self) -> bool {
        self.calls.is_empty()
    }
}
