//! What a command says when it cannot tell whether a write ran: that it may have, and how to repeat it safely.

use super::{Refusal, Request};

/// How the user of a command can repeat a write that may or may not have run.
pub(crate) enum Repeat {
    /// A second run of the command does nothing that the first has done.
    Freely,
    /// The command takes `--key`.
    ByKey,
    /// They should follow this advice first.
    After(String),
    /// The command advises them, since the write is one step of many.
    Unadvised,
}

impl Request {
    /// Adds the doubt and its remedy to a refusal that leaves a write's outcome unknown.
    pub(super) fn explain(&self, refusal: Refusal) -> Refusal {
        match self.advice().filter(|_| refusal.is_in_doubt()) {
            Some(advice) => refusal.after(&format!("the request may or may not have run{advice}")),
            None => refusal,
        }
    }

    /// The same for a plain refusal, which speaks only for the last attempt.
    pub(super) fn warn_of_earlier_attempt(&self, refusal: Refusal) -> Refusal {
        match self.advice() {
            Some(advice) => refusal.after(&format!(
                "an earlier attempt may or may not have run{advice}. The last was refused"
            )),
            None => refusal,
        }
    }

    /// A key that the command has drawn would be lost with its process.
    pub(super) fn advice_if_interrupted(&self) -> Option<String> {
        let advice = matches!(self.repeat, Some(Repeat::ByKey)).then(|| self.advice())??;
        Some(format!("the request may or may not have run{advice}"))
    }

    fn advice(&self) -> Option<String> {
        Some(match self.repeat.as_ref()? {
            Repeat::Freely => "; it is safe to run the command again".to_owned(),
            Repeat::ByKey => {
                let key = self.key.as_ref().expect("it was sent under a key");
                format!("; repeat it with --key {key}")
            }
            Repeat::After(advice) => format!("; {advice}"),
            Repeat::Unadvised => String::new(),
        })
    }
}
