//! What came of a call.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Position, Timestamp};

/// The reply to one attempt at a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It ran, now or at an earlier attempt.
    Ran(Outcome),
    /// It has not run and never will, whatever became of other attempts.
    NeverRuns(Error),
    /// This attempt did not reach the log. That says nothing of earlier ones.
    Refused(Error),
}

/// What a reducer did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// Where it ran.
    pub position: Position,
    /// Its packed return value, or why it was rolled back.
    pub result: Result<Bytes, Failure>,
}

/// Why a transaction was rolled back. Every copy finds the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// Who stopped it.
    pub kind: FailureKind,
    /// The reducer's own words, or ours.
    pub message: String,
}

/// The kinds of [`Failure`]. Their order is part of the protocol: add new ones last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FailureKind {
    /// The reducer returned an error: a game rule said no.
    Error,
    /// The reducer panicked.
    Panic,
    /// It did more work than its budget allows.
    OutOfBudget,
    /// Its calls nested too deeply.
    TooDeep,
    /// It wanted more memory than a call may have, or than the world's quota leaves.
    OutOfMemory,
    /// It broke a rule of WebAssembly or of the host's interface.
    Trap,
}

/// A line that a module logged, or that the world logged about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// The transaction that wrote it.
    pub position: Position,
    /// That transaction's assigned time.
    pub time: Timestamp,
    /// How much it matters.
    pub level: LogLevel,
    /// The reducer that was running.
    pub reducer: String,
    /// What it says.
    pub message: String,
}

/// How much a [`LogLine`] matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum LogLevel {
    Debug,
    Info,
    Warn,
    Error,
}
