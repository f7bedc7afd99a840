//! The part of a cruising group that the node keeps at hand, and what it does in the group's name.
//!
//! No hash covers its numbers, and one flipped bit could commit an entry that no other copy has. So each is kept twice.

use reprise_types::membership::{Configuration, EntryId, MAX_SEATS, VoterId};
use reprise_types::probe::planted;
use reprise_types::{Guarded, LogIndex, NodeId};
use reprise_wal::{Entry, RecordBody};

use super::item::Heading;
use super::{Item, Logged};

/// Takes a cruising group's items and flushes, until it is [folded](crate::Group::fold).
pub struct Row {
    pub(super) heading: Heading,
    /// The last entry, which is of the present epoch.
    pub(super) last: Guarded<LogIndex>,
    pub(super) commit: Guarded<LogIndex>,
    /// How much of the log this node's disk has.
    pub(super) flushed: Guarded<LogIndex>,
    pub(super) role: Role,
}

pub(super) enum Role {
    /// With the other voters that have been sent the whole log.
    Primary([Option<Seat>; MAX_SEATS - 1]),
    Replica(Following),
}

/// What a seated life has said to its primary.
pub(super) struct Seat {
    pub life: VoterId,
    pub flushed: Guarded<LogIndex>,
    /// It only decides whether that life is sent a heartbeat.
    pub commit: LogIndex,
}

/// What a replica has had from its primary since the last fold.
pub(super) struct Following {
    primary: VoterId,
    pub is_heard: bool,
    /// They have been logged, and perhaps acknowledged.
    pub entries: Vec<Entry>,
    /// The write that holds the last of them.
    pub write: u64,
}

/// What the node must do after a row has taken an item or a flush.
#[derive(Default)]
pub struct Outcome {
    /// Whether more is committed, or will be once the group has had a turn.
    pub has_commit: bool,
    /// Entries to tell the row of, once they are durable.
    pub logged: Option<Logged>,
    /// An acknowledgement to send.
    pub answer: Option<(NodeId, Item)>,
}

impl Seat {
    pub(super) fn new(life: VoterId, flushed: LogIndex) -> Self {
        Self {
            life,
            flushed: Guarded::new(flushed),
            commit: LogIndex(0),
        }
    }
}

impl Following {
    pub(super) fn new(primary: VoterId) -> Self {
        Self {
            primary,
            is_heard: false,
            entries: Vec::new(),
            write: 0,
        }
    }
}

impl Row {
    /// For a planted bug: goes on with the lives that an earlier row had heard from, and this one lacks.
    pub fn inherit(&mut self, earlier: Self) {
        if let (Role::Primary(seats), Role::Primary(earlier)) = (&mut self.role, earlier.role)
            && earlier.iter().flatten().count() > seats.iter().flatten().count()
        {
            *seats = earlier;
        }
    }

    /// Takes an item from the node that has this life, and logs its entries with `write`.
    ///
    /// # Errors
    ///
    /// Gives back an item that does not fit, which the group must be given as [a message](Item::into_message).
    pub fn take(
        &mut self,
        node: VoterId,
        item: Item,
        write: impl FnMut(RecordBody) -> u64,
    ) -> Result<Outcome, Item> {
        let (own, sender) = (self.heading, item.sender(node));
        if (item.to, item.epoch, item.growth) != (own.life, own.epoch, own.growth) {
            return Err(item);
        }
        match item.entries {
            Some(_) => self.take_append(sender, item, write),
            None => self.take_acknowledgement(sender, item),
        }
    }

    fn take_append(
        &mut self,
        sender: VoterId,
        item: Item,
        mut write: impl FnMut(RecordBody) -> u64,
    ) -> Result<Outcome, Item> {
        let (epoch, after) = (self.heading.epoch, self.last.get());
        let is_plain = |it: &Entry| {
            it.epoch == epoch && it.is_intact() && Configuration::from_entry(&it.data).is_none()
        };
        let is_next = item.index == after || planted("row-skips-a-gap") && item.index > after;
        let following = match &mut self.role {
            Role::Replica(it)
                if it.primary == sender && is_next && item.entries().iter().all(is_plain) =>
            {
                it
            }
            _ => return Err(item),
        };
        let entries = item.entries.unwrap_or_default();
        let last = LogIndex(after.0 + entries.len() as u64);
        let (before, commit) = (self.commit.get(), item.commit.min(last));
        (self.last, self.commit) = (Guarded::new(last), Guarded::new(commit.max(before)));
        following.is_heard = true;

        let logged = (last > after).then(|| {
            following.entries.extend_from_slice(&entries);
            let first = LogIndex(after.0 + 1);
            write(RecordBody::Entries { first, entries });
            following.write = write(RecordBody::Commit(self.commit.get()));
            Logged {
                write: following.write,
                life: self.heading.life,
                last: EntryId { epoch, index: last },
            }
        });
        let answer = (planted("row-acknowledges-before-the-flush") && last > after).then(|| {
            let item = self.heading.item(following.primary, last, commit, None);
            (following.primary.node, item)
        });
        Ok(Outcome {
            has_commit: commit > before,
            logged,
            answer,
        })
    }

    fn take_acknowledgement(&mut self, sender: VoterId, item: Item) -> Result<Outcome, Item> {
        let Role::Primary(seats) = &mut self.role else {
            return Err(item);
        };
        let seat = seats.iter_mut().flatten().find(|it| it.life == sender);
        let Some(seat) = seat.filter(|_| item.index <= self.last.get()) else {
            return Err(item);
        };
        seat.flushed = Guarded::new(seat.flushed.get().max(item.index));
        seat.commit = seat.commit.max(item.commit);
        Ok(self.count())
    }

    /// Takes the news that some entries are durable. Returns `None` if they are not this row's, and the group must
    /// be [told](crate::Group::on_logged_flushed).
    pub fn on_flushed(&mut self, logged: Logged) -> Option<Outcome> {
        let (own, EntryId { epoch, index }) = (self.heading, logged.last);
        if (logged.life, epoch) != (own.life, own.epoch) || index > self.last.get() {
            return None;
        }
        self.flushed = Guarded::new(self.flushed.get().max(index));
        let Role::Replica(Following { primary, .. }) = self.role else {
            return Some(self.count());
        };
        let answer = own.item(primary, index, self.commit.get(), None);
        Some(Outcome {
            answer: Some((primary.node, answer)),
            ..Outcome::default()
        })
    }

    /// Whether the primary's disk and a replica's have more than is committed.
    fn count(&self) -> Outcome {
        let Role::Primary(seats) = &self.role else {
            return Outcome::default();
        };
        let best = seats.iter().flatten().map(|it| it.flushed.get()).max();
        Outcome {
            has_commit: best.unwrap_or_default().min(self.flushed.get()) > self.commit.get(),
            ..Outcome::default()
        }
    }
}
