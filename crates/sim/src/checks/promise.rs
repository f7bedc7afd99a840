//! What can be found broken: the ten promises of the design, the fleet's, and what goes without saying.

use std::fmt;

macro_rules! promises {
    ($($name:ident = $label:literal, $wording:literal;)*) => {
        /// Something that must hold in every run.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Promise {
            $(#[doc = $wording] $name,)*
        }

        impl Promise {
            /// Its short name.
            pub fn label(self) -> &'static str {
                match self {
                    $(Self::$name => $label,)*
                }
            }

            fn wording(self) -> &'static str {
                match self {
                    $(Self::$name => $wording,)*
                }
            }
        }
    };
}

promises! {
    DurableFirst = "promise 1", "nothing is visible until it is durable on the primary and a replica";
    Survival = "promise 2", "acknowledged transactions survive";
    SerialOrder = "promise 3", "effects equal running the transactions one at a time in log order";
    SameHash = "promise 4", "every copy at a position has the same state hash";
    OnlyForward = "promise 5", "each client sees positions only increase";
    OnePrimary = "promise 6", "at most one primary accepts writes in an epoch";
    NoTrace = "promise 7", "a failed transaction leaves no trace";
    RunOnce = "promise 8", "a retried call runs at most once, and gets the first outcome";
    TrueViews = "promise 9", "a view equals its queries at one position, and includes a call's effects before its reply";
    CatchUpFirst = "promise 10", "a node with an old, empty or damaged disk catches up before it votes or answers";
    ThreeCopies = "three copies", "a new copy catches up before it votes, and no move leaves fewer than three";
    Upkeep = "upkeep", "repairs, drains and removals end";
    Spread = "spread", "a world's players end up spread over its voters, or on its primary if that gathers them";
    Revisions = "revisions", "a world goes on to a revision once every node can run it, and no other node runs it";
    SoundTime = "assigned time", "one wrong clock cannot throw a world's time far ahead";
    Revocation = "revocation", "a token works on every node from its issue, and on none after its revocation";
    Grants = "grants", "a token creates no more worlds than it was granted";
    Backup = "backups", "an archive restores a world to what it was";
    Messages = "messages", "a message runs once and in order, and an HTTP call has one key and one outcome";
    Progress = "liveness", "a cluster that is healthy enough makes progress";
    NoBreakdown = "no breakdown", "nothing panics or stops without a fault to excuse it";
    GameRules = "the game's rules", "the module's own invariants hold";
}

/// A broken promise, and the evidence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// What was found.
    pub detail: String,
}

/// A check passed, or a promise is broken.
pub type Checked<T = ()> = Result<T, Violation>;

impl Promise {
    /// A violation of this promise.
    pub fn broken(self, detail: impl Into<String>) -> Violation {
        Violation {
            promise: self,
            detail: detail.into(),
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (label, wording) = (self.promise.label(), self.promise.wording());
        write!(formatter, "{label} ({wording}): {:.1500}", self.detail)
    }
}

/// Returns a violation of the promise, with a formatted detail, unless the condition holds.
macro_rules! require {
    ($promise:expr, $condition:expr, $($detail:tt)+) => {
        if !$condition {
            return Err($promise.broken(format!($($detail)+)));
        }
    };
}
pub(crate) use require;
