//! Calls that know what their reducer returns.

use std::fmt;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use reprise_types::input::Invocation;
use reprise_types::type_names::read_refusal;
use reprise_types::{Data, Error, ErrorCode, Failure, FailureKind};

use crate::{Client, Verdict};

/// What generated reducers make their calls with.
#[derive(Clone, Debug)]
pub struct Caller {
    client: Client,
    timeout: Option<Duration>,
}

/// [`Data`], in a form that lets arguments of different types share a list.
pub trait Argument {
    /// Appends the packed form.
    fn append_to(&self, out: &mut Vec<u8>);
}

impl<T: Data> Argument for T {
    fn append_to(&self, out: &mut Vec<u8>) {
        self.pack(out);
    }
}

impl Caller {
    pub(super) fn new(client: Client, timeout: Option<Duration>) -> Self {
        Self { client, timeout }
    }

    /// Runs a reducer once.
    pub fn call<T>(&self, reducer: &str, arguments: &[&dyn Argument]) -> Call<T> {
        let mut packed = Vec::new();
        arguments.iter().for_each(|it| it.append_to(&mut packed));
        let invocation = Invocation {
            reducer: reducer.to_owned(),
            arguments: packed.into(),
        };
        Call {
            verdict: Box::pin(self.client.invoke(invocation, self.timeout)),
            returns: PhantomData,
        }
    }
}

/// A call that has been made, whether or not it is awaited. When it is done, its effects are in the
/// tables.
pub struct Call<T> {
    verdict: Pin<Box<dyn Future<Output = Verdict> + Send>>,
    returns: PhantomData<fn() -> T>,
}

impl<T: Data> Future for Call<T> {
    type Output = Result<T, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let unreadable = || ErrorCode::OutdatedClient.because("its result is of another type");
        (self.verdict.as_mut().poll(context)).map(|verdict| match verdict {
            // The core has held the reducer's signature against the bindings.
            Verdict::Committed { value, .. } => {
                T::from_packed(&value).map_err(|_| CallError::Unknown(unreadable()))
            }
            Verdict::Failed { failure, .. } => Err(CallError::Failed(failure)),
            Verdict::Refused(error) => Err(CallError::Refused(error)),
            Verdict::Unknown(error) => Err(CallError::Unknown(error)),
        })
    }
}

/// A call that is not known to have committed. [`Verdict`] says what each case promises.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallError {
    /// It ran once, and was rolled back.
    Failed(Failure),
    /// It has not run and never will.
    Refused(Error),
    /// It ran once or not at all.
    Unknown(Error),
}

impl CallError {
    /// For bindings: the value that the reducer failed with, if it failed with this variant of a `Refusal`.
    pub fn refusal<T: Data>(&self, variant: &str) -> Option<T> {
        match self {
            Self::Failed(Failure {
                kind: FailureKind::Error,
                message,
            }) => T::from_packed(&read_refusal(message, variant)?).ok(),
            _ => None,
        }
    }
}

impl fmt::Display for CallError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Failed(failure) => formatter.write_str(&failure.message),
            Self::Refused(error) => write!(formatter, "refused: {error}"),
            Self::Unknown(error) => write!(formatter, "outcome unknown: {error}"),
        }
    }
}

impl std::error::Error for CallError {}
