//! What tells a world from every other that has had its name or its number.

use std::fmt;
use std::str::FromStr;

use crate::{Error, ErrorCode};

/// The random number that a world was given when it was created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorldNonce(pub u64);

impl WorldNonce {
    /// The HTTP header by which a request says which world it means.
    pub const HEADER: &str = "Reprise-Nonce";

    /// The refusal of a request that has no nonce, and would do this to a world whose name may have been used before.
    pub fn required_to(deed: &str) -> Error {
        ErrorCode::NonceRequired.because(format!(
            "an earlier world may have had this name, so to {deed}, say which world is meant: send the `nonce` \
             of its status as the {} header",
            Self::HEADER
        ))
    }
}

impl fmt::Display for WorldNonce {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

impl FromStr for WorldNonce {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let nonce = u64::from_str_radix(text, 16).ok().map(Self);
        (nonce.filter(|it| it.to_string() == text)).ok_or("a nonce is 16 hexadecimal digits")
    }
}
