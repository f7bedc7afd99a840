//! Clean reboots: the note that a stopping life leaves, and the heir that it is spent on.
//!
//! The peer that keeps a note need have no copy of the world, so here it is no machine. It never forgets, and may
//! answer at any time or never, which covers all that a real one can do.

use reprise_replication::rules;
use reprise_types::membership::{Configuration, Succession};

use crate::flaw::Flaw;
use crate::names::{Host, LifeId, MACHINES};
use crate::state::State;

/// What the keepers know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(crate) struct Notes {
    /// For each node, the life whose note has yet to be spent.
    kept: [Option<LifeId>; MACHINES],
    /// Lives that have ended, each with its heir, the latest first.
    spent: [Option<(LifeId, LifeId)>; 3],
}

impl State {
    /// The node logs a note, gives it to a peer and reboots. Its disk may be imaged while it is down.
    pub(crate) fn reboot_cleanly(&mut self, host: Host, is_imaged: bool) {
        self.flush(host);
        let life = self[host].life;
        self.notes.kept[life.name as usize] = Some(life);
        if is_imaged {
            self.take_image(host);
            self[host].image.has_note = true;
        }
        if self.has(Flaw::LifeOutlivesNote) {
            return self.restart(host);
        }
        self.reboot(host);
        self[host].claim = Some(life);
    }

    /// The keeper hears from a life that has found the note in its log.
    pub(crate) fn spend_note(&mut self, host: Host) -> Option<()> {
        let (ended, heir) = (self[host].claim.take()?, self[host].life);
        self.notes.kept[ended.name as usize].filter(|&it| it == ended)?;
        if !self.has(Flaw::NoteSpentTwice) {
            self.notes.kept[ended.name as usize] = None;
        }
        self.notes.spent.rotate_right(1);
        self.notes.spent[0] = Some((ended, heir));
        Some(())
    }

    /// The configuration that a copy counts in once it has heard of the heirs, if there are any.
    pub(crate) fn with_heirs(&self, host: Host) -> Option<Configuration> {
        self.notes.spent[0].filter(|_| !self.has(Flaw::HeirIgnored))?;
        Some(rules::with_heirs(
            self.configuration(host),
            &self.successions(),
        ))
    }

    pub(crate) fn successions(&self) -> Vec<Succession> {
        let succession = |(ended, heir): &(LifeId, LifeId)| Succession {
            ended: ended.life(),
            heir: heir.life().nonce,
        };
        self.notes.spent.iter().flatten().map(succession).collect()
    }
}
