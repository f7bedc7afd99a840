//! A player on the Rust client. `players.ts` and `Players.cs` do the same on the other two.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use reprise_client::{Config, Core, Event, Verdict, ViewChange};
use reprise_types::input::Invocation;
use reprise_types::{Data, Moment, Sequence};

use super::{ARRIVAL, PURSES};
use crate::clock;
use crate::scenarios::other_clients::notes::{Kind, Note, Notes, unix_ms};
use crate::swarm::Bot;

const MEAN_GAP: Duration = Duration::from_millis(500);

pub(super) struct Player {
    config: Config,
    account: u32,
    random: SmallRng,
    /// `None` while it enters.
    due: Option<Moment>,
    /// Why it has no view, and since when.
    waiting: Option<(Kind, Moment)>,
    calls: BTreeMap<Sequence, Moment>,
    paid: i64,
}

impl Player {
    pub(super) fn new(config: Config, account: u32, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed ^ u64::from(account));
        Self {
            config,
            account,
            due: Some(clock::now() + ARRIVAL.mul_f64(random.random())),
            random,
            waiting: None,
            calls: BTreeMap::new(),
            paid: 0,
        }
    }

    fn plan_call(&mut self, after: Moment) {
        self.due = Some(after + MEAN_GAP.mul_f64(self.random.sample(Exp1)));
    }

    fn judge(&mut self, verdict: &Verdict, core: &Core) -> Kind {
        let table = core.cache().table("account");
        let own = table.and_then(|it| it.get::<(u32, i64)>(self.account).ok()?);
        match verdict {
            Verdict::Committed { .. } if own.is_some_and(|it| it.1 > self.paid) => {
                self.paid += 1;
                Kind::Committed
            }
            Verdict::Refused(_) => Kind::Refused,
            _ => Kind::Wrong,
        }
    }
}

impl Bot for Player {
    type Notes = Notes;

    fn due(&self) -> Option<Moment> {
        self.due
    }

    fn join(&mut self, now: Moment) -> Core {
        let mut core = Core::new(self.config.clone(), self.random.random(), now);
        let pair = [self.account, self.account ^ 1]
            .map(|it| format!("SELECT * FROM account WHERE id = {it}"));
        core.change_view(ViewChange::Replace(pair.into()));
        (self.due, self.waiting) = (None, Some((Kind::Entered, now)));
        core
    }

    fn act(&mut self, core: &mut Core, now: Moment) {
        let invocation = Invocation {
            reducer: "transfer".to_owned(),
            arguments: (PURSES + self.account, self.account, 1_i64)
                .to_packed()
                .into(),
        };
        self.calls.insert(core.call(invocation, None), now);
        self.plan_call(now);
    }

    fn observe(&mut self, event: Event, core: &mut Core, notes: &mut Notes, now: Moment) {
        let ended = match event {
            Event::Updated { .. } => self.waiting.take(),
            Event::Settled { call, verdict } => {
                (self.calls.remove(&call)).map(|at| (self.judge(&verdict, core), at))
            }
            Event::Disconnected(reason) => {
                let is_invited = reason.message.starts_with("moving to");
                let kind = if is_invited {
                    Kind::Invited
                } else {
                    Kind::Left
                };
                self.waiting.get_or_insert((kind, now));
                None
            }
            _ => None,
        };
        let Some((kind, began)) = ended else { return };
        if kind == Kind::Entered {
            self.plan_call(now);
        }
        let wait_ms = now.since(began).as_secs_f64() * 1000.0;
        notes.push(Note {
            kind,
            account: self.account,
            began: unix_ms() - wait_ms,
            wait_ms,
        });
    }

    fn is_settled(&self) -> bool {
        self.calls.is_empty()
    }
}
