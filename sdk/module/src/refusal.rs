//! The messages of typed errors, which [`type_names`](reprise_types::type_names) describes.

use reprise_types::type_names::write_refusal;

use crate::Error;
use crate::declarations::Declaration;

/// A node cuts a longer message, and with it the value.
const MAX_MESSAGE_BYTES: usize = 2048;

/// The error for one of an enum's variants. Its value, if it holds one, is given for people and packed.
#[track_caller]
pub fn refusal(family: &str, variant: &'static str, value: Option<(&str, &[u8])>) -> Error {
    let is_namesake = |it: &Declaration| matches!(*it, Declaration::Errors(other, names, _) if other != family && names.contains(&variant));
    let label = match inventory::iter::<Declaration>.into_iter().any(is_namesake) {
        true => format!("{family};"),
        false if value.is_none() => return Error::from(variant),
        false => String::new(),
    };
    let (shown, packed) = value.unwrap_or_default();
    let message = write_refusal(variant, &(label + shown), packed);
    assert!(
        message.len() <= MAX_MESSAGE_BYTES,
        "the value of `{family}::{variant}` takes {} bytes, and an error has room for about 900",
        packed.len()
    );
    Error::from(message)
}
