//! Joins the primary's scheduler to the log: it notes where each admitted call was logged, so that
//! the executor's timing finds its way back.

use std::collections::VecDeque;
use std::time::Duration;

use reprise_actor::{CatalogVersion, Payer, Progress, Proposal, Report};
use reprise_types::input::{Action, Attempt, Input, Throttled};
use reprise_types::outside::Order;
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, Moment};
use reprise_world::attempt_of;

use super::delivery::Delivery;
use super::issued_tokens::may_log;
use crate::commit::scheduler::{Decision, Grant, Scheduler};
use crate::host::context::Context;
use crate::limits::{CALL_ENVELOPE_BYTES, MAX_SCHEDULED_LAG};

/// An input that is ready for the log.
pub(crate) type Ready = (Proposal, Option<Grant>);

/// One primary's scheduler. The next starts afresh, and the gateways repeat what was waiting.
pub(crate) struct Scheduling {
    pub epoch: Epoch,
    pub scheduler: Scheduler<Proposal>,
    /// By entry, and place in it.
    logged: VecDeque<((LogIndex, usize), Grant)>,
    catalog_version: CatalogVersion,
}

impl Scheduling {
    pub(crate) fn new(epoch: Epoch, context: &Context<'_>) -> Self {
        Self {
            epoch,
            scheduler: Scheduler::new(context.tuning().max_queue_wait),
            logged: VecDeque::new(),
            catalog_version: CatalogVersion::default(),
        }
    }

    /// Gives the input back if the scheduler does not take it.
    pub(crate) fn add(
        &mut self,
        proposal: Proposal,
        payer: Payer,
        bytes: usize,
        now: Moment,
    ) -> Option<Proposal> {
        let payer = match proposal.decoded() {
            Some(
                Input::Keyed(_) | Input::Dated(..) | Input::KeyedAs(..) | Input::KeyedNamed(..),
            ) => payer,
            _ => self.scheduler.recognise(payer, now),
        };
        if matches!(
            proposal.decoded(),
            Some(Input::Attach(_) | Input::AttachAs(..))
        ) {
            return self.scheduler.add_arrival(proposal, payer, bytes, now);
        }
        self.scheduler.add(proposal, payer, bytes, now)
    }

    pub(crate) fn decide(
        &mut self,
        ready: &mut VecDeque<Ready>,
        delivery: &Delivery,
        context: &mut Context<'_>,
    ) {
        let now = context.now();
        let lag = now.since(delivery.behind_since().unwrap_or(now));
        if let Some(alarm) = self.scheduler.poll(lag, now) {
            context.wake_after(alarm.since(now));
        }
        // A message that gets no turn is not refused. Its sender repeats it.
        let decisions = self.scheduler.decisions().filter(
            |it| !matches!(it, Decision::Refuse(proposal, ..) if matches!(proposal.decoded(), Some(Input::Outside(_)))),
        );
        ready.extend(decisions.map(|decision| match decision {
            Decision::Admit(input, grant) => (input, Some(grant)),
            Decision::Refuse(input, payer, wait) => {
                (input.map(|it| refusal(it, &payer, wait)), None)
            }
        }));
    }

    /// Encodes the inputs, but for any that has been corrupted or whose token may have been revoked. Returns the
    /// grants of those that are left.
    pub(crate) fn encode(
        &mut self,
        ready: impl ExactSizeIterator<Item = Ready>,
        context: &mut Context<'_>,
    ) -> (Vec<u8>, Vec<Option<Grant>>) {
        let mut encoded = Vec::with_capacity(ready.len() * CALL_ENVELOPE_BYTES);
        let mut grants = Vec::with_capacity(ready.len());
        for (proposal, grant) in ready {
            if !may_log(&proposal, context) {
                reached("node: an input has outwaited its token");
                self.on_proposed(vec![grant], None, context.now());
            } else if proposal.write_intact(&mut encoded) {
                grants.push(grant);
            } else {
                reached("node: a corrupted input is dropped");
                context.report(Report::CorruptInput {
                    world: context.world,
                });
                self.on_proposed(vec![grant], None, context.now());
            }
        }
        (encoded, grants)
    }

    /// The inputs with these grants are in `entry`, or have been lost.
    pub(crate) fn on_proposed(
        &mut self,
        grants: Vec<Option<Grant>>,
        entry: Option<LogIndex>,
        now: Moment,
    ) {
        for (place, grant) in grants.into_iter().enumerate() {
            match (grant, entry) {
                (Some(grant), Some(entry)) => self.logged.push_back(((entry, place), grant)),
                (Some(grant), None) => self.scheduler.settle(grant, None, now),
                (None, _) => {}
            }
        }
    }

    pub(crate) fn on_executed(&mut self, progress: &Progress, now: Moment) {
        let mut timings = progress.timings.iter().peekable();
        while let Some((at, grant)) = self.logged.pop_front_if(|(at, _)| at.0 <= progress.index) {
            while let Some(other) = timings.next_if(|it| it.0 < at) {
                self.scheduler.note_work(other.1, now);
            }
            let timing = timings.next_if(|it| it.0 == at).map(|it| it.1);
            self.scheduler.settle(grant, timing, now);
        }
        timings.for_each(|other| self.scheduler.note_work(other.1, now));
        for &(player, timing) in &progress.departures {
            self.scheduler.charge_departure(player, timing, now);
        }
        if std::mem::replace(&mut self.catalog_version, progress.catalog_version)
            != progress.catalog_version
        {
            self.scheduler.forgive(now);
        }
    }
}

/// Whether the executor is so far behind that whatever can wait should.
pub(crate) fn is_thread_behind(delivery: &Delivery, now: Moment) -> bool {
    (delivery.behind_since()).is_some_and(|it| now >= it + MAX_SCHEDULED_LAG)
}

/// What to log in place of an input that is refused. A withdrawal or a detach never is.
fn refusal(input: Input, payer: &Payer, wait: Duration) -> Input {
    let (attempt, reducer) = match input {
        Input::Call(mut call) => match call.invocation.take() {
            Some(invocation) => (Attempt::Call(call), invocation.name().to_owned()),
            None => return Input::Call(call),
        },
        Input::Keyed(ref keyed)
        | Input::Dated(ref keyed, _)
        | Input::KeyedAs(ref keyed, ..)
        | Input::KeyedNamed(ref keyed, ..) => match &keyed.action {
            Action::Invoke(_) | Action::Sent { .. } => {
                let reducer = keyed.action.invocation().map_or("", |it| it.name());
                (attempt_of(keyed), reducer.to_owned())
            }
            Action::Outside(Order::Deliver(reducer, ..) | Order::DeliverAt(reducer, ..)) => {
                (attempt_of(keyed), reducer.clone())
            }
            _ => return input,
        },
        Input::Attach(attach) | Input::AttachAs(attach, _) => {
            (Attempt::Attach(attach.origin), String::new())
        }
        input => return input,
    };
    Input::Throttled(Box::new(Throttled {
        attempt,
        caller: payer.caller,
        reducer,
        retry_after_ms: wait.as_millis().try_into().unwrap_or(u32::MAX),
    }))
}
