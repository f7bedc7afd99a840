//! An input on its way from a gateway to the primary's scheduler.
//!
//! It may wait long in memory, so it has a checksum from where it was made. The primary drops one that
//! does not match, and whoever wants it repeats it.

use std::borrow::Cow;
use std::net::IpAddr;

use reprise_limits::{Principal, ShareId};
use reprise_sandbox::DEFAULT_BUDGET_US;
use reprise_types::input::Input;
use reprise_types::probe::planted;
use reprise_types::{BatchDecoder, Identity, ReducerId, Schema, wire};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::xxh3_64;

/// The longest call that a proposal holds within itself. The whole is then two cache lines.
const SHORT_CALL_BYTES: usize = 70;

/// An input, and who pays for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    body: Body,
    /// With none, it is logged at once.
    pub payer: Option<Payer>,
    checksum: Checksum,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Body {
    Short(ShortCall),
    Decoded(Box<Input>),
}

/// An [`Input::Call`] as the log will have it. Nearly every input is one, so it is encoded only in its
/// gateway, and crosses threads and nodes without an allocation.
#[derive(Clone, Debug, PartialEq)]
struct ShortCall {
    length: u8,
    bytes: [u8; SHORT_CALL_BYTES],
}

/// Of an input's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Checksum([u8; 8]);

impl Checksum {
    fn of(encoded: &[u8]) -> Self {
        Self(xxh3_64(encoded).to_le_bytes())
    }
}

impl ShortCall {
    fn of(input: &Input) -> Option<Self> {
        let mut bytes = [0; SHORT_CALL_BYTES];
        let call = Some(input).filter(|it| matches!(it, Input::Call(_)))?;
        let length = wire::write_within(&mut bytes, call)? as u8;
        Some(Self { length, bytes })
    }

    /// Nothing, if the length has been corrupted.
    fn encoded(&self) -> &[u8] {
        self.bytes.get(..self.length.into()).unwrap_or_default()
    }
}

impl Serialize for ShortCall {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.encoded())
    }
}

impl<'a> Deserialize<'a> for ShortCall {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        let (encoded, mut bytes) = (<&[u8]>::deserialize(deserializer)?, [0; SHORT_CALL_BYTES]);
        let Some(room) = bytes.get_mut(..encoded.len()) else {
            return Err(de::Error::custom("the call is not a short one"));
        };
        room.copy_from_slice(encoded);
        let length = encoded.len() as u8;
        Ok(Self { length, bytes })
    }
}

impl Body {
    fn of(input: Input) -> Self {
        ShortCall::of(&input).map_or_else(|| Self::Decoded(Box::new(input)), Self::Short)
    }

    fn checksum(&self) -> Checksum {
        match self {
            Self::Short(call) => Checksum::of(call.encoded()),
            Self::Decoded(input) => Checksum::of(&wire::encode(input)),
        }
    }
}

impl Proposal {
    /// Gives a new input its checksum.
    pub fn new(input: Input, payer: Option<Payer>) -> Self {
        let body = Body::of(input);
        Self {
            checksum: body.checksum(),
            body,
            payer,
        }
    }

    /// The input, unless it is a short call. Those are the ones that it would take time to decode.
    #[inline]
    pub fn decoded(&self) -> Option<&Input> {
        match &self.body {
            Body::Short(_) => None,
            Body::Decoded(input) => Some(input),
        }
    }

    /// The input, unless it is too corrupted to be read.
    pub fn input(&self) -> Option<Cow<'_, Input>> {
        match &self.body {
            Body::Short(call) => wire::decode(call.encoded()).ok().map(Cow::Owned),
            Body::Decoded(input) => Some(Cow::Borrowed(input)),
        }
    }

    /// What the input takes in an entry.
    #[inline]
    pub fn encoded_bytes(&self) -> usize {
        match &self.body {
            Body::Short(call) => call.length.into(),
            Body::Decoded(input) => wire::Size::of(input).bytes,
        }
    }

    /// Whether the input is as it was made.
    pub fn is_intact(&self) -> bool {
        self.body.checksum() == self.checksum
    }

    /// Appends the input, if it comes out as it was made. Says whether it does.
    ///
    /// A short call must also be just one call, or a peer could have bytes logged that no copy can read.
    pub fn write_intact(&self, out: &mut Vec<u8>) -> bool {
        let start = out.len();
        match &self.body {
            Body::Short(call) if !BatchDecoder::is_call(call.encoded()) => return false,
            Body::Short(call) => out.extend_from_slice(call.encoded()),
            Body::Decoded(input) => wire::write(out, input),
        }
        let is_intact = Checksum::of(&out[start..]) == self.checksum || planted("trust-any-input");
        if !is_intact {
            out.truncate(start);
        }
        is_intact
    }

    /// Makes another input of this one. One that is not intact stays as it is, to be dropped.
    pub fn map(self, change: impl FnOnce(Input) -> Input) -> Self {
        match self.input().filter(|_| self.is_intact()) {
            Some(input) => Self::new(change(input.into_owned()), self.payer),
            None => self,
        }
    }

    /// For the simulator: lets `damage` change the input, and leaves the checksum as it was.
    pub fn corrupt<T>(&mut self, damage: impl FnOnce(&mut Input) -> T) -> Option<T> {
        let mut input = self.input()?.into_owned();
        let result = damage(&mut input);
        self.body = Body::of(input);
        Some(result)
    }
}

/// A repeat is the same proposal, whoever pays for it.
impl PartialEq for Proposal {
    fn eq(&self, other: &Self) -> bool {
        self.body == other.body
    }
}

impl From<Input> for Proposal {
    fn from(input: Input) -> Self {
        Self::new(input, None)
    }
}

impl Payer {
    /// For an input that runs no reducer. Only a guest's address counts.
    pub fn new(caller: Identity, address: Option<IpAddr>) -> Self {
        Self {
            caller,
            address: Principal::new(caller, address).address(),
            reducer: None,
            budget_us: 0,
        }
    }

    /// The account that the input waits in.
    pub fn share(&self) -> ShareId {
        self.address
            .map_or(ShareId::Identity(self.caller), ShareId::Address)
    }

    /// The same payer, for an input that runs this reducer.
    pub fn running(self, reducer: ReducerId, schema: &Schema) -> Self {
        Self {
            reducer: Some(reducer),
            budget_us: (schema.reducer(reducer).budget_us).unwrap_or(DEFAULT_BUDGET_US),
            ..self
        }
    }

    /// Has this payer pay for the input.
    pub fn propose(self, input: Input) -> Proposal {
        Proposal::new(input, Some(self))
    }
}

/// Who pays for an input, and for what. Its gateway says, since the log does not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Payer {
    pub caller: Identity,
    /// Identities are free, so a guest who is new shares the account of their address.
    pub address: Option<IpAddr>,
    /// `None` is for an input that runs no reducer.
    pub reducer: Option<ReducerId>,
    /// The most metered work that the input can do.
    pub budget_us: u32,
}

#[cfg(test)]
mod tests {
    use reprise_types::input::{Call, Invocation};
    use reprise_types::{Sequence, SessionId};

    use super::*;

    fn call(argument_bytes: usize) -> Input {
        Input::Call(Call {
            session: SessionId(1 << 40),
            sequence: Sequence(300),
            after: Sequence(299),
            acknowledged: Sequence(7),
            invocation: Some(Invocation {
                reducer: "pay".to_owned(),
                arguments: vec![9; argument_bytes].into(),
            }),
        })
    }

    fn logged(proposal: &Proposal) -> Option<Vec<u8>> {
        let forwarded: Proposal = wire::decode(&wire::encode(proposal)).unwrap();
        let mut entry = Vec::new();
        let is_logged = forwarded.write_intact(&mut entry);
        assert_eq!(is_logged, !entry.is_empty());
        is_logged.then_some(entry)
    }

    #[test]
    fn an_input_of_any_length_is_logged_as_it_was_made() {
        for input in (0..2 * SHORT_CALL_BYTES).map(call).chain([Input::Tick]) {
            let (proposal, encoded) = (Proposal::from(input.clone()), wire::encode(&input));
            let is_short_call = input != Input::Tick && encoded.len() <= SHORT_CALL_BYTES;

            assert_eq!(proposal.decoded().is_none(), is_short_call);
            assert_eq!(proposal.input().as_deref(), Some(&input));
            assert_eq!(proposal.encoded_bytes(), encoded.len());
            assert_eq!(logged(&proposal), Some(encoded));
        }
    }

    #[test]
    fn a_short_call_in_which_any_bit_has_flipped_is_neither_logged_nor_given_a_new_checksum() {
        let length = wire::encode(&call(8)).len();
        for bit in 0..8 * (length + 1) {
            let mut proposal = Proposal::from(call(8));
            let Body::Short(short) = &mut proposal.body else {
                panic!("it is not short");
            };
            let byte = short.bytes[..length].get_mut(bit / 8);
            *byte.unwrap_or(&mut short.length) ^= 1 << (bit % 8);

            assert_eq!(logged(&proposal), None);
            assert_eq!(logged(&proposal.map(|it| it)), None);
        }
    }

    #[test]
    fn bytes_that_are_not_one_call_are_not_logged_whatever_their_checksum() {
        let one = wire::encode(&call(1));
        for bytes in [
            &one[1..],
            &one[..5],
            &one.repeat(2),
            &wire::encode(&Input::Tick),
        ] {
            let proposal = Proposal {
                body: Body::Short(wire::decode(&wire::encode(bytes)).unwrap()),
                payer: None,
                checksum: Checksum::of(bytes),
            };
            assert_eq!(logged(&proposal), None);
        }
    }
}
