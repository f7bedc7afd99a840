//! What `reprise recover --accept-loss` learns from every node before it changes anything, and what follows.
//!
//! No one node can judge that a loss must be accepted: all that it knows of the others may be out of date.

mod forecast;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use reprise_types::membership::{EntryId, LEAST_SEATS};
use reprise_types::{DiskId, FoundingId, NodeId, Position, Timestamp, WorldId};
use serde::{Deserialize, Serialize};

pub use self::forecast::{Extent, Forecast};
use crate::Member;

/// How far a name had come in what a loss gives up, as far as the archive knows. Its world goes on from beyond that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// That of the world's own last input, or of a successor's.
    pub time: Option<Timestamp>,
    /// That of a successor, which has leapt further than the world's own positions can have gone.
    pub position: Option<Position>,
}

/// What the directory is called among the worlds.
pub const DIRECTORY_NAME: &str = "(directory)";

/// All that one node says of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// Which node.
    pub node: NodeId,
    /// Whether it belongs to a cluster that has been founded.
    #[serde(default)]
    pub is_founded: bool,
    /// Which cluster that is.
    #[serde(default)]
    pub founding: Option<FoundingId>,
    /// Its directory snapshot's [stamp](crate::DirectorySnapshot::stamp).
    pub stamp: (u64, Position),
    /// The nodes in that directory snapshot.
    pub nodes: Vec<Member>,
    /// The zone of each of them.
    #[serde(default)]
    pub zones: Vec<(NodeId, String)>,
    /// The worlds in it.
    pub worlds: Vec<(WorldId, String)>,
    /// Who votes in each, and in the directory.
    #[serde(default)]
    pub seats: Vec<(WorldId, Vec<NodeId>)>,
    /// The peers that it is in touch with.
    #[serde(default)]
    pub reaches: Vec<NodeId>,
    /// The nodes that it has been told are lost, and has not seen replaced.
    pub lost: Vec<NodeId>,
    /// The disks that it knows each node by.
    #[serde(default)]
    pub disks: BTreeSet<(NodeId, DiskId)>,
    /// The copies that it holds.
    pub copies: Vec<Holding>,
    /// Where it archives its worlds, if it does.
    pub archive: Option<String>,
}

/// One copy of a world.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// Which world.
    pub world: WorldId,
    /// Where its log ends.
    pub last: EntryId,
    /// The nodes that have seats, by that log.
    #[serde(default)]
    pub voters: Vec<NodeId>,
    /// What that log leads to.
    #[serde(default)]
    pub extent: Extent,
    /// That of its world's row in the directory.
    pub nonce: Option<u64>,
    /// How it stands.
    pub condition: Condition,
    /// What keeps it from running that log, if anything does.
    pub gap: Option<Gap>,
    /// Why it does not serve, if it does not.
    pub refusal: Option<String>,
}

/// A copy has no state that its log goes on from, since damage has taken a snapshot or some entries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Gap {
    /// Its log begins after this entry.
    pub through: EntryId,
    /// Whether it has asked its peers in vain, and tried its own disk again.
    pub is_lasting: bool,
    /// What it can run without that.
    #[serde(default)]
    pub before: Extent,
}

/// How a copy stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// It has a primary, or has been told to become one.
    Led,
    /// It is still reading its disk, which may hold more than it has said.
    Loading,
    /// It has no primary, because acknowledged entries may be missing.
    Incomplete,
    /// It has no primary, for another reason.
    Waiting,
}

/// What is to be done about one world.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing, since it serves.
    Serves,
    /// Ask again, once this node has read its disk.
    AwaitNode(NodeId),
    /// This node is to stand, if its log still ends here.
    Stand(NodeId, EntryId),
    /// No one can run this node's log, which ends here. It is to go back to the part that can be run.
    CutBack(NodeId, EntryId),
    /// Accepting a loss would not help. This is what it lacks.
    Lacks(String),
}

/// The answers of all the nodes that gave one.
#[derive(Default)]
pub struct Survey(pub Vec<Inventory>);

impl Survey {
    fn newest(&self) -> Option<&Inventory> {
        self.0.iter().max_by_key(|it| it.stamp)
    }

    /// The nodes in the newest directory snapshot.
    pub fn nodes(&self) -> &[Member] {
        self.newest().map_or(&[], |it| &it.nodes)
    }

    /// A node's name, or its id if it is not listed.
    pub fn name(&self, node: NodeId) -> String {
        let member = self.nodes().iter().find(|it| it.id == node);
        member.map_or_else(|| node.to_string(), |it| it.name.clone())
    }

    /// The listed nodes that have neither answered nor been declared lost.
    pub fn silent(&self) -> Vec<&Member> {
        let is_known = |id| {
            self.0
                .iter()
                .any(|it| it.node == id || it.lost.contains(&id))
        };
        self.nodes().iter().filter(|it| !is_known(it.id)).collect()
    }

    /// Whether no copy of the directory knows of a second seat. A lone founder may have taken on voters and then
    /// forgotten them, and only an operator can tell such a cluster from one that never grew.
    pub fn may_have_unknown_voters(&self) -> bool {
        let mut copies = self.copies(WorldId::DIRECTORY);
        copies.all(|(_, copy)| copy.voters.len() < LEAST_SEATS)
    }

    /// The directory, and the worlds in the newest directory snapshot.
    pub fn worlds(&self) -> impl Iterator<Item = (WorldId, &str)> {
        let listed = self.newest().into_iter().flat_map(|it| &it.worlds);
        let listed = listed.map(|(id, name)| (*id, name.as_str()));
        std::iter::once((WorldId::DIRECTORY, DIRECTORY_NAME)).chain(listed)
    }

    /// At most one copy is told to stand, and only if no other can have a primary or a better log.
    pub fn judge(&self, world: WorldId) -> Verdict {
        let stranded = self.stranded(world);
        let led = self
            .copies(world)
            .filter(|it| it.1.condition == Condition::Led);
        if let (Some((node, copy)), None) = (led.min_by_key(|it| it.1.refusal.is_some()), stranded)
        {
            return copy
                .refusal
                .as_ref()
                .map_or(Verdict::Serves, |it| self.quote(node, it));
        }
        // Until the directory has a primary or its copies have been read, no directory snapshot is known to name every node.
        let is_listed = self.first(WorldId::DIRECTORY, Condition::Led).is_some();
        let loader = self
            .first(WorldId::DIRECTORY, Condition::Loading)
            .filter(|_| !is_listed);
        if let Some(node) = loader.or(self.first(world, Condition::Loading)) {
            return Verdict::AwaitNode(node);
        }
        if let Some(node) = self.silent().first() {
            return Verdict::Lacks(format!("node {} has not answered", node.name));
        }
        if let Some((node, copy)) = stranded {
            return match copy.gap.is_some_and(|it| it.is_lasting) {
                true => Verdict::CutBack(node, copy.last),
                false => Verdict::AwaitNode(node),
            };
        }
        match self.best(world) {
            None => Verdict::Lacks("no node has a copy; restore it from the archive".to_owned()),
            Some((node, copy)) if copy.condition != Condition::Incomplete => self.quote(
                node,
                copy.refusal.as_deref().unwrap_or("it has no primary yet"),
            ),
            Some((node, copy)) => Verdict::Stand(node, copy.last),
        }
    }

    /// A tie goes to a copy that will stand.
    fn best(&self, world: WorldId) -> Option<(NodeId, &Holding)> {
        let is_ready = |copy: &Holding| copy.condition == Condition::Incomplete;
        (self.copies(world)).max_by_key(|&(node, it)| (it.last, is_ready(it), Reverse(node)))
    }

    fn copies(&self, world: WorldId) -> impl Iterator<Item = (NodeId, &Holding)> {
        self.0.iter().filter_map(move |it| {
            Some((it.node, it.copies.iter().find(|copy| copy.world == world)?))
        })
    }

    fn first(&self, world: WorldId, condition: Condition) -> Option<NodeId> {
        let mut copies = self.copies(world);
        copies.find(|it| it.1.condition == condition).map(|it| it.0)
    }

    /// A copy whose gap no other can fill, since each either ends before it or has the same one. A longer
    /// log that ends in an earlier epoch has other entries there, which were never committed.
    fn stranded(&self, world: WorldId) -> Option<(NodeId, &Holding)> {
        let end = |copy: &Holding| copy.gap.map(|gap| gap.through);
        let is_hopeless = |through| {
            (self.copies(world)).all(|(_, it)| it.last < through || end(it) == Some(through))
        };
        self.copies(world)
            .find(|it| end(it.1).is_some_and(is_hopeless))
    }

    fn quote(&self, node: NodeId, refusal: &str) -> Verdict {
        Verdict::Lacks(format!("node {} says: {refusal}", self.name(node)))
    }
}

#[cfg(test)]
mod tests {
    use reprise_types::{Epoch, LogIndex};

    use super::Condition::{Incomplete, Led, Loading, Waiting};
    use super::*;

    pub(super) const WORLD: WorldId = WorldId(1);

    pub(super) fn entry(index: u64) -> EntryId {
        EntryId {
            epoch: Epoch(1),
            index: LogIndex(index),
        }
    }

    /// Nodes from 1, each with a copy whose log is so long. The last has the newest directory snapshot, of `listed` nodes.
    pub(super) fn survey(listed: u64, copies: &[(u64, Condition)]) -> Survey {
        let member = |id| Member {
            id: NodeId(id),
            name: id.to_string(),
            url: String::new(),
            peer: String::new(),
        };
        let inventory = |(id, &(last, condition))| Inventory {
            node: NodeId(id),
            stamp: (0, Position(id)),
            nodes: (1..=if id == copies.len() as u64 { listed } else { 1 })
                .map(member)
                .collect(),
            copies: vec![Holding {
                world: WORLD,
                last: entry(last),
                voters: Vec::new(),
                extent: Extent::default(),
                nonce: None,
                condition,
                gap: None,
                refusal: None,
            }],
            ..Inventory::default()
        };
        Survey((1..).zip(copies).map(inventory).collect())
    }

    #[test]
    fn of_two_groups_that_cannot_hear_each_other_one_copy_stands_and_then_no_other() {
        let mut copies = [5, 0, 9, 0].map(|last| (last, Incomplete));
        assert_eq!(
            survey(4, &copies).judge(WORLD),
            Verdict::Stand(NodeId(3), entry(9))
        );

        copies[2].1 = Led;
        assert_eq!(survey(4, &copies).judge(WORLD), Verdict::Serves);
        copies[2].1 = Waiting;
        assert!(matches!(survey(4, &copies).judge(WORLD), Verdict::Lacks(_)));
    }

    #[test]
    fn no_one_stands_until_every_node_in_the_newest_directory_has_answered_or_is_lost() {
        let mut survey = survey(3, &[(0, Incomplete), (5, Incomplete)]);
        assert_eq!(
            survey.judge(WORLD),
            Verdict::Lacks("node 3 has not answered".into())
        );

        survey.0[0].lost.push(NodeId(3));
        assert_eq!(survey.judge(WORLD), Verdict::Stand(NodeId(2), entry(5)));
    }

    #[test]
    fn a_copy_that_is_loading_is_waited_for() {
        let survey = survey(3, &[(0, Incomplete), (0, Loading), (5, Incomplete)]);
        assert_eq!(survey.judge(WORLD), Verdict::AwaitNode(NodeId(2)));
    }

    #[test]
    fn a_log_is_cut_back_only_if_no_other_copy_reaches_its_gap() {
        let judge = |other, is_lasting| {
            let mut survey = survey(2, &[(9, Led), (other, Led)]);
            let through = entry(6);
            survey.0[0].copies[0].gap = Some(Gap {
                through,
                is_lasting,
                before: Extent::default(),
            });
            survey.judge(WORLD)
        };
        assert_eq!(judge(5, true), Verdict::CutBack(NodeId(1), entry(9)));
        assert_eq!(judge(5, false), Verdict::AwaitNode(NodeId(1)));
        assert_eq!(judge(6, true), Verdict::Serves);
    }

    #[test]
    fn entries_that_a_deposed_primary_never_committed_fill_no_gap() {
        let mut survey = survey(2, &[(9, Led), (8, Led)]);
        let later = |index| EntryId {
            epoch: Epoch(2),
            ..entry(index)
        };
        let holed = &mut survey.0[0].copies[0];
        holed.last = later(9);
        holed.gap = Some(Gap {
            through: later(6),
            is_lasting: true,
            before: Extent::default(),
        });
        assert_eq!(survey.judge(WORLD), Verdict::CutBack(NodeId(1), later(9)));
    }

    #[test]
    fn a_tie_goes_to_a_copy_that_will_stand() {
        let survey = survey(3, &[(5, Waiting), (5, Incomplete), (5, Incomplete)]);
        assert_eq!(survey.judge(WORLD), Verdict::Stand(NodeId(2), entry(5)));
    }
}
