//! The inputs whose repeats would be in vain, since a copy is still on its way to this node's executor.
//!
//! No wait is long enough to show that one is lost, since a link may be of any speed. But messages cross it in order.
//! So a replica sends a question behind what it has forwarded, and the primary answers with the end of its log.
//! Whatever has no result once this copy has run that far is lost, and its next repeat goes through.
//! Each large input is followed by itself. A gateway that has waited long for others has all of its own *traced*.

use std::collections::{BTreeMap, VecDeque};

use reprise_actor::{Effect, GatewayEvent, GatewayId, Proposal, ToGateway};
use reprise_types::input::Input;
use reprise_types::probe::reached;
use reprise_types::{Epoch, LogIndex, Moment, NodeId, wire};

use crate::host::context::Context;
use crate::limits::{LARGE_INPUT_BYTES, SCHEDULED_INPUT_QUEUE_WAITS};
use crate::peers::message::Message;
use crate::peers::reports::{Mark, Trace};

#[derive(Clone, Copy)]
enum Whereabouts {
    /// The question of this number, and any later one, goes behind it.
    Forwarded(u64),
    /// It waits for its turn in this primary's scheduler, and is not counted on beyond this moment.
    Scheduled(Moment),
    /// It is in the log up to here, if it ever will be.
    Within(LogIndex),
}

#[derive(Default)]
pub(crate) struct InFlightInputs {
    epoch: Epoch,
    inputs: BTreeMap<Mark, Whereabouts>,
    /// The same for the node's batch of news, in the directory's copy.
    batch: Option<Whereabouts>,
    /// The same for all that each gateway had proposed by some moment. `None` while some of that is still here.
    traces: BTreeMap<GatewayId, (Moment, Option<Whereabouts>)>,
    /// The number of the last question, and when the next is due.
    question: u64,
    ask_at: Moment,
    /// On the primary, each peer's last question, until the inputs that came before it have been dealt with.
    questions: BTreeMap<NodeId, u64>,
}

impl Mark {
    pub(crate) fn of(proposal: &Proposal) -> Option<Self> {
        let (mark, bytes) = match proposal.decoded()? {
            Input::Call(it) => (
                Self::Call(it.session, it.sequence),
                it.invocation.as_ref()?.arguments.len(),
            ),
            Input::Keyed(it)
            | Input::Dated(it, _)
            | Input::KeyedAs(it, ..)
            | Input::KeyedNamed(it, ..) => {
                (Self::Keyed(it.origin, it.key), wire::Size::of(it).bytes)
            }
            _ => return None,
        };
        (bytes > LARGE_INPUT_BYTES).then_some(mark)
    }
}

impl InFlightInputs {
    /// Forgets those that have had their chance. Another primary may have none of them.
    pub(crate) fn review(&mut self, epoch: Epoch, executed: LogIndex, context: &mut Context<'_>) {
        let (now, is_new) = (
            context.now(),
            std::mem::replace(&mut self.epoch, epoch) != epoch,
        );
        if is_new {
            self.inputs.clear();
            self.batch = None;
            self.questions.clear();
        }
        let is_under_way = |it: &Whereabouts| match *it {
            Whereabouts::Forwarded(_) => true,
            Whereabouts::Scheduled(until) => now < until,
            Whereabouts::Within(last) => executed < last,
        };
        self.inputs.retain(|_, it| is_under_way(it));
        self.batch = self.batch.filter(is_under_way);
        self.traces.retain(|&gateway, (asked_at, whereabouts)| {
            let is_over = whereabouts.is_some_and(|it| is_new || !is_under_way(&it));
            let news = GatewayEvent::Local(context.world, ToGateway::Traced(*asked_at));
            (context.effects).extend(is_over.then_some(Effect::Gateway(gateway, news)));
            !is_over
        });
    }

    /// A gateway asks again and again, and its first question stands until it has been answered.
    pub(crate) fn trace(&mut self, gateway: GatewayId, asked_at: Moment) {
        self.traces.entry(gateway).or_insert((asked_at, None));
    }

    /// No input is left here: all have been forwarded, or else this primary's log ends at `last`.
    /// Returns whether a trace was waiting for that.
    pub(crate) fn on_drained(&mut self, last: Option<LogIndex>) -> bool {
        let forwarded = Whereabouts::Forwarded(self.question + 1);
        let waiting = self.traces.values_mut().filter(|it| it.1.is_none());
        let begin = |it: &mut (_, _)| it.1 = Some(last.map_or(forwarded, Whereabouts::Within));
        waiting.map(begin).count() > 0
    }

    /// A session's calls run only in order. So if the first that it repeats may be lost, all after it are kept.
    pub(crate) fn drop_repeats(&self, inputs: &mut VecDeque<Proposal>) {
        if self.inputs.is_empty() {
            return;
        }
        let mut is_first_under_way = BTreeMap::new();
        inputs.retain(|proposal| {
            let mut is_needless =
                Mark::of(proposal).is_some_and(|it| self.inputs.contains_key(&it));
            if let Some(Input::Call(call)) = proposal.input().as_deref() {
                is_needless &= *is_first_under_way
                    .entry(call.session)
                    .or_insert(is_needless);
            }
            if is_needless {
                reached("node: an input that is under way is not repeated");
            }
            !is_needless
        });
    }

    pub(crate) fn on_forwarded(&mut self, mark: Mark) {
        (self.inputs).insert(mark, Whereabouts::Forwarded(self.question + 1));
    }

    pub(crate) fn on_scheduled(&mut self, mark: Mark, context: &Context<'_>) {
        let until = context.now() + context.tuning().max_queue_wait * SCHEDULED_INPUT_QUEUE_WAITS;
        self.inputs.insert(mark, Whereabouts::Scheduled(until));
    }

    /// The primary has logged it, or dropped it, and its log ends here.
    pub(crate) fn on_proposed(&mut self, mark: Mark, last: LogIndex) {
        self.inputs.insert(mark, Whereabouts::Within(last));
    }

    /// A batch has been forwarded, or else this primary has logged it and its log ends at `last`.
    pub(crate) fn on_batch(&mut self, last: Option<LogIndex>) {
        let forwarded = Whereabouts::Forwarded(self.question + 1);
        self.batch = Some(last.map_or(forwarded, Whereabouts::Within));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.inputs.is_empty() && self.batch.is_none() && self.traces.is_empty()
    }

    pub(crate) fn has_batch(&self) -> bool {
        self.batch.is_some()
    }

    pub(crate) fn ask(&mut self, primary: NodeId, context: &mut Context<'_>) {
        let is_unheard_of = |it: &Whereabouts| matches!(it, Whereabouts::Forwarded(_));
        let traces = self.traces.values().filter_map(|it| it.1.as_ref());
        let mut all = self.inputs.values().chain(&self.batch).chain(traces);
        if all.any(is_unheard_of) && context.has_come(self.ask_at) {
            self.question += 1;
            let lag = context
                .host
                .peers
                .lag(primary, context.world, context.now());
            self.ask_at = context
                .wake_after(context.tuning().peer_retry + lag.min(context.tuning().input_retry));
            context.send(primary, Message::Trace(self.question));
        }
    }

    pub(crate) fn on_question(&mut self, from: NodeId, question: u64) {
        self.questions.insert(from, question);
    }

    pub(crate) fn answer(&mut self, last: LogIndex, context: &mut Context<'_>) {
        for (peer, question) in std::mem::take(&mut self.questions) {
            let marks = self.inputs.iter();
            let scheduled = marks.filter(|(_, it)| matches!(it, Whereabouts::Scheduled(_)));
            let trace = Trace {
                question,
                epoch: self.epoch,
                last,
                scheduled: scheduled.map(|(&mark, _)| mark).collect(),
            };
            context.send(peer, Message::Traced(trace));
        }
    }

    pub(crate) fn on_answer(&mut self, trace: Trace) {
        let inputs =
            (self.inputs.iter_mut()).filter(|it| trace.scheduled.binary_search(it.0).is_err());
        let traces = self.traces.values_mut().filter_map(|it| it.1.as_mut());
        for whereabouts in inputs.map(|it| it.1).chain(&mut self.batch).chain(traces) {
            if matches!(*whereabouts, Whereabouts::Forwarded(first) if first <= trace.question)
                && trace.epoch == self.epoch
            {
                *whereabouts = Whereabouts::Within(trace.last);
            }
        }
    }
}
