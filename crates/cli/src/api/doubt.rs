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
    pub(crate) fn in_context(self, context: Option<String>) -> Self {
        Self { context, ..self }
    }

    /// Adds the doubt and its remedy to a refusal that leaves a write's outcome unknown.
    pub(super) fn explain(&self, refusal: Refusal) -> Refusal {
        match self.doubt().filter(|_| refusal.is_in_doubt()) {
            Some(doubt) => refusal.after(&doubt),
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
        matches!(self.repeat, Some(Repeat::ByKey)).then(|| self.doubt())?
    }

    fn doubt(&self) -> Option<String> {
        let (context, advice) = (self.context.as_ref(), self.advice()?);
        let context = context.map_or(String::new(), |it| format!("{it}: "));
        Some(format!(
            "{context}the request may or may not have run{advice}"
        ))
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
