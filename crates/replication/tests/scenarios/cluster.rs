//! Machines that are named by letters, and the network between them. A capital letter is a second
//! machine under the same name. Every step checks that an epoch has one primary and an index one entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use reprise_replication::{Group, Message, Obstacle};
use reprise_types::membership::{Configuration, EntryId, VoterId};
use reprise_types::{DiskId, Epoch, LogIndex, Moment, NodeId, seal};
use reprise_wal::{Entry, WorldLog};

use crate::machine::Machine;

/// Milliseconds in which anything that can happen does.
const LONG_ENOUGH: u32 = 3000;

#[derive(Default)]
pub(crate) struct Cluster {
    machines: BTreeMap<char, Machine>,
    pub(crate) founding: Configuration,
    /// The voters, as the directory has them.
    pub listed: String,
    /// Those in one string can talk. Any other machine is off.
    sides: Vec<String>,
    /// Pairs whose messages are lost, from the first to the second, though their link is up.
    pub lossy: BTreeSet<(char, char)>,
    pub undelivered: Vec<(char, NodeId, Message)>,
    /// The machine and process that each machine last met under each name.
    met: BTreeMap<(char, NodeId), u64>,
    processes: BTreeMap<char, u64>,
    serial: u64,
    now: Moment,
    primaries: BTreeMap<Epoch, VoterId>,
    committed: Vec<Entry>,
    /// Copies in an earlier epoch may hold entries that have been given up.
    era: Epoch,
    /// So may this one, which has reached that epoch and was not asked for its vote.
    pub outvoted: Option<char>,
    /// Nothing is promised then, but that no copy panics.
    pub has_liars: bool,
    pub messages_sent: usize,
    /// If set, the pairs whose next ping will show that messages from the first were lost, as a node's would.
    pub gaps: Option<BTreeSet<(char, NodeId)>>,
}

pub(crate) fn node(name: char) -> NodeId {
    NodeId(u64::from(name.to_ascii_lowercase()) - u64::from('a') + 1)
}

impl Cluster {
    /// With `a` as the primary.
    pub(crate) fn founded_by(names: &str) -> Self {
        let mut cluster = Self::placed_on(names);
        cluster.connect(names);
        assert_eq!(cluster.primary(), Some('a'));
        cluster
    }

    /// The founders have their seats and empty logs, and none has run yet.
    pub(crate) fn placed_on(names: &str) -> Self {
        let mut cluster = Self {
            listed: names.to_owned(),
            ..Self::default()
        };
        let lives: Vec<_> = names.chars().map(|name| cluster.new_life(name)).collect();
        cluster.founding = Configuration::founding(lives.clone());
        for (name, life) in names.chars().zip(lives) {
            cluster.start(name, life, cluster.empty_disk(EntryId::default()));
        }
        cluster
    }

    fn new_life(&mut self, name: char) -> VoterId {
        self.serial += 100;
        VoterId {
            node: node(name),
            disk: DiskId(self.serial),
            nonce: self.serial,
            incarnation: 0,
        }
    }

    fn empty_disk(&self, floor: EntryId) -> WorldLog {
        WorldLog {
            floor,
            configuration: self.founding,
            ..WorldLog::default()
        }
    }

    pub(crate) fn start(&mut self, name: char, life: VoterId, disk: WorldLog) {
        self.serial += 100;
        self.processes.insert(name, self.serial);
        self.machines.insert(name, Machine::start(life, disk));
    }

    /// The process ends, with whatever it had not flushed, and the mark proves that nothing else is lost.
    pub(crate) fn restart(&mut self, name: char) {
        self.start(name, self[name].node.life, self.image(name));
    }

    pub(crate) fn reboot(&mut self, name: char) {
        self.roll_back(name, self.image(name));
    }

    pub(crate) fn image(&self, name: char) -> WorldLog {
        self[name].node.disk.clone()
    }

    /// Reboots from an image, which no one can tell from the disk as it should be.
    pub(crate) fn roll_back(&mut self, name: char, image: WorldLog) {
        let disk = self[name].node.life.disk;
        let life = self.new_life(name);
        self.start(name, VoterId { disk, ..life }, image);
    }

    /// Starts a machine, new or not, on an empty disk.
    pub(crate) fn wipe(&mut self, name: char) {
        self.create(name, EntryId::default());
    }

    /// The same, when the directory has heard of a configuration at `floor`.
    pub(crate) fn create(&mut self, name: char, floor: EntryId) {
        let life = self.new_life(name);
        self.start(name, life, self.empty_disk(floor));
    }

    /// The operator tells these machines that another is lost.
    pub(crate) fn declare_lost(&mut self, lost: char, told: &str) {
        let disk = self[lost].node.life.disk;
        (self.machines.values_mut()).for_each(|it| it.node.lost_disks.push(disk));
        (told.chars()).for_each(|name| self[name].node.declared_lost.push(node(lost)));
    }

    /// Splits the network as in `"ab cd"`.
    pub(crate) fn split(&mut self, sides: &str) {
        self.sides = sides.split(' ').map(str::to_owned).collect();
    }

    /// The same, and lets time pass.
    pub(crate) fn connect(&mut self, sides: &str) {
        self.split(sides);
        self.run();
    }

    pub(crate) fn run(&mut self) {
        (0..LONG_ENOUGH).for_each(|_| self.step());
    }

    #[track_caller]
    pub(crate) fn run_until(&mut self, holds: impl Fn(&Self) -> bool) {
        for _ in 0..LONG_ENOUGH {
            if holds(self) {
                return;
            }
            self.step();
        }
        panic!("it never came about");
    }

    /// Lets time pass, and checks that something is not so even for a moment.
    #[track_caller]
    pub(crate) fn assert_never(&mut self, holds: impl Fn(&Self) -> bool) {
        for _ in 0..LONG_ENOUGH {
            self.step();
            assert!(!holds(self), "it came about");
        }
    }

    /// A millisecond: each machine flushes, takes a turn, and has its messages delivered.
    pub(crate) fn step(&mut self) {
        self.step_with(|message| message);
    }

    /// The same, with messages changed on their way.
    pub(crate) fn step_with(&mut self, mut change: impl FnMut(Message) -> Message) {
        self.now = self.now + Duration::from_millis(1);
        let running: BTreeSet<_> = self.sides.concat().chars().collect();
        running.iter().for_each(|&name| self.update_links(name));
        for name in running {
            self[name].take_turn();
            if !self.has_liars {
                self.check(name);
            }
            let (outbox, life) = (
                std::mem::take(&mut self[name].node.outbox),
                self[name].node.life,
            );
            for (place, (addressee, message)) in outbox.into_iter().enumerate() {
                let item = self[name].node.items.remove(&place);
                self.messages_sent += 1;
                let to = self
                    .neighbours(name)
                    .into_iter()
                    .find(|&it| node(it) == addressee);
                match to.filter(|&to| !self.lossy.contains(&(name, to))) {
                    Some(to) => match item {
                        Some(item) => self[to].receive_item(life, item),
                        None => self[to].receive(change(message)),
                    },
                    None => {
                        self.gaps
                            .iter_mut()
                            .for_each(|it| _ = it.insert((name, addressee)));
                        self.undelivered.push((name, addressee, message));
                    }
                }
            }
        }
    }

    /// Delivers, however late, all that one machine has sent to another's node in vain.
    pub(crate) fn deliver_late(&mut self, from: char, to: char) {
        let is_theirs = |it: &mut (char, NodeId, Message)| (it.0, it.1) == (from, node(to));
        for (.., message) in Vec::from_iter(self.undelivered.extract_if(.., is_theirs)) {
            self[to].receive(message);
        }
    }

    fn neighbours(&self, name: char) -> Vec<char> {
        let sides = self.sides.iter().filter(|side| side.contains(name));
        let all = BTreeSet::from_iter(sides.flat_map(|side| side.chars()));
        all.into_iter().filter(|&it| it != name).collect()
    }

    fn update_links(&mut self, name: char) {
        let peers = self.neighbours(name);
        for &peer in &peers {
            let process = self.processes[&peer];
            if self.met.insert((name, node(peer)), process) != Some(process) {
                self[name].group.forget(node(peer));
            }
            if (self.gaps.as_mut()).is_some_and(|it| it.remove(&(peer, node(name)))) {
                let now = self.now;
                self[name].group.on_messages_lost(node(peer), now);
            }
        }
        let stalled = peers.iter().filter(|&&it| self[it].node.is_stalled);
        self[name].node.stalled_peers = stalled.map(|&it| node(it)).collect();
        self[name].node.peers = peers.into_iter().map(node).collect();
        self[name].node.likely_voters = self.listed.chars().map(node).collect();
        if !self[name].has_stopped_clock {
            self[name].node.now = self.now;
        }
    }

    fn check(&mut self, name: char) {
        let group = &self.machines[&name].group;
        if group.is_primary() {
            let first = self.primaries.entry(group.epoch()).or_insert(group.life());
            assert_eq!(
                *first,
                group.life(),
                "epoch {} has two primaries",
                group.epoch()
            );
        }
        if group.epoch() < self.era || self.outvoted == Some(name) {
            return;
        }
        let base = group.log().base().index;
        let entries = group.log().between(base, group.commit(), usize::MAX);
        for (place, entry) in (base.0 as usize..).zip(entries) {
            if place == self.committed.len() {
                self.committed.push(entry.clone());
            }
            assert_eq!(
                self.committed[place], *entry,
                "{name} has another entry committed"
            );
        }
    }

    /// From now on, what is committed is what this machine's log has.
    pub(crate) fn give_up_history_beyond(&mut self, name: char) {
        self.committed
            .truncate(self[name].group.commit().0 as usize);
        self.era = Epoch(1 << 32);
    }

    /// The running machine that leads the latest epoch.
    pub(crate) fn primary(&self) -> Option<char> {
        let running: Vec<_> = self.sides.concat().chars().collect();
        let primaries = running
            .into_iter()
            .filter(|&it| self[it].group.is_primary());
        primaries.max_by_key(|&it| self[it].group.epoch())
    }

    pub(crate) fn propose(&mut self, name: char, text: &str) -> LogIndex {
        assert!(
            self[name].group.propose(text.into()),
            "{name} takes no entry"
        );
        self[name].group.last_index()
    }

    /// Has the primary log some text, and sees it committed.
    #[track_caller]
    pub(crate) fn commit(&mut self, text: &str) {
        let primary = self.primary().expect("there is no primary");
        self.propose(primary, text);
        self.run();
        assert!(
            self.has_committed(primary, text),
            "`{text}` is not committed"
        );
    }

    pub(crate) fn has_committed(&self, name: char, text: &str) -> bool {
        let group: &Group = &self[name].group;
        let mut entries =
            (group.log()).between(group.log().base().index, group.commit(), usize::MAX);
        entries.any(|entry| seal::contents(&entry.data) == text.as_bytes())
    }

    /// Has the primary begin to give the seats to these machines.
    pub(crate) fn begin_change(&mut self, names: &str) -> bool {
        let (nodes, primary) = (
            Vec::from_iter(names.chars().map(node)),
            self.primary().unwrap(),
        );
        let machine = &mut self[primary];
        machine.group.change_voters(&nodes, 0, &machine.node)
    }

    #[track_caller]
    pub(crate) fn change(&mut self, names: &str) {
        assert!(self.begin_change(names));
        self.run();
        self.assert_seated(names);
        self.listed = names.to_owned();
    }

    /// Checks that the present lives of these machines are the voters, and know it.
    #[track_caller]
    pub(crate) fn assert_seated(&self, names: &str) {
        let lives = BTreeSet::from_iter(names.chars().map(|it| self[it].group.life()));
        for name in names.chars().filter(|&it| self.sides.concat().contains(it)) {
            let configuration = self[name].group.configuration();
            assert!(!configuration.is_joint() && !self[name].group.is_stand_in());
            assert_eq!(
                BTreeSet::from_iter(configuration.lives()),
                lives,
                "on {name}"
            );
        }
    }

    pub(crate) fn obstacle(&self, name: char) -> Option<Obstacle> {
        self[name].group.obstacle(&self[name].node)
    }
}

impl Index<char> for Cluster {
    type Output = Machine;

    fn index(&self, name: char) -> &Machine {
        &self.machines[&name]
    }
}

impl IndexMut<char> for Cluster {
    fn index_mut(&mut self, name: char) -> &mut Machine {
        self.machines
            .get_mut(&name)
            .expect("there is such a machine")
    }
}
