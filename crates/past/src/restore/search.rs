//! The search for a consistent cut: each member goes back as little as it must, until none has heard beyond what is
//! kept of another life.
//!
//! Members only go back, so the search ends, at the latest cut that there is. No clock decides where, and an idle world
//! holds no other back. A member is looked at again only for the lives that have moved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use reprise_types::{Position, Timestamp, WorldId};
use reprise_world::outside::BIRTH;

use super::session::Session;
use super::{Bounds, Failure, LifeId, Rule, Standing, Work};
use crate::Point;

/// What it takes for a member to have heard from each of its peers: so much of each of these lives, by the peer's nonce.
pub(super) type Needs = BTreeMap<u64, Vec<(LifeId, Position)>>;

type FindNeeds<'a> = &'a (dyn Fn(&LifeId, &Standing) -> Result<Arc<Needs>> + Sync);

/// One of the worlds that are to agree.
#[derive(Clone)]
pub(super) struct Member {
    pub life: LifeId,
    /// Its state at the point that was asked for.
    pub asked: Arc<Standing>,
    /// Its state now.
    pub standing: Arc<Standing>,
    needs: Arc<Needs>,
}

pub(super) struct Search<'a> {
    session: &'a Session<'a>,
    find_needs: FindNeeds<'a>,
    /// How much of its play a member may lose.
    pub limit: Duration,
    /// By nonce.
    pub members: BTreeMap<u64, Member>,
    /// Those that could not go back as far as they must. They stay where they were.
    pub failed: BTreeMap<u64, Failure>,
    /// The members that stand at their sources if they have no module, by nonce.
    pub successors: BTreeSet<u64>,
    /// The time of the earliest input that a member has given up.
    pub earliest_undone: Option<Timestamp>,
    /// How much is kept of each life that limits the members, by nonce. It has every member.
    kept: BTreeMap<u64, Position>,
    /// No member may have heard from a later world.
    newest: Option<WorldId>,
    /// For each life, the members that have needed it, each with the peer for whose sake.
    hearers: BTreeMap<u64, BTreeSet<(u64, u64)>>,
    /// The members that must be looked at, each with the peers for whose sake.
    unchecked: BTreeMap<u64, BTreeSet<u64>>,
}

/// In one cluster's cut, to have heard from a peer takes only that peer.
pub(super) fn direct_needs(_: &LifeId, standing: &Standing) -> Result<Arc<Needs>> {
    let need = |(&nonce, peer)| (nonce, vec![(LifeId::of_peer(nonce, peer), peer.position)]);
    Ok(Arc::new(standing.heard.iter().map(need).collect()))
}

impl<'a> Search<'a> {
    pub(super) fn new(session: &'a Session<'a>, find_needs: FindNeeds<'a>) -> Self {
        Self {
            session,
            find_needs,
            limit: session.margin,
            members: BTreeMap::new(),
            failed: BTreeMap::new(),
            successors: BTreeSet::new(),
            earliest_undone: None,
            kept: BTreeMap::new(),
            newest: None,
            hearers: BTreeMap::new(),
            unchecked: BTreeMap::new(),
        }
    }

    /// Adds members, each in the state that was asked for.
    pub(super) fn admit(&mut self, lives: Vec<(LifeId, Arc<Standing>)>) {
        let find_needs = self.find_needs;
        let needs = (self.session).map(Work::Fetch, &lives, |it| find_needs(&it.0, &it.1));
        for ((life, asked), needs) in lives.into_iter().zip(needs) {
            let needs = needs.unwrap_or_else(|error| {
                self.failed.insert(life.nonce, error.into());
                Arc::default()
            });
            self.place(Member {
                life,
                standing: asked.clone(),
                asked,
                needs,
            });
        }
    }

    /// Takes out the members for which `keeps` is false.
    pub(super) fn retain(&mut self, keeps: impl Fn(u64) -> bool) {
        self.members.retain(|&it, _| keeps(it));
        self.failed.retain(|&it, _| keeps(it));
        self.kept.retain(|&it, _| keeps(it));
    }

    /// Lets no member have heard from a life beyond this.
    pub(super) fn keep(&mut self, nonce: u64, position: Position) {
        self.kept.insert(nonce, position);
        for &(member, peer) in self.hearers.get(&nonce).into_iter().flatten() {
            self.unchecked.entry(member).or_default().insert(peer);
        }
    }

    /// Lets no member have heard from a world that is later than this.
    pub(super) fn limit_newest(&mut self, newest: WorldId) {
        if self.session.lacks(Rule::FutureWorlds) {
            return;
        }
        self.newest = Some(newest);
        for &member in self.members.keys() {
            self.unchecked.entry(member).or_default();
        }
    }

    /// How much is kept of a member.
    pub(super) fn kept(&self, nonce: u64) -> Option<Position> {
        self.kept.get(&nonce).copied()
    }

    /// Takes members back until they agree, side by side.
    pub(super) fn settle(&mut self) {
        while !self.unchecked.is_empty() {
            let unchecked = std::mem::take(&mut self.unchecked).into_iter();
            let sound = unchecked.filter(|it| !self.failed.contains_key(&it.0));
            let ahead = sound.filter_map(|(nonce, peers)| {
                let member = self.members.get(&nonce)?;
                let bounds = self.bounds(member, &peers);
                (member.standing.is_beyond(&bounds)).then_some((member, bounds))
            });
            let moves = (self.session).map(Work::Replay, &Vec::from_iter(ahead), |it| {
                (it.0.life.nonce, self.take_back(it.0, &it.1))
            });
            for (nonce, moved) in moves {
                match moved {
                    Ok((member, time)) => {
                        self.earliest_undone = Some(self.earliest_undone.unwrap_or(time).min(time));
                        self.place(member);
                    }
                    Err(failure) => _ = self.failed.insert(nonce, failure),
                }
            }
        }
    }

    fn place(&mut self, member: Member) {
        let nonce = member.life.nonce;
        for (&peer, needs) in member.needs.iter() {
            for (life, _) in needs {
                let hearers = self.hearers.entry(life.nonce).or_default();
                hearers.insert((nonce, peer));
            }
        }
        let peers = member.needs.keys().copied();
        self.unchecked.entry(nonce).or_default().extend(peers);
        // Any other life with no module is made anew, and so keeps its birth.
        let is_given_up = !member.standing.is_open
            && self.successors.contains(&nonce)
            && !self.session.is_stub(&member.life);
        let least = if is_given_up { Position(0) } else { BIRTH };
        self.keep(nonce, member.standing.place().max(least));
        self.members.insert(nonce, member);
    }

    /// The most that a member may have heard from those of these peers that it has heard too much from.
    fn bounds(&self, member: &Member, peers: &BTreeSet<u64>) -> Bounds {
        let bound = |peer: &u64| {
            let exceeded = member.needs.get(peer)?.iter().filter_map(|(life, heard)| {
                let kept =
                    (self.kept(life.nonce)).filter(|_| !self.session.lacks(Rule::MembersAgree))?;
                let is_beyond = self.session.is_beyond(life, *heard, kept);
                // If a forebear of the peer falls short, the member may not know of the peer at all.
                is_beyond.then_some(Some(kept).filter(|_| life.nonce == *peer))
            });
            Some((*peer, exceeded.min()?.unwrap_or_default()))
        };
        Bounds {
            positions: peers.iter().filter_map(bound).collect(),
            newest: self.newest,
        }
    }

    /// The member within those bounds, and the time of the first input that it gives up.
    fn take_back(&self, member: &Member, bounds: &Bounds) -> Result<(Member, Timestamp), Failure> {
        let (life, from) = (&member.life, member.standing.position);
        let rollback = self.session.facts.rollback(life, from, bounds)?;
        let undone = member.asked.time.since(rollback.time);
        if undone > self.limit {
            return Err(Failure::TooFarBack {
                peer: rollback.peer.filter(|it| {
                    bounds
                        .positions
                        .keys()
                        .any(|nonce| member.standing.heard[nonce].name == *it)
                }),
                seconds: undone.as_secs() + 1,
                position: rollback.before,
            });
        }
        let moved = || {
            ensure!(rollback.before < from, "it cannot go back from {from}");
            let standing = (self.session).standing(life, Point::Position(rollback.before))?;
            Ok(Member {
                needs: (self.find_needs)(life, &standing)?,
                standing,
                ..member.clone()
            })
        };
        Ok((moved()?, rollback.time))
    }
}
