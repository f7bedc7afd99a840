//! One state of one world: its machines, its row in the directory, the network, and what has been promised.

use std::fmt;
use std::ops::{Index, IndexMut};

use reprise_replication::rules;
use reprise_types::membership::{Configuration, Seats, VoterId};

use crate::action::Budget;
use crate::directory::Listing;
use crate::flaw::Flaw;
use crate::log::{EPOCHS_PER_ERA, Log};
use crate::names::{Host, Hosts, LifeId, MACHINES, hosts, show};
use crate::network::Message;
use crate::notes::Notes;

/// When a change of configuration takes effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Variant {
    /// Once it is applied, as in the `raft` crate and the product.
    #[default]
    A,
    /// Once it is appended, as in the Raft paper.
    B,
}

/// What stays the same throughout one search.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Setup {
    pub(crate) variant: Variant,
    pub(crate) flaw: Option<Flaw>,
    /// Whether flushing is a step of its own. Otherwise every write is flushed at once.
    pub(crate) slow_disks: bool,
    /// Whether applying what is committed is a step of its own.
    pub(crate) slow_apply: bool,
    /// Whether time passes between a node's reading the directory and its acting on it.
    pub(crate) slow_listings: bool,
    /// Whether the world is the directory, whose founders are unknown and have no listing to go by.
    pub(crate) is_directory: bool,
    /// How many of its three seats the world is founded without, for want of nodes.
    pub(crate) empty_seats: usize,
    /// Whether a lone founder may be put back. That loses entries, so the search asks only that the histories
    /// stay apart.
    pub(crate) is_put_back: bool,
    /// Whether a copy remembers a growth that it has heard of. That matters only where hellos raise floors.
    pub(crate) hears_of_growths: bool,
}

impl Setup {
    pub(crate) const PLAIN: Self = Self {
        variant: Variant::A,
        flaw: None,
        slow_disks: false,
        slow_apply: false,
        slow_listings: false,
        is_directory: false,
        empty_seats: 0,
        is_put_back: false,
        hears_of_growths: false,
    };

    pub(crate) fn founders(self) -> Hosts {
        hosts(&"abc"[..3 - self.empty_seats])
    }

    pub(crate) fn has_one_seat(self) -> bool {
        self.founders().len() == 1
    }
}

impl std::hash::Hash for Setup {
    fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(crate) enum Role {
    #[default]
    Follower,
    Candidate,
    Primary,
}

/// What a candidate or a primary knows of another machine. An answer is recorded here when it is sent
/// and counted by a later step, so every answer may be late or lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(crate) struct Peer {
    pub(crate) life: LifeId,
    /// The length of the primary's log when it met this life.
    pub(crate) met_at: u8,
    /// How much it has flushed of the primary's log. To a candidate, 1 is a vote.
    pub(crate) agreed: u8,
    pub(crate) is_informed: bool,
    pub(crate) order_seen: u8,
}

/// A machine's copy of the world.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct Replica {
    pub(crate) epoch: u8,
    pub(crate) vote: Option<LifeId>,
    pub(crate) log: Log,
    pub(crate) flushed: u8,
    pub(crate) commit: u8,
    pub(crate) flushed_commit: u8,
    pub(crate) applied: u8,
    pub(crate) trimmed: u8,
    pub(crate) floor: Log,
    pub(crate) flushed_floor: Log,
    /// What the floor was, while it rests on the word of a copy that knows of only one seat.
    pub(crate) floor_before_lone: Option<Log>,
    /// The latest era in which another copy has said that the world has grown.
    pub(crate) grown_in: Option<u8>,
    pub(crate) role: Role,
    pub(crate) peers: [Option<Peer>; MACHINES],
    /// A primary's first entry since it was elected, applied a configuration or met a stand-in. Whoever
    /// acknowledges that entry does so after the event.
    pub(crate) barrier: u8,
    /// A forced configuration that it stands or leads under. It is kept as the last entry of a log that no
    /// copy has.
    pub(crate) forced: Option<Log>,
    /// The latest epoch whose primary is known to have all that this copy has committed.
    pub(crate) followed: u8,
}

impl Replica {
    pub(crate) fn new(floor: Log) -> Self {
        Self {
            epoch: floor.epoch(),
            vote: None,
            log: floor.prefix(0),
            flushed: 0,
            commit: 0,
            flushed_commit: 0,
            applied: 0,
            trimmed: 0,
            floor,
            flushed_floor: floor,
            floor_before_lone: None,
            grown_in: None,
            role: Role::Follower,
            peers: [None; MACHINES],
            barrier: 0,
            forced: None,
            followed: 0,
        }
    }

    pub(crate) fn follow(&mut self, epoch: u8) {
        if epoch > self.epoch {
            (self.epoch, self.vote) = (epoch, None);
        }
        (self.role, self.peers, self.barrier) = (Role::Follower, [None; MACHINES], 0);
        self.forced = None;
    }

    pub(crate) fn committed(&self) -> Log {
        self.log.prefix(self.commit)
    }

    pub(crate) fn has_committed_in_epoch(&self) -> bool {
        self.committed().epoch() == self.epoch
    }

    /// What a new process finds on the disk.
    pub(crate) fn restarted(mut self) -> Self {
        self.follow(self.epoch);
        self.log = self.log.prefix(self.flushed);
        (self.commit, self.applied) = (self.flushed_commit, self.flushed_commit);
        (self.floor, self.followed) = (self.flushed_floor, 0);
        (self.floor_before_lone, self.grown_in) = (None, None);
        self
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(crate) struct Machine {
    pub(crate) life: LifeId,
    pub(crate) copy: Option<Replica>,
    pub(crate) is_running: bool,
    /// Whether it has lost data and not yet caught up. Only the fault model knows this.
    pub(crate) is_harmed: bool,
    /// Whether this very process has had `node lost` from the operator.
    pub(crate) is_informed: bool,
    /// The last order in a listing that this process has acted on.
    pub(crate) order_seen: u8,
    /// A listing that it has read and not yet acted on.
    pub(crate) listing: Option<Listing>,
    /// What its disk may be rolled back to.
    pub(crate) image: Image,
    /// The life whose note this process found in its log, until it has asked the keeper.
    pub(crate) claim: Option<LifeId>,
}

/// A disk as it once was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(crate) struct Image {
    pub(crate) life: LifeId,
    pub(crate) copy: Option<Stored>,
    /// Whether that life had logged its note.
    pub(crate) has_note: bool,
}

/// The durable part of a [`Replica`].
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct Stored {
    pub(crate) epoch: u8,
    pub(crate) vote: Option<LifeId>,
    pub(crate) log: Log,
    pub(crate) commit: u8,
    pub(crate) trimmed: u8,
    pub(crate) floor: Log,
}

/// What the checks need to remember. The protocol reads none of it.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(crate) struct History {
    pub(crate) committed: Log,
    /// The epoch in which the last of it was committed.
    pub(crate) committed_in: u8,
    /// A bit for each epoch that has had a primary.
    pub(crate) epochs_led: u128,
    pub(crate) has_two_primaries: bool,
    pub(crate) has_lost_entry: bool,
    /// Whether a primary has committed an entry that it had not flushed, or that no other life had.
    pub(crate) has_hasty_commit: bool,
    /// Whether a forced primary has been elected, after which the first era promises nothing.
    pub(crate) is_given_up: bool,
    /// Whether a copy that has grown has heeded one that has committed something else.
    pub(crate) has_mixed: bool,
}

impl History {
    /// Whether a primary of this epoch has been left behind by an accepted loss.
    pub(crate) fn is_void(&self, epoch: u8) -> bool {
        self.is_given_up && epoch < EPOCHS_PER_ERA
    }
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub(crate) struct State {
    pub(crate) setup: Setup,
    pub(crate) machines: [Machine; MACHINES],
    /// How many nonces each node has drawn.
    pub(crate) nonces: [u8; MACHINES],
    pub(crate) directory: Listing,
    /// Lives whose disks an operator has declared lost.
    pub(crate) lost: [Option<LifeId>; 2],
    /// From the operator's word until the directory hears that the world has gone on.
    pub(crate) is_loss_accepted: bool,
    pub(crate) notes: Notes,
    pub(crate) delayed: [Option<Message>; 2],
    pub(crate) history: History,
    pub(crate) budget: Budget,
}

impl State {
    /// A world that has just been placed on its founders, none of which has its copy yet.
    pub(crate) fn new(setup: Setup) -> Self {
        let machines = Host::ALL.map(|name| {
            let life = LifeId {
                name,
                ..LifeId::default()
            };
            Machine {
                life,
                is_running: name != Host::Twin,
                image: Image {
                    life,
                    ..Image::default()
                },
                ..Machine::default()
            }
        });
        let seat = |host: Host| match setup.is_directory {
            true => VoterId::unknown(host.node()),
            false => machines[host as usize].life.life(),
        };
        let log = Log::founded(Configuration::founding(setup.founders().iter().map(seat)));
        Self {
            setup,
            machines,
            nonces: [0; MACHINES],
            directory: Listing::first(log),
            lost: [None; 2],
            is_loss_accepted: false,
            notes: Notes::default(),
            delayed: [None; 2],
            history: History {
                committed: log,
                committed_in: 0,
                epochs_led: 0,
                has_two_primaries: false,
                has_lost_entry: false,
                has_hasty_commit: false,
                is_given_up: false,
                has_mixed: false,
            },
            budget: Budget::default(),
        }
    }

    pub(crate) fn has(&self, flaw: Flaw) -> bool {
        self.setup.flaw == Some(flaw)
    }

    /// How many disks must have all that is committed, and so how many harms may lose some. That is one until
    /// a change that gives the world a second seat has ended.
    pub(crate) fn holders(&self) -> usize {
        let mut committed = self.history.committed.configurations();
        let has_grown = committed.any(|it| rules::has_grown(it) && !it.is_joint());
        1 + usize::from(has_grown || !self.setup.has_one_seat())
    }

    /// The machines that have a copy.
    pub(crate) fn copies(&self) -> Hosts {
        let has_copy = |&host: &Host| self[host].copy.is_some();
        Host::ALL.into_iter().filter(has_copy).collect()
    }

    pub(crate) fn copy(&self, host: Host) -> &Replica {
        self[host].copy.as_ref().expect("the machine has a copy")
    }

    pub(crate) fn copy_mut(&mut self, host: Host) -> &mut Replica {
        self[host].copy.as_mut().expect("the machine has a copy")
    }

    /// The configuration that a copy goes by.
    pub(crate) fn configuration(&self, host: Host) -> &'static Configuration {
        let copy = self.copy(host);
        if let Some(forced) = copy.forced {
            return forced.configuration();
        }
        match self.setup.variant {
            Variant::A => copy.log.prefix(copy.applied).configuration(),
            Variant::B => copy.log.configuration(),
        }
    }
}

impl Index<Host> for State {
    type Output = Machine;

    fn index(&self, host: Host) -> &Machine {
        &self.machines[host as usize]
    }
}

impl IndexMut<Host> for State {
    fn index_mut(&mut self, host: Host) -> &mut Machine {
        &mut self.machines[host as usize]
    }
}

/// One line for each copy.
impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seats = |seats: &Seats| seats.lives().map(show).collect::<Vec<_>>().join(" ");
        for host in self.copies().iter() {
            let (copy, configuration) = (self.copy(host), self.configuration(host));
            writeln!(
                formatter,
                "      {}{} {:?} in {}, {:?}, commit {}, floor {}, seats [{}] [{}]",
                show(self[host].life.life()),
                if self[host].is_harmed { " harmed" } else { "" },
                copy.role,
                copy.epoch,
                copy.log,
                copy.commit,
                copy.floor.len(),
                seats(&configuration.voters),
                seats(&configuration.outgoing),
            )?;
        }
        Ok(())
    }
}
