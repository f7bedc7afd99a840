//! How a reducer says no.

use std::borrow::Cow;
use std::fmt;

/// What a reducer returns. An error rolls its transaction back.
pub type Result<T = (), E = Error> = std::result::Result<T, E>;

/// A message for the caller. Text converts to one, so `.ok_or("no such vein")?` works.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error(Cow<'static, str>);

/// A write that was refused. It changed nothing, so the reducer may handle it and carry on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteError {
    /// Another row has the same primary key, or the same values in a unique index.
    Duplicate {
        /// The table's name.
        table: &'static str,
        /// The index's name, which for the primary key is `key`.
        index: &'static str,
    },
    /// There is no row to update.
    Missing {
        /// The table's name.
        table: &'static str,
    },
}

/// Returns an error, with a message formatted as by `format!`.
#[macro_export]
macro_rules! bail {
    ($($message:tt)+) => {
        return ::std::result::Result::Err(::std::format_args!($($message)+).into())
    };
}

/// Returns an error unless a condition holds. The message is formatted as by `format!`.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            $crate::bail!($($message)+);
        }
    };
}

impl Error {
    /// Takes the words of any other error: `text.parse().map_err(Error::new)?`.
    pub fn new(message: impl fmt::Display) -> Self {
        message.to_string().into()
    }

    /// What the caller will read.
    pub fn message(&self) -> &str {
        &self.0
    }
}

impl From<&'static str> for Error {
    fn from(message: &'static str) -> Self {
        Self(message.into())
    }
}

impl From<String> for Error {
    fn from(message: String) -> Self {
        Self(message.into())
    }
}

impl From<fmt::Arguments<'_>> for Error {
    fn from(message: fmt::Arguments<'_>) -> Self {
        (message.as_str()).map_or_else(|| Self::new(message), Self::from)
    }
}

impl From<WriteError> for Error {
    fn from(error: WriteError) -> Self {
        Self::new(error)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl fmt::Display for WriteError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Duplicate { table, index } => {
                write!(formatter, "`{table}` already has a row with that {index}")
            }
            Self::Missing { table } => write!(formatter, "`{table}` has no such row to update"),
        }
    }
}

impl std::error::Error for Error {}

impl std::error::Error for WriteError {}
