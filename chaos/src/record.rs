//! The record: all that passes from the recorder to the checker.
//!
//! It is a folder with the file `faults`, and a folder for each world with a file for each client.
//! A file is a run of [`Line`]s. One process writes them all, so one steady clock orders them.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Instant;

use anyhow::{Context, Result};
use reprise_types::{Bytes, Failure, Identity, wire};
use serde::{Deserialize, Serialize};

use crate::ledger::{GivenUp, Paid, Reading};
use crate::watch::Watch;

pub(crate) const FAULTS_FILE: &str = "faults";
pub(crate) const CARAVANS_FILE: &str = "caravans";
pub(crate) const MATCHES_FOLDER: &str = "matches";

/// The folder of a world's clients' files.
pub(crate) fn world_folder(number: usize) -> String {
    format!("world-{number}")
}

/// Microseconds since the recording began.
pub(crate) type Time = u64;

pub(crate) fn now() -> Time {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_micros() as Time
}

/// A note is timed before what it says was sent, and after what it says was received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Line {
    pub at: Time,
    pub note: Note,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Note {
    /// The first attempt at an act.
    Sent {
        tag: u64,
    },
    /// An answer that settles an act. A retry can bring another.
    Answered {
        tag: u64,
        answer: Answer,
    },
    /// The client has a session, as this player.
    Joined(Identity),
    Welcomed {
        asked: Time,
        position: u64,
    },
    View(View),
    Read(Read),
    /// The next packed deeds of the chain, from a query that ran at `position`.
    Deeds {
        position: u64,
        deeds: Vec<Bytes>,
    },
    /// The newest line that the module had logged.
    Logged {
        position: u64,
    },
    Status(Status),
    /// A node said something that the protocol does not allow.
    Nonsense(String),
    /// The test waited for something that was owed, and it came or did not.
    Awaited {
        what: String,
        since: Time,
        came: bool,
    },

    /// An episode of faults begins.
    Episode(String),
    /// From `since` until now, the node could not start a flush.
    Outage {
        node: usize,
        since: Time,
    },
    /// The node is about to start from an empty, old or damaged folder, or without its mark.
    Amnesia {
        node: usize,
    },
    /// A process ended: as it was told to, or else with this complaint.
    Ended {
        node: usize,
        complaint: Option<String>,
    },
    /// Two voters of a world, which is named by its folder's number, could not flush or had no seat.
    Blackout {
        world: usize,
        span: Range<Time>,
    },

    /// The world switched to another edition of the module.
    Upgraded {
        position: u64,
    },
    Restored(Restored),
    /// Why a step of a restore had to be tried again. It is only for whoever reads the record.
    Retried(String),
    /// A node answered a query with a token whose revocation had been acknowledged.
    TriedRevoked {
        node: usize,
        was_accepted: bool,
    },
    /// Whether the archive reached back to the world's beginning, with no gap, at the end of the run.
    Archived {
        is_whole: bool,
    },

    Paid(Paid),
    Reading(Reading),
    GivenUp(GivenUp),
    /// A guest asked for something that no player may have, and was answered.
    Intruded {
        what: String,
        was_let_in: bool,
    },
    Census(Census),
    MatchStay(MatchStay),
}

/// One party's stay in a match of a bank, in which it moves one coin, and repeats that call when it comes back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MatchStay {
    pub name: String,
    pub asked: Time,
    /// The coins that had been moved in the template when the match was asked for, and the most when it was announced.
    pub template_coins: (u64, u64),
    /// When each visit ended, and unless the match was unknown, its coins and the position of the call.
    pub visits: [(Time, Option<(u64, u64)>); 2],
}

/// What the worlds that traded hold at the end, and what their shop was sent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Census {
    /// The crates are numbered from 0 up to this.
    pub stocked: u64,
    pub crates: Vec<u64>,
    pub delivered: u64,
    /// What a world saw come twice or out of order.
    pub complaints: Vec<String>,
    /// The bodies that came under each idempotency key.
    pub orders: Vec<Vec<String>>,
    /// Each order's body and its outcome.
    pub answers: Vec<String>,
}

/// A world that was made from the archive, and what it was found to hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Restored {
    pub asked: Time,
    /// The position that was asked for, with the live world's hash there. A fork asks for none.
    pub wanted: Option<(u64, u128)>,
    pub position: u64,
    pub hash: u128,
    pub opened_at: u64,
    /// Of the queries that neither a timer nor a disconnect changes.
    pub prints: Vec<(Watch, u64)>,
    /// Its newest packed deeds, once its players have left and its alarms have rung.
    pub deeds: Vec<Bytes>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Answer {
    Committed {
        position: u64,
        digest: u64,
    },
    /// HTTP gives a failure's words and not its position.
    Failed {
        position: Option<u64>,
        failure: Option<Failure>,
    },
    NeverRuns,
}

/// A client's view after an update. Rows are kept as fingerprints, or a record would be gigabytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct View {
    pub position: u64,
    pub prints: Vec<(Watch, u64)>,
    /// Whose echoes the client listens to.
    pub shelf: u64,
    /// The tags of those that came with this update.
    pub echoes: Vec<u64>,
    /// The node said that this is a new start, with no events from before.
    pub is_reloaded: bool,
}

/// The answer to a one-off query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Read {
    pub asked: Time,
    /// The node whose own copy was asked for, if the query did not ask for the latest.
    pub local_to: Option<usize>,
    pub position: u64,
    pub watch: Watch,
    pub print: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Status {
    pub asked: Time,
    pub node: usize,
    pub role: Role,
    pub epoch: u64,
    pub position: u64,
    /// Of the state, and of the receipts.
    pub hashes: (u128, u128),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Role {
    Primary,
    Replica,
    Recovering,
    Stopped,
}

impl Answer {
    pub(crate) fn position(&self) -> Option<u64> {
        match self {
            Self::Committed { position, .. } => Some(*position),
            Self::Failed { position, .. } => *position,
            Self::NeverRuns => None,
        }
    }
}

/// Writes one file. A record with holes proves nothing, so failing to write ends the test.
pub(crate) struct Recorder(BufWriter<File>);

impl Recorder {
    pub(crate) fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path).with_context(|| format!("{}", path.display()))?;
        Ok(Self(BufWriter::new(file)))
    }

    pub(crate) fn note(&mut self, note: Note) {
        let line = wire::encode(&Line { at: now(), note });
        self.0.write_all(&line).expect("the record can be written");
    }

    pub(crate) fn awaited(&mut self, what: impl Into<String>, since: Time, came: bool) {
        let what = what.into();
        self.note(Note::Awaited { what, since, came });
    }
}

/// One file, held as it was written, since it is several times larger unpacked.
pub(crate) struct Log {
    pub name: String,
    pub bytes: Vec<u8>,
}

impl Log {
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let name = path.display().to_string();
        let bytes = fs::read(path).with_context(|| format!("cannot read {name}"))?;
        Ok(Self { name, bytes })
    }

    /// Bytes that cannot be read end the file with a line of nonsense, which fails the check.
    pub(crate) fn lines(&self) -> impl Iterator<Item = Line> {
        let mut rest = self.bytes.as_slice();
        std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| {
                wire::take(&mut rest).unwrap_or_else(|_| {
                    rest = &[];
                    let note = Note::Nonsense("the record is cut short".into());
                    Line { at: 0, note }
                })
            })
        })
    }
}
