//! Decoding log entries with no allocation for each call.
//!
//! A busy world decodes tens of thousands of calls a second, and drops each a moment later. So a call's
//! arguments stay in its entry, and its reducer's name goes into the string of an earlier call.

use bytes::Bytes;

use crate::input::{Batch, Call, Input, Invocation};
use crate::{Malformed, Sequence, SessionId, seal, wire};

/// The strings that are kept between entries, and the most room that one of them may have.
const MAX_SPARE_NAMES: usize = 1024;
const MAX_SPARE_NAME_BYTES: usize = 64;
/// The first byte of an encoded [`Input::Call`].
const CALL: u8 = 0;

/// The fields of a [`Call`], as they lie in an entry.
type EncodedCall<'a> = (SessionId, [Sequence; 3], Option<(&'a str, &'a [u8])>);

/// Gives the same results as [`Batch::from_entry`].
#[derive(Default)]
pub struct BatchDecoder {
    /// Empty, and kept for its room.
    inputs: Vec<Input>,
    names: Vec<String>,
}

impl BatchDecoder {
    /// The batch shares the entry's memory.
    pub fn decode(&mut self, entry: &Bytes) -> Result<Batch, Malformed> {
        let mut rest = seal::contents(entry);
        let (time, seed, checks, count): (_, _, _, usize) = wire::take(&mut rest)?;
        let mut inputs = std::mem::take(&mut self.inputs);
        for _ in 0..count {
            match rest {
                [CALL, call @ ..] => {
                    rest = call;
                    let call = wire::take(&mut rest)?;
                    inputs.extend(std::iter::once_with(|| Input::Call(self.own(call, entry))));
                }
                _ => inputs.push(wire::take(&mut rest)?),
            }
        }
        crate::Reader::new(rest).finish()?;
        Ok(Batch {
            time,
            seed,
            checks,
            inputs,
        })
    }

    /// Whether these bytes are one [`Input::Call`], and nothing more.
    #[inline]
    pub fn is_call(encoded: &[u8]) -> bool {
        let Some((&CALL, mut rest)) = encoded.split_first() else {
            return false;
        };
        wire::take::<EncodedCall<'_>>(&mut rest).is_ok() && rest.is_empty()
    }

    /// Takes back a batch's inputs, so that later ones can use their memory.
    pub fn recycle(&mut self, mut inputs: Vec<Input>) {
        for input in &mut inputs {
            if let Input::Call(call) = input
                && let Some(Invocation { reducer, .. }) = &mut call.invocation
                && reducer.capacity() <= MAX_SPARE_NAME_BYTES
                && self.names.len() < MAX_SPARE_NAMES
            {
                self.names.push(std::mem::take(reducer));
            }
        }
        inputs.clear();
        inputs.shrink_to(MAX_SPARE_NAMES);
        self.inputs = inputs;
    }

    #[inline(always)]
    fn own(&mut self, call: EncodedCall<'_>, entry: &Bytes) -> Call {
        let (session, [sequence, after, acknowledged], invocation) = call;
        let invocation = invocation.map(|(name, arguments)| {
            let mut reducer = self.names.pop().unwrap_or_default();
            name.clone_into(&mut reducer);
            let arguments = entry.slice_ref(arguments);
            Invocation { reducer, arguments }
        });
        Call {
            session,
            sequence,
            after,
            acknowledged,
            invocation,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Timestamp;
    use crate::input::Check;

    fn input() -> impl Strategy<Value = Input> {
        let invocation = (".{0,70}", any::<Vec<u8>>()).prop_map(|(reducer, bytes)| Invocation {
            reducer,
            arguments: bytes.into(),
        });
        let call = (any::<[u64; 4]>(), prop::option::weighted(0.9, invocation));
        let call = call.prop_map(
            |([session, sequence, after, acknowledged], invocation)| Call {
                session: SessionId(session),
                sequence: Sequence(sequence),
                after: Sequence(after),
                acknowledged: Sequence(acknowledged),
                invocation,
            },
        );
        let other = prop_oneof![
            Just(Input::Tick),
            any::<u64>().prop_map(Input::DefaultQuota)
        ];
        prop_oneof![3 => call.prop_map(Input::Call), 1 => other]
    }

    /// An entry as it was written, and then with a byte changed, cut short, and made longer.
    fn entries() -> impl Strategy<Value = [Vec<u8>; 4]> {
        let inputs = prop::collection::vec(input(), 0..6);
        (inputs, any::<(i64, [u8; 16], usize, u8)>()).prop_map(
            |(inputs, (time, seed, at, byte))| {
                let mut batch = Batch::new(Timestamp(time), seed, inputs);
                batch.checks.resize(at % 2, Check::Round);
                let whole = wire::encode(&batch);
                let (mut changed, at) = (whole.clone(), at % whole.len());
                changed[at] = byte;
                let (shorter, longer) = (whole[..at].to_vec(), [&whole[..], &[byte]].concat());
                [whole, changed, shorter, longer]
            },
        )
    }

    proptest! {
        #[test]
        fn it_agrees_with_plain_decoding_whatever_it_has_decoded_before(
            entries in prop::collection::vec(entries(), 1..5)
        ) {
            let mut decoder = BatchDecoder::default();
            for entry in entries.concat().into_iter().map(Bytes::from) {
                let batch = decoder.decode(&entry);
                prop_assert_eq!(&batch, &wire::decode(&entry));
                batch.into_iter().for_each(|it| decoder.recycle(it.inputs));
            }
        }
    }
}
