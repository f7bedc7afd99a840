//! A whole world at one position: what a snapshot writes, and what it reads back.

use std::sync::Arc;

use reprise_sandbox::{HostFault, LoadError, Runtime};
use reprise_store::Tables;
use reprise_types::{Bytes, Malformed, Position, Revision, Timestamp, wire};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::game::{FormerReducers, FrozenRules, FrozenUpgrades, Game, Limits, Relapses, Trace};
use crate::inputs::known;
use crate::keys::Keys;
use crate::service::Service;
use crate::sessions::{Session, Sessions};
use crate::{Checksums, Hashes, World};

/// It shares its memory with the living world, and may be read on another thread.
#[derive(Clone)]
pub struct Frozen {
    /// Everything that is not below.
    pub header: Header,
    /// The module as it was published, or nothing. It seldom changes and may be large.
    pub module: Bytes,
    /// The game's tables.
    pub tables: Tables,
    /// The receipts of keyed requests, under a schema of their own.
    pub receipts: Tables,
}

/// The part of a [`Frozen`] world that is serialised whole. It grows with the number of sessions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// Where the world stood.
    pub position: Position,
    /// Its time there.
    pub time: Timestamp,
    /// Its revision there.
    pub revision: Revision,
    /// Its hashes there, which [`World::restore`] must arrive at too.
    pub hashes: Hashes,
    pub(crate) rules: FrozenRules,
    pub(crate) sessions: Vec<triomphe::Arc<Session>>,
    limits: Limits,
    pub(crate) upgrades: FrozenUpgrades,
    /// Only a header that has come straight from a living world has these.
    #[serde(skip)]
    pub checksums: Option<Checksums>,
    #[serde(skip)]
    additions: Additions,
}

/// What follows the rest of a header, unless that was written beside a log of format 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Additions {
    era: u64,
    cap_bytes: Option<u64>,
    upgrade_room: Option<crate::game::DraftRoom>,
    receipt_limit_bytes: u64,
    is_carrying: bool,
    session_offset: u64,
    service: Service,
    relapses: Relapses,
    former: Arc<FormerReducers>,
    allowance_bytes: u64,
    trace: Trace,
}

impl Header {
    /// As a snapshot holds it.
    pub fn encode(&self) -> Vec<u8> {
        // The format has a flag for each session here, which nothing uses. A node of the last release
        // takes a set flag as a reason for caution.
        let unused_flags = vec![true; self.sessions.len()];
        wire::encode(&(self, &self.additions, unused_flags))
    }

    /// Reads what [`encode`](Self::encode) wrote, in this release or an earlier one.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let mut header: Self = wire::take(&mut bytes)?;
        if !bytes.is_empty() {
            let unused_flags: Vec<bool>;
            (header.additions, unused_flags) = wire::decode(bytes)?;
            if unused_flags.len() != header.sessions.len() {
                return Err(Malformed("a header does not have a flag for each session"));
            }
        }
        Ok(header)
    }
}

/// Why a [`Frozen`] world could not be brought back.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// Its parts do not fit together.
    #[error("the frozen world is inconsistent: {0}")]
    Inconsistent(String),
    /// This machine failed.
    #[error(transparent)]
    Host(HostFault),
}

impl World {
    /// Copies no row or receipt: only a pointer for each table and each session. The tables
    /// are checkpoints, so a snapshot can tell what was written since an earlier one.
    pub fn freeze(&mut self) -> Frozen {
        let (header, module) = self.header();
        Frozen {
            header,
            module,
            tables: self.game.checkpoint(),
            receipts: self.keys.checkpoint(),
        }
    }

    /// All of a [`Frozen`] world but its tables.
    pub(crate) fn header(&self) -> (Header, Bytes) {
        let (rules, module) = self.game.freeze_rules();
        let mut header = Header {
            position: self.position(),
            time: self.time(),
            revision: self.revision(),
            hashes: self.hashes(),
            rules,
            sessions: Vec::new(),
            limits: self.game.limits.clone(),
            upgrades: self.game.upgrades.freeze(),
            checksums: None,
            additions: Additions {
                era: self.era(),
                cap_bytes: self.cap_bytes(),
                upgrade_room: self.game.upgrades.room(),
                receipt_limit_bytes: self.receipt_limit_bytes(),
                is_carrying: self.is_carrying,
                session_offset: self.clock.session_offset,
                service: self.service.clone(),
                relapses: self.game.relapses.clone(),
                former: self.game.former.clone(),
                allowance_bytes: self.game.limits.allowance_bytes,
                trace: self.game.trace,
            },
        };
        header.checksums = Some(Checksums::of(self, &header));
        header.sessions = self.sessions.freeze();
        (header, module)
    }

    /// Makes a world that is like the frozen one in every way. It may compile the module, and
    /// convert again the rows that an upgrade had converted.
    pub fn restore(runtime: Arc<Runtime>, frozen: Frozen) -> Result<Self, RestoreError> {
        let inconsistent = |problem: &str| RestoreError::Inconsistent(problem.into());
        let header = frozen.header;
        let revision = known(header.revision).map_err(RestoreError::Host)?;

        let game = Game::restore(runtime, header.rules, &frozen.module, frozen.tables);
        let game = game.and_then(|mut game| {
            game.limits = header.limits;
            game.restore_upgrades(header.upgrades, revision)?;
            Ok(game)
        });
        let mut world = Self {
            clock: Clock::at(header.position, header.time, revision),
            game: game.map_err(|error| match error {
                LoadError::Invalid(problem) => RestoreError::Inconsistent(problem),
                LoadError::Host(fault) => RestoreError::Host(fault),
            })?,
            sessions: Sessions::restore(header.sessions),
            keys: Keys::restore(frozen.receipts)
                .ok_or_else(|| inconsistent("the receipts have the wrong schema"))?,
            service: header.additions.service,
            is_carrying: header.additions.is_carrying,
        };
        world.game.relapses = header.additions.relapses;
        world.game.former = header.additions.former;
        world.game.limits.allowance_bytes = header.additions.allowance_bytes;
        world.game.trace = header.additions.trace;
        (world.game.upgrades).set_room(header.additions.upgrade_room);
        world.game.limits.receipt_limit_bytes = header.additions.receipt_limit_bytes;
        world.clock.era = header.additions.era;
        world.clock.session_offset = header.additions.session_offset;
        world.game.limits.cap_bytes = header.additions.cap_bytes;
        match world.hashes() == header.hashes {
            true => Ok(world),
            false => Err(inconsistent(
                "its hashes are not those that it was frozen with",
            )),
        }
    }
}
