//! Logs. Every log that the search meets is a node of one shared tree, so that copying, hashing or
//! comparing one costs no more than a pointer does.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::OnceLock;

use reprise_replication::rules;
use reprise_types::membership::{Configuration, EntryId};
use reprise_types::{Epoch, LogIndex};

/// A whole log from its founding. Trimming hides a part of it, and removes nothing.
#[derive(Clone, Copy)]
pub(crate) struct Log(&'static Entry);

struct Entry {
    previous: Option<Log>,
    index: u8,
    epoch: u8,
    /// The last at or before this entry.
    configuration: &'static Configuration,
    first_successor: OnceLock<Log>,
    next_sibling: OnceLock<Log>,
}

impl Log {
    pub(crate) fn founded(configuration: Configuration) -> Self {
        Self::new(None, 0, Box::leak(Box::new(configuration)))
    }

    fn new(previous: Option<Log>, epoch: u8, configuration: &'static Configuration) -> Self {
        Self(Box::leak(Box::new(Entry {
            previous,
            index: previous.map_or(0, |log| log.len() + 1),
            epoch,
            configuration,
            first_successor: OnceLock::new(),
            next_sibling: OnceLock::new(),
        })))
    }

    /// This log and one more entry, which is a configuration or a write.
    pub(crate) fn appended(self, epoch: u8, change: Option<Configuration>) -> Self {
        let at = entry_id(epoch, self.len() + 1);
        let change = change.map(|change| Configuration { at, ..change });
        let wanted = change.as_ref().unwrap_or(self.configuration());
        let keep = || change.map_or(self.configuration(), |it| Box::leak(Box::new(it)));
        let mut slot = &self.0.first_successor;
        loop {
            let log = *slot.get_or_init(|| Self::new(Some(self), epoch, keep()));
            if log.epoch() == epoch && log.configuration() == wanted {
                return log;
            }
            slot = &log.0.next_sibling;
        }
    }

    pub(crate) fn len(self) -> u8 {
        self.0.index
    }

    /// The epoch of the last entry.
    pub(crate) fn epoch(self) -> u8 {
        self.0.epoch
    }

    pub(crate) fn last(self) -> EntryId {
        entry_id(self.epoch(), self.len())
    }

    /// The last configuration in it.
    pub(crate) fn configuration(self) -> &'static Configuration {
        self.0.configuration
    }

    /// The part that ends with its last configuration.
    pub(crate) fn to_configuration(self) -> Self {
        self.prefix(self.configuration().at.index.0 as u8)
    }

    /// Its configurations, from the last back to the first.
    pub(crate) fn configurations(self) -> impl Iterator<Item = &'static Configuration> {
        let earlier = |log: &Log| log.to_configuration().0.previous;
        std::iter::successors(Some(self), earlier).map(Self::configuration)
    }

    pub(crate) fn prefix(mut self, len: u8) -> Self {
        while let Some(previous) = self.0.previous.filter(|_| self.len() > len) {
            self = previous;
        }
        self
    }

    pub(crate) fn starts_with(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }
}

/// The model's epochs fit in a byte, so its eras are shorter than the product's.
pub(crate) const EPOCHS_PER_ERA: u8 = 32;

/// One of the model's epochs, as the product would number it.
pub(crate) fn epoch(number: u8) -> Epoch {
    let first = (0..number / EPOCHS_PER_ERA).fold(Epoch(0), |it, _| rules::next_era(it));
    Epoch(first.0 + u64::from(number % EPOCHS_PER_ERA))
}

pub(crate) fn entry_id(number: u8, index: u8) -> EntryId {
    EntryId {
        epoch: epoch(number),
        index: LogIndex(index.into()),
    }
}

impl PartialEq for Log {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.0, other.0)
    }
}

impl Hash for Log {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        std::ptr::hash(self.0, hasher);
    }
}

/// Each entry is shown as its epoch, followed by `J` if it is a joint configuration or `C` if another.
impl fmt::Debug for Log {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(previous) = self.0.previous else {
            return write!(formatter, "log");
        };
        let kind = match self.configuration() {
            it if it.at != self.last() => "",
            it if it.is_joint() => "J",
            _ => "C",
        };
        write!(formatter, "{previous:?} {}{kind}", self.epoch())
    }
}
