//! Clients that give no minor version in their URL.
//!
//! A hand-written client may leave the version out, and so does every client library that is too old to
//! be supported. A node cannot tell the two apart. It serves both until it meets one of three cases that
//! such a library would get wrong, and then it closes the connection with a request to update.

use std::sync::Arc;

use reprise_types::input::{Claim, Invocation};
use reprise_types::protocol::{MINOR, Subscribe};
use reprise_types::{Error, ErrorCode};
use reprise_world::FormerReducers;

#[derive(Default)]
pub(super) struct Unversioned {
    /// If the client has resumed its session, the forms for which it may have packed calls earlier.
    former: Option<Arc<FormerReducers>>,
}

impl Unversioned {
    pub(super) fn of(minor: u32) -> Option<Self> {
        (minor < MINOR).then(Self::default)
    }

    pub(super) fn on_welcome(&mut self, claim: Claim, former: &Arc<FormerReducers>) {
        self.former = matches!(claim, Claim::Resume(_)).then(|| former.clone());
    }

    /// An old library sends a queued call as it was packed, even if the reducer has changed since.
    pub(super) fn check_call(&self, call: &Invocation) -> Result<(), Error> {
        match self.former.as_ref().is_some_and(|it| it.could_take(call)) {
            true => Err(must_update(
                "an upgrade has changed the reducer that it calls",
            )),
            false => Ok(()),
        }
    }

    /// An old library cannot read `Spoilt`, so its whole view would wait for the one query.
    pub(super) fn check_spoilt(change: &Subscribe, refusal: &Error) -> Result<(), Error> {
        match change.add.len() > 1 && refusal.code.is_transient() {
            true => Err(must_update("one of its live queries cannot be loaded")),
            false => Ok(()),
        }
    }

    /// An old library carries its queued calls into its next session, which may be in another world of
    /// the same name. So it is not invited to open one.
    pub(super) fn reason_to_close(error: Error) -> Error {
        match error.code {
            ErrorCode::SessionExpired => must_update("its session has expired"),
            _ => error,
        }
    }
}

fn must_update(cause: &str) -> Error {
    ErrorCode::UnsupportedVersion.because(format!(
        "update this client: it is too old to carry on now that {cause} (a hand-written client \
         must add `?minor={MINOR}` to its URL)"
    ))
}
