//! Why a request was not carried out.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// An error for a client: a code for programs, and a message that says what to fix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    /// What kind of trouble it is.
    pub code: ErrorCode,
    /// For a person.
    pub message: String,
    /// When another attempt is worth making, if the server can tell.
    pub retry_after_ms: Option<u32>,
}

macro_rules! error_codes {
    ($($(#[$doc:meta])* $code:ident = $name:literal, $status:literal;)*) => {
        /// The kinds of [`Error`]. Their order is part of the protocol: add new ones last.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum ErrorCode {
            $($(#[$doc])* $code,)*
        }

        impl ErrorCode {
            /// How JSON spells it.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$code => $name,)*
                }
            }

            /// The code that JSON spells so.
            pub fn from_name(name: &str) -> Option<Self> {
                [$(Self::$code,)*].into_iter().find(|it| it.name() == name)
            }

            /// The HTTP status that goes with it.
            pub fn http_status(self) -> u16 {
                match self {
                    $(Self::$code => $status,)*
                }
            }
        }
    };
}

error_codes! {
    /// A frame or request could not be understood.
    Malformed = "malformed", 400;
    /// The client speaks another version of the protocol.
    UnsupportedVersion = "unsupported_version", 400;
    /// Something is over its limit.
    TooLarge = "too_large", 413;
    /// The token is missing or is not one of this cluster's.
    Unauthenticated = "unauthenticated", 401;
    /// The caller may not do this.
    Forbidden = "forbidden", 403;
    /// No world has that name, or nothing has been published to it.
    UnknownWorld = "unknown_world", 404;
    /// No reducer has that name.
    UnknownReducer = "unknown_reducer", 404;
    /// The arguments are not what the reducer takes.
    BadArguments = "bad_arguments", 400;
    /// The SQL is wrong, or outside the supported subset.
    BadQuery = "bad_query", 400;
    /// The query would read or return too much.
    QueryTooCostly = "query_too_costly", 400;
    /// The module cannot be published.
    BadModule = "bad_module", 400;
    /// The idempotency key was first used for a different call.
    KeyReused = "key_reused", 409;
    /// A later call of the session has run, or this one was withdrawn.
    Superseded = "superseded", 409;
    /// The session has ended, and its receipts are gone.
    SessionExpired = "session_expired", 410;
    /// The reducer ran and failed.
    ReducerFailed = "reducer_failed", 422;
    /// This caller or reducer has been too costly of late.
    Throttled = "throttled", 429;
    /// The world has more work than it can take.
    Overloaded = "overloaded", 503;
    /// This node cannot serve the world now; another may.
    Unavailable = "unavailable", 503;
    /// The client has not been reading what it was sent.
    TooSlow = "too_slow", 503;
    /// There is no room for the log.
    DiskFull = "disk_full", 503;
    /// No outcome came in time. The call may still run.
    Unknown = "unknown", 504;
    /// The HTTP API has no such method and path.
    UnknownPath = "unknown_path", 404;
    /// Never sent. It holds its place, since shipped clients know the later codes by number.
    Condemned = "condemned", 422;
    /// No node of that name has joined.
    UnknownNode = "unknown_node", 404;
    /// This node has no copy of the world. The `Location` header names one that has.
    Elsewhere = "elsewhere", 307;
    /// The world no longer has a table or a reducer as the client's bindings know it.
    OutdatedClient = "outdated_client", 409;
    /// An import would erase a change that has been made since its rows were exported.
    RowChanged = "row_changed", 409;
    /// The idempotency key is older than the world's receipts. This attempt did not run, but an earlier one may have.
    KeyExpired = "key_expired", 410;
    /// The request would destroy data, and does not say which of the worlds that have had its name it means.
    NonceRequired = "nonce_required", 428;
}

impl ErrorCode {
    /// An error of this kind.
    pub fn because(self, message: impl Into<String>) -> Error {
        Error {
            code: self,
            message: message.into(),
            retry_after_ms: None,
        }
    }

    /// Whether the same request might succeed later or elsewhere.
    pub fn is_transient(self) -> bool {
        matches!(self.http_status(), 429 | 503 | 504)
    }
}

impl Error {
    /// Adds a hint of when to try again.
    pub fn retry_after(mut self, wait: Duration) -> Self {
        self.retry_after_ms = Some(u32::try_from(wait.as_millis()).unwrap_or(u32::MAX));
        self
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} ({})",
            crate::Escaped(&self.message),
            self.code.name()
        )
    }
}

impl std::error::Error for Error {}
