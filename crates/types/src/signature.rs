//! What a call was packed for, so that no other module reads its arguments or gives its result.
//!
//! An [`Invocation`] carries its signature at the end of its reducer's name, as `pay@` and sixteen
//! hexadecimal digits. No reducer can have such a name, so calls in older logs read as they did.

use serde::{Deserialize, Serialize};

use crate::input::Invocation;
use crate::{Error, ErrorCode, Reducer, Schema, Table, wire};

const MARK: char = '@';
const DIGITS: usize = 16;

/// A hash of [`Reducer::signature`]. It is in logs and receipts, so it can never be made otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(u64);

impl Signature {
    /// FNV-1a, of 64 bits. It reads the whole of the reducer's types, so it is worth keeping.
    pub fn of(reducer: &Reducer) -> Self {
        Self::of_bytes(reducer.signature().as_bytes())
    }

    /// The same for all that is declared of a table.
    pub fn of_table(table: &Table) -> Self {
        Self::of_bytes(&wire::encode(table))
    }

    fn of_bytes(bytes: &[u8]) -> Self {
        let mix = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        Self(bytes.iter().copied().fold(0xcbf2_9ce4_8422_2325, mix))
    }

    /// The refusal of a call that was packed for another signature than this reducer now has.
    pub fn misfit(reducer: &str) -> Error {
        ErrorCode::OutdatedClient.because(format!(
            "an upgrade has changed what `{reducer}` takes or returns since this call was made"
        ))
    }
}

impl Invocation {
    /// The same call, which runs only while its reducer has this signature.
    pub fn signed(mut self, signature: Signature) -> Self {
        let digit = |place| char::from_digit((signature.0 >> (4 * place)) as u32 & 15, 16);
        self.reducer.reserve_exact(1 + DIGITS);
        self.reducer.push(MARK);
        self.reducer.extend((0..DIGITS).rev().filter_map(digit));
        self
    }

    /// The reducer's name.
    #[inline]
    pub fn name(&self) -> &str {
        self.target().0
    }

    /// The reducer's name, and the signature that the call was packed for, if it says.
    #[inline]
    pub fn target(&self) -> (&str, Option<Signature>) {
        let signed = || {
            let end = self.reducer.len().checked_sub(1 + DIGITS)?;
            let (name, rest) = self.reducer.split_at_checked(end)?;
            let number = u64::from_str_radix(rest.strip_prefix(MARK)?, 16).ok()?;
            Some((name, Some(Signature(number))))
        };
        signed().unwrap_or((&self.reducer, None))
    }
}

impl Schema {
    /// Each reducer's, by its id.
    pub fn signatures(&self) -> Vec<Signature> {
        self.reducers.iter().map(Signature::of).collect()
    }

    /// The reducers that a later schema lacks, or has with other parameters or another result.
    pub fn reducers_changed_in<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = &'a str> {
        let is_changed = |old: &&Reducer| {
            let new = later.reducer_id(&old.name).map(|id| later.reducer(id));
            new.is_none_or(|new| new.signature() != old.signature())
        };
        (self.reducers.iter().filter(is_changed)).map(|it| it.name.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bytes, Field, Trigger, Type};

    #[test]
    fn a_signed_call_keeps_its_name_and_is_written_as_logs_have_it() {
        let signature = Signature::of(&Reducer {
            name: "pay".into(),
            trigger: Trigger::Anyone,
            parameters: vec![Field::new("payer", Type::U8)],
            returns: Type::I64,
            budget_us: None,
        });
        let (reducer, arguments) = ("pay".to_owned(), Bytes::new());
        let plain = Invocation { reducer, arguments };
        assert_eq!(plain.target(), ("pay", None));

        let signed = plain.signed(signature);

        assert_eq!(signed.target(), ("pay", Some(signature)));
        assert_eq!(signed.reducer, "pay@fac2c9e98fbea73b");
    }
}
