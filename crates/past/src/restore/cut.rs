//! A consistent cut of one whole cluster, with its directory as one more member.
//!
//! The directory says which worlds there were, and answers for the deleted ones. It goes back if one of those had heard
//! beyond a member, which brings that world back. A member goes back if it has heard from a world that is not yet born.
//! No earlier restore is examined, since the directory lists only what those left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use reprise_directory::{self as directory, Heard};
use reprise_types::{Position, Timestamp, WorldId};
use reprise_world::outside::Dealing;

use super::clusters::Source;
use super::search::{Member, Search, direct_needs};
use super::session::Session;
use super::{
    ClusterFacts, Failure, LifeId, Listing, Objection, Reason, Refusal, Rule, Wanted, Work,
};
use crate::Point;
use crate::limits::MAX_CLOCK_SKEW;

/// The name under which a failure of the directory's own archive is reported.
const DIRECTORY: &str = "(directory)";

pub(super) struct Cut {
    /// The directory's place in it. There is none for a listing.
    pub source: Option<Source>,
    /// The worlds that there were, by nonce.
    pub listed: BTreeMap<u64, Wanted>,
    /// Those that have a place in it.
    pub members: BTreeMap<u64, Member>,
    /// The rest, which the request can do without.
    pub dropped: BTreeMap<u64, Failure>,
    /// Whether it passes over what a deleted world is said to have heard.
    pub accepts_loss: bool,
}

/// How far each recording must be shown to lack nothing.
#[derive(Clone, Copy)]
enum Proof {
    /// To the time that was asked for.
    Time(Timestamp),
    /// To the margin before the cluster's last heartbeat, but for the worlds that were born since.
    Heartbeat { last: Timestamp, newest: WorldId },
    /// The archive has no heartbeats to go by.
    None,
}

/// One search. It begins again if a world that it can do without turns out to hold the others back.
struct Attempt<'a> {
    session: &'a Session<'a>,
    at: Point,
    proof: Proof,
    cluster: Option<ClusterFacts>,
    search: Search<'a>,
    listed: BTreeMap<u64, Wanted>,
    /// The listed worlds that are no members.
    absent: BTreeMap<u64, Failure>,
    /// How long the cluster has played on while the ends of its archives were fixed, once they have been.
    drift: Option<Duration>,
    /// The members for whose sake the directory would have had to go back too far.
    passed_over: BTreeSet<WorldId>,
}

/// Where the worlds of a cut are listed.
#[derive(Clone, Copy)]
pub(super) enum Register<'a> {
    Directory(&'a Source),
    Listing(&'a Listing),
}

impl Cut {
    /// A world for which `is_optional` is true is dropped if it cannot be restored with the others.
    pub(super) fn find(
        session: &Session,
        register: Register,
        at: Point,
        is_optional: &dyn Fn(&str) -> bool,
    ) -> Result<Self, Refusal> {
        let (cluster, proof) = Proof::of(session, register, at)?;
        let (mut absent, mut drift) = (BTreeMap::new(), None);
        loop {
            let mut attempt = Attempt {
                session,
                at,
                proof,
                cluster,
                search: Search::new(session, &direct_needs),
                listed: BTreeMap::new(),
                absent,
                drift,
                passed_over: BTreeSet::new(),
            };
            let source = match register {
                Register::Directory(source) => Some(attempt.search_with(source.clone())?),
                Register::Listing(listing) => attempt.search_among(listing).map(|()| None)?,
            };
            let culprits = attempt.culprits(is_optional);
            if culprits.is_empty() {
                return attempt.finish(source, is_optional);
            }
            (absent, drift) = (attempt.absent, attempt.drift);
            absent.extend(culprits);
        }
    }
}

impl Proof {
    /// Also checks the directory's own recording by it.
    fn of(
        session: &Session,
        register: Register,
        at: Point,
    ) -> Result<(Option<ClusterFacts>, Self), Refusal> {
        let (cluster, source) = match register {
            Register::Directory(source) => (Some(source.cluster), Some(source)),
            Register::Listing(listing) => {
                let mut clusters = session.facts.clusters()?.into_iter();
                (clusters.find(|it| Some(it.id) == listing.cluster), None)
            }
        };
        let time = at.time().filter(|_| !source.is_some_and(|it| it.was_lost));
        let proof = match (time, cluster.and_then(|it| it.last_heartbeat)) {
            (Some(time), _) => Self::Time(time),
            (None, Some(last)) => Self::Heartbeat {
                last,
                newest: Self::newest_by(session, source, last)?,
            },
            (None, None) => Self::None,
        };
        if let Some(source) = source {
            let life = LifeId::directory(source.cluster.id);
            (proof.check(session, &life, None)).map_err(|it| Refusal::of(DIRECTORY, it))?;
        }
        Ok((cluster, proof))
    }

    /// The last world that was born before the margin. The directory's time may be ahead of the nodes' clocks.
    fn newest_by(session: &Session, source: Option<&Source>, last: Timestamp) -> Result<WorldId> {
        let Some(source) = source else {
            return Ok(WorldId::DIRECTORY);
        };
        let time = last.max(source.directory.time) - session.margin;
        match time < source.directory.time {
            true => session.facts.newest_world_by(source.cluster.id, time),
            false => Ok(source.ledger.newest),
        }
    }

    fn check(self, session: &Session, life: &LifeId, id: Option<WorldId>) -> Result<(), Failure> {
        let (last, newest) = match self {
            _ if session.lacks(Rule::Vouching) => return Ok(()),
            Self::Time(time) => return session.check_reaches(life, time),
            Self::Heartbeat { last, newest } if !session.request.assumes_idle => (last, newest),
            Self::Heartbeat { .. } | Self::None => return Ok(()),
        };
        let (since, facts) = (last - session.margin, session.facts);
        // An input from far beyond the last heartbeat shows only that the world's time is ahead.
        let is_recent = |it: Timestamp| (since..=last + MAX_CLOCK_SKEW).contains(&it);
        let is_newborn = || {
            let born = facts.birth(life)?.and_then(|it| it.time);
            anyhow::Ok(match id {
                Some(id) => id > newest && born.is_none_or(|it| it >= since),
                None => born >= Some(since),
            })
        };
        let is_whole = session.is_vouched_for(life, since)?
            || facts.last_time(life)?.is_some_and(is_recent)
            || is_newborn()?;
        is_whole.then_some(()).ok_or(Failure::Lagging)
    }

    /// The time that the cut is meant to reach.
    fn end(self) -> Option<Timestamp> {
        self.time(Duration::ZERO)
    }

    /// The time up to which the recordings are known to lack nothing.
    fn time(self, margin: Duration) -> Option<Timestamp> {
        match self {
            Self::Time(time) => Some(time),
            Self::Heartbeat { last, .. } => Some(last - margin),
            Self::None => None,
        }
    }
}

impl Attempt<'_> {
    /// Returns the directory where it agrees with the members.
    fn search_with(&mut self, mut source: Source) -> Result<Source, Refusal> {
        let point = self.proof.end().unwrap_or(source.directory.time);
        loop {
            let (worlds, tables) = (&source.ledger.worlds, &source.directory.tables);
            self.listed.retain(|it, _| worlds.contains_key(it));
            self.search.retain(|it| worlds.contains_key(&it));
            let new = (worlds.values()).filter(|it| !self.listed.contains_key(&it.nonce));
            let new = Vec::from_iter(new.map(|life| {
                let wanted = Wanted {
                    name: life.name.clone(),
                    from: life.into(),
                    settings: directory::settings(tables, life.id),
                };
                (wanted, Some(life.id))
            }));
            let successors = worlds.values().filter(|it| it.parent.is_some());
            self.search.successors = successors.map(|it| it.nonce).collect();
            self.admit(new)?;
            self.search.limit_newest(source.ledger.newest);
            self.search.settle();

            let mut bounds = self.heard_too_much(&source);
            self.limit_rollback(&source, point, &mut bounds)?;
            if bounds.is_empty() {
                return Ok(source);
            }
            let (cluster, end) = (source.cluster, source.directory.position);
            let earlier = (self.session.facts).directory_within(cluster.id, end, &bounds);
            let earlier = earlier.map_err(|it| Refusal::of(DIRECTORY, it))?;
            assert!(earlier.position < end, "the directory only goes back");
            source = Source::new(cluster, Arc::new(earlier));
        }
    }

    /// Where each member stands that a deleted world had heard from beyond that.
    fn heard_too_much(&self, source: &Source) -> BTreeMap<WorldId, Position> {
        if self.session.lacks(Rule::DirectoryHears) {
            return BTreeMap::new();
        }
        let tables = &source.directory.tables;
        let exceeded = directory::heard_by_deleted(tables).filter_map(|heard| {
            let nonce = directory::world(tables, heard.world)?.nonce;
            let (kept, member) = (self.search.kept(nonce)?, self.search.members.get(&nonce)?);
            let is_beyond = self.session.is_beyond(&member.life, heard.position, kept);
            is_beyond.then_some((heard.world, kept))
        });
        exceeded.collect()
    }

    /// The directory goes back no further than a member may, since it gives up every world that was made meanwhile. The
    /// members' archives have been vouched for until later than that, so an older word is most likely a tenant's lie.
    fn limit_rollback(
        &mut self,
        source: &Source,
        point: Timestamp,
        bounds: &mut BTreeMap<WorldId, Position>,
    ) -> Result<(), Refusal> {
        if bounds.is_empty() {
            return Ok(());
        }
        let earliest = Point::Time(point - self.search.limit - MAX_CLOCK_SKEW);
        let then = self.session.directory(source.cluster.id, earliest);
        let Some(then) = then.map_err(|it| Refusal::of(DIRECTORY, it))?.state() else {
            return Ok(());
        };
        let is_beyond = |it: &Heard| {
            bounds
                .get(&it.world)
                .is_some_and(|most| it.position > *most)
        };
        let old = directory::heard_by_deleted(&then.tables).filter(is_beyond);
        self.passed_over.extend(old.map(|it| it.world));
        if !self.passed_over.is_empty() && !self.session.request.accepts_loss {
            let worlds = self
                .passed_over
                .iter()
                .filter_map(|&it| directory::world(&then.tables, it));
            return Err(Refusal::HeardLongAgo(worlds.map(|it| it.name).collect()));
        }
        bounds.retain(|it, _| !self.passed_over.contains(it));
        Ok(())
    }

    /// With no directory to answer for them, the deleted worlds are replayed.
    fn search_among(&mut self, listing: &Listing) -> Result<(), Refusal> {
        self.admit(Vec::from_iter(
            listing.worlds.iter().map(|it| (it.clone(), None)),
        ))?;
        let session = self.session;
        let ends = session.map(Work::Replay, &listing.deleted, |it| {
            let standing = session.standing(&it.from, Point::End);
            standing.map_err(|error| Refusal::of(&it.name, error))
        });
        let ends = ends.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut deleted = Vec::from_iter(listing.deleted.iter().zip(ends));
        loop {
            self.rule_out_unborn();
            self.search.settle();
            let is_beyond = |(&nonce, peer): (&u64, &Dealing)| {
                let life = LifeId::of_peer(nonce, peer);
                (self.search.kept(nonce))
                    .is_some_and(|it| session.is_beyond(&life, peer.position, it))
            };
            let ahead = deleted.extract_if(.., |it| it.1.heard.iter().any(is_beyond));
            let ahead = Vec::from_iter(ahead.map(|it| it.0.clone()));
            if ahead.is_empty() {
                return Ok(());
            }
            let mut names = BTreeSet::from_iter(self.listed.values().map(|it| it.name.clone()));
            let (free, taken): (Vec<_>, Vec<_>) =
                (ahead.into_iter()).partition(|it| names.insert(it.name.clone()));
            if !taken.is_empty() && !session.request.accepts_loss {
                return Err(superseded(taken));
            }
            self.admit(Vec::from_iter(free.into_iter().map(|it| (it, None))))?;
        }
    }

    /// With no directory, a peer is not yet born if it was first met within the margin and its archive has no module.
    /// An earlier one with no archive has ended, and its folder has been removed.
    fn rule_out_unborn(&mut self) {
        let session = self.session;
        let members = Vec::from_iter(self.search.members.values());
        let last = match self.proof {
            Proof::Time(last) | Proof::Heartbeat { last, .. } => Some(last),
            Proof::None => members.iter().map(|it| it.asked.time).max(),
        };
        let Some(since) = last
            .filter(|_| !session.lacks(Rule::FutureWorlds))
            .map(|it| it - session.margin)
        else {
            return;
        };
        let unborn = session.map(Work::Replay, &members, |member| {
            let heard = member.asked.heard.iter();
            let mut strangers = Vec::from_iter(heard.filter(|it| !self.listed.contains_key(it.0)));
            if !strangers.is_empty() {
                let earlier = session.standing(&member.life, Point::Time(since));
                strangers.retain(|it| {
                    earlier
                        .as_ref()
                        .is_ok_and(|then| !then.heard.contains_key(it.0))
                });
            }
            let lives = strangers
                .into_iter()
                .map(|(&nonce, peer)| LifeId::of_peer(nonce, peer));
            let is_unborn = |it: &LifeId| {
                session.ending(it).is_ok_and(|it| !it.is_complete) && session.is_stub(it)
            };
            Vec::from_iter(lives.filter(is_unborn).map(|it| it.nonce))
        });
        (unborn.concat().into_iter()).for_each(|it| self.search.keep(it, Position(0)));
    }

    /// Every end is fixed before any replay, since the archives of a live cluster grow meanwhile.
    fn admit(&mut self, mut worlds: Vec<(Wanted, Option<WorldId>)>) -> Result<(), Refusal> {
        let (session, proof, at) = (self.session, self.proof, self.at);
        (self.listed).extend(worlds.iter().map(|it| (it.0.from.nonce, it.0.clone())));
        worlds.retain(|it| !self.absent.contains_key(&it.0.from.nonce));
        let checks = session.map(Work::Fetch, &worlds, |(world, id)| {
            session.ending(&world.from)?;
            proof.check(session, &world.from, *id)
        });
        if self.drift.is_none() {
            let live = self
                .cluster
                .filter(|_| at == Point::End && !session.lacks(Rule::Drift));
            let progress = live.map(|it| session.facts.progress(it.id));
            self.drift = Some(progress.transpose()?.unwrap_or_default());
        }
        self.search.limit = session.margin + self.drift.unwrap_or_default();

        let lives = Vec::from_iter(worlds.into_iter().map(|it| it.0.from).zip(checks));
        let standings = session.map(Work::Replay, &lives, |(life, check)| {
            check.clone()?;
            Ok(session.standing(life, at)?)
        });
        let mut members = Vec::new();
        for ((life, _), standing) in lives.into_iter().zip(standings) {
            match standing {
                Ok(standing) => members.push((life, standing)),
                Err(failure) => _ = self.absent.insert(life.nonce, failure),
            }
        }
        self.search.admit(members);
        Ok(())
    }

    /// The optional members that cannot go back far enough, or that would take another back too far.
    fn culprits(&self, is_optional: &dyn Fn(&str) -> bool) -> BTreeMap<u64, Failure> {
        let members = self.search.members.values();
        let nonces = BTreeMap::from_iter(members.map(|it| (&it.life.name, it.life.nonce)));
        let culprit = |(nonce, failure): (&u64, &Failure)| {
            let name = &self.listed[nonce].name;
            match failure {
                _ if is_optional(name) => Some((*nonce, failure.clone())),
                Failure::TooFarBack {
                    peer: Some(peer), ..
                } if is_optional(peer) => {
                    let problem = format!("its archive is too far behind that of `{name}`");
                    Some((*nonces.get(peer)?, Failure::Unreadable(problem)))
                }
                _ => None,
            }
        };
        self.search.failed.iter().filter_map(culprit).collect()
    }

    fn finish(
        mut self,
        source: Option<Source>,
        is_optional: &dyn Fn(&str) -> bool,
    ) -> Result<Cut, Refusal> {
        self.absent.retain(|it, _| self.listed.contains_key(it));
        let failures = self.absent.iter().chain(&self.search.failed);
        let failures = failures.map(|(nonce, it)| (self.listed[nonce].name.clone(), it.clone()));
        Refusal::unless_empty(failures.filter(|it| !is_optional(&it.0)).collect())?;
        source.iter().try_for_each(|it| self.check_forced(it))?;
        Ok(Cut {
            source,
            listed: self.listed,
            members: self.search.members,
            dropped: self.absent,
            accepts_loss: !self.passed_over.is_empty(),
        })
    }

    /// The directory cannot answer for a world that was deleted without its state. So all that such a world can have
    /// heard must be in the cut, which only clocks can show.
    fn check_forced(&self, source: &Source) -> Result<(), Refusal> {
        let session = self.session;
        let Some(forced_at) = directory::last_forced_deletion(&source.directory.tables) else {
            return Ok(());
        };
        let whole_until = (self.proof.time(session.margin))
            .unwrap_or_else(|| source.directory.time - session.margin);
        let whole_until = whole_until.min(self.search.earliest_undone.unwrap_or(whole_until));
        // A member whose archive lacks its opening may have traded all the same.
        let may_trade = |it: &Member| it.asked.can_trade || !it.asked.is_open;
        let is_safe = forced_at <= whole_until - MAX_CLOCK_SKEW
            || !self.search.members.values().any(may_trade)
            || session.request.accepts_loss
            || session.lacks(Rule::RecentForced);
        (is_safe.then_some(())).ok_or(Refusal::RecentForcedDeletion(forced_at))
    }
}

/// These deleted worlds would have to come back, but later ones have their names.
fn superseded(worlds: Vec<Wanted>) -> Refusal {
    let objection = |it: Wanted| Objection {
        reason: Reason::Superseded,
        world: it.name,
    };
    Refusal::Disagreement {
        needed: Vec::new(),
        to_delete: Vec::new(),
        is_enough: false,
        objections: worlds.into_iter().map(objection).collect(),
    }
}
