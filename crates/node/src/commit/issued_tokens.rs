//! The primary's own check of an issued token, as it logs an input.
//!
//! The gateway checked the token, but an input may take any time to get its turn. So the primary needs a lease as a
//! gateway does: it logs a token's input only if its directory lists the token, and was current within
//! [`token_lease`](reprise_actor::Tuning::token_lease). A revocation is acknowledged once every such lease has run out.

use std::collections::VecDeque;

use reprise_actor::Proposal;
use reprise_actor::limits::RENEWALS_PER_LEASE;
use reprise_directory as directory;
use reprise_types::input::Input;
use reprise_types::probe::planted;
use reprise_types::{Identity, Moment};

use crate::host::context::Context;

/// The inputs that wait for a read of the directory, each with when it came. Its token may only be new, or the lease
/// have lapsed for want of use.
#[derive(Default)]
pub(crate) struct UncheckedInputs(Vec<(Moment, Proposal)>);

impl UncheckedInputs {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    /// Gives the input back, unless it must wait.
    #[inline]
    pub(crate) fn check(&mut self, input: Proposal, context: &mut Context<'_>) -> Option<Proposal> {
        let Some(holder) = holder(&input) else {
            return Some(input);
        };
        let renewal = context.tuning().token_lease / RENEWALS_PER_LEASE;
        let is_good = is_good(holder, context);
        if !is_good || !context.has_read_directory_within(renewal) {
            context.read_directory();
        }
        if is_good {
            return Some(input);
        }
        self.0.push((context.now(), input));
        context.wake_after(context.tuning().input_retry);
        None
    }

    /// Puts those that may now be logged before `inputs`. One whose repeat is due is dropped.
    pub(crate) fn release(&mut self, inputs: &mut VecDeque<Proposal>, context: &mut Context<'_>) {
        let checked = Vec::from_iter(self.0.extract_if(.., |it| may_log(&it.1, context)));
        (checked.into_iter().rev()).for_each(|(_, input)| inputs.push_front(input));

        let retry = context.tuning().input_retry;
        self.0.retain(|it| !context.has_come(it.0 + retry));
        // To ask gives the directory a turn, so if that asked in each of its turns, they would never end.
        if self.0.last().map(|it| it.0) > context.directory_read_at()
            && !context.awaits_directory_read()
        {
            context.read_directory();
        }
    }
}

#[inline]
pub(crate) fn may_log(input: &Proposal, context: &Context<'_>) -> bool {
    holder(input).is_none_or(|it| is_good(it, context))
}

fn is_good(holder: Identity, context: &Context<'_>) -> bool {
    context.has_read_directory_within(context.tuning().token_lease)
        && directory::is_granted(context.host.directory.tables(), holder)
        || planted("log-a-revoked-tokens-call")
}

/// The holder of the issued token that an input rests on. A session may end without one.
#[inline]
fn holder(input: &Proposal) -> Option<Identity> {
    let keyed = match input.decoded() {
        Some(Input::Detach { .. } | Input::Abandon(_)) => return None,
        decoded => decoded.and_then(Input::keyed),
    };
    let caller = (input.payer.map(|it| it.caller)).or(keyed.map(|it| it.caller));
    caller.filter(|it| it.administrator_number().is_some())
}
