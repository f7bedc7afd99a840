//! One world's copy on this node: where its parts meet, in the order that an input passes them.

mod messages;
mod seat;

use rand::Rng;
use reprise_disk::WorldLog;
use reprise_types::probe::{planted, reached};
use reprise_types::roster::Roster;
use reprise_types::whereabouts::Place;
use reprise_types::{LogIndex, NodeId, WorldId};

use super::archivist::{Archivist, Holdings};
use super::chores::Chores;
use super::delivery::Delivery;
use super::entries::{Entries, Tip};
use super::event::{Fault, ToReplicator};
use super::intake::Intake;
use super::keeper::{Keeper, Sources};
use super::moves::Moves;
use super::pace::Pace;
use super::poison::Poison;
use super::read_copies::{Followers, Following, Lead, Tenancy};
use super::reads::Reads;
use super::service::{Parts, Service};
use super::stage::{Ledger, Stage};
use super::steward::Scale;
use super::turn::Turn;
use crate::{Effect, Executor};

pub(super) struct WorldCopy {
    stage: Stage,
    intake: Intake,
    chores: Chores,
    delivery: Delivery,
    keeper: Keeper,
    archivist: Archivist,
    poison: Poison,
    pace: Pace,
    reads: Reads,
    service: Service,
    /// Whoever last sent it entries. Even a suspect hears from the primary.
    last_primary: Option<NodeId>,
    tenancy: Tenancy,
    followers: Followers,
    following: Following,
    moves: Moves,
    scale: Scale,
    /// The steward has asked it to lead.
    is_nominated: bool,
}

impl WorldCopy {
    pub(super) fn new(log: WorldLog, is_held: bool, turn: &mut Turn<'_>) -> Self {
        start_executor(turn);

        let (index, epoch) = log.base;
        let entries = Entries::new(Tip { epoch, index }, log.entries, log.roster);
        let ledger = Ledger {
            standing: log.standing,
            entries,
            commit: log.commit,
        };
        Self {
            stage: Stage::new(ledger, 0, turn),
            intake: Intake::default(),
            chores: Chores::default(),
            delivery: Delivery::default(),
            keeper: Keeper::new(),
            archivist: Archivist::default(),
            poison: Poison::new(turn),
            pace: Pace::default(),
            reads: Reads::default(),
            service: Service::default(),
            last_primary: None,
            tenancy: Tenancy::new(is_held, turn.now()),
            followers: Followers::default(),
            following: Following::new(turn),
            moves: Moves::default(),
            scale: Scale::default(),
            is_nominated: false,
        }
    }

    /// Leaves the copy as if it were new. It keeps its executor, and the counts that tell news of
    /// an old state or an old read from the present one.
    fn vacate(&mut self, turn: &mut Turn<'_>) {
        self.delivery.retire(turn);
        self.reads.abandon();
        turn.host.world_clocks.remove(&turn.world);
        (self.poison, self.archivist) = (Poison::new(turn), Archivist::default());
        (self.intake, self.chores, self.pace, self.last_primary) = Default::default();
        (self.following, self.followers) = (Following::new(turn), Followers::default());

        let stage = self.stage.emptied(turn);
        let stage = std::mem::replace(&mut self.stage, stage);
        let keeper = std::mem::replace(&mut self.keeper, Keeper::new());
        turn.discard((stage, keeper));
    }

    pub(super) fn is_vacant(&self) -> bool {
        self.tenancy.is_vacant()
    }

    pub(super) fn is_serving(&self) -> bool {
        self.service.is_serving()
    }

    pub(super) fn on_local(&mut self, message: ToReplicator, turn: &mut Turn<'_>) {
        match message {
            _ if !self.tenancy.is_following() => {}
            ToReplicator::Propose(inputs) => self.intake.add(inputs, Vec::new()),
            ToReplicator::Sync(ticket) => self.reads.add(ticket),
            ToReplicator::Failover => self
                .stage
                .group()
                .into_iter()
                .for_each(|it| it.request_failover(None, turn)),
            ToReplicator::Condemn(position) => self.poison.request(position),
            ToReplicator::Executed(progress) => self.delivery.on_executed(*progress),
            ToReplicator::Faulted(incarnation, fault) if self.delivery.is_current(incarnation) => {
                self.keeper.on_fault(*fault, &mut self.delivery, turn);
            }
            ToReplicator::Faulted(..) | ToReplicator::Listed(_) | ToReplicator::Stir => {}
        }
    }

    /// Our own code panicked over this world's state, so the state is not to be trusted.
    pub(super) fn on_panic(&mut self, reason: String, place: Option<Place>, turn: &mut Turn<'_>) {
        start_executor(turn);
        let fault = Fault {
            reason: match place {
                Some(place) => format!("{place} trips a fault in the server: {reason}"),
                None => reason,
            },
            through: place.map_or(self.delivery.delivered(), |place| place.entry),
            place,
            divergence: None,
            unknown_revision: None,
        };
        self.keeper.on_fault(fault, &mut self.delivery, turn);
    }

    /// How far read copies may follow. A copy that does not serve may have run an input that it has
    /// consented to fail.
    fn lead(&self, turn: &Turn<'_>) -> Option<Lead> {
        (self.is_serving() && turn.votes()).then(|| Lead {
            run: self.delivery.progress().index,
            motions: self.poison.docket.last_motion(),
        })
    }

    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) {
        if let Some(listed) = self.moves.listed_roster() {
            self.stage.learn(listed, turn);
        }
        if self.tenancy.advance(turn) {
            self.vacate(turn);
        }
        if self.tenancy.is_deleted() && !self.tenancy.is_following() {
            reached("node: a world has been deleted");
            self.stage.learn(Roster::DISBANDED, turn);
        }
        if self.tenancy.is_following() && self.committed_roster().is_known() {
            self.take_part(turn);
        }
        let parts = Parts {
            stage: &self.stage,
            keeper: &self.keeper,
            docket: &self.poison.docket,
            delivery: &self.delivery,
            pace: &self.pace,
            tenancy: &self.tenancy,
            archivist: &self.archivist,
        };
        self.service.review(parts, &mut self.reads, turn);
        if let Some(lead) = self.lead(turn) {
            self.followers.lead(lead, turn);
        }
        self.offer_services(turn);
    }

    fn take_part(&mut self, turn: &mut Turn<'_>) {
        self.stage.advance(turn);
        self.replicate(turn);
        self.following.advance(turn);
        self.keep_pace(turn);

        let sources = Sources {
            log: self.stage.entries(),
            commit: self.stage.commit(),
            primary: self.last_primary,
        };
        let docket = &self.poison.docket;
        if let Some(snapshot) = self
            .keeper
            .advance(sources, docket, &mut self.delivery, turn)
        {
            self.stage.go_on_from(snapshot, turn);
        }
        self.execute(turn);

        let held_by_learners = self.stage.group().map(|it| it.held_by_learners(turn));
        let held_by_all = self.delivery.progress().checks.held_by_all;
        let held_by_all = held_by_all.min(held_by_learners.unwrap_or_default());
        let dispensable = self
            .keeper
            .dispensable(self.stage.entries(), held_by_all, turn);
        let dispensable = self.archive(dispensable.min(self.delivery.delivered()), turn);
        self.stage.trim(dispensable, turn);
    }

    /// Returns how much of what is otherwise dispensable the archive has no more need of.
    fn archive(&mut self, dispensable: LogIndex, turn: &mut Turn<'_>) -> LogIndex {
        let holdings = Holdings {
            log: self.stage.entries(),
            commit: self.stage.commit(),
            docket: &self.poison.docket,
            shown: self.service.is_serving().then(|| self.delivery.progress()),
            proven: self.keeper.proven(),
            is_primary: self.stage.primary() == Some(turn.config().node),
            dispensable,
        };
        let dispensable = self.archivist.advance(&holdings, turn);
        if let Some((index, problem)) = self.archivist.take_damage() {
            self.keeper.on_damaged(index, problem, turn);
        }
        dispensable
    }

    fn execute(&mut self, turn: &mut Turn<'_>) {
        let (log, commit) = (self.stage.entries(), self.stage.commit());
        let mut through =
            (self.poison).advance(log, commit, &mut self.keeper, &mut self.delivery, turn);
        // A vote that is not committed may be lost, and a motion would then not name this copy.
        let is_seated = turn.votes() && self.committed_roster().is_voter(turn.config().node);
        // The directory has no input failed, and must run while its voters are away.
        if !is_seated && turn.world != WorldId::DIRECTORY && !planted("serve-ahead-of-voters") {
            let unchallenged = self.poison.docket.last_unchallenged();
            let leashed = unchallenged.min(self.following.leash.allow(commit, turn));
            let owed = self.poison.owed_by_leaver(turn).unwrap_or_default();
            through = through.min(leashed.max(owed));
        }
        self.delivery.deliver(log, through, turn);

        // A request that has been brought up to date is served even by a copy that turns others away.
        let is_pending = self.poison.docket.is_pending_at(self.delivery.delivered());
        if !is_pending && !self.delivery.progress().checks.is_disputed {
            self.reads.release(&self.delivery, turn);
        }

        let rulings = self.poison.speak(self.keeper.stopped_at(), turn);
        if !rulings.is_empty() {
            self.intake.add(Vec::new(), rulings);
            turn.again();
        }
    }

    fn replicate(&mut self, turn: &mut Turn<'_>) {
        let Some(group) = self.stage.group() else {
            return self.intake.clear();
        };
        // A copy without a state still logs and votes, since the others may need it to.
        let is_willing = turn.host.is_willing_to_lead() && self.delivery.is_running();
        // A dispute needs the third voter's word, which only a primary that reaches it can log.
        let is_deaf = turn.other_voters().any(|it| !turn.host.peers.is_up(it));
        let is_in_the_way = is_deaf && self.delivery.progress().checks.is_disputed;
        group.keep_a_primary(is_willing && !is_in_the_way, turn);

        self.chores
            .propose(group, &self.delivery, &mut self.intake, turn);
        self.intake.submit(group, turn);
        self.reads.ask(group, turn);
        group.advance(turn);
        let has_moved = self.moves.lead(group, self.delivery.progress().index, turn);
        if self.followers.advance(group, turn) || has_moved {
            group.advance(turn);
        }
        self.reads.on_answers(group, turn);
    }

    fn keep_pace(&mut self, turn: &mut Turn<'_>) {
        self.pace.review(&self.delivery, turn);
        let commit = self.stage.commit();
        let is_replica = self
            .stage
            .primary()
            .is_some_and(|it| it != turn.config().node);
        if is_replica && self.pace.is_losing(&self.delivery, commit, turn) {
            reached("node: a slow replica skips to a snapshot");
            self.keeper.on_behind(commit, &mut self.delivery, turn);
        }
    }

    pub(super) fn awaits_flush(&self) -> bool {
        match &self.stage {
            Stage::Member(group) => group.awaits_flush() || self.keeper.awaits_flush(),
            _ => !self.is_vacant(),
        }
    }
}

fn start_executor(turn: &mut Turn<'_>) {
    let executor = Executor::new(
        turn.world,
        turn.host.process.clone(),
        turn.host.random.random(),
    );
    turn.effects
        .push(Effect::StartExecutor(turn.world, Box::new(executor)));
}
