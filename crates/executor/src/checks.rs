//! Comparing hashes with the other copies (promise 4).
//!
//! The comparison goes through the log. A `Round` marks a position; each copy notes its hashes there
//! and logs them as an `Attest`. So every copy sees the same testimony and reaches the same verdict,
//! whether it is live, lagging, or replaying a week later.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use reprise_actor::{CheckProgress, Divergence, UnauditedDirectory};
use reprise_types::input::{Attestation, Check};
use reprise_types::membership::{Configuration, Seats};
use reprise_types::probe::{planted, reached};
use reprise_types::{LogIndex, NodeId, Position, Schema, TableId};
use reprise_world::outside::Outside;
use reprise_world::{Footprint, Hashes, World};

use crate::limits::{KEPT_TRAIL, MAX_OPEN_ROUNDS, MAX_TRAIL};
use reprise_store::free_unusual_room;

pub(crate) struct Checks {
    hash_quorum: HashQuorum,
    /// The latest rounds, oldest first.
    rounds: VecDeque<Round>,
    /// The last position at which a majority had our hashes.
    agreed: Option<Position>,
    /// What the directory said there, if this is the directory, until it is taken.
    agreed_directory: Option<UnauditedDirectory>,
    /// The outbox and the inboxes there, if the world has ever used them.
    agreed_outside: Option<Arc<Outside>>,
    /// As in [`CheckProgress`].
    proven_received: u64,
    agreed_round: LogIndex,
    checked_news: u64,
    /// Every write since then.
    trail: VecDeque<Footprint>,
    /// The latest round that each node has attested.
    attested: BTreeMap<NodeId, LogIndex>,
    /// What this copy did before it was rebuilt, until the replay has passed that.
    suspicion: Option<Divergence>,
    /// As in [`CheckProgress`].
    is_invalidation_owed: bool,
    doubted: LogIndex,
}

/// Whose testimony counts.
pub(crate) struct HashQuorum {
    /// The node whose copy is being judged.
    pub node: NodeId,
    /// The last that the log has had, or the default.
    pub configuration: Configuration,
    /// Who votes until it has had one.
    pub founders: Seats,
}

impl HashQuorum {
    fn seats(&self) -> &Seats {
        match self.configuration.voters.is_empty() {
            true => &self.founders,
            false => &self.configuration.voters,
        }
    }
}

struct Round {
    position: Position,
    directory: Option<UnauditedDirectory>,
    outside: Option<Arc<Outside>>,
    /// Whether the world had something for the outside that it had not at the round before, or is a directory that
    /// had changed.
    has_news: bool,
    own: Attestation,
    testimony: BTreeMap<NodeId, Attestation>,
}

impl Checks {
    pub(crate) fn new(hash_quorum: HashQuorum, suspicion: Option<Divergence>) -> Self {
        Self {
            hash_quorum,
            rounds: VecDeque::new(),
            agreed: None,
            agreed_directory: None,
            agreed_outside: None,
            proven_received: 0,
            agreed_round: LogIndex(0),
            checked_news: 0,
            trail: VecDeque::new(),
            attested: BTreeMap::new(),
            suspicion,
            is_invalidation_owed: false,
            doubted: LogIndex(0),
        }
    }

    /// A majority bore this state out before it was saved, and no round need ever come again.
    pub(super) fn begin_from_proof(&mut self, world: &World) {
        self.agreed_directory = world.is_directory().then(|| UnauditedDirectory::of(world));
        self.proven_received = world.outside().totals.received;
    }

    pub(super) fn on_invalidate_views(&mut self, entry: LogIndex) {
        (self.is_invalidation_owed, self.doubted) = (false, entry);
    }

    pub(super) fn configuration(&self) -> Configuration {
        self.hash_quorum.configuration
    }

    /// Whether a majority has attested these very hashes at this very position.
    pub(super) fn bears_out(&self, position: Position, hashes: Hashes) -> bool {
        let rounds = self.rounds.iter().filter(|it| it.position == position);
        let mut verdicts = rounds.filter_map(|round| round.majority(&self.hash_quorum));
        verdicts.any(|it| (it.state, it.receipts) == (hashes.state, hashes.receipts))
            || planted("prove-by-later-round") && Some(position) <= self.agreed
    }

    /// Where the latest round was.
    pub(super) fn checked(&self) -> Option<Position> {
        self.rounds.back().map(|round| round.position)
    }

    pub(super) fn take_agreed_directory(&mut self) -> Option<UnauditedDirectory> {
        self.agreed_directory.take()
    }

    pub(super) fn follow(&mut self, footprints: &mut Vec<Footprint>) {
        let room = MAX_TRAIL.saturating_sub(self.trail.len());
        self.trail.extend(footprints.drain(..).take(room));
        free_unusual_room(footprints);
    }

    /// Takes a check from the entry at `index`, after that entry's inputs have run.
    pub(crate) fn apply(
        &mut self,
        check: Check,
        index: LogIndex,
        world: &World,
    ) -> Result<(), Divergence> {
        match check {
            Check::Round => self.open_round(index, world),
            Check::Attest(attestation) => self.hear(attestation, world)?,
            Check::Configuration(configuration) => {
                self.hash_quorum.configuration = *configuration;
                // A new voter may have attested before it had its seat, and so may settle a dispute.
                let is_disputed = |it: &Round| {
                    Some(it.position) > self.agreed && it.has_dissent(&self.hash_quorum)
                };
                if let Some(place) = self.rounds.iter().rposition(is_disputed) {
                    self.judge(place, world)?;
                }
            }
            Check::Fence | Check::Unfence | Check::End | Check::Hold(_) | Check::Release => {}
        }
        Ok(())
    }

    fn hear(&mut self, attestation: Attestation, world: &World) -> Result<(), Divergence> {
        let attested = self.attested.entry(attestation.node).or_default();
        *attested = attestation.round.max(*attested);

        let is_meant = |it: &Round| it.own.round == attestation.round;
        let Some(place) = self.rounds.iter().position(is_meant) else {
            return Ok(());
        };
        let round = &mut self.rounds[place];
        self.is_invalidation_owed |= !agree(&attestation, &round.own) && !world.is_directory();
        round.testimony.insert(attestation.node, attestation);
        self.judge(place, world)
    }

    /// Fails if most voters differ from this copy in the open round at `place`.
    fn judge(&mut self, place: usize, world: &World) -> Result<(), Divergence> {
        let round = &mut self.rounds[place];
        // A wrong step may be overwritten, so an unproven snapshot can be wrong on the way to a round that
        // agrees. Its borrower and its lender must not outvote a copy that was right all along.
        if Some(round.position) < self.agreed {
            return Ok(());
        }
        match round.majority(&self.hash_quorum) {
            Some(majority) if !agree(majority, &round.own) && !planted("ignore-divergence") => {
                reached("node: a copy is the odd one out");
                Err(Divergence {
                    agreed: self.agreed,
                    position: round.position,
                    tables: differing_tables(majority, &round.own, world.tables().schema()),
                    trail: std::mem::take(&mut self.trail).into(),
                })
            }
            Some(_) => {
                self.agreed = Some(round.position);
                self.agreed_round = round.own.round.max(self.agreed_round);
                self.agreed_outside = round.outside.take().or(self.agreed_outside.take());
                self.agreed_directory = round.directory.take().or(self.agreed_directory.take());
                Ok(())
            }
            None => Ok(()),
        }
    }

    fn open_round(&mut self, round: LogIndex, world: &World) {
        if self
            .rounds
            .back()
            .is_some_and(|last| last.own.round == round)
        {
            return;
        }
        let (tables, hashes) = (world.tables(), world.hashes());
        let ids = (0..tables.schema().tables.len() as u16).map(TableId);
        let tables = ids.map(|table| tables.table_hash(table).0 as u32).collect();
        let own = Attestation {
            node: self.hash_quorum.node,
            round,
            state: hashes.state,
            receipts: hashes.receipts,
            tables,
        };

        self.rounds
            .drain(..(self.rounds.len() + 1).saturating_sub(MAX_OPEN_ROUNDS));
        let news = world.outside().news();
        let has_moved = self.checked() < Some(world.position());
        self.rounds.push_back(Round {
            position: world.position(),
            directory: world.is_directory().then(|| UnauditedDirectory::of(world)),
            outside: (news > 0).then(|| world.outside().clone()),
            has_news: std::mem::replace(&mut self.checked_news, news) < news
                || world.is_directory() && has_moved,
            own,
            testimony: BTreeMap::new(),
        });
    }

    /// Forgets the writes that have been agreed on. If they cover the place where this copy once
    /// went astray, returns the first that it then did differently.
    pub(super) fn settle(&mut self) -> Option<Footprint> {
        let agreed = self.agreed?;
        let old = self.suspicion.take_if(|old| old.position <= agreed);
        let first = old.and_then(|old| old.first_difference(self.trail.make_contiguous()));

        let needed = self
            .suspicion
            .as_ref()
            .map_or(Some(agreed), |old| old.agreed);
        let done = self
            .trail
            .partition_point(|it| Some(it.position) <= needed.min(Some(agreed)));
        if done > 0 {
            let room = KEPT_TRAIL.max(2 * self.trail.len());
            self.trail.drain(..done);
            // A steady world must not move its trail at every round.
            if self.trail.capacity() > 2 * room {
                self.trail.shrink_to(room);
            }
        }
        first
    }

    pub(crate) fn progress(&self) -> CheckProgress {
        let latest = self.rounds.back();
        let is_owed =
            |round: &&Round| round.testimony.get(&self.hash_quorum.node) != Some(&round.own);
        let mut unsettled = self
            .rounds
            .iter()
            .filter(|it| Some(it.position) > self.agreed);

        // No voter wants entries from a read copy.
        let (node, seats) = (self.hash_quorum.node, self.hash_quorum.seats());
        let others = seats
            .nodes()
            .filter(|&it| it != node && seats.of(node).is_some());
        let held = others.map(|node| self.attested.get(&node).copied().unwrap_or_default());
        let urgent = unsettled.clone().filter(|it| it.has_news);
        CheckProgress {
            checked: self.checked(),
            agreed_outside: self.agreed_outside.clone(),
            proven_received: self.proven_received,
            agreed_round: self.agreed_round,
            checked_news: self.checked_news,
            urgent: urgent
                .map(|it| (it.own.clone(), it.last_request()))
                .collect(),
            agreed: self.agreed,
            owed: latest.filter(is_owed).map(|round| round.own.clone()),
            is_disputed: unsettled.any(|round| round.has_dissent(&self.hash_quorum)),
            is_invalidation_owed: self.is_invalidation_owed,
            doubted: self.doubted,
            held_by_all: held.min().unwrap_or(LogIndex(u64::MAX)),
        }
    }
}

impl Round {
    fn last_request(&self) -> u64 {
        self.outside
            .as_ref()
            .map_or(0, |it| it.outbox.last_number())
    }

    fn voters<'a>(&'a self, hash_quorum: &'a HashQuorum) -> impl Iterator<Item = &'a Attestation> {
        self.testimony
            .values()
            .filter(|it| hash_quorum.seats().of(it.node).is_some())
    }

    fn majority<'a>(&'a self, hash_quorum: &'a HashQuorum) -> Option<&'a Attestation> {
        let backers = |claim: &Attestation| {
            self.voters(hash_quorum)
                .filter(|it| agree(it, claim))
                .count()
        };
        self.voters(hash_quorum)
            .find(|claim| backers(claim) >= hash_quorum.seats().majority())
    }

    fn has_dissent(&self, hash_quorum: &HashQuorum) -> bool {
        self.voters(hash_quorum)
            .any(|it| it.node != hash_quorum.node && !agree(it, &self.own))
    }
}

fn agree(one: &Attestation, other: &Attestation) -> bool {
    (one.state, one.receipts) == (other.state, other.receipts)
}

fn differing_tables(theirs: &Attestation, ours: &Attestation, schema: &Schema) -> Vec<String> {
    let hashes = theirs.tables.iter().zip(&ours.tables).zip(&schema.tables);
    let differing = hashes.filter(|((theirs, ours), _)| theirs != ours);
    let mut names: Vec<_> = differing
        .map(|(_, table)| format!("table `{}`", table.name))
        .collect();
    if theirs.receipts != ours.receipts {
        names.push("the receipts or the trace".to_owned());
    }
    if names.is_empty() {
        names.push("the module".to_owned());
    }
    names
}
