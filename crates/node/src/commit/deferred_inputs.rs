//! Large inputs that the primary's log has had no room for yet.
//!
//! Each stays only while its gateway goes on repeating it. So they take no more memory than gateways allow
//! their callers, and a repeat is not logged after the receipt that would have known it has gone.

use std::collections::VecDeque;

use reprise_actor::{Proposal, Tuning};
use reprise_types::Moment;

use crate::limits::{HELD_INPUT_TIMEOUTS, MAX_HELD_INPUT_BYTES};

#[derive(Default)]
pub(crate) struct DeferredInputs(VecDeque<Waiting>);

struct Waiting {
    input: Proposal,
    bytes: usize,
    /// When it last came.
    asked_at: Moment,
}

impl DeferredInputs {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn clear(&mut self) {
        self.0.clear();
    }

    /// A repeat keeps the place that it has. One that would be too much is dropped.
    pub(crate) fn add(&mut self, input: Proposal, now: Moment) {
        let bytes = input.encoded_bytes();
        let total = bytes + self.0.iter().map(|it| it.bytes).sum::<usize>();
        let is_same = |it: &&mut Waiting| it.bytes == bytes && it.input == input;
        if let Some(earlier) = self.0.iter_mut().find(is_same) {
            earlier.asked_at = now;
        } else if self.is_empty() || total <= MAX_HELD_INPUT_BYTES {
            self.0.push_back(Waiting {
                input,
                bytes,
                asked_at: now,
            });
        }
    }

    pub(crate) fn expire(&mut self, tuning: &Tuning, now: Moment) {
        let timeout = tuning.request_timeout * HELD_INPUT_TIMEOUTS;
        self.0.retain(|it| now < it.asked_at + timeout);
    }

    /// The oldest, if its size fits.
    pub(crate) fn take_if(&mut self, fits: impl FnOnce(usize) -> bool) -> Option<Proposal> {
        self.0.pop_front_if(|it| fits(it.bytes)).map(|it| it.input)
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::input::Input;

    use super::*;

    #[test]
    fn an_input_keeps_its_place_while_it_is_repeated_and_goes_once_it_is_not() {
        let (mut deferred, tuning) = (DeferredInputs::default(), Tuning::default());
        let input = |number| Proposal::from(Input::Served(number));
        let mut now = Moment(0);
        (1..=3).for_each(|number| deferred.add(input(number), now));

        for _ in 0..10 {
            now = now + tuning.request_timeout;
            deferred.expire(&tuning, now);
            deferred.add(input(3), now);
            deferred.add(input(1), now);
        }

        let taken = Vec::from_iter(std::iter::from_fn(|| deferred.take_if(|_| true)));
        assert!(taken == [input(1), input(3)]);
    }
}
