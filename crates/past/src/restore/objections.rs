//! The check of a restore that leaves some worlds as they are. It replays just the log that stops or starts counting.
//!
//! Each line that this log has dealt with must agree. A live one never does, so no live world is asked. Any other must
//! not have heard beyond what now counts. A deleted one that is not named counts wholly or not at all, as the others
//! need, and its log is then checked in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use reprise_directory::{Extent, Life, Line};
use reprise_types::Position;
use reprise_world::outside::{BIRTH, Dealing, Dealings, END};

use super::catalog::{Catalog, Path, Tip, ending_in};
use super::session::{Memo, Session};
use super::{LifeId, Objection, Reason, Rule, Work};
use crate::Point;
use crate::limits::MAX_CLOCK_SKEW;

/// Some lines with new tips, beside all the others as they are.
pub(super) struct Proposal<'a> {
    session: &'a Session<'a>,
    catalog: &'a Catalog<'a>,
    /// The lines that are to be filled.
    pub named: BTreeSet<u64>,
    /// The new tips of those, and of the deleted lines that must move too.
    pub tips: BTreeMap<u64, Line>,
    /// The live lines that are taken for deleted, to see what else a restore would then need.
    pub assumed_deleted: BTreeSet<u64>,
    /// What each state needs of each line, by the state's life and position.
    needs: Memo<(u64, Position), Arc<NeedsByLine>>,
}

type NeedsByLine = BTreeMap<u64, Vec<(LifeId, Position)>>;

/// A part of one life's log that stops or starts counting.
pub(super) struct Change {
    pub life: Life,
    /// How much of the life counted, and how much will.
    old: Position,
    pub new: Position,

    /// Every life of its line that changes.
    siblings: Arc<Vec<Life>>,
}

/// An objection, with what it takes to answer it.
pub(super) struct Conflict {
    pub objection: Objection,
    /// The life whose log changes.
    pub life: Life,
    /// The one that it has dealt with, if that is known.
    pub peer: Option<Life>,
    /// Where that peer's line would agree, if it is deleted.
    remedy: Option<Line>,
}

impl<'a> Proposal<'a> {
    pub(super) fn new(
        session: &'a Session<'a>,
        catalog: &'a Catalog<'a>,
        tips: BTreeMap<u64, Line>,
    ) -> Self {
        Self {
            session,
            catalog,
            named: tips.keys().copied().collect(),
            tips,
            assumed_deleted: BTreeSet::new(),
            needs: Memo::default(),
        }
    }

    /// Moves deleted lines until no more can help, and returns the conflicts that are left. `extend` may move others,
    /// and says which. A line moves once, and is then checked by itself, so that a long chain takes no pass for each link.
    pub(super) fn resolve(
        &mut self,
        mut extend: impl FnMut(&mut Self, &[Conflict]) -> Vec<u64>,
    ) -> Vec<Conflict> {
        let mut lines = None::<Vec<u64>>;
        loop {
            let all = || self.tips.keys().copied().collect();
            let conflicts = self.conflicts(&lines.clone().unwrap_or_else(all));
            let mut moved = extend(self, &conflicts);
            for remedy in conflicts.iter().filter_map(|it| it.remedy) {
                let line = remedy.line;
                let is_free = !self.is_live(line) && !self.catalog.pending.contains_key(&line);
                if is_free && !self.tips.contains_key(&line) {
                    self.tips.insert(line, remedy);
                    moved.push(line);
                }
            }
            lines = match (moved.is_empty(), lines) {
                (true, None) => return conflicts,
                (true, Some(_)) => None,
                (false, _) => Some(moved),
            };
        }
    }

    fn is_live(&self, line: u64) -> bool {
        self.catalog.ledger.is_live(line) && !self.assumed_deleted.contains(&line)
    }

    /// Where a life's line would end.
    fn tip(&self, life: &Life) -> Result<Tip> {
        let moved = self.tips.get(&life.line);
        moved.map_or_else(|| self.catalog.tip(life), |it| Ok(Tip::Known(*it)))
    }

    /// How much of a life would count.
    fn kept(&self, nonce: u64) -> Result<Position> {
        let Tip::Known(tip) = self.tip(&self.catalog.life(nonce)?)? else {
            return Ok(Position(0));
        };
        Ok(kept_on(&self.catalog.path(&tip)?, nonce))
    }

    /// What changes in a line. It is `None` if nothing records what counted before.
    pub(super) fn changes(&self, tip: &Line) -> Result<Option<Vec<Change>>> {
        let old = match self.catalog.tip(&self.catalog.life(tip.life)?)? {
            Tip::Known(old) => self.catalog.path(&old)?,
            Tip::Foreign => Path::new(),
            Tip::Unrecorded => return Ok(None),
        };
        let new = self.catalog.path(tip)?;
        let lives = BTreeMap::from_iter(old.iter().chain(&new).map(|it| (it.0.nonce, &it.0)));
        let differs = |it: &&Life| kept_on(&old, it.nonce) != kept_on(&new, it.nonce);
        let siblings = Arc::new(Vec::from_iter(lives.into_values().filter(differs).cloned()));

        let change = |life: &Life| {
            let (old, new) = (kept_on(&old, life.nonce), kept_on(&new, life.nonce));
            Change {
                life: life.clone(),
                old,
                new,

                siblings: siblings.clone(),
            }
        };
        Ok(Some(siblings.iter().map(change).collect()))
    }

    fn conflicts(&self, lines: &[u64]) -> Vec<Conflict> {
        let (session, mut conflicts, mut changes) = (self.session, Vec::new(), Vec::new());
        for found in session.map(Work::Fetch, lines, |it| self.read_line(&self.tips[it])) {
            match found {
                Ok(found) => changes.extend(found),
                Err(conflict) => conflicts.push(*conflict),
            }
        }
        let logs = session.map(Work::Replay, &changes, |it| self.read_log(it));
        let mut meetings = Vec::new();
        for (change, (peers, problem)) in changes.iter().zip(&logs) {
            meetings.extend(peers.iter().map(|(&nonce, peer)| (change, nonce, peer)));
            conflicts.extend(problem.clone().map(|it| Conflict::of(&change.life, it)));
        }
        let found = session.map(Work::Replay, &meetings, |&(change, nonce, peer)| {
            self.check_peer(change, nonce, peer)
                .unwrap_or_else(|error| {
                    let reason = Reason::Unreadable(peer.name.clone(), format!("{error:#}"));
                    Some(Conflict::of(&change.life, reason))
                })
        });
        conflicts.extend(found.into_iter().flatten());
        conflicts.retain(|it| !self.is_waived(&it.objection.reason));
        conflicts
    }

    fn is_waived(&self, reason: &Reason) -> bool {
        self.session.lacks(match reason {
            Reason::Live(_) | Reason::NotCovered(_) => Rule::LivePeers,
            Reason::Unrecorded(_) | Reason::Foreign(_) => Rule::Unrecorded,
            Reason::Incomplete(_) | Reason::Unreadable(..) => Rule::Unreadable,
            _ => return false,
        })
    }

    fn read_line(&self, tip: &Line) -> Result<Vec<Change>, Box<Conflict>> {
        let life = (self.catalog.life(tip.life)).expect("a new tip is of a life that was found");
        let name = &life.name;
        let reason = match self.changes(tip) {
            Ok(Some(changes)) => return Ok(changes),
            Ok(None) if !self.has_traded(tip) => return Ok(Vec::new()),
            Ok(None) => Reason::Unrecorded(name.clone()),
            Err(_) if !self.can_trade(tip) => return Ok(Vec::new()),
            Err(error) => Reason::Unreadable(name.clone(), format!("{error:#}")),
        };
        Err(Box::new(Conflict::of(&life, reason)))
    }

    /// The peers of the log that changes, and why there may be others.
    fn read_log(&self, change: &Change) -> (Arc<Dealings>, Option<Reason>) {
        let (after, through) = (change.old.min(change.new), change.old.max(change.new));
        let life = &change.life;
        let read = || {
            let is_whole = through != END || self.has_whole_log(life)?;
            let peers = match through > BIRTH {
                true => self.session.dealings(&life.into(), after, through)?,
                false => Arc::default(),
            };
            anyhow::Ok((peers, is_whole))
        };
        let (peers, problem) = match read() {
            Ok((peers, true)) => return (peers, None),
            Ok((peers, false)) => (peers, Reason::Incomplete(life.name.clone())),
            Err(error) => {
                let reason = Reason::Unreadable(life.name.clone(), format!("{error:#}"));
                (Arc::default(), reason)
            }
        };
        let tip = &self.tips[&life.line];
        let matters = self.can_trade(tip) || self.session.facts.has_traded(&life.name);
        (peers, matters.then_some(problem))
    }

    /// A world that is about to be deleted has no mark of that yet. Its fence has been checked, unless this is a dry run.
    fn has_whole_log(&self, life: &Life) -> Result<bool> {
        let is_listed = self.catalog.ledger.worlds.contains_key(&life.nonce);
        Ok(is_listed
            || self.catalog.replaced.contains_key(&life.nonce)
            || self.session.ending(&life.into())?.is_complete)
    }

    fn can_trade(&self, tip: &Line) -> bool {
        self.at_tip(tip, |it| it.can_trade)
    }

    fn has_traded(&self, tip: &Line) -> bool {
        let has_namesake_traded = |it: Life| self.session.facts.has_traded(&it.name);
        self.at_tip(tip, |it| it.has_traded)
            || self.catalog.life(tip.life).is_ok_and(has_namesake_traded)
    }

    /// It holds unless the line is named, and its state shows otherwise.
    fn at_tip(&self, tip: &Line, holds: impl Fn(&super::Standing) -> bool) -> bool {
        let standing = tip.place().map(|place| {
            let life = self.catalog.life(place.life)?;
            self.session.standing_at(&(&life).into(), place.position)
        });
        !matches!(standing, Some(Ok(it)) if it.is_open && !holds(&it))
    }

    fn check_peer(&self, change: &Change, nonce: u64, met: &Dealing) -> Result<Option<Conflict>> {
        let name = met.name.clone();
        let row = self.catalog.row(nonce);
        if row.is_none() && !self.catalog.ledger.covers(&name) {
            return Ok(Some(Conflict::of(&change.life, Reason::NotCovered(name))));
        }
        let peer = self.catalog.find(&LifeId::of_peer(nonce, met))?;
        if peer.line == change.life.line {
            return Ok(None);
        }
        let conflict = |reason, remedy| {
            Ok(Some(Conflict {
                peer: Some(peer.clone()),
                remedy,
                ..Conflict::of(&change.life, reason)
            }))
        };
        let tip = match self.tip(&peer)? {
            Tip::Known(tip) => tip,
            Tip::Foreign => return conflict(Reason::Foreign(name), None),
            Tip::Unrecorded => return conflict(Reason::Unrecorded(name), None),
        };

        let grows = change.grows();
        if grows && !self.session.lacks(Rule::GrowthHears) && !self.counts(&peer, met.position)? {
            return conflict(Reason::NotCounted(name), self.count_again(&peer));
        }
        let is_other_life = tip.life != nonce && self.session.lacks(Rule::PeersByLine);
        if grows && self.session.lacks(Rule::GrowthPeers) || is_other_life {
            return Ok(None);
        }
        // A token's ledger hides the names that the token does not cover.
        let last = self.catalog.life(tip.life)?.name;
        if !self.catalog.ledger.covers(&last) {
            return Ok(Some(Conflict::of(&change.life, Reason::NotCovered(name))));
        }
        if self.is_live(peer.line) {
            return conflict(Reason::Live(last), None);
        }
        // The final receipts of a line that is undone must be those of the last state that counted.
        let extent = Extent::Undone;
        let undone = (tip.extent == Extent::Whole).then_some(Line { extent, ..tip });
        match self.check_path(change, &self.catalog.path(&tip)?)? {
            Verdict::Agrees => Ok(None),
            Verdict::HasHeardMore => conflict(Reason::KeepsItsSide(last), undone),
            Verdict::Incomplete => conflict(Reason::Incomplete(last), None),
        }
    }

    /// Whether all would count that it takes to have heard so much from a life.
    fn counts(&self, life: &Life, heard: Position) -> Result<bool> {
        let needs = (heard > Position(0)).then(|| self.catalog.need(life, heard));
        self.all_count(needs.transpose()?.iter().flatten())
    }

    fn all_count<'n>(&self, needs: impl Iterator<Item = &'n (LifeId, Position)>) -> Result<bool> {
        for (life, heard) in needs {
            if (self.session).is_beyond(life, *heard, self.kept(life.nonce)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A life can count to its end only if that is known, and its senders can be told what became of their messages.
    fn count_again(&self, life: &Life) -> Option<Line> {
        let id = life.into();
        let is_sealed = self.session.ending(&id).ok()?.is_complete
            && self.session.standing(&id, Point::End).ok()?.is_open;
        is_sealed.then_some(ending_in(life.line, life.nonce, Extent::Whole))
    }

    /// Whether any life on a peer's path has heard from the changed line beyond what would count.
    fn check_path(&self, change: &Change, path: &Path) -> Result<Verdict> {
        for (place, (life, position)) in path.iter().enumerate() {
            let has_ended = |it: &Life| self.has_ended_before(life, &path[..place], it);
            if !change.grows() && change.siblings.iter().all(has_ended) {
                break;
            }
            if *position == END && !self.has_whole_log(life)? {
                return Ok(Verdict::Incomplete);
            }
            if *position > BIRTH && self.has_heard_more(change, life, *position)? {
                return Ok(Verdict::HasHeardMore);
            }
        }
        Ok(Verdict::Agrees)
    }

    /// Whether a life had made way for its descendants before another wrote any log that stops counting. It cannot have
    /// heard from that log, so its archive need not be there any more.
    fn has_ended_before(
        &self,
        life: &Life,
        descendants: &[(Life, Position)],
        other: &Life,
    ) -> bool {
        let Some((child, _)) = descendants.last() else {
            return false;
        };
        if child.cluster == other.cluster && (life.cluster != other.cluster || child.id < other.id)
        {
            return true;
        }
        let (session, id) = (self.session, LifeId::from(other));
        let kept = self
            .kept(other.nonce)
            .ok()
            .filter(|it| *it > BIRTH && *it != END);
        let Some(kept) = kept.and_then(|it| session.standing_at(&id, it).ok()) else {
            return false;
        };
        // The clocks are believed only of a life whose folder has been deleted.
        let is_long_gone = || {
            let at = session.request.at;
            let is_at_point = session
                .standing(&id, at)
                .is_ok_and(|it| it.position == kept.position);
            let undone_from = at.time().filter(|_| is_at_point).unwrap_or(kept.time);
            let born = session
                .facts
                .birth(&child.into())
                .ok()
                .flatten()
                .and_then(|it| it.time);
            born.is_some_and(|it| it + MAX_CLOCK_SKEW < undone_from)
        };
        let is_deleted =
            || (session.facts.lives(&life.name)).is_ok_and(|all| !all.contains(&life.into()));
        descendants
            .iter()
            .any(|it| kept.heard.contains_key(&it.0.nonce))
            || is_deleted() && is_long_gone()
    }

    fn has_heard_more(&self, change: &Change, life: &Life, position: Position) -> Result<bool> {
        let (id, catalog) = (LifeId::from(life), self.catalog);
        let standing = self.session.standing_at(&id, position)?;
        let by_line = self.needs.get((life.nonce, standing.position), || {
            let mut by_line = NeedsByLine::new();
            for need in catalog.needs(&id, &standing)?.values().flatten() {
                let line = catalog.line_of(need.0.nonce);
                by_line.entry(line).or_default().push(need.clone());
            }
            Ok(Arc::new(by_line))
        })?;
        // A named world has forgotten only peers that it had last heard from long before the point.
        let may_have_forgotten = standing.may_have_forgotten && !self.named.contains(&life.line);
        if may_have_forgotten && !standing.heard.contains_key(&change.life.nonce) {
            return Ok(true);
        }
        // A line that only goes back is not asked again about the losses that were accepted for it. One that is undone
        // has no such excuse, since to have heard from any of its lives is to have heard from the first.
        let is_asked = |it: &&(LifeId, Position)| {
            change.grows() || change.siblings.iter().any(|own| own.nonce == it.0.nonce)
        };
        let needs = by_line.get(&change.life.line).into_iter().flatten();
        Ok(!self.all_count(needs.filter(is_asked))?)
    }
}

enum Verdict {
    Agrees,
    HasHeardMore,
    Incomplete,
}

impl Change {
    fn grows(&self) -> bool {
        self.new > self.old
    }
}

impl Conflict {
    pub(super) fn of(life: &Life, reason: Reason) -> Self {
        let world = life.name.clone();
        Self {
            objection: Objection { world, reason },
            life: life.clone(),
            peer: None,
            remedy: None,
        }
    }
}

fn kept_on(path: &Path, nonce: u64) -> Position {
    let step = path.iter().find(|it| it.0.nonce == nonce);
    step.map_or(Position(0), |it| it.1)
}
