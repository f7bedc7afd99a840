//! A whole world at one position: what a snapshot writes, and what it reads back.

mod legacy;
mod sections;

use std::sync::Arc;

use reprise_sandbox::{HostFault, LoadError, Runtime};
use reprise_store::Tables;
use reprise_types::{Bytes, Malformed, Position, Revision, Timestamp, wire};
use serde::{Deserialize, Serialize};

use self::sections::Sections;
use crate::clock::Clock;
use crate::game::{FrozenRules, FrozenUpgrades, Game, Limits};
use crate::inputs::known;
use crate::keys::Keys;
use crate::sessions::{KeptAccount, Session, Sessions};
use crate::{Checksums, Hashes, World};

/// A header begins with this. It rises only if the fixed part changes, since new state goes in [`Sections`].
const HEADER_VERSION: u32 = 1;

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
    pub(crate) sections: Sections,
}

impl Header {
    /// As a snapshot holds it: its version, its fixed part, and its tagged sections.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::encode(&(HEADER_VERSION, self));
        let accounts = self
            .sessions
            .iter()
            .filter_map(|it| Some((it.id, it.account()?)));
        let sections = Sections {
            accounts: accounts.collect(),
            ..self.sections.clone()
        };
        sections.write(&mut bytes);
        bytes
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Malformed> {
        if wire::take::<u32>(&mut bytes)? != HEADER_VERSION {
            return Err(Malformed("its header is from a later release"));
        }
        let mut header: Self = wire::take(&mut bytes)?;
        header.sections = Sections::decode(bytes)?;
        Arc::make_mut(&mut header.sections.outside).lineage = header.sections.lineage;
        let accounts = std::mem::take(&mut header.sections.accounts);
        for session in &mut header.sessions {
            let account = accounts.get(&session.id).map(|it| KeptAccount::new(it));
            triomphe::Arc::make_mut(session).account = account;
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
        let ((mut header, module), mut tables) = (self.header(), self.game.checkpoint());
        if self.is_directory() {
            tables = reprise_directory::shrink(tables, self.revision());
            header.checksums = header.checksums.map(|it| it.with_tables(&tables, self));
        }
        Frozen {
            header,
            module,
            tables,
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
            sections: Sections {
                era: self.era(),
                cap_bytes: self.cap_bytes(),
                upgrade_room: self.game.upgrades.room(),
                receipt_limit_bytes: self.receipt_limit_bytes(),
                is_carrying: self.is_carrying,
                carried_accounts: self.carried_accounts.clone(),
                carried_unannounced: self.carried_unannounced.clone(),
                ancestors: self.ancestors.clone(),
                session_offset: self.clock.session_offset,
                accounts: Default::default(),
                service: self.service.clone(),
                relapses: self.game.relapses.clone(),
                // They may be large, so they have their own checksum and are added below.
                failed_timers: Arc::default(),
                outside: Arc::default(),
                lineage: self.game.outside.lineage,
                former: self.game.former.clone(),
                retired: self.game.retired.clone(),
                allowance_bytes: self.game.limits.allowance_bytes,
                trace: self.game.trace,
            },
        };
        header.checksums = Some(Checksums::of(self, &header));
        header.sessions = self.sessions.freeze();
        header.sections.failed_timers = self.game.failed_timers.clone();
        header.sections.outside = self.game.outside.clone();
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
            service: header.sections.service,
            is_carrying: header.sections.is_carrying,
            carried_accounts: header.sections.carried_accounts.clone(),
            carried_unannounced: header.sections.carried_unannounced.clone(),
            ancestors: header.sections.ancestors,
        };
        world.game.relapses = header.sections.relapses;
        world.game.failed_timers = Some(header.sections.failed_timers)
            .filter(|it| it.is_sound())
            .ok_or_else(|| inconsistent("its failed timers contradict their hashes"))?;
        world.game.former = header.sections.former;
        world.game.retired = header.sections.retired;
        world.game.outside = header.sections.outside;
        world.game.limits.allowance_bytes = header.sections.allowance_bytes;
        world.game.trace = header.sections.trace;
        (world.game.upgrades).set_room(header.sections.upgrade_room);
        world.game.limits.receipt_limit_bytes = header.sections.receipt_limit_bytes;
        world.clock.era = header.sections.era;
        world.clock.session_offset = header.sections.session_offset;
        world.game.limits.cap_bytes = header.sections.cap_bytes;
        match world.hashes() == header.hashes {
            true => Ok(world),
            false => Err(inconsistent(
                "its hashes are not those that it was frozen with",
            )),
        }
    }
}
