//! The ways that the sandbox itself can fail, as distinct from a reducer failing inside it.

use reprise_types::Revision;

/// This machine could not do its part. Other copies may well have managed, so this is never an
/// outcome: the copy must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the host failed: {0}")]
pub struct HostFault(pub String);

/// Why a module was not loaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// What its author must fix. Every copy finds the same.
    #[error("{0}")]
    Invalid(String),
    /// Nothing is known to be wrong with the module.
    #[error(transparent)]
    Host(#[from] HostFault),
}

impl From<wasmtime::Error> for HostFault {
    fn from(error: wasmtime::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

impl From<String> for LoadError {
    fn from(problem: String) -> Self {
        Self::Invalid(problem)
    }
}

impl LoadError {
    pub(crate) fn unreadable() -> Self {
        let advice = "the module is not valid WebAssembly of a kind that Reprise runs; \
                      publish the `.wasm` file built for wasm32-unknown-unknown";
        Self::Invalid(advice.into())
    }
}

impl From<wasmparser::BinaryReaderError> for LoadError {
    fn from(_: wasmparser::BinaryReaderError) -> Self {
        Self::unreadable()
    }
}

impl From<wasm_encoder::reencode::Error> for LoadError {
    fn from(_: wasm_encoder::reencode::Error) -> Self {
        Self::unreadable()
    }
}

/// Refuses the module, with a formatted message, unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err($crate::LoadError::Invalid(format!($($message)*)));
        }
    };
}

pub(crate) use require;

impl HostFault {
    /// A world has gone on to rules that only a newer binary knows.
    pub fn unknown_revision(revision: Revision) -> Self {
        let newest = Revision::NEWEST;
        Self(format!(
            "the world is at revision {revision}, and this binary runs none beyond {newest}"
        ))
    }
}
