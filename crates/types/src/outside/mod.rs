//! What passes between a world and everything beyond it: other worlds, and HTTP services.
//!
//! A reducer leaves a [`Request`] in its world's outbox. The primary delivers that after the commit,
//! and the [`Outcome`] comes back through the log. All of this is stored, so add variants last.

mod convert;
mod http;
mod log;

use serde::{Deserialize, Serialize};

pub use self::http::*;
pub use self::log::*;
use crate::{Bytes, Data, Field, Malformed, Reader, Type};

/// The most that one request may take, with its value, its type and any HTTP body.
pub const MAX_REQUEST_BYTES: usize = 64 << 10;
/// The most that the body of an HTTP response or of a webhook may take.
pub const MAX_BODY_BYTES: usize = 256 << 10;
/// The most secrets that one HTTP call may name. Each is opened for every attempt, and may be far longer than its name.
pub const MAX_CALL_SECRETS: usize = 8;
/// The longest name of a world or a host that a request may have.
pub const MAX_DESTINATION_BYTES: usize = 300;

/// The operations of the `outside` import.
pub mod operation {
    /// Gives the world's own name.
    pub const WORLD_NAME: u32 = 0;
    /// Gives the name of the world that sent the message, or that an outcome is from.
    pub const SENDER: u32 = 1;
    /// Gives the setting whose name is the argument.
    pub const SETTING: u32 = 2;
    /// Puts the argument, an encoded [`Request`](super::Request), in the outbox. It gives nothing, or why it cannot.
    pub const SEND: u32 = 3;
    /// Gives a [part](crate::Account::part) of the caller's account. The argument is its number, as a packed `u16`.
    pub const ACCOUNT: u32 = 16;
    /// Returns what the import `budget_left` does, in place of a length. An interpreter has the same imports
    /// whatever its script uses, so with that one, no script could be published before its revision.
    pub const BUDGET_LEFT: u32 = 17;
}

/// What a reducer asks to have sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Where it goes.
    pub target: Target,
    /// The sender's reducer that gets the outcome, if any does.
    pub then: Option<String>,
    /// The message. For an HTTP call, it is only kept for the `then` reducer.
    pub value: TypedValue,
}

impl Request {
    /// Fails if it is one that no node should be asked to deliver.
    pub fn check(&self) -> Result<(), String> {
        match &self.target {
            Target::Http(call) if call.secrets.len() > MAX_CALL_SECRETS => Err(format!(
                "a call may name at most {MAX_CALL_SECRETS} secrets"
            )),
            _ => self.value.check(),
        }
    }
}

/// Where a [`Request`] goes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// To a world of the same cluster.
    World {
        /// The world's name.
        name: String,
        /// Its message reducer.
        reducer: String,
    },
    /// To an HTTP service.
    Http(HttpRequest),
}

impl Target {
    /// The queue that it waits in: a world's name, or a URL as far as its path.
    pub fn destination(&self) -> &str {
        match self {
            Self::World { name, .. } => name,
            Self::Http(HttpRequest { url, .. }) => {
                let path = url.match_indices(['/', '?', '#']).nth(2);
                &url[..path.map_or(url.len(), |(start, _)| start)]
            }
        }
    }
}

impl std::fmt::Display for Target {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::World { reducer, .. } => write!(out, "{reducer:.64}"),
            Self::Http(call) => write!(out, "{:.16} {:.200}", call.method, call.url),
        }
    }
}

/// A packed value with its type, so that it can be read by another module than the one that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct TypedValue {
    pub ty: Type,
    pub packed: Bytes,
}

impl TypedValue {
    /// Packs a value.
    pub fn of<T: Data>(value: &T) -> Self {
        let (ty, packed) = (T::ty(), value.to_packed().into());
        Self { ty, packed }
    }
}

/// What became of a message, or with a [`Response`], of an HTTP call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome<T = ()> {
    /// The receiver's reducer committed, or the service answered, with whatever status.
    Delivered(T),
    /// It certainly had no effect and never will, so what it carried may be given back.
    Refused(String),
    /// It may or may not have had its effect.
    Unknown(String),
}

impl<T: Data> Data for Outcome<T> {
    fn ty() -> Type {
        Type::Enum(vec![
            Field::new("Delivered", T::ty()),
            Field::new("Refused", Type::String),
            Field::new("Unknown", Type::String),
        ])
    }

    fn pack(&self, out: &mut Vec<u8>) {
        out.push(match self {
            Self::Delivered(_) => 0,
            Self::Refused(_) => 1,
            Self::Unknown(_) => 2,
        });
        match self {
            Self::Delivered(value) => value.pack(out),
            Self::Refused(reason) | Self::Unknown(reason) => reason.pack(out),
        }
    }

    fn unpack(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        match reader.byte()? {
            0 => T::unpack(reader).map(Self::Delivered),
            1 => String::unpack(reader).map(Self::Refused),
            2 => String::unpack(reader).map(Self::Unknown),
            _ => Err(Malformed("an enum has no such variant")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_names_only_a_few_secrets() {
        let passes = |count| {
            let call = HttpRequest::get("https://pay.example");
            let target = Target::Http((0..count).fold(call, |it, _| it.secret_query("a", "b")));
            let (then, value) = (None, TypedValue::of(&0u8));
            Request {
                target,
                then,
                value,
            }
            .check()
            .is_ok()
        };

        assert!(passes(MAX_CALL_SECRETS) && !passes(MAX_CALL_SECRETS + 1));
    }
}
