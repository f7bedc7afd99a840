//! What a world has to say to another, for whoever carries it: a primary, or a test kit.

use reprise_types::outside::{Message, Parcel, Receipt, StreamId, Target};
use reprise_types::{Position, WorldId, wire};

use super::{Outgoing, Outside};
use crate::limits::{MAX_PARCEL_BYTES, MAX_PARCEL_MESSAGES};

impl Outside {
    /// The next messages for a world that come after one number, as far as another. They are all of
    /// one stream and for one history, so those of the next wait until these have been settled.
    pub fn parcel(
        &self,
        name: &str,
        (after, through): (u64, u64),
        position: Position,
    ) -> Option<Parcel> {
        let head = self.outbox.after(name, 0).next()?;
        let may_go = |it: &&Outgoing| {
            (it.stream, &it.bound_to) == (head.stream, &head.bound_to)
                && it.number <= through
                && self.outbox.is_intact(it)
        };
        let (mut messages, mut bytes) = (Vec::new(), 0);
        for it in self
            .outbox
            .after(name, after)
            .take(MAX_PARCEL_MESSAGES)
            .take_while(may_go)
        {
            let (Target::World { reducer, .. }, ..MAX_PARCEL_BYTES) = (&it.request.target, bytes)
            else {
                break;
            };
            bytes += wire::Size::of(&it.request).bytes;
            messages.push(Message {
                number: it.number,
                sent_at: it.sent_at,
                reducer: reducer.clone(),
                value: it.request.value.clone(),
            });
        }
        messages.first()?;
        Some(Parcel {
            from: self.address.clone(),
            position,
            to: head.bound_to.as_ref()?.nonce,
            stream: head.stream,
            acknowledged: head.number - 1,
            after,
            messages,
        })
    }

    /// The world whose timers have caused all the messages of one of its parcels, if there is one.
    pub fn timers_behind(&self, name: &str, parcel: &Parcel) -> Option<WorldId> {
        let cause = |it: &Message| self.outbox.get(name, it.number)?.timer_of;
        let first = cause(parcel.messages.first()?);
        first.filter(|_| parcel.messages.iter().all(|it| cause(it) == first))
    }

    /// What this world has done with a stream's messages.
    pub fn receipt(&self, stream: StreamId, position: Position) -> Option<Receipt> {
        let (from, outcomes) = (self.address.clone(), self.inboxes.outcomes(stream)?.clone());
        Some(Receipt {
            from,
            position,
            stream,
            outcomes,
        })
    }
}

impl Outgoing {
    /// What tells an HTTP service that two attempts are one call. It gives nothing of the stream away.
    pub fn idempotency_key(&self) -> String {
        let hash = reprise_sandbox::Module::hash_of(&wire::encode(&(self.stream, self.number)));
        format!(
            "{:032x}",
            u128::from_le_bytes(*hash.first_chunk().expect("a hash is 32 bytes"))
        )
    }
}
