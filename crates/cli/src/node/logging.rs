//! The form of a node's log, which goes to standard error.

use std::io;

#[derive(Clone, Copy, clap::ValueEnum)]
pub(super) enum LogFormat {
    /// A line for people
    Text,
    /// An object on each line, with `timestamp`, `level`, `message`, `event` and `world`
    Json,
}

impl LogFormat {
    pub(super) fn install(self) {
        let logger = tracing_subscriber::fmt().with_target(false);
        let logger = logger.with_writer(io::stderr).log_internal_errors(false);
        match self {
            Self::Text => logger.init(),
            Self::Json => logger.json().flatten_event(true).init(),
        }
    }
}
